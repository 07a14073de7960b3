//! The time from which commits carry cluster time. Version 0.2.0 stored each host's own time.

use pindb_protocol::ProtocolVersion;
use serde::{Deserialize, Serialize};

use crate::Archive;
use crate::error::Result;

const IDENTITY_PATH: &str = "identity";
const UPGRADE_TIME_PATH: &str = "upgrade-time";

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
    /// Records that no node of version 0.2.0 writes any more. It must precede the raise of the identity's version.
    pub async fn record_upgrade_time(&self) -> Result<()> {
        if self.has_first_protocol_version().await? {
            self.create_manifest(UPGRADE_TIME_PATH, UpgradeTime { time_ms: self.get_wall_time_ms() }).await?;
        }
        Ok(())
    }

    /// Whether version 0.2.0 may have made commits after `time_ms`.
    pub(super) async fn precedes_cluster_time(&self, time_ms: u64) -> Result<bool> {
        if self.has_first_protocol_version().await? {
            return Ok(time_ms < self.get_wall_time_ms());
        }
        let upgrade: Option<UpgradeTime> = self.read_manifest(UPGRADE_TIME_PATH).await?;
        Ok(upgrade.is_some_and(|upgrade| time_ms < upgrade.time_ms))
    }

    async fn has_first_protocol_version(&self) -> Result<bool> {
        let identity: Option<IdentityVersion> = self.read_manifest(IDENTITY_PATH).await?;
        Ok(identity.is_some_and(|identity| identity.protocol_version == ProtocolVersion::V1))
    }
}
