//! Merges dormant layers of one kind: small ones to bound their number, inherited ones after a split, and all of them to
//! remove replaced snapshots.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use pindb_protocol::partition_manifest::{LayerId, LayerKind, PartitionChange};
use pindb_protocol::{EntityKey, PartitionId, Sequence};

use super::compaction::{MIN_MERGED_LAYERS, compute_erasure_age_seconds};
use super::dormant_output::{DormantOutput, get_max_name_count};
use super::layer_writer::MaintenanceResult;
use crate::Archive;
use crate::dormant::cursor::TableCursor;
use crate::dormant::{DormantLayers, LoadedLayer};
use crate::error::{ArchiveError, Result};
use crate::restore::reader::{PartitionReader, ReaderState};

/// Nearly all keys that pass a filter are in its layer, so a few lookups usually decide.
const KEYS_PER_CHECK: usize = 8;
/// A partition rewrites at once an inherited layer whose hash range is this many times as large as its own. That bounds the
/// other partitions' names in its indexes and scans, and a pin does not rewrite the larger part of the partition.
const MIN_FOREIGN_FACTOR: u128 = 4;
const KINDS: [LayerKind; 3] = [LayerKind::Dormant, LayerKind::DormantKeys, LayerKind::Deleted];

/// Whether one of `layers`, whose indexes must be loaded, has a snapshot of one of `keys`. A filter alone would often say
/// so for thousands of keys, and each such answer causes a merge of all layers.
pub(super) async fn has_snapshot_of_any(
    archive: &Archive,
    layers: &DormantLayers,
    mut keys: Vec<EntityKey>,
) -> Result<bool> {
    let filtered_layers = layers.clone();
    let filter_keys = move || {
        keys.retain(|key| filtered_layers.may_contain(key));
        keys
    };
    for keys in archive.get_client().tasks.run_blocking(filter_keys).await.chunks(KEYS_PER_CHECK) {
        match layers.find_snapshots(archive, keys).await {
            Ok(snapshots) if snapshots.iter().all(Option::is_none) => {}
            Ok(_) | Err(ArchiveError::Corrupt(_)) => return Ok(true),
            Err(error) => return Err(error),
        }
    }
    Ok(false)
}

/// The keys that the layers define completely, so that no dormant snapshot of them is needed.
async fn list_layer_keys(reader: &Arc<PartitionReader>) -> Vec<EntityKey> {
    let list_keys = |_: &PartitionReader, state: &ReaderState| {
        let entities = state.entities.iter().filter(|(_, entity)| entity.layer_sequence > Sequence(0));
        entities.map(|(key, _)| key.clone()).collect()
    };
    reader.plan_maintenance(list_keys).await
}

/// Decides which dormant layers to merge.
#[derive(Default)]
pub(super) struct MergePlanner {
    /// For each kind, the manifest's `checkpoint_count` at which no active entity had a snapshot of that kind.
    checked_counts: std::collections::BTreeMap<LayerKind, u64>,
    /// The kinds take turns, so that one whose merge keeps failing does not stop the others.
    next_kind_index: usize,
}

impl MergePlanner {
    pub async fn select_layers(&mut self, reader: &Arc<PartitionReader>) -> Result<Option<Vec<LayerId>>> {
        let (archive, view) = (&reader.archive.to_background(), reader.get_view());
        for _ in KINDS {
            let kind = KINDS[self.next_kind_index];
            self.next_kind_index = (self.next_kind_index + 1) % KINDS.len();
            let dormant = view.dormant.select_kind(kind);
            let mut layers = dormant.load_indexes(archive).await?;
            let Some(time_ms) = layers.iter().map(|layer| layer.index.time_ms).min() else { continue };
            let is_old =
                archive.get_wall_time_ms().abs_diff(time_ms) / 1000 >= compute_erasure_age_seconds(archive);
            // A layer from before a split also holds the entities of other partitions, which may have erased them since.
            let mut has_garbage = layers.iter().any(|layer| {
                layer.index.replaces_snapshots || layer.reference.id.partition != reader.partition
            });
            let checkpoint_count = view.manifest.body.checkpoint_count;
            if is_old
                && !has_garbage
                && kind != LayerKind::Deleted
                && self.checked_counts.get(&kind) != Some(&checkpoint_count)
            {
                has_garbage = has_snapshot_of_any(archive, &dormant, list_layer_keys(reader).await).await?;
                self.checked_counts.extend((!has_garbage).then_some((kind, checkpoint_count)));
            }
            let damaged_layer =
                layers.iter().find(|layer| layer.needs_rewrite.swap(false, Ordering::Relaxed)).cloned();
            let is_mostly_foreign = |layer: &Arc<LoadedLayer>| {
                count_hashes(layer.reference.id.partition)
                    >= MIN_FOREIGN_FACTOR * count_hashes(reader.partition)
            };
            match damaged_layer {
                _ if is_old && has_garbage => {}
                Some(layer) => layers = vec![layer],
                None if layers.iter().any(is_mostly_foreign) => layers.retain(is_mostly_foreign),
                None => retain_outweighed_layers(&mut layers),
            }
            if !layers.is_empty() {
                return Ok(Some(layers.iter().map(|layer| layer.reference.id).collect()));
            }
        }
        Ok(None)
    }
}

fn count_hashes(partition: PartitionId) -> u128 {
    u128::from(partition.last_hash - partition.first_hash) + 1
}

/// Keeps the most layers of which none has more names than the others together. Each merge of a name therefore doubles the
/// size of its layer, until that is half full.
fn retain_outweighed_layers(layers: &mut Vec<Arc<LoadedLayer>>) {
    layers.retain(|layer| layer.index.name_count < get_max_name_count(layer.get_kind()) / 2);
    layers.sort_by_key(|layer| layer.index.name_count);
    while let Some((largest, others)) = layers.split_last()
        && (layers.len() < MIN_MERGED_LAYERS
            || largest.index.name_count > others.iter().map(|layer| layer.index.name_count).sum())
    {
        layers.pop();
    }
}

/// Whether each entity in the damaged `blocks` of `layer` is unneeded, or has a later snapshot in `other_layers`.
async fn is_damage_replaced(
    archive: &Archive,
    (layer, blocks): (&Arc<LoadedLayer>, &[usize]),
    other_layers: DormantLayers,
    is_needed: impl Fn(&EntityKey) -> bool,
) -> Result<bool> {
    let Some(mut entities) = layer.list_block_entities(archive, blocks).await? else { return Ok(false) };
    entities.retain(|(key, _)| is_needed(key));
    let keys = Vec::from_iter(entities.iter().map(|(key, _)| key.clone()));
    let latest_commits = other_layers.find_metadata(archive, &keys).await?;
    Ok(entities.iter().zip(latest_commits).all(|((_, lost), latest)| latest.sequence >= lost.sequence))
}

/// `replaced` is a result of [`MergePlanner::select_layers`]. No demotion may run meanwhile.
pub(super) async fn merge_dormant_layers(
    reader: &Arc<PartitionReader>,
    replaced: Vec<LayerId>,
) -> MaintenanceResult {
    let (archive, view, kind) = (&reader.archive.to_background(), reader.get_view(), replaced[0].kind);
    // A demotion with an unknown outcome may yet remove these keys from the layers, but it has this merge's number.
    let active_keys = list_layer_keys(reader).await;
    let inputs = view.dormant.select_layers(|layer| replaced.contains(&layer.id));
    let remaining = view.dormant.select_layers(|layer| !replaced.contains(&layer.id));
    view.dormant.load_indexes(archive).await?;
    let layers = inputs.load_indexes(archive).await?;
    let is_partial = remaining.select_kind(kind).iterate_layers().next().is_some();
    // No deletion in a layer of kind `Deleted` hides a snapshot.
    let remaining = remaining.select_layers(|_| kind != LayerKind::Deleted);
    let mut output = DormantOutput::new(archive, view.manifest.body.create_layer_id(kind, 0), remaining);
    if is_partial {
        output.time_ms = layers.iter().map(|layer| layer.index.time_ms).fold(output.time_ms, u64::min);
        output
            .replacing_kinds
            .extend(layers.iter().any(|layer| layer.index.replaces_snapshots).then_some(kind));
    }
    let filters = inputs.clone();
    let find_replaced_keys =
        move || BTreeSet::from_iter(active_keys.into_iter().filter(|key| filters.may_contain(key)));
    let active_keys = archive.get_client().tasks.run_blocking(find_replaced_keys).await;
    let write_layers = async {
        let mut cursor = TableCursor::scan_snapshots(archive, &layers, reader.partition);
        cursor.set_hides_lost_entities(false);
        let is_needed = |key: &EntityKey| reader.partition.contains(key) && !active_keys.contains(key);
        let mut damage = None;
        while let Some(result) = cursor.read_batch().await.transpose() {
            match result {
                Err(error @ ArchiveError::Corrupt(_)) if cursor.has_skipped_block() => damage = Some(error),
                result => {
                    output
                        .write_snapshots(result?.into_iter().filter(|piece| is_needed(&piece.key)).collect())
                        .await?
                }
            }
        }
        for damaged in Vec::from_iter(cursor.iterate_damaged_blocks()) {
            let other_layers = view.dormant.select_layers(|layer| *layer != damaged.0.reference);
            if !is_damage_replaced(archive, damaged, other_layers, is_needed).await? {
                damage.take().map_or(Ok(()), Err)?;
            }
        }
        output.finish_layers().await
    };
    let result = write_layers.await;
    let dormant_layers = output.discard_after_damage(result).await?;
    let number = view.manifest.body.compaction_count + 1;
    reader
        .record_change(PartitionChange::CompactDormant {
            epoch: reader.epoch,
            number,
            replaced,
            layer: None,
            dormant_layers,
        })
        .await
}
