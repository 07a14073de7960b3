//! The log writer's settings.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LogWriterConfig {
    /// How long relays wait for a silent host before a failover. A higher `lease_period_ms` replaces this value.
    pub failure_timeout_ms: u64,
    /// How long a heartbeat's acknowledgement permits local reads. A failover after a crash takes at least this long.
    pub lease_period_ms: u64,
    /// How much earlier than the relays the writer ends its lease, for clock drift. At least a tenth of `lease_period_ms` applies.
    pub lease_margin_ms: u64,
    /// The time between heartbeats.
    pub heartbeat_interval_ms: u64,
    /// A relay that answers no heartbeat for this long is replaced.
    pub relay_timeout_ms: u64,
    /// A relay that syncs nothing for this long, or lags by five times as long, is replaced.
    pub relay_stall_timeout_ms: u64,
    /// How often the writer looks for better relays. A relay that is shutting down waits for that.
    pub relay_selection_interval_ms: u64,
    /// The least time between two batches while an earlier batch is unconfirmed. An idle log sends at once.
    pub batch_interval_us: u64,
    /// Batches are spaced by a twelfth of the quorum's round trip and their calls' queue time, by less on idle machines and by more on busy ones, but by at most this. If the host and its relays are all saturated, the result grows by up to a factor of two.
    pub max_batch_interval_us: u64,
    /// The size at which a batch takes no further entity's records.
    pub max_batch_kib: u64,
    /// The round robin quantum. Larger commits are sent as fragments of this size.
    pub fragment_kib: u64,
    /// The bound on unconfirmed batches. Each relay may be sent twice as much before it acknowledges.
    pub max_in_flight_kib: u64,
    /// The most of `max_in_flight_kib` that fragments of large commits use. They use less if they delay other commits.
    pub max_fragments_in_flight_kib: u64,
    /// The largest commit.
    pub max_commit_mib: u64,
    /// The bound on unarchived data, queued commits included. The writer holds this data in memory.
    pub max_unarchived_mib: u64,
    /// The age of the oldest unarchived batch at which every write is refused.
    pub max_unarchived_seconds: u64,
    /// A segment is uploaded when it reaches this size. A failover must first upload up to this much.
    pub segment_kib: u64,
    /// A segment is uploaded when its first batch reaches this age.
    pub segment_interval_ms: u64,
    /// The bound on segments that are being uploaded or recorded.
    pub max_concurrent_uploads: usize,
}

impl Default for LogWriterConfig {
    fn default() -> Self {
        Self {
            failure_timeout_ms: 550,
            lease_period_ms: 300,
            lease_margin_ms: 30,
            heartbeat_interval_ms: 100,
            relay_timeout_ms: 800,
            relay_stall_timeout_ms: 2000,
            relay_selection_interval_ms: 500,
            batch_interval_us: 250,
            max_batch_interval_us: 8000,
            max_batch_kib: 256,
            fragment_kib: 32,
            max_in_flight_kib: 8192,
            max_fragments_in_flight_kib: 4096,
            max_commit_mib: 128,
            max_unarchived_mib: 256,
            max_unarchived_seconds: 1800,
            segment_kib: 8 * 1024,
            segment_interval_ms: 10_000,
            max_concurrent_uploads: 4,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid log configuration: {0}")]
pub struct InvalidLogConfig(&'static str);

impl LogWriterConfig {
    /// A commit of more than half of `max_unarchived_mib` would leave no reserve.
    pub fn get_max_commit_bytes(&self) -> u64 {
        (self.max_commit_mib << 20).min((self.max_unarchived_mib << 20) / 2)
    }

    /// The value for the log's manifest, which must not be less than the lease period (R9).
    pub fn get_failure_timeout_ms(&self) -> u64 {
        self.failure_timeout_ms.max(self.lease_period_ms)
    }

    /// How long the writer uses a lease.
    pub(super) fn get_usable_lease_ms(&self) -> u64 {
        self.lease_period_ms.saturating_sub(self.lease_margin_ms.max(self.lease_period_ms / 10))
    }

    pub fn validate(&self) -> Result<(), InvalidLogConfig> {
        let requirements = [
            (self.heartbeat_interval_ms > 0, "heartbeat_interval_ms must be positive"),
            (
                self.get_usable_lease_ms() > self.heartbeat_interval_ms,
                "lease_period_ms must exceed lease_margin_ms plus heartbeat_interval_ms",
            ),
            (
                self.relay_timeout_ms.min(self.relay_stall_timeout_ms) / 2 >= self.heartbeat_interval_ms,
                "relay_timeout_ms and relay_stall_timeout_ms must be at least twice heartbeat_interval_ms",
            ),
            // With these two bounds a batch stays below 1 MiB, the smallest file of a relay.
            ((1..=64).contains(&self.fragment_kib), "fragment_kib must be between 1 and 64"),
            (
                (self.fragment_kib..=512).contains(&self.max_batch_kib),
                "max_batch_kib must be between fragment_kib and 512",
            ),
            (
                self.max_in_flight_kib > 0 && self.max_fragments_in_flight_kib > 0,
                "max_in_flight_kib and max_fragments_in_flight_kib must be positive",
            ),
            (
                self.max_unarchived_mib > 0 && self.max_commit_mib > 0,
                "max_unarchived_mib and max_commit_mib must be positive",
            ),
            (self.max_unarchived_seconds > 0, "max_unarchived_seconds must be positive"),
            (self.segment_kib > 0, "segment_kib must be positive"),
            (self.max_concurrent_uploads > 0, "max_concurrent_uploads must be positive"),
        ];
        requirements
            .iter()
            .find(|(is_met, _)| !is_met)
            .map_or(Ok(()), |(_, text)| Err(InvalidLogConfig(text)))
    }
}
