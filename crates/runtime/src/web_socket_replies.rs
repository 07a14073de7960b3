//! Lets a message's handler start again although it has replied. The client receives the frames of one run, or a close.

use std::hash::{Hash, Hasher};

use xxhash_rust::xxh3::Xxh3;

use crate::WebSocketMessage;

/// A sequence of messages.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Digest {
    message_count: u64,
    hash: u64,
}

impl Digest {
    fn append_message(&mut self, message: &WebSocketMessage) {
        let mut hasher = Xxh3::new();
        match message {
            WebSocketMessage::Text(text) => (self.hash, true, text).hash(&mut hasher),
            WebSocketMessage::Binary(bytes) => (self.hash, false, bytes).hash(&mut hasher),
        }
        *self = Self { message_count: self.message_count + 1, hash: hasher.finish() };
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReplyKind {
    New,
    /// The client has an earlier run's frame in its position.
    Repeated,
    /// The run has not repeated the frames that the client has.
    Divergent,
}

/// The frames that the handler of a socket's current message has sent to that socket.
#[derive(Default)]
pub(crate) struct Replies {
    sent: Digest,
    current_run: Digest,
}

impl Replies {
    pub fn restart_run(&mut self) {
        self.current_run = Digest::default();
    }

    /// Whether the client has frames that the current run has not sent.
    pub fn has_unrepeated_frames(&self) -> bool {
        self.current_run != self.sent
    }

    /// Without `can_restart`, a new frame is not hashed.
    pub fn record_reply(&mut self, message: &WebSocketMessage, can_restart: bool) -> ReplyKind {
        if !self.has_unrepeated_frames() {
            if can_restart {
                self.sent.append_message(message);
                self.current_run = self.sent;
            }
            return ReplyKind::New;
        }
        self.current_run.append_message(message);
        match self.current_run.message_count < self.sent.message_count || self.current_run == self.sent {
            true => ReplyKind::Repeated,
            false => ReplyKind::Divergent,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each of three runs sends up to three frames of two kinds.
    #[test]
    fn client_receives_the_frames_of_the_last_run_or_a_close() {
        let runs = Vec::from_iter((0..=3).flat_map(|length| {
            (0..1 << length).map(move |bits| Vec::from_iter((0..length).map(|index| bits >> index & 1)))
        }));
        for index in 0..runs.len().pow(3) {
            let history =
                [1, runs.len(), runs.len().pow(2)].map(|divisor| &runs[index / divisor % runs.len()]);
            let (mut replies, mut received, mut is_closed) = (Replies::default(), Vec::new(), false);
            for run in history {
                replies.restart_run();
                for frame in run {
                    match replies.record_reply(&WebSocketMessage::Text(format!("{frame}")), true) {
                        ReplyKind::New if !is_closed => received.push(*frame),
                        kind => is_closed |= kind == ReplyKind::Divergent,
                    }
                }
            }
            is_closed |= replies.has_unrepeated_frames();
            assert!(is_closed || received == *history[2], "{history:?}");
            assert!(!is_closed || !history.iter().all(|run| history[2].starts_with(run)), "{history:?}");
        }
    }
}
