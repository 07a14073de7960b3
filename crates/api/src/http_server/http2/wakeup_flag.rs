//! A waker that records its wake-ups, so that a task knows which of its parts has work.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{AcqRel, Acquire};
use std::task::{Context, Wake, Waker};

use futures::task::AtomicWaker;

#[derive(Default)]
struct SharedFlag {
    is_set: AtomicBool,
    task_waker: AtomicWaker,
}

impl Wake for SharedFlag {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.is_set.swap(true, AcqRel);
        self.task_waker.wake();
    }
}

pub(super) struct WakeupFlag {
    shared: Arc<SharedFlag>,
    waker: Waker,
}

impl WakeupFlag {
    pub fn new() -> Self {
        let shared = Arc::<SharedFlag>::default();
        Self { waker: shared.clone().into(), shared }
    }

    /// Returns a context whose waker sets the flag.
    pub fn get_context(&self) -> Context<'_> {
        Context::from_waker(&self.waker)
    }

    pub fn is_set(&self) -> bool {
        self.shared.is_set.load(Acquire)
    }

    /// Returns whether the flag was set.
    pub fn clear(&self) -> bool {
        self.shared.is_set.swap(false, AcqRel)
    }

    /// Passes the next wake-up on to `task_waker`. The caller must check the flag afterwards.
    pub fn register_task(&self, task_waker: &Waker) {
        self.shared.task_waker.register(task_waker);
    }

    /// Keeps a running task from being scheduled again for wake-ups that it handles in its current poll.
    pub fn unregister_task(&self) {
        self.shared.task_waker.take();
    }
}
