//! Deletes an entity, or only its stored results. See journal/key-order.md.
//!
//! A deletion copies the entity's idempotency keys to its key store, erases the results there, and only then appends its own
//! commit. The log keeps that order, so a failover or a refusal at any point leaves every key in one of the two databases.

use std::sync::Arc;
use std::time::Duration;

use pindb_executor::yield_if_long;
use pindb_protocol::{CommitFlags, EntityMetadata};
use pindb_storage::PreparedCommit;
use serde_json::json;
use tokio::time::Instant;

use super::BACKLOG_RETRY_DELAY;
use crate::gate::Output;
use crate::idempotency::{Cursor, erase_database_results};
use crate::job::Job;
use crate::messages::ConfirmedReceipts;
use crate::responder::Responder;
use crate::slot::Slot;
use crate::state::{EntityState, ExclusiveWork};
use crate::store::{Store, StoredEntity};
use crate::{CallError, ErrorCode, migrations};

/// How long a deletion holds back the entity's other jobs while the archive's backlog admits none of its commits.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(5);
const MESSAGE_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum DeletionScope {
    Results,
    Entity,
    /// Like `Entity`, even if damage keeps the keys from being read, and without waiting for messages or their receipts.
    DamagedEntity,
}

#[derive(Clone, Copy)]
enum Step {
    StoreKeys(Cursor),
    DiscardKeys,
    /// With the number of senders whose receipts are stored.
    StoreReceipts(i64),
    EraseKeyStoreResults(Cursor),
    EraseDatabaseResults(Cursor),
    DeleteDatabase,
}

/// Each step appends few records, whose sizes fit every configuration of the log.
pub(crate) struct Deletion {
    responder: Responder,
    scope: DeletionScope,
    next_step: Step,
    /// Whether the senders may lack their receipts. Unlike `scope`, it does not change after damage.
    is_forced: bool,
    /// Whether the entity had a database when the request began.
    has_database: bool,
    /// The undelivered messages that the deletion discards.
    message_count: i64,
    /// When the deletion began, or last finished a step.
    progress_time: Instant,
}

/// Adds the remedy to an error with which damage has failed a deletion.
pub(crate) fn explain_refused_deletion(error: &CallError) -> CallError {
    let message = format!(
        "the entity's idempotency keys or messages cannot be read; repair it, or delete it without them (--force, or force=true): {}",
        error.message
    );
    CallError { message, ..error.clone() }
}

impl Deletion {
    /// Returns the next step, or `None` after the last.
    fn run_step(&self, slot: &Arc<Slot>, state: &mut EntityState) -> Result<Option<Step>, CallError> {
        if self.responder.is_abandoned() {
            return Err(CallError::deadline_exceeded());
        }
        let stored = state.get_stored();
        let next_sequence = stored.metadata.sequence.next();
        Ok(match self.next_step {
            Step::StoreKeys(cursor) => {
                let next_cursor =
                    slot.keys.lock().store_deleted_keys(slot, &stored.database, next_sequence, cursor)?;
                Some(next_cursor.map_or(Step::StoreReceipts(0), Step::StoreKeys))
            }
            Step::DiscardKeys => {
                let mut keys = slot.keys.lock();
                keys.discard_keys(slot, stored.metadata.commit_time_ms);
                keys.store_deletion_marker(slot, next_sequence)?;
                Some(Step::StoreReceipts(0))
            }
            Step::StoreReceipts(offset) => {
                let next_offset = if self.is_forced { stored.keep_receipts(slot, offset)? } else { None };
                Some(next_offset.map_or(Step::EraseKeyStoreResults(Cursor::default()), Step::StoreReceipts))
            }
            Step::EraseKeyStoreResults(cursor) => {
                self.responder.claim()?;
                match slot.keys.lock().erase_key_store_results(slot, cursor)? {
                    Some(cursor) => Some(Step::EraseKeyStoreResults(cursor)),
                    None if self.scope != DeletionScope::Results => Some(Step::DeleteDatabase),
                    None => self.has_database.then(|| Step::EraseDatabaseResults(Cursor::default())),
                }
            }
            Step::EraseDatabaseResults(cursor) => {
                let class = slot.get_host().find_class(&slot.key)?;
                migrations::upgrade_entity_format(slot, stored)?;
                let mut store = Store::open(slot, stored, &class, Duration::MAX, None)?;
                erase_database_results(&mut store, cursor)?.map(Step::EraseDatabaseResults)
            }
            Step::DeleteDatabase if self.has_database && stored.metadata.exists() => {
                let metadata = stored.metadata;
                state.delete_pages(slot, metadata, CommitFlags::empty())?;
                state.disconnect_from_old_database(slot, metadata.message_time_ms.is_some());
                slot.report_discarded_messages(self.message_count, "a deletion");
                None
            }
            Step::DeleteDatabase => state.delete_staged_pages(slot).map(|()| None)?,
        })
    }
}

impl EntityState {
    pub fn handle_delete(&mut self, slot: &Arc<Slot>, scope: DeletionScope, responder: Responder) {
        self.delete_after_messages(slot, scope, responder, Instant::now(), ConfirmedReceipts::default());
    }

    /// The entity's other jobs run while this waits, since they deliver the messages.
    fn delete_after_messages(
        &mut self,
        slot: &Arc<Slot>,
        scope: DeletionScope,
        responder: Responder,
        start_time: Instant,
        receipts: ConfirmedReceipts,
    ) {
        let repeat = move |state: &mut Self, slot: &Arc<Slot>, responder, receipts| {
            state.delete_after_messages(slot, scope, responder, start_time, receipts)
        };
        let message_count = match scope {
            DeletionScope::Results => Ok(Some(0)),
            DeletionScope::Entity => self.count_messages_to_discard(slot, start_time, responder.deadline),
            DeletionScope::DamagedEntity => self.count_messages_to_discard(slot, start_time, start_time),
        };
        let message_count = match message_count {
            Err(error) if error.is_damage() && scope == DeletionScope::DamagedEntity => {
                tracing::warn!(entity = %slot.key, %error, "cannot count the messages that a deletion discards");
                Some(0)
            }
            Err(error) if error.is_damage() => {
                return self.send_response(slot, responder, Err(explain_refused_deletion(&error)));
            }
            Err(error) => return self.send_response(slot, responder, Err(error)),
            Ok(message_count) => message_count,
        };
        let Some(message_count) = message_count else {
            let repeat =
                move |state: &mut Self, slot: &Arc<Slot>, responder| repeat(state, slot, responder, receipts);
            return drop(slot.enqueue_at(
                Instant::now() + MESSAGE_POLL_INTERVAL,
                Job::ResumeDeletion(Box::new(repeat), responder),
            ));
        };
        if scope == DeletionScope::Entity {
            match self.find_unconfirmed_senders(slot, &receipts) {
                Ok(None) => {}
                Ok(Some(senders)) => return senders.confirm_receipts(slot, receipts, responder, repeat),
                Err(error) if error.is_damage() => {
                    return self.send_response(slot, responder, Err(explain_refused_deletion(&error)));
                }
                Err(error) => return self.send_response(slot, responder, Err(error)),
            }
        }
        let stored = self.get_stored();
        let has_database = match stored.read_existence(slot) {
            Ok(exists) => exists,
            // The first step reports the damage.
            Err(error) if error.is_damage() => stored.metadata.exists(),
            Err(error) => return self.send_response(slot, responder, Err(error)),
        };
        let next_step = match has_database && scope != DeletionScope::Results {
            true => Step::StoreKeys(Cursor::default()),
            false => Step::EraseKeyStoreResults(Cursor::default()),
        };
        self.run_deletion(
            slot,
            Deletion {
                responder,
                scope,
                next_step,
                is_forced: scope == DeletionScope::DamagedEntity,
                has_database,
                message_count,
                progress_time: Instant::now(),
            },
        );
    }

    /// Deletes an entity whose archived database is damaged. That leaves no deletion marker, so the name's activation looks
    /// for the keys in its history, and records their loss. The returned job then erases the results in the key store.
    pub fn delete_unrestorable_entity(
        &mut self,
        slot: &Arc<Slot>,
        responder: Responder,
        damage: &CallError,
    ) -> Option<Job> {
        // Without the last sequence, the deletion could repeat one.
        let Some(metadata) = slot.load_archived_metadata() else {
            responder.send(Err(damage.clone()));
            return None;
        };
        if let Err(error) =
            responder.claim().and_then(|()| self.delete_pages(slot, metadata, CommitFlags::empty()))
        {
            responder.send(Err(error));
            return None;
        }
        self.disconnect_from_old_database(slot, metadata.message_time_ms.is_some());
        if metadata.message_time_ms.is_some() {
            tracing::warn!(entity = %slot.key, "a deletion has discarded the undelivered messages of a damaged database");
        }
        let erase_results = move |state: &mut Self, slot: &Arc<Slot>, responder| {
            let deletion = Deletion {
                responder,
                scope: DeletionScope::DamagedEntity,
                next_step: Step::EraseKeyStoreResults(Cursor::default()),
                is_forced: true,
                has_database: metadata.exists(),
                message_count: 0,
                progress_time: Instant::now(),
            };
            state.run_deletion(slot, deletion);
        };
        Some(Job::ContinueStream(Box::new(erase_results), responder))
    }

    pub fn continue_deletion(&mut self, slot: &Arc<Slot>) {
        let is_deletion = |work: &mut ExclusiveWork| matches!(work, ExclusiveWork::Deletion(_));
        if let Some(ExclusiveWork::Deletion(deletion)) = self.exclusive_work.take_if(is_deletion) {
            self.run_deletion(slot, *deletion);
        }
    }

    fn run_deletion(&mut self, slot: &Arc<Slot>, mut deletion: Deletion) {
        let initial_sequence = self.get_stored().metadata.sequence;
        let result = loop {
            match deletion.run_step(slot, self) {
                Ok(Some(step)) => (deletion.next_step, deletion.progress_time) = (step, Instant::now()),
                Ok(None) if deletion.scope == DeletionScope::Results => break Ok(json!({})),
                Ok(None) if deletion.message_count > 0 => {
                    break Ok(
                        json!({ "deleted": deletion.has_database, "discarded_message_count": deletion.message_count }),
                    );
                }
                Ok(None) => break Ok(json!({ "deleted": deletion.has_database })),
                Err(CallError { code: ErrorCode::ArchiveBacklog, .. })
                    if deletion.progress_time.elapsed() < BACKLOG_TIMEOUT =>
                {
                    self.exclusive_work = Some(ExclusiveWork::Deletion(Box::new(deletion)));
                    return drop(
                        slot.enqueue_at(Instant::now() + BACKLOG_RETRY_DELAY, Job::ContinueDeletion),
                    );
                }
                Err(error) if error.is_damage() => match deletion.scope {
                    DeletionScope::Results => break Err(error),
                    DeletionScope::Entity => break Err(explain_refused_deletion(&error)),
                    DeletionScope::DamagedEntity => {
                        (deletion.scope, deletion.next_step) = (DeletionScope::Entity, Step::DiscardKeys);
                    }
                },
                Err(error) => break Err(error),
            }
            yield_if_long();
        };
        let result = result.map(|body| self.create_json_response(&body));
        let sequence = self.get_stored().metadata.sequence;
        slot.send_output(
            sequence,
            sequence != initial_sequence,
            Output::Response(deletion.responder, result),
        );
    }

    /// Deletes the pages that a failed replacement has left in a name without a database.
    pub(super) fn delete_staged_pages(&mut self, slot: &Arc<Slot>) -> Result<(), CallError> {
        if self.get_stored().metadata.page_count == 0 {
            Ok(())
        } else {
            self.commit_deletion_record(slot, CommitFlags::empty())
        }
    }

    /// Raises the sequence of a name without a database, and leaves it without pages.
    pub fn commit_deletion_record(&mut self, slot: &Arc<Slot>, flags: CommitFlags) -> Result<(), CallError> {
        let metadata = self.get_stored().metadata;
        let mut keys = slot.keys.lock();
        if keys.get_key_store_metadata().is_some() {
            keys.store_deletion_marker(slot, metadata.sequence.next())?;
        }
        drop(keys);
        self.delete_pages(slot, metadata, flags)
    }

    /// Appends the commit without pages that follows `metadata`.
    fn delete_pages(
        &mut self,
        slot: &Arc<Slot>,
        metadata: EntityMetadata,
        flags: CommitFlags,
    ) -> Result<(), CallError> {
        let mut deleted = StoredEntity::new(slot.get_host().storage.create_empty(), metadata);
        deleted.append_commit(
            slot,
            PreparedCommit { flags, ..PreparedCommit::default() },
            None,
            None,
            Duration::ZERO,
        )?;
        if let Some(previous) = self.stored.replace(deleted) {
            previous.database.fail_snapshots();
        }
        Ok(())
    }
}
