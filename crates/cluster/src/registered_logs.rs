//! The logs that the bucket records. The directory lacks those of earlier processes, and of nodes that this one has not
//! heard from.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use pindb_archive::ArchiveError;
use pindb_protocol::{LogId, NodeId};

use crate::failover::close_if_silent;
use crate::membership::registration::{Registration, format_registration_path, list_registered_nodes};
use crate::{AdministrationError, Cluster};

const MAX_CONCURRENT_READS: usize = 64;

pub(crate) struct RegisteredLogs {
    /// The logs that may be open, with their writers.
    pub logs: Vec<(LogId, NodeId)>,
    /// The damage of a stopped node's registration, whose logs may be missing from `logs`.
    pub unknown_log_error: Option<ArchiveError>,
}

impl Cluster {
    pub(crate) async fn read_registered_logs(
        &self,
        node_ids: Vec<NodeId>,
    ) -> Result<RegisteredLogs, ArchiveError> {
        let reads = stream::iter(node_ids).map(|node_id| async move {
            (self.archive.read_manifest::<Registration>(&format_registration_path(&node_id)).await, node_id)
        });
        let (mut logs, mut unknown_log_error) = (Vec::new(), None);
        for (registration, node_id) in reads.buffered(MAX_CONCURRENT_READS).collect::<Vec<_>>().await {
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
        Ok(RegisteredLogs { logs, unknown_log_error })
    }

    /// Counts the open logs whose manifests have `relay_id` as a member. It starts to recover those without a running
    /// writer, since nothing else closes such a log if it has no partition.
    pub async fn read_relayed_log_count(
        self: &Arc<Self>,
        relay_id: &NodeId,
    ) -> Result<usize, AdministrationError> {
        let node_ids = list_registered_nodes(&self.archive).await?;
        if !node_ids.contains(relay_id) {
            return Err(AdministrationError::UnknownNode(relay_id.clone()));
        }
        let RegisteredLogs { logs, unknown_log_error } = self.read_registered_logs(node_ids).await?;
        if let Some(error) = unknown_log_error {
            return Err(error.into());
        }
        let checks =
            stream::iter(logs).map(|(log_id, writer)| self.check_relayed_log(log_id, writer, relay_id));
        let results: Vec<bool> = checks.buffer_unordered(MAX_CONCURRENT_READS).try_collect().await?;
        Ok(results.into_iter().filter(|&is_relayed| is_relayed).count())
    }

    async fn check_relayed_log(
        self: &Arc<Self>,
        log_id: LogId,
        writer: NodeId,
        relay_id: &NodeId,
    ) -> Result<bool, ArchiveError> {
        let manifest = self.archive.read_log_manifest(log_id).await?;
        let is_relayed =
            manifest.is_some_and(|log| !log.is_closed() && log.ensemble.find_node(relay_id).is_some());
        let has_running_writer = (self.membership.read_directory().get_node(&writer))
            .is_some_and(|entry| entry.get_state().is_running());
        if is_relayed && !has_running_writer {
            drop(close_if_silent(self, log_id));
        }
        Ok(is_relayed)
    }
}
