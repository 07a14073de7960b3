//! Translates Hrana's requests into the steps of one SQL stream request.

use std::collections::BTreeMap;

use axum::http::{HeaderMap, header};
use pindb_runtime::{
    EncodedRows, ErrorCode, PragmaScope, SqlCommand, SqlStatement, SqlStep, SqlStreamResponse, StepCondition,
};
use serde::{Deserialize, Serialize};

use super::requests::{Condition, SqlSource, Statement, StreamRequest};
use super::responses::StepResult;
use crate::routes::error::{ApiError, ApiResult};
use crate::routes::opaque_token::{decode_token, encode_token};

/// The entry of `stored_sql` that holds the owner's checkpoint of the stream. A separate field would make batons
/// unreadable to nodes of version 0.2.0 during a rolling upgrade.
const CHECKPOINT_ID: i32 = i32::MIN;

/// The content of a baton.
#[derive(Serialize, Deserialize)]
pub(super) struct StreamState {
    pub id: u128,
    pub is_in_transaction: bool,
    stored_sql: BTreeMap<i32, String>,
}

/// The type of a request's response.
#[derive(Clone, Copy, Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub(super) enum ResponseKind {
    Close,
    Execute,
    Batch {
        #[serde(skip)]
        step_count: usize,
    },
    Sequence,
    Describe,
    StoreSql,
    CloseSql,
    GetAutocommit,
}

pub(super) struct Pipeline {
    pub stream: StreamState,
    pub steps: Vec<SqlStep>,
    is_closed: bool,
    /// The stream's id after a failed close request.
    next_stream_id: u128,
    /// Bounds the SQL text that references to stored SQL expand to.
    remaining_sql_bytes: usize,
}

/// Identifies the client by its token and its library. Its address and TCP connection can change between two streams.
fn create_stream_id(headers: &HeaderMap) -> u128 {
    // libSQL's Rust client and its bindings send `library_version`.
    let (user_agent, library_version) =
        (headers.get(header::USER_AGENT), headers.get("x-libsql-client-version"));
    // The SQL shell has one stream for its whole session.
    if user_agent.is_some_and(|user_agent| user_agent == "pindb-sql") {
        return rand::random();
    }
    let scope = if library_version.is_some() { PragmaScope::Connection } else { PragmaScope::Stream };
    scope.create_stream_id((headers.get(header::AUTHORIZATION), user_agent, library_version), rand::random())
}

impl Pipeline {
    pub fn new(baton: Option<String>, headers: &HeaderMap, max_sql_bytes: usize) -> ApiResult<Self> {
        let stream: StreamState = match baton {
            Some(baton) => decode_token("baton", &baton)?,
            None => StreamState {
                id: create_stream_id(headers),
                is_in_transaction: false,
                stored_sql: BTreeMap::new(),
            },
        };
        let checkpoint = stream.stored_sql.get(&CHECKPOINT_ID).cloned().unwrap_or_default();
        Ok(Self {
            stream,
            steps: vec![SqlStep::resume_stream(checkpoint)],
            is_closed: false,
            next_stream_id: create_stream_id(headers),
            remaining_sql_bytes: max_sql_bytes,
        })
    }

    /// Updates the stream's state from `response`, and returns the results of the client's steps.
    pub fn apply_response(&mut self, mut response: SqlStreamResponse<EncodedRows>) -> Vec<StepResult> {
        // The owner fails a close request to keep the stream's pragmas, and restarts the count of its requests.
        if self.is_closed && matches!(response.results.last(), Some(Some(Err(_)))) {
            (self.is_closed, self.stream.id) = (false, self.next_stream_id);
        }
        self.stream
            .stored_sql
            .extend(response.take_checkpoint().map(|checkpoint| (CHECKPOINT_ID, checkpoint)));
        self.stream.is_in_transaction = response.is_in_transaction;
        response.results
    }

    pub fn encode_baton(&self) -> Option<String> {
        (!self.is_closed).then(|| encode_token(&self.stream))
    }

    pub fn add_request(&mut self, request: StreamRequest) -> ApiResult<ResponseKind> {
        if self.is_closed {
            return Err(ApiError::new(ErrorCode::BadRequest, "a request follows the close request"));
        }
        let (kind, command) = match request {
            StreamRequest::Close => (ResponseKind::Close, SqlCommand::Close),
            StreamRequest::GetAutocommit => (ResponseKind::GetAutocommit, SqlCommand::GetAutocommit),
            StreamRequest::Execute { stmt } => (ResponseKind::Execute, self.convert_statement(*stmt)?),
            StreamRequest::Sequence(source) => {
                (ResponseKind::Sequence, SqlCommand::ExecuteScript(self.resolve_sql(source)?))
            }
            StreamRequest::Describe(source) => {
                (ResponseKind::Describe, SqlCommand::Describe(self.resolve_sql(source)?))
            }
            StreamRequest::Batch { batch } => {
                let (first_index, step_count) = (self.steps.len(), batch.steps.len());
                self.steps.reserve(step_count);
                for step in batch.steps {
                    let condition =
                        step.condition.map(|condition| convert_condition(*condition, first_index));
                    let command = self.convert_statement(*step.stmt)?;
                    self.steps.push(SqlStep { condition, command });
                }
                return Ok(ResponseKind::Batch { step_count });
            }
            StreamRequest::StoreSql { sql_id: CHECKPOINT_ID, .. }
            | StreamRequest::CloseSql { sql_id: CHECKPOINT_ID } => {
                return Err(ApiError::new(
                    ErrorCode::BadRequest,
                    format!("the sql_id {CHECKPOINT_ID} is reserved"),
                ));
            }
            StreamRequest::StoreSql { sql_id, sql } => {
                self.stream.stored_sql.insert(sql_id, sql);
                return Ok(ResponseKind::StoreSql);
            }
            StreamRequest::CloseSql { sql_id } => {
                self.stream.stored_sql.remove(&sql_id);
                return Ok(ResponseKind::CloseSql);
            }
        };
        self.is_closed = matches!(kind, ResponseKind::Close);
        self.steps.push(SqlStep { condition: None, command });
        Ok(kind)
    }

    fn convert_statement(&mut self, statement: Statement) -> ApiResult<SqlCommand> {
        let named_parameters = statement.named_args.into_iter().flatten();
        Ok(SqlCommand::Execute {
            statement: SqlStatement {
                sql: self.resolve_sql(SqlSource { sql: statement.sql, sql_id: statement.sql_id })?,
                positional_parameters: statement
                    .args
                    .into_iter()
                    .flatten()
                    .map(|parameter| parameter.0)
                    .collect(),
                named_parameters: named_parameters
                    .map(|parameter| (parameter.name, parameter.value.0))
                    .collect(),
            },
            returns_rows: statement.want_rows.unwrap_or(true),
        })
    }

    fn resolve_sql(&mut self, source: SqlSource) -> ApiResult<String> {
        let sql = match (source.sql, source.sql_id.map(|sql_id| self.stream.stored_sql.get(&sql_id))) {
            (Some(sql), None) => sql,
            (None, Some(Some(sql))) => sql.clone(),
            _ => {
                return Err(ApiError::new(
                    ErrorCode::BadRequest,
                    "a statement needs either sql or the sql_id of stored SQL",
                ));
            }
        };
        self.remaining_sql_bytes = (self.remaining_sql_bytes.checked_sub(sql.len())).ok_or_else(|| {
            ApiError::new(ErrorCode::TooLarge, "the pipeline's SQL text exceeds http.max_body_mib")
        })?;
        Ok(sql)
    }
}

/// `first_index` is the index in the pipeline of the batch's first step.
fn convert_condition(condition: Condition, first_index: usize) -> StepCondition {
    let convert_operand = |operand| convert_condition(operand, first_index);
    match condition {
        Condition::Ok { step } => StepCondition::Succeeded(first_index + step as usize),
        Condition::Error { step } => StepCondition::Failed(first_index + step as usize),
        Condition::Not { cond } => StepCondition::Not(Box::new(convert_operand(*cond))),
        Condition::And { conds } => StepCondition::All(conds.into_iter().map(convert_operand).collect()),
        Condition::Or { conds } => StepCondition::Any(conds.into_iter().map(convert_operand).collect()),
        Condition::IsAutocommit => StepCondition::IsAutocommit,
    }
}
