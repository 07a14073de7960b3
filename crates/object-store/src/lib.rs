//! A durable local object store that speaks the S3 protocol.

mod config;

pub use config::ServerConfig;
