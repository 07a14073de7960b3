//! The rows of a SQL stream's response, which stay encoded until they are sent. Decoded, a small value takes 40 bytes.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

use super::SqlValue;

/// Deserializes from the encoding of `Vec<Vec<SqlValue>>`, and iterates over the same rows.
#[derive(Clone, Default)]
pub struct EncodedRows {
    encoded: bytes::Bytes,
    offset: usize,
}

impl Iterator for EncodedRows {
    type Item = Vec<SqlValue>;

    fn next(&mut self) -> Option<Self::Item> {
        let input = Some(&self.encoded[self.offset..]).filter(|input| !input.is_empty())?;
        let (row, rest) = postcard::take_from_bytes(input).expect("`RowVisitor` has encoded the row");
        self.offset = self.encoded.len() - rest.len();
        Some(row)
    }
}

struct RowVisitor;

impl<'de> Visitor<'de> for RowVisitor {
    type Value = EncodedRows;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a sequence of rows")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut input: A) -> Result<EncodedRows, A::Error> {
        let mut encoded = Vec::new();
        while let Some(row) = input.next_element::<Vec<SqlValue>>()? {
            postcard::to_extend(&row, &mut encoded).map_err(A::Error::custom)?;
        }
        Ok(EncodedRows { encoded: encoded.into(), offset: 0 })
    }
}

impl<'de> Deserialize<'de> for EncodedRows {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(RowVisitor)
    }
}
