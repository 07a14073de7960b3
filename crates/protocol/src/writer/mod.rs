//! The writer of one log, as a state machine without I/O.

mod admission;
mod append_rounds;
mod archiving;
mod config;
mod fair_queue;
mod fragment_window;
mod heartbeats;
mod latency;
mod member;
mod membership;
mod pacing;
mod sending;
mod tail;

use std::collections::VecDeque;
use std::time::Duration;

use self::append_rounds::AppendRounds;
use self::archiving::Archiver;
pub use self::config::{InvalidLogConfig, LogWriterConfig};
use self::fair_queue::FairQueue;
use self::fragment_window::FragmentWindow;
pub use self::latency::{LatencyRange, RelayLatency};
use self::membership::Membership;
use self::pacing::Pacer;
pub use self::sending::{EncodedBatch, UnencodedBatch};
use self::tail::Tail;
use crate::{
    Batch, BatchBuilder, BatchIndex, EntityKey, HeartbeatRound, LogChange, LogEnded, LogId, LogManifest,
    Mutation, NodeId, NodeInstance, RelayMessage, RelayResponse, WriterMessage,
};

/// The archived charges that each step of the writer releases, beside one for each record that it completes.
const MIN_RELEASED_CHARGES: usize = 16;

/// What a [`LogWriter`] asks its caller to do.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum WriterAction<T> {
    Send {
        recipients: Vec<NodeId>,
        message: RelayMessage,
    },
    /// Reports the outcome of an append or a request. Outcomes must be passed on in this order.
    Complete {
        token: T,
        result: Result<(), LogEnded>,
    },
    /// Upload the batches, retrying without limit, then call `handle_segment_uploaded`. Uploads run concurrently.
    UploadSegment {
        batches: Vec<Batch>,
        /// Whether a request waits for the segment, or the log has a backlog.
        is_urgent: bool,
    },
    /// Apply the change, retrying until its outcome is known, then call `handle_manifest_changed`.
    ChangeManifest(LogChange),
    /// Call `propose_ensemble` with the preferred relays, given the healthy `members` and the relays to avoid.
    SelectRelays {
        members: Vec<NodeInstance>,
        excluded: Vec<NodeInstance>,
    },
    /// Every token has been completed. Unless `is_closed`, the log needs a recovery.
    Ended {
        is_closed: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriterStatus {
    pub last_index: BatchIndex,
    pub commit_index: BatchIndex,
    /// The records up to this index are completed. It is below `commit_index` while batches depend on one site.
    pub completed_index: BatchIndex,
    pub archived_index: BatchIndex,
    /// The size of the records that are not yet in a batch.
    pub queued_bytes: u64,
    /// Includes `queued_bytes`.
    pub unarchived_bytes: u64,
    /// What the bounds and the relays' credit leave for new commits.
    pub free_bytes: u64,
    /// The age of the oldest unarchived batch.
    pub archive_lag: Duration,
    pub healthy_member_count: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum State {
    Open,
    /// Appends are refused while earlier ones are confirmed and archived.
    Draining,
    /// The put that closes the log may have landed.
    Closing,
    Ended,
}

/// Orders records into batches, replicates and archives them, and maintains the ensemble and the read lease.
///
/// After each input, and at the time that `poll_timeout` gives, the caller drains `poll_action`. `now` is the
/// time on a monotonic clock that counts pauses. `T` identifies an append or a request to the caller.
#[derive(Clone, Debug)]
pub struct LogWriter<T> {
    config: LogWriterConfig,
    log_id: LogId,
    instance: NodeInstance,
    state: State,
    queue: FairQueue<T>,
    /// Absent while it is part of an [`UnencodedBatch`] or an [`EncodedBatch`].
    spare_builder: Option<BatchBuilder>,
    tail: Tail,
    pacer: Pacer,
    /// The number of records and fragments in the last batch.
    last_entry_count: usize,
    fragment_window: FragmentWindow,
    /// Every batch up to this index is on a quorum.
    commit_index: BatchIndex,
    /// Every committed batch up to this index is also archived or in another site, if the cluster has a remote relay.
    completed_index: BatchIndex,
    membership: Membership,
    archiver: Archiver<T>,
    /// The last round that was sent, in a heartbeat or an append.
    round: HeartbeatRound,
    /// The last round that was sent in a heartbeat.
    heartbeat_round: HeartbeatRound,
    append_rounds: AppendRounds,
    /// Each waiter with the number of the round that it needs.
    quorum_waiters: VecDeque<(u64, T)>,
    /// The end of the current heartbeat interval.
    next_heartbeat_time: Duration,
    next_selection_time: Duration,
    is_object_store_unreachable: bool,
    actions: VecDeque<WriterAction<T>>,
}

impl<T> LogWriter<T> {
    /// Starts to write the empty log of `manifest`, which must already be in the object store (R5).
    ///
    /// # Panics
    /// If `config` is invalid, or `manifest` is not that of an empty log with `config`'s failure timeout.
    pub fn new(config: LogWriterConfig, manifest: &LogManifest, now: Duration) -> Self {
        assert_eq!(config.validate(), Ok(()));
        assert_eq!(manifest.failure_timeout_ms, config.get_failure_timeout_ms());
        assert!(manifest.archived_index == BatchIndex(0) && !manifest.is_closed());
        assert!(manifest.ensemble.is_valid_for(&manifest.writer.node_id));
        Self {
            log_id: manifest.log_id,
            instance: manifest.writer.clone(),
            state: State::Open,
            queue: FairQueue::new((config.fragment_kib << 10) as usize),
            spare_builder: Some(BatchBuilder::default()),
            tail: Tail::default(),
            commit_index: BatchIndex(0),
            completed_index: BatchIndex(0),
            membership: Membership::new(manifest.ensemble.clone(), &config),
            archiver: Archiver::default(),
            pacer: Pacer::new(&config),
            last_entry_count: 0,
            fragment_window: FragmentWindow::new(&config),
            round: HeartbeatRound::default(),
            heartbeat_round: HeartbeatRound::default(),
            append_rounds: AppendRounds::default(),
            quorum_waiters: VecDeque::new(),
            next_heartbeat_time: now,
            next_selection_time: now + Duration::from_millis(config.relay_selection_interval_ms),
            is_object_store_unreachable: false,
            actions: VecDeque::new(),
            config,
        }
    }

    pub fn get_archived_index(&self) -> BatchIndex {
        self.tail.get_archived_index()
    }

    pub fn get_unconfirmed_bytes(&self, key: &EntityKey) -> u64 {
        self.queue.get_unconfirmed_bytes(key)
    }

    /// Ages are as of the last round.
    pub fn get_status(&self) -> WriterStatus {
        let members = self.membership.members.iter();
        WriterStatus {
            last_index: self.tail.get_last_index(),
            commit_index: self.commit_index,
            completed_index: self.completed_index,
            archived_index: self.tail.get_archived_index(),
            queued_bytes: self.queue.get_queued_bytes(),
            unarchived_bytes: self.get_unarchived_bytes(),
            free_bytes: self.get_free_bytes(self.round.send_time),
            archive_lag: self.get_archive_lag(self.round.send_time),
            healthy_member_count: members.filter(|member| member.is_recorded && member.is_healthy()).count(),
        }
    }

    /// The recent latencies of the recorded members that answer heartbeats.
    pub fn get_relay_latencies(&self) -> Vec<RelayLatency> {
        let members =
            self.membership.members.iter().filter(|member| member.is_recorded && member.is_responsive());
        members.map(|member| member.latency.summarize(member.instance.node_id.clone())).collect()
    }

    pub fn handle_message(&mut self, now: Duration, sender: &NodeInstance, message: WriterMessage) {
        if message.log_id != self.log_id || self.state == State::Ended {
            return;
        }
        let members = &mut self.membership.members;
        let member = members.iter_mut().find(|member| {
            member.instance.boot_id == sender.boot_id
                || Mutation::R4IgnoreBootIds.is_active() && member.instance.node_id == sender.node_id
        });
        match (message.response, member) {
            (RelayResponse::Sealed, _) => self.end(),
            (RelayResponse::Appended(progress), Some(member)) => {
                member.handle_progress(now, progress, &self.tail)
            }
            (RelayResponse::AppendedWithLease { round_number, progress }, Some(member)) => {
                member.handle_progress(now, progress, &self.tail);
                let round = match Mutation::R6IgnoreEchoedRound.is_active() {
                    true => Some(self.round),
                    false => self.append_rounds.find_round(round_number),
                };
                member.handle_append_lease(now, round, &self.config);
            }
            (RelayResponse::Gap { received_index }, Some(member)) => member.handle_gap(received_index),
            (RelayResponse::LeaseGranted { round, generation, progress }, Some(member))
                if round <= self.round =>
            {
                let is_first_lease = member.granted_round.number == 0;
                member.handle_progress(now, progress, &self.tail);
                member.handle_heartbeat_lease(now, round, generation, &self.config);
                if is_first_lease {
                    self.announce_short_leases(sender);
                }
            }
            (RelayResponse::Capacity { capacity_bytes }, Some(member)) => {
                member.capacity_bytes = capacity_bytes
            }
            (RelayResponse::CpuLoad { idle_cpu_percent }, Some(member)) => {
                member.idle_cpu_percent = idle_cpu_percent
            }
            (RelayResponse::NotMember, Some(member)) => member.mark_unresponsive(),
            (RelayResponse::NotMember, None) => {
                let predecessors =
                    members.iter_mut().filter(|member| member.instance.node_id == sender.node_id);
                predecessors.for_each(|member| member.mark_unresponsive());
            }
            _ => {}
        }
    }

    /// Answers a [`WriterAction::SelectRelays`]. Slow members fill a proposal of fewer than five relays, and a
    /// proposal that still has fewer than three is ignored.
    pub fn propose_ensemble(&mut self, now: Duration, members: Vec<NodeInstance>) {
        if self.state >= State::Closing {
            return;
        }
        let boot_ids = self.membership.boot_ids.clone();
        let archived_index = self.tail.get_archived_index();
        let dismissed =
            self.membership.propose(now, members, &self.instance.node_id, archived_index, &self.config);
        self.dismiss_relays(dismissed);
        if self.membership.boot_ids != boot_ids {
            self.send_heartbeat(now);
        }
    }

    /// Marks the members that are outside the writer's site. The caller repeats this after each `propose_ensemble`.
    pub fn mark_remote_members(&mut self, is_remote: impl Fn(&NodeId) -> bool) {
        for member in &mut self.membership.members {
            member.is_remote = is_remote(&member.instance.node_id);
        }
    }

    /// Extends the timeout for the first answer of a new member on `node_id` by `handshake_time`, once.
    pub fn allow_handshake_time(&mut self, node_id: &NodeId, handshake_time: Duration) {
        let members = self.membership.members.iter_mut();
        for member in members.filter(|member| member.instance.node_id == *node_id) {
            member.allow_handshake_time(handshake_time);
        }
    }

    /// Whether a member outside the writer's site has answered within `relay_timeout_ms`.
    pub fn has_responsive_remote_member(&self) -> bool {
        let mut members = self.membership.members.iter();
        members.any(|member| member.is_remote && member.is_responsive() && member.granted_round.number > 0)
    }

    /// While this is set, a record is completed only once a remote member holds it, or once it is archived.
    pub fn set_has_remote_relays(&mut self, has_remote_relays: bool) {
        self.membership.has_remote_relays = has_remote_relays;
    }

    fn request_due_selection(&mut self, now: Duration) {
        if !self.membership.is_recording()
            && (self.next_selection_time <= now || self.membership.needs_replacement())
        {
            self.next_selection_time = now + Duration::from_millis(self.config.relay_selection_interval_ms);
            let (members, excluded) = self.membership.prepare_selection(now);
            self.actions.push_back(WriterAction::SelectRelays { members, excluded });
        }
    }

    fn dismiss_relays(&mut self, recipients: Vec<NodeId>) {
        let description = self.describe_log(&self.membership.recorded);
        self.send(recipients, RelayMessage::Dismissed { log_id: self.log_id, description });
    }

    /// Reports the idle share of the host's CPU. Until the next call, batches are paced by that share and by the
    /// mean of the shares that the relays have reported.
    pub fn set_idle_cpu_percent(&mut self, idle_cpu_percent: u8) {
        let members = &self.membership.members;
        let relay_sum: usize = members.iter().map(|member| usize::from(member.idle_cpu_percent)).sum();
        self.pacer.set_idle_cpu_percent(idle_cpu_percent, (relay_sum / members.len()) as u8);
        self.fragment_window.load_factor = self.pacer.get_load_factor();
    }

    /// While this is set, relays that can read the log's manifest for some time recover the log.
    pub fn set_object_store_unreachable(&mut self, is_unreachable: bool) {
        if std::mem::replace(&mut self.is_object_store_unreachable, is_unreachable) != is_unreachable {
            self.append_rounds.require_heartbeat();
        }
    }

    /// Refuses further appends, confirms and archives the earlier ones, and then closes the log.
    pub fn close(&mut self) {
        self.state = self.state.max(State::Draining);
    }

    /// Stops as if the log were sealed. Every unconfirmed record has an unknown outcome (R3).
    pub fn end(&mut self) {
        if self.state != State::Ended {
            self.finish(false);
        }
    }

    fn finish(&mut self, is_closed: bool) {
        self.state = State::Ended;
        let record_tokens = self.queue.drain_tokens();
        let quorum_tokens = std::mem::take(&mut self.quorum_waiters).into_iter().map(|(_, token)| token);
        let archive_tokens = std::mem::take(&mut self.archiver).waiters.into_iter().map(|(_, token)| token);
        self.fail_tokens(record_tokens.chain(quorum_tokens).chain(archive_tokens));
        self.actions.push_back(WriterAction::Ended { is_closed });
    }

    fn fail_tokens(&mut self, tokens: impl IntoIterator<Item = T>) {
        self.actions
            .extend(tokens.into_iter().map(|token| WriterAction::Complete { token, result: Err(LogEnded) }));
    }

    pub fn poll_action(&mut self, now: Duration) -> Option<WriterAction<T>> {
        if self.actions.is_empty() {
            self.handle_timeout(now);
        }
        self.actions.pop_front()
    }

    /// Does all work that is due. `poll_action` calls this too.
    pub fn handle_timeout(&mut self, now: Duration) {
        assert!(self.spare_builder.is_some(), "the last batch has no payload yet");
        if self.state < State::Closing {
            self.start_manifest_change();
            self.advance_commit_index(now);
            if let Some(batch) = self.select_entries(now) {
                self.send_encoded_batch(now, batch.encode());
            }
            self.complete_records();
            self.send_missing_batches(now);
            self.start_uploads(now);
        }
        if self.state < State::Closing {
            self.complete_quorum_waiters();
        }
        if self.state < State::Ended {
            self.send_due_heartbeat(now);
        }
    }

    /// When `poll_action` must next be called if no input arrives. Call this after draining the actions.
    pub fn poll_timeout(&self) -> Option<Duration> {
        let times = [
            self.get_batch_time(),
            self.get_catch_up_time(),
            self.get_quorum_round_time(),
            self.archiver.upload_time,
        ];
        Some(times.into_iter().flatten().fold(self.get_heartbeat_time()?, Duration::min))
    }

    /// The part of `poll_timeout` that the lease depends on.
    pub fn get_heartbeat_time(&self) -> Option<Duration> {
        let time = self.get_postponed_heartbeat_time().unwrap_or(Duration::MAX).min(self.next_heartbeat_time);
        (self.state != State::Ended).then_some(time)
    }

    fn advance_commit_index(&mut self, now: Duration) {
        let quorum_index = self.membership.get_confirmed_index();
        while self.commit_index < quorum_index {
            self.commit_index = self.commit_index.next();
            if let Some(send_time) = self.tail.get_creation_time(self.commit_index) {
                self.fragment_window.count_confirmed_batch(now, send_time);
                self.pacer.count_confirmation(now.saturating_sub(send_time));
            }
        }
    }

    fn complete_records(&mut self) {
        let remote_index = self.membership.get_remote_value(|member| member.durable_index);
        let durable_index = remote_index.unwrap_or(self.commit_index).max(self.tail.get_archived_index());
        self.completed_index = self.completed_index.max(durable_index.min(self.commit_index));
        let index = if Mutation::R1ConfirmBeforeQuorum.is_active() {
            self.tail.get_last_index()
        } else {
            self.completed_index
        };
        // Releases outpace confirmations, and are spread over them so that no commit waits for those of a whole segment.
        let mut release_count = MIN_RELEASED_CHARGES;
        while let Some(token) = self.queue.pop_confirmed(index) {
            self.actions.push_back(WriterAction::Complete { token, result: Ok(()) });
            release_count += 1;
        }
        self.queue.release_charges(release_count);
    }
}
