//! Queries across the entities of a class.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::retries::Retries;
use crate::{Client, Error, ErrorKind, Method, Outcome, SqlValue, Statement};

/// A node sends at least four lines a second, and before the first it reads the object store.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Serialize)]
pub struct EntityQuery {
    pub class: String,
    /// Runs on each entity, and cannot write.
    #[serde(flatten)]
    pub statement: Statement,
    /// Only the entities whose names start with this text.
    pub prefix: Option<String>,
    /// A statement on the table `results`, whose rows replace those of `statement`.
    pub reduce: Option<String>,
    /// The limit for each entity, not for the whole query. It overrides [`crate::ClientConfig::timeout`].
    #[serde(skip)]
    pub timeout: Option<Duration>,
}

impl EntityQuery {
    pub fn new(class: impl Into<String>, statement: Statement) -> Self {
        Self { class: class.into(), statement, prefix: None, reduce: None, timeout: None }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct QueryPage {
    /// The same in all pages, except that those before the first rows can have none.
    pub columns: Vec<String>,
    pub rows: Vec<Vec<SqlValue>>,
    /// The entities that were read so far.
    pub entity_count: u64,
    /// An estimate from 0 to 1.
    pub progress: f64,
}

#[derive(Serialize)]
#[serde(untagged)]
enum ScanRequest {
    Query(EntityQuery),
    MigrationTrial { trial: String },
}

#[derive(Serialize)]
struct QueryBody<'a> {
    #[serde(flatten)]
    request: &'a ScanRequest,
    cursor: Option<&'a str>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Line {
    columns: Option<Vec<String>>,
    rows: Vec<Vec<SqlValue>>,
    entity_count: u64,
    progress: f64,
    cursor: Option<String>,
    done: bool,
    error: Option<LineError>,
}

#[derive(Deserialize)]
struct LineError {
    status: u16,
}

/// Reads the response only as fast as its pages are taken. Dropping it cancels the query.
pub struct QueryReader {
    client: Client,
    request: ScanRequest,
    timeout: Duration,
    response: Option<reqwest::Response>,
    /// The URL of the latest response, which a further request avoids.
    last_url: Option<String>,
    /// What has arrived of the next lines.
    buffer: Vec<u8>,
    columns: Vec<String>,
    cursor: Option<String>,
    /// False once rows without a cursor were returned, which another request would repeat.
    can_resume: bool,
    max_entity_count: u64,
    /// The first failure since `max_entity_count` last rose.
    failure_time: Option<Instant>,
    is_done: bool,
}

impl Client {
    /// Runs a statement on every entity of a class. The query starts with the first [`QueryReader::read_page`].
    pub fn query_entities(&self, query: EntityQuery) -> QueryReader {
        let timeout = query.timeout.unwrap_or(self.get_config().timeout);
        self.create_query_reader(ScanRequest::Query(query), timeout)
    }

    /// Runs a trial from `POST /v1/deployments/check`. Each row has the name, the error code and the message of an
    /// entity that fails. `timeout` is the limit for each entity.
    pub fn try_migrations(&self, trial: &str, timeout: Duration) -> QueryReader {
        self.create_query_reader(ScanRequest::MigrationTrial { trial: trial.into() }, timeout)
    }

    fn create_query_reader(&self, request: ScanRequest, timeout: Duration) -> QueryReader {
        QueryReader {
            client: self.clone(),
            request,
            timeout,
            response: None,
            last_url: None,
            buffer: Vec::new(),
            columns: Vec::new(),
            cursor: None,
            can_resume: true,
            max_entity_count: 0,
            failure_time: None,
            is_done: false,
        }
    }
}

fn create_connection_error(message: &str) -> Error {
    Error::new(ErrorKind::Connection, "connection_failed", message, Outcome::NotApplied)
}

fn parse_line(text: &[u8]) -> Result<Line, Error> {
    match serde_json::from_slice(text).map_err(Error::invalid_response)? {
        Line { error: Some(LineError { status }), .. } => Err(Error::from_response(status, text)),
        line => Ok(line),
    }
}

async fn limit_silence<T>(read: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
    let result = tokio::time::timeout(SILENCE_TIMEOUT, read).await;
    result.unwrap_or_else(|_| Err(create_connection_error("the node that runs the query is silent")))
}

impl QueryReader {
    async fn send_request(&self) -> Result<reqwest::Response, Error> {
        let body = QueryBody { request: &self.request, cursor: self.cursor.as_deref() };
        let body = serde_json::to_vec(&body).map_err(Error::invalid_request)?;
        self.client.probe_configured_nodes(self.last_url.as_deref()).await;
        let path = match self.request {
            ScanRequest::Query(_) => "/v1/query",
            ScanRequest::MigrationTrial { .. } => "/v1/deployments/trial",
        };
        let request = self.client.build_request(Method::POST, path).body(body);
        let timeout_ms = u64::try_from(self.timeout.as_millis()).unwrap_or(u64::MAX).max(1);
        limit_silence(self.client.send_request(request.header("pindb-timeout-ms", timeout_ms))).await
    }

    /// After an error, the next call sends a new request.
    async fn read_line(&mut self) -> Result<Vec<u8>, Error> {
        let mut response = match self.response.take() {
            Some(response) => response,
            None => {
                self.buffer.clear();
                let response = self.send_request().await?;
                self.last_url = Some(response.url().to_string());
                response
            }
        };
        let mut searched_bytes = 0;
        loop {
            if let Some(index) = self.buffer[searched_bytes..].iter().position(|byte| *byte == b'\n') {
                self.response = Some(response);
                let next_lines = self.buffer.split_off(searched_bytes + index + 1);
                return Ok(std::mem::replace(&mut self.buffer, next_lines));
            }
            searched_bytes = self.buffer.len();
            let chunk = limit_silence(async { Ok(response.chunk().await?) }).await?;
            let create_error = || create_connection_error("the response ended before the query did");
            self.buffer.extend_from_slice(&chunk.ok_or_else(create_error)?);
        }
    }

    async fn read_line_with_retries(&mut self) -> Result<Line, Error> {
        let (client, mut retries) = (self.client.clone(), None);
        loop {
            if self.response.is_none() && !self.can_resume {
                return Err(create_connection_error(
                    "the query was interrupted after its first reduced rows",
                ));
            }
            let error = match self.read_line().await {
                Ok(text) => match parse_line(&text).inspect_err(|_| self.response = None) {
                    // A statement that has exceeded its timeout would do so on any node.
                    Err(error) if error.kind != ErrorKind::Timeout => error,
                    result => return result,
                },
                Err(error) => Error { outcome: Outcome::NotApplied, ..error },
            };
            let (start_time, timeout) = (*self.failure_time.get_or_insert_with(Instant::now), self.timeout);
            let retries =
                retries.get_or_insert_with(|| Retries::new(client.get_config(), start_time, timeout, true));
            let retry_time = retries.schedule_retry(&error, true).filter(|_| self.can_resume);
            tokio::time::sleep_until(retry_time.ok_or(error)?).await;
        }
    }

    /// Returns the next page, which may have no rows, or `None` after the last. If the node that runs the query fails,
    /// another one continues it. After an error, the rows that were returned are incomplete.
    pub async fn read_page(&mut self) -> Result<Option<QueryPage>, Error> {
        if self.is_done {
            return Ok(None);
        }
        let Line { columns, rows, entity_count, progress, cursor, done, .. } =
            self.read_line_with_retries().await?;
        if entity_count > self.max_entity_count {
            (self.max_entity_count, self.failure_time) = (entity_count, None);
        }
        self.can_resume &= rows.is_empty() || cursor.is_some();
        (self.cursor, self.is_done) = (cursor, done);
        columns.into_iter().for_each(|columns| self.columns = columns);
        Ok(Some(QueryPage { columns: self.columns.clone(), rows, entity_count, progress }))
    }
}
