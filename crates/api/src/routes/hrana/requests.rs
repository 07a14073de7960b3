//! The JSON of Hrana's requests and values.

use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use pindb_runtime::SqlValue;
use serde::{Deserialize, Serialize};

#[derive(Deserialize)]
pub(super) struct PipelineBody {
    pub baton: Option<String>,
    pub requests: Vec<StreamRequest>,
}

#[derive(Deserialize)]
pub(super) struct CursorBody {
    pub baton: Option<String>,
    pub batch: Batch,
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub(super) enum StreamRequest {
    Close,
    Execute { stmt: Statement },
    Batch { batch: Batch },
    Sequence(SqlSource),
    Describe(SqlSource),
    StoreSql { sql_id: i32, sql: String },
    CloseSql { sql_id: i32 },
    GetAutocommit,
}

#[derive(Deserialize)]
pub(super) struct SqlSource {
    pub sql: Option<String>,
    pub sql_id: Option<i32>,
}

#[derive(Deserialize)]
pub(super) struct Statement {
    #[serde(flatten)]
    pub source: SqlSource,
    pub args: Option<Vec<Parameter>>,
    pub named_args: Option<Vec<NamedParameter>>,
    pub want_rows: Option<bool>,
}

#[derive(Deserialize)]
pub(super) struct NamedParameter {
    pub name: String,
    pub value: Parameter,
}

#[derive(Deserialize)]
pub(super) struct Batch {
    pub steps: Vec<BatchStep>,
}

#[derive(Deserialize)]
pub(super) struct BatchStep {
    pub condition: Option<Condition>,
    pub stmt: Statement,
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub(super) enum Condition {
    Ok { step: u32 },
    Error { step: u32 },
    Not { cond: Box<Condition> },
    And { conds: Vec<Condition> },
    Or { conds: Vec<Condition> },
    IsAutocommit,
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub(super) enum TaggedValue {
    Null,
    Integer { value: String },
    Float { value: f64 },
    Text { value: String },
    Blob { base64: String },
}

#[derive(Deserialize)]
#[serde(try_from = "TaggedValue")]
pub(super) struct Parameter(pub SqlValue);

impl TryFrom<TaggedValue> for Parameter {
    type Error = String;

    fn try_from(value: TaggedValue) -> Result<Self, String> {
        Ok(Self(match value {
            TaggedValue::Null => SqlValue::Null,
            TaggedValue::Integer { value } => {
                SqlValue::Integer(value.parse().map_err(|error| format!("invalid integer: {error}"))?)
            }
            TaggedValue::Float { value } => SqlValue::Real(value),
            TaggedValue::Text { value } => SqlValue::Text(value),
            TaggedValue::Blob { base64 } => {
                let bytes = STANDARD_NO_PAD.decode(base64.trim_end_matches('='));
                SqlValue::Blob(bytes.map_err(|error| format!("invalid blob: {error}"))?.into())
            }
        }))
    }
}

impl From<SqlValue> for TaggedValue {
    fn from(value: SqlValue) -> Self {
        match value {
            SqlValue::Null => Self::Null,
            SqlValue::Integer(value) => Self::Integer { value: value.to_string() },
            SqlValue::Real(value) => Self::Float { value },
            SqlValue::Text(value) => Self::Text { value },
            SqlValue::Blob(bytes) => Self::Blob { base64: STANDARD_NO_PAD.encode(bytes) },
        }
    }
}
