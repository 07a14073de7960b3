//! The calls that a forwarding node may have in flight to an owner that does not reply in time.
//!
//! Such an owner's backlog is in its connections, where it cannot measure or refuse it.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::{Duration, Instant};

/// Enough to keep every core busy with calls that are too long for any to queue.
const MIN_CREDIT_COUNT: u32 = 64;
/// Calls that have timed out limit only those whose timeout is at most this many times theirs. The others can wait.
const SIMILAR_TIMEOUT_FACTOR: u32 = 2;
/// A limit outlasts the deadlines of its calls by this.
const LIMIT_GRACE_PERIOD: Duration = Duration::from_secs(1);
/// A reply is timely if it takes at most its call's timeout divided by this.
const TIMELY_REPLY_DIVISOR: u32 = 4;
/// Replies can also be slow because their handler is. So they prolong a limit by at most this after the last timeout.
const MAX_LIMIT_EXTENSION: Duration = Duration::from_secs(60);

/// Calls that have timed out without a reply, and the limit that follows from them.
struct TimeoutSeries {
    count_since_reply: u32,
    /// Calls with a longer timeout can wait for the owner or its successor, and need no credit. It is `None` until
    /// `count_since_reply` has reached `MIN_CREDIT_COUNT`.
    max_limited_timeout: Option<Duration>,
    credit_count: u32,
    last_timeout_time: Instant,
    /// When the latest call with a timely reply was sent.
    timely_send_time: Option<Instant>,
    end_time: Instant,
}

/// Calls that were in flight before a limit began are not counted, so an earlier backlog keeps no other entity out.
#[derive(Default)]
pub struct Credits {
    used_count: u32,
    used_counts_by_entity: BTreeMap<u64, u32>,
    timeouts: Option<TimeoutSeries>,
}

impl Credits {
    /// Records that a call has had no reply within `timeout`. The series lasts until the calls that are sent now have
    /// either been answered or timed out as well.
    pub fn handle_timeout(&mut self, now: Instant, timeout: Duration) {
        self.timeouts.take_if(|series| now >= series.end_time);
        let series = self.timeouts.get_or_insert(TimeoutSeries {
            count_since_reply: 0,
            max_limited_timeout: None,
            credit_count: MIN_CREDIT_COUNT,
            last_timeout_time: now,
            timely_send_time: None,
            end_time: now,
        });
        series.count_since_reply = series.count_since_reply.saturating_add(1);
        series.last_timeout_time = now;
        series.end_time = series.end_time.max(now + timeout + LIMIT_GRACE_PERIOD);
        if series.count_since_reply >= MIN_CREDIT_COUNT {
            series.max_limited_timeout =
                series.max_limited_timeout.max(Some(timeout * SIMILAR_TIMEOUT_FACTOR));
            series.credit_count = MIN_CREDIT_COUNT;
        }
    }

    /// Records a reply after `duration` to a call with `timeout`. The credits double in each round trip while the
    /// replies are timely.
    pub fn handle_reply(&mut self, now: Instant, duration: Duration, timeout: Duration) {
        let Some(series) = &mut self.timeouts else { return };
        series.count_since_reply = 0;
        let send_time = now.checked_sub(duration);
        if series.max_limited_timeout.is_none() || now >= series.end_time {
            self.timeouts = None;
        } else if duration <= timeout / TIMELY_REPLY_DIVISOR {
            series.credit_count = series.credit_count.saturating_add(1);
            series.end_time =
                (now + timeout + LIMIT_GRACE_PERIOD).min(series.last_timeout_time + MAX_LIMIT_EXTENSION);
            series.timely_send_time = series.timely_send_time.max(send_time);
        } else if send_time < series.timely_send_time {
            // A later call had a timely reply, so this one waited in its handler and not in the connection.
            series.credit_count = series.credit_count.saturating_add(1);
        } else {
            series.credit_count = MIN_CREDIT_COUNT.max(series.credit_count - 1);
        }
    }

    /// Whether a call with `timeout` needs a credit.
    pub fn is_limited(&self, now: Instant, timeout: Duration) -> bool {
        let is_limited_by =
            |series: &TimeoutSeries| now < series.end_time && Some(timeout) <= series.max_limited_timeout;
        self.timeouts.as_ref().is_some_and(is_limited_by)
    }

    pub fn is_expired(&self, now: Instant) -> bool {
        self.timeouts.as_ref().is_none_or(|series| now >= series.end_time)
    }

    /// An entity may hold fewer credits than remain free. One entity thus gets half of them, and two a third each.
    pub fn try_acquire(&mut self, entity_hash: u64) -> bool {
        let credit_count = self.timeouts.as_ref().map_or(0, |series| series.credit_count);
        let entity_count = self.used_counts_by_entity.get(&entity_hash).copied().unwrap_or(0);
        let is_granted = self.used_count + entity_count < credit_count;
        if is_granted {
            self.used_count += 1;
            self.used_counts_by_entity.insert(entity_hash, entity_count + 1);
        }
        is_granted
    }

    /// Does nothing if the entity holds no credit, as when its call has outlasted an earlier overload.
    pub fn release(&mut self, entity_hash: u64) {
        let Entry::Occupied(mut entry) = self.used_counts_by_entity.entry(entity_hash) else { return };
        self.used_count -= 1;
        *entry.get_mut() -= 1;
        if *entry.get() == 0 {
            entry.remove();
        }
    }
}

#[cfg(test)]
#[expect(clippy::disallowed_methods, reason = "an `Instant` has no other constructor")]
mod tests {
    use super::*;

    #[test]
    fn a_busy_entity_leaves_credits_for_the_others() {
        let now = Instant::now();
        let mut credits = Credits::default();
        (0..MIN_CREDIT_COUNT).for_each(|_| credits.handle_timeout(now, Duration::ZERO));
        assert_eq!((0..1000).filter(|_| credits.try_acquire(0)).count(), 32);
        assert_eq!((1..1000).filter(|entity_hash| credits.try_acquire(*entity_hash)).count(), 32);
        credits.release(999);
        assert!(!credits.try_acquire(999));
        credits.release(0);
        assert!(!credits.try_acquire(0) && credits.try_acquire(999));
        assert!(!credits.is_expired(now) && credits.is_expired(now + LIMIT_GRACE_PERIOD));
    }

    #[test]
    fn a_series_of_timeouts_limits_calls_with_similar_timeouts() {
        let (now, timeout) = (Instant::now(), Duration::from_secs(5));
        let mut credits = Credits::default();
        for _ in 0..2 {
            credits.handle_reply(now, timeout, timeout);
            (1..MIN_CREDIT_COUNT).for_each(|_| credits.handle_timeout(now, timeout));
            assert!(!credits.is_limited(now, timeout) && !credits.is_expired(now));
        }
        credits.handle_timeout(now, timeout);
        assert!(credits.is_limited(now + timeout, 2 * timeout));
        assert!(!credits.is_limited(now, 3 * timeout));
        assert!(credits.is_expired(now + timeout + LIMIT_GRACE_PERIOD));
    }

    #[test]
    fn the_credits_after_timeouts_follow_the_duration_of_replies() {
        let (now, timeout) = (Instant::now(), Duration::from_secs(4));
        let mut credits = Credits::default();
        (0..MIN_CREDIT_COUNT).for_each(|_| credits.handle_timeout(now, timeout));
        (0..100).for_each(|_| credits.handle_reply(now, timeout, timeout));
        (0..30).for_each(|_| credits.handle_reply(now, timeout / 4, timeout));
        // These calls were sent after the timely ones, which therefore have not overtaken them.
        (0..10).for_each(|_| credits.handle_reply(now + timeout / 2, timeout / 2, timeout));
        assert_eq!((0..1000).filter(|entity_hash| credits.try_acquire(*entity_hash)).count(), 84);
        for seconds in 1..MAX_LIMIT_EXTENSION.as_secs() {
            credits.handle_reply(now + Duration::from_secs(seconds), Duration::ZERO, timeout);
            assert!(credits.is_limited(now + Duration::from_secs(seconds), timeout));
        }
        assert!(credits.is_expired(now + MAX_LIMIT_EXTENSION));
    }

    #[test]
    fn a_slow_reply_after_the_timely_reply_of_a_later_call_adds_a_credit() {
        let (start_time, timeout) = (Instant::now(), Duration::from_secs(4));
        let (now, mut credits) = (start_time + timeout / 2, Credits::default());
        (0..MIN_CREDIT_COUNT).for_each(|_| credits.handle_timeout(start_time, timeout));
        credits.handle_reply(now, Duration::ZERO, timeout);
        (0..35).for_each(|_| credits.handle_reply(now, timeout / 2, timeout));
        assert_eq!((0..1000).filter(|entity_hash| credits.try_acquire(*entity_hash)).count(), 100);
    }
}
