//! Brings a change of a shared manifest to every node.
//!
//! The node that makes a change asks all nodes to load it, and waits for those that it or a peer can reach. The others learn the
//! new version from their coordinator. A node that cannot read the object store gets the manifest from a peer. In case
//! the changing node has crashed, one node polls the object store often, and all others rarely.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use pindb_archive::Archive;
use pindb_protocol::NodeId;
use pindb_runtime::{CallError, ErrorCode, Runtime};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::SharedManifest;
use crate::deployments::{DeploymentManifest, ReceivedBundles};
use crate::node::Node;
use crate::node_queries::{NodeQuery, QueryReplies, query_node};
use crate::quarantine::QuarantineManifest;
use crate::tokens::TokenManifest;
use crate::{Deployments, TokenCache};

const POLL_INTERVAL: Duration = Duration::from_secs(300);
const FIRST_NODE_POLL_INTERVAL: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// How long a node waits for the object store before it asks its peers too.
const PEER_REQUEST_DELAY: Duration = Duration::from_secs(1);
const MAX_ASKED_PEERS: usize = 3;

#[derive(Clone, Serialize, Deserialize)]
enum ManifestBody {
    Deployments(DeploymentManifest),
    Tokens(TokenManifest),
    Quarantine(QuarantineManifest),
}

impl ManifestBody {
    fn get_version(&self) -> u64 {
        match self {
            Self::Deployments(manifest) => manifest.version,
            Self::Tokens(manifest) => manifest.version,
            Self::Quarantine(manifest) => manifest.version,
        }
    }
}

/// The latest body of each manifest that this node has applied, by the index of its [`SharedManifest`].
#[derive(Default)]
pub(crate) struct LoadedManifests([watch::Sender<Option<Arc<ManifestBody>>>; SharedManifest::ALL.len()]);

#[derive(Serialize, Deserialize)]
struct ManifestCopy {
    body: ManifestBody,
    /// The full deployment's bundle, if the manifest is that of the deployments and the sender is a host.
    bundle_json: Option<String>,
    partial_bundle_json: Option<String>,
}

/// Loads the version in the object store. It is the only such query of protocol versions 1 and 2.
impl NodeQuery for SharedManifest {
    const NAME: &str = "reload";
    /// The version that the node has loaded.
    type Reply = u64;

    async fn answer(self, node: Arc<Node>) -> Result<u64, CallError> {
        self.load_from_store(&node).await
    }
}

#[derive(Serialize, Deserialize)]
struct LoadVersion {
    manifest: SharedManifest,
    min_version: u64,
    /// A node that has loaded `min_version`.
    source: NodeId,
}

impl NodeQuery for LoadVersion {
    const NAME: &str = "load-version";
    type Reply = u64;

    async fn answer(self, node: Arc<Node>) -> Result<u64, CallError> {
        self.manifest.load_version(&node, self.min_version, Some(self.source)).await
    }
}

#[derive(Serialize, Deserialize)]
struct GetManifest {
    manifest: SharedManifest,
    min_version: u64,
}

impl NodeQuery for GetManifest {
    const NAME: &str = "get-manifest";
    type Reply = Option<ManifestCopy>;

    async fn answer(self, node: Arc<Node>) -> Result<Self::Reply, CallError> {
        let body = node.loaded_manifests.0[self.manifest as usize].borrow().clone();
        Ok(body.filter(|body| body.get_version() >= self.min_version).map(|body| {
            let deployments = match &*body {
                ManifestBody::Deployments(manifest) => {
                    [manifest.get_full_deployment(), manifest.get_partial_deployment()]
                }
                _ => [None, None],
            };
            let [bundle_json, partial_bundle_json] = deployments.map(|deployment| {
                String::from_utf8(node.deployments.get_cached_bundle(deployment)?.into()).ok()
            });
            ManifestCopy { body: Arc::unwrap_or_clone(body), bundle_json, partial_bundle_json }
        }))
    }
}

pub(crate) fn start_propagation(node: &Arc<Node>) {
    node.register_query::<SharedManifest>();
    node.register_query::<LoadVersion>();
    node.register_query::<GetManifest>();
    for manifest in SharedManifest::ALL {
        node.context.tasks.spawn(manifest.follow_published_version(node.clone()));
        node.context.tasks.spawn(manifest.poll_store(node.clone()));
    }
}

impl SharedManifest {
    /// Loads every manifest for a starting node. An application that does not load is only logged, because its repair
    /// needs a running node.
    pub async fn load_all(
        archive: &Archive,
        deployments: &Deployments,
        tokens: &TokenCache,
        runtime: Option<&Runtime>,
    ) -> Result<(), CallError> {
        let load_deployment = async {
            match deployments.apply_manifest(deployments.read_manifest().await?, Default::default()).await {
                Err(error) if error.code == ErrorCode::Unavailable => return Err(error),
                Err(error) => {
                    tracing::error!(%error, "this host is drained until it can load the application")
                }
                Ok(_) => {}
            }
            Ok(())
        };
        let load_tokens =
            async { Self::Tokens.read_body(archive).await.map(|manifest| tokens.apply_manifest(manifest)) };
        let load_quarantine = async {
            Self::Quarantine
                .read_body(archive)
                .await
                .map(|manifest: QuarantineManifest| manifest.apply_to(runtime))
        };
        tokio::try_join!(load_deployment, load_tokens, load_quarantine).map(drop)
    }

    async fn load_from_store(self, node: &Node) -> Result<u64, CallError> {
        let body = match self {
            Self::Deployments => ManifestBody::Deployments(self.read_body(&node.archive).await?),
            Self::Tokens => ManifestBody::Tokens(self.read_body(&node.archive).await?),
            Self::Quarantine => ManifestBody::Quarantine(self.read_body(&node.archive).await?),
        };
        self.apply_copy(node, ManifestCopy { body, bundle_json: None, partial_bundle_json: None }).await
    }

    /// Returns the version of `copy`.
    async fn apply_copy(self, node: &Node, copy: ManifestCopy) -> Result<u64, CallError> {
        let ManifestCopy { mut body, bundle_json, partial_bundle_json } = copy;
        match &mut body {
            ManifestBody::Deployments(manifest) => {
                let [full, partial] = [bundle_json, partial_bundle_json].map(|json| json.map(Bytes::from));
                let received = ReceivedBundles { full, partial };
                *manifest = node.deployments.apply_manifest(manifest.clone(), received).await?;
            }
            ManifestBody::Tokens(manifest) => node.tokens.apply_manifest(manifest.clone()),
            ManifestBody::Quarantine(manifest) => manifest.apply_to(node.runtime.as_deref()),
        }
        let version = body.get_version();
        node.loaded_manifests.0[self as usize].send_if_modified(|loaded| {
            let is_newer = loaded.as_ref().is_none_or(|loaded| loaded.get_version() < version);
            if is_newer {
                *loaded = Some(Arc::new(body));
            }
            is_newer
        });
        Ok(version)
    }

    fn get_loaded_version(self, node: &Node) -> u64 {
        node.loaded_manifests.0[self as usize].borrow().as_ref().map_or(0, |body| body.get_version())
    }

    /// Tries `source`, and then a few random peers.
    async fn load_from_peer(self, node: &Node, min_version: u64, source: Option<NodeId>) -> Option<u64> {
        let statuses = node.cluster.list_nodes().into_iter().filter(|status| status.state.is_running());
        let mut peer_ids: Vec<_> = statuses.map(|status| status.id).collect();
        peer_ids.retain(|id| *id != node.context.instance.node_id);
        peer_ids.shuffle(&mut rand::rng());
        for peer_id in source.into_iter().chain(peer_ids).take(MAX_ASKED_PEERS) {
            let query = GetManifest { manifest: self, min_version };
            if let Ok(Some(copy)) = query_node(&*node.context.network, &peer_id, &query).await
                && let Ok(Ok(version)) =
                    tokio::time::timeout(GetManifest::TIMEOUT, self.apply_copy(node, copy)).await
            {
                return Some(version);
            }
        }
        None
    }

    /// Loads `min_version` or a later one, from whichever source has it first.
    async fn load_version(
        self,
        node: &Node,
        min_version: u64,
        source: Option<NodeId>,
    ) -> Result<u64, CallError> {
        if self.get_loaded_version(node) >= min_version {
            return Ok(self.get_loaded_version(node));
        }
        let load_from_peers = async || loop {
            tokio::time::sleep(PEER_REQUEST_DELAY).await;
            if let Some(version) = self.load_from_peer(node, min_version, source.clone()).await {
                return version;
            }
        };
        let error = tokio::select! {
            version = load_from_peers() => return Ok(version),
            result = self.load_from_store(node) => match result {
                Ok(version) if version >= min_version => return Ok(version),
                Ok(version) => CallError::not_applied(
                    ErrorCode::Internal,
                    format!("object {} has version {version}, but a node has loaded version {min_version}", self.get_path()),
                ),
                Err(error) => error,
            },
        };
        self.load_from_peer(node, min_version, source).await.ok_or(error)
    }

    /// Has a few nodes that have replied pass `min_version` on to those that have not. A node without a link to its
    /// coordinator would learn it in no other way.
    async fn repeat_through_peers(self, node: &Arc<Node>, min_version: u64, replies: &mut QueryReplies<u64>) {
        if replies.failures.is_empty() {
            return;
        }
        let mut peer_ids = Vec::from_iter(replies.replies.keys().cloned());
        peer_ids.retain(|id| *id != node.context.instance.node_id);
        peer_ids.shuffle(&mut rand::rng());
        let requests = peer_ids.into_iter().take(MAX_ASKED_PEERS).map(|source| {
            let group = Vec::from_iter([&source].into_iter().chain(replies.failures.keys()).cloned());
            let (sender, query) = (node.clone(), LoadVersion { manifest: self, min_version, source });
            node.context.tasks.spawn(async move { sender.query_groups(&query, vec![group]).await.replies })
        });
        // The requests continue after the timeout, which a paused node reaches.
        let results =
            join_all(requests.map(|request| tokio::time::timeout(PEER_REQUEST_DELAY, request))).await;
        replies.replies.extend(results.into_iter().flatten().flatten().flatten().flatten());
        replies.failures.retain(|node_id, _| !replies.replies.contains_key(node_id));
    }

    /// Makes every node load the current version. A registered node that this one has not heard of is a failure.
    pub(crate) async fn propagate_change(self, node: &Arc<Node>) -> Result<QueryReplies<u64>, CallError> {
        let own_load = tokio::time::timeout(Self::TIMEOUT, self.load_from_store(node));
        let (unknown_ids, own_result) = tokio::join!(node.cluster.wait_for_registered_nodes(), own_load);
        let mut replies = match own_result {
            Ok(Ok(min_version)) => {
                let source = node.context.instance.node_id.clone();
                let mut replies =
                    node.query_responsive_nodes(&LoadVersion { manifest: self, min_version, source }).await;
                self.repeat_through_peers(node, min_version, &mut replies).await;
                replies
            }
            _ => node.query_responsive_nodes(&self).await,
        };
        if let Some(&version) = replies.replies.values().max() {
            node.cluster.publish_version(self.get_path(), version);
        }
        let create_error = |error| {
            let message = format!("cannot tell which nodes have applied the change: {error}");
            CallError::unknown(ErrorCode::Unavailable, message)
        };
        for node_id in unknown_ids.map_err(create_error)? {
            if !replies.replies.contains_key(&node_id) {
                replies.failures.insert(node_id.clone(), format!("node {node_id} is unreachable"));
            }
        }
        Ok(replies)
    }

    /// Precedes an answer that shows `version`, whose writer may have crashed before it told any node.
    pub(crate) async fn propagate_if_unpublished(
        self,
        node: &Arc<Node>,
        version: u64,
    ) -> Result<(), CallError> {
        if *node.cluster.watch_version(self.get_path()).borrow() < version {
            self.propagate_change(node).await?;
        }
        Ok(())
    }

    async fn follow_published_version(self, node: Arc<Node>) {
        let mut receiver = node.cluster.watch_version(self.get_path());
        loop {
            let is_newer = |published: &u64| *published > self.get_loaded_version(&node);
            let Ok(version) = receiver.wait_for(is_newer).await.map(|published| *published) else { return };
            if let Err(error) = self.load_version(&node, version, None).await {
                tracing::warn!(manifest = self.get_path(), %error, "cannot load the manifest");
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        }
    }

    async fn poll_store(self, node: Arc<Node>) {
        loop {
            match self.load_from_store(&node).await {
                Ok(version) => node.cluster.publish_version(self.get_path(), version),
                Err(error) => {
                    tracing::warn!(manifest = self.get_path(), %error, "cannot load the manifest");
                    tokio::time::sleep(RETRY_INTERVAL).await;
                    continue;
                }
            }
            let deadline = tokio::time::Instant::now() + POLL_INTERVAL;
            loop {
                tokio::time::sleep(FIRST_NODE_POLL_INTERVAL).await;
                if node.cluster.is_first_running_node() || tokio::time::Instant::now() >= deadline {
                    break;
                }
            }
        }
    }
}
