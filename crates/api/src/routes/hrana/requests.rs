//! The JSON of Hrana's requests and values.
//!
//! serde's `tag` and `flatten` first copy a value into a tree of up to 40 times the size of its text, unknown fields
//! included. So each tagged type is parsed as a struct with the fields of all its variants.

use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use pindb_runtime::SqlValue;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

fn require_field<T>(value: Option<T>, name: &str) -> Result<T, String> {
    value.ok_or_else(|| format!("missing field `{name}`"))
}

fn describe_unknown_type(kind: &str) -> String {
    format!("unknown type `{kind:.100}`")
}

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
#[serde(try_from = "RequestFields")]
pub(super) enum StreamRequest {
    Close,
    Execute { stmt: Box<Statement> },
    Batch { batch: Batch },
    Sequence(SqlSource),
    Describe(SqlSource),
    StoreSql { sql_id: i32, sql: String },
    CloseSql { sql_id: i32 },
    GetAutocommit,
}

#[derive(Deserialize)]
struct RequestFields {
    r#type: String,
    stmt: Option<Box<Statement>>,
    batch: Option<Batch>,
    sql: Option<String>,
    sql_id: Option<i32>,
}

impl TryFrom<RequestFields> for StreamRequest {
    type Error = String;

    fn try_from(RequestFields { r#type, stmt, batch, sql, sql_id }: RequestFields) -> Result<Self, String> {
        Ok(match r#type.as_str() {
            "close" => Self::Close,
            "execute" => Self::Execute { stmt: require_field(stmt, "stmt")? },
            "batch" => Self::Batch { batch: require_field(batch, "batch")? },
            "sequence" => Self::Sequence(SqlSource { sql, sql_id }),
            "describe" => Self::Describe(SqlSource { sql, sql_id }),
            "store_sql" => {
                Self::StoreSql { sql_id: require_field(sql_id, "sql_id")?, sql: require_field(sql, "sql")? }
            }
            "close_sql" => Self::CloseSql { sql_id: require_field(sql_id, "sql_id")? },
            "get_autocommit" => Self::GetAutocommit,
            kind => return Err(describe_unknown_type(kind)),
        })
    }
}

pub(super) struct SqlSource {
    pub sql: Option<String>,
    pub sql_id: Option<i32>,
}

#[derive(Deserialize)]
pub(super) struct Statement {
    pub sql: Option<String>,
    pub sql_id: Option<i32>,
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
    pub condition: Option<Box<Condition>>,
    pub stmt: Box<Statement>,
}

#[derive(Deserialize)]
#[serde(try_from = "ConditionFields")]
pub(super) enum Condition {
    Ok { step: u32 },
    Error { step: u32 },
    Not { cond: Box<Condition> },
    And { conds: Vec<Condition> },
    Or { conds: Vec<Condition> },
    IsAutocommit,
}

#[derive(Deserialize)]
struct ConditionFields {
    r#type: String,
    step: Option<u32>,
    cond: Option<Box<Condition>>,
    conds: Option<Vec<Condition>>,
}

impl TryFrom<ConditionFields> for Condition {
    type Error = String;

    fn try_from(ConditionFields { r#type, step, cond, conds }: ConditionFields) -> Result<Self, String> {
        Ok(match r#type.as_str() {
            "ok" => Self::Ok { step: require_field(step, "step")? },
            "error" => Self::Error { step: require_field(step, "step")? },
            "not" => Self::Not { cond: require_field(cond, "cond")? },
            "and" => Self::And { conds: require_field(conds, "conds")? },
            "or" => Self::Or { conds: require_field(conds, "conds")? },
            "is_autocommit" => Self::IsAutocommit,
            kind => return Err(describe_unknown_type(kind)),
        })
    }
}

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub(super) enum TaggedValue {
    Null,
    Integer { value: String },
    Float { value: f64 },
    Text { value: String },
    Blob { base64: String },
}

#[derive(Deserialize)]
#[serde(try_from = "ParameterFields")]
pub(super) struct Parameter(pub SqlValue);

#[derive(Deserialize)]
struct ParameterFields {
    r#type: String,
    /// A string or a number, depending on the type.
    value: Option<Box<RawValue>>,
    base64: Option<String>,
}

impl ParameterFields {
    fn parse_value<T: serde::de::DeserializeOwned>(&self) -> Result<T, String> {
        let value = require_field(self.value.as_deref(), "value")?;
        T::deserialize(value).map_err(|_| format!("invalid {}: {:.100}", self.r#type, value.get()))
    }
}

impl TryFrom<ParameterFields> for Parameter {
    type Error = String;

    fn try_from(fields: ParameterFields) -> Result<Self, String> {
        Ok(Self(match fields.r#type.as_str() {
            "null" => SqlValue::Null,
            "integer" => {
                let text: String = fields.parse_value()?;
                SqlValue::Integer(text.parse().map_err(|error| format!("invalid integer: {error}"))?)
            }
            "float" => SqlValue::Real(fields.parse_value()?),
            "text" => SqlValue::Text(fields.parse_value()?),
            "blob" => {
                let bytes =
                    STANDARD_NO_PAD.decode(require_field(fields.base64, "base64")?.trim_end_matches('='));
                SqlValue::Blob(bytes.map_err(|error| format!("invalid blob: {error}"))?.into())
            }
            kind => return Err(describe_unknown_type(kind)),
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
