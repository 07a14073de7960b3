//! Gives a full-text table that SQLite cannot open a second name and definition, for one statement.
//!
//! The alias has shadow tables with the root pages of the original's. No commit contains it.

use rusqlite::Connection;

use crate::sqlite::tokenize_sql;

/// No application can create a table with this prefix.
pub(super) const ALIAS_NAME: &str = "sqlite_pindb_alias";

/// The part of a `CREATE TABLE` or `CREATE VIRTUAL TABLE` statement after the table's name.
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
    // The rows without `sql` are the automatic indexes, and each must follow its table.
    const SELECT_SHADOW_OBJECTS: &str =
        "SELECT substr(tbl_name, length(?1) + 2) AS suffix, rootpage, sql FROM sqlite_schema
         WHERE (type = 'table' OR sql IS NULL) AND substr(tbl_name, 1, length(?1) + 1) = ?1 || '_' COLLATE NOCASE
            AND instr(suffix, '_') = 0 AND tbl_name IN (SELECT name FROM temp.pragma_table_list() WHERE type = 'shadow')
         ORDER BY type DESC";
    const INSERT_OBJECT: &str = "INSERT INTO sqlite_schema VALUES (?, ?, ?, ?, ?)";
    let shadow_objects: Vec<(String, u32, Option<String>)> = connection
        .prepare(SELECT_SHADOW_OBJECTS)?
        .query_map([name], |row| row.try_into())?
        .collect::<rusqlite::Result<_>>()?;
    connection.execute_batch("PRAGMA writable_schema = ON")?;
    for (suffix, root_page, sql) in shadow_objects {
        let table_name = format!("{ALIAS_NAME}_{suffix}");
        let sql = sql.map(|sql| format!("CREATE TABLE {table_name} {}", strip_table_name(&sql)));
        let (object_type, object_name) = match sql {
            Some(_) => ("table", table_name.clone()),
            None => ("index", format!("sqlite_autoindex_{table_name}_1")),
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
