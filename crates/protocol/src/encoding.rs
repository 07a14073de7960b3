//! The binary encoding of messages and stored structures: a version byte, then postcard.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("format version {found} is not supported; this build reads version {supported}")]
    UnsupportedVersion { found: u8, supported: u8 },
    #[error("malformed data: {0}")]
    Malformed(String),
}

pub fn encode_versioned<T: Serialize>(version: u8, value: &T) -> Bytes {
    postcard::to_vec(&(version, value)).expect("serialization into memory cannot fail").into()
}

pub fn decode_versioned<'a, T: Deserialize<'a>>(version: u8, encoded: &'a [u8]) -> Result<T, DecodeError> {
    match encoded.split_first() {
        None => Err(DecodeError::Malformed("the input is empty".into())),
        Some((&found, _)) if found != version => {
            Err(DecodeError::UnsupportedVersion { found, supported: version })
        }
        Some((_, body)) => {
            postcard::from_bytes_exact(body).map_err(|error| DecodeError::Malformed(error.to_string()))
        }
    }
}
