//! The shell's connection to an entity: a Hrana stream, which keeps pragmas and change counters between requests.

use anyhow::{anyhow, bail};
use base64::prelude::{BASE64_STANDARD_NO_PAD, Engine};
use pindb_client::{Client, Method, RequestOptions, SqlResponse, SqlValue, StatementResult};
use pindb_storage::is_setting_pragma;
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};

#[derive(Deserialize)]
struct PipelineResponse {
    baton: Option<String>,
    results: (StreamResult,),
}

#[derive(Deserialize)]
struct StreamResult {
    response: BatchResponse,
}

#[derive(Deserialize)]
struct BatchResponse {
    result: BatchResult,
}

#[derive(Deserialize)]
struct BatchResult {
    step_results: Vec<Option<StepResult>>,
    step_errors: Vec<Option<StreamError>>,
}

#[derive(Deserialize)]
struct StepResult {
    cols: Vec<Column>,
    rows: Vec<Vec<TaggedValue>>,
    affected_row_count: u64,
}

#[derive(Deserialize)]
struct Column {
    name: String,
}

#[derive(Deserialize)]
struct TaggedValue {
    r#type: String,
    /// Raw, because `serde_json` rejects the number that stands for infinity.
    value: Option<Box<RawValue>>,
    base64: Option<String>,
}

#[derive(Deserialize)]
struct StreamError {
    message: String,
    code: String,
    outcome: String,
}

impl StreamError {
    fn into_error(self) -> anyhow::Error {
        anyhow!("{} (code: {}, outcome: {})", self.message, self.code, self.outcome)
    }
}

#[derive(Debug)]
struct StreamExpired;

impl std::fmt::Display for StreamExpired {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("the stream has expired (code: stream_expired, outcome: not_applied)")
    }
}

impl std::error::Error for StreamExpired {}

fn convert_value(tagged: TaggedValue) -> anyhow::Result<SqlValue> {
    let json = tagged.value.as_deref().map_or("", RawValue::get);
    Ok(match tagged.r#type.as_str() {
        "null" => SqlValue::Null,
        "integer" => SqlValue::Integer(json.trim_matches('"').parse()?),
        "float" => SqlValue::Real(json.parse()?),
        "text" => SqlValue::Text(serde_json::from_str(json)?),
        "blob" => SqlValue::Blob(BASE64_STANDARD_NO_PAD.decode(tagged.base64.unwrap_or_default())?),
        other => bail!("the response has a value of the unknown type {other:?}"),
    })
}

fn convert_result(result: StepResult) -> anyhow::Result<StatementResult> {
    let rows = result.rows.into_iter().map(|row| row.into_iter().map(convert_value).collect());
    Ok(StatementResult {
        columns: result.cols.into_iter().map(|column| column.name).collect(),
        rows: rows.collect::<anyhow::Result<_>>()?,
        rows_affected: result.affected_row_count,
    })
}

pub struct Stream {
    client: Client,
    entity_path: String,
    options: RequestOptions,
    baton: Option<String>,
    /// The pragmas with which a new stream starts, as it does after a failed request.
    setting_pragmas: Vec<String>,
    /// Whether the stream's change counters may differ from those of a new stream.
    has_changed_rows: bool,
}

impl Stream {
    pub fn new(client: Client, entity_path: String, options: RequestOptions) -> Self {
        Self {
            client,
            entity_path,
            options,
            baton: None,
            setting_pragmas: vec!["PRAGMA foreign_keys = ON".into()],
            has_changed_rows: false,
        }
    }

    /// Runs `statements` until one fails, and rolls back a transaction that is then still open.
    pub async fn execute_statements(&mut self, statements: &[String]) -> anyhow::Result<SqlResponse> {
        match self.send_statements(statements).await {
            Err(error) if self.baton.is_none() && std::mem::take(&mut self.has_changed_rows) => Err(error.context(
                "the stream has ended, and last_insert_rowid(), changes() and total_changes() are 0 again",
            )),
            // No statement has run, and the next request opens a new stream.
            Err(error) if error.is::<StreamExpired>() => {
                self.send_statements(statements).await
            }
            result => result,
        }
    }

    async fn send_statements(&mut self, statements: &[String]) -> anyhow::Result<SqlResponse> {
        let baton = self.baton.take();
        let pragmas = if baton.is_none() { &self.setting_pragmas[..] } else { &[] };
        let create_step = |(index, sql): (usize, &String)| {
            let condition = index.checked_sub(1).map(|previous| json!({ "type": "ok", "step": previous }));
            json!({ "condition": condition, "stmt": { "sql": sql } })
        };
        let mut steps: Vec<Value> = pragmas.iter().chain(statements).enumerate().map(create_step).collect();
        let is_in_transaction = json!({ "type": "not", "cond": { "type": "is_autocommit" } });
        steps.push(json!({ "condition": is_in_transaction, "stmt": { "sql": "ROLLBACK" } }));
        let body = json!({ "baton": baton, "requests": [{ "type": "batch", "batch": { "steps": steps } }] });

        let (response, sequence) = self.send_pipeline(&body).await?;
        self.baton = response.baton;
        let BatchResult { step_results, step_errors } = response.results.0.response.result;
        if step_errors.iter().flatten().any(|error| error.code == "STREAM_EXPIRED") {
            return Err(StreamExpired.into());
        }
        let results: Vec<_> = step_results.into_iter().skip(pragmas.len()).flatten().collect();
        // A statement that fails may have inserted rows first.
        self.has_changed_rows |= results.iter().any(|result| result.affected_row_count > 0)
            || step_errors.iter().flatten().any(|error| error.code.contains("CONSTRAINT"));
        // Several statements are a transaction. A rollback keeps its settings, but `foreign_keys` is ignored in it.
        let is_setting = |sql: &&String| {
            is_setting_pragma(sql)
                && (statements.len() == 1 || !sql.to_ascii_lowercase().contains("foreign_keys"))
        };
        self.setting_pragmas.extend(statements.iter().take(results.len()).filter(is_setting).cloned());
        if let Some(error) = step_errors.into_iter().flatten().next().map(StreamError::into_error) {
            return Err(if statements.len() > 1 {
                error.context("the transaction was rolled back")
            } else {
                error
            });
        }
        let results = results.into_iter().map(convert_result);
        Ok(SqlResponse { results: results.collect::<anyhow::Result<_>>()?, sequence })
    }

    /// Returns the response and the entity's sequence.
    async fn send_pipeline(&self, body: &Value) -> anyhow::Result<(PipelineResponse, u64)> {
        // Only this URL accepts a `PRAGMA foreign_keys = OFF` that outlasts its request.
        let path = format!("{}/foreign-keys-off/v3/pipeline", self.entity_path);
        let build_request = || {
            let mut request = self.client.build_request(Method::POST, &path);
            if let Some(timeout) = self.options.timeout {
                request = request.header("pindb-timeout-ms", timeout.as_millis() as u64).timeout(2 * timeout);
            }
            if self.options.is_quorum_read {
                request = request.header("pindb-read", "quorum");
            }
            anyhow::Ok(request.json(body))
        };
        let response = self.client.send_until_accepted(build_request).await?;
        let sequence =
            response.headers().get("pindb-sequence").and_then(|value| value.to_str().ok()?.parse().ok());
        Ok((response.json().await?, sequence.unwrap_or_default()))
    }
}

#[cfg(test)]
mod tests {
    use axum::http::StatusCode;
    use axum::{Json, Router};
    use pindb_client::ClientConfig;

    use super::*;

    /// Expires every baton. Each statement returns the request's SQL as its column names.
    async fn answer_pipeline(Json(body): Json<Value>) -> (StatusCode, Json<Value>) {
        if !body["baton"].is_null() {
            let error = json!({ "code": "STREAM_EXPIRED", "message": "expired", "outcome": "not_applied" });
            let result = json!({ "step_results": [null], "step_errors": [error] });
            return (StatusCode::OK, Json(json!({ "results": [{ "response": { "result": result } }] })));
        }
        let steps = body["requests"][0]["batch"]["steps"].as_array().unwrap();
        let columns: Vec<_> = steps.iter().map(|step| json!({ "name": step["stmt"]["sql"] })).collect();
        let create_result = |step: &Value| json!({ "cols": columns, "rows": [], "affected_row_count": u8::from(step["stmt"]["sql"] == "INSERT") });
        let result =
            json!({ "step_results": Vec::from_iter(steps.iter().map(create_result)), "step_errors": [] });
        (StatusCode::OK, Json(json!({ "baton": "1", "results": [{ "response": { "result": result } }] })))
    }

    #[tokio::test]
    async fn expired_stream_keeps_pragmas_and_reports_lost_counters() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, Router::new().fallback(answer_pipeline)).into_future());
        let client = Client::new(ClientConfig::new([url], "token")).unwrap();
        let mut stream = Stream::new(client, "/entity".to_owned(), RequestOptions::default());
        let transaction = ["BEGIN", "PRAGMA recursive_triggers = 1", "PRAGMA foreign_keys = 0", "COMMIT"];
        stream.execute_statements(&transaction.map(str::to_owned)).await.unwrap();
        let response = stream.execute_statements(&["INSERT".to_owned()]).await.unwrap();
        assert_eq!(
            response.results[0].columns,
            ["PRAGMA foreign_keys = ON", transaction[1], "INSERT", "ROLLBACK"]
        );

        let error = stream.execute_statements(&["SELECT".to_owned()]).await.unwrap_err();
        assert!(error.to_string().contains("last_insert_rowid()"), "{error}");
        stream.execute_statements(&["SELECT".to_owned()]).await.unwrap();
    }
}
