//! The HTTP server: routes each request to a control endpoint, another shard or the S3 service, and
//! injects faults around the last.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use http::{Method, Request, Response};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use percent_encoding::percent_decode_str;
use s3s::auth::SimpleAuth;
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{S3Error, s3_error};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinSet;

use crate::ServerConfig;
use crate::bucket::Bucket;
use crate::control::{AtomicCounters, build_router};
use crate::faults::{FaultInjector, RequestFault, RequestKind};
use crate::s3_backend::S3Backend;
use crate::shards::{FORWARDED_HEADER, Shards};

const LISTEN_BACKLOG: u32 = 8192;

#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    #[error("invalid object store configuration: {0}")]
    Config(String),
    #[error("cannot open data_directory {path}")]
    Open { path: PathBuf, source: io::Error },
    #[error("cannot listen on {address}")]
    Listen { address: SocketAddr, source: io::Error },
}

pub(crate) struct ServerState {
    pub bucket: Bucket,
    pub shards: Shards,
    pub faults: FaultInjector,
    pub counters: AtomicCounters,
}

impl ServerState {
    /// Runs `operation` on a blocking thread, to its end even if the request is cancelled.
    pub async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        operation: impl FnOnce(&Bucket) -> T + Send + 'static,
    ) -> io::Result<T> {
        let state = self.clone();
        Ok(tokio::task::spawn_blocking(move || operation(&state.bucket)).await?)
    }

    pub async fn delete_local_objects(self: &Arc<Self>, keys: Vec<String>) -> io::Result<()> {
        self.run_blocking(move |bucket| keys.iter().try_for_each(|key| bucket.delete_object(key))).await?
    }
}

/// A server that has opened its data directory and bound its socket.
pub struct Server {
    listener: TcpListener,
    handler: Arc<RequestHandler>,
}

impl Server {
    /// Listens on `config.listen`. Must be called inside a tokio runtime.
    pub fn bind(config: &ServerConfig) -> Result<Self, ServerError> {
        let address = config.listen;
        let listener = bind_listener(address).map_err(|source| ServerError::Listen { address, source })?;
        Self::with_listener(config, listener)
    }

    /// Like [`Server::bind`], with a socket that the caller has bound.
    pub fn with_listener(config: &ServerConfig, listener: TcpListener) -> Result<Self, ServerError> {
        validate_config(config).map_err(ServerError::Config)?;
        let bucket = Bucket::open(&config.data_directory)
            .map_err(|source| ServerError::Open { path: config.data_directory.clone(), source })?;
        let shards = Shards::new(config);
        if let Some(key) = bucket.find_key(|key| shards.find_remote_address(key).is_some()) {
            let message =
                format!("shards or shard_index changed: the stored key {key:?} belongs to another shard");
            return Err(ServerError::Config(message));
        }
        let state = Arc::new(ServerState {
            bucket,
            shards,
            faults: FaultInjector::default(),
            counters: AtomicCounters::default(),
        });
        let mut builder =
            S3ServiceBuilder::new(S3Backend { state: state.clone(), bucket_name: config.bucket.clone() });
        builder.set_auth(SimpleAuth::from_single(&config.access_key_id, config.secret_access_key.as_str()));
        let control = TowerToHyperService::new(build_router(state.clone(), config.fault_token.as_deref()));
        Ok(Self {
            listener,
            handler: Arc::new(RequestHandler { state, s3_service: builder.build(), control }),
        })
    }

    pub fn get_address(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Serves requests until the future is dropped, which closes every connection.
    pub async fn serve(self) {
        let mut connections = JoinSet::new();
        loop {
            match self.listener.accept().await {
                Ok((stream, _)) => drop(connections.spawn(self.handler.clone().serve_connection(stream))),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
            }
            while connections.try_join_next().is_some() {}
        }
    }
}

fn validate_config(config: &ServerConfig) -> Result<(), String> {
    if config.access_key_id.is_empty() || config.secret_access_key.is_empty() {
        return Err("access_key_id and secret_access_key are required".to_owned());
    }
    if !s3s::path::check_bucket_name(&config.bucket) {
        return Err(format!("bucket {:?} is not a valid S3 bucket name", config.bucket));
    }
    if config.shard_index >= config.shards.len().max(1) {
        return Err(format!(
            "shard_index is {}, but shards has {} entries",
            config.shard_index,
            config.shards.len()
        ));
    }
    Ok(())
}

fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

struct RequestHandler {
    state: Arc<ServerState>,
    s3_service: S3Service,
    control: TowerToHyperService<Router>,
}

impl RequestHandler {
    async fn serve_connection(self: Arc<Self>, stream: TcpStream) -> io::Result<()> {
        stream.set_nodelay(true)?;
        let service = service_fn(|request| self.route_request(request));
        http1::Builder::new().serve_connection(TokioIo::new(stream), service).await.map_err(io::Error::other)
    }

    /// An error closes the connection without a response.
    async fn route_request(&self, request: Request<Incoming>) -> io::Result<Response<Body>> {
        let path = request.uri().path();
        if path.starts_with("/_") {
            let Ok(response) = self.control.call(request).await;
            return Ok(response);
        }
        let key = percent_decode_str(path.splitn(3, '/').nth(2).unwrap_or_default()).decode_utf8_lossy();
        match self.state.shards.find_remote_address(&key).filter(|_| !key.is_empty()) {
            None => self.handle_s3_request(request).await,
            Some(_) if request.headers().contains_key(FORWARDED_HEADER) => {
                encode_error(s3_error!(InternalError, "the servers disagree about the shards setting"))
            }
            Some(address) => Ok(self.state.shards.forward_request(address, request).await?.map(Body::new)),
        }
    }

    async fn handle_s3_request(&self, request: Request<Incoming>) -> io::Result<Response<Body>> {
        let kind = if request.method().is_safe() { RequestKind::Read } else { RequestKind::Write };
        if kind == RequestKind::Read {
            self.state.counters.get_count.fetch_add(1, Ordering::Relaxed);
        } else if request.method() == Method::PUT {
            self.state.counters.put_count.fetch_add(1, Ordering::Relaxed);
        }
        let faults = self.state.faults.get_active();
        let (latency, fault) = faults.sample_request(kind);
        faults.sleep(latency / 2).await;
        let response = match fault {
            Some(RequestFault::Throttled) => encode_error(s3_error!(SlowDown, "injected rate limit")),
            Some(RequestFault::Error) => encode_error(s3_error!(InternalError, "injected error")),
            None | Some(RequestFault::LostResponse) => {
                let result = S3Service::call(&self.s3_service, request.map(s3s::Body::from)).await;
                result
                    .map(|response| response.map(Body::new))
                    .map_err(|error| io::Error::other(format!("{error:?}")))
            }
        };
        faults.sleep(latency / 2).await;
        if fault == Some(RequestFault::LostResponse) {
            return Err(io::Error::other("injected lost response"));
        }
        response
    }
}

fn encode_error(error: S3Error) -> io::Result<Response<Body>> {
    Ok(error.to_http_response().map_err(io::Error::other)?.map(Body::new))
}
