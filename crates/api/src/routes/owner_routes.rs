//! Middleware for the routes that only an entity's owner can serve.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::Response;
use pindb_cluster::Route;
use pindb_runtime::{CallError, ErrorCode, Runtime};

use super::entities::attach_owner;
use super::error::{ApiError, ApiResult};
use super::extractors::EntityTarget;
use crate::call_router::{Forwarding, create_not_owner_error};
use crate::node::Node;

pub(super) async fn forward_to_owner(
    State(node): State<Arc<Node>>,
    target: EntityTarget,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let route =
        node.router.wait_for_route(&target.key, node.router.compute_deadline(target.timeout_ms)).await?;
    let response = match (&route, target.forwarding) {
        (Route::Remote { .. }, Forwarding::Disabled) => {
            return Err(attach_owner(&node, &target.key, create_not_owner_error(&target.key)));
        }
        (Route::Remote { url, .. }, Forwarding::Enabled) => {
            let (router, key, route) = (node.router.clone(), target.key.clone(), route.clone());
            let replacement = async move { router.wait_until_owner_is_replaced(&key, &route).await };
            node.owner_proxy.forward_exchange(url, request, replacement).await?
        }
        _ => next.run(request).await,
    };
    if response.status() == StatusCode::MISDIRECTED_REQUEST {
        return Err(ApiError::new(ErrorCode::NoOwner, format!("{} is moving to another host", target.key)));
    }
    Ok(response)
}

/// For a handler behind [`forward_to_owner`].
pub(super) fn get_runtime<'a>(node: &'a Node, target: &EntityTarget) -> Result<&'a Runtime, CallError> {
    node.runtime.as_deref().ok_or_else(|| create_not_owner_error(&target.key))
}
