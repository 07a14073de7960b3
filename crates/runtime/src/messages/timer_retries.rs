//! Decides which postponed timers return to their receivers' queues.
//!
//! Each failure ends a delivery and costs several round trips, during which the receiver's later messages wait. So a
//! receiver has only one retry in its queue, and more only while its retries succeed. The others stay postponed.

use std::collections::{BTreeMap, VecDeque};

use pindb_protocol::EntityKey;

use super::delivery::{DeliveryReport, FailureKind};
use super::outbox::{self, MAX_READ_BYTES, MessageState};
use crate::CallError;
use crate::error::SqlResult;
use crate::store::Store;

const MAX_WINDOW_SIZE: usize = 64;

struct ReceiverRetries {
    /// The due time and the position's index of each timer that is due. Its row may be gone.
    due_timers: VecDeque<(i64, i64)>,
    /// The number of timers that are queued next.
    window_size: usize,
    /// The position's index of the last queued retry, until the receiver's queue has passed it.
    last_queued_index: Option<i64>,
}

/// A cache of the outbox. The default value is valid at any time.
#[derive(Default)]
pub(super) struct TimerRetries {
    receivers: BTreeMap<EntityKey, ReceiverRetries>,
    /// `receivers` has each postponed timer that was due at this time.
    scan_time_ms: i64,
}

impl TimerRetries {
    pub fn record_report(&mut self, report: &DeliveryReport) {
        let Some(retries) = self.receivers.get_mut(&report.receiver) else { return };
        let removed_failure =
            report.failure.as_ref().filter(|failure| failure.kind != FailureKind::NotRecorded);
        let passed_index = removed_failure.map(|failure| failure.index).or(report.last_delivered_index);
        let has_finished = retries.last_queued_index.take_if(|index| passed_index >= Some(*index)).is_some();
        if report.failure.is_some() {
            retries.window_size = 1;
        } else if has_finished {
            retries.window_size = (4 * retries.window_size).min(MAX_WINDOW_SIZE);
        }
    }

    /// Follows the discovery that `receiver` has no queued message. Returns whether a retry has waited for that.
    pub fn end_stream(&mut self, receiver: &EntityKey) -> bool {
        self.receivers.get_mut(receiver).is_some_and(|retries| retries.last_queued_index.take().is_some())
    }

    /// After a step back of the clock, a new due time can precede `scan_time_ms`.
    pub fn handle_clock_step(&mut self, now_ms: i64) {
        if now_ms < self.scan_time_ms {
            self.receivers.values_mut().for_each(|retries| retries.due_timers.clear());
            self.scan_time_ms = 0;
        }
    }

    /// Queues up to `max_count` retries in the open outbox. Returns the time at which it can queue the next one, unless
    /// that waits for a report.
    pub fn queue_retries(
        &mut self,
        store: &mut Store<'_>,
        now_ms: i64,
        max_count: usize,
    ) -> Result<Option<i64>, CallError> {
        for (receiver, key) in outbox::list_postponed_timers(&store.session, self.scan_time_ms, now_ms)
            .map_sql_error(&store.session)?
        {
            let create_retries =
                || ReceiverRetries { due_timers: VecDeque::new(), window_size: 1, last_queued_index: None };
            self.receivers.entry(receiver).or_insert_with(create_retries).due_timers.push_back(key);
        }
        self.scan_time_ms = now_ms;
        self.receivers
            .retain(|_, retries| !retries.due_timers.is_empty() || retries.last_queued_index.is_some());
        let (mut total_count, mut byte_count) = (0, 0);
        for (receiver, retries) in &mut self.receivers {
            let mut free_count = if retries.last_queued_index.is_none() { retries.window_size } else { 0 };
            while free_count > 0
                && let Some(&(due_time_ms, index)) = retries.due_timers.front()
            {
                if total_count >= max_count || byte_count >= MAX_READ_BYTES {
                    return Ok(Some(now_ms));
                }
                retries.due_timers.pop_front();
                let state = MessageState::Postponed;
                if let Some(row) = outbox::read_row(&store.session, state, due_time_ms, receiver, index)
                    .map_sql_error(&store.session)?
                {
                    (free_count, total_count) = (free_count - 1, total_count + 1);
                    byte_count += row.arguments.len();
                    retries.last_queued_index = Some(store.requeue_message(row)?.index);
                }
            }
        }
        outbox::find_first_due_time_ms(&store.session, MessageState::Postponed, now_ms)
            .map_sql_error(&store.session)
    }
}
