//! Deletes the objects that no manifest needs and that no pending put can publish (R11).
//!
//! The owner of a partition collects the partition's layer directory. If the partition is in the default
//! placement group, it also collects the logs whose identifiers lie in its hash range. Every object thus has
//! one collector, with no coordination. Safety does not depend on that: what a manifest has stopped needing it
//! never needs again, so a decision stays right however long the collector pauses before it deletes.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use pindb_protocol::partition_manifest::{
    Checkpoint, LayerId, LogPosition, LogRange, PartitionChange, PartitionManifest,
};
use pindb_protocol::{
    LogChange, LogId, LogManifest, Mutation, PartitionId, PlacementGroup, PrunedRecords, SegmentReference,
};

use super::layer_writer::MaintenanceResult;
use crate::Archive;
use crate::error::{ArchiveError, Result, UpdateError};
use crate::format::paths::{
    SEGMENT_DIRECTORY, format_layer_directory, format_segment_path, parse_layer_path, parse_segment_path,
};
use crate::format::segment::{SectionHeader, SegmentOrigin, decode_directory};
use crate::replicated_store::has_single_copy;
use crate::restore::reader::PartitionReader;
use crate::store::hedging::REQUEST_TIMEOUT;
use crate::verification::find_gaps;

/// Commits outlast the retention window by one grace period, in which a new cursor of the change feed can read them.
const GRACE_PERIODS_PER_WINDOW: u64 = 16;
const CONCURRENT_DELETES: usize = 8;
const CONCURRENT_MANIFEST_READS: usize = 16;
/// The number of further reads that confirm the damage of a segment, before every partition's manifest is read.
const CONFIRMATION_READ_COUNT: usize = 8;
const CONFIRMATION_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) async fn collect_garbage(reader: &PartitionReader) -> MaintenanceResult {
    let archive = &reader.archive;
    let (time_ms, retention_ms) =
        (archive.get_wall_time_ms(), archive.config().retention_seconds.saturating_mul(1000));
    let retention_ms = retention_ms.saturating_add(retention_ms / GRACE_PERIODS_PER_WINDOW);
    reader
        .record_change(PartitionChange::RotateRestorePoints { epoch: reader.epoch, time_ms, retention_ms })
        .await?;
    let mut collector = Collector::new(archive);
    let mut result = collector.collect_layers(reader.partition).await;
    if reader.partition.group == PlacementGroup::DEFAULT {
        let PartitionId { first_hash, last_hash, .. } = reader.partition;
        for (log_id, segments) in archive.list_segment_copies(LogId(first_hash), LogId(last_hash)).await? {
            // One damaged log does not keep the others from being collected.
            result = result.and(collector.collect_segments(log_id, &segments).await);
        }
    }
    Ok(result.and(collector.damage.map_or(Ok(()), Err))?)
}

/// The position from which the partition's records are kept.
pub(crate) fn get_oldest_start(manifest: &PartitionManifest) -> LogPosition {
    manifest.iterate_checkpoints().map(|checkpoint| checkpoint.replay_start).min().unwrap_or_default()
}

impl Archive {
    /// Whether one of `segments` is readable, and holds records that garbage collection must keep.
    pub(crate) async fn has_retained_segment(
        &self,
        log_id: LogId,
        segments: &[SegmentReference],
    ) -> Result<bool> {
        let mut collector = Collector::new(self);
        for segment in segments.iter().rev() {
            match collector.find_segment_use(log_id, segment, get_oldest_start).await {
                Ok(SegmentUse::Needed) => return Ok(true),
                Ok(_) | Err(ArchiveError::NotFound(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(false)
    }

    /// Removes the segments that no restore replays from the log's manifest. Their objects stay.
    pub(crate) async fn prune_log(&self, log_id: LogId) -> Result<()> {
        let mut collector = Collector::new(self);
        collector.prune_log(log_id).await?;
        collector.damage.map_or(Ok(()), Err)
    }

    /// The ranges of the log that any partition replays over its current checkpoint. Returns `None` if a partition
    /// manifest is missing, damaged or rolled back, since its ranges are then unknown.
    async fn list_replay_ranges(&self, log_id: LogId) -> Result<Option<Vec<LogRange>>> {
        let recorded_partitions = self.list_recorded_partitions().await?;
        let roots = self.list_root_partitions().await?;
        let groups = BTreeSet::from_iter(roots.iter().map(|root| root.group));
        let is_group_missing = recorded_partitions.iter().any(|partition| !groups.contains(&partition.group));
        if is_group_missing || !find_gaps(&roots).is_empty() {
            return Ok(None);
        }
        let mut reads = stream::iter(roots)
            .map(|root| self.read_leaf_manifests(root))
            .buffer_unordered(CONCURRENT_MANIFEST_READS);
        let mut ranges = Vec::new();
        while let Some(result) = reads.next().await {
            let leaves = match result {
                Err(error) if error.is_damage() => return Ok(None),
                result => result?,
            };
            let leaf_ranges = leaves.iter().flat_map(PartitionManifest::get_replay_ranges);
            ranges.extend(leaf_ranges.filter(|range| range.log_id == log_id));
        }
        Ok(Some(ranges))
    }

    /// Every stored segment of the logs `first_log..=last_log`, recorded or not, in order of first batch.
    pub(crate) async fn list_segments(
        &self,
        first_log: LogId,
        last_log: LogId,
    ) -> Result<BTreeMap<LogId, Vec<SegmentReference>>> {
        let logs = self.list_segment_copies(first_log, last_log).await?.into_iter();
        Ok(logs
            .map(|(log_id, listed)| (log_id, listed.into_iter().map(|listed| listed.segment).collect()))
            .collect())
    }

    async fn list_segment_copies(
        &self,
        first_log: LogId,
        last_log: LogId,
    ) -> Result<BTreeMap<LogId, Vec<ListedSegment>>> {
        let bounds =
            format!("{SEGMENT_DIRECTORY}/{first_log}/0")..format!("{SEGMENT_DIRECTORY}/{last_log}/g");
        let mut logs: BTreeMap<LogId, Vec<ListedSegment>> = BTreeMap::new();
        for object in self.list_objects(SEGMENT_DIRECTORY, Some(bounds)).await? {
            if let Some((log_id, segment)) = parse_segment_path(&object) {
                logs.entry(log_id)
                    .or_default()
                    .push(ListedSegment { segment, is_durable: !has_single_copy(&object) });
            }
        }
        Ok(logs)
    }
}

struct ListedSegment {
    segment: SegmentReference,
    /// False if only one of three buckets has it. An interrupted upload leaves that, but so does the loss of a bucket.
    is_durable: bool,
}

/// Whether `manifest` or a later version of it can name the layer.
fn can_use_layer(manifest: &PartitionManifest, id: LayerId) -> bool {
    let next_id = manifest.create_layer_id(id.kind, id.nonce);
    let can_be_recorded =
        id.partition == manifest.partition && (id.epoch, id.number) >= (next_id.epoch, next_id.number);
    can_be_recorded && !Mutation::R11DeletePendingLayers.is_active()
        || manifest.iterate_checkpoints().flat_map(Checkpoint::iterate_all_layers).any(|layer| layer.id == id)
}

/// Whether `segment` is in no version of the log's manifest from `manifest` on, and other segments hold all
/// of its batches that count. `pruned_segments` must be durable.
fn is_superseded(
    segment: &SegmentReference,
    manifest: &LogManifest,
    pruned_segments: &[SegmentReference],
) -> bool {
    let contains_segment = |other: &SegmentReference| {
        other.first_batch <= segment.first_batch
            && segment.last_batch <= other.last_batch
            && (other.first_batch, other.last_batch) != (segment.first_batch, segment.last_batch)
    };
    manifest.end_index.is_some_and(|end_index| segment.last_batch > end_index)
        || manifest.segments.iter().chain(pruned_segments).any(contains_segment)
}

/// Whether only a restore point of `manifest`, and not its current checkpoint, may replay a batch of `segment`.
fn overlaps_history(manifest: &PartitionManifest, log_id: LogId, segment: &SegmentReference) -> bool {
    manifest.get_ranges_from(get_oldest_start(manifest)).any(|range| {
        let start = LogPosition { epoch: range.epoch, batch: range.first_batch.max(segment.first_batch) };
        range.log_id == log_id && range.overlaps(segment) && start < manifest.checkpoint.replay_start
    })
}

fn get_end_position(header: &SectionHeader) -> LogPosition {
    LogPosition { epoch: header.epoch, batch: header.last_batch }
}

enum SegmentUse {
    Needed,
    /// The segment has records, and each precedes the start of its partition.
    Unused(Vec<SectionHeader>),
    Empty,
    /// The directory is damaged or missing, so the segment's partitions are unknown.
    Unknown(ArchiveError),
}

struct Collector<'a> {
    archive: &'a Archive,
    /// The results of `read_unchecked_leaves`. An earlier manifest only keeps more objects.
    leaves: BTreeMap<PartitionId, Vec<PartitionManifest>>,
    /// The keys of `leaves` whose epoch records have reached those manifests.
    recorded_partitions: BTreeSet<PartitionId>,
    /// A damaged segment that could not be collected. It is reported once the other work is done.
    damage: Option<ArchiveError>,
}

impl<'a> Collector<'a> {
    fn new(archive: &'a Archive) -> Self {
        Self { archive, leaves: BTreeMap::new(), recorded_partitions: BTreeSet::new(), damage: None }
    }

    async fn get_leaves(&mut self, partition: PartitionId) -> Result<&[PartitionManifest]> {
        Ok(match self.leaves.entry(partition) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(self.archive.read_unchecked_leaves(partition).await?),
        })
    }

    async fn collect_layers(&mut self, partition: PartitionId) -> Result<()> {
        let mut garbage = Vec::new();
        for path in self.archive.list_paths(&format_layer_directory(partition)).await? {
            if let Some(id) = parse_layer_path(&path)
                && !self.get_leaves(id.partition).await?.iter().any(|manifest| can_use_layer(manifest, id))
            {
                garbage.push(path);
            }
        }
        self.delete_objects(garbage).await
    }

    async fn collect_segments(&mut self, log_id: LogId, listing: &[ListedSegment]) -> Result<()> {
        let manifest = self.prune_log(log_id).await?;
        let pruned = listing.iter().filter(|listed| listed.segment.last_batch <= manifest.get_pruned_index());
        let durable = Vec::from_iter(
            pruned.clone().filter(|listed| listed.is_durable).map(|listed| listed.segment.clone()),
        );
        let mut pruned = Vec::from_iter(pruned.map(|listed| listed.segment.clone()));
        let segments = listing.iter().map(|listed| &listed.segment);
        let mut garbage =
            Vec::from_iter(segments.filter(|segment| is_superseded(segment, &manifest, &durable)).cloned());
        pruned.retain(|segment| !garbage.contains(segment));
        let ends_log = manifest.is_closed() && manifest.segments.is_empty();
        garbage.extend_from_slice(self.find_expired_prefix(log_id, &pruned, ends_log).await?);
        self.delete_objects(garbage.iter().map(|segment| format_segment_path(log_id, segment)).collect())
            .await
    }

    async fn prune_log(&mut self, log_id: LogId) -> Result<LogManifest> {
        let manifest = self.archive.require_log_manifest(log_id).await?;
        let mut partitions = BTreeSet::new();
        let (unused, records) = self.find_checkpointed_prefix(&manifest, &mut partitions).await?;
        let Some(through_index) = unused.last().map(|segment| segment.last_batch) else {
            return Ok(manifest);
        };
        self.raise_epoch_records(partitions).await?;
        let change = LogChange::PruneSegments { through_index, records };
        self.archive.change_log_manifest(log_id, change).await.map_err(|error| match error {
            UpdateError::Archive(error) => error,
            UpdateError::Rejected(rejection) => ArchiveError::Invalid(rejection.to_string()),
        })
    }

    /// Makes the records of `partitions` reach the checkpoints in `self.leaves`. Until then, a rollback to an earlier
    /// checkpoint is not detected, and its restore would skip pruned segments.
    async fn raise_epoch_records(&mut self, partitions: BTreeSet<PartitionId>) -> Result<()> {
        let (archive, leaves) = (self.archive, &self.leaves);
        let raise_records = move |partition: PartitionId| async move {
            let raise = async {
                match &leaves[&partition][..] {
                    [leaf] if leaf.partition == partition => archive.raise_epoch_record(leaf).await,
                    _ => archive.raise_descendant_records(partition).await,
                }
            };
            let timeout_error = |_| {
                ArchiveError::Unavailable(format!("cannot raise the epoch record of partition {partition}"))
            };
            tokio::time::timeout(REQUEST_TIMEOUT, Box::pin(raise)).await.map_err(timeout_error).flatten()
        };
        let raises =
            Vec::from_iter(partitions.difference(&self.recorded_partitions).copied().map(raise_records));
        stream::iter(raises).buffer_unordered(CONCURRENT_MANIFEST_READS).try_collect::<()>().await?;
        self.recorded_partitions.extend(partitions);
        Ok(())
    }

    /// The leading segments of `log` that no restore of a current state replays, and their description. A damaged one may
    /// hold the only copy of a commit, unless it is outside every partition's replay ranges. `partitions` receives those
    /// with records in the segments.
    async fn find_checkpointed_prefix<'s>(
        &mut self,
        log: &'s LogManifest,
        partitions: &mut BTreeSet<PartitionId>,
    ) -> Result<(&'s [SegmentReference], PrunedRecords)> {
        let (log_id, segments, mut replay_ranges) = (log.log_id, &log.segments, None);
        let mut records = PrunedRecords::new(log.get_pruned_index().next());
        for (index, segment) in segments.iter().enumerate() {
            match self.find_segment_use(log_id, segment, |manifest| manifest.checkpoint.replay_start).await? {
                SegmentUse::Empty => continue,
                SegmentUse::Unused(headers) => {
                    partitions.extend(headers.iter().map(|header| header.partition));
                    headers
                        .iter()
                        .for_each(|header| records.add_record(header.partition, get_end_position(header)));
                    continue;
                }
                // The writer may have merged the segment since `log` was read.
                SegmentUse::Unknown(error @ ArchiveError::NotFound(_)) if !log.is_closed() => {
                    self.damage = Some(error);
                }
                SegmentUse::Unknown(error) => {
                    if replay_ranges.is_none() {
                        replay_ranges = Box::pin(self.archive.list_replay_ranges(log_id)).await?;
                    }
                    match &replay_ranges {
                        Some(ranges) if !ranges.iter().any(|range| range.overlaps(segment)) => {
                            records.exclude_batches(segment.last_batch);
                            continue;
                        }
                        _ => self.damage = Some(error),
                    }
                }
                SegmentUse::Needed => {}
            }
            return Ok((&segments[..index], records));
        }
        Ok((segments, records))
    }

    /// The leading `pruned_segments` that precede the retention window. Their commits are all in checkpoints. A
    /// damaged one expires once a later one with records has, and no partition's restore points may replay it. With
    /// `ends_log` no segment follows `pruned_segments`, so the last ones need only the second condition.
    async fn find_expired_prefix<'s>(
        &mut self,
        log_id: LogId,
        pruned_segments: &'s [SegmentReference],
        mut ends_log: bool,
    ) -> Result<&'s [SegmentReference]> {
        let (mut expired_count, mut errors) = (0, BTreeMap::new());
        for (index, segment) in pruned_segments.iter().enumerate() {
            match self.find_segment_use(log_id, segment, get_oldest_start).await? {
                SegmentUse::Needed => {
                    ends_log = false;
                    break;
                }
                SegmentUse::Unknown(error) => drop(errors.insert(index, error)),
                SegmentUse::Empty if expired_count < index => {}
                SegmentUse::Unused(_) | SegmentUse::Empty => expired_count = index + 1,
            }
        }
        // The last segments are not read again, since that delay would recur in each collection until they expire.
        let reread_indexes = Vec::from_iter(errors.range(..expired_count).map(|(&index, _)| index));
        if ends_log {
            expired_count = pruned_segments.len();
        }
        self.damage = errors.split_off(&expired_count).into_values().next().or(self.damage.take());
        let unknown_indexes: Vec<_> = errors.keys().copied().collect();
        // Restore points differ between partitions, so a segment can be needed although a later one is not.
        if let Some(index) = self.find_intact_segment(log_id, pruned_segments, &reread_indexes).await? {
            return Ok(&pruned_segments[..index]);
        }
        if let Some(index) = self.find_history_segment(log_id, pruned_segments, &unknown_indexes).await? {
            (expired_count, self.damage) = (index, errors.remove(&index));
        }
        Ok(&pruned_segments[..expired_count])
    }

    /// Returns the first of `indexes` whose pruned segment may hold retained history of any partition. It bypasses
    /// `self.leaves`, since the manifests must be at least as recent as the pruning.
    async fn find_history_segment(
        &self,
        log_id: LogId,
        segments: &[SegmentReference],
        indexes: &[usize],
    ) -> Result<Option<usize>> {
        if indexes.is_empty() {
            return Ok(None);
        }
        let archive = self.archive;
        let mut reads = stream::iter(archive.list_root_partitions().await?)
            .map(|root| archive.read_unchecked_leaves(root))
            .buffer_unordered(CONCURRENT_MANIFEST_READS);
        let mut retained_indexes = BTreeSet::new();
        while let Some(leaves) = reads.try_next().await? {
            retained_indexes.extend(
                indexes.iter().copied().find(|&index| {
                    leaves.iter().any(|leaf| overlaps_history(leaf, log_id, &segments[index]))
                }),
            );
            if retained_indexes.first() == indexes.first() {
                break;
            }
        }
        Ok(retained_indexes.pop_first())
    }

    /// Reads the `segments` at `indexes` again, past every cache. Returns the first of `indexes` if any was intact.
    async fn find_intact_segment(
        &self,
        log_id: LogId,
        segments: &[SegmentReference],
        indexes: &[usize],
    ) -> Result<Option<usize>> {
        let Some(&first_index) = indexes.first() else { return Ok(None) };
        for _ in 0..CONFIRMATION_READ_COUNT {
            tokio::time::sleep(CONFIRMATION_INTERVAL).await;
            for &index in indexes {
                let segment = &segments[index];
                let (path, origin) =
                    (format_segment_path(log_id, segment), Some(SegmentOrigin::new(log_id, segment)));
                match self.archive.get_object_range(&path, segment.index_offset..segment.object_bytes).await {
                    Ok(content) if decode_directory(&content, origin).is_ok() => {
                        return Ok(Some(first_index));
                    }
                    Err(error) if !error.is_damage() => return Err(error),
                    _ => {}
                }
            }
        }
        Ok(None)
    }

    /// Compares the segment's records with `get_start` of the partitions that they belong to.
    async fn find_segment_use(
        &mut self,
        log_id: LogId,
        segment: &SegmentReference,
        get_start: fn(&PartitionManifest) -> LogPosition,
    ) -> Result<SegmentUse> {
        let sections = match self.archive.read_directory(log_id, segment).await {
            Err(error) if error.is_damage() => return Ok(SegmentUse::Unknown(error)),
            result => result?,
        };
        for section in &sections {
            let end = get_end_position(&section.header);
            if self.get_leaves(section.header.partition).await?.iter().any(|leaf| get_start(leaf) <= end) {
                return Ok(SegmentUse::Needed);
            }
        }
        let headers = Vec::from_iter(sections.iter().map(|section| section.header));
        Ok(if headers.is_empty() { SegmentUse::Empty } else { SegmentUse::Unused(headers) })
    }

    async fn delete_objects(&self, paths: Vec<String>) -> Result<()> {
        let archive = self.archive;
        stream::iter(paths)
            .map(|path| async move { archive.delete_object(&path).await })
            .buffered(CONCURRENT_DELETES)
            .try_collect()
            .await
    }
}
