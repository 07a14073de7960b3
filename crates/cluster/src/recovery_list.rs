//! The operator's list of recoveries that cannot finish.

use std::time::Duration;

use futures::{StreamExt, stream};
use pindb_archive::ArchiveError;
use pindb_protocol::NodeId;
use pindb_replication::{BlockedRecovery, list_blocked_recoveries, list_unrecovered_logs};

use crate::Cluster;
use crate::membership::registration::{Registration, format_registration_path, list_registered_nodes};
use crate::messages::{Ping, send_request};

const MAX_CONCURRENT_REQUESTS: usize = 64;
const PING_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
pub enum RecoveryListError {
    #[error(
        "node {0} reaches no other node, so it cannot tell which hosts have failed; ask another node, or start the \
         others with their disks"
    )]
    Isolated(NodeId),
    #[error(transparent)]
    Archive(#[from] ArchiveError),
}

impl Cluster {
    /// Lists every open log whose writer is not heard, whether or not a node has attempted its recovery.
    pub async fn list_blocked_recoveries(&self) -> Result<Vec<BlockedRecovery>, RecoveryListError> {
        let (context, archive) = (&self.membership.context, &self.archive);
        let mut reports = list_blocked_recoveries(context, archive).await?;
        let node_ids = list_registered_nodes(archive).await?;
        let reads = stream::iter(node_ids.clone()).map(|node_id| async move {
            (archive.read_manifest::<Registration>(&format_registration_path(&node_id)).await, node_id)
        });
        let (mut logs, mut unknown_log_error) = (Vec::new(), None);
        for (registration, node_id) in reads.buffered(MAX_CONCURRENT_REQUESTS).collect::<Vec<_>>().await {
            let log_ids = match registration {
                Err(error) if error.is_damage() => {
                    let directory = self.membership.read_directory();
                    let entry = directory.get_node(&node_id);
                    if entry.is_none_or(|entry| !entry.get_state().is_running()) {
                        unknown_log_error = Some(error);
                    }
                    Vec::from_iter(entry.and_then(|entry| entry.get_open_log()))
                }
                registration => registration?.into_iter().flat_map(|current| current.log_ids).collect(),
            };
            logs.extend(log_ids.into_iter().map(|log_id| (log_id, node_id.clone())));
        }
        logs.retain(|(log_id, _)| reports.iter().all(|report| report.log_id != *log_id));
        reports.extend(list_unrecovered_logs(context, archive, logs).await?);
        if reports.is_empty() {
            // An empty list says that no disk is needed, which is unknown for a stopped node whose logs are.
            return unknown_log_error.map_or(Ok(reports), |error| Err(error.into()));
        }
        if self.is_isolated(node_ids).await {
            return Err(RecoveryListError::Isolated(context.instance.node_id.clone()));
        }
        Ok(reports)
    }

    async fn is_isolated(&self, mut node_ids: Vec<NodeId>) -> bool {
        let context = &self.membership.context;
        node_ids.retain(|node_id| *node_id != context.instance.node_id);
        let has_peers = !node_ids.is_empty();
        let pings = stream::iter(node_ids)
            .map(|node_id| async move { send_request(context, &node_id, Ping, PING_TIMEOUT).await.is_ok() });
        has_peers && !pings.buffer_unordered(MAX_CONCURRENT_REQUESTS).any(std::future::ready).await
    }
}
