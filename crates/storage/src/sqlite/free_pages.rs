//! Erases what a writer without `secure_delete` or pindb's patches has left in free pages.

use pindb_sqlite::sqlite3_erase_free_pages;
use rusqlite::{Connection, ffi};

use super::create_sql_error;

/// Reads every free page, and writes those that are not zero. A transaction must be open.
pub(crate) fn erase_free_pages(connection: &Connection) -> rusqlite::Result<()> {
    // SAFETY: The handle belongs to an open connection.
    match unsafe { sqlite3_erase_free_pages(connection.handle()) } {
        ffi::SQLITE_OK => Ok(()),
        code => Err(create_sql_error(code, format!("cannot erase the free pages: result code {code}"))),
    }
}
