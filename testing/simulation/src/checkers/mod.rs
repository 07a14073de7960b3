//! Checks of what clients and the object store observe. They know nothing about the faults.

mod calls;
mod history;
mod objects;
mod replication;
mod staleness;

pub use calls::{AttemptOutcome, CallChecker, LedgerEntry};
pub use history::{CallStart, HistoryChecker, Version};
pub use objects::{ObjectChecker, ObjectEvent};
pub use replication::{ReplicationChecker, RequiredBatches};
pub use staleness::{BoundedRead, ReadAnswer, StalenessChecker};

/// Describes a broken promise or rule.
pub type Violation = String;

pub(crate) fn ensure(condition: bool, describe: impl FnOnce() -> Violation) -> Result<(), Violation> {
    if condition { Ok(()) } else { Err(describe()) }
}
