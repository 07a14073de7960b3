//! The open-loop, self-verifying seat hold workload.
//!
//! A [`Scenario`] selects streams of calls and a fault. The [`generator`] paces and times the streams, the
//! [`workload`] makes the calls and checks every answer, and a [`Report`] holds the results.

pub mod client_flights;
pub mod client_target;
mod failover;
mod faults;
pub mod flight;
mod floor;
pub mod generator;
mod mass_neighbors;
mod matrix;
mod memory;
mod neighbors;
mod nginx;
mod options;
mod placement;
mod plain_client;
mod progress;
pub mod report;
mod report_text;
mod runner;
mod scenario;
mod search;
pub mod statistics;
mod timer;
mod usage;
pub mod workload;

pub use faults::FaultEndpoint;
pub use options::Options;
pub use report::Report;
pub use report_text::format_table;
pub use runner::{ClusterAccess, run_benchmark};
pub use scenario::Scenario;
pub use usage::read_process_cpu_seconds;

/// A JavaScript module with the entity classes that some scenarios need beside the example's.
pub const BENCHMARK_CLASSES_SOURCE: &str = include_str!("benchmark_classes.js");
