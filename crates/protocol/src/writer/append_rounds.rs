//! The rounds that appends carry, and the heartbeats that they replace (R6).

use std::collections::VecDeque;
use std::time::Duration;

use super::LogWriter;
use super::member::Member;
use crate::HeartbeatRound;

/// Heartbeats also carry the relays' load, and keep open the connection whose end reveals a crash.
const MAX_POSTPONED_COUNT: u32 = 4;

#[derive(Clone, Debug, Default)]
pub(super) struct AppendRounds {
    is_enabled: bool,
    /// Those of the last lease period, oldest first.
    recent_rounds: VecDeque<HeartbeatRound>,
    /// The heartbeat intervals that have ended since the last heartbeat.
    postponed_count: u32,
    is_heartbeat_required: bool,
}

impl AppendRounds {
    pub fn find_round(&self, number: u64) -> Option<HeartbeatRound> {
        let index = self.recent_rounds.binary_search_by_key(&number, |round| round.number).ok()?;
        Some(self.recent_rounds[index])
    }

    /// The next heartbeat has news, and must not be postponed.
    pub fn require_heartbeat(&mut self) {
        self.is_heartbeat_required = true;
    }

    pub fn count_heartbeat(&mut self) {
        (self.postponed_count, self.is_heartbeat_required) = (0, false);
    }
}

impl<T> LogWriter<T> {
    /// Lets each new batch start a round. Every present and future member must have protocol version 4.
    pub fn enable_append_rounds(&mut self) {
        self.append_rounds.is_enabled = true;
    }

    /// Returns the number of the round that an append at `now` carries, if any.
    pub(super) fn start_append_round(&mut self, now: Duration) -> Option<u64> {
        let round = self.append_rounds.is_enabled.then(|| self.start_round(now))?;
        let lease_period = Duration::from_millis(self.config.lease_period_ms);
        let rounds = &mut self.append_rounds.recent_rounds;
        while rounds.pop_front_if(|round| round.send_time + lease_period < now).is_some() {}
        rounds.push_back(round);
        Some(round.number)
    }

    /// Until when `member` needs no heartbeat.
    fn get_covered_time(&self, member: &Member) -> Duration {
        let interval = Duration::from_millis(self.config.heartbeat_interval_ms);
        member.prompt_append_time.map_or(Duration::ZERO, |time| time + interval)
    }

    /// When the heartbeat that was omitted at the end of the last interval is due. No member waits longer for a message
    /// than it would without appends.
    pub(super) fn get_postponed_heartbeat_time(&self) -> Option<Duration> {
        let members = self.membership.members.iter().filter(|_| self.append_rounds.postponed_count > 0);
        members.map(|member| self.get_covered_time(member)).min()
    }

    /// Called at the end of a heartbeat interval. Returns whether appends replace its heartbeat for now.
    pub(super) fn postpone_heartbeat(&mut self, now: Duration) -> bool {
        let is_covered = |member: &Member| {
            now < self.get_covered_time(member)
                && member.known_generation == self.membership.get_ensemble_of(member).generation
        };
        let is_postponed = self.append_rounds.postponed_count < MAX_POSTPONED_COUNT
            && !self.append_rounds.is_heartbeat_required
            && self.membership.members.iter().all(is_covered);
        self.append_rounds.postponed_count += u32::from(is_postponed);
        is_postponed
    }

    /// Whether a quorum's syncs delay a read by no more than the pacing of rounds does.
    pub(super) fn can_reads_wait_for_appends(&self) -> bool {
        let max_delay = self.pacer.get_round_interval();
        self.membership.get_quorum_value(|member| {
            member.append_delay <= max_delay && self.round.send_time < self.get_covered_time(member)
        })
    }
}
