//! Transactions on one database.

mod connection_state;
mod foreign_keys;
mod grouped_commit;

use std::cell::{Cell, Ref, RefCell};
use std::ffi::CStr;
use std::ops::RangeInclusive;
use std::rc::Rc;

use pindb_protocol::MetadataFormat;
use rusqlite::ffi;
use rusqlite::types::ValueRef;

pub use self::connection_state::ConnectionState;
use self::foreign_keys::ForeignKeyScope;
pub use self::grouped_commit::GroupableCommit;
use crate::database::DatabaseVersion;
use crate::error::{Result, StorageError};
use crate::replacement::Replacement;
use crate::schema_key::compute_schema_key;
use crate::sqlite::{
    BlobLocation, ChangeCounters, EntityConnection, InterruptCheck, Setting, create_sql_error,
    is_bare_pragma, split_first_statement,
};
use crate::transaction::{StagedCommit, Transaction};
use crate::{Database, PreparedCommit, Purge, Snapshot, SqlPermissions, Statement, Storage};

/// Exclusive access to one database. It is cheap to open, and holds a connection until it is dropped.
///
/// A transaction is `begin`, any SQL, and then `rollback` or `prepare_commit`. A prepared commit is followed by
/// `publish` or `discard`. Dropping the session rolls back or discards.
pub struct Session {
    storage: Storage,
    database: Database,
    connection: RefCell<Option<Rc<EntityConnection>>>,
    is_in_transaction: Cell<bool>,
    /// The pages of a transaction that `commit_for_group` has ended.
    ended_transaction: RefCell<Option<Transaction>>,
    staged_commit: RefCell<Option<StagedCommit>>,
    replacement: RefCell<Option<Box<Replacement>>>,
    permissions: Cell<SqlPermissions>,
    has_refused_write: Cell<bool>,
    connection_state: Cell<ConnectionState>,
    foreign_key_scope: Cell<ForeignKeyScope>,
    /// The database's content version when the latest transaction began.
    initial_version: Cell<u64>,
    /// The connection holds the check during a transaction.
    interrupt_check: Cell<Option<InterruptCheck>>,
}

// SAFETY: The only other references to the connection are in `Statement`s, which borrow the session and are not
// `Send`. So everything moves to another thread together, which SQLite's multi-thread mode allows.
unsafe impl Send for Session {}

impl Session {
    pub(crate) fn open(storage: Storage, database: Database) -> Result<Self> {
        if std::mem::replace(&mut database.lock_state().has_session, true) {
            return Err(StorageError::InvalidState("the database already has a session"));
        }
        Ok(Self {
            storage,
            database,
            connection: RefCell::default(),
            is_in_transaction: Cell::new(false),
            ended_transaction: RefCell::default(),
            staged_commit: RefCell::default(),
            replacement: RefCell::default(),
            permissions: Cell::default(),
            has_refused_write: Cell::default(),
            connection_state: Cell::default(),
            foreign_key_scope: Cell::default(),
            initial_version: Cell::default(),
            interrupt_check: Cell::default(),
        })
    }

    pub fn get_permissions(&self) -> SqlPermissions {
        self.permissions.get()
    }

    /// Applies to application statements that are prepared from now on, cached ones included.
    pub fn set_permissions(&self, permissions: SqlPermissions) {
        self.permissions.set(permissions);
    }

    /// Whether a statement was refused for lack of `can_write` since the previous call of this function.
    pub fn take_write_refusal(&self) -> bool {
        self.has_refused_write.take()
    }

    /// `check` is called regularly while an application statement runs, and interrupts it by returning true.
    pub fn set_interrupt_check(&self, check: Option<Box<dyn FnMut() -> bool + Send>>) {
        match self.get_active_connection() {
            Ok(connection) => drop(connection.replace_interrupt_check(check)),
            Err(_) => self.interrupt_check.set(check),
        }
    }

    /// Starts a transaction, and abandons any unfinished replacement.
    pub fn begin(&self) -> Result<()> {
        self.check_no_transaction()?;
        self.replacement.take();
        let (storage, database) = (&self.storage.0, &self.database);
        let layout = database.load_layout()?;
        let state = database.lock_state();
        let version = DatabaseVersion { database_id: database.get_id(), commit_count: state.commit_count };
        let (schema_key, counters, pool_shard_index) =
            (state.schema_key, state.counters, state.pool_shard_index);
        let transaction = match &state.group {
            Some(group) => Transaction::after_group(database.clone(), group.get_layout()),
            None => Transaction::new(database.clone(), layout, state.checksum),
        };
        self.initial_version.set(state.get_content_version());
        drop(state);
        let schema_key = match schema_key {
            Some(schema_key) => schema_key,
            None => {
                let schema_key = compute_schema_key(database, layout, &storage.schema_hasher)?;
                *database.lock_state().schema_key.insert(schema_key)
            }
        };

        let held_connection = self.connection.take().filter(|connection| {
            connection.get_reuse_key().is_some_and(|key| key.can_serve(schema_key, version))
        });
        let connection =
            match held_connection.or_else(|| storage.pool.take(schema_key, version, pool_shard_index)) {
                Some(connection) => connection,
                None => EntityConnection::open(&storage.cache, schema_key)?,
            };
        connection.begin(transaction, version, self.connection_state.get().counters.unwrap_or(counters))?;
        connection.replace_interrupt_check(self.interrupt_check.take());
        self.connection.replace(Some(connection));
        self.is_in_transaction.set(true);
        Ok(())
    }

    /// The memory of the schema that the open transaction's connection has parsed.
    pub fn measure_schema_bytes(&self) -> usize {
        self.get_active_connection().map_or(0, |connection| connection.measure_schema_bytes())
    }

    /// Whether `begin` has been called, and neither `rollback` nor `prepare_commit` since.
    pub fn is_in_transaction(&self) -> bool {
        self.is_in_transaction.get()
    }

    /// Whether the transaction has changed a row or a page, even if a savepoint was rolled back since.
    pub fn has_writes(&self) -> bool {
        self.get_active_connection().is_ok_and(|connection| connection.has_writes())
    }

    /// Like [`Self::has_writes`], but false if only statements that changed no row have written, as a `DELETE` of an
    /// empty table does.
    pub fn may_have_changed_data(&self) -> bool {
        self.get_active_connection().is_ok_and(|connection| connection.may_have_changed_data())
    }

    /// Whether an `INSERT`, `UPDATE`, `DELETE` or `DROP` of the application has succeeded in the transaction, even if
    /// it changed nothing.
    pub fn has_run_write_statement(&self) -> bool {
        self.get_active_connection().is_ok_and(|connection| connection.has_run_write_statement())
    }

    /// Makes [`Self::has_run_write_statement`] ignore the statements that have run.
    pub fn forget_write_statements(&self) {
        _ = self.get_active_connection().map(|connection| connection.forget_write_statements());
    }

    /// Whether a statement of the transaction has read or written the database.
    pub fn has_accessed_database(&self) -> bool {
        self.get_active_connection().is_ok_and(|connection| connection.has_sqlite_transaction())
    }

    /// Why the transaction can no longer commit, whether or not the application handled the SQL error.
    pub fn get_failure(&self) -> Option<StorageError> {
        self.get_active_connection().ok()?.get_failure()
    }

    /// Returns the cause of a statement's `error`, which is `Sql` only if neither storage nor damage has failed it.
    pub fn explain_error(&self, error: rusqlite::Error) -> StorageError {
        // The SQL error that aborted a transaction says more than the abort does.
        self.get_failure()
            .filter(|failure| !matches!(failure, StorageError::Sql(_) | StorageError::TransactionAborted))
            .unwrap_or_else(|| error.into())
    }

    /// Does nothing outside a transaction.
    pub fn rollback(&self) {
        if let Ok(connection) = self.end_transaction() {
            connection.rollback();
        }
    }

    pub fn begin_savepoint(&self) -> Result<()> {
        self.get_usable_connection()?.execute_internal("SAVEPOINT _pindb_savepoint")?;
        self.count_savepoint(1);
        Ok(())
    }

    pub fn release_savepoint(&self) -> Result<()> {
        self.count_savepoint(-1);
        self.get_usable_connection()?.execute_internal("RELEASE _pindb_savepoint")
    }

    /// Undoes the changes since the innermost savepoint, and ends that savepoint.
    pub fn rollback_savepoint(&self) -> Result<()> {
        self.get_usable_connection()?.execute_internal("ROLLBACK TO _pindb_savepoint")?;
        self.release_savepoint()
    }

    /// Ends the transaction, unless `commit_for_group` has. `None` means that it changed nothing, and an error that it was
    /// rolled back.
    pub fn prepare_commit(&self) -> Result<Option<PreparedCommit>> {
        let ended = match self.ended_transaction.take() {
            None => self.end_transaction()?.commit(false)?,
            ended => ended,
        };
        let Some(transaction) = ended else { return Ok(None) };
        Ok(self.hold_commit(transaction.stage_commit()?))
    }

    /// Makes the prepared commit visible to later transactions.
    ///
    /// # Panics
    /// If no commit is prepared.
    pub fn publish(&self) {
        let commit = self.staged_commit.take().expect("publish requires a prepared commit");
        if commit.changes_schema {
            self.connection.take();
        }
        let checksum = commit.checksum;
        self.confirm_commit(self.database.publish(commit), checksum);
        if let Some(replacement) = &mut *self.replacement.borrow_mut() {
            replacement.advance();
        }
    }

    /// Records that the session's own commit has led to `version` and `content_version`.
    fn confirm_commit(&self, version: DatabaseVersion, content_version: u64) {
        let state = self.connection_state.get().observe_version(self.initial_version.get());
        self.connection_state.set(ConnectionState { content_version: Some(content_version), ..state });
        if let Some(connection) = &*self.connection.borrow() {
            connection.confirm_commit(version);
        }
    }

    /// Drops the prepared commit, if there is one.
    pub fn discard(&self) {
        let is_groupable =
            self.ended_transaction.take().is_some_and(|ended| ended.describe_for_group().is_some());
        if (is_groupable || self.staged_commit.take().is_some_and(|commit| !commit.changes_schema))
            && let Some(connection) = &*self.connection.borrow()
        {
            connection.confirm_schema();
        }
    }

    /// Prepares application SQL that consists of exactly one statement.
    pub fn prepare(&self, sql: &str) -> rusqlite::Result<Statement<'_>> {
        match self.prepare_first(sql)? {
            None => Err(rusqlite::Error::Empty),
            Some((_, tail)) if split_first_statement(tail).is_some() => {
                Err(rusqlite::Error::MultipleStatement)
            }
            Some((statement, _)) => Ok(statement),
        }
    }

    /// Prepares the first statement of application SQL, and returns it with the remaining text.
    /// Returns `None` if `sql` has only white space, comments and semicolons.
    pub fn prepare_first<'sql>(
        &self,
        sql: &'sql str,
    ) -> rusqlite::Result<Option<(Statement<'_>, &'sql str)>> {
        if sql.is_empty() {
            return Ok(None);
        }
        let connection = self.get_usable_connection().map_err(convert_to_sql_error)?;
        connection.apply_settings(self.connection_state.get().settings)?;
        let result = connection.prepare_application(sql, self.permissions.get()).inspect_err(|error| {
            if error.sqlite_error_code() == Some(rusqlite::ErrorCode::ReadOnly) {
                self.has_refused_write.set(true);
            }
        });
        let Some((statement, tail)) = result? else {
            return Ok(None);
        };
        let traits = statement.get_traits();
        // As in SQLite, a pragma takes effect when it is prepared.
        if let Some((setting, is_enabled)) = traits.setting_change {
            self.apply_pragma(&connection, setting, is_enabled)?;
        } else if traits.drops_table {
            self.protect_child_rows(sql)?;
        } else if traits.is_pragma
            && split_first_statement(sql).is_some_and(|(first, _)| is_bare_pragma(first, "data_version"))
        {
            self.connection_state.update(|state| state.observe_version(self.initial_version.get()));
            let query = format!("SELECT {} AS data_version", self.connection_state.get().data_version);
            return Ok(Some((self.prepare(&query)?, tail)));
        }
        Ok(Some((statement, tail)))
    }

    /// Runs each statement of application SQL, and ignores any rows.
    pub fn execute_batch(&self, mut sql: &str) -> rusqlite::Result<()> {
        while let Some((mut statement, tail)) = self.prepare_first(sql)? {
            let mut rows = statement.query([])?;
            while rows.next()?.is_some() {}
            sql = tail;
        }
        Ok(())
    }

    /// Prepares one statement that may use the `_pindb_*` tables. `sql` must contain no application text.
    pub fn prepare_internal(&self, sql: &str) -> rusqlite::Result<Statement<'_>> {
        self.get_usable_connection().map_err(convert_to_sql_error)?.prepare_internal(sql)
    }

    /// Passes the rowid and the blob of the last row up to `max_row_id` to `reader`. `table` is a `_pindb_*` table that
    /// consists of an `INTEGER PRIMARY KEY` and a blob. The bound `Send` keeps `reader` from using the session.
    pub fn read_internal_blob<T: Send>(
        &self,
        table: &CStr,
        max_row_id: i64,
        mut reader: impl FnMut(i64, &[u8]) -> T + Send,
    ) -> rusqlite::Result<T> {
        let (connection, mut result) = (self.get_usable_connection().map_err(convert_to_sql_error)?, None);
        connection.read_blob(table, max_row_id, &mut |row_id, blob| result = Some(reader(row_id, blob)))?;
        result.ok_or(rusqlite::Error::QueryReturnedNoRows)
    }

    /// Overwrites a part of a blob in such a table, which costs less than an UPDATE.
    pub fn write_internal_blob(&self, location: BlobLocation<'_>, bytes: &[u8]) -> rusqlite::Result<()> {
        self.get_usable_connection().map_err(convert_to_sql_error)?.write_blob(location, bytes)
    }

    /// Adds a row to a `_pindb_*` table without indexes, which costs less than an INSERT. `values` follow the table's
    /// `INTEGER PRIMARY KEY`, and are stored without conversion. Returns the table's rowids, of which the last is new.
    pub fn append_internal_row(
        &self,
        table: &CStr,
        values: &[ValueRef<'_>],
    ) -> rusqlite::Result<RangeInclusive<i64>> {
        self.get_usable_connection().map_err(convert_to_sql_error)?.append_row(table, values)
    }

    pub fn get_last_insert_rowid(&self) -> i64 {
        self.get_counters().last_insert_rowid
    }

    /// The number of rows that the latest INSERT, UPDATE or DELETE of the application changed.
    pub fn get_changes(&self) -> u64 {
        self.get_counters().changes
    }

    pub fn get_total_changes(&self) -> u64 {
        self.get_counters().total_changes
    }

    /// Removes the latest statement's rows from the counters, as SQLite does if its automatic commit fails.
    pub fn discard_change_count(&self) {
        if let Ok(connection) = self.get_active_connection() {
            let counters = connection.get_counters();
            let total_changes = counters.total_changes.wrapping_sub(counters.changes);
            connection.set_counters(ChangeCounters { changes: 0, total_changes, ..counters });
        }
    }

    /// The size of the SQLite file, with the changes of the transaction.
    pub fn get_size_bytes(&self) -> u64 {
        let page_count =
            self.has_writes().then(|| self.count_pages("PRAGMA page_count")).and_then(|result| result.ok());
        let get_grouped_count =
            || Some(self.database.lock_state().group.as_ref()?.get_layout().file_page_count);
        page_count
            .or_else(get_grouped_count)
            .map_or_else(|| self.database.get_size_bytes(), crate::cache::convert_to_bytes)
    }

    /// Fails if the file exceeds `max_database_bytes` even without its free pages.
    pub fn check_used_size(&self) -> Result<()> {
        let page_count =
            self.count_pages("PRAGMA page_count")?.saturating_sub(self.count_pages("PRAGMA freelist_count")?);
        let limit_bytes = self.storage.0.cache.config.max_database_bytes;
        if crate::cache::convert_to_bytes(page_count) > limit_bytes {
            return Err(StorageError::DatabaseTooLarge { limit_bytes });
        }
        Ok(())
    }

    /// Zeroes free pages that an earlier version has stored with content. This reads every free page.
    pub fn erase_free_pages(&self) -> Result<()> {
        if self.count_pages("PRAGMA freelist_count")? == 0 {
            return Ok(());
        }
        self.get_usable_connection()?.erase_free_pages()
    }

    fn count_pages(&self, pragma: &str) -> rusqlite::Result<u32> {
        self.prepare_internal(pragma)?.query_row([], |row| row.get(0))
    }

    /// Captures the published state. No transaction or prepared commit may be open.
    pub fn create_snapshot(&self) -> Result<Snapshot> {
        self.check_idle()?;
        Snapshot::create(&self.database)
    }

    /// Starts to replace the database with `source`. The session must stay open until that is complete. `format` is
    /// the earliest in which the metadata of its commits may be stored.
    pub fn begin_replacement(&self, source: Snapshot, format: MetadataFormat) -> Result<()> {
        self.check_idle()?;
        self.replacement.replace(Some(Box::new(Replacement::new(&self.database, source, format)?)));
        Ok(())
    }

    /// Prepares the replacement's next commit, or the same one again after `discard` or an error. Returns `None`
    /// once the last commit is published. Until then, the database keeps its old content.
    pub fn prepare_replacement(&self) -> Result<Option<PreparedCommit>> {
        self.check_idle()?;
        let mut replacement = self.replacement.borrow_mut();
        let replacement =
            replacement.as_mut().ok_or(StorageError::InvalidState("no replacement is in progress"))?;
        Ok(self.hold_commit(replacement.stage_commit(&self.database)?))
    }

    /// Prepares a commit that erases the pages which an unfinished replacement has left beside the file, if there are any.
    pub fn prepare_staged_page_removal(&self) -> Result<Option<PreparedCommit>> {
        self.check_idle()?;
        self.replacement.take();
        let layout = self.database.load_layout()?;
        if layout.file_page_count == 0 || !layout.has_staged_pages() {
            return Ok(None);
        }
        let checksum = self.database.lock_state().checksum;
        self.initial_version.set(checksum);
        Ok(self.hold_commit(Some(Transaction::new(self.database.clone(), layout, checksum).stage_cleanup()?)))
    }

    /// Prepares the next step of `purge`, or the same one again until [`Purge::advance`]. `None` means that the step
    /// changes no page. Between two steps, any other session may use the database.
    pub fn prepare_purge_step(&self, purge: &mut Purge) -> Result<Option<PreparedCommit>> {
        self.check_idle()?;
        self.replacement.take();
        // The connection's cached pages would be outdated, and publishing would confirm them.
        if let Some(connection) = self.connection.take() {
            self.storage.0.pool.put(connection);
        }
        self.initial_version.set(self.database.lock_state().get_content_version());
        Ok(self.hold_commit(purge.stage_step(&self.database)?))
    }

    /// Whether the latest commit from `prepare_replacement` is the one that switches to the new content.
    pub fn is_last_replacement_commit(&self) -> bool {
        self.replacement.borrow().as_ref().is_some_and(|replacement| replacement.is_last_commit())
    }

    fn hold_commit(&self, commit: Option<(PreparedCommit, StagedCommit)>) -> Option<PreparedCommit> {
        let (prepared, staged) = commit?;
        self.database.record_prepared_commit(&prepared, 1);
        self.staged_commit.replace(Some(staged));
        Some(prepared)
    }

    fn get_counters(&self) -> ChangeCounters {
        match self.get_active_connection() {
            Ok(connection) => connection.get_counters(),
            Err(_) => {
                self.connection_state.get().counters.unwrap_or_else(|| self.database.lock_state().counters)
            }
        }
    }

    /// Precedes work on the published pages.
    fn check_idle(&self) -> Result<()> {
        self.check_no_transaction()?;
        self.database.get_published_checksum().map(drop)
    }

    fn check_no_transaction(&self) -> Result<()> {
        if self.is_in_transaction()
            || self.staged_commit.borrow().is_some()
            || self.ended_transaction.borrow().is_some()
        {
            return Err(StorageError::InvalidState("a transaction or prepared commit is still open"));
        }
        Ok(())
    }

    fn get_active_connection(&self) -> Result<Ref<'_, Rc<EntityConnection>>> {
        Ref::filter_map(self.connection.borrow(), |connection| {
            connection.as_ref().filter(|_| self.is_in_transaction())
        })
        .map_err(|_| StorageError::InvalidState("no transaction is open"))
    }

    /// After SQLite has rolled a transaction back, a further statement would commit by itself.
    fn get_usable_connection(&self) -> Result<Ref<'_, Rc<EntityConnection>>> {
        let connection = self.get_active_connection()?;
        connection.get_failure().map_or(Ok(connection), Err)
    }

    fn end_transaction(&self) -> Result<Ref<'_, Rc<EntityConnection>>> {
        let connection = self.get_active_connection()?;
        self.is_in_transaction.set(false);
        self.interrupt_check.set(connection.replace_interrupt_check(None));
        let (state, counters) = (self.connection_state.get(), connection.get_counters());
        match state.counters {
            Some(_) => self.connection_state.set(ConnectionState { counters: Some(counters), ..state }),
            None => self.database.lock_state().counters = counters,
        }
        self.store_setting(Setting::DeferForeignKeys, false);
        self.foreign_key_scope.take();
        Ok(connection)
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.rollback();
        self.discard();
        let shard_index = self.connection.take().map(|connection| self.storage.0.pool.put(connection));
        let mut state = self.database.lock_state();
        state.pool_shard_index = shard_index.unwrap_or(state.pool_shard_index);
        state.has_session = false;
    }
}

fn convert_to_sql_error(error: StorageError) -> rusqlite::Error {
    create_sql_error(ffi::SQLITE_ABORT, error.to_string())
}
