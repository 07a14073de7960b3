//! Latency distributions that can be stored and merged.

use std::collections::BTreeMap;
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// Latencies in microseconds, with `DIGITS` significant digits. A failure counts as infinite latency.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "StoredLatencies", into = "StoredLatencies")]
pub struct Latencies<const DIGITS: u8 = 3> {
    histogram: Histogram<u64>,
    pub failure_count: u64,
}

/// The JSON form. The percentiles are derived, and are `null` when infinite or undefined.
#[derive(Serialize, Deserialize)]
struct StoredLatencies {
    success_count: u64,
    failure_count: u64,
    p50_ms: Option<f64>,
    p99_ms: Option<f64>,
    p999_ms: Option<f64>,
    max_ms: Option<f64>,
    /// Pairs of a latency and its count.
    histogram_us: Vec<(u32, u64)>,
}

impl<const DIGITS: u8> From<Latencies<DIGITS>> for StoredLatencies {
    fn from(latencies: Latencies<DIGITS>) -> Self {
        let [p50_ms, p99_ms, p999_ms, max_ms] =
            [0.5, 0.99, 0.999, 1.0].map(|quantile| latencies.get_quantile_ms(quantile));
        let buckets = latencies.histogram.iter_recorded();
        Self {
            success_count: latencies.count_successes(),
            failure_count: latencies.failure_count,
            p50_ms,
            p99_ms,
            p999_ms,
            max_ms,
            histogram_us: buckets
                .map(|bucket| (bucket.value_iterated_to() as u32, bucket.count_at_value()))
                .collect(),
        }
    }
}

impl<const DIGITS: u8> From<StoredLatencies> for Latencies<DIGITS> {
    fn from(stored: StoredLatencies) -> Self {
        let mut latencies = Self { failure_count: stored.failure_count, ..Self::default() };
        for (latency_us, count) in stored.histogram_us {
            latencies.record_count(latency_us, count);
        }
        latencies
    }
}

impl<const DIGITS: u8> Default for Latencies<DIGITS> {
    fn default() -> Self {
        Self { histogram: Histogram::new(DIGITS).expect("DIGITS is at most 5"), failure_count: 0 }
    }
}

impl<const DIGITS: u8> Latencies<DIGITS> {
    /// Records a success, or with `None` a failure.
    pub fn record(&mut self, latency: Option<Duration>) {
        match latency {
            Some(latency) => self.record_count(latency.as_micros().try_into().unwrap_or(u32::MAX), 1),
            None => self.failure_count += 1,
        }
    }

    fn record_count(&mut self, latency_us: u32, count: u64) {
        self.histogram.record_n(latency_us.into(), count).expect("the histogram resizes itself");
    }

    pub fn merge(&mut self, other: &Self) {
        self.histogram.add(&other.histogram).expect("the histogram resizes itself");
        self.failure_count += other.failure_count;
    }

    pub fn merge_all(parts: &[Self]) -> Self {
        let mut merged = Self::default();
        parts.iter().for_each(|part| merged.merge(part));
        merged
    }

    pub fn count_successes(&self) -> u64 {
        self.histogram.len()
    }

    /// Returns `None` without samples, and infinity if `quantile` falls among the failures.
    pub fn get_quantile_ms(&self, quantile: f64) -> Option<f64> {
        let success_count = self.count_successes() as f64;
        let total_count = success_count + self.failure_count as f64;
        let rank = (quantile * total_count).ceil().max(1.0);
        (total_count > 0.0).then(|| match rank > success_count {
            true => f64::INFINITY,
            false => self.histogram.value_at_quantile((rank - 0.5) / success_count) as f64 / 1000.0,
        })
    }
}

/// The results of one stream of calls.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StreamReport {
    pub name: String,
    /// Successful calls that completed inside the measured interval, per second.
    pub goodput_per_second: f64,
    /// From each call's scheduled start to its response.
    pub latency: Latencies,
    /// From each call's scheduled start until the generator began it. It is a part of `latency`.
    pub generator_lag: Latencies,
    /// The longest interval between two successful responses.
    pub longest_gap_ms: f64,
    pub failures_by_code: BTreeMap<String, u64>,
    pub first_failure: Option<String>,
    /// The CPU time of all server processes per successful call, if this stream ran alone.
    pub server_cpu_us_per_call: Option<f64>,
    /// `latency` by the interval in which each call was scheduled.
    pub timeline: Vec<Latencies<2>>,
}

impl StreamReport {
    /// Adds the results of a stream that ran at the same time.
    pub fn merge(&mut self, other: Self) {
        self.goodput_per_second += other.goodput_per_second;
        self.latency.merge(&other.latency);
        self.generator_lag.merge(&other.generator_lag);
        self.longest_gap_ms = self.longest_gap_ms.max(other.longest_gap_ms);
        for (code, count) in other.failures_by_code {
            *self.failures_by_code.entry(code).or_default() += count;
        }
        self.first_failure = self.first_failure.take().or(other.first_failure);
        self.server_cpu_us_per_call = None;
        for (index, interval) in other.timeline.iter().enumerate() {
            self.get_interval_mut(index).merge(interval);
        }
    }

    pub fn get_interval_mut(&mut self, index: usize) -> &mut Latencies<2> {
        if self.timeline.len() <= index {
            self.timeline.resize_with(index + 1, Latencies::default);
        }
        &mut self.timeline[index]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failures_count_as_infinite_latency_after_storing_and_merging() {
        let (mut successes, mut failures) = (Latencies::<3>::default(), Latencies::<3>::default());
        (1..=98).for_each(|latency_us| successes.record(Some(Duration::from_micros(latency_us))));
        (0..2).for_each(|_| failures.record(None));
        successes.merge(&failures);
        let merged: Latencies = serde_json::from_str(&serde_json::to_string(&successes).unwrap()).unwrap();
        assert_eq!(
            [0.5, 0.98, 0.99].map(|quantile| merged.get_quantile_ms(quantile).unwrap()),
            [0.05, 0.098, f64::INFINITY]
        );
        assert_eq!(Latencies::<3>::default().get_quantile_ms(0.5), None);
    }
}
