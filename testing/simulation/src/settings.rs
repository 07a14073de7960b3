//! The shape and configuration of a simulated cluster.

use fastrand::Rng;
use pindb_archive::ArchiveConfig;
use pindb_cluster::ClusterConfig;
use pindb_protocol::{EntityKey, SiteId};
use pindb_replication::{LogConfig, RelayConfig};

use crate::{RuntimeSettings, Traffic};

#[derive(Clone, Debug)]
pub struct Settings {
    pub node_count: usize,
    pub site_count: usize,
    pub entity_count: usize,
    /// How many entities the hosts report as hot, which makes the cluster split and move their partitions.
    pub hot_entity_count: usize,
    /// How many entities the hosts report as at least busy, which makes their standbys prepare their pages.
    pub busy_entity_count: usize,
    /// The one-way delay between two sites.
    pub site_delay_ms: u64,
    /// The mean one-way delay to the object store.
    pub object_store_delay_ms: u64,
    pub sync_delay_ms: u64,
    /// The fraction by which a clock may run fast or slow.
    pub max_clock_drift: f64,
    pub max_wall_clock_offset_ms: i64,
    /// The fraction of calls before which a host drops the entity's cached state, if that is archived.
    pub eviction_fraction: f64,
    /// Whether the nodes start with the previous protocol version. A run with random faults then upgrades them.
    pub is_upgrading: bool,
    /// Whether the random faults include damage to manifests.
    pub has_manifest_damage: bool,
    /// Whether further clients delete entities and retry keyed requests. It needs `runtime`.
    pub has_deletions: bool,
    /// Whether each host runs the production call router, which stale reads take. It needs `runtime`.
    pub has_call_routers: bool,
    /// Whether the archive is on three buckets, whose round trips are 0, 30 and 60 ms longer than that of one.
    pub has_three_buckets: bool,
    pub traffic: Traffic,
    pub log: LogConfig,
    pub relay: RelayConfig,
    pub archive: ArchiveConfig,
    pub cluster: ClusterConfig,
    /// If set, the hosts are production entity runtimes, and measure their loads themselves.
    pub runtime: Option<RuntimeSettings>,
}

/// The production defaults, with few partitions.
impl Default for Settings {
    fn default() -> Self {
        Self {
            node_count: 9,
            site_count: 3,
            entity_count: 16,
            hot_entity_count: 0,
            busy_entity_count: 0,
            site_delay_ms: 5,
            object_store_delay_ms: 20,
            sync_delay_ms: 1,
            max_clock_drift: 0.0,
            max_wall_clock_offset_ms: 0,
            eviction_fraction: 0.05,
            is_upgrading: false,
            has_manifest_damage: false,
            has_deletions: false,
            has_call_routers: false,
            has_three_buckets: false,
            traffic: Traffic::default(),
            log: LogConfig::default(),
            relay: RelayConfig::default(),
            archive: ArchiveConfig::default(),
            cluster: ClusterConfig { group_partitions_per_host: 1, ..ClusterConfig::default() },
            runtime: None,
        }
    }
}

pub(crate) fn choose<T: Copy>(random: &mut Rng, values: &[T]) -> T {
    values[random.usize(..values.len())]
}

impl Settings {
    /// Draws limits and intervals so small that fragments, backpressure, checkpoints, compactions and garbage
    /// collection all occur within seconds.
    pub fn generate(random: &mut Rng) -> Self {
        let defaults = Self::default();
        let mut settings = Self {
            node_count: random.usize(4..=9),
            site_count: choose(random, &[1, 2, 3, 3, 4]),
            entity_count: choose(random, &[2, 6, 16]),
            hot_entity_count: choose(random, &[0, 0, 2]),
            busy_entity_count: choose(random, &[0, 3, 16]),
            site_delay_ms: choose(random, &[1, 5, 5, 40]),
            object_store_delay_ms: choose(random, &[1, 20, 20, 60]),
            sync_delay_ms: choose(random, &[0, 1, 1, 15]),
            max_clock_drift: choose(random, &[0.0, 0.04]),
            max_wall_clock_offset_ms: choose(random, &[0, 200, 3_600_000]),
            eviction_fraction: choose(random, &[0.0, 0.1, 1.0]),
            is_upgrading: false,
            has_manifest_damage: false,
            has_deletions: false,
            has_call_routers: false,
            has_three_buckets: false,
            traffic: Traffic {
                mean_interval_ms: choose(random, &[8, 20, 20, 100]),
                large_write_fraction: choose(random, &[0.0, 0.02, 0.2]),
                ..Traffic::default()
            },
            log: LogConfig {
                batch_interval_us: choose(random, &[0, 500, 20_000]),
                fragment_kib: choose(random, &[4, 16]),
                max_batch_kib: choose(random, &[16, 256]),
                max_in_flight_kib: choose(random, &[32, 8192]),
                max_fragments_in_flight_kib: choose(random, &[8, 32]),
                max_unarchived_mib: choose(random, &[1, 256]),
                max_unarchived_seconds: choose(random, &[4, 1800, 1800]),
                segment_kib: choose(random, &[24, 16_384]),
                segment_interval_ms: choose(random, &[150, 1000, 10_000]),
                ..defaults.log
            },
            relay: RelayConfig {
                max_disk_mib: choose(random, &[4, 8]),
                min_free_disk_mib: 0,
                ..defaults.relay
            },
            archive: ArchiveConfig {
                retention_seconds: choose(random, &[0, 3, 3600]),
                garbage_collection_interval_seconds: choose(random, &[1, 4, 3600]),
                checkpoint_replay_kib: choose(random, &[16, 1024]),
                checkpoint_segment_count: choose(random, &[2, 24]),
                checkpoint_age_seconds: choose(random, &[2, 1800]),
                merge_segment_count: choose(random, &[0, 2, 6]),
                disk_cache_mib: choose(random, &[1, 1024, 1024, 1024]),
                standby_download_mib_per_second: choose(random, &[1, 32]),
                ..defaults.archive
            },
            cluster: ClusterConfig {
                rebalance_delay_ms: choose(random, &[500, 10_000]),
                rebalance_interval_ms: choose(random, &[500, 2000]),
                standby_hosts: choose(random, &[0, 1, 1, 2, 8, 8]),
                ..defaults.cluster
            },
            runtime: None,
        };
        match random.u8(0..100) {
            // Writes that fill the relays' disks and the bound on unarchived data.
            0..10 => settings.enlarge_writes(300 << 10, 0.3),
            // Databases that are restored on demand.
            10 => {
                settings.enlarge_writes(12 << 20, 0.02);
                settings.traffic.mean_interval_ms = 50;
                settings.eviction_fraction = settings.eviction_fraction.min(0.1);
                (settings.log.max_unarchived_mib, settings.log.segment_kib, settings.relay.max_disk_mib) =
                    (256, 4096, 1024);
            }
            _ => {}
        }
        settings
    }

    pub fn generate_with_runtime(random: &mut Rng) -> Self {
        let mut settings =
            Self { runtime: Some(RuntimeSettings::generate(random)), ..Self::generate(random) };
        settings.traffic = Traffic {
            mean_interval_ms: choose(random, &[4, 10, 30]),
            large_write_fraction: 0.0,
            ..settings.traffic
        };
        // A host that has no cluster time yet would set an alarm that is due after the run.
        settings.max_wall_clock_offset_ms = settings.max_wall_clock_offset_ms.min(200);
        // With the lower rate, the busiest entities are moved apart.
        settings.cluster.hot_entity_calls_per_second = choose(random, &[20.0, 200.0]);
        settings
    }

    /// Keeps large writes below half of what the fragment window and the batch interval let one log carry. Above
    /// that, their entity's queue grows without any fault, and no later call to it ends within its timeout.
    pub(crate) fn compute_sustainable_traffic(&self) -> Traffic {
        let interval_ms = self.log.batch_interval_us.div_ceil(1000).max(1) as f64;
        let commit_ms = (2 * self.site_delay_ms + 2 * self.sync_delay_ms) as f64 + interval_ms;
        let window_kib_per_ms = self.log.max_fragments_in_flight_kib as f64 / commit_ms;
        let capacity_kib_per_ms = window_kib_per_ms.min(2.0 * self.log.fragment_kib as f64 / interval_ms);
        // About half of the calls write, and a large write has half the maximum size on average.
        let offered_kib_per_ms =
            (self.traffic.max_write_bytes >> 10) as f64 / 4.0 / self.traffic.mean_interval_ms as f64;
        let max_fraction = capacity_kib_per_ms / 2.0 / offered_kib_per_ms;
        Traffic { large_write_fraction: self.traffic.large_write_fraction.min(max_fraction), ..self.traffic }
    }

    /// Spreads the calls so thinly that entities are idle for a whole checkpoint, and keeps few of them active.
    pub(crate) fn enable_dormancy(&mut self, random: &mut Rng) {
        self.entity_count = 48;
        self.traffic.mean_interval_ms = self.traffic.mean_interval_ms.max(20);
        self.log.segment_interval_ms = self.log.segment_interval_ms.min(300);
        self.archive = ArchiveConfig {
            checkpoint_age_seconds: 1,
            checkpoint_segment_count: 2,
            max_active_entities: choose(random, &[0, 0, 2]),
            min_demoted_names: choose(random, &[1, 1, 3]),
            dormant_block_bytes: choose(random, &[0, 100, 30_000]),
            ..self.archive.clone()
        };
    }

    pub(crate) fn has_dormancy(&self) -> bool {
        self.archive.max_active_entities < self.entity_count as u64
    }

    fn enlarge_writes(&mut self, max_write_bytes: usize, large_write_fraction: f64) {
        self.traffic = Traffic { max_write_bytes, large_write_fraction, ..self.traffic };
        let LogConfig { max_unarchived_mib, max_unarchived_seconds, segment_interval_ms, .. } = self.log;
        self.log = LogConfig {
            max_unarchived_mib,
            max_unarchived_seconds,
            segment_interval_ms,
            segment_kib: 400,
            ..LogConfig::default()
        };
    }

    pub fn get_site(&self, node_index: usize) -> SiteId {
        format!("site-{}", node_index % self.site_count).as_str().into()
    }

    pub fn list_site_nodes(&self, site_index: usize) -> Vec<usize> {
        (site_index % self.site_count..self.node_count).step_by(self.site_count).collect()
    }

    /// Every fourth entity has a home site.
    pub fn create_key(&self, entity_index: usize) -> EntityKey {
        let name = match entity_index % 4 {
            3 => format!("site:{}:{entity_index}", self.get_site(entity_index / 4)),
            _ => entity_index.to_string(),
        };
        EntityKey::new("Entity", &name).expect("the name is valid")
    }
}
