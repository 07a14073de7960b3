//! An entity whose commits are also replayed into an image, as the archive would replay them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use pindb_protocol::page_delta::{apply_deltas, verify_image};
use pindb_protocol::{
    EntityKey, EntityMetadata, PAGE_BYTES, PageSource, RestoreError, RestoredEntity, RestoredPages,
};
use pindb_storage::{Database, PreparedCommit, Session, Snapshot, Storage, StorageConfig, StorageError};
use rusqlite::Connection;
use rusqlite::types::Value;

pub type Rows = Vec<Vec<Value>>;

pub fn create_storage(cache_bytes: u64) -> Storage {
    Storage::new(StorageConfig { cache_bytes, ..StorageConfig::default() }, None).unwrap()
}

/// Serves the latest commit's pages, which is the least that `PageSource` promises.
#[derive(Default)]
pub struct Replica {
    pub image: Mutex<Vec<u8>>,
    pub metadata: Mutex<EntityMetadata>,
    pub request_count: AtomicUsize,
    pub is_unavailable: AtomicBool,
}

impl PageSource for Replica {
    fn read_pages(&self, page_index: u32) -> BoxFuture<'static, Result<Vec<(u32, Bytes)>, RestoreError>> {
        self.request_count.fetch_add(1, SeqCst);
        if self.is_unavailable.load(SeqCst) {
            return std::future::ready(Err(RestoreError::Unavailable("injected".into()))).boxed();
        }
        let image = self.image.lock();
        let pages = (0..).zip(image.chunks(PAGE_BYTES)).skip(page_index as usize / 8 * 8).take(8);
        std::future::ready(Ok(pages.map(|(index, page)| (index, Bytes::copy_from_slice(page))).collect()))
            .boxed()
    }
}

pub struct TestEntity {
    pub storage: Storage,
    pub database: Database,
    pub replica: Arc<Replica>,
}

impl TestEntity {
    pub fn new(storage: &Storage) -> Self {
        Self { storage: storage.clone(), database: storage.create_empty(), replica: Arc::default() }
    }

    pub fn with_sql(storage: &Storage, sql: &str) -> Self {
        let entity = Self::new(storage);
        entity.execute(sql).unwrap();
        entity
    }

    /// Creates the table `items (id, data)` with `row_count` rows of 1,000 random bytes.
    pub fn with_items(storage: &Storage, row_count: usize) -> Self {
        let create = "CREATE TABLE items (id INTEGER PRIMARY KEY, data BLOB)";
        Self::with_sql(storage, &format!("{create}; {}", format_item_insert(row_count)))
    }

    pub fn open(&self) -> Session {
        self.storage.open(&self.database).unwrap()
    }

    pub fn begin(&self) -> Session {
        let session = self.open();
        session.begin().unwrap();
        session
    }

    pub fn publish(&self, session: &Session, commit: &PreparedCommit) {
        let mut image = self.replica.image.lock();
        apply_deltas(&mut image, &commit.deltas, commit.page_count).unwrap();
        verify_image(&image, commit.checksum).unwrap();
        let &PreparedCommit { page_count, checksum, flags, .. } = commit;
        *self.replica.metadata.lock() =
            EntityMetadata { page_count, checksum, flags, ..EntityMetadata::default() };
        session.publish();
    }

    pub fn commit(&self, session: &Session) -> Result<(), StorageError> {
        session.prepare_commit()?.inspect(|commit| self.publish(session, commit));
        Ok(())
    }

    pub fn execute(&self, sql: &str) -> Result<(), StorageError> {
        let session = self.open();
        session.begin()?;
        session.execute_batch(sql).map_err(|error| session.get_failure().unwrap_or(error.into()))?;
        self.commit(&session)
    }

    pub fn query(&self, sql: &str) -> Rows {
        query_session(&self.begin(), sql).unwrap()
    }

    pub fn query_integer(&self, sql: &str) -> i64 {
        self.begin().prepare(sql).unwrap().query_row([], |row| row.get(0)).unwrap()
    }

    pub fn assert_integrity(&self) {
        assert_eq!(self.query("PRAGMA integrity_check"), [[Value::Text("ok".into())]]);
    }

    pub fn get_restored_entity(&self, is_on_demand: bool) -> RestoredEntity {
        let pages = if is_on_demand {
            RestoredPages::OnDemand(self.replica.clone())
        } else {
            RestoredPages::Complete(self.replica.image.lock().clone().into())
        };
        RestoredEntity {
            key: EntityKey::new("Test", "name").unwrap(),
            metadata: *self.replica.metadata.lock(),
            pages,
        }
    }

    /// Drops the cached database and restores it from the replayed commits, as a failover does.
    pub fn restore(&mut self, is_on_demand: bool) {
        self.database = self.storage.create_empty();
        self.database = self.storage.install(&self.get_restored_entity(is_on_demand)).unwrap();
    }

    pub fn export(&self) -> Vec<u8> {
        read_snapshot(self.open().create_snapshot().unwrap())
    }
}

pub fn format_item_insert(row_count: usize) -> String {
    format!(
        "WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < {row_count})
         INSERT INTO items (data) SELECT randomblob(1000) FROM series"
    )
}

pub fn read_snapshot(mut snapshot: Snapshot) -> Vec<u8> {
    std::iter::from_fn(|| snapshot.read_chunk().unwrap()).collect::<Vec<_>>().concat()
}

pub fn open_image(image: &[u8]) -> Connection {
    let mut connection = Connection::open_in_memory().unwrap();
    if !image.is_empty() {
        connection.deserialize_read_exact(rusqlite::MAIN_DB, image, image.len(), false).unwrap();
    }
    connection.execute_batch("PRAGMA foreign_keys = ON; PRAGMA analysis_limit = 2147483647").unwrap();
    connection
}

pub fn collect_rows(statement: &mut rusqlite::Statement<'_>) -> rusqlite::Result<Rows> {
    let column_count = statement.column_count();
    statement.query_map([], |row| (0..column_count).map(|index| row.get(index)).collect())?.collect()
}

pub fn query_session(session: &Session, sql: &str) -> rusqlite::Result<Rows> {
    collect_rows(&mut *session.prepare(sql)?)
}

pub fn query_connection(connection: &Connection, sql: &str) -> rusqlite::Result<Rows> {
    collect_rows(&mut connection.prepare(sql)?)
}

/// The schema, then the rows of every table.
pub fn dump_database(query: impl Fn(&str) -> rusqlite::Result<Rows>) -> Vec<Rows> {
    dump_comparable_rows(SecureDelete::Disabled, query)
}

/// The `secure-delete` option with which a test creates its FTS5 tables.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SecureDelete {
    /// The option is 0, so the shadow tables equal those of plain SQLite.
    Disabled,
    /// The option is unset, so commits erase deleted terms and encode the index differently from plain SQLite.
    Default,
}

/// With [`SecureDelete::Default`], omits the encoding of each FTS5 index: the shadow tables `_data` and `_idx`, their
/// statistics, and the format version in `_config`. The integrity check still compares the index with the content.
pub fn dump_comparable_rows(mode: SecureDelete, query: impl Fn(&str) -> rusqlite::Result<Rows>) -> Vec<Rows> {
    let is_default = mode == SecureDelete::Default;
    let format_filter =
        |column| format!("NOT ({is_default} AND ({column} GLOB '*_data' OR {column} GLOB '*_idx'))");
    let (table_filter, statistics_filter) = (format_filter("name"), format_filter("tbl"));
    assert_eq!(query("PRAGMA integrity_check").unwrap(), [[Value::Text("ok".into())]]);
    let mut dump = vec![query("SELECT type, name, sql FROM sqlite_schema ORDER BY name").unwrap()];
    let tables = format!(
        "SELECT format('SELECT %s * FROM \"%w\" NOT INDEXED %s', iif(wr, '', '_rowid_,'), name,
             iif({is_default} AND type = 'shadow' AND name GLOB '*_config', 'WHERE k != ''version''', ''))
         FROM pragma_table_list
         WHERE type != 'view' AND name NOT IN ('sqlite_schema', 'sqlite_temp_schema', 'sqlite_stat1', 'sqlite_stat4')
             AND {table_filter}
         ORDER BY name"
    );
    for row in query(&tables).unwrap() {
        let Value::Text(select) = &row[0] else { panic!("expected text, found {row:?}") };
        dump.push(query(select).unwrap());
    }
    // ANALYZE assigns rowids in the order of a hash table, which differs between any two connections' histories.
    for table in ["sqlite_stat1", "sqlite_stat4"] {
        if dump[0].iter().any(|row| row[1] == Value::Text(table.into())) {
            let select = format!("SELECT * FROM {table} WHERE {statistics_filter} ORDER BY tbl, idx, rowid");
            dump.push(query(&select).unwrap());
        }
    }
    dump.push(query("PRAGMA user_version").unwrap());
    dump
}
