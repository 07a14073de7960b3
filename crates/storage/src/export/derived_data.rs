//! Removes what deleted rows leave in live records: in full-text indexes, R-tree nodes and index samples.

use std::sync::Arc;

use rusqlite::Connection;
use rusqlite::config::DbConfig;

use crate::Snapshot;
use crate::error::Result;
use crate::import::extract_database;
use crate::sqlite::{
    HeapLimit, INSTRUCTIONS_PER_INTERRUPT_CHECK, TemporaryFile, VfsConnection, VirtualTableDefinition,
    install_math_functions, quote_identifier,
};

/// Purges a private copy of `snapshot`, whose changed pages are in the page cache. The entity's own database does not change.
pub(super) fn create_purged_copy(
    snapshot: Arc<Snapshot>,
    should_stop: impl FnMut() -> bool + Send + 'static,
) -> Result<Snapshot> {
    let cache = snapshot.get_cache().clone();
    let _heap_limit = HeapLimit::new(cache.config.max_statement_memory_bytes);
    let mut connection = VfsConnection::open(&cache, TemporaryFile::copy_on_write(snapshot))?;
    connection.sqlite.progress_handler(INSTRUCTIONS_PER_INTERRUPT_CHECK, Some(should_stop))?;
    install_math_functions(&connection.sqlite)?;
    purge_tables(&connection.sqlite).map_err(|error| connection.get_files().explain_error(error))?;
    Snapshot::create(&extract_database(&connection)?).map(Snapshot::into_consuming)
}

fn purge_tables(connection: &Connection) -> rusqlite::Result<()> {
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_DEFENSIVE, false)?;
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER, false)?;
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY, false)?;
    connection.query_row("PRAGMA journal_mode = OFF", [], |_| Ok(()))?;
    connection.execute_batch("BEGIN")?;
    let table_names: Vec<String> = connection
        .prepare(
            "SELECT name FROM pragma_table_list() WHERE type = 'shadow' OR name GLOB 'sqlite_stat[234]'",
        )?
        .query_map([], |row| row.get(0))?
        .collect::<rusqlite::Result<_>>()?;
    // The suffix of a shadow table tells its virtual table's module.
    for table_name in &table_names {
        match table_name.rsplit_once('_') {
            Some(("sqlite", _)) => connection.execute_batch(&format!("DELETE FROM {table_name}"))?,
            Some((name, "idx" | "segdir")) => purge_full_text_index(connection, name)?,
            Some((name, "node")) => purge_rtree(connection, name)?,
            _ => {}
        }
    }
    connection.execute_batch("COMMIT")
}

/// FTS3, FTS4 and FTS5 keep the terms of a deleted row until they merge the segments that hold them.
fn purge_full_text_index(connection: &Connection, name: &str) -> rusqlite::Result<()> {
    const SELECT_DEFINITION: &str =
        "SELECT rowid, sql FROM sqlite_schema WHERE type = 'table' AND name = ? COLLATE NOCASE";
    let table = quote_identifier(name);
    // See crates/sqlite/patches/11-full-text-purge.patch.
    let merge_segments =
        || connection.execute_batch(&format!("INSERT INTO {table} ({table}) VALUES ('pindb-purge')"));
    let (row_id, sql): (i64, String) =
        connection.query_row(SELECT_DEFINITION, [name], |row| row.try_into())?;
    let definition = VirtualTableDefinition::parse(&sql);
    if !definition.is_fts4_with_external_content() {
        return merge_segments();
    }
    // SQLite cannot open the table if its content is unreadable, so the merge runs under a contentless definition.
    let write_definition = |sql: &str| {
        connection.execute_batch("PRAGMA writable_schema = ON")?;
        connection.execute("UPDATE sqlite_schema SET sql = ? WHERE rowid = ?", (sql, row_id))?;
        connection.execute_batch("PRAGMA writable_schema = RESET")
    };
    let mut arguments = vec!["pindb_placeholder".to_owned(), "content=''".to_owned()];
    let index_options = definition.options.iter().filter(|(name, _)| name == "prefix" || name == "order");
    arguments.extend(index_options.map(|(name, value)| format!("{name}={value}")));
    write_definition(&format!("CREATE VIRTUAL TABLE {table} USING fts4({})", arguments.join(", ")))?;
    merge_segments()?;
    write_definition(&sql)
}

/// A node is a blob of a fixed size: a depth and a cell count of two bytes each, then the cells. A cell has an id of
/// eight bytes and coordinates of four bytes each. Removed cells stay behind the last one.
fn purge_rtree(connection: &Connection, name: &str) -> rusqlite::Result<()> {
    let count_columns = |table_name: &str| {
        connection
            .prepare(&format!("SELECT * FROM {}", quote_identifier(table_name)))
            .map(|select| select.column_count())
    };
    let auxiliary_count = count_columns(&format!("{name}_rowid"))?.saturating_sub(2);
    let cell_bytes = 8 + 4 * count_columns(name)?.saturating_sub(1 + auxiliary_count);
    let node_table = quote_identifier(&format!("{name}_node"));
    let mut update = connection.prepare(&format!("UPDATE {node_table} SET data = ?2 WHERE nodeno = ?1"))?;
    let mut select =
        connection.prepare(&format!("SELECT nodeno, data FROM {node_table} WHERE length(data) >= 4"))?;
    for node in select.query_map([], |row| <(i64, Vec<u8>)>::try_from(row))? {
        let (node_number, mut data) = node?;
        let cell_count = usize::from(u16::from_be_bytes([data[2], data[3]]));
        data.get_mut(4 + cell_count * cell_bytes..).unwrap_or_default().fill(0);
        update.execute((node_number, data))?;
    }
    Ok(())
}
