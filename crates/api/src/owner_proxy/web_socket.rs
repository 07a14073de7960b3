//! Copies a WebSocket's frames between a client and the entity's owner.

use std::io;
use std::pin::pin;
use std::time::Duration;

use bytes::{Buf, Bytes};
use pindb_runtime::RECONNECT_CLOSE_CODE;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, BufWriter};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tungstenite::protocol::frame::coding::{Control, OpCode};
use tungstenite::protocol::frame::{CloseFrame, Frame};

use crate::http_server::MeteredStream;
use crate::web_socket_codec::{
    Closure, FrameWriter, PING_INTERVAL, SHUTDOWN_REASON, STALL_TIMEOUT, encode_frame_header,
    read_frame_header,
};

/// An owner sends a frame at least once per `PING_INTERVAL`, so this long a silence means that it is unreachable.
const OWNER_SILENCE_TIMEOUT: Duration = PING_INTERVAL.saturating_mul(2);
/// Closing a connection with unread data resets it, so the client first gets this long to read the close frame.
const LINGER_TIME: Duration = Duration::from_secs(5);

/// Runs until either side has ended, the client has stopped reading, or `replacement` of the owner completes. After
/// `shutdown`, the owner has `drain_timeout` to answer the forwarded messages and close the socket.
pub(super) async fn forward_frames(
    client: MeteredStream<impl AsyncRead + AsyncWrite + Unpin>,
    owner: impl AsyncRead + AsyncWrite,
    shutdown: &CancellationToken,
    drain_timeout: Duration,
    replacement: impl Future<Output = ()>,
) {
    let connection = client.connection.clone();
    let ((mut client_reader, client_writer), (owner_reader, mut owner_writer)) =
        (tokio::io::split(client), tokio::io::split(owner));
    let mut copy_input = pin!(futures::FutureExt::fuse(async {
        _ = copy_client_frames(&mut client_reader, &mut owner_writer, shutdown).await;
        _ = owner_writer.shutdown().await;
        _ = tokio::io::copy(&mut client_reader, &mut tokio::io::sink()).await;
    }));
    let drain_end = async {
        shutdown.cancelled().await;
        tokio::time::sleep(drain_timeout).await;
    };
    let exchange = async {
        let mut copy_output = pin!(copy_owner_frames(owner_reader, client_writer, drain_end, replacement));
        tokio::select! {
            _ = &mut copy_output => drop(timeout(LINGER_TIME, &mut copy_input).await),
            () = &mut copy_input => drop(timeout(STALL_TIMEOUT, &mut copy_output).await),
        }
    };
    connection.run_until_stalled(STALL_TIMEOUT, exchange).await;
}

/// At the first frame boundary after `shutdown`, sends a close frame. The owner replies to it after the earlier messages.
async fn copy_client_frames(
    client: impl AsyncRead + Unpin,
    mut owner: impl AsyncWrite + Unpin,
    shutdown: &CancellationToken,
) -> io::Result<()> {
    let (mut client, mut has_sent_close) = (BufReader::new(client), false);
    loop {
        let (header, mut remaining_bytes) = tokio::select! {
            biased;
            () = shutdown.cancelled(), if !has_sent_close => break,
            result = read_frame_header(&mut client) => result?,
        };
        has_sent_close |= header.opcode == OpCode::Control(Control::Close);
        let mut unsent_header = Bytes::from(encode_frame_header(&header, remaining_bytes));
        loop {
            let byte_count = remaining_bytes.min(client.buffer().len() as u64) as usize;
            owner.write_all_buf(&mut Buf::chain(&mut unsent_header, &client.buffer()[..byte_count])).await?;
            owner.flush().await?;
            client.consume(byte_count);
            remaining_bytes -= byte_count as u64;
            if remaining_bytes == 0 {
                break;
            }
            if client.fill_buf().await?.is_empty() {
                return Ok(());
            }
        }
    }
    let mut frame =
        Frame::close(Some(CloseFrame { code: RECONNECT_CLOSE_CODE.into(), reason: SHUTDOWN_REASON.into() }));
    frame.header_mut().mask = Some([0; 4]);
    let mut frame_bytes = Vec::new();
    frame.format(&mut frame_bytes).map_err(io::Error::other)?;
    owner.write_all(&frame_bytes).await
}

/// Follows the frame boundaries, so that it can end the stream with a close frame of its own.
async fn copy_owner_frames(
    owner: impl AsyncRead + Unpin,
    client: impl AsyncWrite + Unpin,
    drain_end: impl Future<Output = ()>,
    replacement: impl Future<Output = ()>,
) -> io::Result<()> {
    let (mut owner, mut client, mut replacement) =
        (BufReader::new(owner), BufWriter::new(client), pin!(replacement));
    let (mut drain_end, mut has_sent_close) = (pin!(drain_end), false);
    let reason = loop {
        if owner.buffer().is_empty() {
            client.flush().await?;
        }
        let (header, mut remaining_bytes) = tokio::select! {
            biased;
            () = &mut drain_end => break SHUTDOWN_REASON,
            result = timeout(OWNER_SILENCE_TIMEOUT, read_frame_header(&mut owner)) => match result {
                Ok(Ok(header)) => header,
                Ok(Err(_)) | Err(_) => break "the connection to the entity's owner was lost",
            },
            () = &mut replacement => break "the entity has moved",
        };
        has_sent_close |= header.opcode == OpCode::Control(Control::Close);
        client.write_all(&encode_frame_header(&header, remaining_bytes)).await?;
        while remaining_bytes > 0 {
            let mut payload = (&mut owner).take(remaining_bytes);
            let chunk = tokio::select! {
                biased;
                result = timeout(OWNER_SILENCE_TIMEOUT, payload.fill_buf()) => result?.unwrap_or_default(),
                () = &mut replacement => &[],
            };
            if chunk.is_empty() {
                // No close frame can follow a part of a frame.
                return client.shutdown().await;
            }
            let byte_count = chunk.len();
            client.write_all(chunk).await?;
            owner.consume(byte_count);
            remaining_bytes -= byte_count as u64;
        }
    };
    let mut writer = FrameWriter::new(client);
    if !has_sent_close {
        writer.queue_close(&Closure::new(RECONNECT_CLOSE_CODE, reason));
    }
    writer.flush_frames().await?;
    writer.stream.shutdown().await
}

#[cfg(test)]
mod tests {
    use pindb_flow_control::MemoryBudget;
    use tokio::io::DuplexStream;
    use tokio::task::JoinHandle;

    use super::*;

    /// Returns the ends of the client and of the owner, and the forwarding task.
    fn start_forwarding(shutdown: CancellationToken) -> (DuplexStream, DuplexStream, JoinHandle<()>) {
        let ((client, client_end), (owner, owner_end)) =
            (tokio::io::duplex(1024), tokio::io::duplex(1 << 20));
        let stream = MeteredStream::for_web_socket(client_end, MemoryBudget::new(1 << 20));
        let forward = async move {
            forward_frames(stream, owner_end, &shutdown, Duration::from_secs(1), std::future::pending()).await
        };
        (client, owner, tokio::spawn(forward))
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_client_is_disconnected() {
        let (_client, mut owner, task) = start_forwarding(CancellationToken::new());
        owner.write_all(&b"\x81\x01x".repeat(100_000)).await.unwrap();
        timeout(STALL_TIMEOUT * 5 / 4, task).await.unwrap().unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn close_frame_follows_the_current_frame_at_shutdown_and_after_silence() {
        for is_shutdown in [true, false] {
            let (shutdown, mut received) = (CancellationToken::new(), Vec::new());
            let (mut client, mut owner, _task) = start_forwarding(shutdown.clone());
            owner.write_all(b"\x81\x02a").await.unwrap();
            tokio::time::sleep(Duration::from_secs(1)).await;
            if is_shutdown {
                shutdown.cancel();
            }
            owner.write_all(b"b").await.unwrap();
            let max_duration = if is_shutdown { LINGER_TIME } else { 2 * OWNER_SILENCE_TIMEOUT };
            timeout(max_duration, client.read_to_end(&mut received)).await.unwrap().unwrap();
            assert_eq!(&received[..5], b"\x81\x02ab\x88");
            assert_eq!(received[6..8], RECONNECT_CLOSE_CODE.to_be_bytes());
        }
    }
}
