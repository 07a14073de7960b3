//! Calls entities as an application with a general HTTP/2 library and a simple retry loop does.
//!
//! An attempt that takes too long is abandoned, but not cancelled, so the server cannot tell that nobody waits for it.
//! `Retry-After` is ignored, and attempts queue in the library while their connection has no free stream.

use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use bytes::Bytes;
use h2::client::SendRequest;
use http::{HeaderValue, Request, StatusCode, Uri, header};
use pindb_client::{Error, ErrorKind, Outcome, format_entity_path};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio::sync::OnceCell;

use crate::client_target::EntityAddress;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_ATTEMPT_COUNT: usize = 3;
const MAX_BACKOFF: Duration = Duration::from_millis(200);
/// Responses never wait for flow control.
const CONNECTION_WINDOW_BYTES: u32 = 1 << 30;

#[derive(Clone)]
pub struct PlainClientConfig {
    /// An `http` URL of a node or a proxy.
    pub url: String,
    pub token: String,
    pub connection_count: NonZeroUsize,
    pub attempt_timeout: Duration,
}

pub struct PlainClient {
    config: PlainClientConfig,
    connections: Vec<OnceCell<SendRequest<Bytes>>>,
}

#[derive(Deserialize)]
struct CallResponse<T> {
    result: T,
}

fn convert_error(error: impl ToString) -> Error {
    Error::new(ErrorKind::Connection, "connection_failed", error.to_string(), Outcome::Unknown)
}

async fn connect(uri: &Uri) -> Result<SendRequest<Bytes>, Error> {
    let address = uri.authority().ok_or_else(|| convert_error("the URL has no host"))?;
    let socket = TcpStream::connect(address.as_str()).await.map_err(convert_error)?;
    socket.set_nodelay(true).map_err(convert_error)?;
    let mut builder = h2::client::Builder::new();
    builder.initial_max_send_streams(1).initial_connection_window_size(CONNECTION_WINDOW_BYTES);
    let (sender, connection) = builder.handshake(socket).await.map_err(convert_error)?;
    tokio::spawn(connection);
    Ok(sender)
}

async fn send_attempt(
    mut sender: SendRequest<Bytes>,
    request: Request<()>,
    body: Bytes,
) -> Result<(StatusCode, Vec<u8>), h2::Error> {
    let (response, mut stream) = sender.send_request(request, false)?;
    stream.send_data(body, true)?;
    let (mut response, mut response_body) = (response.await?, Vec::new());
    while let Some(chunk) = response.body_mut().data().await {
        response_body.extend_from_slice(&chunk?);
    }
    Ok((response.status(), response_body))
}

impl PlainClient {
    pub fn new(config: PlainClientConfig) -> Self {
        Self { connections: vec![OnceCell::new(); config.connection_count.get()], config }
    }

    pub async fn call<T: DeserializeOwned>(
        &self,
        entity: &EntityAddress,
        method: &str,
        arguments: impl Serialize,
        idempotency_key: &str,
    ) -> Result<T, Error> {
        let url =
            format!("{}{}/call/{method}", self.config.url, format_entity_path(entity.class, &entity.name)?);
        let request = Request::post(url)
            .header(header::AUTHORIZATION, format!("Bearer {}", self.config.token))
            .header("idempotency-key", idempotency_key);
        let request = request.body(()).map_err(convert_error)?;
        let body = Bytes::from(serde_json::to_vec(&arguments).map_err(convert_error)?);
        let (deadline, mut outcome, mut attempt_count) =
            (Instant::now() + CALL_TIMEOUT, Outcome::NotApplied, 0);
        loop {
            let connection = &self.connections[rand::random_range(0..self.connections.len())];
            let sender = connection.get_or_try_init(|| connect(request.uri())).await?.clone();
            let timeout_ms = deadline.saturating_duration_since(Instant::now()).as_millis().max(1) as u64;
            let mut request = request.clone();
            request.headers_mut().insert("pindb-timeout-ms", HeaderValue::from(timeout_ms));
            let mut attempt = Box::pin(send_attempt(sender, request, body.clone()));
            let error = match tokio::time::timeout(self.config.attempt_timeout, &mut attempt).await {
                Ok(Ok((StatusCode::OK, body))) => {
                    let response = serde_json::from_slice::<CallResponse<T>>(&body);
                    return Ok(response.map_err(Error::invalid_response)?.result);
                }
                Ok(Ok((StatusCode::TOO_MANY_REQUESTS, _))) => {
                    Error::new(ErrorKind::Overloaded, "overloaded", "status 429", outcome)
                }
                Ok(Ok((status, _))) => {
                    Error::new(ErrorKind::Unavailable, status.as_str(), status.to_string(), Outcome::Unknown)
                }
                Ok(Err(error)) => convert_error(error),
                Err(_) => {
                    // Dropping the attempt would reset its stream.
                    tokio::task::spawn_local(attempt);
                    Error::new(ErrorKind::Timeout, "abandoned", "the attempt timed out", Outcome::Unknown)
                }
            };
            (outcome, attempt_count) = (error.outcome, attempt_count + 1);
            if attempt_count == MAX_ATTEMPT_COUNT {
                return Err(error);
            }
            tokio::time::sleep(MAX_BACKOFF.mul_f64(rand::random())).await;
        }
    }
}
