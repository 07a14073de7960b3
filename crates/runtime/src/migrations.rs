//! An entity's schema: the runtime's own tables and its class's migrations.

use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;

use pindb_protocol::Sequence;
use pindb_storage::{PreparedCommit, Session, Storage, StorageConfig, quote_identifier};
use tokio::time::Instant;

use crate::application::Class;
use crate::error::SqlResult;
use crate::migration_hash::{UNKNOWN_HASH, hash_migrations};
use crate::quarantine::QuarantineLevel;
use crate::slot::Slot;
use crate::state::EntityState;
use crate::store::{Store, StoredEntity};
use crate::{Application, CallError, ErrorCode, idempotency};

/// The version of the `_pindb_*` tables.
const FORMAT_VERSION: u32 = 2;

const VALIDATION_TIMEOUT: Duration = Duration::from_secs(10);
/// With unchanged code and data, failed migrations run again only after this multiple of their duration.
const RETRY_DELAY_FACTOR: u32 = 10;

pub(crate) const TABLE_NAME: &str = "_pindb_schema";
/// `migration_hashes` has 8 little-endian bytes per migration. Version 0.2.0 creates the table without that column,
/// and raises `migration_count` without extending it.
const CREATE_TABLE: &str = "CREATE TABLE _pindb_schema \
    (format_version INTEGER PRIMARY KEY, migration_count INTEGER NOT NULL, migration_hashes BLOB) WITHOUT ROWID";
/// Bounds the memory that the `migration_count` of an uploaded file can claim.
const MAX_MIGRATION_COUNT: u32 = 1 << 20;

fn create_schema_table(session: &Session, applied_hashes: &[u64]) -> rusqlite::Result<()> {
    session.prepare_internal(CREATE_TABLE)?.execute([])?;
    let hash_bytes: Vec<u8> = applied_hashes.iter().flat_map(|hash| hash.to_le_bytes()).collect();
    let row = (FORMAT_VERSION, applied_hashes.len() as u32, hash_bytes);
    session.prepare_internal("INSERT INTO _pindb_schema VALUES (?, ?, ?)")?.execute(row).map(drop)
}

fn replace_applied_hashes(session: &Session, applied_hashes: &[u64]) -> rusqlite::Result<()> {
    session.prepare_internal("DROP TABLE _pindb_schema")?.execute([])?;
    create_schema_table(session, applied_hashes)
}

pub(crate) fn create_internal_tables(session: &Session, applied_hashes: &[u64]) -> rusqlite::Result<()> {
    create_schema_table(session, applied_hashes)?;
    idempotency::create_table(session)
}

/// Drops the tables that [`create_internal_tables`] creates.
pub(crate) fn drop_internal_tables(session: &Session) -> rusqlite::Result<()> {
    session.prepare_internal("DROP TABLE IF EXISTS _pindb_schema")?.execute([])?;
    idempotency::drop_table(session)
}

/// Builds the whole schema in an empty database.
pub(crate) fn build_initial_commit(
    storage: &Storage,
    migrations: &[String],
    hashes: &[u64],
    should_stop: impl FnMut() -> bool + Send + 'static,
) -> Result<PreparedCommit, CallError> {
    let session = storage.open(&storage.create_empty())?;
    session.set_interrupt_check(Some(Box::new(should_stop)));
    session.begin()?;
    create_internal_tables(&session, hashes).map_sql_error(&session)?;
    run_migrations(&session, migrations, 0)?;
    Ok(session.prepare_commit()?.expect("the transaction created tables"))
}

pub(crate) fn run_migrations(
    session: &Session,
    migrations: &[String],
    first_index: usize,
) -> Result<(), CallError> {
    session.run_with_default_settings(|| {
        migrations.iter().enumerate().skip(first_index).try_for_each(|(index, sql)| {
            crate::sql::run_migration_script(session, sql).map_err(|error| {
                // A fault says nothing about the migration.
                if error.is_transient() || error.is_damage() {
                    return error;
                }
                CallError::not_applied(
                    ErrorCode::MigrationFailed,
                    format!("migrations[{index}] failed: {error}"),
                )
            })
        })
    })
}

/// Runs each class's migrations on an empty database. It blocks for up to 10 s.
pub fn validate_migrations(application: &dyn Application, scratch_directory: &Path) -> Result<(), CallError> {
    let config = StorageConfig {
        directory: scratch_directory.into(),
        cache_bytes: 32 << 20,
        spill_bytes: 1 << 30,
        ..Default::default()
    };
    let storage = Storage::new(config, None).map_err(|error| {
        CallError::not_applied(ErrorCode::Unavailable, format!("cannot create a scratch database: {error}"))
    })?;
    let deadline = Instant::now() + VALIDATION_TIMEOUT;
    application.list_classes().iter().try_for_each(|class| {
        build_initial_commit(&storage, &class.migrations, &hash_migrations(&class.migrations), move || {
            Instant::now() > deadline
        })
        .map(drop)
        .map_err(|error| CallError { message: format!("class {}: {error}", class.name), ..error })
    })
}

/// Returns one hash for each migration that the database has applied.
pub(crate) fn read_applied_hashes(session: &Session) -> Result<Vec<u64>, CallError> {
    Ok(read_schema_row(session)?.1)
}

/// Returns the format version and the result of [`read_applied_hashes`].
fn read_schema_row(session: &Session) -> Result<(u32, Vec<u64>), CallError> {
    let read_row = |row: &rusqlite::Row<'_>| {
        let hash_bytes = if row.as_ref().column_count() > 2 { row.get(2)? } else { Vec::new() };
        Ok((row.get(0)?, row.get(1)?, hash_bytes))
    };
    let (format_version, migration_count, hash_bytes): (u32, u32, Vec<u8>) = session
        .prepare_internal("SELECT * FROM _pindb_schema")
        .and_then(|mut statement| statement.query_row([], read_row))
        .map_sql_error(session)?;
    if !(1..=FORMAT_VERSION).contains(&format_version) {
        let message =
            format!("the entity has format version {format_version}; this build reads {FORMAT_VERSION}");
        return Err(CallError::not_applied(ErrorCode::SchemaTooNew, message));
    }
    let mut hashes: Vec<_> = hash_bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect();
    hashes.resize(migration_count.min(MAX_MIGRATION_COUNT) as usize, UNKNOWN_HASH);
    Ok((format_version, hashes))
}

/// Converts the internal tables of version 0.1.0, and returns whether the database had them.
pub(crate) fn upgrade_format(session: &Session) -> rusqlite::Result<bool> {
    let is_first_format =
        session.prepare_internal("SELECT 1 FROM _pindb_schema WHERE format_version = 1")?.exists([])?;
    if is_first_format {
        idempotency::convert_first_format(session)?;
        session.prepare_internal("UPDATE _pindb_schema SET format_version = ?")?.execute([FORMAT_VERSION])?;
    }
    Ok(is_first_format)
}

/// Gives [`upgrade_format`] its own commit, so that idempotency keys work even if a migration of the class fails.
fn commit_format_upgrade(store: &mut Store<'_>) -> Result<(), CallError> {
    if upgrade_format(store.begin()?).map_sql_error(&store.session).map_err(|error| store.abort(error))? {
        store.commit(|| Ok(()))?;
    }
    Ok(())
}

/// Makes the entity's idempotency keys readable, without running a migration of its class.
pub(crate) fn upgrade_entity_format(slot: &Arc<Slot>, stored: &mut StoredEntity) -> Result<(), CallError> {
    if stored.migration_digest.is_some() || !stored.read_existence(slot)? {
        return Ok(());
    }
    let class = slot.get_host().find_class_for_tables(&slot.key);
    commit_format_upgrade(&mut Store::open(slot, stored, &class, Duration::MAX, None)?)
}

/// Runs and records the migrations of `class` that the database lacks.
pub(crate) fn apply_pending_migrations(session: &Session, class: &Class) -> Result<(), CallError> {
    let mut hashes = read_applied_hashes(session)?;
    let (applied_count, known_count) = (hashes.len(), class.migration_hashes.len());
    class.check_later_migrations(&hashes)?;
    class.check_applied_migrations(&hashes)?;
    if applied_count < known_count {
        run_migrations(session, &class.definition.migrations, applied_count)?;
        hashes.extend(&class.migration_hashes[applied_count..]);
        replace_applied_hashes(session, &hashes).map_sql_error(session)?;
    }
    Ok(())
}

/// Version 0.2.0 stored no hashes, so nothing shows whether a database applied a migration before or after its edit.
pub(crate) fn check_unhashed_migrations(session: &Session, class: &Class) -> Result<(), CallError> {
    if class.edits.has_unconfirmed_edit && read_applied_hashes(session)?.contains(&UNKNOWN_HASH) {
        let message = format!(
            "a migration of class {} has been edited, and this database does not record which text it applied, since \
             version 0.2.0 migrated it; check or repair the class's entities with SQL, and accept them with \
             `pindb deploy --force`",
            class.definition.name
        );
        return Err(CallError::not_applied(ErrorCode::MigrationFailed, message));
    }
    Ok(())
}

/// For the commit of pending migrations, which checks their deferred constraints.
pub(crate) fn convert_commit_error(error: CallError) -> CallError {
    match error.code {
        ErrorCode::SqlError => CallError::not_applied(
            ErrorCode::MigrationFailed,
            format!("the pending migrations cannot commit: {error}"),
        ),
        _ => error,
    }
}

/// The latest failure of an entity's pending migrations. It answers the requests that would repeat the attempt.
pub(crate) struct MigrationFailure {
    class: Weak<Class>,
    sequence: Sequence,
    /// A migration can depend on the time or on a random value.
    expiry_time: Instant,
    error: CallError,
}

/// Whether the migrations or the entity's data have caused `error`, and no fault.
fn is_migration_failure(error: &CallError) -> bool {
    use ErrorCode::{LimitExceeded, MigrationFailed, SchemaTooNew, SqlError, TooLarge};
    matches!(error.code, MigrationFailed | SchemaTooNew | SqlError | TooLarge | LimitExceeded)
}

fn may_need_migration(stored: &StoredEntity, class: &Class) -> bool {
    stored.exists() && stored.migration_digest != Some(class.migration_digest)
}

impl EntityState {
    /// Returns the class of the next event, after `migrate` has run for it. The deployment can change meanwhile.
    #[inline]
    pub fn select_migrated_class(
        &mut self,
        slot: &Arc<Slot>,
        migrate: impl Fn(&Arc<Slot>, &mut StoredEntity, &Arc<Class>) -> Result<(), CallError>,
    ) -> Result<Arc<Class>, CallError> {
        loop {
            let (class, stored) = (self.select_class(slot)?, self.get_stored());
            let (may_run_long, result) = (may_need_migration(stored, &class), migrate(slot, stored, &class));
            if !may_run_long || Arc::ptr_eq(&class, &self.select_class(slot)?) {
                return result.map(|()| class);
            }
        }
    }
}

/// Commits the pending migrations of an existing entity, all in one transaction. No request's deadline applies,
/// so that a long migration ends even if every caller gives up.
pub(crate) fn migrate(
    slot: &Arc<Slot>,
    stored: &mut StoredEntity,
    class: &Arc<Class>,
) -> Result<(), CallError> {
    if !may_need_migration(stored, class) {
        return Ok(());
    }
    let start_time = Instant::now();
    if let Some(failure) = &stored.migration_failure
        && failure.class.as_ptr() == Arc::as_ptr(class)
        && failure.sequence == stored.metadata.sequence
        && start_time < failure.expiry_time
    {
        return Err(failure.error.clone());
    }
    slot.set_paused(true);
    let result = commit_pending_migrations(slot, stored, class);
    slot.set_paused(false);
    stored.migration_failure = result.clone().err().filter(is_migration_failure).map(|error| {
        let expiry_time = Instant::now() + start_time.elapsed() * RETRY_DELAY_FACTOR;
        let (class, sequence) = (Arc::downgrade(class), stored.metadata.sequence);
        Box::new(MigrationFailure { class, sequence, expiry_time, error })
    });
    result
}

/// The whole check of most activations, in one query.
fn has_current_schema(slot: &Slot, stored: &StoredEntity, class: &Class) -> Result<bool, CallError> {
    let session = slot.get_host().storage.open(&stored.database)?;
    session.begin()?;
    match stored.exists().then(|| read_schema_row(&session)) {
        Some(Ok((FORMAT_VERSION, hashes))) => Ok(class.is_schema_current(&hashes)),
        _ => session.get_failure().map_or(Ok(false), |failure| Err(failure.into())),
    }
}

fn commit_pending_migrations(
    slot: &Arc<Slot>,
    stored: &mut StoredEntity,
    class: &Arc<Class>,
) -> Result<(), CallError> {
    if has_current_schema(slot, stored, class)? {
        stored.migration_digest = Some(class.migration_digest);
        return Ok(());
    }
    let cpu_time = Duration::from_millis(slot.get_host().config.max_migration_cpu_ms);
    let mut store = Store::open(slot, stored, class, cpu_time, None)?;
    store.interrupt.stop_when_migrations_are_withdrawn(class.clone());
    store.begin()?;
    if !store.stored.exists() {
        return Ok(());
    }
    commit_format_upgrade(&mut store)?;
    store.begin()?;
    if slot.partition.is_snapshot
        && read_applied_hashes(&store.session).map_err(|error| store.abort(error))?.len()
            < class.definition.migrations.len()
    {
        return Err(store.abort(crate::stale_reads::create_migration_error()));
    }
    if let Err(error) = slot.check_quarantine(QuarantineLevel::ApplicationCode)
        && read_applied_hashes(&store.session)?.len() < class.definition.migrations.len()
    {
        return Err(store.abort(error));
    }
    check_unhashed_migrations(&store.session, class).map_err(|error| store.abort(error))?;
    apply_pending_migrations(&store.session, class).map_err(|error| store.abort(error))?;
    store.commit(|| Ok(())).map_err(convert_commit_error)?;
    store.stored.migration_digest = Some(class.migration_digest);
    Ok(())
}

/// Like [`migrate`], but leaves the schema as it is if it is too new or a migration fails.
pub(crate) fn migrate_if_possible(
    slot: &Arc<Slot>,
    stored: &mut StoredEntity,
    class: &Arc<Class>,
) -> Result<(), CallError> {
    match migrate(slot, stored, class) {
        Err(error) if is_migration_failure(&error) || error.code == ErrorCode::Quarantined => Ok(()),
        result => result,
    }
}

/// Deletes everything that the application has stored, and runs its migrations again.
pub(crate) fn reset_schema(session: &Session, class: &Class) -> Result<(), CallError> {
    // Virtual tables go before the tables and views that hold their data. Statistics contain samples of rows.
    const LIST_OBJECTS: &str = "SELECT type, name FROM sqlite_schema \
        WHERE type <> 'index' AND (name NOT GLOB 'sqlite_*' OR name GLOB 'sqlite_stat*') AND name NOT GLOB '_pindb_*' \
        ORDER BY rootpage <> 0, type <> 'table', rowid DESC";
    let objects: Vec<(String, String)> = session
        .prepare_internal(LIST_OBJECTS)
        .and_then(|mut statement| statement.query_map([], |row| row.try_into())?.collect())
        .map_sql_error(session)?;
    // This precedes the drops, so that it does not read the pages that they free and zero.
    session.erase_free_pages()?;
    session
        .run_with_default_settings(|| {
            session.execute_batch(
                "PRAGMA foreign_keys = OFF; PRAGMA user_version = 0; PRAGMA application_id = 0",
            )?;
            objects.iter().try_for_each(|(kind, name)| drop_object(session, kind, name))
        })
        .map_sql_error(session)?;
    // The database may have had later migrations than `class`, which must run again when their code returns.
    if read_applied_hashes(session)? != class.migration_hashes {
        replace_applied_hashes(session, &class.migration_hashes).map_sql_error(session)?;
    }
    run_migrations(session, &class.definition.migrations, 0)
}

fn drop_object(session: &Session, kind: &str, name: &str) -> rusqlite::Result<()> {
    let sql = format!("DROP {kind} IF EXISTS {}", quote_identifier(name));
    session.execute_batch(&sql).or_else(|error| {
        // SQLite opens an FTS4 table to drop it, which fails if the table's external content no longer exists.
        let content =
            error.to_string().strip_prefix("no such table: main.").map(quote_identifier).ok_or(error)?;
        session.execute_batch(&format!("CREATE TABLE {content} (placeholder); {sql}; DROP TABLE {content}"))
    })
}
