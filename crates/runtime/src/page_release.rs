//! Frees the archived pages of a database that cannot be dropped, because it is in use or has newer commits.

use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use pindb_protocol::{
    EntityKey, PAGE_BYTES, PageSource, PartitionSource, RestoreError, RestoredPages, Sequence,
};
use pindb_storage::Database;
use tokio_util::task::AbortOnDropHandle;

use crate::partition::Partition;
use crate::slot::Slot;
use crate::store::StoredEntity;

/// The archive may restore a smaller database whole for one page, so its pages are freed only after a refused write.
const MIN_CACHED_BYTES: u64 = 8 << 20;
const ARCHIVE_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_ARCHIVE_POLL_INTERVAL: Duration = Duration::from_secs(1);
const FAILURE_BACKOFF: Duration = Duration::from_secs(1);

pub(crate) type PageRelease = Box<AbortOnDropHandle<Option<()>>>;

impl StoredEntity {
    pub fn start_page_release(&mut self, slot: &Slot) {
        start_page_release(slot, &slot.key, &self.database, self.metadata.sequence, &mut self.page_release);
    }
}

/// While the cache is nearly full, starts `task` to free the pages that have been written up to `sequence`, once they are
/// archived. `key` is that of the entity or of its key store.
pub(crate) fn start_page_release(
    slot: &Slot,
    key: &EntityKey,
    database: &Database,
    sequence: Sequence,
    task: &mut Option<PageRelease>,
) {
    let storage = &slot.get_host().storage;
    if storage.get_excess_bytes() == 0
        || task.as_ref().is_some_and(|task| !task.is_finished())
        || database.get_cached_bytes() <= if storage.has_shortage() { 0 } else { MIN_CACHED_BYTES }
    {
        return;
    }
    database.mark_written_pages();
    let release = release_pages(slot.partition.clone(), key.clone(), database.clone(), sequence);
    *task = Some(Box::new(AbortOnDropHandle::new(slot.partition.tasks.spawn(release))));
}

/// `sequence` is the commit whose pages are marked in `database`.
async fn release_pages(partition: Arc<Partition>, key: EntityKey, database: Database, sequence: Sequence) {
    let (source, mut poll_interval) = (&partition.owned.source, ARCHIVE_POLL_INTERVAL);
    loop {
        tokio::time::sleep(poll_interval).await;
        if source.get_metadata(&key).unwrap_or_default().sequence >= sequence {
            break;
        }
        // During an outage of the object store, every written entity may be waiting here.
        poll_interval = (poll_interval * 9 / 8).min(MAX_ARCHIVE_POLL_INTERVAL);
    }
    // Dropping idle databases may have freed enough.
    if partition.host.storage.get_excess_bytes() == 0 {
        return;
    }
    let pages = ReleasedPages { source: Arc::downgrade(source), key, sequence, page_source: Arc::default() };
    if database.get_cached_bytes() > MIN_CACHED_BYTES
        && let Err(error) = pages.restore_pages().await
    {
        tracing::warn!(entity = %pages.key, %error, "cannot free the cached pages that are archived");
        drop(database);
        return tokio::time::sleep(FAILURE_BACKOFF).await;
    }
    partition.tasks.run_blocking(move || database.release_marked_pages(Arc::new(pages))).await;
}

/// Reads pages by restoring their entity, until a restore yields a source of single pages.
#[derive(Clone)]
struct ReleasedPages {
    /// A snapshot can outlive the partition, and must not keep its archive's maintenance running.
    source: Weak<dyn PartitionSource>,
    key: EntityKey,
    /// The earliest commit that has every released page.
    sequence: Sequence,
    page_source: Arc<OnceLock<Arc<dyn PageSource>>>,
}

impl ReleasedPages {
    async fn restore_pages(&self) -> Result<RestoredPages, RestoreError> {
        let Some(restore) = self.source.upgrade().map(|source| source.restore_entity(&self.key)) else {
            return Err(RestoreError::Unavailable(format!("the partition of {} is closed", self.key)));
        };
        let restored = restore.await?;
        let (restored_sequence, sequence) = (restored.metadata.sequence, self.sequence);
        if restored_sequence < sequence {
            let message = format!("sequence {restored_sequence} was restored, but {sequence} is archived");
            return Err(RestoreError::Unavailable(message));
        }
        if let RestoredPages::OnDemand(page_source) = &restored.pages {
            self.page_source.get_or_init(|| page_source.clone());
        }
        Ok(restored.pages)
    }
}

impl PageSource for ReleasedPages {
    fn read_pages(&self, page_index: u32) -> BoxFuture<'static, Result<Vec<(u32, Bytes)>, RestoreError>> {
        if let Some(page_source) = self.page_source.get() {
            return page_source.read_pages(page_index);
        }
        let released_pages = self.clone();
        Box::pin(async move {
            let image = match released_pages.restore_pages().await? {
                RestoredPages::OnDemand(page_source) => return page_source.read_pages(page_index).await,
                RestoredPages::Complete(image) => image,
            };
            let mut pages =
                Vec::from_iter((0..).zip(image.chunks(PAGE_BYTES).map(|page| image.slice_ref(page))));
            // A full cache keeps only a prefix of the result, which must include `page_index`.
            let preceding_count = pages.len().min(page_index as usize);
            pages.rotate_left(preceding_count);
            Ok(pages)
        })
    }

    fn is_local(&self) -> bool {
        self.page_source.get().is_some_and(|page_source| page_source.is_local())
    }
}
