//! Keeps an overloaded entity's excess calls on the nodes that they arrive at.
//!
//! Forwarding them all would fill the connection to the owner, which other entities' calls share, only for the owner
//! to refuse them. An entity has a limit from its owner's first refusal until no call has been refused for a while.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pindb_protocol::EntityKey;
use pindb_runtime::{CallError, create_overload_error, delay_refusal, report_refusal};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

/// Enough to keep an entity busy across a long round trip.
const MAX_FORWARDED_REQUESTS: usize = 1024;
const LIMIT_DURATION: Duration = Duration::from_secs(1);
const MAX_LIMITED_ENTITIES: usize = 1024;
/// These leave half of the default `http.max_buffered_mib` to other entities.
const MAX_WAITING_REFUSALS: u32 = 24_576;
const MAX_WAITING_PAYLOAD_BYTES: usize = 1024;

struct EntityLimit {
    permits: Arc<Semaphore>,
    /// Each waiting refusal holds a reference.
    waiting_refusals: Arc<()>,
    end_time: Instant,
}

#[derive(Default)]
pub(super) struct ForwardingLimits(Mutex<HashMap<EntityKey, EntityLimit>>);

impl ForwardingLimits {
    /// The caller holds the result until the owner has replied.
    pub async fn admit_request(
        &self,
        key: &EntityKey,
        payload_bytes: usize,
        deadline: Instant,
    ) -> Result<Option<OwnedSemaphorePermit>, CallError> {
        let now = Instant::now();
        let waiting_refusals = {
            let mut limits = self.0.lock();
            let Some(limit) = limits.get_mut(key).filter(|limit| now < limit.end_time) else {
                return Ok(None);
            };
            if let Ok(permit) = limit.permits.clone().try_acquire_owned() {
                return Ok(Some(permit));
            }
            limit.end_time = now + LIMIT_DURATION;
            limit.waiting_refusals.clone()
        };
        report_refusal();
        let waiting_count = Arc::strong_count(&waiting_refusals) as u32 - 1;
        if waiting_count <= MAX_WAITING_REFUSALS && payload_bytes <= MAX_WAITING_PAYLOAD_BYTES {
            delay_refusal(waiting_count, deadline - now).await;
        }
        Err(create_overload_error("the entity has too many waiting requests"))
    }

    pub fn handle_owner_refusal(&self, key: &EntityKey) {
        report_refusal();
        let (now, mut limits) = (Instant::now(), self.0.lock());
        let end_time = now + LIMIT_DURATION;
        if let Some(limit) = limits.get_mut(key) {
            limit.end_time = end_time;
            return;
        }
        limits.retain(|_, limit| now < limit.end_time);
        if limits.len() < MAX_LIMITED_ENTITIES {
            let permits = Arc::new(Semaphore::new(MAX_FORWARDED_REQUESTS));
            limits.insert(key.clone(), EntityLimit { permits, waiting_refusals: Arc::default(), end_time });
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_recently_refused_entity_is_limited() {
        let limits = ForwardingLimits::default();
        let [hot_key, cold_key] = ["hot", "cold"].map(|name| EntityKey::new("Flight", name).unwrap());
        let count_refusals = async |key| {
            let deadline = Instant::now() + Duration::from_secs(30);
            let requests = (0..MAX_FORWARDED_REQUESTS + 10).map(|_| limits.admit_request(key, 100, deadline));
            join_all(requests).await.iter().filter(|result| result.is_err()).count()
        };
        assert_eq!(count_refusals(&hot_key).await, 0);
        limits.handle_owner_refusal(&hot_key);
        assert_eq!([count_refusals(&hot_key).await, count_refusals(&cold_key).await], [10, 0]);
        tokio::time::sleep(LIMIT_DURATION).await;
        assert_eq!(count_refusals(&hot_key).await, 0);
    }
}
