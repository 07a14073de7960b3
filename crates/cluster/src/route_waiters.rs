//! The calls that wait for an entity's route to change.
//!
//! In a failover, thousands of calls wait while the directory changes dozens of times. One task checks their routes
//! after each change, which costs far less than waking the task of each call.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::ThreadId;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use pindb_protocol::EntityKey;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use crate::{Cluster, Route};

/// The calls of one connection share a task, which resumes all that were woken before any other connection's. Waking
/// this many at a time keeps the order among connections, and lets the first calls run meanwhile.
const WAKE_GROUP_SIZE: usize = 64;
/// After this time, an entity's remaining calls no longer wait for earlier ones on other event loops.
const ORDERING_TIMEOUT: Duration = Duration::from_millis(500);

/// Dropping it reports that a woken call has been sent or queued again.
type ResumptionGuard = mpsc::Sender<()>;

/// The call's arrival time, and a unique number.
type WaiterId = (Instant, u64);

struct Waiter {
    key: EntityKey,
    stale_route: Route,
    thread_id: ThreadId,
    /// Dropping it also wakes the call.
    wakeup: oneshot::Sender<ResumptionGuard>,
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
        timeout: impl Future<Output = ()>,
        get_route: impl Fn(&EntityKey) -> Route,
    ) {
        let guard = WaiterGuard(self, (arrival_time, self.next_number.fetch_add(1, Ordering::Relaxed)));
        let (sender, mut receiver) = oneshot::channel();
        let thread_id = std::thread::current().id();
        let waiter = Waiter { key: key.clone(), stale_route: stale_route.clone(), thread_id, wakeup: sender };
        self.waiters.lock().insert(guard.1, waiter);
        // The waiter is listed before this check, so that no change can fall between the two.
        if get_route(key) != *stale_route {
            return;
        }
        let wakeup = tokio::select! {
            biased;
            wakeup = &mut receiver => wakeup,
            () = timeout => {
                // A waiter that is no longer listed is about to be woken, in order.
                if self.waiters.lock().remove(&guard.1).is_some() {
                    return;
                }
                receiver.await
            }
        };
        if let Ok(resumption_guard) = wakeup {
            // An event loop has one thread, so this task runs once the call waits again.
            tokio::spawn(async move { drop(resumption_guard) });
        }
    }

    /// Removes the waiters whose route has changed, the earliest first.
    fn take_changed_waiters(&self, get_route: impl Fn(&EntityKey) -> Route) -> Vec<Waiter> {
        let mut waiters = self.waiters.lock();
        let changed = waiters.extract_if(.., |_, waiter| get_route(&waiter.key) != waiter.stale_route);
        changed.map(|(_, waiter)| waiter).collect()
    }
}

async fn wake_calls_in_order(mut waiters: Vec<Waiter>) {
    // Each entity's thread, or `None` if its calls wait on several, which would race to the entity.
    let mut thread_ids = BTreeMap::new();
    for Waiter { key, thread_id, .. } in &waiters {
        thread_ids.entry(key.clone()).or_insert(Some(*thread_id)).take_if(|other| other != thread_id);
    }
    let mut queues = BTreeMap::<EntityKey, Vec<Waiter>>::new();
    for waiter in waiters.extract_if(.., |waiter| thread_ids[&waiter.key].is_none()) {
        queues.entry(waiter.key.clone()).or_default().push(waiter);
    }
    let wake_other_calls = async {
        for (index, waiter) in waiters.into_iter().enumerate() {
            drop(waiter);
            if (index + 1).is_multiple_of(WAKE_GROUP_SIZE) {
                tokio::task::yield_now().await;
            }
        }
    };
    futures::join!(join_all(queues.into_values().map(wake_calls_across_threads)), wake_other_calls);
}

/// Wakes consecutive calls of one thread together, once the earlier calls have resumed.
async fn wake_calls_across_threads(waiters: Vec<Waiter>) {
    let (mut waiters, deadline) = (waiters.into_iter().peekable(), Instant::now() + ORDERING_TIMEOUT);
    while let Some(thread_id) = waiters.peek().map(|waiter| waiter.thread_id) {
        let (resumption_guard, mut receiver) = mpsc::channel(1);
        while let Some(waiter) = waiters.next_if(|waiter| waiter.thread_id == thread_id) {
            _ = waiter.wakeup.send(resumption_guard.clone());
        }
        drop(resumption_guard);
        _ = tokio::time::timeout_at(deadline, receiver.recv()).await;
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
        self.wait_for_route_change(key, stale_route, arrival_time, std::future::pending()).await;
    }

    /// Like [`Self::wait_until_route_changes`], but also returns once `timeout` completes.
    pub(crate) async fn wait_for_route_change(
        &self,
        key: &EntityKey,
        stale_route: &Route,
        arrival_time: Instant,
        timeout: impl Future<Output = ()>,
    ) {
        self.route_waiters
            .wait_for_change(key, stale_route, arrival_time, timeout, |key| self.get_route(key))
            .await;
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
    use std::future::pending;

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
                waiters
                    .wait_for_change(&key, &Route::Unknown, arrival_time, pending(), |_| Route::Unknown)
                    .await;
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

    #[tokio::test(start_paused = true)]
    async fn a_call_on_another_thread_resumes_only_after_the_earlier_one() {
        let (key, other_thread) = (EntityKey::new("Flight", "a").unwrap(), std::thread::spawn(|| {}));
        let (waiters, mut receivers): (Vec<_>, Vec<_>) =
            [std::thread::current().id(), other_thread.thread().id()]
                .into_iter()
                .map(|thread_id| {
                    let (wakeup, receiver) = oneshot::channel();
                    (Waiter { key: key.clone(), stale_route: Route::Unknown, thread_id, wakeup }, receiver)
                })
                .unzip();
        tokio::spawn(wake_calls_in_order(waiters));
        let resumption_guard = receivers.remove(0).await.unwrap();
        tokio::time::sleep(Duration::from_millis(1)).await;
        assert_eq!(receivers[0].try_recv().unwrap_err(), oneshot::error::TryRecvError::Empty);
        drop(resumption_guard);
        tokio::time::sleep(Duration::from_millis(1)).await;
        receivers[0].try_recv().unwrap();
    }
}
