//! SQLite with pindb's patches. Linking this crate replaces the library beneath `rusqlite`; see `build.rs`.

use std::ffi::{c_char, c_int, c_void};

// This dependency also puts the patched library before the original one on the linker's command line.
use libsqlite3_sys::sqlite3;

/// A device characteristic of a database file: its VFS invalidates the page caches of other connections by itself.
/// Its rollback journal does not outlast the process, and supplies the content of each page whose number it is given.
pub const SQLITE_IOCAP_PRIVATE: c_int = 0x4000_0000;

/// When FTS5 erases the terms of deleted rows in place.
#[repr(C)]
pub enum InPlaceErasure {
    None = 0,
    /// At its next flush.
    Immediate = 1,
    /// The flush writes delete markers and passes each to `marker_hook`, for a later command `pindb-erase`.
    Deferred = 2,
}

unsafe extern "C" {
    /// Has the effect of `BEGIN`.
    pub fn sqlite3_begin_deferred(connection: *mut sqlite3) -> c_int;

    /// Zeroes the unused bytes of the pages on the freelist. A transaction must be open.
    pub fn sqlite3_erase_free_pages(connection: *mut sqlite3) -> c_int;

    /// Sets the results of `changes()` and `total_changes()`.
    pub fn sqlite3_set_changes(connection: *mut sqlite3, changes: i64, total_changes: i64);

    /// Whether the open transaction has changed the connection's parsed schema, even in a statement that failed.
    pub fn sqlite3_has_schema_change(connection: *mut sqlite3) -> c_int;

    /// Makes SQLite call `hook` for each row that is deleted from a full-text table or updated in it, unless the table
    /// sets FTS5's option `secure-delete`. `root_page` is that of the shadow table with the index's leaves. The result
    /// applies to all deletions that FTS5 has not flushed. It must be `None` if `index_bytes` is 0, which means that the
    /// index cannot erase in place.
    pub fn sqlite3_full_text_delete_hook(
        connection: *mut sqlite3,
        hook: unsafe extern "C" fn(
            context: *mut c_void,
            root_page: u32,
            term_count: u64,
            index_bytes: u64,
        ) -> InPlaceErasure,
        marker_hook: unsafe extern "C" fn(
            context: *mut c_void,
            root_page: u32,
            term: *const u8,
            term_bytes: c_int,
            row_id: i64,
        ),
        context: *mut c_void,
    );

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
}
