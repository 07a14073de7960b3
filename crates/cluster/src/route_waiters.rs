//! The calls that wait for an entity's route to change.
//!
//! In a failover, thousands of calls wait while the directory changes dozens of times. One task checks their routes
//! after each change, which costs far less than waking the task of each call.
//!
//! A waiter is *due* while its stale route differs from the current one. It stays listed until it is the entity's
//! earliest due waiter, so the order also holds if the route changes again meanwhile.
//!
//! A call is also *listed* from its arrival to its end, with the route of its latest attempt. So it keeps its position
//! while its thread is between two waits. If it cannot abandon that attempt, later calls also wait for the reply of a
//! former owner that still runs, which usually refuses the call.
//!
//! An owner can also become reachable again on the same route. So an entity's calls that retry a route all become due
//! when the first of their timers expires. On their own timers, they would reach that owner in any order. A new call
//! joins them, since it would otherwise reach that owner first.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use pindb_executor::TaskScope;
use pindb_protocol::{EntityKey, NodeId};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::ordered_call::Wakeup;
use crate::{Cluster, Route};

/// A task resumes this many calls before it lets other tasks run.
const WAKE_GROUP_SIZE: usize = 64;
/// How long an entity's calls wait in total for a former owner's replies to earlier ones.
const FORMER_OWNER_TIMEOUT: Duration = Duration::from_secs(1);

/// The call's arrival time, and a unique number.
type WaiterId = (Instant, u64);
type WaiterTable = BTreeMap<EntityKey, EntityWaiters>;

#[derive(PartialEq)]
enum Condition {
    RouteChange {
        stale_route: Route,
        has_retry: bool,
    },
    /// The entry of a [`CallListing`], for which the call does not wait.
    Listed {
        stale_route: Route,
    },
    /// The waiter is due on any route.
    RetryIsDue,
}

impl Condition {
    fn is_met(&self, route: &Route) -> bool {
        !matches!(self, Self::RouteChange { stale_route, .. } | Self::Listed { stale_route } if stale_route == route)
    }
}

struct EntityWaiters {
    /// No map is empty.
    by_condition: Vec<(Condition, BTreeMap<WaiterId, Wakeup>)>,
    /// The runtime of the first waiter, on which the calls are resumed.
    runtime: Handle,
    is_resuming: bool,
    /// The waiter that is being resumed.
    resumed_id: Option<WaiterId>,
}

impl EntityWaiters {
    fn new() -> Self {
        Self {
            by_condition: Vec::with_capacity(1),
            runtime: Handle::current(),
            is_resuming: false,
            resumed_id: None,
        }
    }

    fn insert_waiter(&mut self, condition: Condition, id: WaiterId, wakeup: Wakeup) {
        match self.by_condition.iter_mut().find(|entry| entry.0 == condition) {
            Some((_, waiters)) => drop(waiters.insert(id, wakeup)),
            None => self.by_condition.push((condition, [(id, wakeup)].into())),
        }
    }

    fn find_first_due(&self, route: &Route) -> Option<WaiterId> {
        let due = self.by_condition.iter().filter(|(condition, _)| condition.is_met(route));
        due.filter_map(|(_, waiters)| waiters.keys().next().copied()).min()
    }

    fn remove_waiter(&mut self, id: WaiterId) -> Option<Wakeup> {
        let wakeup = self.by_condition.iter_mut().find_map(|(_, waiters)| waiters.remove(&id));
        self.by_condition.retain(|(_, waiters)| !waiters.is_empty());
        wakeup
    }

    /// Whether the entity has only one call, which needs no task to resume it in order.
    fn has_single_call(&self) -> bool {
        let mut entries = self.by_condition.iter().flat_map(|(condition, waiters)| {
            waiters
                .keys()
                .map(move |(arrival_time, _)| (arrival_time, matches!(condition, Condition::Listed { .. })))
        });
        let is_single = match [entries.next(), entries.next(), entries.next()] {
            [Some(first), Some(second), None] => first.0 == second.0 && first.1 != second.1,
            [_, second, _] => second.is_none(),
        };
        is_single && !self.is_resuming
    }

    /// The first due waiter that is no listing. A listing stays, so that a new call follows its call.
    fn find_due_wait(&self, route: &Route) -> Option<WaiterId> {
        let is_due =
            |condition: &Condition| !matches!(condition, Condition::Listed { .. }) && condition.is_met(route);
        self.by_condition.iter().find(|(condition, _)| is_due(condition))?.1.keys().next().copied()
    }

    fn start_resumption(&mut self, source: &Arc<impl RouteSource>, key: &EntityKey) {
        if !std::mem::replace(&mut self.is_resuming, true) {
            let tasks = source.get_tasks().to_runtime_scope(self.runtime.clone());
            tasks.spawn(resume_calls(source.clone(), key.clone()));
        }
    }

    fn is_unused(&self) -> bool {
        self.by_condition.is_empty() && !self.is_resuming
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

/// Keeps a call's position among the calls to its entity until it is dropped.
pub struct CallListing<'a>(WaiterGuard<'a>);

impl<'a> CallListing<'a> {
    fn new(waiters: &'a RouteWaiters, key: &'a EntityKey, arrival_time: Instant) -> Self {
        waiters.guard_count.fetch_add(1, Ordering::SeqCst);
        Self(WaiterGuard(waiters, key, (arrival_time, waiters.next_number.fetch_add(1, Ordering::Relaxed))))
    }

    /// Records that the call has been sent on `route`. Once that changes, no later call resumes before this one is polled.
    /// `attempt_end` completes with an attempt that the call cannot abandon.
    pub fn record_attempt(&self, route: &Route, attempt_end: Option<oneshot::Receiver<()>>) {
        let WaiterGuard(waiters, key, id) = self.0;
        let mut wakeup = Wakeup::for_current_call().0;
        if let Route::Remote { node_id, .. } = route {
            wakeup.pending_reply = attempt_end.map(|attempt_end| (node_id.clone(), attempt_end));
        }
        let mut table = waiters.table.lock();
        let entity = table.entry(key.clone()).or_insert_with(EntityWaiters::new);
        entity.remove_waiter(id);
        entity.insert_waiter(Condition::Listed { stale_route: route.clone() }, id, wakeup);
    }
}

trait RouteSource: Send + Sync + 'static {
    fn get_waiters(&self) -> &RouteWaiters;

    fn get_tasks(&self) -> &TaskScope;

    fn is_host_running(&self, node_id: &NodeId) -> bool;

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

/// Returns `None` if the call need not wait.
fn register_waiter<'a>(
    source: &'a Arc<impl RouteSource>,
    key: &'a EntityKey,
    condition: Condition,
    arrival_time: Instant,
) -> Option<(oneshot::Receiver<()>, WaiterGuard<'a>)> {
    let id = (arrival_time, source.get_waiters().next_number.fetch_add(1, Ordering::Relaxed));
    let receiver = source.update_waiters(key, |mut table, route| {
        let is_due = condition.is_met(&route);
        let has_earlier_call = |entity: &EntityWaiters| {
            entity
                .resumed_id
                .into_iter()
                .chain(entity.find_first_due(&route))
                .any(|(time, _)| time < arrival_time)
        };
        if is_due && !table.get(key).is_some_and(has_earlier_call) {
            return None;
        }
        let (wakeup, receiver) = Wakeup::for_current_call();
        let entity = table.entry(key.clone()).or_insert_with(EntityWaiters::new);
        entity.insert_waiter(condition, id, wakeup);
        if is_due {
            entity.start_resumption(source, key);
        }
        source.get_waiters().guard_count.fetch_add(1, Ordering::SeqCst);
        Some(receiver)
    })?;
    Some((receiver, WaiterGuard(source.get_waiters(), key, id)))
}

/// Returns once the route differs from `stale_route`, or after at most `retry_interval` and the entity's earlier calls.
async fn wait_for_retry(
    source: &Arc<impl RouteSource>,
    key: &EntityKey,
    stale_route: &Route,
    arrival_time: Instant,
    retry_interval: Duration,
) {
    let create_condition = || Condition::RouteChange { stale_route: stale_route.clone(), has_retry: true };
    let Some((mut receiver, guard)) = register_waiter(source, key, create_condition(), arrival_time) else {
        return;
    };
    if tokio::time::timeout(retry_interval, &mut receiver).await.is_ok() {
        return;
    }
    {
        let (condition, mut table) = (create_condition(), source.get_waiters().table.lock());
        let Some(entity) = table.get_mut(key) else { return };
        // A failover has thousands of entities with one call each, which need no task.
        if entity.has_single_call() {
            return;
        }
        let mut entries = entity.by_condition.iter_mut();
        if let Some(entry) = entries.find(|entry| entry.0 == condition && entry.1.contains_key(&guard.2)) {
            entry.0 = Condition::RetryIsDue;
            entity.start_resumption(source, key);
        }
    }
    _ = receiver.await;
}

fn find_due_route(source: &impl RouteSource, key: &EntityKey) -> Option<Route> {
    if source.get_waiters().guard_count.load(Ordering::SeqCst) == 0 {
        return None;
    }
    source.update_waiters(key, |table, route| {
        let entity = table.get(key)?;
        let stale_route = entity.by_condition.iter().find_map(|(condition, _)| match condition {
            Condition::RouteChange { stale_route, .. } | Condition::Listed { stale_route }
                if *stale_route != route =>
            {
                Some(stale_route.clone())
            }
            Condition::RetryIsDue => Some(Route::Unknown),
            _ => None,
        });
        // A local owner keeps the order itself, and may serve other clients meanwhile.
        let has_retry =
            |(condition, _): &(_, _)| matches!(condition, Condition::RouteChange { has_retry: true, .. });
        let is_retried = matches!(route, Route::Remote { .. }) && entity.by_condition.iter().any(has_retry);
        stale_route.or(entity.resumed_id.map(|_| Route::Unknown)).or(is_retried.then_some(route))
    })
}

/// Starts the tasks that resume the due waiters. No route may change until this returns.
fn start_resumptions(source: &Arc<impl RouteSource>, get_route: impl Fn(&EntityKey) -> Route) {
    let mut single_waiters = BTreeMap::new();
    for (key, entity) in source.get_waiters().table.lock().iter_mut() {
        let route = get_route(key);
        if entity.has_single_call() {
            single_waiters.extend(entity.find_due_wait(&route).map(|id| (id, key.clone())));
        } else if entity.find_first_due(&route).is_some() {
            entity.start_resumption(source, key);
        }
    }
    if single_waiters.is_empty() {
        return;
    }
    let task_source = source.clone();
    source.get_tasks().spawn(async move {
        while let Some((id, key)) = single_waiters.pop_first() {
            // A new call may have started the entity's resumption meanwhile.
            if let Some(entity) =
                task_source.get_waiters().table.lock().get_mut(&key).filter(|entity| !entity.is_resuming)
            {
                entity.remove_waiter(id);
            }
            if single_waiters.len().is_multiple_of(WAKE_GROUP_SIZE) {
                tokio::task::yield_now().await;
            }
        }
    });
}

async fn resume_calls(source: Arc<impl RouteSource>, key: EntityKey) {
    let take_first_due = |mut table: MutexGuard<WaiterTable>, route| {
        let entity = table.get_mut(&key)?;
        entity.resumed_id = entity.find_first_due(&route);
        let wakeup = entity.resumed_id.and_then(|id| entity.remove_waiter(id));
        entity.is_resuming = wakeup.is_some();
        if entity.is_unused() {
            table.remove(&key);
        }
        wakeup
    };
    // After a split, the same node may run the call for a long time.
    let is_former_owner = |owner: &NodeId| {
        let route = source.lock_routes()(&key);
        !matches!(route, Route::Remote { node_id, .. } if node_id == *owner)
    };
    let mut reply_deadline = None;
    loop {
        for _ in 0..WAKE_GROUP_SIZE {
            let Some(mut wakeup) = source.update_waiters(&key, take_first_due) else { return };
            if let Some((owner, attempt_end)) = wakeup.pending_reply.take()
                && is_former_owner(&owner)
                && source.is_host_running(&owner)
            {
                let deadline = *reply_deadline.get_or_insert_with(|| Instant::now() + FORMER_OWNER_TIMEOUT);
                _ = tokio::time::timeout_at(deadline, attempt_end).await;
            }
            wakeup.resume_call().await;
        }
        tokio::task::yield_now().await;
    }
}

impl RouteSource for Cluster {
    fn get_waiters(&self) -> &RouteWaiters {
        &self.route_waiters
    }

    fn get_tasks(&self) -> &TaskScope {
        &self.membership.context.tasks
    }

    fn is_host_running(&self, node_id: &NodeId) -> bool {
        Self::is_host_running(self, node_id)
    }

    fn lock_routes(&self) -> impl Fn(&EntityKey) -> Route {
        let directory = self.membership.read_directory();
        move |key| self.find_route(&directory, key)
    }
}

impl Cluster {
    /// Returns the stale route of calls to `key` that have yet to be resumed after a route change or for a retry. A new call that
    /// passes it to [`Self::refresh_route`] is resumed after them.
    pub fn find_due_route(&self, key: &EntityKey) -> Option<Route> {
        find_due_route(self, key)
    }

    /// The caller must run in [`crate::run_ordered_call`].
    pub fn list_call<'a>(
        &'a self,
        key: &'a EntityKey,
        route: &Route,
        arrival_time: Instant,
    ) -> CallListing<'a> {
        let listing = CallListing::new(&self.route_waiters, key, arrival_time);
        listing.record_attempt(route, None);
        listing
    }

    /// Returns once the route in memory differs from `stale_route`. Calls resume in the order of `arrival_time`.
    pub async fn wait_until_route_changes(
        self: &Arc<Self>,
        key: &EntityKey,
        stale_route: &Route,
        arrival_time: Instant,
    ) {
        let condition = Condition::RouteChange { stale_route: stale_route.clone(), has_retry: false };
        if let Some((receiver, _guard)) = register_waiter(self, key, condition, arrival_time) {
            _ = receiver.await;
        }
    }

    /// Like [`Self::wait_until_route_changes`]. Returns the new route, or `stale_route` within `timeout`.
    pub(crate) async fn wait_for_route_change(
        self: &Arc<Self>,
        key: &EntityKey,
        stale_route: &Route,
        arrival_time: Instant,
        timeout: Duration,
    ) -> Route {
        wait_for_retry(self, key, stale_route, arrival_time, timeout).await;
        self.get_route(key)
    }

    pub(crate) async fn wake_route_waiters(self: Arc<Self>) {
        self.membership
            .wait_for_directory(|directory| {
                start_resumptions(&self, |key| self.find_route(directory, key));
                None
            })
            .await
    }
}

#[cfg(test)]
mod tests;
