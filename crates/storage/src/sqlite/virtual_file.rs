//! The files of one connection, in safe code. `vfs` adapts them to SQLite's C interface.

use std::cell::{OnceCell, RefCell};
use std::ops::Range;
use std::sync::Arc;

use pindb_protocol::PAGE_BYTES;

use super::TemporaryFile;
use super::heap::get_memory_shortage;
use super::journal::{Journal, JournalFile};
use crate::cache::Cache;
use crate::error::{Result, StorageError};
use crate::transaction::Transaction;

pub(crate) trait VirtualFile {
    fn get_size_bytes(&self) -> u64;
    /// The range lies inside the file.
    fn read(&mut self, offset: u64, output: &mut [u8]) -> Result<()>;
    fn write(&mut self, offset: u64, input: &[u8]) -> Result<()>;
    fn truncate(&mut self, size_bytes: u64) -> Result<()>;
}

/// Splits a byte range of a file into `(page_index, range in the page, range in the caller's buffer)`.
pub(crate) fn split_at_pages(
    offset: u64,
    length: usize,
) -> impl Iterator<Item = (u32, Range<usize>, Range<usize>)> {
    let mut end = 0;
    std::iter::from_fn(move || {
        let (start, position) = (end, offset + end as u64);
        let page_start = (position % PAGE_BYTES as u64) as usize;
        end = length.min(start + PAGE_BYTES - page_start);
        (start < end).then(|| {
            ((position / PAGE_BYTES as u64) as u32, page_start..page_start + end - start, start..end)
        })
    })
}

#[derive(Default)]
pub(crate) enum MainFile {
    /// Between transactions, a connection has no access to any database.
    #[default]
    Detached,
    Entity(Transaction),
    Temporary(TemporaryFile),
}

pub(super) enum OpenFile {
    Main,
    Journal,
    Temporary(TemporaryFile),
}

pub(crate) struct FileSet {
    pub cache: Arc<Cache>,
    pub main: RefCell<MainFile>,
    pub(super) journal: RefCell<Journal>,
    /// The first error of any file, which SQLite only reports as a result code. It ends the connection's use.
    pub failure: OnceCell<StorageError>,
}

impl FileSet {
    pub(super) fn access_file<T>(
        &self,
        file: &mut OpenFile,
        operation: impl FnOnce(&mut dyn VirtualFile) -> Result<T>,
    ) -> Result<T> {
        match (file, &mut *self.main.borrow_mut()) {
            (OpenFile::Temporary(file), _) | (OpenFile::Main, MainFile::Temporary(file)) => operation(file),
            (OpenFile::Main, MainFile::Entity(transaction)) => operation(transaction),
            (OpenFile::Journal, MainFile::Entity(transaction)) => {
                operation(&mut JournalFile { journal: &mut self.journal.borrow_mut(), transaction })
            }
            _ => Err(StorageError::InvalidState("SQLite accessed a file outside a transaction")),
        }
    }

    /// Prefers the error of a file to SQLite's report of it.
    pub fn explain_error(&self, error: impl Into<StorageError>) -> StorageError {
        self.failure.get().cloned().or_else(get_memory_shortage).unwrap_or_else(|| error.into())
    }
}
