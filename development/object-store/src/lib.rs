//! A durable local object store that speaks the S3 protocol.
//!
//! It serves one bucket with the operations that pindb uses: conditional puts, ranged gets, listing and
//! deletes. Several servers can share the bucket, each storing the keys that hash to it.

mod bucket;
mod config;
mod control;
mod faults;
mod listing;
mod object_file;
mod s3_backend;
mod server;
mod shards;

pub use config::ServerConfig;
pub use control::Counters;
pub use faults::Faults;
pub use server::{Server, ServerError};
