//! The unit of compression and checksumming. Integers are little-endian.
//!
//! ```text
//! frame = version: u8, content_bytes: u32, zstd data, CRC-32C of all preceding bytes: u32
//! ```

use bytes::Bytes;
use pindb_protocol::compression::{compress_frame, decompress_frame};
use pindb_protocol::{DecodeError, decode_versioned, encode_versioned};
use serde::Serialize;
use serde::de::DeserializeOwned;

const FORMAT_VERSION: u8 = 1;
const HEADER_BYTES: usize = 5;
const CHECKSUM_BYTES: usize = 4;
const MAX_CONTENT_BYTES: usize = 1 << 30;

pub(crate) fn report_malformed(problem: impl ToString) -> DecodeError {
    DecodeError::Malformed(problem.to_string())
}

pub(crate) fn encode_frame(content: &[u8]) -> Bytes {
    let mut frame = Vec::new();
    append_frame(content, &mut frame);
    frame.into()
}

/// Returns the size of the frame.
pub(crate) fn append_frame(content: &[u8], output: &mut Vec<u8>) -> usize {
    assert!(content.len() <= MAX_CONTENT_BYTES, "a frame cannot hold {} bytes", content.len());
    let start = output.len();
    output.reserve(zstd::zstd_safe::compress_bound(content.len()) + 9);
    output.push(FORMAT_VERSION);
    output.extend_from_slice(&(content.len() as u32).to_le_bytes());
    compress_frame(content, output);
    output.extend_from_slice(&crc32c::crc32c(&output[start..]).to_le_bytes());
    output.len() - start
}

pub(crate) fn has_valid_checksum(frame: &[u8]) -> bool {
    frame
        .split_last_chunk()
        .is_some_and(|(checked, checksum)| crc32c::crc32c(checked) == u32::from_le_bytes(*checksum))
}

pub(crate) fn decode_frame(frame: &[u8]) -> Result<Bytes, DecodeError> {
    let report_truncated = || report_malformed("a frame is truncated");
    let (checked, _) = frame.split_last_chunk::<CHECKSUM_BYTES>().ok_or_else(report_truncated)?;
    let (&[found, ref length @ ..], compressed) =
        checked.split_first_chunk::<HEADER_BYTES>().ok_or_else(report_truncated)?;
    if !has_valid_checksum(frame) {
        return Err(report_malformed("a frame does not match its checksum"));
    }
    if found != FORMAT_VERSION {
        return Err(DecodeError::UnsupportedVersion { found, supported: FORMAT_VERSION });
    }
    let content_bytes = u32::from_le_bytes(*length) as usize;
    let content =
        decompress_frame(compressed, content_bytes.min(MAX_CONTENT_BYTES)).map_err(report_malformed)?;
    if content.len() != content_bytes {
        return Err(report_malformed(format!(
            "a frame holds {} bytes, expected {content_bytes}",
            content.len()
        )));
    }
    Ok(content.into())
}

/// The size that the header of `frame` states, without checking it.
pub(crate) fn get_content_bytes(frame: &[u8]) -> Option<usize> {
    Some(u32::from_le_bytes(*frame.get(1..)?.first_chunk()?) as usize)
}

/// Removes the first frame from `frames` and returns it, without checking it.
pub(crate) fn take_frame<'a>(frames: &mut &'a [u8]) -> Result<&'a [u8], DecodeError> {
    let compressed = frames.get(HEADER_BYTES..).unwrap_or_default();
    let compressed_bytes = zstd::zstd_safe::find_frame_compressed_size(compressed).ok();
    let frame = compressed_bytes.and_then(|bytes| frames.split_off(..HEADER_BYTES + bytes + CHECKSUM_BYTES));
    frame.ok_or_else(|| report_malformed("a frame has no valid end"))
}

pub(crate) fn encode_value(version: u8, value: &impl Serialize) -> Bytes {
    encode_frame(&encode_versioned(version, value))
}

pub(crate) fn decode_value<T: DeserializeOwned>(version: u8, frame: &[u8]) -> Result<T, DecodeError> {
    decode_versioned(version, &decode_frame(frame)?)
}
