//! The bound on in-memory instances, with second-chance eviction.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;

use crate::instance::Instance;
use crate::job::Job;
use crate::slot::Slot;

/// Busy instances cannot be evicted, so one insert examines only this many.
const MAX_EVICTION_ATTEMPTS: usize = 8;

#[derive(Default)]
pub(crate) struct InstanceCache {
    pub waiting_calls: crate::queued_jobs::WaitingCalls,
    /// Every slot that has an instance, and some that had one.
    slots: Mutex<VecDeque<Arc<Slot>>>,
    new_instance_count: AtomicUsize,
    /// The last second's new instances, as a multiple of the capacity.
    turnover: AtomicUsize,
}

impl InstanceCache {
    /// Whether an idle `instance` is worth keeping. Dropping the others at once lets the thread's next call reuse memory that
    /// its core still has cached.
    pub fn should_keep(&self, slot: &Slot, instance: &Instance, is_cached: bool) -> bool {
        let new_count = match is_cached {
            true => self.new_instance_count.load(Relaxed),
            false => self.new_instance_count.fetch_add(1, Relaxed),
        };
        let turnover =
            (self.turnover.load(Relaxed)).max(new_count / slot.get_host().config.max_cached_instances.max(1));
        if turnover == 0 {
            return true;
        }
        if instance.entity.is_cheap_to_replace() && instance.activity.durable_state.is_none() {
            return false;
        }
        // A new instance must be likely to be used again before it would be evicted.
        is_cached || slot.recent_request_count.load(Relaxed) as usize > turnover
    }

    /// Runs once a second.
    pub fn measure_turnover(&self, capacity: usize) {
        self.turnover.store(self.new_instance_count.swap(0, Relaxed) / capacity.max(1), Relaxed);
    }

    pub fn insert(&self, slot: Arc<Slot>) {
        let capacity = slot.get_host().config.max_cached_instances;
        self.slots.lock().push_back(slot);
        self.evict_instances(capacity, MAX_EVICTION_ATTEMPTS);
    }

    /// Runs once a second. It evicts the instances that were busy when later ones were inserted.
    pub fn evict_excess(&self, capacity: usize) {
        let slot_count = self.slots.lock().len();
        self.evict_instances(capacity, slot_count);
    }

    fn evict_instances(&self, capacity: usize, max_attempt_count: usize) {
        for _ in 0..max_attempt_count {
            let mut slots = self.slots.lock();
            let is_full = slots.len() > capacity;
            let Some(candidate) = slots.pop_front_if(|_| is_full) else { return };
            drop(slots);
            if !try_evict(&candidate) {
                self.slots.lock().push_back(candidate);
            }
        }
    }

    /// Asks each instance that has unfinished work or outdated code to check its timeouts. The latter would keep its
    /// application in memory.
    pub fn check_timeouts(&self) {
        let slots: Vec<_> = self.slots.lock().iter().cloned().collect();
        for slot in slots {
            let needs_check = slot.state.try_lock().is_none_or(|state| {
                let is_waited_for = !state.deferred_jobs.is_empty();
                state.instance.as_ref().is_some_and(|instance| {
                    is_waited_for || !instance.activity.is_idle() || instance.is_outdated(&slot)
                })
            });
            if needs_check {
                slot.enqueue(Job::CheckTimeouts);
            }
        }
    }

    pub fn remove_closed_slots(&self) {
        self.slots.lock().retain(|slot| !slot.partition.is_closed());
    }
}

fn try_evict(slot: &Slot) -> bool {
    let Some(mut state) = slot.state.try_lock() else { return false };
    let is_waited_for = !state.deferred_jobs.is_empty();
    if let Some(instance) = &mut state.instance
        && (std::mem::take(&mut instance.is_recently_used) || !instance.activity.is_idle() || is_waited_for)
    {
        return false;
    }
    state.is_in_instance_cache = false;
    state.instance = None;
    true
}
