//! Removes the remnants of deleted rows from an entity's database, in small commits between which the entity goes on.
//!
//! Each step leaves a valid database with the same content, so a purge that is abandoned needs no cleanup. A complete
//! purge has removed whatever was deleted before its first step. See journal/background-purge.md.

mod full_text;
mod page_sweep;
mod table_alias;
mod tables;

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use pindb_protocol::CommitFlags;

use self::page_sweep::PageSweep;
pub(crate) use self::tables::{TableCursor, begin_table_purge};
use crate::Database;
use crate::error::Result;
use crate::sqlite::{HeapLimit, INSTRUCTIONS_PER_INTERRUPT_CHECK, MainFile, TemporaryFile, VfsConnection};
use crate::transaction::{PreparedCommit, StagedCommit, Transaction};

/// A commit takes further steps on tables while it has changed fewer rows than this. A row is typically an index's leaf.
const MIN_CHANGES_PER_COMMIT: u64 = 16;

/// The indexes of the pages that an entity's commits have written.
pub(crate) type ChangedPages = Mutex<BTreeSet<u32>>;

/// The work that is left.
#[derive(Clone)]
struct Progress {
    tables: Option<TableCursor>,
    pages: Option<PageSweep>,
}

/// One purge of one entity. See [`crate::Session::prepare_purge_step`].
pub struct Purge {
    published: Progress,
    prepared: Progress,
    changed_pages: Arc<ChangedPages>,
}

impl Purge {
    /// Creates the purge that ends the conditions `flags & CommitFlags::PURGE`.
    pub fn new(flags: CommitFlags) -> Self {
        let is_full = flags.contains(CommitFlags::NEEDS_FULL_PURGE);
        let progress =
            Progress { tables: Some(TableCursor::new(is_full)), pages: is_full.then(PageSweep::default) };
        Self { published: progress.clone(), prepared: progress, changed_pages: Arc::default() }
    }

    /// Whether the latest prepared step is the last one.
    pub fn is_last_step(&self) -> bool {
        self.prepared.tables.is_none() && self.prepared.pages.is_none()
    }

    /// Records that the latest prepared step was published, or had no commit.
    pub fn advance(&mut self) {
        self.published = self.prepared.clone();
    }

    pub(crate) fn stage_step(
        &mut self,
        database: &Database,
    ) -> Result<Option<(PreparedCommit, StagedCommit)>> {
        let layout = database.load_layout()?;
        if layout.file_page_count == 0 {
            self.prepared = Progress { tables: None, pages: None };
            return Ok(None);
        }
        if let Some(sweep) = &mut self.published.pages {
            // A database that was dropped and restored may have had commits that were not recorded.
            if !database.watch_changed_pages(&self.changed_pages) {
                *sweep = PageSweep::default();
            }
            let page_indexes = std::mem::take(&mut *self.changed_pages.lock());
            sweep.add_changed_pages(
                page_indexes.iter().filter_map(|index| index.checked_sub(layout.file_start)),
            );
        }
        let checksum = database.lock_state().checksum;
        // A merge writes its output before it frees its input, so a full database must be able to grow a little.
        let mut transaction = Transaction::new(database.clone(), layout, checksum).with_export_limit();
        let mut progress = self.published.clone();
        if let Some(cursor) = progress.tables {
            (transaction, progress.tables) = purge_tables(transaction, cursor)?;
        }
        if let Some(sweep) = progress.pages.take_if(|_| progress.tables.is_none()) {
            progress.pages = sweep.run_step(&mut transaction)?;
        }
        let commit = transaction.stage_commit()?;
        self.prepared = progress;
        Ok(commit)
    }
}

/// The connection is not a pooled one, so the application's counters, settings and triggers play no part.
fn purge_tables(transaction: Transaction, cursor: TableCursor) -> Result<(Transaction, Option<TableCursor>)> {
    let cache = transaction.get_cache().clone();
    let _heap_limit = HeapLimit::new(cache.config.max_statement_memory_bytes);
    let mut connection = VfsConnection::open(&cache, TemporaryFile::new(&cache))?;
    connection.get_files().main.replace(MainFile::Entity(transaction));
    let yield_to_others = move || {
        cache.yield_during_bulk_work();
        false
    };
    connection.sqlite.progress_handler(INSTRUCTIONS_PER_INTERRUPT_CHECK, Some(yield_to_others))?;
    let (sqlite, files) = (&connection.sqlite, connection.get_files());
    let run_steps = || {
        begin_table_purge(sqlite)?;
        let mut next_cursor = Some(cursor);
        while let Some(cursor) = next_cursor.filter(|_| sqlite.total_changes() < MIN_CHANGES_PER_COMMIT) {
            next_cursor = cursor.run_step(sqlite)?;
        }
        sqlite.execute_batch("COMMIT").map(|()| next_cursor)
    };
    let next_cursor = run_steps().map_err(|error| files.explain_error(error))?;
    // SQLite ignores the errors of a few file operations.
    match (files.failure.get(), files.main.take()) {
        (Some(failure), _) => Err(failure.clone()),
        (None, MainFile::Entity(transaction)) => Ok((transaction, next_cursor)),
        (None, _) => unreachable!("the connection was given a transaction"),
    }
}
