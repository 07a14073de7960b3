//! The settings of the relay's state machine.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RelayCoreConfig {
    /// The bound on batches that wait for the disk. Further appends are dropped, and sent again later.
    pub max_unsynced_mib: u64,
    /// How often the relay reads the manifest of a log whose writer is silent.
    pub manifest_poll_interval_ms: u64,
    /// How long a member waits for each earlier member's recovery before it starts its own.
    pub recovery_takeover_ms: u64,
}

impl Default for RelayCoreConfig {
    fn default() -> Self {
        Self { max_unsynced_mib: 128, manifest_poll_interval_ms: 2000, recovery_takeover_ms: 1500 }
    }
}
