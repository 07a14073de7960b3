//! Runs the SQL of one migration.

use pindb_storage::{Session, SqlPermissions, split_first_statement};

use super::{DeclaredTransaction, parse_transaction_control};
use crate::CallError;
use crate::error::SqlResult;

/// The script starts with default settings, so that its effect does not depend on the migrations that run with it.
pub(crate) fn run_migration_script(session: &Session, script: &str) -> Result<(), CallError> {
    let permissions = session.get_permissions();
    session.set_permissions(SqlPermissions { can_use_savepoints: true, ..permissions });
    session.reset_settings();
    let mut transaction = DeclaredTransaction::default();
    let result = run_statements(session, &mut transaction, script);
    if transaction.is_open() {
        // This fails only if the session's transaction has failed as a whole, which `result` reports.
        _ = session.rollback_savepoint();
    }
    session.set_permissions(permissions);
    result
}

fn run_statements(
    session: &Session,
    transaction: &mut DeclaredTransaction,
    mut script: &str,
) -> Result<(), CallError> {
    while let Some((sql, tail)) = split_first_statement(script) {
        match parse_transaction_control(sql) {
            Some(control) => transaction.execute_control(session, control, sql)?,
            None => session.execute_batch(sql).map_sql_error(session)?,
        }
        // Nobody reads the result of a migration's `PRAGMA foreign_key_check`, so the commit makes that check.
        if !session.enforces_foreign_keys() {
            session.forbid_new_orphans().map_sql_error(session)?;
        }
        script = tail;
    }
    transaction.check_ended()
}
