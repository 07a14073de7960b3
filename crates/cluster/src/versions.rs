//! The protocol versions of a cluster's nodes, which differ during a rolling upgrade.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use pindb_archive::{ArchiveError, UpdateError};
use pindb_protocol::{BootId, NodeId, NodeInstance, ProtocolVersion};

use crate::Cluster;
use crate::fact::Fact;
use crate::membership::registration::{Registration, format_registration_path, list_registered_nodes};
use crate::node_record::{NodeRecord, NodeState};

const CONCURRENT_READS: usize = 16;

impl Cluster {
    /// The node's latest process, from memory.
    pub fn get_instance(&self, node_id: &NodeId) -> Option<NodeInstance> {
        Some(self.membership.read_directory().get_node(node_id)?.record.instance.clone())
    }

    /// The version of the node's latest process, from memory. It is version 1 while that is unknown.
    pub fn get_peer_version(&self, node_id: &NodeId) -> ProtocolVersion {
        let peers = self.membership.context.network.accepted_peers();
        self.get_instance(node_id)
            .and_then(|instance| peers.get_version(instance.boot_id))
            .unwrap_or_default()
    }

    /// Selects one node for a task that several may do without harm.
    pub fn is_first_running_node(&self) -> bool {
        let directory = self.membership.read_directory();
        let first_running = directory.iter_nodes().find(|entry| entry.get_state().is_running());
        first_running.is_some_and(|entry| entry.record.node_id() == self.membership.node_id())
    }

    /// Whether every node in the directory is past the cluster's version, and this node is the one to record that.
    pub fn should_raise_cluster_version(&self) -> bool {
        let is_first = self.is_first_running_node();
        let (directory, peers) =
            (self.membership.read_directory(), self.membership.context.network.accepted_peers());
        is_first
            && directory.site_view().is_complete
            && directory.iter_nodes().all(|entry| {
                entry.record.state == NodeState::Removed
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
    pub async fn read_lowest_version(&self) -> Result<ProtocolVersion, ArchiveError> {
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
