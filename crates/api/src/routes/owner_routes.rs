//! Middleware for the routes that only an entity's owner can serve.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::{HeaderValue, Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;
use http_body_util::BodyExt;
use pindb_cluster::Route;
use pindb_flow_control::MemoryCharge;
use pindb_runtime::{CallError, ErrorCode, Runtime};

use super::deadlines::wait_for_silent_owner;
use super::entities::attach_owner;
use super::error::{ApiError, ApiResult};
use super::extractors::EntityTarget;
use crate::call_router::{Forwarding, create_not_owner_error};
use crate::node::Node;

/// Names the process that a proxied request is for. Another process at the same URL may have the cluster's secret and
/// tokens, and yet run on a copy of its bucket (C1).
const BOOT_ID_HEADER: &str = "pindb-owner-boot-id";
/// Marks a response whose status the application has chosen. It passes from the owner to a forwarding node only.
pub(super) const APPLICATION_RESPONSE_HEADER: &str = "pindb-application-response";

/// The buffers of an import or export on the node that forwards it.
const TRANSFER_BUFFER_BYTES: usize = 1 << 20;

/// Returns `None` for a request that transfers no database file.
fn reserve_transfer_memory(node: &Node, request: &Request) -> Result<Option<MemoryCharge>, CallError> {
    if request.method() == Method::POST || request.headers().contains_key(header::UPGRADE) {
        return Ok(None);
    }
    node.memory
        .try_charge_waiting_request(TRANSFER_BUFFER_BYTES)
        .map(Some)
        .ok_or_else(CallError::out_of_memory)
}

/// Keeps `memory` until `body` is dropped.
fn attach_memory(body: Body, memory: MemoryCharge) -> Body {
    Body::new(body.inspect_frame(move |_| _ = memory.get_byte_count()))
}

pub(super) async fn forward_to_owner(
    State(node): State<Arc<Node>>,
    target: EntityTarget,
    mut request: Request,
    next: Next,
) -> ApiResult<Response> {
    let create_moving_error =
        || ApiError::new(ErrorCode::NoOwner, format!("{} is moving to another host", target.key));
    let expected_boot_id = request.headers_mut().remove(BOOT_ID_HEADER);
    let own_boot_id = HeaderValue::from(node.context.instance.boot_id.0);
    let is_proxied = expected_boot_id.is_some();
    if expected_boot_id.is_some_and(|expected| expected != own_boot_id) {
        return Err(create_moving_error());
    }
    let deadline = node.router.compute_deadline(target.timeout_ms);
    let route = node.router.wait_for_route(&target.key, deadline).await?;
    let mut response = match (&route, target.forwarding) {
        (Route::Remote { .. }, Forwarding::Disabled) => {
            return Err(attach_owner(&node, &target.key, create_not_owner_error(&target.key)));
        }
        (Route::Remote { node_id, url, .. }, Forwarding::Enabled) => {
            let owner = node.cluster.get_instance(node_id).ok_or_else(create_moving_error)?;
            node.context
                .network
                .accepted_peers()
                .accept_peer(&owner)
                .await
                .map_err(|_| create_moving_error())?;
            request.headers_mut().insert(BOOT_ID_HEADER, owner.boot_id.0.into());
            let (router, key, route) = (node.router.clone(), target.key.clone(), route.clone());
            let replacement = async move { router.wait_until_owner_is_replaced(&key, &route).await };
            let silence = wait_for_silent_owner(&node, (node_id, url), &request, deadline);
            let memory = reserve_transfer_memory(&node, &request)?;
            let response = tokio::select! {
                response = node.owner_proxy.forward_exchange(url, request, replacement) => response?,
                error = silence => return Err(error.into()),
            };
            match memory {
                Some(memory) => response.map(|body| attach_memory(body, memory)),
                None => response,
            }
        }
        _ => next.run(request).await,
    };
    if response.status() == StatusCode::MISDIRECTED_REQUEST
        && !response.headers().contains_key(APPLICATION_RESPONSE_HEADER)
    {
        return Err(create_moving_error());
    }
    if !is_proxied {
        response.headers_mut().remove(APPLICATION_RESPONSE_HEADER);
    }
    Ok(response)
}

/// For a handler behind [`forward_to_owner`].
pub(super) fn get_runtime<'a>(node: &'a Node, target: &EntityTarget) -> Result<&'a Runtime, CallError> {
    node.runtime.as_deref().ok_or_else(|| create_not_owner_error(&target.key))
}
