//! Connects the Worker to an entity's WebSocket. Between nodes, each direction is a stream with one frame in each chunk.

use std::sync::Arc;

use axum::extract::ws::close_code;
use bytes::Bytes;
use futures::StreamExt;
use futures::future::BoxFuture;
use pindb_cluster::Route;
use pindb_flow_control::MemoryCharge;
use pindb_protocol::{EntityKey, NodeId, decode_versioned, encode_versioned};
use pindb_runtime::{
    BodyStream, CallError, ErrorCode, Outcome, RECONNECT_CLOSE_CODE, WebSocketConnection, WebSocketFrame,
    WebSocketMessage, WebSocketOutput, WebSocketReceiver,
};
use pindb_transport::{Lane, Responder, Service};
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use super::exports::Exports;
use super::imports::{Renewal, import_stream};
use super::{MESSAGE_VERSION, Message};
use crate::call_router::{REPLY_GRACE_PERIOD, convert_request_error, create_not_owner_error};
use crate::node::Node;

#[derive(Serialize, Deserialize)]
pub(super) struct OpenRequest {
    key: EntityKey,
    url: String,
    headers: Vec<(String, String)>,
    /// The client's frames, on the sender's node.
    stream_id: u64,
}

/// The entity's result, and the id of the stream of its frames.
type OpenReply = Result<(Bytes, u64), CallError>;

struct FrameSender {
    messages: mpsc::Sender<(WebSocketMessage, MemoryCharge)>,
    closure: oneshot::Sender<WebSocketFrame>,
}

impl WebSocketReceiver for FrameSender {
    fn deliver_charged_message(
        &self,
        message: WebSocketMessage,
        charge: MemoryCharge,
    ) -> BoxFuture<'_, Result<(), CallError>> {
        Box::pin(async {
            // The other direction reports why the peer no longer reads.
            _ = self.messages.send((message, charge)).await;
            Ok(())
        })
    }

    fn is_remote(&self) -> bool {
        true
    }

    fn close(self: Box<Self>, code: u16, reason: String) {
        _ = self.closure.send(WebSocketFrame::Close { code, reason });
    }
}

/// Returns the sender of a new exported stream, and its id.
fn export_frames(exports: &Arc<Exports>) -> (Box<FrameSender>, u64) {
    let ((messages, mut receiver), (closure, close_frame)) = (mpsc::channel(1), oneshot::channel());
    let frames = futures::stream::poll_fn(move |context| receiver.poll_recv(context))
        .map(|(message, _charge)| WebSocketFrame::Message(message))
        .chain(futures::stream::once(close_frame).filter_map(|frame| async { frame.ok() }));
    let stream_id =
        exports.export_stream(frames.map(|frame| Ok(encode_versioned(MESSAGE_VERSION, &frame))).boxed());
    (Box::new(FrameSender { messages, closure }), stream_id)
}

/// A stream that ends without a close frame, or whose sender reports a broken connection, gets one with `failure_code`.
fn decode_frames(node: &Node, chunks: BodyStream, failure_code: u16) -> WebSocketOutput {
    let frames = chunks.scan((), move |(), chunk| {
        let frame = chunk.ok().and_then(|chunk| decode_versioned(MESSAGE_VERSION, &chunk).ok());
        let is_broken = |frame: &_| matches!(frame, WebSocketFrame::Close { code: close_code::ABNORMAL, .. });
        std::future::ready(frame.filter(|frame| failure_code == close_code::ABNORMAL || !is_broken(frame)))
    });
    let reason = if failure_code == close_code::ABNORMAL {
        ""
    } else {
        "the connection to the entity's owner was lost"
    };
    let failure = WebSocketFrame::Close { code: failure_code, reason: reason.to_owned() };
    WebSocketOutput::from_stream(frames.chain(futures::stream::iter([failure])).boxed(), node.memory.clone())
}

async fn open_local_socket(
    node: &Node,
    key: &EntityKey,
    url: String,
    headers: Vec<(String, String)>,
) -> Result<WebSocketConnection, CallError> {
    let runtime = node.runtime.as_ref().ok_or_else(|| create_not_owner_error(key))?;
    node.deployments.held_classes.wait_for_release(key.class(), node.router.compute_deadline(None)).await?;
    let (input, output) = runtime.open_web_socket(key, url, headers).await?;
    Ok(WebSocketConnection { input: Box::new(input), output })
}

/// Repeats an attempt that has not reached the entity, until the default timeout.
pub(super) async fn open_web_socket(
    node: Arc<Node>,
    exports: Arc<Exports>,
    key: EntityKey,
    url: String,
    headers: Vec<(String, String)>,
) -> Result<WebSocketConnection, CallError> {
    let (arrival_time, deadline) = (Instant::now(), node.router.compute_deadline(None));
    let mut route = node.router.wait_for_route(&key, deadline).await?;
    loop {
        let result = match &route {
            Route::Local { .. } => open_local_socket(&node, &key, url.clone(), headers.clone()).await,
            Route::Unknown => Err(create_not_owner_error(&key)),
            Route::Remote { node_id, .. } => {
                let (input, stream_id) = export_frames(&exports);
                let request =
                    OpenRequest { key: key.clone(), url: url.clone(), headers: headers.clone(), stream_id };
                let result = open_remote_socket(&node, &exports, node_id, &route, request, deadline).await;
                let result = result.inspect_err(|_| exports.cancel_stream(stream_id));
                result.map(|output| WebSocketConnection { input, output })
            }
        };
        match result {
            Err(CallError {
                code: ErrorCode::NotOwner | ErrorCode::NoOwner,
                outcome: Outcome::NotApplied,
                ..
            }) => {
                route = node.router.refresh_route(&key, &route, arrival_time..deadline).await?;
            }
            result => return result,
        }
    }
}

async fn open_remote_socket(
    node: &Node,
    exports: &Arc<Exports>,
    owner: &NodeId,
    route: &Route,
    request: OpenRequest,
    deadline: Instant,
) -> Result<WebSocketOutput, CallError> {
    let (cluster, key, route) = (node.cluster.clone(), request.key.clone(), route.clone());
    let mut failure =
        Box::pin(async move { cluster.wait_until_owner_has_failed(&key, route, REPLY_GRACE_PERIOD).await });
    let (network, payload) = (&node.context.network, Message::OpenWebSocket(request).encode());
    let reply = tokio::select! {
        biased;
        reply = network.request(owner, Service::Streams, Lane::Streams, payload, deadline - Instant::now()) => reply,
        () = &mut failure => Err(pindb_transport::RequestError::NoReply),
    };
    let reply = reply.map_err(|error| convert_request_error(ErrorCode::NoOwner, owner, error))?;
    let (open_result, stream_id) = decode_versioned::<OpenReply>(MESSAGE_VERSION, &reply)
        .map_err(|error| CallError::unknown(ErrorCode::Internal, error.to_string()))??;
    let chunks = import_stream(exports.clone(), owner.clone(), stream_id, Renewal::UntilDropped)
        .take_until(failure)
        .boxed();
    let mut output = decode_frames(node, chunks, RECONNECT_CLOSE_CODE);
    output.open_result = open_result;
    Ok(output)
}

/// Runs on the entity's owner for as long as the socket is open.
pub(super) async fn answer_open_request(
    node: Arc<Node>,
    exports: Arc<Exports>,
    sender: NodeId,
    OpenRequest { key, url, headers, stream_id }: OpenRequest,
    responder: Responder,
) {
    let mut entity = match open_local_socket(&node, &key, url, headers).await {
        Ok(connection) => connection,
        Err(error) => return responder(encode_versioned(MESSAGE_VERSION, &OpenReply::Err(error))),
    };
    let (input, own_stream_id) = export_frames(&exports);
    let open_result = std::mem::take(&mut entity.output.open_result);
    responder(encode_versioned(MESSAGE_VERSION, &OpenReply::Ok((open_result, own_stream_id))));
    let chunks = import_stream(exports, sender, stream_id, Renewal::UntilDropped);
    let client = WebSocketConnection { input, output: decode_frames(&node, chunks, close_code::ABNORMAL) };
    tokio::select! {
        () = entity.bridge_with(client) => {}
        () = node.cluster.wait_until_isolated() => {}
    }
}
