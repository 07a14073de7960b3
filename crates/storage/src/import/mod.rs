//! Turns an uploaded SQLite file into a `Database`.
//!
//! The file is untrusted. It stays in the page cache, where SQLite opens it in defensive mode and checks it.

mod conversion;
mod validation;

use std::sync::Arc;

use pindb_protocol::PAGE_BYTES;
use pindb_protocol::page_delta::{Page, ZERO_PAGE};
use rusqlite::config::DbConfig;

use crate::Database;
use crate::cache::{Cache, convert_to_bytes};
use crate::error::{Result, StorageError};
use crate::layout::{PAGE_COUNT_OFFSET, SQLITE_MAGIC, read_header_field};
use crate::sqlite::{
    HeapLimit, INSTRUCTIONS_PER_INTERRUPT_CHECK, MainFile, TemporaryFile, VfsConnection, VirtualFile,
    erase_free_pages, install_math_functions, quote_identifier,
};

/// The file format's write and read versions: 1 for a rollback journal, 2 for a write-ahead log.
const JOURNAL_VERSIONS_OFFSET: usize = 18;

pub struct Import {
    cache: Arc<Cache>,
    file: TemporaryFile,
}

impl Import {
    pub(crate) fn new(cache: &Arc<Cache>) -> Self {
        Self { cache: cache.clone(), file: TemporaryFile::new(cache).with_export_limit() }
    }

    /// Appends the next bytes of the file. This writes to the spill files when memory is short.
    pub fn write(&mut self, bytes: &[u8]) -> Result<()> {
        let offset = self.file.get_size_bytes();
        if SQLITE_MAGIC.iter().skip(offset as usize).zip(bytes).any(|(expected, actual)| expected != actual) {
            return Err(StorageError::InvalidImport(
                "it is not a SQLite 3 database, or it is encrypted".into(),
            ));
        }
        self.file.write(offset, bytes)
    }

    /// Validates the file, and converts it if its format differs from that of entity databases.
    /// This blocks for a time proportional to the file's size, plus that of the SQL in its schema, which `should_stop` can interrupt.
    /// Only an export may exceed `max_database_bytes`, so that the caller can remove its keys before `Session::check_used_size`.
    pub fn finish(mut self, should_stop: impl FnMut() -> bool + Clone + Send + 'static) -> Result<Database> {
        let size_bytes = self.file.get_size_bytes();
        // SQLite would accept an empty file, but a request that lost its body must not erase a database.
        if size_bytes < 512 {
            return Err(StorageError::InvalidImport(format!("it has only {size_bytes} bytes")));
        }
        let mut header = ZERO_PAGE;
        self.file.read(0, &mut header[..512])?;
        if header[JOURNAL_VERSIONS_OFFSET..][..2].iter().any(|&version| version > 2) {
            return Err(StorageError::InvalidImport("its file format version is unknown".into()));
        }
        // The page size is stored in two bytes, with 1 for 65,536.
        let page_bytes = u64::from(header[16]) << 8 | u64::from(header[17]) << 16;
        if !size_bytes.is_multiple_of(page_bytes) {
            let message =
                format!("its size of {size_bytes} bytes is not a multiple of its page size {page_bytes}");
            return Err(StorageError::InvalidImport(message));
        }
        self.file.write(JOURNAL_VERSIONS_OFFSET as u64, &[1, 1])?;

        let _heap_limit = HeapLimit::new(self.cache.config.max_statement_memory_bytes);
        let mut source = VfsConnection::open(&self.cache, self.file).map_err(convert_to_import_error)?;
        source.sqlite.progress_handler(INSTRUCTIONS_PER_INTERRUPT_CHECK, Some(should_stop.clone()))?;
        let explain_error = |error| convert_to_import_error(source.get_files().explain_error(error));
        install_math_functions(&source.sqlite)?;
        let limit_bytes = self.cache.config.max_database_bytes;
        if size_bytes > limit_bytes
            && !list_schema_objects(&source.sqlite)
                .map(|objects| is_export(&objects))
                .map_err(|error| explain_error(error.into()))?
        {
            return Err(StorageError::DatabaseTooLarge { limit_bytes });
        }
        validation::validate_database(&source.sqlite).map_err(explain_error)?;
        // Until its first checkpoint, such a database has all its content in the write-ahead log.
        if header[JOURNAL_VERSIONS_OFFSET] == 2 && list_schema_objects(&source.sqlite)?.is_empty() {
            let message = "it is in WAL mode and has no table, so its data may be in a -wal file beside it; \
                run PRAGMA wal_checkpoint(TRUNCATE) before the upload, or use `pindb entity import`";
            return Err(StorageError::InvalidImport(message.into()));
        }
        if page_bytes == PAGE_BYTES as u64 && has_entity_format(&header, size_bytes) {
            commit_free_page_erasure(&source.sqlite).map_err(|error| explain_error(error.into()))?;
            return extract_database(&source);
        }
        let mut destination = VfsConnection::open(&self.cache, TemporaryFile::new(&self.cache))?;
        install_math_functions(&destination.sqlite)?;
        destination.sqlite.progress_handler(INSTRUCTIONS_PER_INTERRUPT_CHECK, Some(should_stop))?;
        conversion::copy_database(&source.sqlite, &destination.sqlite)
            .map_err(|error| explain_error(destination.get_files().explain_error(error)))?;
        extract_database(&destination)
    }
}

/// `integrity_check` must have shown that no page on the freelist is in use.
fn commit_free_page_erasure(connection: &rusqlite::Connection) -> rusqlite::Result<()> {
    // A temporary file has no journal, and defensive mode refuses to turn it off. No SQL of the file runs from here on.
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_DEFENSIVE, false)?;
    connection.query_row("PRAGMA journal_mode = OFF", [], |_| Ok(()))?;
    connection.execute_batch("BEGIN")?;
    erase_free_pages(connection)?;
    connection.execute_batch("COMMIT")
}

fn has_entity_format(header: &Page, size_bytes: u64) -> bool {
    let read_field = |offset| read_header_field(header, offset);
    let has_reserved_bytes = header[20] != 0;
    let has_exact_size = convert_to_bytes(read_field(PAGE_COUNT_OFFSET)) == size_bytes;
    let (is_current_schema_format, has_auto_vacuum, is_utf8) =
        (read_field(44) == 4, read_field(52) != 0, read_field(56) == 1);
    has_exact_size && is_current_schema_format && is_utf8 && !has_reserved_bytes && !has_auto_vacuum
}

pub(crate) fn extract_database(connection: &VfsConnection) -> Result<Database> {
    match connection.get_files().main.take() {
        MainFile::Temporary(file) => file.into_database(),
        _ => unreachable!("the connection was opened on a temporary file"),
    }
}

fn convert_to_import_error(error: StorageError) -> StorageError {
    match error {
        StorageError::Sql(message) | StorageError::Corrupt(message) => StorageError::InvalidImport(message),
        error => error,
    }
}

/// One row of `sqlite_schema`.
struct SchemaObject {
    kind: String,
    name: String,
    table_name: String,
    /// False for views, triggers and virtual tables.
    has_pages: bool,
    sql: String,
}

fn is_export(objects: &[SchemaObject]) -> bool {
    objects.iter().any(|object| object.name == "_pindb_schema")
}

/// Omits the indexes that constraints create, which have no SQL.
fn list_schema_objects(connection: &rusqlite::Connection) -> rusqlite::Result<Vec<SchemaObject>> {
    let mut statement = connection.prepare(
        "SELECT lower(type), name, tbl_name, ifnull(rootpage, 0) > 0, sql FROM sqlite_schema
         WHERE sql IS NOT NULL ORDER BY rowid",
    )?;
    let objects = statement.query_map([], |row| {
        let (kind, name, table_name, has_pages, sql) = row.try_into()?;
        Ok(SchemaObject { kind, name, table_name, has_pages, sql })
    })?;
    objects.collect()
}
