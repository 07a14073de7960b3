//! SQLite VFS, page cache and page delta capture.
//!
//! A [`Database`] is one entity's committed pages. A [`Session`] runs transactions on it with a pooled SQLite
//! connection. SQLite's writes stay pending until [`Session::publish`], so that a commit which the log
//! refuses can still be discarded.

mod btree;
mod cache;
mod config;
mod database;
mod error;
mod export;
mod import;
mod layout;
mod page_group;
mod page_version;
mod pending_pages;
mod purge;
mod replacement;
mod schema_key;
mod session;
mod snapshot;
mod sqlite;
mod storage;
mod transaction;

pub use cache::{BlockingObserver, SharedPage};
pub use config::{StorageConfig, WallClock};
pub use database::{Database, WeakDatabase};
pub use error::StorageError;
pub use export::{Export, PendingExport};
pub use import::Import;
pub use page_group::MAX_PAGE_DELTA_BYTES;
pub use page_version::PageVersion;
pub use purge::Purge;
pub use replacement::count_staging_commits;
pub use session::{ConnectionState, GroupableCommit, Session};
pub use snapshot::Snapshot;
pub use sqlite::{
    BlobLocation, MAX_VALUE_BYTES, SqlPermissions, Statement, find_foreign_keys_values,
    get_nondeterministic_value_count, install_math_functions, is_setting_pragma, quote_identifier,
    set_statement_memory_budget, split_first_statement, split_token_list, tokenize_sql, unquote_name,
};
pub use storage::{Storage, StorageUsage};
pub use transaction::PreparedCommit;
