//! The time from which commits carry cluster time. Version 0.2.0 stored each host's own time.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use pindb_protocol::{LogId, LogManifest, ProtocolVersion};
use serde::{Deserialize, Serialize};

use crate::Archive;
use crate::error::Result;
use crate::format::paths::format_log_path;

const IDENTITY_PATH: &str = "identity";
const UPGRADE_TIME_PATH: &str = "upgrade-time";
const BOOT_DIRECTORY: &str = "cluster/boots";
const CONCURRENT_READS: usize = 32;

#[derive(Deserialize)]
struct IdentityVersion {
    #[serde(default)]
    protocol_version: ProtocolVersion,
}

#[derive(Serialize, Deserialize)]
struct UpgradeTime {
    time_ms: u64,
}

impl Archive {
    /// Records that no node of version 0.2.0 writes any more. It must precede the raise of the identity's version, and
    /// a fork's deletion of the boot records.
    pub async fn record_upgrade_time(&self) -> Result<()> {
        if self.read_protocol_version().await? < ProtocolVersion::V3 {
            let time_ms = self.find_upgrade_time_ms().await?;
            self.create_manifest(UPGRADE_TIME_PATH, UpgradeTime { time_ms }).await?;
        }
        Ok(())
    }

    /// Whether version 0.2.0 may have made commits after `time_ms`.
    pub(super) async fn precedes_cluster_time(&self, time_ms: u64) -> Result<bool> {
        Ok(time_ms < self.find_upgrade_time_ms().await?)
    }

    /// Returns an upper bound, or 0 if no retained commit is from version 0.2.0.
    async fn find_upgrade_time_ms(&self) -> Result<u64> {
        let version = self.read_protocol_version().await?;
        if version == ProtocolVersion::V1 {
            return Ok(self.get_wall_time_ms());
        }
        Ok(match self.read_manifest::<UpgradeTime>(UPGRADE_TIME_PATH).await? {
            Some(upgrade) => upgrade.time_ms,
            // Version 0.3.0 recorded no time.
            None if version == ProtocolVersion::V2 && self.has_segments_without_boot_record().await? => {
                self.get_wall_time_ms()
            }
            None => 0,
        })
    }

    /// Every process since version 0.3.0 records its boot id before it creates a log.
    async fn has_segments_without_boot_record(&self) -> Result<bool> {
        let log_ids = self.list_segments(LogId(0), LogId(u64::MAX)).await?.into_keys();
        let boot_paths = self.list_paths(BOOT_DIRECTORY).await?;
        let read_log = |log_id| async move {
            match self.read_manifest::<LogManifest>(&format_log_path(log_id)).await {
                // No commit of such a log can be restored.
                Err(error) if error.is_damage() => Ok(None),
                result => result,
            }
        };
        let logs: Vec<_> =
            stream::iter(log_ids).map(read_log).buffered(CONCURRENT_READS).boxed().try_collect().await?;
        let boot_paths = BTreeSet::from_iter(boot_paths);
        Ok(logs
            .iter()
            .flatten()
            .any(|log| !boot_paths.contains(&format!("{BOOT_DIRECTORY}/{}", log.writer.boot_id))))
    }

    async fn read_protocol_version(&self) -> Result<ProtocolVersion> {
        let identity: Option<IdentityVersion> = self.read_manifest(IDENTITY_PATH).await?;
        Ok(identity.map_or(ProtocolVersion::CURRENT, |identity| identity.protocol_version))
    }
}
