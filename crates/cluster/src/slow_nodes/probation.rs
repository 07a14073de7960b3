//! The time for which a slow node is avoided. It grows, so that a node that flaps causes ever fewer moves.

use std::time::Duration;

pub(super) const FIRST_PERIOD: Duration = Duration::from_secs(30);
/// A node that is not slow for this long after its probation starts again at `FIRST_PERIOD`.
pub(super) const MAX_PERIOD: Duration = Duration::from_secs(32 * 60);

#[derive(Clone, Copy, Debug)]
pub(super) struct Probation {
    period: Duration,
    end_time: Duration,
}

impl Probation {
    /// Extends a running probation, or starts one that is twice as long as `previous`.
    pub fn renew(previous: Option<Self>, now: Duration) -> Self {
        let period = match previous.filter(|previous| !previous.is_forgotten(now)) {
            Some(previous) if previous.is_running(now) => previous.period,
            Some(previous) => MAX_PERIOD.min(2 * previous.period),
            None => FIRST_PERIOD,
        };
        Self { period, end_time: now + period }
    }

    pub fn is_running(&self, now: Duration) -> bool {
        now < self.end_time
    }

    pub fn is_forgotten(&self, now: Duration) -> bool {
        now >= self.end_time + MAX_PERIOD
    }
}
