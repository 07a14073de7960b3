//! Keeps the excess calls of an overloaded entity or host on the nodes that they arrive at.
//!
//! Forwarding them all would make the owner spend its cores on refusals. From the owner's first refusal, a window
//! bounds the calls in flight. Each refusal narrows it and each other reply widens it by less, so the owner refuses a
//! small, fixed share of what it gets, however many nodes forward to it.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pindb_protocol::{EntityKey, NodeId};
use pindb_runtime::{CallError, create_overload_error};
use tokio::time::Instant;

/// Enough to keep an entity busy across a long round trip.
const MAX_ENTITY_WINDOW: f64 = 2048.0;
const MAX_OWNER_WINDOW: f64 = 65_536.0;
const INITIAL_OWNER_WINDOW: f64 = 1024.0;
const MIN_WINDOW: f64 = 4.0;
const GROWTH_PER_REPLY: f64 = 1.0 / 8.0;
/// After this long, a new window has counted most of the calls in flight.
const SETTLING_DURATION: Duration = Duration::from_millis(200);
/// After this long without a refusal by the owner, a window doubles per round trip. After as long without any, it ends.
const WINDOW_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_LIMITED_ENTITIES: usize = 1024;
/// An owner gets a window of its own once it has refused calls to this many entities.
const MIN_REFUSED_ENTITIES: u32 = 64;

struct WindowState {
    size: f64,
    peak_request_count: u32,
    owner_refusal_time: Instant,
    refusal_time: Instant,
}

/// Each call in flight holds a reference, and so does the table.
struct Window {
    state: Mutex<WindowState>,
    max_size: f64,
    start_time: Instant,
}

impl Window {
    fn new(size: f64, max_size: f64, now: Instant) -> Arc<Self> {
        let state = Mutex::new(WindowState {
            size,
            peak_request_count: 0,
            owner_refusal_time: now,
            refusal_time: now,
        });
        Arc::new(Self { state, max_size, start_time: now })
    }

    fn is_active(&self, now: Instant) -> bool {
        now < self.state.lock().refusal_time + WINDOW_TIMEOUT
    }

    fn admit_request(self: &Arc<Self>, now: Instant) -> Result<Arc<Self>, CallError> {
        let (mut state, request_count) = (self.state.lock(), Arc::strong_count(self) as u32 - 1);
        if request_count >= state.size as u32 {
            state.refusal_time = now;
            return Err(create_overload_error("the entity or its host has too many waiting requests"));
        }
        state.peak_request_count = state.peak_request_count.max(request_count + 1);
        Ok(self.clone())
    }

    fn record_reply(self: Arc<Self>, is_refusal: bool, now: Instant) {
        let mut state = self.state.lock();
        if is_refusal {
            if now >= self.start_time + SETTLING_DURATION {
                state.size = state.size.min(state.peak_request_count.into());
            }
            (state.owner_refusal_time, state.refusal_time) = (now, now);
        }
        let growth = if now < state.owner_refusal_time + WINDOW_TIMEOUT { GROWTH_PER_REPLY } else { 1.0 };
        state.size = (state.size + if is_refusal { -1.0 } else { growth }).clamp(MIN_WINDOW, self.max_size);
    }
}

#[derive(Default)]
struct Windows {
    by_entity: HashMap<EntityKey, Arc<Window>>,
    by_owner: HashMap<NodeId, Arc<Window>>,
    /// Since `sweep_time`.
    refused_entity_counts: HashMap<NodeId, u32>,
    sweep_time: Option<Instant>,
}

#[derive(Default)]
pub(super) struct ForwardingLimits(Mutex<Windows>);

/// One call's share of the windows.
pub(super) struct ForwardingPermit {
    entity_window: Option<Arc<Window>>,
    owner_window: Option<Arc<Window>>,
}

impl ForwardingLimits {
    pub fn admit_request(&self, owner: &NodeId, key: &EntityKey) -> Result<ForwardingPermit, CallError> {
        let (now, mut windows) = (Instant::now(), self.0.lock());
        if windows.sweep_time.is_none_or(|time| now >= time + WINDOW_TIMEOUT) {
            windows.sweep_time = Some(now);
            windows.by_entity.retain(|_, window| window.is_active(now));
            windows.by_owner.retain(|_, window| window.is_active(now));
            windows.refused_entity_counts.clear();
        }
        let admit = |window: Option<&Arc<Window>>| window.map(|window| window.admit_request(now)).transpose();
        Ok(ForwardingPermit {
            entity_window: admit(windows.by_entity.get(key))?,
            owner_window: admit(windows.by_owner.get(owner))?,
        })
    }

    pub fn record_reply(&self, owner: &NodeId, key: &EntityKey, permit: ForwardingPermit, is_refusal: bool) {
        let now = Instant::now();
        // An entity that has its own window does not narrow its owner's, which the other entities share.
        let is_first_refusal =
            is_refusal && permit.entity_window.is_none() && self.create_windows(owner, key, now);
        if let Some(window) = permit.entity_window {
            window.record_reply(is_refusal, now);
        }
        if let Some(window) = permit.owner_window.filter(|_| is_first_refusal || !is_refusal) {
            window.record_reply(is_refusal, now);
        }
    }

    /// Returns false if the entity has a window already.
    fn create_windows(&self, owner: &NodeId, key: &EntityKey, now: Instant) -> bool {
        let windows = &mut *self.0.lock();
        if windows.by_entity.contains_key(key) {
            return false;
        }
        if windows.by_entity.len() < MAX_LIMITED_ENTITIES {
            windows.by_entity.insert(key.clone(), Window::new(MAX_ENTITY_WINDOW, MAX_ENTITY_WINDOW, now));
        }
        let entity_count = windows.refused_entity_counts.entry(owner.clone()).or_default();
        *entity_count += 1;
        if *entity_count == MIN_REFUSED_ENTITIES {
            windows
                .by_owner
                .entry(owner.clone())
                .or_insert_with(|| Window::new(INITIAL_OWNER_WINDOW, MAX_OWNER_WINDOW, now));
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CAPACITY: usize = 200;

    fn create_key(index: usize) -> EntityKey {
        EntityKey::new("Flight", &index.to_string()).unwrap()
    }

    /// Forwards a call to each of `indexes` at once, of which the owner serves `CAPACITY`. Returns those forwarded.
    async fn forward_calls(limits: &ForwardingLimits, indexes: impl Iterator<Item = usize>) -> Vec<usize> {
        let owner = NodeId::from("owner");
        let (indexes, permits): (Vec<_>, Vec<_>) = indexes
            .filter_map(|index| Some((index, limits.admit_request(&owner, &create_key(index)).ok()?)))
            .unzip();
        tokio::time::advance(Duration::from_millis(20)).await;
        for (position, permit) in permits.into_iter().enumerate().rev() {
            limits.record_reply(&owner, &create_key(indexes[position]), permit, position >= CAPACITY);
        }
        indexes
    }

    #[tokio::test(start_paused = true)]
    async fn an_overloaded_entity_or_owner_gets_little_more_than_it_serves_until_the_overload_ends() {
        for entity_count in [1, 30_000] {
            let (limits, mut indexes) = (ForwardingLimits::default(), (0..entity_count).cycle());
            for _ in 0..50 {
                forward_calls(&limits, indexes.by_ref().take(10 * CAPACITY)).await;
            }
            let forwarded =
                forward_calls(&limits, indexes.by_ref().take(10 * CAPACITY).chain([entity_count])).await;
            assert!((CAPACITY..CAPACITY * 5 / 4).contains(&forwarded.len()), "{} calls", forwarded.len());
            assert_eq!(forwarded.contains(&entity_count), entity_count == 1, "a call to another entity");
            tokio::time::advance(2 * WINDOW_TIMEOUT).await;
            assert_eq!(forward_calls(&limits, indexes.take(5_000)).await.len(), 5_000);
        }
    }
}
