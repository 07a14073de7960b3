//! The output gate (R1, R6): everything that leaves an entity waits here, in order, until the commits that it
//! could have observed are durable and the host is known to have been the owner when it was produced.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use futures::future::BoxFuture;
use parking_lot::MutexGuard;
use pindb_protocol::{EntityMetadata, LogEnded, Mutation, Sequence};

use crate::ErrorCode;
use crate::responder::{CallResult, Responder};
use crate::slot::Slot;
use crate::web_socket::OutgoingFrame;

/// Each task or frame wakes a task of an event loop. A confirmation releases at most this many at once.
const MAX_IMMEDIATE_WAKEUPS: usize = 16;
/// The others leave this many at a time, which occupies an event loop for about a millisecond.
const WAKEUPS_PER_STEP: usize = 128;
/// While the gate holds more outputs and is releasing them in steps, its entity starts no turn.
const MAX_PACED_OUTPUTS: usize = 4096;

/// How a request that wrote nothing proves ownership.
#[derive(Clone, Copy, Default)]
pub(crate) struct ReadPolicy {
    pub is_quorum_read: bool,
    pub sender_time_ms: Option<u64>,
}

pub(crate) enum Output {
    Response(Responder, CallResult),
    Task(BoxFuture<'static, ()>),
    WebSocketFrame(OutgoingFrame),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum OwnershipProof {
    /// The confirmation of the output's own commit, or of the group that was open when it was produced.
    Commit,
    Lease,
    QuorumRound(u64),
}

struct Entry {
    sequence: Sequence,
    key_store_sequence: Sequence,
    proof: OwnershipProof,
    output: Output,
}

#[derive(Default)]
pub(crate) struct OutputGate {
    entries: VecDeque<Entry>,
    confirmed_metadata: EntityMetadata,
    appended_key_store_sequence: Sequence,
    confirmed_key_store_sequence: Sequence,
    requested_round: u64,
    confirmed_round: u64,
    has_failed: bool,
    /// Set with the first entry, for the task of [`Slot::release_in_steps`].
    slot: Weak<Slot>,
    /// Whether that task is running. It then releases all entries.
    is_paced: bool,
}

impl OutputGate {
    pub fn confirm_commit(&mut self, metadata: EntityMetadata) {
        if metadata.sequence > self.confirmed_metadata.sequence {
            self.confirmed_metadata = metadata;
        }
    }

    /// Makes later outputs wait for the key store's commit with `sequence`.
    pub fn require_key_store_commit(&mut self, sequence: Sequence) {
        self.appended_key_store_sequence = sequence;
    }

    pub fn confirm_key_store_commit(&mut self, metadata: EntityMetadata) {
        self.confirmed_key_store_sequence = self.confirmed_key_store_sequence.max(metadata.sequence);
    }

    pub fn get_confirmed_metadata(&self) -> EntityMetadata {
        self.confirmed_metadata
    }

    /// Drops every present and future output.
    pub fn fail(&mut self) {
        self.has_failed = true;
        self.entries = VecDeque::new();
    }

    fn is_ready(&self, entry: &Entry) -> bool {
        (entry.sequence <= self.confirmed_metadata.sequence
            || Mutation::R1ReleaseUnconfirmedOutputs.is_active())
            && entry.key_store_sequence <= self.confirmed_key_store_sequence
            && !matches!(entry.proof, OwnershipProof::QuorumRound(round) if round > self.confirmed_round)
    }
}

impl Slot {
    /// Queues the output of a transaction that has ended at `sequence`.
    pub fn send_output(self: &Arc<Self>, sequence: Sequence, has_committed: bool, output: Output) {
        self.send_outputs(sequence, has_committed, output, Vec::new());
    }

    /// The same for several outputs, which share one proof of ownership. `later_outputs` has no response.
    pub fn send_outputs(
        self: &Arc<Self>,
        sequence: Sequence,
        has_committed: bool,
        mut output: Output,
        later_outputs: Vec<Output>,
    ) {
        // The log's quorum and lease outlive a move, so they prove ownership only for an output that precedes the
        // close. No commit follows the close, so no output follows one that is dropped here.
        if !has_committed && self.partition.is_closed() {
            return;
        }
        if let Output::Response(responder, _) = &output {
            responder.get_clock().enter_gate();
        }
        let log = &self.partition.owned.log;
        let policy = match &output {
            // These refusals reveal no data, and must not wait for the quorum whose absence they report.
            Output::Response(_, Err(error))
                if matches!(error.code, ErrorCode::NoQuorum | ErrorCode::NotOwner) =>
            {
                return self.release_output(output);
            }
            Output::Response(responder, _) => responder.read_policy,
            _ => ReadPolicy::default(),
        };
        let is_quorum_read = policy.is_quorum_read || self.get_host().config.quorum_reads;
        let precedes_append = has_committed || self.has_open_group();
        let is_early = Mutation::R1ReleaseGroupEarly.is_active() && self.has_open_group();
        let sequence = if is_early { Sequence(0) } else { sequence };
        let has_lease = !precedes_append && !is_quorum_read && log.has_lease(policy.sender_time_ms);
        let mut gate = self.gate.lock();
        if gate.has_failed {
            return;
        }
        let proof = if precedes_append {
            OwnershipProof::Commit
        } else if has_lease || self.partition.is_snapshot || Mutation::R6AnswerWithoutLease.is_active() {
            OwnershipProof::Lease
        } else {
            gate.requested_round += 1;
            OwnershipProof::QuorumRound(gate.requested_round)
        };
        if let Output::Response(responder, result) = &mut output {
            responder.charge_result(result);
        }
        let key_store_sequence = gate.appended_key_store_sequence;
        let create_entry = |output| Entry { sequence, key_store_sequence, proof, output };
        let entry = create_entry(output);
        let is_ready = gate.entries.is_empty() && gate.is_ready(&entry);
        if is_ready && later_outputs.is_empty() {
            return self.release_output(entry.output);
        }
        if gate.slot.strong_count() == 0 {
            gate.slot = Arc::downgrade(self);
        }
        gate.entries.push_back(entry);
        gate.entries.extend(later_outputs.into_iter().map(create_entry));
        drop(gate);
        if is_ready {
            self.advance_gate(Ok(()), |_| {});
        }
        if let OwnershipProof::QuorumRound(round) = proof {
            self.get_host().metrics.quorum_reads.increment(1);
            let slot = self.clone();
            // A shutdown closes the log after the move, which would drop the output.
            let token = self.partition.begin_commit().ok();
            log.confirm_quorum(Box::new(move |result| {
                slot.advance_gate(result, |gate| gate.confirmed_round = gate.confirmed_round.max(round));
                drop(token);
            }));
        }
    }

    /// Applies a confirmation from the log and releases the outputs that waited for it.
    pub fn advance_gate(&self, result: Result<(), LogEnded>, confirm: impl FnOnce(&mut OutputGate)) {
        if result.is_err() {
            self.partition.discard();
            return self.gate.lock().fail();
        }
        let mut gate = self.gate.lock();
        confirm(&mut gate);
        if !gate.is_paced
            && let Some(slot) = self.release_ready_outputs(gate, MAX_IMMEDIATE_WAKEUPS)
        {
            self.get_host().tasks.spawn(slot.release_in_steps());
        }
    }

    /// Returns the slot if `max_wakeup_count` has left outputs that are ready.
    fn release_ready_outputs(
        &self,
        mut gate: MutexGuard<'_, OutputGate>,
        max_wakeup_count: usize,
    ) -> Option<Arc<Self>> {
        let (mut responses, mut wakeup_count) = (Vec::new(), 0);
        gate.is_paced = false;
        while gate.entries.front().is_some_and(|entry| gate.is_ready(entry)) {
            if wakeup_count == max_wakeup_count
                && !matches!(gate.entries[0].output, Output::Response(..))
                && !Mutation::ReleaseBroadcastAtOnce.is_active()
            {
                gate.is_paced = true;
                break;
            }
            match gate.entries.pop_front().expect("the gate has an entry").output {
                output @ Output::Response(..) => responses.push(output),
                output => {
                    wakeup_count += 1;
                    self.release_output(output);
                }
            }
        }
        if gate.entries.is_empty() {
            gate.entries = VecDeque::new();
        }
        let paced_slot = gate.is_paced.then(|| gate.slot.upgrade()).flatten();
        // Responses need no order. Each can wake a thread, which the entity's next turn must not wait for.
        drop(gate);
        responses.into_iter().for_each(|output| self.release_output(output));
        paced_slot
    }

    /// Releases a broadcast or a fan-out. The host's entities take turns, each step waits in the scheduler's queue as a
    /// call does, and the event loops finish its work before the next. So they never have more than a step ahead of a call.
    async fn release_in_steps(self: Arc<Self>) {
        let (host, mut suspension) = (self.get_host(), None);
        loop {
            // An entity that sends faster than this gets a backlog of requests, which can be refused.
            if suspension.is_none()
                && self.gate.lock().entries.len() > MAX_PACED_OUTPUTS
                && !Mutation::KeepBroadcasterRunning.is_active()
            {
                suspension = Some(self.suspend_jobs());
            }
            let (_turn, slot) = (host.output_turn.lock().await, self.clone());
            let release_step = move || slot.release_ready_outputs(slot.gate.lock(), WAKEUPS_PER_STEP);
            let has_more = host.scheduler.run_closure(release_step).await.is_some();
            host.scheduler.wait_for_event_loops().await;
            if !has_more {
                return;
            }
        }
    }

    fn release_output(&self, output: Output) {
        match output {
            Output::Response(responder, result) => responder.send(result),
            Output::Task(task) => drop(self.get_host().tasks.spawn(task)),
            Output::WebSocketFrame(frame) => frame.send(),
        }
    }
}
