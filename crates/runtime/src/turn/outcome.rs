//! Decides from a call's effect whether its error can be `not_applied` (X4), and what a retry with its key receives.

use crate::CallMemory;

/// What a call has done, or may still do, outside the transaction that answers it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum CallEffect {
    /// Nothing of the call has committed or left the entity, and none of its code can run later.
    None,
    /// Nothing has committed, but memory or an unfinished operation may hold work of the call.
    Pending,
    /// A transaction has committed or sent something since the call began.
    Committed,
}

impl CallEffect {
    /// `has_later_operation` says whether an operation that began after the call is unfinished.
    pub fn classify(has_committed: bool, memory: CallMemory, has_later_operation: bool) -> Self {
        match memory {
            _ if has_committed => Self::Committed,
            CallMemory::Retained => Self::Pending,
            CallMemory::OperationsOnly if has_later_operation => Self::Pending,
            CallMemory::OperationsOnly | CallMemory::Discarded => Self::None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum CallEnd {
    Result,
    /// The method has failed.
    Error,
    /// A refused commit or another handler's rollback has ended the call, so the error is not the method's.
    Cancellation,
}

/// What the transaction that answers a call stores under its idempotency key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum KeyRecord {
    /// A retry runs again, or gets `call_interrupted` if an earlier commit has stored the key.
    Unchanged,
    /// The result of a call that has changed nothing. It must not create the entity.
    ReadResult,
    WriteResult,
    Error,
}

impl KeyRecord {
    /// `has_changes` says whether application code has written in the transaction that answers the call.
    pub fn select(end: CallEnd, effect: CallEffect, has_changes: bool) -> Self {
        match (end, effect, has_changes) {
            (CallEnd::Result, CallEffect::None | CallEffect::Pending, false) => Self::ReadResult,
            (CallEnd::Result, ..) => Self::WriteResult,
            (CallEnd::Error, CallEffect::None, false) | (CallEnd::Cancellation, ..) => Self::Unchanged,
            (CallEnd::Error, ..) => Self::Error,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn call_has_no_effect_only_without_a_commit_and_without_remaining_work() {
        use CallEffect::{Committed, None, Pending};
        // The effects without and with a later operation.
        let table = [
            (false, CallMemory::Discarded, [None, None]),
            (false, CallMemory::OperationsOnly, [None, Pending]),
            (false, CallMemory::Retained, [Pending, Pending]),
            (true, CallMemory::Discarded, [Committed, Committed]),
            (true, CallMemory::OperationsOnly, [Committed, Committed]),
            (true, CallMemory::Retained, [Committed, Committed]),
        ];
        for (has_committed, memory, expected) in table {
            let effects =
                [false, true].map(|has_operation| CallEffect::classify(has_committed, memory, has_operation));
            assert_eq!(effects, expected, "has_committed = {has_committed}, memory = {memory:?}");
        }
    }

    #[test]
    fn key_stores_each_result_and_each_error_that_may_have_had_an_effect() {
        use KeyRecord::{Error, ReadResult, Unchanged, WriteResult};
        // The records without and with changes in the answering transaction.
        let table = [
            (CallEnd::Result, CallEffect::None, [ReadResult, WriteResult]),
            (CallEnd::Result, CallEffect::Pending, [ReadResult, WriteResult]),
            (CallEnd::Result, CallEffect::Committed, [WriteResult, WriteResult]),
            (CallEnd::Error, CallEffect::None, [Unchanged, Error]),
            (CallEnd::Error, CallEffect::Pending, [Error, Error]),
            (CallEnd::Error, CallEffect::Committed, [Error, Error]),
            (CallEnd::Cancellation, CallEffect::None, [Unchanged, Unchanged]),
            (CallEnd::Cancellation, CallEffect::Pending, [Unchanged, Unchanged]),
            (CallEnd::Cancellation, CallEffect::Committed, [Unchanged, Unchanged]),
        ];
        for (end, effect, expected) in table {
            let records = [false, true].map(|has_changes| KeyRecord::select(end, effect, has_changes));
            assert_eq!(records, expected, "end = {end:?}, effect = {effect:?}");
        }
    }
}
