//! The requests of SQL streams, and the transactions that stay open between them.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use pindb_flow_control::MemoryCharge;
use pindb_protocol::Sequence;
use pindb_storage::tokenize_sql;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;
use tokio_util::task::task_tracker::TaskTrackerToken;

use super::SqlStatement;
use super::checkpoint::Checkpoint;
use super::handler_wait::HandlerWait;
use super::stream_runner::{ResponseSize, StreamRunner};
use super::stream_types::*;
use super::transaction_control::{DeclaredTransaction, TransactionControl, parse_transaction_control};
use super::write_prediction::has_writing_step;
use crate::application::Class;
use crate::gate::Output;
use crate::job::{Action, Job};
use crate::memory::ResponseMemory;
use crate::responder::Responder;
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
    transaction: DeclaredTransaction,
    start_time: Instant,
    _expiry_timer: AbortOnDropHandle<Option<()>>,
    _drain_token: TaskTrackerToken,
    /// Counts the schema that the connection has parsed.
    _schema_memory: MemoryCharge,
}

/// Whether the first of `steps` that runs SQL ends the transaction without a commit.
pub fn starts_with_rollback(steps: &[SqlStep]) -> bool {
    let check_command = |step: &SqlStep| match &step.command {
        SqlCommand::Execute { statement: SqlStatement { sql, .. }, .. } | SqlCommand::ExecuteScript(sql) => {
            Some(parse_transaction_control(sql) == Some(TransactionControl::RollBack))
        }
        SqlCommand::Close => Some(true),
        SqlCommand::Describe(_) | SqlCommand::GetAutocommit => None,
    };
    steps.iter().find_map(check_command) == Some(true)
}

/// Whether `step` closes the stream, or has a statement that may commit or roll back.
fn can_end_transaction(step: &SqlStep) -> bool {
    const KEYWORDS: [&str; 4] = ["commit", "end", "release", "rollback"];
    match &step.command {
        SqlCommand::Execute { statement: SqlStatement { sql, .. }, .. } | SqlCommand::ExecuteScript(sql) => {
            let mut is_statement_start = true;
            tokenize_sql(sql).any(|token| {
                std::mem::replace(&mut is_statement_start, token == ";")
                    && KEYWORDS.iter().any(|keyword| keyword.eq_ignore_ascii_case(token))
            })
        }
        SqlCommand::Close => true,
        SqlCommand::Describe(_) | SqlCommand::GetAutocommit => false,
    }
}

/// The state of a request that has ended one transaction, and waits for other jobs before it opens the next.
struct Continuation {
    /// Has the baton's request count, and the current connection state.
    checkpoint: Option<Checkpoint>,
    results: Vec<Option<Result<StepOutput, StepError>>>,
    script_offset: usize,
    response_bytes: usize,
    has_committed: bool,
    _results_memory: MemoryCharge,
}

enum StreamProgress {
    Finished(Response),
    Suspended(Continuation),
}

/// Returns the checkpoint of `request`, if no earlier copy of the request can have had an effect.
fn check_baton(
    slot: &Slot,
    request: &SqlStreamRequest,
    sequence: Sequence,
) -> Result<Option<Checkpoint>, CallError> {
    let Some(checkpoint) = Checkpoint::from_request(request)? else { return Ok(None) };
    match slot.get_host().sql_streams.check_request(slot, request.stream_id, &checkpoint, sequence) {
        Err(error) if error.code == ErrorCode::StreamExpired && request.is_in_transaction => {
            // No copy of such a request can have committed. A ROLLBACK is excluded, because clients send it with the
            // same baton after a COMMIT whose response was lost.
            if !request.steps.iter().any(can_end_transaction) {
                let message =
                    "the transaction is no longer open, and its stream has expired; open a new stream";
                return Err(CallError::not_applied(ErrorCode::TransactionClosed, message));
            }
            let message = "the stream has expired, and its transaction has ended; if an earlier request with \
                           this baton had a COMMIT, it may have committed";
            Err(CallError::unknown(ErrorCode::StreamExpired, message))
        }
        result => result.map(|()| Some(checkpoint)),
    }
}

impl EntityState {
    pub fn handle_sql_stream(
        &mut self,
        slot: &Arc<Slot>,
        request: Arc<SqlStreamRequest>,
        responder: Responder,
    ) {
        self.continue_sql_stream(slot, request, responder, None);
    }

    /// The jobs that have run since the request's previous transaction may have started handlers.
    fn resume_sql_stream(
        &mut self,
        slot: &Arc<Slot>,
        request: Arc<SqlStreamRequest>,
        responder: Responder,
        continuation: Continuation,
        has_blocked: bool,
    ) {
        if has_blocked {
            self.end_sql_wait();
        }
        let may_write =
            || !request.read_only && has_writing_step(&request.steps[continuation.results.len()..]);
        let Some(wait) = self.select_handler_wait(&responder, has_blocked, may_write) else {
            return self.continue_sql_stream(slot, request, responder, Some(continuation));
        };
        let action: Action = Box::new(move |state, slot, responder| {
            state.resume_sql_stream(slot, request, responder, continuation, wait == HandlerWait::Blocking);
        });
        self.wait_for_handlers(slot, Job::ContinueStream(action, responder), wait, true);
    }

    fn continue_sql_stream(
        &mut self,
        slot: &Arc<Slot>,
        request: Arc<SqlStreamRequest>,
        responder: Responder,
        continuation: Option<Continuation>,
    ) {
        let had_committed = continuation.as_ref().is_some_and(|continuation| continuation.has_committed);
        let mut has_committed = false;
        let progress = self.run_sql_stream(slot, &request, &responder, continuation, &mut has_committed);
        if has_committed {
            self.end_instance_after_sql(slot);
        }
        let result = match progress {
            Ok(StreamProgress::Finished(response)) => Ok(response),
            Ok(StreamProgress::Suspended(continuation)) => {
                let action: Action = Box::new(move |state, slot, responder| {
                    state.resume_sql_stream(slot, request, responder, continuation, false);
                });
                return self.deferred_jobs.push_back(Job::ContinueStream(action, responder));
            }
            Err(error) if had_committed || has_committed => Err(error.into_unknown()),
            Err(error) => Err(error),
        };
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
        continuation: Option<Continuation>,
        has_committed: &mut bool,
    ) -> Result<StreamProgress, CallError> {
        // After a commit, the caller's timeout does not abandon the request.
        if continuation.is_some() && Instant::now() >= responder.deadline {
            return Err(CallError::deadline_exceeded());
        }
        let is_in_transaction = request.is_in_transaction && continuation.is_none();
        let (checkpoint, results, script_offset, byte_count) = match continuation {
            Some(Continuation { checkpoint, results, script_offset, response_bytes, .. }) => {
                (checkpoint, results, script_offset, response_bytes)
            }
            None => (check_baton(slot, request, self.get_stored().metadata.sequence)?, Vec::new(), 0, 0),
        };
        let (has_checkpoint, checkpoint) = (checkpoint.is_some(), checkpoint.unwrap_or_default());
        // A client keeps its baton after an error, so only a successful ROLLBACK lets it use the stream again.
        let is_transaction_lost = is_in_transaction && self.exclusive_work.is_none();
        if is_transaction_lost && !starts_with_rollback(&request.steps) {
            let message =
                "the transaction was rolled back, because it timed out or the entity changed its owner";
            return Err(CallError::not_applied(ErrorCode::TransactionClosed, message));
        }
        let is_closing = request.steps.last().is_some_and(|step| step.command == SqlCommand::Close);
        let has_waiting_jobs = is_in_transaction
            && !is_closing
            && !self.deferred_jobs.is_empty()
            && !slot.partition.drain.is_started();
        let (class, suspended, transaction, start_time) = match self.exclusive_work.take() {
            Some(ExclusiveWork::SqlTransaction(open)) if is_in_transaction => {
                (open.class, open.suspended, open.transaction, open.start_time)
            }
            unknown_transaction => {
                drop(unknown_transaction);
                let class = self.select_migrated_class(slot, migrations::migrate_if_possible)?;
                let detached = DetachedStore::open(slot, self.get_stored(), &class)?;
                (class, detached, DeclaredTransaction::default(), Instant::now())
            }
        };
        let interrupt = Interrupt::new(slot.clone(), Duration::MAX, Some(responder.deadline));
        let store = Store::resume(slot, self.get_stored(), &class, suspended, interrupt);
        let initial_sequence = store.get_sequence();
        let response_size =
            RefCell::new(ResponseSize { memory: ResponseMemory::new(slot.get_host()), byte_count });
        let mut runner = StreamRunner {
            store,
            responder,
            read_only: request.read_only,
            transaction,
            start_time,
            results,
            response_size: &response_size,
            has_waiting_jobs,
            is_suspended: false,
            script_offset,
        };
        if !runner.transaction.is_open() {
            runner.store.session.set_connection_state(checkpoint.connection_state);
        }
        if is_transaction_lost {
            runner.transaction.track_control(TransactionControl::Begin { read_only: false })?;
            runner.transaction.is_aborted = true;
        }
        let result = request.steps[runner.results.len()..]
            .iter()
            .try_for_each(|step| if runner.is_suspended { Ok(()) } else { runner.run_step(step) });
        let StreamRunner { store, transaction, start_time, mut results, is_suspended, script_offset, .. } =
            runner;
        let sequence = store.get_sequence();
        *has_committed = sequence != initial_sequence;
        let request_count = checkpoint.request_count.wrapping_add(1);
        // A stream that closes in its first request never has a baton.
        let has_baton = request_count > 1 || !is_closing;
        if has_checkpoint && has_baton && (result.is_ok() || *has_committed) {
            slot.get_host().sql_streams.record_request(slot, request.stream_id, request_count);
        }
        result?;
        if is_suspended {
            let connection_state = store.session.get_connection_state();
            let response_bytes = response_size.borrow().byte_count;
            return Ok(StreamProgress::Suspended(Continuation {
                checkpoint: has_checkpoint.then_some(Checkpoint { connection_state, ..checkpoint }),
                results,
                script_offset,
                response_bytes,
                has_committed: *has_committed,
                _results_memory: slot.get_host().memory.charge_bytes(response_bytes),
            }));
        }
        if has_checkpoint {
            let connection_state = store.session.get_connection_state();
            let checkpoint = Checkpoint { request_count, sequence, connection_state };
            results[0] = Some(Ok(checkpoint.to_step_output()));
        }

        let is_in_transaction = transaction.is_open();
        if is_in_transaction {
            let schema_memory = slot.get_host().memory.charge_bytes(store.session.measure_schema_bytes());
            let suspended = store.detach();
            let config = &slot.get_host().config;
            let expiry_time = (Instant::now() + Duration::from_millis(config.transaction_idle_timeout_ms))
                .min(start_time + Duration::from_millis(config.transaction_timeout_ms));
            self.exclusive_work = Some(ExclusiveWork::SqlTransaction(Box::new(OpenTransaction {
                stream_id: request.stream_id,
                expiry_time,
                class,
                suspended,
                transaction,
                start_time,
                _expiry_timer: AbortOnDropHandle::new(slot.enqueue_at(expiry_time, Job::CheckTimeouts)),
                _schema_memory: schema_memory,
                _drain_token: slot.partition.drain.track_work(),
            })));
        }
        let body = SqlStreamResponse { results, is_in_transaction }.encode();
        Ok(StreamProgress::Finished(Response { body, sequence }))
    }
}
