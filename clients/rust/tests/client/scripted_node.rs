//! A server that answers as a test prescribes, and can be paused.

use std::convert::Infallible;
use std::sync::Arc;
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
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::watch;

#[derive(Clone)]
pub enum Reply {
    Success,
    Error(u16, &'static str),
    /// Succeeds with the text of the request's body.
    Echo,
    None,
}

pub struct ScriptedNode {
    pub url: String,
    /// The calls so far, without the requests for routes.
    pub requests: Mutex<Vec<Parts>>,
    /// The replies to the next calls. The last one is repeated.
    replies: Mutex<Vec<Reply>>,
    /// The body of `/v1/routes`, which is not found while it is `None`.
    routes: Mutex<Option<Value>>,
    /// A paused node accepts connections, as its kernel would, but reads and writes nothing.
    pub is_paused: watch::Sender<bool>,
}

impl ScriptedNode {
    pub fn count_requests(&self) -> usize {
        self.requests.lock().len()
    }

    /// Serves a table with one partition, whose owner answers this node's probes.
    pub fn set_route(&self, owner_url: &str, standby_url: &str) {
        *self.routes.lock() = Some(json!({"urls": [owner_url, standby_url], "partitions": [["0", 0, 1]]}));
    }

    /// Like a node of an earlier release, it takes no batches.
    async fn respond(&self, request: Parts, body: Bytes) -> Response {
        if let Some(routes) =
            self.routes.lock().as_ref().filter(|_| request.uri.query() == Some("probe_owner=true"))
        {
            return Json(json!({"owner": "a", "url": routes["urls"][0], "epoch": 1, "relays": []}))
                .into_response();
        }
        if request.method.is_safe() || request.uri.path() == "/v1/batch" {
            let routes = self.routes.lock().clone().filter(|_| request.uri.path() == "/v1/routes");
            return routes.map(Json).ok_or(StatusCode::NOT_FOUND).into_response();
        }
        self.requests.lock().push(request);
        let reply = match &mut *self.replies.lock() {
            replies if replies.len() > 1 => replies.remove(0),
            replies => replies[0].clone(),
        };
        match reply {
            Reply::Success => Json(json!({"result": 7, "sequence": 1})).into_response(),
            Reply::Error(status, outcome) => {
                let error = json!({"code": "scripted", "message": "", "outcome": outcome});
                (StatusCode::from_u16(status).unwrap(), Json(json!({"error": error}))).into_response()
            }
            Reply::Echo => {
                Json(json!({"result": str::from_utf8(&body).unwrap(), "sequence": 1})).into_response()
            }
            Reply::None => std::future::pending().await,
        }
    }
}

pub async fn start_node(replies: &[Reply]) -> Arc<ScriptedNode> {
    let builder = Builder::new(TokioExecutor::new());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let node = Arc::new(ScriptedNode {
        url: format!("http://{}", listener.local_addr().unwrap()),
        requests: Mutex::default(),
        replies: Mutex::new(replies.to_vec()),
        routes: Mutex::default(),
        is_paused: watch::Sender::new(false),
    });
    let server = node.clone();
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let (node, builder, mut pauses) = (server.clone(), builder.clone(), server.is_paused.subscribe());
            socket.set_nodelay(true).unwrap();
            let service = service_fn(move |request: Request<Incoming>| {
                let node = node.clone();
                let (head, body) = request.into_parts();
                async move {
                    let body = axum::body::to_bytes(axum::body::Body::new(body), usize::MAX).await;
                    Ok::<_, Infallible>(node.respond(head, body.unwrap_or_default()).await)
                }
            });
            tokio::spawn(async move {
                let mut connection = std::pin::pin!(builder.serve_connection(TokioIo::new(socket), service));
                while pauses.wait_for(|is_paused| !is_paused).await.is_ok() {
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
