//! What a partition still starts, and what it waits for, before a planned move closes it.
//!
//! While work from before the drain is unfinished, short requests are served, so that one long call does not stop the
//! other entities. After that, the partition starts only the entity calls that its own calls may be waiting for.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

use crate::handlers::Handler;
use crate::running_work::RunningWork;

/// A move that nothing forces waits this many drain timeouts for a call that it would fail.
const EXTENDED_TIMEOUT_FACTOR: u32 = 3;

#[derive(Default)]
pub(crate) struct Drain {
    is_started: AtomicBool,
    /// Whether nothing forces the move.
    is_extended: AtomicBool,
    pub running_work: Arc<RunningWork>,
    /// The work that arrived before the drain, and the work that arrived during it.
    earlier_work: TaskTracker,
    later_work: TaskTracker,
    /// The drain's start, or its latest admission of a short request. `None` once it admits no more of them.
    admission_time: Mutex<Option<Instant>>,
    /// The number of the partition's unfinished calls to entities, by call depth.
    outgoing_call_counts: Mutex<BTreeMap<u32, usize>>,
}

impl Drain {
    /// Precedes the start of a move that nothing forces. Returns `false` if that move must be postponed.
    pub async fn wait_before_move(&self, drain_timeout: Duration) -> bool {
        let can_start = self.running_work.wait_before_move(drain_timeout).await;
        self.is_extended.fetch_or(can_start && !self.is_started(), Ordering::SeqCst);
        can_start
    }

    pub fn start(&self) {
        *self.admission_time.lock() = Some(Instant::now());
        self.is_started.store(true, Ordering::SeqCst);
        self.earlier_work.close();
        self.later_work.close();
    }

    pub fn is_started(&self) -> bool {
        self.is_started.load(Ordering::SeqCst)
    }

    /// Makes the drain wait until the token is dropped.
    pub fn track_work(&self) -> TaskTrackerToken {
        if self.is_started() { self.later_work.token() } else { self.earlier_work.token() }
    }

    pub fn count_tokens(&self) -> usize {
        self.earlier_work.len() + self.later_work.len() + self.running_work.count_guards()
    }

    /// Whether a call or an SQL batch of `handler` may start.
    pub fn admit_request(&self, handler: &Handler) -> bool {
        if !self.is_started() {
            return true;
        }
        let mut admission_time = self.admission_time.lock();
        let is_admitted = admission_time.is_some() && !self.earlier_work.is_empty() && handler.is_short();
        if is_admitted {
            *admission_time = Some(Instant::now());
        }
        is_admitted
    }

    /// Whether one of the partition's outgoing calls may be, or may have caused, a call at `call_depth`.
    ///
    /// An admitted call makes only deeper ones, so steady traffic cannot prolong the drain. Of partitions that wait for
    /// each other, the deepest call is admitted, so they cannot deadlock.
    pub fn may_await_call(&self, call_depth: u32) -> bool {
        self.outgoing_call_counts.lock().first_key_value().is_some_and(|(depth, _)| *depth <= call_depth)
    }

    pub fn add_outgoing_call(&self, call_depth: u32) {
        *self.outgoing_call_counts.lock().entry(call_depth).or_default() += 1;
    }

    pub fn remove_outgoing_call(&self, call_depth: u32) {
        let mut counts = self.outgoing_call_counts.lock();
        let count = counts.get_mut(&call_depth).expect("the call was added");
        *count -= 1;
        if *count == 0 {
            counts.remove(&call_depth);
        }
    }

    /// Waits for up to `drain_timeout` from the drain's start, or from the admission of a short request. An extended
    /// drain waits longer for the work that its close would fail.
    pub async fn wait_for_work(&self, drain_timeout: Duration) {
        _ = timeout(drain_timeout, self.earlier_work.wait()).await;
        if self.is_extended.load(Ordering::SeqCst) {
            // Short requests are admitted only while there is earlier work.
            tokio::select! {
                biased;
                () = self.earlier_work.wait() => {}
                () = self.running_work.wait_for_current_work() => {}
                () = sleep(drain_timeout * (EXTENDED_TIMEOUT_FACTOR - 1)) => {}
            }
        }
        let admission_time = self.admission_time.lock().take().unwrap_or_else(Instant::now);
        _ = timeout_at(admission_time + drain_timeout, self.later_work.wait()).await;
    }
}
