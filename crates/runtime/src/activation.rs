//! Bringing an entity's database from the archive into the cache.

use std::sync::Arc;

use pindb_protocol::{RestoreError, RestoredEntity};

use crate::job::Job;
use crate::slot::Slot;
use crate::state::EntityState;
use crate::store::StoredEntity;
use crate::{CallError, ErrorCode};

impl EntityState {
    /// Makes the database available, or starts to restore it.
    pub fn activate(&mut self, slot: &Arc<Slot>) {
        if self.stored.as_ref().is_some_and(|stored| stored.database.is_damaged()) {
            self.try_drop_database(slot);
        }
        if self.stored.is_some() || self.is_restoring {
            return;
        }
        let source = &slot.partition.owned.source;
        let metadata = source.get_metadata(&slot.key).unwrap_or_default();
        if metadata.page_count == 0 {
            return self.set_stored(slot, StoredEntity::new(slot.get_host().storage.create_empty(), metadata));
        }
        self.is_restoring = true;
        slot.get_host().metrics.restores.increment(1);
        let (source, restored_slot) = (source.clone(), slot.clone());
        slot.partition.tasks.spawn(async move {
            let result = source.restore_entity(&restored_slot.key).await;
            restored_slot.enqueue(Job::Restored(Box::new(result)));
        });
    }

    pub fn finish_restore(&mut self, slot: &Slot, result: Result<RestoredEntity, RestoreError>) {
        if !std::mem::take(&mut self.is_restoring) {
            return;
        }
        if let Err(error) = result.map_err(CallError::from).and_then(|restored| self.install(slot, &restored)) {
            tracing::error!(entity = %slot.key, %error, "cannot restore the entity");
            slot.get_host().metrics.restore_failures.increment(1);
            std::mem::take(&mut self.deferred_jobs).into_iter().for_each(|job| job.refuse(&error));
        }
    }

    fn install(&mut self, slot: &Slot, restored: &RestoredEntity) -> Result<(), CallError> {
        let archived = slot.partition.owned.source.get_metadata(&slot.key).unwrap_or_default().sequence;
        if restored.metadata.sequence != archived {
            let message = format!("sequence {} was restored, but {archived} is archived", restored.metadata.sequence);
            return Err(CallError::not_applied(ErrorCode::Unavailable, message));
        }
        let database = slot.get_host().storage.install(restored)?;
        self.set_stored(slot, StoredEntity::new(database, restored.metadata));
        Ok(())
    }

    fn set_stored(&mut self, slot: &Slot, stored: StoredEntity) {
        slot.advance_gate(Ok(()), |gate| gate.confirm_sequence(stored.metadata.sequence));
        self.stored = Some(stored);
    }
}
