//! Membership, partitions, routing, failover and site coordinators.
//!
//! Manifests in the object store are the only authority. Everything else here is soft state in the
//! `directory`, which `membership` replicates and from which the other modules decide what to try.

mod absent_nodes;
mod administration;
mod client_routes;
mod clock;
mod cluster;
mod config;
mod directory;
mod drain_state;
mod fact;
mod failover;
mod groups;
mod hash_routes;
mod membership;
mod messages;
mod node_record;
mod ordered_call;
mod ownership;
mod partition_directory;
mod placement;
mod recovery_list;
mod registered_logs;
mod retry;
mod route_waiters;
mod routing;
mod routing_table;
mod service;
mod shutdown;
mod slow_nodes;
mod standby;
mod status;
mod versions;

pub use administration::AdministrationError;
pub use administration::PINS_PATH;
pub use client_routes::ClientRoute;
pub use clock::ClusterClock;
pub use cluster::{Cluster, ClusterOptions};
pub use config::ClusterConfig;
pub use fact::{FailoverEvent, PinTarget};
pub use groups::{is_group_initialized, list_missing_manifests, list_placement_groups};
pub use membership::acceptance::{
    create_accepted_peers, delete_probe_boot, read_boot_version, read_registered_boot_id, record_boot,
    record_boot_with_version,
};
pub use membership::registration::{
    format_registration_path, is_node_removed, list_registered_nodes, read_registered_address,
    read_registered_process,
};
pub use membership::{delete_membership, read_coordinator_addresses};
pub use node_record::{NodeDescription, NodeState, Role};
pub use ordered_call::run_ordered_call;
pub use routing::{CallPath, Route, RouteError};
pub use slow_nodes::{SlowNode, Symptom};
pub use standby::StandbyStatus;
pub use status::{EntityLoad, HostLoad, NodeStatus};
pub use versions::{IDENTITY_PATH, IdentityVersions};
