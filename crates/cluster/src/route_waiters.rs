//! The calls that wait for an entity's route to change.
//!
//! In a failover, thousands of calls wait while the directory changes dozens of times. One task checks their routes
//! after each change, which costs far less than waking the task of each call.
//!
//! A waiter is *due* while its stale route differs from the current one. It stays listed until it is the entity's
//! earliest due waiter, so the order also holds if the route changes again meanwhile.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use pindb_executor::TaskScope;
use pindb_protocol::EntityKey;
use tokio::runtime::Handle;
use tokio::time::Instant;

use crate::ordered_call::Wakeup;
use crate::{Cluster, Route};

/// A task resumes this many calls before it lets other tasks run.
const WAKE_GROUP_SIZE: usize = 64;

/// The call's arrival time, and a unique number.
type WaiterId = (Instant, u64);
type WaiterTable = BTreeMap<EntityKey, EntityWaiters>;

struct EntityWaiters {
    /// No map is empty.
    by_stale_route: Vec<(Route, BTreeMap<WaiterId, Wakeup>)>,
    /// The runtime of the first waiter, on which the calls are resumed.
    runtime: Handle,
    is_resuming: bool,
}

impl EntityWaiters {
    fn new() -> Self {
        Self { by_stale_route: Vec::with_capacity(1), runtime: Handle::current(), is_resuming: false }
    }

    fn insert_waiter(&mut self, stale_route: &Route, id: WaiterId, wakeup: Wakeup) {
        match self.by_stale_route.iter_mut().find(|(route, _)| route == stale_route) {
            Some((_, waiters)) => drop(waiters.insert(id, wakeup)),
            None => self.by_stale_route.push((stale_route.clone(), [(id, wakeup)].into())),
        }
    }

    fn find_first_due(&self, route: &Route) -> Option<WaiterId> {
        let due = self.by_stale_route.iter().filter(|(stale_route, _)| stale_route != route);
        due.filter_map(|(_, waiters)| waiters.keys().next().copied()).min()
    }

    fn remove_waiter(&mut self, id: WaiterId) -> Option<Wakeup> {
        let wakeup = self.by_stale_route.iter_mut().find_map(|(_, waiters)| waiters.remove(&id));
        self.by_stale_route.retain(|(_, waiters)| !waiters.is_empty());
        wakeup
    }

    fn count_waiters(&self) -> usize {
        self.by_stale_route.iter().map(|(_, waiters)| waiters.len()).sum()
    }

    fn is_unused(&self) -> bool {
        self.by_stale_route.is_empty() && !self.is_resuming
    }
}

#[derive(Default)]
pub(crate) struct RouteWaiters {
    table: Mutex<WaiterTable>,
    next_number: AtomicU64,
    /// The number of [`WaiterGuard`]s. While it is 0, a new call need not lock `table`.
    guard_count: AtomicU64,
}

/// Removes the waiter of a call that is cancelled or has timed out.
struct WaiterGuard<'a>(&'a RouteWaiters, &'a EntityKey, WaiterId);

impl Drop for WaiterGuard<'_> {
    fn drop(&mut self) {
        self.0.guard_count.fetch_sub(1, Ordering::SeqCst);
        let mut table = self.0.table.lock();
        let Some(entity) = table.get_mut(self.1) else { return };
        entity.remove_waiter(self.2);
        if entity.is_unused() {
            table.remove(self.1);
        }
    }
}

trait RouteSource: Send + Sync + 'static {
    fn get_waiters(&self) -> &RouteWaiters;

    /// Returns a lookup function. No route changes until it is dropped.
    fn lock_routes(&self) -> impl Fn(&EntityKey) -> Route;

    /// Runs `update` with the current route of `key`, which cannot change meanwhile.
    fn update_waiters<T>(
        &self,
        key: &EntityKey,
        update: impl FnOnce(MutexGuard<WaiterTable>, Route) -> T,
    ) -> T {
        let get_route = self.lock_routes();
        let route = get_route(key);
        update(self.get_waiters().table.lock(), route)
    }
}

/// Returns `false` if the route is still `stale_route` after `timeout`.
async fn wait_for_change(
    source: &impl RouteSource,
    key: &EntityKey,
    stale_route: &Route,
    arrival_time: Instant,
    timeout: Option<Duration>,
) -> bool {
    let id = (arrival_time, source.get_waiters().next_number.fetch_add(1, Ordering::Relaxed));
    let receiver = source.update_waiters(key, |mut table, route| {
        let find_first_due = || table.get(key)?.find_first_due(&route);
        if route != *stale_route && find_first_due().is_none_or(|first_id| id < first_id) {
            return None;
        }
        let (wakeup, receiver) = Wakeup::for_current_call();
        table.entry(key.clone()).or_insert_with(EntityWaiters::new).insert_waiter(stale_route, id, wakeup);
        source.get_waiters().guard_count.fetch_add(1, Ordering::SeqCst);
        Some(receiver)
    });
    let Some(mut receiver) = receiver else { return true };
    let _guard = WaiterGuard(source.get_waiters(), key, id);
    let Some(timeout) = timeout else {
        _ = receiver.await;
        return true;
    };
    while tokio::time::timeout(timeout, &mut receiver).await.is_err() {
        if source.lock_routes()(key) == *stale_route {
            return false;
        }
    }
    true
}

fn find_due_route(source: &impl RouteSource, key: &EntityKey) -> Option<Route> {
    if source.get_waiters().guard_count.load(Ordering::SeqCst) == 0 {
        return None;
    }
    source.update_waiters(key, |table, route| {
        let mut stale_routes = table.get(key)?.by_stale_route.iter().map(|(stale_route, _)| stale_route);
        stale_routes.find(|stale_route| **stale_route != route).cloned()
    })
}

/// Starts the tasks that resume the due waiters. No route may change until this returns.
fn start_resumptions(
    source: &Arc<impl RouteSource>,
    tasks: &TaskScope,
    get_route: impl Fn(&EntityKey) -> Route,
) {
    let mut single_waiters = BTreeMap::new();
    source.get_waiters().table.lock().retain(|key, entity| {
        match entity.find_first_due(&get_route(key)).filter(|_| !entity.is_resuming) {
            Some(id) if entity.count_waiters() == 1 => {
                drop(single_waiters.insert(id, entity.remove_waiter(id)))
            }
            Some(_) => {
                entity.is_resuming = true;
                tasks
                    .to_runtime_scope(entity.runtime.clone())
                    .spawn(resume_calls(source.clone(), key.clone()));
            }
            None => {}
        }
        !entity.is_unused()
    });
    if !single_waiters.is_empty() {
        tasks.spawn(async move {
            while single_waiters.pop_first().is_some() {
                if single_waiters.len().is_multiple_of(WAKE_GROUP_SIZE) {
                    tokio::task::yield_now().await;
                }
            }
        });
    }
}

async fn resume_calls(source: Arc<impl RouteSource>, key: EntityKey) {
    let take_first_due = |mut table: MutexGuard<WaiterTable>, route| {
        let entity = table.get_mut(&key)?;
        let wakeup = entity.find_first_due(&route).and_then(|id| entity.remove_waiter(id));
        entity.is_resuming = wakeup.is_some();
        if entity.is_unused() {
            table.remove(&key);
        }
        wakeup
    };
    loop {
        for _ in 0..WAKE_GROUP_SIZE {
            let Some(wakeup) = source.update_waiters(&key, take_first_due) else { return };
            wakeup.resume_call().await;
        }
        tokio::task::yield_now().await;
    }
}

impl RouteSource for Cluster {
    fn get_waiters(&self) -> &RouteWaiters {
        &self.route_waiters
    }

    fn lock_routes(&self) -> impl Fn(&EntityKey) -> Route {
        let directory = self.membership.read_directory();
        move |key| self.find_route(&directory, key)
    }
}

impl Cluster {
    /// Returns the stale route of calls to `key` that have yet to be resumed after a route change. A new call that
    /// passes it to [`Self::refresh_route`] is resumed after them.
    pub fn find_due_route(&self, key: &EntityKey) -> Option<Route> {
        find_due_route(self, key)
    }

    /// Returns once the route in memory differs from `stale_route`. Calls resume in the order of `arrival_time`.
    pub async fn wait_until_route_changes(
        &self,
        key: &EntityKey,
        stale_route: &Route,
        arrival_time: Instant,
    ) {
        wait_for_change(self, key, stale_route, arrival_time, None).await;
    }

    /// Like [`Self::wait_until_route_changes`]. Returns the new route, or `stale_route` after `timeout`.
    pub(crate) async fn wait_for_route_change(
        &self,
        key: &EntityKey,
        stale_route: &Route,
        arrival_time: Instant,
        timeout: Duration,
    ) -> Route {
        match wait_for_change(self, key, stale_route, arrival_time, Some(timeout)).await {
            true => self.get_route(key),
            false => stale_route.clone(),
        }
    }

    pub(crate) async fn wake_route_waiters(self: Arc<Self>) {
        self.membership
            .wait_for_directory(|directory| {
                start_resumptions(&self, &self.membership.context.tasks, |key| {
                    self.find_route(directory, key)
                });
                None
            })
            .await
    }
}

#[cfg(test)]
mod tests;
