//! The unit of compression and checksumming. Integers are little-endian.
//!
//! ```text
//! frame = version: u8, content_bytes: u32, zstd data, CRC-32C of all preceding bytes: u32
//! ```

use std::cell::RefCell;

use bytes::Bytes;
use pindb_protocol::{DecodeError, decode_versioned, encode_versioned};
use serde::Serialize;
use serde::de::DeserializeOwned;
use zstd::bulk::{Compressor, Decompressor};

const FORMAT_VERSION: u8 = 1;
const COMPRESSION_LEVEL: i32 = 1;
const MAX_CONTENT_BYTES: usize = 1 << 30;

thread_local! {
    // Creating a context costs about as much as processing one block. Neither keeps state between frames.
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(COMPRESSION_LEVEL).expect("the compression level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

pub(crate) fn report_malformed(problem: impl ToString) -> DecodeError {
    DecodeError::Malformed(problem.to_string())
}

pub(crate) fn encode_frame(content: &[u8]) -> Bytes {
    assert!(content.len() <= MAX_CONTENT_BYTES, "a frame cannot hold {} bytes", content.len());
    let compressed = COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(content));
    let compressed = compressed.expect("compression into memory cannot fail");
    let mut frame = Vec::with_capacity(compressed.len() + 9);
    frame.push(FORMAT_VERSION);
    frame.extend_from_slice(&(content.len() as u32).to_le_bytes());
    frame.extend_from_slice(&compressed);
    frame.extend_from_slice(&crc32c::crc32c(&frame).to_le_bytes());
    frame.into()
}

pub(crate) fn decode_frame(frame: &[u8]) -> Result<Bytes, DecodeError> {
    let report_truncated = || report_malformed("a frame is truncated");
    let (checked, checksum) = frame.split_last_chunk().ok_or_else(report_truncated)?;
    let (&[found, ref length @ ..], compressed) =
        checked.split_first_chunk::<5>().ok_or_else(report_truncated)?;
    if crc32c::crc32c(checked) != u32::from_le_bytes(*checksum) {
        return Err(report_malformed("a frame does not match its checksum"));
    }
    if found != FORMAT_VERSION {
        return Err(DecodeError::UnsupportedVersion { found, supported: FORMAT_VERSION });
    }
    let content_bytes = u32::from_le_bytes(*length) as usize;
    let content = DECOMPRESSOR
        .with_borrow_mut(|decompressor| {
            decompressor.decompress(compressed, content_bytes.min(MAX_CONTENT_BYTES))
        })
        .map_err(report_malformed)?;
    if content.len() != content_bytes {
        return Err(report_malformed(format!(
            "a frame holds {} bytes, expected {content_bytes}",
            content.len()
        )));
    }
    Ok(content.into())
}

pub(crate) fn encode_value(version: u8, value: &impl Serialize) -> Bytes {
    encode_frame(&encode_versioned(version, value))
}

pub(crate) fn decode_value<T: DeserializeOwned>(version: u8, frame: &[u8]) -> Result<T, DecodeError> {
    decode_versioned(version, &decode_frame(frame)?)
}
