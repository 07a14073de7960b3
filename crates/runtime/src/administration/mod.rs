//! Operations on an entity as a whole.

mod export;
mod import;
mod inspect;
mod listing;
mod migration_inference;
mod replacement;
mod schema_elements;
mod staged_pages;

use std::sync::Arc;

pub use export::DatabaseExport;
use futures::FutureExt;
pub use import::ImportOptions;
pub use inspect::{EntityDescription, SchemaObject};
pub use listing::{EntityListing, ListQuery};
use pindb_storage::{Database, PreparedCommit};
pub(crate) use replacement::Replacement;
use serde_json::json;
pub(crate) use staged_pages::{spawn_archived_page_cleanups, spawn_page_cleanup};
use tokio_util::task::task_tracker::TaskTrackerToken;

use crate::activation::create_stored_entity;
use crate::gate::Output;
use crate::job::Job;
use crate::responder::Responder;
use crate::slot::Slot;
use crate::state::{EntityState, ExclusiveWork};
use crate::store::StoredEntity;
use crate::{CallError, ErrorCode, Response, migrations};

/// A deletion whose commit is not confirmed yet. The log does not order that commit with those of the key store, which
/// must not reflect a deletion that a failover can undo.
pub(crate) struct Deletion {
    /// The deleted database, if its idempotency keys must go to the key store.
    database: Option<Database>,
    _drain_token: TaskTrackerToken,
}

impl EntityState {
    fn create_json_response(&mut self, value: &impl serde::Serialize) -> Response {
        let body = serde_json::to_vec(value).expect("serialization into memory cannot fail").into();
        Response { body, sequence: self.get_stored().metadata.sequence }
    }

    /// Ends everything that began before the database was deleted or replaced.
    fn disconnect_from_old_database(&mut self, slot: &Arc<Slot>) {
        let message = "the entity's database was deleted or replaced during the call";
        self.reset_instance(slot, &CallError::not_applied(ErrorCode::CallInterrupted, message));
        self.web_sockets = Default::default();
        self.get_stored().migration_digest = None;
        if self.get_stored().has_resume_marker() {
            slot.partition.alarms.schedule(&slot.key, Some(crate::durable::RESUME_MARKER));
        }
    }

    pub fn handle_migrate(&mut self, slot: &Arc<Slot>, responder: Responder) {
        let initial_sequence = self.get_stored().metadata.sequence;
        let result = self.select_class(slot).and_then(|class| {
            responder.claim()?;
            migrations::migrate(slot, self.get_stored(), &class)?;
            let has_migrated = self.get_stored().metadata.sequence != initial_sequence;
            Ok(self.create_json_response(&json!({ "migrated": has_migrated })))
        });
        self.send_response(slot, responder, result);
    }

    /// Needs no restore, so it also removes an entity whose archived data is damaged.
    pub fn handle_delete(&mut self, slot: &Arc<Slot>, responder: Responder) {
        let metadata = match &self.stored {
            Some(stored) => stored.metadata,
            None => slot.load_archived_metadata(),
        };
        let mut deleted = create_stored_entity(slot.get_host().storage.create_empty(), metadata);
        let exists = metadata.exists() && self.stored.as_ref().is_none_or(StoredEntity::exists);
        let has_pages = metadata.page_count > 0;
        if has_pages {
            let commit = PreparedCommit::default();
            if let Err(error) = responder
                .claim()
                .and_then(|()| deleted.append_commit(slot, commit, None, None, Default::default()))
            {
                return slot.send_output(metadata.sequence, false, Output::Response(responder, Err(error)));
            }
        }
        deleted.lacks_deleted_keys = self.stored.as_ref().is_none_or(|previous| previous.lacks_deleted_keys);
        let mut previous = self.stored.take();
        if let Some(previous) = &mut previous {
            previous.database.fail_snapshots();
            deleted.unstored_results = previous.unstored_results.take();
        }
        self.stored = Some(deleted);
        if exists {
            self.disconnect_from_old_database(slot);
        }
        let response = self.create_json_response(&json!({ "deleted": exists }));
        let sequence = response.sequence;
        let mut deletion = Deletion { database: None, _drain_token: slot.partition.drain.track_work() };
        slot.send_output(sequence, has_pages, Output::Response(responder, Ok(response)));
        if !exists {
            return;
        }
        slot.start_key_store_erasure(sequence);
        // The response precedes the scan, which may wait for the object store.
        let deleted = self.get_stored();
        if let Some(StoredEntity { database, .. }) = previous {
            match deleted.keep_deleted_keys(slot, &database) {
                Ok(must_store_keys) => deletion.database = must_store_keys.then_some(database),
                Err(error) => {
                    tracing::warn!(entity = %slot.key, %error, "cannot read the idempotency keys of the deleted database");
                    deleted.lacks_deleted_keys = true;
                }
            }
        }
        self.exclusive_work = Some(ExclusiveWork::Deletion(Box::new(deletion)));
        let waiting_slot = slot.clone();
        let task = async move { waiting_slot.enqueue(Job::FinishDeletion) };
        slot.send_output(sequence, true, Output::Task(task.boxed()));
    }

    pub fn finish_deletion(&mut self, slot: &Arc<Slot>) {
        let is_deletion = |work: &mut ExclusiveWork| matches!(work, ExclusiveWork::Deletion(_));
        let Some(ExclusiveWork::Deletion(deletion)) = self.exclusive_work.take_if(is_deletion) else {
            return;
        };
        match &deletion.database {
            Some(database) if slot.find_uncached_key_store(false).is_none() => {
                self.get_stored().try_store_deleted_keys(slot, database);
            }
            Some(_) => {
                self.get_stored().lacks_deleted_keys = true;
                self.activate(slot);
            }
            None if slot.partition.has_short_history() => self.activate(slot),
            None => {}
        }
    }
}
