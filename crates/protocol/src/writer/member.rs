//! What the writer knows about one relay: its send cursor, its lease and its health.

use std::time::Duration;

use super::LogWriterConfig;
use super::latency::LatencyMeter;
use super::tail::Tail;
use crate::{BatchIndex, Generation, HeartbeatRound, Mutation, NodeInstance, RelayProgress};

/// A member may lag by this many stall timeouts.
const MAX_LAG_FACTOR: u64 = 5;
/// A member with less credit counts as stalled, since writes may be refused before it can fall behind.
const MIN_CREDIT_BYTES: u64 = 16 << 10;
/// An append is answered promptly if that takes at most the heartbeat interval divided by this longer than a heartbeat.
/// After a slower answer, only heartbeats can tell a slow disk from a slow network or writer.
const PROMPT_DELAY_DIVISOR: u32 = 20;

/// Timeouts are counted in heartbeats and not read from the clock, so that a writer which was paused does not
/// take its own pause for its relays' silence.
#[derive(Clone, Debug)]
pub(super) struct Member {
    pub instance: NodeInstance,
    pub is_recorded: bool,
    pub is_candidate: bool,
    /// Whether the relay is outside the writer's site.
    pub is_remote: bool,
    /// The last batch that was sent. It moves back for a retransmission.
    pub sent_index: BatchIndex,
    /// Every batch up to this index is synced on the relay or archived.
    pub durable_index: BatchIndex,
    /// The log size up to which the relay has room.
    pub credit_end_offset: u64,
    /// The relay's credit for this log if no log had unarchived data.
    pub capacity_bytes: u64,
    /// The idle share of the CPU that the relay last reported.
    pub idle_cpu_percent: u8,
    pub granted_round: HeartbeatRound,
    /// The last heartbeat that the relay has answered.
    heartbeat_number: u64,
    heartbeat_round_trip: Duration,
    /// By how much the last append with a lease took longer than that heartbeat.
    pub append_delay: Duration,
    /// The send time of the last append whose lease was granted promptly.
    pub prompt_append_time: Option<Duration>,
    /// The generation that the relay's failure detector uses.
    pub known_generation: Generation,
    pub next_catch_up_time: Duration,
    pub latency: LatencyMeter,
    /// The gap that was last answered. One lost append causes a report for each append behind it.
    answered_gap: Option<BatchIndex>,
    /// The time left until the member counts as unresponsive.
    response_timeout_ms: u64,
    has_handshake_allowance: bool,
    stalled_heartbeat_count: u64,
    /// The log's last index `lag_heartbeat_count` heartbeats ago.
    lag_index: BatchIndex,
    lag_heartbeat_count: u64,
    is_full: bool,
    is_slow: bool,
}

impl Member {
    pub fn new(instance: NodeInstance, archived_index: BatchIndex, config: &LogWriterConfig) -> Self {
        Self {
            instance,
            is_recorded: false,
            is_candidate: false,
            is_remote: false,
            sent_index: archived_index,
            durable_index: archived_index,
            credit_end_offset: u64::MAX,
            capacity_bytes: u64::MAX,
            idle_cpu_percent: 100,
            granted_round: HeartbeatRound::default(),
            heartbeat_number: 0,
            heartbeat_round_trip: Duration::ZERO,
            append_delay: Duration::MAX,
            prompt_append_time: None,
            known_generation: Generation(0),
            next_catch_up_time: Duration::ZERO,
            latency: LatencyMeter::default(),
            answered_gap: None,
            response_timeout_ms: config.relay_timeout_ms,
            has_handshake_allowance: false,
            stalled_heartbeat_count: 0,
            lag_index: archived_index,
            lag_heartbeat_count: 0,
            is_full: false,
            is_slow: false,
        }
    }

    pub fn is_responsive(&self) -> bool {
        self.response_timeout_ms > 0
    }

    pub fn is_healthy(&self) -> bool {
        self.is_responsive() && !self.is_slow
    }

    pub fn allow_handshake_time(&mut self, handshake_time: Duration) {
        let is_new = !std::mem::replace(&mut self.has_handshake_allowance, true);
        if is_new && self.is_responsive() && !Mutation::IgnoreHandshakeTime.is_active() {
            self.response_timeout_ms += handshake_time.as_millis() as u64;
        }
    }

    pub fn mark_unresponsive(&mut self) {
        self.response_timeout_ms = 0;
    }

    /// Whether the member lacks a batch and has room in its window for it.
    pub fn can_be_sent_batch(&self, tail: &Tail, config: &LogWriterConfig) -> bool {
        self.sent_index < tail.get_last_index()
            && self.is_responsive()
            && tail.count_bytes(self.durable_index, self.sent_index).total
                < 2 * (config.max_in_flight_kib << 10)
    }

    pub fn advance_durable_index(&mut self, durable_index: BatchIndex) {
        self.durable_index = self.durable_index.max(durable_index);
        self.sent_index = self.sent_index.max(durable_index);
    }

    pub fn handle_progress(&mut self, now: Duration, progress: RelayProgress, tail: &Tail) {
        let durable_index = progress.durable_index.max(tail.get_archived_index());
        if !(self.durable_index..=tail.get_last_index()).contains(&durable_index) {
            return;
        }
        if durable_index > self.durable_index {
            self.stalled_heartbeat_count = 0;
            if let Some(creation_time) = tail.get_creation_time(self.durable_index.next()) {
                self.latency.handle_acknowledgement(now, creation_time);
            }
        }
        self.advance_durable_index(durable_index);
        self.is_full = progress.credit_bytes < MIN_CREDIT_BYTES;
        self.credit_end_offset =
            tail.get_end_offsets(durable_index).total.saturating_add(progress.credit_bytes);
    }

    pub fn handle_heartbeat_lease(
        &mut self,
        now: Duration,
        round: HeartbeatRound,
        generation: Generation,
        config: &LogWriterConfig,
    ) {
        self.record_lease(round, config);
        // The answer to a later append can arrive first, since appends have their own connection.
        if round.number > self.heartbeat_number {
            self.heartbeat_number = round.number;
            self.heartbeat_round_trip = now.saturating_sub(round.send_time);
            self.known_generation = generation;
            self.latency.set_round_trip(self.heartbeat_round_trip);
        }
    }

    /// `round` is `None` if it is too old to be known.
    pub fn handle_append_lease(
        &mut self,
        now: Duration,
        round: Option<HeartbeatRound>,
        config: &LogWriterConfig,
    ) {
        self.append_delay = Duration::MAX;
        // An ensemble is recorded once its members have granted a round, and only a heartbeat describes the log to them.
        let Some(round) = round.filter(|_| self.heartbeat_number > 0) else { return };
        self.record_lease(round, config);
        let round_trip = now.saturating_sub(round.send_time);
        self.append_delay = round_trip.saturating_sub(self.heartbeat_round_trip);
        if self.append_delay <= Duration::from_millis(config.heartbeat_interval_ms) / PROMPT_DELAY_DIVISOR {
            self.prompt_append_time = self.prompt_append_time.max(Some(round.send_time));
            self.latency.set_round_trip(round_trip.min(self.heartbeat_round_trip));
        }
    }

    fn record_lease(&mut self, round: HeartbeatRound, config: &LogWriterConfig) {
        if round > self.granted_round {
            if !self.is_responsive() {
                self.sent_index = self.durable_index;
                self.stalled_heartbeat_count = 0;
                self.lag_heartbeat_count = 0;
                self.latency = LatencyMeter::default();
            }
            self.granted_round = round;
            self.response_timeout_ms = config.relay_timeout_ms;
        }
    }

    pub fn handle_gap(&mut self, received_index: BatchIndex) {
        if received_index >= self.durable_index
            && self.answered_gap.replace(received_index) != Some(received_index)
        {
            self.sent_index = self.sent_index.min(received_index);
        }
    }

    /// `lateness` is the time since the next heartbeat was due.
    pub fn sample_latency(
        &mut self,
        now: Duration,
        lateness: Duration,
        tail: &Tail,
        config: &LogWriterConfig,
    ) {
        if self.granted_round.number > 0 && self.is_responsive() {
            let interval = Duration::from_millis(config.heartbeat_interval_ms);
            self.latency.sample_heartbeats(
                now.saturating_sub(self.granted_round.send_time),
                lateness,
                interval,
            );
            if tail.count_bytes(self.durable_index, tail.get_last_index()).total
                >= config.max_in_flight_kib << 10
            {
                self.latency.exclude_backlog();
            }
            self.latency.sample_appends(now, self.durable_index, tail);
        }
    }

    /// Advances the timeouts by one heartbeat interval.
    pub fn handle_heartbeat_interval(&mut self, last_index: BatchIndex, config: &LogWriterConfig) {
        self.response_timeout_ms = self.response_timeout_ms.saturating_sub(config.heartbeat_interval_ms);
        self.stalled_heartbeat_count = if self.durable_index < last_index || self.is_full {
            self.stalled_heartbeat_count + 1
        } else {
            0
        };
        self.lag_heartbeat_count += 1;
        if self.durable_index >= self.lag_index {
            (self.lag_index, self.lag_heartbeat_count) = (last_index, 0);
        }
        let max_stalled_count = config.relay_stall_timeout_ms / config.heartbeat_interval_ms;
        self.is_slow = self.stalled_heartbeat_count > max_stalled_count
            || self.lag_heartbeat_count > MAX_LAG_FACTOR * max_stalled_count;

        // Only the last batch is sent again. A relay that lacks earlier ones reports the gap, and a relay that is
        // merely slow is spared a second copy of the whole window.
        if self.stalled_heartbeat_count > 0 && self.stalled_heartbeat_count.is_multiple_of(2) {
            self.sent_index = self.durable_index.max(BatchIndex(self.sent_index.0.saturating_sub(1)));
            self.answered_gap = None;
        }
    }
}
