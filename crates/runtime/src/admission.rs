//! Bounds on the requests that one entity and one host hold: their number, their size and their queue time.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::{Duration, Instant};

use pindb_executor::Group;

use crate::overload::{Backlog, OverloadDetector};
use crate::slot::Slot;
use crate::{CallError, ErrorCode, RequestOrigin};

/// The second half of the host's capacity is reserved for entities with at most this load.
const LIGHT_ENTITY_REQUEST_COUNT: u32 = 16;
const LIGHT_ENTITY_BYTES: u64 = 1 << 20;
/// The calls that waited for a failover or a move arrive together, and are no sign of overload.
const RESTORE_QUEUE_FACTOR: u32 = 4;
/// A request may wait for its timeout divided by this. The rest is for its turn, the relays and the network.
const QUEUE_TIME_DIVISOR: u32 = 4;
/// Any host has shorter delays, so a tiny timeout must not make them look like an overload.
const MIN_QUEUE_TIME_LIMIT: Duration = Duration::from_millis(10);
/// A request with fewer turns before it is not refused on arrival, so one entity's overload does not reach the others.
const LONG_WAIT_TURN_COUNT: usize = 64;
pub(crate) const RETRY_AFTER_MS: u64 = 100;
const OVERLOAD_MESSAGE: &str = "the host gets more requests than it can start within host.max_queue_ms";

pub fn create_overload_error(message: &str) -> CallError {
    CallError::not_applied(ErrorCode::Overloaded, message).with_retry_after_ms(RETRY_AFTER_MS)
}

#[derive(Default)]
pub(crate) struct HostLoad {
    pub request_count: AtomicU32,
    byte_count: AtomicU64,
    detector: OverloadDetector,
}

#[derive(Default)]
pub(crate) struct EntityLoad {
    request_count: AtomicU32,
    queued_count: AtomicU32,
    byte_count: AtomicU64,
}

/// One request's share of the bounds, returned on drop.
pub(crate) struct AdmissionPermit {
    slot: Arc<Slot>,
    byte_count: u64,
    is_queued: bool,
    read_delay: Duration,
    timeout: Duration,
    /// The host's other requests when this one arrived.
    host_requests: u32,
}

impl AdmissionPermit {
    pub fn acquire(slot: &Arc<Slot>, byte_count: u64, timeout: Duration) -> Result<Self, CallError> {
        let host = slot.get_host();
        let host_requests = host.load.request_count.fetch_add(1, Relaxed);
        let host_bytes = host.load.byte_count.fetch_add(byte_count, Relaxed);
        let entity_requests = slot.load.request_count.fetch_add(1, Relaxed);
        let entity_bytes = slot.load.byte_count.fetch_add(byte_count, Relaxed);
        let queued_count = slot.load.queued_count.fetch_add(1, Relaxed);
        let read_delay = RequestOrigin::get_read_delay();
        let permit = Self {
            slot: slot.clone(),
            byte_count,
            is_queued: true,
            host_requests,
            read_delay: read_delay.unwrap_or_default(),
            timeout,
        };

        let is_light = entity_requests < LIGHT_ENTITY_REQUEST_COUNT;
        let request_limit = host.config.max_requests / if is_light { 1 } else { 2 };
        let is_small = entity_bytes + byte_count <= LIGHT_ENTITY_BYTES;
        let byte_limit = (host.config.max_request_mib << 20) / if is_small { 1 } else { 2 };
        let is_host_full = host_requests >= request_limit || host_bytes >= byte_limit;
        let queue_limit = host.config.max_queued_requests_per_entity;
        let has_queue_space = queued_count < queue_limit
            || queued_count / RESTORE_QUEUE_FACTOR < queue_limit && permit.is_in_bulk_restore();
        if is_host_full || !has_queue_space {
            host.load.detector.record_lost_request();
            return Err(permit.create_refusal(if is_host_full {
                "the host has too many unanswered requests"
            } else {
                "the entity has too many waiting requests"
            }));
        }
        if permit.is_late(permit.read_delay) {
            permit.refuse_if_overloaded(Instant::now(), u32::MAX)?;
        }
        if read_delay.is_some()
            && host_requests >= host.load.detector.get_request_limit()
            && !permit.is_in_bulk_restore()
            && permit.has_long_wait(queued_count)
            && host.load.detector.record_excess_request(Instant::now())
        {
            return Err(permit.create_refusal(OVERLOAD_MESSAGE));
        }
        Ok(permit)
    }

    fn is_in_bulk_restore(&self) -> bool {
        self.slot.partition.owned.source.is_in_bulk_restore()
    }

    fn is_late(&self, queue_time: Duration) -> bool {
        let max_queue_time = Duration::from_millis(self.slot.get_host().config.max_queue_ms);
        queue_time >= MIN_QUEUE_TIME_LIMIT
            && queue_time >= max_queue_time.min(self.timeout / QUEUE_TIME_DIVISOR)
            // The backlog after a failover is finite, and each of its calls would come back if it were refused.
            && (!self.is_in_bulk_restore() || queue_time >= self.timeout - self.timeout / QUEUE_TIME_DIVISOR)
    }

    /// Counts the waiting tasks that go before a new one, and all but activations.
    fn count_waiting_tasks(&self) -> (usize, usize) {
        let scheduler = &self.slot.get_host().scheduler;
        let new_task_count = scheduler.count_waiting_tasks(Group::Short);
        (new_task_count, new_task_count + scheduler.count_waiting_tasks(Group::Busy))
    }

    /// Entities take turns, so each of the `queued_count` requests before this one may wait for all waiting tasks.
    fn has_long_wait(&self, queued_count: u32) -> bool {
        let (new_task_count, task_count) = self.count_waiting_tasks();
        new_task_count + queued_count as usize * (task_count + 1) >= LONG_WAIT_TURN_COUNT
    }

    /// Refuses a request that has waited too long on an overloaded host. It entered its inbox at `arrival_time`.
    pub fn check_queue_time(
        &self,
        arrival_time: Instant,
        now: Instant,
        is_abandoned: bool,
    ) -> Result<(), CallError> {
        if !self.is_late(now - arrival_time + self.read_delay) {
            return Ok(());
        }
        // With few others in the queues, the request has waited for one long turn, and refusing it would gain nothing.
        let host = self.slot.get_host();
        if self.slot.load.queued_count.load(Relaxed) < LIGHT_ENTITY_REQUEST_COUNT
            && self.count_waiting_tasks().1 < LIGHT_ENTITY_REQUEST_COUNT as usize
        {
            return Ok(());
        }
        if is_abandoned {
            host.load.detector.record_lost_request();
        }
        if self.is_in_bulk_restore() {
            return self.refuse_if_overloaded(now, u32::MAX);
        }
        // By Little's law, this share of the requests would wait for half of `max_queue_ms`.
        let ratio = Duration::from_millis(host.config.max_queue_ms / 2)
            .div_duration_f64((now - arrival_time).max(MIN_QUEUE_TIME_LIMIT));
        self.refuse_if_overloaded(now, (f64::from(self.host_requests) * ratio) as u32)
    }

    fn refuse_if_overloaded(&self, now: Instant, safe_request_limit: u32) -> Result<(), CallError> {
        let load = &self.slot.get_host().load;
        let read_delay = if self.is_late(self.read_delay) { self.read_delay } else { Duration::ZERO };
        let backlog = Backlog { request_count: load.request_count.load(Relaxed), read_delay };
        if load.detector.record_late_request(now, backlog, self.timeout, safe_request_limit) {
            return Err(self.create_refusal(OVERLOAD_MESSAGE));
        }
        Ok(())
    }

    fn create_refusal(&self, message: &str) -> CallError {
        self.slot.get_host().metrics.refused_requests.increment(1);
        create_overload_error(message)
    }

    pub fn leave_queue(&mut self) {
        if std::mem::take(&mut self.is_queued) {
            self.slot.load.queued_count.fetch_sub(1, Relaxed);
        }
    }

    /// Counts a response that waits at the output gate.
    pub fn add_bytes(&mut self, byte_count: u64) {
        self.byte_count += byte_count;
        self.slot.load.byte_count.fetch_add(byte_count, Relaxed);
        self.slot.get_host().load.byte_count.fetch_add(byte_count, Relaxed);
    }
}

impl Drop for AdmissionPermit {
    fn drop(&mut self) {
        self.leave_queue();
        let host_load = &self.slot.get_host().load;
        host_load.request_count.fetch_sub(1, Relaxed);
        host_load.byte_count.fetch_sub(self.byte_count, Relaxed);
        self.slot.load.request_count.fetch_sub(1, Relaxed);
        self.slot.load.byte_count.fetch_sub(self.byte_count, Relaxed);
    }
}
