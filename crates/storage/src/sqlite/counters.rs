//! `last_insert_rowid()`, `changes()` and `total_changes()` per database or stream, not per SQLite connection.

use pindb_sqlite::sqlite3_set_changes;
use rusqlite::{Connection, ffi};

#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct ChangeCounters {
    pub last_insert_rowid: i64,
    pub changes: u64,
    pub total_changes: u64,
}

pub(super) fn get_counters(connection: &Connection) -> ChangeCounters {
    ChangeCounters {
        last_insert_rowid: connection.last_insert_rowid(),
        changes: connection.changes(),
        total_changes: connection.total_changes(),
    }
}

pub(super) fn set_counters(connection: &Connection, counters: ChangeCounters) {
    // SAFETY: The handle belongs to an open connection.
    unsafe {
        sqlite3_set_changes(connection.handle(), counters.changes as i64, counters.total_changes as i64);
        ffi::sqlite3_set_last_insert_rowid(connection.handle(), counters.last_insert_rowid);
    }
}
