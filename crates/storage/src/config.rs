//! Budgets and limits.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

/// Returns the Unix time in milliseconds.
pub type WallClock = Arc<dyn Fn() -> u64 + Send + Sync>;

#[derive(Clone)]
pub struct StorageConfig {
    /// Holds the spill files. They have no names, so they disappear with the process.
    pub directory: PathBuf,
    /// The memory for pages of databases, large transactions and temporary files.
    pub cache_bytes: u64,
    /// The total size of the spill files.
    pub spill_bytes: u64,
    /// The spill files stop growing when the disk has less free space, which a relay on the same disk needs.
    pub disk_reserve_bytes: u64,
    /// The size past which a database cannot grow.
    pub max_database_bytes: u64,
    /// The limit on the encoded page deltas of one commit.
    pub max_commit_bytes: u64,
    /// The log's limit on one record, which the commits of a replacement must fit.
    pub max_record_bytes: u64,
    /// The heap memory that SQLite may allocate for one statement.
    pub max_statement_memory_bytes: u64,
    /// The number of SQLite connections that stay open between sessions. 0 disables connection reuse.
    pub max_idle_connections: usize,
    /// The source of `'now'` and `CURRENT_TIMESTAMP` in SQL.
    pub wall_clock: WallClock,
    /// Whether it holds only temporary databases, so that the gauges of the page cache do not describe it.
    pub is_scratch: bool,
}

impl StorageConfig {
    /// The limit on an exported file. A replacement adds idempotency keys to a database even past `max_database_bytes`.
    pub(crate) fn get_export_limit_bytes(&self) -> u64 {
        self.max_database_bytes.saturating_add((self.max_database_bytes / 8).max(64 << 20))
    }
}

impl Default for StorageConfig {
    fn default() -> Self {
        Self {
            directory: std::env::temp_dir(),
            cache_bytes: 512 << 20,
            spill_bytes: 32 << 30,
            disk_reserve_bytes: 1 << 30,
            max_database_bytes: 10 << 30,
            max_commit_bytes: 128 << 20,
            max_record_bytes: u64::MAX,
            max_statement_memory_bytes: 384 << 20,
            max_idle_connections: 128,
            wall_clock: Arc::new(|| UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64),
            is_scratch: false,
        }
    }
}
