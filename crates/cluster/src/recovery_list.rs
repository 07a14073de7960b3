//! The operator's list of recoveries that cannot finish.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use pindb_archive::ArchiveError;
use pindb_protocol::NodeId;
use pindb_replication::{BlockedRecovery, list_blocked_recoveries, list_unrecovered_logs};

use crate::Cluster;
use crate::failover::close_if_silent;
use crate::membership::registration::list_registered_nodes;
use crate::messages::{Ping, send_request};
use crate::registered_logs::RegisteredLogs;

const MAX_CONCURRENT_REQUESTS: usize = 64;
const PING_TIMEOUT: Duration = Duration::from_secs(1);
/// If a new attempt takes longer, the list has the report of the previous one.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(4);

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
    pub async fn list_blocked_recoveries(
        self: &Arc<Self>,
    ) -> Result<Vec<BlockedRecovery>, RecoveryListError> {
        let (context, archive) = (&self.membership.context, &self.archive);
        let mut reports = list_blocked_recoveries(context, archive).await?;
        let node_ids = list_registered_nodes(archive).await?;
        if !reports.is_empty() {
            // Attempts can be far apart, and relays may have started, stopped or been removed since the last one.
            self.check_isolation(&node_ids).await?;
            let attempts = join_all(reports.iter().map(|report| close_if_silent(self, report.log_id)));
            _ = tokio::time::timeout(ATTEMPT_TIMEOUT, attempts).await;
            reports = list_blocked_recoveries(context, archive).await?;
        }
        let RegisteredLogs { mut logs, unknown_log_error } =
            self.read_registered_logs(node_ids.clone()).await?;
        logs.retain(|(log_id, _)| reports.iter().all(|report| report.log_id != *log_id));
        reports.extend(list_unrecovered_logs(context, archive, logs).await?);
        if reports.is_empty() {
            // An empty list says that no disk is needed, which is unknown for a stopped node whose logs are.
            return unknown_log_error.map_or(Ok(reports), |error| Err(error.into()));
        }
        self.check_isolation(&node_ids).await?;
        Ok(reports)
    }

    async fn check_isolation(&self, node_ids: &[NodeId]) -> Result<(), RecoveryListError> {
        let (context, own_id) = (&self.membership.context, self.membership.node_id());
        let node_ids = Vec::from_iter(node_ids.iter().filter(|&node_id| node_id != own_id).cloned());
        let has_peers = !node_ids.is_empty();
        let pings = stream::iter(node_ids)
            .map(|node_id| async move { send_request(context, &node_id, Ping, PING_TIMEOUT).await.is_ok() });
        if has_peers && !pings.buffer_unordered(MAX_CONCURRENT_REQUESTS).any(std::future::ready).await {
            return Err(RecoveryListError::Isolated(own_id.clone()));
        }
        Ok(())
    }
}
