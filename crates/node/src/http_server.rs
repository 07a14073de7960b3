//! Accepts client connections: TLS, HTTP/1.1 and HTTP/2, connection limits and graceful shutdown.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Context;
use axum::Router;
use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderName, HeaderValue, Method, Request, Uri};
use axum::response::{IntoResponse, Response};
use futures::{FutureExt, TryFutureExt};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use pindb_runtime::RefusalObserver;
use pindb_transport::{ClusterAuthority, IssuedCertificate, start_runtime_thread};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tower_service::Service;

use self::movable_socket::MovableSocket;
use self::overload_threads::OverloadThreads;
use crate::SecurityConfig;
use crate::api::{LoggedError, call_method, split_call_path};
use crate::draining_body::DrainingBody;
use crate::http_threads::HttpThreads;
use crate::node::Node;

mod movable_socket;
mod overload_threads;

const REQUEST_ID: HeaderName = HeaderName::from_static("pindb-request-id");
const MAX_REQUEST_ID_BYTES: usize = 128;
const MAX_HEADER_BYTES: usize = 64 << 10;
const MAX_STREAMS_PER_CONNECTION: u32 = 4096;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) struct HttpServer {
    router: Router,
    node: Arc<Node>,
    tls_acceptor: Option<TlsAcceptor>,
    builder: auto::Builder<TokioExecutor>,
    connections: TaskTracker,
    overload_threads: OverloadThreads,
    shutdown: CancellationToken,
}

pub(crate) fn create_tls_acceptor(
    config: &SecurityConfig,
    authority: &ClusterAuthority,
    url: &str,
) -> anyhow::Result<TlsAcceptor> {
    let certificate = match (&config.certificate_file, &config.private_key_file) {
        (Some(certificate_file), Some(private_key_file)) => IssuedCertificate {
            chain: CertificateDer::pem_file_iter(certificate_file)
                .and_then(Iterator::collect)
                .context("cannot read security.certificate_file")?,
            private_key: PrivateKeyDer::from_pem_file(private_key_file)
                .context("cannot read security.private_key_file")?,
        },
        _ => {
            let uri: Uri = url.parse().with_context(|| format!("the node's URL {url:?} is invalid"))?;
            let host = uri.host().with_context(|| format!("the node's URL {url:?} has no host"))?;
            authority.issue_certificate(
                [host.trim_matches(['[', ']']), "localhost", "127.0.0.1"].map(String::from).into(),
            )?
        }
    };
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let mut tls_config = rustls::ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(certificate.chain, certificate.private_key)
        .context("invalid security.certificate_file or security.private_key_file")?;
    tls_config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    Ok(Arc::new(tls_config).into())
}

impl HttpServer {
    pub fn start(
        listener: TcpListener,
        tls_acceptor: Option<TlsAcceptor>,
        router: Router,
        node: Arc<Node>,
    ) -> Arc<Self> {
        let idle_timeout = Duration::from_millis(node.config.http.idle_timeout_ms);
        let mut builder = auto::Builder::new(TokioExecutor::new());
        builder
            .http1()
            .timer(TokioTimer::new())
            .header_read_timeout(idle_timeout)
            .max_buf_size(MAX_HEADER_BYTES);
        builder
            .http2()
            .timer(TokioTimer::new())
            .keep_alive_interval(idle_timeout)
            .max_header_list_size(MAX_HEADER_BYTES as u32)
            .max_concurrent_streams(MAX_STREAMS_PER_CONNECTION)
            .max_pending_accept_reset_streams(MAX_STREAMS_PER_CONNECTION as usize)
            .initial_connection_window_size(8 << 20);
        let (connections, shutdown) = (TaskTracker::new(), CancellationToken::new());
        let server = Arc::new(Self {
            router,
            node,
            tls_acceptor,
            builder,
            connections,
            overload_threads: OverloadThreads::new(),
            shutdown,
        });
        tokio::spawn(server.clone().accept_connections(listener));
        server
    }

    /// Stops accepting connections, and waits until the requests in progress are answered.
    pub async fn shut_down(&self) {
        self.shutdown.cancel();
        self.connections.close();
        self.connections.wait().await;
    }

    async fn accept_connections(self: Arc<Self>, listener: TcpListener) {
        let mut threads = HttpThreads::new(|tasks| start_runtime_thread("http", tasks));
        while let Some(result) = self.shutdown.run_until_cancelled(listener.accept()).await {
            if let Err(error) = result.and_then(|(socket, _)| self.start_connection(socket, &mut threads)) {
                tracing::warn!(%error, "cannot accept a client connection");
                tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
            }
        }
    }

    fn start_connection(
        self: &Arc<Self>,
        socket: TcpStream,
        threads: &mut HttpThreads,
    ) -> std::io::Result<()> {
        if self.connections.len() >= self.node.config.http.max_connections {
            metrics::counter!("pindb_http_refused_connections_total").increment(1);
            return Ok(());
        }
        let runtime = threads.select_runtime()?;
        let (server, thread_reference) = (self.clone(), runtime.clone());
        let (observer, has_moved) = (RefusalObserver::new(rand::random()), Arc::<AtomicBool>::default());
        let connection = self
            .clone()
            .serve_socket(socket.into_std()?, observer.clone(), has_moved.clone())
            .map(drop)
            .boxed();
        let serve = async move {
            server.overload_threads.run_connection(connection, observer, &has_moved).await;
            drop(thread_reference);
        };
        self.connections.spawn_on(serve, &runtime);
        Ok(())
    }

    async fn serve_socket(
        self: Arc<Self>,
        socket: std::net::TcpStream,
        observer: Arc<RefusalObserver>,
        has_moved: Arc<AtomicBool>,
    ) -> std::io::Result<()> {
        let socket = TcpStream::from_std(socket)?;
        socket.set_nodelay(true)?;
        let socket = MovableSocket::new(socket, has_moved);
        let read_timeout = Duration::from_millis(self.node.config.http.read_timeout_ms);
        match &self.tls_acceptor {
            None => self.serve_connection(socket, read_timeout, &observer).await,
            Some(acceptor) => {
                let stream = tokio::time::timeout(read_timeout, acceptor.accept(socket)).await??;
                self.serve_connection(Box::new(stream), read_timeout, &observer).await;
            }
        }
        Ok(())
    }

    /// Calls bypass the router, which would box their futures and copy their path segments.
    fn route_request(
        &self,
        request: Request<Body>,
    ) -> impl Future<Output = Result<Response, Infallible>> + use<> {
        if request.method() == Method::POST && split_call_path(request.uri().path()).is_some() {
            call_method(State(self.node.clone()), request)
                .map(|result| Ok(result.into_response()))
                .left_future()
        } else {
            self.router.clone().call(request).right_future()
        }
    }

    async fn serve_connection(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        read_timeout: Duration,
        observer: &Arc<RefusalObserver>,
    ) {
        let has_request = AtomicBool::new(false);
        let service = hyper::service::service_fn(|request: Request<hyper::body::Incoming>| {
            has_request.store(true, Ordering::Relaxed);
            let (request_id, uri) = (get_request_id(&request), request.uri().clone());
            observer
                .clone()
                .observe_requests(self.route_request(DrainingBody::wrap_request(request).map(Body::new)))
                .map_ok(move |mut response| {
                    if let Some(error) = response.extensions().get::<LoggedError>() {
                        error.write_log(&request_id, uri.path());
                    }
                    response.headers_mut().insert(REQUEST_ID, request_id);
                    response
                })
        });
        let mut connection = pin!(self.builder.serve_connection_with_upgrades(TokioIo::new(stream), service));
        let first_request_timeout = async {
            tokio::time::sleep(read_timeout).await;
            has_request.load(Ordering::Relaxed)
        };
        // A child token has its own lock, which every poll of this task takes.
        let shutdown = self.shutdown.child_token();
        tokio::select! {
            biased;
            _ = &mut connection => return,
            false = first_request_timeout => return,
            () = shutdown.cancelled() => {}
        }
        connection.as_mut().graceful_shutdown();
        let _ = connection.await;
    }
}

/// The client's request id, or a new one.
fn get_request_id<B>(request: &Request<B>) -> HeaderValue {
    let supplied = request.headers().get(REQUEST_ID).filter(|id| id.len() <= MAX_REQUEST_ID_BYTES);
    let mut request_id = supplied.cloned().unwrap_or_else(|| rand::random::<u64>().into());
    // This keeps HTTP/2 from adding each id to its header table, where it would evict useful entries.
    request_id.set_sensitive(true);
    request_id
}
