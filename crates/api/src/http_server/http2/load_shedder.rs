//! Decides which calls an event loop refuses without routing them. docs/internals/operations.md states the rule.

use std::collections::HashMap;
use std::time::Duration;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use axum::http::{HeaderValue, Uri};
use tokio::time::Instant;

/// As in an admission queue, a call is late after its timeout divided by this, and congestion is detected within as much
/// again.
const TIMEOUT_DIVISOR: u32 = 4;
/// A burst may take this long to be read. Refusals end once no call has been late for as long.
const CONGESTION_INTERVAL: Duration = Duration::from_secs(1);
/// A shorter backlog shows no congestion, and a longer pause between late calls, such as one of the process, ends it.
const MIN_CONGESTION_INTERVAL: Duration = Duration::from_millis(200);
/// A loop that has no timely calls routes one late call after this many refusals, so that it still does some work.
const REFUSALS_PER_ROUTED_CALL: i32 = 7;
/// That ratio holds over about this many routed calls.
const CREDIT_WINDOW_COUNT: i32 = 256;
/// A full share of a queue lasts twice this long by default, so one lagging connection can still keep its entity busy.
const MAX_REFUSAL_LIFETIME: Duration = Duration::from_millis(25);
/// A refusal is repeated for the connection's lag divided by this, so a loop that keeps up routes every call.
const REFUSAL_LIFETIME_DIVISOR: u32 = 4;

/// The parts of a call that decide whether it gets an earlier call's refusal.
pub(super) struct CallIdentity {
    pub uri: Uri,
    pub authorization: HeaderValue,
}

/// A period in which the loop has read late calls.
struct LatePeriod {
    start_time: Instant,
    end_time: Instant,
    is_congested: bool,
}

#[derive(Default)]
pub(super) struct LoadShedder {
    late_period: Option<LatePeriod>,
    /// Rises by 1 with each refusal, and falls by `REFUSALS_PER_ROUTED_CALL` with each routed request.
    routing_credit: i32,
    /// The `Authorization` header and the time of each path's latest refusal.
    refused_calls: HashMap<Box<str>, (Box<[u8]>, Instant)>,
    /// When the expired entries of `refused_calls` are next removed.
    cleanup_time: Option<Instant>,
}

impl LoadShedder {
    /// Whether a call that has waited for `lag` is refused for being late. `max_delay` is `host.max_queue_ms`.
    pub fn should_refuse_call(
        &mut self,
        now: Instant,
        lag: Duration,
        timeout: Duration,
        max_delay: Duration,
    ) -> bool {
        if lag < max_delay.min(timeout / TIMEOUT_DIVISOR) {
            return false;
        }
        self.late_period.take_if(|period| now >= period.end_time);
        let period = self.late_period.get_or_insert(LatePeriod {
            start_time: now,
            end_time: now,
            is_congested: false,
        });
        period.is_congested |= now - period.start_time
            >= (timeout / TIMEOUT_DIVISOR).clamp(MIN_CONGESTION_INTERVAL, CONGESTION_INTERVAL);
        period.end_time =
            now + if period.is_congested { CONGESTION_INTERVAL } else { MIN_CONGESTION_INTERVAL };
        period.is_congested && (self.routing_credit < REFUSALS_PER_ROUTED_CALL || lag >= timeout / 2)
    }

    /// Whether a call to `path` that has waited for `lag` gets the refusal of an earlier one.
    pub fn should_repeat_refusal(
        &self,
        now: Instant,
        lag: Duration,
        path: &str,
        authorization: &[u8],
    ) -> bool {
        self.refused_calls.get(path).is_some_and(|(expected, refusal_time)| {
            // The loop's connections carry several users' tokens, so the comparison takes constant time.
            now - *refusal_time < MAX_REFUSAL_LIFETIME.min(lag / REFUSAL_LIFETIME_DIVISOR)
                && verify_slices_are_equal(expected, authorization).is_ok()
        })
    }

    /// Counts each request of the loop.
    pub fn count_request(&mut self, is_routed: bool) {
        const MAX_CREDIT: i32 = CREDIT_WINDOW_COUNT * REFUSALS_PER_ROUTED_CALL;
        let change = if is_routed { -REFUSALS_PER_ROUTED_CALL } else { 1 };
        self.routing_credit = (self.routing_credit + change).clamp(-MAX_CREDIT, MAX_CREDIT);
    }

    /// Records the 429 of a routed call.
    pub fn record_refusal(&mut self, now: Instant, call: &CallIdentity) {
        if Some(now) >= self.cleanup_time {
            self.refused_calls.retain(|_, (_, refusal_time)| now - *refusal_time < MAX_REFUSAL_LIFETIME);
            self.cleanup_time = Some(now + MAX_REFUSAL_LIFETIME);
        }
        self.refused_calls.insert(call.uri.path().into(), (call.authorization.as_bytes().into(), now));
    }
}
