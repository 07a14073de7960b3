//! Predicts from its text whether a client's SQL writes. That decides only whether it waits for running handlers.

use pindb_storage::{split_first_statement, tokenize_sql};

use super::batch_body::JsonBatch;
use super::{DeclaredTransaction, SqlCommand, SqlStatement, SqlStep, parse_transaction_control};
use crate::Operation;

pub(crate) fn may_write(operation: &Operation) -> bool {
    match operation {
        Operation::Sql { body, read_only: false } => {
            // No transaction outlasts a batch.
            let (mut has_write, mut transaction) = (false, DeclaredTransaction::default());
            let result = JsonBatch::parse(body, false).and_then(|batch| {
                batch.visit_statements(|statement| {
                    has_write = has_write || has_writing_statement(&statement.sql, &mut transaction);
                    Ok(())
                })
            });
            result.is_ok() && has_write
        }
        Operation::SqlStream(request) => !request.read_only && has_writing_step(&request.steps),
        _ => false,
    }
}

/// A transaction that stays open after `steps` counts, because a later request can write in it.
pub(super) fn has_writing_step(steps: &[SqlStep]) -> bool {
    let mut transaction = DeclaredTransaction::default();
    let has_write = steps.iter().any(|step| match &step.command {
        SqlCommand::Execute { statement: SqlStatement { sql, .. }, .. } | SqlCommand::ExecuteScript(sql) => {
            has_writing_statement(sql, &mut transaction)
        }
        SqlCommand::Close => {
            transaction = DeclaredTransaction::default();
            false
        }
        SqlCommand::Describe(_) | SqlCommand::GetAutocommit => false,
    });
    has_write || (transaction.is_open() && !transaction.is_read_only())
}

/// Updates `transaction` with the statements before the first write.
fn has_writing_statement(mut sql: &str, transaction: &mut DeclaredTransaction) -> bool {
    while let Some((statement, tail)) = split_first_statement(sql) {
        match parse_transaction_control(statement) {
            // A statement that fails leaves the transaction as it was.
            Some(control) => _ = transaction.track_control(control),
            None if is_writing_statement(statement) => return true,
            None => {}
        }
        sql = tail;
    }
    false
}

fn is_writing_statement(sql: &str) -> bool {
    let mut tokens = tokenize_sql(sql).filter(|token| *token != ";");
    let Some(keyword) = tokens.next() else { return false };
    let tail: Vec<_> = tokens.collect();
    let has_word = |word: &str| tail.iter().any(|token| token.eq_ignore_ascii_case(word));
    match keyword.to_ascii_lowercase().as_str() {
        "select" | "values" | "explain" => false,
        "with" => ["into", "update", "delete"].into_iter().any(has_word),
        "pragma" => {
            has_word("optimize")
                || (tail.len() > 2 && ["user_version", "application_id"].into_iter().any(has_word))
        }
        _ => true,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_step(sql: &str) -> SqlStep {
        SqlStep { condition: None, command: SqlCommand::ExecuteScript(sql.into()) }
    }

    #[test]
    fn predicts_writes_from_keywords() {
        for sql in [
            "/* a */ insert INTO t VALUES (1)",
            "SELECT 1; DROP TABLE t",
            "WITH a AS (SELECT 1) REPLACE INTO t SELECT * FROM a",
            "PRAGMA user_version = 1",
            "BEGIN",
            "SAVEPOINT a",
            "BEGIN; DELETE FROM t; COMMIT",
            "BEGIN; COMMIT; BEGIN",
            "BEGIN; SAVEPOINT a; RELEASE a",
            "SAVEPOINT a; ROLLBACK TO a",
        ] {
            assert!(has_writing_step(&[create_step(sql)]), "{sql}");
        }
        for sql in [
            "",
            "SELECT 'DELETE'; VALUES (1);",
            "WITH a AS (SELECT replace('a', 'b', 'c')) SELECT * FROM a",
            "PRAGMA foreign_keys = ON; PRAGMA user_version",
            "BEGIN TRANSACTION READONLY; SELECT 1; COMMIT",
            "BEGIN TRANSACTION READONLY; SAVEPOINT a",
            "BEGIN IMMEDIATE; SELECT 1; COMMIT; ROLLBACK",
            "SAVEPOINT a; SELECT 1; RELEASE a",
        ] {
            assert!(!has_writing_step(&[create_step(sql)]), "{sql}");
        }
    }

    #[test]
    fn transaction_that_a_later_step_ends_is_no_write() {
        for last_step in [create_step("COMMIT"), SqlStep { condition: None, command: SqlCommand::Close }] {
            assert!(!has_writing_step(&[create_step("BEGIN DEFERRED"), create_step("SELECT 1"), last_step]));
        }
    }
}
