//! Runs the production protocol, relay disk log, replication, archive and cluster code on one thread in virtual
//! time, with simulated clocks, network, disks and object store. A seed determines a run completely.
//!
//! A host is either the production entity runtime with SQLite, or a small substitute with page-array databases, which
//! can write more and lets every byte of a restore be checked.

mod audits;
mod bucket_copy;
mod buckets;
mod cache_disk;
pub mod checkers;
mod clients;
mod clock;
mod database;
mod faults;
mod host;
mod manifest_faults;
mod metric_recorder;
mod network;
mod object_store;
mod page_array_host;
mod process;
mod relay_file_faults;
mod run;
mod runtime;
mod settings;
mod simulator;
mod standby_faults;
mod trace;
mod upgrade;
mod world;

pub use bucket_copy::BucketCopy;
pub use buckets::{BucketFault, Buckets};
pub use cache_disk::MemoryCacheDisk;
pub use clients::Traffic;
pub use host::{CallError, Operation};
pub use network::NetworkFaults;
pub use object_store::StoreFaults;
pub use process::Process;
pub use run::{
    Report, run_bucket_seed, run_deletion_seed, run_dormancy_seed, run_manifest_damage_seed,
    run_message_seed, run_relay_file_seed, run_runtime_seed, run_scenario, run_seed, run_stale_read_seed,
};
pub use runtime::{Catalog, RuntimeSettings};
pub use settings::Settings;
pub use simulator::{Simulator, Step};
pub use standby_faults::StandbyFault;
pub use trace::enable_tracing;
pub use world::World;
