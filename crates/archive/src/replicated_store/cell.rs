//! What one bucket stores for a mutable object: the state of a Paxos acceptor (Q1).
//!
//! The layout is the format version (1 byte), the bucket's tag, the promised ballot, the nonce and the accepted ballot
//! (8 bytes each), whether there is a value (1), the value, and the CRC-32C of all that (4). Integers are big-endian.

use bytes::{Buf, BufMut, Bytes};

const FORMAT_VERSION: u8 = 1;
/// The size of a cell whose value is absent or empty.
pub(super) const OVERHEAD_BYTES: usize = 38;

/// The default is what a missing object means.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Cell {
    pub promised: u64,
    /// Tells which round has the promise, since two rounds can choose the same ballot.
    pub nonce: u64,
    pub accepted: u64,
    pub value: Option<Bytes>,
}

impl Cell {
    pub fn encode(&self, bucket_tag: u64) -> Bytes {
        let value = self.value.as_deref().unwrap_or_default();
        let mut content = Vec::with_capacity(OVERHEAD_BYTES + value.len());
        content.put_u8(FORMAT_VERSION);
        for field in [bucket_tag, self.promised, self.nonce, self.accepted] {
            content.put_u64(field);
        }
        content.put_u8(self.value.is_some().into());
        content.put_slice(value);
        content.put_u32(crc32c::crc32c(&content));
        content.into()
    }

    /// Returns the bucket's tag and the cell, or `None` if `content` is damaged or has another format.
    pub fn decode(mut content: Bytes) -> Option<(u64, Self)> {
        if content.len() < OVERHEAD_BYTES {
            return None;
        }
        let checksum = content.split_off(content.len() - 4).get_u32();
        if checksum != crc32c::crc32c(&content) || content.get_u8() != FORMAT_VERSION {
            return None;
        }
        let [bucket_tag, promised, nonce, accepted] = std::array::from_fn(|_| content.get_u64());
        Some((
            bucket_tag,
            Self { promised, nonce, accepted, value: (content.get_u8() == 1).then_some(content) },
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FORMAT_1: &[u8] = include_bytes!("fixtures/cell-format-1");

    #[test]
    fn format_1_is_read_and_written() {
        let cell = Cell { promised: 3, nonce: 4, accepted: 2, value: Some("value".into()) };
        assert_eq!(cell.encode(9), FORMAT_1);
        assert_eq!(Cell::decode(FORMAT_1.into()), Some((9, cell)));
        assert_eq!(Cell::default().encode(9).len(), OVERHEAD_BYTES);
    }

    #[test]
    fn every_truncation_and_changed_byte_is_detected() {
        for index in 0..FORMAT_1.len() {
            let mut content = FORMAT_1.to_vec();
            content[index] ^= 1;
            assert_eq!(Cell::decode(content.into()), None);
            assert_eq!(Cell::decode(FORMAT_1[..index].into()), None);
        }
    }
}
