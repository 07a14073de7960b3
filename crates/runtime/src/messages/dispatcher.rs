//! The task that empties one entity's outbox. It exists only while the entity has a backlog.
//!
//! Each receiver has at most one delivery in flight, which keeps the order. What the task knows is only a cache: a new
//! owner starts it from the metadata's `message_time_ms`, and it then finds the receivers in the table.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::select;
use parking_lot::Mutex;
use pindb_executor::ApplicationSleep;
use pindb_protocol::{EntityKey, Sequence};
use tokio::sync::{Notify, OwnedSemaphorePermit};

use super::delivery::DeliveryReport;
use super::outbox::Backlog;
use super::timer_retries::TimerRetries;
use crate::Response;
use crate::alarms::compute_retry_delay_ms;
use crate::slot::Slot;

/// The pause between two steps, in which a busy sender collects messages and receipts for one commit.
const STEP_INTERVAL: Duration = Duration::from_millis(4);
/// The first delay after a failure that application code has not caused.
pub(super) const UNAVAILABLE_RETRY_DELAY_MS: u64 = 8;
pub(super) const MAX_BATCH_COUNT: usize = 4096;

/// The messages for one receiver.
pub(super) struct Stream {
    /// See [`super::Origin`].
    pub receiver_sequence: Sequence,
    /// It shrinks after an error, which the size of a delivery may have caused.
    pub max_batch_count: usize,
    /// The deliveries in a row that had no receipt.
    pub unanswered_count: u32,
}

#[derive(Default)]
pub(super) struct DispatcherState {
    /// Each is in `ready_receivers`, in `suspended_receivers`, in flight, in `reports` or waiting for a retry.
    pub streams: BTreeMap<EntityKey, Stream>,
    pub ready_receivers: VecDeque<EntityKey>,
    /// They wait for the end of the entity's quarantine. See [`super::suspension`].
    pub suspended_receivers: Vec<EntityKey>,
    pub in_flight_count: usize,
    /// The finished deliveries that the outbox does not show yet.
    pub reports: Vec<DeliveryReport>,
    /// Whether `streams` has every receiver of a queued message.
    pub has_all_receivers: bool,
    pub needs_step: bool,
    /// Whether the task is waiting for a step that it has submitted.
    is_stepping: bool,
    /// Whether the latest step has failed with an error that a retry does not end.
    has_permanent_error: bool,
    /// How often the number of reports and timers in one step is halved, because its commit has exceeded a limit.
    pub step_halving_count: u32,
    pub timer_retries: TimerRetries,
    pub backlog: Backlog,
    /// Why the latest delivery had no receipt, if it had none.
    pub last_error: Option<String>,
    /// Bounds the dispatchers of a partition that wait for their first step.
    permit: Option<OwnedSemaphorePermit>,
}

impl DispatcherState {
    /// Whether the dispatcher changes the outbox no more until the end of the entity's quarantine.
    pub fn is_suspended(&self) -> bool {
        let is_idle = !self.needs_step && !self.is_stepping;
        self.has_permanent_error || (is_idle && self.suspended_receivers.len() == self.streams.len())
    }

    pub fn add_receivers(&mut self, receivers: Vec<EntityKey>) {
        for receiver in receivers {
            self.streams.entry(receiver).or_insert_with_key(|receiver| {
                self.ready_receivers.push_back(receiver.clone());
                self.needs_step = true;
                Stream {
                    receiver_sequence: Sequence(0),
                    max_batch_count: MAX_BATCH_COUNT,
                    unanswered_count: 0,
                }
            });
        }
    }
}

#[derive(Default)]
pub(super) struct Dispatcher {
    pub state: Mutex<DispatcherState>,
    changed: Notify,
    /// Ends all delays before retries.
    pub retry_requested: Notify,
}

impl Dispatcher {
    pub fn request_step(&self, change: impl FnOnce(&mut DispatcherState)) {
        let mut state = self.state.lock();
        change(&mut state);
        state.needs_step = true;
        self.changed.notify_one();
    }

    /// Makes `receiver` ready after `delay`.
    pub fn schedule_retry(self: &Arc<Self>, slot: &Slot, receiver: EntityKey, delay: Duration) {
        let (dispatcher, sleep) = (self.clone(), ApplicationSleep::new(&*slot.get_host().environment, delay));
        slot.partition.tasks.spawn(async move {
            select(pin!(sleep.clone().wait()), pin!(dispatcher.retry_requested.notified())).await;
            dispatcher.request_step(|state| state.ready_receivers.push_back(receiver));
        });
    }
}

/// The running dispatchers of one partition. This lock precedes that of a dispatcher's state.
#[derive(Default)]
pub(crate) struct Dispatchers(Mutex<HashMap<EntityKey, Arc<Dispatcher>>>);

impl Dispatchers {
    pub fn measure_backlog(&self) -> Backlog {
        let mut backlog = Backlog::default();
        self.0.lock().values().for_each(|dispatcher| backlog += dispatcher.state.lock().backlog);
        backlog
    }

    /// Returns `None` while a dispatcher has other work than to wait for receipts and retries.
    pub fn count_awaited_deliveries(&self) -> Option<usize> {
        let count_deliveries = |dispatcher: &Arc<Dispatcher>| {
            let state = dispatcher.state.lock();
            (!state.needs_step && !state.is_stepping).then_some(state.in_flight_count)
        };
        self.0.lock().values().map(count_deliveries).sum()
    }

    pub(super) fn find_dispatcher(&self, key: &EntityKey) -> Option<Arc<Dispatcher>> {
        self.0.lock().get(key).cloned()
    }
}

impl Slot {
    /// Starts the entity's dispatcher if it is not running.
    fn change_dispatcher(self: &Arc<Self>, change: impl FnOnce(&mut DispatcherState)) {
        if self.get_host().config.suspends_scheduled_work {
            return;
        }
        let mut dispatchers = self.partition.messages.dispatchers.0.lock();
        let dispatcher = match dispatchers.get(&self.key) {
            Some(dispatcher) => dispatcher,
            None => {
                let dispatcher = Arc::<Dispatcher>::default();
                dispatcher.state.lock().needs_step = true;
                self.partition.tasks.spawn(run_dispatcher(self.clone(), dispatcher.clone()));
                dispatchers.entry(self.key.clone()).or_insert(dispatcher)
            }
        };
        let mut state = dispatcher.state.lock();
        change(&mut state);
        if state.needs_step || state.streams.is_empty() {
            dispatcher.changed.notify_one();
        }
    }

    /// Follows a commit that has changed the backlog, and may have queued messages for `receivers`.
    pub(super) fn dispatch_messages(self: &Arc<Self>, receivers: Vec<EntityKey>, backlog: Backlog) {
        self.change_dispatcher(|state| {
            // Due timers may have waited for space.
            state.needs_step |=
                backlog.message_count < state.backlog.message_count && state.streams.is_empty();
            state.add_receivers(receivers);
            state.backlog = backlog;
        });
    }

    /// Whether the dispatcher waits for one of its steps.
    pub fn is_stepping_dispatcher(&self) -> bool {
        let dispatchers = self.partition.messages.dispatchers.0.lock();
        dispatchers.get(&self.key).is_some_and(|dispatcher| dispatcher.state.lock().is_stepping)
    }

    /// Makes the dispatcher look at the outbox, as when a timer is due.
    pub fn open_outbox(self: &Arc<Self>, permit: Option<OwnedSemaphorePermit>) {
        self.change_dispatcher(|state| (state.needs_step, state.permit) = (true, permit));
    }
}

async fn run_dispatcher(slot: Arc<Slot>, dispatcher: Arc<Dispatcher>) {
    let mut failure_count = 0;
    loop {
        let (needs_step, permit) = {
            let (mut dispatchers, mut state) =
                (slot.partition.messages.dispatchers.0.lock(), dispatcher.state.lock());
            // With failed messages the dispatcher stays, so that the metrics count them.
            if !state.needs_step && state.streams.is_empty() && state.backlog.message_count == 0 {
                return drop(dispatchers.remove(&slot.key));
            }
            state.is_stepping = std::mem::take(&mut state.needs_step);
            (state.is_stepping, state.permit.take())
        };
        if !needs_step {
            dispatcher.changed.notified().await;
            continue;
        }
        slot.get_host().delivery_pause.wait_until_resumed().await;
        let stepped_dispatcher = dispatcher.clone();
        let step = slot.submit_action(None, Default::default(), move |state, slot, responder| {
            // Only the deliveries leave the entity, so this response need not wait at the output gate.
            let result = state.run_dispatcher_step(slot, &stepped_dispatcher);
            responder.send(result.map(|()| Response { body: Bytes::new(), sequence: Sequence(0) }));
        });
        let result = step.await;
        drop(permit);
        dispatcher.state.lock().has_permanent_error =
            result.as_ref().is_err_and(|error| !error.is_transient());
        let Err(error) = result else {
            failure_count = 0;
            tokio::time::sleep(STEP_INTERVAL).await;
            continue;
        };
        dispatcher.request_step(|state| state.last_error = Some(error.to_string()));
        if !error.is_transient() {
            tracing::warn!(entity = %slot.key, %error, "cannot send the entity's messages");
        }
        let delay_ms = compute_retry_delay_ms(UNAVAILABLE_RETRY_DELAY_MS, failure_count);
        failure_count += 1;
        tokio::time::sleep(Duration::from_millis(delay_ms)).await;
    }
}
