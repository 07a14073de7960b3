//! The request, response and WebSockets of the Worker.

use pindb_protocol::EntityKey;
use pindb_runtime::{EntityError, Invocation, MessageBody, Operation, OperationId, Request, WorkerResponse};
use rquickjs::convert::List;
use rquickjs::{Ctx, Result};

use super::HostObject;
use super::body::HostBody;
use super::scope::{count_outgoing_bytes, with_turn};

/// `packMessage` in `builtins/http.ts` bounds their size.
type Headers = Vec<List<(String, String)>>;

fn convert_headers(headers: Headers) -> Vec<(String, String)> {
    headers.into_iter().map(|header| header.0).collect()
}

fn with_invocation<T>(
    ctx: &Ctx<'_>,
    body: impl FnOnce(&mut Invocation) -> std::result::Result<T, EntityError>,
) -> Result<T> {
    let create_error = || EntityError::new("this function is available only in the default export");
    with_turn(ctx, |turn| body(turn.get_invocation().ok_or_else(create_error)?))
}

pub(super) fn install_functions<'js>(host: &HostObject<'js>) -> Result<()> {
    host.define("takeRequestBody", |ctx: Ctx<'js>| {
        with_invocation(&ctx, |invocation| {
            Ok(List(match invocation.take_request_body() {
                MessageBody::Bytes(bytes) => (HostBody::Bytes(bytes), None),
                MessageBody::Stream(stream, length) => (HostBody::Stream(stream), length),
                MessageBody::Empty | MessageBody::WebSocket(_) => (HostBody::Empty, None),
            }))
        })
    })?;
    host.define(
        "sendResponse",
        |ctx: Ctx<'js>,
         status: u16,
         status_text: String,
         headers: Headers,
         body: HostBody,
         length: Option<u64>| {
            let body = match body {
                HostBody::Empty => MessageBody::Empty,
                HostBody::Bytes(bytes) => MessageBody::Bytes(bytes),
                HostBody::Stream(stream) => MessageBody::Stream(stream, length),
            };
            let response = WorkerResponse { status, status_text, headers: convert_headers(headers), body };
            with_invocation(&ctx, |invocation| {
                invocation.send_response(response);
                Ok(())
            })
        },
    )?;
    host.define("sendUpgrade", |ctx: Ctx<'js>, headers: Headers, operation_id: Option<u64>| {
        with_invocation(&ctx, |invocation| {
            let (socket_id, connection) = match operation_id {
                Some(operation_id) => (None, invocation.take_entity_socket(OperationId(operation_id))?),
                None => invocation.create_client_socket().map(|(id, connection)| (Some(id.0), connection))?,
            };
            let (headers, body) = (convert_headers(headers), MessageBody::WebSocket(Box::new(connection)));
            invocation.send_response(WorkerResponse {
                status: 101,
                status_text: String::new(),
                headers,
                body,
            });
            Ok(socket_id)
        })
    })?;
    host.define(
        "callEntityWithKey",
        |ctx: Ctx<'js>, class: String, name: String, method: String, json: String, key: String| {
            count_outgoing_bytes(json.len() + key.len());
            with_invocation(&ctx, |invocation| {
                let operation = Operation::Call { method, arguments: json.into() };
                let mut request = Request::new(EntityKey::new(&class, &name)?, operation);
                request.idempotency_key = Some(key);
                Ok(invocation.send_request(request)?.0)
            })
        },
    )?;
    host.define(
        "openEntitySocket",
        |ctx: Ctx<'js>, class: String, name: String, url: String, headers: Headers| {
            with_invocation(&ctx, |invocation| {
                Ok(invocation
                    .open_entity_socket(EntityKey::new(&class, &name)?, url, convert_headers(headers))?
                    .0)
            })
        },
    )?;
    host.define("acceptEntitySocket", |ctx: Ctx<'js>, operation_id: u64| {
        with_invocation(&ctx, |invocation| Ok(invocation.accept_entity_socket(OperationId(operation_id))?.0))
    })
}
