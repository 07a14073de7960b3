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

static NEXT_SHARD_INDEX: AtomicU8 = AtomicU8::new(0);

thread_local! {
    static THREAD_SHARD_INDEX: u8 = NEXT_SHARD_INDEX.fetch_add(1, Ordering::Relaxed) % SHARD_COUNT;
}

struct IdleConnection {
    /// A copy, so that a search does not touch the memory of each connection.
    key: ReuseKey,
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
        self.take_first(last_shard_index, |key| key == ReuseKey { schema_key, cached_version: Some(version) })
            .or_else(|| {
                self.take_first(THREAD_SHARD_INDEX.with(u8::clone), |key| key.can_serve(schema_key, version))
            })
    }

    /// Keeps the connection if it is reusable, and returns the index of this thread's shard.
    pub fn put(&self, connection: Rc<EntityConnection>) -> u8 {
        let shard_index = THREAD_SHARD_INDEX.with(u8::clone);
        if let (Some(key), 1) = (connection.get_reuse_key(), Rc::strong_count(&connection)) {
            let mut shard = self.shards[usize::from(shard_index)].0.lock();
            shard.push_back(IdleConnection { key, connection });
            let evicted = if shard.len() > self.shard_capacity { shard.pop_front() } else { None };
            drop(shard);
            drop(evicted);
        }
        shard_index
    }

    fn take_first(
        &self,
        shard_index: u8,
        predicate: impl Fn(ReuseKey) -> bool,
    ) -> Option<Rc<EntityConnection>> {
        let mut shard = self.shards[usize::from(shard_index)].0.lock();
        let index = shard.iter().position(|idle| predicate(idle.key))?;
        shard.remove(index).map(|idle| idle.connection)
    }
}
