//! The results of a run, as they are stored and merged.

use std::collections::BTreeMap;

use anyhow::ensure;
use pindb_client::{Error, ErrorKind, Outcome};
use pindb_object_store::Counters;
use serde::{Deserialize, Serialize};

use crate::search::SearchTotals;
use crate::statistics::{Latencies, StreamReport};

pub const FORMAT_VERSION: u32 = 1;
const MAX_VIOLATION_EXAMPLES: usize = 20;
/// Latency counts as normal if the holds' p99 over this window is within this margin of the floor's.
const RECOVERY_WINDOW_MS: u64 = 1000;
const RECOVERY_MARGIN_MS: f64 = 5.0;
pub(crate) const WRONG_ANSWER_CODE: &str = "wrong_answer";

/// Returns an error that counts as a violation.
pub fn create_wrong_answer(message: String) -> Error {
    Error::new(ErrorKind::Internal, WRONG_ANSWER_CODE, message, Outcome::Unknown)
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Verification {
    pub entity_count: u64,
    /// Entities whose databases could not be read.
    pub unverified_entity_count: u64,
    /// Acknowledged writes that were found in their databases.
    pub verified_write_count: u64,
    /// Writes with the outcome `not_applied` that are absent from their databases.
    pub verified_refusal_count: u64,
    /// Lost or unexpected writes, and wrong answers.
    pub violation_count: u64,
    pub violation_examples: Vec<String>,
}

impl Verification {
    /// Fails unless every entity was checked and found correct.
    pub fn ensure_passed(&self) -> anyhow::Result<()> {
        ensure!(self.violation_count == 0, "verification found {} violations", self.violation_count);
        ensure!(
            self.unverified_entity_count == 0,
            "{} entities could not be verified",
            self.unverified_entity_count
        );
        Ok(())
    }

    pub fn add_violation(&mut self, description: String) {
        self.merge(Self { violation_count: 1, violation_examples: vec![description], ..Self::default() });
    }

    /// Records `error` if it is a wrong answer and not a mere failure.
    pub fn inspect_error(&mut self, error: &Error) {
        if error.code == WRONG_ANSWER_CODE {
            self.add_violation(error.message.clone());
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.entity_count += other.entity_count;
        self.unverified_entity_count += other.unverified_entity_count;
        self.verified_write_count += other.verified_write_count;
        self.verified_refusal_count += other.verified_refusal_count;
        self.violation_count += other.violation_count;
        self.violation_examples.extend(other.violation_examples);
        self.violation_examples.truncate(MAX_VIOLATION_EXAMPLES);
    }
}

/// What the servers used during the measured interval.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ServerUsage {
    /// The payloads of batches, to all relays together.
    #[serde(default)]
    pub log_sent_bytes: u64,
    /// All nodes, and the object store of a local cluster.
    pub cpu_seconds: f64,
    /// The loaded hosts' part of `cpu_seconds`.
    pub host_cpu_seconds: f64,
    /// The largest loaded host's memory at the end.
    pub host_resident_bytes: u64,
    /// The highest memory of any node since it started, so also while the entities were created.
    #[serde(default)]
    pub peak_resident_bytes: u64,
    /// Nodes that are left out because they did not answer.
    pub unmeasured_node_count: usize,
    pub object_store: Option<Counters>,
}

/// The time from the fault to each entity's first acknowledged write.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Failover {
    pub all: Latencies,
    pub by_size: BTreeMap<String, Latencies>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MemorySample {
    pub entity_count: usize,
    pub resident_bytes: u64,
    pub file_descriptor_count: Option<usize>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub format_version: u32,
    /// The options of the first generator.
    pub options: serde_json::Value,
    pub generator_count: usize,
    pub cold_flight_count: usize,
    pub duration_seconds: f64,
    pub timeline_interval_ms: u64,
    /// The goodput of the streams of committed holds.
    pub writes_per_second: f64,
    pub server_cpu_us_per_write: Option<f64>,
    pub object_store_puts_per_1000_writes: Option<f64>,
    pub searches: Option<SearchTotals>,
    pub usage: Option<ServerUsage>,
    /// With `--floor-rate 0`, the floor's p99 before the load.
    pub idle_floor_ms: Option<f64>,
    /// Whether the first flight had another epoch after the run than before it.
    pub has_owner_changed: bool,
    /// When the fault began, from the start of the measured interval.
    pub fault_offset_ms: Option<u64>,
    /// In `overload-end` and `retry-storm`, the time until latency was normal again, if it ever was.
    pub overload_recovery_ms: Option<u64>,
    pub verification: Verification,
    pub failover: Option<Failover>,
    pub memory: Vec<MemorySample>,
    pub streams: Vec<StreamReport>,
}

impl Report {
    pub fn find_stream(&self, name: &str) -> Option<&StreamReport> {
        self.streams.iter().find(|stream| stream.name == name)
    }

    /// Computes the rate of writes and the costs per write from the streams and the usage.
    pub fn update_totals(&mut self) {
        let write_streams =
            ["hot_hold", "cold_hold", "survivor_hold"].into_iter().filter_map(|name| self.find_stream(name));
        self.writes_per_second = write_streams.map(|stream| stream.goodput_per_second).sum();
        let write_count = self.writes_per_second * self.duration_seconds;
        let usage = self.usage.as_ref().filter(|_| write_count > 0.0);
        self.server_cpu_us_per_write = usage.map(|usage| usage.cpu_seconds * 1e6 / write_count);
        self.object_store_puts_per_1000_writes = usage
            .and_then(|usage| usage.object_store)
            .map(|counters| counters.put_count as f64 * 1000.0 / write_count);
        self.searches = SearchTotals::compute(self);
    }

    /// Returns the hot holds per second that were scheduled before the overload's end, and have succeeded.
    pub(crate) fn compute_overload_goodput(&self) -> Option<f64> {
        let interval_count = self.fault_offset_ms? / self.timeline_interval_ms;
        let intervals = self.find_stream("hot_hold")?.timeline.get(..interval_count as usize)?;
        let success_count = Latencies::merge_all(intervals).count_successes() as f64;
        (interval_count > 0)
            .then(|| success_count * 1000.0 / (interval_count * self.timeline_interval_ms) as f64)
    }

    /// Returns the time from the fault to the start of the first window with normal latency.
    pub(crate) fn compute_recovery_ms(&self) -> Option<u64> {
        let (fault_ms, interval_ms) = (self.fault_offset_ms?, self.timeline_interval_ms);
        let window_length = RECOVERY_WINDOW_MS.div_ceil(interval_ms) as usize;
        let mut index = fault_ms.div_ceil(interval_ms) as usize;
        loop {
            let get_p99_ms = |name: &str| {
                let intervals = self.find_stream(name)?.timeline.get(index..index + window_length)?;
                Latencies::merge_all(intervals).get_quantile_ms(0.99)
            };
            let hold_ms = get_p99_ms("hot_hold")?.max(get_p99_ms("cold_hold")?);
            if hold_ms - get_p99_ms("floor").or(self.idle_floor_ms)? <= RECOVERY_MARGIN_MS {
                return Some(index as u64 * interval_ms - fault_ms);
            }
            index += 1;
        }
    }

    /// Adds the report of another generator that loaded the same cluster at the same time.
    pub fn merge(&mut self, other: Self) -> anyhow::Result<()> {
        for key in ["scenario", "start_at", "warmup", "duration", "timeline_interval_ms"] {
            ensure!(self.options[key] == other.options[key], "the reports differ in the option {key}");
        }
        ensure!(!self.options["start_at"].is_null(), "only runs with the same --start-at can be merged");
        self.generator_count += other.generator_count;
        self.cold_flight_count += other.cold_flight_count;
        self.usage = self.usage.take().or(other.usage);
        self.idle_floor_ms = self.idle_floor_ms.into_iter().chain(other.idle_floor_ms).reduce(f64::max);
        self.has_owner_changed |= other.has_owner_changed;
        self.fault_offset_ms = self.fault_offset_ms.or(other.fault_offset_ms);
        self.verification.merge(other.verification);
        if let Some(other) = other.failover {
            let failover = self.failover.get_or_insert_default();
            failover.all.merge(&other.all);
            for (label, latencies) in other.by_size {
                failover.by_size.entry(label).or_default().merge(&latencies);
            }
        }
        for other in other.streams {
            match self.streams.iter_mut().find(|stream| stream.name == other.name) {
                Some(stream) => stream.merge(other),
                None => self.streams.push(other),
            }
        }
        self.update_totals();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use serde_json::json;

    use super::*;

    #[test]
    fn recovery_ends_with_the_first_normal_window() {
        let create_stream = |name: &str, failed_interval_count: usize| {
            let mut stream = StreamReport { name: name.to_owned(), ..StreamReport::default() };
            for index in 0..30 {
                let latency = (index >= failed_interval_count).then_some(Duration::from_millis(12));
                stream.get_interval_mut(index).record(latency);
            }
            stream
        };
        for (failed_interval_count, expected_ms) in [(0, Some(0)), (17, Some(700)), (21, None)] {
            let counts = [("floor", 0), ("cold_hold", 0), ("hot_hold", failed_interval_count)];
            let report = Report {
                fault_offset_ms: Some(1000),
                timeline_interval_ms: 100,
                streams: counts.map(|(name, count)| create_stream(name, count)).into(),
                ..Report::default()
            };
            assert_eq!(report.compute_recovery_ms(), expected_ms);
        }
    }

    #[test]
    fn merging_adds_the_writes_but_not_the_shared_cluster_usage() {
        let create_report = |start_at: u64| Report {
            options: json!({"start_at": start_at}),
            duration_seconds: 10.0,
            usage: Some(ServerUsage { cpu_seconds: 2.0, ..ServerUsage::default() }),
            streams: vec![StreamReport {
                name: "hot_hold".to_owned(),
                goodput_per_second: 1000.0,
                ..StreamReport::default()
            }],
            ..Report::default()
        };
        let mut report = create_report(1);
        report.merge(create_report(1)).unwrap();
        assert_eq!((report.writes_per_second, report.server_cpu_us_per_write), (2000.0, Some(100.0)));
        assert!(report.merge(create_report(2)).is_err());
    }
}
