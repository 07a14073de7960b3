//! Bridges between scripted sockets in virtual time.

use std::sync::Arc;

use futures::StreamExt;
use parking_lot::Mutex;
use pindb_flow_control::MemoryBudget;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::*;

type Frames = Arc<Mutex<Vec<WebSocketFrame>>>;

#[derive(Clone, Copy, Default)]
struct Script {
    message_count: usize,
    /// Without it, the socket answers the peer's close frame with `reply_code`.
    close_code: Option<u16>,
    reply_code: u16,
    delivery_delay: Duration,
    /// The index of the received message whose delivery fails.
    failure_index: Option<usize>,
    is_remote: bool,
}

struct ScriptedReceiver {
    script: Script,
    frames: Frames,
    _close_sender: oneshot::Sender<()>,
}

impl WebSocketReceiver for ScriptedReceiver {
    fn deliver_charged_message(
        &self,
        message: WebSocketMessage,
        _: MemoryCharge,
    ) -> BoxFuture<'_, Result<(), CallError>> {
        Box::pin(async {
            sleep(self.script.delivery_delay).await;
            let mut frames = self.frames.lock();
            if self.script.failure_index == Some(frames.len()) {
                return Err(CallError::unknown(ErrorCode::ApplicationError, "the handler has failed"));
            }
            frames.push(WebSocketFrame::Message(message));
            Ok(())
        })
    }

    fn is_remote(&self) -> bool {
        self.script.is_remote
    }

    fn close(self: Box<Self>, code: u16, reason: String) {
        self.frames.lock().push(WebSocketFrame::Close { code, reason });
    }
}

fn list_frames(message_count: usize, code: u16) -> Vec<WebSocketFrame> {
    let messages = (0..message_count).map(|index| WebSocketMessage::Text(index.to_string()));
    messages
        .map(WebSocketFrame::Message)
        .chain([WebSocketFrame::Close { code, reason: String::new() }])
        .collect()
}

/// Returns the frames that each socket has received.
async fn run_bridge(scripts: [Script; 2]) -> [Vec<WebSocketFrame>; 2] {
    let [(first, first_frames), (second, second_frames)] = scripts.map(|script| {
        let (frames, (close_sender, close_receiver)) = (Frames::default(), oneshot::channel());
        let mut messages = list_frames(script.message_count, script.close_code.unwrap_or(script.reply_code));
        let close_frame = messages.pop().unwrap();
        let send_close = async move {
            if script.close_code.is_none() {
                _ = close_receiver.await;
            }
            close_frame
        };
        let output = futures::stream::iter(messages).chain(futures::stream::once(send_close)).boxed();
        let input =
            Box::new(ScriptedReceiver { script, frames: frames.clone(), _close_sender: close_sender });
        let output = WebSocketOutput::from_stream(output, MemoryBudget::new(1 << 30));
        (WebSocketConnection { input, output }, frames)
    });
    first.bridge_with(second).await;
    [first_frames, second_frames].map(|frames| frames.lock().clone())
}

#[tokio::test(start_paused = true)]
async fn the_end_of_one_direction_drops_no_message_of_the_other() {
    for seed in 0..300 {
        let mut random = StdRng::seed_from_u64(seed);
        let [mut client, mut server] = [(); 2].map(|()| Script {
            message_count: random.random_range(1..20),
            reply_code: 4001,
            delivery_delay: Duration::from_millis([1, 7, 6000][random.random_range(0..3)]),
            is_remote: random.random_bool(0.5),
            ..Script::default()
        });
        client.close_code = Some(4000);
        server.failure_index = random.random_bool(0.5).then(|| random.random_range(0..client.message_count));
        let expected = match server.failure_index {
            Some(index) => [list_frames(server.message_count, 1011), list_frames(index, 1011)],
            None => [list_frames(server.message_count, 4001), list_frames(client.message_count, 4000)],
        };
        assert_eq!(run_bridge([client, server]).await, expected, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_broken_connection_never_ends_with_a_clean_close() {
    for (close_code, reply_code, is_remote, expected_code) in [
        (ABNORMAL_CLOSE_CODE, 1000, false, ABNORMAL_CLOSE_CODE),
        (1000, RECONNECT_CLOSE_CODE, true, RECONNECT_CLOSE_CODE),
        (1000, RECONNECT_CLOSE_CODE, false, 1000),
    ] {
        let client = Script { close_code: Some(close_code), ..Script::default() };
        let [frames, _] = run_bridge([client, Script { reply_code, is_remote, ..Script::default() }]).await;
        assert_eq!(frames, list_frames(0, expected_code));
    }
}
