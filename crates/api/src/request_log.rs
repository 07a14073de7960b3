//! The log lines of failed and slow requests, and the `Server-Timing` header.

use std::fmt::Display;
use std::time::{Duration, Instant};

use axum::http::{HeaderName, HeaderValue, StatusCode};
use axum::response::Response;
use parking_lot::Mutex;
use pindb_runtime::{CallError, CallTimings};

use crate::routes::{CallHeader, CallHeaders};

/// An outage fails thousands of requests a second, which must not fill the disk with log lines.
const MAX_LINES_PER_SECOND: u32 = 20;
/// A longer error keeps this much of its start, and of its end, where the stack is.
const ERROR_PART_BYTES: usize = 2048;
const TRACEPARENT_BYTES: usize = 55;
pub(crate) const REQUEST_ID: HeaderName = HeaderName::from_static("pindb-request-id");
const MAX_REQUEST_ID_BYTES: usize = 128;

/// Attached to a response, so that the server can log the error with the request's id.
#[derive(Clone)]
pub(crate) struct LoggedError(pub CallError);

/// Attached to the response of a failed or slow request to an entity.
#[derive(Clone, Copy)]
pub(crate) struct RequestTimings {
    pub total_duration: Duration,
    /// Whether the operation ran on this node.
    pub is_local: bool,
    /// Those of the last attempt that an owner has answered.
    pub owner_timings: Option<CallTimings>,
}

impl RequestTimings {
    fn get_total_ms(&self) -> f64 {
        self.total_duration.as_micros() as f64 / 1000.0
    }

    /// Returns the time in the queue, the restore, the code and the output gate.
    fn list_phases_ms(&self) -> Option<[f64; 4]> {
        let CallTimings { queue_us, restore_us, code_us, gate_us } = self.owner_timings?;
        Some([queue_us, restore_us, code_us, gate_us].map(|duration_us| f64::from(duration_us) / 1000.0))
    }

    pub fn format_header(&self) -> HeaderValue {
        HeaderValue::try_from(self.format_phases()).expect("the text is ASCII")
    }

    pub fn format_phases(&self) -> String {
        let phases =
            ["queue", "restore", "code", "gate"].into_iter().zip(self.list_phases_ms().into_iter().flatten());
        let metrics: Vec<_> = (phases.chain([("total", self.get_total_ms())]))
            .map(|(name, duration_ms)| format!("{name};dur={duration_ms}"))
            .collect();
        metrics.join(", ")
    }
}

/// What identifies a request in the log.
#[derive(Clone)]
pub(crate) struct RequestIdentity {
    request_id: RequestId,
    /// A copy of the W3C Trace Context header, which needs no allocation and keeps no read buffer alive.
    traceparent: Option<[u8; TRACEPARENT_BYTES]>,
}

#[derive(Clone)]
enum RequestId {
    Supplied(HeaderValue),
    Generated(u64),
}

#[derive(Clone, Copy)]
enum LineKind {
    ServerError,
    ApplicationError,
    SlowRequest,
}

struct RateWindow {
    start_time: Option<Instant>,
    line_count: u32,
    omitted_count: u64,
}

/// Returns the number of lines omitted since the previous one, or `None` if this one is omitted too. Each kind has its
/// own limit, so that an application's exceptions cannot hide an outage.
fn admit_line(kind: LineKind) -> Option<u64> {
    static WINDOWS: [Mutex<RateWindow>; 3] =
        [const { Mutex::new(RateWindow { start_time: None, line_count: 0, omitted_count: 0 }) }; 3];
    let (mut window, now) = (WINDOWS[kind as usize].lock(), Instant::now());
    if window.start_time.is_none_or(|time| now - time >= Duration::from_secs(1)) {
        (window.start_time, window.line_count) = (Some(now), 0);
    }
    if window.line_count == MAX_LINES_PER_SECOND {
        window.omitted_count += 1;
        return None;
    }
    window.line_count += 1;
    Some(std::mem::take(&mut window.omitted_count))
}

fn truncate_description(text: &str) -> String {
    if text.len() <= 2 * ERROR_PART_BYTES {
        return text.to_owned();
    }
    let [head_end, tail_start] =
        [ERROR_PART_BYTES, text.len() - ERROR_PART_BYTES].map(|index| text.floor_char_boundary(index));
    format!("{}…{}", &text[..head_end], &text[tail_start..])
}

impl RequestIdentity {
    pub fn from_headers(headers: &CallHeaders) -> Self {
        let supplied_id =
            headers.get(CallHeader::RequestId).value.filter(|id| id.len() <= MAX_REQUEST_ID_BYTES);
        let request_id =
            supplied_id.cloned().map_or_else(|| RequestId::Generated(rand::random()), RequestId::Supplied);
        let traceparent = headers
            .get(CallHeader::Traceparent)
            .value
            .and_then(|value| value.as_bytes().first_chunk().copied());
        Self { request_id, traceparent }
    }

    /// Returns the value of the response's [`REQUEST_ID`].
    pub fn format_request_id(&self) -> HeaderValue {
        let mut request_id = match &self.request_id {
            RequestId::Supplied(request_id) => request_id.clone(),
            RequestId::Generated(number) => {
                HeaderValue::from_str(itoa::Buffer::new().format(*number)).expect("digits are a valid value")
            }
        };
        // This keeps HTTP/2 from adding each id to its header table, where it would evict useful entries.
        request_id.set_sensitive(true);
        request_id
    }

    /// Logs the request if `response` has a [`LoggedError`] or [`RequestTimings`], and removes them.
    pub fn log_response(&self, response: &mut Response, path: &str) {
        let error = response.extensions_mut().remove().map(|LoggedError(error)| error);
        let timings = response.extensions_mut().remove::<RequestTimings>();
        if error.is_some() || timings.is_some() {
            self.write_log_line(&path, response.status(), error.as_ref(), timings);
        }
    }

    pub fn write_log_line(
        &self,
        path: &dyn Display,
        status: StatusCode,
        error: Option<&CallError>,
        timings: Option<RequestTimings>,
    ) {
        let (code, outcome) =
            error.map(|error| (error.get_client_code().as_str(), error.outcome.as_str())).unzip();
        let error = error.map(CallError::get_description);
        let kind = match status {
            status if status.is_server_error() => LineKind::ServerError,
            status if is_failure(status) => LineKind::ApplicationError,
            _ if timings.is_some() => LineKind::SlowRequest,
            _ => {
                return tracing::debug!(
                    request_id = self.format_request_id().to_str().unwrap_or_default(),
                    path = path.to_string(),
                    code,
                    outcome,
                    error,
                    "refused a request"
                );
            }
        };
        let Some(omitted_count) = admit_line(kind) else { return };
        let phases_ms = timings.and_then(|timings| timings.list_phases_ms());
        let [queue_ms, restore_ms, code_ms, gate_ms] =
            phases_ms.map_or([None; 4], |phases_ms| phases_ms.map(Some));
        macro_rules! write_line {
            ($level:ident, $message:literal) => {
                tracing::$level!(
                    request_id = self.format_request_id().to_str().unwrap_or_default(),
                    traceparent = self.traceparent.as_ref().and_then(|bytes| str::from_utf8(bytes).ok()),
                    path = path.to_string(),
                    code,
                    outcome,
                    total_ms = timings.map(|timings| timings.get_total_ms()),
                    queue_ms,
                    restore_ms,
                    code_ms,
                    gate_ms,
                    omitted_count = Some(omitted_count).filter(|count| *count > 0),
                    error = error.map(truncate_description),
                    $message
                )
            };
        }
        match kind {
            LineKind::ServerError => write_line!(warn, "a request failed"),
            LineKind::ApplicationError => write_line!(info, "a request failed"),
            LineKind::SlowRequest => write_line!(info, "a request was slow"),
        }
    }
}

/// Whether a response with `status` is logged however fast it was. Other errors are refusals.
pub(crate) fn is_failure(status: StatusCode) -> bool {
    status.is_server_error() || status == StatusCode::UNPROCESSABLE_ENTITY
}
