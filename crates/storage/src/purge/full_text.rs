//! Merges a full-text index into one segment, in steps between which the application can use the table.
//!
//! An index records a deletion as a marker that contains the term, and drops both the marker and the entry only in a
//! merge whose output is the oldest segment. See crates/sqlite/patches/11-full-text-purge.patch.

use pindb_sqlite::{FULL_TEXT_PURGE_CONTINUES, FULL_TEXT_PURGE_RESTARTS};
use rusqlite::Connection;

use super::table_alias::{ALIAS_NAME, run_with_alias, strip_table_name};
use super::tables::TableStep;
use crate::sqlite::{VirtualTableDefinition, quote_identifier, take_full_text_events};

/// SQLite cannot open a table that has the name of one of its columns, which earlier releases let a rename cause, or an
/// FTS4 table whose external content is unreadable. The command then runs on an alias.
fn run_command(connection: &Connection, name: &str, command: &str) -> rusqlite::Result<Option<TableStep>> {
    const SELECT_DEFINITION: &str =
        "SELECT sql FROM sqlite_schema WHERE type = 'table' AND name = ? COLLATE NOCASE";
    if connection.prepare(&format!("SELECT 1 FROM {}", quote_identifier(name))).is_ok() {
        return insert_command(connection, name, command);
    }
    let sql: String = connection.query_row(SELECT_DEFINITION, [name], |row| row.get(0))?;
    run_with_alias(connection, name, &format_module_clause(&sql), || {
        insert_command(connection, ALIAS_NAME, command)
    })
}

/// The `USING` clause of a table that has the index of the table that `sql` creates, and opens without external content.
fn format_module_clause(sql: &str) -> String {
    let definition = VirtualTableDefinition::parse(sql);
    if !definition.is_fts4_with_external_content() {
        return strip_table_name(sql).to_owned();
    }
    let mut arguments = vec!["pindb_placeholder".to_owned(), "content=''".to_owned()];
    let index_options = definition.options.iter().filter(|(name, _)| name == "prefix" || name == "order");
    arguments.extend(index_options.map(|(name, value)| format!("{name}={value}")));
    format!("USING fts4({})", arguments.join(", "))
}

fn insert_command(connection: &Connection, name: &str, command: &str) -> rusqlite::Result<Option<TableStep>> {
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
    if step == TableStep::First {
        move_segments_to_purge_level(connection, name)?;
    }
    run_command(connection, name, "pindb-purge-step")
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
