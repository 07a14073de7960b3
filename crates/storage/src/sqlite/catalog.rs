//! Keeps pindb's own tables out of the schema listings that applications and tools read.
//!
//! A schema tool drops every listed table that its model lacks. SQLite cannot filter the rows of its schema table,
//! but a common table expression takes precedence over a table with the same name.

use super::script::{tokenize_sql, unquote_name};

/// Each catalog table, and its column that holds the name of a table.
const CATALOG_TABLES: [(&str, &str); 3] =
    [("sqlite_master", "tbl_name"), ("sqlite_schema", "tbl_name"), ("pragma_table_list", "name")];
/// Holds the entries of `ctx.storage.kv`.
const KEY_VALUE_TABLE: &str = "__kv";

/// Whether `statement` is the pragma `name` without an argument.
pub(crate) fn is_bare_pragma(statement: &str, name: &str) -> bool {
    let mut tokens = tokenize_sql(statement).filter(|token| *token != ";");
    if !tokens.next().is_some_and(|keyword| keyword.eq_ignore_ascii_case("pragma")) {
        return false;
    }
    let qualified_name = tokens.map(unquote_name).collect::<String>().to_ascii_lowercase();
    qualified_name.strip_prefix("main.").unwrap_or(&qualified_name) == name
}

/// Returns `statement` with its catalog tables filtered, or `None` if it is not a query that names one.
pub(super) fn filter_catalog(statement: &str) -> Option<String> {
    if is_bare_pragma(statement, "table_list") {
        return filter_catalog("SELECT * FROM pragma_table_list");
    }
    let mut tokens = tokenize_sql(statement);
    let (prefix, separator, query) = match tokens.next()?.to_ascii_lowercase().as_str() {
        "select" => ("WITH", "", statement),
        "with" => {
            if tokens.clone().next()?.eq_ignore_ascii_case("recursive") {
                tokens.next();
            }
            let (prefix, query) = statement.split_at(tokens.get_offset());
            (prefix, ",", query)
        }
        _ => return None,
    };
    let has_token = |name| tokenize_sql(query).any(|token| unquote_name(token).eq_ignore_ascii_case(name));
    let define_table = |&(table, name_column): &(&str, &str)| {
        // A common table expression has no implicit rowid.
        let columns = if has_token("rowid") && !has_token("*") { "*, rowid AS rowid" } else { "*" };
        let hidden_name = if has_token(KEY_VALUE_TABLE) { "NULL" } else { &format!("'{KEY_VALUE_TABLE}'") };
        format!(
            "{table} AS (SELECT {columns} FROM main.{table} \
             WHERE {name_column} NOT GLOB '_pindb_*' AND {name_column} IS NOT {hidden_name})"
        )
    };
    let definitions: Vec<_> =
        CATALOG_TABLES.iter().filter(|(table, _)| has_token(table)).map(define_table).collect();
    (!definitions.is_empty()).then(|| format!("{prefix} {}{separator} {query}", definitions.join(", ")))
}
