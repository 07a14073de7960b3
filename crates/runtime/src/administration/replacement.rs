//! Replication of a replacement database. Each commit is small, and follows the confirmation of an earlier one,
//! so that a replacement of any size fits the log's bounds. Only the last commit changes what the entity shows.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use pindb_protocol::{EntityMetadata, MetadataFormat, Sequence};
use pindb_storage::{Database, Session, Snapshot, StorageError};
use serde_json::{Value, json};
use tokio::time::Instant;

use super::{BACKLOG_RETRY_DELAY, ImportOptions};
use crate::error::SqlResult;
use crate::gate::Output;
use crate::idempotency::{Progress, copy_keys};
use crate::job::Job;
use crate::panic_guard::abort_on_panic;
use crate::responder::Responder;
use crate::slot::Slot;
use crate::state::{EntityState, ExclusiveWork};
use crate::store::{Store, StoredEntity};
use crate::{CallError, ErrorCode, Fingerprint};

const MAX_UNCONFIRMED_COMMITS: usize = 4;
/// Several times the default `log.segment_interval_ms`, after which a commit is archived.
const FULL_CACHE_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a replacement waits for the archive without progress. A slow object store can take minutes for a segment.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(300);
/// Replaces `BACKLOG_TIMEOUT` while a request waits for the replacement, or if the log admits ordinary commits but not
/// its first one: the relays' disks are then full, and no archiving helps.
const CONTENDED_BACKLOG_TIMEOUT: Duration = Duration::from_secs(20);

pub(crate) struct Replacement {
    session: Session,
    responder: Responder,
    final_alarm_time_ms: Option<u64>,
    /// The entity's own alarm, if it is known and the source has durable calls.
    final_own_alarm: Option<Option<u64>>,
    /// The `message_time_ms` of the messages that the entity takes from the source.
    adopted_message_time_ms: Option<NonZeroU64>,
    summary: Value,
    /// When the replacement began, or last appended a commit.
    progress_time: Instant,
    has_appended: bool,
}

impl Replacement {
    /// Appends the next commit, and returns whether it was the last.
    fn append_next_commit(&mut self, slot: &Arc<Slot>, stored: &mut StoredEntity) -> Result<bool, CallError> {
        if self.responder.is_abandoned() {
            return Err(CallError::deadline_exceeded());
        }
        let commit = match self.session.prepare_replacement() {
            // The earlier commits' pages are freed once they are archived.
            Err(error @ StorageError::CacheFull) if self.progress_time.elapsed() < FULL_CACHE_TIMEOUT => {
                stored.start_page_release(slot);
                let error = CallError::not_applied(ErrorCode::ArchiveBacklog, error.to_string());
                return Err(error.with_retry_after_ms(BACKLOG_RETRY_DELAY.as_millis() as u64));
            }
            result => result?.expect("a replacement ends with its last commit"),
        };
        let is_last = self.session.is_last_replacement_commit();
        if is_last {
            self.responder.claim()?;
        }
        if is_last && self.summary["previous_exists"] == true {
            // The key store's commits come first in the log, so no failover keeps the replacement without them.
            erase_key_store_results(slot).inspect_err(|_| self.session.discard())?;
        }
        let (alarm_time_ms, own_alarm) = if is_last {
            (self.final_alarm_time_ms, self.final_own_alarm)
        } else {
            (stored.metadata.get_due_time_ms(), stored.metadata.get_known_alarm())
        };
        // A commit inherits this time from `stored.metadata`.
        let message_time_ms = stored.metadata.message_time_ms;
        stored.metadata.message_time_ms =
            self.adopted_message_time_ms.filter(|_| is_last).or(message_time_ms);
        stored.append_commit(slot, commit, alarm_time_ms, own_alarm, Default::default()).inspect_err(
            |_| {
                stored.metadata.message_time_ms = message_time_ms;
                self.session.discard();
            },
        )?;
        self.session.publish();
        (self.progress_time, self.has_appended) = (Instant::now(), true);
        Ok(is_last)
    }
}

fn create_summary(previous: &StoredEntity, size_bytes: u64) -> Value {
    json!({
        "previous_exists": previous.exists(),
        "previous_sequence": previous.metadata.sequence,
        "size_bytes": size_bytes,
    })
}

/// A replacement must also repair a damaged key store, so it deletes one whose results cannot be erased.
fn erase_key_store_results(slot: &Arc<Slot>) -> Result<(), CallError> {
    let mut keys = slot.keys.lock();
    keys.erase_all_key_store_results(slot).or_else(|error| {
        if !error.is_damage() {
            return Err(error);
        }
        keys.discard_keys(slot, 0);
        keys.erase_all_key_store_results(slot)
    })
}

/// Captures `source`, with the replacement's own result in it if the request has an idempotency key.
fn create_source_snapshot(
    slot: &Arc<Slot>,
    source: Database,
    previous: &StoredEntity,
    fingerprint: Option<Fingerprint>,
) -> Result<Snapshot, CallError> {
    let mut snapshot = slot.get_host().storage.open(&source)?.create_snapshot()?;
    let Some(fingerprint) = fingerprint else { return Ok(snapshot) };
    let class = slot.get_host().find_class(&slot.key)?;
    let mut source = StoredEntity::new(source, Default::default());
    // The result depends on the file's size, which its row may increase.
    loop {
        let size_bytes = snapshot.get_size_bytes();
        let summary = create_summary(previous, size_bytes).to_string();
        source.metadata.sequence =
            Sequence(previous.metadata.sequence.0 + snapshot.count_replacement_commits() - 1);
        let mut store = Store::open(slot, &mut source, &class, Duration::MAX, None)?;
        fingerprint.delete_row(&mut store)?;
        fingerprint.insert_row(&mut store, Progress::Succeeded(summary.into()))?;
        store.commit_without_log()?;
        snapshot = store.session.create_snapshot()?;
        if snapshot.get_size_bytes() == size_bytes {
            return Ok(snapshot);
        }
    }
}

/// Also returns the replacement's result, and its `adopted_message_time_ms`.
fn open_replacement(
    slot: &Arc<Slot>,
    stored: &StoredEntity,
    mut source: Database,
    options: ImportOptions,
) -> Result<(Session, Value, Option<NonZeroU64>), CallError> {
    // An upload's size has been checked, and a past commit stays restorable, however many keys are added to either.
    source.remove_size_limit();
    let adopts_outbox = options.resumes_durable_calls && !stored.read_existence(slot).unwrap_or(true);
    if options.resumes_durable_calls && !adopts_outbox {
        let drop_tables = |session: &Session| crate::messages::drop_tables(session).map_sql_error(session);
        source = super::import::edit_database(&slot.get_host().storage, source, drop_tables)?;
    }
    let mut source = StoredEntity::new(source, Default::default());
    let class = slot.get_host().find_class(&slot.key)?;
    let mut store = Store::open(slot, &mut source, &class, Duration::MAX, None)?;
    copy_keys(stored, &mut store)?;
    crate::messages::copy_tables(stored, &mut store)?;
    drop(store);
    let mut message_time_ms = None;
    if adopts_outbox {
        source.metadata.sequence = stored.metadata.sequence;
        let mut store = Store::open(slot, &mut source, &class, Duration::MAX, None)?;
        message_time_ms = crate::messages::adopt_outbox(&mut store, options.can_send_messages)?;
    }
    let snapshot = create_source_snapshot(slot, source.database, stored, options.fingerprint)?;
    let summary = create_summary(stored, snapshot.get_size_bytes());
    let session = slot.get_host().storage.open(&stored.database)?;
    session.begin_replacement(snapshot.into_consuming(), MetadataFormat::V2)?;
    if options.requires_new_entity && stored.exists() {
        return Err(CallError::not_applied(
            ErrorCode::AlreadyExists,
            format!("entity {} already exists", slot.key),
        ));
    }
    Ok((session, summary, message_time_ms))
}

impl EntityState {
    pub(super) fn begin_replacement(
        &mut self,
        slot: &Arc<Slot>,
        source: Result<Database, CallError>,
        options: ImportOptions,
        responder: Responder,
    ) {
        // A replacement must also repair a database that cannot be upgraded.
        _ = crate::migrations::upgrade_entity_format(slot, self.get_stored());
        if let Some(fingerprint) = options.fingerprint
            && let Some(found) = fingerprint.read_result(slot, self.get_stored()).transpose()
        {
            // The first request has had its effect, so a failure of this one must not say `not_applied`.
            let result = found.and_then(|result| responder.claim().and(result));
            return self.send_response(slot, responder, result);
        }
        let final_alarm_time_ms =
            match options.alarm_change.map_or_else(|| self.get_stored().read_alarm_time_ms(slot), Ok) {
                Ok(time_ms) => time_ms,
                Err(error) => return self.send_response(slot, responder, Err(error)),
            };
        let final_own_alarm = source.as_ref().ok().and_then(|database| {
            let mut metadata = EntityMetadata::default();
            metadata.set_due_time(final_alarm_time_ms, None);
            StoredEntity::new(database.clone(), metadata).read_alarm_time_ms(slot).ok()
        });
        let (session, summary, adopted_message_time_ms) =
            match source.and_then(|source| open_replacement(slot, self.get_stored(), source, options)) {
                Ok(opened) => opened,
                Err(error) => return self.send_response(slot, responder, Err(error)),
            };
        let replacement = Replacement {
            session,
            responder,
            final_alarm_time_ms,
            final_own_alarm,
            adopted_message_time_ms,
            summary,
            progress_time: Instant::now(),
            has_appended: false,
        };
        self.exclusive_work = Some(ExclusiveWork::Replacement(Box::new(replacement)));
        (0..MAX_UNCONFIRMED_COMMITS).for_each(|_| slot.enqueue(Job::ContinueReplacement));
    }

    pub fn continue_replacement(&mut self, slot: &Arc<Slot>) {
        let is_replacement = |work: &mut ExclusiveWork| matches!(work, ExclusiveWork::Replacement(_));
        let Some(ExclusiveWork::Replacement(mut replacement)) = self.exclusive_work.take_if(is_replacement)
        else {
            return;
        };
        let result = abort_on_panic(|| replacement.append_next_commit(slot, self.get_stored()));
        let sequence = self.get_stored().metadata.sequence;
        let has_waiting_request = self
            .deferred_jobs
            .iter()
            .filter_map(Job::get_responder)
            .any(|responder| !responder.is_abandoned());
        let lacks_space =
            !replacement.has_appended && slot.partition.owned.log.check_admission(&slot.key).is_ok();
        let backlog_timeout =
            if has_waiting_request || lacks_space { CONTENDED_BACKLOG_TIMEOUT } else { BACKLOG_TIMEOUT };
        match result {
            Ok(true) => {
                slot.keys.lock().finish_replacement();
                let had_messages = self.get_stored().metadata.message_time_ms.is_some();
                self.disconnect_from_old_database(slot, had_messages);
                let response = self.create_json_response(&replacement.summary);
                return slot.send_output(
                    sequence,
                    true,
                    Output::Response(replacement.responder, Ok(response)),
                );
            }
            Ok(false) => {
                let waiting_slot = slot.clone();
                let task = async move { waiting_slot.enqueue(Job::ContinueReplacement) };
                slot.send_output(sequence, true, Output::Task(task.boxed()));
            }
            Err(CallError { code: ErrorCode::ArchiveBacklog, retry_after_ms: Some(delay_ms), .. })
                if replacement.progress_time.elapsed() < backlog_timeout =>
            {
                drop(slot.enqueue_at(
                    Instant::now() + Duration::from_millis(delay_ms).min(BACKLOG_RETRY_DELAY),
                    Job::ContinueReplacement,
                ));
            }
            Err(error) => {
                super::spawn_page_cleanup(slot);
                return self.send_response(slot, replacement.responder, Err(error));
            }
        }
        self.exclusive_work = Some(ExclusiveWork::Replacement(replacement));
    }
}
