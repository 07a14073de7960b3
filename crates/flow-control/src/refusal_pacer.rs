//! Bounds the CPU time that a node spends on refusals.
//!
//! A quick refusal only brings a client's next attempt sooner. A refusal that is held back keeps its stream or
//! connection, so the client's excess waits on the client.

use std::time::{Duration, Instant};

/// Reading and refusing a request costs about 20 µs, which is a twentieth of this.
const REFUSAL_INTERVAL: Duration = Duration::from_micros(400);
const MAX_DELAY: Duration = Duration::from_millis(700);

#[derive(Default)]
pub struct RefusalPacer {
    next_time: Option<Instant>,
}

impl RefusalPacer {
    /// Returns when to send the next refusal. At least half of the time until `deadline` remains for a retry.
    pub fn schedule_refusal(&mut self, now: Instant, deadline: Instant) -> Instant {
        let time = self.next_time.map_or(now, |next_time| next_time.clamp(now, now + MAX_DELAY));
        self.next_time = Some(time + REFUSAL_INTERVAL);
        time.min(now + (deadline - now) / 2)
    }
}

#[cfg(test)]
#[expect(clippy::disallowed_methods, reason = "an `Instant` has no other constructor")]
mod tests {
    use super::*;

    #[test]
    fn only_frequent_refusals_are_delayed_and_never_near_their_deadline() {
        let (mut pacer, now) = (RefusalPacer::default(), Instant::now());
        let deadline = now + Duration::from_secs(30);
        let delays: Vec<_> = (0..10_000).map(|_| pacer.schedule_refusal(now, deadline) - now).collect();
        assert_eq!(
            [delays[0], delays[10], delays[9_999]],
            [Duration::ZERO, 10 * REFUSAL_INTERVAL, MAX_DELAY]
        );
        assert_eq!(pacer.schedule_refusal(now, now + MAX_DELAY), now + MAX_DELAY / 2);
        assert_eq!(pacer.schedule_refusal(now + 2 * MAX_DELAY, deadline), now + 2 * MAX_DELAY);
    }
}
