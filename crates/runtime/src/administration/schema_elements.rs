//! Describes a schema in a form that does not depend on how a tool spells its SQL.

use std::collections::BTreeSet;

use pindb_storage::{Session, split_token_list, tokenize_sql, unquote_name};

/// One description for each table, column, constraint, index, view and trigger. Column types and defaults are left
/// out, because tools spell them differently.
pub(super) type SchemaElements = BTreeSet<String>;

/// Each row has a description and its SQL. The rows of kind `table` have a table's name instead of a description.
const LIST_ELEMENTS: &str = "
    WITH objects AS (SELECT * FROM sqlite_schema WHERE name NOT GLOB 'sqlite_*' AND name NOT GLOB '_pindb_*'),
    tables AS MATERIALIZED (SELECT name, sql FROM objects WHERE type = 'table' AND rootpage > 0),
    columns AS (
        SELECT tables.name || '.' || info.name AS name, \"notnull\" AND NOT pk AS is_required,
            pk AND NOT EXISTS (SELECT 1 FROM pragma_index_list(tables.name) WHERE origin = 'pk') AS is_rowid
        FROM tables, pragma_table_xinfo(tables.name) AS info)
    SELECT type || ' ' || name, '', '' FROM objects
    UNION ALL SELECT name, 'table', sql FROM tables
    UNION ALL SELECT 'definition of ' || name || ': ', '', sql FROM objects WHERE type <> 'table' OR rootpage = 0
    UNION ALL SELECT 'column ' || name, '', '' FROM columns
    UNION ALL SELECT 'not null constraint on ' || name, '', '' FROM columns WHERE is_required
    UNION ALL SELECT 'integer primary key ' || name, '', '' FROM columns WHERE is_rowid
    UNION ALL SELECT 'primary key of ' || tables.name || ' (' || group_concat(info.name ORDER BY pk) || ')', '', ''
        FROM tables, pragma_table_xinfo(tables.name) AS info WHERE pk GROUP BY tables.name
    UNION ALL SELECT 'unique constraint on ' || tables.name || ' (' || group_concat(
            info.name || iif(coll = 'binary' COLLATE NOCASE, '', ' collate ' || coll) ORDER BY seqno) || ')', '', ''
        FROM tables, pragma_index_list(tables.name) AS list, pragma_index_xinfo(list.name) AS info
        WHERE origin <> 'c' AND key GROUP BY list.name
    UNION ALL SELECT format('foreign key %s (%s) to %s (%s) on update %s on delete %s', tables.name,
            group_concat(\"from\" ORDER BY seq), \"table\",
            group_concat(ifnull(\"to\", (SELECT name FROM pragma_table_xinfo(\"table\") WHERE pk = seq + 1)) ORDER BY seq),
            on_update, on_delete), '', ''
        FROM tables, pragma_foreign_key_list(tables.name) GROUP BY tables.name, id";

/// Removes the quotes of names, and the letter case of everything but string literals.
fn simplify_tokens(tokens: &[&str]) -> String {
    let (mut text, mut follows_word) = (String::new(), false);
    for &token in tokens {
        let is_word = token.len() > 1 || !token.starts_with(|first: char| first.is_ascii_punctuation());
        if is_word && follows_word {
            text.push(' ');
        }
        follows_word = is_word;
        text += &if token.starts_with('\'') { token.into() } else { unquote_name(token).to_lowercase() };
    }
    text
}

/// Lists the clauses of a column definition or a table constraint that no pragma reports.
fn list_clauses(table: &str, tokens: &[&str]) -> Vec<String> {
    const CONSTRAINT_KEYWORDS: [&str; 5] = ["constraint", "primary", "unique", "check", "foreign"];
    let simplify_name = |name: &str| unquote_name(name).to_lowercase();
    // The columns that the clauses apply to. A table constraint names them in its first list.
    let mut columns = match tokens.first() {
        Some(first) if !CONSTRAINT_KEYWORDS.contains(&first.to_lowercase().as_str()) => simplify_name(first),
        _ => String::new(),
    };
    let is_table_constraint = columns.is_empty();
    let (mut clauses, mut constraint, mut rest) = (Vec::new(), String::new(), tokens);
    while let [token, tail @ ..] = rest {
        let keyword = token.to_lowercase();
        let get_next_word =
            |index: usize| tail.get(index).map(|word| simplify_name(word)).unwrap_or_default();
        let (items, after_list) = match keyword.as_str() {
            "(" | "check" | "as" => split_token_list(rest),
            _ => (Vec::new(), tail),
        };
        let expression = items.first().map(|item| simplify_tokens(item)).unwrap_or_default();
        match keyword.as_str() {
            "(" if is_table_constraint && columns.is_empty() => {
                let names = items.iter().filter_map(|item| item.first()).map(|name| simplify_name(name));
                columns = names.collect::<Vec<_>>().join(",");
            }
            "check" => clauses.push(format!("check({expression}) of table {table}")),
            "as" => clauses.push(format!("generated column {table}.{columns} as ({expression})")),
            "collate" if get_next_word(0) != "binary" => {
                clauses.push(format!("collation {} of {table}.{columns}", get_next_word(0)));
            }
            "primary" | "unique" | "null" => constraint.clone_from(&keyword),
            "on" if get_next_word(0) == "conflict" && get_next_word(1) != "abort" => {
                let action = get_next_word(1);
                clauses.push(format!(
                    "on conflict {action} of the {constraint} constraint on {table} ({columns})"
                ));
            }
            // `NOT DEFERRABLE INITIALLY DEFERRED` is an immediate constraint.
            "not" if get_next_word(0) == "deferrable" => {
                rest = &tail[1..];
                continue;
            }
            "deferrable" if get_next_word(0) == "initially" && get_next_word(1) == "deferred" => {
                clauses.push(format!("deferral of the foreign key {table} ({columns})"));
            }
            _ => {}
        }
        rest = after_list;
    }
    clauses
}

fn list_table_clauses(table: &str, tokens: &[&str]) -> Vec<String> {
    let (items, options) = split_token_list(tokens);
    let mut clauses: Vec<_> = items.into_iter().flat_map(|item| list_clauses(table, item)).collect();
    for (keyword, tokens) in [("autoincrement", tokens), ("strict", options)] {
        if tokens.iter().any(|token| token.eq_ignore_ascii_case(keyword)) {
            clauses.push(format!("{keyword} option of table {table}"));
        }
    }
    clauses
}

pub(super) fn list_schema_elements(session: &Session) -> rusqlite::Result<SchemaElements> {
    let (mut elements, mut statement) = (SchemaElements::new(), session.prepare_internal(LIST_ELEMENTS)?);
    for row in statement.query_map([], |row| row.try_into())? {
        let (description, sql_kind, sql): (String, String, String) = row?;
        let (description, tokens) = (description.to_lowercase(), Vec::from_iter(tokenize_sql(&sql)));
        match sql_kind.as_str() {
            "table" => elements.extend(list_table_clauses(&description, &tokens)),
            _ => _ = elements.insert(description + &simplify_tokens(&tokens)),
        }
    }
    Ok(elements)
}
