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
    loop {
        let written_version = advance_token_version(archive, u64::from(rand::random::<u32>()) + 1).await?;
        let peer_version = query_node(network, node_id, &SharedManifest::Tokens).await?;
        let latest_version = advance_token_version(archive, 0).await?;
        if let Some(is_shared) = compare_versions(written_version, peer_version, latest_version) {
            return Ok(is_shared);
        }
    }
}

/// Returns `None` if the result is ambiguous: concurrent probes advance both buckets by random amounts, so the version
/// of another bucket can lie between `written_version` and `latest_version`.
fn compare_versions(written_version: u64, peer_version: u64, latest_version: u64) -> Option<bool> {
    if [written_version, latest_version].contains(&peer_version) {
        return Some(true);
    }
    (!(written_version..latest_version).contains(&peer_version)).then_some(false)
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_a_version_that_this_process_has_seen_proves_a_shared_bucket() {
        let results = [5, 10, 15, 20, 25].map(|peer_version| super::compare_versions(10, peer_version, 20));
        assert_eq!(results, [Some(false), Some(true), None, Some(true), Some(false)]);
    }
}
