//! The immutable state of an entity after one commit, on its owner or on a replica.

use std::sync::Arc;

use arc_swap::ArcSwapOption;
use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use pindb_protocol::page_delta::Page;
use pindb_protocol::{EntityMetadata, PageSource, RestoreError};
use pindb_storage::PageVersion;

use super::commit_feed::CommitId;
use super::page_set::PageSet;
use super::readers::Readers;
use super::replica_pages::ReplicaPages;
use crate::Request;
use crate::host::Host;
use crate::partition::Partition;
use crate::responder::CallResult;

const MAX_MERGED_DELTAS: usize = 4;

pub(super) enum SnapshotPages {
    Owned(Arc<PageVersion>, Arc<Partition>),
    Replicated(ReplicaPages),
}

impl SnapshotPages {
    /// Fails for a page that a replica lacks, and once the owner has invalidated its version.
    pub fn read_page(&self, page_index: u32) -> Result<Page, RestoreError> {
        match self {
            Self::Replicated(pages) => (pages.get_page(page_index))
                .map(|page| page.read_content(|content| *content))
                .ok_or_else(|| RestoreError::Invalid(format!("the replica lacks page {page_index}"))),
            Self::Owned(version, partition) => {
                let page = version
                    .read_page(page_index)
                    .map_err(|error| RestoreError::Invalid(error.to_string()))?;
                // A page fault may have read what the next owner has archived.
                (!partition.is_closed())
                    .then_some(page)
                    .ok_or_else(|| RestoreError::Invalid("the snapshot's partition is closed".into()))
            }
        }
    }
}

struct SnapshotSource {
    pages: Arc<SnapshotPages>,
    read_pages: Option<Mutex<PageSet>>,
}

impl PageSource for SnapshotSource {
    fn read_pages(&self, page_index: u32) -> BoxFuture<'static, Result<Vec<(u32, Bytes)>, RestoreError>> {
        self.read_pages.iter().for_each(|pages| pages.lock().insert_page(page_index));
        let page = self.pages.read_page(page_index);
        Box::pin(std::future::ready(page.map(|page| vec![(page_index, Bytes::copy_from_slice(&page))])))
    }

    fn is_local(&self) -> bool {
        !matches!(&*self.pages, SnapshotPages::Owned(version, _) if version.has_remote_pages())
    }

    fn is_cache(&self) -> bool {
        true
    }
}

pub(super) struct Snapshot {
    pub metadata: EntityMetadata,
    pub pages: Arc<SnapshotPages>,
    readers: ArcSwapOption<Readers>,
    /// The results of [`Self::merge_deltas_once`], with their arguments.
    merged_deltas: Mutex<Vec<(CommitId, PageSet, Bytes)>>,
}

impl Snapshot {
    pub fn new(metadata: EntityMetadata, pages: SnapshotPages) -> Arc<Self> {
        Arc::new(Self {
            metadata,
            pages: Arc::new(pages),
            readers: ArcSwapOption::empty(),
            merged_deltas: Mutex::default(),
        })
    }

    pub fn is_valid(&self) -> bool {
        self.metadata.page_count == 0
            || !matches!(&*self.pages, SnapshotPages::Owned(version, _) if !version.is_valid())
    }

    pub async fn run_read(&self, host: &Arc<Host>, request: &Request) -> CallResult {
        // If two threads create readers at once, one set serves only its own read.
        let readers = self.readers.load_full().unwrap_or_else(|| {
            let source = Arc::new(SnapshotSource { pages: self.pages.clone(), read_pages: None });
            let readers = Arc::new(Readers::new(host, self.metadata, source));
            self.readers.store(Some(readers.clone()));
            readers
        });
        readers.run_read(request).await
    }

    /// Also returns the pages that the read needs. It gets a new reader, which has no page or field cached.
    pub async fn trace_read(&self, host: &Arc<Host>, request: &Request) -> (CallResult, PageSet) {
        let source =
            Arc::new(SnapshotSource { pages: self.pages.clone(), read_pages: Some(Mutex::default()) });
        let result = Readers::new(host, self.metadata, source.clone()).run_read(request).await;
        (result, source.read_pages.as_ref().map(|pages| pages.lock().clone()).unwrap_or_default())
    }

    /// Returns the deltas of `pages` since `base_id`. The replicas of a hot entity mostly have the same pages and one of a
    /// few bases, so they share the result of `merge_deltas`.
    pub fn merge_deltas_once(
        &self,
        base_id: CommitId,
        pages: &PageSet,
        merge_deltas: impl FnOnce() -> Option<Bytes>,
    ) -> Option<Bytes> {
        let mut results = self.merged_deltas.lock();
        if let Some((.., deltas)) = results.iter().find(|result| (result.0, &result.1) == (base_id, pages)) {
            return Some(deltas.clone());
        }
        let deltas = merge_deltas()?;
        if results.len() < MAX_MERGED_DELTAS {
            results.push((base_id, pages.clone(), deltas.clone()));
        }
        Some(deltas)
    }

    /// Frees the readers once their running reads have ended. The next read creates new ones.
    pub fn release_readers(&self) {
        if self.readers.load().is_some() {
            self.readers.store(None);
        }
    }
}

impl Drop for Snapshot {
    fn drop(&mut self) {
        // Closed readers can keep `pages` for a while, during which commits must not copy pages for them.
        if let SnapshotPages::Owned(version, _) = &*self.pages {
            version.invalidate();
        }
    }
}
