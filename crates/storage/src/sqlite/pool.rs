//! Idle connections.
//!
//! A database always uses the same shard, so a busy one gets back the connection that has its pages cached.
//! A shard is locked only to search a short list: connections are opened and closed outside the lock.

use std::collections::VecDeque;
use std::rc::Rc;

use parking_lot::Mutex;

use super::EntityConnection;
use crate::database::DatabaseVersion;
use crate::schema_key::SchemaKey;

const SHARD_COUNT: usize = 8;

struct IdleConnection(Rc<EntityConnection>);

// SAFETY: `put` accepts only the last reference to a connection, and SQLite's multi-thread mode allows a
// connection to move between threads.
unsafe impl Send for IdleConnection {}

/// Least recently used first. The alignment gives each lock its own cache lines.
#[derive(Default)]
#[repr(align(128))]
struct Shard(Mutex<VecDeque<IdleConnection>>);

pub(crate) struct ConnectionPool {
    shards: [Shard; SHARD_COUNT],
    shard_capacity: usize,
}

impl ConnectionPool {
    pub fn new(capacity: usize) -> Self {
        Self { shards: Default::default(), shard_capacity: capacity.div_ceil(SHARD_COUNT) }
    }

    pub fn take(&self, schema_key: SchemaKey, version: DatabaseVersion) -> Option<Rc<EntityConnection>> {
        let mut shard = self.get_shard(version.database_id).lock();
        let candidates = shard.iter().enumerate().filter(|(_, idle)| idle.0.can_serve(schema_key, version));
        let (index, _) = candidates.min_by_key(|(_, idle)| !idle.0.has_cached_version(version))?;
        shard.remove(index).map(|idle| idle.0)
    }

    pub fn put(&self, database_id: u64, connection: Rc<EntityConnection>) {
        if !connection.is_reusable() || Rc::strong_count(&connection) > 1 {
            return;
        }
        let mut shard = self.get_shard(database_id).lock();
        shard.push_back(IdleConnection(connection));
        let evicted = if shard.len() > self.shard_capacity { shard.pop_front() } else { None };
        drop(shard);
        drop(evicted);
    }

    fn get_shard(&self, database_id: u64) -> &Mutex<VecDeque<IdleConnection>> {
        &self.shards[database_id as usize % SHARD_COUNT].0
    }
}
