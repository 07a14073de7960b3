//! Divides the process's file descriptors among the connections that clients and application code open.

use std::sync::{Arc, LazyLock};

use rustix::process::{Resource, getrlimit};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A node on 32 cores holds about 150 file descriptors without any client.
const MIN_RESERVED_DESCRIPTORS: usize = 256;

/// It is global, like the limit on open files, which it reads at its first use.
pub static DESCRIPTOR_BUDGET: LazyLock<DescriptorBudget> = LazyLock::new(|| {
    DescriptorBudget::new(getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize))
});

/// The public listener takes at most half of `descriptors`, and `fetch` three eighths. So an eighth always remains for
/// the API's clients, and the Worker's quarter leaves an eighth to the `fetch` requests of entities.
pub struct DescriptorBudget {
    pub descriptor_count: usize,
    /// Each connection of a client, and each that the node opens for one, holds a permit.
    pub descriptors: Arc<Semaphore>,
    fetches: Arc<Semaphore>,
    worker_fetches: Arc<Semaphore>,
    /// A part of the node's own descriptors, with which entities can fetch while clients hold all of theirs.
    entity_reserve: Arc<Semaphore>,
}

impl DescriptorBudget {
    fn new(descriptor_limit: usize) -> Self {
        let descriptor_count = count_client_descriptors(descriptor_limit).min(Semaphore::MAX_PERMITS);
        Self {
            descriptor_count,
            descriptors: Semaphore::new(descriptor_count).into(),
            fetches: Semaphore::new(descriptor_count / 8 * 3).into(),
            worker_fetches: Semaphore::new(descriptor_count / 4).into(),
            entity_reserve: Semaphore::new(descriptor_count / 16).into(),
        }
    }

    /// Returns the permits of one `fetch` request, or `None` if one of its shares is in use.
    pub fn try_admit_fetch(&self, is_worker: bool) -> Option<Vec<OwnedSemaphorePermit>> {
        let acquire = |semaphore: &Arc<Semaphore>| semaphore.clone().try_acquire_owned().ok();
        if is_worker {
            return [&self.worker_fetches, &self.fetches, &self.descriptors]
                .into_iter()
                .map(acquire)
                .collect();
        }
        let descriptor = acquire(&self.descriptors).or_else(|| acquire(&self.entity_reserve))?;
        Some(vec![acquire(&self.fetches)?, descriptor])
    }
}

/// The other file descriptors are for peers and the object store, without which the host would lose its log.
fn count_client_descriptors(descriptor_limit: usize) -> usize {
    descriptor_limit - (descriptor_limit / 4).max(MIN_RESERVED_DESCRIPTORS.min(descriptor_limit / 2))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_low_descriptor_limit_reserves_more_than_a_quarter() {
        assert_eq!([128, 512, 768, 1024, 65_536].map(count_client_descriptors), [64, 256, 512, 768, 49_152]);
    }

    #[test]
    fn clients_leave_descriptors_to_the_fetch_requests_of_entities() {
        let budget = DescriptorBudget::new(4096);
        budget.descriptors.forget_permits(3072);
        assert!(budget.try_admit_fetch(true).is_none());
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| budget.try_admit_fetch(false))).len(), 192);
    }

    #[test]
    fn the_worker_leaves_descriptors_to_entities_and_both_leave_some_to_clients() {
        let budget = DescriptorBudget::new(4096);
        let permits = [true, false]
            .map(|is_worker| Vec::from_iter(std::iter::from_fn(|| budget.try_admit_fetch(is_worker))));
        assert_eq!(permits.each_ref().map(Vec::len), [768, 384]);
        assert_eq!(budget.descriptors.available_permits(), 1536 + 384);
        drop(permits);
        assert_eq!(budget.descriptors.available_permits(), 3072);
    }
}
