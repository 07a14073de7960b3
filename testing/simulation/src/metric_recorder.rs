//! Adds some metrics of the production code to a run's counters, so that a test can tell which paths it has taken.

use std::sync::Arc;

use metrics::{Counter, CounterFn, Gauge, Histogram, Key, KeyName, Metadata, Recorder, SharedString, Unit};

use crate::run::CURRENT_SIMULATOR;

/// Each metric, followed by the value of one of its labels if that matters, with the name of its counter in the run.
const RECORDED_METRICS: &[(&str, &str)] = &[
    ("pindb_bucket_preempted_rounds_total", "preempted_rounds"),
    ("pindb_relay_corruptions_total", "relay_corruptions"),
    ("pindb_host_dropped_databases_total", "dropped_databases"),
    ("pindb_standby_prepared_restores_total", "prepared_restores"),
    ("pindb_archive_demoted_names_total", "demoted_names"),
    ("pindb_archive_dormant_restores_total", "dormant_restores"),
    ("pindb_standby_failures_total", "standby_failures"),
    ("pindb_archive_disk_cache_failures_total", "disk_cache_failures"),
    ("pindb_host_resumed_durable_calls_total", "resumed_durable_calls"),
    ("pindb_host_stale_reads_total replica", "replica_reads"),
    ("pindb_host_stale_reads_total owner", "snapshot_reads"),
    ("pindb_host_stale_reads_total writer", "stale_reads_on_writers"),
    ("pindb_host_replica_misses_total too_old", "outdated_replica_misses"),
    ("pindb_host_replica_misses_total min_sequence", "min_sequence_replica_misses"),
    ("pindb_host_replica_misses_total incomplete", "incomplete_replica_misses"),
];

pub(crate) struct MetricRecorder;

struct RunCounter(&'static str);

impl CounterFn for RunCounter {
    fn increment(&self, value: u64) {
        if let Some(simulator) = CURRENT_SIMULATOR.with_borrow(Clone::clone) {
            *simulator.counters.lock().entry(self.0).or_default() += value;
        }
    }

    fn absolute(&self, _: u64) {}
}

impl Recorder for MetricRecorder {
    fn register_counter(&self, key: &Key, _: &Metadata<'_>) -> Counter {
        let entry = RECORDED_METRICS.iter().find(|(metric, _)| match metric.split_once(' ') {
            Some((name, value)) => name == key.name() && key.labels().any(|label| label.value() == value),
            None => *metric == key.name(),
        });
        entry.map_or_else(Counter::noop, |(_, name)| Counter::from_arc(Arc::new(RunCounter(name))))
    }

    fn register_gauge(&self, _: &Key, _: &Metadata<'_>) -> Gauge {
        Gauge::noop()
    }

    fn register_histogram(&self, _: &Key, _: &Metadata<'_>) -> Histogram {
        Histogram::noop()
    }

    fn describe_counter(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}

    fn describe_gauge(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}

    fn describe_histogram(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
}
