//! Asks the coordinators that a bucket names whether they use that bucket, or another copy of it.
//!
//! The probe turns a mistake into an error message. A node that it cannot reach is still protected by C1.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use pindb_archive::Archive;
use pindb_cluster::{delete_probe_boot, read_boot_version, read_coordinator_addresses, record_boot};
use pindb_executor::TaskScope;
use pindb_protocol::{BootId, NodeId, NodeInstance};
use pindb_transport::{AcceptedPeers, Network, PeerAddress, Refusal, TcpNetwork, TcpNetworkOptions};

use crate::identity::read_identity;
use crate::{NodeConfig, SecurityConfig};

/// It is no valid node id, because a peer of version 1 records the address of whoever connects.
pub(crate) const PROBE_NODE_ID: &str = "(probe)";
pub(crate) const COMMAND_PROBE_TIMEOUT: Duration = Duration::from_secs(5);

/// A running node with the cluster's secret.
pub(crate) struct ProbedNode {
    pub node_id: NodeId,
    pub address: String,
    /// `None` if the node cannot tell.
    pub uses_bucket: Option<bool>,
}

pub(crate) struct BucketProbe<'a> {
    pub archive: &'a Archive,
    pub security: &'a SecurityConfig,
    /// It must be recorded in the bucket.
    pub boot_id: BootId,
    /// The peer address of a starting node, whose listener does not answer yet.
    pub own_address: Option<&'a str>,
    pub max_node_count: usize,
    pub timeout: Duration,
}

impl BucketProbe<'_> {
    /// Returns the nodes that answered in time.
    pub async fn ask_coordinators(&self) -> anyhow::Result<Vec<ProbedNode>> {
        let mut coordinators = read_coordinator_addresses(self.archive, self.max_node_count).await?;
        coordinators.retain(|(_, peer)| Some(peer.address.as_str()) != self.own_address);
        let tasks = TaskScope::new();
        let network = start_probe_network(self.archive, self.security, self.boot_id, &tasks)?;
        let requests = coordinators.into_iter().map(async |(node_id, address)| {
            network.set_address(&node_id, address.clone());
            let uses_bucket = match tokio::time::timeout(self.timeout, network.request_acceptance(&node_id))
                .await
                .ok()??
            {
                Ok(()) => Some(true),
                Err(Refusal::UnknownBootId) => Some(false),
                Err(Refusal::LookupFailed | Refusal::OutdatedPeer) => None,
            };
            Some(ProbedNode { node_id, address: address.address, uses_bucket })
        });
        let nodes = join_all(requests).await.into_iter().flatten().collect();
        tasks.cancel();
        Ok(nodes)
    }
}

/// Fails if `archive` is a cluster's own bucket: a node runs on it, or has started with its URL. Returns false if the
/// nodes cannot be asked.
pub async fn reject_bucket_in_use(archive: &Archive, config: &NodeConfig) -> anyhow::Result<bool> {
    let has_asked_nodes = reject_running_nodes(archive, config).await?;
    let identity = match read_identity(archive).await {
        Err(error) if error.is_damage() => None,
        result => result?,
    };
    let url = config.object_store.format_url();
    anyhow::ensure!(
        identity.is_none_or(|identity| !identity.bucket_urls.contains(&url)),
        "the cluster's nodes have started on {url}, so it is their own bucket; a copy needs another object_store.endpoint"
    );
    Ok(has_asked_nodes)
}

/// Fails if a node that is reachable from here runs on `archive`. It stores a boot id for the duration of the probe.
/// Returns false if the bucket refuses that put, so that the nodes cannot be asked.
async fn reject_running_nodes(archive: &Archive, config: &NodeConfig) -> anyhow::Result<bool> {
    // Without the cluster secret no node answers.
    if config.security.create_authority().is_err() {
        return Ok(false);
    }
    let instance = NodeInstance { node_id: PROBE_NODE_ID.into(), boot_id: BootId(rand::random()) };
    if !matches!(
        tokio::time::timeout(COMMAND_PROBE_TIMEOUT, record_boot(archive, &instance)).await,
        Ok(Ok(()))
    ) {
        return Ok(false);
    }
    let probe = BucketProbe {
        archive,
        security: &config.security,
        boot_id: instance.boot_id,
        own_address: None,
        max_node_count: usize::MAX,
        timeout: COMMAND_PROBE_TIMEOUT,
    };
    let nodes = probe.ask_coordinators().await;
    // A record that remains has no effect.
    _ = delete_probe_boot(archive, instance.boot_id).await;
    if let Some(node) = nodes?.iter().find(|node| node.uses_bucket == Some(true)) {
        anyhow::bail!("node {} at {} is running on this bucket", node.node_id, node.address);
    }
    Ok(true)
}

/// `boot_id` must be recorded in the bucket.
pub(crate) fn start_probe_network(
    archive: &Archive,
    security: &SecurityConfig,
    boot_id: BootId,
    tasks: &TaskScope,
) -> anyhow::Result<Arc<TcpNetwork>> {
    let archive = archive.clone();
    // The probe serves no request and changes nothing in a peer, so it may talk to a process of another bucket.
    let accepted_peers = AcceptedPeers::new(boot_id, tasks.clone(), move |peer| {
        let archive = archive.clone();
        async move { Ok(read_boot_version(&archive, &peer).await.ok().flatten().unwrap_or_default()) }
    });
    let network = TcpNetwork::start(TcpNetworkOptions {
        instance: NodeInstance { node_id: PROBE_NODE_ID.into(), boot_id },
        address: PeerAddress { site: Default::default(), address: String::new() },
        listener: None,
        accepted_peers,
        authority: &security.create_authority()?,
        tls_mode: security.peer_tls,
        conditions: None,
        tasks: tasks.clone(),
    })?;
    Ok(network)
}

#[cfg(test)]
mod tests {
    use pindb_archive::ArchiveConfig;
    use pindb_cluster::format_registration_path;
    use pindb_executor::SystemEnvironment;
    use serde_json::json;

    use super::*;

    #[tokio::test]
    async fn retired_sites_and_damaged_manifests_do_not_count_as_coordinators() {
        let (store, environment) = (object_store::memory::InMemory::new(), SystemEnvironment::default());
        let archive =
            Archive::new(Arc::new(store), ArchiveConfig::default(), Arc::new(environment), TaskScope::new());
        archive.put_object("cluster/coordinators/00", b"damaged".to_vec()).await.unwrap();
        // Each node was elected in the site that has its name.
        for (name, site, is_removed) in
            [("a", "a", true), ("b", "c", false), ("c", "c", false), ("d", "d", false)]
        {
            let address = PeerAddress { site: name.into(), address: "127.0.0.1:1".into() };
            let coordinator = json!({ "term": 1, "node_id": name, "incarnation": 1, "address": address });
            let path = format!("cluster/coordinators/{}", hex::encode(name));
            archive.create_manifest(&path, coordinator).await.unwrap();
            let registration = json!({
                "incarnation": 1, "boot_id": 1, "site": site, "log_ids": [], "is_drained": false,
                "is_removed": is_removed,
            });
            archive.create_manifest(&format_registration_path(&name.into()), registration).await.unwrap();
        }
        let coordinators = read_coordinator_addresses(&archive, 1).await.unwrap();
        assert_eq!(Vec::from_iter(coordinators.iter().map(|(node_id, _)| node_id.as_str())), ["c"]);
    }
}
