//! Answers probes while a node starts, which can take as long as an outage of the object store.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::http::{Request, StatusCode};
use axum::response::{IntoResponse, Response};
use futures::FutureExt;
use hyper::body::Incoming;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use metrics_exporter_prometheus::PrometheusHandle;
use pindb_protocol::NodeId;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, SetOnce};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_rustls::TlsAcceptor;
use tokio_util::task::AbortOnDropHandle;

use super::handoff_delay::HandoffDelay;
use super::{ACCEPT_RETRY_INTERVAL, HttpServer, MAX_HEADER_BYTES};
use crate::HttpConfig;
use crate::draining_body::DrainingBody;
use crate::node::Node;
use crate::owner_proxy::NODE_ID_HEADER;
use crate::process_metrics::render_metrics;
use crate::routes::{subtract_waiting_time, wait_for_startup_step};

/// A usual start or its refusal is shorter, and its connections wait unread for the node's server.
const HANDOFF_TIMEOUT: Duration = Duration::from_secs(3);
/// Limits the time for which a connection takes requests.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_CONNECTIONS: usize = 4096;

pub struct StartupServer {
    listener: Arc<TcpListener>,
    state: Arc<StartupState>,
    accept_task: AbortOnDropHandle<()>,
}

struct StartupState {
    node_id: NodeId,
    config: HttpConfig,
    tls_acceptor: Option<TlsAcceptor>,
    metrics: PrometheusHandle,
    server: SetOnce<Arc<HttpServer>>,
}

impl StartupServer {
    pub fn start(
        listener: TcpListener,
        tls_acceptor: Option<TlsAcceptor>,
        node_id: NodeId,
        config: HttpConfig,
        metrics: PrometheusHandle,
    ) -> Self {
        let listener = Arc::new(listener);
        let state = Arc::new(StartupState { node_id, config, tls_acceptor, metrics, server: SetOnce::new() });
        let accept_task =
            AbortOnDropHandle::new(tokio::spawn(state.clone().accept_connections(listener.clone())));
        Self { listener, state, accept_task }
    }

    /// Passes the listener and the waiting requests to the server of the started `node`.
    pub fn start_http_server(
        self,
        tls_acceptor: Option<TlsAcceptor>,
        router: Router,
        node: Arc<Node>,
    ) -> std::io::Result<Arc<HttpServer>> {
        drop(self.accept_task);
        let server = HttpServer::start(self.listener, tls_acceptor, router, node)?;
        _ = self.state.server.set(server.clone());
        Ok(server)
    }
}

impl StartupState {
    async fn accept_connections(self: Arc<Self>, listener: Arc<TcpListener>) {
        let handoff_deadline = Instant::now() + HANDOFF_TIMEOUT;
        let permits = Arc::new(Semaphore::new(MAX_CONNECTIONS));
        loop {
            let permit = permits.clone().acquire_owned().await;
            let Ok((socket, _)) = listener.accept().await else {
                sleep(ACCEPT_RETRY_INTERVAL).await;
                continue;
            };
            let state = self.clone();
            tokio::spawn(async move {
                _ = state.serve_socket(socket, handoff_deadline).await;
                drop(permit);
            });
        }
    }

    /// Waits for the node's server or for `deadline`, and measures for how long `socket` has had data by then.
    async fn wait_for_handoff(&self, socket: &TcpStream, deadline: Instant) -> HandoffDelay {
        let mut handoff = pin!(timeout_at(deadline, self.server.wait()));
        tokio::select! {
            biased;
            _ = &mut handoff => return HandoffDelay::default(),
            _ = socket.readable() => {}
        }
        let arrival_time = Instant::now();
        _ = handoff.await;
        HandoffDelay::new(arrival_time.elapsed())
    }

    async fn serve_socket(
        self: &Arc<Self>,
        socket: TcpStream,
        handoff_deadline: Instant,
    ) -> std::io::Result<()> {
        let handoff_delay = self.wait_for_handoff(&socket, handoff_deadline).await;
        if let Some(server) = self.server.get() {
            server.start_connection(socket.into_std()?, handoff_delay);
            return Ok(());
        }
        socket.set_nodelay(true)?;
        match &self.tls_acceptor {
            None => self.serve_connection(socket, handoff_delay).await,
            Some(acceptor) => {
                let stream = timeout(CONNECTION_TIMEOUT, acceptor.accept(socket)).await??;
                self.serve_connection(stream, handoff_delay).await
            }
        }
        Ok(())
    }

    async fn serve_connection(
        self: &Arc<Self>,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        handoff_delay: HandoffDelay,
    ) {
        let state = self.clone();
        let service = hyper::service::service_fn(move |request: Request<Incoming>| {
            let (state, waiting_time) = (state.clone(), handoff_delay.take_waiting_time(request.version()));
            async move { Ok::<_, Infallible>(state.serve_request(request, waiting_time).await) }
        });
        let mut builder = hyper_util::server::conn::auto::Builder::new(TokioExecutor::new());
        builder.http1().timer(TokioTimer::new()).max_buf_size(MAX_HEADER_BYTES);
        let mut session = pin!(builder.serve_connection_with_upgrades(TokioIo::new(stream), service));
        if timeout(CONNECTION_TIMEOUT, &mut session).await.is_err() {
            session.as_mut().graceful_shutdown();
            _ = session.await;
        }
    }

    async fn serve_request(&self, mut request: Request<Incoming>, waiting_time: Duration) -> Response {
        if !self.server.initialized() {
            match request.uri().path() {
                "/healthz" => return ([(NODE_ID_HEADER, self.node_id.to_string())], "ok\n").into_response(),
                "/readyz" => {
                    return (StatusCode::SERVICE_UNAVAILABLE, "the node is starting\n").into_response();
                }
                "/metrics" => return render_metrics(&self.metrics).into_response(),
                _ => {}
            }
        }
        let default_timeout_ms = self.config.default_timeout_ms;
        let server = async {
            subtract_waiting_time(&mut request, default_timeout_ms, waiting_time)?;
            wait_for_startup_step(&mut request, default_timeout_ms, self.server.wait()).await
        };
        match server.await {
            Ok(server) => {
                let caller = server.authenticate(&request);
                server
                    .serve_request(request, &server.create_connection(HandoffDelay::default()), caller)
                    .await
            }
            Err(error) => {
                let request = DrainingBody::wrap_request(request).map(Body::new);
                let refuse_request = |_| std::future::ready(error.into_response()).boxed();
                crate::cors::apply_policy(&self.config.cors_origins, request, refuse_request).await
            }
        }
    }
}
