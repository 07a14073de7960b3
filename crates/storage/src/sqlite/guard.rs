//! What application SQL may do.
//!
//! Two checks protect the internal tables. The authorizer sees accesses through views, triggers and virtual
//! tables. It is not told the target of a rename or a foreign key, the columns of a `USING` join, or the source
//! of an `INSERT ... SELECT *` that copies raw records, so the SQL text may not contain an internal name either.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use rusqlite::hooks::{AuthAction, AuthContext, Authorization, TransactionOperation};

use super::settings::{Setting, parse_boolean};

const INTERNAL_PREFIX: &str = "_pindb_";
pub(super) const TRANSACTION_MESSAGE: &str =
    "BEGIN, COMMIT and ROLLBACK are not allowed, since SQL already runs in a transaction";
pub(super) const READ_ONLY_MESSAGE: &str = "the statement writes, but the access is read-only";

/// Pragmas that may have an argument: they only inspect, or change only the transaction.
const UNRESTRICTED_PRAGMAS: &[&str] = &[
    "application_id",
    "foreign_key_check",
    "foreign_key_list",
    "index_info",
    "index_list",
    "index_xinfo",
    "integrity_check",
    "optimize",
    "quick_check",
    "table_info",
    "table_list",
    "table_xinfo",
    "user_version",
];
const HEADER_PRAGMAS: &[&str] = &["application_id", "user_version"];
const READABLE_PRAGMAS: &[&str] = &[
    "auto_vacuum",
    "collation_list",
    "compile_options",
    "data_version",
    "database_list",
    "encoding",
    "freelist_count",
    "function_list",
    "journal_mode",
    "module_list",
    "page_count",
    "page_size",
    "pragma_list",
    "read_uncommitted",
    "schema_version",
];
const MODULES: &[&str] = &["fts3", "fts4", "fts4aux", "fts5", "fts5vocab", "rtree", "rtree_i32"];
const FORBIDDEN_FUNCTIONS: &[&str] = &["fts3_tokenizer", "load_extension"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SqlPermissions {
    pub can_write: bool,
    /// Whether `SAVEPOINT`, `RELEASE` and `ROLLBACK TO` are allowed.
    pub can_use_savepoints: bool,
}

impl Default for SqlPermissions {
    fn default() -> Self {
        Self { can_write: true, can_use_savepoints: false }
    }
}

fn contains_name(names: &[&str], name: &str) -> bool {
    names.iter().any(|candidate| candidate.eq_ignore_ascii_case(name))
}

pub(crate) fn is_internal_name(name: &str) -> bool {
    name.get(..INTERNAL_PREFIX.len()).is_some_and(|prefix| prefix.eq_ignore_ascii_case(INTERNAL_PREFIX))
}

/// Finds a word that could name an internal object. String literals count, since SQLite accepts them as names.
/// Patterns such as `'_pindb_%'` and `'_pindb*'` do not count.
pub(crate) fn find_internal_name(sql: &str) -> Option<&str> {
    let is_separator = |character: char| !character.is_ascii_alphanumeric() && character != '_';
    sql.split_inclusive(is_separator).find_map(|piece| {
        let word = piece.trim_end_matches(is_separator);
        // The shadow tables of a virtual table with this name would have the prefix.
        let is_stem = word.eq_ignore_ascii_case("_pindb") && !piece.ends_with(['%', '*', '\\']);
        (is_stem || (word.len() > INTERNAL_PREFIX.len() && is_internal_name(word))).then_some(word)
    })
}

pub(super) fn describe_reserved_name(name: &str) -> String {
    format!(
        "{name} is reserved: SQL cannot use names that start with {INTERNAL_PREFIX} (bind such text as a parameter)"
    )
}

/// What the authorizer saw while SQLite compiled a statement.
#[derive(Clone, Copy, Default)]
pub(crate) struct StatementTraits {
    pub is_savepoint: bool,
    pub is_savepoint_rollback: bool,
    pub changes_rows: bool,
    /// A sample in `sqlite_stat4` is a copy of an index key, which outlasts its row.
    pub inserts_samples: bool,
    /// SQLite reports a `SELECT` as read-only even if it calls `optimize()` of FTS3, which rewrites the index.
    pub calls_writing_function: bool,
    pub changes_schema: bool,
    /// Whether the result columns of other statements can change.
    pub invalidates_statements: bool,
    pub is_pragma: bool,
    pub setting_change: Option<(Setting, bool)>,
    pub is_drop: bool,
    pub drops_table: bool,
}

/// The authorizer of one connection. One thread at a time uses it.
#[derive(Default)]
pub(super) struct Guard {
    /// Whether the statement that is being compiled or run is internal.
    pub is_internal: AtomicBool,
    /// `PRAGMA optimize` can count as read-only and still run `ANALYZE`, which it compiles as it runs.
    pub can_analyze: AtomicBool,
    pub has_analyzed: AtomicBool,
    pub traits: Mutex<StatementTraits>,
    pub denial: Mutex<Option<String>>,
}

impl Guard {
    pub fn authorize(&self, context: &AuthContext<'_>) -> Authorization {
        self.record_traits(&context.action);
        // A trigger or view is application SQL, whichever statement uses it.
        if self.is_internal.load(Relaxed) && context.accessor.is_none() {
            return Authorization::Allow;
        }
        let result = match context.action {
            AuthAction::Analyze { .. } if !self.can_analyze.load(Relaxed) => Err(READ_ONLY_MESSAGE.into()),
            _ => check_application_action(context),
        };
        result.unwrap_or_else(|denial| {
            *self.denial.lock() = Some(denial);
            Authorization::Deny
        })
    }

    fn record_traits(&self, action: &AuthAction<'_>) {
        use AuthAction::*;
        let mut traits = self.traits.lock();
        match *action {
            Pragma { pragma_name, pragma_value } => {
                traits.is_pragma = true;
                traits.setting_change =
                    Setting::from_pragma_name(pragma_name).zip(pragma_value.map(parse_boolean));
            }
            Analyze { .. } => {
                traits.changes_schema = true;
                self.has_analyzed.store(true, Relaxed);
            }
            Function { function_name } if function_name.eq_ignore_ascii_case("optimize") => {
                traits.calls_writing_function = true;
            }
            Savepoint { operation, .. } => {
                traits.is_savepoint = true;
                traits.is_savepoint_rollback = operation == TransactionOperation::Rollback;
            }
            AlterTable { .. } | DropTable { .. } | DropView { .. } | DropVtable { .. } => {
                (traits.changes_schema, traits.invalidates_statements) = (true, true);
            }
            Insert { table_name: "sqlite_master" } | Delete { table_name: "sqlite_master" } => {
                traits.changes_schema = true;
            }
            // Connecting a virtual table compiles an update of the schema table, which never runs.
            Update { table_name: "sqlite_master", .. } => {}
            Insert { table_name: "sqlite_stat4" } => {
                (traits.changes_rows, traits.inserts_samples) = (true, true)
            }
            Insert { .. } | Update { .. } | Delete { .. } => traits.changes_rows = true,
            _ => {}
        }
    }
}

fn check_application_action(context: &AuthContext<'_>) -> Result<Authorization, String> {
    use AuthAction::*;
    let check_names = |names: &[&str]| match names.iter().find(|name| is_internal_name(name)) {
        Some(name) => Err(describe_reserved_name(name)),
        None => Ok(Authorization::Allow),
    };
    match context.action {
        // Every way to create a temporary object inserts into the temporary schema table.
        Insert { .. } if context.database_name == Some("temp") => {
            Err("temporary tables, views and triggers are not supported".into())
        }
        Attach { .. } | Detach { .. } => Err("ATTACH and DETACH are not allowed".into()),
        Transaction { .. } => Err(TRANSACTION_MESSAGE.into()),
        // The header of the temporary database belongs to the connection.
        Pragma { pragma_name, pragma_value: Some(_) }
            if context.database_name == Some("temp") && contains_name(HEADER_PRAGMAS, pragma_name) =>
        {
            Err(format!("PRAGMA {pragma_name} cannot be changed in the temporary database"))
        }
        Pragma { pragma_name, pragma_value } => check_pragma(pragma_name, pragma_value.is_some()),
        Function { function_name } if contains_name(FORBIDDEN_FUNCTIONS, function_name) => {
            Err(format!("the function {function_name} is not allowed"))
        }
        CreateVtable { module_name, .. } if !contains_name(MODULES, module_name) => {
            Err(format!("the virtual table module {module_name} is not allowed"))
        }
        // It would read the counter of the pooled connection. The session answers the statement form itself.
        Read { table_name, .. } if table_name.eq_ignore_ascii_case("pragma_data_version") => {
            Err("pragma_data_version is not allowed; use PRAGMA data_version".into())
        }
        // Statistics contain samples of index keys.
        Analyze { table_name } if is_internal_name(table_name) => Ok(Authorization::Ignore),
        Select | Recursive | Function { .. } | Analyze { .. } | Reindex { .. } => Ok(Authorization::Allow),
        CreateIndex { index_name: name, table_name }
        | DropIndex { index_name: name, table_name }
        | CreateTrigger { trigger_name: name, table_name }
        | DropTrigger { trigger_name: name, table_name } => check_names(&[name, table_name]),
        Read { table_name: name, .. }
        | Insert { table_name: name }
        | Update { table_name: name, .. }
        | Delete { table_name: name }
        | CreateTable { table_name: name }
        | AlterTable { table_name: name, .. }
        | DropTable { table_name: name }
        | CreateVtable { table_name: name, .. }
        | DropVtable { table_name: name, .. }
        | CreateView { view_name: name }
        | DropView { view_name: name }
        | Savepoint { savepoint_name: name, .. } => check_names(&[name]),
        CreateTempTable { .. }
        | CreateTempView { .. }
        | CreateTempTrigger { .. }
        | CreateTempIndex { .. } => Err("temporary tables, views and triggers are not supported".into()),
        action => Err(format!("the operation {action:?} is not allowed")),
    }
}

fn check_pragma(name: &str, has_argument: bool) -> Result<Authorization, String> {
    if Setting::from_pragma_name(name).is_some() {
        // The value belongs to the session's `ConnectionState`, from which the connection applies it.
        Ok(if has_argument { Authorization::Ignore } else { Authorization::Allow })
    } else if contains_name(UNRESTRICTED_PRAGMAS, name)
        || (!has_argument && contains_name(READABLE_PRAGMAS, name))
    {
        Ok(Authorization::Allow)
    } else if contains_name(READABLE_PRAGMAS, name) {
        Err(format!("PRAGMA {name} cannot be changed"))
    } else {
        Err(format!("PRAGMA {name} is not allowed"))
    }
}
