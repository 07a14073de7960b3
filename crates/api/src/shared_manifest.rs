//! Cluster-wide settings that are stored in one manifest and cached by every node.
//!
//! The node that makes a change asks all nodes to reload, and waits for those that it can reach. The others
//! learn the new version from their coordinator or, failing that, from a slow poll.

use std::sync::Arc;
use std::time::Duration;

use pindb_archive::{Archive, ArchiveError, UpdateError};
use pindb_runtime::{CallError, ErrorCode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::node::Node;
use crate::node_queries::{NodeQuery, QueryReplies};

const POLL_INTERVAL: Duration = Duration::from_secs(300);
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
const UPDATE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum SharedManifest {
    Deployments,
    Tokens,
    Quarantine,
}

impl NodeQuery for SharedManifest {
    const NAME: &str = "reload";
    /// The version that the node has loaded.
    type Reply = u64;

    async fn answer(self, node: Arc<Node>) -> Result<u64, CallError> {
        match self {
            Self::Deployments => node.deployments.load_current().await,
            Self::Tokens => node.tokens.load_current(&node.archive).await,
            Self::Quarantine => crate::load_quarantine(&node.archive, node.runtime.as_deref()).await,
        }
    }
}

impl SharedManifest {
    pub fn get_path(self) -> &'static str {
        match self {
            Self::Deployments => "application/deployments",
            Self::Tokens => "tokens",
            Self::Quarantine => "quarantine",
        }
    }

    pub async fn read_body<T: Default + DeserializeOwned>(self, archive: &Archive) -> Result<T, CallError> {
        Ok(archive.read_manifest(self.get_path()).await.map_err(convert_read_error)?.unwrap_or_default())
    }

    /// `change` runs again after each conflict with another writer.
    pub async fn update_body<T: Clone + Default + Serialize + DeserializeOwned>(
        self,
        archive: &Archive,
        mut change: impl FnMut(&mut T) -> Result<(), CallError>,
    ) -> Result<T, CallError> {
        let update = async {
            archive.create_manifest(self.get_path(), T::default()).await?;
            let apply_change = |current: &T| {
                let mut body = current.clone();
                change(&mut body).map(|()| body)
            };
            archive.update_manifest(self.get_path(), apply_change).await
        };
        match tokio::time::timeout(UPDATE_TIMEOUT, update).await {
            Ok(Ok(body)) => Ok(body),
            Ok(Err(UpdateError::Rejected(error))) => Err(error),
            Ok(Err(UpdateError::Archive(error))) => {
                Err(CallError::unknown(ErrorCode::Unavailable, error.to_string()))
            }
            Err(_) => {
                Err(CallError::unknown(ErrorCode::Unavailable, "the object store did not confirm the change"))
            }
        }
    }

    /// Makes every node load the current version. A registered node that this one has not heard of is a failure.
    pub async fn propagate_change(self, node: &Arc<Node>) -> Result<QueryReplies<u64>, CallError> {
        let unknown_ids = node.cluster.wait_for_registered_nodes().await;
        let mut replies = node.query_all_nodes(&self).await;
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

    pub async fn follow_changes(self, node: Arc<Node>) {
        let mut published_version = node.cluster.watch_version(self.get_path());
        loop {
            match self.answer(node.clone()).await {
                Ok(version) => {
                    let newer_version = published_version.wait_for(|published| *published > version);
                    let _ = tokio::time::timeout(POLL_INTERVAL, newer_version).await;
                }
                Err(error) => {
                    tracing::warn!(manifest = self.get_path(), %error, "cannot load the manifest");
                    tokio::time::sleep(RETRY_INTERVAL).await;
                }
            }
        }
    }
}

/// Converts the error of an object store request that changed no manifest.
pub(crate) fn convert_read_error(error: ArchiveError) -> CallError {
    let code = if matches!(error, ArchiveError::Unavailable(_)) {
        ErrorCode::Unavailable
    } else {
        ErrorCode::Internal
    };
    CallError::not_applied(code, error.to_string())
}
