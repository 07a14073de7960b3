//! The published pages of a database at one moment, which any thread reads in any order while commits go on.
//!
//! Publishing first copies each page that it replaces into the versions that lack it. A reader reads a page from the
//! database and **then** looks for such a copy. If there is none, no commit had changed the page when it was read.
//!
//! Unlike a [`crate::Snapshot`], a version needs no session, and keeps small and grouped commits on their fast paths. In
//! return it is only a cache: a commit invalidates it instead of waiting for a page or for memory.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Weak};

use pindb_protocol::page_delta::Page;
use pindb_protocol::{EntityMetadata, Mutation};

use crate::Database;
use crate::cache::PageTable;
use crate::database::{DatabaseState, WeakDatabase};
use crate::error::StorageError::VersionInvalid;
use crate::error::{Result, StorageError};

pub struct PageVersion {
    database: WeakDatabase,
    page_count: u32,
    preserved_pages: Arc<PageTable>,
    is_valid: AtomicBool,
}

impl PageVersion {
    pub fn is_valid(&self) -> bool {
        self.is_valid.load(SeqCst) && self.database.is_alive()
    }

    /// Fails all later reads, and frees commits from copying pages.
    pub fn invalidate(&self) {
        self.is_valid.store(false, SeqCst);
        self.preserved_pages.truncate(0);
    }

    /// See [`Database::has_remote_pages`].
    pub fn has_remote_pages(&self) -> bool {
        self.database.upgrade().is_some_and(|database| database.has_remote_pages())
    }

    /// Blocks on a page fault.
    pub fn read_page(&self, page_index: u32) -> Result<Page> {
        if page_index >= self.page_count {
            return Err(StorageError::Corrupt(format!("page {page_index} is past the end of the database")));
        }
        let current = self.database.upgrade().ok_or(VersionInvalid)?.read_page(page_index, |page, _| *page);
        let preserved = self.preserved_pages.read_page(page_index, |page, _| *page);
        if !self.is_valid.load(SeqCst) {
            return Err(VersionInvalid);
        }
        preserved?.map_or(current, Ok)
    }

    fn preserve_pages(&self, table: &PageTable, page_indexes: &[u32]) {
        for &page_index in page_indexes.iter().filter(|page_index| **page_index < self.page_count) {
            if self.preserved_pages.contains_page(page_index) {
                continue;
            }
            match table.cache.has_memory_for_commit().then(|| table.copy_resident_page(page_index)).flatten()
            {
                Some((frame, checksum)) => {
                    self.preserved_pages.store_frames(std::iter::once((page_index, checksum, frame)));
                }
                None => return self.invalidate(),
            }
        }
    }
}

impl DatabaseState {
    /// Precedes a change of the published pages, and returns the versions for [`Database::preserve_pages`]. No version is
    /// created until the caller clears `is_publishing`.
    pub(crate) fn begin_publishing(&mut self) -> Vec<Arc<PageVersion>> {
        self.is_publishing = true;
        self.list_versions()
    }

    pub(crate) fn list_versions(&mut self) -> Vec<Arc<PageVersion>> {
        let mut versions = Vec::new();
        self.versions.retain(|version| {
            let version = Weak::upgrade(version).filter(|version| version.is_valid.load(SeqCst));
            version.map(|version| versions.push(version)).is_some()
        });
        versions
    }
}

impl Database {
    /// Returns the published pages if they are those of `metadata`. Any thread may call this at any time.
    pub fn create_version(&self, metadata: &EntityMetadata) -> Option<Arc<PageVersion>> {
        let version = Arc::new(PageVersion {
            database: self.downgrade(),
            page_count: metadata.page_count,
            preserved_pages: PageTable::new(self.get_cache()),
            is_valid: AtomicBool::new(true),
        });
        let mut state = self.lock_state();
        if state.is_publishing
            || (state.page_count, state.checksum) != (metadata.page_count, metadata.checksum)
        {
            return None;
        }
        state.versions.retain(|version| version.strong_count() > 0);
        state.versions.push(Arc::downgrade(&version));
        Some(version)
    }

    /// Precedes the change of the pages that `list_page_indexes` returns.
    pub(crate) fn preserve_pages(
        &self,
        versions: &[Arc<PageVersion>],
        list_page_indexes: impl FnOnce() -> Vec<u32>,
    ) {
        if !versions.is_empty() && !Mutation::L1SkipPreservedPages.is_active() {
            let page_indexes = list_page_indexes();
            versions.iter().for_each(|version| version.preserve_pages(self.get_page_table(), &page_indexes));
        }
    }
}
