//! Connects a client's WebSocket to an entity.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::extract::ws::rejection::WebSocketUpgradeRejection;
use axum::extract::ws::{WebSocketUpgrade, close_code};
use axum::http::{HeaderMap, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Router};
use futures::stream::{SplitSink, SplitStream};
use futures::{Sink, SinkExt, StreamExt};
use hyper::upgrade::{OnUpgrade, Upgraded};
use hyper_util::rt::TokioIo;
use pindb_runtime::{
    ErrorCode, RECONNECT_CLOSE_CODE, WebSocketFrame, WebSocketInput, WebSocketMessage, WebSocketOutput,
};
use tokio::io::AsyncWriteExt;
use tungstenite::Message;
use tungstenite::protocol::frame::Frame;
use tungstenite::protocol::frame::coding::{Data, OpCode};
use tungstenite::protocol::{CloseFrame, Role, WebSocketConfig};

use super::error::{ApiError, ApiResult};
use super::extractors::EntityTarget;
use super::owner_routes::{APPLICATION_RESPONSE_HEADER, get_runtime};
use super::web_socket_handshake::{HandshakeResponse, describe_request};
use crate::http_server::{Connection, MeteredStream};
use crate::node::Node;

const MAX_MESSAGE_BYTES: usize = 32 << 20;
const READ_BUFFER_BYTES: usize = 2048;
/// RFC 6455 limits a close frame's payload to 125 bytes, of which the code takes 2.
const MAX_CLOSE_REASON_BYTES: usize = 123;
/// Pings keep proxies from closing an idle socket, and let TCP detect a client that has vanished.
const PING_INTERVAL: Duration = Duration::from_secs(45);
/// Closing a connection with unread data resets it, so the client first gets this long to read the close frame.
const LINGER_TIME: Duration = Duration::from_secs(1);
const SEND_TIMEOUT: Duration = Duration::from_secs(30);
/// How long the reply to a client's close frame waits for the entity's close handler.
const CLOSE_HANDLER_TIMEOUT: Duration = Duration::from_secs(5);

type WebSocket = tokio_tungstenite::WebSocketStream<MeteredStream<TokioIo<Upgraded>>>;

pub(super) fn create_routes() -> Router<Arc<Node>> {
    Router::new().route("/v1/entities/{class}/{name}/websocket", get(open_web_socket))
}

async fn open_web_socket(
    State(node): State<Arc<Node>>,
    target: EntityTarget,
    uri: Uri,
    headers: HeaderMap,
    connection: Option<Extension<OnUpgrade>>,
    upgrade: Result<WebSocketUpgrade, WebSocketUpgradeRejection>,
) -> ApiResult<Response> {
    target.permissions.require_method("fetch")?;
    let token_end = target.permissions.clone().wait_until_invalid(node.context.environment.clone());
    let upgrade = upgrade.map_err(|rejection| ApiError::new(ErrorCode::BadRequest, rejection.body_text()))?;
    let Extension(connection) = connection.expect("a valid upgrade request has this extension");
    let key = headers[header::SEC_WEBSOCKET_KEY].clone();
    let (url, headers) = describe_request(&node.url, &uri, headers);
    let (input, mut output) = get_runtime(&node, &target)?.open_web_socket(&target.key, url, headers).await?;
    let handshake = HandshakeResponse::parse(&std::mem::take(&mut output.open_result))?;
    if handshake.status != StatusCode::SWITCHING_PROTOCOLS {
        let marker = [(APPLICATION_RESPONSE_HEADER, "true")];
        return Ok((handshake.status, handshake.headers, marker, Body::from(handshake.body)).into_response());
    }
    let config = WebSocketConfig::default()
        .read_buffer_size(READ_BUFFER_BYTES)
        .max_frame_size(Some(MAX_MESSAGE_BYTES))
        .max_message_size(Some(MAX_MESSAGE_BYTES));
    tokio::spawn(async move {
        let Ok(stream) = connection.await else { return };
        let connection = Connection::new(0, output.memory.clone());
        let stream = meter_stream(TokioIo::new(stream), &connection);
        let socket = WebSocket::from_raw_socket(stream, Role::Server, Some(config)).await;
        exchange_messages(socket, &connection, input, output, token_end).await;
    });
    Ok(handshake.accept_upgrade(upgrade, &key))
}

fn meter_stream<S>(inner: S, connection: &Arc<Connection>) -> MeteredStream<S> {
    MeteredStream { inner, prefix: Default::default(), connection: connection.clone() }
}

async fn exchange_messages(
    socket: WebSocket,
    connection: &Connection,
    input: WebSocketInput,
    mut output: WebSocketOutput,
    token_end: impl Future<Output = &'static str>,
) {
    let (mut sink, mut stream) = socket.split();
    let (mut is_sending, mut has_received_close) = (false, false);
    let ((code, reason), is_from_entity) = tokio::select! {
        closure = send_frames(&mut sink, connection, &mut output, &mut is_sending) => (closure, true),
        closure = receive_messages(&mut stream, &input, &mut has_received_close) => (closure, false),
        reason = token_end => ((close_code::POLICY, reason.into()), false),
    };
    let frame = create_close_frame(code, &reason);
    let must_send_backlog = !is_from_entity && !has_received_close && code != close_code::ABNORMAL;
    if must_send_backlog {
        output.close();
    }
    // An entity that closes a socket receives the client's reply. Dropping the input reports that there was none.
    let mut input = Some(input);
    if let Some(input) = input.take_if(|_| !is_from_entity || code == close_code::ABNORMAL) {
        input.close(code, reason);
    }
    if has_received_close
        && !is_sending
        && let Ok(Some(reply)) =
            tokio::time::timeout(CLOSE_HANDLER_TIMEOUT, encode_close_reply(&mut output)).await
    {
        // tungstenite has queued an echo of the client's frame and accepts no other, so this bypasses it.
        let mut socket = sink.reunite(stream).expect("both halves belong to one socket");
        let connection = socket.get_mut();
        let send_reply = async { connection.write_all(&reply).await.and(connection.shutdown().await) };
        let _ = tokio::time::timeout(SEND_TIMEOUT, send_reply).await;
        return;
    }
    // The messages of committed turns precede the close frame.
    if must_send_backlog
        && let (close_code::ABNORMAL, _) =
            send_frames(&mut sink, connection, &mut output, &mut is_sending).await
    {
        return;
    }
    drop(output);
    let finish_close_handshake = async {
        let _ = sink.send(Message::Close(frame)).await;
        while let Some(Ok(message)) = stream.next().await {
            if let Message::Close(frame) = message
                && let Some(input) = input.take()
            {
                let (code, reason) = parse_close_frame(frame);
                input.close(code, reason);
            }
        }
    };
    let _ = tokio::time::timeout(SEND_TIMEOUT, finish_close_handshake).await;
    if code == close_code::SIZE {
        tokio::time::sleep(LINGER_TIME).await;
    }
}

/// Encodes the entity's remaining frames, or returns `None` if its close handler does not close the socket.
async fn encode_close_reply(output: &mut WebSocketOutput) -> Option<Vec<u8>> {
    let mut reply = Vec::new();
    loop {
        let frame = match output.receive_frame().await {
            WebSocketFrame::Message(WebSocketMessage::Text(text)) => {
                Frame::message(text, OpCode::Data(Data::Text), true)
            }
            WebSocketFrame::Message(WebSocketMessage::Binary(bytes)) => {
                Frame::message(bytes, OpCode::Data(Data::Binary), true)
            }
            WebSocketFrame::Close { code: RECONNECT_CLOSE_CODE, .. } => return None,
            WebSocketFrame::Close { code, reason } => {
                return Frame::close(create_close_frame(code, &reason))
                    .format(&mut reply)
                    .ok()
                    .map(|()| reply);
            }
        };
        frame.format(&mut reply).ok()?;
    }
}

fn create_close_frame(code: u16, reason: &str) -> Option<CloseFrame> {
    // These two codes describe a closure, but must not be sent.
    (![close_code::STATUS, close_code::ABNORMAL].contains(&code)).then(|| CloseFrame {
        code: code.into(),
        reason: reason[..reason.floor_char_boundary(MAX_CLOSE_REASON_BYTES)].into(),
    })
}

fn parse_close_frame(frame: Option<CloseFrame>) -> (u16, String) {
    frame.map_or((close_code::STATUS, String::new()), |frame| (frame.code.into(), frame.reason.to_string()))
}

fn describe_read_error(error: tungstenite::Error) -> (u16, String) {
    let code = match error {
        tungstenite::Error::Capacity(_) => close_code::SIZE,
        tungstenite::Error::Utf8(_) => close_code::INVALID,
        _ => close_code::ABNORMAL,
    };
    (code, error.to_string())
}

/// Returns the close code and reason. It is cancel safe: a message is either in `output` or in `sink`.
async fn send_frames(
    sink: &mut SplitSink<WebSocket, Message>,
    connection: &Connection,
    output: &mut WebSocketOutput,
    is_sending: &mut bool,
) -> (u16, String) {
    loop {
        if *is_sending && !flush_sink(sink, connection).await {
            return (close_code::ABNORMAL, String::new());
        }
        *is_sending = false;
        let message = match tokio::time::timeout(PING_INTERVAL, output.receive_frame()).await {
            Ok(WebSocketFrame::Message(WebSocketMessage::Text(text))) => Message::text(text),
            Ok(WebSocketFrame::Message(WebSocketMessage::Binary(bytes))) => Message::Binary(bytes),
            Ok(WebSocketFrame::Close { code, reason }) => return (code, reason),
            Err(_) => Message::Ping(Default::default()),
        };
        *is_sending = true;
        if sink.start_send_unpin(message).is_err() {
            return (close_code::ABNORMAL, String::new());
        }
    }
}

/// Returns false if the connection has failed, or if the client has stopped reading.
async fn flush_sink(sink: &mut (impl Sink<Message> + Unpin), connection: &Connection) -> bool {
    tokio::select! {
        biased;
        result = sink.flush() => result.is_ok(),
        () = connection.wait_until_stalled(SEND_TIMEOUT) => false,
    }
}

/// Returns the close code and reason.
async fn receive_messages(
    stream: &mut SplitStream<WebSocket>,
    input: &WebSocketInput,
    has_received_close: &mut bool,
) -> (u16, String) {
    loop {
        let message = match stream.next().await {
            Some(Ok(Message::Text(text))) => WebSocketMessage::Text(text.to_string()),
            Some(Ok(Message::Binary(bytes))) => WebSocketMessage::Binary(bytes),
            Some(Ok(Message::Ping(_) | Message::Pong(_) | Message::Frame(_))) => continue,
            Some(Ok(Message::Close(frame))) => {
                *has_received_close = true;
                return parse_close_frame(frame);
            }
            Some(Err(error)) => return describe_read_error(error),
            None => return (close_code::ABNORMAL, String::new()),
        };
        if let Err(error) = input.deliver_message(message).await {
            let code = match error.code {
                ErrorCode::NotOwner | ErrorCode::NoOwner => RECONNECT_CLOSE_CODE,
                ErrorCode::TooLarge => close_code::SIZE,
                code if matches!(code.get_http_status(), 429 | 503 | 504) => close_code::AGAIN,
                _ => close_code::ERROR,
            };
            return (code, error.to_string());
        }
    }
}

#[cfg(test)]
mod tests {
    use pindb_flow_control::MemoryBudget;
    use tokio::io::AsyncReadExt;
    use tokio_tungstenite::WebSocketStream;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn send_timeout_applies_only_to_a_client_that_makes_no_progress() {
        const CHUNK_BYTES: usize = 32 << 10;
        for (read_interval, is_sent) in [(SEND_TIMEOUT / 10, true), (SEND_TIMEOUT * 3, false)] {
            let (server, mut client) = tokio::io::duplex(CHUNK_BYTES);
            tokio::spawn(async move {
                while client.read_exact(&mut [0; CHUNK_BYTES]).await.is_ok() {
                    tokio::time::sleep(read_interval).await;
                }
            });
            let connection = Connection::new(0, MemoryBudget::new(256 << 20));
            let mut socket =
                WebSocketStream::from_raw_socket(meter_stream(server, &connection), Role::Server, None).await;
            socket.feed(Message::binary(vec![0; 50 * CHUNK_BYTES])).await.unwrap();
            assert_eq!(flush_sink(&mut socket, &connection).await, is_sent);
        }
    }
}
