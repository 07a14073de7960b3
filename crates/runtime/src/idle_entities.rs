//! Archived entities whose pages are all in the spill files. They need no slot, and so little memory.

use std::collections::HashMap;

use parking_lot::Mutex;
use pindb_protocol::{EntityKey, EntityMetadata};
use pindb_storage::IdleDatabase;

use crate::store::StoredEntity;

struct IdleEntity {
    database: IdleDatabase,
    migration_digest: Option<u64>,
}

/// Indexed by the hash of the key. An entry is used only if it has the archived size and checksum, so one that is
/// stale or belongs to another key costs a restore.
#[derive(Default)]
pub(crate) struct IdleEntities(Mutex<HashMap<u64, Box<IdleEntity>>>);

impl IdleEntities {
    /// `stored` must be archived. It is returned if its database has no compact form at present.
    pub fn try_insert(&self, key: &EntityKey, stored: StoredEntity) -> Option<StoredEntity> {
        match stored.database.try_into_idle() {
            Ok(database) => {
                let entity = Box::new(IdleEntity { database, migration_digest: stored.migration_digest });
                self.0.lock().insert(key.partition_hash(), entity);
                None
            }
            Err(database) => Some(StoredEntity { database, ..stored }),
        }
    }

    pub fn take_entity(&self, key: &EntityKey, archived: EntityMetadata) -> Option<StoredEntity> {
        let IdleEntity { database, migration_digest } = *self.0.lock().remove(&key.partition_hash())?;
        let database = database.resume(archived.page_count, archived.checksum)?;
        Some(StoredEntity { migration_digest, ..StoredEntity::new(database, archived) })
    }

    pub fn contains_entity(&self, key: &EntityKey) -> bool {
        self.0.lock().contains_key(&key.partition_hash())
    }

    pub fn remove_entity(&self, key: &EntityKey) {
        self.0.lock().remove(&key.partition_hash());
    }

    /// Drops entities, in no particular order, for as long as `has_excess` returns true.
    pub fn drop_entities(&self, has_excess: impl Fn() -> bool) {
        if has_excess() {
            let hashes: Vec<_> = self.0.lock().keys().copied().collect();
            for hash in hashes.iter().take_while(|_| has_excess()) {
                self.0.lock().remove(hash);
            }
        }
    }

    pub fn take_all(&self) -> Self {
        Self(Mutex::new(std::mem::take(&mut self.0.lock())))
    }

    pub fn get_count(&self) -> usize {
        self.0.lock().len()
    }
}
