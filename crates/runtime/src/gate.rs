//! The output gate (R1, R6): everything that leaves an entity waits here, in order, until the commits that it
//! could have observed are durable and the host is known to have been the owner when it was produced.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::future::BoxFuture;
use pindb_protocol::{EntityMetadata, LogEnded, Mutation, Sequence};

use crate::ErrorCode;
use crate::responder::{CallResult, Responder};
use crate::slot::Slot;
use crate::web_socket::OutgoingFrame;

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
    /// The confirmation of the output's own commit.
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
    pub fn send_output(self: &Arc<Self>, sequence: Sequence, has_committed: bool, mut output: Output) {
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
        let has_lease = !has_committed && !is_quorum_read && log.has_lease(policy.sender_time_ms);
        let mut gate = self.gate.lock();
        if gate.has_failed {
            return;
        }
        let proof = if has_committed {
            OwnershipProof::Commit
        } else if has_lease || Mutation::R6AnswerWithoutLease.is_active() {
            OwnershipProof::Lease
        } else {
            gate.requested_round += 1;
            OwnershipProof::QuorumRound(gate.requested_round)
        };
        if let Output::Response(responder, Ok(response)) = &mut output {
            responder.memory.add_bytes(response.body.len());
        }
        let entry = Entry { sequence, key_store_sequence: gate.appended_key_store_sequence, proof, output };
        if gate.entries.is_empty() && gate.is_ready(&entry) {
            return self.release_output(entry.output);
        }
        gate.entries.push_back(entry);
        drop(gate);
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
        let ready_count = gate.entries.iter().take_while(|entry| gate.is_ready(entry)).count();
        let mut responses = Vec::with_capacity(ready_count);
        for entry in gate.entries.drain(..ready_count) {
            match entry.output {
                Output::Response(..) => responses.push(entry),
                output => self.release_output(output),
            }
        }
        if gate.entries.is_empty() {
            gate.entries = VecDeque::new();
        }
        // Responses need no order. Each can wake a thread, which the entity's next turn must not wait for.
        drop(gate);
        responses.into_iter().for_each(|entry| self.release_output(entry.output));
    }

    fn release_output(&self, output: Output) {
        match output {
            Output::Response(responder, result) => responder.send(result),
            Output::Task(task) => drop(self.get_host().tasks.spawn(task)),
            Output::WebSocketFrame(frame) => frame.send(),
        }
    }
}
