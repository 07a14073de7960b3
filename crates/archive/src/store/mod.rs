//! Requests to the object store: immutable objects, and manifests that change by conditional put (R11).

pub mod connection;
pub mod hedging;
pub mod manifests;
pub mod objects;
pub mod partition_manifests;
