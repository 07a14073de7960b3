//! Checks that an uploaded database is intact, that its schema obeys the SQL guard, and that none of its data
//! would be ignored.

use std::collections::BTreeSet;
use std::ffi::CStr;

use rusqlite::{Connection, ffi};

use super::{SchemaObject, is_export, list_schema_objects, quote_identifier};
use crate::error::{Result, StorageError};
use crate::sqlite::{VirtualTableDefinition, find_internal_name, is_internal_name};

pub(super) fn validate_database(connection: &Connection) -> Result<()> {
    // The schema key recognizes virtual tables by their root page, and SQLite does not verify that column.
    let has_malformed_row = connection
        .prepare(
            "SELECT 1 FROM sqlite_schema
             WHERE typeof(type) != 'text' OR typeof(name) != 'text' OR typeof(tbl_name) != 'text'
                OR type NOT IN ('table', 'index', 'view', 'trigger')
                OR (rootpage != 0 AND name COLLATE NOCASE IN (SELECT name FROM pragma_table_list() WHERE type = 'virtual'))
                OR instr(CAST(name AS BLOB), CAST(char(0) AS BLOB)) > 0 AND length(CAST('a' AS BLOB)) = 1",
        )?
        .exists([])?;
    if has_malformed_row {
        return Err(StorageError::InvalidImport("its sqlite_schema table has a malformed row".into()));
    }
    let objects = list_schema_objects(connection)?;
    objects.iter().try_for_each(|object| validate_object(connection, object))?;
    exclude_content_checks(connection, &objects)?;
    let report: String = connection.query_row("PRAGMA integrity_check(1)", [], |row| row.get(0))?;
    if report != "ok" {
        return Err(StorageError::InvalidImport(format!("its integrity check failed: {report}")));
    }
    check_workerd_tables(connection)
}

/// Keeps `integrity_check` from refusing what ordinary SQL can write: a full-text index that differs from its external
/// content, and, in an export, rows that violate a CHECK constraint. Pages and b-tree indexes are still checked.
fn exclude_content_checks(connection: &Connection, objects: &[SchemaObject]) -> Result<()> {
    let is_export = is_export(objects);
    connection.pragma_update(None, "ignore_check_constraints", is_export)?;
    let mut unchecked_modules = BTreeSet::<&CStr>::new();
    for object in objects.iter().filter(|object| object.kind == "table" && !object.has_pages) {
        let definition = VirtualTableDefinition::parse(&object.sql);
        if definition.is_fts4_with_external_content() {
            unchecked_modules.insert(c"fts4");
        } else if is_export && definition.module == "fts5" {
            unchecked_modules.insert(c"fts5");
        }
    }
    for module in unchecked_modules {
        // SAFETY: The handle belongs to an open connection. A null module unregisters the name.
        let code = unsafe {
            ffi::sqlite3_create_module_v2(
                connection.handle(),
                module.as_ptr(),
                std::ptr::null(),
                std::ptr::null_mut(),
                None,
            )
        };
        assert_eq!(code, ffi::SQLITE_OK);
    }
    // SQLite skips a table without a module only if it has not connected to that table.
    Ok(connection.execute_batch("PRAGMA writable_schema = RESET")?)
}

/// workerd stores key-value pairs, in V8's serialization format, and alarms in tables that pindb does not read.
fn check_workerd_tables(connection: &Connection) -> Result<()> {
    for SchemaObject { name, .. } in
        list_schema_objects(connection)?.into_iter().filter(|object| object.kind == "table")
    {
        let (condition, content) = match name.to_ascii_lowercase().as_str() {
            "_cf_kv" => ("true", "key-value pairs"),
            "_cf_alarm" => ("true", "alarms"),
            // The other keys are workerd's own bookkeeping. A deleted alarm leaves a NULL.
            "_cf_metadata" => ("key = 1 AND value IS NOT NULL", "alarm"),
            _ => continue,
        };
        if connection.prepare(&format!("SELECT 1 FROM {name} WHERE {condition}"))?.exists([])? {
            return Err(StorageError::InvalidImport(format!(
                "its table {name} holds workerd's {content}, which pindb cannot read; \
                 delete those rows from the file, and recreate them through a method after the import"
            )));
        }
    }
    Ok(())
}

fn validate_object(connection: &Connection, object: &SchemaObject) -> Result<()> {
    let SchemaObject { kind, name, .. } = object;
    // An export contains the internal tables and their indexes.
    let is_internal = object.has_pages && is_internal_name(name) && is_internal_name(&object.table_name);
    if !is_internal && let Some(reserved) = find_internal_name(&object.sql) {
        return Err(StorageError::InvalidImport(format!(
            "the {kind} {name} uses the reserved name {reserved}"
        )));
    }
    if kind == "table" && !object.has_pages {
        // Without its module, a virtual table could be neither read nor dropped.
        // An FTS4 table is usable again once its external content exists.
        if let Err(error) = connection.prepare(&format!("PRAGMA table_info({})", quote_identifier(name)))
            && !(VirtualTableDefinition::parse(&object.sql).is_fts4_with_external_content()
                && error.to_string().starts_with("no such "))
        {
            return Err(StorageError::InvalidImport(format!(
                "the virtual table {name} is unusable: {error}"
            )));
        }
    }
    Ok(())
}
