//! Predicts from its text whether a client's SQL writes. That decides only whether it waits for running handlers.

use pindb_storage::tokenize_sql;

use super::batch_body::JsonBatch;
use super::{SqlCommand, SqlStatement, SqlStep};
use crate::Operation;

pub(crate) fn may_write(operation: &Operation) -> bool {
    match operation {
        Operation::Sql { body, read_only: false } => {
            let mut has_write = false;
            let result = JsonBatch::parse(body, false).and_then(|batch| {
                batch.visit_statements(|statement| {
                    has_write = has_write || has_writing_statement(&statement.sql);
                    Ok(())
                })
            });
            result.is_ok() && has_write
        }
        Operation::SqlStream(request) => !request.read_only && has_writing_step(&request.steps),
        _ => false,
    }
}

pub(super) fn has_writing_step(steps: &[SqlStep]) -> bool {
    steps.iter().any(|step| match &step.command {
        SqlCommand::Execute { statement: SqlStatement { sql, .. }, .. } | SqlCommand::ExecuteScript(sql) => {
            has_writing_statement(sql)
        }
        SqlCommand::Describe(_) | SqlCommand::GetAutocommit | SqlCommand::Close => false,
    })
}

/// The start of a transaction counts, because no handler can finish while that is open.
fn has_writing_statement(sql: &str) -> bool {
    let mut tokens = tokenize_sql(sql);
    while let Some(keyword) = tokens.find(|token| *token != ";") {
        let tail: Vec<_> = tokens.by_ref().take_while(|token| *token != ";").collect();
        let has_word = |word: &str| tail.iter().any(|token| token.eq_ignore_ascii_case(word));
        let is_write = match keyword.to_ascii_lowercase().as_str() {
            "select" | "values" | "explain" | "commit" | "end" | "rollback" | "release" => false,
            "with" => ["into", "update", "delete"].into_iter().any(has_word),
            "pragma" => {
                has_word("optimize")
                    || (tail.len() > 2 && ["user_version", "application_id"].into_iter().any(has_word))
            }
            "begin" => !has_word("readonly"),
            _ => true,
        };
        if is_write {
            return true;
        }
    }
    false
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn predicts_writes_from_keywords() {
        for sql in [
            "/* a */ insert INTO t VALUES (1)",
            "SELECT 1; DROP TABLE t",
            "WITH a AS (SELECT 1) REPLACE INTO t SELECT * FROM a",
            "PRAGMA user_version = 1",
            "BEGIN",
            "SAVEPOINT a",
        ] {
            assert!(has_writing_statement(sql), "{sql}");
        }
        for sql in [
            "",
            "SELECT 'DELETE'; VALUES (1);",
            "WITH a AS (SELECT replace('a', 'b', 'c')) SELECT * FROM a",
            "PRAGMA foreign_keys = ON; PRAGMA user_version",
            "BEGIN TRANSACTION READONLY; SELECT 1; COMMIT",
        ] {
            assert!(!has_writing_statement(sql), "{sql}");
        }
    }
}
