//! Operations on an entity as a whole.

mod deletion;
mod export;
mod import;
mod inspect;
mod listing;
mod migration_inference;
mod replacement;
mod schema_elements;
mod staged_pages;

use std::sync::Arc;
use std::time::Duration;

pub(crate) use deletion::{Deletion, DeletionScope, explain_refused_deletion};
pub use export::DatabaseExport;
pub use import::ImportOptions;
pub(crate) use inspect::RunningTurn;
pub use inspect::{EntityDescription, SchemaObject};
pub(crate) use listing::confirm_log;
pub use listing::{EntityListing, ListQuery, ListedCommit, UnfinishedWork};
pub(crate) use replacement::Replacement;
use serde_json::json;
pub(crate) use staged_pages::{spawn_archived_page_cleanups, spawn_page_cleanup};

use crate::responder::Responder;
use crate::slot::Slot;
use crate::state::EntityState;
use crate::{CallError, ErrorCode, Response, migrations};

/// The delay that the log suggests is meant for many clients. One segment upload usually frees space much sooner.
const BACKLOG_RETRY_DELAY: Duration = Duration::from_millis(50);

impl EntityState {
    pub fn create_json_response(&mut self, value: &impl serde::Serialize) -> Response {
        let body = serde_json::to_vec(value).expect("serialization into memory cannot fail").into();
        Response { body, sequence: self.get_stored().metadata.sequence }
    }

    /// Ends everything that began before the database was deleted or replaced.
    fn disconnect_from_old_database(&mut self, slot: &Arc<Slot>, had_messages: bool) {
        let message = "the entity's database was deleted or replaced during the call";
        self.reset_instance(slot, &CallError::not_applied(ErrorCode::CallInterrupted, message));
        self.web_sockets = Default::default();
        let stored = self.get_stored();
        (stored.migration_digest, stored.messages, stored.durable_progress) = Default::default();
        if had_messages {
            slot.open_outbox(None);
        }
        if self.get_stored().has_resume_marker() {
            slot.partition.alarms.schedule(&slot.key, Some(crate::durable::RESUME_MARKER));
        }
    }

    pub fn handle_migrate(&mut self, slot: &Arc<Slot>, responder: Responder) {
        let initial_sequence = self.get_stored().metadata.sequence;
        let result = responder.claim().and_then(|()| {
            self.select_migrated_class(slot, migrations::migrate)?;
            let has_migrated = self.get_stored().metadata.sequence != initial_sequence;
            Ok(self.create_json_response(&json!({ "migrated": has_migrated })))
        });
        self.send_response(slot, responder, result);
    }
}
