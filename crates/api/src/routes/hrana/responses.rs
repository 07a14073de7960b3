//! Encodes the results of SQL stream steps as Hrana's responses.
//!
//! The JSON can be 16 times as large as the owner's response, so it is produced only as fast as the client reads it.

use std::convert::Infallible;
use std::iter;

use axum::body::Body;
use axum::http::{HeaderMap, Version, header};
use axum::response::{IntoResponse, Response};
use pindb_flow_control::MemoryCharge;
use pindb_runtime::rusqlite::ffi;
use pindb_runtime::{CallError, EncodedRows, SqlColumn, SqlValue, StepError, StepOutput};
use serde::Serialize;
use serde_json::{Value, json};

use super::pipeline::{REFUSED_BATON, ResponseKind};
use super::requests::TaggedValue;

const CHUNK_BYTES: usize = 64 << 10;

/// `None` for a step whose condition was false.
pub(super) type StepResult = Option<Result<StepOutput<EncodedRows>, StepError>>;

/// Consecutive parts of a JSON text, each encoded when it is requested.
type Fragments = Box<dyn Iterator<Item = String> + Send>;

fn create_fragment(text: impl ToString) -> Fragments {
    Box::new(iter::once(text.to_string()))
}

fn enclose_fragments(prefix: impl ToString, content: Fragments, suffix: impl ToString) -> Fragments {
    Box::new(create_fragment(prefix).chain(content).chain(create_fragment(suffix)))
}

fn join_array(items: impl Iterator<Item = Fragments> + Send + 'static) -> Fragments {
    let items =
        items.enumerate().flat_map(|(index, item)| (index > 0).then(|| ",".into()).into_iter().chain(item));
    enclose_fragments('[', Box::new(items), ']')
}

/// Encodes the properties of `object`, which must have one, and then `content` under `key`.
fn extend_object(object: &Value, key: &str, content: Fragments) -> Fragments {
    let text = object.to_string();
    enclose_fragments(format!(r#"{},"{key}":"#, &text[..text.len() - 1]), content, '}')
}

fn format_json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("serialization into memory cannot fail")
}

/// Creates a response with the text of `encode`.
///
/// HTTP/1.0, which nginx uses by default, has no chunked encoding. Only a `Content-Length` then shows that a body is
/// truncated, so the text is encoded twice.
pub(super) async fn create_response(
    version: Version,
    encode: impl FnOnce() -> Fragments + Clone,
    memory: MemoryCharge,
) -> Response {
    let mut headers = HeaderMap::new();
    if version < Version::HTTP_11 {
        let mut byte_count = 0;
        let fragments = encode.clone()();
        for fragment in fragments {
            byte_count += fragment.len();
            tokio::task::consume_budget().await;
        }
        headers.insert(header::CONTENT_LENGTH, byte_count.into());
    }
    (headers, create_body(encode(), memory)).into_response()
}

/// `memory` counts the results that `fragments` holds.
fn create_body(mut fragments: Fragments, memory: MemoryCharge) -> Body {
    let mut chunks = iter::from_fn(move || {
        let (_memory, mut chunk) = (&memory, fragments.next()?);
        while chunk.len() < CHUNK_BYTES
            && let Some(fragment) = fragments.next()
        {
            chunk.push_str(&fragment);
        }
        Some(chunk)
    });
    let first_chunk = chunks.next().unwrap_or_default();
    if first_chunk.len() < CHUNK_BYTES {
        return first_chunk.into();
    }
    Body::from_stream(futures::stream::iter(iter::once(first_chunk).chain(chunks).map(Ok::<_, Infallible>)))
}

/// The memory of `results` beyond their encoded size.
pub(super) fn count_overhead_bytes(results: &[StepResult]) -> usize {
    let outputs = results.iter().flatten().flatten();
    let descriptions =
        outputs.map(|output| size_of_val(&*output.columns) + size_of_val(&*output.parameter_names));
    size_of_val(results) + descriptions.sum::<usize>()
}

/// `head` holds the response's other properties.
pub(super) fn encode_pipeline(head: &Value, kinds: Vec<ResponseKind>, results: Vec<StepResult>) -> Fragments {
    let mut results = results.into_iter();
    extend_object(
        head,
        "results",
        join_array(kinds.into_iter().map(move |kind| encode_stream_result(kind, &mut results))),
    )
}

/// Consumes the results of one request's steps.
fn encode_stream_result(kind: ResponseKind, results: &mut impl Iterator<Item = StepResult>) -> Fragments {
    let response = json!(kind);
    let response = match kind {
        ResponseKind::StoreSql | ResponseKind::CloseSql => create_fragment(response),
        ResponseKind::Batch { step_count } => {
            let split_result = |result: StepResult| match result.transpose() {
                Ok(output) => (output, None),
                Err(error) => (None, Some(error)),
            };
            let (outputs, errors): (Vec<_>, Vec<_>) = results.take(step_count).map(split_result).unzip();
            let outputs = outputs
                .into_iter()
                .map(|output| output.map_or_else(|| create_fragment("null"), encode_statement_result));
            let errors =
                errors.into_iter().map(|error| create_fragment(format_json(&error.map(encode_error))));
            let errors = enclose_fragments(r#","step_errors":"#, join_array(errors), '}');
            let outputs = create_fragment(r#"{"step_results":"#).chain(join_array(outputs));
            extend_object(&response, "result", Box::new(outputs.chain(errors)))
        }
        _ => match (kind, results.next().flatten().expect("a step without a condition has a result")) {
            (_, Err(error)) => {
                return create_fragment(json!({ "type": "error", "error": encode_error(error) }));
            }
            (ResponseKind::Execute, Ok(output)) => {
                extend_object(&response, "result", encode_statement_result(output))
            }
            (ResponseKind::Describe, Ok(output)) => {
                extend_object(&response, "result", encode_description(output))
            }
            (ResponseKind::GetAutocommit, Ok(output)) => {
                extend_object(&response, "is_autocommit", create_fragment(output.is_autocommit))
            }
            (_, Ok(_)) => create_fragment(response),
        },
    };
    enclose_fragments(r#"{"type":"ok","response":"#, response, '}')
}

/// Encodes one line for `head` and for each entry.
pub(super) fn encode_cursor(head: &Value, results: Vec<StepResult>) -> Fragments {
    let encode_entries = |(step, result): (usize, StepResult)| match result? {
        Err(error) => {
            Some(create_fragment(json!({ "type": "step_error", "step": step, "error": encode_error(error) })))
        }
        Ok(output) => {
            let mut end = encode_counters(&output);
            end["type"] = "step_end".into();
            let begin =
                json!({ "type": "step_begin", "step": step, "cols": encode_columns(&output.columns) });
            let rows = output.rows.map(|row| format!(r#"{{"type":"row","row":{}}}"#, encode_row(row)));
            Some(enclose_fragments(begin, Box::new(rows), end))
        }
    };
    let entries = results.into_iter().enumerate().filter_map(encode_entries).flatten();
    Box::new(create_fragment(head).chain(entries).map(|line| line + "\n"))
}

/// Returns the head of a refusal's response, and the result of each of its requests.
fn create_refusal(error: CallError) -> [Value; 2] {
    [
        json!({ "baton": REFUSED_BATON, "base_url": null }),
        json!({ "type": "error", "error": encode_error(error.into()) }),
    ]
}

/// A batch fails as a whole, since `@libsql/client` leaves the errors of all its steps but one unhandled.
pub(super) fn encode_refused_pipeline(error: CallError, request_count: usize) -> Fragments {
    let [head, result] = create_refusal(error);
    extend_object(&head, "results", join_array(iter::repeat_n(result, request_count).map(create_fragment)))
}

/// libSQL's Rust client cannot decode the error of a whole cursor, so the first step's error precedes it.
pub(super) fn encode_refused_cursor(error: CallError) -> String {
    let [head, result] = create_refusal(error);
    let step_error = json!({ "type": "step_error", "step": 0, "error": result["error"] });
    format!("{head}\n{step_error}\n{result}\n")
}

pub(super) fn encode_error(StepError { error, sqlite_code }: StepError) -> Value {
    let code = sqlite_code.map_or_else(
        || error.get_client_code().as_str().to_uppercase(),
        |code| get_sqlite_code_name(code).into(),
    );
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

fn encode_counters(output: &StepOutput<EncodedRows>) -> Value {
    json!({
        "affected_row_count": output.changed_row_count,
        "last_insert_rowid": output.last_insert_rowid.map(|rowid| rowid.to_string()),
    })
}

fn encode_statement_result(output: StepOutput<EncodedRows>) -> Fragments {
    let mut result = encode_counters(&output);
    result["cols"] = encode_columns(&output.columns);
    extend_object(&result, "rows", join_array(output.rows.map(|row| create_fragment(encode_row(row)))))
}

fn encode_description(output: StepOutput<EncodedRows>) -> Fragments {
    let description = json!({
        "cols": encode_columns(&output.columns),
        "is_explain": output.is_explain,
        "is_readonly": output.is_read_only,
    });
    let parameters = output.parameter_names.into_iter().map(|name| create_fragment(json!({ "name": name })));
    extend_object(&description, "params", join_array(parameters))
}

fn encode_columns(columns: &[SqlColumn]) -> Value {
    columns.iter().map(|column| json!({ "name": column.name, "decltype": column.declared_type })).collect()
}

/// Writes an infinite `REAL` as a number that overflows to it.
fn encode_row(row: Vec<SqlValue>) -> String {
    let encode_value = |value| match value {
        SqlValue::Real(real) if real.is_infinite() => {
            format!(r#"{{"type":"float","value":{}e999}}"#, real.signum())
        }
        value => format_json(&TaggedValue::from(value)),
    };
    format!("[{}]", Vec::from_iter(row.into_iter().map(encode_value)).join(","))
}

#[cfg(test)]
mod tests {
    use http_body_util::BodyExt;
    use pindb_flow_control::MemoryBudget;

    use super::*;

    #[tokio::test]
    async fn large_result_is_encoded_in_chunks_and_charged_until_its_end() {
        let rows = vec![vec![SqlValue::Null, SqlValue::Integer(7)]; 20_000];
        let encoded = pindb_protocol::encode_versioned(1, &StepOutput { rows, ..StepOutput::default() });
        let results = vec![Some(Ok(pindb_protocol::decode_versioned(1, &encoded).unwrap()))];
        let fragments = encode_pipeline(&json!({ "baton": null }), vec![ResponseKind::Execute], results);
        let budget = MemoryBudget::new(1 << 20);
        let (mut body, mut text) = (create_body(fragments, budget.charge_bytes(encoded.len())), Vec::new());
        while let Some(frame) = body.frame().await {
            let chunk = frame.unwrap().into_data().unwrap();
            assert!(chunk.len() < 2 * CHUNK_BYTES);
            assert_eq!(budget.get_used_bytes(), encoded.len());
            text.extend(chunk);
        }
        drop(body);
        assert_eq!(budget.get_used_bytes(), 0);
        let response: Value = serde_json::from_slice(&text).unwrap();
        let expected_row = json!([{ "type": "null" }, { "type": "integer", "value": "7" }]);
        assert_eq!(response["results"][0]["response"]["result"]["rows"], json!(vec![expected_row; 20_000]));
    }
}
