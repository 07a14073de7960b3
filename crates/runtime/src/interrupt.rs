//! The signal that stops a turn.

use std::cell::Cell;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use pindb_executor::{SliceProgress, release_processor};
use pindb_storage::BlockingObserver;
use tokio::time::Instant;

use crate::application::Class;
use crate::commit_group::{append_open_group, yield_in_turn};
use crate::responder::AbandonmentFlag;
use crate::slot::Slot;
use crate::{CallError, ErrorCode};

/// An operator's request that has waited too long for its entity.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Interruption {
    /// It goes first, but stops nothing.
    Inspection,
    /// It also stops the running job.
    Deletion,
}

struct Limits {
    /// `None` for the Worker.
    slot: Option<Arc<Slot>>,
    cpu_time: Duration,
    deadline: Option<Instant>,
}

#[derive(Default)]
struct InterruptState {
    limits: Option<Limits>,
    reason: OnceLock<CallError>,
    abandonment: OnceLock<AbandonmentFlag>,
    /// The slice's CPU time at the first check. Migrations or other turns may have run in it before.
    initial_cpu_time: OnceLock<Duration>,
    /// The class whose pending migrations are running.
    migrating_class: OnceLock<Arc<Class>>,
}

/// Tells long-running entity code to stop. A handle is valid for the turn that returned it.
#[derive(Clone, Default)]
pub struct Interrupt(Arc<InterruptState>);

impl Interrupt {
    pub(crate) fn new(slot: Arc<Slot>, cpu_time: Duration, deadline: Option<Instant>) -> Self {
        Self::with_limits(Limits { slot: Some(slot), cpu_time, deadline })
    }

    pub(crate) fn for_worker(cpu_time: Duration) -> Self {
        Self::with_limits(Limits { slot: None, cpu_time, deadline: None })
    }

    fn with_limits(limits: Limits) -> Self {
        Self(Arc::new(InterruptState { limits: Some(limits), ..InterruptState::default() }))
    }

    /// Whether the turn must end with an error. Code that may run for long calls this every 100 µs or so, on
    /// the turn's thread. The call may block while other entities run, so the caller must hold no lock that
    /// they need.
    pub fn should_stop(&self) -> bool {
        if self.0.reason.get().is_none()
            && let Some(limits) = &self.0.limits
            && let Some(SliceProgress { cpu_time, is_evicted }) = yield_in_turn()
        {
            let slot = limits.slot.as_deref();
            if cpu_time.saturating_sub(*self.0.initial_cpu_time.get_or_init(|| cpu_time)) > limits.cpu_time {
                let message =
                    format!("the code passed its CPU time limit of {} ms", limits.cpu_time.as_millis());
                self.stop(CallError::not_applied(ErrorCode::LimitExceeded, message));
            } else if limits.deadline.is_some_and(|deadline| Instant::now() >= deadline) {
                self.stop(CallError::deadline_exceeded());
            } else if slot.is_some_and(|slot| slot.partition.is_closed()) {
                self.stop(CallError::not_owner());
            } else if slot.and_then(Slot::get_interruption) == Some(Interruption::Deletion) {
                let message = "the code was stopped because an operator's request was waiting for the entity";
                self.stop(CallError::not_applied(ErrorCode::Unavailable, message));
            } else if is_evicted {
                self.stop(CallError::overloaded("the host has more long turns than host.max_threads"));
            } else if self.0.abandonment.get().is_some_and(AbandonmentFlag::is_set) {
                self.stop(CallError::deadline_exceeded());
            } else if let Some((slot, class)) = slot.zip(self.0.migrating_class.get())
                && slot
                    .get_host()
                    .find_class(&slot.key)
                    .is_ok_and(|deployed| !deployed.has_migrations_of(class))
            {
                let message = "the migration was stopped because the deployed code no longer has it";
                self.stop(CallError::not_applied(ErrorCode::Unavailable, message));
            }
        }
        self.0.reason.get().is_some()
    }

    pub fn request_stop(&self) {
        self.stop(CallError::not_applied(ErrorCode::LimitExceeded, "the code was stopped"));
    }

    pub(crate) fn stop_when_abandoned(&self, flag: AbandonmentFlag) {
        _ = self.0.abandonment.set(flag);
    }

    pub(crate) fn stop_when_migrations_are_withdrawn(&self, class: Arc<Class>) {
        _ = self.0.migrating_class.set(class);
    }

    fn stop(&self, reason: CallError) {
        _ = self.0.reason.set(reason);
    }

    pub(crate) fn get_reason(&self) -> Option<&CallError> {
        self.0.reason.get()
    }
}

thread_local! {
    static BLOCKING_START_TIME: Cell<Option<Instant>> = const { Cell::new(None) };
    static BLOCKED_DURATION: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Returns how long the calling thread has waited for pages since the previous call.
pub(crate) fn take_blocked_duration() -> Duration {
    BLOCKED_DURATION.take()
}

/// What [`take_blocked_duration`] would return.
pub(crate) fn get_blocked_duration() -> Duration {
    BLOCKED_DURATION.get()
}

/// Lets other work run while a turn waits for a page or copies many.
pub(crate) struct PageFaultObserver;

impl BlockingObserver for PageFaultObserver {
    fn begin_blocking(&self) {
        release_processor();
        BLOCKING_START_TIME.set(Some(Instant::now()));
    }

    fn end_blocking(&self) {
        let duration = BLOCKING_START_TIME.take().map_or(Duration::ZERO, |time| time.elapsed());
        BLOCKED_DURATION.set(BLOCKED_DURATION.get() + duration);
    }

    fn yield_during_bulk_work(&self) {
        yield_in_turn();
    }

    fn begin_fetch(&self) {
        append_open_group();
    }
}
