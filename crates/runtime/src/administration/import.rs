//! Turning an uploaded SQLite file into a database that can replace an entity's.

use std::collections::BTreeSet;
use std::pin::pin;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use pindb_protocol::{EntityKey, RestoredEntity};
use pindb_storage::{Database, Session, Storage};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

use crate::{CallError, ErrorCode, Fingerprint, Response, Runtime, migrations};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportOptions {
    /// The number of the class's migrations that the file already has. By default an exported file says so itself,
    /// and any other file has the longest prefix of the migrations whose tables, columns and indexes it contains.
    pub applied_migration_count: Option<u32>,
    /// Sets or deletes the alarm. By default the entity keeps its alarm.
    pub alarm_change: Option<Option<u64>>,
    /// Keeps the file's idempotency keys. It is only for a file from the same entity's own archive.
    pub keeps_idempotency_keys: bool,
    /// Refuses to replace an entity that exists.
    pub requires_new_entity: bool,
    /// The request's idempotency key, which is stored in the new database.
    pub fingerprint: Option<Fingerprint>,
}

/// The names of a database's tables, indexes, views and triggers, and of its ordinary tables' columns.
fn list_schema_names(session: &Session) -> rusqlite::Result<BTreeSet<(String, String)>> {
    const LIST_NAMES: &str = "SELECT lower(name), '' FROM sqlite_schema WHERE name NOT GLOB 'sqlite_*' \
        UNION SELECT lower(objects.name), lower(columns.name) \
        FROM (SELECT name FROM sqlite_schema WHERE type = 'table' AND rootpage > 0 AND name NOT GLOB 'sqlite_*') AS objects, \
        pragma_table_info(objects.name) AS columns";
    session.prepare_internal(LIST_NAMES)?.query_map([], |row| row.try_into())?.collect()
}

fn infer_migration_count(
    storage: &Storage,
    file_names: &BTreeSet<(String, String)>,
    migrations: &[String],
) -> Result<u32, CallError> {
    let scratch = storage.open(&storage.create_empty())?;
    scratch.begin()?;
    let mut matching_count = 0;
    for count in 1..=migrations.len() {
        migrations::run_migrations(&scratch, &migrations[..count], count - 1)?;
        if list_schema_names(&scratch)?.is_subset(file_names) {
            matching_count = count as u32;
        }
    }
    Ok(matching_count)
}

/// Gives `database` the runtime's own tables.
fn prepare_database(
    storage: &Storage,
    database: Database,
    migrations: &[String],
    options: ImportOptions,
) -> Result<Database, CallError> {
    let session = storage.open(&database)?;
    session.begin()?;
    let names = list_schema_names(&session)?;
    let is_exported = names.contains(&(migrations::TABLE_NAME.into(), String::new()));
    let migration_count = match options.applied_migration_count {
        Some(count) => count,
        None if is_exported => migrations::read_migration_count(&session)?,
        None => infer_migration_count(storage, &names, migrations)?,
    };
    if is_exported && options.keeps_idempotency_keys {
        migrations::write_migration_count(&session, migration_count)?;
    } else {
        migrations::drop_internal_tables(&session)?;
        migrations::create_internal_tables(&session, migration_count)?;
    }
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
        self.get_slot(key)?;
        self.host.find_class(key.class())?;
        let (mut import, mut chunks) = (self.host.storage.begin_import(), pin!(chunks));
        let mut hasher = Xxh3Default::new();
        while let Some(chunk) = chunks.try_next().await? {
            hasher.update(&chunk);
            import = self.host.pool.run_closure(move || import.write(&chunk).map(|()| import)).await?;
        }
        options.fingerprint =
            options.fingerprint.map(|fingerprint| fingerprint.with_body_hash(hasher.digest()));
        self.replace_database(key, options, |_| Ok(import.finish()?)).await
    }

    /// Like [`Self::import_database`], with an archived state of this entity or another one as the source.
    pub async fn restore_database(
        &self,
        key: &EntityKey,
        restored: RestoredEntity,
        options: ImportOptions,
    ) -> Result<Response, CallError> {
        let load_database = move |storage: &Storage| {
            let database = storage.install(&restored)?;
            if storage.open(&database)?.create_snapshot()?.get_size_bytes() == 0 {
                let message = format!(
                    "entity {} did not exist at sequence {}",
                    restored.key, restored.metadata.sequence
                );
                return Err(CallError::not_applied(ErrorCode::NotFound, message));
            }
            database.page_in(&|| true)?;
            Ok(database)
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
        self.replace_database(key, options, |_| Err(error)).await
    }

    async fn replace_database(
        &self,
        key: &EntityKey,
        options: ImportOptions,
        load_database: impl FnOnce(&Storage) -> Result<Database, CallError> + Send + 'static,
    ) -> Result<Response, CallError> {
        let (class, storage) = (self.host.find_class(key.class())?, self.host.storage.clone());
        let prepare = move || {
            prepare_database(&storage, load_database(&storage)?, &class.definition.migrations, options)
        };
        let source = match self.host.pool.run_closure(prepare).await {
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
