//! Checkpoints: a new layer with the merged deltas of the commits that a restore would otherwise replay (R10).

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use pindb_protocol::partition_manifest::{LayerId, LayerKind, LogPosition, PartitionChange};
use pindb_protocol::{EntityKey, EntityMetadata, Mutation, Sequence};

use super::layer_writer::{
    MaintenanceResult, PacedWriter, PieceTransform, Queries, count_uploaded_bytes, find_entities, merge_chunk,
};
use crate::dormant::DormantLayers;
use crate::error::{ArchiveError, Result};
use crate::format::block::{Piece, PieceKind};
use crate::restore::pieces::{IntactPieces, PieceQuery, collect_addresses};
use crate::restore::reader::{PartitionReader, ReaderState};
use crate::restore::replay::Replay;
use crate::restore::run::{BlockAddress, LogRun};
use crate::restore::view::View;

/// One checkpoint takes no more uncompressed input than this, unless a single commit needs more.
const MAX_INPUT_BYTES: u64 = 64 << 20;
/// A job pauses only between queries, and this many bytes take a few milliseconds to merge.
const QUERY_BYTES: u64 = 256 << 10;
/// A standby has applied a busy entity's segments before a failover, so their size then hardly affects it.
const STANDBY_REPLAY_FACTOR: u64 = 4;
/// A restore decodes all of an entity's commits in segments, but of a layer only the chunks that a call reads. Commits of
/// this many further blocks, which is about 2 MiB, are therefore checkpointed once no more have followed for a while.
const BULK_WRITE_BLOCK_COUNT: usize = 16;
const BULK_WRITE_QUIET_MS: u64 = 10_000;
/// Opening a partition reads one log manifest for each range.
const MAX_REPLAY_RANGES: usize = 4;

/// `scale` multiplies the configured thresholds.
pub(crate) fn is_checkpoint_due(reader: &PartitionReader, scale: f64) -> bool {
    let (view, config) = (reader.get_view(), reader.archive.config());
    if view.ranges.len() > MAX_REPLAY_RANGES {
        return true;
    }
    let Some(oldest) = view.log_runs.first() else {
        // Each new standby or owner would read the directory of every segment of the earlier owners.
        let earlier_ranges = view.ranges.values().rev().skip(1);
        return earlier_ranges.map(|range| range.segments.len() as u64).sum::<u64>()
            > config.checkpoint_segment_count;
    };
    let age_seconds = reader.archive.get_wall_time_ms().abs_diff(oldest.run.summary.time_ms) / 1000;

    let segments = view.ranges.values().flat_map(|range| &range.segments);
    let segment_count = segments.filter(|(_, runs)| !runs.is_empty()).count() as u64;
    [
        (age_seconds, config.checkpoint_age_seconds),
        (compute_replay_bytes(&view), get_replay_limit_bytes(reader)),
        (segment_count, config.checkpoint_segment_count),
    ]
    .iter()
    .any(|&(value, threshold)| value as f64 >= threshold as f64 * scale)
        || has_finished_bulk_write(&view, reader.archive.get_wall_time_ms())
}

fn has_finished_bulk_write(view: &View, now_ms: u64) -> bool {
    let mut total_block_count = 0;
    for summary in view.log_runs.iter().rev().map(|log_run| &log_run.run.summary) {
        if summary.continuation_block_count > 0 && now_ms.abs_diff(summary.time_ms) < BULK_WRITE_QUIET_MS {
            return false;
        }
        total_block_count += summary.continuation_block_count;
    }
    total_block_count >= BULK_WRITE_BLOCK_COUNT
}

fn get_replay_limit_bytes(reader: &PartitionReader) -> u64 {
    let factor = if reader.has_ready_standby() { STANDBY_REPLAY_FACTOR } else { 1 };
    reader.archive.config().checkpoint_replay_kib.saturating_mul(factor << 10)
}

/// Whether more log awaits a checkpoint than one checkpoint takes.
pub(crate) fn has_checkpoint_backlog(reader: &PartitionReader) -> bool {
    let view = reader.get_view();
    let limit_bytes = MAX_INPUT_BYTES.max(get_replay_limit_bytes(reader).saturating_mul(2));
    compute_replay_bytes(&view) > limit_bytes && plan_checkpoint(&view).is_some()
}

pub(crate) fn compute_replay_bytes(view: &View) -> u64 {
    view.log_runs.iter().map(|log_run| log_run.run.summary.content_bytes).sum()
}

/// Returns the number of log runs to read and the new replay start, or `None` if the start cannot advance.
fn plan_checkpoint(view: &View) -> Option<(usize, LogPosition)> {
    let (&epoch, own_range) = view.ranges.last_key_value()?;
    let end_position = LogPosition { epoch, batch: own_range.log.archived_index.next() };
    let runs = &view.log_runs;
    let Some(first_position) = runs.first().map(LogRun::get_start_position) else {
        return (view.ranges.len() > 1).then_some((0, end_position));
    };
    let mut incomplete_commits = BTreeMap::new();
    let (mut plan, mut input_bytes) = (None, 0);
    for (index, log_run) in runs.iter().enumerate() {
        let summary = &log_run.run.summary;
        input_bytes += summary.content_bytes;
        if input_bytes > MAX_INPUT_BYTES && plan.is_some() {
            break;
        }
        for commit in &summary.finished_commits {
            incomplete_commits.remove(commit);
        }
        incomplete_commits
            .extend(summary.started_commits.iter().map(|commit| (commit, log_run.get_start_position())));
        let next_position = runs.get(index + 1).map_or(end_position, LogRun::get_start_position);
        // A commit that is incomplete at the end of its epoch never happened (R8).
        if next_position.epoch != log_run.header.epoch {
            incomplete_commits.clear();
        }
        let replay_start = incomplete_commits.values().copied().min().unwrap_or(next_position);
        if replay_start > plan.map_or(first_position, |(_, position)| position) {
            plan = Some((index + 1, replay_start));
        }
    }
    plan
}

/// The commits of one entity that have been read so far.
struct EntityChanges {
    key: EntityKey,
    base_sequence: Sequence,
    replay: Replay,
    /// For each chunk, the merged deltas from each query that changed it.
    chunks: BTreeMap<u32, Vec<Bytes>>,
}

/// The entities that need a damaged block.
type DamagedEntities = Arc<Mutex<BTreeMap<EntityKey, ArchiveError>>>;

struct CommitMerger {
    /// It is 0 for an entity that the checkpoint writes whole.
    layer_sequences: HashMap<EntityKey, Sequence>,
    deletions: BTreeMap<EntityKey, EntityMetadata>,
    /// Blocks after the checkpoint's input, which are read only to find the deletion of a damaged entity.
    later_blocks: BTreeSet<BlockAddress>,
    damaged_entities: DamagedEntities,
    current: Option<EntityChanges>,
}

impl PieceTransform for CommitMerger {
    fn write_pieces(
        &mut self,
        query: &PieceQuery,
        pieces: IntactPieces,
        writer: &mut PacedWriter,
    ) -> Result<()> {
        let key = &query.key;
        if self.current.as_ref().is_some_and(|entity| entity.key != *key) {
            self.finish_entity(writer)?;
        }
        let entity = self.current.get_or_insert_with(|| {
            let base_sequence = self.layer_sequences[key];
            let (replay, chunks) = (Replay::new(key, base_sequence), [(0, Vec::new())].into());
            EntityChanges { key: key.clone(), base_sequence, replay, chunks }
        });
        if !self.later_blocks.contains(&query.blocks[0]) {
            entity.replay.add_intact_pieces(pieces)?;
        } else if entity.replay.damage.is_some() {
            entity
                .replay
                .add_pieces(pieces.pieces.into_iter().find(|piece| piece.metadata.page_count == 0))?;
        }
        entity.replay.treat_layers_as_commits();
        for (chunk_index, deltas) in entity.replay.take_chunk_deltas()? {
            entity.chunks.entry(chunk_index).or_default().push(deltas);
        }
        Ok(())
    }

    fn finish(&mut self, writer: &mut PacedWriter) -> Result<()> {
        self.finish_entity(writer)?;
        self.damaged_entities.lock().values().next().cloned().map_or(Ok(()), Err)
    }
}

impl CommitMerger {
    fn finish_entity(&mut self, writer: &mut PacedWriter) -> Result<()> {
        let Some(EntityChanges { key, base_sequence, replay, chunks }) = self.current.take() else {
            return Ok(());
        };
        let metadata = match (replay.damage, self.deletions.get(&key)) {
            (None, _) => replay.metadata,
            (Some(_), Some(&deletion)) => deletion,
            (Some(damage), None) => {
                self.damaged_entities.lock().insert(key, damage);
                return Ok(());
            }
        };
        if metadata.sequence == base_sequence {
            return Ok(());
        }
        // A concurrent compaction may remove a cleared key store from the earlier layers.
        let has_reset = replay.has_reset || metadata.clears_key_store(&key);
        let base_sequence = if has_reset { Sequence(0) } else { base_sequence };
        for (chunk_index, versions) in chunks {
            let data = merge_chunk(&key, chunk_index, &versions, metadata.page_count)?;
            if chunk_index == 0 || !data.is_empty() {
                let kind = PieceKind::Chunk { chunk_index, base_sequence };
                writer.add_piece(&Piece { key: key.clone(), metadata, kind, data });
            }
        }
        Ok(())
    }
}

/// Splits the reading of one entity's commits into queries of bounded size.
fn split_query(PieceQuery { key, chunks, blocks }: PieceQuery) -> impl Iterator<Item = PieceQuery> {
    let mut remaining = blocks.into_iter();
    std::iter::from_fn(move || {
        let (mut blocks, mut query_bytes) = (Vec::new(), 0);
        while query_bytes < QUERY_BYTES
            && let Some(address) = remaining.next()
        {
            query_bytes += u64::from(address.content_bytes);
            blocks.push(address);
        }
        (!blocks.is_empty()).then(|| PieceQuery { key: key.clone(), chunks: chunks.clone(), blocks })
    })
}

/// A damaged block stops checkpoints until it is put back or its entities are deleted, so that the segments which
/// a repair needs are kept.
pub(crate) async fn write_checkpoint(reader: &Arc<PartitionReader>) -> MaintenanceResult {
    let damaged_entities = DamagedEntities::default();
    let result = attempt_checkpoint(reader, Vec::new(), damaged_entities.clone()).await;
    let damaged_keys: Vec<_> = damaged_entities.lock().keys().cloned().collect();
    if damaged_keys.is_empty() {
        return result;
    }
    attempt_checkpoint(reader, damaged_keys, DamagedEntities::default()).await
}

struct CheckpointJob {
    id: LayerId,
    replay_start: LogPosition,
    queries: Queries,
    merger: CommitMerger,
}

/// Returns `None` if the replay start cannot advance. The error has dormant layers whose indexes must be loaded first.
fn prepare_job(
    reader: &PartitionReader,
    state: &ReaderState,
    damaged_keys: &[EntityKey],
    damaged_entities: DamagedEntities,
) -> Result<Option<CheckpointJob>, DormantLayers> {
    let view = state.view.clone();
    let Some((run_count, replay_start)) = plan_checkpoint(&view) else { return Ok(None) };
    let mut runs: Vec<_> = view.log_runs.iter().map(|log_run| log_run.run.clone()).collect();
    let later_runs = runs.split_off(run_count);
    let (mut entities, mut base_queries) = (find_entities(state, &runs), BTreeMap::new());
    let pending_demotion = reader.pending_demotion.lock().clone();
    // The layers define each of their entities completely. So one that is dormant, or is becoming so, is written whole.
    for (key, layer_sequence) in &mut entities {
        let blocks = if *layer_sequence == Sequence(0) {
            view.dormant.find_blocks(key).ok_or_else(|| view.dormant.clone())?
        } else if pending_demotion.contains_key(&view, key) && !Mutation::BuildOnDemotedLayers.is_active() {
            *layer_sequence = Sequence(0);
            PieceQuery::new(key, 0..=u32::MAX, &view.layers).blocks
        } else {
            continue;
        };
        if !blocks.is_empty() {
            base_queries.insert(key.clone(), PieceQuery { key: key.clone(), chunks: 0..=u32::MAX, blocks });
        }
    }
    let mut later_queries: BTreeMap<_, _> =
        damaged_keys.iter().map(|key| (key.clone(), PieceQuery::new(key, 0..=0, &later_runs))).collect();
    let merger = CommitMerger {
        layer_sequences: entities.iter().cloned().collect(),
        deletions: state.find_deletions(entities.iter().map(|entity| &entity.0)),
        later_blocks: collect_addresses(later_queries.values()),
        damaged_entities,
        current: None,
    };
    let queries = entities.into_iter().flat_map(move |(key, _)| {
        let queries = [PieceQuery::new(&key, 0..=0, &runs)].into_iter().chain(later_queries.remove(&key));
        base_queries.remove(&key).into_iter().chain(queries.flat_map(split_query))
    });
    let id = view.manifest.body.create_layer_id(LayerKind::Checkpoint, reader.archive.generate_random());
    Ok(Some(CheckpointJob { id, replay_start, queries: Box::new(queries), merger }))
}

async fn attempt_checkpoint(
    reader: &Arc<PartitionReader>,
    damaged_keys: Vec<EntityKey>,
    damaged_entities: DamagedEntities,
) -> MaintenanceResult {
    let CheckpointJob { id, replay_start, queries, merger } = loop {
        let (keys, entities) = (damaged_keys.clone(), damaged_entities.clone());
        match reader.plan_maintenance(move |reader, state| prepare_job(reader, state, &keys, entities)).await
        {
            Ok(Some(job)) => break job,
            Ok(None) => return Ok(()),
            Err(dormant) => drop(dormant.load_indexes(&reader.archive).await?),
        }
    };
    let layer = reader.archive.write_layer(id, queries, merger).await?;
    count_uploaded_bytes("checkpoint", layer);
    reader.record_change(PartitionChange::Checkpoint { epoch: reader.epoch, layer, replay_start }).await
}
