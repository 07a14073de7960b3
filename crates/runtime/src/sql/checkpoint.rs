//! A stream's state between two requests, and the check that each request of a stream runs at most once.
//!
//! The client holds the state, so it survives a failover. The owner remembers only each recent stream's next request
//! number. Without that record, it accepts a request only if the entity has not committed since the stream's previous
//! response, because only then can no earlier copy of the request have had an effect.

use hashlink::LruCache;
use parking_lot::Mutex;
use pindb_protocol::Sequence;
use pindb_storage::ConnectionState;
use serde::{Deserialize, Serialize};

use super::{SqlCommand, SqlStep, SqlStreamRequest, SqlStreamResponse, SqlValue, StepCondition, StepOutput};
use crate::slot::Slot;
use crate::{CallError, ErrorCode};

const MAX_STREAM_COUNT: usize = 65_536;

#[derive(Serialize, Deserialize)]
pub(super) struct Checkpoint {
    /// The number of requests that the stream has made.
    pub request_count: u64,
    /// The entity's sequence after the latest of them.
    pub sequence: Sequence,
    pub connection_state: ConnectionState,
}

impl Default for Checkpoint {
    fn default() -> Self {
        let connection_state = ConnectionState::with_private_counters();
        Self { request_count: 0, sequence: Sequence::default(), connection_state }
    }
}

impl Checkpoint {
    /// Returns `None` if `request` does not start with the step from [`SqlStep::resume_stream`].
    pub fn from_request(request: &SqlStreamRequest) -> Result<Option<Self>, CallError> {
        match request.steps.first() {
            Some(step @ SqlStep { command: SqlCommand::Describe(text), .. }) if step.condition.is_some() => {
                let checkpoint =
                    if text.is_empty() { Ok(Self::default()) } else { serde_json::from_str(text) };
                checkpoint
                    .map(Some)
                    .map_err(|_| CallError::bad_request("the baton is not from an earlier response"))
            }
            _ => Ok(None),
        }
    }

    fn encode(&self) -> String {
        serde_json::to_string(self).expect("serialization into memory cannot fail")
    }

    pub fn to_step_output(&self) -> StepOutput {
        StepOutput { rows: vec![vec![SqlValue::Text(self.encode())]], ..Default::default() }
    }
}

impl SqlStep {
    /// The first step of a request. `checkpoint` is from the stream's previous response, or empty for a new stream.
    /// The condition is never true, so the step only carries `checkpoint`.
    pub fn resume_stream(checkpoint: String) -> Self {
        Self { condition: Some(StepCondition::Any(Vec::new())), command: SqlCommand::Describe(checkpoint) }
    }

    /// The first step of a new stream that starts with foreign keys off.
    pub fn open_stream_without_foreign_keys() -> Self {
        let connection_state = ConnectionState::with_private_counters().without_foreign_keys();
        let checkpoint = Checkpoint { connection_state, ..Default::default() };
        Self::resume_stream(checkpoint.encode())
    }
}

impl<Rows: IntoIterator<Item = Vec<SqlValue>>> SqlStreamResponse<Rows> {
    /// Removes the result of [`SqlStep::resume_stream`], and returns the checkpoint for the next request.
    pub fn take_checkpoint(&mut self) -> Option<String> {
        match self.results.remove(0)?.ok()?.rows.into_iter().last()?.pop()? {
            SqlValue::Text(checkpoint) => Some(checkpoint),
            _ => None,
        }
    }
}

/// The `request_count` of a host's most recently used streams.
pub(crate) struct StreamRegistry(Mutex<LruCache<u128, u64>>);

impl Default for StreamRegistry {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(MAX_STREAM_COUNT)))
    }
}

/// The epoch is part of the key, because a record is stale once another owner may have served the stream.
fn compute_stream_key(slot: &Slot, stream_id: u128) -> u128 {
    let (owned, mut hasher) = (&slot.partition.owned, xxhash_rust::xxh3::Xxh3Default::new());
    std::hash::Hash::hash(&(stream_id, &slot.key, owned.partition, owned.epoch), &mut hasher);
    hasher.digest128()
}

impl StreamRegistry {
    pub(super) fn check_request(
        &self,
        slot: &Slot,
        stream_id: u128,
        checkpoint: &Checkpoint,
        sequence: Sequence,
    ) -> Result<(), CallError> {
        match self.0.lock().get(&compute_stream_key(slot, stream_id)) {
            Some(&request_count) if request_count != checkpoint.request_count => {
                Err(CallError::bad_request("the baton has already been used; each response has a new one"))
            }
            None if checkpoint.request_count > 0 && checkpoint.sequence != sequence => {
                Err(CallError::not_applied(
                    ErrorCode::StreamExpired,
                    "the stream has expired, because it was idle or the entity changed its owner; open a new stream",
                ))
            }
            _ => Ok(()),
        }
    }

    pub(super) fn record_request(&self, slot: &Slot, stream_id: u128, request_count: u64) {
        self.0.lock().insert(compute_stream_key(slot, stream_id), request_count);
    }
}
