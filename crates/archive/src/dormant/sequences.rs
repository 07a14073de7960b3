//! Finds the entities that have changed between two checkpoints, without holding the dormant ones in memory.

use std::collections::BTreeMap;
use std::ops::Range;

use pindb_protocol::partition_manifest::{Checkpoint, LayerKind};
use pindb_protocol::{EntityKey, PartitionId, Sequence};

use super::DormantLayers;
use super::cursor::TableCursor;
use crate::Archive;
use crate::error::Result;
use crate::format::run::get_sort_key;
use crate::restore::run::EntityUpdates;

/// Each entity's sequences in the earlier and in the later state.
pub(crate) type SequenceChanges = BTreeMap<EntityKey, Range<Sequence>>;

impl Archive {
    /// The entities of `partition` that have a later commit in `later_entities`, or in a dormant layer of `later`, than in
    /// `earlier`. Cleared key stores that `later` has forgotten are left out.
    pub(crate) async fn find_changed_entities(
        &self,
        partition: PartitionId,
        earlier: &Checkpoint,
        later: &Checkpoint,
        mut later_entities: EntityUpdates,
    ) -> Result<SequenceChanges> {
        let active = BTreeMap::from_iter(self.load_checkpoint(earlier).await?.1);
        let dormant = DormantLayers::new(self, earlier);
        let new_layers = DormantLayers::new(self, later).select_layers(|layer| {
            // The deletion of a key store leaves no snapshot, so an earlier one need not be its last commit.
            layer.id.kind != LayerKind::DormantKeys && !earlier.dormant_layers.contains(layer)
        });
        let mut cursor = TableCursor::scan_snapshots(self, &new_layers.load_indexes(self).await?, partition);
        later_entities.sort_by(|left, right| get_sort_key(&left.0).cmp(&get_sort_key(&right.0)));
        let (mut changes, mut next_batch) = (SequenceChanges::new(), Some(later_entities));
        while let Some(mut batch) = next_batch {
            batch.retain(|(key, _)| partition.contains(key));
            let mut keys = Vec::from_iter(batch.iter().map(|entity| entity.0.clone()));
            keys.retain(|key| !active.contains_key(key));
            keys.dedup();
            let snapshots = BTreeMap::from_iter(keys.iter().zip(dormant.find_metadata(self, &keys).await?));
            for (key, metadata) in batch {
                let sequence = active.get(&key).unwrap_or_else(|| &snapshots[&key]).sequence;
                if sequence < metadata.sequence {
                    let change = changes.entry(key).or_insert(sequence..sequence);
                    change.end = change.end.max(metadata.sequence);
                }
            }
            let pieces = cursor.read_batch().await?;
            next_batch =
                pieces.map(|pieces| pieces.into_iter().map(|piece| (piece.key, piece.metadata)).collect());
        }
        Ok(changes)
    }
}
