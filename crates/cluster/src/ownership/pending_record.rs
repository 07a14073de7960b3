//! Serves the reads of a moved partition whose claim is stored, while its epoch record cannot be raised.
//!
//! Commits are refused until then, because without the record a rollback of the manifest would lose them unnoticed.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use pindb_protocol::partition_manifest::PartitionManifest;
use pindb_protocol::{AppendRefusal, CommitLog, ConfirmCallback, EntityKey, LogId, LogRecord};
use pindb_replication::HostLog;

use super::owned_log::OwnedLog;
use super::stalled_claim::monitor_claim;
use crate::Cluster;
use crate::retry::retry_until_success;

/// Calls wait this long for the record, so that a slow object store fails no write.
pub(super) const RECORD_TIMEOUT: Duration = Duration::from_secs(5);
const COMMIT_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Raises the epoch record to `manifest` in the background. Returns the log for the partition's commits.
pub(super) fn start_record_raise(
    cluster: &Arc<Cluster>,
    owned: &Arc<OwnedLog>,
    manifest: PartitionManifest,
) -> Arc<dyn CommitLog> {
    let log = Arc::new(PendingRecordLog { log: owned.log.clone(), is_recorded: AtomicBool::new(false) });
    let (cluster, task_owned, task_log) = (cluster.clone(), owned.clone(), log.clone());
    owned.tasks.spawn(async move {
        let raise = retry_until_success(&cluster.membership, "raise an epoch record", || async {
            match cluster.archive.raise_epoch_record(&manifest).await {
                Err(error) if !error.is_damage() => Err(error),
                result => Ok(result),
            }
        });
        match monitor_claim(&task_owned, raise).await {
            Ok(()) => task_log.is_recorded.store(true, Ordering::Relaxed),
            Err(error) => {
                tracing::error!(partition = %manifest.partition, %error, "a served partition is damaged; ending the log");
                task_owned.log.end();
            }
        }
    });
    log
}

struct PendingRecordLog {
    log: Arc<HostLog>,
    is_recorded: AtomicBool,
}

impl CommitLog for PendingRecordLog {
    fn log_id(&self) -> LogId {
        self.log.log_id()
    }

    fn try_append(
        &self,
        record: LogRecord,
        queue_time: Duration,
        on_confirmed: ConfirmCallback,
    ) -> Result<Duration, AppendRefusal> {
        match self.is_recorded.load(Ordering::Relaxed) {
            true => self.log.try_append(record, queue_time, on_confirmed),
            false => Err(AppendRefusal::Backlog { retry_after: COMMIT_RETRY_DELAY }),
        }
    }

    fn get_unconfirmed_bytes(&self, key: &EntityKey) -> u64 {
        self.log.get_unconfirmed_bytes(key)
    }

    fn has_lease(&self, sender_time_ms: Option<u64>) -> bool {
        self.log.has_lease(sender_time_ms)
    }

    fn has_recent_quorum(&self) -> bool {
        self.log.has_recent_quorum()
    }

    fn confirm_quorum(&self, on_confirmed: ConfirmCallback) {
        self.log.confirm_quorum(on_confirmed);
    }
}
