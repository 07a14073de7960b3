//! One HTTP/2 connection's part in its event loop's read queue and load shedding.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};
use std::task::Context;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::{Handle, Id};
use tokio::time::Instant;

use super::load_shedder::{CallIdentity, LoadShedder};
use super::read_lag::ReadLag;
use super::read_queue::{ReadQueue, Ticket, Waiter};

/// A connection counts as refused for this long after a routed request's 429, as an admission queue's refusals last.
const REFUSED_PERIOD: Duration = Duration::from_secs(1);
/// A connection counts as busy for this long after a turn that has left input unread.
const BUSY_PERIOD: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct LoopState {
    queue: Mutex<ReadQueue>,
    pub shedder: Mutex<LoadShedder>,
}

pub(super) struct Reader {
    pub loop_state: Arc<LoopState>,
    pub lag: ReadLag,
    /// Present while the connection waits for its turn.
    ticket: Option<Ticket>,
    refused_end_time: Option<Instant>,
    busy_end_time: Option<Instant>,
}

impl Reader {
    /// An event loop moves between threads, so a thread-local variable cannot hold its state.
    pub fn for_current_loop() -> Self {
        static STATES: LazyLock<Mutex<HashMap<Id, Arc<LoopState>>>> = LazyLock::new(Mutex::default);
        Self::new(STATES.lock().entry(Handle::current().id()).or_default().clone())
    }

    fn new(loop_state: Arc<LoopState>) -> Self {
        Self {
            loop_state,
            lag: ReadLag::default(),
            ticket: None,
            refused_end_time: None,
            busy_end_time: None,
        }
    }

    pub fn is_waiting(&self) -> bool {
        self.ticket.is_some()
    }

    /// Whether one of the connection's routed requests has recently got 429.
    pub fn is_refused(&self, now: Instant) -> bool {
        Some(now) < self.refused_end_time
    }

    /// Records a routed request's 429. With `call`, the loop may repeat it.
    pub fn record_refusal(&mut self, now: Instant, call: Option<Box<CallIdentity>>) {
        self.refused_end_time = Some(now + REFUSED_PERIOD);
        if let Some(call) = call {
            self.loop_state.shedder.lock().record_refusal(now, &call);
        }
    }

    /// Returns whether the connection, which has input, may read now. If so, `end_turn` must follow in the same poll.
    /// Otherwise `context` is woken once it may.
    pub fn start_turn(&mut self, now: Instant, context: &Context<'_>) -> bool {
        self.lag.record_input(now);
        let mut queue = self.loop_state.queue.lock();
        let can_read = queue.can_read(self.ticket);
        if !can_read && self.ticket.is_none() {
            self.ticket = Some(queue.insert_waiter(self.create_waiter(now, context)));
        }
        can_read
    }

    /// If the turn was cut short, `context` is woken for the next one, unless the connection has a backlog.
    pub fn end_turn(
        &mut self,
        start_time: Instant,
        now: Instant,
        is_cut_short: bool,
        has_backlog: bool,
        context: &Context<'_>,
    ) {
        if is_cut_short {
            self.busy_end_time = Some(now + BUSY_PERIOD);
        }
        let mut queue = self.loop_state.queue.lock();
        if queue.end_turn(self.ticket.take(), now - start_time) {
            let loop_state = self.loop_state.clone();
            tokio::spawn(async move {
                // The task resumes after the loop's next poll of its sockets.
                tokio::task::yield_now().await;
                loop_state.queue.lock().start_round(Instant::now());
            });
        }
        if is_cut_short && !has_backlog {
            self.ticket = Some(queue.insert_waiter(self.create_waiter(now, context)));
        }
        queue.select_next(now);
        if queue.is_saturated(now) {
            pindb_executor::report_io_backlog();
        }
    }

    /// Lets the next connection read if this one has been selected, but cannot read.
    pub fn skip_turn(&mut self, now: Instant) {
        let mut queue = self.loop_state.queue.lock();
        if let Some(ticket) = self.ticket.take_if(|ticket| queue.can_read(Some(*ticket))) {
            queue.remove_waiter(ticket);
            queue.select_next(now);
        }
    }

    fn create_waiter(&self, now: Instant, context: &Context<'_>) -> Waiter {
        let is_busy = self.is_refused(now) || Some(now) < self.busy_end_time;
        Waiter {
            waker: context.waker().clone(),
            start_time: now - self.lag.get_lag(now),
            read_bytes: self.lag.get_input_bytes(),
            is_busy,
        }
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        if let Some(ticket) = self.ticket {
            let mut queue = self.loop_state.queue.lock();
            queue.remove_waiter(ticket);
            queue.select_next(Instant::now());
        }
    }
}
