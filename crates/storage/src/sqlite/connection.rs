//! A SQLite connection that serves one transaction at a time, on any database with its schema key.
//!
//! A connection keeps four kinds of state from one transaction to the next:
//!
//! - Cached pages, which are dropped unless the next transaction is on the same database version.
//! - The parsed schema and compiled statements, which equal schema keys make interchangeable. A connection
//!   that may have changed the schema is closed.
//! - Change counters, which are replaced (see `counters`).
//! - Settings, which are replaced before each application statement. The guard forbids temporary objects.

mod settings;

use std::cell::Cell;
use std::ffi::CStr;
use std::ops::RangeInclusive;
use std::ptr;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use pindb_protocol::PAGE_BYTES;
use pindb_sqlite::{FULL_TEXT_DELETED_ROW, sqlite3_begin_deferred, sqlite3_has_schema_change};
use rusqlite::config::DbConfig;
use rusqlite::hooks::AuthContext;
use rusqlite::types::ValueRef;
use rusqlite::{PrepFlags, ffi};

use super::append::append_row;
use super::blob::{read_blob, write_blob};
use super::catalog::list_filtered_forms;
use super::counters::{get_counters, set_counters};
use super::guard::{Guard, READ_ONLY_MESSAGE, StatementTraits, TRANSACTION_MESSAGE, describe_reserved_name};
use super::heap::get_memory_shortage;
use super::math::install_math_functions;
use super::random::install_random_functions;
use super::settings::{Setting, Settings};
use super::statement::{CompiledStatement, StatementCache};
use super::{
    BlobLocation, ChangeCounters, HeapLimit, MainFile, SqlPermissions, Statement, TemporaryFile,
    VfsConnection, create_sql_error, erase_free_pages, find_internal_name, split_first_statement,
    take_full_text_events, tokenize_sql,
};
use crate::cache::Cache;
use crate::database::DatabaseVersion;
use crate::error::{Result, StorageError};
use crate::schema_key::SchemaKey;
use crate::transaction::Transaction;

/// The limit on a string, a blob or a row.
pub const MAX_VALUE_BYTES: usize = 128 << 20;

/// The size of SQLite's own page cache, and of the runs that its sorter keeps in memory.
pub(super) const CONNECTION_CACHE_PAGES: usize = 256;
pub(crate) const INSTRUCTIONS_PER_INTERRUPT_CHECK: i32 = 1000;

pub(crate) type InterruptCheck = Box<dyn FnMut() -> bool + Send>;

#[derive(Clone, Copy, PartialEq)]
pub(crate) struct ReuseKey {
    pub schema_key: SchemaKey,
    pub cached_version: Option<DatabaseVersion>,
}

impl ReuseKey {
    pub fn can_serve(self, schema_key: SchemaKey, version: DatabaseVersion) -> bool {
        self.schema_key == schema_key
            && (schema_key != SchemaKey::Dedicated || self.cached_version == Some(version))
    }
}

pub(crate) struct EntityConnection {
    // The caches are declared first, so that statements are finalized before the connection closes. They are
    // separate so that application SQL never gets a statement that was authorized as internal.
    application_statements: StatementCache,
    internal_statements: StatementCache,
    inner: VfsConnection,
    guard: Arc<Guard>,
    interrupt_check: Arc<Mutex<Option<InterruptCheck>>>,
    /// The numbers of open application statements and open internal statements.
    open_statement_counts: Cell<[i32; 2]>,
    schema_key: SchemaKey,
    /// The result of `get_schema_bytes`, or 0 until SQLite has parsed the schema.
    schema_bytes: Cell<usize>,
    is_configured: Cell<bool>,
    /// Whether the latest transaction is known to have ended cleanly, with the schema of `schema_key`.
    is_reusable: Cell<bool>,
    /// The database version to which SQLite's cached pages belong.
    cached_version: Cell<Option<DatabaseVersion>>,
    /// How many consecutive transactions have begun with their database's pages cached.
    pub(super) page_reuse_count: Cell<u8>,
    has_run_schema_statement: Cell<bool>,
    /// Whether SQLite has changed its parsed schema, which it may keep even if the change is undone in the file.
    has_changed_parsed_schema: Cell<bool>,
    /// Whether the latest application statement had read-only access, and began before the transaction's first write.
    must_stay_unchanged: Cell<bool>,
    /// FTS5 keeps changed rows in memory until the commit, so the journal does not show every write.
    has_changed_rows: Cell<bool>,
    has_run_write_statement: Cell<bool>,
    /// Whether a statement has run that can write without counting its changes.
    has_run_uncounted_write: Cell<bool>,
    /// The settings that SQLite has now.
    settings: Cell<Settings>,
    /// If present, the commit scans for rows without a parent, and fails if it finds more than this.
    max_orphan_count: Cell<Option<u64>>,
    has_inserted_samples: Cell<bool>,
}

impl EntityConnection {
    pub fn open(cache: &Arc<Cache>, schema_key: SchemaKey) -> Result<Rc<Self>> {
        metrics::counter!("pindb_sqlite_connections_opened_total").increment(1);
        let mut inner = VfsConnection::open(cache, TemporaryFile::new(cache))?;
        inner.sqlite.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY, true)?;
        install_random_functions(&inner.sqlite)?;
        install_math_functions(&inner.sqlite)?;
        let guard = Arc::new(Guard::default());
        let interrupt_check = Arc::new(Mutex::new(None::<InterruptCheck>));
        let authorize = {
            let guard = guard.clone();
            move |context: AuthContext<'_>| guard.authorize(&context)
        };
        let should_interrupt = {
            let (guard, interrupt_check) = (guard.clone(), interrupt_check.clone());
            move || {
                !guard.is_internal.load(Relaxed)
                    && interrupt_check.lock().as_mut().is_some_and(|check| check())
            }
        };
        inner.sqlite.authorizer(Some(authorize))?;
        inner.sqlite.progress_handler(INSTRUCTIONS_PER_INTERRUPT_CHECK, Some(should_interrupt))?;
        Ok(Rc::new(Self {
            application_statements: StatementCache::new(),
            internal_statements: StatementCache::new(),
            inner,
            guard,
            interrupt_check,
            open_statement_counts: Cell::default(),
            schema_key,
            schema_bytes: Cell::new(0),
            is_configured: Cell::new(false),
            is_reusable: Cell::new(false),
            cached_version: Cell::new(None),
            page_reuse_count: Cell::new(0),
            has_run_schema_statement: Cell::new(false),
            has_changed_parsed_schema: Cell::new(false),
            must_stay_unchanged: Cell::new(false),
            has_changed_rows: Cell::new(false),
            has_run_write_statement: Cell::new(false),
            has_run_uncounted_write: Cell::new(false),
            settings: Cell::default(),
            max_orphan_count: Cell::new(None),
            has_inserted_samples: Cell::new(false),
        }))
    }

    /// The memory of the parsed schema of a reusable connection, whose schema never changes.
    pub fn get_schema_bytes(&self) -> usize {
        if self.schema_bytes.get() == 0 {
            self.schema_bytes.set(self.measure_schema_bytes());
        }
        self.schema_bytes.get()
    }

    /// Visits every object of the parsed schema.
    pub fn measure_schema_bytes(&self) -> usize {
        self.read_status_bytes(ffi::SQLITE_DBSTATUS_SCHEMA_USED)
    }

    /// `operation` is one of the `SQLITE_DBSTATUS_*_USED` values.
    pub(super) fn read_status_bytes(&self, operation: i32) -> usize {
        let (mut byte_count, mut peak_bytes) = (0, 0);
        // SAFETY: The connection is open, and both pointers are valid for a write.
        unsafe {
            let handle = self.inner.sqlite.handle();
            ffi::sqlite3_db_status(handle, operation, &raw mut byte_count, &raw mut peak_bytes, 0);
        }
        byte_count.cast_unsigned() as usize
    }

    /// `None` means that the connection must be closed.
    pub fn get_reuse_key(&self) -> Option<ReuseKey> {
        self.is_reusable
            .get()
            .then(|| ReuseKey { schema_key: self.schema_key, cached_version: self.cached_version.get() })
    }

    pub fn begin(
        self: &Rc<Self>,
        transaction: Transaction,
        version: DatabaseVersion,
        counters: ChangeCounters,
    ) -> Result<()> {
        let files = self.inner.get_files();
        self.is_reusable.set(false);
        self.has_run_schema_statement.set(false);
        self.must_stay_unchanged.set(false);
        self.has_changed_rows.set(false);
        self.has_run_write_statement.set(false);
        self.has_run_uncounted_write.set(false);
        self.has_inserted_samples.set(false);
        take_full_text_events(&self.inner.sqlite);
        self.guard.has_analyzed.store(false, Relaxed);
        files.main.replace(MainFile::Entity(transaction));
        files.journal.borrow_mut().was_written = false;
        if self.cached_version.replace(Some(version)) == Some(version) {
            self.page_reuse_count.update(|count| count.saturating_add(1));
        } else {
            self.page_reuse_count.set(0);
            self.drop_cached_pages();
        }
        if !self.is_configured.replace(true) {
            self.configure().map_err(|error| files.explain_error(error))?;
        }
        self.set_counters(counters);
        self.max_orphan_count.set(None);
        // SQLite has reset the first without recompiling statements. The second would affect internal queries.
        let settings = self.settings.get().with(Setting::DeferForeignKeys, false);
        self.apply_settings(settings.with(Setting::ReverseUnorderedSelects, false))?;
        // SAFETY: The handle belongs to an open connection.
        match unsafe { sqlite3_begin_deferred(self.inner.sqlite.handle()) } {
            ffi::SQLITE_OK => Ok(()),
            _ => Err(StorageError::InvalidState("the connection is still in a transaction")),
        }
    }

    /// These pragmas read the schema, so they wait for the first transaction. With an `analysis_limit`, even one that no
    /// index reaches, `ANALYZE` copies no index keys into `sqlite_stat4`, where they would outlast their rows.
    fn configure(&self) -> rusqlite::Result<()> {
        self.guard.is_internal.store(true, Relaxed);
        self.inner.sqlite.execute_batch(&format!(
            "PRAGMA page_size = {PAGE_BYTES}; PRAGMA synchronous = OFF; PRAGMA temp_store = FILE;
             PRAGMA secure_delete = ON; PRAGMA cache_size = {CONNECTION_CACHE_PAGES};
             PRAGMA analysis_limit = 2147483647"
        ))
    }

    pub fn has_sqlite_transaction(&self) -> bool {
        // SAFETY: The handle belongs to an open connection.
        unsafe { ffi::sqlite3_txn_state(self.inner.sqlite.handle(), ptr::null()) != ffi::SQLITE_TXN_NONE }
    }

    fn drop_cached_pages(&self) {
        assert!(!self.has_sqlite_transaction(), "SQLite keeps its cached pages inside a transaction");
        // SAFETY: The handle belongs to an open connection, and the operation takes no argument.
        let code = unsafe {
            ffi::sqlite3_file_control(
                self.inner.sqlite.handle(),
                ptr::null(),
                ffi::SQLITE_FCNTL_RESET_CACHE,
                ptr::null_mut(),
            )
        };
        assert_eq!(code, ffi::SQLITE_OK);
    }

    pub fn has_writes(&self) -> bool {
        self.has_changed_rows.get() || self.has_changed_pages()
    }

    pub fn may_have_changed_data(&self) -> bool {
        self.has_changed_rows.get()
            || (self.has_changed_pages()
                && (self.has_run_uncounted_write.get()
                    || self.guard.has_analyzed.load(Relaxed)
                    || self.open_statement_counts.get() != [0, 0]))
    }

    pub fn has_run_write_statement(&self) -> bool {
        self.has_run_write_statement.get()
    }

    pub fn forget_write_statements(&self) {
        self.has_run_write_statement.set(false);
    }

    fn has_changed_pages(&self) -> bool {
        self.inner.get_files().journal.borrow().was_written
    }

    pub fn get_failure(&self) -> Option<StorageError> {
        let failure = self.inner.get_files().failure.get().cloned();
        failure.or_else(|| self.inner.sqlite.is_autocommit().then_some(StorageError::TransactionAborted))
    }

    /// Commits in SQLite, and returns the transaction if it wrote. The connection is then reusable only after
    /// `confirm_commit` or `confirm_schema`. After an error, the transaction has been rolled back.
    pub fn commit(self: &Rc<Self>, is_for_group: bool) -> Result<Option<Transaction>> {
        let result = match self.get_failure() {
            Some(failure) => Err(failure),
            None if self.has_open_statements() => {
                Err(StorageError::InvalidState("a statement is still open"))
            }
            None => self.check_orphan_count().and_then(|()| {
                if let MainFile::Entity(transaction) = &mut *self.inner.get_files().main.borrow_mut() {
                    transaction.begin_commit(is_for_group)?;
                }
                self.execute_internal("COMMIT")
            }),
        };
        // SQLite ignores the errors of a few file operations.
        if let Some(error) = result.err().or_else(|| self.inner.get_files().failure.get().cloned()) {
            self.rollback();
            return Err(error);
        }
        match self.inner.get_files().main.take() {
            MainFile::Entity(mut transaction) if self.has_changed_pages() => {
                let has_deleted_terms =
                    take_full_text_events(&self.inner.sqlite) & FULL_TEXT_DELETED_ROW != 0;
                transaction.needs_purge = has_deleted_terms || self.has_inserted_samples.get();
                self.cached_version.set(None);
                Ok(Some(transaction))
            }
            _ => {
                self.confirm_schema();
                Ok(None)
            }
        }
    }

    /// Records that the latest commit did not change the schema.
    pub fn confirm_schema(&self) {
        self.is_reusable.set(!self.has_sqlite_transaction() && !self.has_changed_parsed_schema.get());
    }

    /// Records that the latest commit did not change the schema, and was published as `version`.
    pub fn confirm_commit(&self, version: DatabaseVersion) {
        self.confirm_schema();
        self.cached_version.set(Some(version));
    }

    /// The pending pages are dropped in any case. SQLite's own rollback only makes the connection reusable.
    pub fn rollback(self: &Rc<Self>) {
        let files = self.inner.get_files();
        let may_have_changed_schema = (self.has_run_schema_statement.get()
            || self.guard.has_analyzed.load(Relaxed))
            && self.has_writes();
        // Playing back a long journal takes longer than opening a connection.
        let is_large = files.journal.borrow().get_record_count() > CONNECTION_CACHE_PAGES;
        if !(may_have_changed_schema
            || is_large
            || self.has_open_statements()
            || files.failure.get().is_some())
            && (self.inner.sqlite.is_autocommit() || self.execute_internal("ROLLBACK").is_ok())
            && files.failure.get().is_none()
            && !self.has_sqlite_transaction()
        {
            if self.has_writes() {
                self.drop_cached_pages();
            }
            self.confirm_schema();
        }
        files.main.take();
    }

    pub fn replace_interrupt_check(&self, check: Option<InterruptCheck>) -> Option<InterruptCheck> {
        std::mem::replace(&mut self.interrupt_check.lock(), check)
    }

    pub fn get_counters(&self) -> ChangeCounters {
        get_counters(&self.inner.sqlite)
    }

    pub fn set_counters(&self, counters: ChangeCounters) {
        set_counters(&self.inner.sqlite, counters);
    }

    pub fn execute_internal(self: &Rc<Self>, sql: &str) -> Result<()> {
        let result = self.prepare_internal(sql).and_then(|mut statement| statement.raw_execute());
        result.map(drop).map_err(|error| self.inner.get_files().explain_error(error))
    }

    pub fn write_blob(&self, location: BlobLocation<'_>, bytes: &[u8]) -> rusqlite::Result<()> {
        self.has_run_uncounted_write.set(true);
        write_blob(&self.inner.sqlite, location, bytes)
    }

    /// Without a statement's journal, an error can leave the table half changed, so it fails the transaction.
    pub fn append_row(&self, table: &CStr, values: &[ValueRef<'_>]) -> rusqlite::Result<RangeInclusive<i64>> {
        self.has_run_uncounted_write.set(true);
        append_row(&self.inner.sqlite, table, values).inspect_err(|error| {
            self.record_memory_shortage();
            self.inner.get_files().failure.get_or_init(|| StorageError::Sql(error.to_string()));
        })
    }

    pub fn erase_free_pages(&self) -> Result<()> {
        self.has_run_uncounted_write.set(true);
        erase_free_pages(&self.inner.sqlite).map_err(|error| self.inner.get_files().explain_error(error))
    }

    pub fn read_blob(
        &self,
        table: &CStr,
        max_row_id: i64,
        reader: &mut (dyn FnMut(i64, &[u8]) + Send),
    ) -> rusqlite::Result<()> {
        read_blob(&self.inner.sqlite, table, max_row_id, reader)
    }

    pub fn prepare_internal<'session>(self: &Rc<Self>, sql: &str) -> rusqlite::Result<Statement<'session>> {
        Ok(Statement::new(self, self.get_or_compile(sql, true)?, true))
    }

    pub fn prepare_application<'session, 'sql>(
        self: &Rc<Self>,
        sql: &'sql str,
        permissions: SqlPermissions,
    ) -> rusqlite::Result<Option<(Statement<'session>, &'sql str)>> {
        let sql = sql.trim_ascii();
        self.guard.can_analyze.store(permissions.can_write, Relaxed);
        let (compiled, tail) = match self.application_statements.get(sql) {
            Some(compiled) => (compiled, ""),
            None => {
                let Some((first, tail)) = split_first_statement(sql) else { return Ok(None) };
                match self.get_or_compile_filtered(first) {
                    // A caller with this permission runs the well-formed transaction statements itself.
                    Err(error)
                        if permissions.can_use_savepoints && error.to_string() == TRANSACTION_MESSAGE =>
                    {
                        return Err(create_sql_error(
                            ffi::SQLITE_ERROR,
                            format!("syntax error in {first:.100}"),
                        ));
                    }
                    result => (result?, tail),
                }
            }
        };
        if !permissions.can_write && (!compiled.is_read_only || compiled.traits.calls_writing_function) {
            return Err(create_sql_error(ffi::SQLITE_READONLY, READ_ONLY_MESSAGE));
        }
        if !permissions.can_use_savepoints && compiled.traits.is_savepoint {
            return Err(create_sql_error(
                ffi::SQLITE_AUTH,
                "SAVEPOINT, RELEASE and ROLLBACK TO are not allowed here",
            ));
        }
        // SQLite counts the instructions between two checks for each statement, so a script of short ones gets none.
        if self.interrupt_check.lock().as_mut().is_some_and(|check| check()) {
            if !compiled.is_read_only {
                // An interrupted write ends its transaction, whenever the interrupt arrives.
                self.inner.get_files().failure.get_or_init(|| StorageError::TransactionAborted);
            }
            return Err(create_sql_error(ffi::SQLITE_INTERRUPT, "interrupted"));
        }
        self.must_stay_unchanged.set(!permissions.can_write && !self.has_writes());
        Ok(Some((Statement::new(self, compiled, false), tail)))
    }

    /// A query that does not compile with the filter runs without it, and so reports its own errors.
    fn get_or_compile_filtered(self: &Rc<Self>, sql: &str) -> rusqlite::Result<Rc<CompiledStatement>> {
        let filtered =
            list_filtered_forms(sql).find_map(|filtered_sql| self.get_or_compile(&filtered_sql, false).ok());
        filtered.map_or_else(|| self.get_or_compile(sql, false), Ok)
    }

    fn get_or_compile(
        self: &Rc<Self>,
        sql: &str,
        is_internal: bool,
    ) -> rusqlite::Result<Rc<CompiledStatement>> {
        let cache = if is_internal { &self.internal_statements } else { &self.application_statements };
        if let Some(compiled) = cache.get(sql) {
            return Ok(compiled);
        }
        if sql.contains('\0') {
            return Err(create_sql_error(ffi::SQLITE_ERROR, "the SQL text contains a NUL character"));
        }
        // Tools that list the columns of every table pass internal names to pragmas, which show no rows of them.
        let is_pragma = sql.get(..6).is_some_and(|keyword| keyword.eq_ignore_ascii_case("pragma"));
        if !is_internal
            && !is_pragma
            && let Some(name) = find_internal_name(sql)
        {
            return Err(create_sql_error(ffi::SQLITE_AUTH, describe_reserved_name(name)));
        }
        let _heap_limit = self.limit_heap();
        (*self.guard.traits.lock(), *self.guard.denial.lock()) = Default::default();
        let was_internal = self.guard.is_internal.swap(is_internal, Relaxed);
        let result = self.inner.sqlite.prepare_with_flags(sql, PrepFlags::SQLITE_PREPARE_PERSISTENT);
        self.guard.is_internal.store(was_internal, Relaxed);
        let denial = self.guard.denial.lock().take();
        let statement = result
            .map_err(|error| denial.map_or(error, |denial| create_sql_error(ffi::SQLITE_AUTH, denial)))?;
        // The authorizer sees nothing of a `DROP TABLE IF EXISTS` whose table is created later.
        let drops_table = tokenize_sql(sql).take(2).collect::<String>().eq_ignore_ascii_case("droptable");
        let is_drop = tokenize_sql(sql).next().is_some_and(|keyword| keyword.eq_ignore_ascii_case("drop"));
        let traits = StatementTraits { is_drop, drops_table, ..*self.guard.traits.lock() };
        // SAFETY: The connection stays in its `Rc`. The result is held only by the caches, which are dropped
        // before the connection, and by a `Statement`, which keeps the `Rc` alive.
        let compiled = unsafe { CompiledStatement::new(statement, traits) };
        cache.insert(sql, &compiled);
        Ok(compiled)
    }

    pub(super) fn limit_heap(&self) -> HeapLimit {
        HeapLimit::new(self.inner.get_files().cache.config.max_statement_memory_bytes)
    }

    /// Fails the transaction after a memory shortage, so that no application can take the host's load for its own error.
    pub(super) fn record_memory_shortage(&self) {
        if let Some(error) = get_memory_shortage() {
            self.inner.get_files().failure.get_or_init(|| error);
        }
    }

    fn has_open_statements(&self) -> bool {
        self.open_statement_counts.get() != [0, 0]
    }

    /// SQLite authorizes a statement again when it recompiles it, which can happen in any step.
    pub(super) fn count_open_statement(&self, is_internal: bool, difference: i32) {
        let mut counts = self.open_statement_counts.get();
        counts[usize::from(is_internal)] += difference;
        self.open_statement_counts.set(counts);
        let is_innermost_internal =
            if difference > 0 { is_internal } else { counts[1] > 0 && counts[0] == 0 };
        self.guard.is_internal.store(is_innermost_internal, Relaxed);
    }

    /// Whether the statement that was last stepped or reset has failed.
    fn has_statement_failed(&self) -> bool {
        // SAFETY: The handle belongs to an open connection.
        let code = unsafe { ffi::sqlite3_errcode(self.inner.sqlite.handle()) };
        !matches!(code, ffi::SQLITE_OK | ffi::SQLITE_ROW | ffi::SQLITE_DONE)
    }

    /// After a failed schema statement, SQLite compiles against the schema that the statement would have produced,
    /// until a statement runs and compares the schema cookie.
    fn reload_stale_schema(self: &Rc<Self>) {
        let compare_cookie = || self.prepare_internal("SELECT 1 FROM sqlite_schema")?.exists([]);
        if self.get_failure().is_none()
            && let Err(error) = compare_cookie()
        {
            self.inner.get_files().failure.get_or_init(|| error.into());
        }
    }

    pub(super) fn finish_statement(
        self: &Rc<Self>,
        compiled: &CompiledStatement,
        initial_counters: ChangeCounters,
        is_internal: bool,
    ) {
        let (mut traits, has_failed) = (compiled.traits, self.has_statement_failed());
        if !is_internal && self.get_counters().total_changes != initial_counters.total_changes {
            self.has_changed_rows.set(true);
        }
        let is_write = !compiled.is_read_only && (traits.changes_rows || traits.is_drop);
        if !is_internal && is_write && !has_failed {
            self.has_run_write_statement.set(true);
        }
        let is_counted = !is_internal && traits.changes_rows && !traits.changes_schema && !traits.is_drop;
        if (!compiled.is_read_only && !is_counted) || traits.calls_writing_function {
            self.has_run_uncounted_write.set(true);
        }
        if !compiled.is_read_only {
            // A `DROP TABLE IF EXISTS` that was compiled to do nothing may have been recompiled as it ran.
            traits.invalidates_statements |=
                std::mem::take(&mut self.guard.traits.lock().invalidates_statements);
        }
        if is_internal && !compiled.is_read_only {
            self.set_counters(initial_counters);
        }
        // A virtual table can write through statements of its own, although SQLite reports the outer one as read-only.
        if !is_internal && self.must_stay_unchanged.take() && self.has_changed_pages() {
            self.inner.get_files().failure.get_or_init(|| StorageError::Sql(READ_ONLY_MESSAGE.into()));
        }
        // SAFETY: The handle belongs to an open connection.
        if unsafe { sqlite3_has_schema_change(self.inner.sqlite.handle()) } != 0 {
            self.has_changed_parsed_schema.set(true);
            if has_failed && traits.changes_schema {
                self.reload_stale_schema();
            }
        }
        if traits.inserts_samples {
            self.has_inserted_samples.set(true);
        }
        if traits.changes_schema {
            self.has_run_schema_statement.set(true);
        }
        // SQLite recompiles a statement only when it runs, after a caller may have read its column names.
        if traits.invalidates_statements
            || (traits.is_savepoint_rollback && self.has_run_schema_statement.get())
        {
            self.application_statements.clear();
        }
    }
}
