//! Connects the path monitor to the cluster and the network.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use pindb_cluster::{CallPath, Cluster};
use pindb_protocol::{EntityKey, NodeId};
use pindb_transport::{Lane, NodeContext, Service};

use super::path_monitor::PathNetwork;
use super::{create_probe, encode_request, is_owner_reply};

/// A probe can queue behind the largest call.
const PROBE_TIMEOUT: Duration = Duration::from_secs(4);

pub(super) struct ClusterPaths {
    pub context: NodeContext,
    pub cluster: Arc<Cluster>,
}

impl PathNetwork for ClusterPaths {
    fn probe_path(&self, owner: &NodeId, path: &CallPath) -> BoxFuture<'static, bool> {
        // The owner refuses the probe whether or not it has this entity.
        let key = EntityKey::new("Probe", "probe").expect("the class and the name are valid");
        let probe = create_probe(key, Some(PROBE_TIMEOUT.as_millis() as u64));
        let payload =
            encode_request(owner, &probe, self.context.network.accepted_peers().get_cluster_version());
        let recipient = path.get_relay().unwrap_or(owner);
        let reply =
            self.context.network.request(recipient, Service::Forwarding, Lane::Calls, payload, PROBE_TIMEOUT);
        Box::pin(async move { reply.await.is_ok_and(|reply| is_owner_reply(&reply)) })
    }

    fn ping_node(&self, node_id: &NodeId) -> BoxFuture<'static, bool> {
        let (cluster, node_id) = (self.cluster.clone(), node_id.clone());
        Box::pin(async move { cluster.ping_node(&node_id).await })
    }

    fn get_reply_timeout(&self, node_id: &NodeId) -> Duration {
        self.cluster.get_reply_timeout(node_id)
    }

    fn list_relays(&self, owner: &NodeId) -> Vec<NodeId> {
        let mut relays = self.cluster.get_relays_of(owner);
        relays.retain(|relay| *relay != self.context.instance.node_id);
        relays.sort_by_cached_key(|_| self.context.environment.generate_random());
        relays
    }

    fn close_connection(&self, owner: &NodeId) {
        self.context.network.close_connection(owner, Lane::Calls);
    }

    fn publish_path(&self, owner: &NodeId, path: CallPath) {
        self.cluster.set_call_path(owner, path);
    }
}
