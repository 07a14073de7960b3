//! Detects a handler that fails on every run, because each rollback may restore the fields that cause its failure.
//!
//! Only a new instance shows whether they do, and it costs the waiting calls. See journal/field-snapshots.md.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

/// The number of consecutive failures, and their duration, after which a handler gets a new instance.
const CALL_THRESHOLD: (u64, Duration) = (4, Duration::from_secs(10));
/// The same for an alarm, which has no arguments that could explain its failures.
const ALARM_THRESHOLD: (u64, Duration) = (2, Duration::ZERO);

/// The failures of a handler since its latest successful write.
struct FailureSeries {
    failure_count: u64,
    /// The `failure_count` that the next reset needs.
    reset_threshold: u64,
    earliest_reset_time: Instant,
}

/// By handler id. It outlives the entity's instances.
#[derive(Default)]
pub(crate) struct RepeatedFailures(BTreeMap<u64, FailureSeries>);

impl RepeatedFailures {
    /// Returns whether the handler needs a new instance. If that does not help, the next one needs twice the failures.
    pub fn record_failure(&mut self, handler_id: u64, is_alarm: bool, now: Instant) -> bool {
        let (min_count, min_duration) = if is_alarm { ALARM_THRESHOLD } else { CALL_THRESHOLD };
        let series = self.0.entry(handler_id).or_insert(FailureSeries {
            failure_count: 0,
            reset_threshold: min_count,
            earliest_reset_time: now + min_duration,
        });
        series.failure_count += 1;
        let needs_reset = series.failure_count >= series.reset_threshold && now >= series.earliest_reset_time;
        if needs_reset {
            series.reset_threshold = 2 * series.failure_count;
            series.earliest_reset_time = now + min_duration;
        }
        needs_reset
    }

    pub fn record_success(&mut self, handler_id: u64) {
        self.0.remove(&handler_id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the numbers of the runs that cause a reset, among 40. Each multiple of `success_period` succeeds.
    fn list_resets(is_alarm: bool, interval_ms: u64, success_period: u64) -> Vec<u64> {
        let (mut failures, start_time) = (RepeatedFailures::default(), Instant::now());
        let run_handler = |run_number: &u64| {
            failures.record_success(2);
            if run_number.is_multiple_of(success_period) {
                failures.record_success(1);
                return false;
            }
            failures.record_failure(1, is_alarm, start_time + Duration::from_millis(run_number * interval_ms))
        };
        (1..=40).filter(run_handler).collect()
    }

    #[test]
    fn handler_that_always_fails_is_reset_at_growing_intervals() {
        assert_eq!(list_resets(false, 1000, 100), [11, 22]);
        assert_eq!(list_resets(false, 60_000, 100), [4, 8, 16, 32]);
        assert_eq!(list_resets(true, 1, 100), [2, 4, 8, 16, 32]);
    }

    #[test]
    fn burst_of_failures_or_handler_that_also_succeeds_causes_no_reset() {
        assert!(list_resets(false, 100, 100).is_empty());
        assert!(list_resets(false, 60_000, 4).is_empty());
        assert!(list_resets(true, 60_000, 2).is_empty());
    }
}
