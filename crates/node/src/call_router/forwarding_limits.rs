//! Keeps an overloaded entity's excess calls on the nodes that they arrive at.
//!
//! Forwarding them all would fill the connection to the owner, which other entities' calls share, only for the owner
//! to refuse them. An entity has a limit from its owner's first refusal until no call has been refused for a while.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pindb_protocol::EntityKey;
use pindb_runtime::{CallError, RequestOrigin, create_overload_error};
use tokio::time::Instant;

/// Enough to keep an entity busy across a long round trip.
const MAX_FORWARDED_REQUESTS: u32 = 1024;
const LIMIT_DURATION: Duration = Duration::from_secs(1);
const MAX_LIMITED_ENTITIES: usize = 1024;

struct EntityLimit {
    /// Each forwarded request holds a reference.
    requests: Arc<()>,
    end_time: Instant,
}

#[derive(Default)]
pub(super) struct ForwardingLimits(Mutex<HashMap<EntityKey, EntityLimit>>);

impl ForwardingLimits {
    /// The caller holds the result until the owner has replied.
    pub fn admit_request(&self, key: &EntityKey) -> Result<Option<Arc<()>>, CallError> {
        let (now, mut limits) = (Instant::now(), self.0.lock());
        let Some(limit) = limits.get_mut(key).filter(|limit| now < limit.end_time) else {
            return Ok(None);
        };
        if Arc::strong_count(&limit.requests) as u32
            <= RequestOrigin::reduce_queue_limit(MAX_FORWARDED_REQUESTS)
        {
            return Ok(Some(limit.requests.clone()));
        }
        limit.end_time = now + LIMIT_DURATION;
        Err(create_overload_error("the entity has too many waiting requests"))
    }

    pub fn handle_owner_refusal(&self, key: &EntityKey) {
        let (now, mut limits) = (Instant::now(), self.0.lock());
        let end_time = now + LIMIT_DURATION;
        if let Some(limit) = limits.get_mut(key) {
            limit.end_time = end_time;
            return;
        }
        limits.retain(|_, limit| now < limit.end_time);
        if limits.len() < MAX_LIMITED_ENTITIES {
            limits.insert(key.clone(), EntityLimit { requests: Arc::default(), end_time });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_recently_refused_entity_is_limited() {
        let limits = ForwardingLimits::default();
        let [hot_key, cold_key] = ["hot", "cold"].map(|name| EntityKey::new("Flight", name).unwrap());
        let count_refusals = |key| {
            let results: Vec<_> =
                (0..MAX_FORWARDED_REQUESTS + 10).map(|_| limits.admit_request(key)).collect();
            results.iter().filter(|result| result.is_err()).count()
        };
        assert_eq!(count_refusals(&hot_key), 0);
        limits.handle_owner_refusal(&hot_key);
        assert_eq!([count_refusals(&hot_key), count_refusals(&cold_key)], [10, 0]);
        tokio::time::sleep(LIMIT_DURATION).await;
        assert_eq!(count_refusals(&hot_key), 0);
    }
}
