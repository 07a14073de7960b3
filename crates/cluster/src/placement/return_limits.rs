//! Limits the share of a site's group that a host obtains from partitions that return to the site.
//!
//! Hosts that were saturated refuse returns for `RECEIVING_DELAY`, and the site's other hosts would receive them all.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pindb_protocol::{Mutation, NodeId, PlacementGroup};

use super::capacity::RECEIVING_DELAY;
use super::rebalance::compute_log_shares;
use crate::directory::Directory;

/// No partition returns to a host that has this multiple of its even share. Since it is at least 1, some home host is
/// below the limit while a partition is away.
const MAX_SHARE_FACTOR: f64 = 1.2;
/// A group has no limit once no host's share has decreased for this long. A host that still refuses lacks the capacity.
const LIMIT_DURATION: Duration = RECEIVING_DELAY.saturating_add(Duration::from_secs(60));

/// The difference between each home host's limit and its share. A host without an entry has no limit.
pub(super) type SpareShares = BTreeMap<(PlacementGroup, NodeId), f64>;

struct GroupShares {
    host_shares: BTreeMap<NodeId, f64>,
    /// When a host's share last decreased, or the group was first observed.
    decrease_time: Duration,
}

#[derive(Default)]
pub(super) struct ReturnLimits {
    groups: BTreeMap<PlacementGroup, GroupShares>,
}

impl ReturnLimits {
    /// Records the hosts' current shares of `groups`, and discards those of other groups.
    pub fn update_shares(
        &mut self,
        directory: &Directory,
        groups: BTreeSet<PlacementGroup>,
        now: Duration,
    ) -> SpareShares {
        self.groups.retain(|group, _| groups.contains(group));
        let mut spare_shares = SpareShares::new();
        for group in groups {
            let host_shares = compute_host_shares(directory, group);
            let has_decreased = |(node_id, previous_share): (&NodeId, &f64)| {
                host_shares.get(node_id).is_some_and(|share| share < previous_share)
            };
            let decrease_time = match self.groups.get(&group) {
                Some(previous) if !previous.host_shares.iter().any(has_decreased) => previous.decrease_time,
                _ => now,
            };
            let has_limit = now < decrease_time + LIMIT_DURATION || Mutation::NeverEndReturnLimit.is_active();
            if has_limit && !Mutation::IgnoreReturnLimit.is_active() {
                let max_share = MAX_SHARE_FACTOR / host_shares.len() as f64;
                spare_shares.extend(
                    host_shares.iter().map(|(node_id, share)| ((group, node_id.clone()), max_share - share)),
                );
            }
            self.groups.insert(group, GroupShares { host_shares, decrease_time });
        }
        spare_shares
    }
}

/// Omits hosts on probation, whose shares the other hosts must take.
fn compute_host_shares(directory: &Directory, group: PlacementGroup) -> BTreeMap<NodeId, f64> {
    let log_shares = directory.routes().get_group(group).map(compute_log_shares).unwrap_or_default();
    let hosts = directory.get_home_hosts(group).iter();
    hosts
        .filter(|host| !directory.is_host_on_probation(host.node_id()))
        .map(|host| (host.node_id().clone(), log_shares.get(&host.log_id).copied().unwrap_or(0.0)))
        .collect()
}
