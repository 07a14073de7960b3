//! Accepts client connections: TLS, HTTP/1.1 and HTTP/2, connection limits and graceful shutdown.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Context;
use axum::Router;
use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderName, HeaderValue, Method, Request, Uri, Version};
use axum::response::{IntoResponse, Response};
use futures::FutureExt;
use futures::future::BoxFuture;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use pindb_executor::count_cores;
use pindb_runtime::{ErrorCode, RequestOrigin};
use pindb_transport::{ClusterAuthority, IssuedCertificate};
use rustix::process::{Resource, getrlimit};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tower_service::Service;

use self::backpressure::Backpressure;
use self::refusals::RefusalObserver;
use self::throttled_socket::ThrottledSocket;
use crate::SecurityConfig;
use crate::draining_body::DrainingBody;
use crate::node::Node;
use crate::routes::{LoggedError, call_method, parse_timeout_ms, split_call_path};

mod backpressure;
mod refusals;
mod throttled_socket;
mod wake_timer;

const REQUEST_ID: HeaderName = HeaderName::from_static("pindb-request-id");
const MAX_REQUEST_ID_BYTES: usize = 128;
const MAX_HEADER_BYTES: usize = 64 << 10;
const MAX_STREAMS_PER_CONNECTION: u32 = 4096;
/// Replaces `http.idle_timeout_ms` while connections are refused.
const SHORT_IDLE_TIMEOUT: Duration = Duration::from_secs(2);
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// A refusal costs about 25 µs. These are a twentieth of a core.
const REFUSALS_PER_CORE_SECOND: usize = 2_000;

pub struct HttpServer {
    router: Router,
    node: Arc<Node>,
    tls_acceptor: Option<TlsAcceptor>,
    builder: auto::Builder<TokioExecutor>,
    connections: TaskTracker,
    max_connections: usize,
    connection_refused: Notify,
    backpressure: Arc<Backpressure>,
    shutdown: CancellationToken,
}

pub fn create_tls_acceptor(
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

/// Returns refusals per second.
fn compute_refusal_budget(node: &Node) -> u32 {
    match node.http_config.max_refusals_per_second {
        0 => (count_cores() * REFUSALS_PER_CORE_SECOND) as u32,
        budget => budget,
    }
}

impl HttpServer {
    pub fn start(
        listener: TcpListener,
        tls_acceptor: Option<TlsAcceptor>,
        router: Router,
        node: Arc<Node>,
    ) -> std::io::Result<Arc<Self>> {
        let idle_timeout = Duration::from_millis(node.http_config.idle_timeout_ms);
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
        let backpressure = Backpressure::new(compute_refusal_budget(&node));
        node.context.tasks.spawn(backpressure.clone().resume_connections());
        // The other file descriptors are for peers and the object store, without which the host would lose its log.
        let descriptor_limit = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize);
        let server = Arc::new(Self {
            max_connections: node.http_config.max_connections.min(descriptor_limit / 4 * 3),
            connection_refused: Notify::new(),
            router,
            node,
            tls_acceptor,
            builder,
            connections,
            backpressure,
            shutdown,
        });
        tokio::spawn(server.clone().accept_connections(listener));
        Ok(server)
    }

    /// Stops accepting connections, and waits until the requests in progress are answered.
    pub async fn shut_down(&self) {
        self.shutdown.cancel();
        self.connections.close();
        self.connections.wait().await;
    }

    async fn accept_connections(self: Arc<Self>, listener: TcpListener) {
        while let Some(result) = self.shutdown.run_until_cancelled(listener.accept()).await {
            if let Err(error) = result.and_then(|(socket, _)| self.start_connection(socket)) {
                tracing::warn!(%error, "cannot accept a client connection");
                tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
            }
        }
    }

    fn start_connection(self: &Arc<Self>, socket: TcpStream) -> std::io::Result<()> {
        if self.connections.len() >= self.max_connections {
            metrics::counter!("pindb_http_refused_connections_total").increment(1);
            self.connection_refused.notify_waiters();
            return Ok(());
        }
        let observer = RefusalObserver::new(self.backpressure.clone(), rand::random());
        let connection = self.clone().serve_socket(socket.into_std()?, observer.clone()).boxed();
        let connection = observer.wake_timer.time_wake_ups(connection);
        self.node.context.tasks.select_call_scope().spawn(self.connections.track_future(connection));
        Ok(())
    }

    async fn serve_socket(
        self: Arc<Self>,
        socket: std::net::TcpStream,
        observer: Arc<RefusalObserver>,
    ) -> std::io::Result<()> {
        let socket = TcpStream::from_std(socket)?;
        socket.set_nodelay(true)?;
        let socket = ThrottledSocket::new(socket, observer.clone());
        let read_timeout = Duration::from_millis(self.node.http_config.read_timeout_ms);
        match &self.tls_acceptor {
            None => self.serve_connection(socket, read_timeout, &observer).await,
            Some(acceptor) => {
                let stream = tokio::time::timeout(read_timeout, acceptor.accept(socket)).await??;
                self.serve_connection(Box::new(stream), read_timeout, &observer).await;
            }
        }
        Ok(())
    }

    /// Calls bypass the router, which would copy their path segments. The future is boxed so that it is copied only
    /// once, and freed before a refusal's delay.
    fn route_request(&self, request: Request<Body>) -> BoxFuture<'static, Response> {
        if request.method() == Method::POST && split_call_path(request.uri().path()).is_some() {
            call_method(State(self.node.clone()), request).map(IntoResponse::into_response).boxed()
        } else {
            self.router.clone().call(request).map(|Ok(response)| response).boxed()
        }
    }

    fn serve_request(
        &self,
        request: Request<hyper::body::Incoming>,
        observer: Arc<RefusalObserver>,
    ) -> impl Future<Output = Result<Response, Infallible>> + use<> {
        let (request_id, uri) = (get_request_id(&request), request.uri().clone());
        let ready_time = observer.wake_timer.get_current_poll().ready_time;
        observer.request_count.fetch_add(1, Ordering::Relaxed);
        observer.is_sequential.store(request.version() < Version::HTTP_2, Ordering::Relaxed);
        let timeout_ms = parse_timeout_ms(request.headers()).ok().flatten();
        let timeout = Duration::from_millis(timeout_ms.unwrap_or(self.node.http_config.default_timeout_ms));
        let request = DrainingBody::wrap_request(request).map(Body::new);
        let origins = &self.node.http_config.cors_origins;
        let handler = crate::cors::apply_policy(origins, request, |request| self.route_request(request));
        async move {
            let mut response = RequestOrigin { read_delay: ready_time.elapsed() }.attach_to(handler).await;
            let error = response.extensions_mut().remove::<LoggedError>();
            let error_code =
                error.inspect(|error| error.write_log(&request_id, uri.path())).map(|error| error.0.code);
            response.headers_mut().insert(REQUEST_ID, request_id);
            if error_code == Some(ErrorCode::Overloaded) {
                drop((uri, std::mem::take(response.extensions_mut())));
                observer.delay_refusal((ready_time + timeout * 3 / 4).into()).await;
            }
            Ok(response)
        }
    }

    async fn serve_connection(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        read_timeout: Duration,
        observer: &Arc<RefusalObserver>,
    ) {
        let service = hyper::service::service_fn(|request| self.serve_request(request, observer.clone()));
        let mut connection = pin!(self.builder.serve_connection_with_upgrades(TokioIo::new(stream), service));
        let count_requests = || observer.request_count.load(Ordering::Relaxed);
        let first_request_timeout = async {
            tokio::time::sleep(read_timeout).await;
            count_requests() > 0
        };
        let eviction = async {
            loop {
                self.connection_refused.notified().await;
                let request_count = count_requests();
                tokio::time::sleep(SHORT_IDLE_TIMEOUT).await;
                if count_requests() == request_count {
                    break;
                }
            }
        };
        // A child token has its own lock, which every poll of this task takes.
        let shutdown = self.shutdown.child_token();
        tokio::select! {
            biased;
            _ = &mut connection => return,
            false = first_request_timeout => return,
            () = shutdown.cancelled() => {}
            () = eviction => {}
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
