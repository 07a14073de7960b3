//! The writer's close of a log that has lost its relays.

use pindb_protocol::{CommitLog, LogChange, LogManifest};

use crate::HostLog;
use crate::archive_requests::change_manifest;

impl HostLog {
    /// Ends the log, and closes it after its last confirmed batch if that is archived. Only the writer confirms batches, so
    /// this needs no relay. Any later ones have an unknown outcome (R3), and its leases end with the log (R9).
    pub async fn close_if_archived(&self) -> Option<LogManifest> {
        self.end();
        self.wait_until_ended().await;
        let end_index = self.get_committed_index();
        if self.get_archived_index() < end_index {
            return None;
        }
        let generation = self.watch_ensemble().borrow().generation;
        let closure = LogChange::Close { generation, segments: Vec::new(), end_index };
        change_manifest(&self.archive, self.log_id(), &closure).await.ok()
    }
}
