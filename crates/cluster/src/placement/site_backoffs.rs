//! Counts a host's failed attempts to add a relay of each site.
//!
//! A candidate that does not answer blocks every change of the ensemble for `log.relay_timeout_ms`. Without a backoff, the
//! relays of one large unreachable site would use up every attempt.

use std::collections::BTreeMap;
use std::time::Duration;

use pindb_protocol::{Mutation, NodeId, NodeInstance, SiteId};

/// A single failure is more likely the relay's than its site's.
const MIN_FAILURE_COUNT: u32 = 2;
const MIN_BACKOFF: Duration = Duration::from_secs(2);
/// With the default `log.relay_timeout_ms`, this suffices for one attempt in each of 40 sites.
const MAX_BACKOFF: Duration = Duration::from_secs(32);

#[derive(Clone, Copy, Default)]
pub(super) struct SiteFailures {
    /// The number of consecutive candidates that failed.
    pub count: u32,
    retry_time: Duration,
}

impl SiteFailures {
    /// Whether the site is probably unreachable from this host.
    pub fn is_failing(self) -> bool {
        self.count >= MIN_FAILURE_COUNT
    }

    pub fn is_in_backoff(self, now: Duration) -> bool {
        now < self.retry_time
    }
}

#[derive(Default)]
pub(super) struct SiteBackoffs {
    /// The proposed relays that have neither failed nor been recorded.
    candidates: Vec<(NodeInstance, SiteId)>,
    sites: BTreeMap<SiteId, SiteFailures>,
}

impl SiteBackoffs {
    pub fn get_failures(&self, site: &SiteId) -> SiteFailures {
        self.sites.get(site).copied().unwrap_or_default()
    }

    pub fn add_candidate(&mut self, relay: NodeInstance, site: SiteId) {
        if !Mutation::RetryFailingSite.is_active() {
            self.candidates.push((relay, site));
        }
    }

    /// A candidate has failed if it is in `excluded`, and has succeeded if it is in `recorded`.
    pub fn record_outcomes(
        &mut self,
        current: &[NodeInstance],
        excluded: &[NodeInstance],
        recorded: &[NodeId],
        now: Duration,
    ) {
        self.sites.retain(|_, failures| now < failures.retry_time + MAX_BACKOFF);
        for (relay, site) in std::mem::take(&mut self.candidates) {
            if excluded.contains(&relay) {
                let failures = self.sites.entry(site).or_default();
                failures.count += 1;
                let backoff = failures.count.checked_sub(MIN_FAILURE_COUNT).map(|doubling_count| {
                    MAX_BACKOFF.min(MIN_BACKOFF.saturating_mul(2_u32.saturating_pow(doubling_count)))
                });
                failures.retry_time = now + backoff.unwrap_or_default();
            } else if recorded.contains(&relay.node_id) {
                self.sites.remove(&site);
            } else if current.contains(&relay) {
                self.candidates.push((relay, site));
            }
        }
    }
}
