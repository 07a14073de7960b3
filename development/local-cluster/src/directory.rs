//! The layout of a local cluster's directory, and the state that it keeps across restarts.
//!
//! Configuration, logs and faults are outside the nodes' data directories, so that a test can delete or replace
//! a data directory and start the node again with the same command.

use std::collections::BTreeSet;
use std::fs::{File, TryLockError};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use pindb_client::ClusterFile;
use serde::{Deserialize, Serialize};

use crate::{LocalClusterError, Topology};

const STATE_FORMAT_VERSION: u32 = 1;
const SECRET_NAMES_FILE_NAME: &str = "secret-names.json";

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Credentials {
    pub token: String,
    pub cluster_secret: String,
    pub object_store_secret: String,
}

impl Credentials {
    pub fn generate() -> Self {
        let generate_secret = || hex::encode(rand::random::<[u8; 20]>());
        Self {
            token: generate_secret(),
            cluster_secret: generate_secret(),
            object_store_secret: generate_secret(),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ClusterState {
    format_version: u32,
    pub credentials: Credentials,
    pub first_port: u16,
    pub topology: Topology,
    /// Set if the cluster has three buckets.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bucket_set_id: Option<String>,
}

impl ClusterState {
    pub fn new(
        credentials: Credentials,
        first_port: u16,
        topology: Topology,
        bucket_set_id: Option<String>,
    ) -> Self {
        Self { format_version: STATE_FORMAT_VERSION, credentials, first_port, topology, bucket_set_id }
    }

    pub fn count_buckets(&self) -> usize {
        if self.bucket_set_id.is_some() { 3 } else { 1 }
    }
}

/// A cluster's directory, locked for as long as this value lives.
pub(crate) struct ClusterDirectory {
    root: PathBuf,
    _lock: File,
}

impl ClusterDirectory {
    pub fn open(path: &Path) -> Result<Self, LocalClusterError> {
        create_private_directory(path)?;
        let root = path.canonicalize().map_err(LocalClusterError::wrap_io("resolve", path))?;
        let lock_path = root.join("lock");
        let lock = File::create(&lock_path).map_err(LocalClusterError::wrap_io("create", &lock_path))?;
        match lock.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => return Err(LocalClusterError::DirectoryLocked(root)),
            Err(TryLockError::Error(error)) => {
                return Err(LocalClusterError::wrap_io("lock", &lock_path)(error));
            }
        }
        for name in ["config", "data", "faults", "logs"] {
            create_private_directory(&root.join(name))?;
        }
        let directory = Self { root, _lock: lock };
        // Its presence means that the cluster is serving.
        remove_file_if_present(&directory.get_cluster_file_path())?;
        remove_file_if_present(&pindb_node::get_clock_path(&directory.get_fault_path("node")))?;
        Ok(directory)
    }

    pub fn get_cluster_file_path(&self) -> PathBuf {
        self.root.join(ClusterFile::FILE_NAME)
    }

    pub fn get_config_path(&self, process_name: &str) -> PathBuf {
        self.root.join(format!("config/{process_name}.toml"))
    }

    pub fn get_data_directory(&self, process_name: &str) -> PathBuf {
        self.root.join("data").join(process_name)
    }

    pub fn get_fault_path(&self, node_id: &str) -> PathBuf {
        self.root.join(format!("faults/{node_id}.json"))
    }

    pub fn get_log_directory(&self) -> PathBuf {
        self.root.join("logs")
    }

    pub fn load_state(&self) -> Result<Option<ClusterState>, LocalClusterError> {
        let path = self.root.join("state.json");
        let contents = match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result.map_err(LocalClusterError::wrap_io("read", &path))?,
        };
        let reason = match serde_json::from_slice::<ClusterState>(&contents) {
            Ok(state) if state.format_version <= STATE_FORMAT_VERSION => return Ok(Some(state)),
            Ok(state) => format!("format_version {} is newer than this program", state.format_version),
            Err(error) => error.to_string(),
        };
        Err(LocalClusterError::State { path, reason })
    }

    pub fn save_state(&self, state: &ClusterState) -> Result<(), LocalClusterError> {
        write_private_json(&self.root.join("state.json"), state)
    }

    /// The secrets that a deploy may have set from `--env` or `secrets.toml`, as opposed to `pindb secret put`.
    pub fn load_secret_names(&self) -> Result<BTreeSet<String>, LocalClusterError> {
        let path = self.root.join(SECRET_NAMES_FILE_NAME);
        let contents = match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(BTreeSet::new()),
            result => result.map_err(LocalClusterError::wrap_io("read", &path))?,
        };
        serde_json::from_slice(&contents)
            .map_err(|error| LocalClusterError::State { path, reason: error.to_string() })
    }

    pub fn save_secret_names(&self, names: &BTreeSet<String>) -> Result<(), LocalClusterError> {
        write_private_json(&self.root.join(SECRET_NAMES_FILE_NAME), names)
    }
}

fn create_private_directory(path: &Path) -> Result<(), LocalClusterError> {
    let result = std::fs::DirBuilder::new().recursive(true).mode(0o700).create(path);
    result.map_err(LocalClusterError::wrap_io("create the directory", path))
}

pub(crate) fn remove_file_if_present(path: &Path) -> Result<(), LocalClusterError> {
    match std::fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.map_err(LocalClusterError::wrap_io("remove", path)),
    }
}

/// Replaces `path` atomically with a file that only this user can read.
pub(crate) fn write_private_file(path: &Path, contents: &str) -> Result<(), LocalClusterError> {
    let write_file = || {
        let mut file = tempfile::NamedTempFile::new_in(path.parent().expect("paths are absolute"))?;
        file.write_all(contents.as_bytes())?;
        file.persist(path)?;
        Ok(())
    };
    write_file().map_err(LocalClusterError::wrap_io("write", path))
}

pub(crate) fn write_private_json(path: &Path, value: &impl Serialize) -> Result<(), LocalClusterError> {
    let json = serde_json::to_string_pretty(value).map_err(std::io::Error::from);
    write_private_file(path, &(json.map_err(LocalClusterError::wrap_io("encode", path))? + "\n"))
}
