//! SQLite with pindb's patches. Linking this crate replaces the library beneath `rusqlite`; see `build.rs`.

use std::ffi::{c_char, c_int, c_void};

// This dependency also puts the patched library before the original one on the linker's command line.
use libsqlite3_sys::sqlite3;

/// A device characteristic of a database file: its VFS invalidates the page caches of other connections by itself.
/// Its rollback journal does not outlast the process, and supplies the content of each page whose number it is given.
pub const SQLITE_IOCAP_PRIVATE: c_int = 0x4000_0000;

/// A statement has deleted or updated a row of a full-text table, even if it was rolled back since.
pub const FULL_TEXT_DELETED_ROW: c_int = 1;
/// After a command `pindb-purge-start` or `pindb-purge-step`: the index needs a further `pindb-purge-step`.
pub const FULL_TEXT_PURGE_CONTINUES: c_int = 2;
/// After such a command of FTS5: it has removed terms without beginning a merge, so `pindb-purge-start` must follow.
pub const FULL_TEXT_PURGE_RESTARTS: c_int = 4;

unsafe extern "C" {
    /// Has the effect of `BEGIN`.
    pub fn sqlite3_begin_deferred(connection: *mut sqlite3) -> c_int;

    /// Zeroes the unused bytes of the pages on the freelist. A transaction must be open.
    pub fn sqlite3_erase_free_pages(connection: *mut sqlite3) -> c_int;

    /// Sets the results of `changes()` and `total_changes()`.
    pub fn sqlite3_set_changes(connection: *mut sqlite3, changes: i64, total_changes: i64);

    /// Whether the open transaction has changed the connection's parsed schema, even in a statement that failed.
    pub fn sqlite3_has_schema_change(connection: *mut sqlite3) -> c_int;

    /// Returns and clears the connection's `FULL_TEXT_*` bits.
    pub fn sqlite3_take_full_text_events(connection: *mut sqlite3) -> c_int;

    /// Passes `context`, and the rowid and blob of the last row up to `max_row_id`, to `reader`. A transaction must be
    /// open, and `table` must consist of an `INTEGER PRIMARY KEY` and a blob, with no index.
    pub fn sqlite3_read_blob_row(
        connection: *mut sqlite3,
        table: *const c_char,
        max_row_id: i64,
        reader: unsafe extern "C" fn(*mut c_void, i64, *const u8, usize),
        context: *mut c_void,
    ) -> c_int;

    /// Overwrites `byte_count` bytes at `offset` of the blob in such a table's row `row_id`.
    pub fn sqlite3_write_blob_row(
        connection: *mut sqlite3,
        table: *const c_char,
        row_id: i64,
        offset: u32,
        bytes: *const u8,
        byte_count: u32,
    ) -> c_int;

    /// Adds `record` after the last row of `table`, and sets `row_ids` to the first rowid and the new one. The table must
    /// have `column_count` columns, the first an `INTEGER PRIMARY KEY`, and no index. A transaction must be open, and
    /// must be rolled back after an error.
    pub fn sqlite3_append_row(
        connection: *mut sqlite3,
        table: *const c_char,
        column_count: c_int,
        record: *const u8,
        record_bytes: c_int,
        row_ids: *mut [i64; 2],
    ) -> c_int;
}
