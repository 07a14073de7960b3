//! Reads the keys that are outside an entity's database, between its activation and its first job.
//!
//! They are in the key store. Versions up to 0.4.0 could also delete a database without storing its keys, which are then
//! copied from the entity's history.

use std::sync::Arc;

use pindb_protocol::{EntityMetadata, RestoreError, RestoredEntity, Sequence};
use pindb_storage::count_staging_commits;

use super::key_store::{KeyStore, is_key_store_needed};
use super::table::Cursor;
use super::{Fingerprint, IdempotencyKeys};
use crate::CallError;
use crate::host::Host;
use crate::restore_queue::RestoreTarget;
use crate::slot::Slot;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum RestoreStep {
    #[default]
    KeyStore,
    DeletedDatabase,
    Finished,
}

/// The database that the current [`RestoreStep`] has read.
pub(crate) struct RestoredKeys {
    result: Result<RestoredEntity, RestoreError>,
    /// No key in it is newer.
    time_ms: u64,
}

/// If the commit of `metadata` is recent and has no database, returns the latest earlier one that may have one.
fn find_sequence_before_deletion(host: &Host, metadata: &EntityMetadata) -> Option<Sequence> {
    let sequence = metadata.sequence.0.saturating_sub(count_staging_commits(metadata).max(1));
    (sequence > 0 && !metadata.exists() && host.is_within_key_lifetime(metadata.commit_time_ms))
        .then_some(Sequence(sequence))
}

async fn restore_deleted_database(slot: &Slot, sequence: Sequence) -> Result<RestoredEntity, RestoreError> {
    let source = &slot.partition.owned.source;
    let mut restored = source.restore_entity_at(&slot.key, sequence).await?;
    // Failed replacements, and the removals of their pages, may have followed the deletion.
    while let Some(sequence) = find_sequence_before_deletion(slot.get_host(), &restored.metadata) {
        restored = source.restore_entity_at(&slot.key, sequence).await?;
    }
    Ok(restored)
}

/// Restores the entity's state at `sequence`, or without one its key store.
pub(crate) async fn restore_keys(slot: &Slot, sequence: Option<Sequence>, time_ms: u64) -> RestoredKeys {
    let result = match sequence {
        Some(sequence) => restore_deleted_database(slot, sequence).await,
        None => slot.partition.owned.source.restore_entity(&slot.key.to_key_store()).await,
    };
    RestoredKeys { result, time_ms }
}

impl IdempotencyKeys {
    /// Starts the next restore that the entity with `metadata` needs, and returns whether there is one. No job may run
    /// until its [`RestoredKeys`] has been passed to [`Self::finish_restore`].
    pub fn start_restore(&mut self, slot: &Arc<Slot>, metadata: &EntityMetadata) -> bool {
        if self.next_restore_step == RestoreStep::Finished {
            return false;
        }
        let host = slot.get_host();
        if self.next_restore_step == RestoreStep::KeyStore {
            if self.key_store.is_none()
                && let Some(store) = slot.partition.owned.source.get_metadata(&slot.key.to_key_store())
                && is_key_store_needed(host, &store, metadata.exists())
            {
                slot.request_restore(RestoreTarget::Keys { sequence: None, time_ms: store.commit_time_ms });
                return true;
            }
            self.next_restore_step = RestoreStep::DeletedDatabase;
        }
        if let Some(sequence) = find_sequence_before_deletion(host, metadata)
            && !self.has_deletion_marker(slot, metadata.sequence)
            // With staged pages, `sequence` is the commit that they follow, which has no database either.
            && !(metadata.page_count > 0 && self.has_deletion_marker(slot, sequence))
        {
            slot.request_restore(RestoreTarget::Keys {
                sequence: Some(sequence),
                time_ms: metadata.commit_time_ms,
            });
            return true;
        }
        self.next_restore_step = RestoreStep::Finished;
        false
    }

    fn has_deletion_marker(&self, slot: &Slot, sequence: Sequence) -> bool {
        matches!(
            self.find_key_store_row(slot, &Fingerprint::create_deletion_marker(sequence), false),
            Ok(Some(_))
        )
    }

    /// After an error, the waiting jobs must not run, since a commit would make the loss of the keys permanent. The next
    /// [`Self::start_restore`] then repeats the step.
    pub fn finish_restore(
        &mut self,
        slot: &Arc<Slot>,
        metadata: &EntityMetadata,
        RestoredKeys { result, time_ms }: RestoredKeys,
    ) -> Result<(), CallError> {
        let has_expired = self.next_restore_step == RestoreStep::DeletedDatabase
            && matches!(result, Err(RestoreError::Invalid(_)));
        let result =
            result.map_err(CallError::from).and_then(|restored| self.install_keys(slot, metadata, restored));
        if let Err(error) = result {
            tracing::warn!(entity = %slot.key, %error, "cannot restore the idempotency keys outside the database");
            if !has_expired && !error.is_damage() {
                return Err(error);
            }
            self.record_lost_keys(time_ms);
        }
        self.next_restore_step = match self.next_restore_step {
            RestoreStep::KeyStore => RestoreStep::DeletedDatabase,
            _ => RestoreStep::Finished,
        };
        Ok(())
    }

    fn install_keys(
        &mut self,
        slot: &Arc<Slot>,
        metadata: &EntityMetadata,
        restored: RestoredEntity,
    ) -> Result<(), CallError> {
        if self.next_restore_step == RestoreStep::KeyStore {
            self.key_store = Some(Box::new(KeyStore::install(slot.get_host(), restored)?));
        } else if restored.metadata.exists() {
            let (database, mut next_cursor) =
                (slot.get_host().storage.install(&restored)?, Some(Cursor::default()));
            while let Some(cursor) = next_cursor {
                next_cursor = self.store_deleted_keys(slot, &database, metadata.sequence, cursor)?;
            }
        }
        Ok(())
    }
}
