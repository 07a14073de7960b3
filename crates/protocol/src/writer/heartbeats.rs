//! Heartbeats, leases and quorum rounds (R6).

use std::time::Duration;

use super::{LogWriter, State, WriterAction};
use crate::{Ensemble, HeartbeatRound, LogDescription, Mutation, NodeInstance, RelayMessage};

impl<T> LogWriter<T> {
    /// Reads may be answered locally while the time is less than the result. The result can decrease in
    /// `poll_action`, so a copy of it must be updated before the polled action is executed.
    pub fn get_lease_end(&self) -> Duration {
        let round = self.get_confirmed_round();
        if round.number == 0 || self.state >= State::Closing {
            return Duration::ZERO;
        }
        if Mutation::R6NeverEndLease.is_active() {
            return round.send_time + Duration::from_secs(3600);
        }
        if Mutation::R9ExceedAnnouncedLease.is_active() {
            return round.send_time + Duration::from_millis(self.config.get_failure_timeout_ms() * 9 / 10);
        }
        round.send_time + Duration::from_millis(self.config.get_usable_lease_ms())
    }

    /// The send time of the latest round that a quorum has acknowledged, or zero without one.
    pub fn get_confirmed_round_time(&self) -> Duration {
        let round = self.get_confirmed_round();
        if round.number == 0 || self.state >= State::Closing { Duration::ZERO } else { round.send_time }
    }

    /// Completes `token` once a quorum has acknowledged a round that is sent after this call.
    pub fn request_quorum(&mut self, token: T) {
        if self.state >= State::Closing {
            return self.fail_tokens([token]);
        }
        self.quorum_waiters.push_back((self.round.number + 1, token));
    }

    fn get_confirmed_round(&self) -> HeartbeatRound {
        self.membership.get_quorum_value(|member| member.granted_round)
    }

    pub(super) fn complete_quorum_waiters(&mut self) {
        if self.quorum_waiters.is_empty() {
            return;
        }
        let confirmed_number = self.get_confirmed_round().number;
        while let Some((_, token)) =
            self.quorum_waiters.pop_front_if(|(number, _)| *number <= confirmed_number)
        {
            self.actions.push_back(WriterAction::Complete { token, result: Ok(()) });
        }
    }

    /// When an extra heartbeat is due for waiting reads. Rounds are paced too.
    pub fn get_quorum_round_time(&self) -> Option<Duration> {
        let &(required_number, _) = self.quorum_waiters.back()?;
        let relies_on_appends = self.can_reads_wait_for_appends();
        let last_round = if relies_on_appends { self.round } else { self.heartbeat_round };
        if required_number <= last_round.number {
            return None;
        }
        let is_idle = self.get_confirmed_round() >= last_round;
        let interval = self.pacer.get_round_interval();
        let time = last_round.send_time + if is_idle { Duration::ZERO } else { interval };
        let batch_time =
            self.get_batch_time().filter(|&batch_time| relies_on_appends && batch_time <= time + interval);
        Some(time.max(batch_time.unwrap_or_default()))
    }

    pub(super) fn start_round(&mut self, now: Duration) -> HeartbeatRound {
        self.round =
            HeartbeatRound { number: self.round.number + 1, send_time: now.max(self.round.send_time) };
        self.round
    }

    pub(super) fn send_due_heartbeat(&mut self, now: Duration) {
        if self.next_heartbeat_time <= now {
            let lateness = now - self.next_heartbeat_time;
            self.next_heartbeat_time = now + Duration::from_millis(self.config.heartbeat_interval_ms);
            for member in &mut self.membership.members {
                member.sample_latency(now, lateness, &self.tail, &self.config);
                member.handle_heartbeat_interval(self.tail.get_last_index(), &self.config);
            }
            if Mutation::R3ReuseBatchIndexes.is_active()
                && !self.membership.get_quorum_value(|member| member.is_responsive())
            {
                let last_index = self.tail.get_last_index();
                self.tail.truncate(self.commit_index);
                for index in self.commit_index.0..last_index.0 {
                    self.tail.push_batch(now, Default::default());
                    self.tail.set_last_batch(
                        crate::BatchBuilder::default().finish_batch(crate::BatchIndex(index + 1)),
                    );
                }
            }
            if !self.postpone_heartbeat(now) {
                self.send_heartbeat(now);
            }
            self.request_due_selection(now);
        }
        let times = [self.get_postponed_heartbeat_time(), self.get_quorum_round_time()];
        if times.into_iter().flatten().any(|time| time <= now) {
            self.send_heartbeat(now);
        }
    }

    pub(super) fn send_heartbeat(&mut self, now: Duration) {
        self.heartbeat_round = self.start_round(now);
        self.append_rounds.count_heartbeat();
        let mut informed = Vec::with_capacity(self.membership.members.len());
        for member in &self.membership.members {
            let ensemble = self.membership.get_ensemble_of(member);
            let node_id = member.instance.node_id.clone();
            if member.known_generation == ensemble.generation {
                informed.push(node_id);
            } else {
                let message = self.build_heartbeat(Some(self.describe_log(ensemble)));
                self.actions.push_back(WriterAction::Send { recipients: vec![node_id], message });
            }
        }
        self.send(informed, self.build_heartbeat(None));
    }

    /// The message is not repeated: without it, a recovery waits for the whole failure timeout.
    pub(super) fn announce_short_leases(&mut self, member: &NodeInstance) {
        let reduction =
            Duration::from_millis(self.config.get_failure_timeout_ms() - self.config.lease_period_ms);
        let message = RelayMessage::ShortLeases { log_id: self.log_id, recipient: member.boot_id, reduction };
        self.send(vec![member.node_id.clone()], message);
    }

    fn build_heartbeat(&self, description: Option<LogDescription>) -> RelayMessage {
        RelayMessage::Heartbeat {
            log_id: self.log_id,
            boot_ids: self.membership.boot_ids.clone(),
            archived_index: if Mutation::R10TrimBeforeRecording.is_active() {
                self.commit_index
            } else {
                self.tail.get_archived_index()
            },
            round: self.round,
            description,
            is_object_store_unreachable: self.is_object_store_unreachable,
        }
    }

    pub(super) fn describe_log(&self, ensemble: &Ensemble) -> LogDescription {
        LogDescription {
            writer: self.instance.clone(),
            ensemble: ensemble.clone(),
            failure_timeout_ms: self.config.get_failure_timeout_ms(),
        }
    }
}
