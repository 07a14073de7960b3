//! Keeps a superseded node from taking its id back when a supervisor restarts it.

use std::io::ErrorKind;
use std::path::Path;
use std::time::Duration;

use pindb_archive::Archive;
use pindb_cluster::read_registered_address;
use pindb_protocol::NodeId;
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio::time::Instant;

use crate::data_directory::{DirectoryRecord, read_record, write_record};

const PROBE_TIMEOUT: Duration = Duration::from_secs(8);
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// A successor that was just killed or stopped still accepts connections. The wait is limited, because a process that
/// kept waiting would take the id at the successor's next restart.
const SUCCESSOR_EXIT_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct SupersededError(String);

impl SupersededError {
    /// `RestartPreventExitStatus` in deploy/pindb.service names it.
    pub const EXIT_STATUS: u8 = 3;
}

#[derive(Serialize, Deserialize)]
struct Supersession {
    node_id: NodeId,
}

impl DirectoryRecord for Supersession {
    const FILE_NAME: &str = "superseded.json";

    fn compute_checksum(&self) -> u32 {
        crc32c::crc32c(self.node_id.as_str().as_bytes())
    }
}

pub(crate) fn record_supersession(directory: &Path, node_id: &NodeId) -> SupersededError {
    if let Err(error) = write_record(directory, Supersession { node_id: node_id.clone() }) {
        tracing::warn!(%error, "cannot record that this node was superseded");
    }
    SupersededError(format!("another process has started as node {node_id}"))
}

/// Fails if the last process with `directory` was superseded, unless its successor is known to have stopped within
/// `SUCCESSOR_EXIT_TIMEOUT`.
pub(crate) async fn check_supersession(
    archive: &Archive,
    directory: &Path,
    node_id: &NodeId,
    own_address: &str,
) -> anyhow::Result<()> {
    if read_record::<Supersession>(directory)?.is_none_or(|record| record.node_id != *node_id) {
        return Ok(());
    }
    let path = directory.join(Supersession::FILE_NAME);
    let deadline = Instant::now() + SUCCESSOR_EXIT_TIMEOUT;
    let mut has_waited = false;
    // The address is read for each probe, since the successor can restart with another one.
    while let Some(address) = read_registered_address(archive, node_id).await?
        && address != own_address
        && !is_connection_refused(&address).await
    {
        let problem =
            format!("another process has started as node {node_id}, and may still run at {address}");
        if Instant::now() >= deadline {
            let message =
                format!("{problem}; to replace that process with this one, delete {}", path.display());
            return Err(SupersededError(message).into());
        }
        if !std::mem::replace(&mut has_waited, true) {
            tracing::warn!("{problem}; waiting up to {SUCCESSOR_EXIT_TIMEOUT:?} for its exit");
        }
        tokio::time::sleep(PROBE_INTERVAL).await;
    }
    Ok(std::fs::remove_file(path)?)
}

async fn is_connection_refused(address: &str) -> bool {
    let probe = tokio::time::timeout(PROBE_TIMEOUT, TcpStream::connect(address)).await;
    matches!(probe, Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_supersession_file_of_version_0_4_0_is_read() {
        let directory = tempfile::tempdir().unwrap();
        let content = r#"{"format_version":1,"node_id":"a","checksum":3251651376}"#;
        std::fs::write(directory.path().join("superseded.json"), content).unwrap();
        assert_eq!(read_record::<Supersession>(directory.path()).unwrap().unwrap().node_id, "a".into());
    }
}
