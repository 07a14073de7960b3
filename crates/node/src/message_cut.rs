//! Makes a backup a consistent cut for messages between entities. See journal/message-cut.md.
//!
//! Every host pauses its deliveries, and then archives its log. The manifests are copied before the pause ends. The copy is a
//! cut if each log range, also in the source afterwards, had ended before all that, or belongs to a host whose pause has had no gap.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::FutureExt;
use futures::future::select_ok;
use pindb_api::DeliveryPauseClient;
use pindb_archive::{Archive, ArchiveError, VerificationReport};
use pindb_executor::TaskScope;
use pindb_protocol::partition_manifest::{LogRange, Ownership, PartitionManifest};
use pindb_protocol::{BatchIndex, Epoch, LogId, NodeId, PartitionId};

use crate::NodeConfig;
use crate::archive_wait::{Coordinators, connect_to_coordinators};
use crate::identity::{BucketIdentity, IDENTITY_PATH, read_identity};

const CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);

/// What is known about the hosts during one copy of the manifests.
#[derive(Default)]
pub(crate) struct MessageCut {
    /// The log ranges that were archived to their end before the pause.
    ended_ranges: HashSet<(PartitionId, Epoch)>,
    /// The logs of the hosts whose pause has had no gap, each with a batch that precedes the end of that pause.
    paused_logs: BTreeMap<LogId, BatchIndex>,
    /// Whether no other host had claimed a partition by the end of the copy. The copy may lack such a claim, and yet have
    /// a receiver's checkpoint with the runs of that host's deliveries.
    has_paused_all_owners: bool,
}

/// A pause whose hosts have all archived their logs since.
struct Pause {
    client: Arc<DeliveryPauseClient>,
    log_ids: BTreeMap<NodeId, LogId>,
}

fn list_ranges(manifest: &PartitionManifest) -> Vec<LogRange> {
    match &manifest.ownership {
        Ownership::Split { children } => children.iter().flat_map(list_ranges).collect(),
        _ => manifest.log_ranges.clone(),
    }
}

/// The ranges of the leaves. A tombstone stands in for the children that have no manifest of their own.
async fn read_ranges(archive: &Archive) -> Result<Vec<LogRange>, ArchiveError> {
    Ok(archive.list_partition_manifests().await?.iter().flat_map(list_ranges).collect())
}

async fn list_ended_ranges(archive: &Archive) -> Result<HashSet<(PartitionId, Epoch)>, ArchiveError> {
    let (ranges, mut closed_ids) = (read_ranges(archive).await?, BTreeSet::new());
    let open_ranges = ranges.iter().filter(|range| range.last_batch.is_none());
    for log_id in BTreeSet::from_iter(open_ranges.map(|range| range.log_id)) {
        if archive.read_log_manifest(log_id).await?.is_some_and(|log| log.is_closed()) {
            closed_ids.insert(log_id);
        }
    }
    let ranges =
        ranges.iter().filter(|range| range.last_batch.is_some() || closed_ids.contains(&range.log_id));
    Ok(ranges.map(|range| (range.partition, range.epoch)).collect())
}

impl Pause {
    /// The pause is renewed until `tasks` is cancelled.
    async fn begin(archive: &Archive, config: &NodeConfig, tasks: &TaskScope) -> anyhow::Result<Self> {
        let Coordinators { network, node_ids } =
            connect_to_coordinators(archive, config, tasks).await?.context("there is no coordinator")?;
        ensure!(!node_ids.is_empty(), "there is no coordinator");
        let request_acceptance = async |node_id: NodeId| match network.request_acceptance(&node_id).await {
            Some(Ok(())) => Ok(node_id),
            _ => Err(anyhow::anyhow!("no coordinator accepts a connection")),
        };
        let requests =
            select_ok(node_ids.into_iter().map(|node_id| request_acceptance(node_id).boxed_local()));
        let node_id = tokio::time::timeout(CONNECTION_TIMEOUT, requests).await??.0;
        let client =
            Arc::new(DeliveryPauseClient { network: network.clone(), node_id, pause_id: rand::random() });
        let renewing_client = client.clone();
        tasks.spawn(async move {
            loop {
                tokio::time::sleep(RENEWAL_INTERVAL).await;
                _ = renewing_client.renew_pause().await;
            }
        });
        // A host's upload must follow the pause of all hosts, since it must hold the runs of all their receipts.
        let logs = async { client.upload_logs(client.begin_pause().await?).await }.await;
        if logs.is_err() {
            _ = client.end_pause().await;
        }
        let log_ids = logs?.into_iter().map(|(node_id, (log_id, _))| (node_id, log_id)).collect();
        Ok(Self { client, log_ids })
    }

    /// Returns [`MessageCut::paused_logs`].
    async fn end(self) -> BTreeMap<LogId, BatchIndex> {
        let logs = self.client.upload_logs(self.log_ids.keys().cloned().collect()).await.unwrap_or_default();
        let paused_ids = self.client.end_pause().await.unwrap_or_default();
        let is_paused = |(node_id, (log_id, _)): &(NodeId, (LogId, BatchIndex))| {
            paused_ids.contains(node_id) && self.log_ids.get(node_id) == Some(log_id)
        };
        logs.into_iter().filter(is_paused).map(|(_, log)| log).collect()
    }
}

impl MessageCut {
    /// Runs [`Archive::copy_objects`] with a pause. If the pause fails, the copy goes on, and is no cut.
    pub async fn copy_objects(
        source: &Archive,
        config: &NodeConfig,
        target: &Archive,
        report_progress: impl Fn(u64),
    ) -> Result<Self, ArchiveError> {
        let (tasks, cut, pause) = (TaskScope::new(), RefCell::new(Self::default()), RefCell::new(None));
        let begin_pause = async {
            let ended_ranges = list_ended_ranges(source).await.unwrap_or_default();
            cut.borrow_mut().ended_ranges = ended_ranges;
            // A cluster that has stopped needs no pause.
            pause.replace(Pause::begin(source, config, &tasks).await.ok());
        };
        let end_pause = async || {
            if let Some(pause) = pause.take() {
                let paused_logs = pause.end().await;
                cut.borrow_mut().paused_logs = paused_logs;
            }
            tasks.cancel();
        };
        let check_owners = async {
            end_pause().await;
            let mut finished_cut = cut.take();
            finished_cut.check_owners(source).await;
            cut.replace(finished_cut);
        };
        let result = source
            .copy_objects_with_hooks(target, IDENTITY_PATH, report_progress, begin_pause, check_owners)
            .await;
        // An error skips the hook.
        end_pause().await;
        result.map(|()| cut.into_inner())
    }

    /// Follows the copy of the manifests and the end of the pause.
    async fn check_owners(&mut self, source: &Archive) {
        let is_paused = |range: &LogRange| {
            self.ended_ranges.contains(&(range.partition, range.epoch))
                || self.paused_logs.contains_key(&range.log_id)
        };
        self.has_paused_all_owners =
            read_ranges(source).await.is_ok_and(|ranges| ranges.iter().all(is_paused));
    }

    /// Whether no delivery crosses the reconciled `copy`.
    pub async fn is_consistent(&self, copy: &Archive) -> Result<bool, ArchiveError> {
        let mut ranges = read_ranges(copy).await?;
        ranges.retain(|range| !self.ended_ranges.contains(&(range.partition, range.epoch)));
        for log_id in BTreeSet::from_iter(ranges.iter().map(|range| range.log_id)) {
            let (Some(last_index), Some(log)) =
                (self.paused_logs.get(&log_id), copy.read_log_manifest(log_id).await?)
            else {
                return Ok(false);
            };
            // The reconciliation can extend a log with a segment that was merged after the pause.
            if log.archived_index > *last_index {
                return Ok(false);
            }
        }
        Ok(self.has_paused_all_owners)
    }
}

/// Describes the risk of a fork of the copy with `identity`, unless that is a cut or its `report` shows no delivery.
pub(crate) fn describe_crossing_deliveries(
    identity: &BucketIdentity,
    report: &VerificationReport,
) -> Option<String> {
    let classes = Vec::from_iter(report.list_delivering_classes());
    (!identity.is_message_cut && !classes.is_empty()).then(|| {
        format!(
            "entities of the classes [{}] may have delivered messages while the copy was made, which a fork can lose or repeat",
            classes.join(", ")
        )
    })
}

/// Like [`describe_crossing_deliveries`]. Without the `report` of a verification, only a cut is known to be safe.
pub async fn find_message_risk(
    copy: &Archive,
    report: Option<&VerificationReport>,
) -> anyhow::Result<Option<String>> {
    let identity = read_identity(copy).await?.context("the copy's identity was deleted")?;
    Ok(match report {
        Some(report) => describe_crossing_deliveries(&identity, report),
        None => (!identity.is_message_cut).then(|| {
            "messages may have been delivered while the copy was made, which a fork can lose or repeat, and --no-verify \
             skips the search for them"
                .into()
        }),
    })
}

#[cfg(test)]
mod tests {
    use pindb_executor::SeededEnvironment;
    use pindb_protocol::PlacementGroup;

    use super::*;

    fn create_archive() -> Archive {
        let (store, environment) = (object_store::memory::InMemory::new(), SeededEnvironment::new(0));
        Archive::new(Arc::new(store), Default::default(), Arc::new(environment), TaskScope::new())
    }

    #[tokio::test]
    async fn a_claim_that_the_copy_lacks_prevents_a_cut_unless_its_host_was_paused() {
        let (source, copy, log_id) = (create_archive(), create_archive(), LogId(7));
        let partition = PartitionId { group: PlacementGroup::DEFAULT, first_hash: 0, last_hash: u64::MAX };
        let (epoch, first_batch) = (Epoch(1), BatchIndex(1));
        let manifest = PartitionManifest {
            epoch,
            ownership: Ownership::Owned { node_id: "new".into(), log_id },
            log_ranges: vec![LogRange { partition, epoch, log_id, first_batch, last_batch: None }],
            ..PartitionManifest::new(partition)
        };
        source.create_partition_manifest(manifest).await.unwrap();
        for is_paused in [false, true] {
            let mut cut = MessageCut::default();
            cut.paused_logs.extend(is_paused.then_some((log_id, first_batch)));
            cut.check_owners(&source).await;
            assert_eq!(cut.is_consistent(&copy).await.unwrap(), is_paused);
        }
    }
}
