//! Copies a database row by row into one with 4 KiB pages, UTF-8 text and no auto-vacuum.
//!
//! Neither `VACUUM` nor the backup API can change the text encoding, and `VACUUM` may change rowids.

use pindb_protocol::PAGE_BYTES;
use rusqlite::config::DbConfig;
use rusqlite::{Connection, Result};

use super::{list_schema_objects, quote_identifier};

pub(super) fn copy_database(source: &Connection, destination: &Connection) -> Result<()> {
    destination.set_db_config(DbConfig::SQLITE_DBCONFIG_DEFENSIVE, false)?;
    destination.execute_batch(&format!(
        "PRAGMA page_size = {PAGE_BYTES}; PRAGMA auto_vacuum = NONE; PRAGMA foreign_keys = OFF;
         PRAGMA ignore_check_constraints = ON; PRAGMA writable_schema = ON"
    ))?;
    destination.query_row("PRAGMA journal_mode = OFF", [], |_| Ok(()))?;
    destination.execute_batch("BEGIN")?;

    let objects = list_schema_objects(source)?;
    let mut tables: Vec<_> =
        objects.iter().filter(|object| object.kind == "table" && object.has_pages).collect();
    // AUTOINCREMENT tables create and update sqlite_sequence, so it is created first and filled last.
    tables.sort_by_key(|table| table.name != "sqlite_sequence");
    for table in &tables {
        destination.execute(&table.sql, [])?;
    }
    for table in tables.iter().rev() {
        copy_rows(source, destination, &table.name)?;
    }
    for index in objects.iter().filter(|object| object.kind == "index") {
        destination.execute(&index.sql, [])?;
    }
    // Running CREATE VIRTUAL TABLE would create the shadow tables, which were copied above.
    for object in objects.iter().filter(|object| !object.has_pages) {
        let row = (&object.kind, &object.name, &object.table_name, &object.sql);
        destination.execute("INSERT INTO sqlite_schema VALUES (?, ?, ?, 0, ?)", row)?;
    }
    for pragma in ["user_version", "application_id"] {
        let value: i32 = source.query_row(&format!("PRAGMA {pragma}"), [], |row| row.get(0))?;
        destination.execute_batch(&format!("PRAGMA {pragma} = {value}"))?;
    }
    destination.execute_batch("COMMIT")
}

fn copy_rows(source: &Connection, destination: &Connection, table_name: &str) -> Result<()> {
    let columns = list_stored_columns(source, table_name)?;
    let (table, column_list) = (quote_identifier(table_name), columns.join(", "));
    destination.execute(&format!("DELETE FROM {table}"), [])?;
    let placeholders = vec!["?"; columns.len()].join(", ");
    let mut insert = destination
        .prepare(&format!("INSERT OR FAIL INTO {table} ({column_list}) VALUES ({placeholders})"))?;
    let mut select = source.prepare(&format!("SELECT {column_list} FROM {table} NOT INDEXED"))?;
    let mut rows = select.query([])?;
    while let Some(row) = rows.next()? {
        for index in 0..columns.len() {
            insert.raw_bind_parameter(index + 1, row.get_ref(index)?)?;
        }
        insert.raw_execute()?;
    }
    Ok(())
}

/// The quoted names of the columns that are not generated, and of the rowid if the table has one.
fn list_stored_columns(source: &Connection, table_name: &str) -> Result<Vec<String>> {
    let columns: Vec<(String, bool)> = source
        .prepare("SELECT name, hidden = 0 FROM pragma_table_xinfo(?)")?
        .query_map([table_name], |row| row.try_into())?
        .collect::<Result<_>>()?;
    let has_rowid: bool =
        source.query_row("SELECT NOT wr FROM pragma_table_list(?)", [table_name], |row| row.get(0))?;
    let rowid_alias = ["rowid", "_rowid_", "oid"]
        .into_iter()
        .find(|alias| has_rowid && !columns.iter().any(|(name, _)| name.eq_ignore_ascii_case(alias)));
    let stored_names = columns.iter().filter(|(_, is_stored)| *is_stored).map(|(name, _)| name.as_str());
    Ok(rowid_alias.into_iter().chain(stored_names).map(quote_identifier).collect())
}
