//! Pieces, and the blocks that hold them. A block is one frame: a version byte, then postcard pieces.

use bytes::Bytes;
use pindb_protocol::{DecodeError, EntityKey, EntityMetadata, Sequence};
use serde::{Deserialize, Serialize};

use super::dormant::Table;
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
    /// With the `base_sequence` 0, it replaces whatever earlier layers have of the entity.
    Chunk { chunk_index: u32, base_sequence: Sequence },
    /// In a dormant layer: an entry of one of its tables.
    Dormant(Table),
}

impl Piece {
    pub fn get_chunk_index(&self) -> Option<u32> {
        match self.kind {
            PieceKind::Fragment { .. } | PieceKind::Dormant(_) => None,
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

/// The class, the name, the metadata, the kind and the data of a piece.
type EncodedPiece<'a> = (&'a [u8], &'a [u8], EntityMetadata, PieceKind, &'a [u8]);

fn iterate_pieces(
    content: &[u8],
) -> Result<impl Iterator<Item = Result<EncodedPiece<'_>, DecodeError>>, DecodeError> {
    let (&found, mut input) = content.split_first().ok_or_else(|| report_malformed("a block is empty"))?;
    if found != FORMAT_VERSION {
        return Err(DecodeError::UnsupportedVersion { found, supported: FORMAT_VERSION });
    }
    Ok(std::iter::from_fn(move || {
        let encoded = Some(std::mem::take(&mut input)).filter(|encoded| !encoded.is_empty())?;
        Some(postcard::take_from_bytes(encoded).map_err(report_malformed).map(|(piece, rest)| {
            input = rest;
            piece
        }))
    }))
}

fn is_encoded_key(key: &EntityKey, class: &[u8], name: &[u8]) -> bool {
    key.name().as_bytes() == name && key.class().as_bytes() == class
}

pub(crate) fn decode_block(frame: &[u8]) -> Result<Vec<Piece>, DecodeError> {
    let (content, mut pieces) = (decode_frame(frame)?, Vec::<Piece>::new());
    for piece in iterate_pieces(&content)? {
        let (class, name, metadata, kind, data) = piece?;
        let key = match pieces.last() {
            Some(Piece { key, .. }) if is_encoded_key(key, class, name) => key.clone(),
            _ => {
                let decode_text = |bytes| str::from_utf8(bytes).map_err(report_malformed);
                EntityKey::decode(decode_text(class)?, decode_text(name)?).map_err(report_malformed)?
            }
        };
        pieces.push(Piece { key, metadata, kind, data: content.slice_ref(data) });
    }
    Ok(pieces)
}

/// Returns those results of [`decode_block`] that have `key`, which are consecutive.
pub(crate) fn decode_entity_pieces(frame: &[u8], key: &EntityKey) -> Result<Vec<Piece>, DecodeError> {
    let (content, mut pieces) = (decode_frame(frame)?, Vec::new());
    for piece in iterate_pieces(&content)? {
        let (class, name, metadata, kind, data) = piece?;
        if is_encoded_key(key, class, name) {
            pieces.push(Piece { key: key.clone(), metadata, kind, data: content.slice_ref(data) });
        } else if !pieces.is_empty() {
            break;
        }
    }
    Ok(pieces)
}
