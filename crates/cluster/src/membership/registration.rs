//! The manifest of a node, which orders the processes that use its id.

use std::sync::Arc;

use pindb_archive::{Archive, ArchiveError, UpdateError};
use pindb_protocol::{BootId, LogId, NodeId, PartitionId, SiteId};
use serde::{Deserialize, Serialize};

use super::Membership;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Registration {
    pub incarnation: u64,
    pub boot_id: BootId,
    pub site: SiteId,
    /// The node's logs that may still be open.
    pub log_ids: Vec<LogId>,
    /// A hint for a restart of a large cluster: the partitions that the node served recently.
    #[serde(default)]
    pub partitions: Vec<PartitionId>,
    /// Whether an operator drained the node.
    pub is_drained: bool,
    /// Whether an operator removed the node permanently.
    pub is_removed: bool,
}

pub(crate) fn format_registration_path(node_id: &NodeId) -> String {
    format!("cluster/nodes/{node_id}")
}

/// Makes this process the latest incarnation of its node.
pub(crate) async fn register_node(
    membership: &Membership,
    archive: &Archive,
) -> Result<Registration, ArchiveError> {
    let path = format_registration_path(membership.node_id());
    let boot_id = membership.context.instance.boot_id;
    let site = &membership.context.site;
    let first = Registration {
        incarnation: 1,
        boot_id,
        site: site.clone(),
        log_ids: Vec::new(),
        partitions: Vec::new(),
        is_drained: false,
        is_removed: false,
    };
    let current = archive.create_manifest(&path, first).await?;
    if current.boot_id == boot_id {
        return Ok(current);
    }
    let update = archive.update_manifest(&path, |current: &Registration| {
        let incarnation = current.incarnation + u64::from(current.boot_id != boot_id);
        Ok(Registration { incarnation, boot_id, site: site.clone(), ..current.clone() })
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
        Err(UpdateError::Archive(error)) => Err(error),
        Err(UpdateError::Rejected(())) => {
            membership.mark_superseded();
            std::future::pending().await
        }
    }
}

/// Peers stop talking to a process whose id was taken, so a node that hears nothing checks its manifest.
pub(crate) async fn monitor_registration(membership: Arc<Membership>, archive: Archive) {
    let timeout = membership.config.get_node_timeout();
    loop {
        tokio::time::sleep(timeout).await;
        if membership.get_silence() > timeout
            && let Err(error) = update_registration(&membership, &archive, |_| {}).await
        {
            tracing::warn!(%error, "this node reaches neither another node nor the object store");
        }
    }
}
