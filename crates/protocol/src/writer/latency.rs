//! Measures how long each member takes to answer heartbeats and to sync batches. No decision of the writer uses this.

use std::time::Duration;

use super::tail::Tail;
use crate::{BatchIndex, NodeId};

/// There is one sample for each heartbeat interval, so this covers 2.4 s by default.
const SAMPLE_COUNT: usize = 24;

/// The terciles of recent latencies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LatencyRange {
    /// Two thirds of the samples are at least this long.
    pub low: Duration,
    /// Two thirds of the samples are at most this long.
    pub high: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RelayLatency {
    pub node_id: NodeId,
    /// From the time at which a heartbeat is due, so it includes the writer's own pauses.
    pub heartbeats: LatencyRange,
    /// Covers only the intervals in which the relay had a batch to sync. A whole window without one resets it.
    pub appends: LatencyRange,
}

/// Starts with samples of zero, so that a new member is never slow on little evidence.
#[derive(Clone, Debug, Default)]
struct LatencyWindow {
    samples: [Duration; SAMPLE_COUNT],
    next_index: usize,
}

impl LatencyWindow {
    fn push_sample(&mut self, latency: Duration) {
        self.samples[self.next_index] = latency;
        self.next_index = (self.next_index + 1) % SAMPLE_COUNT;
    }

    fn compute_range(&self) -> LatencyRange {
        let mut samples = self.samples;
        samples.sort_unstable();
        LatencyRange { low: samples[SAMPLE_COUNT / 3], high: samples[2 * SAMPLE_COUNT / 3] }
    }
}

#[derive(Clone, Copy, Debug, Default)]
enum CatchUp {
    #[default]
    Unknown,
    Until(BatchIndex),
    FinishedAt(Duration),
}

#[derive(Clone, Debug, Default)]
pub(super) struct LatencyMeter {
    heartbeats: LatencyWindow,
    appends: LatencyWindow,
    /// The intervals since the latest sample of `appends`.
    idle_interval_count: usize,
    round_trip: Duration,
    /// The creation time of the oldest batch that was acknowledged in this interval, and the time of that.
    acknowledgement: Option<(Duration, Duration)>,
    /// The time that a member takes for a backlog does not count: the log's earlier batches, or those of a bulk write.
    catch_up: CatchUp,
}

impl LatencyMeter {
    pub fn set_round_trip(&mut self, round_trip: Duration) {
        self.round_trip = round_trip;
    }

    pub fn handle_acknowledgement(&mut self, now: Duration, creation_time: Duration) {
        self.acknowledgement.get_or_insert((creation_time, now));
    }

    /// `lateness` is the time since this interval's heartbeat was due.
    pub fn sample_heartbeats(&mut self, granted_round_age: Duration, lateness: Duration, interval: Duration) {
        let latency = self.round_trip.max(granted_round_age.saturating_sub(interval)).max(lateness);
        // Each heartbeat that a pause has suppressed counts, but one pause fills at most a third of the window.
        let missed_count = (lateness.div_duration_f64(interval) as u32).min(SAMPLE_COUNT as u32 / 3 - 1);
        for _ in 0..=missed_count {
            self.heartbeats.push_sample(latency);
        }
    }

    /// The batches of a bulk write are late because of the member's window and the link's bandwidth, whatever the disk.
    pub fn exclude_backlog(&mut self) {
        self.catch_up = CatchUp::Unknown;
    }

    pub fn sample_appends(&mut self, now: Duration, durable_index: BatchIndex, tail: &Tail) {
        let acknowledgement = self.acknowledgement.take();
        match self.catch_up {
            CatchUp::Unknown => self.catch_up = CatchUp::Until(tail.get_last_index()),
            CatchUp::Until(index) if durable_index >= index => self.catch_up = CatchUp::FinishedAt(now),
            CatchUp::Until(_) => {}
            CatchUp::FinishedAt(start_time) => {
                let pending = tail.get_creation_time(durable_index.next()).map(|time| (time, now));
                let periods = acknowledgement.into_iter().chain(pending);
                let latencies = periods.map(|(time, end_time)| end_time.saturating_sub(time.max(start_time)));
                if let Some(latency) = latencies.max() {
                    self.appends.push_sample(latency);
                    self.idle_interval_count = 0;
                } else if self.idle_interval_count < SAMPLE_COUNT {
                    self.idle_interval_count += 1;
                } else {
                    self.appends = LatencyWindow::default();
                }
            }
        }
    }

    pub fn summarize(&self, node_id: NodeId) -> RelayLatency {
        RelayLatency {
            node_id,
            heartbeats: self.heartbeats.compute_range(),
            appends: self.appends.compute_range(),
        }
    }
}
