//! The manifest of a node, which orders the processes that use its id.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use pindb_archive::{Archive, ArchiveError, UpdateError};
use pindb_protocol::{BootId, EntityKey, LogId, LogManifest, NodeId, PartitionId, SiteId};
use serde::{Deserialize, Serialize};

use super::Membership;
use crate::fact::Fact;
use crate::messages::{Notify, send_message};
use crate::node_record::{NodeDescription, Role};

pub(super) const NODE_DIRECTORY: &str = "cluster/nodes";
const LOG_DIRECTORY: &str = "logs";
const MAX_CONCURRENT_READS: usize = 64;

/// Version 1 has neither `format_version` nor `hot_keys`. Its readers ignore both, so they can read version 2.
const FORMAT_VERSION: u8 = 2;

/// Is written as `FORMAT_VERSION`, and is read from any version up to that.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
struct FormatVersion;

impl From<FormatVersion> for u8 {
    fn from(_: FormatVersion) -> Self {
        FORMAT_VERSION
    }
}

impl TryFrom<u8> for FormatVersion {
    type Error = String;

    fn try_from(version: u8) -> Result<Self, String> {
        (version <= FORMAT_VERSION).then_some(Self).ok_or_else(|| {
            format!("the registration has format version {version}; this build reads versions up to {FORMAT_VERSION}")
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Registration {
    #[serde(default)]
    format_version: FormatVersion,
    pub incarnation: u64,
    pub boot_id: BootId,
    pub site: SiteId,
    /// The `host:port` of the process's peer listener. Protocol versions below 3 drop it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    peer_address: Option<String>,
    /// The URL of the process's client listener. Protocol versions below 3 drop it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub url: Option<String>,
    /// The node's logs that may still be open.
    pub log_ids: Vec<LogId>,
    /// A hint for a restart of all nodes: the partitions that the node served recently.
    #[serde(default)]
    pub partitions: Vec<PartitionId>,
    /// The hot entities of `partitions`, whose pages the next process prepares.
    #[serde(default)]
    pub hot_keys: Vec<EntityKey>,
    /// Whether the process has the relay role. Protocol versions below 5 drop it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_relay: bool,
    /// Whether an operator drained the node.
    pub is_drained: bool,
    /// Whether an operator removed the node permanently.
    pub is_removed: bool,
}

pub fn format_registration_path(node_id: &NodeId) -> String {
    format!("{NODE_DIRECTORY}/{node_id}")
}

/// Includes the nodes that were removed.
pub async fn list_registered_nodes(archive: &Archive) -> Result<Vec<NodeId>, ArchiveError> {
    let paths = archive.list_paths(NODE_DIRECTORY).await?;
    Ok(paths.iter().filter_map(|path| path.rsplit('/').next()).map(NodeId::from).collect())
}

/// Fails if the node's registration was deleted or rolled back, since that could undo a removal.
pub async fn is_node_removed(archive: &Archive, node_id: &NodeId) -> Result<bool, ArchiveError> {
    let registration: Option<Registration> =
        archive.read_checked_manifest(&format_registration_path(node_id)).await?;
    Ok(registration.is_some_and(|registration| registration.is_removed))
}

/// The peer address of the node's last registered process. It is `None` if that is unknown, or if the node was removed.
pub async fn read_registered_address(
    archive: &Archive,
    node_id: &NodeId,
) -> Result<Option<String>, ArchiveError> {
    let registration: Option<Registration> =
        archive.read_manifest(&format_registration_path(node_id)).await?;
    Ok(registration.filter(|current| !current.is_removed).and_then(|current| current.peer_address))
}

/// The node's latest process unless the node was removed, and the node's logs that may be open.
pub async fn read_registered_process(
    archive: &Archive,
    node_id: &NodeId,
) -> Result<(Option<BootId>, Vec<LogId>), ArchiveError> {
    let registration: Option<Registration> =
        archive.read_checked_manifest(&format_registration_path(node_id)).await?;
    Ok(registration
        .map(|current| ((!current.is_removed).then_some(current.boot_id), current.log_ids))
        .unwrap_or_default())
}

/// Replaces a stopped node's registration by that of a removed node, if it is unreadable. A deleted one stays an error,
/// like an earlier version, since another program is changing the bucket.
pub(crate) async fn replace_damaged_registration(
    membership: &Membership,
    archive: &Archive,
    node_id: &NodeId,
) -> Result<(), ArchiveError> {
    if let Err(ArchiveError::NotFound(_)) = archive.get_object(&format_registration_path(node_id)).await {
        return Ok(());
    }
    let reads = stream::iter(archive.list_paths(LOG_DIRECTORY).await?)
        .map(|path| async move { archive.read_manifest::<LogManifest>(&path).await });
    let log_ids = reads.buffered(MAX_CONCURRENT_READS).try_filter_map(|log| {
        let log = log.filter(|log| log.writer.node_id == *node_id && !log.is_closed());
        std::future::ready(Ok(log.map(|log| log.log_id)))
    });
    let log_ids = log_ids.try_collect().await?;
    let known_site = membership.read_directory().get_node(node_id).map(|entry| entry.record.site.clone());
    let registration = Registration {
        format_version: FormatVersion,
        // The time exceeds the unreadable incarnation.
        incarnation: membership.context.environment.get_wall_time_ms(),
        boot_id: BootId(0),
        site: known_site.unwrap_or_else(|| membership.context.site.clone()),
        peer_address: None,
        url: None,
        log_ids,
        partitions: Vec::new(),
        hot_keys: Vec::new(),
        is_relay: false,
        is_drained: false,
        is_removed: true,
    };
    archive.replace_damaged_manifest(&format_registration_path(node_id), &registration).await
}

/// Makes this process the latest incarnation of its node.
pub(crate) async fn register_node(
    membership: &Membership,
    archive: &Archive,
    NodeDescription { peer_address, url, roles }: &NodeDescription,
) -> Result<Registration, ArchiveError> {
    let path = format_registration_path(membership.node_id());
    let boot_id = membership.context.instance.boot_id;
    let (site, is_relay) = (&membership.context.site, roles.contains(&Role::Relay));
    let first = Registration {
        incarnation: 1,
        boot_id,
        site: site.clone(),
        peer_address: Some(peer_address.into()),
        url: Some(url.into()),
        log_ids: Vec::new(),
        partitions: Vec::new(),
        hot_keys: Vec::new(),
        format_version: FormatVersion,
        is_relay,
        is_drained: false,
        is_removed: false,
    };
    let current = match archive.read_manifest(&path).await? {
        Some(current) => current,
        None => archive.create_manifest(&path, first).await?,
    };
    if current.boot_id == boot_id {
        return Ok(current);
    }
    let update = archive.update_manifest(&path, |current: &Registration| {
        let incarnation = current.incarnation + u64::from(current.boot_id != boot_id);
        Ok(Registration {
            incarnation,
            boot_id,
            site: site.clone(),
            peer_address: Some(peer_address.into()),
            url: Some(url.into()),
            is_relay,
            ..current.clone()
        })
    });
    update.await.map_err(crate::retry::into_archive_error)
}

/// Changes this node's manifest. If another process has registered the id, it reports that and never returns.
pub(crate) async fn update_registration(
    membership: &Membership,
    archive: &Archive,
    update: impl Fn(&mut Registration),
) -> Result<(), ArchiveError> {
    let path = format_registration_path(membership.node_id());
    let result = archive.update_manifest(&path, |current: &Registration| {
        if current.boot_id != membership.context.instance.boot_id {
            return Err(());
        }
        let mut registration = current.clone();
        update(&mut registration);
        Ok(registration)
    });
    match result.await {
        Ok(_) => Ok(()),
        // The registration is a fence, and a conversion to three buckets follows only this process's supersession (Q7).
        Err(UpdateError::Archive(error @ ArchiveError::Invalid(_))) => {
            tracing::error!(%error, "this node's bucket no longer holds the cluster");
            membership.mark_superseded();
            std::future::pending().await
        }
        Err(UpdateError::Archive(error)) => Err(error),
        Err(UpdateError::Rejected(())) => {
            membership.mark_superseded();
            std::future::pending().await
        }
    }
}

/// Checks this node's manifest when a peer reports that its id was taken, since only the bucket can show that (C2).
/// Peers stop talking to such a process, so a node that hears nothing checks too.
pub(crate) async fn monitor_registration(membership: Arc<Membership>, archive: Archive) {
    let timeout = membership.config.get_node_timeout();
    loop {
        let _ = tokio::time::timeout(timeout, membership.successor_reported.notified()).await;
        let own_incarnation = membership.get_own_record().map_or(0, |record| record.incarnation);
        let reported_incarnation = membership
            .read_directory()
            .get_node(membership.node_id())
            .map_or(0, |entry| entry.record.incarnation);
        if reported_incarnation > own_incarnation {
            // The update returns only if the report is false. A higher incarnation then replaces the false record.
            let incarnation = reported_incarnation + 1;
            match update_registration(&membership, &archive, |own| own.incarnation = incarnation).await {
                Ok(()) => {
                    membership.update_own_record(|record| record.incarnation = incarnation);
                    send_record_to_coordinators(&membership);
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot check whether another process has this node's id")
                }
            }
        } else if membership.get_silence() > timeout
            && let Err(error) = update_registration(&membership, &archive, |_| {}).await
        {
            tracing::warn!(%error, "this node reaches neither another node nor the object store");
        }
    }
}

/// Coordinators that have the false record poll its address, and so would never fetch the correction.
fn send_record_to_coordinators(membership: &Membership) {
    let facts = Vec::from_iter(membership.get_own_record().map(Fact::Node));
    let directory = membership.read_directory();
    for entry in directory.iter_nodes().filter(|entry| entry.record.is_coordinator) {
        send_message(&membership.context, entry.record.node_id(), Notify { facts: facts.clone() });
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json, to_value};

    use super::*;

    #[test]
    fn a_registration_of_version_1_is_rewritten_as_version_2_and_a_later_version_is_refused() {
        let mut stored = json!({
            "incarnation": 3, "boot_id": BootId(7), "site": "a", "log_ids": [], "partitions": [],
            "is_drained": true, "is_removed": false,
        });
        let registration: Registration = from_value(stored.clone()).unwrap();
        (stored["format_version"], stored["hot_keys"]) = (json!(2), json!([]));
        assert_eq!(to_value(registration).unwrap(), stored);
        assert!(from_value::<Registration>(stored.clone()).unwrap().is_drained);
        stored["format_version"] = json!(3);
        assert!(from_value::<Registration>(stored).unwrap_err().to_string().contains("format version 3"));
    }

    #[test]
    fn a_registration_of_version_0_4_0_keeps_every_field() {
        let mut stored = json!({
            "format_version": 2, "incarnation": 1, "boot_id": 7, "site": "b", "peer_address": "127.0.0.1:24793",
            "log_ids": [], "partitions": [], "hot_keys": [], "is_drained": false, "is_removed": false,
        });
        assert_eq!(to_value(from_value::<Registration>(stored.clone()).unwrap()).unwrap(), stored);
        stored["url"] = json!("http://127.0.0.1:24792");
        assert_eq!(to_value(from_value::<Registration>(stored.clone()).unwrap()).unwrap(), stored);
    }
}
