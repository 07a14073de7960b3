//! `last_insert_rowid()`, `changes()` and `total_changes()` per database or stream, not per SQLite connection.
//!
//! SQLite has no setter for the last two. So they are tracked relative to a baseline, and the SQL functions
//! are replaced.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rusqlite::functions::FunctionFlags;
use rusqlite::{Connection, ffi};

#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct ChangeCounters {
    pub last_insert_rowid: i64,
    pub changes: u64,
    pub total_changes: u64,
}

/// The values at the latest `set_counters`. One thread at a time uses them.
#[derive(Default)]
pub(super) struct CounterBaseline {
    changes: AtomicU64,
    total_changes: AtomicU64,
    connection_total_changes: AtomicU64,
}

impl CounterBaseline {
    pub fn install(connection: &Connection) -> rusqlite::Result<Arc<Self>> {
        let baseline = Arc::new(Self::default());
        for (name, is_total) in [("changes", false), ("total_changes", true)] {
            let baseline = baseline.clone();
            let flags = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_INNOCUOUS;
            connection.create_scalar_function(name, 0, flags, move |context| {
                // SAFETY: The reference is used only on this thread, during this call.
                let counters = baseline.get_counters(&*unsafe { context.get_connection() }?);
                Ok(if is_total { counters.total_changes } else { counters.changes } as i64)
            })?;
        }
        Ok(baseline)
    }

    pub fn get_counters(&self, connection: &Connection) -> ChangeCounters {
        let added_changes = connection.total_changes() - self.connection_total_changes.load(Relaxed);
        ChangeCounters {
            last_insert_rowid: connection.last_insert_rowid(),
            changes: if added_changes == 0 { self.changes.load(Relaxed) } else { connection.changes() },
            total_changes: self.total_changes.load(Relaxed).wrapping_add(added_changes),
        }
    }

    pub fn set_counters(&self, connection: &Connection, counters: ChangeCounters) {
        self.changes.store(counters.changes, Relaxed);
        self.total_changes.store(counters.total_changes, Relaxed);
        self.connection_total_changes.store(connection.total_changes(), Relaxed);
        // SAFETY: The handle belongs to an open connection.
        unsafe { ffi::sqlite3_set_last_insert_rowid(connection.handle(), counters.last_insert_rowid) };
    }

    /// Called after an INSERT, UPDATE or DELETE, since one that changed no row leaves no other trace.
    pub fn clear_changes(&self) {
        self.changes.store(0, Relaxed);
    }
}
