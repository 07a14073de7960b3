//! Errors that application code raises and errors that callers receive.

use std::fmt;

use pindb_protocol::{AppendRefusal, RestoreError};
use pindb_storage::{Session, StorageError};
use serde::{Deserialize, Serialize};

/// Precedes the JSON of an exception, on the last line of an error's message. As a part of the message, the JSON
/// passes through peer messages and stored results without a format of its own.
const EXCEPTION_PREFIX: &str = "\n    exception: ";

/// Ends the message of an `internal` error whose cause is damaged data. Like an exception, it needs no format of its own.
const DAMAGE_SUFFIX: &str = " (damaged data)";

fn split_message(message: &str) -> (&str, Option<&str>) {
    message
        .rsplit_once(EXCEPTION_PREFIX)
        .map_or((message, None), |(description, json)| (description, Some(json)))
}

/// A failure of application code. Any standard error converts into it with `?`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EntityError {
    pub code: ErrorCode,
    pub message: String,
}

impl EntityError {
    #[cold]
    pub fn new(message: impl Into<String>) -> Self {
        // Text that quotes a user's input must not pass for an exception's fields.
        let message = message.into().replace(EXCEPTION_PREFIX, "\nexception: ");
        Self { code: ErrorCode::ApplicationError, message }
    }

    /// Attaches one line of JSON, `{"fields": …, "clone": …}`, which describes the exception to clients and to
    /// calling entities respectively.
    #[must_use]
    pub fn with_exception(mut self, json: Option<&str>) -> Self {
        self.message.extend(json.into_iter().flat_map(|json| [EXCEPTION_PREFIX, json]));
        self
    }

    /// Selects the code that the caller receives.
    #[must_use]
    pub fn with_code(self, code: ErrorCode) -> Self {
        Self { code, ..self }
    }
}

impl fmt::Display for EntityError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(split_message(&self.message).0)
    }
}

impl<E: std::error::Error> From<E> for EntityError {
    #[cold]
    fn from(error: E) -> Self {
        Self::new(error.to_string())
    }
}

/// What is known about the effect of a failed request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// The request had no effect and will have none.
    NotApplied,
    /// The request may have taken effect, in whole or in part, or may still do so.
    Unknown,
}

impl Outcome {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::NotApplied => "not_applied",
            Self::Unknown => "unknown",
        }
    }
}

macro_rules! define_error_codes {
    ($($(#[$attribute:meta])* $variant:ident = $name:literal, $status:literal;)*) => {
        /// Nodes exchange a code as its index, so new codes go last.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
        pub enum ErrorCode {
            $($(#[$attribute])* #[serde(rename = $name)] $variant,)*
        }

        impl ErrorCode {
            pub fn as_str(self) -> &'static str {
                match self {
                    $(Self::$variant => $name,)*
                }
            }

            pub fn get_http_status(self) -> u16 {
                match self {
                    $(Self::$variant => $status,)*
                }
            }
        }
    };
}

define_error_codes! {
    BadRequest = "bad_request", 400;
    Unauthorized = "unauthorized", 401;
    Forbidden = "forbidden", 403;
    NotFound = "not_found", 404;
    UnknownClass = "unknown_class", 404;
    UnknownMethod = "unknown_method", 404;
    TooLarge = "too_large", 413;
    /// Always `not_applied`, so the request can be sent to another node.
    NotOwner = "not_owner", 421;
    ApplicationError = "application_error", 422;
    SqlError = "sql_error", 422;
    MigrationFailed = "migration_failed", 422;
    /// The entity has migrations that the running application does not have.
    SchemaTooNew = "schema_too_new", 422;
    /// The code passed its limit of CPU time, memory or outgoing data.
    LimitExceeded = "limit_exceeded", 422;
    /// The idempotency key was first used with another request.
    IdempotencyKeyReused = "idempotency_key_reused", 422;
    /// The first request with the idempotency key never finished, and a part of its work may have taken effect.
    CallInterrupted = "call_interrupted", 422;
    Overloaded = "overloaded", 429;
    ArchiveBacklog = "archive_backlog", 429;
    Internal = "internal", 500;
    NoQuorum = "no_quorum", 503;
    NoOwner = "no_owner", 503;
    /// No application is loaded, or the entity's database cannot be read now.
    Unavailable = "unavailable", 503;
    DeadlineExceeded = "deadline_exceeded", 504;
    /// An interactive SQL transaction was rolled back between two of its requests.
    TransactionClosed = "transaction_closed", 422;
    AlreadyExists = "already_exists", 409;
    /// Existing entities would miss a migration of the deployment, or become unusable.
    IncompatibleDeployment = "incompatible_deployment", 400;
    /// An operator has quarantined the entity, or nodes crashed twice while they ran it.
    Quarantined = "quarantined", 422;
    /// The owner cannot tell whether a request of a SQL stream has already run.
    StreamExpired = "stream_expired", 400;
    /// The changes that follow a cursor of the change feed have left the retention window.
    CursorExpired = "cursor_expired", 410;
    /// The first request with the idempotency key has run, and its result has been erased.
    ResultErased = "result_erased", 422;
    /// The idempotency key is unknown, and so old that a request with it may have been forgotten.
    KeyExpired = "key_expired", 422;
    /// The idempotency key's time is ahead of cluster time.
    ClockSkew = "clock_skew", 400;
    /// Only a result of [`CallError::get_client_code`]. Nodes exchange it as `Internal`, which protocol version 4 knows.
    DamagedData = "damaged_data", 500;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{}", self.get_description())]
pub struct CallError {
    pub code: ErrorCode,
    pub message: String,
    pub outcome: Outcome,
    pub retry_after_ms: Option<u64>,
}

impl CallError {
    pub(crate) const RETRY_AFTER_MS: u64 = 100;

    #[cold]
    pub fn overloaded(message: &str) -> Self {
        Self::not_applied(ErrorCode::Overloaded, message).with_retry_after_ms(Self::RETRY_AFTER_MS)
    }

    pub fn out_of_memory() -> Self {
        Self::overloaded("requests and unsent output fill their share of the node's memory (node.memory_mib)")
    }

    /// Returns `message` without the line that [`EntityError::with_exception`] added.
    pub fn get_description(&self) -> &str {
        self.split_message().0
    }

    /// Returns the description up to its first stack frame.
    pub fn get_description_without_stack(&self) -> &str {
        let description = self.get_description();
        description.split_once("\n    at ").map_or(description, |(text, _)| text)
    }

    /// Returns the argument of [`EntityError::with_exception`].
    pub fn get_exception_json(&self) -> Option<&str> {
        self.split_message().1
    }

    fn split_message(&self) -> (&str, Option<&str>) {
        if self.code == ErrorCode::ApplicationError {
            split_message(&self.message)
        } else {
            (&self.message, None)
        }
    }

    /// An `internal` error whose cause is a corrupt or missing object or page, and not a bug.
    #[cold]
    pub fn from_damage(cause: impl fmt::Display) -> Self {
        Self::not_applied(ErrorCode::Internal, format!("{cause}{DAMAGE_SUFFIX}"))
    }

    pub fn is_damage(&self) -> bool {
        self.code == ErrorCode::Internal && self.message.ends_with(DAMAGE_SUFFIX)
    }

    /// The code in a response to a client, for which `internal` means only a bug.
    pub fn get_client_code(&self) -> ErrorCode {
        if self.is_damage() { ErrorCode::DamagedData } else { self.code }
    }

    #[cold]
    pub fn unknown_class(name: &str) -> Self {
        Self::not_applied(ErrorCode::UnknownClass, format!("the application has no class {name:?}"))
    }

    #[cold]
    pub fn not_applied(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { code, message: message.into(), outcome: Outcome::NotApplied, retry_after_ms: None }
    }

    #[cold]
    pub fn unknown(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { outcome: Outcome::Unknown, ..Self::not_applied(code, message) }
    }

    #[must_use]
    pub fn with_retry_after_ms(self, retry_after_ms: u64) -> Self {
        Self { retry_after_ms: Some(retry_after_ms), ..self }
    }
}

impl CallError {
    /// Whether the cause is load or a fault of the cluster, and not the request or the application.
    pub(crate) fn is_transient(&self) -> bool {
        use ErrorCode::{
            ArchiveBacklog, DeadlineExceeded, NoOwner, NoQuorum, NotOwner, Overloaded, Unavailable,
        };
        matches!(
            self.code,
            ArchiveBacklog | DeadlineExceeded | NoOwner | NoQuorum | NotOwner | Overloaded | Unavailable
        )
    }

    pub(crate) fn not_owner() -> Self {
        Self::not_applied(ErrorCode::NotOwner, "this node does not own the entity")
    }

    pub(crate) fn deadline_exceeded() -> Self {
        Self::not_applied(ErrorCode::DeadlineExceeded, "the request's deadline passed")
    }

    pub(crate) fn host_panicked() -> Self {
        Self::unknown(
            ErrorCode::Internal,
            "the host panicked while it served the entity; its log has the details",
        )
    }

    pub(crate) fn bad_request(message: impl Into<String>) -> Self {
        Self::not_applied(ErrorCode::BadRequest, message)
    }

    /// The same failure for a request that may already have had an effect.
    pub(crate) fn into_unknown(self) -> Self {
        match self.code {
            ErrorCode::NotOwner => {
                Self::unknown(ErrorCode::NoOwner, "the entity changed its owner during the request")
            }
            _ => self.with_unknown_outcome(),
        }
    }

    /// Returns the outcome of all requests with this one's idempotency key. An owner that was unreachable or too late has
    /// not looked the key up, and one without a quorum may have a stale database. An expired key cannot be looked up.
    #[must_use]
    pub fn include_earlier_requests(self) -> Self {
        let is_unproven =
            matches!(self.code.get_http_status(), 503 | 504) || self.code == ErrorCode::KeyExpired;
        if is_unproven { Self { outcome: Outcome::Unknown, ..self } } else { self }
    }

    /// Also replaces the code `overloaded`, which promises that the request had no effect.
    #[must_use]
    pub fn with_unknown_outcome(self) -> Self {
        let code = if self.code == ErrorCode::Overloaded { ErrorCode::Unavailable } else { self.code };
        Self { code, outcome: Outcome::Unknown, ..self }
    }
}

impl From<EntityError> for CallError {
    #[cold]
    fn from(error: EntityError) -> Self {
        let retry_after_ms = (error.code == ErrorCode::Overloaded).then_some(Self::RETRY_AFTER_MS);
        Self { retry_after_ms, ..Self::not_applied(error.code, error.message) }
    }
}

impl CallError {
    /// The only conversion of SQLite's errors. SQLite reports a failed page read or a full page cache as a mere result
    /// code, and only the statement's `session` has the cause. Its transaction must still be open.
    #[cold]
    pub(crate) fn from_sqlite(error: rusqlite::Error, session: &Session) -> Self {
        let is_forbidden = error.sqlite_error_code() == Some(rusqlite::ErrorCode::ReadOnly);
        let message = error.to_string();
        match session.explain_error(error) {
            StorageError::Sql(_) if is_forbidden => Self::not_applied(ErrorCode::Forbidden, message),
            StorageError::Sql(_) => Self::not_applied(ErrorCode::SqlError, message),
            cause => cause.into(),
        }
    }
}

pub(crate) trait SqlResult<T> {
    /// Applies [`CallError::from_sqlite`] to the error of a statement of `session`.
    fn map_sql_error(self, session: &Session) -> Result<T, CallError>;
}

impl<T> SqlResult<T> for rusqlite::Result<T> {
    #[inline]
    fn map_sql_error(self, session: &Session) -> Result<T, CallError> {
        self.map_err(|error| CallError::from_sqlite(error, session))
    }
}

impl From<StorageError> for CallError {
    #[cold]
    fn from(error: StorageError) -> Self {
        let code = match error {
            StorageError::DatabaseTooLarge { .. } | StorageError::CommitTooLarge { .. } => {
                ErrorCode::TooLarge
            }
            StorageError::Sql(_) | StorageError::TransactionAborted => ErrorCode::SqlError,
            StorageError::MemoryShortage => return Self::overloaded(&error.to_string()),
            StorageError::InvalidImport(_) => ErrorCode::BadRequest,
            StorageError::Corrupt(_) => return Self::from_damage(error),
            StorageError::InvalidState(_) => ErrorCode::Internal,
            _ => ErrorCode::Unavailable,
        };
        Self::not_applied(code, error.to_string())
    }
}

impl From<RestoreError> for CallError {
    #[cold]
    fn from(error: RestoreError) -> Self {
        match error {
            RestoreError::Unavailable(_) | RestoreError::Invalid(_) => {
                Self::not_applied(ErrorCode::Unavailable, error.to_string())
            }
            RestoreError::Corrupt(_) => Self::from_damage(error),
        }
    }
}

impl From<AppendRefusal> for CallError {
    fn from(refusal: AppendRefusal) -> Self {
        let create_error = |code| Self::not_applied(code, refusal.to_string());
        match refusal {
            AppendRefusal::TooLarge { .. } | AppendRefusal::TooLargeForRelays { .. } => {
                create_error(ErrorCode::TooLarge)
            }
            AppendRefusal::Backlog { retry_after } => {
                create_error(ErrorCode::ArchiveBacklog).with_retry_after_ms(retry_after.as_millis() as u64)
            }
            AppendRefusal::NoQuorum => create_error(ErrorCode::NoQuorum),
            AppendRefusal::Ended(_) => Self::not_owner(),
        }
    }
}
