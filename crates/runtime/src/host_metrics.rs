//! The runtime's metrics.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use metrics::{Counter, Gauge, counter, gauge};

/// A counter whose recent rate the host itself can read.
pub(crate) struct RateCounter {
    counter: Counter,
    recent_count: AtomicU64,
    count_per_second: AtomicU64,
}

impl RateCounter {
    fn new(counter: Counter) -> Self {
        Self { counter, recent_count: AtomicU64::new(0), count_per_second: AtomicU64::new(0) }
    }

    pub fn increment(&self, count: u64) {
        self.counter.increment(count);
        self.recent_count.fetch_add(count, Relaxed);
    }

    /// `elapsed` is the time since the previous call.
    pub fn measure_rate(&self, elapsed: Duration) {
        let rate = self.recent_count.swap(0, Relaxed) as f64 / elapsed.as_secs_f64();
        self.count_per_second.store(rate.ceil() as u64, Relaxed);
    }

    pub fn get_rate(&self) -> f64 {
        self.count_per_second.load(Relaxed) as f64
    }
}

pub(crate) struct HostMetrics {
    pub commits: Counter,
    pub commit_bytes: Counter,
    pub quorum_reads: Counter,
    pub refused_requests: RateCounter,
    /// It is not exported.
    pub created_entities: RateCounter,
    pub replayed_requests: Counter,
    pub restores: Counter,
    pub restore_failures: Counter,
    pub dropped_databases: Counter,
    pub created_instances: Counter,
    pub failed_instances: Counter,
    pub alarms: Counter,
    pub alarm_retries: Counter,
    pub resumed_durable_calls: Counter,
    pub abandoned_durable_calls: Counter,
    pub failed_step_attempts: Counter,
    pub sent_messages: Counter,
    pub delivered_messages: Counter,
    pub failed_message_runs: Counter,
    pub discarded_messages: Counter,
    pub message_backlog: Gauge,
    pub failed_messages: Gauge,
    pub purges: Counter,
    pub purge_lag_seconds: Gauge,
    pub cached_entities: Gauge,
    pub active_requests: Gauge,
    pub web_sockets: Gauge,
}

impl HostMetrics {
    pub fn register() -> Self {
        Self {
            commits: counter!("pindb_host_commits_total"),
            commit_bytes: counter!("pindb_host_commit_bytes_total"),
            quorum_reads: counter!("pindb_host_quorum_reads_total"),
            refused_requests: RateCounter::new(counter!("pindb_host_refused_requests_total")),
            created_entities: RateCounter::new(Counter::noop()),
            replayed_requests: counter!("pindb_host_replayed_requests_total"),
            restores: counter!("pindb_host_restores_total"),
            restore_failures: counter!("pindb_host_restore_failures_total"),
            dropped_databases: counter!("pindb_host_dropped_databases_total"),
            created_instances: counter!("pindb_host_created_instances_total"),
            failed_instances: counter!("pindb_host_failed_instances_total"),
            alarms: counter!("pindb_host_alarms_total"),
            alarm_retries: counter!("pindb_host_alarm_retries_total"),
            resumed_durable_calls: counter!("pindb_host_resumed_durable_calls_total"),
            abandoned_durable_calls: counter!("pindb_host_abandoned_durable_calls_total"),
            failed_step_attempts: counter!("pindb_host_failed_step_attempts_total"),
            sent_messages: counter!("pindb_host_sent_messages_total"),
            delivered_messages: counter!("pindb_host_delivered_messages_total"),
            failed_message_runs: counter!("pindb_host_failed_message_runs_total"),
            discarded_messages: counter!("pindb_host_discarded_messages_total"),
            message_backlog: gauge!("pindb_host_message_backlog"),
            failed_messages: gauge!("pindb_host_failed_messages"),
            purges: counter!("pindb_host_purges_total"),
            purge_lag_seconds: gauge!("pindb_host_purge_lag_seconds"),
            cached_entities: gauge!("pindb_host_cached_entities"),
            active_requests: gauge!("pindb_host_active_requests"),
            web_sockets: gauge!("pindb_host_web_sockets"),
        }
    }
}
