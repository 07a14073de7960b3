//! A pindb node: wiring and configuration.

mod allocator;
mod archive_runtime;
mod archive_wait;
mod backup;
mod bucket_probe;
mod config;
mod config_loader;
mod config_ranges;
mod conversion;
mod crash_handler;
mod data_directory;
mod disk_budget;
mod exit_process;
mod faults;
mod fork;
mod identity;
mod memory_budget;
mod message_cut;
mod paced_uploads;
mod predecessor;
mod process;
mod secret_rotation;
mod startup;
mod stopped_upgrade;
mod supersession;
mod trace_export;
mod tracing_variables;
mod version_records;

pub use allocator::{Allocator, disable_huge_pages};
pub use archive_wait::wait_until_archived;
pub use backup::{
    CopyProgress, back_up_bucket, find_metadata_problems, find_partition_problems, ignore_unordered_records,
    relax_copied_records,
};
pub use bucket_probe::reject_bucket_in_use;
pub use config::{NodeConfig, ProcessConfig, SimulationConfig};
pub use config_loader::{ConfigError, SECRET_KEYS};
pub use conversion::convert_cluster;
pub use faults::{NodeFaults, get_clock_path};
pub use fork::BucketFork;
pub use identity::{check_bucket_version, initialize_bucket};
pub use message_cut::find_message_risk;
pub use pindb_api::{
    ActivitySample, ClusterActivity, HttpConfig, METRIC_CATALOG, MetricDescription, MetricKind, Permissions,
    Scope, Secret, SecurityConfig, create_application_log_layer,
};
pub use pindb_runtime::TestActivity;
pub use process::{limit_exit_time, run_node};
pub use supersession::SupersededError;
