//! The channel between a waiting caller and the worker that serves its request.
//!
//! The two sides race on one atomic state: the worker claims the request before its first effect, and the
//! caller abandons it at its deadline. Whoever comes first decides between `unknown` and `not_applied`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::{Duration, Instant};

use tokio::sync::oneshot;

use crate::admission::AdmissionPermit;
use crate::gate::ReadPolicy;
use crate::{CallError, Response};

const NO_EFFECT: u8 = 0;
const CLAIMED: u8 = 1;
const ABANDONED: u8 = 2;

pub(crate) type CallResult = Result<Response, CallError>;

/// Sets `state` to `target` unless it has left `NO_EFFECT`, and returns whether it now equals `target`.
fn decide(state: &AtomicU8, target: u8) -> bool {
    match state.compare_exchange(NO_EFFECT, target, Ordering::AcqRel, Ordering::Acquire) {
        Ok(_) => true,
        Err(current) => current == target,
    }
}

/// Dropping a responder tells the caller that this host no longer owns the entity.
pub(crate) struct Responder {
    sender: Option<oneshot::Sender<CallResult>>,
    state: Arc<AtomicU8>,
    pub permit: AdmissionPermit,
    pub arrival_time: Instant,
    pub deadline: Instant,
    pub read_policy: ReadPolicy,
}

pub(crate) struct PendingResponse {
    receiver: oneshot::Receiver<CallResult>,
    state: Arc<AtomicU8>,
    deadline: Instant,
}

/// Tells a running request whether its caller has stopped waiting.
pub(crate) struct AbandonmentFlag(Arc<AtomicU8>);

impl AbandonmentFlag {
    pub fn is_set(&self) -> bool {
        self.0.load(Ordering::Acquire) == ABANDONED
    }
}

impl Responder {
    pub fn new(
        permit: AdmissionPermit,
        deadline: Instant,
        read_policy: ReadPolicy,
    ) -> (Self, PendingResponse) {
        let (sender, receiver) = oneshot::channel();
        let state = Arc::new(AtomicU8::new(NO_EFFECT));
        let pending = PendingResponse { receiver, state: state.clone(), deadline };
        (
            Self { sender: Some(sender), state, permit, arrival_time: Instant::now(), deadline, read_policy },
            pending,
        )
    }

    pub fn is_abandoned(&self) -> bool {
        self.state.load(Ordering::Acquire) == ABANDONED
    }

    pub fn get_abandonment_flag(&self) -> AbandonmentFlag {
        AbandonmentFlag(self.state.clone())
    }

    pub fn check_queue_time(&self, now: Instant) -> Result<(), CallError> {
        self.permit.check_queue_time(self.arrival_time, now, self.is_abandoned())
    }

    /// Must succeed before the request has any effect.
    pub fn claim(&self) -> Result<(), CallError> {
        if decide(&self.state, CLAIMED) { Ok(()) } else { Err(CallError::deadline_exceeded()) }
    }

    /// Records that a claimed request has ended without an effect.
    pub fn release_claim(&self) {
        _ = self.state.compare_exchange(CLAIMED, NO_EFFECT, Ordering::AcqRel, Ordering::Acquire);
    }

    /// Bypasses the output gate, so `result` must not depend on unconfirmed state.
    pub fn send(mut self, result: CallResult) {
        _ = self.sender.take().map(|sender| sender.send(result));
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        if let Some(sender) = self.sender.take_if(|_| std::thread::panicking()) {
            _ = sender.send(Err(CallError::host_panicked()));
        }
    }
}

impl PendingResponse {
    /// The part of `delay_ms` that applies: none to a read, and at most half of the time until the deadline.
    pub fn get_throttle_delay(&self, delay_ms: u32) -> Option<Duration> {
        (delay_ms > 0 && self.state.load(Ordering::Acquire) == CLAIMED).then(|| {
            Duration::from_millis(delay_ms.into())
                .min(self.deadline.saturating_duration_since(Instant::now()) / 2)
        })
    }

    pub async fn receive(&mut self) -> CallResult {
        let error = match tokio::time::timeout_at(self.deadline.into(), &mut self.receiver).await {
            Ok(Ok(result)) => return result,
            Ok(Err(_)) => CallError::not_owner(),
            Err(_) => CallError::deadline_exceeded(),
        };
        Err(if decide(&self.state, ABANDONED) { error } else { error.into_unknown() })
    }
}

impl Drop for PendingResponse {
    fn drop(&mut self) {
        decide(&self.state, ABANDONED);
    }
}
