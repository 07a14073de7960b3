//! The results of calls with idempotency keys that succeeded on an entity that does not exist.
//!
//! Storing such a result would create the entity. But the call may have queued work in the instance's memory, which a
//! retry must not queue again. So the instance keeps the result, and stores it with its first commit.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::CallError;
use crate::idempotency::{Fingerprint, Progress};
use crate::store::Store;

const MAX_RESULT_COUNT: usize = 256;
const MAX_TOTAL_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct UnstoredResults(VecDeque<(Fingerprint, Bytes)>);

impl UnstoredResults {
    /// Past the limits, the oldest results are forgotten.
    pub fn insert(&mut self, fingerprint: Fingerprint, body: Bytes) {
        while self.0.len() >= MAX_RESULT_COUNT
            || self.0.iter().map(|(_, body)| body.len()).sum::<usize>() > MAX_TOTAL_BYTES
        {
            self.0.pop_front();
        }
        self.0.push_back((fingerprint, body));
    }

    pub fn find_body(&self, fingerprint: &Fingerprint) -> Option<Result<Bytes, CallError>> {
        let (first, body) = self.0.iter().find(|(first, _)| first.key_hash == fingerprint.key_hash)?;
        Some(fingerprint.check_same_request(first).map(|()| body.clone()))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Moves the results into the open transaction.
    pub fn insert_rows(&mut self, store: &mut Store<'_>) -> Result<(), CallError> {
        (self.0.drain(..))
            .try_for_each(|(fingerprint, body)| fingerprint.insert_row(store, Progress::Succeeded(&body)))
    }
}
