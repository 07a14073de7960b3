//! `POST /v1/entities/{class}/{name}/call/{method}`. It needs no router, so the server can call it directly.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use percent_encoding::percent_decode_str;
use pindb_runtime::{ErrorCode, Operation};

use super::error::{ApiError, ApiResult};
use super::execution::{PreparedRequest, is_logged};
use super::extractors::{Caller, ClientId, EntityTarget, check_path_encoding};
use super::headers::{CallHeader, CallHeaders};
use super::request_body::RequestBody;
use crate::draining_body::ClientBody;
use crate::node::Node;
use crate::request_log::RequestIdentity;

/// The encoded class, name and method in the path of a call.
pub(crate) fn split_call_path(path: &str) -> Option<[&str; 3]> {
    let split_segment = |text| {
        let index = str::bytes(text).position(|byte| byte == b'/')?;
        Some((&text[..index], &text[index + 1..]))
    };
    let (class, rest) = split_segment(path.strip_prefix("/v1/entities/")?)?;
    let (name, rest) = split_segment(rest)?;
    let method = rest.strip_prefix("call/").filter(|method| !method.is_empty() && !method.contains('/'))?;
    Some([class, name, method])
}

/// Returns the call without its arguments. It refers to no header, and so keeps no read buffer alive.
pub(crate) fn parse_call(
    caller: ApiResult<Caller>,
    client_id: ClientId,
    (path, segments): (&str, [&str; 3]),
    headers: &CallHeaders,
) -> ApiResult<PreparedRequest> {
    check_path_encoding(path, headers.get(CallHeader::EncodedSlash))?;
    let caller = caller?;
    let decode_segment = |segment| match str::contains(segment, '%') {
        true => percent_decode_str(segment).decode_utf8(),
        false => Ok(segment.into()),
    };
    let [Ok(class), Ok(name), Ok(method)] = segments.map(decode_segment) else {
        return Err(ApiError::new(
            ErrorCode::BadRequest,
            "the class, name and method must be percent-encoded UTF-8",
        ));
    };
    let mut target = EntityTarget::new(caller, &class, &name, headers)?;
    target.client_id = client_id;
    target.into_call(method.into_owned(), Bytes::new())
}

/// Reads the arguments of `call` from `body` and runs it. It writes the log line of a call that was routed.
pub(crate) async fn call_method(
    node: &Node,
    call: &mut PreparedRequest,
    body: &mut impl ClientBody,
    (identity, path): (&RequestIdentity, &str),
) -> Response {
    match (RequestBody::read(body, node).await, &mut call.request.operation) {
        (Ok(body), Operation::Call { arguments, .. } | Operation::ReadOnlyCall { arguments, .. }) => {
            *arguments = body.bytes;
            if let Err(error) = body.delay.apply_to_call(&mut call.request, node) {
                return ApiError::from(error).into_response();
            }
        }
        (Ok(_), _) => unreachable!("parse_call returns a call"),
        (Err(error), _) => return error.into_response(),
    }
    let (result, timings) = call.execute(node, None).await;
    let response = call.create_response(node, "result", &result, &timings);
    let logged_timings = is_logged(node, response.status(), &timings).then_some(timings);
    let error = result.as_ref().err().map(|error| &error.error);
    if error.is_some() || logged_timings.is_some() {
        identity.write_log_line(&path, response.status(), error, logged_timings);
    }
    response
}

pub(super) async fn call_method_through_router(
    State(node): State<Arc<Node>>,
    request: Request,
) -> ApiResult<Response> {
    let (parts, mut body) = request.into_parts();
    let client_id = parts.extensions.get().copied().unwrap_or_default();
    let identity: RequestIdentity =
        parts.extensions.get().cloned().expect("the server identifies each request");
    let (caller, path) = (Caller::authenticate(&parts.headers, &node), parts.uri.path().to_owned());
    let segments = split_call_path(&path).unwrap_or_default();
    let mut call = parse_call(caller, client_id, (&path, segments), &CallHeaders::collect(&parts.headers))?;
    drop(parts);
    Ok(call_method(&node, &mut call, &mut body, (&identity, &path)).await)
}
