//! The Rust client for pindb.

mod cluster_file;

pub use cluster_file::{ClusterFile, ClusterFileError, NodeProcess, ObjectStoreProcess};
