//! Follows the site's coordinator, and replaces it by conditional put when it does not answer.
//!
//! A node stays with its coordinator for as long as that answers, whatever the manifest says, unless it has better links.
//! So a split site has one coordinator in each part instead of repeated elections, and the lower term yields when they meet.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use pindb_archive::{Archive, ArchiveError};
use pindb_protocol::{LogId, NodeId, SiteId};
use pindb_transport::{PeerAddress, RequestError};
use serde::{Deserialize, Serialize};

use super::Membership;
use super::change_feed::MAX_MESSAGE_FACTS;
use super::coordinator::run_coordinator;
use super::registration::{Registration, format_registration_path, update_registration};
use super::subscription::{Subscription, SubscriptionError};
use super::takeover::wait_for_takeover;
use crate::directory::{Directory, NodeEntry};
use crate::fact::Fact;
use crate::messages::{Notify, Publish, Subscriber, send_message, send_request};
use crate::node_record::NodeState;
use crate::retry::{into_archive_error, retry_until_success};

pub(super) const DIRECTORY: &str = "cluster/coordinators";
const MAX_CONCURRENT_READS: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct CoordinatorManifest {
    pub term: u64,
    pub node_id: NodeId,
    incarnation: u64,
    address: PeerAddress,
}

impl CoordinatorManifest {
    fn register_address(&self, membership: &Membership) {
        let directory = membership.read_directory();
        // A node that has changed its site is also named by the manifest of its former site.
        let mut incarnations = membership.listed_incarnations.lock();
        let listed_incarnation = incarnations.entry(self.node_id.clone()).or_default();
        if *listed_incarnation <= self.incarnation
            && directory
                .get_node(&self.node_id)
                .is_none_or(|entry| entry.record.incarnation < self.incarnation)
        {
            *listed_incarnation = self.incarnation;
            membership.context.network.set_address(&self.node_id, self.address.clone());
        }
    }
}

/// The site is hexadecimal, so that a listing returns any name unchanged.
fn format_path(site: &SiteId) -> String {
    format!("{DIRECTORY}/{}", hex::encode(site.as_str()))
}

pub(super) async fn list_sites(archive: &Archive) -> Result<Vec<SiteId>, ArchiveError> {
    let parse_site = |path: &String| {
        let name = hex::decode(path.rsplit('/').next()?).ok()?;
        str::from_utf8(&name).ok().map(SiteId::from)
    };
    Ok(archive.list_paths(DIRECTORY).await?.iter().filter_map(parse_site).collect())
}

/// The last elected coordinators of up to `max_count` sites. They may have stopped since. A site is skipped if its
/// manifest is damaged, or if its coordinator was removed or has changed its site.
pub async fn read_coordinator_addresses(
    archive: &Archive,
    max_count: usize,
) -> Result<Vec<(NodeId, PeerAddress)>, ArchiveError> {
    stream::iter(archive.list_paths(DIRECTORY).await?)
        .map(|path| read_coordinator_address(archive, path))
        .buffered(max_count.clamp(1, MAX_CONCURRENT_READS))
        .try_filter_map(futures::future::ok)
        .take(max_count)
        .try_collect()
        .await
}

async fn read_coordinator_address(
    archive: &Archive,
    path: String,
) -> Result<Option<(NodeId, PeerAddress)>, ArchiveError> {
    fn ignore_damage<T>(error: ArchiveError) -> Result<Option<T>, ArchiveError> {
        if error.is_damage() { Ok(None) } else { Err(error) }
    }
    let manifest = archive.read_manifest(&path).await.or_else(ignore_damage)?;
    let Some(CoordinatorManifest { node_id, address, .. }) = manifest else { return Ok(None) };
    let registration: Option<Registration> =
        archive.read_manifest(&format_registration_path(&node_id)).await.or_else(ignore_damage)?;
    let has_left_site = registration.is_some_and(|node| node.is_removed || node.site != address.site);
    Ok((!has_left_site).then_some((node_id, address)))
}

pub(super) async fn read_coordinator(
    membership: &Membership,
    archive: &Archive,
    site: &SiteId,
) -> Result<Option<CoordinatorManifest>, ArchiveError> {
    let manifest: Option<CoordinatorManifest> = archive.read_manifest(&format_path(site)).await?;
    Ok(manifest.inspect(|manifest| manifest.register_address(membership)))
}

/// Keeps this registered node connected to the cluster, as a member or as a coordinator.
pub(crate) async fn run_membership(
    membership: Arc<Membership>,
    archive: Archive,
    list_absent_sites: impl Fn() -> BTreeSet<SiteId>,
) {
    let (mut failed_term, mut takeover_peers) = (None, Vec::new());
    while membership.get_own_record().is_some_and(|record| record.state != NodeState::Stopped) {
        let find = || find_coordinator(&membership, &archive, failed_term);
        let (manifest, predecessor) = retry_until_success(&membership, "find the coordinator", find).await;
        let predecessor = predecessor.map(|node_id| (node_id, membership.context.site.clone()));
        let known_peers = Vec::from_iter(takeover_peers.drain(..).chain(predecessor));
        failed_term = Some(manifest.term);
        if manifest.node_id == *membership.node_id() {
            run_coordinator(&membership, &archive, manifest.term, &known_peers).await;
        } else {
            tokio::select! {
                biased;
                Err(error) = follow_coordinator(&membership, &manifest) => {
                    tracing::info!(coordinator = %manifest.node_id, %error, "lost the coordinator");
                    wait_for_turn(&membership, &manifest.node_id).await;
                }
                takeover = wait_for_takeover(&membership, &archive, &manifest.node_id, &list_absent_sites) => {
                    (failed_term, takeover_peers) = (Some(takeover.term), takeover.peers);
                }
            }
        }
        // The steps above can all be ready at once, and a task is cancelled only while it waits.
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

/// Staggers the candidates, so that most of them find the successor elected and send no put.
async fn wait_for_turn(membership: &Membership, failed_node: &NodeId) {
    let rank = membership
        .read_directory()
        .iter_site_nodes(&membership.context.site)
        .filter(|entry| entry.is_available() && entry.record.node_id() != failed_node)
        .take_while(|entry| entry.record.node_id() != membership.node_id())
        .count();
    membership.sleep_with_jitter(membership.config.get_heartbeat_interval() / 2 * rank.min(3) as u32).await;
}

/// Returns the coordinator and the node that it replaced, if this call ran an election.
async fn find_coordinator(
    membership: &Membership,
    archive: &Archive,
    failed_term: Option<u64>,
) -> Result<(CoordinatorManifest, Option<NodeId>), ArchiveError> {
    let record = membership.get_own_record().expect("the node is registered");
    let path = format_path(&record.site);
    let build_manifest = |term| CoordinatorManifest {
        term,
        node_id: record.node_id().clone(),
        incarnation: record.incarnation,
        address: record.get_address(),
    };
    let mut stored = read_coordinator(membership, archive, &record.site).await;
    if stored.as_ref().is_err_and(ArchiveError::is_damage) {
        update_registration(membership, archive, |_| {}).await?;
        // The time exceeds the unreadable term, so a coordinator that still runs yields.
        let term = membership.context.environment.get_wall_time_ms();
        archive.replace_damaged_manifest(&path, &build_manifest(term)).await?;
        stored = read_coordinator(membership, archive, &record.site).await;
    }
    let (manifest, predecessor) = match stored? {
        None => (archive.create_manifest(&path, build_manifest(1)).await?, None),
        Some(previous) if previous.node_id == *record.node_id() || Some(previous.term) == failed_term => {
            // A process whose id was taken must not replace another node or a later process.
            if previous.node_id != *record.node_id() || previous.incarnation >= record.incarnation {
                update_registration(membership, archive, |_| {}).await?;
            }
            let update = archive.update_manifest(&path, |current: &CoordinatorManifest| {
                Ok(if *current == previous { build_manifest(previous.term + 1) } else { current.clone() })
            });
            (update.await.map_err(into_archive_error)?, Some(previous.node_id))
        }
        Some(current) => (current, None),
    };
    manifest.register_address(membership);
    Ok((manifest, predecessor))
}

async fn follow_coordinator(
    membership: &Membership,
    manifest: &CoordinatorManifest,
) -> Result<std::convert::Infallible, SubscriptionError> {
    let coordinator = &manifest.node_id;
    let has_changed_site = |directory: &Directory| {
        let record = &directory.get_node(coordinator)?.record;
        (record.incarnation > manifest.incarnation && record.site != membership.context.site).then_some(())
    };
    let receive_facts = async {
        let mut subscription = Subscription::new(membership, coordinator, Subscriber::Member);
        let mut reply_time = membership.get_time();
        let mut failure_count = 0;
        loop {
            let result = match subscription.poll_facts().await {
                Ok(_) if !subscription.is_synchronized() => subscription.synchronize().await,
                result => result.map(drop),
            };
            let silence = membership.get_time().saturating_sub(reply_time);
            let timeout = membership.config.get_node_timeout();
            match result {
                Ok(()) => (reply_time, failure_count) = (membership.get_time(), 0),
                // A first timeout that fires this late means that this node was paused.
                Err(SubscriptionError::Unreachable(RequestError::NoReply))
                    if failure_count == 0 && silence > timeout + timeout / 4 =>
                {
                    failure_count += 1;
                }
                Err(SubscriptionError::Unreachable(_)) if silence < timeout / 4 => {
                    failure_count += 1;
                    tokio::time::sleep(timeout / 16).await;
                }
                // The winner of an election may still be waiting for the response to its put.
                Err(SubscriptionError::NotCoordinator)
                    if !subscription.is_synchronized() && silence < timeout =>
                {
                    tokio::time::sleep(timeout / 16).await;
                }
                Err(error) => return Err(error),
            }
        }
    };
    tokio::select! {
        biased;
        result = receive_facts => result,
        () = wait_until_failed_over(membership, coordinator) => Err(RequestError::NoReply.into()),
        () = membership.wait_for_directory(has_changed_site) => Err(SubscriptionError::NotCoordinator),
        never = send_outbox(membership, coordinator) => Ok(never),
    }
}

/// A host's relays detect its failure in about a quarter of `cluster.node_timeout_ms`.
async fn wait_until_failed_over(membership: &Membership, node_id: &NodeId) {
    membership.wait_for_directory(|directory| directory.get_node(node_id)?.get_open_log()).await;
    let is_failed_over = |entry: &NodeEntry| entry.record.state == NodeState::Active && !entry.is_available();
    membership
        .wait_for_directory(|directory| is_failed_over(directory.get_node(node_id)?).then_some(()))
        .await;
}

/// Publishes that a log is closed. If its writer was a coordinator, the nodes of that site are told directly.
pub(crate) fn publish_closed_log(membership: &Membership, node_id: &NodeId, log_id: LogId) {
    let facts = vec![Fact::LogClosed { node_id: node_id.clone(), log_id }];
    let members: Vec<NodeId> = {
        let directory = membership.read_directory();
        let coordinator = directory.get_node(node_id).filter(|entry| {
            entry.record.is_coordinator && entry.is_available() && entry.record.log_id == Some(log_id)
        });
        let nodes = coordinator.into_iter().flat_map(|entry| directory.iter_site_nodes(&entry.record.site));
        nodes.filter(|entry| entry.is_available()).map(|entry| entry.record.node_id().clone()).collect()
    };
    for member in members.iter().filter(|member| ![node_id, membership.node_id()].contains(member)) {
        send_message(&membership.context, member, Notify { facts: facts.clone() });
    }
    membership.publish_facts(facts);
}

/// Facts in flight when the coordinator is lost reach its successor by synchronization.
async fn send_outbox(membership: &Membership, coordinator: &NodeId) -> std::convert::Infallible {
    loop {
        let facts: Vec<Fact> = {
            let mut outbox = membership.outbox.lock();
            let count = outbox.len().min(MAX_MESSAGE_FACTS);
            outbox.drain(..count).collect()
        };
        if facts.is_empty() {
            membership.outbox_changed.notified().await;
            continue;
        }
        let timeout = membership.config.get_node_timeout();
        let send =
            || send_request(&membership.context, coordinator, Publish { facts: facts.clone() }, timeout);
        while !matches!(send().await, Ok(Ok(()))) {
            tokio::time::sleep(timeout / 16).await;
        }
    }
}
