//! A pindb node: wiring, configuration, HTTP API and forwarding.

mod allocator;
mod api;
mod application_logs;
mod archive_runtime;
mod call_router;
mod config;
mod config_loader;
mod deployments;
mod draining_body;
mod faults;
mod http_server;
mod http_threads;
mod identity;
mod metric_catalog;
mod metric_history;
mod node;
mod node_queries;
mod owner_proxy;
mod predecessor;
mod process;
mod process_metrics;
mod secrets;
mod shared_manifest;
mod tokens;

pub use allocator::{Allocator, disable_huge_pages};
pub use api::ClusterActivity;
pub use application_logs::create_application_log_layer;
pub use config::{HttpConfig, NodeConfig, ProcessConfig, SecurityConfig, SimulationConfig};
pub use config_loader::{ConfigError, SECRET_KEYS};
pub use faults::NodeFaults;
pub use identity::initialize_bucket;
pub use metric_catalog::{METRIC_CATALOG, MetricDescription, MetricKind};
pub use metric_history::ActivitySample;
pub use process::run_node;
pub use secrets::Secret;
pub use tokens::{Permissions, Scope};
