//! The backlog of each handler, which is one method or other kind of event of one class.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU64};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use pindb_flow_control::{Backlog, OverloadDetector};
use tokio::time::Instant;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Clients choose the names, so past this many handlers the new ones share an entry.
const MAX_HANDLER_COUNT: usize = 1024;
const SHARED_HANDLER_ID: u64 = 1;
/// The mean time from a request's arrival to its response, below which a draining partition still serves a handler.
const MAX_SHORT_DURATION_US: u64 = 500_000;
/// A duration has the weight 1 / this in the mean.
const DURATION_WEIGHT_DIVISOR: u64 = 8;

const QUEUED: u8 = 0;
const STARTED: u8 = 1;
const FINISHED: u8 = 2;

/// Identifies one method or other kind of event of one class.
pub fn compute_handler_id(class: &str, handler_name: &str) -> u64 {
    xxh3_64_with_seed(handler_name.as_bytes(), xxh3_64(class.as_bytes()))
}

#[derive(Default)]
pub(crate) struct Handler {
    pub id: u64,
    request_count: AtomicU64,
    started_count: AtomicU64,
    /// 0 until a request has succeeded.
    mean_duration_us: AtomicU64,
    detector: Mutex<OverloadDetector>,
    /// For requests that wait for the CPU time to begin a restore. Their backlog must not get other requests refused.
    activation_detector: Mutex<OverloadDetector>,
}

impl Handler {
    /// Concurrent calls may overwrite each other's samples.
    pub fn record_duration(&self, duration: Duration) {
        let duration_us = duration.as_micros() as u64;
        let mean_us = match self.mean_duration_us.load(Relaxed) {
            0 => duration_us,
            mean_us => (mean_us * (DURATION_WEIGHT_DIVISOR - 1) + duration_us) / DURATION_WEIGHT_DIVISOR,
        };
        self.mean_duration_us.store(mean_us.max(1), Relaxed);
    }

    pub fn is_short(&self) -> bool {
        (1..MAX_SHORT_DURATION_US).contains(&self.mean_duration_us.load(Relaxed))
    }

    /// Returns whether the handler is overloaded.
    pub fn record_late_request(&self, now: Instant, timeout: Duration, has_expired: bool) -> bool {
        self.detector.lock().record_late_request(now.into(), self.get_backlog(), timeout, has_expired)
    }

    /// Records a late request whose restore has not begun, and returns whether the backlog has kept growing meanwhile.
    pub fn record_late_activation(&self, now: Instant, timeout: Duration) -> bool {
        let mut detector = self.activation_detector.lock();
        detector.record_late_request(now.into(), self.get_backlog(), timeout, false)
            || detector.get_overloaded_rate(now.into()).is_some()
    }

    fn get_backlog(&self) -> Backlog {
        Backlog {
            request_count: self.request_count.load(Relaxed),
            started_count: self.started_count.load(Relaxed),
        }
    }

    pub fn has_expired_requests(&self, now: Instant, timeout: Duration) -> bool {
        self.detector.lock().has_expired_requests(now.into(), timeout)
    }

    pub fn get_overloaded_rate(&self, now: Instant) -> Option<f64> {
        self.detector.lock().get_overloaded_rate(now.into())
    }
}

#[derive(Default)]
pub(crate) struct HandlerTable(RwLock<BTreeMap<u64, Arc<Handler>>>);

impl HandlerTable {
    pub fn get_handler(&self, id: u64) -> Arc<Handler> {
        if let Some(handler) = self.0.read().get(&id) {
            return handler.clone();
        }
        let mut handlers = self.0.write();
        let id = if handlers.len() < MAX_HANDLER_COUNT { id } else { SHARED_HANDLER_ID };
        handlers.entry(id).or_insert_with(|| Arc::new(Handler { id, ..Handler::default() })).clone()
    }

    pub fn count_requests(&self) -> u64 {
        self.0.read().values().map(|handler| handler.request_count.load(Relaxed)).sum()
    }

    pub fn remove_unused_handlers(&self) {
        let mut handlers = self.0.write();
        if handlers.len() > MAX_HANDLER_COUNT / 2 {
            handlers.retain(|_, handler| handler.request_count.load(Relaxed) > 0);
        }
    }
}

/// A request's part of its handler's backlog.
pub(crate) struct BacklogEntry {
    pub handler: Arc<Handler>,
    phase: AtomicU8,
}

impl BacklogEntry {
    pub fn new(handler: Arc<Handler>) -> Self {
        handler.request_count.fetch_add(1, Relaxed);
        Self { handler, phase: AtomicU8::new(QUEUED) }
    }

    pub fn is_queued(&self) -> bool {
        self.phase.load(Relaxed) == QUEUED
    }

    pub fn is_finished(&self) -> bool {
        self.phase.load(Relaxed) == FINISHED
    }

    pub fn mark_started(&self) {
        if self.phase.fetch_max(STARTED, Relaxed) == QUEUED {
            self.handler.started_count.fetch_add(1, Relaxed);
        }
    }

    /// Follows the request's first turn, and the end of its caller's wait. Only the earlier of the two counts.
    pub fn mark_finished(&self) {
        if self.phase.swap(FINISHED, Relaxed) != FINISHED {
            self.handler.request_count.fetch_sub(1, Relaxed);
        }
    }
}
