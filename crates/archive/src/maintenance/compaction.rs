//! Compaction: replaces the newest layers of a partition with one layer.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use pindb_protocol::page_delta::{PageChecksum, iterate_deltas};
use pindb_protocol::partition_manifest::{LayerKind, PartitionChange};
use pindb_protocol::{EntityKey, EntityMetadata, PAGE_BYTES, PURGES_PER_RETENTION_WINDOW, Sequence};

use super::demotion::{DemotionCandidates, write_demoted_entities};
use super::dormant_output::DormantOutput;
use super::layer_writer::{
    MaintenanceResult, PacedWriter, PieceTransform, count_uploaded_bytes, find_entities, merge_chunk,
};
use crate::Archive;
use crate::error::{ArchiveError, Result};
use crate::format::block::{Piece, PieceKind};
use crate::restore::pieces::{IntactPieces, PieceQuery};
use crate::restore::reader::{PartitionReader, ReaderState};
use crate::restore::replay::{Replay, check_totals};
use crate::restore::run::{EntityUpdates, Run};
use crate::restore::view::View;

pub(super) const MIN_MERGED_LAYERS: usize = 4;
/// With more layers than this, checkpoints are followed by compactions of up to `MAX_INLINE_BYTES`.
const MAX_LAYERS: usize = 12;
const MAX_INLINE_BYTES: u64 = 256 << 20;
/// Layers of this size in all are merged whether or not they overlap.
const MAX_SMALL_MERGE_BYTES: u64 = 32 << 20;
/// Layers that share few chunks are merged once the others outweigh the largest by this factor.
const DISJOINT_WEIGHT_FACTOR: u64 = 24;
/// The same for large layers that overlap, while a standby has their pages and so need not read each of them.
const STANDBY_WEIGHT_FACTOR: u64 = 6;
const MAX_DISJOINT_LAYERS: usize = 48;
const CHUNKS_PER_QUERY: u32 = 8;
/// An upper bound on the size of a piece without its data.
const MAX_PIECE_HEADER_BYTES: u64 = 1024;
/// Bounds the write amplification of removing erased rows when the retention window is short.
const MIN_CHECKPOINTS_PER_REWRITE: u64 = 16;

/// The age at which a layer that may hold erased data is replaced.
pub(super) fn compute_erasure_age_seconds(archive: &Archive) -> u64 {
    let config = archive.config();
    let purge_interval_seconds = config.retention_seconds / u64::from(PURGES_PER_RETENTION_WINDOW);
    (config.retention_seconds - purge_interval_seconds).max(config.checkpoint_age_seconds)
}

/// If a compaction is due, returns the index of its oldest input, and the entities that it demotes.
pub(super) fn plan_compaction(
    reader: &PartitionReader,
    state: &ReaderState,
    kind: LayerKind,
) -> Option<(usize, EntityUpdates)> {
    let first_index = select_layers(reader, state, kind);
    if kind == LayerKind::Checkpoint {
        return Some((first_index?, Vec::new()));
    }
    let candidates = DemotionCandidates::find(reader, state);
    let min_index = find_last_input(reader, &state.view).map_or(0, |index| index + 1);
    let demotion_index = candidates.select_first_layer(reader, &state.view.layers, min_index);
    let first_index = first_index.into_iter().chain(demotion_index).min()?;
    Some((first_index, candidates.select_entities(reader, first_index)))
}

/// The index of the newest layer that a running compaction reads.
fn find_last_input(reader: &PartitionReader, view: &View) -> Option<usize> {
    let is_input = |id| reader.compaction_inputs.lock().values().any(|inputs| inputs.contains(id));
    view.manifest.body.checkpoint.layers.iter().rposition(|layer| is_input(&layer.id))
}

/// The index of the oldest layer to merge with all newer ones, if a compaction is due.
///
/// Layers are merged once the others outweigh the largest. Sizes therefore grow geometrically, and both the number
/// of layers and the number of times that a byte is rewritten are logarithmic in the partition's size.
/// Merging large layers that hold different chunks, as a bulk load writes them, saves a restore only their
/// indexes, so many more of those may accumulate (journal/archive-layout.md).
///
/// A compaction of gigabytes runs for minutes. So that layers do not accumulate meanwhile, the task that writes
/// checkpoints merges the newest ones itself once there are many; its output has the kind `Checkpoint`.
fn select_layers(reader: &PartitionReader, state: &ReaderState, kind: LayerKind) -> Option<usize> {
    let archive = &reader.archive;
    let (oldest, newer) = state.view.layers.split_first()?;
    let sizes: Vec<u64> = state.view.layers.iter().map(|layer| layer.summary.content_bytes).collect();

    let last_input = find_last_input(reader, &state.view);
    let mut first_index = last_input.map_or(0, |index| index + 1);
    let suspect_index = find_last_suspect_layer(reader, &state.view);
    if kind == LayerKind::Checkpoint {
        first_index = first_index.max(suspect_index.map_or(0, |index| index + 1));
        if sizes.len() <= MAX_LAYERS {
            return None;
        }
        first_index = (first_index..sizes.len())
            .find(|&index| sizes[index..].iter().sum::<u64>() <= MAX_INLINE_BYTES)?;
    }
    if kind == LayerKind::Checkpoint || last_input.is_some() {
        return Some(first_index + find_outweighed_layer(reader, &state.view.layers[first_index..])?);
    }

    // Deletions, truncations and splits leave data in old layers that only a full compaction removes.
    let entity_sizes =
        state.entities.values().map(|entity| u64::from(entity.layer_page_count) * PAGE_BYTES as u64);
    let live_bytes: u64 = entity_sizes.map(|bytes| bytes + MAX_PIECE_HEADER_BYTES).sum();
    let config = archive.config();
    let age_seconds = archive.get_wall_time_ms().abs_diff(oldest.summary.time_ms) / 1000;
    // Any newer layer may have erased rows that the oldest one still holds.
    let is_rewrite_due =
        age_seconds >= config.checkpoint_age_seconds.saturating_mul(MIN_CHECKPOINTS_PER_REWRITE);
    // A layer from before a split also holds the entities of other partitions, which may have erased them since.
    let manifest = &state.view.manifest.body;
    let is_inherited =
        manifest.checkpoint.layers.iter().any(|layer| layer.id.partition != manifest.partition);
    let has_old_deletions = age_seconds >= compute_erasure_age_seconds(archive)
        && (is_inherited
            || oldest.summary.has_cleared_key_stores
            || newer.iter().any(|layer| layer.summary.has_deletions || is_rewrite_due));
    let has_garbage = sizes.iter().any(|&size| size > live_bytes / 2 * 3)
        || sizes.iter().sum::<u64>() > (3 * live_bytes).max(MAX_SMALL_MERGE_BYTES);
    if has_garbage || has_old_deletions || suspect_index.is_some() {
        return Some(0);
    }
    find_outweighed_layer(reader, &state.view.layers)
}

/// Only a full compaction can replace a damaged layer. Until one does, checkpoints merge the newer layers.
fn find_last_suspect_layer(reader: &PartitionReader, view: &View) -> Option<usize> {
    let id = (*reader.last_suspect_layer.lock())?;
    view.manifest.body.checkpoint.layers.iter().position(|layer| layer.id == id)
}

fn find_outweighed_layer(reader: &PartitionReader, layers: &[Run]) -> Option<usize> {
    if layers.len() < MIN_MERGED_LAYERS {
        return None;
    }
    let overlap_factor = if reader.has_ready_standby() { STANDBY_WEIGHT_FACTOR } else { 1 };
    let (mut selected, mut total_bytes, mut largest_bytes) = (None, 0, 0);
    let (mut distinct_chunks, mut chunk_count) = (HashSet::new(), 0);
    for (index, layer) in layers.iter().enumerate().rev() {
        for &(fingerprint, span) in &layer.summary.spans {
            distinct_chunks.extend((span.first_chunk..=span.last_chunk).map(|chunk| (fingerprint, chunk)));
            chunk_count += (span.first_chunk..=span.last_chunk).count();
        }
        total_bytes += layer.summary.content_bytes;
        largest_bytes = layer.summary.content_bytes.max(largest_bytes);
        let layer_count = layers.len() - index;
        let factor = if total_bytes <= MAX_SMALL_MERGE_BYTES || layer_count > MAX_DISJOINT_LAYERS {
            1
        } else if chunk_count < 2 * distinct_chunks.len() {
            DISJOINT_WEIGHT_FACTOR
        } else {
            overlap_factor
        };
        if layer_count >= MIN_MERGED_LAYERS && largest_bytes * factor <= total_bytes - largest_bytes {
            selected = Some(index);
        }
    }
    selected
}

/// Splits the reading of one entity into queries of bounded size. The first one has chunk 0.
fn plan_queries(key: EntityKey, layers: &[Run]) -> impl Iterator<Item = PieceQuery> {
    let spans = layers.iter().flat_map(|layer| layer.summary.find_spans(&key));
    let groups: BTreeSet<u32> = spans
        .flat_map(|span| span.first_chunk / CHUNKS_PER_QUERY..=span.last_chunk / CHUNKS_PER_QUERY)
        .collect();
    groups.into_iter().map(move |group| {
        let first_chunk = group * CHUNKS_PER_QUERY;
        PieceQuery::new(&key, first_chunk..=first_chunk + (CHUNKS_PER_QUERY - 1), layers)
    })
}

/// What has been written of one entity.
struct MergedEntity {
    key: EntityKey,
    base_sequence: Sequence,
    metadata: EntityMetadata,
    page_count: u32,
    checksum: PageChecksum,
}

struct LayerMerger {
    /// Whether the inputs include the oldest layer, so that `finish` checks every entity as a whole.
    is_full: bool,
    deletions: BTreeMap<EntityKey, EntityMetadata>,
    view: Arc<View>,
    current: Option<MergedEntity>,
}

impl PieceTransform for LayerMerger {
    fn write_pieces(
        &mut self,
        query: &PieceQuery,
        pieces: IntactPieces,
        writer: &mut PacedWriter,
    ) -> Result<()> {
        let (key, IntactPieces { damage, mut pieces }) = (&query.key, pieces);
        if let Some(damage) = damage {
            let lacks_metadata =
                query.chunks.contains(&0) && pieces.iter().all(|piece| piece.get_chunk_index() != Some(0));
            match (self.is_full, lacks_metadata, self.deletions.get(key)) {
                (true, false, _) => {}
                (true, true, Some(&metadata)) => {
                    let kind = PieceKind::Chunk { chunk_index: 0, base_sequence: Sequence(0) };
                    pieces.push(Piece { key: key.clone(), metadata, kind, data: Default::default() });
                }
                _ => return Err(damage),
            }
        }
        let mut chunks: BTreeMap<u32, Vec<Piece>> = BTreeMap::new();
        for piece in pieces {
            chunks.entry(piece.get_chunk_index().unwrap_or(0)).or_default().push(piece);
        }
        for (chunk_index, versions) in chunks {
            if let PieceKind::Chunk { chunk_index: 0, base_sequence } = versions[0].kind {
                self.finish(writer)?;
                let mut replay = Replay::new(key, base_sequence);
                replay.add_pieces(versions.iter().cloned())?;
                let metadata = replay.metadata;
                self.current = Some(MergedEntity {
                    key: key.clone(),
                    base_sequence: if self.is_full || replay.has_reset { Sequence(0) } else { base_sequence },
                    metadata,
                    page_count: 0,
                    checksum: PageChecksum::Full(0),
                });
            }
            let entity = self.current.as_mut().filter(|entity| entity.key == *key);
            let entity = entity.ok_or_else(|| ArchiveError::from_damage(key, "a layer lacks chunk 0"))?;
            let versions: Vec<_> = versions.into_iter().map(|piece| piece.data).collect();
            let data = merge_chunk(key, chunk_index, &versions, entity.metadata.page_count)?;
            for delta in iterate_deltas(&data).flatten() {
                entity.page_count += u32::from(delta.has_zero_base);
                entity.checksum = entity.checksum ^ delta.checksum;
            }
            // A replay needs the layers' sequence of each key in the log runs, since they can repeat commits of the layers.
            let is_forgotten = self.is_full
                && entity.metadata.clears_key_store(key)
                && !self.view.log_runs.iter().any(|log_run| log_run.run.may_contain(key))
                && !self.view.dormant.may_contain(key);
            if !is_forgotten && (chunk_index == 0 || !data.is_empty()) {
                let kind = PieceKind::Chunk { chunk_index, base_sequence: entity.base_sequence };
                writer.add_piece(&Piece { key: key.clone(), metadata: entity.metadata, kind, data });
            }
        }
        Ok(())
    }

    /// Checks that a snapshot is complete before it replaces the layers that it was built from.
    fn finish(&mut self, _: &mut PacedWriter) -> Result<()> {
        match &self.current {
            Some(MergedEntity { key, base_sequence: Sequence(0), metadata, page_count, checksum }) => {
                check_totals(key, metadata, *page_count, *checksum)
            }
            _ => Ok(()),
        }
    }
}

pub(crate) async fn compact_layers(reader: &Arc<PartitionReader>, kind: LayerKind) -> MaintenanceResult {
    let archive = &reader.archive;
    let prepare_job = move |reader: &PartitionReader, state: &ReaderState| {
        let (first_index, demoted_entities) = plan_compaction(reader, state, kind)?;
        let id = state.view.manifest.body.create_layer_id(kind, reader.archive.generate_random());
        if !demoted_entities.is_empty() {
            reader.pending_demotion.lock().add_entities(id.number, &demoted_entities);
        }
        let inputs = &state.view.manifest.body.checkpoint.layers[first_index..];
        let replaced: Vec<_> = inputs.iter().map(|layer| layer.id).collect();
        reader.compaction_inputs.lock().insert(kind, replaced.clone());
        let entities = find_entities(state, &state.view.layers[first_index..]);
        let mut deletions = state.find_deletions(entities.iter().map(|entity| &entity.0));
        deletions.retain(|key, deletion| deletion.sequence == state.get_entity(key).layer_sequence);
        Some((state.view.clone(), id, first_index, replaced, entities, deletions, demoted_entities))
    };
    let Some((view, id, first_index, replaced, entities, deletions, demoted_entities)) =
        reader.plan_maintenance(prepare_job).await
    else {
        return Ok(());
    };
    let merger = LayerMerger { is_full: first_index == 0, deletions, view: view.clone(), current: None };
    let (layers, mut output) = (
        view.layers[first_index..].to_vec(),
        DormantOutput::new(&archive.to_background(), id, view.dormant.clone()),
    );
    let write_layers = async {
        let (dormant_layers, demoted_keys) =
            write_demoted_entities(reader, &view, layers.clone(), demoted_entities, &mut output).await?;
        let has_demotions = !demoted_keys.is_empty();
        let keys = entities.into_iter().map(|(key, _)| key).filter(move |key| !demoted_keys.contains(key));
        let queries = keys.flat_map(move |key| Vec::from_iter(plan_queries(key, &layers)));
        let layer = archive.to_background().write_layer(id, Box::new(queries), merger).await?;
        count_uploaded_bytes("compaction", layer);
        let (epoch, replaced) = (reader.epoch, replaced.clone());
        Ok(match has_demotions {
            false => PartitionChange::Compact { epoch, replaced, layer },
            true => {
                PartitionChange::CompactDormant { epoch, number: id.number, replaced, layer, dormant_layers }
            }
        })
    };
    let result = Box::pin(write_layers).await;
    let result = match output.discard_after_damage(result).await {
        Ok(change) => reader.record_change(change).await,
        Err(error) => {
            if error.is_damage() && find_last_suspect_layer(reader, &view) < Some(first_index) {
                *reader.last_suspect_layer.lock() = replaced.last().copied();
            }
            Err(error.into())
        }
    };
    reader.compaction_inputs.lock().remove(&kind);
    result
}
