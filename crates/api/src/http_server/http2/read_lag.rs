//! An upper bound on the time for which a connection's next request has waited to be read.
//!
//! The bound works above TLS. It is the time since the socket was last empty, or since the node sent the last ping that
//! the client has answered, since all later input was written after that. It covers the client's send buffer only while
//! the event loop is behind. Otherwise an empty socket waits for the client or its link, which is no delay of the node.

use std::time::Duration;

use tokio::time::Instant;

/// A shorter lag is not subtracted from timeouts, and needs no ping.
pub(super) const MIN_COUNTED_LAG: Duration = Duration::from_millis(25);
/// A sender that waits for its TCP window lets the socket run empty, and then fills it with more than this.
const MAX_TIMELY_INPUT_BYTES: usize = 32 << 10;
/// A socket that has been empty for this long has no such sender.
const MAX_WINDOW_WAIT: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct ReadLag {
    /// No unread request was sent before this time. It is `None` if the connection has caught up.
    start_time: Option<Instant>,
    /// Since when the socket has been empty.
    empty_time: Option<Instant>,
    /// What has been read since the socket was last empty.
    input_bytes: usize,
    is_ping_pending: bool,
}

impl ReadLag {
    /// Records that the socket has input at `now`. The loop's read queue has had waiters since `backlog_start_time`.
    pub fn record_input(&mut self, now: Instant, backlog_start_time: Option<Instant>) {
        if let Some(empty_time) = self.empty_time.take() {
            let has_caught_up = backlog_start_time.is_none_or(|time| time > empty_time)
                || self.input_bytes <= MAX_TIMELY_INPUT_BYTES
                || now - empty_time >= MAX_WINDOW_WAIT;
            self.start_time.take_if(|_| has_caught_up);
            self.input_bytes = 0;
        }
        self.start_time.get_or_insert(now);
    }

    /// Follows each read of `byte_count` bytes. `is_drained` means that the read has left the socket empty.
    pub fn record_read(&mut self, now: Instant, byte_count: usize, is_drained: bool) {
        self.input_bytes += byte_count;
        self.empty_time = is_drained.then_some(now);
    }

    pub fn get_lag(&self, now: Instant) -> Duration {
        self.start_time.map_or(Duration::ZERO, |start_time| now - start_time)
    }

    /// Returns what has been read since the socket was last empty.
    pub fn get_input_bytes(&self) -> usize {
        self.input_bytes
    }

    pub fn is_lagging(&self, now: Instant) -> bool {
        self.get_lag(now) >= MIN_COUNTED_LAG
    }

    /// After a result of true, `record_pong` must follow.
    pub fn should_send_ping(&mut self, now: Instant) -> bool {
        let has_caught_up = self.empty_time.is_some() && self.input_bytes <= MAX_TIMELY_INPUT_BYTES;
        self.is_lagging(now) && !has_caught_up && !std::mem::replace(&mut self.is_ping_pending, true)
    }

    /// Records the answer to the ping that was sent at `ping_time`.
    pub fn record_pong(&mut self, ping_time: Instant) {
        self.is_ping_pending = false;
        self.start_time = self.start_time.map(|start_time| start_time.max(ping_time));
    }
}
