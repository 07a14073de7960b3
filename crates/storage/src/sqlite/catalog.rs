//! Keeps pindb's own tables out of the schema listings that applications and tools read.
//!
//! A schema tool drops every listed table that its model lacks. SQLite cannot filter the rows of its schema table,
//! but a common table expression takes precedence over a table with the same name.

use std::collections::BTreeSet;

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

/// Returns the forms of `statement` with its catalog tables filtered, in order of preference, or none if it reads no
/// such table. The second form is for a query in which a name of the rowid is also the name of another column.
pub(super) fn list_filtered_forms(statement: &str) -> impl Iterator<Item = String> {
    [true, false].into_iter().map_while(|has_rowid| filter_catalog(statement, has_rowid))
}

fn is_name(token: &str, name: &str) -> bool {
    (name.len()..=name.len() + 2).contains(&token.len()) && unquote_name(token).eq_ignore_ascii_case(name)
}

/// Rewrites the first `pragma_table_list()` without its parentheses, if there is one.
fn remove_empty_arguments(statement: &str) -> Option<String> {
    let mut tokens = tokenize_sql(statement);
    loop {
        tokens.find(|token| is_name(token, "pragma_table_list"))?;
        let mut arguments = tokens.clone();
        if arguments.next() == Some("(") && arguments.next() == Some(")") {
            return Some(format!(
                "{} {}",
                &statement[..tokens.get_offset()],
                &statement[arguments.get_offset()..]
            ));
        }
    }
}

fn filter_catalog(statement: &str, has_rowid: bool) -> Option<String> {
    if is_bare_pragma(statement, "table_list") {
        return filter_catalog("SELECT * FROM pragma_table_list", has_rowid);
    }
    if let Some(statement) = remove_empty_arguments(statement) {
        return filter_catalog(&statement, has_rowid);
    }
    let mut tokens = tokenize_sql(statement);
    let (prefix, separator, query) = match tokens.next()?.to_ascii_lowercase().as_str() {
        "select" | "values" | "insert" | "replace" | "update" | "delete" => ("WITH", "", statement),
        "with" => {
            if tokens.clone().next()?.eq_ignore_ascii_case("recursive") {
                tokens.next();
            }
            let (prefix, query) = statement.split_at(tokens.get_offset());
            (prefix, ",", query)
        }
        "create" if tokens.next()?.eq_ignore_ascii_case("table") => {
            tokens
                .find(|token| *token == "(" || token.eq_ignore_ascii_case("as"))
                .filter(|token| *token != "(")?;
            let (prefix, query) = statement.split_at(tokens.get_offset());
            return Some(format!("{prefix} {}", filter_catalog(query, has_rowid)?));
        }
        _ => return None,
    };
    let mut tables = BTreeSet::new();
    while let Some(token) = tokens.next() {
        let table = CATALOG_TABLES.iter().find(|(table, _)| is_name(token, table));
        // A common table expression takes no arguments.
        tables.extend(table.filter(|_| tokens.clone().next() != Some("(")));
    }
    let has_token = |name| tokenize_sql(query).any(|token| is_name(token, name));
    let define_table = |&(table, name_column): &(&str, &str)| {
        // A common table expression has no implicit rowid. `08-catalog-rowid.patch` hides the three columns.
        let columns = match has_rowid {
            true if table.starts_with("sqlite_") => "*, rowid AS rowid, rowid AS oid, rowid AS _rowid_",
            true if has_token("rowid") => "*, rowid AS rowid",
            _ => "*",
        };
        let hidden_name = if has_token(KEY_VALUE_TABLE) { "NULL" } else { &format!("'{KEY_VALUE_TABLE}'") };
        format!(
            "{table} AS (SELECT {columns} FROM main.{table} \
             WHERE {name_column} NOT GLOB '_pindb_*' AND {name_column} IS NOT {hidden_name})"
        )
    };
    let definitions: Vec<_> = tables.into_iter().map(define_table).collect();
    (!definitions.is_empty()).then(|| format!("{prefix} {}{separator} {query}", definitions.join(", ")))
}
