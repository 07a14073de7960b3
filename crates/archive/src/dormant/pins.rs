//! The metadata of dormant entities that are in use, so that the owner's runtime can ask for it without a read.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use parking_lot::Mutex;
use pindb_protocol::{EntityKey, EntityMetadata};

use crate::error::Result;
use crate::restore::reader::PartitionReader;

#[derive(Default)]
struct PinnedEntity {
    pin_count: usize,
    /// The latest dormant commits of the entity and of its key store, once they are known. The default metadata stands for none.
    metadata: [Option<EntityMetadata>; 2],
}

/// Its lock is taken after that of the reader's state.
#[derive(Default)]
pub(crate) struct PinTable(Mutex<HashMap<EntityKey, PinnedEntity>>);

pub(crate) struct Pin {
    table: Arc<PinTable>,
    key: EntityKey,
}

impl PinTable {
    /// Pins an entity together with its key store. `key` may be that of either.
    pub fn pin_entity(self: &Arc<Self>, key: &EntityKey) -> Pin {
        let key = key.to_entity();
        self.0.lock().entry(key.clone()).or_default().pin_count += 1;
        Pin { table: self.clone(), key }
    }

    pub fn is_pinned(&self, key: &EntityKey) -> bool {
        self.0.lock().contains_key(&key.to_entity())
    }

    pub fn get_metadata(&self, key: &EntityKey) -> Option<EntityMetadata> {
        let entity_key = key.to_entity();
        self.0.lock().get(&entity_key)?.metadata[usize::from(key.is_key_store())]
    }

    /// Does nothing unless `key` is pinned. It must have been pinned since before `metadata` was looked up.
    pub fn record_metadata(&self, key: &EntityKey, metadata: EntityMetadata) {
        let entity_key = key.to_entity();
        if let Some(entity) = self.0.lock().get_mut(&entity_key) {
            let known = &mut entity.metadata[usize::from(key.is_key_store())];
            *known = known.filter(|known| known.sequence > metadata.sequence).or(Some(metadata));
        }
    }
}

impl Pin {
    /// `key` is that of the pinned entity or of its key store.
    pub fn record_metadata(&self, key: &EntityKey, metadata: EntityMetadata) {
        self.table.record_metadata(key, metadata);
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        let mut entities = self.table.0.lock();
        if let Entry::Occupied(mut entry) = entities.entry(self.key.clone()) {
            entry.get_mut().pin_count -= 1;
            if entry.get().pin_count == 0 {
                entry.remove();
            }
        }
        if entities.len() < entities.capacity() / 8 {
            let capacity = 2 * entities.len().max(64);
            entities.shrink_to(capacity);
        }
    }
}

impl PartitionReader {
    /// Looks up those of `keys` whose metadata is not in memory, and records it for as long as they are pinned.
    pub async fn load_metadata(&self, keys: &[EntityKey]) -> Result<()> {
        let (keys, pins): (Vec<_>, Vec<_>) = {
            let state = self.state.read();
            let unknown_keys = keys.iter().filter(|key| !state.confirm_metadata(key));
            unknown_keys.map(|key| (key.clone(), state.pins.pin_entity(key))).unzip()
        };
        if !keys.is_empty() {
            let commits = Box::pin(self.read_with_reload(|| self.find_metadata(&keys))).await?;
            keys.iter()
                .zip(pins)
                .zip(commits)
                .for_each(|((key, pin), commit)| pin.record_metadata(key, commit));
        }
        Ok(())
    }
}
