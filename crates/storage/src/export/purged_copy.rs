//! Purges the tables of a private copy of a database, whose changed pages are in the page cache.

use std::sync::Arc;

use rusqlite::Connection;

use crate::Snapshot;
use crate::error::Result;
use crate::import::extract_database;
use crate::purge::{TableCursor, begin_table_purge};
use crate::sqlite::{
    HeapLimit, INSTRUCTIONS_PER_INTERRUPT_CHECK, TemporaryFile, VfsConnection, quote_identifier,
};

/// The entity's own database does not change.
pub(super) fn create_purged_copy(
    snapshot: Arc<Snapshot>,
    should_stop: impl FnMut() -> bool + Send + 'static,
) -> Result<Snapshot> {
    let cache = snapshot.get_cache().clone();
    let _heap_limit = HeapLimit::new(cache.config.max_statement_memory_bytes);
    let mut connection = VfsConnection::open(&cache, TemporaryFile::copy_on_write(snapshot))?;
    connection.sqlite.progress_handler(INSTRUCTIONS_PER_INTERRUPT_CHECK, Some(should_stop))?;
    purge_tables(&connection.sqlite).map_err(|error| connection.get_files().explain_error(error))?;
    Snapshot::create(&extract_database(&connection)?).map(Snapshot::into_consuming)
}

fn purge_tables(connection: &Connection) -> rusqlite::Result<()> {
    begin_table_purge(connection)?;
    let mut next_cursor = Some(TableCursor::new(true));
    while let Some(cursor) = next_cursor {
        next_cursor = cursor.run_step(connection)?;
    }
    lower_fts5_versions(connection)?;
    connection.execute_batch("COMMIT")
}

/// FTS5's secure deletion raises an index's format version to 5, which SQLite reads only from 3.42. A merged index has
/// no leaf that such a deletion has edited.
fn lower_fts5_versions(connection: &Connection) -> rusqlite::Result<()> {
    let table_names: Vec<String> = connection
        .prepare("SELECT name FROM temp.pragma_table_list() WHERE type = 'shadow' AND name GLOB '*_config'")?
        .query_map([], |row| row.get(0))?
        .collect::<rusqlite::Result<_>>()?;
    table_names.iter().try_for_each(|name| {
        let table = quote_identifier(name);
        connection.execute_batch(&format!("UPDATE {table} SET v = 4 WHERE k = 'version' AND v = 5"))
    })
}
