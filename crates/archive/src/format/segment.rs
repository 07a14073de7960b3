//! The layout of a segment.
//!
//! ```text
//! segment = the blocks of each section, the index of each section, directory, directory_bytes: u32
//! ```
//!
//! A section is the run of one partition and epoch. Sections are ordered by partition, epoch and batch, so
//! one ranged read returns all blocks of a partition, also from a merged segment.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use pindb_protocol::{
    Batch, BatchIndex, DecodeError, Entry, Epoch, LogId, PartitionId, SegmentReference, decode_versioned,
};
use serde::{Deserialize, Serialize};

use super::block::{Piece, PieceKind};
use super::frame::{decode_frame, encode_value, has_valid_checksum, report_malformed, take_frame};
use super::run::{RunWriter, get_sort_key};

/// A directory of this version has no [`SegmentOrigin`]. Protocol versions below 5 read no other.
const FORMAT_VERSION_1: u8 = 1;
const FORMAT_VERSION: u8 = 2;
/// Indexes up to this total size are read with the directory, which saves a serial request.
const MAX_INLINE_INDEX_BYTES: u64 = 512 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SectionHeader {
    pub partition: PartitionId,
    pub epoch: Epoch,
    pub first_batch: BatchIndex,
    pub last_batch: BatchIndex,
}

/// The batches that a segment holds. Its path and its directory both state them, so that a misplaced segment is detected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SegmentOrigin {
    log_id: LogId,
    first_batch: BatchIndex,
    last_batch: BatchIndex,
}

impl SegmentOrigin {
    pub fn new(log_id: LogId, segment: &SegmentReference) -> Self {
        Self { log_id, first_batch: segment.first_batch, last_batch: segment.last_batch }
    }
}

/// An entry of the directory. Its ranges are offsets in the object.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Section {
    pub header: SectionHeader,
    pub blocks: Range<u64>,
    pub index: Range<u64>,
}

pub(crate) struct EncodedSection {
    pub header: SectionHeader,
    pub blocks: Vec<Bytes>,
    pub index: Bytes,
}

#[derive(Default)]
pub(crate) struct EncodedSegment {
    pub slices: Vec<Bytes>,
    pub object_bytes: u64,
    pub index_offset: u64,
    pub directory: Vec<Section>,
    /// Only `from_batches` counts them.
    pub commit_count: u64,
}

impl EncodedSegment {
    pub fn from_sections(mut sections: Vec<EncodedSection>) -> Self {
        sections.sort_by_key(|section| section.header);
        let mut segment = Self::default();
        let block_ranges: Vec<_> =
            sections.iter().map(|section| segment.append_slices(&section.blocks)).collect();
        segment.index_offset = segment.object_bytes;
        let directory: Vec<_> = std::iter::zip(sections, block_ranges)
            .map(|(section, blocks)| Section {
                header: section.header,
                blocks,
                index: segment.append_slices(&[section.index]),
            })
            .collect();
        if segment.object_bytes - segment.index_offset > MAX_INLINE_INDEX_BYTES {
            segment.index_offset = segment.object_bytes;
        }
        segment.append_directory(&encode_value(FORMAT_VERSION_1, &directory));
        Self { directory, ..segment }
    }

    /// Replaces the stored directory by one that states `origin`.
    pub fn set_origin(&mut self, origin: SegmentOrigin) {
        self.object_bytes -= self.slices.pop().expect("the directory is the last slice").len() as u64;
        self.append_directory(&encode_value(FORMAT_VERSION, &(origin, &self.directory)));
    }

    fn append_directory(&mut self, frame: &[u8]) {
        self.append_slices(&[[frame, &(frame.len() as u32).to_le_bytes()].concat().into()]);
    }

    /// The slices that make up `range`, whose bounds must be those of blocks or indexes in the directory.
    pub fn select_slices(&self, range: &Range<u64>) -> Vec<Bytes> {
        let mut end = 0;
        let is_in_range = |slice: &&Bytes| {
            end += slice.len() as u64;
            range.start < end && end <= range.end
        };
        self.slices.iter().filter(is_in_range).cloned().collect()
    }

    fn append_slices(&mut self, slices: &[Bytes]) -> Range<u64> {
        let start = self.object_bytes;
        self.object_bytes += slices.iter().map(|slice| slice.len() as u64).sum::<u64>();
        self.slices.extend_from_slice(slices);
        start..self.object_bytes
    }

    /// Calls `pause` after every few microseconds of work.
    pub fn from_batches(
        batches: &[Batch],
        time_ms: u64,
        mut pause: impl FnMut(),
    ) -> Result<Self, DecodeError> {
        let mut groups: BTreeMap<(PartitionId, Epoch), (SectionHeader, Vec<Piece>)> = BTreeMap::new();
        let mut commit_count = 0;
        for batch in batches {
            for entry in batch.decode_entries() {
                let Entry { key, partition, epoch, metadata, offset, is_last, data } = entry?;
                commit_count += u64::from(is_last) * (u64::from(metadata.merged_count) + 1);
                let first_header =
                    SectionHeader { partition, epoch, first_batch: batch.index, last_batch: batch.index };
                let (header, pieces) = groups.entry((partition, epoch)).or_insert((first_header, Vec::new()));
                header.last_batch = batch.index;
                pieces.push(Piece { key, metadata, kind: PieceKind::Fragment { offset, is_last }, data });
            }
            pause();
        }
        let sections = groups.into_values().map(|(header, mut pieces)| {
            // The sort is stable, so each entity's pieces stay in log order.
            pieces.sort_by(|left, right| get_sort_key(&left.key).cmp(&get_sort_key(&right.key)));
            let mut writer = RunWriter::new(time_ms);
            for piece in pieces {
                writer.add_piece(&piece);
                pause();
            }
            let (blocks, index) = writer.finish();
            EncodedSection { header, blocks, index }
        });
        Ok(Self { commit_count, ..Self::from_sections(sections.collect()) })
    }
}

/// Decodes the directory from any suffix of a segment that contains it. Fails unless the segment has the `expected` origin.
pub(crate) fn decode_directory(
    suffix: &[u8],
    expected: Option<SegmentOrigin>,
) -> Result<Vec<Section>, DecodeError> {
    let frame = suffix
        .split_last_chunk()
        .and_then(|(rest, length)| rest.get(rest.len().checked_sub(u32::from_le_bytes(*length) as usize)?..));
    let content = decode_frame(frame.ok_or_else(|| report_malformed("a segment's directory is truncated"))?)?;
    let (origin, sections): (_, Vec<Section>) = match content.first() {
        Some(&FORMAT_VERSION_1) => (expected, decode_versioned(FORMAT_VERSION_1, &content)?),
        _ => decode_versioned(FORMAT_VERSION, &content).map(|(origin, sections)| (Some(origin), sections))?,
    };
    let is_misplaced = |expected: SegmentOrigin| {
        let is_outside = |Section { header, .. }: &Section| {
            header.first_batch < expected.first_batch || expected.last_batch < header.last_batch
        };
        origin != Some(expected) || sections.iter().any(is_outside)
    };
    if expected.is_some_and(is_misplaced) {
        return Err(report_malformed("the object is another segment than its path names"));
    }
    Ok(sections)
}

/// Splits a whole segment into its sections without decompressing them. Each has its blocks in one slice.
/// Checks every checksum, since no intact version would exist of an object into which damage is copied.
pub(crate) fn split_segment(
    segment: &Bytes,
    origin: Option<SegmentOrigin>,
) -> Result<Vec<EncodedSection>, DecodeError> {
    let extract_section = |Section { header, blocks, index }| {
        let (blocks, index) = (slice_range(segment, 0, &blocks)?, slice_range(segment, 0, &index)?);
        for mut frames in [&blocks[..], &index[..]] {
            while !frames.is_empty() {
                if !has_valid_checksum(take_frame(&mut frames)?) {
                    return Err(report_malformed("a frame does not match its checksum"));
                }
            }
        }
        Ok(EncodedSection { header, blocks: vec![blocks], index })
    };
    decode_directory(segment, origin)?.into_iter().map(extract_section).collect()
}

/// Decodes every block of a whole segment.
#[cfg(test)]
pub(crate) fn decode_entries(segment: &Bytes) -> Result<Vec<Entry>, DecodeError> {
    use super::block::decode_block;
    use super::run::RunIndex;

    let mut entries = Vec::new();
    for section in split_segment(segment, None)? {
        let SectionHeader { partition, epoch, .. } = section.header;
        let mut frames = &section.blocks[0][..];
        for block in RunIndex::decode(&section.index)?.blocks {
            let frame = frames
                .split_off(..block.stored_bytes as usize)
                .ok_or_else(|| report_malformed("a block is truncated"))?;
            for Piece { key, metadata, kind, data } in decode_block(frame)? {
                let PieceKind::Fragment { offset, is_last } = kind else {
                    return Err(report_malformed("a segment holds a chunk"));
                };
                entries.push(Entry { key, partition, epoch, metadata, offset, is_last, data });
            }
        }
    }
    Ok(entries)
}

/// The object's bytes `range`, out of `content`, which starts at `content_offset` in the object.
pub(crate) fn slice_range(
    content: &Bytes,
    content_offset: u64,
    range: &Range<u64>,
) -> Result<Bytes, DecodeError> {
    if content_offset > range.start
        || range.start > range.end
        || range.end - content_offset > content.len() as u64
    {
        return Err(report_malformed(format!("range {range:?} is outside its object")));
    }
    Ok(content.slice((range.start - content_offset) as usize..(range.end - content_offset) as usize))
}
