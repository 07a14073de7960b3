//! Requests to the object store: immutable objects, and manifests that change by conditional put (R11).

pub mod capability_check;
pub mod claim_reservations;
mod clock;
pub mod connection;
pub mod credentials;
mod downloads;
mod epoch_records;
pub mod hedging;
pub mod listing_check;
pub mod log_manifests;
mod manifest_repair;
mod manifest_replicas;
pub mod manifests;
pub mod objects;
pub mod partition_manifests;
pub mod read_cache;
pub mod segments;
pub mod throttling;
pub mod transfers;
pub mod version_records;
