//! Execution of SQL streams, and the transactions that stay open between their requests.

use std::sync::Arc;
use std::time::{Duration, Instant};

use pindb_storage::{Session, SqlPermissions};
use rusqlite::Statement;
use tokio_util::task::AbortOnDropHandle;
use tokio_util::task::task_tracker::TaskTrackerToken;

use super::statement::create_sql_error;
use super::stream_types::*;
use super::transaction_control::{TransactionControl, parse_transaction_control};
use super::{SqlStatement, SqlValue};
use crate::application::Class;
use crate::gate::Output;
use crate::job::Job;
use crate::responder::{CallResult, Responder};
use crate::slot::Slot;
use crate::state::{EntityState, ExclusiveWork};
use crate::store::{DetachedStore, Store};
use crate::{CallError, ErrorCode, Interrupt, Response, migrations};

/// A transaction that waits for its stream's next request.
pub(crate) struct OpenTransaction {
    pub stream_id: u128,
    pub expiry_time: Instant,
    class: Arc<Class>,
    suspended: DetachedStore,
    mode: TransactionMode,
    _expiry_timer: AbortOnDropHandle<Option<()>>,
    _drain_token: TaskTrackerToken,
}

#[derive(Clone, Copy)]
struct TransactionMode {
    read_only: bool,
    start_time: Instant,
}

struct StreamRunner<'a> {
    store: Store<'a>,
    responder: &'a Responder,
    read_only: bool,
    /// Present between `BEGIN` and the transaction's end.
    mode: Option<TransactionMode>,
    results: Vec<Option<Result<StepOutput, StepError>>>,
    response_bytes: usize,
}

fn describe_statement(prepared: &Statement<'_>) -> StepOutput {
    let columns = prepared.columns().map(|column| SqlColumn {
        name: column.name().into(),
        declared_type: column.decl_type().map(String::from),
    });
    StepOutput {
        columns: columns.collect(),
        is_read_only: prepared.readonly(),
        is_explain: prepared.is_explain() != 0,
        ..Default::default()
    }
}

impl StreamRunner<'_> {
    fn evaluate_condition(&self, condition: &StepCondition) -> bool {
        match condition {
            StepCondition::Succeeded(index) => matches!(self.results.get(*index), Some(Some(Ok(_)))),
            StepCondition::Failed(index) => matches!(self.results.get(*index), Some(Some(Err(_)))),
            StepCondition::IsAutocommit => self.mode.is_none(),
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
    fn run_step(&mut self, step: &SqlStep) -> Result<(), CallError> {
        if self.store.interrupt.should_stop() {
            return Err(self.store.abort(CallError::deadline_exceeded()));
        }
        let is_enabled = step.condition.as_ref().is_none_or(|condition| self.evaluate_condition(condition));
        let result = match is_enabled.then(|| self.run_command(&step.command)) {
            Some(Ok(output)) => Some(Ok(StepOutput { is_autocommit: self.mode.is_none(), ..output })),
            Some(Err(StepError { error, .. }))
                if !matches!(error.code, ErrorCode::SqlError | ErrorCode::Forbidden) =>
            {
                return Err(error);
            }
            result => result,
        };
        self.results.push(result);
        Ok(())
    }

    fn run_command(&mut self, command: &SqlCommand) -> Result<StepOutput, StepError> {
        match command {
            SqlCommand::Execute { statement, returns_rows } => {
                match parse_transaction_control(&statement.sql) {
                    Some((control, "")) => self.control_transaction(control)?,
                    Some(_) => return Err(rusqlite::Error::MultipleStatement.into()),
                    None => return self.execute_statement(statement, *returns_rows),
                }
            }
            SqlCommand::ExecuteScript(sql) => self.execute_script(sql)?,
            SqlCommand::Describe(sql) if parse_transaction_control(sql).is_none() => {
                return self.run_in_transaction(|session| {
                    let prepared = session.prepare(sql)?;
                    let names = (1..=prepared.parameter_count())
                        .map(|index| prepared.parameter_name(index).map(String::from));
                    Ok(StepOutput { parameter_names: names.collect(), ..describe_statement(&prepared) })
                });
            }
            SqlCommand::Close if self.mode.is_some() => {
                self.control_transaction(TransactionControl::RollBack)?
            }
            SqlCommand::Describe(_) | SqlCommand::GetAutocommit | SqlCommand::Close => {}
        }
        Ok(StepOutput::default())
    }

    fn control_transaction(&mut self, control: TransactionControl) -> Result<(), CallError> {
        match (control, self.mode) {
            (TransactionControl::Begin { read_only }, None) => {
                self.mode = Some(TransactionMode { read_only, start_time: Instant::now() });
                Ok(())
            }
            (TransactionControl::Begin { .. }, Some(_)) => {
                Err(create_sql_error("a transaction is already open"))
            }
            (_, None) => Err(create_sql_error("no transaction is active")),
            (TransactionControl::Commit, Some(_)) => {
                self.mode = None;
                self.store.commit(|| self.responder.claim())
            }
            (TransactionControl::RollBack, Some(_)) => {
                self.mode = None;
                self.store.roll_back();
                Ok(())
            }
        }
    }

    /// Runs `action` in the open transaction, or else in one of its own.
    fn run_in_transaction<T>(
        &mut self,
        action: impl FnOnce(&Session) -> Result<T, StepError>,
    ) -> Result<T, StepError> {
        let can_write = !self.read_only && self.mode.is_none_or(|mode| !mode.read_only);
        let session = self.store.begin()?;
        session.set_permissions(SqlPermissions { can_write, can_use_savepoints: self.mode.is_some() });
        let result = action(session);
        session.set_permissions(SqlPermissions::default());
        match result {
            Ok(output) if self.mode.is_none() => {
                Ok(self.store.commit(|| self.responder.claim()).map(|()| output)?)
            }
            Err(failure) if self.mode.is_none() || self.store.get_failure().is_some() => {
                self.mode = None;
                Err(StepError { error: self.store.abort(failure.error), ..failure })
            }
            result => result,
        }
    }

    fn execute_statement(
        &mut self,
        statement: &SqlStatement,
        returns_rows: bool,
    ) -> Result<StepOutput, StepError> {
        let (host, mut response_bytes) = (self.store.slot.get_host(), self.response_bytes);
        let output = self.run_in_transaction(|session| {
            let (mut prepared, mut rows) = (session.prepare(&statement.sql)?, Vec::new());
            let changed_row_count = statement.execute::<StepError>(session, &mut prepared, |row| {
                if returns_rows {
                    let values = (0..row.as_ref().column_count()).map(|index| {
                        let value = SqlValue::from(row.get_ref(index)?);
                        response_bytes += value.get_memory_bytes();
                        host.check_response_size(response_bytes).map(|()| value)
                    });
                    rows.push(values.collect::<Result<_, _>>()?);
                }
                Ok(())
            })?;
            let last_insert_rowid = (!prepared.readonly()).then(|| session.get_last_insert_rowid());
            Ok(StepOutput { rows, changed_row_count, last_insert_rowid, ..describe_statement(&prepared) })
        })?;
        self.response_bytes = response_bytes;
        Ok(output)
    }

    fn execute_script(&mut self, mut sql: &str) -> Result<(), StepError> {
        while !sql.is_empty() {
            sql = match parse_transaction_control(sql) {
                Some((control, tail)) => self.control_transaction(control).map(|()| tail)?,
                None => self.run_in_transaction(|session| {
                    let Some((mut prepared, tail)) = session.prepare_first(sql)? else { return Ok("") };
                    SqlStatement::default().execute(session, &mut prepared, |_| Ok(())).map(|_| tail)
                })?,
            };
        }
        Ok(())
    }
}

impl EntityState {
    pub fn handle_sql_stream(&mut self, slot: &Arc<Slot>, request: &SqlStreamRequest, responder: Responder) {
        let mut has_committed = false;
        let mut result = self.run_sql_stream(slot, request, &responder, &mut has_committed);
        if has_committed {
            self.invalidate_instance();
            result = result.map_err(CallError::into_unknown);
        }
        slot.send_output(
            self.get_stored().metadata.sequence,
            has_committed,
            Output::Response(responder, result),
        );
    }

    fn run_sql_stream(
        &mut self,
        slot: &Arc<Slot>,
        request: &SqlStreamRequest,
        responder: &Responder,
        has_committed: &mut bool,
    ) -> CallResult {
        let (class, suspended, mode) = match (self.exclusive_work.take(), request.is_in_transaction) {
            (Some(ExclusiveWork::SqlTransaction(open)), true) => {
                (open.class, open.suspended, Some(open.mode))
            }
            (_, true) => {
                let message =
                    "the transaction was rolled back, because it timed out or the entity changed its owner";
                return Err(CallError::not_applied(ErrorCode::TransactionClosed, message));
            }
            (unknown_transaction, false) => {
                drop(unknown_transaction);
                let class = self.select_class(slot)?;
                migrations::migrate_if_possible(slot, self.get_stored(), &class)?;
                let detached = DetachedStore::open(slot, self.get_stored(), &class)?;
                (class, detached, None)
            }
        };
        let interrupt = Interrupt::new(slot.partition.clone(), Duration::MAX, Some(responder.deadline));
        let store = Store::resume(slot, self.get_stored(), &class, suspended, interrupt);
        let initial_sequence = store.get_sequence();
        let mut runner = StreamRunner {
            store,
            responder,
            read_only: request.read_only,
            mode,
            results: Vec::new(),
            response_bytes: 0,
        };
        let result = request.steps.iter().try_for_each(|step| runner.run_step(step));
        let StreamRunner { store, mode, results, .. } = runner;
        let sequence = store.get_sequence();
        *has_committed = sequence != initial_sequence;
        result?;

        let suspended = store.detach();
        if let Some(mode) = mode {
            let config = &slot.get_host().config;
            let expiry_time = (Instant::now() + Duration::from_millis(config.transaction_idle_timeout_ms))
                .min(mode.start_time + Duration::from_millis(config.transaction_timeout_ms));
            self.exclusive_work = Some(ExclusiveWork::SqlTransaction(Box::new(OpenTransaction {
                stream_id: request.stream_id,
                expiry_time,
                class,
                suspended,
                mode,
                _expiry_timer: AbortOnDropHandle::new(slot.enqueue_at(expiry_time, Job::CheckTimeouts)),
                _drain_token: slot.partition.unfinished_work.token(),
            })));
        }
        Ok(Response {
            body: SqlStreamResponse { results, is_in_transaction: mode.is_some() }.encode(),
            sequence,
        })
    }
}
