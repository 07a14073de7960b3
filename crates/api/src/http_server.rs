//! Accepts client connections: TLS, HTTP/1.1 and HTTP/2, connection limits and graceful shutdown.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, HttpBody};
use axum::http::{Request, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::FutureExt;
use http_body_util::BodyExt;
use hyper_util::rt::{TokioIo, TokioTimer};
use pindb_executor::permit_combined_wakeups;
use pindb_flow_control::MemoryBudget;
use pindb_runtime::{CallError, ErrorCode};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;

use self::admission::ANONYMOUS_BUDGET_BYTES;
pub use self::certificates::create_tls_acceptor;
pub(crate) use self::certificates::{load_on_certificate_change, read_certificate_file};
pub(crate) use self::connection::{Connection, MeteredStream};
use self::handoff_delay::HandoffDelay;
pub(crate) use self::http2::ReadDelay;
pub(crate) use self::limits::{ConnectionLimits, ConnectionPermit};
pub use self::startup_server::StartupServer;
pub(crate) use self::unpaced_body::UnpacedBody;
use crate::node::Node;
use crate::routes::{ApiError, ApiResult, Caller};

mod admission;
mod certificates;
mod connection;
mod dispatch;
mod handoff_delay;
mod http2;
mod limits;
mod line_padding;
mod line_parts;
mod startup_server;
mod unpaced_body;

pub(crate) const MAX_HEADER_BYTES: usize = 64 << 10;
/// Replaces `http.idle_timeout_ms` while connections are refused.
const SHORT_IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// A shutdown waits for a connection's first request until the connection is this old.
const FIRST_REQUEST_GRACE_PERIOD: Duration = Duration::from_secs(2);
/// Ends the last accepts of a shutdown even if clients connect as fast as they are accepted.
const MAX_BACKLOG_CONNECTIONS: usize = 65_536;
pub(crate) const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// The start of HTTP/2's connection preface. No HTTP/1.1 method begins with it.
const HTTP2_PREFIX: [u8; 3] = *b"PRI";

enum Closure {
    /// The requests in progress are answered first.
    Graceful,
    Immediate,
}

pub struct HttpServer {
    router: Router,
    node: Arc<Node>,
    tls_acceptor: Option<TlsAcceptor>,
    read_timeout: Duration,
    idle_timeout: Duration,
    anonymous_memory: Arc<MemoryBudget>,
}

impl HttpServer {
    fn start(
        listener: Arc<TcpListener>,
        tls_acceptor: Option<TlsAcceptor>,
        router: Router,
        node: Arc<Node>,
    ) -> std::io::Result<Arc<Self>> {
        let server = Arc::new(Self {
            read_timeout: Duration::from_millis(node.http_config.read_timeout_ms),
            idle_timeout: Duration::from_millis(node.http_config.idle_timeout_ms),
            router,
            node,
            tls_acceptor,
            anonymous_memory: MemoryBudget::new(ANONYMOUS_BUDGET_BYTES),
        });
        server.node.connection_limits.connections.spawn(server.clone().accept_connections(listener));
        Ok(server)
    }

    /// Stops accepting connections, and waits until the requests in progress are answered and the WebSockets are closed.
    pub async fn shut_down(&self) {
        let limits = &self.node.connection_limits;
        limits.shutdown.cancel();
        limits.connections.close();
        limits.connections.wait().await;
    }

    async fn accept_connections(self: Arc<Self>, listener: Arc<TcpListener>) {
        let shutdown = &self.node.connection_limits.shutdown;
        while let Some(result) = shutdown.run_until_cancelled(listener.accept()).await {
            if let Err(error) = result
                .and_then(|(socket, _)| socket.into_std())
                .map(|socket| self.start_connection(socket, HandoffDelay::default()))
            {
                tracing::warn!(%error, "cannot accept a client connection");
                tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
            }
        }
        // Closing the listener resets the connections in its backlog, whose clients may have sent their requests.
        let backlog = std::iter::from_fn(|| rustix::net::accept(&*listener).ok());
        for socket in backlog.take(MAX_BACKLOG_CONNECTIONS).map(std::net::TcpStream::from) {
            if socket.set_nonblocking(true).is_ok() {
                self.start_connection(socket, HandoffDelay::default());
            }
        }
    }

    fn start_connection(self: &Arc<Self>, socket: std::net::TcpStream, handoff_delay: HandoffDelay) {
        let Some(permit) = self.node.connection_limits.admit_client() else { return };
        let connection = self.clone().serve_socket(socket, permit, handoff_delay);
        self.node.context.tasks.select_call_scope().get_runtime().spawn(connection);
    }

    async fn serve_socket(
        self: Arc<Self>,
        socket: std::net::TcpStream,
        permit: ConnectionPermit,
        handoff_delay: HandoffDelay,
    ) -> std::io::Result<()> {
        let socket = TcpStream::from_std(socket)?;
        socket.set_nodelay(true)?;
        match &self.tls_acceptor {
            None => self.serve_connection(socket, permit, handoff_delay).await,
            Some(acceptor) => {
                let stream = tokio::time::timeout(self.read_timeout, acceptor.accept(socket)).await??;
                self.serve_connection(Box::new(stream), permit, handoff_delay).await
            }
        }
    }

    fn create_connection(&self, handoff_delay: HandoffDelay) -> Arc<Connection> {
        let client_id = self.node.context.environment.generate_random();
        Connection::new(client_id, self.node.memory.clone(), self.anonymous_memory.clone(), handoff_delay)
    }

    /// A request that fails this uses the anonymous budget. `/metrics` needs no token, and must work while the request
    /// share is full, so its token is ignored.
    fn authenticate<B>(&self, request: &Request<B>) -> ApiResult<Caller> {
        if request.uri().path() == "/metrics" {
            return Err(ApiError::new(ErrorCode::Unauthorized, "the route takes no token"));
        }
        Caller::authenticate(request.headers(), &self.node)
    }

    async fn serve_connection(
        &self,
        mut stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        permit: ConnectionPermit,
        handoff_delay: HandoffDelay,
    ) -> std::io::Result<()> {
        let mut prefix = [0; HTTP2_PREFIX.len()];
        let connection = self.create_connection(handoff_delay);
        tokio::select! {
            biased;
            result = stream.read_exact(&mut prefix) => result.map(drop)?,
            _ = self.wait_for_closure(&connection) => return Ok(()),
        }
        let mut stream = MeteredStream {
            inner: stream,
            prefix: Bytes::copy_from_slice(&prefix),
            max_read_bytes: usize::MAX,
            connection: connection.clone(),
            _permit: Some(permit),
        };
        if prefix == HTTP2_PREFIX {
            connection
                .run_until_stalled(
                    self.idle_timeout,
                    permit_combined_wakeups(self.serve_http2(stream, &connection).boxed()),
                )
                .await;
        } else {
            stream.max_read_bytes = self.node.connection_limits.get_max_read_bytes();
            connection
                .run_until_stalled(self.idle_timeout, self.serve_http1(stream, &connection).boxed())
                .await;
        }
        Ok(())
    }

    async fn serve_http1(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        connection: &Arc<Connection>,
    ) {
        let service = hyper::service::service_fn(|request| {
            async {
                let caller = self.authenticate(&request);
                let account =
                    if caller.is_err() { &connection.anonymous } else { &connection.output }.clone();
                let mut response = self.serve_request(request, connection, caller).await;
                // The mapped body no longer knows its size.
                if let Some(byte_count @ 1..) = response.body().size_hint().exact() {
                    response.headers_mut().insert(header::CONTENT_LENGTH, byte_count.into());
                }
                // Behind a TCP load balancer, a retry on the same connection would reach an isolated node again.
                if response.status() == axum::http::StatusCode::SERVICE_UNAVAILABLE {
                    response
                        .headers_mut()
                        .insert(header::CONNECTION, header::HeaderValue::from_static("close"));
                }
                if let Some(&unpaced_body) = response.extensions().get::<UnpacedBody>() {
                    return Ok(response.map(|body| unpaced_body.buffer_http1_body(body, account)));
                }
                let charge_frame = move |frame: hyper::body::Frame<Bytes>| {
                    frame.map_data(|bytes| account.charge_output(bytes))
                };
                Ok::<_, Infallible>(response.map(|body| Body::new(body.map_frame(charge_frame))))
            }
            .boxed()
        });
        let session = hyper::server::conn::http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(self.idle_timeout)
            .max_buf_size(MAX_HEADER_BYTES)
            .max_header_size(MAX_HEADER_BYTES)
            .serve_connection(TokioIo::new(stream), service);
        let mut session = pin!(session.with_upgrades());
        let closure = tokio::select! {
            biased;
            _ = &mut session => return,
            closure = self.wait_for_closure(connection) => closure,
        };
        if let Closure::Graceful = closure {
            session.as_mut().graceful_shutdown();
            _ = session.await;
        }
    }

    async fn wait_for_closure(&self, connection: &Connection) -> Closure {
        let count_requests = || connection.request_count.load(Ordering::Relaxed);
        let first_request_timeout = async {
            tokio::time::sleep(self.read_timeout).await;
            count_requests() > 0
        };
        let eviction = async {
            loop {
                self.node.connection_limits.connection_refused.notified().await;
                let request_count = count_requests();
                tokio::time::sleep(SHORT_IDLE_TIMEOUT).await;
                if count_requests() == request_count {
                    // A graceful closure would wait for the rest of an incomplete first request.
                    break if request_count == 0 { Closure::Immediate } else { Closure::Graceful };
                }
            }
        };
        // A child token has its own lock, which every poll of this future takes.
        let shutdown = self.node.connection_limits.shutdown.child_token();
        let first_request_deadline = tokio::time::Instant::now() + FIRST_REQUEST_GRACE_PERIOD;
        let wait_for_shutdown = async {
            shutdown.cancelled().await;
            // The first request of a new connection may be unread or in transit.
            _ = Box::pin(tokio::time::timeout_at(first_request_deadline, connection.first_request.wait()))
                .await;
        };
        tokio::select! {
            false = first_request_timeout => Closure::Immediate,
            () = wait_for_shutdown => Closure::Graceful,
            closure = eviction => closure,
        }
    }
}

/// A streamed body counts as empty, since it reserves its own memory.
fn get_buffered_bytes(response: &Response) -> usize {
    response.body().size_hint().exact().unwrap_or(0) as usize
}

fn create_memory_refusal() -> Response {
    ApiError::from(CallError::out_of_memory()).into_response()
}
