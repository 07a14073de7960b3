//! Restores an entity as it was at an earlier sequence or time.

use std::cmp::Reverse;
use std::sync::Arc;

use futures::future::try_join_all;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use pindb_protocol::partition_manifest::{Checkpoint, LogPosition, LogRange, PartitionManifest};
use pindb_protocol::{
    EntityKey, EntityMetadata, PAGE_BYTES, PartitionId, RestoredEntity, RestoredPages, SegmentReference,
    Sequence,
};

use super::commit_pages::{CommitLocation, CommitPages};
use super::entities::is_restored_completely;
use super::history_deltas::HistoryDeltas;
use super::page_source::{ArchivedPages, visit_pages};
use super::pieces::{BlockSet, IntactPieces, PieceQuery, collect_addresses};
use super::replay::Replay;
use super::run::{EntityUpdates, LogRun, Run};
use super::stale_reads::retry_stale_read;
use super::time_search::TimeSearch;
use super::view::View;
use crate::Archive;
use crate::copy::reconciliation::find_last_required_batch;
use crate::dormant::DormantLayers;
use crate::error::{ArchiveError, Result};
use crate::format::block::Piece;
use crate::store::manifests::Versioned;
use crate::store::read_cache::ReadMode;

const CONCURRENT_INDEX_READS: usize = 16;
const CONCURRENT_DATA_READS: usize = 4;

/// The commit to restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RestoreTarget {
    /// The last archived commit.
    Latest,
    Sequence(Sequence),
    /// The last archived commit at or before this Unix time.
    TimeMs(u64),
}

impl RestoreTarget {
    /// Only a caller that names a sequence reads around damage. The others are told that the current state is damaged.
    pub(super) fn skips_damage(self) -> bool {
        matches!(self, Self::Sequence(_))
    }

    fn includes_commit(self, commit: &EntityMetadata) -> bool {
        match self {
            Self::Latest => true,
            Self::Sequence(sequence) => commit.sequence <= sequence,
            Self::TimeMs(time_ms) => commit.commit_time_ms <= time_ms,
        }
    }
}

/// The checkpoint from which a commit is replayed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum BaseSelection {
    Newest,
    /// It needs no layer that a later checkpoint has written, and so avoids the damage of those.
    Oldest,
}

/// Returns the result of a second way to read data that has `damage`, or that damage if it has failed for good.
pub(super) fn select_fallback_result<T>(damage: ArchiveError, result: Result<T>) -> Result<T> {
    result.map_err(|error| if matches!(error, ArchiveError::Unavailable(_)) { error } else { damage })
}

fn report_missing_commit(key: &EntityKey, previous_sequence: Sequence) -> ArchiveError {
    ArchiveError::from_damage(key, format!("the commit after sequence {previous_sequence} is missing"))
}

/// An entity's state in one checkpoint.
struct Base<'a> {
    checkpoint: &'a Checkpoint,
    layers: Vec<Run>,
    metadata: EntityMetadata,
    /// Present if the entity is dormant, or its layers are damaged. A commit after a deletion does not need a damaged one.
    snapshot: Option<Result<Piece>>,
}

impl Archive {
    /// Restores `key` from the object store alone; commits that are not archived yet are not seen. `partition`
    /// is the key's partition or an ancestor of it. Pages on demand always have the restored sequence.
    ///
    /// Fails with `Invalid` if `target` precedes the retention window or is a sequence that is not archived or is
    /// not the last of its record.
    pub async fn restore_entity_at(
        &self,
        partition: PartitionId,
        key: &EntityKey,
        target: RestoreTarget,
    ) -> Result<RestoredEntity> {
        let restore =
            |base| retry_stale_read(move |_| self.restore_from_history(partition, key, target, base));
        match restore(BaseSelection::Newest).await {
            Err(error) if error.is_damage() && target.skips_damage() => {
                select_fallback_result(error, Box::pin(restore(BaseSelection::Oldest)).await)
            }
            result => result,
        }
    }

    async fn restore_from_history(
        &self,
        partition: PartitionId,
        key: &EntityKey,
        target: RestoreTarget,
        selection: BaseSelection,
    ) -> Result<RestoredEntity> {
        let (metadata, source) = self.locate_commit(partition, key, target, selection).await?;
        if let RestoreTarget::TimeMs(time_ms) = target
            && self.precedes_cluster_time(time_ms).await?
        {
            return Err(ArchiveError::Invalid(format!(
                "the state of {key} at Unix time {time_ms} ms is unknown, because version 0.2.0 stored each host's own \
                 time; restore by sequence: by the stored times, the target is between sequences {} and {}",
                metadata.sequence,
                metadata.sequence.next()
            )));
        }
        let pages = if is_restored_completely(&metadata) {
            let mut image = Vec::with_capacity(metadata.page_count as usize * PAGE_BYTES);
            visit_pages(&source, key, &metadata, |page| image.extend_from_slice(page)).await?;
            RestoredPages::Complete(image.into())
        } else {
            let location = CommitLocation { pages: source, selection };
            let (sequence, skips_damage) = (metadata.sequence, target.skips_damage());
            let source =
                CommitPages::new(self.clone(), partition, key.clone(), sequence, skips_damage, location);
            RestoredPages::OnDemand(Arc::new(source))
        };
        Ok(RestoredEntity { key: key.clone(), metadata, pages })
    }

    /// Reads the manifests, and returns the commit at `target` with the layers and deltas that make up its pages.
    pub(super) async fn locate_commit(
        &self,
        partition: PartitionId,
        key: &EntityKey,
        target: RestoreTarget,
        selection: BaseSelection,
    ) -> Result<(EntityMetadata, ArchivedPages)> {
        let leaf =
            self.read_leaf_manifests(partition).await?.into_iter().find(|leaf| leaf.partition.contains(key));
        let leaf =
            leaf.ok_or_else(|| ArchiveError::Invalid(format!("{key} is not in partition {partition}")))?;
        let find_latest = async {
            let reader = self.open_snapshot(leaf.clone()).await?;
            Ok((reader.get_view(), reader.find_metadata(std::slice::from_ref(key)).await?[0]))
        };
        let (view, latest) = match (find_latest.await, target) {
            // A commit with a known sequence needs none of the later objects.
            (
                Err(damage @ (ArchiveError::Corrupt(_) | ArchiveError::NotFound(_))),
                RestoreTarget::Sequence(_),
            ) => {
                let dormant = DormantLayers::new(self, &leaf.checkpoint);
                let view = View::without_runs(Versioned { version: 0, body: leaf }, dormant);
                let replay = self.replay_history(&view, key, target, true, selection, Vec::new());
                return select_fallback_result(damage, Box::pin(replay).await);
            }
            (result, _) => result?,
        };
        let skips_damage = target.skips_damage();
        let target = match target {
            RestoreTarget::Sequence(sequence) if sequence > latest.sequence => {
                return Err(ArchiveError::Invalid(format!(
                    "{key} has no sequence {sequence}; its last archived one is {}",
                    latest.sequence
                )));
            }
            _ if target.includes_commit(&latest) => RestoreTarget::Sequence(latest.sequence),
            _ => target,
        };
        self.replay_history(&view, key, target, skips_damage, selection, vec![latest]).await
    }

    /// `later_commits` has the latest commit of `key`, which only a target by time needs.
    async fn replay_history(
        &self,
        view: &View,
        key: &EntityKey,
        target: RestoreTarget,
        skips_damage: bool,
        selection: BaseSelection,
        mut later_commits: Vec<EntityMetadata>,
    ) -> Result<(EntityMetadata, ArchivedPages)> {
        let Base { checkpoint, layers, metadata: base, snapshot } =
            self.find_base(view, key, target, skips_damage, selection, &mut later_commits).await?;
        let target = match target {
            RestoreTarget::TimeMs(time_ms) => {
                let manifest = &view.manifest.body;
                later_commits.extend(self.find_time_reversals(manifest, checkpoint.replay_start, key).await?);
                let search = TimeSearch::new(time_ms, self.get_wall_time_ms(), base, later_commits);
                RestoreTarget::Sequence(
                    self.search_by_time(view, checkpoint.replay_start, key, search).await?,
                )
            }
            _ => target,
        };
        let mut replay =
            Replay::resume(key, if snapshot.is_some() { EntityMetadata::default() } else { base });
        match snapshot.transpose() {
            Ok(snapshot) => replay.add_pieces(snapshot)?,
            Err(damage) => replay.damage = Some(damage),
        }
        let (metadata, overlay) =
            self.replay_until(view, checkpoint.replay_start, replay, key, target).await?;
        Ok((
            metadata,
            ArchivedPages::pin_layers(self.clone(), key.clone(), metadata.page_count, layers, overlay),
        ))
    }

    /// The newest or oldest checkpoint that holds no commit of `key` after `target`, with its layers and the key's metadata.
    /// The key's metadata in each checkpoint that is passed over is added to `later_commits`.
    async fn find_base<'a>(
        &self,
        view: &'a View,
        key: &EntityKey,
        target: RestoreTarget,
        skips_damage: bool,
        selection: BaseSelection,
        later_commits: &mut Vec<EntityMetadata>,
    ) -> Result<Base<'a>> {
        let (mut base, mut dormant, mut damage) = (EntityMetadata::default(), view.dormant.clone(), None);
        let (keys, mut damaged_base) = (std::slice::from_ref(key), None);
        let mut checkpoints = Vec::from_iter(view.manifest.body.iterate_checkpoints());
        if selection == BaseSelection::Newest {
            checkpoints.reverse();
        }
        for checkpoint in checkpoints {
            dormant = dormant.create_successor(self, checkpoint);
            let read_state = async {
                let (layers, entities) = self.load_checkpoint(checkpoint).await?;
                if let Some(entity) = entities.iter().rfind(|entity| entity.0 == *key) {
                    return Ok::<_, ArchiveError>((layers, entity.1, None));
                }
                let metadata = dormant.find_metadata(self, keys).await?[0];
                let snapshot = match target.includes_commit(&metadata) {
                    true => match dormant.find_snapshots(self, keys).await {
                        Err(error) if error.is_damage() => Some(Err(error)),
                        result => result?.remove(0).map(Ok),
                    },
                    false => None,
                };
                Ok((layers, metadata, snapshot))
            };
            let (layers, snapshot);
            (layers, base, snapshot) = match read_state.await {
                // The segments after an earlier checkpoint lead to the same sequence.
                Err(error) if error.is_damage() && skips_damage => {
                    damage.get_or_insert(error);
                    continue;
                }
                result => result?,
            };
            if target.includes_commit(&base) {
                let is_skipped = skips_damage && matches!(snapshot, Some(Err(_)));
                let found_base = Base { checkpoint, layers, metadata: base, snapshot };
                if !is_skipped {
                    return Ok(found_base);
                }
                damaged_base.get_or_insert(found_base);
                continue;
            }
            later_commits.push(base);
        }
        // A commit after a deletion needs no layer.
        let base_without_layers =
            damage.zip(view.manifest.body.iterate_checkpoints().next()).map(|(damage, checkpoint)| Base {
                checkpoint,
                layers: Vec::new(),
                metadata: EntityMetadata::default(),
                snapshot: Some(Err(damage)),
            });
        damaged_base.or(base_without_layers).ok_or_else(|| {
            ArchiveError::Invalid(format!(
                "the target precedes the retention window: the oldest retained commit of {key} is sequence {} at Unix time {} ms",
                base.sequence, base.commit_time_ms
            ))
        })
    }

    /// The pieces of `key`'s log from `start` on. Each segment and each damaged block starts a new group.
    async fn stream_log_pieces<'a>(
        &'a self,
        view: &View,
        start: LogPosition,
        key: &'a EntityKey,
    ) -> Result<BoxStream<'a, Result<IntactPieces>>> {
        let segments = if start == view.manifest.body.checkpoint.replay_start && !view.ranges.is_empty() {
            stream::iter([Ok(view.log_runs.clone())]).boxed()
        } else {
            self.stream_retained_runs(&view.manifest.body, start).await?
        };
        let reads =
            segments
                .map_ok(move |runs: Vec<LogRun>| {
                    let query = PieceQuery::new(key, 0..=0, runs.iter().map(|log_run| &log_run.run));
                    async move {
                        Ok((self.fetch_blocks(collect_addresses([&query]), ReadMode::Direct).await?, query))
                    }
                })
                .try_buffered(CONCURRENT_DATA_READS);
        let decode_segment = |(mut blocks, query): (BlockSet, PieceQuery)| {
            self.run_decoder(move || Ok(blocks.take_piece_groups(&query)))
        };
        let groups = reads.and_then(decode_segment).map(|result| match result {
            Err(error) if error.is_damage() => Ok(vec![IntactPieces::from_damage(error)]),
            result => result,
        });
        Ok(groups.map_ok(|groups| stream::iter(groups).map(Ok)).try_flatten().boxed())
    }

    /// The commits of `key` in the segments' indexes whose time is lower than that of the preceding one. They show
    /// that a clock was ahead, however many segments that lasted.
    async fn find_time_reversals(
        &self,
        manifest: &PartitionManifest,
        start: LogPosition,
        key: &EntityKey,
    ) -> Result<Vec<EntityMetadata>> {
        let mut segments = self.stream_segment_runs(self.list_retained_segments(manifest, start).await?);
        let (mut reversals, mut previous_time_ms) = (Vec::new(), 0);
        while let Some(result) = segments.next().await {
            let updates = match result {
                // Damage after the target must not prevent its restore.
                Err(error) if error.is_damage() => continue,
                result => result?.1,
            };
            for (_, commit) in updates.into_iter().filter(|(updated_key, _)| updated_key == key) {
                if commit.commit_time_ms < std::mem::replace(&mut previous_time_ms, commit.commit_time_ms) {
                    reversals.push(commit);
                }
            }
        }
        Ok(reversals)
    }

    async fn search_by_time(
        &self,
        view: &View,
        start: LogPosition,
        key: &EntityKey,
        mut search: TimeSearch,
    ) -> Result<Sequence> {
        let (mut groups, mut damage) = (self.stream_log_pieces(view, start, key).await?, None);
        while let Some(group) = groups.try_next().await? {
            // Damage after the target must not prevent its restore.
            if search.has_passed_target() && (group.damage.is_some() || damage.is_some()) {
                break;
            }
            let previous_sequence = search.get_candidate_sequence();
            let commits = group.pieces.iter().filter(|piece| piece.completes_commit());
            let is_finished = search.add_segment(commits.map(|piece| piece.metadata));
            // A damaged block before the candidate cannot hold the target.
            damage = damage.or(group.damage).filter(|_| search.get_candidate_sequence() == previous_sequence);
            if is_finished {
                break;
            }
        }
        damage.map_or_else(|| search.into_sequence(key), Err)
    }

    /// A damaged block or a missing segment fails the replay, unless a deletion lies between it and `target`.
    async fn replay_until(
        &self,
        view: &View,
        start: LogPosition,
        mut replay: Replay,
        key: &EntityKey,
        target: RestoreTarget,
    ) -> Result<(EntityMetadata, HistoryDeltas)> {
        let mut deltas =
            HistoryDeltas::new(self.clone(), key.clone(), replay.take_chunk_deltas()?.into_iter().collect());
        let is_at_target = |replay: &Replay| target == RestoreTarget::Sequence(replay.metadata.sequence);
        let mut groups = self.stream_log_pieces(view, start, key).await?;
        let mut later_records: Vec<EntityMetadata> = Vec::new();
        while !is_at_target(&replay) {
            let next_sequence = replay.metadata.sequence.next();
            let next_record =
                later_records.iter().find(|record| record.get_first_sequence() == next_sequence);
            if let Some(damage) = replay.damage.take_if(|_| !later_records.is_empty()) {
                return Err(damage);
            }
            if let (Some(record), RestoreTarget::Sequence(sequence)) = (next_record, target) {
                return Err(ArchiveError::Invalid(format!(
                    "sequence {sequence} of {key} was committed together with later ones, so its state is not stored; \
                     the nearest sequences are {} and {}",
                    replay.metadata.sequence, record.sequence
                )));
            }
            let Some(IntactPieces { damage, pieces }) = groups.try_next().await? else {
                return Err(replay
                    .damage
                    .unwrap_or_else(|| report_missing_commit(key, replay.metadata.sequence)));
            };
            // A pruned segment that is missing is not listed, so only this gap shows it.
            let gap = pieces.first().filter(|piece| piece.metadata.get_first_sequence() > next_sequence);
            let gap = gap.filter(|piece| !piece.metadata.can_follow(key, replay.metadata.sequence));
            let damage = damage.or(gap.map(|_| report_missing_commit(key, replay.metadata.sequence)));
            let (included, excluded): (Vec<_>, Vec<_>) =
                pieces.into_iter().partition(|piece| target.includes_commit(&piece.metadata));
            later_records = excluded
                .iter()
                .filter(|piece| piece.completes_commit())
                .map(|piece| piece.metadata)
                .collect();
            replay.damage = replay.damage.take().or(damage);
            if !included.is_empty() {
                let replay_pieces = move || {
                    replay.add_pieces(included)?;
                    deltas.add_chunks(replay.take_chunk_deltas()?)?;
                    Ok::<_, ArchiveError>((replay, deltas))
                };
                (replay, deltas) = self.run_decoder(replay_pieces).await?;
            }
        }
        Ok((replay.metadata, deltas))
    }

    /// The layers of `checkpoint`, and the entities of each in the same order.
    pub(crate) async fn load_checkpoint(&self, checkpoint: &Checkpoint) -> Result<(Vec<Run>, EntityUpdates)> {
        let loaded = try_join_all(checkpoint.layers.iter().map(|layer| self.load_layer(layer))).await?;
        let (layers, entities): (_, Vec<_>) = loaded.into_iter().unzip();
        Ok((layers, entities.concat()))
    }

    /// The partition's runs from `start` on, segment by segment.
    pub(crate) async fn stream_retained_runs(
        &self,
        manifest: &PartitionManifest,
        start: LogPosition,
    ) -> Result<BoxStream<'_, Result<Vec<LogRun>>>> {
        let inputs = self.list_retained_segments(manifest, start).await?;
        Ok(self.stream_segment_runs(inputs).map_ok(|(runs, _)| runs).boxed())
    }

    /// The runs of each of `inputs`, with the last commit of each entity in each run. An error does not end the stream.
    pub(crate) fn stream_segment_runs(
        &self,
        inputs: Vec<(LogRange, SegmentReference)>,
    ) -> BoxStream<'_, Result<(Vec<LogRun>, EntityUpdates)>> {
        let loads = stream::iter(inputs)
            .map(move |(range, segment)| async move { self.load_log_runs(&range, &segment, &[]).await });
        loads.buffered(CONCURRENT_INDEX_READS).boxed()
    }

    /// The segments of the partition's log ranges from `start` on. Pruned segments are found by listing. They
    /// can overlap, and can include uploads that were never recorded, which hold the same batches (R3).
    pub(crate) async fn list_retained_segments(
        &self,
        manifest: &PartitionManifest,
        start: LogPosition,
    ) -> Result<Vec<(LogRange, SegmentReference)>> {
        let mut inputs = Vec::new();
        for range in manifest.get_ranges_from(start).collect::<Vec<_>>() {
            let last_batch = find_last_required_batch(manifest, range.log_id);
            let log = self.read_reconciled_log(range.log_id, last_batch).await?;
            let mut segments =
                self.list_segments(log.log_id, log.log_id).await?.remove(&log.log_id).unwrap_or_default();
            segments.retain(|segment| segment.last_batch <= log.get_pruned_index());
            segments.sort_by_key(|segment| (segment.first_batch, Reverse(segment.last_batch)));
            segments.dedup_by(|segment, previous| segment.last_batch <= previous.last_batch);
            segments.extend(log.segments);
            inputs.extend(
                segments
                    .into_iter()
                    .filter(|segment| range.overlaps(segment))
                    .map(|segment| (range, segment)),
            );
        }
        Ok(inputs)
    }
}
