//! Translates Hrana's requests into the steps of one SQL stream request.

use std::collections::BTreeMap;

use pindb_runtime::{
    CallError, EncodedRows, ErrorCode, SqlCommand, SqlStatement, SqlStep, SqlStreamResponse, StepCondition,
    StepOutput,
};
use serde::{Deserialize, Serialize};

use super::requests::{Condition, SqlSource, Statement, StreamRequest};
use super::responses::StepResult;
use crate::routes::error::{ApiError, ApiResult};
use crate::routes::opaque_token::{decode_token, encode_token};

/// The entry of `stored_sql` that holds the owner's checkpoint of the stream. A separate field would make batons
/// unreadable to nodes of protocol version 3 during a rolling upgrade.
const CHECKPOINT_ID: i32 = i32::MIN;

/// The baton of a connection that has been refused `PRAGMA foreign_keys = OFF`. No encoded [`StreamState`] has a dot.
pub(super) const REFUSED_BATON: &str = "refused.foreign-keys";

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
    /// False on an entity's `foreign-keys-off` URL.
    pub has_foreign_keys: bool,
    is_closed: bool,
    /// Bounds the SQL text that references to stored SQL expand to.
    remaining_sql_bytes: usize,
}

impl Pipeline {
    /// `has_foreign_keys` is the setting with which a new stream starts.
    pub fn new(baton: Option<String>, has_foreign_keys: bool, max_sql_bytes: usize) -> ApiResult<Self> {
        let stream: StreamState = match baton {
            Some(baton) if baton == REFUSED_BATON => {
                return Err(ApiError::new(
                    ErrorCode::SqlError,
                    "an earlier request of this connection contained PRAGMA foreign_keys = OFF and did not run; open \
                     a new connection, and to send that pragma append foreign-keys-off/ to the entity's URL",
                ));
            }
            Some(baton) => decode_token("baton", &baton)?,
            None => StreamState { id: rand::random(), is_in_transaction: false, stored_sql: BTreeMap::new() },
        };
        let first_step = match stream.stored_sql.get(&CHECKPOINT_ID) {
            None if !has_foreign_keys => SqlStep::open_stream_without_foreign_keys(),
            checkpoint => SqlStep::resume_stream(checkpoint.cloned().unwrap_or_default()),
        };
        Ok(Self {
            stream,
            steps: vec![first_step],
            has_foreign_keys,
            is_closed: false,
            remaining_sql_bytes: max_sql_bytes,
        })
    }

    /// Updates the stream's state from `response`, and returns the results of the client's steps.
    pub fn apply_response(&mut self, mut response: SqlStreamResponse<EncodedRows>) -> Vec<StepResult> {
        self.stream
            .stored_sql
            .extend(response.take_checkpoint().map(|checkpoint| (CHECKPOINT_ID, checkpoint)));
        self.stream.is_in_transaction = response.is_in_transaction;
        response.results
    }

    /// Closes the stream, and returns results in which each statement of `steps` fails with `error`.
    pub fn close_with_error(&mut self, steps: &[SqlStep], error: &CallError) -> Vec<StepResult> {
        self.is_closed = true;
        let create_result = |step: &SqlStep| match step.command {
            SqlCommand::GetAutocommit | SqlCommand::Close => {
                Ok(StepOutput { is_autocommit: true, ..Default::default() })
            }
            _ => Err(error.clone().into()),
        };
        steps[1..].iter().map(create_result).map(Some).collect()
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
