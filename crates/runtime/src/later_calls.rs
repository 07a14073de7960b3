//! Keeps the repetition of a batch's call from running after a later call of that batch.
//!
//! A lost reply does not show whether a later call has run, but its idempotency key on the next owner does.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::job::RequestJob;
use crate::slot::Slot;
use crate::state::EntityState;
use crate::{CallError, ErrorCode, Fingerprint};

/// The calls that follow a repeated call in its batch, to the same entity. It needs protocol version 5.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaterCalls {
    /// Whether one of them may have run that `key_hashes` does not list.
    pub may_have_run: bool,
    /// See [`Fingerprint::hash_key`].
    pub key_hashes: Vec<u128>,
}

impl LaterCalls {
    pub fn create_refusal() -> CallError {
        let message = "the entity's owner changed after a later call of the batch may have run";
        CallError::not_applied(ErrorCode::Unavailable, message)
    }
}

impl EntityState {
    /// Fails if `request` would start after one of its later calls. A call whose key is known does not start again.
    #[inline]
    pub fn check_later_calls(&mut self, slot: &Arc<Slot>, request: &RequestJob) -> Result<(), CallError> {
        let (Some(later_calls), Some(key)) = (&request.later_calls, &request.idempotency_key) else {
            return Ok(());
        };
        if self.has_any_key(slot, &[Fingerprint::hash_key(key)])?
            || !(later_calls.may_have_run || self.has_any_key(slot, &later_calls.key_hashes)?)
        {
            return Ok(());
        }
        Err(LaterCalls::create_refusal())
    }

    /// Whether a call with one of `key_hashes` is running, suspended or recorded.
    #[cold]
    fn has_any_key(&mut self, slot: &Arc<Slot>, key_hashes: &[u128]) -> Result<bool, CallError> {
        let is_unfinished = self.instance.as_mut().is_some_and(|instance| {
            key_hashes.iter().any(|key_hash| {
                let (activity, fingerprint) =
                    (&mut instance.activity, Fingerprint::from_hashes(*key_hash, 0));
                activity.find_call_by_key(*key_hash).is_some()
                    || (activity.durable_state.as_ref())
                        .is_some_and(|state| state.find_suspended_call(&fingerprint).is_some())
            })
        });
        Ok(is_unfinished || Fingerprint::has_any_row(slot, self.get_stored(), key_hashes)?)
    }
}
