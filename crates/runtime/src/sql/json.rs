//! SQL values in JSON. Every value has an exact form: `{"$base64": …}` is a blob, and `{"$float": "Infinity"}`
//! is a number that JSON lacks.

use rusqlite::types::ValueRef;
use serde::{Deserialize, Serialize};

use super::SqlValue;

#[derive(Serialize, Deserialize)]
enum TaggedValue {
    #[serde(rename = "$base64")]
    Blob(String),
    #[serde(rename = "$float")]
    Float(String),
}

/// Converts the text of one valid JSON value.
pub(super) fn parse_value(json: &str) -> Result<SqlValue, String> {
    const UNSUPPORTED: &str =
        "a parameter must be null, a boolean, a number, a string or {\"$base64\": \"…\"}";
    let parse_real = |text: &str| match text.parse::<f64>() {
        Ok(value) if !value.is_nan() => Ok(SqlValue::Real(value)),
        _ => Err(format!("{text:?} is not a number")),
    };
    match json.as_bytes().first() {
        Some(b'n') => Ok(SqlValue::Null),
        Some(b't') => Ok(SqlValue::Integer(1)),
        Some(b'f') => Ok(SqlValue::Integer(0)),
        Some(b'"') => serde_json::from_str(json).map(SqlValue::Text).map_err(|error| error.to_string()),
        Some(b'{' | b'[') | None => match serde_json::from_str(json).map_err(|_| UNSUPPORTED)? {
            TaggedValue::Blob(text) => match crate::decode_base64(&text) {
                Ok(bytes) => Ok(SqlValue::Blob(bytes.into())),
                Err(error) => Err(format!("$base64 is invalid: {error}")),
            },
            TaggedValue::Float(text) => parse_real(&text),
        },
        Some(_) if json.contains(['.', 'e', 'E']) => parse_real(json),
        Some(_) => json
            .parse()
            .map(SqlValue::Integer)
            .map_err(|_| format!("{json} does not fit a signed 64-bit integer")),
    }
}

pub(crate) fn write_json(output: &mut Vec<u8>, value: &(impl Serialize + ?Sized)) {
    serde_json::to_writer(output, value).expect("serialization into memory cannot fail");
}

/// Text that is not UTF-8 is written as a blob, so that no byte of it changes.
pub(super) fn write_value(output: &mut Vec<u8>, value: ValueRef<'_>) {
    match value {
        ValueRef::Null => write_json(output, &()),
        ValueRef::Integer(value) => write_json(output, &value),
        ValueRef::Real(value) if value.is_finite() => write_json(output, &value),
        ValueRef::Real(value) => {
            write_json(
                output,
                &TaggedValue::Float(if value > 0.0 { "Infinity" } else { "-Infinity" }.into()),
            );
        }
        ValueRef::Text(bytes) if let Ok(text) = std::str::from_utf8(bytes) => {
            crate::write_json_string(output, text)
        }
        ValueRef::Text(bytes) | ValueRef::Blob(bytes) => crate::write_json_blob(output, bytes),
    }
}

/// The size of a long text or blob in JSON, and 0 for a value that is small enough to be written before it is counted.
pub(super) fn count_large_value_bytes(value: ValueRef<'_>) -> usize {
    const MAX_SMALL_BYTES: usize = 16 << 10;
    match value {
        ValueRef::Text(bytes) if bytes.len() > MAX_SMALL_BYTES && std::str::from_utf8(bytes).is_ok() => {
            crate::count_json_string_bytes(bytes)
        }
        ValueRef::Text(bytes) | ValueRef::Blob(bytes) if bytes.len() > MAX_SMALL_BYTES => bytes.len() / 3 * 4,
        _ => 0,
    }
}
