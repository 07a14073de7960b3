//! Encodes the results of SQL stream steps as Hrana's responses.

use pindb_runtime::rusqlite::ffi;
use pindb_runtime::{SqlColumn, SqlValue, StepError, StepOutput};
use serde_json::{Value, json};

use super::pipeline::ResponseKind;
use super::requests::TaggedValue;

/// `None` for a step whose condition was false.
pub(super) type StepResult = Option<Result<StepOutput, StepError>>;

/// Consumes the results of one request's steps.
pub(super) fn encode_stream_result(
    kind: ResponseKind,
    results: &mut impl Iterator<Item = StepResult>,
) -> Value {
    let mut response = json!(kind);
    match kind {
        ResponseKind::StoreSql | ResponseKind::CloseSql => {}
        ResponseKind::Batch { step_count } => {
            let encode_step = |result| match result {
                None => (Value::Null, Value::Null),
                Some(Ok(output)) => (encode_statement_result(output), Value::Null),
                Some(Err(error)) => (Value::Null, encode_error(error)),
            };
            let (step_results, step_errors): (Vec<_>, Vec<_>) =
                results.take(step_count).map(encode_step).unzip();
            response["result"] =
                Value::from_iter([("step_results", step_results), ("step_errors", step_errors)]);
        }
        _ => match (kind, results.next().flatten().expect("a step without a condition has a result")) {
            (_, Err(error)) => return json!({ "type": "error", "error": encode_error(error) }),
            (ResponseKind::Execute, Ok(output)) => response["result"] = encode_statement_result(output),
            (ResponseKind::Describe, Ok(output)) => response["result"] = encode_description(output),
            (ResponseKind::GetAutocommit, Ok(output)) => {
                response["is_autocommit"] = output.is_autocommit.into()
            }
            (_, Ok(_)) => {}
        },
    }
    Value::from_iter([("type", "ok".into()), ("response", response)])
}

pub(super) fn encode_cursor_entries(results: Vec<StepResult>) -> Vec<Value> {
    let mut entries = Vec::new();
    for (step, result) in results.into_iter().enumerate() {
        match result {
            None => {}
            Some(Err(error)) => {
                entries.push(json!({ "type": "step_error", "step": step, "error": encode_error(error) }))
            }
            Some(Ok(output)) => {
                let mut end = encode_counters(&output);
                end["type"] = "step_end".into();
                entries.push(
                    json!({ "type": "step_begin", "step": step, "cols": encode_columns(&output.columns) }),
                );
                entries.extend(
                    output.rows.into_iter().map(|row| json!({ "type": "row", "row": encode_row(row) })),
                );
                entries.push(end);
            }
        }
    }
    entries
}

pub(super) fn encode_error(StepError { error, sqlite_code }: StepError) -> Value {
    let code = sqlite_code
        .map_or_else(|| error.code.as_str().to_uppercase(), |code| get_sqlite_code_name(code).into());
    json!({ "message": error.message, "code": code, "outcome": error.outcome })
}

fn get_sqlite_code_name(extended_code: i32) -> &'static str {
    match extended_code & 0xff {
        ffi::SQLITE_AUTH => "SQLITE_AUTH",
        ffi::SQLITE_CONSTRAINT => "SQLITE_CONSTRAINT",
        ffi::SQLITE_FULL => "SQLITE_FULL",
        ffi::SQLITE_INTERRUPT => "SQLITE_INTERRUPT",
        ffi::SQLITE_IOERR => "SQLITE_IOERR",
        ffi::SQLITE_MISMATCH => "SQLITE_MISMATCH",
        ffi::SQLITE_RANGE => "SQLITE_RANGE",
        ffi::SQLITE_READONLY => "SQLITE_READONLY",
        ffi::SQLITE_TOOBIG => "SQLITE_TOOBIG",
        _ => "SQLITE_ERROR",
    }
}

fn encode_counters(output: &StepOutput) -> Value {
    json!({
        "affected_row_count": output.changed_row_count,
        "last_insert_rowid": output.last_insert_rowid.map(|rowid| rowid.to_string()),
    })
}

fn encode_statement_result(output: StepOutput) -> Value {
    let mut result = encode_counters(&output);
    result["cols"] = encode_columns(&output.columns);
    result["rows"] = output.rows.into_iter().map(encode_row).collect();
    result
}

fn encode_description(output: StepOutput) -> Value {
    json!({
        "params": output.parameter_names.iter().map(|name| json!({ "name": name })).collect::<Value>(),
        "cols": encode_columns(&output.columns),
        "is_explain": output.is_explain,
        "is_readonly": output.is_read_only,
    })
}

fn encode_columns(columns: &[SqlColumn]) -> Value {
    columns.iter().map(|column| json!({ "name": column.name, "decltype": column.declared_type })).collect()
}

fn encode_row(row: Vec<SqlValue>) -> Value {
    let encode_value = |value| match value {
        SqlValue::Real(real) if real.is_infinite() => {
            json!({ "type": "float", "value": { "infinity": real.signum() } })
        }
        value => json!(TaggedValue::from(value)),
    };
    row.into_iter().map(encode_value).collect()
}

/// Writes an infinite `REAL` as a number that overflows to it, which a `Value` cannot hold. The placeholder from
/// `encode_row` cannot occur inside a JSON string, where its quotes would be escaped.
pub(super) fn format_json(value: &Value) -> String {
    let text = value.to_string();
    if !text.contains(r#"{"infinity":"#) {
        return text;
    }
    text.replace(r#"{"infinity":1.0}"#, "1e999").replace(r#"{"infinity":-1.0}"#, "-1e999")
}
