//! The index of a run, and the writer that packs pieces into blocks.

use bytes::Bytes;
use pindb_protocol::{DecodeError, EntityKey, EntityMetadata, Sequence};
use serde::{Deserialize, Serialize};

use super::block::{Piece, PieceKind, decode_block};
use super::frame::{append_frame, decode_value, encode_value, take_frame};

const FORMAT_VERSION: u8 = 1;
/// A block ends between two entities once it has this size, so a restore decompresses little of other entities.
const MIN_BLOCK_BYTES: usize = 16 << 10;
/// Only a block with a single piece is larger than this.
const LARGE_BLOCK_BYTES: usize = 128 << 10;
/// Output is collected in slices of about this size. The allocator reuses those, unlike buffers of many megabytes.
const SLICE_BYTES: usize = 96 << 10;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct RunIndex {
    /// Unix time at which the run was written.
    pub time_ms: u64,
    /// The blocks of one part are stored consecutively, in this order.
    pub blocks: Vec<BlockSummary>,
    pub entities: Vec<IndexedEntity>,
    /// Records that have their first fragment in this run, but not their last, each by its first sequence.
    pub started_commits: Vec<(EntityKey, Sequence)>,
    /// Records that have their last fragment in this run, but not their first.
    pub finished_commits: Vec<(EntityKey, Sequence)>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct BlockSummary {
    pub part_index: u32,
    pub stored_bytes: u32,
    pub content_bytes: u32,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct IndexedEntity {
    pub key: EntityKey,
    /// The metadata after the last commit that ends in this run.
    pub metadata: Option<EntityMetadata>,
    pub spans: Vec<BlockSpan>,
}

/// Consecutive chunks of one entity that a block holds. Fragments count as chunk 0.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct BlockSpan {
    pub block_index: u32,
    pub first_chunk: u32,
    pub last_chunk: u32,
}

impl RunIndex {
    pub fn decode(frame: &[u8]) -> Result<Self, DecodeError> {
        decode_value(FORMAT_VERSION, frame)
    }

    /// Adds the encoded `blocks` of one part.
    pub fn add_part(&mut self, part_index: u32, mut blocks: &[u8]) -> Result<(), DecodeError> {
        while !blocks.is_empty() {
            let frame = take_frame(&mut blocks)?;
            let mut content = Vec::new();
            for piece in decode_block(frame)? {
                piece.append_to(&mut content);
                self.add_piece(&piece);
            }
            self.blocks.push(BlockSummary {
                part_index,
                stored_bytes: frame.len() as u32,
                content_bytes: content.len() as u32,
            });
        }
        Ok(())
    }

    /// Records that `piece` is in the block that follows `self.blocks`.
    fn add_piece(&mut self, piece: &Piece) {
        if self.entities.last().is_none_or(|entity| entity.key != piece.key) {
            self.entities.push(IndexedEntity { key: piece.key.clone(), metadata: None, spans: Vec::new() });
        }
        let entity = self.entities.last_mut().expect("the entity was added above");
        let (block_index, chunk) = (self.blocks.len() as u32, piece.get_chunk_index().unwrap_or(0));
        match entity.spans.last_mut() {
            Some(span) if span.block_index == block_index && chunk - span.last_chunk <= 1 => {
                span.last_chunk = chunk
            }
            _ => entity.spans.push(BlockSpan { block_index, first_chunk: chunk, last_chunk: chunk }),
        }
        let (is_first, is_last) = match piece.kind {
            PieceKind::Fragment { offset, is_last } => (offset == 0, is_last),
            PieceKind::Chunk { .. } | PieceKind::Dormant(_) => (true, true),
        };
        if is_last {
            entity.metadata = Some(piece.metadata);
        }
        if is_first != is_last {
            let commit = (piece.key.clone(), piece.metadata.get_first_sequence());
            if is_first {
                self.started_commits.push(commit);
            } else if self.started_commits.pop_if(|started| *started == commit).is_none() {
                self.finished_commits.push(commit);
            }
        }
    }
}

/// The order of entities in a run. A split leaves each child a contiguous range of blocks.
pub(crate) fn get_sort_key(key: &EntityKey) -> (u64, &EntityKey) {
    (key.partition_hash(), key)
}

pub(crate) struct RunWriter {
    index: RunIndex,
    block_content: Vec<u8>,
    part_index: u32,
    part_bytes: usize,
    part_slices: Vec<Bytes>,
    /// The frames after `part_slices`.
    frames: Vec<u8>,
}

impl RunWriter {
    pub fn new(time_ms: u64) -> Self {
        let index = RunIndex { time_ms, ..RunIndex::default() };
        Self {
            index,
            block_content: Vec::with_capacity(2 * MIN_BLOCK_BYTES),
            part_index: 0,
            part_bytes: 0,
            part_slices: Vec::new(),
            frames: Vec::new(),
        }
    }

    /// Adds a piece. Entities must come in `get_sort_key` order, and their pieces in log or chunk order.
    pub fn add_piece(&mut self, piece: &Piece) {
        let previous_key = self.index.entities.last().map(|entity| &entity.key);
        let is_new_entity = previous_key != Some(&piece.key);
        if is_new_entity {
            assert!(previous_key.map(get_sort_key) < Some(get_sort_key(&piece.key)), "keys are out of order");
        }
        let is_block_full = is_new_entity && self.block_content.len() >= MIN_BLOCK_BYTES
            || self.block_content.len() + piece.data.len() > LARGE_BLOCK_BYTES;
        if is_block_full && !self.block_content.is_empty() {
            self.finish_block();
        }
        piece.append_to(&mut self.block_content);
        self.index.add_piece(piece);
    }

    pub fn is_empty(&self) -> bool {
        self.index.entities.is_empty()
    }

    pub fn get_part_bytes(&self) -> usize {
        self.part_bytes
    }

    /// Returns the finished blocks of the current part. Later blocks belong to the next part.
    pub fn take_part(&mut self) -> Vec<Bytes> {
        self.part_index += 1;
        self.part_bytes = 0;
        self.finish_slice();
        std::mem::take(&mut self.part_slices)
    }

    /// Returns the blocks of the last part, and the encoded index.
    pub fn finish(mut self) -> (Vec<Bytes>, Bytes) {
        if !self.block_content.is_empty() {
            self.finish_block();
        }
        (self.take_part(), encode_value(FORMAT_VERSION, &self.index))
    }

    fn finish_block(&mut self) {
        if self.block_content.len() >= MIN_BLOCK_BYTES {
            self.frames.reserve_exact((SLICE_BYTES + 2 * MIN_BLOCK_BYTES).saturating_sub(self.frames.len()));
        }
        let frame_bytes = append_frame(&self.block_content, &mut self.frames);
        self.index.blocks.push(BlockSummary {
            part_index: self.part_index,
            stored_bytes: frame_bytes as u32,
            content_bytes: self.block_content.len() as u32,
        });
        self.part_bytes += frame_bytes;
        self.block_content.clear();
        if self.frames.len() >= SLICE_BYTES {
            self.finish_slice();
        }
    }

    fn finish_slice(&mut self) {
        if !self.frames.is_empty() {
            self.part_slices.push(Bytes::copy_from_slice(&self.frames));
            self.frames.clear();
        }
    }
}
