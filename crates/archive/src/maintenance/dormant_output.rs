//! Distributes snapshots over new dormant layers, and uploads those.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use bytes::Bytes;
use pindb_protocol::partition_manifest::{
    LayerId, LayerKind, LayerReference, PartitionChange, PartitionManifest,
};
use pindb_protocol::{EntityKey, EntityMetadata};

use super::layer_writer::{MaintenanceResult, PART_BYTES};
use crate::Archive;
use crate::dormant::cursor::MAX_BATCH_PIECES;
use crate::dormant::{DormantLayers, get_snapshot_kind};
use crate::error::Result;
use crate::format::block::{Piece, PieceKind};
use crate::format::dormant::{DormantWriter, Table};
use crate::format::paths::format_layer_path;

/// Bounds the memory of a writer, which is about 150 bytes for each name that it sorts and 8 for a deleted name.
pub(super) fn get_max_name_count(kind: LayerKind) -> u64 {
    if kind == LayerKind::Deleted { 1 << 24 } else { 1 << 20 }
}

impl Archive {
    /// Writes `entities` straight into dormant layers of the partition of `manifest`, for a benchmark. Each has its metadata and
    /// the deltas of all its pages. They must be new names in order of partition hash, and the owner must be restarted afterwards.
    pub async fn add_dormant_entities(
        &self,
        manifest: &PartitionManifest,
        mut entities: impl Iterator<Item = (EntityKey, EntityMetadata, Bytes)>,
    ) -> MaintenanceResult {
        let id = manifest.create_layer_id(LayerKind::Dormant, 0);
        let mut output = DormantOutput::new(self, id, DormantLayers::default());
        let create_piece =
            |(key, metadata, data)| Piece { key, metadata, kind: PieceKind::Dormant(Table::Snapshots), data };
        while let pieces = Vec::from_iter(entities.by_ref().take(MAX_BATCH_PIECES).map(create_piece))
            && !pieces.is_empty()
        {
            output.write_snapshots(pieces).await?;
        }
        let change = PartitionChange::CompactDormant {
            epoch: manifest.epoch,
            number: id.number,
            replaced: Vec::new(),
            layer: None,
            dormant_layers: output.finish_layers().await?,
        };
        self.change_partition_manifest(manifest.partition, change).await.map(drop)
    }
}

struct OpenLayer {
    writer: DormantWriter,
    /// Describes the parts that are uploaded.
    reference: LayerReference,
}

pub(super) struct DormantOutput {
    archive: Archive,
    /// The name of each layer, but for its kind and nonce.
    template: LayerId,
    /// The dormant layers that stay beside the new ones.
    remaining: DormantLayers,
    /// The fields of `DormantIndex` for the new layers.
    pub time_ms: u64,
    pub replacing_kinds: Vec<LayerKind>,
    open_layers: BTreeMap<LayerKind, OpenLayer>,
    finished_layers: Vec<LayerReference>,
    started_ids: Vec<LayerId>,
}

impl DormantOutput {
    pub fn new(archive: &Archive, template: LayerId, remaining: DormantLayers) -> Self {
        Self {
            archive: archive.clone(),
            template,
            remaining,
            time_ms: archive.get_wall_time_ms(),
            replacing_kinds: Vec::new(),
            open_layers: BTreeMap::new(),
            finished_layers: Vec::new(),
            started_ids: Vec::new(),
        }
    }

    /// A deletion stays with the snapshots for as long as it hides one, so that no listing reads the deleted names.
    fn select_kind(&self, Piece { key, metadata, .. }: &Piece) -> Option<LayerKind> {
        let kind = get_snapshot_kind(key);
        if metadata.page_count > 0 || self.remaining.select_kind(kind).may_contain(key) {
            return Some(kind);
        }
        (!key.is_key_store()).then_some(LayerKind::Deleted)
    }

    /// Adds pieces of `Table::Snapshots`, which must continue the `get_sort_key` order.
    pub async fn write_snapshots(&mut self, pieces: Vec<Piece>) -> Result<()> {
        let mut groups = BTreeMap::<LayerKind, Vec<Piece>>::new();
        for piece in pieces {
            if let Some(kind) = self.select_kind(&piece) {
                groups.entry(kind).or_default().push(piece);
            }
        }
        for (kind, pieces) in groups {
            let OpenLayer { mut writer, mut reference } = self.take_open_layer(kind);
            let archive = self.archive.clone();
            let add_pieces = move || {
                let mut duty_cycle = archive.start_duty_cycle();
                for piece in pieces {
                    writer.add_snapshot(&piece);
                    duty_cycle.pause_if_due();
                }
                writer
            };
            let mut writer = self.archive.get_client().tasks.run_blocking(add_pieces).await;
            for blocks in writer.take_finished_parts() {
                self.upload_part(&mut reference, blocks, None).await?;
            }
            if writer.count_names() < get_max_name_count(kind) {
                self.open_layers.insert(kind, OpenLayer { writer, reference });
            } else {
                self.finish_layer(OpenLayer { writer, reference }).await?;
            }
        }
        Ok(())
    }

    fn take_open_layer(&mut self, kind: LayerKind) -> OpenLayer {
        if let Entry::Occupied(entry) = self.open_layers.entry(kind) {
            return entry.remove();
        }
        let id = LayerId { kind, nonce: self.archive.generate_random(), ..self.template };
        self.started_ids.push(id);
        OpenLayer {
            writer: DormantWriter::new(kind, self.archive.config().dormant_block_bytes as usize, PART_BYTES),
            reference: LayerReference { id, part_count: 0, index_offset: 0, index_bytes: 0, stored_bytes: 0 },
        }
    }

    async fn finish_layer(&mut self, OpenLayer { writer, mut reference }: OpenLayer) -> Result<()> {
        let (archive, time_ms) = (self.archive.clone(), self.time_ms);
        let replaces_snapshots = self.replacing_kinds.contains(&reference.id.kind);
        let finish = move || {
            let mut duty_cycle = archive.start_duty_cycle();
            let (parts, builder) = writer.finish(|| duty_cycle.pause_if_due());
            (parts, builder.finish(time_ms, replaces_snapshots))
        };
        let (mut parts, index) = self.archive.get_client().tasks.run_blocking(finish).await;
        let last_part = parts.pop().expect("a writer has a part");
        for blocks in parts {
            self.upload_part(&mut reference, blocks, None).await?;
        }
        self.upload_part(&mut reference, last_part, Some(index)).await?;
        self.finished_layers.push(reference);
        Ok(())
    }

    /// Of a dormant layer, the disk cache gets only the index.
    async fn upload_part(
        &self,
        layer: &mut LayerReference,
        blocks: Vec<Bytes>,
        index: Option<Bytes>,
    ) -> Result<()> {
        let path = format_layer_path(&layer.id, layer.part_count);
        layer.part_count += 1;
        layer.index_offset = blocks.iter().map(|block| block.len() as u64).sum();
        layer.index_bytes = index.as_ref().map_or(0, |index| index.len() as u64);
        layer.stored_bytes += layer.index_offset + layer.index_bytes;
        if let Some(index) = &index {
            let part = self.archive.get_index_part(&path);
            self.archive.copy_index_to_disk(&part, layer.index_offset, vec![index.clone()]);
        }
        self.archive
            .put_object(&path, blocks.into_iter().chain(index).collect::<object_store::PutPayload>())
            .await
    }

    pub async fn finish_layers(&mut self) -> Result<Vec<LayerReference>> {
        while let Some((_, layer)) = self.open_layers.pop_first() {
            self.finish_layer(layer).await?;
        }
        let stored_bytes = self.finished_layers.iter().map(|layer| layer.stored_bytes).sum();
        metrics::counter!("pindb_archive_uploaded_bytes_total", "kind" => "dormant").increment(stored_bytes);
        Ok(std::mem::take(&mut self.finished_layers))
    }

    /// Returns `result`. If that is damage, which the next attempt will find too, it first deletes the uploaded parts.
    pub async fn discard_after_damage<T>(&self, result: Result<T>) -> Result<T> {
        self.archive.discard_layers_after_damage(&self.started_ids, result).await
    }
}
