use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Barrier, Mutex};
use std::task::{Poll, Waker};
use std::time::Duration;

use pindb_protocol::PartitionHost;
use pindb_runtime::Interrupt;
use pindb_runtime::testing::TEST_PARTITION;
use rustix::time::{ClockId, clock_gettime};

use crate::fixtures::*;

#[tokio::test]
async fn endless_turns_do_not_delay_other_entities_on_one_worker() {
    let mut host =
        start_host_with(HostConfig { worker_threads: 1, max_turn_cpu_ms: 600_000, ..Default::default() });
    let mut endless: Vec<_> = (0..4)
        .map(|index| {
            spawn_request(&host, create_call_request("Counter", &index.to_string(), "addAndLoop", &json!([])))
        })
        .collect();
    endless
        .push(spawn_request(&host, create_sql_request("Counter", "sql", &json!([{ "sql": ENDLESS_QUERY }]))));
    for expected in 1..=100 {
        assert_eq!(call_counter(&host, "add", json!([1])).await.unwrap(), expected);
    }
    host.fail_over();
    for request in endless {
        assert_refused(request.await.unwrap(), ErrorCode::NotOwner);
    }
    assert_eq!(get_value(&host, "Counter", "0").await, 0);
}

#[tokio::test]
async fn a_blocked_entity_fills_only_its_own_queue() {
    let barrier = Arc::new(Barrier::new(2));
    let entity_barrier = barrier.clone();
    let class = create_counter_class()
        .with_method("block", move |_, _, ()| Ok([(); 2].map(|()| entity_barrier.wait().is_leader())));
    let config = HostConfig { worker_threads: 1, ..Default::default() };
    let host = TestHost::start_with_config(create_application(class), config);
    // With only the reserve free, an entity may hold 16 KiB, which is three requests.
    let _charge = host.memory.charge_bytes(192 << 20);
    let mut admitted = vec![spawn_request(&host, create_call("block", json!([])))];
    tokio::task::yield_now().await;
    barrier.wait();
    admitted.extend((0..2).map(|_| spawn_request(&host, create_call("add", json!([1])))));
    tokio::task::yield_now().await;

    let error = call_counter(&host, "add", json!([1])).await.unwrap_err();
    assert!(error.code == ErrorCode::Overloaded && error.retry_after_ms.is_some(), "{error:?}");
    assert_eq!(host.call_method("Counter", "b", "add", json!([1])).await.unwrap(), 1);
    barrier.wait();
    for request in admitted {
        request.await.unwrap().unwrap();
    }
    assert_eq!(call_counter(&host, "add", json!([1])).await.unwrap(), 3);
}

#[tokio::test]
async fn a_turn_ends_at_its_cpu_limit_or_deadline_even_if_it_ignores_the_error() {
    let host = start_host_with(HostConfig { max_turn_cpu_ms: 20, ..Default::default() });
    assert_refused(call_counter(&host, "addAndLoop", json!([])).await, ErrorCode::LimitExceeded);
    let sql = format!("UPDATE counter SET value = 5; {ENDLESS_QUERY}");
    assert_refused(call_counter(&host, "ignoreError", json!([sql])).await, ErrorCode::LimitExceeded);
    let request = with_timeout(create_sql_request("Counter", "a", &json!([{ "sql": sql }])), 50);
    assert_refused(host.execute_json(request).await, ErrorCode::DeadlineExceeded);
    assert_eq!(call_counter(&host, "add", json!([1])).await.unwrap(), 1);
}

#[tokio::test]
async fn idle_instances_are_evicted() {
    let host = start_host_with(HostConfig { max_cached_instances: 4, ..Default::default() });
    for expected in 0..2 {
        assert_eq!(call_counter(&host, "countCalls", json!([])).await.unwrap(), expected);
    }
    for index in 0..12 {
        // A count above 0 shows that the cache has admitted the instance.
        while host.call_method("Counter", &index.to_string(), "countCalls", json!([])).await.unwrap() == 0 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }
    assert_eq!(call_counter(&host, "countCalls", json!([])).await.unwrap(), 0);
}

/// Uses enough CPU time to need a background permit.
fn run_long_computation(interrupt: &Interrupt) {
    let get_cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let end_time = get_cpu_time() + Duration::from_millis(10);
    while !interrupt.should_stop() && get_cpu_time() < end_time {}
}

#[tokio::test]
async fn a_turn_that_cannot_be_interrupted_holds_up_no_other_long_turn_and_no_hand_off() {
    let barrier = Arc::new(Barrier::new(2));
    let entity_barrier = barrier.clone();
    let class = create_counter_class().with_method("compute", move |_, turn, (blocks,): (bool,)| {
        run_long_computation(turn.get_interrupt());
        Ok(blocks.then(|| [(); 2].map(|()| entity_barrier.wait().is_leader())))
    });
    let config = HostConfig { worker_threads: 1, partition_drain_timeout_ms: 1, ..Default::default() };
    let host = TestHost::start_with_config(create_application(class), config);
    let blocked = spawn_request(&host, create_call("compute", json!([true])));
    tokio::task::yield_now().await;
    barrier.wait();
    host.call_method("Counter", "b", "compute", json!([false])).await.unwrap();
    host.runtime.close_partition(TEST_PARTITION).await.unwrap();
    barrier.wait();
    assert_refused(blocked.await.unwrap(), ErrorCode::NotOwner);
}

/// Holds the waker while it waits for its reservation, which never succeeds.
#[derive(Clone, Default)]
struct WaitingEntity(Arc<Mutex<Option<Waker>>>);

impl Entity for WaitingEntity {
    fn poll_reserve(&mut self, _: &str, waker: &Waker) -> Poll<Result<(), EntityError>> {
        *self.0.lock().unwrap() = Some(waker.clone());
        Poll::Pending
    }

    fn release_reservation(&mut self) {
        *self.0.lock().unwrap() = None;
    }

    fn handle_event(&mut self, _: Event<'_>, _: &mut dyn Turn) -> Result<(), EntityError> {
        unreachable!("poll_reserve never succeeds")
    }
}

/// Adds 1 to the counter once its endless turn is long.
struct LoopingEntity(Arc<AtomicUsize>);

impl Entity for LoopingEntity {
    fn handle_event(&mut self, _: Event<'_>, turn: &mut dyn Turn) -> Result<(), EntityError> {
        while !turn.get_interrupt().should_stop() && !pindb_executor::is_slice_long() {}
        self.0.fetch_add(1, Ordering::Relaxed);
        while !turn.get_interrupt().should_stop() {}
        Ok(())
    }
}

/// The isolate pool wakes one waiter at a time, and wakes the next only when that one polls or stops waiting.
#[tokio::test]
async fn a_woken_entity_stops_waiting_if_its_handler_is_at_the_limit_of_long_turns() {
    const MAX_LONG_TURN_COUNT: usize = 17;
    let (waiter, long_turn_count) = (WaitingEntity::default(), Arc::new(AtomicUsize::new(0)));
    let (entity_waiter, entity_turn_count) = (waiter.clone(), long_turn_count.clone());
    let class = ClassDefinition { name: "Test".into(), methods: ["run".into()].into(), ..Default::default() };
    let application = NativeApplication::default().with_entity_factory(class, move |key| match key.name() {
        "waiter" => Box::new(entity_waiter.clone()),
        _ => Box::new(LoopingEntity(entity_turn_count.clone())),
    });
    let config = HostConfig {
        worker_threads: 1,
        max_turn_cpu_ms: 600_000,
        max_queue_ms: 600_000,
        default_timeout_ms: 600_000,
        max_timeout_ms: 600_000,
        ..Default::default()
    };
    let host = TestHost::start_with_config(Arc::new(application), config);
    let start_call = |name: &str| spawn_request(&host, create_call_request("Test", name, "run", &json!([])));
    let get_waker = || waiter.0.lock().unwrap().clone();
    start_call("waiter");
    wait_until(async || get_waker().is_some()).await;
    (0..MAX_LONG_TURN_COUNT).for_each(|index| drop(start_call(&index.to_string())));
    wait_until(async || long_turn_count.load(Ordering::Relaxed) == MAX_LONG_TURN_COUNT).await;
    get_waker().unwrap().wake();
    wait_until(async || get_waker().is_none()).await;
}
