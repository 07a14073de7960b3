//! Runs the production protocol, relay disk log, replication, archive and cluster code on one thread in virtual
//! time, with simulated clocks, network, disks and object store. A seed determines a run completely.
//!
//! A small host with page-array databases stands in for SQLite and the entity runtime.

mod audits;
mod bucket_copy;
mod cache_disk;
pub mod checkers;
mod clients;
mod clock;
mod database;
mod faults;
mod host;
mod metric_recorder;
mod network;
mod object_store;
mod process;
mod run;
mod settings;
mod simulator;
mod standby_faults;
mod trace;
mod world;

pub use bucket_copy::BucketCopy;
pub use cache_disk::MemoryCacheDisk;
pub use clients::Traffic;
pub use host::{CallError, Operation};
pub use network::NetworkFaults;
pub use object_store::StoreFaults;
pub use process::Process;
pub use run::{Report, run_scenario, run_seed};
pub use settings::Settings;
pub use simulator::{Simulator, Step};
pub use standby_faults::StandbyFault;
pub use trace::enable_tracing;
pub use world::World;
