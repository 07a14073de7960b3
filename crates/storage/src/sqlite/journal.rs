//! A rollback journal that stores no page content.
//!
//! SQLite journals each page as it was when the transaction began. That is the committed page, which stays
//! unchanged until the commit is published. So a record needs 4 bytes instead of 4,104, and no copy.
//!
//! With `synchronous=OFF` the file is one header sector followed by records. For a file with `SQLITE_IOCAP_PRIVATE`,
//! SQLite writes only a record's page number, and expects the checksum 0. Any other write fails the transaction.

use pindb_protocol::PAGE_BYTES;

use super::VirtualFile;
use crate::error::{Result, StorageError};
use crate::transaction::Transaction;

/// The smallest size that SQLite accepts.
pub(super) const SECTOR_BYTES: usize = 32;
const CONTENT_OFFSET: usize = 4;
const CHECKSUM_OFFSET: usize = CONTENT_OFFSET + PAGE_BYTES;
const RECORD_BYTES: usize = CHECKSUM_OFFSET + 4;
const UNEXPECTED_ACCESS: StorageError =
    StorageError::InvalidState("unexpected access to the rollback journal");

#[derive(Default)]
pub(super) struct Journal {
    header: [u8; SECTOR_BYTES],
    /// The big-endian page number of each record.
    records: Vec<[u8; 4]>,
    size_bytes: u64,
    /// Whether SQLite has started a journal. Only the connection resets this.
    pub was_written: bool,
}

impl Journal {
    pub fn get_record_count(&self) -> usize {
        self.records.len()
    }

    pub fn clear(&mut self) {
        self.records.clear();
        self.records.shrink_to(256);
        self.size_bytes = 0;
    }
}

pub(super) struct JournalFile<'a> {
    pub journal: &'a mut Journal,
    pub transaction: &'a Transaction,
}

/// Returns a record index and an offset in that record, or `None` for the header.
fn locate_record(offset: u64) -> Option<(usize, usize)> {
    (offset as usize).checked_sub(SECTOR_BYTES).map(|offset| (offset / RECORD_BYTES, offset % RECORD_BYTES))
}

impl VirtualFile for JournalFile<'_> {
    fn get_size_bytes(&self) -> u64 {
        self.journal.size_bytes
    }

    fn read(&mut self, offset: u64, output: &mut [u8]) -> Result<()> {
        let Some((record_index, start)) = locate_record(offset) else {
            let header = &self.journal.header[offset as usize..];
            output.copy_from_slice(header.get(..output.len()).ok_or(UNEXPECTED_ACCESS)?);
            return Ok(());
        };
        let page_number = self.journal.records[record_index];
        match (start, output.len()) {
            (0, 4) => output.copy_from_slice(&page_number),
            (CHECKSUM_OFFSET, 4) => output.fill(0),
            // Besides whole pages, SQLite reads the end of the file to look for a super-journal name.
            (start, length) => {
                let mut bytes = [0; RECORD_BYTES];
                bytes[..CONTENT_OFFSET].copy_from_slice(&page_number);
                let page_index = u32::from_be_bytes(page_number) - 1;
                self.transaction
                    .read_committed_page(page_index, &mut bytes[CONTENT_OFFSET..CHECKSUM_OFFSET])?;
                output.copy_from_slice(bytes.get(start..start + length).ok_or(UNEXPECTED_ACCESS)?);
            }
        }
        Ok(())
    }

    fn write(&mut self, offset: u64, input: &[u8]) -> Result<()> {
        let journal = &mut *self.journal;
        match (locate_record(offset), <[u8; 4]>::try_from(input)) {
            _ if offset != journal.size_bytes => return Err(UNEXPECTED_ACCESS),
            (None, _) if input.len() == SECTOR_BYTES => journal.header.copy_from_slice(input),
            (Some(_), Ok(page_number)) => journal.records.push(page_number),
            _ => return Err(UNEXPECTED_ACCESS),
        }
        journal.size_bytes = (SECTOR_BYTES + journal.records.len() * RECORD_BYTES) as u64;
        journal.was_written = true;
        Ok(())
    }

    fn truncate(&mut self, size_bytes: u64) -> Result<()> {
        if size_bytes != 0 {
            return Err(UNEXPECTED_ACCESS);
        }
        self.journal.clear();
        Ok(())
    }
}
