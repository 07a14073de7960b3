//! Plans a visit: the sections that follow a partition's position, across its epochs and splits.

use std::ops::Range;
use std::sync::Arc;

use futures::future::try_join_all;
use pindb_protocol::partition_manifest::{LogPosition, LogRange, PartitionManifest};
use pindb_protocol::{BatchIndex, Epoch, LogId, PartitionId, SegmentReference};

use super::cursor::Position;
use super::logs::{Hole, LogCache, OpenSegment};
use super::{ChangeFeed, ChangeFeedError, Shard};
use crate::error::{ArchiveError, Result};
use crate::format::paths::SEGMENT_DIRECTORY;
use crate::format::segment::Section;
use crate::maintenance::garbage_collection::get_oldest_start;

/// A partition with a longer backlog waits for its next visit, so that all partitions advance together.
const MAX_SEGMENTS_PER_VISIT: usize = 16;
const MANIFEST_PERIODS_PER_RETENTION: u64 = 16;
const MAX_MANIFEST_PERIOD_SECONDS: u64 = 120;

/// Steps change the cursor in their order. A page can end after any of them.
pub(super) enum Step {
    /// The descendants take over the position of `ancestor`.
    Split {
        ancestor: PartitionId,
        descendants: Vec<PartitionId>,
    },
    Read(Arc<SectionRead>),
    /// Ends a visit. No commit lies between the last read and `end`.
    Advance {
        partition: PartitionId,
        end: Position,
        has_more: bool,
    },
}

/// Consecutive sections of one segment.
pub(super) struct SectionRead {
    pub partition: PartitionId,
    pub range: LogRange,
    pub segment: Arc<OpenSegment>,
    pub sections: Vec<Section>,
    /// Its offset, if any, is in the first of `sections`.
    pub start: Position,
}

impl SectionRead {
    pub fn get_byte_range(&self) -> Range<u64> {
        let block_offset = self.start.offset.map_or(0, |offset| offset.block_offset);
        self.sections[0].blocks.start + block_offset..self.sections[self.sections.len() - 1].blocks.end
    }
}

pub(super) struct Planner {
    pub feed: Arc<ChangeFeed>,
    pub logs: LogCache,
    pub shard: Shard,
}

fn get_epoch_end(epoch: Epoch) -> LogPosition {
    LogPosition { epoch: epoch.next(), batch: BatchIndex(0) }
}

fn format_hole(log_id: LogId, batch: BatchIndex) -> String {
    format!("{SEGMENT_DIRECTORY}/{log_id}/ at batch {batch}")
}

fn create_missing_segment_error(log_id: LogId, batch: BatchIndex) -> ChangeFeedError {
    let problem = format!("the segment with batch {batch} is missing");
    ArchiveError::from_damage(format_args!("{SEGMENT_DIRECTORY}/{log_id}/"), problem).into()
}

impl Planner {
    pub async fn plan_visit(
        &self,
        partition: PartitionId,
        position: Option<Position>,
    ) -> Result<Vec<Step>, ChangeFeedError> {
        // The node's routes name the log, so a consumer that keeps up reads a partition's manifest only once in each
        // period. Without that read, an outdated route could hide a later epoch until its changes expire.
        let manifest_period = self.get_manifest_period(partition);
        if let Some(position @ Position { next, .. }) = position
            && position.manifest_period == manifest_period
            && let Some((epoch, log_id)) = self.feed.directory.get_latest_claim(partition)
            && epoch == next.epoch
            && let log = self.logs.get_manifest(log_id).await?
            && !log.is_closed()
            && log.get_pruned_index() < next.batch
        {
            let range = LogRange { partition, epoch, log_id, first_batch: BatchIndex(0), last_batch: None };
            return self.plan_ranges(partition, &[range], position).await;
        }
        let leaves = match self.read_leaves(partition).await {
            // The first claim of a root partition creates its manifest.
            Err(ArchiveError::NotFound(_)) if position.unwrap_or_default().next == LogPosition::default() => {
                vec![PartitionManifest::new(partition)]
            }
            result => result?,
        };
        let descendants = leaves.iter().map(|leaf| leaf.partition).collect();
        let mut steps = vec![Step::Split { ancestor: partition, descendants }];
        for leaf in leaves {
            let oldest = get_oldest_start(&leaf);
            let start = position.unwrap_or_else(|| self.get_start_position(&leaf));
            let start = Position { manifest_period, ..start };
            // The manifest has dropped the log ranges before that epoch.
            if start.next.epoch < oldest.epoch {
                return Err(ChangeFeedError::CursorExpired(leaf.partition));
            }
            match self.plan_ranges(leaf.partition, &leaf.log_ranges, start).await {
                // The retention window has moved during the visit, so the page is repeated with new manifests.
                Err(ChangeFeedError::CursorExpired(_)) if position.is_none() => {
                    let problem = format!("the records from {oldest:?} on were deleted");
                    return Err(ArchiveError::from_damage(partition, problem).into());
                }
                result => steps.extend(result?),
            }
        }
        Ok(steps)
    }

    /// The periods of different partitions end at different times.
    fn get_manifest_period(&self, partition: PartitionId) -> u8 {
        let archive = &self.feed.archive;
        let period_seconds = archive.config().retention_seconds / MANIFEST_PERIODS_PER_RETENTION;
        let period_ms = 1000 * period_seconds.clamp(1, MAX_MANIFEST_PERIOD_SECONDS);
        ((archive.get_wall_time_ms() + (partition.first_hash >> 32)) / period_ms) as u8
    }

    /// The start of the retention window. Earlier restore points are in their grace period, and can expire at any time.
    fn get_start_position(&self, leaf: &PartitionManifest) -> Position {
        let archive = &self.feed.archive;
        let retention_ms = archive.config().retention_seconds.saturating_mul(1000);
        let index = leaf.find_window_start_index(archive.get_wall_time_ms(), retention_ms);
        let starts = leaf.iterate_checkpoints().skip(index).map(|checkpoint| checkpoint.replay_start);
        let start = starts.min().unwrap_or_default();
        Position { origin: Some(start), ..start.into() }
    }

    /// The leaves of `partition`, each with the start of its retention window.
    pub async fn find_start_positions(&self, partition: PartitionId) -> Result<Vec<(PartitionId, Position)>> {
        let leaves = match self.read_leaves(partition).await {
            // The partition is new, or its visit will report the damage. No commit precedes this position.
            Err(error) if error.is_damage() => return Ok(vec![(partition, Position::default())]),
            result => result?,
        };
        Ok(leaves.iter().map(|leaf| (leaf.partition, self.get_start_position(leaf))).collect())
    }

    /// The leaves of `root`, each with the position after its last archived commit.
    pub async fn find_end_positions(&self, root: PartitionId) -> Result<Vec<(PartitionId, Position)>> {
        if let Some((epoch, log_id)) = self.feed.directory.get_latest_claim(root) {
            return Ok(vec![(root, self.find_log_end(epoch, log_id).await?.into())]);
        }
        let leaves = match self.read_leaves(root).await {
            Err(ArchiveError::NotFound(_)) => return Ok(vec![(root, Position::default())]),
            result => result?,
        };
        let mut positions = Vec::new();
        for leaf in leaves {
            let end = match leaf.log_ranges.last() {
                Some(&LogRange { epoch, log_id, last_batch: None, .. }) => {
                    self.find_log_end(epoch, log_id).await?
                }
                _ => get_epoch_end(leaf.epoch),
            };
            positions.push((leaf.partition, end.into()));
        }
        Ok(positions)
    }

    async fn find_log_end(&self, epoch: Epoch, log_id: LogId) -> Result<LogPosition> {
        Ok(LogPosition { epoch, batch: self.logs.get_manifest(log_id).await?.archived_index.next() })
    }

    async fn read_leaves(&self, partition: PartitionId) -> Result<Vec<PartitionManifest>> {
        let _permit = self.feed.manifest_permits.acquire().await;
        let mut leaves = self.feed.archive.read_leaves_within(partition).await?;
        leaves.retain(|leaf| self.shard.overlaps(&leaf.partition));
        leaves.sort_by_key(|leaf| leaf.partition);
        Ok(leaves)
    }

    async fn plan_ranges(
        &self,
        partition: PartitionId,
        ranges: &[LogRange],
        start: Position,
    ) -> Result<Vec<Step>, ChangeFeedError> {
        let (mut next, mut has_more) = (start.next, false);
        let mut inputs: Vec<(LogRange, LogPosition, SegmentReference)> = Vec::new();
        for &range in ranges.iter().filter(|range| range.epoch >= start.next.epoch) {
            next = next.max(LogPosition { epoch: range.epoch, batch: range.first_batch });
            let log = self.logs.get_manifest(range.log_id).await?;
            let last_batch = range.last_batch.unwrap_or(log.archived_index);
            while next.batch <= last_batch.min(log.archived_index) && inputs.len() < MAX_SEGMENTS_PER_VISIT {
                next.batch = match self.logs.find_segment(&log, next.batch).await? {
                    Ok(segment) => {
                        inputs.push((range, next, segment.clone()));
                        segment.last_batch.next()
                    }
                    Err(hole) => self.skip_hole(partition, &range, next, hole).await?,
                };
            }
            has_more = next.batch <= last_batch;
            if has_more || range.last_batch.is_none() {
                break;
            }
            next = get_epoch_end(range.epoch);
        }

        let segments = inputs.iter().map(|(range, _, segment)| self.logs.open_segment(range.log_id, segment));
        let mut steps = Vec::new();
        for (segment, &(range, next, _)) in try_join_all(segments).await?.into_iter().zip(&inputs) {
            let is_unread = |Section { header, .. }: &&Section| {
                (header.partition, header.epoch) == (range.partition, range.epoch)
                    && header.last_batch >= next.batch
            };
            let sections = Vec::from_iter(segment.sections.iter().filter(is_unread).cloned());
            let offset = start.offset.filter(|offset| {
                next == start.next && sections.first().is_some_and(|section| offset.is_in_section(section))
            });
            // A page that resumes inside a section finishes that section before it visits the other partitions.
            let (resumed, remaining) = sections.split_at(offset.is_some().into());
            for (sections, offset) in [(resumed, offset), (remaining, None)] {
                if !sections.is_empty() {
                    let (segment, sections) = (segment.clone(), sections.to_vec());
                    let start = Position { next, offset, ..start };
                    steps.push(Step::Read(Arc::new(SectionRead {
                        partition,
                        range,
                        segment,
                        sections,
                        start,
                    })));
                }
            }
        }
        // Every commit that began before the origin was archived when the origin was chosen.
        let origin = start.origin.filter(|_| has_more);
        let end = Position { next, offset: None, origin, ..start };
        steps.push(Step::Advance { partition, end, has_more });
        Ok(steps)
    }

    /// Returns the batch after `hole`, which begins at `position`, if the hole held no commit of `partition`.
    ///
    /// Garbage collection keeps a partition's records from its oldest restore point on, and that point only advances.
    /// The manifest must therefore be read after the listing that showed the hole.
    async fn skip_hole(
        &self,
        partition: PartitionId,
        range: &LogRange,
        position: LogPosition,
        hole: Hole,
    ) -> Result<BatchIndex, ChangeFeedError> {
        // Garbage collection deletes no segment while it needs an earlier one of the same log.
        if self.feed.archive.has_retained_segment(range.log_id, &hole.previous_segments).await? {
            return Err(create_missing_segment_error(range.log_id, position.batch));
        }
        let previous_end = hole.previous_segments.iter().map(|segment| segment.last_batch.next()).max();
        let hole_start =
            LogPosition { batch: previous_end.unwrap_or_default().max(range.first_batch), ..position };
        for leaf in self.read_leaves(partition).await? {
            let oldest = get_oldest_start(&leaf);
            if position < oldest {
                return Err(ChangeFeedError::CursorExpired(partition));
            }
            let end = LogPosition { batch: hole.next_batch, ..position };
            // A checkpoint that starts within the hole's earlier part may already have the commits of its later part.
            self.feed.archive.check_hole_is_empty(&leaf, hole_start.max(oldest)..end).await.map_err(
                |error| match error {
                    ArchiveError::Corrupt(problem) => {
                        ArchiveError::from_damage(format_hole(range.log_id, position.batch), problem)
                    }
                    error => error,
                },
            )?;
        }
        Ok(hole.next_batch)
    }

    /// Tells expiry from damage, for a commit that began at or before `position`, which no segment holds.
    pub async fn check_fragment_has_expired(
        &self,
        read: &SectionRead,
        position: LogPosition,
    ) -> Result<(), ChangeFeedError> {
        // If the commit spans the oldest start, that start is a fragment of the partition, and otherwise the commit's
        // first fragment follows it. Garbage collection keeps that fragment's segment and all later ones.
        if self.read_leaves(read.partition).await?.iter().all(|leaf| get_oldest_start(leaf) <= position) {
            return Err(create_missing_segment_error(read.range.log_id, position.batch));
        }
        Ok(())
    }
}
