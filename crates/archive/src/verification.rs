//! Checks that everything that the manifests need exists and is intact.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use pindb_protocol::partition_manifest::{Checkpoint, LayerKind, LayerReference, LogRange};
use pindb_protocol::{
    BatchIndex, EntityMetadata, PAGE_BYTES, PartitionId, RestoredEntity, RestoredPages, SegmentReference,
};
use serde::Serialize;

use crate::dormant::cursor::TableCursor;
use crate::dormant::{DormantLayers, SequenceChanges};
use crate::error::{ArchiveError, Result};
use crate::format::block::Piece;
use crate::format::dormant::{Table, get_indexed_time_ms};
use crate::format::paths::{EPOCH_DIRECTORY, LOG_DIRECTORY, SEGMENT_DIRECTORY, format_layer_path};
use crate::restore::page_source::visit_pages;
use crate::restore::reader::PartitionReader;
use crate::restore::run::Run;
use crate::restore::stale_reads::retry_stale_read;
use crate::store::read_cache::ReadMode;
use crate::{Archive, RestoreTarget};

const CONCURRENT_PARTITIONS: usize = 16;
const BLOCKS_PER_READ: usize = 128;
const MAX_COMMITS_PER_ENTITY: usize = 8;
/// Each object in these is a manifest, unless its path has one of `NON_MANIFEST_PREFIXES`.
const MANIFEST_DIRECTORIES: [&str; 4] = ["application", "cluster", LOG_DIRECTORY, "recovery"];
/// The verification of the deployments reads the bundles, and a node needs the content of neither of the others.
const NON_MANIFEST_PREFIXES: [&str; 3] = ["application/bundles", "application/forced", "recovery/blocked"];
/// How far the clocks of two hosts may differ.
const CLOCK_MARGIN_MS: u64 = 60_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct VerificationReport {
    pub partition_count: u64,
    /// Entities that are not deleted and were restored with the right sequence and checksum.
    pub entity_count: u64,
    pub database_bytes: u64,
    pub problems: Vec<String>,
    /// How many of `problems` were found by reading the history. Damage to a latest commit adds a problem of its own.
    #[serde(skip)]
    pub history_problem_count: usize,
    /// For each class that has had a backlog or still has a timer, the earliest `message_time_ms`.
    #[serde(skip)]
    due_times_ms: BTreeMap<String, u64>,
    #[serde(skip)]
    last_commit_time_ms: u64,
}

impl VerificationReport {
    /// Whether there is no problem or, with `accepts_damaged_history`, none that affects an entity's latest commit.
    pub fn is_acceptable(&self, accepts_damaged_history: bool) -> bool {
        self.problems.len() == if accepts_damaged_history { self.history_problem_count } else { 0 }
    }

    /// The classes whose entities may have delivered a message within the archive's history.
    pub fn list_delivering_classes(&self) -> BTreeSet<&str> {
        // A receiver's commit can show a run whose start its sender's last commit precedes.
        let end_time_ms = self.last_commit_time_ms.saturating_add(CLOCK_MARGIN_MS);
        let due_classes = self.due_times_ms.iter().filter(|(_, time_ms)| **time_ms <= end_time_ms);
        due_classes.map(|(class, _)| class.as_str()).collect()
    }

    fn record_due_time(&mut self, class: &str, time_ms: u64) {
        let first_time_ms = self.due_times_ms.entry(class.into()).or_insert(time_ms);
        *first_time_ms = time_ms.min(*first_time_ms);
    }

    fn add_report(&mut self, other: Self) {
        self.partition_count += other.partition_count;
        self.entity_count += other.entity_count;
        self.database_bytes += other.database_bytes;
        self.problems.extend(other.problems);
        self.history_problem_count += other.history_problem_count;
        other.due_times_ms.iter().for_each(|(class, &time_ms)| self.record_due_time(class, time_ms));
        self.last_commit_time_ms = self.last_commit_time_ms.max(other.last_commit_time_ms);
    }

    /// Records damage as a problem. An unavailable object store says nothing about the data, and stays an error.
    fn record_damage<T>(&mut self, partition: PartitionId, result: Result<T>) -> Result<Option<T>> {
        match result {
            Ok(value) => return Ok(Some(value)),
            Err(error @ ArchiveError::Unavailable(_)) => return Err(error),
            Err(error) => self.problems.push(format!("partition {partition}: {error}")),
        }
        self.problems.dedup();
        Ok(None)
    }
}

/// Describes each hash range of a placement group that no partition covers.
pub(crate) fn find_gaps(partitions: &[PartitionId]) -> Vec<String> {
    let mut problems = Vec::new();
    for members in partitions.chunk_by(|left, right| left.group == right.group) {
        let ends = [0].into_iter().chain(members.iter().map(|partition| u128::from(partition.last_hash) + 1));
        let starts = members.iter().map(|partition| u128::from(partition.first_hash)).chain([1 << 64]);
        problems.extend(ends.zip(starts).filter(|(end, start)| end != start).map(|(end, _)| {
            format!(
                "placement group {:016x} has no partition manifest for hash {end:016x}",
                members[0].group.0
            )
        }));
    }
    problems
}

/// Describes, by path prefix, the batches of `ranges` that none of `segments` holds.
fn list_absent_segments(
    ranges: impl Iterator<Item = LogRange>,
    segments: &[(LogRange, SegmentReference)],
) -> Vec<String> {
    let mut paths = Vec::new();
    for range in ranges {
        let format_prefix =
            |batch: BatchIndex| format!("{SEGMENT_DIRECTORY}/{}/{:012x}-", range.log_id, batch.0);
        let mut next_batch = range.first_batch;
        for (_, segment) in segments.iter().filter(|(segment_range, _)| *segment_range == range) {
            if next_batch < segment.first_batch {
                paths.push(format!("{}{:012x}", format_prefix(next_batch), segment.first_batch.0 - 1));
            }
            next_batch = next_batch.max(segment.last_batch.next());
        }
        if range.last_batch.is_none_or(|last_batch| next_batch <= last_batch) {
            paths.push(if next_batch == range.first_batch {
                format!("all from {}", format_prefix(next_batch))
            } else {
                // The path omits `next_batch`, which rises during a verification and would make each error distinct.
                format!("the last ones in {SEGMENT_DIRECTORY}/{}/", range.log_id)
            });
        }
    }
    paths
}

/// Fails if the start of one of `changes` has not reached its end.
fn check_sequences(changes: &SequenceChanges, absent_paths: &[String]) -> Result<()> {
    for (key, &Range { start: sequence, end }) in changes {
        if sequence < end {
            let problem = format!(
                "the retained segments lack sequence {}; the missing segments are among: {}",
                sequence.next(),
                absent_paths.join(", ")
            );
            return Err(ArchiveError::from_damage(key, problem));
        }
    }
    Ok(())
}

/// Returns one error that names all damage in `results`, unless one of them is an error of another kind.
fn combine_errors(results: Vec<Result<()>>) -> Result<()> {
    let mut problems = BTreeSet::new();
    for error in results.into_iter().filter_map(Result::err) {
        problems.insert(match error {
            ArchiveError::Corrupt(problem) => problem,
            ArchiveError::NotFound(_) => error.to_string(),
            _ => return Err(error),
        });
    }
    if problems.is_empty() { Ok(()) } else { Err(ArchiveError::Corrupt(Vec::from_iter(problems).join("; "))) }
}

impl Archive {
    /// Restores every entity, and reads every layer and segment of the retention window. The cluster can be
    /// running. `report_progress` receives the numbers of finished and of all root partitions.
    pub async fn verify_contents(
        &self,
        mut report_progress: impl FnMut(usize, usize),
    ) -> Result<VerificationReport> {
        let roots = self.list_root_partitions().await?;
        let root_count = roots.len();
        let mut report = VerificationReport { problems: find_gaps(&roots), ..Default::default() };
        let mut results = stream::iter(roots)
            .map(|root| self.verify_root(root))
            .buffered(CONCURRENT_PARTITIONS)
            .enumerate();
        while let Some((index, result)) = results.next().await {
            report.add_report(result?);
            report_progress(index + 1, root_count);
        }
        Ok(report)
    }

    /// Lists every stored object of the cluster that is a manifest or a record. Objects of other programs are left out,
    /// unless they are in one of the cluster's directories.
    pub async fn list_manifest_paths(&self) -> Result<Vec<String>> {
        let mut paths = Vec::new();
        for directory in MANIFEST_DIRECTORIES {
            paths.extend(self.list_paths(directory).await?);
        }
        paths.extend(self.list_record_paths(EPOCH_DIRECTORY).await?);
        // A nested backup has partitions of its own.
        let find_backup = |path: &String| Some(format!("{}/", path.split_once("/partitions/")?.0));
        let backup_prefixes = BTreeSet::from_iter(paths.iter().filter_map(find_backup));
        let excluded_prefixes =
            NON_MANIFEST_PREFIXES.into_iter().chain(backup_prefixes.iter().map(String::as_str));
        paths.retain(|path| !excluded_prefixes.clone().any(|prefix| path.starts_with(prefix)));
        Ok(paths)
    }

    async fn verify_root(&self, root: PartitionId) -> Result<VerificationReport> {
        let mut report = VerificationReport::default();
        let leaves = report.record_damage(root, self.read_leaf_manifests(root).await)?;
        for leaf in leaves.into_iter().flatten() {
            report.add_report(self.verify_leaf(leaf.partition).await?);
        }
        Ok(report)
    }

    async fn verify_leaf(&self, partition: PartitionId) -> Result<VerificationReport> {
        let mut report = VerificationReport { partition_count: 1, ..Default::default() };
        let Some(readers) = report.record_damage(partition, self.open_snapshots(partition).await)? else {
            return Ok(report);
        };
        let (first_readers, backlogs) = (&readers, &Mutex::default());
        let history = retry_stale_read(|is_retry| async move {
            let readers =
                if is_retry { self.open_snapshots(partition).await? } else { first_readers.clone() };
            for reader in &readers {
                self.verify_history(reader, backlogs).await?;
            }
            Ok(())
        });
        let history = history.await;
        let mut history_report: VerificationReport = std::mem::take(&mut backlogs.lock());
        history_report.record_damage(partition, history)?;
        let mut entities =
            stream::iter(readers).flat_map(|reader| self.restore_snapshot(reader, Arc::new(|_, _| true)));
        while let Some(restored) = entities.next().await {
            let is_key_store = restored.as_ref().is_ok_and(|restored| restored.key.is_key_store());
            if let Ok(RestoredEntity { key, metadata, .. }) = &restored {
                report.last_commit_time_ms = report.last_commit_time_ms.max(metadata.commit_time_ms);
                if let Some(time_ms) = metadata.message_time_ms {
                    report.record_due_time(key.class(), time_ms.get());
                }
            }
            let result = self.verify_entity(partition, restored).await;
            if let Some(metadata) = report.record_damage(partition, result)?.filter(EntityMetadata::exists)
                && !is_key_store
            {
                report.entity_count += 1;
                report.database_bytes += u64::from(metadata.page_count) * PAGE_BYTES as u64;
            }
        }
        history_report.problems.retain(|problem| !report.problems.contains(problem));
        history_report.history_problem_count = history_report.problems.len();
        history_report.add_report(report);
        Ok(history_report)
    }

    /// Reads the pages that the restore has left to be read on demand. If their commit leaves the retention window
    /// meanwhile, the entity's latest commit is checked instead.
    async fn verify_entity(
        &self,
        partition: PartitionId,
        restored: Result<RestoredEntity>,
    ) -> Result<EntityMetadata> {
        let mut restored = restored?;
        for _ in 0..MAX_COMMITS_PER_ENTITY {
            let RestoredEntity { key, metadata, pages } = &restored;
            let RestoredPages::OnDemand(source) = pages else { return Ok(*metadata) };
            match visit_pages(&**source, key, metadata, |_| {}).await {
                Err(ArchiveError::Invalid(_)) => {}
                result => return result.map(|()| *metadata),
            }
            restored = self.restore_entity_at(partition, key, RestoreTarget::Latest).await?;
        }
        Err(ArchiveError::Unavailable(format!(
            "reading {} takes longer than archive.retention_seconds",
            restored.key
        )))
    }

    /// Checks the blocks of every layer, and that the commits since the oldest restore point have no gap. It adds the
    /// backlogs in those commits to `backlogs`.
    async fn verify_history(
        &self,
        reader: &Arc<PartitionReader>,
        backlogs: &Mutex<VerificationReport>,
    ) -> Result<()> {
        let manifest = &reader.get_view().manifest.body;
        let layers: BTreeMap<_, _> = manifest
            .iterate_checkpoints()
            .flat_map(|checkpoint| &checkpoint.layers)
            .map(|layer| (layer.id, layer))
            .collect();
        let mut results = Vec::new();
        for layer in layers.into_values() {
            results.push(async { self.visit_pieces(&self.load_layer(layer).await?.0, |_| {}).await }.await);
        }
        let mut dormant_layers =
            Vec::from_iter(manifest.iterate_checkpoints().flat_map(|checkpoint| &checkpoint.dormant_layers));
        dormant_layers.sort_by_key(|layer| layer.id);
        dormant_layers.dedup();
        for &layer in dormant_layers {
            results.push(self.verify_dormant_layer(layer).await);
        }
        let oldest = manifest.iterate_checkpoints().next().unwrap_or(&manifest.checkpoint);
        let active = Vec::from_iter(
            reader.state.read().entities.iter().map(|(key, entity)| (key.clone(), entity.metadata)),
        );
        let mut changes =
            self.find_changed_entities(reader.partition, oldest, &manifest.checkpoint, active).await;
        let inputs = self.list_retained_segments(manifest, oldest.replay_start).await?;
        let absent_paths = list_absent_segments(manifest.get_ranges_from(oldest.replay_start), &inputs);
        let mut segments = self.stream_segment_runs(inputs);
        while let Some(loaded) = segments.next().await {
            let runs = loaded.as_ref().map_or(&[][..], |(runs, _)| runs);
            for log_run in runs {
                let visit = self.visit_pieces(&log_run.run, |piece| {
                    if piece.metadata.message_time_ms == Some(EntityMetadata::BACKLOG_TIME_MS) {
                        backlogs
                            .lock()
                            .record_due_time(piece.key.class(), EntityMetadata::BACKLOG_TIME_MS.get());
                    }
                    if let Some(change) =
                        changes.as_mut().ok().and_then(|changes| changes.get_mut(&piece.key))
                        && piece.completes_commit()
                        && piece.metadata.can_follow(&piece.key, change.start)
                    {
                        change.start = piece.metadata.sequence;
                    }
                });
                results.push(visit.await);
            }
            results.push(loaded.map(drop));
        }
        results.push(changes.and_then(|changes| check_sequences(&changes, &absent_paths)));
        combine_errors(results)
    }

    /// Checks the blocks of each table, that lookups find the snapshots, and that the other tables agree with them.
    async fn verify_dormant_layer(&self, reference: LayerReference) -> Result<()> {
        let checkpoint = Checkpoint { dormant_layers: vec![reference], ..Checkpoint::default() };
        let layers = DormantLayers::new(self, &checkpoint).load_indexes(self).await?;
        let (layer, mut digests, mut is_indexed) = (&layers[0], [0_u64; 2], true);
        for table in [Table::Snapshots, Table::Names, Table::Times] {
            let mut cursor = TableCursor::new(self, &layers, table, ReadMode::Direct, |layer| {
                layer.index.get_blocks(table)
            });
            while let Some(pieces) = cursor.read_batch().await? {
                for Piece { key, metadata, .. } in pieces {
                    let digest = key.partition_hash().wrapping_mul(metadata.sequence.0 << 1 | 1);
                    is_indexed &= layer.index.may_contain((&key).into());
                    if table != Table::Times && reference.id.kind == LayerKind::Dormant {
                        digests[0] ^= digest;
                    }
                    if table != Table::Names && get_indexed_time_ms(&key, &metadata).is_some() {
                        digests[1] ^= digest;
                    }
                }
            }
        }
        if !is_indexed || digests != [0; 2] {
            let path = format_layer_path(&reference.id, reference.part_count - 1);
            return Err(ArchiveError::from_damage(
                path,
                "the layer's tables and index have different entities",
            ));
        }
        layer.index_damage.clone().map_or(Ok(()), Err)
    }

    async fn visit_pieces(&self, run: &Run, mut visitor: impl FnMut(&Piece)) -> Result<()> {
        for addresses in Vec::from_iter(run.iterate_blocks()).chunks(BLOCKS_PER_READ) {
            let mut blocks = self.fetch_blocks(addresses.iter().cloned().collect(), ReadMode::Direct).await?;
            for address in addresses {
                blocks.decode_block(address)?.drain(..).for_each(|piece| visitor(&piece));
            }
        }
        run.summary.index_damage.as_deref().cloned().map_or(Ok(()), Err)
    }
}

#[cfg(test)]
mod tests {
    use pindb_protocol::{Epoch, LogId, PlacementGroup};

    use super::*;

    #[test]
    fn a_range_without_segments_is_named_by_its_first_batch() {
        let range = LogRange {
            partition: PartitionId { group: PlacementGroup::DEFAULT, first_hash: 0, last_hash: u64::MAX },
            epoch: Epoch(1),
            log_id: LogId(7),
            first_batch: BatchIndex(1),
            last_batch: None,
        };
        let paths = list_absent_segments([range].into_iter(), &[]);
        assert_eq!(paths, ["all from segments/0000000000000007/000000000001-"]);
    }
}
