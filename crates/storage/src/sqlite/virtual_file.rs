//! The files of one connection, in safe code. `vfs` adapts them to SQLite's C interface.

use std::cell::{Cell, OnceCell, RefCell};
use std::ops::Range;
use std::sync::Arc;

use pindb_protocol::PAGE_BYTES;

use super::TemporaryFile;
use super::journal::{Journal, JournalFile};
use crate::cache::Cache;
use crate::error::{Result, StorageError};
use crate::transaction::Transaction;

pub(crate) trait VirtualFile {
    fn get_size_bytes(&self) -> u64;
    /// The range lies inside the file.
    fn read(&self, offset: u64, output: &mut [u8]) -> Result<()>;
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

/// The header bytes by which SQLite decides, at the start of a transaction, whether its cached pages are stale.
const FILE_VERSION_RANGE: Range<usize> = 24..40;
type FileVersion = [u8; 16];

/// A transaction does not store every change counter, so the stored file version would look like another process's
/// write. SQLite gets the one that it last read or wrote instead; the connection drops stale pages by itself.
struct EntityFile<'a> {
    transaction: &'a mut Transaction,
    file_version: &'a Cell<FileVersion>,
}

impl EntityFile<'_> {
    fn record_file_version(&self, offset: u64, bytes: &[u8]) {
        if (offset, bytes.len()) == (0, PAGE_BYTES) {
            self.file_version.set(bytes[FILE_VERSION_RANGE].try_into().expect("the lengths are equal"));
        }
    }
}

impl VirtualFile for EntityFile<'_> {
    fn get_size_bytes(&self) -> u64 {
        self.transaction.get_size_bytes()
    }

    fn read(&self, offset: u64, output: &mut [u8]) -> Result<()> {
        if (offset as usize..offset as usize + output.len()) == FILE_VERSION_RANGE {
            output.copy_from_slice(&self.file_version.get());
            return Ok(());
        }
        self.transaction.read(offset, output).inspect(|()| self.record_file_version(offset, output))
    }

    fn write(&mut self, offset: u64, input: &[u8]) -> Result<()> {
        self.record_file_version(offset, input);
        self.transaction.write(offset, input)
    }

    fn truncate(&mut self, size_bytes: u64) -> Result<()> {
        self.transaction.truncate(size_bytes)
    }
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
    pub(super) file_version: Cell<FileVersion>,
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
            (OpenFile::Main, MainFile::Entity(transaction)) => {
                operation(&mut EntityFile { transaction, file_version: &self.file_version })
            }
            (OpenFile::Journal, MainFile::Entity(transaction)) => {
                operation(&mut JournalFile { journal: &mut self.journal.borrow_mut(), transaction })
            }
            _ => Err(StorageError::InvalidState("SQLite accessed a file outside a transaction")),
        }
    }

    /// Prefers the error of a file to SQLite's report of it.
    pub fn explain_error(&self, error: impl Into<StorageError>) -> StorageError {
        self.failure.get().cloned().unwrap_or_else(|| error.into())
    }
}
