//! The server's end of a WebSocket, which is an entity on any node or the Worker.

use std::time::Duration;

use futures::future::BoxFuture;
use pindb_flow_control::MemoryCharge;
use tokio::sync::SetOnce;

use crate::web_socket::{ABNORMAL_CLOSE_CODE, get_message_bytes};
use crate::{
    CallError, ErrorCode, RECONNECT_CLOSE_CODE, WebSocketFrame, WebSocketInput, WebSocketMessage,
    WebSocketOutput,
};

#[cfg(test)]
mod tests;

/// Receives a client's messages. Dropping it reports an abnormal closure.
pub trait WebSocketReceiver: Send + Sync {
    /// Completes once the receiver can take the next message. `charge` covers all or a part of `message`.
    fn deliver_charged_message(
        &self,
        message: WebSocketMessage,
        charge: MemoryCharge,
    ) -> BoxFuture<'_, Result<(), CallError>>;

    /// See [`WebSocketInput::wait_for_replies`].
    fn wait_for_replies(&self, _timeout: Duration) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }

    /// Whether a bridge on another node serves the socket. That bridge answers a close frame after the queued messages,
    /// so its reply needs no timeout, and [`RECONNECT_CLOSE_CODE`] in the reply reports a failure.
    fn is_remote(&self) -> bool {
        false
    }

    /// Reports that the client closed the socket.
    fn close(self: Box<Self>, code: u16, reason: String);
}

impl WebSocketReceiver for WebSocketInput {
    fn deliver_charged_message(
        &self,
        message: WebSocketMessage,
        charge: MemoryCharge,
    ) -> BoxFuture<'_, Result<(), CallError>> {
        Box::pin(self.deliver_charged_message(message, charge))
    }

    fn wait_for_replies(&self, timeout: Duration) -> BoxFuture<'_, ()> {
        Box::pin(self.wait_for_replies(timeout))
    }

    fn close(self: Box<Self>, code: u16, reason: String) {
        (*self).close(code, reason);
    }
}

pub struct WebSocketConnection {
    pub input: Box<dyn WebSocketReceiver>,
    pub output: WebSocketOutput,
}

/// The close code after a message whose delivery has failed with `error`.
pub fn select_close_code(error: &CallError) -> u16 {
    match error.code {
        ErrorCode::NotOwner | ErrorCode::NoOwner => RECONNECT_CLOSE_CODE,
        ErrorCode::TooLarge => 1009,
        code if matches!(code.get_http_status(), 429 | 503 | 504) => 1013,
        _ => 1011,
    }
}

impl WebSocketConnection {
    /// With [`RECONNECT_CLOSE_CODE`], the reason of a node that shuts down. Its client still reads messages.
    pub const SHUTDOWN_REASON: &str = "the node is shutting down";
    /// How long such a node waits for replies. It is half of the default `cluster.shutdown_timeout_ms`, so that the
    /// client gets a close frame before the process exits.
    pub const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);
    /// How long the reply to a close frame waits for a close handler on this node.
    pub const CLOSE_HANDLER_TIMEOUT: Duration = Duration::from_secs(5);

    /// Makes each connection the client of the other, until both have closed. Neither direction cancels the other,
    /// because that would drop the message in delivery.
    pub async fn bridge_with(self, other: Self) {
        let (is_remote, is_other_remote) = (self.input.is_remote(), other.input.is_remote());
        let first_closure = SetOnce::new();
        tokio::join!(
            forward_frames(self.output, is_remote, other.input, &first_closure),
            forward_frames(other.output, is_other_remote, self.input, &first_closure),
        );
    }
}

/// How the first direction of a bridge has ended.
struct Closure {
    code: u16,
    reason: String,
    /// Whether messages may have been lost, which no reply may turn into a clean close.
    is_failure: bool,
}

/// Delivers the messages of `output` to `input`, and then closes `input`.
async fn forward_frames(
    mut output: WebSocketOutput,
    is_output_remote: bool,
    input: Box<dyn WebSocketReceiver>,
    first_closure: &SetOnce<Closure>,
) {
    let closure = loop {
        let reply_timeout = async {
            let Closure { code, reason, .. } = first_closure.wait().await;
            tokio::time::sleep(WebSocketConnection::CLOSE_HANDLER_TIMEOUT).await;
            WebSocketFrame::Close { code: *code, reason: reason.clone() }
        };
        let frame = tokio::select! {
            biased;
            frame = output.receive_frame() => frame,
            frame = reply_timeout, if !is_output_remote => frame,
        };
        match frame {
            WebSocketFrame::Close { code, reason } => {
                break Closure { code, reason, is_failure: code == ABNORMAL_CLOSE_CODE };
            }
            WebSocketFrame::Message(message) => {
                let charge = output.memory.charge_bytes(get_message_bytes(&message));
                if let Err(error) = input.deliver_charged_message(message, charge).await {
                    break Closure {
                        code: select_close_code(&error),
                        reason: String::new(),
                        is_failure: true,
                    };
                }
            }
        }
    };
    drop(output);
    let (code, reason) = (closure.code, closure.reason.clone());
    let Some(first) = first_closure.get() else {
        if code == RECONNECT_CLOSE_CODE && reason == WebSocketConnection::SHUTDOWN_REASON {
            input.wait_for_replies(WebSocketConnection::DRAIN_TIMEOUT).await;
        }
        _ = first_closure.set(closure);
        return input.close(code, reason);
    };
    // A local socket that sends no close frame of its own ends its output with `RECONNECT_CLOSE_CODE`.
    let has_no_reply = code == RECONNECT_CLOSE_CODE && !is_output_remote && !closure.is_failure;
    if first.is_failure || has_no_reply {
        input.close(first.code, first.reason.clone());
    } else {
        input.close(code, reason);
    }
}
