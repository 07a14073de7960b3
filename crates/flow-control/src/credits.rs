//! The calls that a forwarding node may have in flight to an overloaded handler.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Instant;

use crate::overload_detector::OVERLOAD_TIMEOUT;

pub struct Credits {
    granted_count: u32,
    used_count: u32,
    used_counts_by_entity: BTreeMap<u64, u32>,
    grant_time: Instant,
}

impl Credits {
    /// Calls that are in flight already are not counted, so an earlier backlog keeps no other entity out.
    pub fn new(now: Instant) -> Self {
        Self { granted_count: 0, used_count: 0, used_counts_by_entity: BTreeMap::new(), grant_time: now }
    }

    /// Replaces the previous grant.
    pub fn handle_grant(&mut self, now: Instant, credit_count: u32) {
        (self.grant_time, self.granted_count) = (now, credit_count);
    }

    /// An owner renews its grant with each refusal, so without one the overload has ended.
    pub fn is_expired(&self, now: Instant) -> bool {
        now >= self.grant_time + OVERLOAD_TIMEOUT
    }

    /// An entity may hold fewer credits than remain free. One entity thus gets half of them, and two a third each.
    pub fn try_acquire(&mut self, entity_hash: u64) -> bool {
        let entity_count = self.used_counts_by_entity.get(&entity_hash).copied().unwrap_or(0);
        let is_granted = self.used_count + entity_count < self.granted_count;
        if is_granted {
            self.used_count += 1;
            self.used_counts_by_entity.insert(entity_hash, entity_count + 1);
        }
        is_granted
    }

    /// Does nothing if the entity holds no credit, as when its call has outlasted an earlier overload.
    pub fn release(&mut self, entity_hash: u64) {
        let Entry::Occupied(mut entry) = self.used_counts_by_entity.entry(entity_hash) else { return };
        self.used_count -= 1;
        *entry.get_mut() -= 1;
        if *entry.get() == 0 {
            entry.remove();
        }
    }
}

#[cfg(test)]
#[expect(clippy::disallowed_methods, reason = "an `Instant` has no other constructor")]
mod tests {
    use super::*;

    #[test]
    fn a_busy_entity_leaves_credits_for_the_others() {
        let now = Instant::now();
        let mut credits = Credits::new(now);
        credits.handle_grant(now, 100);
        assert_eq!((0..1000).filter(|_| credits.try_acquire(0)).count(), 50);
        assert_eq!((1..1000).filter(|entity_hash| credits.try_acquire(*entity_hash)).count(), 50);
        credits.release(999);
        assert!(!credits.try_acquire(999));
        credits.release(0);
        assert!(!credits.try_acquire(0) && credits.try_acquire(999));
        assert!(!credits.is_expired(now) && credits.is_expired(now + OVERLOAD_TIMEOUT));
    }
}
