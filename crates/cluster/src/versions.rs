//! The protocol versions of a cluster's nodes, which differ during a rolling upgrade.

use futures::{StreamExt, TryStreamExt, stream};
use pindb_archive::ArchiveError;
use pindb_protocol::{NodeId, NodeInstance, ProtocolVersion};

use crate::Cluster;
use crate::membership::registration::{Registration, format_registration_path, list_registered_nodes};
use crate::node_record::NodeState;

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

    /// Whether every node in the directory is past the cluster's version, and this node is the one to record that.
    pub fn should_raise_cluster_version(&self) -> bool {
        let (directory, peers) =
            (self.membership.read_directory(), self.membership.context.network.accepted_peers());
        let first_running = directory.iter_nodes().find(|entry| entry.get_state().is_running());
        first_running.is_some_and(|entry| entry.record.node_id() == self.membership.node_id())
            && directory.site_view().is_complete
            && directory.iter_nodes().all(|entry| {
                entry.record.state == NodeState::Removed
                    || peers.get_version(entry.record.instance.boot_id) > Some(peers.get_cluster_version())
            })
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
