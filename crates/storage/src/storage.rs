//! The entry point: one host's page cache and connection pool.

use std::hash::RandomState;
use std::io;
use std::sync::Arc;

use pindb_protocol::page_delta::Page;
use pindb_protocol::{CommitFlags, RestoredEntity};

use crate::cache::{Cache, PageTable};
use crate::error::Result;
use crate::sqlite::{ConnectionPool, configure_library};
use crate::{BlockingObserver, Database, Import, Session, SharedPage, StorageConfig};

#[derive(Clone)]
pub struct Storage(pub(crate) Arc<SharedStorage>);

pub(crate) struct SharedStorage {
    pub cache: Arc<Cache>,
    pub pool: ConnectionPool,
    /// The secret key of schema fingerprints, without which nobody can construct a collision.
    pub schema_hasher: RandomState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StorageUsage {
    pub memory_bytes: u64,
    pub spill_bytes: u64,
}

impl Storage {
    /// Creates the spill files and starts the eviction thread, which ends with the last `Database`.
    pub fn new(config: StorageConfig, observer: Option<Arc<dyn BlockingObserver>>) -> io::Result<Self> {
        configure_library();
        let pool = ConnectionPool::new(config.max_idle_connections, (config.cache_bytes / 8) as usize);
        let cache = Cache::start(config, observer)?;
        Ok(Self(Arc::new(SharedStorage { cache, pool, schema_hasher: RandomState::new() })))
    }

    pub fn create_empty(&self) -> Database {
        Database::new(PageTable::new(&self.0.cache), None, 0, 0, CommitFlags::empty())
    }

    /// Takes a restored database into the cache. This writes to the spill files when memory is short.
    pub fn install(&self, entity: &RestoredEntity) -> Result<Database> {
        Database::restore(PageTable::new(&self.0.cache), entity)
    }

    /// Fails if `database` already has a session.
    pub fn open(&self, database: &Database) -> Result<Session> {
        Session::open(self.clone(), database.clone())
    }

    pub fn begin_import(&self) -> Import {
        Import::new(&self.0.cache)
    }

    /// How many cached bytes the caller should free by dropping archived databases.
    pub fn get_excess_bytes(&self) -> u64 {
        self.0.cache.get_excess_bytes()
    }

    /// Whether a write was refused recently, and too few pages have been freed since. Excess bytes include them.
    pub fn has_shortage(&self) -> bool {
        self.0.cache.has_shortage()
    }

    /// Subtracts the pages of `database`, which the caller is about to drop, from the shortage.
    pub fn record_dropped_database(&self, database: &Database) {
        self.0.cache.record_freed_pages(database.get_page_table().count_cached_pages());
    }

    /// Makes up to `byte_count` of the cache's unused memory resident, so that filling it causes no page faults. This blocks.
    pub fn prefault_memory(&self, byte_count: u64) {
        self.0.cache.prefault_memory(byte_count);
    }

    /// The sum of [`Database::get_small_database_bytes`], with the same for small transactions and temporary files.
    pub fn get_small_database_bytes(&self) -> u64 {
        self.0.cache.get_small_table_bytes()
    }

    pub fn create_shared_page(&self, page_index: u32, page: &Page) -> SharedPage {
        SharedPage::new(&self.0.cache, page_index, page)
    }

    /// The memory of all `SharedPage`s.
    pub fn get_shared_page_bytes(&self) -> u64 {
        self.0.cache.get_shared_page_bytes()
    }

    pub fn get_usage(&self) -> StorageUsage {
        self.0.cache.get_usage()
    }
}
