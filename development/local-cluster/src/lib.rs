//! A cluster of local processes in simulated sites, with fault injection.

mod application;
mod clock_endpoint;
mod cluster;
mod configuration;
mod directory;
mod error;
mod fault_endpoint;
mod ports;
mod process;
mod topology;

pub use application::{ApplicationSource, LocalApplication};
pub use cluster::{LocalCluster, LocalClusterOptions};
pub use configuration::OBJECT_STORE_NAMES;
pub use error::LocalClusterError;
pub use ports::DEFAULT_FIRST_PORT;
pub use process::ChildProcess;
pub use topology::{Topology, TopologyNode};
