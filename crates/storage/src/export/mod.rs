//! A snapshot as users receive it: without the remains of deleted rows, and without the stored results of calls.
//!
//! `secure_delete` is not enough for that. A file may have been written without the setting, and the entity's next purge
//! may be hours away (journal/erasure.md).

mod page_eraser;
mod purged_copy;

use std::sync::Arc;

use bytes::Bytes;
use pindb_protocol::PAGE_BYTES;

use self::page_eraser::PageEraser;
use crate::error::Result;
use crate::snapshot::CHUNK_PAGES;
use crate::{Session, Snapshot};

/// An export whose content is fixed, so that it needs its session no longer.
pub struct PendingExport {
    snapshot: Snapshot,
    has_derived_data: bool,
    results_root_page: Option<u32>,
}

pub struct Export {
    snapshot: Snapshot,
    eraser: PageEraser,
    /// The entity's own snapshot, if `snapshot` is a purged copy. A deletion or a replacement fails only this one.
    original: Option<Arc<Snapshot>>,
}

impl Session {
    /// Captures the published state. No transaction or prepared commit may be open.
    pub fn create_export(&self) -> Result<PendingExport> {
        const INSPECT_SCHEMA: &str = "SELECT \
            EXISTS (SELECT 1 FROM sqlite_schema WHERE type = 'table' AND (rootpage = 0 OR name GLOB 'sqlite_stat[234]')), \
            (SELECT rootpage FROM sqlite_schema WHERE name = '_pindb_results')";
        let snapshot = self.create_snapshot()?;
        self.begin()?;
        let inspect_schema = || self.prepare_internal(INSPECT_SCHEMA)?.query_row([], |row| row.try_into());
        let result = inspect_schema().map_err(|error| self.get_failure().unwrap_or(error.into()));
        self.rollback();
        let (has_derived_data, results_root_page) = result?;
        Ok(PendingExport { snapshot, has_derived_data, results_root_page })
    }
}

impl PendingExport {
    /// Blocks on page faults. A database with virtual tables or index samples is first read whole.
    pub fn prepare_file(self) -> Result<Export> {
        self.prepare_file_until(|| false)
    }

    /// Like [`Self::prepare_file`], but fails soon after `should_stop` returns true.
    pub fn prepare_file_until(self, should_stop: impl FnMut() -> bool + Send + 'static) -> Result<Export> {
        let (snapshot, original) = if self.has_derived_data {
            let original = Arc::new(self.snapshot);
            (purged_copy::create_purged_copy(original.clone(), should_stop)?, Some(original))
        } else {
            (self.snapshot, None)
        };
        Ok(Export { eraser: PageEraser::new(&snapshot, self.results_root_page)?, snapshot, original })
    }
}

impl Export {
    pub const MAX_CHUNK_BYTES: usize = CHUNK_PAGES as usize * PAGE_BYTES;

    pub fn get_size_bytes(&self) -> u64 {
        self.snapshot.get_size_bytes()
    }

    /// Like [`Snapshot::read_chunk`], except that a failure ends the export.
    pub fn read_chunk(&mut self) -> Result<Option<Bytes>> {
        let result = self.read_erased_chunk();
        if matches!(result, Ok(None)) {
            return result;
        }
        self.original.as_deref().map_or(Ok(()), Snapshot::check_failure).and(result)
    }

    fn read_erased_chunk(&mut self) -> Result<Option<Bytes>> {
        let page_indexes = self.snapshot.get_next_chunk_range();
        self.eraser.analyze_pages(&self.snapshot, page_indexes.clone())?;
        let Some(chunk) = self.snapshot.read_chunk()? else { return Ok(None) };
        let mut chunk = Vec::from(chunk);
        for (page_index, page) in page_indexes.zip(chunk.as_chunks_mut().0) {
            self.eraser.erase_page(&self.snapshot, page_index, page)?;
        }
        Ok(Some(chunk.into()))
    }
}
