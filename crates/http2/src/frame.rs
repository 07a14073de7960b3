//! The wire format of frames.

pub(crate) const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
pub(crate) const FRAME_HEADER_BYTES: usize = 9;
/// The default of `SETTINGS_MAX_FRAME_SIZE`, which is used in both directions.
pub(crate) const MAX_PAYLOAD_BYTES: usize = 16 << 10;
pub(crate) const DEFAULT_WINDOW_BYTES: u32 = 65_535;
pub(crate) const MAX_WINDOW_BYTES: u32 = u32::MAX >> 1;
pub(crate) const MAX_STREAM_ID: u32 = u32::MAX >> 1;

pub(crate) mod kind {
    pub const DATA: u8 = 0;
    pub const HEADERS: u8 = 1;
    pub const RST_STREAM: u8 = 3;
    pub const SETTINGS: u8 = 4;
    pub const PUSH_PROMISE: u8 = 5;
    pub const PING: u8 = 6;
    pub const GOAWAY: u8 = 7;
    pub const WINDOW_UPDATE: u8 = 8;
    pub const CONTINUATION: u8 = 9;
}

pub(crate) mod flag {
    pub const END_STREAM: u8 = 0x1;
    pub const ACK: u8 = 0x1;
    pub const END_HEADERS: u8 = 0x4;
    pub const PADDED: u8 = 0x8;
    pub const PRIORITY: u8 = 0x20;
}

pub(crate) mod setting {
    pub const HEADER_TABLE_SIZE: u16 = 1;
    pub const ENABLE_PUSH: u16 = 2;
    pub const MAX_CONCURRENT_STREAMS: u16 = 3;
    pub const INITIAL_WINDOW_SIZE: u16 = 4;
    pub const MAX_FRAME_SIZE: u16 = 5;
    pub const MAX_HEADER_LIST_SIZE: u16 = 6;
}

/// The error code of a `RST_STREAM` or `GOAWAY` frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reason(pub u32);

impl Reason {
    pub const NO_ERROR: Self = Self(0);
    pub const PROTOCOL_ERROR: Self = Self(1);
    pub const INTERNAL_ERROR: Self = Self(2);
    pub const FLOW_CONTROL_ERROR: Self = Self(3);
    pub const STREAM_CLOSED: Self = Self(5);
    pub const FRAME_SIZE_ERROR: Self = Self(6);
    pub const REFUSED_STREAM: Self = Self(7);
    pub const CANCEL: Self = Self(8);
    pub const COMPRESSION_ERROR: Self = Self(9);
    pub const ENHANCE_YOUR_CALM: Self = Self(11);
}

/// A violation of the protocol, after which the connection must be closed.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("HTTP/2 error {}: {}", .0.0, .1)]
pub struct ConnectionError(pub Reason, pub &'static str);

pub(crate) const INVALID_LENGTH: ConnectionError =
    ConnectionError(Reason::FRAME_SIZE_ERROR, "a frame has an invalid length");

pub(crate) struct Frame<'a> {
    pub kind: u8,
    pub flags: u8,
    pub stream_id: u32,
    pub payload: &'a [u8],
}

impl<'a> Frame<'a> {
    /// Removes the first frame from `input`, unless it is incomplete.
    pub fn parse(input: &mut &'a [u8]) -> Result<Option<Self>, ConnectionError> {
        let Some((header, rest)) = input.split_first_chunk::<FRAME_HEADER_BYTES>() else { return Ok(None) };
        let [high, middle, low, kind, flags, stream_id @ ..] = *header;
        let length = u32::from_be_bytes([0, high, middle, low]) as usize;
        if length > MAX_PAYLOAD_BYTES {
            return Err(INVALID_LENGTH);
        }
        let Some((payload, rest)) = rest.split_at_checked(length) else { return Ok(None) };
        *input = rest;
        Ok(Some(Self { kind, flags, stream_id: u32::from_be_bytes(stream_id) & MAX_STREAM_ID, payload }))
    }

    pub fn has_flag(&self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    pub fn get_fixed_payload<const LENGTH: usize>(&self) -> Result<[u8; LENGTH], ConnectionError> {
        self.payload.try_into().map_err(|_| INVALID_LENGTH)
    }

    pub fn get_unpadded_payload(&self) -> Result<&'a [u8], ConnectionError> {
        if !self.has_flag(flag::PADDED) {
            return Ok(self.payload);
        }
        let (padding_bytes, rest) = self.payload.split_first().ok_or(INVALID_LENGTH)?;
        let length = (rest.len().checked_sub(usize::from(*padding_bytes)))
            .ok_or(ConnectionError(Reason::PROTOCOL_ERROR, "a frame is shorter than its padding"))?;
        Ok(&rest[..length])
    }
}

pub(crate) fn encode_frame_header(
    kind: u8,
    flags: u8,
    stream_id: u32,
    length: usize,
) -> [u8; FRAME_HEADER_BYTES] {
    let [_, high, middle, low] = (length as u32).to_be_bytes();
    let mut header = [high, middle, low, kind, flags, 0, 0, 0, 0];
    header[5..].copy_from_slice(&stream_id.to_be_bytes());
    header
}

pub(crate) fn write_frame(output: &mut Vec<u8>, kind: u8, flags: u8, stream_id: u32, payload: &[u8]) {
    output.extend_from_slice(&encode_frame_header(kind, flags, stream_id, payload.len()));
    output.extend_from_slice(payload);
}
