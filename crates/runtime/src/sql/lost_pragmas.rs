//! The entities whose clients may still believe that foreign keys are off.
//!
//! Some libSQL clients close their stream, and so lose its pragmas, after each statement outside a transaction.

use std::time::Duration;

use hashlink::LruCache;
use parking_lot::Mutex;
use pindb_protocol::EntityKey;
use tokio::time::Instant;

const MAX_ENTITY_COUNT: usize = 4096;
const RETENTION: Duration = Duration::from_secs(600);

/// When a stream of each entity last closed with foreign keys off.
pub(crate) struct LostPragmas(Mutex<LruCache<EntityKey, Instant>>);

impl Default for LostPragmas {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(MAX_ENTITY_COUNT)))
    }
}

impl LostPragmas {
    pub(super) fn record_loss(&self, key: &EntityKey) {
        self.0.lock().insert(key.clone(), Instant::now());
    }

    pub(super) fn has_recent_loss(&self, key: &EntityKey) -> bool {
        self.0.lock().peek(key).is_some_and(|loss_time| loss_time.elapsed() < RETENTION)
    }
}
