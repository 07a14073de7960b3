//! A dormant layer: up to three sorted tables of blocks, and an index with one entry for each block.
//!
//! ```text
//! layer = snapshot blocks, name blocks, time blocks, index
//! ```
//!
//! Each piece is one entity's last commit. A block holds whole pieces, so one read yields a database.

use std::ops::Range;

use bytes::Bytes;
use pindb_protocol::partition_manifest::LayerKind;
use pindb_protocol::{DecodeError, EntityKey, EntityMetadata};
use serde::{Deserialize, Serialize};

use super::block::{Piece, PieceKind, decode_block};
use super::frame::{
    append_frame, decode_value, encode_value, get_content_bytes, report_malformed, take_frame,
};
use super::name_filter::{FilterHash, NameFilter};
use super::run::get_sort_key;

/// The index of any other layer has version 1.
const FORMAT_VERSION: u8 = 2;
/// The index has each block's uncompressed size in this unit.
const SIZE_UNIT_BYTES: usize = 32 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Table {
    /// In `get_sort_key` order, each with the deltas that define all of its pages.
    Snapshots,
    /// In key order, without data. Only a layer of kind `Dormant` has this table.
    Names,
    /// In order of `get_indexed_time_ms`, without data.
    Times,
}

/// The time of an entity's alarm or next message, or of the last commit of a key store, unless either is deleted.
pub(crate) fn get_indexed_time_ms(key: &EntityKey, metadata: &EntityMetadata) -> Option<u64> {
    let time_ms = if key.is_key_store() {
        Some(metadata.commit_time_ms)
    } else {
        metadata.list_wakeup_times_ms().min()
    };
    time_ms.filter(|_| metadata.page_count > 0)
}

/// A block costs 13 bytes of memory here, and a name 2.5 in the filter.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct DormantIndex {
    /// Unix time since which a replaced snapshot may have been in this layer or in one of its inputs.
    pub time_ms: u64,
    /// Whether another dormant layer of the same kind may have an earlier snapshot of one of the entities.
    pub replaces_snapshots: bool,
    pub name_count: u64,
    filter: NameFilter,
    /// The index of each part's first block.
    part_starts: Vec<u32>,
    /// The end of each block in its part.
    block_ends: Vec<u32>,
    block_size_units: Vec<u8>,
    /// What each block of each table starts with.
    first_hashes: Vec<u64>,
    first_keys: Vec<EntityKey>,
    first_times_ms: Vec<u64>,
}

pub(crate) struct BlockLocation {
    pub part_index: usize,
    pub range: Range<u64>,
    pub content_bytes: u32,
}

impl DormantIndex {
    pub fn decode(frame: &[u8]) -> Result<Self, DecodeError> {
        let mut index: Self = decode_value(FORMAT_VERSION, frame)?;
        let block_count = index.block_ends.len();
        let has_consistent_counts = index.block_size_units.len() == block_count
            && index.get_blocks(Table::Times).end == block_count
            && index.part_starts.first() == Some(&0)
            && index.part_starts.is_sorted_by(|left, right| left < right)
            && index.part_starts.last().is_some_and(|&start| (start as usize) < block_count);
        if !has_consistent_counts || (0..block_count).any(|block| index.locate_block(block).range.is_empty())
        {
            return Err(report_malformed("the blocks of a dormant layer's index are inconsistent"));
        }
        index.shrink_to_fit();
        Ok(index)
    }

    fn shrink_to_fit(&mut self) {
        self.block_ends.shrink_to_fit();
        self.block_size_units.shrink_to_fit();
        self.first_hashes.shrink_to_fit();
        self.first_keys.shrink_to_fit();
        self.first_times_ms.shrink_to_fit();
    }

    pub fn compute_memory_bytes(&self) -> usize {
        let key_bytes = |key: &EntityKey| size_of::<EntityKey>() + key.class().len() + key.name().len();
        self.filter.get_size_bytes()
            + self.block_ends.len() * (size_of::<u32>() + size_of::<u8>())
            + (self.first_hashes.len() + self.first_times_ms.len()) * size_of::<u64>()
            + self.first_keys.iter().map(key_bytes).sum::<usize>()
    }

    pub fn may_contain(&self, hash: FilterHash) -> bool {
        self.filter.may_contain(hash)
    }

    pub fn get_blocks(&self, table: Table) -> Range<usize> {
        let counts = [self.first_hashes.len(), self.first_keys.len(), self.first_times_ms.len()];
        let start = counts[..table as usize].iter().sum();
        start..start + counts[table as usize]
    }

    /// The block of `Table::Snapshots` that has `hash` if any does.
    pub fn find_hash_block(&self, hash: u64) -> usize {
        self.first_hashes.partition_point(|&first| first <= hash).saturating_sub(1)
    }

    /// The block of `Table::Names` before which all keys are lower than `key`.
    pub fn find_name_block(&self, key: &EntityKey) -> usize {
        self.first_hashes.len() + self.first_keys.partition_point(|first| first <= key).saturating_sub(1)
    }

    /// The blocks of `Table::Times` that can have one of `times_ms`.
    pub fn find_time_blocks(&self, times_ms: &Range<u64>) -> Range<usize> {
        let count_blocks_before = |time_ms| self.first_times_ms.partition_point(|&first| first < time_ms);
        let start = self.get_blocks(Table::Times).start;
        start + count_blocks_before(times_ms.start).saturating_sub(1)
            ..start + count_blocks_before(times_ms.end)
    }

    pub fn locate_block(&self, block_index: usize) -> BlockLocation {
        let part_index = self.part_starts.partition_point(|&start| start as usize <= block_index) - 1;
        let is_first = self.part_starts[part_index] as usize == block_index;
        let start = if is_first { 0 } else { self.block_ends[block_index - 1] };
        BlockLocation {
            part_index,
            range: start.into()..self.block_ends[block_index].into(),
            content_bytes: u32::from(self.block_size_units[block_index]) * SIZE_UNIT_BYTES as u32,
        }
    }

    /// The size of each part's blocks.
    pub fn list_part_sizes(&self) -> Vec<u64> {
        let ends =
            self.part_starts.iter().skip(1).map(|&start| start as usize).chain([self.block_ends.len()]);
        ends.map(|end| self.block_ends[end - 1].into()).collect()
    }
}

/// Collects the index of blocks that are written or read in their stored order.
#[derive(Default)]
pub(crate) struct IndexBuilder {
    index: DormantIndex,
    hashes: Vec<u64>,
    part_bytes: usize,
}

impl IndexBuilder {
    /// Adds the encoded `blocks` of one part.
    pub fn add_part(&mut self, mut blocks: &[u8]) -> Result<(), DecodeError> {
        self.part_bytes = 0;
        while !blocks.is_empty() {
            let frame = take_frame(&mut blocks)?;
            for (position, piece) in decode_block(frame)?.iter().enumerate() {
                let PieceKind::Dormant(table) = piece.kind else {
                    return Err(report_malformed("a dormant layer has a piece of another layer"));
                };
                self.add_piece(table, piece, position == 0);
            }
            self.add_block(frame.len(), get_content_bytes(frame).unwrap_or_default());
        }
        Ok(())
    }

    fn add_piece(&mut self, table: Table, Piece { key, metadata, .. }: &Piece, starts_block: bool) {
        self.hashes.extend((table == Table::Snapshots).then_some(key.partition_hash()));
        match table {
            _ if !starts_block => {}
            Table::Snapshots => self.index.first_hashes.push(key.partition_hash()),
            Table::Names => self.index.first_keys.push(key.clone()),
            Table::Times => self.index.first_times_ms.extend(get_indexed_time_ms(key, metadata)),
        }
    }

    fn add_block(&mut self, stored_bytes: usize, content_bytes: usize) {
        if self.part_bytes == 0 {
            self.index.part_starts.push(self.index.block_ends.len() as u32);
        }
        self.part_bytes += stored_bytes;
        self.index.block_ends.push(self.part_bytes as u32);
        self.index.block_size_units.push((content_bytes / SIZE_UNIT_BYTES).clamp(1, u8::MAX.into()) as u8);
    }

    /// Returns the encoded index.
    pub fn finish(self, time_ms: u64, replaces_snapshots: bool) -> Bytes {
        let (filter, name_count) = (NameFilter::new(&self.hashes), self.hashes.len() as u64);
        encode_value(
            FORMAT_VERSION,
            &DormantIndex { time_ms, replaces_snapshots, name_count, filter, ..self.index },
        )
    }
}

/// Encodes one dormant layer. It keeps the entries of `Table::Names` and `Table::Times` in memory, to sort them.
pub(crate) struct DormantWriter {
    kind: LayerKind,
    min_block_bytes: usize,
    max_part_bytes: usize,
    builder: IndexBuilder,
    block_content: Vec<u8>,
    last_key: Option<EntityKey>,
    entries: Vec<(EntityKey, EntityMetadata)>,
    /// The frames of the parts that were not taken yet. The last part is unfinished.
    parts: Vec<Vec<Bytes>>,
}

impl DormantWriter {
    pub fn new(kind: LayerKind, min_block_bytes: usize, max_part_bytes: usize) -> Self {
        Self {
            kind,
            min_block_bytes,
            max_part_bytes,
            builder: IndexBuilder::default(),
            block_content: Vec::new(),
            last_key: None,
            entries: Vec::new(),
            parts: vec![Vec::new()],
        }
    }

    pub fn count_names(&self) -> u64 {
        self.builder.hashes.len() as u64
    }

    /// Adds a piece of `Table::Snapshots`. Pieces must come in `get_sort_key` order.
    pub fn add_snapshot(&mut self, piece: &Piece) {
        let previous = self.last_key.replace(piece.key.clone());
        assert!(
            previous.as_ref().map(get_sort_key) < Some(get_sort_key(&piece.key)),
            "keys are out of order"
        );
        if self.kind != LayerKind::Deleted {
            self.entries.push((piece.key.clone(), piece.metadata));
        }
        // A lookup reads one block for each hash.
        if previous.is_some_and(|key| key.partition_hash() != piece.key.partition_hash()) {
            self.finish_block(self.min_block_bytes);
        }
        self.append_piece(Table::Snapshots, piece);
    }

    pub fn take_finished_parts(&mut self) -> Vec<Vec<Bytes>> {
        self.parts.drain(..self.parts.len() - 1).collect()
    }

    /// Returns the remaining parts, and the builder of their index. `pause` is called between two pieces.
    pub fn finish(mut self, mut pause: impl FnMut()) -> (Vec<Vec<Bytes>>, IndexBuilder) {
        let mut entries = std::mem::take(&mut self.entries);
        entries.sort_unstable_by(|left, right| left.0.cmp(&right.0));
        if self.kind == LayerKind::Dormant {
            self.write_table(Table::Names, &entries, &mut pause);
        }
        entries.retain(|(key, metadata)| get_indexed_time_ms(key, metadata).is_some());
        entries.sort_by_key(|(key, metadata)| get_indexed_time_ms(key, metadata));
        self.write_table(Table::Times, &entries, &mut pause);
        self.finish_block(0);
        (self.parts, self.builder)
    }

    fn write_table(
        &mut self,
        table: Table,
        entries: &[(EntityKey, EntityMetadata)],
        pause: &mut impl FnMut(),
    ) {
        self.finish_block(0);
        for (key, metadata) in entries.iter().cloned() {
            self.finish_block(self.min_block_bytes);
            self.append_piece(
                table,
                &Piece { key, metadata, kind: PieceKind::Dormant(table), data: Bytes::new() },
            );
            pause();
        }
    }

    fn append_piece(&mut self, table: Table, piece: &Piece) {
        self.builder.add_piece(table, piece, self.block_content.is_empty());
        piece.append_to(&mut self.block_content);
    }

    /// Ends the current block if it has more than `min_bytes`.
    fn finish_block(&mut self, min_bytes: usize) {
        if self.block_content.len() <= min_bytes {
            return;
        }
        if self.builder.part_bytes >= self.max_part_bytes {
            self.builder.part_bytes = 0;
            self.parts.push(Vec::new());
        }
        let mut frame = Vec::new();
        self.builder.add_block(append_frame(&self.block_content, &mut frame), self.block_content.len());
        self.parts.last_mut().expect("the last part is never taken").push(Bytes::copy_from_slice(&frame));
        self.block_content.clear();
    }
}
