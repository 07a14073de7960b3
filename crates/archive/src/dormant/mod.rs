//! Reads dormant layers, which hold the entities and deleted names that a host does not keep in memory.
//!
//! An entity that the other layers have is *active*, and those layers define it completely. Any other entity starts from
//! its dormant snapshot with the highest sequence, so dormant layers have no order (journal/dormant-layers.md).

pub mod cursor;
mod index_damage;
mod listing;
mod metadata;
pub mod pins;
mod sequences;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use futures::future::try_join_all;
use parking_lot::Mutex;
use pindb_protocol::partition_manifest::{Checkpoint, LayerId, LayerKind, LayerReference, PartitionManifest};
use pindb_protocol::{EntityKey, Mutation};
use tokio::sync::OnceCell;

use self::index_damage::IndexDamage;
pub(crate) use self::sequences::SequenceChanges;
use crate::Archive;
use crate::disk_cache::CachedPart;
use crate::error::{ArchiveError, Result};
use crate::format::block::Piece;
use crate::format::dormant::{DormantIndex, IndexBuilder};
use crate::format::name_filter::FilterHash;
use crate::format::paths::format_layer_path;
use crate::restore::pieces::{PieceQuery, collect_addresses};
use crate::restore::run::BlockAddress;
use crate::store::read_cache::{ReadMode, Region};

/// The kind of layer for the snapshot of `key`, unless that is a deletion which replaces no other snapshot.
pub(crate) fn get_snapshot_kind(key: &EntityKey) -> LayerKind {
    if key.is_key_store() { LayerKind::DormantKeys } else { LayerKind::Dormant }
}

pub(crate) struct DormantLayer {
    pub reference: LayerReference,
    index_part: Arc<CachedPart>,
    /// A partition opens without it, since active entities do not need it.
    loaded: OnceCell<Arc<LoadedLayer>>,
    damage: Mutex<IndexDamage>,
}

pub(crate) struct LoadedLayer {
    pub reference: LayerReference,
    pub index: DormantIndex,
    /// Why the index had to be rebuilt from the blocks.
    pub index_damage: Option<ArchiveError>,
    /// Whether a merge may remove damage that a read has found. It derives `Table::Names` and `Table::Times` from the
    /// snapshots, and drops replaced snapshots.
    pub needs_rewrite: AtomicBool,
    parts: Vec<(Region, Arc<CachedPart>)>,
}

/// The layers from before a split that this node's partitions use.
#[derive(Default)]
pub(crate) struct InheritedLayers(Mutex<BTreeMap<LayerId, Weak<DormantLayer>>>);

impl InheritedLayers {
    fn get_or_create_layer(&self, archive: &Archive, reference: LayerReference) -> Arc<DormantLayer> {
        let mut layers = self.0.lock();
        layers.get(&reference.id).and_then(Weak::upgrade).unwrap_or_else(|| {
            let layer = DormantLayer::new(archive, reference);
            layers.retain(|_, layer| layer.strong_count() > 0);
            layers.insert(reference.id, Arc::downgrade(&layer));
            layer
        })
    }
}

impl DormantLayer {
    fn new(archive: &Archive, reference: LayerReference) -> Arc<Self> {
        let index_part = archive.get_layer_index_part(&reference);
        Arc::new(Self { reference, index_part, loaded: OnceCell::new(), damage: Mutex::default() })
    }

    pub async fn load(self: &Arc<Self>, archive: &Archive) -> Result<&Arc<LoadedLayer>> {
        let check_damage = || self.poll_damage(archive).map_or(Ok(()), Err);
        check_damage()?;
        let read_index = || async {
            // The damage may have been confirmed while this waited for another caller's read.
            check_damage()?;
            // A call may come to wait for this read.
            Box::pin(self.read_index(Archive { is_background: false, ..archive.clone() })).await
        };
        self.loaded.get_or_try_init(read_index).await
    }

    async fn read_index(&self, archive: Archive) -> Result<Arc<LoadedLayer>> {
        let result = self.decode_or_rebuild_index(archive).await;
        if let Some(error) = result.as_ref().err().filter(|error| error.is_damage()) {
            self.damage.lock().error = Some(error.clone());
        }
        result
    }

    async fn decode_or_rebuild_index(&self, archive: Archive) -> Result<Arc<LoadedLayer>> {
        let reference = self.reference;
        let frame = archive.read_layer_index(&reference, &self.index_part).await?;
        let (index, index_damage) = match archive.run_decoder(move || DormantIndex::decode(&frame)).await {
            Ok(index) => (index, None),
            Err(error) => {
                let add_part = |builder: &mut IndexBuilder, _, blocks: &[u8]| builder.add_part(blocks);
                let (builder, damage) = archive.rebuild_layer_index(&reference, error, add_part).await?;
                // These values make a merge due at once, which replaces the layer.
                let index = archive.run_decoder(move || DormantIndex::decode(&builder.finish(0, true))).await;
                (index.map_err(|_| damage.clone())?, Some(damage))
            }
        };
        let parts = (0..).zip(index.list_part_sizes()).map(|(part_index, end)| {
            let path: Arc<str> = format_layer_path(&reference.id, part_index).into();
            let part = archive.get_cached_part(&path);
            (Region { path, start: 0, end }, part)
        });
        let needs_rewrite = AtomicBool::new(false);
        let layer = LoadedLayer { reference, parts: parts.collect(), index, index_damage, needs_rewrite };
        layer.add_to_gauges(1.0);
        Ok(Arc::new(layer))
    }
}

impl Drop for LoadedLayer {
    fn drop(&mut self) {
        self.add_to_gauges(-1.0);
    }
}

impl LoadedLayer {
    fn add_to_gauges(&self, factor: f64) {
        metrics::gauge!("pindb_archive_dormant_names").increment(factor * self.index.name_count as f64);
        metrics::gauge!("pindb_archive_dormant_index_bytes")
            .increment(factor * self.index.compute_memory_bytes() as f64);
    }

    pub fn get_kind(&self) -> LayerKind {
        self.reference.id.kind
    }

    /// False only if the layer has no snapshot of `key`.
    pub fn may_contain(&self, key: &EntityKey) -> bool {
        can_hold_key(self.get_kind(), key) && self.index.may_contain(key.into())
    }

    pub fn locate_block(&self, block_index: usize) -> BlockAddress {
        let location = self.index.locate_block(block_index);
        let (region, part) = self.parts[location.part_index].clone();
        let (start, end, content_bytes) = (location.range.start, location.range.end, location.content_bytes);
        BlockAddress { region, start, end, content_bytes, part, offset_in_part: start }
    }
}

fn can_hold_key(kind: LayerKind, key: &EntityKey) -> bool {
    match kind {
        LayerKind::DormantKeys => key.is_key_store(),
        LayerKind::Deleted if Mutation::ForgetDeletedNames.is_active() => false,
        _ => !key.is_key_store(),
    }
}

/// Makes `blocks`, which are consecutive in one part, a region of their own. A shared read then fetches nothing else.
pub(crate) fn isolate_blocks(blocks: &mut [BlockAddress]) {
    let (Some(first), Some(last)) = (blocks.first(), blocks.last()) else { return };
    let region = Region { path: first.region.path.clone(), start: first.start, end: last.end };
    blocks.iter_mut().for_each(|block| block.region = region.clone());
}

/// The dormant layers of one checkpoint. Cheap to clone.
#[derive(Clone, Default)]
pub(crate) struct DormantLayers(Arc<[Arc<DormantLayer>]>);

impl PartialEq for DormantLayers {
    fn eq(&self, other: &Self) -> bool {
        self.iterate_layers()
            .map(|layer| layer.reference)
            .eq(other.iterate_layers().map(|layer| layer.reference))
    }
}

impl DormantLayers {
    pub fn new(archive: &Archive, checkpoint: &Checkpoint) -> Self {
        Self::default().create_successor(archive, checkpoint)
    }

    /// The layers of `checkpoint`, with the indexes that `self` has of them.
    pub fn create_successor(&self, archive: &Archive, checkpoint: &Checkpoint) -> Self {
        self.reuse_layers(checkpoint, |reference| DormantLayer::new(archive, reference))
    }

    /// Like [`Self::create_successor`], but the partitions that have inherited a layer share its index.
    pub fn follow_manifest(&self, archive: &Archive, manifest: &PartitionManifest) -> Self {
        self.reuse_layers(&manifest.checkpoint, |reference| {
            match reference.id.partition == manifest.partition {
                true => DormantLayer::new(archive, reference),
                false => archive.shared.inherited_layers.get_or_create_layer(archive, reference),
            }
        })
    }

    fn reuse_layers(
        &self,
        checkpoint: &Checkpoint,
        open_layer: impl Fn(LayerReference) -> Arc<DormantLayer>,
    ) -> Self {
        let layers = checkpoint.dormant_layers.iter().map(|&reference| {
            let known_layer = self.iterate_layers().find(|known| known.reference == reference);
            known_layer.cloned().unwrap_or_else(|| open_layer(reference))
        });
        Self(layers.collect())
    }

    pub fn iterate_layers(&self) -> impl Iterator<Item = &Arc<DormantLayer>> {
        self.0.iter()
    }

    pub fn select_layers(&self, is_selected: impl Fn(&LayerReference) -> bool) -> Self {
        Self(self.iterate_layers().filter(|layer| is_selected(&layer.reference)).cloned().collect())
    }

    pub fn select_kind(&self, kind: LayerKind) -> Self {
        self.select_layers(|layer| layer.id.kind == kind)
    }

    /// The layers that can have `key`, whatever their filters say.
    pub fn select_for_key(&self, key: &EntityKey) -> Self {
        self.select_layers(|layer| can_hold_key(layer.id.kind, key))
    }

    pub fn iterate_cached_parts(&self) -> impl Iterator<Item = &Arc<CachedPart>> {
        self.iterate_layers().flat_map(|layer| {
            let parts = layer.loaded.get().into_iter().flat_map(|loaded| &loaded.parts);
            parts.map(|(_, part)| part).chain([&layer.index_part])
        })
    }

    pub async fn load_indexes(&self, archive: &Archive) -> Result<Vec<Arc<LoadedLayer>>> {
        try_join_all(self.0.iter().map(async |layer| layer.load(archive).await.cloned())).await
    }

    /// Starts to load the indexes that `previous` lacks. After a failure, the first read that needs one repeats that.
    pub fn start_loading(&self, archive: &Archive, previous: &Self) {
        if self != previous {
            let (layers, task_archive) = (self.clone(), archive.clone());
            archive.shared.tasks.spawn(async move { _ = layers.load_indexes(&task_archive).await });
        }
    }

    /// The blocks that can have a snapshot of `key`. Returns `None` if that needs an index which is not loaded.
    pub fn find_blocks(&self, key: &EntityKey) -> Option<Vec<BlockAddress>> {
        let (mut blocks, hash) = (Vec::new(), std::cell::LazyCell::new(|| FilterHash::from(key)));
        for layer in self.iterate_layers().filter(|layer| can_hold_key(layer.reference.id.kind, key)) {
            let layer = layer.loaded.get()?;
            if layer.index.may_contain(*hash) {
                blocks.push(layer.locate_block(layer.index.find_hash_block(key.partition_hash())));
            }
        }
        Some(blocks)
    }

    /// Follows a restore of `key` that has found damage. If `key` has several snapshots, a later one may replace the
    /// damaged one, so their layers are rewritten.
    pub fn request_repair(&self, key: &EntityKey) {
        let layers = self.iterate_layers().filter_map(|layer| layer.loaded.get());
        let layers = Vec::from_iter(layers.filter(|layer| layer.may_contain(key)));
        if layers.len() > 1 {
            layers.iter().for_each(|layer| layer.needs_rewrite.store(true, Ordering::Relaxed));
        }
    }

    /// False only if no layer has a snapshot of `key`.
    pub fn may_contain(&self, key: &EntityKey) -> bool {
        self.find_blocks(key).is_none_or(|blocks| !blocks.is_empty())
    }

    /// The query for all snapshots of `key`.
    pub async fn create_query(&self, archive: &Archive, key: &EntityKey) -> Result<PieceQuery> {
        loop {
            match self.find_blocks(key) {
                Some(blocks) => return Ok(PieceQuery { key: key.clone(), chunks: 0..=0, blocks }),
                None => drop(self.select_for_key(key).load_indexes(archive).await?),
            }
        }
    }

    /// Returns the latest snapshot of each of `keys`, which must be distinct, after one round of reads.
    pub async fn find_snapshots(&self, archive: &Archive, keys: &[EntityKey]) -> Result<Vec<Option<Piece>>> {
        let mut queries = Vec::new();
        for key in keys {
            queries.push(self.create_query(archive, key).await?);
        }
        let addresses: BTreeSet<_> = collect_addresses(&queries);
        if addresses.is_empty() {
            return Ok(vec![None; keys.len()]);
        }
        let mut blocks = archive.fetch_blocks(addresses, ReadMode::Direct).await?;
        let find_latest = move |query: PieceQuery| {
            Ok(blocks.take_pieces(&query)?.into_iter().max_by_key(|piece| piece.metadata.sequence))
        };
        archive.run_decoder(move || queries.into_iter().map(find_latest).collect()).await
    }
}
