//! What readings of wall clocks say about their offsets from this node's monotonic clock.

use std::ops::Range;
use std::time::Duration;

/// Two wall clocks that differ by no more than this count as equal.
pub(super) const TOLERANCE_US: i64 = 25_000;

/// Inclusive bounds on a wall clock's time minus this node's monotonic time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct OffsetBounds {
    min_us: i64,
    max_us: i64,
}

impl OffsetBounds {
    pub fn from_offset(offset_us: i64) -> Self {
        Self { min_us: offset_us, max_us: offset_us }.widen_by(TOLERANCE_US)
    }

    /// The wall clock showed `time_us` at some monotonic time within `exchange`.
    pub fn from_reading(time_us: u64, exchange: Range<Duration>) -> Self {
        let [min_us, max_us] = [exchange.end, exchange.start]
            .map(|time| (time_us as i64).saturating_sub(time.as_micros() as i64));
        Self { min_us, max_us }.widen_by(TOLERANCE_US)
    }

    pub fn widen_by(self, margin_us: i64) -> Self {
        Self { min_us: self.min_us.saturating_sub(margin_us), max_us: self.max_us.saturating_add(margin_us) }
    }

    pub fn contains_offset(self, offset_us: i64) -> bool {
        (self.min_us..=self.max_us).contains(&offset_us)
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.min_us <= other.max_us && other.min_us <= self.max_us
    }

    /// Returns the first of `preferred_offsets_us` that is within the bounds, or else their midpoint.
    pub fn select_offset_us(self, preferred_offsets_us: [i64; 2]) -> i64 {
        let preferred = preferred_offsets_us.into_iter().find(|&offset_us| self.contains_offset(offset_us));
        preferred.unwrap_or(self.min_us.midpoint(self.max_us))
    }

    /// Returns bounds that contain the true offset if a majority of `samples` do. One sample, or two that
    /// contradict each other, give `None`.
    pub fn compute_median(samples: &[Self]) -> Option<Self> {
        let mut minimums_us = Vec::from_iter(samples.iter().map(|sample| sample.min_us));
        let mut maximums_us = Vec::from_iter(samples.iter().map(|sample| sample.max_us));
        minimums_us.sort_unstable();
        maximums_us.sort_unstable();
        let (min_us, max_us) = match samples.len() {
            0 | 1 => return None,
            2 => (minimums_us[1], maximums_us[0]),
            count => (minimums_us[(count - 1) / 2], maximums_us[count / 2]),
        };
        (min_us <= max_us).then_some(Self { min_us, max_us })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn fewer_than_three_clocks_must_agree() {
        let [local, near, far] = [0, 10_000, 2_000_000].map(OffsetBounds::from_offset);
        assert_eq!(OffsetBounds::compute_median(&[local]), None);
        assert_eq!(OffsetBounds::compute_median(&[local, far]), None);
        assert!(OffsetBounds::compute_median(&[local, near]).unwrap().contains_offset(0));
    }

    proptest! {
        #[test]
        fn a_minority_of_wrong_clocks_moves_the_median_by_at_most_a_message_delay(
            delays_us in prop::collection::vec((0..50_000u64, 0..50_000u64), 2..7),
            wrong_offsets_us in prop::collection::vec(prop_oneof![any::<i64>(), -3_000_000..3_000_000i64], 1..4),
        ) {
            const TIME_US: u64 = 1 << 40;
            let correct = delays_us.iter().map(|&(request_us, reply_us)| {
                let exchange = Duration::from_micros(TIME_US - request_us)..Duration::from_micros(TIME_US + reply_us);
                OffsetBounds::from_reading(TIME_US, exchange)
            });
            let wrong = wrong_offsets_us.iter().take(delays_us.len() - 1).copied().map(OffsetBounds::from_offset);
            let median = OffsetBounds::compute_median(&Vec::from_iter(correct.chain(wrong))).unwrap();
            prop_assert_eq!(median.select_offset_us([0, wrong_offsets_us[0]]), 0);
            prop_assert!(median.select_offset_us([wrong_offsets_us[0]; 2]).abs() <= 50_000 + TOLERANCE_US);
        }
    }
}
