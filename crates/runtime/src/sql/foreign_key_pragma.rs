//! Refuses a request that could leave foreign keys off on a stream that started with them on.
//!
//! libSQL clients close their stream, and so lose its pragmas, without telling the application. A table rebuild on
//! their next stream would then delete child rows.

use pindb_storage::{find_foreign_keys_values, split_first_statement};

use super::statement::create_sql_error;
use super::{SqlCommand, SqlStep};
use crate::CallError;

/// Fails if a step can turn foreign keys off, unless a later step without a condition only turns them on.
pub fn check_foreign_keys_restored(steps: &[SqlStep]) -> Result<(), CallError> {
    for step in steps.iter().rev() {
        let sql = match &step.command {
            SqlCommand::Execute { statement, .. } => &statement.sql,
            SqlCommand::ExecuteScript(sql) => sql,
            SqlCommand::Describe(_) | SqlCommand::GetAutocommit | SqlCommand::Close => continue,
        };
        let Some(is_enabled) = find_foreign_keys_values(sql).reduce(|left, right| left && right) else {
            continue;
        };
        if !is_enabled {
            return Err(create_sql_error(
                "PRAGMA foreign_keys = OFF would end with its libSQL stream, so no statement of the request has run; \
                 use client.migrate(), or append foreign-keys-off/ to the entity's URL",
            ));
        }
        // A script stops at its first error, so only a single statement is certain to run.
        let is_single_statement =
            split_first_statement(sql).is_some_and(|(_, tail)| split_first_statement(tail).is_none());
        if step.condition.is_none() && is_single_statement {
            break;
        }
    }
    Ok(())
}
