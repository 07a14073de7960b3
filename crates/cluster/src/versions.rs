//! The protocol versions of a cluster's nodes, which differ during a rolling upgrade.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use pindb_archive::{ArchiveError, UpdateError};
use pindb_protocol::{BootId, Mutation, NodeId, NodeInstance, ProtocolVersion};
use serde::{Deserialize, Serialize};

use crate::Cluster;
use crate::fact::Fact;
use crate::membership::registration::{Registration, format_registration_path, list_registered_nodes};
use crate::node_record::{NodeRecord, NodeState};

/// The manifest that identifies the bucket's cluster.
pub const IDENTITY_PATH: &str = "identity";
const VERSION_TOPIC: &str = "protocol";
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The delay doubles up to this while the bucket shows a registered node that is not upgraded, and is not in the directory.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
const CONCURRENT_READS: usize = 16;

/// Two fields of the manifest at [`IDENTITY_PATH`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct IdentityVersions {
    /// The lowest protocol version with which a node may start.
    pub format_version: ProtocolVersion,
    /// The version whose formats and messages the nodes may use. It is at most `format_version`.
    pub protocol_version: ProtocolVersion,
}

#[derive(Clone, Serialize, Deserialize)]
struct Identity {
    #[serde(flatten)]
    versions: IdentityVersions,
    #[serde(flatten)]
    other_fields: serde_json::Map<String, serde_json::Value>,
}

impl Cluster {
    /// The node's latest process, from memory.
    pub fn get_instance(&self, node_id: &NodeId) -> Option<NodeInstance> {
        Some(self.membership.read_directory().get_node(node_id)?.record.instance.clone())
    }

    /// Selects one node for a task that several may do without harm.
    pub fn is_first_running_node(&self) -> bool {
        let directory = self.membership.read_directory();
        let first_running = directory.iter_nodes().find(|entry| entry.get_state().is_running());
        first_running.is_some_and(|entry| entry.record.node_id() == self.membership.node_id())
    }

    /// Raises the cluster's version once every registered node is upgraded, or learns that another node has done so.
    /// Returns once the cluster has `own_version`.
    pub async fn follow_cluster_version(&self, own_version: ProtocolVersion) {
        let (peers, published_version) =
            (self.membership.context.network.accepted_peers(), self.watch_version(VERSION_TOPIC));
        let mut retry_delay = CHECK_INTERVAL;
        loop {
            let version = peers.get_cluster_version();
            metrics::gauge!("pindb_cluster_protocol_version").set(version.0);
            self.publish_version(VERSION_TOPIC, version.0.into());
            if version >= own_version {
                return;
            }
            tokio::time::sleep(CHECK_INTERVAL).await;
            let result = if *published_version.borrow() > version.0.into() {
                let stored = self.archive.read_manifest::<IdentityVersions>(IDENTITY_PATH).await;
                stored.map(|stored| stored.map_or(version, |stored| stored.protocol_version))
            } else if self.should_raise_cluster_version() {
                self.raise_stored_version().await
            } else {
                continue;
            };
            match result {
                Ok(stored_version) if stored_version > version => {
                    tracing::info!(version = %stored_version, "every node is upgraded; using the new protocol version");
                    peers.raise_cluster_version(stored_version.min(own_version));
                }
                Ok(_) => {
                    tokio::time::sleep(retry_delay).await;
                    retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
                }
                Err(error) => tracing::warn!(%error, "cannot update the cluster's protocol version"),
            }
        }
    }

    /// The first put keeps earlier builds from starting. The second read finds a node that started before that put.
    async fn raise_stored_version(&self) -> Result<ProtocolVersion, ArchiveError> {
        let required = self.read_lowest_version().await?;
        self.update_stored_versions(|stored| stored.format_version = required.max(stored.format_version))
            .await?;
        let confirmed = self.read_lowest_version().await?.min(required);
        let update = self.update_stored_versions(|stored| {
            stored.protocol_version = confirmed.max(stored.protocol_version)
        });
        Ok(update.await?.protocol_version)
    }

    async fn update_stored_versions(
        &self,
        update: impl Fn(&mut IdentityVersions),
    ) -> Result<IdentityVersions, ArchiveError> {
        let change = |current: &Identity| {
            let mut identity = current.clone();
            update(&mut identity.versions);
            Ok::<_, Infallible>(identity)
        };
        let result = self.archive.update_manifest(IDENTITY_PATH, change).await;
        result.map(|identity| identity.versions).map_err(|UpdateError::Archive(error)| error)
    }

    /// Whether every node in the directory is past the cluster's version, and this node is the one to record that.
    fn should_raise_cluster_version(&self) -> bool {
        let is_first = self.is_first_running_node();
        let (directory, peers) =
            (self.membership.read_directory(), self.membership.context.network.accepted_peers());
        is_first
            && directory.site_view().is_complete
            && directory.iter_nodes().all(|entry| {
                entry.record.state == NodeState::Removed
                    || Mutation::RaiseVersionBeforeLastUpgrade.is_active()
                    || peers.get_version(entry.record.instance.boot_id) > Some(peers.get_cluster_version())
            })
    }

    /// Ends the processes of earlier builds that passed their start-up check before the cluster's version rose, but
    /// registered after it. Such a process exits once its registration has another boot id. Never returns.
    pub async fn supersede_outdated_processes(&self) {
        let peers = self.membership.context.network.accepted_peers();
        let is_outdated = |instance: &&NodeInstance| {
            peers.get_version(instance.boot_id).is_some_and(|version| version < peers.get_cluster_version())
        };
        loop {
            tokio::time::sleep(self.membership.config.get_node_timeout()).await;
            let mut instances = peers.take_outdated_peers();
            if self.membership.get_coordinator().is_ok() {
                let directory = self.membership.read_directory();
                let running = directory.iter_nodes().filter(|entry| entry.get_state().is_running());
                instances.extend(running.map(|entry| &entry.record.instance).filter(is_outdated).cloned());
            }
            for instance in instances {
                if let Err(error) = self.supersede_process(&instance).await {
                    tracing::warn!(node = %instance.node_id, %error, "cannot stop a process of an earlier build");
                }
            }
        }
    }

    async fn supersede_process(&self, instance: &NodeInstance) -> Result<(), ArchiveError> {
        let replace_boot_id = |current: &Registration| {
            let mut registration = current.clone();
            (registration.boot_id, registration.incarnation) = (BootId(0), current.incarnation + 1);
            if current.boot_id == instance.boot_id { Ok(registration) } else { Err(()) }
        };
        let path = format_registration_path(&instance.node_id);
        let incarnation = match self.archive.update_manifest(&path, replace_boot_id).await {
            Ok(registration) => registration.incarnation,
            Err(UpdateError::Rejected(()) | UpdateError::Archive(ArchiveError::NotFound(_))) => return Ok(()),
            Err(UpdateError::Archive(error)) => return Err(error),
        };
        tracing::warn!(node = %instance.node_id, "stopping a process whose build is older than the cluster's version");
        let record =
            self.membership.read_directory().get_node(&instance.node_id).map(|entry| entry.record.clone());
        if let Some(record) = record {
            let record =
                NodeRecord { incarnation, state: NodeState::Stopped, ..Arc::unwrap_or_clone(record) };
            self.membership.publish_facts(vec![Fact::Node(Arc::new(record))]);
        }
        Ok(())
    }

    /// Reads the lowest version among the latest processes of the registered nodes, running or not.
    async fn read_lowest_version(&self) -> Result<ProtocolVersion, ArchiveError> {
        if Mutation::RaiseVersionBeforeLastUpgrade.is_active() {
            return Ok(ProtocolVersion::CURRENT);
        }
        let peers = self.membership.context.network.accepted_peers();
        let read_version = |node_id: NodeId| async move {
            match self.archive.read_manifest(&format_registration_path(&node_id)).await? {
                Some(Registration { boot_id, is_removed: false, .. }) => {
                    Ok(peers.accept_peer(&NodeInstance { node_id, boot_id }).await.unwrap_or_default())
                }
                _ => Ok(ProtocolVersion::CURRENT),
            }
        };
        stream::iter(list_registered_nodes(&self.archive).await?)
            .map(read_version)
            .buffer_unordered(CONCURRENT_READS)
            .try_fold(ProtocolVersion::CURRENT, |lowest, version| std::future::ready(Ok(lowest.min(version))))
            .await
    }
}
