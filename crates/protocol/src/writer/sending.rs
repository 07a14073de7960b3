//! Forming batches and sending them to each relay at its own pace.

use std::time::Duration;

use super::fair_queue::ByteCounts;
use super::{LogWriter, LogWriterConfig, WriterAction};
use crate::{Batch, BatchIndex, EntityKey, NodeId, RelayMessage};

/// A relay that is behind is sent `max_batch_kib` per interval, so that it delays no append to the others.
const CATCH_UP_INTERVAL: Duration = Duration::from_millis(1);
const MIN_BULK_INTERVAL_US: u64 = 500;
/// A record may linger for its request's queue time divided by this, which bounds the relative cost in latency.
const LINGER_DIVISOR: u32 = 8;
/// A commit is light if its entity has at most this many unconfirmed bytes with it.
const MAX_LIGHT_BYTES: u64 = 16 << 10;

impl<T> LogWriter<T> {
    /// Precedes the queueing of a record. One record that did not wait ends the lingering of all others.
    pub(super) fn update_linger_end(&mut self, now: Duration, queue_time: Duration) {
        let linger =
            (queue_time / LINGER_DIVISOR).min(Duration::from_micros(self.config.max_batch_linger_us));
        let is_useful = linger > Duration::from_micros(self.get_bulk_interval_us());
        let linger_end = if is_useful { now + linger } else { Duration::ZERO };
        if self.queue.get_queued_bytes() == 0 || linger_end < self.linger_end {
            self.linger_end = linger_end;
        }
    }

    pub(super) fn count_commit(&mut self, now: Duration, key: &EntityKey, commit_bytes: u64) {
        let is_light = self.queue.get_unconfirmed_bytes(key) + commit_bytes <= MAX_LIGHT_BYTES;
        // A large commit takes little CPU time for its size, so it does not make the host count as busy.
        let counted_bytes = commit_bytes.min(self.config.fragment_kib << 10);
        self.pacer.count_commit(now, counted_bytes);
        self.light_pacer.count_commit(now, if is_light { counted_bytes } else { 0 });
        self.has_queued_light_commit |= is_light;
    }

    /// Full batches at the shortest interval would fill the window, and small commits would wait for it.
    fn get_bulk_interval_us(&self) -> u64 {
        self.config.batch_interval_us.max(MIN_BULK_INTERVAL_US)
    }

    fn get_paced_interval_us(&self) -> u64 {
        if !self.has_queued_light_commit {
            return self.pacer.get_interval_us(&self.config);
        }
        let max_batch_interval_us = self.light_pacer.get_interval_us(&self.config);
        self.pacer.get_interval_us(&LogWriterConfig { max_batch_interval_us, ..self.config })
    }

    fn count_in_flight_bytes(&self) -> ByteCounts {
        self.tail.count_bytes(self.commit_index, self.tail.get_last_index())
    }

    fn get_batch_budget(&self) -> ByteCounts {
        let in_flight = self.count_in_flight_bytes();
        let window_bytes = (self.config.max_in_flight_kib << 10).saturating_sub(in_flight.total);
        ByteCounts {
            total: window_bytes.min(self.config.max_batch_kib << 10),
            fragments: self.fragment_window.get_free_bytes(in_flight.fragments),
        }
    }

    /// When the next batch is due, or `None` if it waits for a record or an acknowledgement.
    pub fn get_batch_time(&self) -> Option<Duration> {
        self.get_paced_time().map(|time| if self.has_full_batch() { time } else { time.max(self.linger_end) })
    }

    fn has_full_batch(&self) -> bool {
        self.queue.get_queued_bytes() >= self.config.max_batch_kib << 10
    }

    fn get_paced_time(&self) -> Option<Duration> {
        if self.queue.get_queued_bytes() == 0 || !self.queue.can_fill_batch(self.get_batch_budget()) {
            return None;
        }
        let last_index = self.tail.get_last_index();
        let base_us = self.config.batch_interval_us;
        let is_full = self.has_full_batch();
        let paced_us = if is_full { self.get_bulk_interval_us() } else { self.get_paced_interval_us() };
        // With a short round trip even a busy log is often idle, so it still waits for what its load adds.
        let interval_us = if self.commit_index < last_index { paced_us } else { paced_us - base_us };
        Some(
            self.tail
                .get_creation_time(last_index)
                .map_or(Duration::ZERO, |time| time + Duration::from_micros(interval_us)),
        )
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
        let size = self.queue.fill_batch(&mut self.builder, index, budget);
        self.has_queued_light_commit = false;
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
        let batch = self.builder.finish_batch(index);
        self.tail.push_batch(now, batch.clone(), size);

        let mut recipients = Vec::with_capacity(self.membership.members.len());
        for member in &mut self.membership.members {
            if member.sent_index == previous_index && member.can_be_sent_batch(&self.tail, &self.config) {
                member.sent_index = index;
                recipients.push(member.instance.node_id.clone());
            }
        }
        self.send_batches(recipients, vec![batch]);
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
                self.send_batches(vec![recipient], batches);
            }
        }
    }

    fn send_batches(&mut self, recipients: Vec<NodeId>, batches: Vec<Batch>) {
        let message = RelayMessage::Append {
            log_id: self.log_id,
            boot_ids: self.membership.boot_ids.clone(),
            archived_index: self.tail.get_archived_index(),
            batches,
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
