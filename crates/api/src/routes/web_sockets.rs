//! Connects a client's WebSocket to an entity.

use std::pin::pin;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::extract::ws::rejection::WebSocketUpgradeRejection;
use axum::extract::ws::{WebSocketUpgrade, close_code};
use axum::http::{HeaderMap, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Router};
use bytes::Bytes;
use futures::Stream;
use futures::future::OptionFuture;
use hyper::upgrade::OnUpgrade;
use hyper_util::rt::TokioIo;
use pindb_runtime::{
    ErrorCode, RECONNECT_CLOSE_CODE, WebSocketConnection, WebSocketFrame, WebSocketOutput, WebSocketReceiver,
    select_close_code,
};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tungstenite::protocol::frame::Frame;

use super::error::{ApiError, ApiResult};
use super::extractors::EntityTarget;
use super::owner_routes::{APPLICATION_RESPONSE_HEADER, get_runtime};
use super::web_socket_handshake::{HandshakeResponse, describe_request};
use crate::http_server::{ConnectionPermit, MeteredStream};
use crate::node::Node;
use crate::web_socket_codec::{
    ClientEvent, Closure, DRAIN_TIMEOUT, EventQueue, FrameWriter, MessageReader, PING_INTERVAL,
    SHUTDOWN_REASON, STALL_TIMEOUT, create_message_frame,
};

const MAX_UNANSWERED_PINGS: usize = 16;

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
    let permit = node.connection_limits.admit_web_socket()?;
    let (url, headers) = describe_request(&node.url, &uri, headers);
    let runtime = get_runtime(&node, &target)?;
    let (input, mut output) = (runtime.open_web_socket(&target.key, url, headers).await)
        .map_err(|error| ApiError { hides_stack: target.permissions.hides_stack(), ..error.into() })?;
    let handshake = HandshakeResponse::parse(&std::mem::take(&mut output.open_result))?;
    if handshake.status != StatusCode::SWITCHING_PROTOCOLS {
        let marker = [(APPLICATION_RESPONSE_HEADER, "true")];
        let body = match handshake.body_handle.zip(runtime.get_stream_router()) {
            Some((handle, router)) => Body::from_stream(router.import_body(&handle)),
            None => Body::from(handshake.body),
        };
        return Ok((handshake.status, handshake.headers, marker, body).into_response());
    }
    spawn_web_socket(
        node,
        async { connection.await.ok().map(TokioIo::new) },
        WebSocketConnection { input: Box::new(input), output },
        permit,
        Some(token_end),
    );
    Ok(handshake.accept_upgrade(upgrade, &key))
}

/// Serves a client once its connection is upgraded. The socket closes with the reason that `token_end` yields. A client
/// without a token is not told the causes of failures.
pub(crate) fn spawn_web_socket(
    node: Arc<Node>,
    upgrade: impl Future<Output = Option<impl AsyncRead + AsyncWrite + Unpin + Send>> + Send + 'static,
    WebSocketConnection { input, output }: WebSocketConnection,
    permit: ConnectionPermit,
    token_end: Option<impl Future<Output = &'static str> + Send + 'static>,
) {
    tokio::spawn(async move {
        let Some(stream) = upgrade.await else { return };
        let shutdown = node.connection_limits.shutdown.child_token();
        let is_public = token_end.is_none();
        let interruption = async {
            tokio::select! {
                Some(reason) = OptionFuture::from(token_end) => Closure::new(close_code::POLICY, reason),
                () = shutdown.cancelled() => Closure::new(RECONNECT_CLOSE_CODE, SHUTDOWN_REASON),
                () = node.cluster.wait_until_isolated() => {
                    Closure::new(RECONNECT_CLOSE_CODE, "the host is cut off from the cluster")
                }
            }
        };
        let stream = MeteredStream::for_web_socket(stream, output.memory.clone());
        let connection = stream.connection.clone();
        connection
            .run_until_stalled(
                STALL_TIMEOUT,
                Box::pin(exchange_messages(stream, input, output, is_public, interruption)),
            )
            .await;
        drop(permit);
    });
}

async fn exchange_messages(
    stream: MeteredStream<impl AsyncRead + AsyncWrite + Unpin>,
    input: Box<dyn WebSocketReceiver>,
    mut output: WebSocketOutput,
    is_public: bool,
    interruption: impl Future<Output = Closure>,
) {
    let (connection, (ping_sender, mut pings)) =
        (stream.connection.clone(), mpsc::channel(MAX_UNANSWERED_PINGS));
    let (read_half, write_half) = tokio::io::split(stream);
    let mut events =
        MessageReader::new(read_half, connection, output.memory.clone(), is_public, ping_sender).into_queue();
    let (mut writer, mut last_event) = (FrameWriter::new(write_half), LastEvent::Message);
    let mut interruption = pin!(interruption);
    let (mut closure, is_from_entity) = tokio::select! {
        closure = send_frames(&mut writer, &mut output, &mut pings) => (closure, true),
        closure = receive_messages(&mut events, &*input, is_public, &mut last_event) => (closure, false),
        closure = &mut interruption => (closure, false),
    };
    let is_abnormal = closure.code == close_code::ABNORMAL;
    let must_send_backlog = !is_from_entity && !is_abnormal;
    // An entity that closes a socket receives the client's reply. Dropping the input reports that there was none.
    let mut input = Some(input);
    if let Some(input) =
        input.take_if(|_| !is_from_entity || is_abnormal || last_event == LastEvent::ForwarderShutdown)
    {
        let (is_remote, code, reason) = (input.is_remote(), closure.code, closure.reason.clone());
        if last_event == LastEvent::Close {
            input.close(code, reason);
            let interruption = async {
                let closure = interruption.await;
                if is_public && closure.is_shutdown() {
                    sleep(DRAIN_TIMEOUT).await;
                }
                closure
            };
            let reply = tokio::select! {
                reply = send_frames(&mut writer, &mut output, &mut pings) => Some(reply),
                () = sleep(WebSocketConnection::CLOSE_HANDLER_TIMEOUT), if !is_remote => None,
                reply = interruption => Some(reply),
            };
            // The client's frame is echoed unless the entity's close handler closes the socket.
            closure =
                reply.filter(|reply| is_remote || reply.code != RECONNECT_CLOSE_CODE).unwrap_or(closure);
        } else if is_public && must_send_backlog && closure.is_shutdown() {
            let close_input = async {
                input.wait_for_replies(DRAIN_TIMEOUT).await;
                input.close(code, reason);
            };
            let send_replies = timeout(DRAIN_TIMEOUT, send_frames(&mut writer, &mut output, &mut pings));
            _ = tokio::join!(close_input, send_replies);
        } else {
            output.close();
            input.close(code, reason);
        }
    }
    output.close();
    pings.close();
    while let Ok(payload) = pings.try_recv() {
        writer.queue_frame(Frame::pong(payload));
    }
    let send_close = async {
        // The messages of committed turns precede the close frame.
        if must_send_backlog {
            send_frames(&mut writer, &mut output, &mut pings).await;
        }
        writer.flush_frames().await?;
        drop(output);
        writer.queue_close(&closure);
        writer.flush_frames().await?;
        // In these states no close frame is expected, and the server ends the connection first.
        if last_event != LastEvent::Message {
            writer.stream.shutdown().await?;
        }
        std::io::Result::Ok(())
    };
    // It runs beside the output, since a client may not read until it has sent its current message.
    let mut receive_close = pin!(async {
        while let Some(event) = events.receive_event().await {
            if let ClientEvent::Close(Closure { code, reason }) = event
                && let Some(input) = input.take()
            {
                input.close(code, reason);
            }
        }
    });
    let mut send_close = pin!(send_close);
    tokio::select! {
        biased;
        result = &mut send_close => if result.is_ok() {
            _ = timeout(STALL_TIMEOUT, receive_close).await;
        },
        () = &mut receive_close => drop(send_close.await),
    }
}

/// The kind of the client's last event.
#[derive(Clone, Copy, PartialEq, Eq)]
enum LastEvent {
    Message,
    Close,
    /// The close frame of a forwarding node, whose client still reads messages.
    ForwarderShutdown,
    Failure,
}

/// It is cancel safe: a message is either in `output` or in `writer`.
async fn send_frames(
    writer: &mut FrameWriter<impl AsyncWrite + Unpin>,
    output: &mut WebSocketOutput,
    pings: &mut mpsc::Receiver<Bytes>,
) -> Closure {
    loop {
        if writer.flush_frames().await.is_err() {
            return Closure::new(close_code::ABNORMAL, "");
        }
        writer.queue_frame(tokio::select! {
            Some(payload) = pings.recv() => Frame::pong(payload),
            frame = timeout(PING_INTERVAL, output.receive_frame()) => match frame {
                Ok(WebSocketFrame::Message(message)) => create_message_frame(message),
                Ok(WebSocketFrame::Close { code, reason }) => return Closure { code, reason },
                Err(_) => Frame::ping(Bytes::new()),
            },
        });
    }
}

async fn receive_messages(
    events: &mut EventQueue<impl Stream<Item = ClientEvent>>,
    input: &dyn WebSocketReceiver,
    is_public: bool,
    last_event: &mut LastEvent,
) -> Closure {
    loop {
        let (message, charge) =
            match events.receive_event().await.expect("a close frame or a failure precedes the end") {
                ClientEvent::Message(message, charge) => (message, charge),
                ClientEvent::Close(closure) => {
                    if closure.is_shutdown() {
                        *last_event = LastEvent::ForwarderShutdown;
                        input.wait_for_replies(DRAIN_TIMEOUT).await;
                    } else {
                        *last_event = LastEvent::Close;
                    }
                    return closure;
                }
                ClientEvent::Failure(closure) => {
                    *last_event = LastEvent::Failure;
                    return closure;
                }
            };
        let result = events.read_ahead_during(input.deliver_charged_message(message, charge)).await;
        if let Err(error) = result {
            let code = select_close_code(&error);
            return Closure::new(code, if is_public { "" } else { error.get_description_without_stack() });
        }
    }
}
