//! `POST /v1/query`: one statement on every entity of a class. The response has one line of JSON for each page of rows.

use std::convert::Infallible;
use std::io::Write;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Extension, Router};
use bytes::Bytes;
use futures::StreamExt;
use pindb_client::RawJson;
use pindb_runtime::query::{Reduction, Scan, ScanPage, ScanPlan, ScanTask};
use pindb_runtime::{CallError, ErrorCode, SqlStatement};
use serde::Deserialize;
use serde_json::json;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use super::entity_listing::restrict_names;
use super::error::{ApiError, ApiResult};
use super::extractors::{Caller, parse_timeout_ms};
use super::headers::UNBUFFERED_HEADERS;
use super::opaque_token::{decode_token, encode_token};
use super::request_body::{JsonBody, RequestBody};
use crate::Scope;
use crate::node::Node;

/// The queries that one node runs at a time.
const MAX_QUERY_COUNT: usize = 8;
/// Each request to an owner carries the statement and its parameters.
const MAX_BODY_BYTES: usize = 1 << 20;
/// Without rows, lines follow each other at this interval. They show progress, and that the node is alive.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub(super) struct ScanPermits(Arc<Semaphore>);

impl Default for ScanPermits {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(MAX_QUERY_COUNT)))
    }
}

pub(super) fn create_routes() -> Router<Arc<Node>> {
    let permits = Extension(ScanPermits::default());
    Router::new().route("/v1/query", post(query_entities).route_layer(permits))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct QueryBody {
    class: String,
    sql: String,
    params: Option<RawJson>,
    prefix: Option<String>,
    reduce: Option<String>,
    cursor: Option<String>,
}

/// Sends the lines of one query. It waits while the client does not read them, and so does the scan.
struct LineSender {
    sender: mpsc::Sender<Result<Bytes, CallError>>,
    next_progress_time: Instant,
}

impl LineSender {
    /// `last_field` is the cursor or `done`.
    async fn send_line(
        &mut self,
        page: ScanPage,
        scan: &Scan,
        last_field: Option<(&str, serde_json::Value)>,
    ) {
        let cursor = scan.get_cursor();
        let mut line = Vec::with_capacity(page.rows.len() + 256);
        line.push(b'{');
        if let Some(columns) = page.columns {
            _ = write!(line, r#""columns":{},"#, json!(columns));
        }
        line.extend_from_slice(br#""rows":["#);
        line.extend_from_slice(page.rows.strip_suffix(b",").unwrap_or_default());
        _ = write!(
            line,
            r#"],"entity_count":{},"progress":{:.4}"#,
            cursor.entity_count,
            cursor.compute_progress()
        );
        if let Some((name, value)) = last_field {
            _ = write!(line, r#","{name}":{value}"#);
        }
        line.extend_from_slice(b"}\n");
        // The receiver ends this task when it is dropped.
        _ = self.sender.send(Ok(line.into())).await;
        self.next_progress_time = Instant::now() + PROGRESS_INTERVAL;
    }

    async fn send_rows(&mut self, scan: &mut Scan) -> Result<(), CallError> {
        loop {
            let page = match timeout_at(self.next_progress_time, scan.read_page()).await {
                Ok(result) => match result? {
                    Some(page)
                        if page.columns.is_none() && page.rows.is_empty() && !self.is_progress_due() =>
                    {
                        continue;
                    }
                    Some(page) => page,
                    None => return Ok(()),
                },
                Err(_) => ScanPage::default(),
            };
            self.send_line(page, scan, Some(("cursor", encode_token(&scan.get_cursor()).into()))).await;
        }
    }

    fn is_progress_due(&self) -> bool {
        Instant::now() >= self.next_progress_time
    }

    /// Awaits `work`, and sends lines without rows or a cursor meanwhile.
    async fn await_with_progress<T>(&mut self, scan: &Scan, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        loop {
            match timeout_at(self.next_progress_time, &mut work).await {
                Ok(output) => return output,
                Err(_) => self.send_line(ScanPage::default(), scan, None).await,
            }
        }
    }

    /// The lines have no cursor, since the table `results` is only on this node.
    async fn send_reduced_rows(
        &mut self,
        scan: &mut Scan,
        mut reduction: Reduction,
    ) -> Result<(), CallError> {
        loop {
            if let Ok(result) = timeout_at(self.next_progress_time, scan.read_page()).await {
                let Some(page) = result? else { break };
                reduction = self.await_with_progress(scan, reduction.add_page(page)).await?;
            }
            if self.is_progress_due() {
                self.send_line(ScanPage::default(), scan, None).await;
            }
        }
        let (sender, mut pages) = mpsc::channel(1);
        let send_page = move |page| {
            sender
                .blocking_send(page)
                .map_err(|_| CallError::not_applied(ErrorCode::Unavailable, "the query was cancelled"))
        };
        let forward_pages = async {
            while let Some(page) =
                timeout_at(self.next_progress_time, pages.recv()).await.unwrap_or(Some(ScanPage::default()))
            {
                self.send_line(page, scan, None).await;
            }
        };
        tokio::join!(reduction.run_statement(send_page), forward_pages).0
    }

    async fn send_all(mut self, mut scan: Scan, reduction: Option<Reduction>) {
        let result = match reduction {
            Some(reduction) => self.send_reduced_rows(&mut scan, reduction).await,
            None => self.send_rows(&mut scan).await,
        };
        match result {
            Ok(()) => self.send_line(ScanPage::default(), &scan, Some(("done", true.into()))).await,
            Err(error) => {
                drop(scan);
                _ = self.sender.send(Err(error)).await;
            }
        }
    }
}

fn format_error_line(error: CallError) -> Bytes {
    let mut line = br#"{"error":"#.to_vec();
    ApiError::from(error).write_batch_error(&mut line);
    line.extend_from_slice(b"}\n");
    line.into()
}

fn parse_body(body: RequestBody) -> ApiResult<QueryBody> {
    if body.bytes.len() > MAX_BODY_BYTES {
        let message = format!("the body of a query can have at most {} MiB", MAX_BODY_BYTES >> 20);
        return Err(ApiError::new(ErrorCode::TooLarge, message));
    }
    let JsonBody::<QueryBody>(body) = JsonBody::parse(body)?;
    if body.reduce.is_some() && body.cursor.is_some() {
        return Err(ApiError::new(
            ErrorCode::BadRequest,
            "a query with reduce cannot continue from a cursor",
        ));
    }
    Ok(body)
}

async fn query_entities(
    State(node): State<Arc<Node>>,
    Extension(permits): Extension<ScanPermits>,
    Caller(permissions): Caller,
    headers: HeaderMap,
    body: RequestBody,
) -> ApiResult<Response> {
    permissions.require_scope(Scope::SqlRead)?;
    let QueryBody { class, sql, params, prefix, reduce, cursor } = parse_body(body)?;
    let (_, name_prefix) = restrict_names(&permissions, Some(class.clone()), prefix)?;
    let task = ScanTask::Statement(SqlStatement::from_json(sql, params.as_ref().map(RawJson::get))?);
    let timeout =
        Duration::from_millis(parse_timeout_ms(&headers)?.unwrap_or(node.http_config.default_timeout_ms));
    stream_scan(&node, &permits, ScanPlan { class, name_prefix, task, timeout }, cursor, reduce).await
}

/// Responds with the rows of a scan, or of the statement `reduce` on them.
pub(super) async fn stream_scan(
    node: &Arc<Node>,
    permits: &ScanPermits,
    plan: ScanPlan,
    cursor: Option<String>,
    reduce: Option<String>,
) -> ApiResult<Response> {
    let timeout = plan.timeout;
    let cursor = cursor.map(|cursor| decode_token("cursor", &cursor)).transpose()?;
    let permit = permits.0.clone().try_acquire_owned().map_err(|_| {
        ApiError::new(ErrorCode::Overloaded, format!("the node is running {MAX_QUERY_COUNT} queries already"))
    })?;
    let reduction = match reduce {
        Some(sql) => Some(Reduction::new(node.get_scan_workspace().await?.clone(), sql, timeout)?),
        None => None,
    };
    let scan = node.start_scan(plan, cursor).await?;

    let (sender, mut receiver) = mpsc::channel(1);
    let sender =
        LineSender { sender, next_progress_time: Instant::now() + PROGRESS_INTERVAL.min(timeout / 2) };
    let task = AbortOnDropHandle::new(node.context.tasks.to_background_scope().spawn(async move {
        sender.send_all(scan, reduction).await;
        drop(permit);
    }));
    // An error that precedes the first line has its own status.
    let first_line = receiver.recv().await.transpose()?;
    let other_lines = futures::stream::poll_fn(move |context| {
        let _task = &task;
        receiver.poll_recv(context)
    });
    let lines = futures::stream::iter(first_line)
        .chain(other_lines.map(|line| line.unwrap_or_else(format_error_line)));
    let content_type = [(header::CONTENT_TYPE, "application/x-ndjson")];
    Ok((UNBUFFERED_HEADERS, content_type, Body::from_stream(lines.map(Ok::<_, Infallible>))).into_response())
}
