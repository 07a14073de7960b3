//! Refuses a request that could leave foreign keys off on a stream that started with them on.
//!
//! libSQL clients close their stream, and so lose its pragmas, without telling the application. A table rebuild on
//! their next stream would then delete child rows.

use pindb_protocol::ProtocolVersion;
use pindb_storage::{find_foreign_keys_values, split_first_statement};

use super::checkpoint::Checkpoint;
use super::statement::create_sql_error;
use super::{SqlCommand, SqlStep, SqlStreamRequest, SqlStreamResponse, SqlValue, StepOutput};
use crate::CallError;
use crate::host::Host;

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

/// The owner's response to a request that fails [`check_foreign_keys_restored`], which a forwarding node of protocol
/// version 3 does not run.
///
/// Its `Close` step fails too, so that node returns a baton. The checkpoint in it is invalid, which ends the connection.
pub(super) fn refuse_unchecked_request(
    host: &Host,
    request: &SqlStreamRequest,
) -> Result<Option<SqlStreamResponse>, CallError> {
    if (host.get_cluster_version)() >= ProtocolVersion::V4
        || Checkpoint::from_request(request)?.is_none_or(|checkpoint| checkpoint.accepts_any_pragma)
    {
        return Ok(None);
    }
    let Err(error) = check_foreign_keys_restored(&request.steps) else { return Ok(None) };
    let checkpoint = StepOutput { rows: vec![vec![SqlValue::Text("refused".into())]], ..Default::default() };
    // `@libsql/client` handles only the first error of a batch, whose later steps have conditions.
    let step_results = (request.steps[1..].iter().enumerate())
        .map(|(index, step)| (index == 0 || step.condition.is_none()).then(|| Err(error.clone().into())));
    let results = [Some(Ok(checkpoint))].into_iter().chain(step_results).collect();
    Ok(Some(SqlStreamResponse { results, is_in_transaction: request.is_in_transaction }))
}
