//! Describes a schema in a form that does not depend on how a tool spells its SQL.

use std::collections::BTreeSet;

use pindb_storage::{Session, split_token_list, tokenize_sql, unquote_name};

/// A table, column, column's affinity or default, constraint, index, view or trigger.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SchemaElement {
    pub description: String,
    /// The table whose `CREATE TABLE` statement has the element, or else empty.
    pub table: String,
}

pub(super) type SchemaElements = BTreeSet<SchemaElement>;

/// Each row has a table, a description, a kind, SQL and a declared type. The rows of kind `table` have no description.
/// Those of kind `column` have the column's name instead, and its default as their SQL.
const LIST_ELEMENTS: &str = "
    WITH objects AS (SELECT * FROM sqlite_schema WHERE name NOT GLOB 'sqlite_*' AND name NOT GLOB '_pindb_*'),
    tables AS MATERIALIZED (SELECT name, sql FROM objects WHERE type = 'table' AND rootpage > 0),
    columns AS (
        SELECT tables.name AS owner, tables.name || '.' || info.name AS name, info.type, dflt_value,
            \"notnull\" AND NOT pk AS is_required,
            pk AND NOT EXISTS (SELECT 1 FROM pragma_index_list(tables.name) WHERE origin = 'pk') AS is_rowid
        FROM tables, pragma_table_xinfo(tables.name) AS info)
    SELECT '', type || ' ' || name, '', '', '' FROM objects
    UNION ALL SELECT name, '', 'table', sql, '' FROM tables
    UNION ALL SELECT '', 'definition of ' || name || ': ', '', sql, '' FROM objects WHERE type <> 'table' OR rootpage = 0
    UNION ALL SELECT owner, name, 'column', ifnull(dflt_value, 'null'), type FROM columns
    UNION ALL SELECT owner, 'not null constraint on ' || name, '', '', '' FROM columns WHERE is_required
    UNION ALL SELECT owner, 'integer primary key ' || name, '', '', '' FROM columns WHERE is_rowid
    UNION ALL SELECT tables.name,
            'primary key of ' || tables.name || ' (' || group_concat(info.name ORDER BY pk) || ')', '', '', ''
        FROM tables, pragma_table_xinfo(tables.name) AS info WHERE pk GROUP BY tables.name
    UNION ALL SELECT tables.name, 'unique constraint on ' || tables.name || ' (' || group_concat(
            info.name || iif(coll = 'binary' COLLATE NOCASE, '', ' collate ' || coll) ORDER BY seqno) || ')', '', '', ''
        FROM tables, pragma_index_list(tables.name) AS list, pragma_index_xinfo(list.name) AS info
        WHERE origin <> 'c' AND key GROUP BY list.name
    UNION ALL SELECT tables.name, format('foreign key %s (%s) to %s (%s) on update %s on delete %s', tables.name,
            group_concat(\"from\" ORDER BY seq), \"table\",
            group_concat(ifnull(\"to\", (SELECT name FROM pragma_table_xinfo(\"table\") WHERE pk = seq + 1)) ORDER BY seq),
            on_update, on_delete), '', '', ''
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

/// Applies SQLite's rules. The affinities INTEGER and NUMERIC store the same values.
fn determine_affinity(declared_type: &str) -> &'static str {
    let declared_type = declared_type.to_lowercase();
    let has_any = |parts: &[&str]| parts.iter().any(|part| declared_type.contains(part));
    if has_any(&["int"]) {
        "numeric"
    } else if has_any(&["char", "clob", "text"]) {
        "text"
    } else if has_any(&["blob"]) || declared_type.is_empty() {
        "blob"
    } else if has_any(&["real", "floa", "doub"]) {
        "real"
    } else {
        "numeric"
    }
}

/// Whether SQLite reads `token` as a string if it is a column's whole default.
fn is_identifier(token: &str) -> bool {
    const KEYWORDS: [&str; 6] =
        ["null", "true", "false", "current_time", "current_date", "current_timestamp"];
    let is_word =
        token.starts_with(|first: char| first.is_alphabetic() || first == '_') && !token.contains('\'');
    token.starts_with(['"', '`', '[']) || (is_word && !KEYWORDS.contains(&token.to_lowercase().as_str()))
}

/// Gives one spelling to the literals that a column with `affinity` stores as the same value.
fn simplify_default(tokens: &[&str], affinity: &str) -> String {
    let value = match tokens {
        ["(", inner @ .., ")"] if split_token_list(tokens).1.is_empty() => {
            return simplify_default(inner, affinity);
        }
        [token] if is_identifier(token) => format!("'{}'", unquote_name(token).replace('\'', "''")),
        [token] if token.eq_ignore_ascii_case("true") => "1".into(),
        [token] if token.eq_ignore_ascii_case("false") => "0".into(),
        _ => simplify_tokens(tokens),
    };
    let unquoted = value.trim_matches('\'');
    match (affinity, unquoted.parse::<i64>(), unquoted.parse::<f64>()) {
        ("blob", ..) => value,
        ("text", Ok(_), _) => format!("'{unquoted}'"),
        ("text", ..) => value,
        (_, Ok(integer), _) => integer.to_string(),
        (_, _, Ok(number)) => number.to_string(),
        _ => value,
    }
}

fn describe_column(name: &str, declared_type: &str, default_tokens: &[&str]) -> Vec<String> {
    let affinity = determine_affinity(declared_type);
    let default = Some(simplify_default(default_tokens, affinity)).filter(|value| value != "null");
    let default = default.map(|value| format!("value {value} as the default of {name}"));
    [format!("column {name}"), format!("type affinity {affinity} of {name}")]
        .into_iter()
        .chain(default)
        .collect()
}

pub(super) fn list_schema_elements(session: &Session) -> rusqlite::Result<SchemaElements> {
    let (mut elements, mut statement) = (SchemaElements::new(), session.prepare_internal(LIST_ELEMENTS)?);
    for row in statement.query_map([], |row| row.try_into())? {
        let (table, description, kind, sql, declared_type): (String, String, String, String, String) = row?;
        let (table, description) = (table.to_lowercase(), description.to_lowercase());
        let tokens = Vec::from_iter(tokenize_sql(&sql));
        let descriptions = match kind.as_str() {
            "table" => list_table_clauses(&table, &tokens),
            "column" => describe_column(&description, &declared_type, &tokens),
            _ => vec![description + &simplify_tokens(&tokens)],
        };
        elements.extend(
            descriptions.into_iter().map(|description| SchemaElement { description, table: table.clone() }),
        );
    }
    Ok(elements)
}
