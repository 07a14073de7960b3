//! Turning an uploaded SQLite file into a database that can replace an entity's.

use std::collections::BTreeSet;
use std::pin::pin;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use pindb_protocol::EntityKey;
use pindb_storage::{Import, Session, Snapshot, Storage};
use serde::{Deserialize, Serialize};

use crate::{CallError, Response, Runtime, migrations};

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

/// Validates the file and gives it the runtime's own tables.
fn prepare_snapshot(
    storage: &Storage,
    import: Import,
    migrations: &[String],
    options: ImportOptions,
) -> Result<Snapshot, CallError> {
    let session = storage.open(&import.finish()?)?;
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
    Ok(session.create_snapshot()?)
}

impl Runtime {
    /// Replaces the database of an entity that this host owns with the SQLite file in `chunks`, atomically. The
    /// entity serves calls during the upload, and holds them back while the file is replicated. The response is
    /// `{"previous_sequence": …, "size_bytes": …}`.
    pub async fn import_database(
        &self,
        key: &EntityKey,
        chunks: impl Stream<Item = Result<Bytes, CallError>>,
        options: ImportOptions,
    ) -> Result<Response, CallError> {
        self.get_slot(key)?;
        let (class, storage, pool) =
            (self.host.find_class(key.class())?, self.host.storage.clone(), &self.host.pool);
        let (mut import, mut chunks) = (storage.begin_import(), pin!(chunks));
        while let Some(chunk) = chunks.try_next().await? {
            import = pool.run_closure(move || import.write(&chunk).map(|()| import)).await?;
        }
        let snapshot = pool
            .run_closure(move || prepare_snapshot(&storage, import, &class.definition.migrations, options))
            .await?;
        let slot = self.get_slot(key)?;
        let timeout_ms = Some(self.host.config.max_timeout_ms);
        slot.submit_action(timeout_ms, move |state, slot, responder| {
            state.begin_replacement(slot, snapshot, options, responder)
        })
        .await
    }
}
