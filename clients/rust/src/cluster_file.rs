//! `cluster.json`: the description of a running local cluster.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::ClientConfig;

/// The contents of `cluster.json`, which `pindb dev` writes into its data directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterFile {
    /// Always [`ClusterFile::FORMAT_VERSION`] when written by this version.
    pub format_version: u32,
    /// The bearer token for the nodes and for `fault_url`.
    pub token: String,
    /// The base URL of the fault injection endpoints.
    pub fault_url: String,
    /// The certificate authority that clients trust, if the nodes use TLS.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ca_certificate_pem: Option<String>,
    pub object_store: ObjectStoreProcess,
    /// The second and third object store, if the cluster has three buckets.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_object_stores: Vec<ObjectStoreProcess>,
    pub nodes: Vec<NodeProcess>,
}

/// The local cluster's `pindb object-store` process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectStoreProcess {
    pub url: String,
    pub pid: u32,
    /// The program and arguments that start this process again.
    pub command: Vec<String>,
}

/// One `pindb node` process of the local cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeProcess {
    pub id: String,
    pub site: String,
    /// `"host"`, `"relay"` or both.
    pub roles: Vec<String>,
    pub url: String,
    /// Where a host serves the application's default export.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub public_url: Option<String>,
    pub pid: u32,
    pub data_directory: PathBuf,
    /// The program and arguments that start this process again.
    pub command: Vec<String>,
}

/// Why a cluster file cannot be loaded.
#[derive(Debug, thiserror::Error)]
pub enum ClusterFileError {
    #[error("cannot read the cluster file {path}")]
    Read { path: PathBuf, source: std::io::Error },
    #[error("cannot parse the cluster file {path}")]
    Parse { path: PathBuf, source: serde_json::Error },
    #[error("the cluster file {path} has format_version {version}, which is newer than this program")]
    UnsupportedVersion { path: PathBuf, version: u32 },
}

impl ClusterFile {
    pub const FORMAT_VERSION: u32 = 1;
    pub const FILE_NAME: &str = "cluster.json";

    /// Reads and parses the file at `path`.
    pub fn load(path: &Path) -> Result<Self, ClusterFileError> {
        let text = std::fs::read_to_string(path)
            .map_err(|source| ClusterFileError::Read { path: path.into(), source })?;
        let file: Self = serde_json::from_str(text.trim_start_matches('\u{feff}'))
            .map_err(|source| ClusterFileError::Parse { path: path.into(), source })?;
        if file.format_version > Self::FORMAT_VERSION {
            return Err(ClusterFileError::UnsupportedVersion {
                path: path.into(),
                version: file.format_version,
            });
        }
        Ok(file)
    }

    /// Returns the settings of a client of this cluster.
    pub fn create_client_config(&self) -> ClientConfig {
        let mut config = ClientConfig::new(self.list_host_urls(), &self.token);
        config.ca_certificate_pem = self.ca_certificate_pem.clone().map(Into::into);
        config.urls_never_repeat = true;
        config
    }

    /// Returns the URLs of the nodes that have the `host` role.
    pub fn list_host_urls(&self) -> Vec<String> {
        self.nodes.iter().filter(|node| node.has_role("host")).map(|node| node.url.clone()).collect()
    }
}

impl NodeProcess {
    pub fn has_role(&self, role: &str) -> bool {
        self.roles.iter().any(|candidate| candidate == role)
    }
}
