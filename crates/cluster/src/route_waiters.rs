//! The calls that wait for an entity's route to change.
//!
//! In a failover, thousands of calls wait while the directory changes dozens of times. One task checks their routes
//! after each change, which costs far less than waking the task of each call.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use pindb_protocol::EntityKey;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::{Cluster, Route};

/// The calls of one connection share a task, which resumes all that were woken before any other connection's. Waking
/// this many at a time keeps the order among connections, and lets the first calls run meanwhile.
const WAKE_GROUP_SIZE: usize = 64;

/// The call's arrival time, and a unique number.
type WaiterId = (Instant, u64);

struct Waiter {
    key: EntityKey,
    stale_route: Route,
    /// Dropping it wakes the call.
    wakeup: oneshot::Sender<()>,
}

#[derive(Default)]
pub(crate) struct RouteWaiters {
    waiters: Mutex<BTreeMap<WaiterId, Waiter>>,
    next_number: AtomicU64,
}

/// Removes the waiter of a call that is cancelled.
struct WaiterGuard<'a>(&'a RouteWaiters, WaiterId);

impl Drop for WaiterGuard<'_> {
    fn drop(&mut self) {
        self.0.waiters.lock().remove(&self.1);
    }
}

impl RouteWaiters {
    async fn wait_for_change(
        &self,
        key: &EntityKey,
        stale_route: &Route,
        arrival_time: Instant,
        get_route: impl Fn(&EntityKey) -> Route,
    ) {
        let guard = WaiterGuard(self, (arrival_time, self.next_number.fetch_add(1, Ordering::Relaxed)));
        let (sender, receiver) = oneshot::channel();
        let waiter = Waiter { key: key.clone(), stale_route: stale_route.clone(), wakeup: sender };
        self.waiters.lock().insert(guard.1, waiter);
        // The waiter is listed before this check, so that no change can fall between the two.
        if get_route(key) == *stale_route {
            _ = receiver.await;
        }
    }

    /// Removes the waiters whose route has changed, the earliest first.
    fn take_changed_waiters(&self, get_route: impl Fn(&EntityKey) -> Route) -> Vec<oneshot::Sender<()>> {
        let mut waiters = self.waiters.lock();
        let changed = waiters.extract_if(.., |_, waiter| get_route(&waiter.key) != waiter.stale_route);
        changed.map(|(_, waiter)| waiter.wakeup).collect()
    }
}

async fn wake_calls_in_order(wakeups: Vec<oneshot::Sender<()>>) {
    for (index, wakeup) in wakeups.into_iter().enumerate() {
        drop(wakeup);
        if (index + 1).is_multiple_of(WAKE_GROUP_SIZE) {
            tokio::task::yield_now().await;
        }
    }
}

impl Cluster {
    /// Returns once the route in memory differs from `stale_route`. Calls resume in the order of `arrival_time`.
    pub async fn wait_until_route_changes(
        &self,
        key: &EntityKey,
        stale_route: &Route,
        arrival_time: Instant,
    ) {
        self.route_waiters.wait_for_change(key, stale_route, arrival_time, |key| self.get_route(key)).await;
    }

    pub(crate) async fn wake_route_waiters(self: Arc<Self>) {
        self.membership
            .wait_for_directory(|directory| {
                let wakeups = self.route_waiters.take_changed_waiters(|key| self.find_route(directory, key));
                if !wakeups.is_empty() {
                    self.membership.context.tasks.spawn(wake_calls_in_order(wakeups));
                }
                None
            })
            .await
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use pindb_protocol::Epoch;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_calls_with_a_new_route_resume_and_the_earliest_arrival_is_first() {
        let (waiters, resumed) = (Arc::new(RouteWaiters::default()), Arc::new(Mutex::new(Vec::new())));
        let tasks = [("moved", 3), ("unchanged", 0), ("moved", 1), ("moved", 2)].map(|(name, seconds)| {
            let (waiters, resumed) = (waiters.clone(), resumed.clone());
            let (key, arrival_time) =
                (EntityKey::new("Flight", name).unwrap(), Instant::now() + Duration::from_secs(seconds));
            tokio::spawn(async move {
                waiters.wait_for_change(&key, &Route::Unknown, arrival_time, |_| Route::Unknown).await;
                resumed.lock().push(seconds);
            })
        });
        tokio::time::sleep(Duration::from_millis(1)).await;
        wake_calls_in_order(waiters.take_changed_waiters(|key| match key.name() {
            "moved" => Route::Local { epoch: Epoch(2) },
            _ => Route::Unknown,
        }))
        .await;
        tokio::time::sleep(Duration::from_millis(1)).await;
        assert_eq!(*resumed.lock(), [1, 2, 3]);
        tasks[1].abort();
        tokio::time::sleep(Duration::from_millis(1)).await;
        assert!(waiters.waiters.lock().is_empty());
    }
}
