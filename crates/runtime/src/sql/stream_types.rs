//! Requests and responses of a SQL stream: a client's connection, with interactive transactions.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{SqlStatement, SqlValue};
use crate::{CallError, ErrorCode, Response};

const FORMAT_VERSION: u8 = 1;

/// Steps run in order, as on a SQLite connection: each commits by itself, except in a transaction that `BEGIN` or
/// `SAVEPOINT` has opened. Such a transaction holds back the entity's other work. A stream sends one request at a
/// time, and a request that fails as a whole after it has started ends its transaction.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SqlStreamRequest {
    /// Random, and the same for all requests of one stream.
    pub stream_id: u128,
    /// The previous response's value. If that transaction no longer exists, the steps run only if they start with a rollback.
    pub is_in_transaction: bool,
    pub read_only: bool,
    pub steps: Vec<SqlStep>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SqlStep {
    pub condition: Option<StepCondition>,
    pub command: SqlCommand,
}

/// Indexes refer to earlier steps of the same request. A skipped step has neither succeeded nor failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StepCondition {
    Succeeded(usize),
    Failed(usize),
    IsAutocommit,
    Not(Box<StepCondition>),
    All(Vec<StepCondition>),
    Any(Vec<StepCondition>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SqlCommand {
    /// Runs exactly one statement.
    Execute { statement: SqlStatement, returns_rows: bool },
    /// Runs several statements, without parameters or results, until one fails.
    ExecuteScript(String),
    /// Prepares a statement without running it.
    Describe(String),
    /// Reports only `is_autocommit`.
    GetAutocommit,
    /// Rolls back the transaction, if one is open.
    Close,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SqlColumn {
    pub name: String,
    pub declared_type: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StepOutput<Rows = Vec<Vec<SqlValue>>> {
    pub columns: Vec<SqlColumn>,
    pub rows: Rows,
    pub changed_row_count: u64,
    /// Present after a statement that can write.
    pub last_insert_rowid: Option<i64>,
    /// Filled by `Describe`.
    pub parameter_names: Vec<Option<String>>,
    pub is_read_only: bool,
    pub is_explain: bool,
    /// Whether no transaction is open after the step.
    pub is_autocommit: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepError {
    pub error: CallError,
    /// SQLite's extended result code.
    pub sqlite_code: Option<i32>,
}

impl From<CallError> for StepError {
    fn from(error: CallError) -> Self {
        Self { error, sqlite_code: None }
    }
}

impl From<pindb_storage::StorageError> for StepError {
    fn from(error: pindb_storage::StorageError) -> Self {
        CallError::from(error).into()
    }
}

impl From<StepError> for CallError {
    fn from(failure: StepError) -> Self {
        failure.error
    }
}

impl StepError {
    pub(super) fn from_sqlite(error: rusqlite::Error, session: &pindb_storage::Session) -> Self {
        let sqlite_code = error.sqlite_error().map(|error| error.extended_code.get());
        Self { sqlite_code, error: CallError::from_sqlite(error, session) }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SqlStreamResponse<Rows = Vec<Vec<SqlValue>>> {
    /// One for each step; `None` if its condition was false.
    pub results: Vec<Option<Result<StepOutput<Rows>, StepError>>>,
    pub is_in_transaction: bool,
}

impl SqlStreamResponse {
    pub(crate) fn encode(&self) -> bytes::Bytes {
        pindb_protocol::encode_versioned(FORMAT_VERSION, self)
    }

    pub fn decode(response: &Response) -> Result<Self, CallError> {
        Self::decode_with_row_type(response)
    }
}

impl<Rows: DeserializeOwned> SqlStreamResponse<Rows> {
    pub fn decode_with_row_type(response: &Response) -> Result<Self, CallError> {
        pindb_protocol::decode_versioned(FORMAT_VERSION, &response.body).map_err(|error| {
            CallError::unknown(ErrorCode::Internal, format!("invalid SQL stream response: {error}"))
        })
    }
}

impl SqlStreamRequest {
    pub(crate) fn get_payload_bytes(&self) -> usize {
        let get_command_bytes = |command: &SqlCommand| match command {
            SqlCommand::Execute { statement, .. } => {
                let named_values = statement.named_parameters.iter().map(|(_, value)| value);
                let values = statement.positional_parameters.iter().chain(named_values);
                let name_bytes =
                    statement.named_parameters.iter().map(|(name, _)| size_of::<String>() + name.len());
                statement.sql.len()
                    + name_bytes.sum::<usize>()
                    + values.map(SqlValue::get_memory_bytes).sum::<usize>()
            }
            SqlCommand::ExecuteScript(sql) | SqlCommand::Describe(sql) => sql.len(),
            SqlCommand::GetAutocommit | SqlCommand::Close => 0,
        };
        self.steps.iter().map(|step| size_of::<SqlStep>() + get_command_bytes(&step.command)).sum()
    }
}
