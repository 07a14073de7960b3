//! Idle connections.
//!
//! Each thread uses one shard, which keeps its connections in that core's caches. A database remembers the shard
//! of its last session, so a busy one gets back the connection that has its pages on any thread. A shard is
//! locked only to search a short list: connections are opened and closed outside the lock.

use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::atomic::{AtomicU8, Ordering};

use parking_lot::Mutex;

use super::EntityConnection;
use super::connection::ReuseKey;
use crate::database::DatabaseVersion;
use crate::schema_key::SchemaKey;

const SHARD_COUNT: u8 = 8;
/// A database counts as busy after this many consecutive transactions on one connection. A first call makes several.
const MIN_BUSY_REUSE_COUNT: u8 = 6;

static NEXT_SHARD_INDEX: AtomicU8 = AtomicU8::new(0);

thread_local! {
    static THREAD_SHARD_INDEX: u8 = NEXT_SHARD_INDEX.fetch_add(1, Ordering::Relaxed) % SHARD_COUNT;
}

struct IdleConnection {
    // These two are copies, so that a search does not touch the memory of each connection.
    key: ReuseKey,
    is_database_busy: bool,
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
}

impl ConnectionPool {
    pub fn new(capacity: usize) -> Self {
        Self { shards: Default::default(), shard_capacity: capacity.div_ceil(SHARD_COUNT.into()) }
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
            let mut shard = self.shards[usize::from(shard_index)].0.lock();
            shard.push_back(IdleConnection {
                key,
                is_database_busy: connection.page_reuse_count.get() >= MIN_BUSY_REUSE_COUNT,
                connection,
            });
            let evicted = if shard.len() > self.shard_capacity { shard.pop_front() } else { None };
            drop(shard);
            drop(evicted);
        }
        shard_index
    }

    fn take_from_shard(
        &self,
        shard_index: u8,
        find_index: impl Fn(&VecDeque<IdleConnection>) -> Option<usize>,
    ) -> Option<Rc<EntityConnection>> {
        let mut shard = self.shards[usize::from(shard_index)].0.lock();
        let index = find_index(&shard)?;
        shard.remove(index).map(|idle| idle.connection)
    }
}
