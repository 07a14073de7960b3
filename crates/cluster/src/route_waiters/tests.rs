use std::sync::{OnceLock, mpsc};

use futures::future::join_all;
use pindb_protocol::Epoch;

use super::*;
use crate::run_ordered_call;

const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// The entity `moved` has a route once `epoch` is set.
#[derive(Default)]
struct TestRoutes {
    waiters: RouteWaiters,
    tasks: OnceLock<TaskScope>,
    epoch: Mutex<Option<Epoch>>,
    /// The index and the epoch of each attempt.
    attempts: Mutex<Vec<(u64, u64)>>,
}

impl RouteSource for TestRoutes {
    fn get_waiters(&self) -> &RouteWaiters {
        &self.waiters
    }

    fn get_tasks(&self) -> &TaskScope {
        self.tasks.get_or_init(TaskScope::new)
    }

    fn is_host_running(&self, node_id: &NodeId) -> bool {
        *node_id != "failed".into()
    }

    fn lock_routes(&self) -> impl Fn(&EntityKey) -> Route {
        let epoch = self.epoch.lock();
        move |key| match key.name() {
            "moved" => epoch.map_or(Route::Unknown, |epoch| Route::Local { epoch }),
            "remote" => create_remote_route("running"),
            _ => Route::Unknown,
        }
    }
}

fn create_remote_route(node_id: &str) -> Route {
    Route::Remote { node_id: node_id.into(), url: "".into(), epoch: Epoch(1), path: Default::default() }
}

impl TestRoutes {
    fn set_epoch(self: &Arc<Self>, epoch: u64) {
        *self.epoch.lock() = Some(Epoch(epoch));
        start_resumptions(self, self.lock_routes());
    }

    /// Waits for a route other than `stale_route`, and records an attempt on it.
    async fn send_call(
        self: &Arc<Self>,
        name: &str,
        stale_route: Route,
        start_time: Instant,
        index: u64,
    ) -> Route {
        let key = EntityKey::new("Flight", name).unwrap();
        let arrival_time = start_time + Duration::from_secs(index);
        loop {
            wait_for_retry(self, &key, &stale_route, arrival_time, RETRY_INTERVAL).await;
            if self.lock_routes()(&key) != stale_route {
                break;
            }
        }
        let epoch = self.epoch.lock().unwrap();
        self.attempts.lock().push((index, epoch.0));
        Route::Local { epoch }
    }
}

#[tokio::test(start_paused = true)]
async fn only_calls_with_a_new_route_resume_and_the_earliest_arrival_is_first() {
    let (routes, start_time) = (Arc::new(TestRoutes::default()), Instant::now());
    let tasks = [("moved", 3), ("unchanged", 0), ("moved", 1), ("moved", 2)].map(|(name, index)| {
        let routes = routes.clone();
        tokio::spawn(async move { routes.send_call(name, Route::Unknown, start_time, index).await })
    });
    tokio::time::sleep(Duration::from_millis(1)).await;
    routes.set_epoch(2);
    tokio::time::sleep(Duration::from_millis(1)).await;
    assert_eq!(*routes.attempts.lock(), [(1, 2), (2, 2), (3, 2)]);
    tasks[1].abort();
    tokio::time::sleep(Duration::from_millis(1)).await;
    assert!(routes.waiters.table.lock().is_empty());
}

#[tokio::test(start_paused = true)]
async fn calls_resume_in_order_while_the_event_loop_of_some_is_blocked() {
    let (routes, start_time) = (Arc::new(TestRoutes::default()), Instant::now());
    let create_call = |index| {
        let routes = routes.clone();
        run_ordered_call(async move { routes.send_call("moved", Route::Unknown, start_time, index).await })
    };
    let (mut own_calls, mut other_calls) =
        (join_all([1, 3].map(create_call)), join_all([0, 2].map(create_call)));
    assert!(futures::poll!(&mut own_calls).is_pending());
    let (sender, receiver) = mpsc::sync_channel(0);
    let other_thread = std::thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        runtime.block_on(async {
            assert!(futures::poll!(&mut other_calls).is_pending());
            // The second send blocks the event loop until the other thread's calls have ended.
            (0..2).for_each(|_| sender.send(()).unwrap());
            other_calls.await
        })
    });
    receiver.recv().unwrap();
    routes.set_epoch(2);
    own_calls.await;
    receiver.recv().unwrap();
    other_thread.join().unwrap();
    assert_eq!(*routes.attempts.lock(), [(0, 2), (1, 2), (2, 2), (3, 2)]);
}

#[tokio::test(start_paused = true)]
async fn earlier_calls_go_first_again_if_the_route_changes_while_calls_resume() {
    let (routes, start_time) = (Arc::new(TestRoutes::default()), Instant::now());
    let calls = [3, 2, 1, 0].map(|index| {
        let routes = routes.clone();
        tokio::spawn(run_ordered_call(async move {
            let route = routes.send_call("moved", Route::Unknown, start_time, index).await;
            if index == 1 {
                routes.set_epoch(3);
            }
            if route == (Route::Local { epoch: Epoch(2) }) {
                routes.send_call("moved", route, start_time, index).await;
            }
        }))
    });
    tokio::time::sleep(Duration::from_millis(600)).await;
    routes.set_epoch(2);
    join_all(calls).await;
    assert_eq!(*routes.attempts.lock(), [(0, 2), (1, 2), (0, 3), (1, 3), (2, 3), (3, 3)]);
}

#[tokio::test(start_paused = true)]
async fn a_call_that_arrives_after_the_route_change_follows_the_due_calls() {
    let (routes, start_time) = (Arc::new(TestRoutes::default()), Instant::now());
    let key = EntityKey::new("Flight", "moved").unwrap();
    for index in [1, 0] {
        let routes = routes.clone();
        tokio::spawn(run_ordered_call(async move {
            routes.send_call("moved", Route::Unknown, start_time, index).await
        }));
    }
    tokio::time::sleep(Duration::from_millis(1)).await;
    assert_eq!(find_due_route(&*routes, &key), None);
    routes.set_epoch(2);
    routes.send_call("moved", find_due_route(&*routes, &key).unwrap(), start_time, 2).await;
    assert_eq!(*routes.attempts.lock(), [(0, 2), (1, 2), (2, 2)]);
    assert_eq!(find_due_route(&*routes, &key), None);
    assert_eq!(routes.waiters.guard_count.load(Ordering::SeqCst), 0);
}

#[tokio::test(start_paused = true)]
async fn calls_retry_an_unchanged_route_in_order_and_once_in_each_interval() {
    const ROUND_COUNT: u64 = 3;
    let (routes, start_time) = (Arc::new(TestRoutes::default()), Instant::now());
    let key = EntityKey::new("Flight", "unchanged").unwrap();
    let condition = Condition::RouteChange { stale_route: Route::Unknown, has_retry: false };
    let (mut attempt_in_flight, guard) = register_waiter(&routes, &key, condition, start_time).unwrap();
    // The first attempts fail in another order than the calls arrived in.
    let calls = [(0, 90), (1, 0), (2, 200), (3, 0), (4, 30)].map(|(index, failure_delay_ms)| {
        let (routes, key) = (routes.clone(), key.clone());
        tokio::spawn(run_ordered_call(async move {
            tokio::time::sleep(Duration::from_millis(failure_delay_ms)).await;
            for _ in 0..ROUND_COUNT {
                let arrival_time = start_time + Duration::from_nanos(index);
                wait_for_retry(&routes, &key, &Route::Unknown, arrival_time, RETRY_INTERVAL).await;
                let round = start_time.elapsed().div_duration_f64(RETRY_INTERVAL) as u64;
                routes.attempts.lock().push((index, round));
            }
        }))
    });
    join_all(calls).await;
    let expected_attempts = (1..=ROUND_COUNT).flat_map(|round| (0..5).map(move |index| (index, round)));
    assert_eq!(*routes.attempts.lock(), Vec::from_iter(expected_attempts));
    assert_eq!(attempt_in_flight.try_recv(), Err(oneshot::error::TryRecvError::Empty));
    drop(guard);
    assert!(routes.waiters.table.lock().is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_call_keeps_its_position_while_its_thread_is_between_two_waits() {
    for is_later_call_waiting in [true, false] {
        let (routes, start_time) = (Arc::new(TestRoutes::default()), Instant::now());
        let key = EntityKey::new("Flight", "moved").unwrap();
        let (sender, receiver) = mpsc::sync_channel(0);
        let (call_routes, call_key) = (routes.clone(), key.clone());
        let first_call = run_ordered_call(async move {
            let listing = CallListing::new(&call_routes.waiters, &call_key, start_time);
            listing.record_attempt(&Route::Unknown, None);
            sender.send(()).unwrap();
            // The thread stalls until the route has changed, and the later call has run or waits for this one.
            let is_resumed = || call_routes.waiters.table.lock()[&call_key].resumed_id.is_some();
            while !is_resumed() && call_routes.attempts.lock().is_empty() {
                std::thread::yield_now();
            }
            call_routes.send_call("moved", Route::Unknown, start_time, 0).await
        });
        let later_routes = routes.clone();
        let later_call = run_ordered_call(async move {
            let stale_route = find_due_route(&*later_routes, &key);
            assert_eq!(stale_route.is_none(), is_later_call_waiting);
            later_routes.send_call("moved", Route::Unknown, start_time, 1).await
        });
        let mut later_call = std::pin::pin!(later_call);
        if is_later_call_waiting {
            assert!(futures::poll!(&mut later_call).is_pending());
        }
        let runtime = tokio::runtime::Handle::current();
        let thread = std::thread::spawn(move || runtime.block_on(first_call));
        receiver.recv().unwrap();
        routes.set_epoch(2);
        later_call.await;
        thread.join().unwrap();
        assert_eq!(*routes.attempts.lock(), [(0, 2), (1, 2)]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_later_call_waits_for_a_running_former_owner_to_refuse_an_earlier_one() {
    for (owner, reply_delay_ms, expected_order, expected_delay) in [
        ("running", 100, [0, 1], Duration::from_millis(100)),
        ("running", 5000, [1, 0], FORMER_OWNER_TIMEOUT),
        ("failed", 100, [1, 0], Duration::ZERO),
    ] {
        let (routes, start_time) = (Arc::new(TestRoutes::default()), Instant::now());
        let old_route = create_remote_route(owner);
        let (earlier_routes, earlier_route) = (routes.clone(), old_route.clone());
        let mut earlier_call = Box::pin(run_ordered_call(async move {
            let key = EntityKey::new("Flight", "moved").unwrap();
            let listing = CallListing::new(&earlier_routes.waiters, &key, start_time);
            let (attempt_guard, attempt_end) = oneshot::channel();
            listing.record_attempt(&earlier_route, Some(attempt_end));
            tokio::time::sleep(Duration::from_millis(reply_delay_ms)).await;
            drop(attempt_guard);
            earlier_routes.send_call("moved", earlier_route, start_time, 0).await;
        }));
        assert!(futures::poll!(&mut earlier_call).is_pending());
        routes.set_epoch(2);
        let later_routes = routes.clone();
        let later_call = run_ordered_call(async move {
            later_routes.send_call("moved", old_route, start_time, 1).await;
            start_time.elapsed()
        });
        assert_eq!(tokio::join!(earlier_call, later_call).1, expected_delay, "{owner}");
        assert_eq!(*routes.attempts.lock(), expected_order.map(|index| (index, 2)), "{owner}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_call_follows_those_that_wait_to_retry_an_unchanged_route() {
    let (routes, start_time) = (Arc::new(TestRoutes::default()), Instant::now());
    let calls = [0, 1, 2].map(|index| {
        let routes = routes.clone();
        tokio::spawn(run_ordered_call(async move {
            let key = EntityKey::new("Flight", "remote").unwrap();
            tokio::time::sleep(Duration::from_millis(100 * index)).await;
            // Only the first call has failed on the route.
            let stale_route =
                find_due_route(&*routes, &key).or((index == 0).then(|| create_remote_route("running")));
            if let Some(stale_route) = stale_route {
                wait_for_retry(&routes, &key, &stale_route, Instant::now(), RETRY_INTERVAL).await;
            }
            routes.attempts.lock().push((index, 0));
        }))
    });
    join_all(calls).await;
    assert_eq!(*routes.attempts.lock(), [(0, 0), (1, 0), (2, 0)]);
    assert_eq!(start_time.elapsed(), RETRY_INTERVAL);
}
