//! The results of a check.

use std::fmt;

use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// An acknowledged entry is missing from the final database.
    LostWrite,
    /// An entry is stored twice.
    DuplicatedWrite,
    /// An entry is stored although every attempt was rolled back or reported as `not_applied`.
    RefusedWriteApplied,
    /// An entry is stored that no client sent to this entity.
    PhantomWrite,
    /// Two attempts with one idempotency key returned different results.
    RetryMismatch,
    NotLinearizable,
    /// A read with bounded staleness breaks L1, L2 or L3.
    InvalidStaleRead,
    /// Sequences do not count the commits.
    SequenceGap,
    TwoOwners,
    CorruptDatabase,
    /// An entity did not accept a write and return its database after the faults ended.
    Unavailable,
    /// A call failed with an error that no fault may cause.
    UnexpectedError,
    /// A condition of the scenario does not hold.
    ConditionFailed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    pub kind: ViolationKind,
    pub entity: Option<String>,
    pub message: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let subject = self.entity.as_deref().unwrap_or("the cluster");
        write!(formatter, "{:?} in {subject}: {}", self.kind, self.message)
    }
}

/// Collects the violations of one entity.
pub(crate) struct ViolationList<'a> {
    pub entity: &'a str,
    pub violations: &'a mut Vec<Violation>,
}

impl ViolationList<'_> {
    pub fn add_violation(&mut self, kind: ViolationKind, message: String) {
        self.violations.push(Violation { kind, entity: Some(self.entity.to_owned()), message });
    }
}
