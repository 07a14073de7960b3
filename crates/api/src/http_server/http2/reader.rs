//! One HTTP/2 connection's part in its event loop's read queue and load shedding.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};
use std::task::Context;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::{Handle, Id};
use tokio::time::Instant;

use super::hot_paths::HotPaths;
use super::load_shedder::{CallIdentity, LoadShedder};
use super::read_lag::ReadLag;
use super::read_queue::{ReadQueue, Ticket, Usage, Waiter};

/// A connection counts as refused for this long after a routed request's 429, as an admission queue's refusals last.
const REFUSED_PERIOD: Duration = Duration::from_secs(1);
/// A connection counts as heavy for this long after it has had more than `MAX_LIGHT_INPUT_BYTES` to read at once. The
/// period exceeds the wait of a light connection, so that a heavy one is not taken for light between its turns.
const HEAVY_PERIOD: Duration = Duration::from_secs(1);
/// A few calls. A flood on many connections empties each socket in one turn too, but with more than this.
const MAX_LIGHT_INPUT_BYTES: usize = 1 << 10;
/// A connection's usage is judged by about this many requests.
const MAX_HOT_BALANCE: i8 = 16;

#[derive(Default)]
pub(super) struct LoopState {
    queue: Mutex<ReadQueue>,
    hot_paths: Mutex<HotPaths>,
    pub shedder: Mutex<LoadShedder>,
}

pub(super) struct Reader {
    pub loop_state: Arc<LoopState>,
    pub lag: ReadLag,
    /// Present while the connection waits for its turn.
    ticket: Option<Ticket>,
    refused_end_time: Option<Instant>,
    heavy_end_time: Option<Instant>,
    /// The recent requests with a hot path or a refusal minus the others, of those that had to wait.
    hot_balance: i8,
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
            heavy_end_time: None,
            hot_balance: 0,
        }
    }

    pub fn is_waiting(&self) -> bool {
        self.ticket.is_some()
    }

    /// Counts a request that has waited for its turn. `call_path` is `None` unless it is a call.
    pub fn count_request(&mut self, call_path: Option<&str>) {
        let is_hot = call_path.is_some_and(|path| self.loop_state.hot_paths.lock().count_call(path));
        self.add_hot_balance(if is_hot { 1 } else { -1 });
    }

    fn add_hot_balance(&mut self, change: i8) {
        self.hot_balance = (self.hot_balance + change).clamp(-MAX_HOT_BALANCE, MAX_HOT_BALANCE);
    }

    /// Whether one of the connection's routed requests has recently got 429.
    pub fn is_refused(&self, now: Instant) -> bool {
        Some(now) < self.refused_end_time
    }

    /// Records a routed request's 429. With `call`, the loop may repeat it.
    pub fn record_refusal(&mut self, now: Instant, call: Option<Box<CallIdentity>>) {
        self.refused_end_time = Some(now + REFUSED_PERIOD);
        // This also undoes what `count_request` has subtracted.
        self.add_hot_balance(2);
        if let Some(call) = call {
            self.loop_state.shedder.lock().record_refusal(now, &call);
        }
    }

    /// Records that the socket has input at `now`.
    pub fn record_input(&mut self, now: Instant) {
        self.lag.record_input(now, self.loop_state.queue.lock().get_backlog_start_time());
    }

    /// Returns whether the connection, which has input, may read now. If so, `end_turn` must follow in the same poll.
    /// Otherwise `context` is woken once it may.
    pub fn start_turn(&mut self, now: Instant, context: &Context<'_>) -> bool {
        let mut queue = self.loop_state.queue.lock();
        self.lag.record_input(now, queue.get_backlog_start_time());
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
        if self.lag.get_input_bytes() > MAX_LIGHT_INPUT_BYTES {
            self.heavy_end_time = Some(now + HEAVY_PERIOD);
        }
        let mut queue = self.loop_state.queue.lock();
        if queue.end_turn(self.ticket.take(), start_time, now) {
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
        let usage = match (self.hot_balance > 0, Some(now) < self.heavy_end_time) {
            (true, _) => Usage::Excessive,
            (false, true) => Usage::Heavy,
            (false, false) => Usage::Light,
        };
        Waiter {
            waker: context.waker().clone(),
            start_time: now - self.lag.get_lag(now),
            read_bytes: self.lag.get_input_bytes(),
            usage,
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

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use super::*;

    #[test]
    fn usage_follows_the_size_of_the_input_and_the_majority_of_the_requests() {
        let (mut reader, now) = (Reader::new(Arc::default()), Instant::now());
        let context = Context::from_waker(Waker::noop());
        for (byte_count, refusal_count, expected) in [
            (200, 0, Usage::Light),
            (200, 1, Usage::Light),
            (2000, 1, Usage::Heavy),
            (200, 16, Usage::Excessive),
        ] {
            assert!(reader.start_turn(now, &context));
            (0..16).for_each(|_| reader.count_request(None));
            (0..refusal_count).for_each(|_| reader.record_refusal(now, None));
            reader.lag.record_read(now, byte_count, true);
            reader.end_turn(now, now, false, false, &context);
            assert!(
                reader.create_waiter(now, &context).usage == expected,
                "{byte_count} bytes, {refusal_count} refusals"
            );
        }
    }
}
