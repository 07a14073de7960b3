//! The last minutes of this node's main metrics, for the console and `pindb top`.
//!
//! A background task reads the Prometheus recorder, so requests record nothing for it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prometheus_parse::{Scrape, Value};
use serde::{Deserialize, Serialize};

use crate::method_metrics::write_request_durations;
use crate::node::Node;
use crate::process_metrics::{LATENCY_BUCKETS_SECONDS, read_cpu_seconds, read_resident_bytes};

pub(crate) const SAMPLE_INTERVAL_MS: u64 = 2000;
pub(crate) const MAX_SAMPLE_COUNT: usize = 300;
/// The error codes that the cluster causes. The others are caused by the request or by the application.
const FAILURE_CODES: [&str; 7] = [
    "overloaded",
    "archive_backlog",
    "internal",
    "no_quorum",
    "no_owner",
    "unavailable",
    "deadline_exceeded",
];

/// The activity of one or more nodes during one interval.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ActivitySample {
    /// The Unix time at which the interval ended.
    pub time_ms: u64,
    /// The number of nodes that reported the interval.
    pub node_count: usize,
    pub requests_per_second: f64,
    pub commits_per_second: f64,
    /// Responses with the status 429 or 5xx.
    pub failures_per_second: f64,
    /// `None` if there was no request.
    pub latency_p50_ms: Option<f64>,
    pub latency_p99_ms: Option<f64>,
    /// The maximum over the nodes.
    pub archive_lag_seconds: f64,
    /// How long a write has been waiting for its relays: the maximum over the nodes.
    pub confirmation_lag_seconds: f64,
    pub object_store_errors_per_second: f64,
    pub unarchived_bytes: f64,
    pub cpu_cores: f64,
    pub resident_bytes: f64,
}

/// A sample with its latency histogram, because quantiles cannot be merged.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct MergeableSample {
    pub activity: ActivitySample,
    /// Cumulative request counts: one for each of `LATENCY_BUCKETS_SECONDS`, and the total.
    bucket_counts: Vec<f64>,
}

impl MergeableSample {
    /// Adds the sample of one node.
    pub fn merge(&mut self, other: &Self) {
        let (total, added) = (&mut self.activity, &other.activity);
        total.time_ms = added.time_ms;
        total.node_count += 1;
        total.requests_per_second += added.requests_per_second;
        total.commits_per_second += added.commits_per_second;
        total.failures_per_second += added.failures_per_second;
        total.archive_lag_seconds = total.archive_lag_seconds.max(added.archive_lag_seconds);
        total.confirmation_lag_seconds = total.confirmation_lag_seconds.max(added.confirmation_lag_seconds);
        total.object_store_errors_per_second += added.object_store_errors_per_second;
        total.unarchived_bytes += added.unarchived_bytes;
        total.cpu_cores += added.cpu_cores;
        total.resident_bytes += added.resident_bytes;
        self.bucket_counts.resize(LATENCY_BUCKETS_SECONDS.len() + 1, 0.0);
        self.bucket_counts.iter_mut().zip(&other.bucket_counts).for_each(|(count, added)| *count += added);
    }

    pub fn to_activity(&self) -> ActivitySample {
        ActivitySample {
            latency_p50_ms: self.estimate_quantile_ms(0.5),
            latency_p99_ms: self.estimate_quantile_ms(0.99),
            ..self.activity
        }
    }

    /// Interpolates linearly within a bucket. A quantile beyond the last bound is reported as that bound.
    fn estimate_quantile_ms(&self, quantile: f64) -> Option<f64> {
        let rank = quantile * self.bucket_counts.last().filter(|&&total| total > 0.0)?;
        let (mut lower_bound, mut lower_count) = (0.0, 0.0);
        for (&bound, &count) in LATENCY_BUCKETS_SECONDS.iter().zip(&self.bucket_counts) {
            if count >= rank {
                let fraction = (rank - lower_count) / (count - lower_count);
                return Some(1e3 * (lower_bound + (bound - lower_bound) * fraction));
            }
            (lower_bound, lower_count) = (bound, count);
        }
        Some(1e3 * lower_bound)
    }
}

/// The values of counters and gauges at one instant.
#[derive(Default)]
struct MetricSnapshot {
    bucket_counts: Vec<f64>,
    commit_count: f64,
    failure_count: f64,
    archive_lag_seconds: f64,
    confirmation_lag_seconds: f64,
    object_store_error_count: f64,
    unarchived_bytes: f64,
    cpu_seconds: f64,
    resident_bytes: f64,
}

impl MetricSnapshot {
    fn read_from(node: &Node) -> Self {
        let mut text = node.metrics.render();
        write_request_durations(&mut text);
        Self {
            cpu_seconds: read_cpu_seconds(),
            resident_bytes: read_resident_bytes().unwrap_or_default(),
            ..Self::parse(&text)
        }
    }

    fn parse(text: &str) -> Self {
        let mut snapshot = Self::default();
        let scrape = Scrape::parse(text.lines().map(|line| Ok(line.into())));
        for sample in scrape.into_iter().flat_map(|scrape| scrape.samples) {
            let is_failure = sample.labels.get("code").is_some_and(|code| FAILURE_CODES.contains(&code));
            match (sample.metric.as_str(), sample.value) {
                ("pindb_request_duration_seconds", Value::Histogram(buckets)) => {
                    snapshot.bucket_counts = buckets.iter().map(|bucket| bucket.count).collect();
                }
                ("pindb_host_commits_total", Value::Counter(count)) => snapshot.commit_count = count,
                ("pindb_http_errors_total", Value::Counter(count)) if is_failure => {
                    snapshot.failure_count += count
                }
                ("pindb_log_archive_lag_seconds", Value::Gauge(value)) => {
                    snapshot.archive_lag_seconds = value
                }
                ("pindb_log_confirmation_lag_seconds", Value::Gauge(value)) => {
                    snapshot.confirmation_lag_seconds = value
                }
                ("pindb_object_store_errors_total", Value::Counter(count)) => {
                    snapshot.object_store_error_count = count
                }
                ("pindb_log_unarchived_bytes", Value::Gauge(value)) => snapshot.unarchived_bytes = value,
                _ => {}
            }
        }
        snapshot
    }

    fn compute_sample(&self, previous: &Self, elapsed: Duration, time_ms: u64) -> MergeableSample {
        let mut bucket_counts = self.bucket_counts.clone();
        bucket_counts
            .iter_mut()
            .zip(&previous.bucket_counts)
            .for_each(|(count, previous)| *count -= previous);
        let seconds = elapsed.as_secs_f64();
        let activity = ActivitySample {
            time_ms,
            node_count: 1,
            requests_per_second: bucket_counts.last().unwrap_or(&0.0) / seconds,
            commits_per_second: (self.commit_count - previous.commit_count) / seconds,
            failures_per_second: (self.failure_count - previous.failure_count) / seconds,
            archive_lag_seconds: self.archive_lag_seconds,
            confirmation_lag_seconds: self.confirmation_lag_seconds,
            object_store_errors_per_second: (self.object_store_error_count
                - previous.object_store_error_count)
                / seconds,
            unarchived_bytes: self.unarchived_bytes,
            cpu_cores: (self.cpu_seconds - previous.cpu_seconds) / seconds,
            resident_bytes: self.resident_bytes,
            ..ActivitySample::default()
        };
        MergeableSample { activity, bucket_counts }
    }
}

#[derive(Default)]
pub(crate) struct MetricHistory {
    /// Newest first.
    samples: Mutex<VecDeque<MergeableSample>>,
}

impl MetricHistory {
    /// Returns up to `sample_count` samples, newest first.
    pub fn list_samples(&self, sample_count: usize) -> Vec<MergeableSample> {
        self.samples.lock().iter().take(sample_count).cloned().collect()
    }
}

/// Samples at multiples of the interval on the wall clock, so that the samples of different nodes can be merged.
pub(crate) async fn record_samples(node: Arc<Node>) {
    let read_snapshot = async || {
        let sampled_node = node.clone();
        node.context
            .tasks
            .run_blocking(move || (MetricSnapshot::read_from(&sampled_node), Instant::now()))
            .await
    };
    let (mut previous, mut previous_time) = read_snapshot().await;
    loop {
        let now_ms = node.context.environment.get_wall_time_ms();
        let time_ms = (now_ms + SAMPLE_INTERVAL_MS / 4).next_multiple_of(SAMPLE_INTERVAL_MS);
        tokio::time::sleep(Duration::from_millis(time_ms - now_ms)).await;
        let (snapshot, snapshot_time) = read_snapshot().await;
        let mut samples = node.metric_history.samples.lock();
        // The wall clock can step backward.
        samples.retain(|sample| sample.activity.time_ms < time_ms);
        samples.truncate(MAX_SAMPLE_COUNT - 1);
        samples.push_front(snapshot.compute_sample(&previous, snapshot_time - previous_time, time_ms));
        (previous, previous_time) = (snapshot, snapshot_time);
    }
}

#[cfg(test)]
mod tests {
    use metrics_exporter_prometheus::PrometheusBuilder;

    use super::*;

    /// Returns the sample of 2 seconds in which `record_metrics` ran, after earlier traffic.
    fn measure_sample(record_metrics: impl Fn()) -> MergeableSample {
        let recorder =
            PrometheusBuilder::new().set_buckets(&LATENCY_BUCKETS_SECONDS).unwrap().build_recorder();
        let [previous, snapshot] = [(); 2].map(|()| {
            metrics::with_local_recorder(&recorder, &record_metrics);
            MetricSnapshot::parse(&recorder.handle().render())
        });
        snapshot.compute_sample(&previous, Duration::from_secs(2), 0)
    }

    fn measure_requests(seconds: f64, request_count: usize) -> MergeableSample {
        measure_sample(|| {
            metrics::histogram!("pindb_request_duration_seconds").record_many(seconds, request_count)
        })
    }

    #[test]
    fn rates_cover_one_interval_and_omit_client_errors() {
        let sample = measure_sample(|| {
            metrics::counter!("pindb_host_commits_total").increment(10);
            metrics::gauge!("pindb_log_archive_lag_seconds").set(7);
            for code in ["no_quorum", "overloaded", "sql_error"] {
                metrics::counter!("pindb_http_errors_total", "code" => code).increment(3);
            }
        });
        let expected = ActivitySample {
            node_count: 1,
            commits_per_second: 5.0,
            failures_per_second: 3.0,
            archive_lag_seconds: 7.0,
            ..Default::default()
        };
        assert_eq!(sample.to_activity(), expected);
    }

    #[test]
    fn merged_quantiles_weigh_nodes_by_request_count() {
        let mut sample = measure_sample(|| {});
        sample.merge(&measure_requests(0.0015, 98));
        sample.merge(&measure_requests(1.5, 2));
        let activity = sample.to_activity();
        assert!((1.0..2.0).contains(&activity.latency_p50_ms.unwrap()));
        assert_eq!((activity.requests_per_second, activity.latency_p99_ms), (50.0, Some(1500.0)));
        assert_eq!(measure_requests(100.0, 1).to_activity().latency_p50_ms, Some(30_000.0));
    }
}
