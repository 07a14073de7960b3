//! SQL statements, values and results, and their JSON form.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use serde_json::{Value, json};

use crate::Error;
use crate::non_finite_floats::serialize_float;

/// A value of one of SQLite's five storage classes.
#[derive(Clone, Debug, PartialEq)]
pub enum SqlValue {
    Null,
    Integer(i64),
    Real(f64),
    Text(String),
    Blob(Vec<u8>),
}

impl Serialize for SqlValue {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Null => serializer.serialize_unit(),
            Self::Integer(value) => serializer.serialize_i64(*value),
            Self::Real(value) if value.is_nan() => Err(ser::Error::custom("SQLite cannot store NaN")),
            Self::Real(value) => serialize_float(*value, serializer),
            Self::Text(value) => serializer.serialize_str(value),
            Self::Blob(value) => json!({"$base64": STANDARD.encode(value)}).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for SqlValue {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let value = match Value::deserialize(deserializer)? {
            Value::Null => Some(Self::Null),
            Value::Number(number) if number.is_f64() => number.as_f64().map(Self::Real),
            Value::Number(number) => number.as_i64().map(Self::Integer),
            Value::String(text) => Some(Self::Text(text)),
            other if other["$float"].is_string() => {
                other["$float"].as_str().and_then(|text| text.parse().ok()).map(Self::Real)
            }
            other => other["$base64"].as_str().and_then(|text| STANDARD.decode(text).ok()).map(Self::Blob),
        };
        value.ok_or_else(|| {
            de::Error::custom(r#"expected null, a 64-bit number, a string or {"$base64": "..."}"#)
        })
    }
}

macro_rules! implement_from {
    ($($source:ty => $variant:ident),*) => {
        $(impl From<$source> for SqlValue {
            fn from(value: $source) -> Self {
                Self::$variant(value.into())
            }
        })*
    };
}

implement_from!(bool => Integer, i32 => Integer, u32 => Integer, i64 => Integer, f64 => Real);
implement_from!(&str => Text, String => Text, &[u8] => Blob, Vec<u8> => Blob);

impl<T: Into<SqlValue>> From<Option<T>> for SqlValue {
    fn from(value: Option<T>) -> Self {
        value.map_or(Self::Null, Into::into)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Statement {
    pub sql: String,
    pub params: Vec<SqlValue>,
}

impl Statement {
    pub fn new(sql: impl Into<String>) -> Self {
        Self { sql: sql.into(), params: Vec::new() }
    }

    /// Binds the next `?` parameter.
    #[must_use]
    pub fn bind(mut self, value: impl Into<SqlValue>) -> Self {
        self.params.push(value.into());
        self
    }

    /// Returns the body of a request to an entity's `sql` endpoint.
    pub fn encode_request(statements: &[Self]) -> Result<Vec<u8>, Error> {
        #[derive(Serialize)]
        struct SqlRequest<'a> {
            statements: &'a [Statement],
        }
        serde_json::to_vec(&SqlRequest { statements }).map_err(Error::invalid_request)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StatementResult {
    pub columns: Vec<String>,
    pub rows: Vec<Vec<SqlValue>>,
    pub rows_affected: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SqlResponse {
    /// One result for each statement.
    pub results: Vec<StatementResult>,
    /// The entity's commit count after the transaction.
    pub sequence: u64,
}
