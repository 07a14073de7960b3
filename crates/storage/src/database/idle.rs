//! The compact form of a database whose pages are all in the spill files.

use std::sync::Arc;

use super::Database;
use crate::cache::SpilledPages;
use crate::schema_key::SchemaKey;
use crate::sqlite::ChangeCounters;

/// Bounds the time that `IdleDatabase::resume` adds to a call.
const MAX_IDLE_PAGES: u32 = 512;

pub struct IdleDatabase {
    pages: SpilledPages,
    schema_key: Option<SchemaKey>,
    counters: ChangeCounters,
}

impl Database {
    /// Returns the database unchanged if it is large, damaged, in use elsewhere or partly in memory.
    pub fn try_into_idle(mut self) -> Result<IdleDatabase, Self> {
        let idle = Arc::get_mut(&mut self.0).and_then(|shared| {
            let state = shared.state.get_mut();
            if state.page_count > MAX_IDLE_PAGES || shared.source.is_some() || *shared.is_damaged.get_mut() {
                return None;
            }
            let pages = shared.pages.take_spilled_pages(state.page_count)?;
            Some(IdleDatabase { pages, schema_key: state.schema_key, counters: state.counters })
        });
        idle.ok_or(self)
    }
}

impl IdleDatabase {
    /// Returns `None` unless the database has `page_count` pages and the rolling checksum `checksum`.
    pub fn resume(self, page_count: u32, checksum: u64) -> Option<Database> {
        if (self.pages.get_page_count(), self.pages.compute_checksum()) != (page_count, checksum) {
            return None;
        }
        let database = Database::new(self.pages.into_table(), None, page_count, checksum);
        let mut state = database.lock_state();
        (state.schema_key, state.counters) = (self.schema_key, self.counters);
        drop(state);
        Some(database)
    }
}
