//! The `relay` section of a node's configuration.

use std::io;
use std::time::Duration;

use pindb_protocol::RelayCoreConfig;
use pindb_relay::DiskLimits;
use serde::{Deserialize, Serialize};

use crate::relay_service::TICK_INTERVAL;

/// A data file is erased one to two such intervals after its first write. It is at most half the retention window.
const MAX_ERASURE_INTERVAL: Duration = Duration::from_secs(3600);
/// The catalog and three files: one being written, one being archived and one spare.
const MIN_DISK_MIB: u64 = 4;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RelayConfig {
    /// The most disk space that the relay uses for all its logs. It starts with 1 MiB and grows on demand.
    pub max_disk_mib: u64,
    /// The relay stops growing when its file system has less free space than this.
    pub min_free_disk_mib: u64,
    /// The limits and timeouts of the relay's state machine.
    pub protocol: RelayCoreConfig,
}

impl Default for RelayConfig {
    fn default() -> Self {
        Self { max_disk_mib: 8192, min_free_disk_mib: 64, protocol: RelayCoreConfig::default() }
    }
}

impl RelayConfig {
    pub(crate) fn get_disk_limits(&self, retention: Duration) -> io::Result<DiskLimits> {
        if self.max_disk_mib < MIN_DISK_MIB {
            let message =
                format!("relay.max_disk_mib is {}; it must be at least {MIN_DISK_MIB}", self.max_disk_mib);
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let erasure_interval = MAX_ERASURE_INTERVAL.min(retention / 2);
        Ok(DiskLimits {
            max_disk_bytes: self.max_disk_mib.saturating_mul(1 << 20),
            min_free_bytes: self.min_free_disk_mib.saturating_mul(1 << 20),
            erasure_tick_count: erasure_interval.div_duration_f64(TICK_INTERVAL) as u64 + 1,
        })
    }
}
