//! Erases the terms of deleted rows from full-text indexes, in the commit that deletes the rows.
//!
//! FTS5 can erase a term in place, which rewrites one leaf. A merge rewrites the whole index, which costs less for many
//! terms, and is the only method for FTS3, FTS4 and `contentless_delete`. Each is bounded by the commit limit, so that
//! a deletion that would exceed it leaves SQLite's delete markers instead of failing. What a transaction leaves of
//! that limit is known only at its commit, so all but its first few terms are erased then.

use std::collections::BTreeMap;
use std::ffi::{c_int, c_void};
use std::rc::Rc;

use pindb_protocol::PAGE_BYTES;
use pindb_sqlite::{InPlaceErasure, sqlite3_full_text_delete_hook};
use rusqlite::{OptionalExtension, ffi};

use super::{CONNECTION_CACHE_PAGES, EntityConnection};
use crate::error::Result;
use crate::sqlite::{MainFile, Statement, quote_identifier};

/// The most that the erasure of one term in place adds to a commit. The average is half of it.
const MAX_TERM_COST_BYTES: u64 = PAGE_BYTES as u64;
/// The terms that are erased before the commit cost at most the commit limit divided by this.
const IMMEDIATE_ERASURE_DIVISOR: u64 = 512;
/// The size of an index that is merged for even one term.
const MIN_MERGE_LIMIT_BYTES: u64 = 1 << 20;
/// The changed pages that SQLite's cache can hold, of which the transaction does not know.
const MAX_UNWRITTEN_BYTES: u64 = (CONNECTION_CACHE_PAGES * PAGE_BYTES) as u64;

#[derive(Default)]
struct IndexDeletions {
    term_count: u64,
    needs_merge: bool,
    has_deferred_erasure: bool,
    /// The arguments for the command `pindb-erase`.
    markers: Vec<Vec<u8>>,
}

/// The deletions of one transaction.
#[derive(Default)]
pub(super) struct FullTextDeletions {
    /// The key is the root page of the shadow table with the index's leaves, which `ALTER TABLE` does not change.
    indexes: BTreeMap<u32, IndexDeletions>,
    /// The most that the terms which are erased in place add to the commit.
    in_place_cost_bytes: u64,
}

unsafe extern "C" fn handle_deletion(
    context: *mut c_void,
    root_page: u32,
    term_count: u64,
    index_bytes: u64,
) -> InPlaceErasure {
    // SAFETY: `install_deletion_hook` passed the connection that runs the statement.
    let connection = unsafe { &*context.cast::<EntityConnection>() };
    connection.record_deleted_row(root_page, term_count, index_bytes)
}

unsafe extern "C" fn handle_marker(
    context: *mut c_void,
    root_page: u32,
    term: *const u8,
    term_bytes: c_int,
    row_id: i64,
) {
    // SAFETY: `context` is as in `handle_deletion`, and SQLite passes a term of `term_bytes` bytes.
    let (connection, term) = unsafe {
        (&*context.cast::<EntityConnection>(), std::slice::from_raw_parts(term, term_bytes as usize))
    };
    let marker = [&row_id.to_be_bytes(), term].concat();
    connection.full_text_deletions.borrow_mut().indexes.entry(root_page).or_default().markers.push(marker);
}

impl EntityConnection {
    pub(super) fn install_deletion_hook(self: &Rc<Self>) {
        let context = Rc::as_ptr(self).cast_mut().cast();
        // SAFETY: The connection is open. `context` points into its `Rc`, which each running statement keeps alive.
        unsafe {
            sqlite3_full_text_delete_hook(self.inner.sqlite.handle(), handle_deletion, handle_marker, context)
        };
    }

    fn record_deleted_row(&self, root_page: u32, term_count: u64, index_bytes: u64) -> InPlaceErasure {
        let deletions = &mut *self.full_text_deletions.borrow_mut();
        let index = deletions.indexes.entry(root_page).or_default();
        index.term_count += term_count;
        // FTS5 may not have written the earlier rows' erasures yet, so they need headroom too.
        let cost_bytes = deletions.in_place_cost_bytes + term_count * MAX_TERM_COST_BYTES;
        index.needs_merge = index.needs_merge
            || index.term_count * MAX_TERM_COST_BYTES / 2 >= index_bytes
            || cost_bytes > self.get_commit_limit_bytes() / 2
            || cost_bytes > self.estimate_commit_headroom_bytes(cost_bytes);
        if index.needs_merge {
            return InPlaceErasure::None;
        }
        deletions.in_place_cost_bytes = cost_bytes;
        index.has_deferred_erasure = cost_bytes > self.get_commit_limit_bytes() / IMMEDIATE_ERASURE_DIVISOR;
        if index.has_deferred_erasure { InPlaceErasure::Deferred } else { InPlaceErasure::Immediate }
    }

    /// Precedes the commit, and erases the deleted terms that the indexes still have.
    pub(super) fn erase_full_text_terms(self: &Rc<Self>) -> Result<()> {
        let files = self.inner.get_files();
        let pending_indexes: Vec<_> = (self.full_text_deletions.borrow().indexes.iter())
            .filter(|(_, index)| index.needs_merge || index.has_deferred_erasure)
            .map(|(root_page, index)| {
                (*root_page, index.needs_merge.then_some(index.term_count), index.has_deferred_erasure)
            })
            .collect();
        pending_indexes.into_iter().try_for_each(|(root_page, merged_term_count, has_deferred_erasure)| {
            let cache = files.cache.clone();
            let previous_check = self.replace_interrupt_check(Some(Box::new(move || {
                cache.yield_during_bulk_work();
                false
            })));
            let erase_terms = || {
                let Some([leaf_table, table]) = self.find_index_tables(root_page)? else { return Ok(()) };
                let is_merged = merged_term_count
                    .map_or(Ok(false), |term_count| self.merge_index(&leaf_table, &table, term_count))?;
                if has_deferred_erasure && !is_merged {
                    self.erase_markers(root_page, &table)
                } else {
                    Ok(())
                }
            };
            let result = erase_terms();
            self.replace_interrupt_check(previous_check);
            result.map_err(|error| files.explain_error(error))
        })
    }

    /// Returns the quoted names of the shadow table with `root_page` and of its virtual table.
    fn find_index_tables(self: &Rc<Self>, root_page: u32) -> rusqlite::Result<Option<[String; 2]>> {
        const FIND_TABLES: &str = "SELECT leaves.name, parent.name \
            FROM main.sqlite_schema AS leaves CROSS JOIN main.sqlite_schema AS parent \
            WHERE leaves.rootpage = ? AND parent.type = 'table' AND parent.rootpage = 0 \
            AND leaves.name COLLATE NOCASE IN (parent.name || '_data', parent.name || '_segments')";
        let names: Option<(String, String)> =
            self.prepare_internal(FIND_TABLES)?.query_row([root_page], |row| row.try_into()).optional()?;
        Ok(names.map(|(leaf_table, table)| [quote_identifier(&leaf_table), quote_identifier(&table)]))
    }

    /// See crates/sqlite/patches/16-deferred-term-erasure.patch.
    fn erase_markers(self: &Rc<Self>, root_page: u32, table: &str) -> rusqlite::Result<()> {
        let sql = format!("INSERT INTO {table} ({table}, rank) VALUES ('pindb-erase', ?)");
        let Some(mut erase) = self.prepare_if_valid(&sql)? else { return Ok(()) };
        // This only flushes, which reports the last markers.
        erase.execute([b""])?;
        let index = self.full_text_deletions.borrow_mut().indexes.remove(&root_page).unwrap_or_default();
        (index.markers.into_iter())
            .take_while(|_| self.estimate_commit_headroom_bytes(MAX_TERM_COST_BYTES) >= MAX_TERM_COST_BYTES)
            .try_for_each(|marker| erase.execute([marker]).map(drop))
    }

    /// Returns whether the index was small enough to be merged.
    fn merge_index(
        self: &Rc<Self>,
        leaf_table: &str,
        table: &str,
        term_count: u64,
    ) -> rusqlite::Result<bool> {
        let max_index_bytes = MIN_MERGE_LIMIT_BYTES + term_count * MAX_TERM_COST_BYTES;
        let headroom_bytes =
            self.estimate_commit_headroom_bytes(max_index_bytes * 2).min(self.get_database_headroom_bytes());
        let mut remaining_bytes = max_index_bytes.min(headroom_bytes / 2);
        let select = format!("SELECT ifnull(length(block), 0) FROM {leaf_table}");
        let Some(mut select) = self.prepare_if_valid(&select)? else { return Ok(false) };
        for leaf_bytes in select.query_map([], |row| row.get::<_, u32>(0))? {
            let Some(byte_count) = remaining_bytes.checked_sub(leaf_bytes?.into()) else { return Ok(false) };
            remaining_bytes = byte_count;
        }
        drop(select);
        // See crates/sqlite/patches/11-full-text-purge.patch.
        let merge =
            self.prepare_if_valid(&format!("INSERT INTO {table} ({table}) VALUES ('pindb-purge')"))?;
        merge.map_or(Ok(false), |mut merge| merge.raw_execute().map(|_| true))
    }

    /// Prepares `sql` as an application statement, so that it calls the interrupt check. Returns `None` if a schema
    /// change since the deletion has made it invalid, as dropping the content table of an FTS4 table does.
    fn prepare_if_valid<'session>(
        self: &Rc<Self>,
        sql: &str,
    ) -> rusqlite::Result<Option<Statement<'session>>> {
        match self.get_or_compile(sql, false) {
            Err(rusqlite::Error::SqlInputError { .. }) => Ok(None),
            Err(error)
                if error
                    .sqlite_error()
                    .is_some_and(|error| error.extended_code.get() == ffi::SQLITE_ERROR) =>
            {
                Ok(None)
            }
            compiled => Ok(Some(Statement::new(self, compiled?, false))),
        }
    }

    fn get_commit_limit_bytes(&self) -> u64 {
        self.inner.get_files().cache.config.get_effective_commit_limit_bytes()
    }

    fn estimate_commit_headroom_bytes(&self, required_bytes: u64) -> u64 {
        let MainFile::Entity(transaction) = &mut *self.inner.get_files().main.borrow_mut() else { return 0 };
        // A reserve of the whole cache would prevent every erasure under a limit of 1 MiB.
        let reserved_bytes = MAX_UNWRITTEN_BYTES.min(self.get_commit_limit_bytes() / 2);
        transaction
            .estimate_commit_headroom_bytes(required_bytes + reserved_bytes)
            .saturating_sub(reserved_bytes)
    }

    fn get_database_headroom_bytes(&self) -> u64 {
        let MainFile::Entity(transaction) = &*self.inner.get_files().main.borrow() else { return 0 };
        transaction.get_database_headroom_bytes().saturating_sub(MAX_UNWRITTEN_BYTES)
    }
}
