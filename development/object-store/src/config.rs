//! The server's configuration file.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

/// The TOML file that `pindb object-store --config` reads.
#[derive(Clone, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ServerConfig {
    /// The directory that holds the objects. It is created if it does not exist.
    pub data_directory: PathBuf,
    /// The address of the S3 endpoint.
    pub listen: SocketAddr,
    /// The name of the only bucket, which always exists.
    pub bucket: String,
    /// The access key that signs every request. Required.
    pub access_key_id: String,
    /// The secret of `access_key_id`. Required.
    pub secret_access_key: String,
    /// The bearer token of `/_faults`. Without it the server has no fault endpoint.
    pub fault_token: Option<String>,
    /// The `host:port` of every server that shares the bucket, in the same order on each. Every server
    /// accepts every request. The count cannot change once objects are stored. Empty for one server.
    pub shards: Vec<String>,
    /// This server's index in `shards`.
    pub shard_index: usize,
}

impl Default for ServerConfig {
    fn default() -> Self {
        Self {
            data_directory: PathBuf::from("objects"),
            listen: (Ipv4Addr::LOCALHOST, 9000).into(),
            bucket: "pindb".to_owned(),
            access_key_id: String::new(),
            secret_access_key: String::new(),
            fault_token: None,
            shards: Vec::new(),
            shard_index: 0,
        }
    }
}

impl std::fmt::Debug for ServerConfig {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("ServerConfig")
            .field("data_directory", &self.data_directory)
            .field("listen", &self.listen)
            .field("bucket", &self.bucket)
            .finish_non_exhaustive()
    }
}
