//! Gives a full-text table that SQLite cannot open a second name and definition, for one statement.
//!
//! The alias has shadow tables and their indexes, with the root pages of the original's. No commit contains it.

use rusqlite::Connection;

use crate::sqlite::tokenize_sql;

/// No application can create a table with this prefix.
pub(super) const ALIAS_NAME: &str = "sqlite_pindb_alias";

/// The part of a `CREATE TABLE`, `CREATE VIRTUAL TABLE` or `CREATE INDEX` statement after the table's name.
pub(super) fn strip_table_name(sql: &str) -> &str {
    let mut tokens = tokenize_sql(sql);
    let token = tokens.find(|token| *token == "(" || token.eq_ignore_ascii_case("using"));
    token.map_or("", |token| &sql[tokens.get_offset() - token.len()..])
}

/// Calls `operation` while [`ALIAS_NAME`] is the table `name` with `module_clause`, which starts with `USING`. After an
/// error, the transaction must not be committed.
pub(super) fn run_with_alias<T>(
    connection: &Connection,
    name: &str,
    module_clause: &str,
    operation: impl FnOnce() -> rusqlite::Result<T>,
) -> rusqlite::Result<T> {
    // Each index must follow its table. The rows without `sql` are the automatic indexes.
    const SELECT_SHADOW_OBJECTS: &str =
        "SELECT substr(tbl_name, length(?1) + 2) AS suffix, type, rootpage, sql FROM sqlite_schema
         WHERE type IN ('table', 'index') AND substr(tbl_name, 1, length(?1) + 1) = ?1 || '_' COLLATE NOCASE
            AND instr(suffix, '_') = 0 AND tbl_name IN (SELECT name FROM temp.pragma_table_list() WHERE type = 'shadow')
         ORDER BY type DESC";
    const INSERT_OBJECT: &str = "INSERT INTO sqlite_schema VALUES (?, ?, ?, ?, ?)";
    let shadow_objects: Vec<(String, String, u32, Option<String>)> = connection
        .prepare(SELECT_SHADOW_OBJECTS)?
        .query_map([name], |row| row.try_into())?
        .collect::<rusqlite::Result<_>>()?;
    connection.execute_batch("PRAGMA writable_schema = ON")?;
    for (suffix, object_type, root_page, sql) in shadow_objects {
        let table_name = format!("{ALIAS_NAME}_{suffix}");
        let (object_name, sql) = match sql {
            None => (format!("sqlite_autoindex_{table_name}_1"), None),
            Some(sql) if object_type == "table" => {
                (table_name.clone(), Some(format!("CREATE TABLE {table_name} {}", strip_table_name(&sql))))
            }
            Some(sql) => {
                let kind = if sql.starts_with("CREATE UNIQUE") { "UNIQUE INDEX" } else { "INDEX" };
                let (index_name, columns) = (format!("{ALIAS_NAME}_{root_page}"), strip_table_name(&sql));
                let sql = format!("CREATE {kind} {index_name} ON {table_name} {columns}");
                (index_name, Some(sql))
            }
        };
        connection.execute(INSERT_OBJECT, (object_type, object_name, table_name, root_page, sql))?;
    }
    let sql = format!("CREATE VIRTUAL TABLE {ALIAS_NAME} {module_clause}");
    connection.execute(INSERT_OBJECT, ("table", ALIAS_NAME, ALIAS_NAME, 0, sql))?;
    connection.execute_batch("PRAGMA writable_schema = RESET")?;
    let result = operation()?;
    connection.execute_batch(&format!(
        "PRAGMA writable_schema = ON; DELETE FROM sqlite_schema WHERE tbl_name GLOB '{ALIAS_NAME}*';
         PRAGMA writable_schema = RESET"
    ))?;
    Ok(result)
}
