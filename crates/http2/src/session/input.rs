//! Applies the peer's frames to a session.

use std::collections::hash_map::Entry;

use bytes::Bytes;

use super::{Session, Stream};
use crate::Head;
use crate::frame::{
    ConnectionError, Frame, INVALID_LENGTH, MAX_PAYLOAD_BYTES, MAX_STREAM_ID, MAX_WINDOW_BYTES, PREFACE,
    Reason, flag, kind, setting, write_frame,
};

/// A header block of up to this multiple of `max_header_bytes` fails only its own stream.
const MAX_BLOCK_FACTOR: usize = 2;
const WINDOW_OVERFLOW: ConnectionError =
    ConnectionError(Reason::FLOW_CONTROL_ERROR, "a window exceeds 2^31 - 1");

pub enum Event<S> {
    /// A frame that needs no action of the caller.
    None,
    /// The head of a request on a new stream, or of a final response.
    Head {
        stream_id: u32,
        head: Head,
        content_length: Option<u64>,
        is_end: bool,
    },
    /// Trailers are reported as an empty end of the body.
    Data {
        stream_id: u32,
        bytes: Bytes,
        is_end: bool,
    },
    /// The stream was removed, because the peer has reset it or has sent a malformed message.
    Reset {
        state: S,
        reason: Reason,
    },
    Settings,
    Pong {
        payload: u64,
    },
    /// The peer has not processed, and will not process, the streams after `last_stream_id`.
    GoAway {
        last_stream_id: u32,
        reason: Reason,
    },
}

type EventResult<S> = Result<Event<S>, ConnectionError>;

fn create_protocol_error(message: &'static str) -> ConnectionError {
    ConnectionError(Reason::PROTOCOL_ERROR, message)
}

impl<S: Default> Session<S> {
    /// Removes and handles the first frame of `input`. Returns `None` if that is incomplete.
    pub fn handle_input(&mut self, input: &mut &[u8]) -> Result<Option<Event<S>>, ConnectionError> {
        if self.expects_preface {
            match input.split_off(..PREFACE.len()) {
                Some(PREFACE) => self.expects_preface = false,
                Some(_) => return Err(create_protocol_error("the connection preface is invalid")),
                None => return Ok(None),
            }
        }
        let Some(frame) = Frame::parse(input)? else { return Ok(None) };
        self.handle_frame(&frame).map(Some)
    }

    #[inline]
    fn handle_frame(&mut self, frame: &Frame<'_>) -> EventResult<S> {
        if self.partial_block.is_some() || frame.kind == kind::CONTINUATION {
            return self.handle_continuation(frame);
        }
        let is_client_stream = frame.stream_id % 2 == 1;
        let was_opened = is_client_stream && frame.stream_id <= self.highest_stream_id;
        match (frame.kind, frame.stream_id) {
            (kind::SETTINGS, 0) => self.handle_settings(frame),
            _ if !self.has_received_settings => Err(create_protocol_error("the first frame is not SETTINGS")),
            (kind::HEADERS, stream_id) if was_opened || (is_client_stream && self.config.is_server) => {
                let priority_bytes = if frame.has_flag(flag::PRIORITY) { 5 } else { 0 };
                let block = frame.get_unpadded_payload()?.get(priority_bytes..).ok_or(INVALID_LENGTH)?;
                if frame.has_flag(flag::END_HEADERS) {
                    return self.handle_header_block(stream_id, frame.has_flag(flag::END_STREAM), block);
                }
                self.partial_block = Some((stream_id, frame.has_flag(flag::END_STREAM), block.to_vec()));
                Ok(Event::None)
            }
            (kind::DATA, _) if was_opened => self.handle_data(frame),
            (kind::WINDOW_UPDATE, stream_id) if was_opened || stream_id == 0 => self.handle_window_update(
                stream_id,
                u32::from_be_bytes(frame.get_fixed_payload()?) & MAX_WINDOW_BYTES,
            ),
            (kind::RST_STREAM, stream_id) if was_opened => {
                let reason = Reason(u32::from_be_bytes(frame.get_fixed_payload()?));
                Ok(self
                    .remove_stream(stream_id)
                    .map_or(Event::None, |stream| Event::Reset { state: stream.state, reason }))
            }
            (kind::PING, 0) if frame.has_flag(flag::ACK) => {
                Ok(Event::Pong { payload: u64::from_be_bytes(frame.get_fixed_payload()?) })
            }
            (kind::PING, 0) => {
                write_frame(&mut self.output, kind::PING, flag::ACK, 0, &frame.get_fixed_payload::<8>()?);
                Ok(Event::None)
            }
            (kind::GOAWAY, 0) => {
                let [stream_id, code, ..] = *frame.payload.as_chunks().0 else { return Err(INVALID_LENGTH) };
                let last_stream_id = u32::from_be_bytes(stream_id) & MAX_STREAM_ID;
                Ok(Event::GoAway { last_stream_id, reason: Reason(u32::from_be_bytes(code)) })
            }
            (kind::PUSH_PROMISE, _) => Err(create_protocol_error("push is disabled")),
            (kind::DATA | kind::HEADERS | kind::RST_STREAM..=kind::WINDOW_UPDATE, _) => {
                Err(create_protocol_error("a frame has an invalid stream id"))
            }
            _ => Ok(Event::None),
        }
    }

    fn fail_stream(&mut self, stream_id: u32, reason: Reason) -> EventResult<S> {
        Ok(self.close_stream(stream_id, reason).map_or(Event::None, |state| Event::Reset { state, reason }))
    }

    fn handle_continuation(&mut self, frame: &Frame<'_>) -> EventResult<S> {
        let (stream_id, is_end, mut block) = (self.partial_block.take())
            .filter(|(stream_id, ..)| frame.kind == kind::CONTINUATION && frame.stream_id == *stream_id)
            .ok_or(create_protocol_error("the frames of a header block are not contiguous"))?;
        if block.len() + frame.payload.len() > MAX_BLOCK_FACTOR * self.config.max_header_bytes {
            return Err(ConnectionError(Reason::ENHANCE_YOUR_CALM, "a header block is too large"));
        }
        block.extend_from_slice(frame.payload);
        if frame.has_flag(flag::END_HEADERS) {
            return self.handle_header_block(stream_id, is_end, &block);
        }
        self.partial_block = Some((stream_id, is_end, block));
        Ok(Event::None)
    }

    fn handle_header_block(&mut self, stream_id: u32, is_end: bool, block: &[u8]) -> EventResult<S> {
        // The block of an ignored stream also changes the dynamic table.
        let mut head = (self.decoder.decode_block(block, &self.config))
            .ok_or(ConnectionError(Reason::COMPRESSION_ERROR, "a header block is not valid HPACK"))?;
        let is_new = stream_id > self.highest_stream_id && stream_id <= self.max_accepted_stream_id;
        self.highest_stream_id = self.highest_stream_id.max(stream_id);
        if is_new && self.streams.len() >= self.config.max_streams as usize {
            self.send_reset(stream_id, Reason::REFUSED_STREAM);
            return Ok(Event::None);
        }
        let stream = match self.streams.entry(stream_id) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) if is_new => entry.insert(Stream::default()),
            Entry::Vacant(_) => return Ok(Event::None),
        };
        if stream.has_received_end {
            return self.fail_stream(stream_id, Reason::STREAM_CLOSED);
        }
        let (content_length, is_trailer) = (head.parse_content_length(), stream.has_received_head);
        if !is_trailer {
            stream.expected_bytes = content_length;
        }
        let is_truncated = is_end && stream.expected_bytes.is_some_and(|byte_count| byte_count > 0);
        if head.is_malformed || is_truncated || (is_trailer && !is_end) {
            return self.fail_stream(stream_id, Reason::PROTOCOL_ERROR);
        }
        if !self.config.is_server && !is_end && head.status.is_some_and(|status| status.is_informational()) {
            return Ok(Event::None);
        }
        (stream.has_received_head, stream.has_received_end) = (true, is_end);
        Ok(match is_trailer {
            true => Event::Data { stream_id, bytes: Bytes::new(), is_end },
            false => Event::Head { stream_id, head, content_length, is_end },
        })
    }

    fn handle_data(&mut self, frame: &Frame<'_>) -> EventResult<S> {
        let (stream_id, length) = (frame.stream_id, frame.payload.len());
        let (bytes, is_end) = (frame.get_unpadded_payload()?, frame.has_flag(flag::END_STREAM));
        self.receive_window.used_bytes += length as u32;
        if self.receive_window.used_bytes > self.config.connection_window_bytes {
            return Err(ConnectionError(Reason::FLOW_CONTROL_ERROR, "data exceeds the connection's window"));
        }
        let reason = match self.streams.get_mut(&stream_id).filter(|stream| !stream.has_received_end) {
            None => Reason::STREAM_CLOSED,
            Some(stream) => {
                stream.receive_window.used_bytes += length as u32;
                let byte_count = bytes.len() as u64;
                let has_wrong_length = (stream.expected_bytes)
                    .is_some_and(|expected| byte_count > expected || (is_end && byte_count < expected));
                if stream.receive_window.used_bytes > self.config.stream_window_bytes {
                    Reason::FLOW_CONTROL_ERROR
                } else if has_wrong_length || !stream.has_received_head {
                    Reason::PROTOCOL_ERROR
                } else {
                    stream.expected_bytes = stream.expected_bytes.map(|expected| expected - byte_count);
                    stream.has_received_end = is_end;
                    if length > bytes.len() {
                        self.release_data(stream_id, length - bytes.len());
                    }
                    return Ok(Event::Data { stream_id, bytes: Bytes::copy_from_slice(bytes), is_end });
                }
            }
        };
        let event = self.fail_stream(stream_id, reason);
        self.release_data(stream_id, length);
        event
    }

    fn handle_window_update(&mut self, stream_id: u32, increment: u32) -> EventResult<S> {
        if increment == 0 {
            return Err(create_protocol_error("a window's increment is 0"));
        }
        let window = match self.streams.get_mut(&stream_id) {
            Some(stream) => {
                stream.send_window_offset += i64::from(increment);
                self.send_queue.extend(stream.try_unblock().then_some(stream_id));
                self.initial_send_window + stream.send_window_offset
            }
            None if stream_id == 0 => {
                self.send_window += i64::from(increment);
                self.send_window
            }
            None => 0,
        };
        if window > MAX_WINDOW_BYTES.into() { Err(WINDOW_OVERFLOW) } else { Ok(Event::None) }
    }

    fn handle_settings(&mut self, frame: &Frame<'_>) -> EventResult<S> {
        if frame.has_flag(flag::ACK) {
            return frame.get_fixed_payload::<0>().map(|_| Event::None);
        }
        let (settings, []) = frame.payload.as_chunks::<6>() else { return Err(INVALID_LENGTH) };
        let previous_window = self.initial_send_window;
        for &[high, low, ref value @ ..] in settings {
            match (u16::from_be_bytes([high, low]), u32::from_be_bytes(*value)) {
                (setting::HEADER_TABLE_SIZE, value) => self.encoder.set_max_table_bytes(value as usize),
                (setting::ENABLE_PUSH, 2..) => {
                    return Err(create_protocol_error("ENABLE_PUSH is not 0 or 1"));
                }
                (setting::MAX_CONCURRENT_STREAMS, value) => self.peer_max_streams = Some(value),
                (setting::INITIAL_WINDOW_SIZE, value @ ..=MAX_WINDOW_BYTES) => {
                    self.initial_send_window = value.into()
                }
                (setting::INITIAL_WINDOW_SIZE, _) => return Err(WINDOW_OVERFLOW),
                (setting::MAX_FRAME_SIZE, value) if !(MAX_PAYLOAD_BYTES as u32..1 << 24).contains(&value) => {
                    return Err(create_protocol_error("MAX_FRAME_SIZE is out of range"));
                }
                _ => {}
            }
        }
        if self.initial_send_window > previous_window && self.queued_bytes > 0 {
            let unblock =
                |(stream_id, stream): (&u32, &mut Stream<S>)| stream.try_unblock().then_some(*stream_id);
            self.send_queue.extend(self.streams.iter_mut().filter_map(unblock));
        }
        self.has_received_settings = true;
        write_frame(&mut self.output, kind::SETTINGS, flag::ACK, 0, &[]);
        Ok(Event::Settings)
    }
}

impl<S> Stream<S> {
    /// Returns whether the stream must rejoin the send queue.
    fn try_unblock(&mut self) -> bool {
        self.queued_data.as_mut().is_some_and(|data| std::mem::take(&mut data.is_blocked))
    }
}
