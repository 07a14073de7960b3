//! Applies a connection's read lag to its new requests: it shortens their timeouts, or refuses them without routing.

use std::cell::Cell;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use axum::http::{HeaderValue, Method, Request, Response, StatusCode, header};
use bytes::Bytes;
use futures::FutureExt;
use h2::RecvStream;
use h2::server::SendResponse;
use http_body_util::BodyExt;
use hyper::body::Body;
use pindb_runtime::{CallError, ErrorCode, HostConfig};
use tokio::time::Instant;

use super::IncomingBody;
use super::load_shedder::{CallIdentity, LoadShedder};
use super::read_lag::MIN_COUNTED_LAG;
use super::reader::Reader;
use crate::draining_body::DrainingBody;
use crate::http_server::admission::Account;
use crate::http_server::{Connection, HttpServer};
use crate::node::Node;
use crate::request_log::{REQUEST_ID, RequestIdentity};
use crate::routes::{ApiError, BATCH_PATH, CallHeaders, count_error, parse_timeout_ms, split_call_path};

#[derive(Clone, Copy)]
pub(super) enum Refusal {
    Late,
    Repeated,
}

impl Refusal {
    fn create_error(self) -> CallError {
        CallError::overloaded(match self {
            Self::Late => "the request has waited too long to be read",
            Self::Repeated => {
                "the connection sends calls faster than the node reads them, and an earlier one was refused"
            }
        })
    }
}

tokio::task_local! {
    /// The lag at the latest turn of the HTTP/2 connection that this task serves.
    pub(super) static TURN_LAG: Cell<Duration>;
}

/// A time for which a request has waited to be read. As an extension, it has been subtracted from the timeout header.
#[derive(Clone, Copy, Default)]
pub(crate) struct ReadDelay(pub Duration);

impl ReadDelay {
    /// Returns the node's part of `body_wait`, the time from a request's head until now, when its body is complete. The
    /// rest is the client's upload, which no timeout of a call includes.
    pub fn from_body_wait(body_wait: Duration) -> Self {
        Self(body_wait.min(TURN_LAG.try_with(Cell::get).unwrap_or_default()))
    }

    /// Shortens the timeout of `request`, whose body has waited this long to be read.
    pub fn apply_to_call(self, request: &mut pindb_runtime::Request, node: &Node) -> Result<(), CallError> {
        if self.0 >= MIN_COUNTED_LAG {
            let timeout_ms = request.timeout_ms.unwrap_or(node.http_config.default_timeout_ms);
            request.timeout_ms = Some(self.shorten_timeout_ms(timeout_ms)?);
        }
        Ok(())
    }

    /// Fails with `overloaded` if the delay has used up `timeout_ms`.
    pub fn shorten_timeout_ms(self, timeout_ms: u64) -> Result<u64, CallError> {
        match timeout_ms.saturating_sub(self.0.as_millis() as u64) {
            0 => Err(Refusal::Late.create_error()),
            remaining_ms => Ok(remaining_ms),
        }
    }
}

/// Whether `request` is a call, a batch or a SQL request. Others, such as those of an open transaction, are never refused
/// for delay.
fn is_refusable<B>(request: &Request<B>) -> bool {
    let path = request.uri().path();
    let get_entity_route = || path.strip_prefix("/v1/entities/")?.splitn(3, '/').nth(2);
    request.method() == Method::POST
        && (split_call_path(path).is_some()
            || path == BATCH_PATH
            || matches!(get_entity_route(), Some("sql" | "query")))
}

/// Returns `None` unless `request` is a call whose response needs no CORS headers.
fn get_call_authorization<B>(request: &Request<B>) -> Option<&HeaderValue> {
    let is_call = request.method() == Method::POST && split_call_path(request.uri().path()).is_some();
    let headers = request.headers();
    headers.get(header::AUTHORIZATION).filter(|_| is_call && !headers.contains_key(header::ORIGIN))
}

impl HttpServer {
    /// Examines a request that was read at `now`. If it is to be routed, returns its identity if its 429 may be repeated.
    pub(super) fn screen_request<B>(
        &self,
        request: &mut Request<B>,
        reader: &mut Reader,
        connection: &Connection,
        now: Instant,
    ) -> Result<Option<Box<CallIdentity>>, Refusal> {
        let lag = reader.lag.get_lag(now);
        if !lag.is_zero() {
            reader.count_request(Some(request.uri().path()).filter(|path| split_call_path(path).is_some()));
        }
        let mut shedder = reader.loop_state.shedder.lock();
        let mut refusal = None;
        if lag >= MIN_COUNTED_LAG && is_refusable(request) {
            refusal = self.apply_lag(request, &mut shedder, now, lag);
        }
        let is_repeatable = refusal.is_none() && !lag.is_zero() && reader.is_refused(now);
        let authorization = is_repeatable.then(|| get_call_authorization(request)).flatten();
        let path = request.uri().path();
        if authorization.is_some_and(|value| shedder.should_repeat_refusal(now, lag, path, value.as_bytes()))
        {
            refusal = Some(Refusal::Repeated);
        }
        // `serve_stream` refuses these too, and keeps their responses out of the request share.
        refusal.take_if(|_| connection.output.is_backlogged() || self.authenticate(request).is_err());
        shedder.count_request(refusal.is_none());
        if let Some(refusal) = refusal {
            connection.is_authenticated.store(true, Relaxed);
            if connection.request_count.fetch_add(1, Relaxed) == 0 {
                _ = connection.first_request.set(());
            }
            return Err(refusal);
        }
        Ok(authorization
            .map(|value| Box::new(CallIdentity { uri: request.uri().clone(), authorization: value.clone() })))
    }

    /// Subtracts `lag` from the timeout of `request`, unless it is refused.
    fn apply_lag<B>(
        &self,
        request: &mut Request<B>,
        shedder: &mut LoadShedder,
        now: Instant,
        lag: Duration,
    ) -> Option<Refusal> {
        // The route reports an invalid header.
        let timeout_ms =
            parse_timeout_ms(request.headers()).ok()?.unwrap_or(self.node.http_config.default_timeout_ms);
        let max_delay = match &self.node.runtime {
            Some(runtime) => runtime.get_max_queue_delay(),
            None => Duration::from_millis(HostConfig::default().max_queue_ms),
        };
        // A browser could not read the refusal, which has no CORS headers.
        let is_refused = shedder.should_refuse_call(now, lag, Duration::from_millis(timeout_ms), max_delay)
            && !request.headers().contains_key(header::ORIGIN);
        if is_refused {
            return Some(Refusal::Late);
        }
        let Ok(remaining_ms) = ReadDelay(lag).shorten_timeout_ms(timeout_ms) else {
            return Some(Refusal::Late);
        };
        request.headers_mut().insert("pindb-timeout-ms", remaining_ms.into());
        if request.uri().path() == BATCH_PATH {
            request.extensions_mut().insert(ReadDelay(lag));
        }
        None
    }
}

/// Answers without a future, a route or an encoder of JSON.
pub(super) fn send_refusal(
    refusal: Refusal,
    request: Request<RecvStream>,
    mut responder: SendResponse<Bytes>,
    account: &Arc<Account>,
) -> Result<(), h2::Error> {
    static BODIES: LazyLock<[Vec<u8>; 2]> = LazyLock::new(|| {
        [Refusal::Late, Refusal::Repeated].map(|refusal| ApiError::from(refusal.create_error()).encode_body())
    });
    let request_id =
        RequestIdentity::from_headers(&CallHeaders::collect(request.headers())).format_request_id();
    let request = request.map(|stream| IncomingBody { stream, remaining_bytes: None });
    // A body that has arrived needs no task to drain it.
    let mut body = DrainingBody::wrap_request(request).into_body();
    while !body.is_end_stream() && matches!(body.frame().now_or_never(), Some(Some(Ok(_)))) {}
    count_error(ErrorCode::Overloaded);
    let mut head = Response::new(());
    *head.status_mut() = StatusCode::TOO_MANY_REQUESTS;
    head.headers_mut().extend([
        (header::CONTENT_TYPE, HeaderValue::from_static("application/json")),
        (header::RETRY_AFTER, HeaderValue::from_static("1")),
        (REQUEST_ID, request_id),
    ]);
    let body = account.charge_output(Bytes::from_static(&BODIES[refusal as usize]));
    responder.send_response(head, false)?.send_data(body, true)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_body_counts_against_the_timeout_only_for_the_lag_of_its_connection() {
        let get_delay_ms = || ReadDelay::from_body_wait(Duration::from_millis(900)).0.as_millis();
        assert_eq!(get_delay_ms(), 0, "HTTP/1.1 has no lag");
        for (lag_ms, expected_ms) in [(0, 0), (300, 300), (5000, 900)] {
            let lag = Cell::new(Duration::from_millis(lag_ms));
            assert_eq!(TURN_LAG.sync_scope(lag, get_delay_ms), expected_ms);
        }
    }

    #[test]
    fn only_a_call_that_needs_no_cors_headers_can_get_a_repeated_refusal() {
        for (method, header_name, expected) in [
            (Method::POST, header::ACCEPT, true),
            (Method::POST, header::ORIGIN, false),
            (Method::OPTIONS, header::ACCEPT, false),
        ] {
            let builder = Request::builder().method(method).uri("/v1/entities/Flight/a/call/holdSeat");
            let request =
                builder.header(header::AUTHORIZATION, "a").header(header_name, "b").body(()).unwrap();
            assert_eq!(get_call_authorization(&request).is_some(), expected, "{request:?}");
        }
    }
}
