//! Forming batches and sending them to each relay at its own pace.

use std::time::Duration;

use super::fair_queue::ByteCounts;
use super::{LogWriter, State, WriterAction};
use crate::{Batch, BatchBuilder, BatchIndex, NodeId, RelayMessage};

/// A relay that is behind is sent `max_batch_kib` per interval, so that it delays no append to the others.
const CATCH_UP_INTERVAL: Duration = Duration::from_millis(1);
/// With random arrivals at this rate for each interval, one interval in 20 has none.
const MIN_PREDICTIVE_ENTRY_COUNT: usize = 3;

/// The entries of a batch that has its index, but no payload yet.
pub struct UnencodedBatch {
    index: BatchIndex,
    builder: BatchBuilder,
    has_fragments: bool,
}

/// The result of [`UnencodedBatch::encode`]. It returns the builder's buffers to the writer.
pub struct EncodedBatch {
    batch: Batch,
    builder: BatchBuilder,
}

impl UnencodedBatch {
    /// Merges and compresses the entries, which takes several microseconds for each record.
    pub fn encode(self) -> EncodedBatch {
        let Self { index, mut builder, has_fragments } = self;
        builder.load_entries();
        builder.merge_records();
        // Fragments arrive at hundreds of megabytes a second, so compressing them would occupy the event loop.
        let batch =
            if has_fragments { builder.finish_batch(index) } else { builder.finish_compressed_batch(index) };
        EncodedBatch { batch, builder }
    }
}

impl<T> LogWriter<T> {
    fn count_in_flight_bytes(&self) -> ByteCounts {
        self.tail.count_bytes(self.commit_index, self.tail.get_last_index())
    }

    pub(super) fn get_batch_budget(&self) -> ByteCounts {
        let in_flight = self.count_in_flight_bytes();
        let window_bytes = (self.config.max_in_flight_kib << 10).saturating_sub(in_flight.total);
        ByteCounts {
            total: window_bytes.min(self.config.max_batch_kib << 10),
            fragments: self.fragment_window.get_free_bytes(in_flight.fragments),
        }
    }

    /// When the next batch is due, or `None` if it waits for a record or an acknowledgement.
    pub fn get_batch_time(&self) -> Option<Duration> {
        if !self.queue.can_fill_batch(self.get_batch_budget()) {
            return None;
        }
        let (queued_bytes, is_idle) =
            (self.queue.get_queued_bytes(), self.commit_index >= self.tail.get_last_index());
        let time = self.pacer.get_batch_time(queued_bytes >= self.config.max_batch_kib << 10, is_idle);
        if self.queue.has_small_records() {
            return Some(time);
        }
        Some(time.max(self.fragment_window.get_batch_time(queued_bytes)))
    }

    /// The earliest time of the next batch, if commits are so frequent that it will almost certainly have one. A timer
    /// that is set to this time after a batch saves the first commit of the next one from waking the timer's thread.
    pub fn predict_batch_time(&self) -> Option<Duration> {
        (self.last_entry_count >= MIN_PREDICTIVE_ENTRY_COUNT).then(|| self.pacer.get_batch_time(false, false))
    }

    pub(super) fn get_catch_up_time(&self) -> Option<Duration> {
        let behind = self
            .membership
            .members
            .iter()
            .filter(|member| member.can_be_sent_batch(&self.tail, &self.config));
        behind.map(|member| member.next_catch_up_time).min()
    }

    /// Returns the batch that `poll_action` would now encode, so that the caller can do that without the writer's lock.
    /// Until [`Self::send_encoded_batch`], the writer takes appends, reservations, requests, `close` and `end`, but no
    /// message, timeout or result of an action.
    pub fn take_due_batch(&mut self, now: Duration) -> Option<UnencodedBatch> {
        if self.state >= State::Closing {
            return None;
        }
        self.start_manifest_change();
        self.advance_commit_index(now);
        self.select_entries(now)
    }

    pub(super) fn select_entries(&mut self, now: Duration) -> Option<UnencodedBatch> {
        if self.get_batch_time().is_none_or(|time| now < time) {
            return None;
        }
        let index = self.tail.get_last_index().next();
        let mut builder = self.spare_builder.take().expect("the previous batch has been encoded");
        let mut budget = self.get_batch_budget();
        budget.fragments = budget.fragments.min(self.fragment_window.get_paced_bytes(now));
        let size = self.queue.fill_batch(index, budget, &mut builder);
        self.pacer.count_batch(now);
        self.last_entry_count = builder.count_entries();
        if size.total > size.fragments {
            self.fragment_window.count_small_commit(now);
        }
        let in_flight_bytes = self.count_in_flight_bytes().fragments;
        self.fragment_window.count_sent_batch(
            now,
            size.fragments,
            in_flight_bytes,
            self.queue.has_fragments(),
        );
        self.tail.push_batch(now, size);
        Some(UnencodedBatch { index, builder, has_fragments: size.fragments > 0 })
    }

    /// Follows [`Self::take_due_batch`].
    pub fn send_encoded_batch(&mut self, now: Duration, EncodedBatch { batch, builder }: EncodedBatch) {
        self.spare_builder = Some(builder);
        self.tail.set_last_batch(batch.clone());
        if self.state == State::Ended {
            return;
        }
        let index = batch.index;
        let mut recipients = Vec::with_capacity(self.membership.members.len());
        for member in &mut self.membership.members {
            if member.sent_index.next() == index && member.can_be_sent_batch(&self.tail, &self.config) {
                member.sent_index = index;
                recipients.push(member.instance.node_id.clone());
            }
        }
        let round_number = self.start_append_round(now);
        self.send_batches(recipients, vec![batch], round_number);
    }

    pub(super) fn send_missing_batches(&mut self, now: Duration) {
        for member_index in 0..self.membership.members.len() {
            let member = &mut self.membership.members[member_index];
            if member.can_be_sent_batch(&self.tail, &self.config) && member.next_catch_up_time <= now {
                let max_bytes = self.config.max_batch_kib << 10;
                let batches =
                    self.tail.clone_batches(member.sent_index, self.tail.get_last_index(), max_bytes);
                member.sent_index = BatchIndex(member.sent_index.0 + batches.len() as u64);
                member.next_catch_up_time = now + CATCH_UP_INTERVAL;
                let recipient = member.instance.node_id.clone();
                self.send_batches(vec![recipient], batches, None);
            }
        }
    }

    fn send_batches(&mut self, recipients: Vec<NodeId>, batches: Vec<Batch>, round_number: Option<u64>) {
        let message = RelayMessage::Append {
            log_id: self.log_id,
            boot_ids: self.membership.boot_ids.clone(),
            archived_index: self.tail.get_archived_index(),
            batches,
            round_number,
        };
        self.send(recipients, message);
    }

    pub(super) fn broadcast(&mut self, message: RelayMessage) {
        self.send(
            self.membership.members.iter().map(|member| member.instance.node_id.clone()).collect(),
            message,
        );
    }

    pub(super) fn send(&mut self, recipients: Vec<NodeId>, message: RelayMessage) {
        if !recipients.is_empty() {
            self.actions.push_back(WriterAction::Send { recipients, message });
        }
    }
}
