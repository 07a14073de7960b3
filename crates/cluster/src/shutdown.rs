//! Hands off a node's partitions, ensembles and coordinator role before its process exits.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;

use crate::Cluster;
use crate::directory::Directory;
use crate::failover::fail_over;
use crate::node_record::NodeState;
use crate::placement::host_policy::hand_off_partitions;

/// A host that has no other relay to choose never lets go of this one.
const RELAY_REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(3);
const FINAL_CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

impl Cluster {
    /// Returns when no other node depends on this one, or after `cluster.shutdown_timeout_ms`. The node should
    /// go on serving and forwarding calls until then.
    pub async fn shut_down(self: &Arc<Self>) {
        let membership = &self.membership;
        self.is_shutting_down.store(true, Ordering::Relaxed);
        if membership.context.tasks.is_cancelled() {
            return;
        }
        membership.update_own_record(|record| record.state = NodeState::Draining);
        let timeout = Duration::from_millis(membership.config.shutdown_timeout_ms);
        if tokio::time::timeout(timeout, self.hand_off_roles()).await.is_err() {
            tracing::warn!(
                ?timeout,
                "the hand-off timed out; other nodes will take this node's partitions over"
            );
        }
        _ = tokio::time::timeout(FINAL_CLOSE_TIMEOUT, self.close_remaining_logs()).await;
        membership.leave_cluster().await;
    }

    pub(crate) fn is_shutting_down(&self) -> bool {
        self.is_shutting_down.load(Ordering::Relaxed)
    }

    /// The last nodes of a cluster that stops have no relays left to recover their logs.
    async fn close_remaining_logs(self: &Arc<Self>) {
        let logs = std::mem::take(&mut *self.unclosed_logs.lock());
        let closures = logs.iter().map(async |log| {
            if let Some(log) = log.close_if_archived().await {
                fail_over(self.clone(), Arc::new(log)).await;
            }
        });
        join_all(closures).await;
    }

    async fn hand_off_roles(self: &Arc<Self>) {
        let membership = &self.membership;
        if let Some(owned) = self.get_owned_log() {
            hand_off_partitions(self, &owned).await;
            match owned.log.close().await {
                Ok(log) => {
                    self.forget_closed_log(log.log_id);
                    fail_over(self.clone(), Arc::new(log)).await;
                }
                Err(error) => tracing::warn!(%error, "cannot close this node's log"),
            }
        }
        let is_unused =
            |directory: &Directory| (directory.count_relayed_logs(membership.node_id()) == 0).then_some(());
        let _ =
            tokio::time::timeout(RELAY_REPLACEMENT_TIMEOUT, membership.wait_for_directory(is_unused)).await;
    }
}
