//! The `host` section of a node's configuration.

use pindb_executor::{SchedulerConfig, count_cores};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HostConfig {
    /// Memory for database pages. The rest is on the local disk. 0 selects a quarter of `node.memory_mib`, and at
    /// least 256, which is what a local cluster's nodes get.
    pub cache_mib: u64,
    /// Local disk for database pages. Beyond it, archived databases are dropped. 0 selects three quarters of the disk,
    /// up to 32 GiB or 16 times `node.memory_mib`, whichever is more.
    pub spill_mib: u64,
    /// The share of `cache_mib` beyond which small, idle databases are dropped. Only tests change it.
    #[serde(skip)]
    pub small_database_percent: u64,
    /// The number of forks from which the cluster descends. The node reads it from the bucket's identity.
    #[serde(skip)]
    pub fork_count: u32,
    /// Whether alarms, messages, cron ticks and suspended durable calls wait, as in a [drill](backup.md#restore).
    pub suspends_scheduled_work: bool,
    /// The log's limit on one record. The node derives it from the `log` settings.
    #[serde(skip)]
    pub max_record_bytes: Option<u64>,
    /// The largest database of one entity.
    pub max_database_mib: u64,
    /// The largest response to a call or to SQL.
    pub max_response_mib: u64,
    /// Threads that run long turns, and the backlog of the event loops. 0 selects the number of cores that no event
    /// loop for calls uses.
    pub worker_threads: usize,
    /// Long turns that may wait for a worker, each on a thread of its own. Past that, the newest gets 429. Three
    /// quarters as many entities may wait for pages in a turn, and the others wait before theirs.
    pub max_threads: usize,
    /// Idle in-memory instances that are kept for later calls.
    pub max_cached_instances: usize,
    /// Confirms every read with the relays, so that it depends on no clock. `false` uses the lease instead, which saves
    /// a round trip, but allows a stale read after a pause that stops the machine's clocks, as a hypervisor's can.
    pub quorum_reads: bool,
    /// The share of `cache_mib` that replicas of other hosts' entities may take. With 0, reads with bounded staleness go
    /// to the owner.
    pub replica_cache_percent: u64,
    /// How long a replica outlives its last read. It is an eighth of this while replicas fill their share.
    pub replica_idle_seconds: u64,
    /// The timeout of a request that names none.
    pub default_timeout_ms: u64,
    /// The longest timeout that a request may name.
    pub max_timeout_ms: u64,
    /// CPU time for one turn of application code, its SQL included.
    pub max_turn_cpu_ms: u64,
    /// CPU time for one entity's pending migrations.
    pub max_migration_cpu_ms: u64,
    /// The longest chain of calls from entity to entity.
    pub max_call_depth: u32,
    /// Unfinished entity calls, timers and tasks of one instance.
    pub max_operations_per_entity: usize,
    /// A large queue whose calls keep waiting this long is shortened to half of it, and the excess gets 429.
    pub max_queue_ms: u64,
    /// How long an idempotency key is kept, unless its entity passes `idempotency_max_commits`.
    pub idempotency_lifetime_seconds: u64,
    /// The number of later commits after which a key is kept only for `idempotency_min_lifetime_seconds`.
    pub idempotency_max_commits: u64,
    /// How long an idempotency key is kept on even the busiest entity.
    pub idempotency_min_lifetime_seconds: u64,
    /// How long an interactive SQL transaction may be idle before it is rolled back.
    pub transaction_idle_timeout_ms: u64,
    /// How long an interactive SQL transaction may stay open.
    pub transaction_timeout_ms: u64,
    /// How long a planned move waits for running calls and handlers, before it ends them.
    pub partition_drain_timeout_ms: u64,
    /// How long, after a deploy, an entity's new calls wait for the old code's unanswered calls.
    pub deploy_drain_timeout_ms: u64,
    /// How long an instance with unfinished work lives past the deadline of its last call.
    pub background_work_timeout_ms: u64,
    /// The delay before a failed alarm's first retry. It doubles up to 256 times this value.
    pub alarm_retry_delay_ms: u64,
    /// One entity's messages that are due or have failed. Past half of it, the entity's writes are slowed. Past it, a
    /// turn that sends gets 429.
    pub max_message_backlog: u32,
    /// The senders of messages that a receiver remembers before it asks the oldest whether it may forget them. Only tests
    /// change it.
    #[serde(skip)]
    pub max_inbox_senders: i64,
    /// Open WebSockets of one entity.
    pub max_web_sockets_per_entity: usize,
    /// Unsent messages of one WebSocket. A client that falls further behind is disconnected.
    pub max_web_socket_backlog_kib: usize,
}

impl HostConfig {
    /// `cache_mib`, or its minimum default if no node has replaced a 0.
    pub fn get_cache_mib(&self) -> u64 {
        if self.cache_mib == 0 { 256 } else { self.cache_mib }
    }

    /// `spill_mib`, or the default for a disk of unknown size if no node has replaced a 0.
    pub fn get_spill_mib(&self) -> u64 {
        if self.spill_mib == 0 { 32 << 10 } else { self.spill_mib }
    }

    /// With more than one of `loop_count` event loops, the first serves no calls and needs only part of a core.
    pub fn get_scheduler_config(&self, loop_count: usize) -> SchedulerConfig {
        let call_loop_count = loop_count - usize::from(loop_count > 1);
        let worker_count = match self.worker_threads {
            0 => count_cores().saturating_sub(call_loop_count).max(1),
            worker_count => worker_count,
        };
        SchedulerConfig { loop_count, worker_count, max_waiting_slices: self.max_threads.max(1) }
    }
}

impl Default for HostConfig {
    fn default() -> Self {
        Self {
            cache_mib: 0,
            spill_mib: 0,
            small_database_percent: 67,
            fork_count: 0,
            suspends_scheduled_work: false,
            max_record_bytes: None,
            max_database_mib: 10 << 10,
            max_response_mib: 32,
            worker_threads: 0,
            max_threads: 512,
            max_cached_instances: 128,
            quorum_reads: true,
            replica_cache_percent: 33,
            replica_idle_seconds: 60,
            default_timeout_ms: 30_000,
            max_timeout_ms: 3_600_000,
            max_turn_cpu_ms: 10_000,
            max_migration_cpu_ms: 600_000,
            max_call_depth: 16,
            max_operations_per_entity: 10_000,
            max_queue_ms: 200,
            idempotency_lifetime_seconds: 86_400,
            idempotency_max_commits: 100_000,
            idempotency_min_lifetime_seconds: 600,
            transaction_idle_timeout_ms: 5_000,
            transaction_timeout_ms: 60_000,
            partition_drain_timeout_ms: 5_000,
            deploy_drain_timeout_ms: 20_000,
            background_work_timeout_ms: 120_000,
            alarm_retry_delay_ms: 1_000,
            max_message_backlog: 100_000,
            max_inbox_senders: 4096,
            max_web_sockets_per_entity: 32_768,
            max_web_socket_backlog_kib: 4_096,
        }
    }
}
