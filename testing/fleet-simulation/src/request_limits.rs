//! Amazon S3's request limits, which apply to each prefix. See journal/request-limits.md.
//!
//! A prefix here is a path up to its last slash. S3 can divide a busy prefix at any character, but only gradually.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::Serialize;

pub(crate) const PREFIX_GETS_PER_SECOND: u32 = 5_500;
const PREFIX_PUTS_PER_SECOND: u32 = 3_500;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum RequestKind {
    Get,
    Put,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct RequestCounts {
    pub get_count: u64,
    pub put_count: u64,
    /// The requests among them that were refused.
    pub throttled_count: u64,
}

pub(crate) struct RequestLimits {
    pub bucket_gets_per_second: Option<u32>,
    pub prefix_factor: f64,
    pub counts: BTreeMap<String, RequestCounts>,
    bucket_gets: RateLimit,
    prefixes: FxHashMap<(RequestKind, String), RateLimit>,
}

/// Refuses requests beyond a rate, after a burst of one second's worth.
#[derive(Default)]
struct RateLimit {
    next_time: Duration,
}

impl RateLimit {
    fn try_admit(&mut self, requests_per_second: f64, now: Duration) -> bool {
        let is_admitted = self.next_time < now + Duration::from_secs(1);
        if is_admitted {
            self.next_time = now.max(self.next_time) + Duration::from_secs(1).div_f64(requests_per_second);
        }
        is_admitted
    }
}

impl Default for RequestLimits {
    fn default() -> Self {
        Self {
            bucket_gets_per_second: None,
            prefix_factor: 1.0,
            counts: BTreeMap::new(),
            bucket_gets: RateLimit::default(),
            prefixes: FxHashMap::default(),
        }
    }
}

impl RequestLimits {
    pub fn try_admit(&mut self, kind: RequestKind, path: &str, now: Duration) -> bool {
        let counts = self.counts.entry(path.split('/').next().unwrap_or_default().to_owned()).or_default();
        let (count, prefix_rate, bucket_rate) = match kind {
            RequestKind::Get => (&mut counts.get_count, PREFIX_GETS_PER_SECOND, self.bucket_gets_per_second),
            RequestKind::Put => (&mut counts.put_count, PREFIX_PUTS_PER_SECOND, None),
        };
        *count += 1;
        let prefix = path.rsplit_once('/').unwrap_or_default().0;
        let prefix_limit = self.prefixes.entry((kind, prefix.to_owned())).or_default();
        let is_admitted = bucket_rate.is_none_or(|rate| self.bucket_gets.try_admit(rate.into(), now))
            && prefix_limit.try_admit(self.prefix_factor * f64::from(prefix_rate), now);
        counts.throttled_count += u64::from(!is_admitted);
        is_admitted
    }
}
