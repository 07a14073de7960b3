//! Chooses the hosts that take over the partitions of another.

use std::collections::BTreeMap;
use std::sync::Arc;

use pindb_protocol::{NodeId, PartitionId, PlacementGroup, SiteId};

use crate::directory::Directory;
use crate::fact::compute_hash;
use crate::node_record::NodeRecord;

/// A site with fewer eligible hosts than this shares the default group's partitions with other sites.
const MIN_SITE_HOSTS: usize = 8;

pub(crate) type Assignment = BTreeMap<NodeId, Vec<PartitionId>>;

/// Spreads `partitions` over as many hosts as possible. A pinned partition goes to its target, and one of a
/// site's group stays in that site, if a host there is eligible. For the others the order of preference is
/// the previous owner's site, the sites of its relays, and the rest.
///
/// Nodes with equal directories compute equal assignments. The result is empty if no host is eligible.
pub(crate) fn assign_successors(
    directory: &Directory,
    previous_owner: &NodeId,
    partitions: &[PartitionId],
    is_eligible: impl Fn(&NodeRecord) -> bool,
) -> Assignment {
    let owner = directory.get_node(previous_owner).map(|entry| &entry.record);
    let relays =
        owner.into_iter().flat_map(|owner| &owner.relays).filter_map(|relay| directory.get_node(relay));
    let relay_sites: Vec<&SiteId> = relays.map(|entry| &entry.record.site).collect();
    let all_hosts = directory.get_home_hosts(PlacementGroup::DEFAULT);
    let mut hosts: Vec<&Arc<NodeRecord>> = all_hosts.iter().filter(|host| is_eligible(host)).collect();
    hosts.sort_by_cached_key(|host| {
        let is_other_site = owner.is_none_or(|owner| owner.site != host.site);
        let is_far = is_other_site && !relay_sites.contains(&&host.site);
        (is_other_site, is_far, compute_hash((previous_owner, host.node_id())))
    });
    let groups: Vec<_> = hosts.iter().map(|host| PlacementGroup::for_site(host.site.as_str())).collect();
    let site_host_count = hosts.partition_point(|host| owner.is_some_and(|owner| owner.site == host.site));
    let mut assigned_counts = vec![0_usize; hosts.len()];
    let mut assignment = Assignment::new();
    for partition in partitions {
        let choose_host = |is_match: &dyn Fn(usize) -> bool| {
            (0..hosts.len()).filter(|&index| is_match(index)).min_by_key(|&index| assigned_counts[index])
        };
        let pin = directory.pins().find_pin(partition);
        let choice = pin
            .and_then(|(_, target)| choose_host(&|index| target.matches(hosts[index])))
            .or_else(|| choose_host(&|index| groups[index] == partition.group))
            .or_else(|| choose_host(&|index| index < site_host_count || site_host_count < MIN_SITE_HOSTS));
        if let Some(index) = choice {
            assigned_counts[index] += 1;
            assignment.entry(hosts[index].node_id().clone()).or_default().push(*partition);
        }
    }
    assignment
}
