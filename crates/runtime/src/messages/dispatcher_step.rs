//! The job in which a dispatcher records its deliveries, queues the due timers and starts the next deliveries.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use pindb_protocol::{EntityKey, Mutation};
use pindb_storage::Session;

use super::Origin;
use super::delivery::{Batch, DeliveryReport, FailureKind};
use super::dispatcher::{Dispatcher, MAX_BATCH_COUNT, UNAVAILABLE_RETRY_DELAY_MS};
use super::outbox::{self, Backlog, MessageState, OutboxRow};
use super::sending::THROTTLE_FILL;
use super::timer_retries::TimerRetries;
use crate::alarms::compute_retry_delay_ms;
use crate::error::SqlResult;
use crate::gate::Output;
use crate::slot::Slot;
use crate::state::EntityState;
use crate::store::Store;
use crate::{CallError, ErrorCode, TransferMemory};

const MAX_DELIVERIES_IN_FLIGHT: usize = 1024;
const MAX_BATCH_BYTES: usize = 1 << 20;
/// The memory of a message beside its texts.
const MESSAGE_OVERHEAD_BYTES: usize = 128;
/// The first delay after a failed run. It doubles up to 25.6 s.
const FAILURE_RETRY_DELAY_MS: u64 = 100;
const QUARANTINE_POLL_INTERVAL_MS: i64 = 1000;
const MAX_ERROR_BYTES: usize = 1024;
/// An unreachable receiver is logged once, after about two seconds of delays.
const LOGGED_UNANSWERED_COUNT: u32 = 8;

impl Store<'_> {
    /// Returns the delay before the receiver's next delivery.
    fn record_delivery(&mut self, report: &DeliveryReport, now_ms: i64) -> Result<Duration, CallError> {
        let is_ignored = Mutation::IgnoreDeliveryReports.is_active() && now_ms % 2 == 0;
        if let Some(index) = report.last_delivered_index.filter(|_| !is_ignored) {
            let state = self.transaction.outbox.as_mut().expect("the outbox is open");
            outbox::delete_delivered_rows(&self.session, &report.receiver, index, &mut state.backlog)
                .map_sql_error(&self.session)?;
        }
        let Some(failure) = &report.failure else { return Ok(Duration::ZERO) };
        // A later message may have replaced it, or an operator may have discarded it.
        let Some(row) =
            outbox::read_row(&self.session, MessageState::Queued, 0, &report.receiver, failure.index)
                .map_sql_error(&self.session)?
        else {
            return Ok(Duration::ZERO);
        };
        self.delete_message(&row)?;
        let delay_ms = compute_retry_delay_ms(FAILURE_RETRY_DELAY_MS, row.attempt_count);
        let (state, due_time_ms, delay_ms) = match failure.kind {
            FailureKind::NotRecorded => (MessageState::Queued, 0, delay_ms),
            FailureKind::Skipped => (MessageState::Postponed, now_ms + delay_ms as i64, 0),
            FailureKind::Unfinished => (MessageState::Stopped, 0, 0),
        };
        let error = Some(failure.error[..failure.error.floor_char_boundary(MAX_ERROR_BYTES)].to_owned());
        let attempt_count = row.attempt_count.saturating_add(1);
        self.insert_message(&OutboxRow { state, due_time_ms, attempt_count, error, ..row })?;
        Ok(Duration::from_millis(delay_ms))
    }

    /// Queues up to `max_count` first runs and as many retries. Returns the backlog afterwards, and the time at which the
    /// next timer can be queued.
    fn queue_due_timers(
        &mut self,
        retries: &mut TimerRetries,
        now_ms: i64,
        max_count: usize,
    ) -> Result<(Backlog, Option<i64>), CallError> {
        let (state, config) = (self.open_outbox()?, &self.slot.get_host().config);
        retries.handle_clock_step(now_ms);
        if state.next_timer_ms.is_none_or(|time_ms| time_ms > now_ms) {
            return Ok((state.backlog, state.next_timer_ms));
        }
        // A queued timer has a new position, so it would run again after the import of an earlier export.
        if self.slot.suspends_deliveries() {
            return Ok((state.backlog, Some(now_ms + QUARANTINE_POLL_INTERVAL_MS)));
        }
        // Timers alone never slow their sender. A postponed one is in the backlog already, which only its retry shortens.
        let retry_time_ms = retries.queue_retries(self, now_ms, max_count)?;
        let free_fraction = (THROTTLE_FILL - state.backlog.compute_fill(config)).max(0.0);
        let free_count = (free_fraction * config.max_message_backlog as f64).ceil() as usize;
        for row in outbox::read_due_delayed_timers(&self.session, now_ms, free_count.min(max_count))
            .map_sql_error(&self.session)?
        {
            self.requeue_message(row)?;
        }
        let state = self.transaction.outbox.as_mut().expect("the outbox is open");
        state.next_timer_ms = outbox::find_next_timer_ms(&self.session).map_sql_error(&self.session)?;
        // A change that shortens the backlog causes another step, which finds the delayed timers.
        let delayed_time_ms = outbox::find_first_due_time_ms(&self.session, MessageState::Delayed, 0)
            .map_sql_error(&self.session)?
            .filter(|_| state.backlog.compute_fill(config) < THROTTLE_FILL);
        Ok((state.backlog, retry_time_ms.into_iter().chain(delayed_time_ms).min()))
    }
}

impl EntityState {
    pub(super) fn run_dispatcher_step(
        &mut self,
        slot: &Arc<Slot>,
        dispatcher: &Arc<Dispatcher>,
    ) -> Result<(), CallError> {
        let Some(_step_guard) = slot.get_host().delivery_pause.try_begin_step() else {
            dispatcher.state.lock().needs_step = true;
            return Ok(());
        };
        let now_ms = slot.get_host().environment.get_application_time_ms() as i64;
        let sequence = self.get_stored().metadata.sequence;
        let mut state = dispatcher.state.lock();
        let max_count = MAX_BATCH_COUNT >> state.step_halving_count;
        let report_count = state.reports.len().min(max_count);
        let reports = Vec::from_iter(state.reports.drain(..report_count));
        let mut retries = std::mem::take(&mut state.timer_retries);
        drop(state);
        reports.iter().for_each(|report| retries.record_report(report));
        let result = self.record_deliveries(slot, &reports, &mut retries, now_ms, max_count);
        let mut state = dispatcher.state.lock();
        let (delays, backlog, next_timer_ms) = match result {
            Ok(result) => result,
            Err(error) => {
                state.reports.extend(reports);
                if error.code != ErrorCode::TooLarge || max_count == 1 {
                    return Err(error);
                }
                (state.step_halving_count, state.needs_step) = (state.step_halving_count + 1, true);
                return Ok(());
            }
        };
        state.needs_step |= !state.reports.is_empty();
        state.step_halving_count = state.step_halving_count.saturating_sub(1);
        state.timer_retries = retries;
        if !slot.suspends_deliveries() {
            let receivers = std::mem::take(&mut state.suspended_receivers);
            state.ready_receivers.extend(receivers);
        }
        drop(state);
        for (report, delay) in
            reports.into_iter().zip(delays.into_iter().chain(std::iter::repeat(Duration::ZERO)))
        {
            finish_delivery(slot, dispatcher, report, delay);
        }
        let has_due_timer = next_timer_ms.is_some_and(|time_ms| time_ms <= now_ms);
        let next_timer_ms = next_timer_ms.filter(|_| !has_due_timer);
        slot.partition.messages.timers.schedule(&slot.key, next_timer_ms.map(|time_ms| time_ms as u64));
        if backlog.compute_fill(&slot.get_host().config) < THROTTLE_FILL {
            slot.message_delay_ms.store(0, Ordering::Relaxed);
        }
        let mut state = dispatcher.state.lock();
        state.needs_step |= has_due_timer;
        state.backlog = backlog;
        drop(state);
        let has_committed = self.get_stored().metadata.sequence != sequence;
        self.start_deliveries(slot, dispatcher, has_committed)
    }

    /// Commits `reports` and the due timers. Returns each receiver's delay, and the results of `queue_due_timers`.
    fn record_deliveries(
        &mut self,
        slot: &Arc<Slot>,
        reports: &[DeliveryReport],
        retries: &mut TimerRetries,
        now_ms: i64,
        max_timer_count: usize,
    ) -> Result<(Vec<Duration>, Backlog, Option<i64>), CallError> {
        if self.get_stored().metadata.message_time_ms.is_none() {
            return Ok(Default::default());
        }
        self.change_tables(slot, |store| {
            let reports = if store.open_outbox()?.has_table { reports } else { &[] };
            let delays = reports.iter().map(|report| store.record_delivery(report, now_ms));
            let delays = delays.collect::<Result<_, _>>()?;
            let (backlog, next_timer_ms) = store.queue_due_timers(retries, now_ms, max_timer_count)?;
            Ok((delays, backlog, next_timer_ms))
        })
    }

    fn start_deliveries(
        &mut self,
        slot: &Arc<Slot>,
        dispatcher: &Arc<Dispatcher>,
        has_committed: bool,
    ) -> Result<(), CallError> {
        let mut batches = Vec::new();
        let has_backlog = dispatcher.state.lock().backlog.message_count > 0;
        let read_batches = |session: &Session| read_batches(slot, dispatcher, session, &mut batches);
        let result =
            if has_backlog { self.read_table(slot, outbox::TABLE_NAME, read_batches) } else { Ok(None) };
        if let Ok(None) = result {
            let state = &mut *dispatcher.state.lock();
            state.ready_receivers.drain(..).for_each(|receiver| _ = state.streams.remove(&receiver));
            state.has_all_receivers = true;
            state.timer_retries = TimerRetries::default();
        }
        // Only a receiver's sequence claims that the read is recent. Without one, a superseded owner's delivery is harmless,
        // so it waits for the commits that it has read, and for no quorum round.
        let needs_no_round =
            has_committed || batches.iter().all(|batch| batch.origin.receiver_sequence.0 == 0);
        // The output gate releases a large fan-out in steps.
        let mut deliveries = batches.into_iter().map(|batch| create_delivery_task(slot, dispatcher, batch));
        if Mutation::SendUnconfirmedMessages.is_active() {
            deliveries.for_each(|task| drop(slot.partition.tasks.spawn(task)));
        } else if let Some(first) = deliveries.next() {
            let (sequence, others) =
                (self.get_stored().metadata.sequence, deliveries.map(Output::Task).collect());
            slot.send_outputs(sequence, needs_no_round, Output::Task(first), others);
        }
        result.map(drop)
    }
}

fn create_delivery_task(slot: &Slot, dispatcher: &Arc<Dispatcher>, batch: Batch) -> BoxFuture<'static, ()> {
    let (partition, dispatcher) = (slot.partition.clone(), dispatcher.clone());
    let host = partition.host.clone();
    let deliver = async move {
        let report = batch.deliver(&host).await;
        dispatcher.request_step(|state| {
            state.in_flight_count -= 1;
            state.reports.push(report);
        });
    };
    // The next owner repeats a delivery that the end of the partition cancels.
    async move { drop(partition.tasks.spawn(deliver)) }.boxed()
}

/// Follows the commit of `report`.
fn finish_delivery(slot: &Slot, dispatcher: &Arc<Dispatcher>, report: DeliveryReport, mut delay: Duration) {
    let (metrics, receiver) = (&slot.get_host().metrics, report.receiver);
    metrics.delivered_messages.increment(report.delivered_count as u64);
    if let Some(failure) = &report.failure {
        metrics.failed_message_runs.increment(1);
        let (method, is_retried) = (&failure.method, failure.kind != FailureKind::Unfinished);
        tracing::warn!(sender = %slot.key, %receiver, method, is_retried, error = failure.error, "a message failed");
    }
    let state = &mut *dispatcher.state.lock();
    let stream = state.streams.get_mut(&receiver).expect("a stream outlasts its delivery");
    match &report.receiver_sequence {
        Ok(sequence) => {
            (stream.receiver_sequence, stream.unanswered_count) = (*sequence, 0);
            stream.max_batch_count = (4 * stream.max_batch_count).min(MAX_BATCH_COUNT);
        }
        Err(error) => {
            let delay_ms = compute_retry_delay_ms(UNAVAILABLE_RETRY_DELAY_MS, stream.unanswered_count);
            delay = delay.max(Duration::from_millis(delay_ms));
            stream.unanswered_count += 1;
            if stream.unanswered_count == LOGGED_UNANSWERED_COUNT {
                tracing::warn!(sender = %slot.key, %receiver, %error, "a receiver accepts no message");
            }
        }
    }
    if report.receiver_sequence.is_err() || report.failure.is_some() {
        stream.max_batch_count = report.message_count.div_ceil(4);
    }
    // A receiver that is unreachable may have run a message. A damaged one is deleted without its inbox.
    let is_unanswered = report.receiver_sequence.as_ref().is_err_and(CallError::is_transient);
    state.last_error = report.receiver_sequence.err().map(|error| format!("{receiver}: {error}"));
    let has_changed_outbox = report.delivered_count > 0 || report.failure.is_some();
    if report.is_receipt_request && !has_changed_outbox && !is_unanswered && slot.suspends_deliveries() {
        state.suspended_receivers.push(receiver);
    } else if delay.is_zero() {
        state.ready_receivers.push_back(receiver);
    } else {
        dispatcher.schedule_retry(slot, receiver, delay);
    }
}

/// Reads a batch for each ready receiver, and ends the streams that have no message.
fn read_batches(
    slot: &Arc<Slot>,
    dispatcher: &Arc<Dispatcher>,
    session: &Session,
    batches: &mut Vec<Batch>,
) -> rusqlite::Result<()> {
    // A page fault can block, so the state is not locked during a query. Only jobs of the entity remove a receiver.
    if !dispatcher.state.lock().has_all_receivers {
        let (receivers, mut state) = (outbox::list_receivers(session)?, dispatcher.state.lock());
        state.add_receivers(receivers);
        state.has_all_receivers = true;
    }
    while let Some((receiver, origin, max_count)) = peek_ready_stream(slot, dispatcher) {
        let mut memory = TransferMemory::new(slot.get_host(), Arc::downgrade(slot));
        let (mut messages, mut batch_bytes, mut has_memory) = (Vec::new(), 0, true);
        outbox::visit_queued_messages(session, &receiver, |message| {
            let byte_count = MESSAGE_OVERHEAD_BYTES + message.method.len() + message.arguments.len();
            has_memory = memory.reserve_bytes(byte_count).is_ok();
            messages.extend(has_memory.then_some(message));
            batch_bytes += byte_count;
            has_memory && messages.len() < max_count && batch_bytes < MAX_BATCH_BYTES
        })?;
        let mut state = dispatcher.state.lock();
        state.ready_receivers.pop_front();
        if !messages.is_empty() {
            state.in_flight_count += 1;
            let sender_fill = state.backlog.compute_fill(&slot.get_host().config);
            let (messages, is_receipt_request) = (messages.into(), slot.suspends_deliveries());
            batches.push(Batch {
                receiver,
                origin,
                messages,
                sender_fill,
                is_receipt_request,
                _memory: memory,
            });
        } else if has_memory {
            state.streams.remove(&receiver);
            state.needs_step |= state.timer_retries.end_stream(&receiver);
        } else {
            dispatcher.schedule_retry(slot, receiver, Duration::from_millis(CallError::RETRY_AFTER_MS));
            state.needs_step = true;
            break;
        }
    }
    Ok(())
}

/// Returns the first ready receiver, with the origin and the largest size of its next batch.
fn peek_ready_stream(slot: &Slot, dispatcher: &Dispatcher) -> Option<(EntityKey, Origin, usize)> {
    let state = dispatcher.state.lock();
    let receiver =
        state.ready_receivers.front().filter(|_| state.in_flight_count < MAX_DELIVERIES_IN_FLIGHT)?;
    let stream = &state.streams[receiver];
    let origin = Origin { sender: slot.key.clone(), receiver_sequence: stream.receiver_sequence };
    Some((receiver.clone(), origin, stream.max_batch_count))
}
