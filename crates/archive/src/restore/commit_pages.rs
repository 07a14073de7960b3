//! Reads the pages of one commit on demand, for as long as the archive retains that commit.

use std::sync::Arc;

use bytes::Bytes;
use futures::TryFutureExt;
use futures::future::BoxFuture;
use pindb_protocol::{EntityKey, PageSource, PartitionId, RestoreError, Sequence};
use tokio::sync::Mutex;

use super::history::{BaseSelection, RestoreTarget, select_fallback_result};
use super::page_source::ArchivedPages;
use super::stale_reads::{ReadAttempts, retry_stale_read};
use crate::Archive;
use crate::error::Result;

pub(super) struct CommitLocation {
    pub pages: ArchivedPages,
    pub selection: BaseSelection,
}

/// A compaction can replace the layers that the commit was first located in with one that holds later commits. The
/// commit is then located again, from an earlier restore point and the segments after it.
#[derive(Clone)]
pub(super) struct CommitPages {
    archive: Archive,
    partition: PartitionId,
    key: EntityKey,
    sequence: Sequence,
    /// See [`RestoreTarget::skips_damage`].
    skips_damage: bool,
    location: Arc<Mutex<Arc<CommitLocation>>>,
}

impl CommitPages {
    pub fn new(
        archive: Archive,
        partition: PartitionId,
        key: EntityKey,
        sequence: Sequence,
        skips_damage: bool,
        location: CommitLocation,
    ) -> Self {
        Self {
            archive,
            partition,
            key,
            sequence,
            skips_damage,
            location: Arc::new(Mutex::new(Arc::new(location))),
        }
    }

    /// Replaces `stale_location`, unless a concurrent read has done so.
    async fn update_location(
        &self,
        stale_location: &Arc<CommitLocation>,
        selection: BaseSelection,
    ) -> Result<()> {
        let mut location = self.location.lock().await;
        if Arc::ptr_eq(&location, stale_location) {
            let target = RestoreTarget::Sequence(self.sequence);
            let locate_commit = |_| self.archive.locate_commit(self.partition, &self.key, target, selection);
            *location =
                Arc::new(CommitLocation { pages: retry_stale_read(locate_commit).await?.1, selection });
        }
        Ok(())
    }

    async fn read_chunk(self, page_index: u32) -> Result<Vec<(u32, Bytes)>> {
        let mut attempts = ReadAttempts::default();
        loop {
            let location = self.location.lock().await.clone();
            match attempts.record_result(location.pages.read_pages(page_index).err_into().await) {
                Some(Err(error))
                    if error.is_damage()
                        && self.skips_damage
                        && location.selection == BaseSelection::Newest =>
                {
                    let update = Box::pin(self.update_location(&location, BaseSelection::Oldest));
                    select_fallback_result(error, update.await)?;
                    attempts = ReadAttempts::default();
                }
                Some(result) => return result,
                None => Box::pin(self.update_location(&location, location.selection)).await?,
            }
        }
    }
}

impl PageSource for CommitPages {
    fn read_pages(&self, page_index: u32) -> BoxFuture<'static, Result<Vec<(u32, Bytes)>, RestoreError>> {
        Box::pin(
            self.archive
                .spawn_operation(self.archive.limit_restore_time(self.clone().read_chunk(page_index)))
                .err_into(),
        )
    }
}
