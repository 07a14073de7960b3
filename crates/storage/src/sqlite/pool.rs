//! Idle connections.
//!
//! Each thread uses one shard, which keeps its connections in that core's caches. A database remembers the shard
//! of its last session, so a busy one gets back the connection that has its pages on any thread. A shard is
//! locked only to search a short list: connections are opened and closed outside the lock.

use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::atomic::{AtomicU8, AtomicUsize, Ordering};

use parking_lot::Mutex;

use super::EntityConnection;
use super::connection::ReuseKey;
use crate::database::DatabaseVersion;
use crate::schema_key::SchemaKey;

const SHARD_COUNT: u8 = 8;
/// A database counts as busy after this many consecutive transactions on one connection. A first call makes several.
const MIN_BUSY_REUSE_COUNT: u8 = 6;
/// Only the number of connections bounds the schemas up to this size.
const MAX_SMALL_SCHEMA_BYTES: usize = 128 << 10;

static NEXT_SHARD_INDEX: AtomicU8 = AtomicU8::new(0);

thread_local! {
    static THREAD_SHARD_INDEX: u8 = NEXT_SHARD_INDEX.fetch_add(1, Ordering::Relaxed) % SHARD_COUNT;
}

struct IdleConnection {
    // These two are copies, so that a search does not touch the memory of each connection.
    key: ReuseKey,
    is_database_busy: bool,
    /// The connection's part of `ConnectionPool::large_schema_bytes`.
    large_schema_bytes: usize,
    connection: Rc<EntityConnection>,
}

// SAFETY: `put` accepts only the last reference to a connection, and SQLite's multi-thread mode allows a
// connection to move between threads.
unsafe impl Send for IdleConnection {}

/// Least recently used first. The alignment gives each lock its own cache lines.
#[derive(Default)]
#[repr(align(128))]
struct Shard(Mutex<VecDeque<IdleConnection>>);

pub(crate) struct ConnectionPool {
    shards: [Shard; SHARD_COUNT as usize],
    shard_capacity: usize,
    /// The memory of the idle connections' schemas above `MAX_SMALL_SCHEMA_BYTES`.
    large_schema_bytes: AtomicUsize,
    max_large_schema_bytes: usize,
}

impl ConnectionPool {
    pub fn new(capacity: usize, max_large_schema_bytes: usize) -> Self {
        let shard_capacity = capacity.div_ceil(SHARD_COUNT.into());
        Self {
            shards: Default::default(),
            shard_capacity,
            large_schema_bytes: 0.into(),
            max_large_schema_bytes,
        }
    }

    pub fn take(
        &self,
        schema_key: SchemaKey,
        version: DatabaseVersion,
        last_shard_index: u8,
    ) -> Option<Rc<EntityConnection>> {
        let exact_key = ReuseKey { schema_key, cached_version: Some(version) };
        let can_serve = |idle: &IdleConnection| idle.key.can_serve(schema_key, version);
        self.take_from_shard(last_shard_index, |shard| shard.iter().rposition(|idle| idle.key == exact_key))
            .or_else(|| {
                // The most recently used connection is still in the core's caches. That of a busy database is taken only once
                // the shard is half full, because each connection that enters a full shard closes another.
                self.take_from_shard(THREAD_SHARD_INDEX.with(u8::clone), |shard| {
                    (shard.iter().rposition(|idle| !idle.is_database_busy && can_serve(idle))).or_else(|| {
                        shard.iter().position(can_serve).filter(|_| 2 * shard.len() >= self.shard_capacity)
                    })
                })
            })
    }

    /// Keeps the connection if it is reusable, and returns the index of this thread's shard.
    pub fn put(&self, connection: Rc<EntityConnection>) -> u8 {
        let shard_index = THREAD_SHARD_INDEX.with(u8::clone);
        if let (Some(key), 1) = (connection.get_reuse_key(), Rc::strong_count(&connection)) {
            let large_schema_bytes = Some(connection.get_schema_bytes())
                .filter(|bytes| *bytes > MAX_SMALL_SCHEMA_BYTES)
                .unwrap_or(0);
            if large_schema_bytes > 0 && !self.reserve_schema_bytes(large_schema_bytes, shard_index) {
                return shard_index;
            }
            let mut shard = self.shards[usize::from(shard_index)].0.lock();
            shard.push_back(IdleConnection {
                key,
                large_schema_bytes,
                is_database_busy: connection.page_reuse_count.get() >= MIN_BUSY_REUSE_COUNT,
                connection,
            });
            let evicted = if shard.len() > self.shard_capacity { shard.pop_front() } else { None };
            drop(shard);
            drop(evicted.map(|idle| self.release_connection(idle)));
        }
        shard_index
    }

    /// Closes other connections with large schemas until `byte_count` fits, and returns whether it does.
    fn reserve_schema_bytes(&self, byte_count: usize, first_shard_index: u8) -> bool {
        let add_bytes =
            |total: usize| Some(total + byte_count).filter(|sum| *sum <= self.max_large_schema_bytes);
        let take_large = |offset| {
            self.take_from_shard((first_shard_index + offset) % SHARD_COUNT, |shard| {
                shard.iter().position(|idle| idle.large_schema_bytes > 0)
            })
        };
        while self.large_schema_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add_bytes).is_err() {
            if byte_count > self.max_large_schema_bytes || (0..SHARD_COUNT).find_map(take_large).is_none() {
                return false;
            }
        }
        true
    }

    fn release_connection(&self, idle: IdleConnection) -> Rc<EntityConnection> {
        if idle.large_schema_bytes > 0 {
            self.large_schema_bytes.fetch_sub(idle.large_schema_bytes, Ordering::Relaxed);
        }
        idle.connection
    }

    fn take_from_shard(
        &self,
        shard_index: u8,
        find_index: impl Fn(&VecDeque<IdleConnection>) -> Option<usize>,
    ) -> Option<Rc<EntityConnection>> {
        let mut shard = self.shards[usize::from(shard_index)].0.lock();
        let index = find_index(&shard)?;
        shard.remove(index).map(|idle| self.release_connection(idle))
    }
}

#[cfg(test)]
mod tests {
    use rusqlite::ffi::{SQLITE_DBSTATUS_CACHE_USED, SQLITE_DBSTATUS_SCHEMA_USED, SQLITE_DBSTATUS_STMT_USED};

    use super::SHARD_COUNT;
    use crate::{SqlPermissions, Storage, StorageConfig};

    /// Returns the number of idle connections and the sum of their memory.
    fn measure_idle_connections(storage: &Storage) -> (usize, usize) {
        let operations = [SQLITE_DBSTATUS_CACHE_USED, SQLITE_DBSTATUS_SCHEMA_USED, SQLITE_DBSTATUS_STMT_USED];
        let mut sizes = Vec::<usize>::new();
        for shard in &storage.0.pool.shards {
            for idle in shard.0.lock().iter() {
                sizes.push(
                    operations.map(|operation| idle.connection.read_status_bytes(operation)).iter().sum(),
                );
            }
        }
        (sizes.len(), sizes.iter().sum())
    }

    #[test]
    fn idle_connections_stop_growing_although_threads_are_replaced() {
        let storage = Storage::new(StorageConfig::default(), None).unwrap();
        let databases = Vec::from_iter((0..200).map(|_| storage.create_empty()));
        let run_statement = |database_index: usize, sql: &str| {
            let session = storage.open(&databases[database_index]).unwrap();
            session.set_permissions(SqlPermissions { can_write: true, ..Default::default() });
            session.begin().unwrap();
            session.prepare(sql).unwrap().execute([]).unwrap();
            session.prepare_commit().unwrap();
            session.publish();
        };
        // Twenty schemas, so that each shard fills.
        for index in 0..databases.len() {
            run_statement(
                index,
                &format!("CREATE TABLE items (id INTEGER PRIMARY KEY, content_{})", index % 20),
            );
        }
        // A thread would take over the connections of an earlier thread's databases, so the next one gets others.
        let overwrite_rows = |thread_index: u8| {
            let first_index = usize::from(thread_index % SHARD_COUNT) * 25;
            for index in first_index..first_index + 25 {
                run_statement(index, "REPLACE INTO items VALUES (1, randomblob(3000))");
            }
        };
        let run_threads = |thread_count| {
            for thread_index in 0..thread_count {
                std::thread::scope(|scope| drop(scope.spawn(|| overwrite_rows(thread_index))));
            }
            measure_idle_connections(&storage)
        };
        let (_, early_bytes) = run_threads(8 * SHARD_COUNT);
        let (count, late_bytes) = run_threads(24 * SHARD_COUNT);
        println!("{count} connections: {early_bytes} bytes, then {late_bytes}");
        assert_eq!(count, StorageConfig::default().max_idle_connections);
        assert!(late_bytes <= early_bytes + early_bytes / 20, "{early_bytes} bytes grew to {late_bytes}");
    }

    #[test]
    fn idle_connections_hold_large_schemas_only_up_to_an_eighth_of_the_cache() {
        let storage =
            Storage::new(StorageConfig { cache_bytes: 16 << 20, ..Default::default() }, None).unwrap();
        let values = vec!["'a'"; 10_000].join(",");
        for index in 0..8 {
            let session = storage.open(&storage.create_empty()).unwrap();
            session.set_permissions(SqlPermissions { can_write: true, ..Default::default() });
            session.begin().unwrap();
            session
                .prepare(&format!("CREATE VIEW view_{index} AS SELECT 1 IN ({values})"))
                .unwrap()
                .execute([])
                .unwrap();
            session.prepare_commit().unwrap();
            session.publish();
            session.begin().unwrap();
            session.prepare("SELECT * FROM sqlite_schema").unwrap();
        }
        let schema_sizes = storage.0.pool.shards.iter().flat_map(|shard| {
            Vec::from_iter(shard.0.lock().iter().map(|idle| idle.connection.measure_schema_bytes()))
        });
        let total_bytes: usize = schema_sizes.sum();
        assert!((512 << 10..=2 << 20).contains(&total_bytes), "{total_bytes} bytes");
    }
}
