//! The `archive` section of a node's configuration.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ArchiveConfig {
    /// How far back an entity can be restored.
    pub retention_seconds: u64,
    /// The mean time between garbage collections of one partition. 0 turns them off.
    pub garbage_collection_interval_seconds: u64,
    /// A partition is checkpointed when a restore would replay about this many uncompressed log bytes, or four times
    /// as many while it has a ready standby.
    pub checkpoint_replay_kib: u64,
    /// A partition is checkpointed when a restore would read about this many segments.
    pub checkpoint_segment_count: u64,
    /// A partition is checkpointed when its oldest record outside a layer is about this old.
    pub checkpoint_age_seconds: u64,
    /// An entity of up to 8 MiB that is neither written nor in the page cache for this long becomes dormant.
    pub dormant_after_seconds: u64,
    /// Beyond this many active entities in one partition, the least recently used ones become dormant.
    pub max_active_entities: u64,
    /// Entities and deleted names become dormant in batches of at least this many of one partition.
    pub min_demoted_names: u64,
    /// The uncompressed size at which a block of a dormant layer ends. Each block takes 13 bytes of memory.
    pub dormant_block_bytes: u64,
    /// This many consecutive segments of a log are merged into one, unless one holds at least 4 MiB or 4,096 commits. A value below 2 turns merging off.
    pub merge_segment_count: usize,
    /// The memory for compressed data that restores share. It is freed when they end.
    pub read_cache_mib: u64,
    /// Local disk for the archived data of the partitions that this host owns or is the standby of. 0 selects half of the
    /// disk. The cache also leaves 3 GiB of the disk free.
    pub disk_cache_mib: u64,
    /// The rate at which this host downloads those partitions, unless a move or a failover waits for them.
    /// It falls to an eighth as the host's cores become busy.
    pub standby_download_mib_per_second: u64,
}

impl Default for ArchiveConfig {
    fn default() -> Self {
        Self {
            retention_seconds: 24 * 3600,
            garbage_collection_interval_seconds: 5400,
            checkpoint_replay_kib: 12 * 1024,
            checkpoint_segment_count: 32,
            checkpoint_age_seconds: 1800,
            dormant_after_seconds: 24 * 3600,
            max_active_entities: 100_000,
            min_demoted_names: 1000,
            dormant_block_bytes: 32 << 10,
            merge_segment_count: 10,
            read_cache_mib: 256,
            disk_cache_mib: 0,
            standby_download_mib_per_second: 32,
        }
    }
}
