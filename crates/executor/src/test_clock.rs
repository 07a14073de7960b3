//! The offset by which a test advances the time of application code, and the timers that follow it.
//!
//! Leases, deadlines, idempotency keys and the archive keep the real time.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::Environment;

pub struct TestClock {
    start_time: Instant,
    offset_ms: AtomicU64,
    offset_applied: Notify,
    /// The values of [`Self::get_elapsed_time`] at which work is due, each with a unique number.
    due_times: Mutex<BTreeSet<(Duration, u64)>>,
    registration_count: AtomicU64,
    waiting_call_count: AtomicI64,
}

/// While it exists, the clock reports that work is due at its time.
pub struct DueWork {
    clock: Arc<TestClock>,
    entry: (Duration, u64),
}

impl Drop for DueWork {
    fn drop(&mut self) {
        self.clock.due_times.lock().remove(&self.entry);
    }
}

impl TestClock {
    pub fn new(offset_ms: u64) -> Arc<Self> {
        Arc::new(Self {
            start_time: Instant::now(),
            offset_ms: offset_ms.into(),
            offset_applied: Notify::new(),
            due_times: Mutex::default(),
            registration_count: AtomicU64::new(0),
            waiting_call_count: AtomicI64::new(0),
        })
    }

    pub fn get_offset_ms(&self) -> u64 {
        self.offset_ms.load(Ordering::SeqCst)
    }

    /// Returns whether the offset has risen. No timer notices that before [`Self::wake_timers`], so that the code that
    /// it starts finds every node at the new time.
    pub fn raise_offset(&self, offset_ms: u64) -> bool {
        self.offset_ms.fetch_max(offset_ms, Ordering::SeqCst) < offset_ms
    }

    pub fn wake_timers(&self) {
        self.offset_applied.notify_waiters();
    }

    /// Returns at the next [`Self::wake_timers`].
    pub async fn wait_for_wakeup(&self) {
        self.offset_applied.notified().await;
    }

    /// A monotonic time that includes the offset.
    pub fn get_elapsed_time(&self) -> Duration {
        self.start_time.elapsed() + Duration::from_millis(self.get_offset_ms())
    }

    pub fn register_work(self: &Arc<Self>, delay: Duration) -> DueWork {
        let number = self.registration_count.fetch_add(1, Ordering::SeqCst);
        let entry = (self.get_elapsed_time().saturating_add(delay), number);
        self.due_times.lock().insert(entry);
        DueWork { clock: self.clone(), entry }
    }

    /// The sum of the arguments of all current [`TrackedTask::wait_for`] calls.
    pub fn count_waiting_calls(&self) -> i64 {
        self.waiting_call_count.load(Ordering::SeqCst)
    }

    /// The time until the first registered work is due.
    pub fn get_next_delay(&self) -> Option<Duration> {
        let (due_time, _) = *self.due_times.lock().first()?;
        Some(due_time.saturating_sub(self.get_elapsed_time()))
    }
}

/// A task that runs application code. A test clock counts it as due work, except during [`Self::wait_for`].
pub struct TrackedTask {
    clock: Option<Arc<TestClock>>,
    due_work: Option<DueWork>,
    waiting_call_count: i64,
}

impl TrackedTask {
    pub fn new(environment: &dyn Environment) -> Self {
        let mut task =
            Self { clock: environment.get_test_clock().cloned(), due_work: None, waiting_call_count: 0 };
        task.set_waiting(None);
        task
    }

    fn set_waiting(&mut self, waiting_call_count: Option<i64>) {
        let Some(clock) = &self.clock else { return };
        self.due_work.get_or_insert_with(|| clock.register_work(Duration::ZERO));
        let previous_count = std::mem::replace(&mut self.waiting_call_count, waiting_call_count.unwrap_or(0));
        clock.waiting_call_count.fetch_add(self.waiting_call_count - previous_count, Ordering::SeqCst);
        self.due_work.take_if(|_| waiting_call_count.is_some());
    }

    /// `waiting_call_count` is the calls that the task has not answered minus those that it awaits, or `None` if
    /// `input` does not depend on application time and calls alone.
    pub async fn wait_for<T>(
        &mut self,
        waiting_call_count: Option<i64>,
        input: impl Future<Output = T>,
    ) -> T {
        let mut input = std::pin::pin!(input);
        std::future::poll_fn(|context| {
            self.set_waiting(None);
            let poll = input.as_mut().poll(context);
            self.set_waiting(waiting_call_count.filter(|_| poll.is_pending()));
            poll
        })
        .await
    }

    pub fn has_test_clock(&self) -> bool {
        self.clock.is_some()
    }
}

impl Drop for TrackedTask {
    fn drop(&mut self) {
        self.set_waiting(None);
    }
}

/// A timer of application code. A test clock counts it as due work until every clone is dropped, so keep one until the
/// work that it starts is queued.
#[derive(Clone)]
pub enum ApplicationSleep {
    Real(Duration),
    Test(Arc<DueWork>),
}

impl ApplicationSleep {
    pub fn new(environment: &dyn Environment, delay: Duration) -> Self {
        match environment.get_test_clock() {
            Some(clock) => Self::Test(Arc::new(clock.register_work(delay))),
            None => Self::Real(delay),
        }
    }

    pub async fn wait(self) {
        match self {
            Self::Real(delay) => tokio::time::sleep(delay).await,
            Self::Test(work) => Box::pin(wait_until_due(work)).await,
        }
    }
}

async fn wait_until_due(work: Arc<DueWork>) {
    loop {
        let offset_applied = work.clock.offset_applied.notified();
        let delay = work.entry.0.saturating_sub(work.clock.get_elapsed_time());
        if delay.is_zero() {
            return;
        }
        _ = tokio::time::timeout(delay, offset_applied).await;
    }
}
