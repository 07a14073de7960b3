//! The named scenarios: which faults they inject, under which settings, and what else they require.

use crate::WorkloadConfig;
use crate::faults::Fault::{self, *};

/// What a scenario requires beyond the checks of every history.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Requirement {
    NoFailover,
    NoFailedCall,
    /// The mechanism under test must have run, as this counter shows.
    PositiveMetric(&'static str),
}
use Requirement::*;

#[derive(Debug)]
pub struct Scenario {
    pub name: &'static str,
    pub description: &'static str,
    /// Each round injects one of these groups. The faults of a group overlap, and have the same target.
    pub(crate) rounds: &'static [&'static [Fault]],
    pub(crate) settings: &'static [&'static [&'static str]],
    /// The seed selects any number of these.
    pub(crate) optional_settings: &'static [&'static [&'static str]],
    pub(crate) requirements: &'static [Requirement],
    pub(crate) bucket_count: usize,
    /// Whether the ledger's first migration stores a random value, which gives each creation its own commit.
    pub(crate) has_random_migration: bool,
    pub workload: WorkloadConfig,
}

const FREQUENT_SEGMENTS: &[&str] = &["log.segment_interval_ms=700"];
const FREQUENT_MAINTENANCE: &[&str] = &[
    "log.segment_interval_ms=500",
    "archive.checkpoint_replay_kib=64",
    "archive.checkpoint_age_seconds=5",
    "archive.retention_seconds=5",
    "archive.garbage_collection_interval_seconds=5",
];
const SMALL_CACHE: &[&str] = &["host.cache_mib=1", "host.spill_mib=64", "host.max_cached_instances=2"];
const SMALL_BACKLOG: &[&str] = &["relay.max_disk_mib=16", "log.max_unarchived_mib=4"];
const FREQUENT_REBALANCING: &[&str] = &[
    "cluster.rebalance_delay_ms=1000",
    "cluster.rebalance_interval_ms=500",
    "cluster.hot_entity_calls_per_second=10",
];

const FAILOVERS: &[&[Fault]] =
    &[&[KillOwner], &[PauseOwner], &[PauseOwner, DegradeObjectStore], &[MoveLedger], &[KillSuccessor]];
const INTERRUPTED_OPERATIONS: &[&[Fault]] = &[
    &[MoveLedger, KillOwner],
    &[MoveLedger, PauseOwner],
    &[DegradeObjectStore, MoveLedger],
    &[DegradeObjectStore, MoveLedger, KillOwner],
    &[DrainOwner, PauseOwner],
    &[DegradeObjectStore, DrainOwner],
    &[TerminateOwner, KillOwner],
    &[TerminateOwner, PauseOwner],
    &[DegradeObjectStore, TerminateOwner],
    &[DeployMigration, KillOwner],
    &[DeployMigration, PauseOwner],
];

const fn define_scenario(
    name: &'static str,
    description: &'static str,
    rounds: &'static [&'static [Fault]],
) -> Scenario {
    Scenario {
        name,
        description,
        rounds,
        settings: &[],
        optional_settings: &[FREQUENT_SEGMENTS],
        requirements: &[],
        bucket_count: 1,
        has_random_migration: false,
        workload: WorkloadConfig::DEFAULT,
    }
}

impl Scenario {
    const fn with_requirements(self, requirements: &'static [Requirement]) -> Self {
        Self { requirements, ..self }
    }

    const fn with_settings(self, settings: &'static [&'static [&'static str]]) -> Self {
        Self { settings, ..self }
    }

    const fn with_three_buckets(self) -> Self {
        Self { bucket_count: 3, ..self }
    }

    const fn with_random_migration(self) -> Self {
        Self { has_random_migration: true, ..self }
    }

    const fn with_data(self, preload_mb: u32, hot_append_kb: u32) -> Self {
        Self { workload: WorkloadConfig { preload_mb, hot_append_kb, ..self.workload }, ..self }
    }

    /// A scenario without rounds of its own has those of all the others with its number of buckets.
    pub(crate) fn list_rounds(&self) -> Vec<&'static [Fault]> {
        let scenarios = if self.rounds.is_empty() { SCENARIOS } else { std::slice::from_ref(self) };
        let scenarios = scenarios.iter().filter(|scenario| scenario.bucket_count == self.bucket_count);
        let mut rounds: Vec<_> = scenarios.flat_map(|scenario| scenario.rounds).copied().collect();
        rounds.sort_unstable();
        rounds.dedup();
        rounds
    }
}

pub const SCENARIOS: &[Scenario] = &[
    Scenario {
        optional_settings: &[
            FREQUENT_SEGMENTS,
            FREQUENT_MAINTENANCE,
            SMALL_CACHE,
            SMALL_BACKLOG,
            FREQUENT_REBALANCING,
        ],
        ..define_scenario("random", "The faults and settings of all other scenarios with one bucket", &[])
    },
    define_scenario(
        "owner-and-relays",
        "The owner and two up-to-date relays are destroyed while two others lag",
        &[&[DestroyOwnerAndRelays]],
    ),
    define_scenario("paused-owner", "A paused owner resumes with calls queued", &[&[PauseOwner]]),
    define_scenario(
        "isolated-owner",
        "An owner is cut off from nodes but not from clients",
        &[&[IsolateOwner], &[BlockOwnerMessages]],
    ),
    define_scenario(
        "network-partitions",
        "The network splits, or loses links in one direction",
        &[&[SplitNetwork], &[BlockRandomLinks], &[SplitNetwork, KillOwner]],
    ),
    define_scenario("recoverer-death", "The recoverer dies at a random step", &[&[KillRecoverer]])
        .with_random_migration(),
    define_scenario(
        "racing-recoverers",
        "The recoverer pauses, and resumes beside a second one",
        &[&[PauseRecoverer]],
    ),
    define_scenario(
        "successor-death",
        "The successor is destroyed just after its first write",
        &[&[KillSuccessor]],
    ),
    define_scenario(
        "three-relays",
        "Three relays die, and spare nodes exist",
        &[
            &[KillThreeRelays],
            &[KillThreeRelays, KillOwner],
            &[DegradeObjectStore, KillThreeRelays, KillOwner],
        ],
    ),
    define_scenario("no-quorum", "Three relays and all spare nodes are unreachable", &[&[RemoveQuorum]]),
    define_scenario("empty-disk", "Two relays return with empty disks", &[&[EraseDisks]]),
    define_scenario("old-disk", "Two relays return with older copies of their disks", &[&[RestoreOldDisks]]),
    define_scenario("corrupt-disk", "Two relays return with corrupt disks", &[&[CorruptDisks]])
        .with_requirements(&[PositiveMetric("pindb_relay_corruptions_total")]),
    define_scenario(
        "duplicate-id",
        "A second process takes the owner's id",
        &[&[DuplicateNode], &[DuplicateNode, PauseOwner]],
    ),
    define_scenario("slow-relays", "Two relays have a slow network and disk", &[&[DelayRelays]])
        .with_requirements(&[NoFailover, NoFailedCall]),
    define_scenario("stalled-disk", "The disks of the owner and a relay stall", &[&[StallDisk]])
        .with_requirements(&[NoFailover, NoFailedCall]),
    define_scenario("short-pause", "The owner pauses for 400 ms", &[&[PauseOwnerBriefly]])
        .with_requirements(&[NoFailover, NoFailedCall]),
    define_scenario(
        "slow-machines",
        "The owner is delayed or paused repeatedly, or three relays have slow disks",
        &[&[DelayOwner], &[PauseOwnerRepeatedly], &[DelayThreeDisks]],
    )
    .with_requirements(&[NoFailedCall, PositiveMetric("pindb_cluster_probations_total")]),
    define_scenario(
        "partial-partition",
        "The link between the owner and one node fails",
        &[&[BlockOwnerLink]],
    )
    .with_requirements(&[NoFailover]),
    define_scenario("site-crash", "Every node of a site is killed", &[&[KillSite]]),
    define_scenario("cluster-crash", "Every node and the object store are killed", &[&[KillCluster]]),
    define_scenario(
        "clock-skew",
        "Wall clocks jump by up to an hour around failovers",
        &[&[SkewClocks, PauseOwner], &[SkewClocks, KillOwner]],
    ),
    define_scenario(
        "object-store",
        "The object store fails, loses responses or dies during failovers",
        &[&[DegradeObjectStore, KillOwner], &[FailObjectStore, PauseOwner], &[KillObjectStore, KillOwner]],
    ),
    define_scenario(
        "slow-store",
        "Failovers and moves meet an object store that takes seconds or is down",
        &[
            &[DelayObjectStore, KillOwner],
            &[DelayObjectStore, PauseOwner],
            &[DelayObjectStore, DrainOwner],
            &[TerminateOwner, FailObjectStore],
            &[FailObjectStore, DelayOwner],
        ],
    ),
    define_scenario(
        "bucket-outage",
        "One of three buckets dies, hangs, fails or is slow, and an owner is replaced meanwhile",
        &[
            &[KillOwnerWithoutBucket],
            &[KillOwnerWithoutBucket, DelayRelays],
            &[DegradeObjectStore, KillOwner],
        ],
    )
    .with_three_buckets()
    .with_settings(&[FREQUENT_MAINTENANCE]),
    define_scenario(
        "bucket-loss",
        "One of three buckets loses all its objects during failovers",
        &[&[EraseBucket, KillOwner], &[EraseBucket, PauseOwner], &[EraseBucket, MoveLedger]],
    )
    .with_three_buckets()
    .with_settings(&[FREQUENT_MAINTENANCE]),
    define_scenario(
        "backpressure",
        "The object store fails until the backlog is full",
        &[&[FailObjectStore], &[FailObjectStore, KillThreeRelays]],
    )
    .with_settings(&[SMALL_BACKLOG])
    .with_data(0, 10)
    .with_requirements(&[PositiveMetric(r#"pindb_log_refusals_total{reason="backlog"}"#)]),
    define_scenario(
        "checkpoints",
        "Failovers among checkpoints, compactions and garbage collections",
        FAILOVERS,
    )
    .with_settings(&[FREQUENT_MAINTENANCE])
    .with_requirements(&[
        PositiveMetric(r#"pindb_archive_jobs_total{kind="checkpoint"}"#),
        PositiveMetric(r#"pindb_archive_jobs_total{kind="compaction"}"#),
        PositiveMetric(r#"pindb_archive_jobs_total{kind="garbage_collection"}"#),
    ]),
    define_scenario("small-cache", "Failovers while databases spill to disk", FAILOVERS)
        .with_settings(&[SMALL_CACHE])
        .with_data(5, 0)
        .with_requirements(&[PositiveMetric("pindb_cache_spill_read_pages_total")]),
    define_scenario("large-databases", "Failovers of databases that are paged in on demand", FAILOVERS)
        .with_data(32, 0)
        .with_requirements(&[PositiveMetric("pindb_cache_page_fetches_total")]),
    define_scenario(
        "evictions",
        "Databases leave a full cache and are restored during garbage collection",
        FAILOVERS,
    )
    .with_settings(&[FREQUENT_MAINTENANCE, &["host.cache_mib=2", "host.spill_mib=16"]])
    .with_data(10, 0)
    .with_requirements(&[PositiveMetric("pindb_host_dropped_databases_total")]),
    define_scenario("drain", "The owner is drained and put back", &[&[DrainOwner]])
        .with_requirements(&[NoFailover, NoFailedCall]),
    define_scenario("moves", "Pins and load split partitions and move them", &[&[MoveLedger]])
        .with_settings(&[FREQUENT_REBALANCING])
        .with_requirements(&[NoFailover, NoFailedCall, PositiveMetric("pindb_cluster_splits_total")]),
    define_scenario("rolling-restart", "Nodes get SIGTERM and start again", &[&[TerminateOwner]])
        .with_requirements(&[NoFailedCall]),
    define_scenario(
        "deploys",
        "Each deployment adds a migration",
        &[&[DeployMigration], &[DeployMigration, MoveLedger]],
    )
    .with_requirements(&[NoFailover, NoFailedCall]),
    define_scenario(
        "interrupted-operations",
        "Faults hit moves, drains, shutdowns and deployments",
        INTERRUPTED_OPERATIONS,
    ),
];
