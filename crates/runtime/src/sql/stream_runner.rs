//! Runs the steps of a SQL stream's request.

use std::cell::RefCell;

use pindb_storage::{Session, SqlPermissions, split_first_statement, tokenize_sql};
use rusqlite::types::ValueRef;
use rusqlite::{Statement, ffi};
use tokio::time::Instant;

use super::statement::create_sql_error;
use super::stream_types::*;
use super::transaction_control::{DeclaredTransaction, TransactionControl, parse_transaction_control};
use super::{SqlStatement, SqlValue};
use crate::error::SqlResult;
use crate::memory::ResponseMemory;
use crate::responder::Responder;
use crate::store::Store;
use crate::{CallError, ErrorCode, count_json_string_bytes};

pub(super) struct StreamRunner<'a, 'size> {
    pub store: Store<'a>,
    pub responder: &'a Responder,
    pub read_only: bool,
    pub transaction: DeclaredTransaction,
    /// When `transaction` was opened.
    pub start_time: Instant,
    pub results: Vec<Option<Result<StepOutput, StepError>>>,
    pub response_size: &'size RefCell<ResponseSize<'a>>,
    /// Whether jobs have waited for the stream's previous transaction, and so must run before its next one.
    pub has_waiting_jobs: bool,
    /// Whether the current step has stopped for those jobs.
    pub is_suspended: bool,
    /// The bytes of the current step's script that have run.
    pub script_offset: usize,
}

/// The size of a response so far.
pub(super) struct ResponseSize<'a> {
    pub memory: ResponseMemory<'a>,
    pub byte_count: usize,
}

impl ResponseSize<'_> {
    fn reserve_bytes(&mut self, byte_count: usize) -> Result<(), CallError> {
        self.byte_count += byte_count;
        self.memory.reserve_total(self.byte_count)
    }

    /// A text counts with the escapes that it has in JSON.
    fn copy_value(&mut self, value: ValueRef<'_>) -> Result<SqlValue, CallError> {
        let content_bytes = match value {
            ValueRef::Text(text) => count_json_string_bytes(text),
            value => value.as_bytes().map_or(0, <[u8]>::len),
        };
        self.reserve_bytes(size_of::<SqlValue>() + content_bytes).map(|()| value.into())
    }
}

fn describe_statement(
    prepared: &Statement<'_>,
    size: &mut ResponseSize<'_>,
) -> Result<StepOutput, CallError> {
    let count_column_bytes = |column: rusqlite::Column<'_>| {
        size_of::<SqlColumn>() + column.name().len() + column.decl_type().map_or(0, str::len)
    };
    size.reserve_bytes(prepared.columns().map(count_column_bytes).sum())?;
    let columns = prepared.columns().map(|column| SqlColumn {
        name: column.name().into(),
        declared_type: column.decl_type().map(String::from),
    });
    Ok(StepOutput {
        columns: columns.collect(),
        is_read_only: prepared.readonly(),
        is_explain: prepared.is_explain() != 0,
        ..Default::default()
    })
}

/// Prepares a client's statement, and explains the syntax error of libSQL's `ALTER COLUMN … TO`.
fn prepare_statement<'a>(session: &'a Session, sql: &str) -> Result<pindb_storage::Statement<'a>, StepError> {
    session.prepare(sql).map_err(|error| {
        let tokens: Vec<_> = tokenize_sql(sql).take(9).map(str::to_ascii_lowercase).collect();
        match &tokens.iter().map(String::as_str).collect::<Vec<_>>()[..] {
            ["alter", "table", _, "alter", "column", _, "to", ..]
            | ["alter", "table", _, ".", _, "alter", "column", _, "to"] => create_sql_error(
                "ALTER COLUMN ... TO is an extension of libSQL that pindb does not support; rebuild the table with \
                 client.migrate(), or use drizzle-kit's dialect sqlite with the entity's foreign-keys-off/ URL",
            )
            .into(),
            _ => StepError::from_sqlite(error, session),
        }
    })
}

fn has_multiple_statements(sql: &str) -> bool {
    split_first_statement(sql).is_some_and(|(_, tail)| split_first_statement(tail).is_some())
}

/// Whether the error can come from `OR FAIL` or `RAISE(FAIL)`, after which SQLite commits the statement's earlier
/// changes. With any other conflict resolution, SQLite has already undone them.
fn can_keep_changes(failure: &StepError) -> bool {
    failure.sqlite_code.is_some_and(|code| {
        code & 0xff == ffi::SQLITE_CONSTRAINT
            && !matches!(code, ffi::SQLITE_CONSTRAINT_DATATYPE | ffi::SQLITE_CONSTRAINT_FOREIGNKEY)
    })
}

impl StreamRunner<'_, '_> {
    fn evaluate_condition(&self, condition: &StepCondition) -> bool {
        match condition {
            StepCondition::Succeeded(index) => matches!(self.results.get(*index), Some(Some(Ok(_)))),
            StepCondition::Failed(index) => matches!(self.results.get(*index), Some(Some(Err(_)))),
            StepCondition::IsAutocommit => !self.transaction.is_open(),
            StepCondition::Not(condition) => !self.evaluate_condition(condition),
            StepCondition::All(conditions) => {
                conditions.iter().all(|condition| self.evaluate_condition(condition))
            }
            StepCondition::Any(conditions) => {
                conditions.iter().any(|condition| self.evaluate_condition(condition))
            }
        }
    }

    /// A SQL error fails only its step. Any other error fails the request.
    pub fn run_step(&mut self, step: &SqlStep) -> Result<(), CallError> {
        if self.store.interrupt.should_stop() {
            return Err(self.store.abort(CallError::deadline_exceeded()));
        }
        let (initial_sequence, is_resumed_script) = (self.store.get_sequence(), self.script_offset > 0);
        let is_enabled = is_resumed_script
            || step.condition.as_ref().is_none_or(|condition| self.evaluate_condition(condition));
        let result = match is_enabled.then(|| self.run_command(&step.command)) {
            _ if self.is_suspended => return Ok(()),
            Some(Ok(output)) => Some(Ok(StepOutput { is_autocommit: !self.transaction.is_open(), ..output })),
            Some(Err(StepError { error, .. }))
                if !matches!(error.code, ErrorCode::SqlError | ErrorCode::Forbidden) =>
            {
                return Err(error);
            }
            // A script commits its earlier statements, and `OR FAIL` a statement's earlier rows.
            Some(Err(failure)) if is_resumed_script || self.store.get_sequence() != initial_sequence => {
                Some(Err(StepError { error: failure.error.into_unknown(), ..failure }))
            }
            result => result,
        };
        if let Some(Err(failure)) = &result {
            let reservation = self.response_size.borrow_mut().reserve_bytes(failure.error.message.len());
            reservation.map_err(|error| self.store.abort(error))?;
        }
        self.results.push(result);
        Ok(())
    }

    fn run_command(&mut self, command: &SqlCommand) -> Result<StepOutput, StepError> {
        match command {
            SqlCommand::Execute { statement, returns_rows } => {
                match parse_transaction_control(&statement.sql) {
                    Some(_) if has_multiple_statements(&statement.sql) => {
                        return Err(create_sql_error(rusqlite::Error::MultipleStatement.to_string()).into());
                    }
                    Some(control) => self.control_transaction(control, &statement.sql)?,
                    None => return self.execute_statement(statement, *returns_rows),
                }
            }
            SqlCommand::ExecuteScript(sql) => self.execute_script(sql)?,
            SqlCommand::Describe(sql) if parse_transaction_control(sql).is_none() => {
                let size = self.response_size;
                return self.run_in_transaction(|session, _| {
                    // A pragma takes effect when it is prepared, but a description must have no effect.
                    let connection_state = session.get_connection_state();
                    let prepared = prepare_statement(session, sql);
                    session.set_connection_state(connection_state);
                    let (prepared, size) = (prepared?, &mut *size.borrow_mut());
                    size.reserve_bytes(prepared.parameter_count() * size_of::<Option<String>>())?;
                    let names = (1..=prepared.parameter_count())
                        .map(|index| prepared.parameter_name(index).map(String::from));
                    Ok(StepOutput {
                        parameter_names: names.collect(),
                        ..describe_statement(&prepared, size)?
                    })
                });
            }
            SqlCommand::Close => self.roll_back(),
            SqlCommand::Describe(_) | SqlCommand::GetAutocommit => {}
        }
        Ok(StepOutput::default())
    }

    fn roll_back(&mut self) {
        self.store.roll_back();
        // After a timeout the store has no open transaction, but the baton may have `defer_foreign_keys` set.
        self.store.session.set_declared_transaction(false);
        self.transaction = DeclaredTransaction::default();
    }

    fn control_transaction(&mut self, control: TransactionControl, sql: &str) -> Result<(), StepError> {
        if self.transaction.is_open() && control == TransactionControl::RollBack {
            self.roll_back();
            return Ok(());
        }
        if self.transaction.is_aborted {
            self.transaction.end_aborted(&control)?;
        }
        if !self.transaction.is_open() {
            if self.has_waiting_jobs
                && matches!(control, TransactionControl::Begin { .. } | TransactionControl::Savepoint(_))
            {
                self.is_suspended = true;
                return Ok(());
            }
            self.start_time = Instant::now();
        }
        let result = self
            .run_in_transaction(|session, transaction| transaction.execute_control(session, control, sql));
        // SQLite also resets `defer_foreign_keys` when such a statement fails for lack of a transaction.
        self.store.session.set_declared_transaction(self.transaction.is_open());
        result
    }

    /// Runs `action`, and then commits unless a declared transaction is open.
    fn run_in_transaction<T>(
        &mut self,
        action: impl FnOnce(&Session, &mut DeclaredTransaction) -> Result<T, StepError>,
    ) -> Result<T, StepError> {
        self.transaction.check_not_aborted()?;
        let can_write = !self.read_only && !self.transaction.is_read_only();
        let session = self.store.begin_for_application()?;
        session.set_permissions(SqlPermissions { can_write, can_use_savepoints: true });
        let mut result = action(session, &mut self.transaction);
        session.set_permissions(SqlPermissions::default());
        let is_autocommit = !self.transaction.is_open();
        if is_autocommit
            && result.as_ref().err().is_none_or(can_keep_changes)
            && let Err(error) = session.check_deferred_constraints()
        {
            session.discard_change_count();
            result = Err(StepError::from_sqlite(error, session));
        }
        // `defer_foreign_keys` ends with a transaction, but SQLite starts none for a statement such as a pragma.
        let is_without_transaction =
            is_autocommit && !session.has_accessed_database() && session.get_failure().is_none();
        let kept_state = is_without_transaction.then(|| session.get_connection_state());
        let result = match result {
            Err(failure)
                if self.store.get_failure().is_some() || (is_autocommit && !can_keep_changes(&failure)) =>
            {
                // SQLite would return to autocommit, in which the transaction's later statements commit by themselves.
                self.transaction.is_aborted = !is_autocommit;
                Err(StepError { error: self.store.abort(failure.error), ..failure })
            }
            result if is_autocommit => {
                self.store.commit(|| self.responder.claim())?;
                result
            }
            result => result,
        };
        if let Some(state) = kept_state {
            self.store.session.set_connection_state(state);
        }
        result
    }

    fn execute_statement(
        &mut self,
        statement: &SqlStatement,
        returns_rows: bool,
    ) -> Result<StepOutput, StepError> {
        let (size, initial_bytes) = (self.response_size, self.response_size.borrow().byte_count);
        let result = self.run_in_transaction(|session, _| {
            let size = &mut *size.borrow_mut();
            let (mut prepared, mut rows) = (prepare_statement(session, &statement.sql)?, Vec::new());
            let changed_row_count = statement.execute(session, &mut prepared, |row| {
                if returns_rows {
                    let column_count = row.as_ref().column_count();
                    let mut values = Vec::with_capacity(column_count);
                    for index in 0..column_count {
                        values.push(size.copy_value(row.get_ref(index).map_sql_error(session)?)?);
                    }
                    rows.push(values);
                }
                Ok(())
            })?;
            let last_insert_rowid = (!prepared.readonly()).then(|| session.get_last_insert_rowid());
            Ok(StepOutput {
                rows,
                changed_row_count,
                last_insert_rowid,
                ..describe_statement(&prepared, size)?
            })
        });
        result.inspect_err(|_| size.borrow_mut().byte_count = initial_bytes)
    }

    fn execute_script(&mut self, whole_script: &str) -> Result<(), StepError> {
        let mut script = &whole_script[std::mem::take(&mut self.script_offset)..];
        while let Some((sql, tail)) = split_first_statement(script) {
            match parse_transaction_control(sql) {
                Some(control) => self.control_transaction(control, sql)?,
                None => self.run_in_transaction(|session, _| {
                    SqlStatement::default()
                        .execute(session, &mut *prepare_statement(session, sql)?, |_| Ok(()))
                        .map(drop)
                })?,
            }
            if self.is_suspended {
                self.script_offset = whole_script.len() - script.len();
                break;
            }
            script = tail;
        }
        Ok(())
    }
}
