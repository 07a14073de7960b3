//! Pieces, and the blocks that hold them. A block is one frame: a version byte, then postcard pieces.

use bytes::Bytes;
use pindb_protocol::{DecodeError, EntityKey, EntityMetadata, Sequence};
use serde::{Deserialize, Serialize};

use super::frame::{decode_frame, report_malformed};

const FORMAT_VERSION: u8 = 1;

/// Layers store a database in chunks of this many pages. Stored data depends on this value.
pub(crate) const CHUNK_PAGES: u32 = 64;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Piece {
    pub key: EntityKey,
    /// The entity's metadata after the last commit that the piece belongs to.
    pub metadata: EntityMetadata,
    pub kind: PieceKind,
    pub data: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum PieceKind {
    /// In a segment: the bytes from `offset` of one commit's deltas.
    Fragment { offset: u64, is_last: bool },
    /// In a layer: one chunk's merged deltas since `base_sequence`. An entity's chunk 0 is always present.
    /// A key store that is reset within the layer has the `base_sequence` 0, even if an earlier layer has it.
    Chunk { chunk_index: u32, base_sequence: Sequence },
}

impl Piece {
    pub fn get_chunk_index(&self) -> Option<u32> {
        match self.kind {
            PieceKind::Fragment { .. } => None,
            PieceKind::Chunk { chunk_index, .. } => Some(chunk_index),
        }
    }

    pub fn completes_commit(&self) -> bool {
        !matches!(self.kind, PieceKind::Fragment { is_last: false, .. })
    }

    /// Appends the piece to the uncompressed content of a block.
    pub fn append_to(&self, content: &mut Vec<u8>) {
        if content.is_empty() {
            content.push(FORMAT_VERSION);
        }
        let header = (&self.key, self.metadata, self.kind, self.data.len());
        postcard::to_extend(&header, &mut *content).expect("serialization into memory cannot fail");
        content.extend_from_slice(&self.data);
    }
}

pub(crate) fn decode_block(frame: &[u8]) -> Result<Vec<Piece>, DecodeError> {
    let content = decode_frame(frame)?;
    let (&found, mut input) = content.split_first().ok_or_else(|| report_malformed("a block is empty"))?;
    if found != FORMAT_VERSION {
        return Err(DecodeError::UnsupportedVersion { found, supported: FORMAT_VERSION });
    }
    let mut pieces: Vec<Piece> = Vec::new();
    while !input.is_empty() {
        let ((class, name, metadata, kind, data), rest) =
            postcard::take_from_bytes::<(&str, &str, _, _, &[u8])>(input).map_err(report_malformed)?;
        let key = match pieces.last() {
            Some(Piece { key, .. }) if key.name() == name && key.class() == class => key.clone(),
            _ => EntityKey::decode(class, name).map_err(report_malformed)?,
        };
        pieces.push(Piece { key, metadata, kind, data: content.slice_ref(data) });
        input = rest;
    }
    Ok(pieces)
}
