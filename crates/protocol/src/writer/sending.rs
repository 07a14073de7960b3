//! Forming batches and sending them to each relay at its own pace.

use std::time::Duration;

use super::fair_queue::ByteCounts;
use super::{LogWriter, WriterAction};
use crate::{Batch, BatchIndex, NodeId, RelayMessage};

/// A relay that is behind is sent `max_batch_kib` per interval, so that it delays no append to the others.
const CATCH_UP_INTERVAL: Duration = Duration::from_millis(1);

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

    pub(super) fn get_catch_up_time(&self) -> Option<Duration> {
        let behind = self
            .membership
            .members
            .iter()
            .filter(|member| member.can_be_sent_batch(&self.tail, &self.config));
        behind.map(|member| member.next_catch_up_time).min()
    }

    pub(super) fn send_new_batch(&mut self, now: Duration) {
        if self.get_batch_time().is_none_or(|time| now < time) {
            return;
        }
        let previous_index = self.tail.get_last_index();
        let index = previous_index.next();
        let mut budget = self.get_batch_budget();
        budget.fragments = budget.fragments.min(self.fragment_window.get_paced_bytes(now));
        let (batch, size) = self.queue.fill_batch(index, budget);
        self.pacer.count_batch(now);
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
        self.tail.push_batch(now, batch.clone(), size);

        let mut recipients = Vec::with_capacity(self.membership.members.len());
        for member in &mut self.membership.members {
            if member.sent_index == previous_index && member.can_be_sent_batch(&self.tail, &self.config) {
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
