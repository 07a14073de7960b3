//! A consistent copy of a database as an ordinary SQLite file, read while commits go on.
//!
//! Before a commit is appended to the log, it copies the pages that it replaces into each snapshot that has
//! not read them yet. A snapshot reads a page from the database and **then** looks for such a copy. If there is
//! none, no commit had changed the page when it was read.

mod private_copy;

use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::future::BoxFuture;
use pindb_protocol::page_delta::{Page, ZERO_PAGE};
use pindb_protocol::{PAGE_BYTES, PageSource, RestoreError};

use crate::Database;
use crate::cache::{Cache, Origin, PageTable, convert_to_bytes};
use crate::error::{Result, StorageError};

pub(crate) const CHUNK_PAGES: u32 = 256;

pub(crate) struct PreservedPages {
    pages: Arc<PageTable>,
    next_index: AtomicU32,
    end_index: u32,
    failure: OnceLock<StorageError>,
}

impl PreservedPages {
    /// A failure ends the snapshot, not the commit.
    pub fn preserve_page(&self, database: &Database, page_index: u32) {
        let is_unread = (self.next_index.load(Ordering::Acquire)..self.end_index).contains(&page_index);
        if is_unread && self.failure.get().is_none() && !self.pages.contains_page(page_index) {
            let page = database.read_page(page_index, |page, _| *page);
            if let Err(error) =
                page.and_then(|page| self.pages.write_pages(page_index, &[page], Origin::Local))
            {
                self.fail(error);
            }
        }
    }

    pub fn fail(&self, error: StorageError) {
        self.failure.get_or_init(|| error);
    }
}

pub struct Snapshot {
    pub(crate) database: Database,
    preserved: Arc<PreservedPages>,
    pub(crate) page_count: u32,
    /// The XOR of the checksums of the unread pages.
    remaining_checksum: u64,
    /// Whether the pages that were read are removed from `database`.
    is_consuming: bool,
}

fn check_remaining_checksum(remaining_checksum: u64) -> Result<()> {
    match remaining_checksum {
        0 => Ok(()),
        _ => Err(StorageError::Corrupt("the snapshot does not match the rolling checksum".into())),
    }
}

fn convert_to_restore_error(error: StorageError) -> RestoreError {
    match error {
        StorageError::Unavailable(message) => RestoreError::Unavailable(message),
        StorageError::Corrupt(message) => RestoreError::Corrupt(message),
        error => RestoreError::Unavailable(error.to_string()),
    }
}

/// Serves the pages of an unread snapshot by their index in the file.
impl PageSource for Snapshot {
    fn read_pages(
        &self,
        page_index: u32,
    ) -> BoxFuture<'static, std::result::Result<Vec<(u32, Bytes)>, RestoreError>> {
        let result = self.peek_page(page_index).map(|page| vec![(page_index, Bytes::copy_from_slice(&page))]);
        Box::pin(std::future::ready(result.map_err(convert_to_restore_error)))
    }

    fn is_local(&self) -> bool {
        true
    }
}

impl Snapshot {
    pub(crate) fn create(database: &Database) -> Result<Self> {
        let layout = database.load_layout()?;
        let preserved = Arc::new(PreservedPages {
            pages: PageTable::new(database.get_cache()),
            next_index: AtomicU32::new(layout.file_start),
            end_index: layout.get_file_end(),
            failure: OnceLock::new(),
        });
        let mut state = database.lock_state();
        state.snapshots.retain(|snapshot| snapshot.strong_count() > 0);
        state.snapshots.push(Arc::downgrade(&preserved));
        let remaining_checksum = state.checksum ^ layout.head_checksum ^ layout.tail_checksum;
        Ok(Self {
            database: database.clone(),
            preserved,
            page_count: layout.file_page_count,
            remaining_checksum,
            is_consuming: false,
        })
    }

    /// Frees each chunk's pages once they are read, which destroys the database. It must have no other use.
    #[must_use]
    pub fn into_consuming(self) -> Self {
        Self { is_consuming: true, ..self }
    }

    /// The size of the whole file. It is 0 for an empty database, which SQLite accepts.
    pub fn get_size_bytes(&self) -> u64 {
        convert_to_bytes(self.page_count)
    }

    /// The number of commits that a replacement with this snapshot makes.
    pub fn count_replacement_commits(&self) -> u64 {
        self.page_count.div_ceil(self.get_chunk_page_count()).max(1).into()
    }

    /// A chunk takes at most half of a record, which leaves space for the headers and the markers.
    fn get_chunk_page_count(&self) -> u32 {
        let page_count = self.get_cache().config.max_record_bytes / 2 / PAGE_BYTES as u64;
        page_count.clamp(1, CHUNK_PAGES.into()) as u32
    }

    pub(crate) fn is_unread(&self) -> bool {
        self.preserved.end_index - self.preserved.next_index.load(Ordering::Acquire) == self.page_count
    }

    pub(crate) fn fits_in_one_chunk(&self) -> bool {
        self.page_count <= self.get_chunk_page_count()
    }

    pub(crate) fn has_page_source(&self) -> bool {
        self.database.get_source().is_some()
    }

    pub(crate) fn get_cache(&self) -> &Arc<Cache> {
        self.database.get_cache()
    }

    fn get_file_start(&self) -> u32 {
        self.preserved.end_index - self.page_count
    }

    /// The pages of the next `read_chunk`, counted from the start of the file.
    pub(crate) fn get_next_chunk_range(&self) -> Range<u32> {
        let start = self.preserved.next_index.load(Ordering::Acquire) - self.get_file_start();
        start..self.page_count.min(start + self.get_chunk_page_count())
    }

    /// Reads a page that `read_chunk` has not returned yet. Earlier pages are no longer preserved.
    pub(crate) fn peek_page(&self, file_page_index: u32) -> Result<Page> {
        if !(self.get_next_chunk_range().start..self.page_count).contains(&file_page_index) {
            return Err(StorageError::Corrupt(format!("the snapshot has no unread page {file_page_index}")));
        }
        let mut page = ZERO_PAGE;
        let result = self.read_page(self.get_file_start() + file_page_index, &mut page);
        self.check_failure().and(result).map(|_| page)
    }

    pub(crate) fn check_failure(&self) -> Result<()> {
        self.preserved.failure.get().cloned().map_or(Ok(()), Err)
    }

    /// Returns the next chunk of up to 1 MiB of the file, or `None` at its end. It blocks on page faults. The last chunk is
    /// returned only if the whole file matches the rolling checksum. A failed call can be repeated.
    pub fn read_chunk(&mut self) -> Result<Option<Bytes>> {
        let start = self.preserved.next_index.load(Ordering::Acquire);
        let end = self.preserved.end_index.min(start + self.get_chunk_page_count());
        if start == end {
            return Ok(None);
        }
        let mut pages = vec![ZERO_PAGE; (end - start) as usize];
        let remaining_checksum =
            (start..end).zip(&mut pages).try_fold(self.remaining_checksum, |sum, (index, page)| {
                self.read_page(index, page).map(|checksum| sum ^ checksum)
            });
        let remaining_checksum = self.check_failure().and(remaining_checksum)?;
        if end == self.preserved.end_index {
            check_remaining_checksum(remaining_checksum)?;
        }
        if self.is_consuming {
            self.database.get_page_table().discard_pages(start..end);
        }
        self.remaining_checksum = remaining_checksum;
        self.preserved.next_index.store(end, Ordering::Release);
        Ok(Some(pages.into_flattened().into()))
    }

    /// Passes each page of an unread snapshot to `visitor`, with its index in the file, and then verifies the rolling
    /// checksum. The snapshot stays unread.
    pub(crate) fn visit_pages(&self, mut visitor: impl FnMut(u32, &Page)) -> Result<()> {
        let mut page = ZERO_PAGE;
        let remaining_checksum =
            (0..self.page_count).try_fold(self.remaining_checksum, |sum, file_page_index| {
                self.get_cache().yield_during_bulk_work();
                self.check_failure()?;
                let checksum = self.read_page(self.get_file_start() + file_page_index, &mut page)?;
                visitor(file_page_index, &page);
                Ok(sum ^ checksum)
            });
        check_remaining_checksum(self.check_failure().and(remaining_checksum)?)
    }

    fn read_page(&self, page_index: u32, output: &mut Page) -> Result<u64> {
        let mut copy = |page: &Page, checksum| {
            *output = *page;
            checksum
        };
        let current = self.database.read_page(page_index, &mut copy);
        self.preserved.pages.read_page(page_index, copy)?.map_or(current, Ok)
    }
}
