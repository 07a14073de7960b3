//! The listener `http.public_listen`, whose every request goes to the Worker's `fetch` handler. See docs/worker.md.

use std::convert::Infallible;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use hyper::Request;
use hyper::body::Incoming;
use hyper_util::rt::TokioIo;
use pindb_runtime::{Application, CallError};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;

use self::chunked_body::HeadTimer;
use self::quota::ClientQuota;
use self::resettable_socket::ResettableSocket;
use crate::http_server::{ACCEPT_RETRY_INTERVAL, Connection, MAX_HEADER_BYTES, MeteredStream};
use crate::node::Node;
use crate::node_queries::NodeQuery;

mod chunked_body;
mod exchange;
mod http2;
mod quota;
mod request_limits;
mod resettable_socket;
mod revocable_body;

/// The start of HTTP/2's connection preface. Without the space, it could begin a method of the Worker.
const HTTP2_PREFIX: [u8; 4] = *b"PRI ";

pub(crate) struct PublicServer {
    node: Arc<Node>,
    tls_acceptor: Option<TlsAcceptor>,
    connections: Arc<ClientQuota>,
    requests: Arc<ClientQuota>,
}

/// What the requests of one connection share.
struct Client {
    address: IpAddr,
    connection: Arc<Connection>,
    /// The requests whose responses have not ended.
    request_count: watch::Sender<usize>,
    /// See [`ResettableSocket`].
    has_unframed_response: Arc<AtomicBool>,
}

/// Serves `listener` until the shutdown of the node's HTTP server, which waits for its requests too.
pub fn start_public_server(node: &Arc<Node>, listener: TcpListener, tls_acceptor: Option<TlsAcceptor>) {
    let (config, limits) = (&node.http_config, &node.connection_limits);
    let server = Arc::new(PublicServer {
        node: node.clone(),
        tls_acceptor,
        connections: ClientQuota::new(limits.get_max_clients() / 2),
        requests: ClientQuota::new(config.public_max_requests),
    });
    limits.spawn_tracked(server.accept_connections(listener));
}

impl PublicServer {
    async fn accept_connections(self: Arc<Self>, listener: TcpListener) {
        let limits = &self.node.connection_limits;
        while let Some(result) = limits.shutdown.run_until_cancelled(listener.accept()).await {
            let (socket, address) =
                match result.and_then(|(socket, address)| Ok((socket.into_std()?, address))) {
                    Ok((socket, address)) => (socket, address.ip().to_canonical()),
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a public connection");
                        tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
                        continue;
                    }
                };
            let Some(share) = self.connections.try_acquire(address) else {
                metrics::counter!("pindb_http_refused_connections_total").increment(1);
                continue;
            };
            let Some(permit) = limits.admit_client() else { continue };
            let connection = self.clone().serve_socket(socket, address, permit.with_attachment(share));
            self.node.context.tasks.select_call_scope().get_runtime().spawn(connection);
        }
    }

    async fn serve_socket(
        self: Arc<Self>,
        socket: std::net::TcpStream,
        address: IpAddr,
        permit: crate::http_server::ConnectionPermit,
    ) -> std::io::Result<()> {
        let socket = TcpStream::from_std(socket)?;
        socket.set_nodelay(true)?;
        let has_unframed_response = Arc::<AtomicBool>::default();
        let socket = ResettableSocket::new(socket, has_unframed_response.clone());
        let memory = self.node.memory.clone();
        match &self.tls_acceptor {
            None => {
                self.serve_connection(
                    MeteredStream::new(socket, memory, Some(permit)),
                    address,
                    has_unframed_response,
                )
                .await
            }
            Some(acceptor) => {
                let stream = tokio::time::timeout(self.get_read_timeout(), acceptor.accept(socket)).await??;
                self.serve_connection(
                    MeteredStream::new(Box::new(stream), memory, Some(permit)),
                    address,
                    has_unframed_response,
                )
                .await;
            }
        }
        Ok(())
    }

    fn get_read_timeout(&self) -> Duration {
        Duration::from_millis(self.node.http_config.read_timeout_ms)
    }

    async fn serve_connection(
        self: &Arc<Self>,
        mut stream: MeteredStream<impl AsyncRead + AsyncWrite + Unpin + Send + 'static>,
        address: IpAddr,
        has_unframed_response: Arc<AtomicBool>,
    ) {
        let connection = stream.connection.clone();
        let client = Arc::new(Client {
            address,
            connection: connection.clone(),
            request_count: watch::Sender::new(0),
            has_unframed_response,
        });
        let mut request_counts = client.request_count.subscribe();
        let idle_timeout = Duration::from_millis(self.node.http_config.idle_timeout_ms);
        let shutdown = self.node.connection_limits.shutdown.child_token();
        let session = async {
            let mut prefix = [0; HTTP2_PREFIX.len()];
            let Some(Ok(_)) = shutdown.run_until_cancelled(stream.read_exact(&mut prefix)).await else {
                return;
            };
            stream.prefix = Bytes::copy_from_slice(&prefix);
            match prefix {
                HTTP2_PREFIX => _ = self.serve_http2(stream, client, shutdown.cancelled()).boxed().await,
                _ => {
                    stream.max_read_bytes = self.node.connection_limits.get_max_read_bytes();
                    self.serve_http1(stream, client, shutdown.cancelled()).boxed().await
                }
            }
        };
        let exchange = async {
            tokio::select! {
                biased;
                () = session => {}
                () = wait_until_idle(&mut request_counts, self.get_read_timeout(), idle_timeout) => {}
            }
        };
        connection.run_until_stalled(idle_timeout, exchange).await;
    }

    /// Once `shutdown` is ready, only the request in progress is answered.
    async fn serve_http1(
        self: &Arc<Self>,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        client: Arc<Client>,
        shutdown: impl Future<Output = ()>,
    ) {
        let (server, head_timer) = (self.clone(), HeadTimer::default());
        let mut builder = hyper::server::conn::http1::Builder::new();
        builder.max_buf_size(MAX_HEADER_BYTES).timer(head_timer.clone());
        let service = hyper::service::service_fn(move |request: Request<Incoming>| {
            server
                .clone()
                .serve_request(head_timer.wrap_request(request), client.clone())
                .map(Ok::<_, Infallible>)
        });
        let mut session = pin!(builder.serve_connection(TokioIo::new(stream), service).with_upgrades());
        tokio::select! {
            biased;
            _ = &mut session => return,
            () = shutdown => session.as_mut().graceful_shutdown(),
        }
        _ = session.await;
    }
}

/// Returns once a connection has had no request for `first_timeout` from its start, or later for `timeout`.
async fn wait_until_idle(
    request_counts: &mut watch::Receiver<usize>,
    first_timeout: Duration,
    timeout: Duration,
) {
    tokio::time::sleep(first_timeout.min(timeout)).await;
    while request_counts.has_changed().unwrap_or(false) || *request_counts.borrow() > 0 {
        request_counts.mark_unchanged();
        tokio::time::sleep(timeout).await;
    }
}

/// Asks whether a node has the listener.
#[derive(Serialize, Deserialize)]
pub(crate) struct PublicListenerQuery;

impl NodeQuery for PublicListenerQuery {
    const NAME: &str = "public_listener";
    const TIMEOUT: Duration = Duration::from_secs(2);
    type Reply = bool;

    async fn answer(self, node: Arc<Node>) -> Result<bool, CallError> {
        Ok(node.http_config.public_listen.is_some())
    }
}

/// Returns a warning if `application` has a `fetch` handler that no node would run.
pub(crate) async fn check_public_listener(node: &Node, application: &dyn Application) -> Option<String> {
    application.get_worker().filter(|worker| worker.has_fetch_handler())?;
    let has_listener = node.http_config.public_listen.is_some()
        || node.query_responsive_nodes(&PublicListenerQuery).await.replies.into_values().any(|reply| reply);
    (!has_listener).then(|| {
        "the default export's fetch() will not run, because no node has http.public_listen".to_owned()
    })
}
