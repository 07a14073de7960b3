//! Everything that talks to SQLite: the VFS, connections, statements and the SQL guard.

mod append;
mod blob;
mod catalog;
mod connection;
mod counters;
mod free_pages;
mod full_text_events;
mod guard;
mod heap;
mod journal;
mod math;
mod pool;
mod random;
mod script;
mod settings;
mod stack;
mod statement;
mod temporary_file;
mod vfs;
mod virtual_file;
mod virtual_table;

pub use blob::BlobLocation;
pub(crate) use catalog::is_bare_pragma;
pub(crate) use connection::INSTRUCTIONS_PER_INTERRUPT_CHECK;
pub use connection::MAX_VALUE_BYTES;
pub(crate) use connection::{EntityConnection, InterruptCheck};
pub(crate) use counters::ChangeCounters;
pub(crate) use free_pages::erase_free_pages;
pub(crate) use full_text_events::take_full_text_events;
pub use guard::SqlPermissions;
pub(crate) use guard::{find_internal_name, is_internal_name};
pub use heap::set_statement_memory_budget;
pub(crate) use heap::{HeapLimit, configure_library};
pub use math::install_math_functions;
pub(crate) use pool::ConnectionPool;
pub use script::{quote_identifier, split_first_statement, split_token_list, tokenize_sql, unquote_name};
pub(crate) use settings::{Setting, Settings};
pub use settings::{find_foreign_keys_values, is_setting_pragma};
pub use statement::Statement;
pub(crate) use temporary_file::TemporaryFile;
pub(crate) use vfs::VfsConnection;
pub use vfs::get_nondeterministic_value_count;
pub(crate) use virtual_file::{MainFile, VirtualFile, split_at_pages};
pub(crate) use virtual_table::VirtualTableDefinition;

pub(crate) fn create_sql_error(code: std::ffi::c_int, message: impl Into<String>) -> rusqlite::Error {
    rusqlite::Error::SqliteFailure(rusqlite::ffi::Error::new(code), Some(message.into()))
}
