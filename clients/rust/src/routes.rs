//! Chooses the node for each attempt. Any node forwards to the owner, so a stale route costs one hop.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use lru::LruCache;
use rand::seq::IteratorRandom;
use tokio::time::Instant;

const MAX_CACHED_OWNERS: NonZeroUsize = NonZeroUsize::new(65_536).unwrap();
const MAX_TRACKED_NODES: NonZeroUsize = NonZeroUsize::new(4096).unwrap();
/// How long a node is avoided after it failed to answer.
const FAILURE_COOLDOWN: Duration = Duration::from_secs(30);
/// A node that answered another request this recently is only slow. Avoiding it would spread its overload.
const RECENT_SUCCESS_PERIOD: Duration = Duration::from_millis(500);

pub struct Routes {
    seed_urls: Vec<Arc<str>>,
    /// The owner's URL by entity path.
    owner_urls: LruCache<String, Arc<str>>,
    failure_times: LruCache<Arc<str>, Instant>,
    success_times: LruCache<Arc<str>, Instant>,
}

impl Routes {
    /// `seed_urls` must not be empty.
    pub fn new(seed_urls: Vec<Arc<str>>) -> Self {
        Self {
            seed_urls,
            owner_urls: LruCache::new(MAX_CACHED_OWNERS),
            failure_times: LruCache::new(MAX_TRACKED_NODES),
            success_times: LruCache::new(MAX_TRACKED_NODES),
        }
    }

    /// Returns the entity's owner, else a random healthy seed, else the seed that failed longest ago.
    pub fn select_url(&mut self, entity_path: Option<&str>) -> Arc<str> {
        let is_healthy = |url: &&Arc<str>| {
            self.failure_times.peek(*url).is_none_or(|time| time.elapsed() > FAILURE_COOLDOWN)
        };
        entity_path
            .and_then(|path| self.owner_urls.get(path))
            .filter(is_healthy)
            .or_else(|| self.seed_urls.iter().filter(is_healthy).choose(&mut rand::rng()))
            .or_else(|| self.seed_urls.iter().min_by_key(|url| self.failure_times.peek(*url)))
            .expect("seed_urls is not empty")
            .clone()
    }

    /// Records the owner that the node at `source_url` named, unless that would downgrade from TLS.
    pub fn record_owner(&mut self, entity_path: &str, owner_url: &str, source_url: &str) {
        if owner_url.starts_with("https://")
            || (owner_url.starts_with("http://") && source_url.starts_with("http://"))
        {
            self.owner_urls.put(entity_path.to_owned(), owner_url.trim_end_matches('/').into());
        }
    }

    pub fn remove_owner(&mut self, entity_path: &str) {
        self.owner_urls.pop(entity_path);
    }

    pub fn record_success(&mut self, url: Arc<str>) {
        self.success_times.put(url, Instant::now());
    }

    pub fn record_timeout(&mut self, url: Arc<str>) {
        if self.success_times.peek(&url).is_none_or(|time| time.elapsed() > RECENT_SUCCESS_PERIOD) {
            self.record_failure(url);
        }
    }

    pub fn record_failure(&mut self, url: Arc<str>) {
        self.failure_times.put(url, Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_timeout_avoids_only_an_owner_that_answers_nothing_else() {
        let mut routes = Routes::new(vec!["http://seed".into()]);
        routes.record_owner("/entity", "http://owner", "http://seed");
        routes.record_success("http://owner".into());
        for expected_url in ["http://owner", "http://seed"] {
            routes.record_timeout("http://owner".into());
            assert_eq!(&*routes.select_url(Some("/entity")), expected_url);
            tokio::time::sleep(2 * RECENT_SUCCESS_PERIOD).await;
        }
    }
}
