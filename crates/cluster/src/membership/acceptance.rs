//! The boot ids in the bucket, from which processes accept each other (C1).
//!
//! Normally only a node's coordinator reads the node's boot id. All others get a voucher in the message that tells
//! them about the node, so they have accepted it before they can choose it as a relay or a successor.

use std::sync::Arc;
use std::time::Duration;

use pindb_archive::{Archive, ArchiveError};
use pindb_executor::TaskScope;
use pindb_protocol::{BootId, NodeId, NodeInstance, ProtocolVersion};
use pindb_transport::{AcceptedPeers, Refusal, Voucher};
use serde::{Deserialize, Serialize};

use super::Membership;
use super::registration::{Registration, format_registration_path};
use crate::fact::Fact;
use crate::messages::{GetVouchers, send_request};

pub(super) const BOOT_DIRECTORY: &str = "cluster/boots";
/// A node waits this long for each node of the cluster between two lookups in advance, which limits the whole
/// cluster to 100 of them a second.
const LOOKUP_INTERVAL_PER_NODE: Duration = Duration::from_millis(10);
const MIN_LOOKUP_INTERVAL: Duration = Duration::from_millis(250);
/// The number of nodes that are asked for vouchers in one heartbeat interval.
const MAX_VOUCHER_REQUESTS: usize = 3;

/// It never changes and is never deleted, since an old copy of a data directory can name any earlier boot id (C2).
#[derive(Serialize, Deserialize)]
struct BootRecord {
    node_id: NodeId,
    protocol_version: ProtocolVersion,
}

fn format_boot_path(boot_id: BootId) -> String {
    format!("{BOOT_DIRECTORY}/{boot_id}")
}

/// Records this process's boot id. Peers refuse the process until this has returned.
pub async fn record_boot(archive: &Archive, instance: &NodeInstance) -> Result<(), ArchiveError> {
    record_boot_with_version(archive, instance, ProtocolVersion::CURRENT).await
}

/// Like [`record_boot`], for a simulated process of another release.
pub async fn record_boot_with_version(
    archive: &Archive,
    instance: &NodeInstance,
    protocol_version: ProtocolVersion,
) -> Result<(), ArchiveError> {
    let record = BootRecord { node_id: instance.node_id.clone(), protocol_version };
    archive.create_manifest(&format_boot_path(instance.boot_id), record).await.map(drop)
}

/// Deletes the boot id of a process that has used it only for a probe.
pub async fn delete_probe_boot(archive: &Archive, boot_id: BootId) -> Result<(), ArchiveError> {
    archive.delete_object(&format_boot_path(boot_id)).await
}

/// The protocol version of a process, or `None` if the bucket does not have its boot id.
pub async fn read_boot_version(
    archive: &Archive,
    instance: &NodeInstance,
) -> Result<Option<ProtocolVersion>, ArchiveError> {
    let boot_path = format_boot_path(instance.boot_id);
    if let Some(record) = archive.read_manifest::<BootRecord>(&boot_path).await? {
        return Ok(Some(record.protocol_version));
    }
    // A process of version 1 writes its boot id only into its registration.
    let registration: Option<Registration> =
        archive.read_manifest(&format_registration_path(&instance.node_id)).await?;
    if registration.is_none_or(|current| current.boot_id != instance.boot_id) {
        return Ok(None);
    }
    // A process of a later version may have written its record and its registration between the two reads.
    let record = archive.read_manifest::<BootRecord>(&boot_path).await?;
    Ok(Some(record.map_or(ProtocolVersion::V1, |record| record.protocol_version)))
}

/// The boot id of the node's last registered process.
pub async fn read_registered_boot_id(
    archive: &Archive,
    node_id: &NodeId,
) -> Result<Option<BootId>, ArchiveError> {
    let registration: Option<Registration> =
        archive.read_manifest(&format_registration_path(node_id)).await?;
    Ok(registration.map(|registration| registration.boot_id))
}

/// The peers of the process with `own_boot_id`, whose bucket is that of `archive`.
/// `archive` follows the cluster's version that the result knows.
pub fn create_accepted_peers(archive: Archive, own_boot_id: BootId, tasks: TaskScope) -> Arc<AcceptedPeers> {
    let lookup_archive = archive.clone();
    let peers = AcceptedPeers::new(own_boot_id, tasks, move |instance| {
        let archive = lookup_archive.clone();
        async move {
            let version = read_boot_version(&archive, &instance).await.map_err(|error| {
                tracing::warn!(peer = %instance.node_id, %error, "cannot read the boot id of a peer");
                Refusal::LookupFailed
            })?;
            version.ok_or(Refusal::UnknownBootId)
        }
    });
    let weak_peers = Arc::downgrade(&peers);
    archive.follow_cluster_version(move || {
        weak_peers.upgrade().map_or(ProtocolVersion::MINIMUM, |peers| peers.get_cluster_version())
    });
    peers
}

pub(crate) fn vouch_for_facts(membership: &Membership, facts: &[Fact]) -> Vec<Voucher> {
    let boot_ids = facts.iter().filter_map(|fact| match fact {
        Fact::Node(record) => Some(record.instance.boot_id),
        _ => None,
    });
    membership.context.network.accepted_peers().create_vouchers(boot_ids)
}

pub(crate) fn vouch_for_directory(membership: &Membership) -> Vec<Voucher> {
    let directory = membership.read_directory();
    let boot_ids = directory.iter_nodes().map(|entry| entry.record.instance.boot_id);
    membership.context.network.accepted_peers().create_vouchers(boot_ids)
}

/// Accepts, ahead of any need, the nodes whose records came without a voucher.
pub(crate) async fn accept_remaining_nodes(membership: Arc<Membership>) {
    let peers = membership.context.network.accepted_peers();
    loop {
        let node_count = membership.read_directory().iter_nodes().count() as u32;
        tokio::time::sleep(MIN_LOOKUP_INTERVAL.max(node_count * LOOKUP_INTERVAL_PER_NODE)).await;
        let remaining: Vec<NodeInstance> = membership
            .read_directory()
            .iter_nodes()
            .filter(|entry| entry.get_state().is_running())
            .map(|entry| &entry.record.instance)
            .filter(|instance| peers.get_version(instance.boot_id).is_none())
            .cloned()
            .collect();
        if !remaining.is_empty() {
            let index = membership.context.environment.generate_random() as usize % remaining.len();
            let _ = peers.accept_peer(&remaining[index]).await;
        }
    }
}

/// Asks other nodes about the processes that this node cannot look up. No voucher for a restarted coordinator would
/// reach it otherwise, since all of a site's vouchers come through that coordinator.
pub(crate) async fn request_missing_vouchers(membership: Arc<Membership>) {
    let (context, interval) = (&membership.context, membership.config.get_heartbeat_interval());
    let peers = context.network.accepted_peers();
    loop {
        tokio::time::sleep(interval).await;
        let undecided = peers.take_undecided_peers();
        let requests = undecided
            .iter()
            .filter_map(|instance| select_voucher_source(&membership, &instance.node_id))
            .map(|source| {
                let request =
                    GetVouchers { boot_ids: undecided.iter().map(|instance| instance.boot_id).collect() };
                let timeout = membership.get_reply_timeout(&source);
                async move {
                    peers.accept_vouchers(
                        &send_request(context, &source, request, timeout).await.unwrap_or_default(),
                    )
                }
            });
        futures::future::join_all(Vec::from_iter(requests.take(MAX_VOUCHER_REQUESTS))).await;
    }
}

/// A random accepted node, from the site of `node_id` if there is one.
fn select_voucher_source(membership: &Membership, node_id: &NodeId) -> Option<NodeId> {
    let (directory, peers) = (membership.read_directory(), membership.context.network.accepted_peers());
    let site = directory.get_node(node_id).map(|entry| &entry.record.site);
    directory
        .iter_nodes()
        .map(|entry| &entry.record)
        .filter(|record| {
            record.state.is_running() && ![node_id, membership.node_id()].contains(&record.node_id())
        })
        .filter(|record| peers.get_version(record.instance.boot_id) >= Some(ProtocolVersion::MINIMUM))
        .max_by_key(|record| (Some(&record.site) == site, membership.context.environment.generate_random()))
        .map(|record| record.node_id().clone())
}
