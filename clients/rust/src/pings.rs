//! A connection's pings, and what they show about its queues.
//!
//! h2 allows one ping at a time, and writes it before any data that it has buffered.

use std::task::Context;
use std::time::Duration;

use h2::{Ping, PingPong};
use tokio::time::Instant;

/// For this long, a prompt answer shows that the server's output is not queued.
const PROMPT_ANSWER_LIFETIME: Duration = Duration::from_secs(1);

struct UnansweredPing {
    send_time: Instant,
    is_behind_upload: bool,
    has_later_upload: bool,
}

pub(crate) struct Pings {
    ping_pong: PingPong,
    /// An answer within this time shows that no upload is queued.
    pub timeout: Duration,
    /// Whether a body may still be queued between the client and the server.
    may_have_queued_upload: bool,
    unanswered_ping: Option<UnansweredPing>,
    prompt_answer_time: Option<Instant>,
    late_answer_time: Option<Instant>,
}

impl Pings {
    pub fn new(ping_pong: PingPong, timeout: Duration) -> Self {
        Self {
            ping_pong,
            timeout,
            may_have_queued_upload: false,
            unanswered_ping: None,
            prompt_answer_time: None,
            late_answer_time: None,
        }
    }

    /// Does nothing if the previous ping is still unanswered, since that serves as well.
    pub fn send_ping(&mut self) {
        if self.unanswered_ping.is_none() && self.ping_pong.send_ping(Ping::opaque()).is_ok() {
            let (send_time, is_behind_upload) = (Instant::now(), self.may_have_queued_upload);
            self.unanswered_ping =
                Some(UnansweredPing { send_time, is_behind_upload, has_later_upload: false });
        }
    }

    /// Sends a ping ahead of the upload.
    pub fn record_upload_start(&mut self) {
        self.send_ping();
        self.may_have_queued_upload = true;
        if let Some(ping) = &mut self.unanswered_ping {
            ping.has_later_upload = true;
        }
    }

    pub fn record_idle_connection(&mut self) {
        self.may_have_queued_upload = false;
    }

    pub fn poll_answer(&mut self, context: &mut Context<'_>) {
        let Some(ping) = self.unanswered_ping.take_if(|_| self.ping_pong.poll_pong(context).is_ready())
        else {
            return;
        };
        if ping.send_time.elapsed() <= self.timeout {
            self.may_have_queued_upload &= ping.has_later_upload;
            self.prompt_answer_time = Some(Instant::now());
        } else {
            self.late_answer_time = Some(Instant::now());
        }
    }

    /// Returns when data last arrived after the timeout of a ping, given the time of the latest data.
    pub fn get_delayed_ping_time(&self, receive_time: Instant) -> Option<Instant> {
        let is_delayed =
            self.unanswered_ping.as_ref().is_some_and(|ping| receive_time > ping.send_time + self.timeout);
        is_delayed.then_some(receive_time).or(self.late_answer_time)
    }

    /// Returns whether the server's output may be queued, and sends a ping if no recent one has told.
    pub fn probe_backlog(&mut self) -> bool {
        let has_backlog = self.prompt_answer_time.is_none_or(|time| time.elapsed() > PROMPT_ANSWER_LIFETIME);
        if has_backlog {
            self.send_ping();
        }
        has_backlog
    }

    /// Returns the send time of an unanswered ping that no upload delays.
    pub fn get_undelayed_ping_time(&self) -> Option<Instant> {
        self.unanswered_ping.as_ref().filter(|ping| !ping.is_behind_upload).map(|ping| ping.send_time)
    }
}
