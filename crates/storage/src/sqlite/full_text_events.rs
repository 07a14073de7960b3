//! What the full-text indexes of a connection report. See crates/sqlite/patches/11-full-text-purge.patch.

use std::ffi::c_int;

use pindb_sqlite::sqlite3_take_full_text_events;
use rusqlite::Connection;

/// Returns the `FULL_TEXT_*` bits that were set since the previous call.
pub(crate) fn take_full_text_events(connection: &Connection) -> c_int {
    // SAFETY: The handle belongs to an open connection.
    unsafe { sqlite3_take_full_text_events(connection.handle()) }
}
