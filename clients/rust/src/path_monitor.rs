//! Tells whether the client's path to an owner has failed: the owner answers another node, but not the client.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::node::Node;
use crate::request::Request;

/// The wait for a response before a probe is sent, and again before another node is asked. A dead owner has been replaced by then.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(500);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// An overloaded owner answers late, and that answer must still end a failure.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

/// A call to a responsive node takes no lock here. A race can record a failure just after a response, and the next probe ends that.
pub(crate) struct PathMonitor {
    creation_time: Instant,
    /// When the first request since the node's latest response was made, in microseconds after `creation_time`, or 0.
    wait_start_us: AtomicU64,
    has_failed: AtomicBool,
    /// The latest probe, and when the next one is due.
    probe: Mutex<Option<(Arc<Request>, Instant)>>,
}

impl PathMonitor {
    pub fn new() -> Self {
        let (wait_start_us, has_failed, probe) = Default::default();
        Self { creation_time: Instant::now(), wait_start_us, has_failed, probe }
    }

    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Relaxed)
    }

    fn get_wait_start_time(&self) -> Option<Instant> {
        let start_us = self.wait_start_us.load(Relaxed);
        (start_us > 0).then(|| self.creation_time + Duration::from_micros(start_us))
    }

    /// Whether a request has been unanswered for so long that a dead owner has been replaced.
    pub fn is_overdue(&self) -> bool {
        self.get_wait_start_time().is_some_and(|time| time.elapsed() >= 2 * RESPONSE_TIMEOUT)
    }

    pub fn record_request(&self) {
        if self.wait_start_us.load(Relaxed) == 0 {
            self.wait_start_us.store(1 + self.creation_time.elapsed().as_micros() as u64, Relaxed);
        }
    }

    /// Returns whether that has ended a failure.
    pub fn record_response(&self) -> bool {
        self.wait_start_us.store(0, Relaxed);
        self.has_failed() && self.has_failed.swap(false, Relaxed)
    }

    /// Returns the probe if a test is due. `is_call_slow` says that the caller itself has waited for long.
    pub fn try_start_test(
        &self,
        now: Instant,
        is_call_slow: bool,
        create_probe: impl FnOnce() -> Option<Arc<Request>>,
    ) -> Option<Arc<Request>> {
        let is_unanswered =
            is_call_slow || self.get_wait_start_time().is_some_and(|time| now >= time + RESPONSE_TIMEOUT);
        let mut probe = is_unanswered.then(|| self.probe.lock())?;
        if probe.as_ref().is_some_and(|(_, due_time)| now < *due_time) {
            return None;
        }
        Some(probe.insert((create_probe()?, now + PROBE_INTERVAL)).0.clone())
    }
}

impl Node {
    /// Sends `probe`. Without a response it awaits `ask_other_node`, which returns whether this node answers that one.
    pub async fn test_path(self: Arc<Self>, probe: Arc<Request>, ask_other_node: impl Future<Output = bool>) {
        let (start_time, path) = (Instant::now(), &self.path);
        let reply = self.send_request(probe, start_time + PROBE_TIMEOUT, false);
        if let Some(wait_start_time) = path.get_wait_start_time() {
            let is_unanswered = || path.get_wait_start_time() == Some(wait_start_time);
            sleep_until(start_time.max(wait_start_time + RESPONSE_TIMEOUT) + RESPONSE_TIMEOUT).await;
            // A probe that waits behind the client's own backlog shows nothing.
            if is_unanswered()
                && (reply.get_progress().is_some() || self.is_silent())
                && ask_other_node.await
                && is_unanswered()
            {
                path.has_failed.store(true, Relaxed);
                self.notify_change();
            }
        }
        _ = timeout_at(start_time + PROBE_TIMEOUT, reply).await;
    }

    pub fn repeat_probe_if_due(self: &Arc<Self>, now: Instant) {
        if self.path.has_failed()
            && let Some((probe, due_time)) = &mut *self.path.probe.lock()
            && now >= *due_time
        {
            *due_time = now + PROBE_INTERVAL;
            let deadline = now + PROBE_TIMEOUT;
            tokio::spawn(timeout_at(deadline, self.send_request(probe.clone(), deadline, false)));
        }
    }
}
