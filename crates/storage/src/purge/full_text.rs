//! Merges a full-text index into one segment, in steps between which the application can use the table.
//!
//! An index records a deletion as a marker that contains the term, and drops both the marker and the entry only in a
//! merge whose output is the oldest segment. See crates/sqlite/patches/11-full-text-purge.patch.

use pindb_sqlite::{FULL_TEXT_PURGE_CONTINUES, FULL_TEXT_PURGE_RESTARTS};
use rusqlite::Connection;

use super::tables::TableStep;
use crate::sqlite::{VirtualTableDefinition, quote_identifier, take_full_text_events};

fn run_command(connection: &Connection, name: &str, command: &str) -> rusqlite::Result<Option<TableStep>> {
    let table = quote_identifier(name);
    connection.execute_batch(&format!("INSERT INTO {table} ({table}) VALUES ('{command}')"))?;
    let events = take_full_text_events(connection);
    Ok(if events & FULL_TEXT_PURGE_RESTARTS != 0 {
        Some(TableStep::First)
    } else {
        (events & FULL_TEXT_PURGE_CONTINUES != 0).then_some(TableStep::NextMerge)
    })
}

/// Returns the next step, or `None` once the index has no term that was deleted before the first step.
pub(super) fn merge_fts5_index(
    connection: &Connection,
    name: &str,
    step: TableStep,
) -> rusqlite::Result<Option<TableStep>> {
    let command = if step == TableStep::First { "pindb-purge-start" } else { "pindb-purge-step" };
    run_command(connection, name, command)
}

/// The same as [`merge_fts5_index`], for FTS3 and FTS4.
pub(super) fn merge_fts3_index(
    connection: &Connection,
    name: &str,
    step: TableStep,
) -> rusqlite::Result<Option<TableStep>> {
    const SELECT_DEFINITION: &str =
        "SELECT rowid, sql FROM sqlite_schema WHERE type = 'table' AND name = ? COLLATE NOCASE";
    if step == TableStep::First {
        move_segments_to_purge_level(connection, name)?;
    }
    let (row_id, sql): (i64, String) =
        connection.query_row(SELECT_DEFINITION, [name], |row| row.try_into())?;
    let (table, definition) = (quote_identifier(name), VirtualTableDefinition::parse(&sql));
    if !definition.is_fts4_with_external_content()
        || connection.prepare(&format!("SELECT 1 FROM {table}")).is_ok()
    {
        return run_command(connection, name, "pindb-purge-step");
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
    let next_step = run_command(connection, name, "pindb-purge-step")?;
    write_definition(&sql)?;
    Ok(next_step)
}

/// Each language and each prefix length has 1,024 levels. A segment is older than those on lower levels, and than those
/// with a higher `idx` on its own. This keeps that order, and moves all segments to `FTS3_PURGE_LEVEL`, which is 1000.
fn move_segments_to_purge_level(connection: &Connection, name: &str) -> rusqlite::Result<()> {
    let segments = quote_identifier(&format!("{name}_segdir"));
    // The levels are negative in between, because `(level, idx)` must be unique after each row's update.
    connection.execute_batch(&format!(
        "UPDATE {segments} AS segment SET level = -(level / 1024 * 1024 + 1000), idx = age.new_idx
         FROM (SELECT rowid AS id, row_number() OVER (PARTITION BY level / 1024 ORDER BY level DESC, idx) - 1 AS new_idx
               FROM {segments}) AS age
         WHERE segment.rowid = age.id;
         UPDATE {segments} SET level = -level"
    ))
}
