//! The production cluster, replication and archive code of a whole fleet in one thread, in virtual time.
//!
//! The network, the relays' disks and the object store are in memory. The entity runtime is replaced by a host
//! that appends small records and checks, at each claim, that no acknowledged one is missing.

mod entropy;
mod fleet;
mod host;
mod request_limits;
mod restore_model;
mod store;
mod topology;

pub use fleet::{Fleet, FleetConfig, run_in_virtual_time};
pub use host::Takeover;
pub use request_limits::RequestCounts;
pub use restore_model::{Copies, RestoreModel};
pub use topology::NodeUsage;
