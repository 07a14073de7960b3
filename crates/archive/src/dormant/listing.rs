//! Lists a partition's active and dormant entities by name or by time.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};
use std::sync::Arc;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use pindb_protocol::partition_manifest::LayerKind;
use pindb_protocol::{EntityKey, EntityMetadata};

use super::cursor::TableCursor;
use super::{DormantLayer, DormantLayers};
use crate::error::{ArchiveError, Result};
use crate::format::block::Piece;
use crate::format::dormant::{Table, get_indexed_time_ms};
use crate::restore::reader::PartitionReader;
use crate::restore::run::EntityUpdates;
use crate::store::read_cache::ReadMode;

const MAX_ACTIVE_ENTITIES_PER_BATCH: usize = 1024;

struct NameScan {
    reader: Arc<PartitionReader>,
    start: Bound<EntityKey>,
    /// All dormant layers of the view for which the cursor was created.
    cursor: Option<(DormantLayers, TableCursor)>,
    /// The results of the cursor from `start` on.
    dormant_entities: BTreeMap<EntityKey, EntityMetadata>,
    is_cursor_finished: bool,
    is_finished: bool,
}

impl NameScan {
    fn is_ahead(&self, key: &EntityKey) -> bool {
        std::ops::RangeBounds::contains(&(self.start.as_ref(), Bound::Unbounded), key)
    }

    async fn create_cursor(&self) -> Result<(DormantLayers, TableCursor)> {
        let (archive, dormant) = (&self.reader.archive, self.reader.get_view().dormant.clone());
        let layers = dormant.select_kind(LayerKind::Dormant).load_indexes(archive).await?;
        // The next page probably starts in the same blocks.
        let cursor = TableCursor::new(archive, &layers, Table::Names, ReadMode::Requested, |layer| {
            let blocks = layer.index.get_blocks(Table::Names);
            match &self.start {
                Bound::Included(key) | Bound::Excluded(key) => layer.index.find_name_block(key)..blocks.end,
                Bound::Unbounded => blocks,
            }
        });
        Ok((dormant, cursor))
    }

    async fn read_batch(&mut self) -> Result<EntityUpdates> {
        loop {
            let (dormant, mut cursor) = match self.cursor.take() {
                Some(cursor) => cursor,
                None => {
                    (self.dormant_entities, self.is_cursor_finished) = Default::default();
                    self.create_cursor().await?
                }
            };
            while self.dormant_entities.is_empty() && !self.is_cursor_finished {
                let pieces = cursor.read_batch().await?;
                self.is_cursor_finished = pieces.is_none();
                let mut pieces = pieces.unwrap_or_default();
                pieces.retain(|piece| self.is_ahead(&piece.key));
                // In a layer from before a split, the partition's next name can be far ahead. The caller may not need it.
                let position = pieces.last().map(|piece| (piece.key.clone(), EntityMetadata::default()));
                pieces.retain(|piece| self.reader.partition.contains(&piece.key));
                let entities = pieces.into_iter().map(|piece| (piece.key, piece.metadata));
                self.dormant_entities.extend(position.into_iter().chain(entities));
            }
            let (reader, start) = (self.reader.clone(), self.start.clone());
            let list_active =
                move || reader.list_active_entities(start.as_ref(), MAX_ACTIVE_ENTITIES_PER_BATCH);
            let active = self.reader.archive.shared.tasks.run_blocking(list_active).await;
            // An entity moves between memory and the dormant layers only together with a change of those.
            if self.reader.get_view().dormant == dormant {
                self.cursor = Some((dormant, cursor));
                return Ok(self.merge_entities(active));
            }
        }
    }

    /// Returns the entities up to the key beyond which either `active` or `dormant_entities` may lack some.
    fn merge_entities(&mut self, active: EntityUpdates) -> EntityUpdates {
        let active_end = active.get(MAX_ACTIVE_ENTITIES_PER_BATCH - 1).map(|entity| &entity.0);
        let end = active_end.into_iter().chain(self.dormant_entities.keys().next_back()).min().cloned();
        let is_included = |key: &EntityKey| end.as_ref().is_none_or(|end| key <= end);
        let mut entities =
            BTreeMap::from_iter(self.dormant_entities.extract_if(.., |key, _| is_included(key)));
        entities.extend(active.into_iter().take_while(|(key, _)| is_included(key)));
        self.is_finished = end.is_none();
        self.start = end.map_or(Bound::Unbounded, Bound::Excluded);
        entities.into_iter().collect()
    }
}

impl PartitionReader {
    /// See `PartitionSource::stream_key_range`.
    pub fn stream_key_range(
        self: Arc<Self>,
        start: Bound<EntityKey>,
    ) -> BoxStream<'static, Result<EntityUpdates>> {
        let scan = NameScan {
            reader: self,
            start,
            cursor: None,
            dormant_entities: BTreeMap::new(),
            is_cursor_finished: false,
            is_finished: false,
        };
        let read_batch = |mut scan: NameScan| async move {
            if scan.is_finished {
                return Ok(None);
            }
            let batch = match scan.read_batch().await {
                // A merge has replaced a layer, and garbage collection has deleted it.
                Err(ArchiveError::NotFound(_)) if !scan.reader.is_snapshot => {
                    scan.reader.reload_view().await?;
                    scan.read_batch().await?
                }
                result => result?,
            };
            Ok(Some((batch, scan)))
        };
        stream::try_unfold(scan, read_batch).boxed()
    }

    /// Yields the entities in `dormant`'s layers of `kind` whose latest commit has one of `times_ms`, as of
    /// `get_indexed_time_ms`. After an error it continues with the other blocks or layers.
    pub fn stream_time_range(
        self: Arc<Self>,
        dormant: DormantLayers,
        kind: LayerKind,
        times_ms: Range<u64>,
    ) -> BoxStream<'static, Result<EntityUpdates>> {
        let layers = dormant.select_kind(kind);
        let streams = layers
            .iterate_layers()
            .map(|layer| self.clone().stream_layer_times(layer.clone(), dormant.clone(), times_ms.clone()));
        stream::select_all(streams).boxed()
    }

    fn stream_layer_times(
        self: Arc<Self>,
        layer: Arc<DormantLayer>,
        dormant: DormantLayers,
        times_ms: Range<u64>,
    ) -> BoxStream<'static, Result<EntityUpdates>> {
        let create_stream = async move {
            let layers = [layer.load(&self.archive).await?.clone()];
            let cursor = TableCursor::new(&self.archive, &layers, Table::Times, ReadMode::Direct, |layer| {
                layer.index.find_time_blocks(&times_ms)
            });
            Ok::<_, ArchiveError>(stream::unfold(Some(cursor), move |cursor| {
                let (reader, dormant, times_ms) = (self.clone(), dormant.clone(), times_ms.clone());
                async move {
                    let mut cursor = cursor?;
                    let result = match cursor.read_batch().await.transpose()? {
                        Ok(pieces) => reader.select_current_entities(&dormant, pieces, &times_ms).await,
                        Err(error) if cursor.has_skipped_block() => Err(error),
                        Err(error) => return Some((Err(error), None)),
                    };
                    Some((result, Some(cursor)))
                }
            }))
        };
        stream::once(create_stream).try_flatten().boxed()
    }

    /// Returns the latest commit of each entity in `pieces`, if both that and the piece have one of `times_ms`.
    /// If damage hides the latest commits, the pieces' own commits are returned, some of which may be outdated.
    async fn select_current_entities(
        &self,
        dormant: &DormantLayers,
        pieces: Vec<Piece>,
        times_ms: &Range<u64>,
    ) -> Result<EntityUpdates> {
        let is_selected = |key: &EntityKey, metadata: &EntityMetadata| {
            get_indexed_time_ms(key, metadata).is_some_and(|time_ms| times_ms.contains(&time_ms))
        };
        let (mut entities, mut ambiguous_entities) = (Vec::new(), Vec::new());
        for Piece { key, metadata, .. } in pieces {
            if !self.partition.contains(&key) || !is_selected(&key, &metadata) {
                continue;
            }
            let state = self.state.read();
            let active = state.entities.get(&key).map(|entity| entity.metadata);
            let is_only_snapshot = || {
                state.view.dormant == *dormant
                    && dormant.find_blocks(&key).is_some_and(|blocks| blocks.len() == 1)
            };
            match active.or_else(|| is_only_snapshot().then_some(metadata)) {
                Some(metadata) => entities.push((key, metadata)),
                None => ambiguous_entities.push((key, metadata)),
            }
        }
        ambiguous_entities.sort_by_key(|(key, _)| key.partition_hash());
        let keys = Vec::from_iter(ambiguous_entities.iter().map(|(key, _)| key.clone()));
        match self.find_metadata(&keys).await {
            Err(ArchiveError::Corrupt(_)) => entities.append(&mut ambiguous_entities),
            result => entities.extend(keys.into_iter().zip(result?)),
        }
        entities.retain(|(key, metadata)| is_selected(key, metadata));
        Ok(entities)
    }
}
