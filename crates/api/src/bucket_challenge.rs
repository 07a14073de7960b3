//! Tells whether a node of protocol version 1, which accepts every peer, reads the same bucket as this process.

use pindb_archive::Archive;
use pindb_protocol::NodeId;
use pindb_runtime::CallError;
use pindb_transport::Network;

use crate::node_queries::query_node;
use crate::shared_manifest::SharedManifest;
use crate::tokens::advance_token_version;

/// Advances the version of the token manifest by a random amount, and asks the node which version it reads.
pub async fn is_bucket_shared(
    archive: &Archive,
    network: &dyn Network,
    node_id: &NodeId,
) -> Result<bool, CallError> {
    let written_version = advance_token_version(archive, u64::from(rand::random::<u32>()) + 1).await?;
    let peer_version = query_node(network, node_id, &SharedManifest::Tokens).await?;
    let latest_version = advance_token_version(archive, 0).await?;
    Ok((written_version..=latest_version).contains(&peer_version))
}
