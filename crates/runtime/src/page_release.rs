//! Frees the archived pages of a large database that cannot be dropped, because it is in use or has newer commits.

use std::sync::Arc;
use std::time::Duration;

use pindb_protocol::{EntityKey, RestoredEntity, RestoredPages, Sequence};
use pindb_storage::Database;
use tokio_util::task::AbortOnDropHandle;

use crate::partition::Partition;
use crate::slot::Slot;
use crate::store::StoredEntity;

/// The archive serves only a database above this size page by page.
const MIN_CACHED_BYTES: u64 = 8 << 20;
const ARCHIVE_POLL_INTERVAL: Duration = Duration::from_millis(50);
const FAILURE_BACKOFF: Duration = Duration::from_secs(1);

impl StoredEntity {
    /// While the cache is nearly full, starts to free the pages that have been written so far, once they are archived.
    pub fn start_page_release(&mut self, slot: &Slot) {
        if slot.get_host().storage.get_excess_bytes() == 0
            || self.page_release.as_ref().is_some_and(|task| !task.is_finished())
            || self.database.get_cached_bytes() <= MIN_CACHED_BYTES
        {
            return;
        }
        self.database.mark_written_pages();
        let (partition, database) = (slot.partition.clone(), self.database.clone());
        let release = release_pages(partition, slot.key.clone(), database, self.metadata.sequence);
        self.page_release = Some(Box::new(AbortOnDropHandle::new(slot.partition.tasks.spawn(release))));
    }
}

/// `sequence` is the commit whose pages are marked in `database`.
async fn release_pages(partition: Arc<Partition>, key: EntityKey, database: Database, sequence: Sequence) {
    let source = &partition.owned.source;
    loop {
        tokio::time::sleep(ARCHIVE_POLL_INTERVAL).await;
        if source.get_metadata(&key).unwrap_or_default().sequence >= sequence {
            break;
        }
    }
    // Dropping idle databases may have freed enough.
    if partition.host.storage.get_excess_bytes() == 0 {
        return;
    }
    match source.restore_entity(&key).await {
        Ok(RestoredEntity { metadata, pages: RestoredPages::OnDemand(pages), .. })
            if metadata.sequence >= sequence =>
        {
            return partition.tasks.run_blocking(move || database.release_marked_pages(pages)).await;
        }
        Ok(_) => {}
        Err(error) => tracing::warn!(entity = %key, %error, "cannot free the cached pages that are archived"),
    }
    drop(database);
    tokio::time::sleep(FAILURE_BACKOFF).await;
}
