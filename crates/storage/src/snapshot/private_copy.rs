//! A database in another `Storage` that starts as a snapshot, and fetches its pages from that when they are read.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use pindb_protocol::page_delta::Page;
use pindb_protocol::{CommitFlags, PageSource, RestoreError};

use super::{Snapshot, convert_to_restore_error};
use crate::cache::PageTable;
use crate::error::Result;
use crate::{Database, Storage};

/// Unlike a snapshot's own reads, these do not make the cache keep a page in memory.
struct SnapshotPages(Snapshot);

impl SnapshotPages {
    fn read_page(&self, file_page_index: u32) -> Result<Bytes> {
        let Snapshot { database, preserved, .. } = &self.0;
        let page_index = self.0.get_file_start() + file_page_index;
        let copy_page = |page: &Page, _| Bytes::copy_from_slice(page);
        let current = match database.get_page_table().peek_page(page_index, copy_page) {
            Ok(Some(page)) => Ok(page),
            _ => database.read_page(page_index, copy_page),
        };
        let page = preserved.pages.read_page(page_index, copy_page)?.map_or(current, Ok);
        self.0.check_failure().and(page)
    }
}

impl PageSource for SnapshotPages {
    fn read_pages(
        &self,
        page_index: u32,
    ) -> BoxFuture<'static, std::result::Result<Vec<(u32, Bytes)>, RestoreError>> {
        let result = self.read_page(page_index).map(|page| vec![(page_index, page)]);
        Box::pin(std::future::ready(result.map_err(convert_to_restore_error)))
    }

    fn is_local(&self) -> bool {
        true
    }
}

impl Storage {
    /// The copy's transactions can write, but must not commit, since its rolling checksum is unknown.
    pub fn copy_snapshot(&self, snapshot: Snapshot) -> Database {
        let (page_count, source) = (snapshot.page_count, Arc::new(SnapshotPages(snapshot)));
        Database::new(PageTable::new(&self.0.cache), Some(source), page_count, 0, CommitFlags::empty())
    }
}

impl Database {
    /// Returns `None` if that could wait for a session or for the archive. No session may be opened meanwhile.
    pub fn try_create_snapshot(&self) -> Option<Result<Snapshot>> {
        let has_all_pages = self.get_source().is_none();
        let state = self.lock_state();
        let is_ready = !state.has_session && (has_all_pages || state.layout.is_some());
        drop(state);
        (is_ready && !self.is_damaged()).then(|| Snapshot::create(self))
    }
}
