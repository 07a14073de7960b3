//! A run's index in the compact form that stays in memory, and the reads that load it.

use std::cmp::Ordering;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use pindb_protocol::partition_manifest::{LayerReference, LogPosition, LogRange};
use pindb_protocol::{DecodeError, EntityKey, EntityMetadata, LogId, SegmentReference, Sequence};

use super::fingerprint_filter::FingerprintFilter;
use super::index_rebuild::summarize_rebuilt_index;
use crate::Archive;
use crate::disk_cache::CachedPart;
use crate::error::{ArchiveError, Result};
use crate::format::frame::{has_valid_checksum, report_malformed};
use crate::format::paths::{format_layer_path, format_segment_path};
use crate::format::run::{BlockSpan, BlockSummary, RunIndex};
use crate::format::segment::{Section, SectionHeader, SegmentOrigin, decode_directory, slice_range};
use crate::store::read_cache::Region;

/// A segment up to this size is read with one request, which saves a serial request for each partition's blocks.
const MAX_WHOLE_SEGMENT_BYTES: u64 = 1 << 20;

/// The metadata of each entity that has a commit in a run.
pub(crate) type EntityUpdates = Vec<(EntityKey, EntityMetadata)>;

/// Stands for a key in memory. Pieces carry their keys, so a collision only costs reading another block.
pub(crate) fn compute_fingerprint(key: &EntityKey) -> u32 {
    // A key store has the hash of its entity.
    key.partition_hash() as u32 ^ u32::from(key.is_key_store())
}

pub(super) fn format_last_part_path(layer: &LayerReference) -> String {
    format_layer_path(&layer.id, layer.part_count.saturating_sub(1))
}

pub(crate) struct RunSummary {
    pub time_ms: u64,
    /// The uncompressed size of all blocks.
    pub content_bytes: u64,
    pub has_deletions: bool,
    pub has_cleared_key_stores: bool,
    /// The number of blocks that lie between the first and the last block of one entity.
    pub continuation_block_count: usize,
    /// Why the summary had to be rebuilt from the blocks.
    pub index_damage: Option<Box<ArchiveError>>,
    pub started_commits: Vec<(EntityKey, Sequence)>,
    pub finished_commits: Vec<(EntityKey, Sequence)>,
    /// Ordered by fingerprint, then by block.
    pub spans: Box<[(u32, BlockSpan)]>,
    filter: FingerprintFilter,
    /// Each block with its offset from the run's first block in the same part.
    blocks: Box<[(u64, BlockSummary)]>,
    part_bytes: Box<[u64]>,
}

impl RunSummary {
    pub fn decode(frame: &[u8]) -> Result<(Self, EntityUpdates), DecodeError> {
        Self::from_index(RunIndex::decode(frame)?)
    }

    pub(super) fn from_index(index: RunIndex) -> Result<(Self, EntityUpdates), DecodeError> {
        let RunIndex { time_ms, blocks, entities, started_commits, finished_commits } = index;
        let mut part_bytes: Vec<u64> = Vec::new();
        let mut located_blocks = Vec::with_capacity(blocks.len());
        for &block in &blocks {
            if block.part_index as usize == part_bytes.len() {
                part_bytes.push(0);
            }
            let offset = part_bytes
                .get_mut(block.part_index as usize)
                .ok_or_else(|| report_malformed("a part has no block"))?;
            located_blocks.push((*offset, block));
            *offset += u64::from(block.stored_bytes);
        }
        let mut spans: Box<[_]> = entities
            .iter()
            .flat_map(|entity| entity.spans.iter().map(|&span| (compute_fingerprint(&entity.key), span)))
            .collect();
        if spans.iter().any(|(_, span)| span.block_index as usize >= blocks.len()) {
            return Err(report_malformed("an index names a block that does not exist"));
        }
        spans.sort_unstable_by_key(|&(fingerprint, span)| (fingerprint, span.block_index, span.first_chunk));
        let updates: EntityUpdates =
            entities.into_iter().filter_map(|entity| Some((entity.key, entity.metadata?))).collect();
        let summary = Self {
            time_ms,
            content_bytes: blocks.iter().map(|block| u64::from(block.content_bytes)).sum(),
            has_deletions: updates.iter().any(|(_, metadata)| metadata.page_count == 0),
            has_cleared_key_stores: updates.iter().any(|(key, metadata)| metadata.clears_key_store(key)),
            continuation_block_count: spans.windows(3).filter(|window| window[0].0 == window[2].0).count(),
            index_damage: None,
            started_commits,
            finished_commits,
            filter: FingerprintFilter::new(spans.iter().map(|entry| entry.0)),
            spans,
            blocks: located_blocks.into(),
            part_bytes: part_bytes.into(),
        };
        Ok((summary, updates))
    }

    pub fn find_spans(&self, key: &EntityKey) -> impl Iterator<Item = BlockSpan> + use<'_> {
        let fingerprint = compute_fingerprint(key);
        let spans = if self.filter.may_contain(fingerprint) { &self.spans[..] } else { &[] };
        let start = spans.partition_point(|entry| entry.0 < fingerprint);
        spans[start..].iter().take_while(move |entry| entry.0 == fingerprint).map(|entry| entry.1)
    }
}

/// A layer, or a section of a segment, with its location.
#[derive(Clone)]
pub(crate) struct Run {
    pub summary: Arc<RunSummary>,
    /// The region of each part.
    regions: Arc<[Region]>,
    first_block_offset: u64,
    /// The entry of each part in the disk cache, which keeps it there.
    cached_parts: Arc<[Arc<CachedPart>]>,
    index_part: Arc<CachedPart>,
}

#[derive(Clone)]
pub(crate) struct LogRun {
    pub header: SectionHeader,
    pub run: Run,
}

impl LogRun {
    pub fn get_start_position(&self) -> LogPosition {
        LogPosition { epoch: self.header.epoch, batch: self.header.first_batch }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct BlockAddress {
    pub region: Region,
    pub start: u64,
    pub end: u64,
    pub content_bytes: u32,
    pub part: Arc<CachedPart>,
    pub offset_in_part: u64,
}

impl Ord for BlockAddress {
    fn cmp(&self, other: &Self) -> Ordering {
        (&self.region, self.start).cmp(&(&other.region, other.start))
    }
}

impl PartialOrd for BlockAddress {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for BlockAddress {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for BlockAddress {}

impl BlockAddress {
    pub fn find_extents(&self) -> impl Iterator<Item = Region> + '_ {
        self.region.find_extents(self.start..self.end)
    }
}

impl Run {
    /// False only if the run has no piece of `key`.
    pub fn may_contain(&self, key: &EntityKey) -> bool {
        self.summary.find_spans(key).next().is_some()
    }

    /// The blocks that can hold `key`'s pieces for `chunks`.
    pub fn find_blocks(
        &self,
        key: &EntityKey,
        chunks: RangeInclusive<u32>,
    ) -> impl Iterator<Item = BlockAddress> + use<'_> {
        let is_requested =
            move |span: &BlockSpan| span.first_chunk <= *chunks.end() && *chunks.start() <= span.last_chunk;
        self.summary
            .find_spans(key)
            .filter(is_requested)
            .map(|span| self.locate_block(span.block_index as usize))
    }

    pub fn iterate_blocks(&self) -> impl ExactSizeIterator<Item = BlockAddress> + '_ {
        (0..self.summary.blocks.len()).map(|block_index| self.locate_block(block_index))
    }

    /// The indexes of the blocks that the disk cache lacks, in ascending order.
    pub fn find_missing_blocks(&self) -> Vec<u32> {
        let mut filters = Vec::from_iter(self.cached_parts.iter().map(|part| part.create_range_filter()));
        let blocks = (0..).zip(&self.summary.blocks).filter(|&(_, &(offset, block))| {
            !filters[block.part_index as usize](offset..offset + u64::from(block.stored_bytes))
        });
        blocks.map(|(block_index, _)| block_index).collect()
    }

    pub fn iterate_missing_blocks(&self) -> impl Iterator<Item = BlockAddress> + '_ {
        self.find_missing_blocks().into_iter().map(|block_index| self.locate_block(block_index as usize))
    }

    pub fn iterate_cached_parts(&self) -> impl Iterator<Item = &Arc<CachedPart>> {
        self.cached_parts.iter().chain([&self.index_part])
    }

    pub fn locate_block(&self, block_index: usize) -> BlockAddress {
        let (offset, block) = self.summary.blocks[block_index];
        let start = self.first_block_offset + offset;
        let region = self.regions[block.part_index as usize].clone();
        BlockAddress {
            region,
            start,
            end: start + u64::from(block.stored_bytes),
            content_bytes: block.content_bytes,
            part: self.cached_parts[block.part_index as usize].clone(),
            offset_in_part: offset,
        }
    }
}

impl Archive {
    /// The entry in the disk cache of a section that was encoded at `time_ms` into `block_bytes` bytes.
    pub(crate) fn get_section_part(
        &self,
        log_id: LogId,
        header: SectionHeader,
        time_ms: u64,
        block_bytes: u64,
    ) -> Arc<CachedPart> {
        // One batch index never has two payloads (R3). The time and the size tell two encodings of them apart.
        let SectionHeader { partition, epoch, first_batch, last_batch } = header;
        self.get_cached_part(&format!(
            "{log_id} {partition} {epoch} {first_batch} {last_batch} {time_ms} {block_bytes}"
        ))
    }

    async fn download_index(
        &self,
        path: &Arc<str>,
        part: &Arc<CachedPart>,
        range: Range<u64>,
    ) -> Result<Bytes> {
        let content = self.read_index_range(path, range.clone()).await?;
        self.to_background().copy_index_to_disk(part, range.start, vec![content.clone()]);
        Ok(content)
    }

    pub(crate) fn get_layer_index_part(&self, layer: &LayerReference) -> Arc<CachedPart> {
        self.get_index_part(&format_last_part_path(layer))
    }

    pub(crate) async fn read_layer_index(
        &self,
        layer: &LayerReference,
        part: &Arc<CachedPart>,
    ) -> Result<Bytes> {
        let range = layer.index_offset..layer.index_offset.saturating_add(layer.index_bytes);
        match self.read_index_from_disk(part, range.clone(), has_valid_checksum).await {
            Some(frame) => Ok(frame),
            None => self.download_index(&format_last_part_path(layer).into(), part, range).await,
        }
    }

    pub(crate) async fn load_layer(&self, layer: &LayerReference) -> Result<(Run, EntityUpdates)> {
        let index_part = self.get_layer_index_part(layer);
        let frame = self.read_layer_index(layer, &index_part).await?;
        let (summary, updates) = match self.run_decoder(move || RunSummary::decode(&frame)).await {
            Ok(decoded) => decoded,
            Err(error) => summarize_rebuilt_index(
                Box::pin(self.rebuild_layer_index(layer, error, RunIndex::add_part)).await?,
            )?,
        };
        let regions: Arc<[Region]> = (0..)
            .zip(&summary.part_bytes)
            .map(|(part_index, &end)| Region {
                path: format_layer_path(&layer.id, part_index).into(),
                start: 0,
                end,
            })
            .collect();
        let cached_parts = regions.iter().map(|region| self.get_cached_part(&region.path)).collect();
        Ok((
            Run { summary: Arc::new(summary), regions, first_block_offset: 0, cached_parts, index_part },
            updates,
        ))
    }

    pub(crate) async fn read_directory(
        &self,
        log_id: LogId,
        segment: &SegmentReference,
    ) -> Result<Vec<Section>> {
        let path: Arc<str> = format_segment_path(log_id, segment).into();
        match self.read_directory_from_disk(&self.get_index_part(&path), segment.object_bytes).await {
            Some(sections) => Ok(sections),
            None => Ok(self.read_suffix(log_id, segment, segment.index_offset).await?.0),
        }
    }

    /// Returns a segment's directory, and its bytes from `offset` on.
    async fn read_suffix(
        &self,
        log_id: LogId,
        segment: &SegmentReference,
        offset: u64,
    ) -> Result<(Vec<Section>, Bytes)> {
        let path: Arc<str> = format_segment_path(log_id, segment).into();
        let (range, origin) = (offset..segment.object_bytes, Some(SegmentOrigin::new(log_id, segment)));
        let mut suffix = self.read_index_range(&path, range.clone()).await?;
        let mut sections = decode_directory(&suffix, origin);
        if sections.is_err() && self.suspect_copies(&path) {
            suffix = Box::pin(self.read_index_range(&path, range)).await?;
            sections = decode_directory(&suffix, origin);
        }
        Ok((sections.map_err(|error| ArchiveError::from_damage(path, error))?, suffix))
    }

    /// Loads the segment's runs within `range`. A merge copies runs unchanged, so the indexes of those in
    /// `known_runs` are not read again and yield no updates.
    pub(crate) async fn load_log_runs(
        &self,
        range: &LogRange,
        segment: &SegmentReference,
        known_runs: &[LogRun],
    ) -> Result<(Vec<LogRun>, EntityUpdates)> {
        let is_read_whole = segment.object_bytes <= MAX_WHOLE_SEGMENT_BYTES;
        let path: Arc<str> = format_segment_path(range.log_id, segment).into();
        let index_part = self.get_index_part(&path);
        let (mut sections, suffix) =
            match self.read_directory_from_disk(&index_part, segment.object_bytes).await {
                Some(sections) => (sections, Bytes::new()),
                None => {
                    let offset = if is_read_whole { 0 } else { segment.index_offset };
                    let (sections, suffix) = self.read_suffix(range.log_id, segment, offset).await?;
                    let indexes = slice_range(&suffix, offset, &(segment.index_offset..segment.object_bytes));
                    self.to_background().copy_index_to_disk(
                        &index_part,
                        segment.index_offset,
                        Vec::from_iter(indexes),
                    );
                    (sections, suffix)
                }
            };
        let suffix_offset = segment.object_bytes - suffix.len() as u64;
        sections.retain(|Section { header, .. }| {
            (header.partition, header.epoch) == (range.partition, range.epoch)
                && header.last_batch >= range.first_batch
        });
        let (Some(first), Some(last)) = (sections.first(), sections.last()) else {
            return Ok(Default::default());
        };
        // If the whole segment was read, its entry in the read cache is the region's only extent.
        let (start, end) =
            if is_read_whole { (0, segment.object_bytes) } else { (first.blocks.start, last.blocks.end) };
        let region = Region { path: path.clone(), start, end };
        let find_summary = |section: &Section| {
            known_runs
                .iter()
                .find(|known| known.header == section.header)
                .map(|known| known.run.summary.clone())
        };
        let summaries: Vec<_> = sections.iter().map(find_summary).collect();
        let (indexes, indexes_offset) =
            if suffix_offset <= first.index.start || summaries.iter().all(Option::is_some) {
                (suffix, suffix_offset)
            } else if let Some(indexes) = self.read_section_indexes_from_disk(&index_part, &sections).await {
                (indexes, first.index.start)
            } else {
                let index_range = first.index.start..last.index.end;
                (self.download_index(&path, &index_part, index_range).await?, first.index.start)
            };
        let decode_section = move |(section, summary): (Section, Option<Arc<RunSummary>>)| {
            let decoded = match summary {
                Some(summary) => Ok((summary, Vec::new())),
                None => slice_range(&indexes, indexes_offset, &section.index)
                    .and_then(|frame| RunSummary::decode(&frame))
                    .map(|(summary, updates)| (Arc::new(summary), updates)),
            };
            (section, decoded)
        };
        let decode_sections = || Vec::from_iter(std::iter::zip(sections, summaries).map(decode_section));
        let regions: Arc<[Region]> = Arc::new([region]);
        let (mut runs, mut all_updates) = (Vec::new(), Vec::new());
        for (Section { header, blocks, .. }, decoded) in self.run_decoder(decode_sections).await {
            let block_bytes = blocks.end.saturating_sub(blocks.start);
            let (summary, updates) = match decoded {
                Ok(decoded) => decoded,
                Err(error) => {
                    let parts = vec![(path.to_string(), Some(blocks.clone()))];
                    let rebuild = self.rebuild_index(parts, block_bytes, error, RunIndex::add_part);
                    let (summary, updates) = summarize_rebuilt_index(Box::pin(rebuild).await?)?;
                    (Arc::new(summary), updates)
                }
            };
            if *summary.part_bytes != [block_bytes] || blocks.start < start || blocks.end > end {
                return Err(ArchiveError::from_damage(
                    &path,
                    "a section's blocks do not match the directory",
                ));
            }
            all_updates.extend(updates);
            let cached_parts =
                Arc::new([self.get_section_part(range.log_id, header, summary.time_ms, block_bytes)]);
            runs.push(LogRun {
                header,
                run: Run {
                    summary,
                    regions: regions.clone(),
                    first_block_offset: blocks.start,
                    cached_parts,
                    index_part: index_part.clone(),
                },
            });
        }
        Ok((runs, all_updates))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::run::IndexedEntity;

    #[test]
    fn the_spans_of_a_block_are_ordered_by_chunk() {
        let keys = Vec::from_iter((0..8).map(|index| EntityKey::new("Class", &index.to_string()).unwrap()));
        let create_span =
            |index: u32| BlockSpan { block_index: index / 50, first_chunk: 2 * index, last_chunk: 2 * index };
        let entities = keys.iter().map(|key| IndexedEntity {
            key: key.clone(),
            metadata: None,
            spans: (0..200).map(create_span).collect(),
        });
        let blocks = vec![BlockSummary { part_index: 0, stored_bytes: 1, content_bytes: 1 }; 4];
        let index = RunIndex { blocks, entities: entities.collect(), ..RunIndex::default() };
        let (summary, _) = RunSummary::from_index(index).unwrap();
        assert!(keys.iter().all(|key| summary.find_spans(key).is_sorted_by_key(|span| span.first_chunk)));
    }
}
