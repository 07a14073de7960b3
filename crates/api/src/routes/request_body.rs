//! Reads request bodies within the limits on size, time and total memory.

use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use axum::extract::{FromRequest, Request};
use bytes::Bytes;
use http_body_util::BodyExt;
use pindb_runtime::{CallError, ErrorCode};
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use super::error::{ApiError, ApiResult};
use crate::draining_body::ClientBody;
use crate::http_server::ReadDelay;
use crate::node::Node;

pub(crate) struct RequestBody {
    pub bytes: Bytes,
    /// How long the body waited for the node after the request's head.
    pub delay: ReadDelay,
}

impl FromRequest<Arc<Node>> for RequestBody {
    type Rejection = ApiError;

    async fn from_request(request: Request, node: &Arc<Node>) -> ApiResult<Self> {
        Self::read(&mut request.into_body(), node).await
    }
}

impl RequestBody {
    /// The body counts against the memory budget while it is incomplete. One that has arrived needs no timer.
    pub async fn read(body: &mut impl ClientBody, node: &Node) -> ApiResult<Self> {
        let (max_body_mib, timeout_ms) = (node.http_config.max_body_mib, node.http_config.read_timeout_ms);
        let create_error = |message| ApiError::new(ErrorCode::BadRequest, message);
        let (mut first_chunk, mut joined_chunks) = (Bytes::new(), Vec::new());
        let mut start_time = None;
        loop {
            let received_bytes = first_chunk.len() + joined_chunks.len();
            if (received_bytes as u64).saturating_add(body.size_hint().lower()) > (max_body_mib as u64) << 20
            {
                let message =
                    format!("the request body exceeds the limit of {max_body_mib} MiB (http.max_body_mib)");
                return Err(ApiError::new(ErrorCode::TooLarge, message));
            }
            let frame = match futures::poll!(body.frame()) {
                Poll::Ready(frame) => frame,
                Poll::Pending => {
                    let _charge = node
                        .memory
                        .try_charge_waiting_request(received_bytes)
                        .ok_or_else(CallError::out_of_memory)?;
                    let deadline =
                        *start_time.get_or_insert_with(Instant::now) + Duration::from_millis(timeout_ms);
                    // The body may be unread in the socket of an overloaded node, so the error is retryable.
                    (tokio::time::timeout_at(deadline, body.frame()).await).map_err(|_| {
                        CallError::overloaded(&format!(
                            "the request body did not arrive within {timeout_ms} ms"
                        ))
                    })?
                }
            };
            let Some(frame) = frame else {
                return Ok(Self {
                    bytes: if joined_chunks.is_empty() { first_chunk } else { joined_chunks.into() },
                    delay: start_time.map_or_else(ReadDelay::default, |time: Instant| {
                        ReadDelay::from_body_wait(time.elapsed())
                    }),
                });
            };
            let frame =
                frame.map_err(|error| create_error(format!("cannot read the request body: {error}")))?;
            let chunk = frame.into_data().unwrap_or_default();
            if received_bytes == 0 {
                first_chunk = chunk;
            } else {
                joined_chunks.extend_from_slice(&std::mem::take(&mut first_chunk));
                joined_chunks.extend_from_slice(&chunk);
            }
        }
    }
}

/// A JSON body. An empty body counts as `{}`.
pub(crate) struct JsonBody<T>(pub T);

impl<T: DeserializeOwned> FromRequest<Arc<Node>> for JsonBody<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, node: &Arc<Node>) -> ApiResult<Self> {
        Self::parse(RequestBody::from_request(request, node).await?)
    }
}

impl<T: DeserializeOwned> JsonBody<T> {
    pub fn parse(body: RequestBody) -> ApiResult<Self> {
        let parsed = serde_json::from_slice(if body.bytes.is_empty() { b"{}" } else { &body.bytes });
        parsed
            .map(Self)
            .map_err(|error| ApiError::new(ErrorCode::BadRequest, format!("invalid JSON body: {error}")))
    }
}
