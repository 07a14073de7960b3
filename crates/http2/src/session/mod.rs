//! One side of a connection: its streams, its flow control and its output.

mod input;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;

use bytes::Bytes;
use rustc_hash::FxHashMap;

pub use self::input::Event;
use crate::frame::{
    DEFAULT_WINDOW_BYTES, FRAME_HEADER_BYTES, MAX_PAYLOAD_BYTES, MAX_STREAM_ID, PREFACE, Reason,
    encode_frame_header, flag, kind, setting, write_frame,
};
use crate::header_decoder::HeaderDecoder;
use crate::header_encoder::{HeaderBlock, HeaderEncoder};

/// Bodies are copied into the output only while it is shorter than this.
const MAX_OUTPUT_BYTES: usize = 64 << 10;
const INITIAL_OUTPUT_BYTES: usize = 1 << 10;

#[derive(Clone, Copy)]
pub struct SessionConfig {
    pub is_server: bool,
    /// The streams that the peer may have open.
    pub max_streams: u32,
    pub max_header_bytes: usize,
    /// If present, other headers are skipped without being parsed.
    pub kept_headers: Option<&'static [&'static str]>,
    /// The receive windows, each of at least 64 KiB.
    pub stream_window_bytes: u32,
    pub connection_window_bytes: u32,
}

#[derive(Default)]
struct ReceiveWindow {
    /// Received, and not yet returned to the peer by a `WINDOW_UPDATE`.
    used_bytes: u32,
    /// The part of `used_bytes` that has been consumed.
    released_bytes: u32,
}

impl ReceiveWindow {
    fn release_bytes(&mut self, byte_count: usize, window_bytes: u32, stream_id: u32, output: &mut Vec<u8>) {
        self.released_bytes += byte_count as u32;
        if self.released_bytes >= window_bytes / 8 {
            write_frame(output, kind::WINDOW_UPDATE, 0, stream_id, &self.released_bytes.to_be_bytes());
            self.used_bytes -= std::mem::take(&mut self.released_bytes);
        }
    }
}

/// Data that waits for a send window or for space in the output.
struct QueuedData {
    bytes: Bytes,
    sent_bytes: usize,
    is_end: bool,
    /// Whether the stream's window is exhausted. Otherwise the stream is in `Session::send_queue`.
    is_blocked: bool,
}

#[derive(Default)]
struct Stream<S> {
    state: S,
    has_received_head: bool,
    has_received_end: bool,
    has_sent_end: bool,
    /// The rest of the peer's `Content-Length`.
    expected_bytes: Option<u64>,
    receive_window: ReceiveWindow,
    /// The send window, less `Session::initial_send_window`.
    send_window_offset: i64,
    queued_data: Option<Box<QueuedData>>,
}

/// Each stream has a state `S` of the caller. A stream exists until it is reset, or until the caller closes it.
pub struct Session<S> {
    config: SessionConfig,
    decoder: HeaderDecoder,
    encoder: HeaderEncoder,
    streams: FxHashMap<u32, Stream<S>>,
    highest_stream_id: u32,
    /// Later streams of the peer are ignored, as a `GOAWAY` has told it.
    max_accepted_stream_id: u32,
    peer_max_streams: Option<u32>,
    expects_preface: bool,
    has_received_settings: bool,
    /// The stream id, the `END_STREAM` flag and the start of a header block that continues in the next frame.
    partial_block: Option<(u32, bool, Vec<u8>)>,
    receive_window: ReceiveWindow,
    send_window: i64,
    initial_send_window: i64,
    /// The streams with queued data that is not blocked. Each sends one frame in its turn.
    send_queue: VecDeque<u32>,
    queued_bytes: usize,
    output: Vec<u8>,
}

impl<S: Default> Session<S> {
    pub fn new(config: SessionConfig) -> Self {
        let (mut output, role_setting) = match config.is_server {
            true => (Vec::new(), (setting::MAX_CONCURRENT_STREAMS, config.max_streams)),
            false => (PREFACE.to_vec(), (setting::ENABLE_PUSH, 0)),
        };
        let settings = [
            role_setting,
            (setting::INITIAL_WINDOW_SIZE, config.stream_window_bytes),
            (setting::MAX_HEADER_LIST_SIZE, config.max_header_bytes as u32),
        ];
        let payload =
            settings.map(|(id, value)| [&id.to_be_bytes()[..], &value.to_be_bytes()].concat()).concat();
        write_frame(&mut output, kind::SETTINGS, 0, 0, &payload);
        let increment = config.connection_window_bytes - DEFAULT_WINDOW_BYTES;
        write_frame(&mut output, kind::WINDOW_UPDATE, 0, 0, &increment.to_be_bytes());
        Self {
            config,
            decoder: HeaderDecoder::new(),
            encoder: HeaderEncoder::new(),
            streams: FxHashMap::default(),
            highest_stream_id: 0,
            max_accepted_stream_id: MAX_STREAM_ID,
            peer_max_streams: None,
            expects_preface: config.is_server,
            has_received_settings: false,
            partial_block: None,
            receive_window: ReceiveWindow::default(),
            send_window: DEFAULT_WINDOW_BYTES.into(),
            initial_send_window: DEFAULT_WINDOW_BYTES.into(),
            send_queue: VecDeque::new(),
            queued_bytes: 0,
            output,
        }
    }

    pub fn count_streams(&self) -> usize {
        self.streams.len()
    }

    pub fn list_stream_ids(&self) -> Vec<u32> {
        self.streams.keys().copied().collect()
    }

    pub fn get_peer_max_streams(&self) -> Option<usize> {
        self.peer_max_streams.map(|count| count as usize)
    }

    pub fn get_state(&mut self, stream_id: u32) -> Option<&mut S> {
        self.streams.get_mut(&stream_id).map(|stream| &mut stream.state)
    }

    /// Returns the state of a stream whose last frame is in the output, or has left it.
    pub fn get_state_if_sent(&self, stream_id: u32) -> Option<&S> {
        self.streams.get(&stream_id).filter(|stream| stream.has_sent_end).map(|stream| &stream.state)
    }

    /// Counts the bytes of frames that wait for [`Self::take_output`].
    pub fn count_output_bytes(&self) -> usize {
        self.output.len()
    }

    /// Counts the bytes of bodies that are not completely in the output.
    pub fn count_queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    /// Counts the received bytes that have not been released, or that begin a header block.
    pub fn count_unconsumed_bytes(&self) -> usize {
        let block_bytes = self.partial_block.as_ref().map_or(0, |(.., block)| block.capacity());
        (self.receive_window.used_bytes - self.receive_window.released_bytes) as usize + block_bytes
    }

    /// Opens a client's stream, whose headers must be sent next. Returns `None` if the stream ids are exhausted.
    pub fn open_stream(&mut self, state: S) -> Option<u32> {
        self.highest_stream_id = Some((self.highest_stream_id + 1) | 1).filter(|id| *id <= MAX_STREAM_ID)?;
        self.streams.insert(self.highest_stream_id, Stream { state, ..Stream::default() });
        Some(self.highest_stream_id)
    }

    /// Removes a stream. Unless it has ended in both directions, the peer gets a reset with `reason`.
    pub fn close_stream(&mut self, stream_id: u32, reason: Reason) -> Option<S> {
        let stream = self.remove_stream(stream_id)?;
        if !(stream.has_sent_end && stream.has_received_end) {
            self.send_reset(stream_id, reason);
        }
        Some(stream.state)
    }

    fn send_reset(&mut self, stream_id: u32, reason: Reason) {
        write_frame(&mut self.output, kind::RST_STREAM, 0, stream_id, &reason.0.to_be_bytes());
    }

    fn remove_stream(&mut self, stream_id: u32) -> Option<Stream<S>> {
        let stream = self.streams.remove(&stream_id)?;
        if let Some(data) = &stream.queued_data {
            self.queued_bytes -= data.bytes.len();
            self.send_queue.retain(|id| *id != stream_id);
        }
        Some(stream)
    }

    /// Lets the peer send `byte_count` more bytes. All bytes of each [`Event::Data`] must be released once.
    pub fn release_data(&mut self, stream_id: u32, byte_count: usize) {
        let Self { config, output, .. } = self;
        self.receive_window.release_bytes(byte_count, config.connection_window_bytes, 0, output);
        if let Some(stream) = self.streams.get_mut(&stream_id).filter(|stream| !stream.has_received_end) {
            stream.receive_window.release_bytes(byte_count, config.stream_window_bytes, stream_id, output);
        }
    }

    /// Does nothing if the stream no longer exists.
    pub fn send_headers(
        &mut self,
        stream_id: u32,
        is_end: bool,
        add_fields: impl FnOnce(&mut HeaderBlock<'_>),
    ) {
        let Some(stream) = self.streams.get_mut(&stream_id) else { return };
        stream.has_sent_end = is_end;
        self.output.reserve(INITIAL_OUTPUT_BYTES);
        self.output.extend_from_slice(&[0; FRAME_HEADER_BYTES]);
        let start = self.output.len();
        add_fields(&mut self.encoder.start_block(&mut self.output));
        let length = (self.output.len() - start).min(MAX_PAYLOAD_BYTES);
        let rest = self.output.split_off(start + length);
        let mut fragments = rest.chunks(MAX_PAYLOAD_BYTES);
        let get_flags = |remaining_count| if remaining_count == 0 { flag::END_HEADERS } else { 0 };
        let flags = get_flags(fragments.len()) | if is_end { flag::END_STREAM } else { 0 };
        self.output[start - FRAME_HEADER_BYTES..start].copy_from_slice(&encode_frame_header(
            kind::HEADERS,
            flags,
            stream_id,
            length,
        ));
        while let Some(fragment) = fragments.next() {
            write_frame(
                &mut self.output,
                kind::CONTINUATION,
                get_flags(fragments.len()),
                stream_id,
                fragment,
            );
        }
    }

    /// Returns whether `bytes` are in the output. Otherwise they are queued, and the stream may send no more until
    /// [`Self::take_output`] reports it as drained. Only one frame skips the queue, so large bodies delay no small one.
    pub fn send_data(&mut self, stream_id: u32, bytes: &Bytes, is_end: bool) -> bool {
        let Some(stream) = self.streams.get_mut(&stream_id) else { return false };
        assert!(stream.queued_data.is_none(), "stream {stream_id} has not drained");
        let window = self.send_window.min(self.initial_send_window + stream.send_window_offset);
        let can_send_frame = bytes.len() as i64 <= window.min(MAX_PAYLOAD_BYTES as i64);
        if bytes.is_empty() || (can_send_frame && self.output.len() < MAX_OUTPUT_BYTES) {
            write_data(&mut self.output, &mut self.send_window, stream_id, stream, bytes, is_end);
            return true;
        }
        stream.queued_data =
            Some(Box::new(QueuedData { bytes: bytes.clone(), sent_bytes: 0, is_end, is_blocked: false }));
        self.queued_bytes += bytes.len();
        self.send_queue.push_back(stream_id);
        false
    }

    pub fn send_ping(&mut self, payload: u64) {
        write_frame(&mut self.output, kind::PING, 0, 0, &payload.to_be_bytes());
    }

    /// Asks the client to open no more streams. Those that are in transit are still accepted.
    pub fn announce_shutdown(&mut self) {
        self.write_goaway(Reason::NO_ERROR, "");
    }

    /// Tells the peer that no stream after those received so far is processed.
    pub fn send_goaway(&mut self, reason: Reason, message: &str) {
        let highest_peer_stream_id = if self.config.is_server { self.highest_stream_id } else { 0 };
        self.max_accepted_stream_id = self.max_accepted_stream_id.min(highest_peer_stream_id);
        self.write_goaway(reason, message);
    }

    fn write_goaway(&mut self, reason: Reason, message: &str) {
        let payload =
            [&self.max_accepted_stream_id.to_be_bytes(), &reason.0.to_be_bytes(), message.as_bytes()];
        write_frame(&mut self.output, kind::GOAWAY, 0, 0, &payload.concat());
    }

    pub fn has_output(&self) -> bool {
        !self.output.is_empty() || (self.send_window > 0 && !self.send_queue.is_empty())
    }

    /// Returns the next bytes to write. `report_drained` gets each stream whose queued data ends in them.
    pub fn take_output(&mut self, mut report_drained: impl FnMut(u32)) -> Vec<u8> {
        let max_length = self.output.len() + MAX_OUTPUT_BYTES;
        while self.send_window > 0
            && self.output.len() < max_length
            && let Some(stream_id) = self.send_queue.pop_front()
        {
            let stream = self.streams.get_mut(&stream_id).expect("a removed stream leaves the queue");
            let mut data = stream.queued_data.take().expect("a stream in the queue has data");
            let window = self.send_window.min(self.initial_send_window + stream.send_window_offset);
            let unsent = &data.bytes[data.sent_bytes..];
            let length = unsent.len().min(MAX_PAYLOAD_BYTES).min(window.max(0) as usize);
            let is_drained = length == unsent.len();
            if length > 0 {
                let is_end = data.is_end && is_drained;
                write_data(
                    &mut self.output,
                    &mut self.send_window,
                    stream_id,
                    stream,
                    &unsent[..length],
                    is_end,
                );
            }
            if is_drained {
                self.queued_bytes -= data.bytes.len();
                report_drained(stream_id);
            } else {
                (data.sent_bytes, data.is_blocked) = (data.sent_bytes + length, length == 0);
                self.send_queue.extend((length > 0).then_some(stream_id));
                stream.queued_data = Some(data);
            }
        }
        std::mem::take(&mut self.output)
    }
}

fn write_data<S>(
    output: &mut Vec<u8>,
    connection_window: &mut i64,
    stream_id: u32,
    stream: &mut Stream<S>,
    bytes: &[u8],
    is_end: bool,
) {
    write_frame(output, kind::DATA, if is_end { flag::END_STREAM } else { 0 }, stream_id, bytes);
    *connection_window -= bytes.len() as i64;
    stream.send_window_offset -= bytes.len() as i64;
    stream.has_sent_end = is_end;
}
