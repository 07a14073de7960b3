//! Reads request bodies within the limits on size, time and total memory.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::{FromRequest, Request};
use bytes::Bytes;
use http_body_util::BodyExt;
use pindb_runtime::ErrorCode;
use serde::de::DeserializeOwned;
use tokio::sync::OwnedSemaphorePermit;

use super::error::{ApiError, ApiResult};
use crate::node::Node;

/// The memory of a request in progress, beyond its body.
const REQUEST_OVERHEAD_BYTES: usize = 4096;

pub(crate) struct RequestBody {
    pub bytes: Bytes,
    /// The request's share of `http.max_buffered_mib`, until the handler drops it.
    _memory: OwnedSemaphorePermit,
}

impl FromRequest<Arc<Node>> for RequestBody {
    type Rejection = ApiError;

    async fn from_request(request: Request, node: &Arc<Node>) -> ApiResult<Self> {
        Self::read(request.into_body(), node).await
    }
}

impl RequestBody {
    pub async fn read(mut body: Body, node: &Node) -> ApiResult<Self> {
        let timeout_ms = node.http_config.read_timeout_ms;
        let Ok(result) =
            tokio::time::timeout(Duration::from_millis(timeout_ms), read_body(&mut body, node)).await
        else {
            return Err(ApiError::new(
                ErrorCode::BadRequest,
                format!("the request body did not arrive within {timeout_ms} ms"),
            ));
        };
        result
    }
}

async fn read_body(body: &mut Body, node: &Node) -> ApiResult<RequestBody> {
    let max_body_mib = node.http_config.max_body_mib;
    let reserve_memory = |byte_count: usize| {
        let permit = node.request_memory.clone().try_acquire_many_owned(byte_count as u32);
        permit.map_err(|_| {
            ApiError::new(
                ErrorCode::Overloaded,
                "the node has too many requests in progress (http.max_buffered_mib)",
            )
        })
    };
    let mut memory = reserve_memory(REQUEST_OVERHEAD_BYTES)?;
    let mut chunks: Vec<Bytes> = Vec::new();
    loop {
        let received_bytes = (memory.num_permits() - REQUEST_OVERHEAD_BYTES) as u64;
        if received_bytes.saturating_add(body.size_hint().lower()) > (max_body_mib as u64) << 20 {
            let message =
                format!("the request body exceeds the limit of {max_body_mib} MiB (http.max_body_mib)");
            return Err(ApiError::new(ErrorCode::TooLarge, message));
        }
        let Some(frame) = body.frame().await else { break };
        let frame = frame.map_err(|error| {
            ApiError::new(ErrorCode::BadRequest, format!("cannot read the request body: {error}"))
        })?;
        if let Ok(chunk) = frame.into_data() {
            memory.merge(reserve_memory(chunk.len())?);
            chunks.push(chunk);
        }
    }
    let bytes = if chunks.len() == 1 { chunks.swap_remove(0) } else { chunks.concat().into() };
    Ok(RequestBody { bytes, _memory: memory })
}

/// A JSON body. An empty body counts as `{}`.
pub(crate) struct JsonBody<T>(pub T);

impl<T: DeserializeOwned> FromRequest<Arc<Node>> for JsonBody<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, node: &Arc<Node>) -> ApiResult<Self> {
        let body = RequestBody::from_request(request, node).await?;
        let parsed = serde_json::from_slice(if body.bytes.is_empty() { b"{}" } else { &body.bytes });
        parsed
            .map(Self)
            .map_err(|error| ApiError::new(ErrorCode::BadRequest, format!("invalid JSON body: {error}")))
    }
}
