//! The channel between a waiting caller and the worker that serves its request.
//!
//! The two sides race on one atomic state: the worker claims the request before its first effect, and the
//! caller abandons it at its deadline. Whoever comes first decides between `unknown` and `not_applied`.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use pindb_flow_control::{Flow, MemoryCharge};
use pindb_protocol::Mutation;
use tokio::sync::oneshot;
use tokio::time::Instant;
use tokio_util::task::task_tracker::TaskTrackerToken;

use crate::backlog::BacklogEntry;
use crate::call_timings::PhaseClock;
use crate::gate::ReadPolicy;
use crate::handlers::Handler;
use crate::submission::RequestMemory;
use crate::{CallError, Response, TraceContext};

const NO_EFFECT: u8 = 0;
const CLAIMED: u8 = 1;
const ABANDONED: u8 = 2;

pub(crate) type CallResult = Result<Response, CallError>;

struct RequestState {
    effect: AtomicU8,
    backlog_entry: BacklogEntry,
    clock: PhaseClock,
    trace: Option<TraceContext>,
    /// Makes a drain wait until the result is sent or the caller has left. A busy event loop takes the result much later.
    drain_token: Mutex<Option<TaskTrackerToken>>,
}

impl RequestState {
    /// Sets `effect` to `target` unless it has left `NO_EFFECT`, and returns whether it now equals `target`.
    fn try_set_effect(&self, target: u8) -> bool {
        match self.effect.compare_exchange(NO_EFFECT, target, Ordering::AcqRel, Ordering::Acquire) {
            Ok(_) => true,
            Err(current) => current == target,
        }
    }
}

/// Keeps a request in its backlog until its first turn has ended.
pub(crate) struct FirstTurnGuard(Arc<RequestState>);

impl Drop for FirstTurnGuard {
    fn drop(&mut self) {
        self.0.backlog_entry.mark_finished(true);
        self.0.clock.end_first_turn();
    }
}

/// Dropping a responder tells the caller that this host no longer owns the entity.
pub(crate) struct Responder {
    /// The node's charge travels with the result, since workers can outpace the event loop that takes their results.
    channel: Option<(oneshot::Sender<(CallResult, MemoryCharge)>, RequestMemory)>,
    state: Arc<RequestState>,
    pub flow: Flow,
    pub deadline: Instant,
    pub read_policy: ReadPolicy,
}

pub(crate) struct PendingResponse {
    receiver: oneshot::Receiver<(CallResult, MemoryCharge)>,
    /// Counts the result while a throttle delays it.
    charge: Option<MemoryCharge>,
    state: Arc<RequestState>,
}

/// Tells a running request whether its caller has stopped waiting.
pub(crate) struct AbandonmentFlag(Arc<RequestState>);

impl AbandonmentFlag {
    pub fn is_set(&self) -> bool {
        self.0.effect.load(Ordering::Acquire) == ABANDONED
    }
}

impl Responder {
    /// `lifetime` runs from the request's arrival to its deadline.
    pub fn new(
        memory: RequestMemory,
        backlog_entry: BacklogEntry,
        flow: Flow,
        lifetime: Range<Instant>,
        read_policy: ReadPolicy,
        trace: Option<TraceContext>,
        drain_token: TaskTrackerToken,
    ) -> (Self, PendingResponse) {
        let (sender, receiver) = oneshot::channel();
        let state = Arc::new(RequestState {
            effect: AtomicU8::new(NO_EFFECT),
            backlog_entry,
            clock: PhaseClock::new(lifetime.start),
            trace,
            drain_token: Mutex::new(Some(drain_token)),
        });
        let pending = PendingResponse { receiver, charge: None, state: state.clone() };
        (Self { channel: Some((sender, memory)), state, flow, deadline: lifetime.end, read_policy }, pending)
    }

    pub fn is_abandoned(&self) -> bool {
        self.state.effect.load(Ordering::Acquire) == ABANDONED
    }

    pub fn is_claimed(&self) -> bool {
        self.state.effect.load(Ordering::Acquire) == CLAIMED
    }

    pub fn get_abandonment_flag(&self) -> AbandonmentFlag {
        AbandonmentFlag(self.state.clone())
    }

    pub fn get_handler(&self) -> &Handler {
        &self.state.backlog_entry.handler
    }

    pub fn get_clock(&self) -> &PhaseClock {
        &self.state.clock
    }

    pub fn get_timeout(&self) -> Duration {
        self.deadline - self.state.clock.arrival_time
    }

    /// Precedes a wait that delays no other request, and so is no sign of overload.
    pub fn leave_backlog(&self) {
        self.state.backlog_entry.mark_finished(false);
    }

    pub fn replace_drain_token(&self, token: TaskTrackerToken) {
        if let Some(old_token) = &mut *self.state.drain_token.lock() {
            *old_token = token;
        }
    }

    pub fn get_trace(&self) -> Option<TraceContext> {
        self.state.trace
    }

    pub fn begin_first_turn(&self) -> FirstTurnGuard {
        self.state.backlog_entry.mark_started();
        self.state.clock.begin_first_turn();
        FirstTurnGuard(self.state.clone())
    }

    /// Must succeed before the request has any effect.
    pub fn claim(&self) -> Result<(), CallError> {
        if self.state.try_set_effect(CLAIMED) { Ok(()) } else { Err(CallError::deadline_exceeded()) }
    }

    /// Records that a claimed request has ended without an effect.
    pub fn release_claim(&self) {
        _ = self.state.effect.compare_exchange(CLAIMED, NO_EFFECT, Ordering::AcqRel, Ordering::Acquire);
    }

    pub fn charge_result(&mut self, result: &CallResult) {
        let byte_count =
            result.as_ref().map_or_else(|error| error.message.len(), |response| response.body.len());
        self.channel.iter_mut().for_each(|(_, memory)| memory.add_bytes(byte_count));
    }

    /// Bypasses the output gate, so `result` must not depend on unconfirmed state.
    pub fn send(mut self, result: CallResult) {
        _ = self.channel.take().map(|(sender, memory)| sender.send((result, memory.charge)));
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        if let Some((sender, memory)) = self.channel.take_if(|_| std::thread::panicking()) {
            _ = sender.send((Err(CallError::host_panicked()), memory.charge));
        }
        self.state.drain_token.lock().take();
    }
}

impl PendingResponse {
    /// The part of `delay_ms` that applies: none to a read, and at most half of the time until the deadline.
    pub fn get_throttle_delay(&self, delay_ms: u32, deadline: Instant) -> Option<Duration> {
        (delay_ms > 0 && self.state.effect.load(Ordering::Acquire) == CLAIMED)
            .then(|| Duration::from_millis(delay_ms.into()).min((deadline - Instant::now()) / 2))
    }

    pub fn publish_timings(&self) {
        self.state.clock.create_report().publish();
    }

    pub fn get_backlog_entry(&self) -> &BacklogEntry {
        &self.state.backlog_entry
    }

    /// Returns `None` if there is no result at `time`.
    pub async fn receive_until(&mut self, time: Instant) -> Option<CallResult> {
        let received = tokio::time::timeout_at(time, &mut self.receiver).await.ok()?;
        let Ok((result, charge)) = received else { return Some(Err(self.abandon(CallError::not_owner()))) };
        self.charge = Some(charge);
        Some(result)
    }

    /// Returns true if the request has had no effect and now will have none.
    pub fn try_abandon(&self) -> bool {
        self.state.try_set_effect(ABANDONED)
    }

    /// Returns `error` with the outcome that applies once the caller stops waiting.
    pub fn abandon(&self, error: CallError) -> CallError {
        if self.try_abandon() || Mutation::X4ReportClaimedAsNotApplied.is_active() {
            error
        } else {
            error.into_unknown()
        }
    }
}

impl Drop for PendingResponse {
    fn drop(&mut self) {
        self.try_abandon();
        self.state.drain_token.lock().take();
        if !Mutation::LeakBacklogEntries.is_active() {
            self.state.backlog_entry.mark_finished(false);
        }
    }
}
