//! Turns the blocks of sections into changes.

use std::collections::BTreeMap;
use std::ops::Range;

use pindb_protocol::commit_events::{MAX_EVENT_PREFIX_BYTES, iterate_commit_events, split_events};
use pindb_protocol::partition_manifest::LogPosition;
use pindb_protocol::{BatchIndex, EntityFilter, EntityKey, Sequence};

use super::cursor::{Position, SectionOffset};
use super::plan::{Planner, SectionRead};
use super::{Change, ChangeFeedError, Shard};
use crate::error::{ArchiveError, Result};
use crate::format::block::{Piece, PieceKind, decode_block};
use crate::format::frame::take_frame;
use crate::restore::pieces::{PieceQuery, collect_addresses};
use crate::store::read_cache::ReadMode;

/// The room that is left in a page.
#[derive(Clone, Copy)]
pub(super) struct Capacity {
    pub change_count: usize,
    /// For keys and events. The last record may exceed it.
    pub byte_count: usize,
}

impl Capacity {
    pub fn is_exhausted(self) -> bool {
        self.change_count == 0 || self.byte_count == 0
    }
}

pub(super) struct DecodedChanges {
    pub changes: Vec<Change>,
    /// The indexes of the changes of each record whose first fragment precedes the read, with the last batch of its
    /// section.
    pub without_events: Vec<(Range<usize>, BatchIndex)>,
    /// It has an offset if `capacity` or the content ran out before the end of the read.
    pub end: Position,
    pub capacity: Capacity,
    /// The compressed size of the decoded blocks.
    pub block_bytes: u64,
}

fn extract_events(key: &EntityKey, deltas_prefix: &[u8]) -> Result<Vec<u8>> {
    Ok(split_events(deltas_prefix).map_err(|error| ArchiveError::from_damage(key, error))?.0.to_vec())
}

/// Gives consecutive `changes` of one record their parts of the record's `events`.
pub(super) fn assign_events(changes: &mut [Change], events: &[u8]) {
    let Some(Change { sequence, metadata, .. }) = changes.first() else { return };
    let skipped_count = (sequence.0 - metadata.get_first_sequence().0) as usize;
    for (events, change) in
        iterate_commit_events(events, metadata.merged_count).skip(skipped_count).zip(changes)
    {
        change.events = events.to_vec();
    }
}

/// `content` is a prefix of the bytes of `read`. A commit counts at its last fragment, so one that the end of its
/// log cut short is never reported (R8).
pub(super) fn decode_changes(
    read: &SectionRead,
    mut content: &[u8],
    shard: Shard,
    filter: &EntityFilter,
    capacity: Capacity,
) -> Result<DecodedChanges> {
    let report_damage = |error| ArchiveError::from_damage(&read.segment.path, error);
    // After a split, the sections also hold the commits of other partitions.
    let (first_hash, last_hash) = shard.get_bounds();
    let hashes = first_hash.max(read.partition.first_hash)..=last_hash.min(read.partition.last_hash);
    let content_end = read.get_byte_range().start + content.len() as u64;
    let mut decoded = DecodedChanges {
        changes: Vec::new(),
        without_events: Vec::new(),
        end: read.start,
        capacity,
        block_bytes: 0,
    };
    for section in &read.sections {
        // The start of an incomplete commit's deltas. Its fragments are consecutive within a section.
        let mut incomplete: Option<(EntityKey, Vec<u8>)> = None;
        while let object_offset = content_end - content.len() as u64
            && object_offset < section.blocks.end
        {
            let block_offset = object_offset.saturating_sub(section.blocks.start);
            let first_index = decoded.end.offset.map_or(0, |offset| offset.commit_index);
            decoded.end.next.batch = decoded.end.next.batch.max(section.header.first_batch);
            decoded.end.offset = Some(SectionOffset::new(section, block_offset, first_index));
            let pieces = match take_frame(&mut content) {
                Err(_) if content_end < section.blocks.end => return Ok(decoded),
                frame => frame.and_then(decode_block).map_err(report_damage)?,
            };
            decoded.block_bytes += content_end - content.len() as u64 - object_offset;
            let mut end_index = 0;
            for Piece { key, metadata, kind, data } in pieces {
                let index = end_index.max(first_index);
                end_index += metadata.merged_count as usize + 1;
                if index >= end_index {
                    continue;
                }
                let PieceKind::Fragment { offset, is_last } = kind else {
                    return Err(ArchiveError::from_damage(&read.segment.path, "a segment holds a chunk"));
                };
                if !hashes.contains(&key.partition_hash()) || key.is_key_store() || !filter(&key) {
                    continue;
                }
                if decoded.capacity.is_exhausted() {
                    decoded.end.offset = Some(SectionOffset::new(section, block_offset, index));
                    return Ok(decoded);
                }
                incomplete.take_if(|(incomplete_key, _)| *incomplete_key != key);
                match &mut incomplete {
                    _ if offset == 0 && !is_last => incomplete = Some((key.clone(), data.to_vec())),
                    Some((_, prefix)) if prefix.len() < MAX_EVENT_PREFIX_BYTES => {
                        prefix.extend_from_slice(&data)
                    }
                    _ => {}
                }
                if !is_last {
                    continue;
                }
                let events = match incomplete.take() {
                    _ if offset == 0 => Some(extract_events(&key, &data)?),
                    Some((_, prefix)) => Some(extract_events(&key, &prefix)?),
                    None => None,
                };
                let max_event_bytes = (offset as usize + data.len()).min(MAX_EVENT_PREFIX_BYTES);
                let event_bytes = events.as_ref().map_or(max_event_bytes, Vec::len);
                let Capacity { change_count, byte_count } = &mut decoded.capacity;
                let name_bytes = key.class().len() + key.name().len();
                let commit_count =
                    (end_index - index).min(*change_count).min(byte_count.div_ceil(name_bytes));
                *change_count -= commit_count;
                *byte_count = byte_count.saturating_sub(commit_count * name_bytes + event_bytes);
                let first_sequence = metadata.sequence.0 - (end_index - index - 1) as u64;
                let indexes = decoded.changes.len()..decoded.changes.len() + commit_count;
                decoded.changes.extend((first_sequence..).take(commit_count).map(|sequence| Change {
                    key: key.clone(),
                    sequence: Sequence(sequence),
                    metadata,
                    events: Vec::new(),
                }));
                match events {
                    Some(events) => assign_events(&mut decoded.changes[indexes], &events),
                    None => decoded.without_events.push((indexes, section.header.last_batch)),
                }
                if index + commit_count < end_index {
                    decoded.end.offset =
                        Some(SectionOffset::new(section, block_offset, index + commit_count));
                    return Ok(decoded);
                }
            }
            decoded.end.offset = None;
        }
        decoded.end.next.batch = section.header.last_batch.next();
    }
    Ok(decoded)
}

impl Planner {
    /// Searches the log backwards from `batch` for the first fragments of `change`'s record, and returns its events.
    /// Returns `None` if the commit began before the retention window in which the cursor started.
    pub async fn find_events(
        &self,
        read: &SectionRead,
        change: &Change,
        mut batch: BatchIndex,
    ) -> Result<Option<Vec<u8>>, ChangeFeedError> {
        let (archive, log) = (&self.feed.archive, self.logs.get_manifest(read.range.log_id).await?);
        let mut fragments = BTreeMap::new();
        while let Ok(segment) = self.logs.find_segment(&log, batch).await? {
            let (mut runs, _) = archive.load_log_runs(&read.range, &segment, &[]).await?;
            runs.retain(|log_run| log_run.header.first_batch <= batch);
            for log_run in runs.into_iter().rev() {
                let query = PieceQuery::new(&change.key, 0..=0, [&log_run.run]);
                let mut blocks = archive.fetch_blocks(collect_addresses([&query]), ReadMode::Direct).await?;
                for piece in
                    archive.get_client().tasks.run_blocking(move || blocks.take_pieces(&query)).await?
                {
                    if let PieceKind::Fragment { offset, .. } = piece.kind
                        && piece.metadata == change.metadata
                        && offset < MAX_EVENT_PREFIX_BYTES as u64
                    {
                        fragments.insert(offset, piece.data);
                    }
                }
                if fragments.contains_key(&0) {
                    let prefix = Vec::from_iter(fragments.into_values()).concat();
                    return Ok(Some(extract_events(&change.key, &prefix)?));
                }
            }
            batch = BatchIndex(segment.first_batch.0.saturating_sub(1));
        }
        let position = LogPosition { epoch: read.range.epoch, batch };
        if read.start.origin.is_some_and(|origin| position < origin) {
            return Ok(None);
        }
        self.check_fragment_has_expired(read, position).await?;
        Err(ChangeFeedError::CursorExpired(read.partition))
    }
}
