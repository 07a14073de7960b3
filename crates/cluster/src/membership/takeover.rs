//! Decides when a member replaces a coordinator that answers, but has failed links.
//!
//! The member must reach a coordinator that its own does not, and everything that its own does. Each takeover thus adds
//! a link, and a site that is cut off as a whole holds no election.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use pindb_archive::Archive;
use pindb_protocol::{Mutation, NodeId, SiteId};

use super::Membership;
use super::election::read_coordinator;
use crate::directory::NodeEntry;
use crate::fact::compute_hash;
use crate::messages::{Ping, send_request};
use crate::node_record::NodeState;

/// About this many members of a site probe in each round.
const PROBING_MEMBER_COUNT: usize = 4;
/// The interval between rounds doubles up to this while the targets stay the same.
const MAX_ROUND_INTERVAL: Duration = Duration::from_secs(16);

/// A possible coordinator with which this node's coordinator exchanges no facts.
#[derive(Clone, PartialEq, Eq)]
enum Target {
    /// Another site's.
    Site(SiteId),
    /// A node of this site, which elects itself if it cannot reach the coordinator.
    Node(NodeId),
}

pub(super) struct Takeover {
    /// The term of the site's manifest, which the election must exceed.
    pub term: u64,
    /// The coordinators that the winner polls at once, since its discovery of them could be slower than the next takeover.
    /// Those of its own site then step down.
    pub peers: Vec<(NodeId, SiteId)>,
}

/// Returns once this member should replace `coordinator`. `list_absent_sites` gives the sites that only the registrations name.
pub(super) async fn wait_for_takeover(
    membership: &Membership,
    archive: &Archive,
    coordinator: &NodeId,
    list_absent_sites: &impl Fn() -> BTreeSet<SiteId>,
) -> Takeover {
    let min_interval = membership.config.get_heartbeat_interval();
    let (mut interval, mut previous_targets) = (min_interval, Vec::new());
    let (mut round, mut probe_time) = (0_u64, Duration::ZERO);
    let list_targets = || list_targets(membership, coordinator, list_absent_sites());
    loop {
        tokio::time::sleep(min_interval).await;
        let (targets, now) = (list_targets(), membership.get_time());
        // A node with a failed link alternates between down and active, so a shorter list restarts nothing.
        if targets.iter().any(|target| !previous_targets.contains(target)) || targets.is_empty() {
            (interval, probe_time) = (min_interval, now);
        }
        previous_targets = targets;
        if previous_targets.is_empty() || now < probe_time || Mutation::KeepCutOffCoordinator.is_active() {
            continue;
        }
        (round, probe_time, interval) = (round + 1, now + interval, MAX_ROUND_INTERVAL.min(2 * interval));
        let hash = compute_hash((membership.node_id(), round)) as usize;
        let member_count = list_site_members(membership).len() + 1;
        if hash % member_count >= PROBING_MEMBER_COUNT || membership.is_congested() || archive.is_throttled()
        {
            continue;
        }
        let target = &previous_targets[hash / member_count % previous_targets.len()];
        let Some(node_id) = find_coordinator_of(membership, archive, target).await else { continue };
        if !is_reachable_coordinator(membership, &node_id).await {
            continue;
        }
        let Ok(Some(manifest)) = read_coordinator(membership, archive, &membership.context.site).await else {
            continue;
        };
        // After a repair of the links, the coordinators meet within one timeout of a poll.
        tokio::time::sleep(membership.config.get_node_timeout() + min_interval).await;
        let mut peers = list_running_coordinators(membership);
        if list_targets().contains(target)
            && is_reachable_coordinator(membership, &node_id).await
            && can_reach_site_and_peers(membership, &peers).await
            && membership.is_active()
        {
            tracing::warn!(%coordinator, peer = %node_id, "replacing a coordinator that cannot reach another");
            let site = match target {
                Target::Site(site) => site,
                Target::Node(_) => &membership.context.site,
            };
            peers.extend([(node_id, site.clone()), (coordinator.clone(), membership.context.site.clone())]);
            return Takeover { term: manifest.term, peers };
        }
    }
}

fn list_targets(membership: &Membership, coordinator: &NodeId, mut sites: BTreeSet<SiteId>) -> Vec<Target> {
    let directory = membership.read_directory();
    sites.extend(directory.site_view().unreachable_sites.iter().cloned());
    let records = directory.iter_site_nodes(&membership.context.site).map(|entry| &entry.record);
    let rivals = records
        .filter(|record| {
            record.state == NodeState::Down || record.state.is_running() && record.is_coordinator
        })
        .map(|record| record.node_id())
        .filter(|node_id| ![coordinator, membership.node_id()].contains(node_id));
    sites.into_iter().map(Target::Site).chain(rivals.cloned().map(Target::Node)).collect()
}

/// The directory may not know the current coordinator of an unreachable site.
async fn find_coordinator_of(membership: &Membership, archive: &Archive, target: &Target) -> Option<NodeId> {
    match target {
        Target::Site(site) => Some(read_coordinator(membership, archive, site).await.ok()??.node_id),
        Target::Node(node_id) => Some(node_id.clone()),
    }
}

async fn is_reachable_coordinator(membership: &Membership, node_id: &NodeId) -> bool {
    let reply = send_request(&membership.context, node_id, Ping, membership.config.get_node_timeout()).await;
    matches!(reply, Ok(Some(record)) if record.is_coordinator)
}

/// The other running nodes of this site.
fn list_site_members(membership: &Membership) -> Vec<NodeId> {
    let directory = membership.read_directory();
    let entries = directory.iter_site_nodes(&membership.context.site).filter(|entry| is_running(entry));
    entries.map(|entry| entry.record.node_id().clone()).filter(|id| id != membership.node_id()).collect()
}

fn is_running(entry: &NodeEntry) -> bool {
    entry.get_state().is_running()
}

fn list_running_coordinators(membership: &Membership) -> Vec<(NodeId, SiteId)> {
    let directory = membership.read_directory();
    let entries = directory.iter_nodes().filter(|entry| entry.record.is_coordinator && is_running(entry));
    entries.map(|entry| (entry.record.node_id().clone(), entry.record.site.clone())).collect()
}

/// Whether every running node of this site answers, and each of `peers`.
async fn can_reach_site_and_peers(membership: &Membership, peers: &[(NodeId, SiteId)]) -> bool {
    let (members, timeout) = (list_site_members(membership), membership.config.get_node_timeout());
    let node_ids = members.iter().chain(peers.iter().map(|(node_id, _)| node_id));
    let pings = node_ids.map(|node_id| send_request(&membership.context, node_id, Ping, timeout));
    join_all(pings).await.iter().all(Result::is_ok)
}
