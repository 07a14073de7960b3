//! Turning an uploaded SQLite file into a database that can replace an entity's.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use pindb_protocol::{EntityKey, RestoredEntity};
use pindb_storage::{Database, Session, Storage};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use xxhash_rust::xxh3::Xxh3Default;

use super::migration_inference::{check_schema, infer_migration_count};
use crate::application::Class;
use crate::error::SqlResult;
use crate::migration_hash::UNKNOWN_HASH;
use crate::{CallError, ErrorCode, Fingerprint, Response, Runtime, durable, messages, migrations};

/// What a connection buffers of one upload: the flow-control window of an HTTP/2 stream.
const UPLOAD_BUFFER_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ImportOptions {
    /// The number of the class's migrations that an uploaded file already has. By default an exported file says so
    /// itself, and for any other file it is inferred from the schema.
    pub applied_migration_count: Option<u32>,
    /// Sets or deletes the alarm. By default the entity keeps its alarm.
    pub alarm_change: Option<Option<u64>>,
    /// Keeps the file's idempotency keys. It is only for a file from the same entity's own archive.
    pub keeps_idempotency_keys: bool,
    /// Resumes an uploaded file's unfinished durable calls. If it has any, the alarm is by default the file's.
    /// An entity that does not exist also takes the file's undelivered messages.
    pub resumes_durable_calls: bool,
    /// Whether the client may make the entity send messages. Otherwise an import that would take any is refused.
    pub can_send_messages: bool,
    /// Refuses to replace an entity that exists.
    pub requires_new_entity: bool,
    /// The request's idempotency key, which is stored in the new database.
    pub fingerprint: Option<Fingerprint>,
}

fn list_internal_tables(session: &Session) -> rusqlite::Result<Vec<String>> {
    const LIST_NAMES: &str =
        "SELECT name FROM sqlite_schema WHERE type = 'table' AND lower(name) GLOB '_pindb_*'";
    session.prepare_internal(LIST_NAMES)?.query_map([], |row| row.get(0))?.collect()
}

/// Returns the hashes of the migrations that an uploaded file has applied.
fn find_applied_hashes(
    storage: &Storage,
    session: &Session,
    class: &Class,
    stated_count: Option<u32>,
) -> Result<Vec<u64>, CallError> {
    let scripts = &class.definition.migrations;
    let count = match stated_count {
        Some(count) => count as usize,
        None if list_internal_tables(session)
            .map_sql_error(session)?
            .iter()
            .any(|name| name == migrations::TABLE_NAME) =>
        {
            let hashes = migrations::read_applied_hashes(session)?;
            if hashes.contains(&UNKNOWN_HASH)
                && let Some(applied_scripts) = scripts.get(..hashes.len())
            {
                check_schema(storage, session, applied_scripts)?;
            }
            return Ok(hashes);
        }
        None => infer_migration_count(storage, session, scripts)?,
    };
    class.migration_hashes.get(..count).map(Vec::from).ok_or_else(|| {
        CallError::bad_request(format!(
            "applied_migrations is {count}, but class {} has only {} migrations",
            class.definition.name,
            scripts.len()
        ))
    })
}

/// Gives an uploaded file the runtime's own tables, and its pending migrations.
fn prepare_upload(
    storage: &Storage,
    session: &Session,
    class: &Class,
    options: &mut ImportOptions,
) -> Result<(), CallError> {
    let hashes = find_applied_hashes(storage, session, class, options.applied_migration_count)?;
    migrations::drop_internal_tables(session).map_sql_error(session)?;
    let drop_tables =
        if options.resumes_durable_calls { messages::drop_inbox } else { messages::drop_tables };
    drop_tables(session).map_sql_error(session)?;
    if options.resumes_durable_calls
        && durable::adopt_calls(session, options.alarm_change).map_sql_error(session)?
    {
        options.alarm_change = Some(Some(durable::RESUME_MARKER));
    } else {
        durable::drop_tables(session).map_sql_error(session)?;
    }
    let is_unknown = |name: &&String| {
        !durable::TABLE_NAMES.contains(&name.as_str()) && *name != messages::ADOPTED_TABLE_NAME
    };
    if let Some(name) = list_internal_tables(session).map_sql_error(session)?.iter().find(is_unknown) {
        return Err(CallError::bad_request(format!(
            "the file's table {name} has a reserved name, so no SQL could read it"
        )));
    }
    migrations::create_internal_tables(session, &hashes).map_sql_error(session)?;
    session.check_used_size()?;
    // With a stated count the migrations stay pending, so that SQL can first repair the rows that they fail on.
    match options.applied_migration_count {
        Some(_) => Ok(()),
        None => migrations::apply_pending_migrations(session, class),
    }
}

fn prepare_archived_state(session: &Session, class: &Class, options: ImportOptions) -> Result<(), CallError> {
    let hashes = migrations::read_applied_hashes(session)?;
    class.check_applied_migrations(&hashes)?;
    messages::drop_tables(session).map_sql_error(session)?;
    if options.keeps_idempotency_keys {
        migrations::upgrade_format(session).map_sql_error(session)?;
    } else {
        migrations::drop_internal_tables(session).map_sql_error(session)?;
        durable::drop_tables(session).map_sql_error(session)?;
        migrations::create_internal_tables(session, &hashes).map_sql_error(session)?;
    }
    Ok(())
}

pub(super) fn edit_database(
    storage: &Storage,
    database: Database,
    edit: impl FnOnce(&Session) -> Result<(), CallError>,
) -> Result<Database, CallError> {
    let session = storage.open(&database)?;
    session.begin()?;
    edit(&session)?;
    if session.prepare_commit()?.is_some() {
        session.publish();
    }
    Ok(database)
}

impl Runtime {
    /// Replaces the database of an entity that this host owns with the SQLite file in `chunks`, atomically. The
    /// entity serves calls during the upload, and holds them back while the file is replicated. The response is
    /// `{"previous_sequence": …, "size_bytes": …}`.
    pub async fn import_database(
        &self,
        key: &EntityKey,
        chunks: impl Stream<Item = Result<Bytes, CallError>>,
        mut options: ImportOptions,
    ) -> Result<Response, CallError> {
        let slot = self.get_slot(key)?;
        self.host.find_class(key)?;
        let memory = slot.reserve_transfer_memory(UPLOAD_BUFFER_BYTES)?;
        let (mut import, mut chunks) = (self.host.storage.begin_import(), pin!(chunks));
        let (mut hasher, mut size_bytes) = (Xxh3Default::new(), 0);
        let max_duration = Duration::from_millis(self.host.config.max_timeout_ms);
        let transfer = slot.partition.drain.running_work.register_transfer(max_duration);
        while let Some(chunk) = chunks.try_next().await? {
            transfer.record_progress();
            hasher.update(&chunk);
            size_bytes += chunk.len() as u64;
            import = self.host.scheduler.run_closure(move || import.write(&chunk).map(|()| import)).await?;
        }
        drop((memory, slot));
        transfer.disable_idle_timeout();
        options.fingerprint =
            options.fingerprint.map(|fingerprint| fingerprint.with_body_hash(hasher.digest()));
        let timeout_ms = self.host.config.max_migration_cpu_ms.saturating_mul(1 + (size_bytes >> 30));
        let cancellation = CancellationToken::new();
        let _cancellation_guard = cancellation.clone().drop_guard();
        let load_database = move |storage: &Storage, class: &Class, options: &mut ImportOptions| {
            let start_time = Instant::now();
            let has_timed_out = move || start_time.elapsed() > Duration::from_millis(timeout_ms);
            let should_stop = move || cancellation.is_cancelled() || has_timed_out();
            let result = import.finish(should_stop.clone()).map_err(CallError::from).and_then(|database| {
                edit_database(storage, database, |session| {
                    session.set_interrupt_check(Some(Box::new(should_stop)));
                    prepare_upload(storage, session, class, options)
                })
            });
            result.map_err(|error| {
                let message = format!(
                    "the checks of the file took over {timeout_ms} ms, which is host.max_migration_cpu_ms for each GiB: {error}"
                );
                if has_timed_out() { CallError::not_applied(ErrorCode::LimitExceeded, message) } else { error }
            })
        };
        self.replace_database(key, options, load_database).await
    }

    /// Like [`Self::import_database`], with an archived state of this entity or another one as the source.
    pub async fn restore_database(
        &self,
        key: &EntityKey,
        restored: RestoredEntity,
        options: ImportOptions,
    ) -> Result<Response, CallError> {
        let load_database = move |storage: &Storage, class: &Class, _: &mut ImportOptions| {
            let database = storage.install(&restored)?;
            if storage.open(&database)?.create_snapshot()?.get_size_bytes() == 0 {
                let message = format!(
                    "entity {} did not exist at sequence {}",
                    restored.key, restored.metadata.sequence
                );
                return Err(CallError::not_applied(ErrorCode::NotFound, message));
            }
            database.page_in(&|| true, &|| usize::MAX)?;
            edit_database(storage, database, |session| prepare_archived_state(session, class, options))
        };
        self.replace_database(key, options, load_database).await
    }

    /// Answers a replacement whose source failed with `error`. A retry still gets the first request's result.
    pub async fn fail_replacement(
        &self,
        key: &EntityKey,
        error: CallError,
        options: ImportOptions,
    ) -> Result<Response, CallError> {
        self.replace_database(key, options, |_, _, _| Err(error)).await
    }

    async fn replace_database(
        &self,
        key: &EntityKey,
        mut options: ImportOptions,
        load_database: impl FnOnce(&Storage, &Class, &mut ImportOptions) -> Result<Database, CallError>
        + Send
        + 'static,
    ) -> Result<Response, CallError> {
        let pending_key = Arc::new(key.clone());
        {
            let mut pending_keys = self.host.pending_replacements.lock();
            pending_keys.retain(|key| key.strong_count() > 0);
            pending_keys.push(Arc::downgrade(&pending_key));
        }
        let (class, storage) = (self.host.find_class(key)?, self.host.storage.clone());
        let prepare = move || (load_database(&storage, &class, &mut options), options);
        let (source, options) = self.host.scheduler.run_closure(prepare).await;
        let source = match source {
            Err(error) if options.fingerprint.is_none() => return Err(error),
            source => source,
        };
        let slot = self.get_slot(key)?;
        let timeout_ms = Some(self.host.config.max_timeout_ms);
        slot.submit_action(timeout_ms, Default::default(), move |state, slot, responder| {
            state.begin_replacement(slot, source, options, responder)
        })
        .await
    }
}
