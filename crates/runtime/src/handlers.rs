//! The state of each handler, which is one method or other kind of event of one class.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use parking_lot::RwLock;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::backlog::Backlog;

/// Clients choose the names, so past this many handlers the new ones share an entry.
const MAX_HANDLER_COUNT: usize = 1024;
const SHARED_HANDLER_ID: u64 = 1;
/// The mean time from a request's arrival to its response, below which a draining partition still serves a handler.
const MAX_SHORT_DURATION_US: u64 = 500_000;
/// A duration has the weight 1 / this in the mean.
const DURATION_WEIGHT_DIVISOR: u64 = 8;

/// Identifies one method or other kind of event of one class.
pub fn compute_handler_id(class: &str, handler_name: &str) -> u64 {
    xxh3_64_with_seed(handler_name.as_bytes(), xxh3_64(class.as_bytes()))
}

pub(crate) struct Handler {
    pub id: u64,
    /// The handler's requests in all backlogs.
    pub request_count: AtomicUsize,
    /// The memory of its unanswered requests, indexed by whether their entities were cached at their arrival.
    pub request_bytes: [AtomicUsize; 2],
    /// 0 until a request has succeeded.
    mean_duration_us: AtomicU64,
    /// The requests that wait for the host rather than for their own entities.
    pub backlog: Arc<Backlog>,
    /// The same for entities that are not cached. It grows after any failover, and must not get other requests refused.
    pub activation_backlog: Arc<Backlog>,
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
}

pub(crate) struct HandlerTable {
    handlers: RwLock<BTreeMap<u64, Arc<Handler>>>,
    max_queue_delay: Duration,
}

impl HandlerTable {
    pub fn new(max_queue_delay: Duration) -> Self {
        Self { handlers: RwLock::default(), max_queue_delay }
    }

    pub fn get_handler(&self, id: u64) -> Arc<Handler> {
        if let Some(handler) = self.handlers.read().get(&id) {
            return handler.clone();
        }
        let mut handlers = self.handlers.write();
        let id = if handlers.len() < MAX_HANDLER_COUNT { id } else { SHARED_HANDLER_ID };
        let create_handler = || Handler {
            id,
            request_count: AtomicUsize::new(0),
            request_bytes: Default::default(),
            mean_duration_us: AtomicU64::new(0),
            backlog: Backlog::new(self.max_queue_delay, true),
            activation_backlog: Backlog::new(self.max_queue_delay, false),
        };
        handlers.entry(id).or_insert_with(|| Arc::new(create_handler())).clone()
    }

    pub fn count_requests(&self) -> usize {
        self.handlers.read().values().map(|handler| handler.request_count.load(Relaxed)).sum()
    }

    pub fn remove_unused_handlers(&self) {
        let mut handlers = self.handlers.write();
        if handlers.len() > MAX_HANDLER_COUNT / 2 {
            handlers.retain(|_, handler| handler.request_count.load(Relaxed) > 0);
        }
    }
}
