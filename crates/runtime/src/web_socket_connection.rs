//! The server's end of a WebSocket, which is an entity on any node or the Worker.

use std::time::Duration;

use futures::future::BoxFuture;
use pindb_flow_control::MemoryCharge;

use crate::web_socket::get_message_bytes;
use crate::{
    CallError, ErrorCode, RECONNECT_CLOSE_CODE, WebSocketFrame, WebSocketInput, WebSocketMessage,
    WebSocketOutput,
};

/// How long a bridge waits for the reply to a close frame.
const CLOSE_REPLY_TIMEOUT: Duration = Duration::from_secs(5);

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
    /// Makes each connection the client of the other, until both have closed.
    pub async fn bridge_with(mut self, mut other: Self) {
        let (result, is_from_other) = tokio::select! {
            result = copy_messages(&mut self.output, &*other.input) => (result, false),
            result = copy_messages(&mut other.output, &*self.input) => (result, true),
        };
        let (sender, mut receiver) = if is_from_other { (other, self) } else { (self, other) };
        let (code, reason) =
            result.clone().unwrap_or_else(|error| (select_close_code(&error), String::new()));
        receiver.input.close(code, reason.clone());
        let reply =
            tokio::time::timeout(CLOSE_REPLY_TIMEOUT, copy_messages(&mut receiver.output, &*sender.input));
        // A receiver that sends no close frame of its own ends its output with `RECONNECT_CLOSE_CODE`.
        match reply.await {
            Ok(Ok((code, reason))) if result.is_ok() && code != RECONNECT_CLOSE_CODE => {
                sender.input.close(code, reason)
            }
            _ => sender.input.close(code, reason),
        }
    }
}

/// Returns the code and reason of the close frame of `output`.
async fn copy_messages(
    output: &mut WebSocketOutput,
    input: &dyn WebSocketReceiver,
) -> Result<(u16, String), CallError> {
    loop {
        match output.receive_frame().await {
            WebSocketFrame::Close { code, reason } => return Ok((code, reason)),
            WebSocketFrame::Message(message) => {
                let charge = output.memory.charge_bytes(get_message_bytes(&message));
                input.deliver_charged_message(message, charge).await?;
            }
        }
    }
}
