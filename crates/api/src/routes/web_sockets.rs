//! Connects a client's WebSocket to an entity.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::extract::ws::rejection::WebSocketUpgradeRejection;
use axum::extract::ws::{CloseFrame, Message, WebSocket, WebSocketUpgrade, close_code};
use axum::http::{HeaderMap, Uri, header};
use axum::response::Response;
use axum::routing::get;
use futures::stream::{SplitSink, SplitStream};
use futures::{SinkExt, StreamExt};
use pindb_runtime::{
    ErrorCode, RECONNECT_CLOSE_CODE, WebSocketFrame, WebSocketInput, WebSocketMessage, WebSocketOutput,
};

use super::error::{ApiError, ApiResult};
use super::extractors::EntityTarget;
use super::owner_routes::get_runtime;
use crate::Scope;
use crate::node::Node;

const MAX_MESSAGE_BYTES: usize = 1 << 20;
const READ_BUFFER_BYTES: usize = 2048;
/// RFC 6455 limits a close frame's payload to 125 bytes, of which the code takes 2.
const MAX_CLOSE_REASON_BYTES: usize = 123;
/// Pings keep proxies from closing an idle socket, and let TCP detect a client that has vanished.
const PING_INTERVAL: Duration = Duration::from_secs(45);
const SEND_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) fn create_routes() -> Router<Arc<Node>> {
    Router::new().route("/v1/entities/{class}/{name}/websocket", get(open_web_socket))
}

async fn open_web_socket(
    State(node): State<Arc<Node>>,
    target: EntityTarget,
    uri: Uri,
    mut headers: HeaderMap,
    upgrade: Result<WebSocketUpgrade, WebSocketUpgradeRejection>,
) -> ApiResult<Response> {
    target.permissions.require_scope(Scope::Call)?;
    let upgrade = upgrade.map_err(|rejection| ApiError::new(ErrorCode::BadRequest, rejection.body_text()))?;
    // Either header can carry the token, which the application must not see.
    for name in [header::AUTHORIZATION, header::SEC_WEBSOCKET_PROTOCOL] {
        headers.remove(name);
    }
    let headers = headers
        .iter()
        .map(|(name, value)| (name.to_string(), String::from_utf8_lossy(value.as_bytes()).into()));
    let url = format!("{}{}", node.url, uri.path_and_query().map_or("/", |path| path.as_str()));
    let (input, output) =
        get_runtime(&node, &target)?.open_web_socket(&target.key, url, headers.collect()).await?;
    Ok(upgrade
        .protocols(["pindb"])
        .read_buffer_size(READ_BUFFER_BYTES)
        .max_frame_size(MAX_MESSAGE_BYTES)
        .max_message_size(MAX_MESSAGE_BYTES)
        .on_upgrade(|socket| exchange_messages(socket, input, output)))
}

async fn exchange_messages(socket: WebSocket, input: WebSocketInput, mut output: WebSocketOutput) {
    let (mut sink, mut stream) = socket.split();
    let (code, reason) = tokio::select! {
        closure = send_frames(&mut sink, &mut output) => closure,
        closure = receive_messages(&mut stream, &input) => closure,
    };
    // These two codes describe a closure, but must not be sent.
    let frame = (![close_code::STATUS, close_code::ABNORMAL].contains(&code)).then(|| CloseFrame {
        code,
        reason: reason[..reason.floor_char_boundary(MAX_CLOSE_REASON_BYTES)].into(),
    });
    input.close(code, reason);
    let finish_close_handshake = async {
        let _ = sink.send(Message::Close(frame)).await;
        while let Some(Ok(_)) = stream.next().await {}
    };
    let _ = tokio::time::timeout(SEND_TIMEOUT, finish_close_handshake).await;
}

/// Returns the close code and reason.
async fn send_frames(
    sink: &mut SplitSink<WebSocket, Message>,
    output: &mut WebSocketOutput,
) -> (u16, String) {
    loop {
        let message = match tokio::time::timeout(PING_INTERVAL, output.receive_frame()).await {
            Ok(WebSocketFrame::Message(WebSocketMessage::Text(text))) => Message::text(text),
            Ok(WebSocketFrame::Message(WebSocketMessage::Binary(bytes))) => Message::Binary(bytes),
            Ok(WebSocketFrame::Close { code, reason }) => return (code, reason),
            Err(_) => Message::Ping(Default::default()),
        };
        if !matches!(tokio::time::timeout(SEND_TIMEOUT, sink.send(message)).await, Ok(Ok(()))) {
            return (close_code::ABNORMAL, String::new());
        }
    }
}

/// Returns the close code and reason.
async fn receive_messages(stream: &mut SplitStream<WebSocket>, input: &WebSocketInput) -> (u16, String) {
    loop {
        let message = match stream.next().await {
            Some(Ok(Message::Text(text))) => WebSocketMessage::Text(text.to_string()),
            Some(Ok(Message::Binary(bytes))) => WebSocketMessage::Binary(bytes),
            Some(Ok(Message::Ping(_) | Message::Pong(_))) => continue,
            Some(Ok(Message::Close(Some(frame)))) => return (frame.code, frame.reason.to_string()),
            Some(Ok(Message::Close(None))) => return (close_code::STATUS, String::new()),
            Some(Err(error)) => return (close_code::ABNORMAL, error.to_string()),
            None => return (close_code::ABNORMAL, String::new()),
        };
        if let Err(error) = input.deliver_message(message).await {
            let code = match error.code {
                ErrorCode::NotOwner | ErrorCode::NoOwner => RECONNECT_CLOSE_CODE,
                ErrorCode::TooLarge => close_code::SIZE,
                code if matches!(code.get_http_status(), 429 | 503 | 504) => close_code::AGAIN,
                _ => close_code::ERROR,
            };
            return (code, error.message);
        }
    }
}
