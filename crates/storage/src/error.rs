//! The errors of this crate.

use pindb_protocol::RestoreError;
use rusqlite::ffi::{SQLITE_CORRUPT, SQLITE_NOTADB};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StorageError {
    /// A page could not be fetched. A later attempt may succeed.
    #[error("the object store is unavailable: {0}")]
    Unavailable(String),
    /// A page could not be fetched, because the archive no longer serves the commit that the database shows.
    #[error("{0}")]
    SourceInvalid(String),
    /// A later attempt may succeed, once databases have been dropped.
    #[error("the page cache has no free memory and no free disk space")]
    CacheFull,
    /// A later attempt may succeed, once other requests have ended.
    #[error("other requests hold the memory that a SQL statement needs (node.memory_mib)")]
    MemoryShortage,
    /// The database must be dropped once its commits are archived, and restored again.
    #[error("a cached page was lost on the local disk: {0}")]
    CacheDamaged(String),
    /// A deletion, import or restore ended a snapshot. A new snapshot shows the new database.
    #[error("the database was replaced while its snapshot was being read")]
    DatabaseReplaced,
    /// A commit could not preserve the pages of a [`crate::PageVersion`], or its database has left the cache.
    #[error("the pages of the snapshot are no longer available")]
    VersionInvalid,
    #[error("the database is damaged: {0}")]
    Corrupt(String),
    #[error("the database, or a temporary file for it, would exceed the size limit of {limit_bytes} bytes")]
    DatabaseTooLarge { limit_bytes: u64 },
    #[error("the transaction changes more than the limit of {limit_bytes} bytes")]
    CommitTooLarge { limit_bytes: u64 },
    #[error("an earlier statement failed and rolled the whole transaction back")]
    TransactionAborted,
    #[error("{0}")]
    Sql(String),
    #[error("the file cannot be imported: {0}")]
    InvalidImport(String),
    #[error("{0}")]
    InvalidState(&'static str),
}

pub(crate) type Result<T> = std::result::Result<T, StorageError>;

impl From<RestoreError> for StorageError {
    fn from(error: RestoreError) -> Self {
        match error {
            RestoreError::Unavailable(message) => Self::Unavailable(message),
            RestoreError::Corrupt(message) => Self::Corrupt(message),
            RestoreError::Invalid(message) => Self::SourceInvalid(message),
        }
    }
}

impl From<rusqlite::Error> for StorageError {
    fn from(error: rusqlite::Error) -> Self {
        match error {
            // The full text of this variant repeats the SQL.
            rusqlite::Error::SqlInputError { msg: message, .. } => Self::Sql(message),
            // SQL can cause the extended codes, such as that of a full-text index whose content table has changed.
            rusqlite::Error::SqliteFailure(failure, _)
                if matches!(failure.extended_code.get(), SQLITE_CORRUPT | SQLITE_NOTADB) =>
            {
                Self::Corrupt(error.to_string())
            }
            error => Self::Sql(error.to_string()),
        }
    }
}
