//! Counts each request in the queue that it waits for, from its arrival until the end of its first turn.

use std::cell::RefCell;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use pindb_flow_control::{AdmissionQueue, MAX_HARMLESS_COUNT, MemoryBudget, QueuedRequest, Ticket};
use tokio::sync::Notify;
use tokio::sync::futures::OwnedNotified;
use tokio::time::Instant;

use crate::handlers::Handler;
use crate::slot::Slot;

/// A full share stays full for this long, which is a small part of its work.
const REFUSAL_LIFETIME: Duration = Duration::from_millis(1);

thread_local! {
    /// The entity, the handler id and the end time of this thread's latest refusal in an entity's overload.
    static LATEST_REFUSAL: RefCell<Option<(Weak<Slot>, u64, Instant)>> = const { RefCell::new(None) };
}

/// The requests of one entity, whose flows are handlers, or of one handler, whose flows are clients.
pub(crate) struct Backlog {
    queue: Mutex<AdmissionQueue>,
    overload_started: Arc<Notify>,
}

impl Backlog {
    pub fn new(max_delay: Duration, can_overload: bool) -> Arc<Self> {
        let queue = Mutex::new(AdmissionQueue::new(max_delay, can_overload));
        Arc::new(Self { queue, overload_started: Arc::default() })
    }
}

impl Slot {
    /// Lets many event loops refuse a storm without the locks that the entity's turns need.
    pub fn has_full_share(&self, handler_id: u64, now: Instant) -> bool {
        LATEST_REFUSAL.with_borrow(|refusal| {
            refusal.as_ref().is_some_and(|(slot, refused_handler_id, end_time)| {
                std::ptr::eq(slot.as_ptr(), self) && *refused_handler_id == handler_id && now < *end_time
            })
        })
    }

    fn get_backlog(&self) -> &Arc<Backlog> {
        self.backlog
            .get_or_init(|| Backlog::new(Duration::from_millis(self.get_host().config.max_queue_ms), true))
    }

    /// Whether a new request, which has been charged `byte_count`, would wait mostly for the entity's earlier ones.
    fn has_own_backlog(&self, now: Instant, byte_count: usize) -> bool {
        let earlier_bytes = self.request_bytes.load(Relaxed) - byte_count;
        earlier_bytes >= MAX_HARMLESS_COUNT * MemoryBudget::REQUEST_OVERHEAD_BYTES
            || self.backlog.get().is_some_and(|backlog| backlog.queue.lock().is_refusing(now.into()))
    }
}

pub(crate) struct Admission {
    pub entry: BacklogEntry,
    pub late_time: Instant,
    /// Whether the backlog has recently refused other requests.
    pub is_refusing: bool,
}

/// A request's part of a backlog.
pub(crate) struct BacklogEntry {
    pub handler: Arc<Handler>,
    /// `None` once the request's first turn has ended, or its caller has stopped waiting.
    position: Mutex<Option<(Arc<Backlog>, Ticket)>>,
    is_started: AtomicBool,
    /// The index in `Handler::request_bytes` that counts `byte_count`.
    is_cached: bool,
    byte_count: usize,
}

impl Drop for BacklogEntry {
    fn drop(&mut self) {
        self.handler.request_bytes[usize::from(self.is_cached)].fetch_sub(self.byte_count, Relaxed);
    }
}

impl BacklogEntry {
    /// Returns `None` if the request is refused. `request.flow_id` is its client's id, and `byte_count` its charge.
    pub fn admit_request(
        slot: &Arc<Slot>,
        mut request: QueuedRequest,
        byte_count: usize,
    ) -> Option<Admission> {
        let (now, handler) = (request.arrival_time, slot.get_host().handlers.get_handler(request.handler_id));
        let has_run = slot.has_run();
        let handler_bytes = &handler.request_bytes[usize::from(has_run)];
        if request.delay_factor.is_some()
            && !slot.get_host().memory.has_group_space(handler_bytes.load(Relaxed))
        {
            return None;
        }
        let has_own_backlog = has_run && slot.has_own_backlog(now.into(), byte_count);
        request.handler_id = handler.id;
        let backlog = if has_own_backlog {
            request.flow_id = handler.id;
            slot.get_backlog()
        } else if has_run {
            &handler.backlog
        } else {
            &handler.activation_backlog
        };
        let mut queue = backlog.queue.lock();
        let was_overloaded = queue.is_overloaded(now);
        let is_paused = || has_own_backlog && slot.was_recently_blocked(now.into());
        let is_refused =
            queue.should_refuse_arrival(&request, handler.request_count.load(Relaxed), is_paused);
        let ticket = (!is_refused).then(|| queue.insert_request(now, request));
        let (is_refusing, is_overloaded) = (queue.is_refusing(now), queue.is_overloaded(now));
        drop(queue);
        if is_overloaded && !was_overloaded {
            backlog.overload_started.notify_waiters();
        }
        // A shorter timeout has a smaller share than other requests.
        let has_usual_share = request.timeout.as_millis() >= slot.get_host().config.max_queue_ms.into();
        if is_refused && is_overloaded && has_own_backlog && has_usual_share {
            LATEST_REFUSAL.set(Some((Arc::downgrade(slot), handler.id, (now + REFUSAL_LIFETIME).into())));
        }
        let ticket = ticket?;
        handler.request_count.fetch_add(1, Relaxed);
        handler_bytes.fetch_add(byte_count, Relaxed);
        let position = Mutex::new(Some((backlog.clone(), ticket)));
        let entry =
            Self { handler, position, is_started: AtomicBool::new(false), is_cached: has_run, byte_count };
        Some(Admission { entry, late_time: ticket.late_time.into(), is_refusing })
    }

    /// Returns whether the request should be refused, and a future that completes when that may have changed.
    pub fn examine_late_request(&self, slot: &Slot, now: Instant) -> (bool, Option<OwnedNotified>) {
        let mut position = self.position.lock();
        let Some((backlog, ticket)) = &mut *position else { return (false, None) };
        let is_blocked = slot.was_recently_blocked(now);
        // The request waits for its entity, so it must not make its handler look congested.
        if is_blocked && !Arc::ptr_eq(backlog, slot.get_backlog()) {
            let request = backlog.queue.lock().remove_request(now.into(), *ticket, false);
            let request = QueuedRequest { flow_id: self.handler.id, ..request.expect("the ticket is valid") };
            *backlog = slot.get_backlog().clone();
            *ticket = backlog.queue.lock().insert_request(now.into(), request);
        }
        let overload = backlog.overload_started.clone().notified_owned();
        let mut queue = backlog.queue.lock();
        if is_blocked {
            queue.record_pause(now.into());
        }
        (!is_blocked && queue.should_refuse_late_request(now.into(), *ticket), Some(overload))
    }

    pub fn is_queued(&self) -> bool {
        !self.is_started.load(Relaxed)
    }

    pub fn mark_started(&self) {
        self.is_started.store(true, Relaxed);
        if let Some((backlog, ticket)) = &*self.position.lock() {
            backlog.queue.lock().mark_started(*ticket);
        }
    }

    /// Follows the request's first turn with `is_served`, and the end of its caller's wait without. Only the earlier of
    /// the two counts.
    pub fn mark_finished(&self, is_served: bool) {
        let Some((backlog, ticket)) = self.position.lock().take() else { return };
        backlog.queue.lock().remove_request(Instant::now().into(), ticket, is_served);
        self.handler.request_count.fetch_sub(1, Relaxed);
    }
}
