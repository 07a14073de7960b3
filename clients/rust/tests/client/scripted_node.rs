//! A server that answers as a test prescribes, and can be paused.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use axum::Json;
use axum::body::Bytes;
use axum::http::request::Parts;
use axum::http::{Request, StatusCode};
use axum::response::{IntoResponse, Response};
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use parking_lot::Mutex;
use pindb_client::{Client, ClientConfig, Entity};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{oneshot, watch};

pub const STREAM_LIMIT: u32 = 200;

#[derive(Clone)]
pub enum Reply {
    Success,
    /// Succeeds with a body of 40 kB.
    PaddedSuccess,
    Forwarded {
        owner_url: String,
    },
    Error(u16, &'static str),
    ProxyError,
    /// Refuses the time in the key, with this cluster time.
    ClockSkew(u64),
    /// Succeeds with a body whose parts arrive 20 ms apart, for over 2 s.
    SlowBody,
    /// Succeeds once the node has received this many calls.
    SuccessAtCount(usize),
    /// An empty page of the change feed, once the client has cancelled a call that got `Reply::None`.
    PageAfterCancellation,
    /// An empty page of the change feed, whose cursor is the request's `limit`.
    Page,
    /// Succeeds with the text of the request's body.
    Echo,
    /// A 504 whose `Retry-After` rules out a retry.
    FinalTimeout,
    None,
}

pub struct ScriptedNode {
    pub url: String,
    /// The calls so far, without the requests for routes.
    pub requests: Mutex<Vec<Parts>>,
    pub probe_count: AtomicUsize,
    /// The replies to the next calls. The last one is repeated.
    pub replies: Mutex<Vec<Reply>>,
    /// The bodies of `/v1/routes` and of any entity's location, which are not found while they are `None`.
    pub routes: Mutex<Option<Value>>,
    location: Mutex<Option<Value>>,
    /// A paused node accepts connections, as its kernel would, but reads and writes nothing.
    pub is_paused: watch::Sender<bool>,
    /// As behind a TCP load balancer, a connection that opens during a pause is served.
    pub has_load_balancer: AtomicBool,
    /// The calls that got `Reply::None`. A cancellation closes the channel.
    unanswered_calls: Arc<Mutex<Vec<oneshot::Sender<()>>>>,
}

impl ScriptedNode {
    pub fn count_requests(&self) -> usize {
        self.requests.lock().len()
    }

    /// Serves a table with one partition.
    pub fn set_route(&self, owner_url: &str, standby_url: &str) {
        *self.routes.lock() = Some(json!({"urls": [owner_url, standby_url], "partitions": [["0", 0, 1]]}));
    }

    /// Locates every entity in one partition.
    pub fn set_location(&self, owner_url: &str) {
        let partition = format!("0-0-{:x}", u64::MAX);
        *self.location.lock() =
            Some(json!({"owner": "a", "url": owner_url, "epoch": 2, "relays": [], "partition": partition}));
    }

    async fn respond(&self, request: Parts, body: Bytes) -> Response {
        if request.method.is_safe() {
            self.probe_count.fetch_add(usize::from(request.uri == "/healthz"), Ordering::Relaxed);
            let body = if request.uri.path().ends_with("/location") { &self.location } else { &self.routes };
            return body.lock().clone().map(Json).ok_or(StatusCode::NOT_FOUND).into_response();
        }
        if request.uri.path() == "/v1/batch" {
            return StatusCode::NOT_FOUND.into_response();
        }
        self.requests.lock().push(request);
        let reply = match &mut *self.replies.lock() {
            replies if replies.len() > 1 => replies.remove(0),
            replies => replies[0].clone(),
        };
        let success = Json(json!({"result": 7, "sequence": 1}));
        let create_padded_success =
            || (" ".repeat(40_000) + r#"{"result": 7, "sequence": 1}"#).into_response();
        let create_page = |cursor: String| Json(json!({"changes": [], "cursor": cursor, "has_more": true}));
        let calls = self.unanswered_calls.clone();
        let cancellation = wait_until(move || calls.lock().iter().any(oneshot::Sender::is_closed));
        match reply {
            Reply::Success => success.into_response(),
            Reply::PaddedSuccess => create_padded_success(),
            Reply::Forwarded { owner_url } => ([("pindb-owner-url", owner_url)], success).into_response(),
            Reply::Error(status, outcome) => {
                let exception = json!({"name": "SoldOutError"});
                let error = json!({"code": "application_error", "message": "", "outcome": outcome, "exception": exception});
                (StatusCode::from_u16(status).unwrap(), Json(json!({"error": error}))).into_response()
            }
            Reply::ClockSkew(time_ms) => {
                let error = json!({"code": "clock_skew", "message": "", "outcome": "not_applied", "cluster_time_ms": time_ms});
                (StatusCode::BAD_REQUEST, Json(json!({"error": error}))).into_response()
            }
            Reply::ProxyError => (StatusCode::BAD_GATEWAY, "<html>").into_response(),
            Reply::SuccessAtCount(request_count) => {
                wait_until(|| self.count_requests() >= request_count).await;
                success.into_response()
            }
            Reply::SlowBody => {
                let parts = futures::stream::unfold(0, async |index| {
                    tokio::time::sleep(Duration::from_millis(20)).await;
                    let part = if index < 100 { " " } else { r#"{"result": 7, "sequence": 1}"# };
                    (index <= 100).then_some((Ok::<_, Infallible>(part), index + 1))
                });
                axum::body::Body::from_stream(parts).into_response()
            }
            Reply::PageAfterCancellation => {
                cancellation.await;
                create_page(String::new()).into_response()
            }
            Reply::Page => create_page(serde_json::from_slice::<Value>(&body).unwrap()["limit"].to_string())
                .into_response(),
            Reply::Echo => {
                Json(json!({"result": str::from_utf8(&body).unwrap(), "sequence": 1})).into_response()
            }
            Reply::FinalTimeout => (StatusCode::GATEWAY_TIMEOUT, [("retry-after", "1000")]).into_response(),
            Reply::None => {
                let (sender, _receiver) = oneshot::channel();
                self.unanswered_calls.lock().push(sender);
                std::future::pending().await
            }
        }
    }
}

pub async fn start_node(replies: &[Reply]) -> Arc<ScriptedNode> {
    let mut builder = Builder::new(TokioExecutor::new());
    builder.http2().max_concurrent_streams(STREAM_LIMIT).max_pending_accept_reset_streams(4096);
    start_server(replies, builder).await
}

pub async fn start_http1_node(replies: &[Reply]) -> Arc<ScriptedNode> {
    start_server(replies, Builder::new(TokioExecutor::new()).http1_only()).await
}

async fn start_server(replies: &[Reply], builder: Builder<TokioExecutor>) -> Arc<ScriptedNode> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let node = Arc::new(ScriptedNode {
        url: format!("http://{}", listener.local_addr().unwrap()),
        requests: Mutex::default(),
        probe_count: AtomicUsize::new(0),
        replies: Mutex::new(replies.to_vec()),
        routes: Mutex::default(),
        location: Mutex::default(),
        is_paused: watch::Sender::new(false),
        has_load_balancer: AtomicBool::new(false),
        unanswered_calls: Arc::default(),
    });
    let server = node.clone();
    tokio::spawn(async move {
        while let Ok((socket, peer_address)) = listener.accept().await {
            let (node, builder, mut pauses) = (server.clone(), builder.clone(), server.is_paused.subscribe());
            let ignores_pauses = *pauses.borrow() && node.has_load_balancer.load(Ordering::Relaxed);
            socket.set_nodelay(true).unwrap();
            let service = service_fn(move |request: Request<Incoming>| {
                let node = node.clone();
                let (mut head, body) = request.into_parts();
                head.extensions.insert(peer_address);
                async move {
                    let body = axum::body::to_bytes(axum::body::Body::new(body), usize::MAX).await;
                    Ok::<_, Infallible>(node.respond(head, body.unwrap_or_default()).await)
                }
            });
            tokio::spawn(async move {
                let mut connection = std::pin::pin!(builder.serve_connection(TokioIo::new(socket), service));
                while pauses.wait_for(|is_paused| ignores_pauses || !is_paused).await.is_ok() {
                    tokio::select! {
                        biased;
                        _ = pauses.changed() => {}
                        _ = &mut connection => return,
                    }
                }
            });
        }
    });
    node
}

async fn copy_slowly(mut reader: OwnedReadHalf, mut writer: OwnedWriteHalf, bytes_per_second: u32) {
    let mut buffer = [0; 10_000];
    while let Ok(length @ 1..) = reader.read(&mut buffer).await
        && writer.write_all(&buffer[..length]).await.is_ok()
    {
        tokio::time::sleep(Duration::from_secs(length as u64) / bytes_per_second).await;
    }
}

/// Returns the URL of a proxy to `node`, whose connections each carry `bytes_per_second` in either direction.
pub async fn start_slow_proxy(node: &ScriptedNode, bytes_per_second: u32) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (url, address) =
        (format!("http://{}", listener.local_addr().unwrap()), node.url.replace("http://", ""));
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let (client_reader, client_writer) = client.into_split();
            let (node_reader, node_writer) = TcpStream::connect(&address).await.unwrap().into_split();
            tokio::spawn(copy_slowly(node_reader, client_writer, bytes_per_second));
            tokio::spawn(copy_slowly(client_reader, node_writer, bytes_per_second));
        }
    });
    url
}

/// Returns the URL of a port that refuses connections for as long as the socket exists.
pub fn reserve_closed_port() -> (String, TcpSocket) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    (format!("http://{}", socket.local_addr().unwrap()), socket)
}

/// Returns a client that never sends a copy because of `attempt_timeout`, so that tests see the other mechanisms.
pub fn create_client(url: &str) -> Client {
    Client::new(ClientConfig {
        attempt_timeout: Duration::from_hours(1),
        urls_never_repeat: true,
        ..ClientConfig::new([url], "token")
    })
    .unwrap()
}

pub fn connect(url: &str) -> Entity {
    create_client(url).get_entity("Flight", "a/b ü?").unwrap()
}

pub async fn wait_until(predicate: impl Fn() -> bool) {
    let poll = async {
        while !predicate() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), poll).await.unwrap();
}
