//! The endpoints outside the S3 protocol. Their paths start with `_`, which no bucket name does.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use axum::extract::{Request, State};
use axum::middleware::{self, Next};
use axum::response::Response;
use axum::routing::{get, post};
use axum::{Json, Router};
use bytes::Bytes;
use http::StatusCode;
use http::header::AUTHORIZATION;
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

use crate::Faults;
use crate::listing::{ListPage, ListQuery};
use crate::server::ServerState;

pub const SHARD_LIST_PATH: &str = "/_shard/v1/list";
pub const SHARD_DELETE_PATH: &str = "/_shard/v1/delete";

/// The response of `GET /_faults`: one server's totals since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Counters {
    /// PUT requests, failed ones included.
    pub put_count: u64,
    /// GET and HEAD requests, listings and failed ones included.
    pub get_count: u64,
    pub put_bytes: u64,
    pub get_bytes: u64,
    /// The total size of the current objects.
    pub stored_bytes: u64,
}

#[derive(Default)]
pub struct AtomicCounters {
    pub put_count: AtomicU64,
    pub get_count: AtomicU64,
    pub put_bytes: AtomicU64,
    pub get_bytes: AtomicU64,
}

type ControlResult<T> = Result<Json<T>, (StatusCode, String)>;

pub fn build_router(state: Arc<ServerState>, fault_token: Option<&str>) -> Router {
    let require_token = |routes: Router<Arc<ServerState>>, token: &str| {
        routes.route_layer(middleware::from_fn_with_state(format!("Bearer {token}"), check_authorization))
    };
    let shard_routes = Router::new()
        .route(SHARD_LIST_PATH, post(list_objects))
        .route(SHARD_DELETE_PATH, post(delete_objects));
    let mut router =
        require_token(shard_routes, &state.shards.token).route("/_healthz", get(async || "ok\n"));
    if let Some(token) = fault_token {
        router = router
            .merge(require_token(Router::new().route("/_faults", get(get_counters).put(set_faults)), token));
    }
    router.with_state(state)
}

async fn check_authorization(
    State(expected): State<String>,
    request: Request,
    next: Next,
) -> Result<Response, StatusCode> {
    let actual = request.headers().get(AUTHORIZATION).ok_or(StatusCode::UNAUTHORIZED)?;
    if actual.as_bytes().ct_eq(expected.as_bytes()).into() {
        Ok(next.run(request).await)
    } else {
        Err(StatusCode::UNAUTHORIZED)
    }
}

async fn get_counters(State(state): State<Arc<ServerState>>) -> Json<Counters> {
    Json(Counters {
        put_count: state.counters.put_count.load(Ordering::Relaxed),
        get_count: state.counters.get_count.load(Ordering::Relaxed),
        put_bytes: state.counters.put_bytes.load(Ordering::Relaxed),
        get_bytes: state.counters.get_bytes.load(Ordering::Relaxed),
        stored_bytes: state.bucket.count_stored_bytes(),
    })
}

async fn set_faults(State(state): State<Arc<ServerState>>, body: Bytes) -> ControlResult<Faults> {
    let faults: Faults =
        serde_json::from_slice(&body).map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))?;
    state.faults.set_faults(faults.clone()).map_err(|message| (StatusCode::BAD_REQUEST, message))?;
    Ok(Json(faults))
}

async fn list_objects(
    State(state): State<Arc<ServerState>>,
    Json(query): Json<ListQuery>,
) -> ControlResult<ListPage> {
    convert_result(state.bucket.list_objects(&query))
}

async fn delete_objects(
    State(state): State<Arc<ServerState>>,
    Json(keys): Json<Vec<String>>,
) -> ControlResult<()> {
    convert_result(state.delete_local_objects(keys).await)
}

fn convert_result<T>(result: std::io::Result<T>) -> ControlResult<T> {
    result.map(Json).map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))
}
