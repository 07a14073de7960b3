//! Records client calls while it injects faults into a cluster of real processes.
//!
//! It uses only the public interface: HTTP, signals, data directories and the local cluster's fault endpoint.
//! `pindb-history-checker` judges what it records.

mod application;
mod bookings;
mod bounded_reads;
mod faults;
mod health;
mod injector;
mod ledger_client;
mod messages;
mod recorder;
mod report;
mod runner;
mod scenario;
mod stale_read_probe;
mod timeline;
mod workload;

pub use report::Report;
pub use runner::{RecordOptions, RunOptions, record_history, run_scenario};
pub use scenario::{SCENARIOS, Scenario};
pub use timeline::draw_timeline;
pub use workload::WorkloadConfig;
