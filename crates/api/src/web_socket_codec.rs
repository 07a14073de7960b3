//! Reads and writes a server's WebSocket messages (RFC 6455) within the memory budget.
//!
//! Only the frame headers come from tungstenite. Its connection type allocates without a reservation, queues any number of
//! pongs, and keeps both buffers at the size of the largest message.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::{self, Cursor};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use axum::extract::ws::close_code;
use bytes::buf::Chain;
use bytes::{Buf, Bytes};
use pindb_flow_control::{MemoryBudget, MemoryCharge};
use pindb_runtime::{CallError, WebSocketConnection, WebSocketMessage};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::sync::mpsc;
use tungstenite::protocol::frame::coding::{CloseCode, Control, Data, OpCode};
use tungstenite::protocol::frame::{CloseFrame, Frame, FrameHeader};

pub(crate) use self::event_queue::EventQueue;
use self::event_queue::can_read_ahead;
use crate::http_server::Connection;

mod event_queue;

/// Pings keep proxies from closing an idle socket, and let TCP detect a client that has vanished.
pub(crate) const PING_INTERVAL: Duration = Duration::from_secs(45);
/// A client is disconnected after this long without progress in reading its output or in sending a large message.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_secs(30);
pub(crate) const DRAIN_TIMEOUT: Duration = WebSocketConnection::DRAIN_TIMEOUT;
pub(crate) const SHUTDOWN_REASON: &str = WebSocketConnection::SHUTDOWN_REASON;
const MAX_MESSAGE_BYTES: usize = 32 << 20;
/// A message of up to this size is part of its connection's memory, and is read even if the request share is full.
const MAX_UNCHARGED_BYTES: usize = 16 << 10;
const READ_BUFFER_BYTES: usize = 2048;
const MAX_FRAME_HEADER_BYTES: usize = 14;
const MAX_CONTROL_BYTES: usize = 125;
/// The code takes 2 bytes of a close frame's payload.
const MAX_CLOSE_REASON_BYTES: usize = MAX_CONTROL_BYTES - 2;

/// The close code and reason with which a socket ends.
#[derive(Debug)]
pub(crate) struct Closure {
    pub code: u16,
    pub reason: String,
}

impl Closure {
    pub fn new(code: u16, reason: impl ToString) -> Self {
        Self { code, reason: reason.to_string() }
    }

    pub fn is_shutdown(&self) -> bool {
        self.code == pindb_runtime::RECONNECT_CLOSE_CODE && self.reason == SHUTDOWN_REASON
    }
}

impl From<io::Error> for Closure {
    fn from(error: io::Error) -> Self {
        Self::new(close_code::ABNORMAL, error)
    }
}

pub(crate) enum ClientEvent {
    /// The charge is empty for a small message.
    Message(WebSocketMessage, MemoryCharge),
    Close(Closure),
    /// The connection has ended, or a frame was refused. No event follows.
    Failure(Closure),
}

/// Returns the next frame's header and the length of its payload. `stream` should be buffered.
pub(crate) async fn read_frame_header(
    stream: &mut (impl AsyncRead + Unpin),
) -> io::Result<(FrameHeader, u64)> {
    let (mut bytes, mut length) = ([0; MAX_FRAME_HEADER_BYTES], 0);
    loop {
        bytes[length] = stream.read_u8().await?;
        length += 1;
        if let Some(header) =
            FrameHeader::parse(&mut Cursor::new(&bytes[..length])).map_err(io::Error::other)?
        {
            return Ok(header);
        }
    }
}

pub(crate) fn encode_frame_header(header: &FrameHeader, payload_bytes: u64) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(MAX_FRAME_HEADER_BYTES);
    header.format(payload_bytes, &mut bytes).expect("a write to a vector succeeds");
    bytes
}

fn remove_mask(payload: &mut [u8], mask: [u8; 4]) {
    let (words, remainder) = payload.as_chunks_mut::<4>();
    for word in words {
        *word = (u32::from_ne_bytes(*word) ^ u32::from_ne_bytes(mask)).to_ne_bytes();
    }
    remainder.iter_mut().zip(mask).for_each(|(byte, mask_byte)| *byte ^= mask_byte);
}

fn decode_text(bytes: Vec<u8>) -> Result<String, Closure> {
    String::from_utf8(bytes).map_err(|error| Closure::new(close_code::INVALID, error))
}

fn create_protocol_error(description: &str) -> Closure {
    Closure::new(close_code::ABNORMAL, format!("WebSocket protocol error: {description}"))
}

fn decode_close_payload(payload: &[u8]) -> Result<Closure, Closure> {
    match payload {
        [] => Ok(Closure::new(close_code::STATUS, "")),
        [_] => Err(create_protocol_error("the close code is incomplete")),
        [high, low, reason @ ..] => {
            let (code, reason) = (u16::from_be_bytes([*high, *low]), decode_text(reason.into())?);
            Ok(match CloseCode::from(code).is_allowed() {
                true => Closure { code, reason },
                false => Closure::new(close_code::PROTOCOL, "Protocol violation"),
            })
        }
    }
}

pub(crate) struct MessageReader<R> {
    stream: BufReader<R>,
    connection: Arc<Connection>,
    memory: Arc<MemoryBudget>,
    /// Whether the client has no token, so that its messages must leave space for large calls.
    is_public: bool,
    /// Takes the payloads of pings. Nothing is read while it is full.
    pings: mpsc::Sender<Bytes>,
    /// While it is set, a message above `MAX_UNCHARGED_BYTES` is read only within the limits of `can_read_ahead`. Whoever
    /// clears it must poll the reader again, since no waker is registered.
    is_reading_ahead: Arc<AtomicBool>,
}

impl<R: AsyncRead + Unpin> MessageReader<R> {
    pub fn new(
        stream: R,
        connection: Arc<Connection>,
        memory: Arc<MemoryBudget>,
        is_public: bool,
        pings: mpsc::Sender<Bytes>,
    ) -> Self {
        let stream = BufReader::with_capacity(READ_BUFFER_BYTES, stream);
        Self { stream, connection, memory, is_public, pings, is_reading_ahead: Arc::default() }
    }

    /// Unlike a future that reads an event, the stream is cancel safe. After a failure it discards the client's input until
    /// the connection ends, because closing a connection with unread data resets it before the close frame is read.
    fn into_events(self) -> impl futures::Stream<Item = ClientEvent> {
        futures::stream::unfold(Some((self, false)), async |state| {
            let (mut reader, has_failed) = state?;
            if has_failed {
                _ = tokio::io::copy_buf(&mut reader.stream, &mut tokio::io::sink()).await;
                return None;
            }
            let event = reader.read_event().await.unwrap_or_else(ClientEvent::Failure);
            let next_state = match event {
                ClientEvent::Close(_) => None,
                _ => Some((reader, matches!(event, ClientEvent::Failure(_)))),
            };
            Some((event, next_state))
        })
    }

    async fn read_event(&mut self) -> Result<ClientEvent, Closure> {
        let (mut payload, mut charge, mut message_type) = (Vec::new(), self.memory.charge_bytes(0), None);
        let connection = self.connection.clone();
        // The timer starts with the first poll, which follows the first charge.
        let mut stall = pin!(async {
            connection.wait_until_input_stalls(STALL_TIMEOUT).await;
            Closure::new(close_code::AGAIN, "the client sends its message too slowly")
        });
        loop {
            let (header, length) = tokio::select! {
                biased;
                header = self.read_data_header() => match header? {
                    Ok(header) => header,
                    Err(closure) => return Ok(ClientEvent::Close(closure)),
                },
                closure = &mut stall, if charge.get_byte_count() > 0 => return Err(closure),
            };
            match (header.opcode, message_type) {
                (OpCode::Data(data_type @ (Data::Text | Data::Binary)), None) => {
                    message_type = Some(data_type)
                }
                (OpCode::Data(Data::Continue), Some(_)) => {}
                _ => return Err(create_protocol_error("the fragments of a message are out of order")),
            }
            if length > (MAX_MESSAGE_BYTES - payload.len()) as u64 {
                return Err(Closure::new(
                    close_code::SIZE,
                    format!("the message exceeds {MAX_MESSAGE_BYTES} bytes"),
                ));
            }
            let (start, end) = (payload.len(), payload.len() + length as usize);
            if start <= MAX_UNCHARGED_BYTES
                && end > MAX_UNCHARGED_BYTES
                && self.is_reading_ahead.load(Relaxed)
            {
                if header.is_final && can_read_ahead(&self.memory, end) {
                    // The whole message is reserved, so that other sockets' checks count it.
                    charge.add_bytes(end);
                } else {
                    let is_reading_ahead = &self.is_reading_ahead;
                    poll_fn(|_| if is_reading_ahead.load(Relaxed) { Poll::Pending } else { Poll::Ready(()) })
                        .await;
                }
            }
            while payload.len() < end {
                if payload.len() == payload.capacity() {
                    self.grow_payload(&mut payload, &mut charge, end, header.is_final)?;
                }
                let mut frame = (&mut self.stream).take((end - payload.len()) as u64);
                tokio::select! {
                    biased;
                    byte_count = frame.read_buf(&mut payload) => if byte_count? == 0 {
                        return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
                    },
                    closure = &mut stall, if charge.get_byte_count() > 0 => return Err(closure),
                }
            }
            remove_mask(&mut payload[start..], header.mask.unwrap_or_default());
            if header.is_final {
                if charge.get_byte_count() == 0 {
                    // An `EventQueue` charges a small message by its length.
                    payload.shrink_to_fit();
                }
                let message = match message_type {
                    Some(Data::Text) => WebSocketMessage::Text(decode_text(payload)?),
                    _ => WebSocketMessage::Binary(payload.into()),
                };
                return Ok(ClientEvent::Message(message, charge));
            }
        }
    }

    /// The capacity follows the bytes that have arrived, so a header alone allocates little. A message that does not fit
    /// is refused, since partly read messages that waited for each other's memory would deadlock.
    fn grow_payload(
        &self,
        payload: &mut Vec<u8>,
        charge: &mut MemoryCharge,
        frame_end: usize,
        is_final: bool,
    ) -> Result<(), Closure> {
        let max_capacity = if is_final { frame_end } else { MAX_MESSAGE_BYTES };
        let capacity = (payload.len() + payload.len() / 2).max(MAX_UNCHARGED_BYTES).min(max_capacity);
        if capacity > MAX_UNCHARGED_BYTES.max(charge.get_byte_count()) {
            let byte_count = capacity - charge.get_byte_count();
            let is_granted = match self.is_public {
                true => charge.try_add_public_bytes(byte_count),
                false => charge.try_add_bytes(byte_count, MAX_UNCHARGED_BYTES),
            };
            if !is_granted {
                return Err(Closure::new(close_code::AGAIN, CallError::out_of_memory()));
            }
        }
        payload.reserve_exact(capacity - payload.len());
        Ok(())
    }

    /// Handles control frames, and returns the header of the next data frame or the content of a close frame.
    async fn read_data_header(&mut self) -> Result<Result<(FrameHeader, u64), Closure>, Closure> {
        loop {
            let (header, length) = read_frame_header(&mut self.stream).await?;
            let Some(mask) = header.mask.filter(|_| !(header.rsv1 || header.rsv2 || header.rsv3)) else {
                return Err(create_protocol_error("a frame has no mask, or has reserved bits set"));
            };
            let OpCode::Control(control) = header.opcode else { return Ok(Ok((header, length))) };
            if !header.is_final || length > MAX_CONTROL_BYTES as u64 {
                return Err(create_protocol_error("a control frame is fragmented or too long"));
            }
            let mut payload = vec![0; length as usize];
            self.stream.read_exact(&mut payload).await?;
            remove_mask(&mut payload, mask);
            match control {
                Control::Close => return decode_close_payload(&payload).map(Err),
                Control::Ping => _ = self.pings.send(payload.into()).await,
                _ => {}
            }
        }
    }
}

/// Writes payloads without copying them, and holds no buffer between frames.
pub(crate) struct FrameWriter<W> {
    pub stream: W,
    frames: VecDeque<Chain<Bytes, Bytes>>,
}

impl<W: AsyncWrite + Unpin> FrameWriter<W> {
    pub fn new(stream: W) -> Self {
        Self { stream, frames: VecDeque::new() }
    }

    pub fn queue_frame(&mut self, frame: Frame) {
        let header = encode_frame_header(frame.header(), frame.payload().len() as u64);
        self.frames.push_back(Bytes::from(header).chain(frame.into_payload()));
    }

    pub fn queue_close(&mut self, Closure { code, reason }: &Closure) {
        // These two codes describe a closure, but must not be sent.
        let content = (![close_code::STATUS, close_code::ABNORMAL].contains(code)).then(|| CloseFrame {
            code: (*code).into(),
            reason: reason[..reason.floor_char_boundary(MAX_CLOSE_REASON_BYTES)].into(),
        });
        self.queue_frame(Frame::close(content));
    }

    /// It is cancel safe.
    pub async fn flush_frames(&mut self) -> io::Result<()> {
        while let Some(frame) = self.frames.front_mut() {
            self.stream.write_all_buf(frame).await?;
            self.frames.pop_front();
        }
        self.stream.flush().await
    }
}

pub(crate) fn create_message_frame(message: WebSocketMessage) -> Frame {
    match message {
        WebSocketMessage::Text(text) => Frame::message(text, OpCode::Data(Data::Text), true),
        WebSocketMessage::Binary(bytes) => Frame::message(bytes, OpCode::Data(Data::Binary), true),
    }
}

#[cfg(test)]
mod tests;
