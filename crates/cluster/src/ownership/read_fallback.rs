//! Lets the former owner of a closed partition answer read-only requests while the move is stalled (R6).
//!
//! The final state of its epoch is current until a later epoch is served. So a read waits for a round that starts after
//! it ran, and shows that no host had served one by then:
//!
//! - This host has not begun to record a release, and its log has a quorum. Only a host that was sent the release can
//!   then have claimed the partition (R9).
//! - That host, if there is one, has neither served the partition nor passed it on, and its log has a quorum too.
//! - After a split, no host has begun to claim a child. Each claim first ends these reads, unless this log is closed.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pindb_archive::ArchiveError;
use pindb_protocol::partition_manifest::PartitionManifest;
use pindb_protocol::{
    AppendRefusal, CommitLog, ConfirmCallback, EntityKey, Epoch, LogEnded, LogId, LogRecord, NodeId,
    PartitionId, RetainedPartition,
};
use tokio::sync::{mpsc, watch};
use tokio_util::task::AbortOnDropHandle;

use super::owned_log::{OwnedLog, ServedPartition};
use crate::Cluster;
use crate::failover::close_if_silent;
use crate::messages::{ConfirmUnserved, EndSplitReads, send_request};

/// Requests wait for a move that ends within this time of the close.
const START_DELAY: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// The time for the successor's quorum round, in addition to its reply timeout.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(1);

/// No round starts after it is dropped, which must precede any put that lets other hosts claim the partition.
pub(super) struct ReadFallback {
    successor: watch::Sender<Option<(NodeId, LogId)>>,
    _task: AbortOnDropHandle<Option<()>>,
}

impl ReadFallback {
    pub fn start(
        cluster: &Arc<Cluster>,
        owned: &Arc<OwnedLog>,
        &ServedPartition { partition, epoch, .. }: &ServedPartition,
        retained: Box<dyn RetainedPartition>,
    ) -> Self {
        let (successor, receiver) = watch::channel(None);
        let rounds =
            Rounds { cluster: cluster.clone(), owned: owned.clone(), partition, epoch, successor: receiver };
        Self { successor, _task: AbortOnDropHandle::new(owned.tasks.spawn(rounds.serve_reads(retained))) }
    }

    /// Precedes the message that gives `successor` the release. While the log that it has now stays open, no copy of
    /// that message can have reached another log. Returns `None` if it has no open log.
    pub fn with_successor(self, cluster: &Cluster, successor: &NodeId) -> Option<Self> {
        let log_id = cluster.membership.read_directory().get_node(successor)?.get_open_log()?;
        self.successor.send_replace(Some((successor.clone(), log_id)));
        Some(self)
    }
}

struct Rounds {
    cluster: Arc<Cluster>,
    owned: Arc<OwnedLog>,
    partition: PartitionId,
    epoch: Epoch,
    successor: watch::Receiver<Option<(NodeId, LogId)>>,
}

impl Rounds {
    async fn serve_reads(self, mut retained: Box<dyn RetainedPartition>) {
        tokio::time::sleep(START_DELAY).await;
        let ((sender, mut receiver), mut callbacks) = (mpsc::unbounded_channel(), Vec::new());
        retained.serve_reads(Arc::new(ReleasedLog { log_id: self.owned.log_id(), callbacks: sender })).await;
        while receiver.recv_many(&mut callbacks, usize::MAX).await > 0 {
            while !self.run_round().await {
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            callbacks.drain(..).for_each(|on_confirmed| on_confirmed(Ok(())));
        }
    }

    async fn run_round(&self) -> bool {
        if self.successor.has_changed().is_err() {
            return false;
        }
        let (successor, membership) = (self.successor.borrow().clone(), &self.cluster.membership);
        let ask_successor = async {
            let Some((node_id, log_id)) = successor else { return true };
            let request = ConfirmUnserved { log_id, partition: self.partition, released_epoch: self.epoch };
            let timeout = membership.get_reply_timeout(&node_id) + QUORUM_TIMEOUT;
            send_request(&membership.context, &node_id, request, timeout).await == Ok(true)
        };
        futures::join!(self.owned.confirm_quorum(), ask_successor) == (true, true)
    }
}

/// The successor's side of a round.
pub(crate) async fn confirm_unserved(cluster: &Cluster, request: ConfirmUnserved) -> bool {
    let Some(owned) = cluster.get_owned_log().filter(|owned| owned.log_id() == request.log_id) else {
        return false;
    };
    let is_unserved = owned.used_epochs.lock().get(&request.partition) <= Some(&request.released_epoch);
    is_unserved && owned.confirm_quorum().await
}

/// The fallbacks of the partitions whose splits this host may have recorded.
#[derive(Default)]
pub(crate) struct SplitFallbacks(Mutex<Vec<(PartitionId, ReadFallback)>>);

impl SplitFallbacks {
    pub(super) fn insert_fallback(&self, parent: PartitionId, fallback: ReadFallback) {
        let mut fallbacks = self.0.lock();
        fallbacks.retain(|(_, fallback)| !fallback.successor.is_closed());
        fallbacks.push((parent, fallback));
    }

    pub fn end_reads(&self, partition: PartitionId) {
        self.0.lock().retain(|(parent, _)| !parent.overlaps(&partition));
    }
}

/// Precedes the claim of the released `manifest`. Returns `false` if that is the first manifest of a split's child, and
/// another process may still answer reads of the parent.
pub(super) async fn end_remote_split_reads(
    cluster: &Arc<Cluster>,
    manifest: &PartitionManifest,
) -> Result<bool, ArchiveError> {
    let (membership, child) = (&cluster.membership, manifest.partition);
    let Some(range) = manifest.log_ranges.last().filter(|range| range.partition != child) else {
        return Ok(true);
    };
    let log = cluster.archive.read_log_manifest(range.log_id).await?;
    let Some(log) = log.filter(|log| !log.is_closed() && log.writer != membership.context.instance) else {
        return Ok(true);
    };
    let node_id = &log.writer.node_id;
    let timeout = membership.get_reply_timeout(node_id);
    Ok(send_request(&membership.context, node_id, EndSplitReads { child }, timeout).await
        == Ok(log.writer.boot_id)
        || close_if_silent(cluster, range.log_id).await.is_some())
}

struct ReleasedLog {
    log_id: LogId,
    callbacks: mpsc::UnboundedSender<ConfirmCallback>,
}

impl CommitLog for ReleasedLog {
    fn log_id(&self) -> LogId {
        self.log_id
    }

    fn try_append(&self, _: LogRecord, _: Duration, _: ConfirmCallback) -> Result<Duration, AppendRefusal> {
        Err(LogEnded.into())
    }

    fn try_reserve(&self, _: &EntityKey, _: u64) -> bool {
        false
    }

    fn append_reserved(
        &self,
        _: LogRecord,
        _: u64,
        _: Duration,
        _: ConfirmCallback,
    ) -> Result<Duration, LogEnded> {
        Err(LogEnded)
    }

    fn check_admission(&self, _: &EntityKey) -> Result<(), AppendRefusal> {
        Err(LogEnded.into())
    }

    fn get_unconfirmed_bytes(&self, _: &EntityKey) -> u64 {
        0
    }

    fn has_lease(&self, _: Option<u64>) -> bool {
        false
    }

    /// The rounds end together with the `RetainedPartition`, which then fails the outputs that wait for them.
    fn confirm_quorum(&self, on_confirmed: ConfirmCallback) {
        _ = self.callbacks.send(on_confirmed);
    }
}
