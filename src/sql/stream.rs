//! The shell's connection to an entity: a Hrana stream, which keeps pragmas and change counters between requests.

use anyhow::{Context, anyhow, bail};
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
    /// The pragmas with which a new stream starts, after a failed request has ended the previous one.
    setting_pragmas: Vec<String>,
}

impl Stream {
    pub fn new(client: Client, entity_path: String, options: RequestOptions) -> Self {
        Self { client, entity_path, options, baton: None, setting_pragmas: Vec::new() }
    }

    /// Runs `statements` until one fails, and rolls back a transaction that is then still open.
    pub async fn execute_statements(&mut self, statements: &[String]) -> anyhow::Result<SqlResponse> {
        let is_expired = |error: &pindb_client::Error| error.code.eq_ignore_ascii_case("stream_expired");
        match self.send_statements(statements).await {
            // No statement has run, and the next request opens a new stream.
            Err(error) if error.downcast_ref().is_some_and(is_expired) => {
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
        if let Some(error) = step_errors.into_iter().flatten().next().map(StreamError::into_error) {
            return Err(if statements.len() > 1 {
                error.context("the transaction was rolled back")
            } else {
                error
            });
        }
        let results = step_results.into_iter().skip(pragmas.len()).flatten().map(convert_result);
        if let [sql] = statements
            && is_setting_pragma(sql)
        {
            self.setting_pragmas.push(sql.clone());
        }
        Ok(SqlResponse { results: results.collect::<anyhow::Result<_>>()?, sequence })
    }

    /// Returns the response and the entity's sequence.
    async fn send_pipeline(&self, body: &Value) -> anyhow::Result<(PipelineResponse, u64)> {
        let mut request =
            self.client.build_request(Method::POST, &format!("{}/v3/pipeline", self.entity_path));
        if let Some(timeout) = self.options.timeout {
            request = request.header("pindb-timeout-ms", timeout.as_millis() as u64).timeout(2 * timeout);
        }
        if self.options.is_quorum_read {
            request = request.header("pindb-read", "quorum");
        }
        let request = request.json(body);
        let build_request = || request.try_clone().context("cannot build the request");
        let response = self.client.send_until_accepted(build_request).await?;
        let sequence =
            response.headers().get("pindb-sequence").and_then(|value| value.to_str().ok()?.parse().ok());
        Ok((response.json().await?, sequence.unwrap_or_default()))
    }
}
