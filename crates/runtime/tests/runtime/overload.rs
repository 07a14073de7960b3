use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::task::Poll;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::task::JoinSet;

use crate::fixtures::*;

const ENTITY_COUNT: usize = 500;

#[tokio::test]
async fn a_growing_backlog_over_many_entities_is_refused_without_effect_and_a_later_burst_is_served() {
    let class = create_counter_class().with_method("addSlowly", |_, turn, ()| {
        let start_time = tokio::time::Instant::now();
        while start_time.elapsed() < Duration::from_micros(500) {}
        add_amount(turn, 1)
    });
    let config = HostConfig { worker_threads: 1, max_threads: 1, ..Default::default() };
    let host = TestHost::start_with_config(create_application(class), config);
    let mut names = (0..ENTITY_COUNT).cycle().map(|index| index.to_string());
    let mut spawn_calls = |calls: &mut JoinSet<_>, call_count| {
        for name in names.by_ref().take(call_count) {
            let (runtime, request) =
                (host.runtime.clone(), create_call_request("Counter", &name, "addSlowly", &json!([])));
            calls.spawn(async move { runtime.execute(request).await });
        }
    };

    // Each answer brings two calls, which is twice the host's capacity on any machine.
    let (mut calls, mut success_count, mut has_refusal) = (JoinSet::new(), 0, false);
    spawn_calls(&mut calls, 1);
    while let Some(result) = calls.join_next().await {
        match result.unwrap() {
            Ok(_) => success_count += 1,
            Err(error) => {
                assert!(
                    error.message.contains("host.max_queue_ms") && error.retry_after_ms.is_some(),
                    "{error:?}"
                );
                assert_eq!((error.code, error.outcome), (ErrorCode::Overloaded, Outcome::NotApplied));
                has_refusal = true;
            }
        }
        spawn_calls(&mut calls, if has_refusal { 0 } else { 2 });
    }

    tokio::time::sleep(Duration::from_secs(1)).await;
    spawn_calls(&mut calls, 3_000);
    assert!(calls.join_all().await.iter().all(Result::is_ok));
    let mut total = 0;
    for index in 0..ENTITY_COUNT {
        total += get_value(&host, "Counter", &index.to_string()).await.as_i64().unwrap();
    }
    assert_eq!(total, success_count + 3_000);
}

/// A client that queues calls behind a pool of connections shows the host a backlog that never grows.
#[tokio::test]
async fn a_large_level_backlog_is_refused_on_arrival_and_other_entities_are_served() {
    let class = create_counter_class().with_method("addSlowly", |_, turn, ()| {
        let start_time = tokio::time::Instant::now();
        while start_time.elapsed() < Duration::from_millis(2) {}
        add_amount(turn, 1)
    });
    let host = TestHost::start(create_application(class));
    call_counter(&host, "addSlowly", json!([])).await.unwrap();
    let mut calls = JoinSet::new();
    loop {
        let runtime = host.runtime.clone();
        let mut call = Box::pin(async move { runtime.execute(create_call("addSlowly", json!([]))).await });
        match futures::poll!(&mut call) {
            Poll::Ready(Err(error)) => break assert_eq!(error.code, ErrorCode::Overloaded),
            Poll::Ready(Ok(_)) => {}
            Poll::Pending => drop(calls.spawn(call)),
        }
        if calls.len() > 300 {
            calls.join_next().await;
        }
    }
    host.call_method("Counter", "b", "addSlowly", json!([])).await.unwrap();
}

/// Once the queue is empty, only the refusal that the thread remembers can refuse a call.
#[tokio::test(start_paused = true)]
async fn a_refusal_in_an_overload_is_repeated_for_one_millisecond_and_only_for_its_entity_and_method() {
    let class = create_counter_class().with_method("addSlowly", |_, turn, ()| {
        // The first poll moves the clock.
        tokio::time::advance(Duration::from_millis(2)).now_or_never();
        add_amount(turn, 1)
    });
    let host = TestHost::start_simulated(create_application(class), HostConfig::default());
    let start_call = |name, method, arguments| {
        Box::pin(host.runtime.execute(create_call_request("Counter", name, method, &arguments)))
    };
    for name in ["a", "b"] {
        start_call(name, "addSlowly", json!([])).await.unwrap();
    }
    let mut calls = FuturesUnordered::new();
    for call_count in 0.. {
        assert!(call_count < 10_000, "no call was refused");
        let mut call = start_call("a", "addSlowly", json!([]));
        match futures::poll!(&mut call) {
            Poll::Ready(result) => {
                assert_refused(result, ErrorCode::Overloaded);
                break;
            }
            Poll::Pending => calls.push(call),
        }
        if calls.len() > 300 {
            calls.next().await;
        }
    }
    drop(calls);
    let refusal = start_call("a", "addSlowly", json!([])).now_or_never();
    assert_refused(refusal.expect("the refusal is repeated"), ErrorCode::Overloaded);
    assert!(start_call("a", "add", json!([0])).now_or_never().is_none(), "another method is refused");
    assert!(start_call("b", "addSlowly", json!([])).now_or_never().is_none(), "another entity is refused");
    tokio::time::advance(Duration::from_millis(1)).now_or_never();
    start_call("a", "addSlowly", json!([])).await.unwrap();
}

/// Calls 20 entities, and returns the codes of the errors.
async fn send_calls(host: &TestHost, timeout_ms: u64) -> Vec<ErrorCode> {
    let requests =
        (0..20).map(|index| create_call_request("Counter", &index.to_string(), "add", &json!([1])));
    let results =
        join_all(requests.map(|request| host.runtime.execute(with_timeout(request, timeout_ms)))).await;
    Vec::from_iter(results.into_iter().filter_map(|result| Some(result.err()?.code)))
}

/// The entities of `send_calls` are only archived. A call occupies the host's only thread until the flag is dropped.
#[expect(clippy::disallowed_methods, reason = "the method must block its thread")]
async fn start_occupied_host() -> (TestHost, Arc<AtomicBool>) {
    let is_occupied = Arc::new(AtomicBool::new(false));
    let weak_flag = Arc::downgrade(&is_occupied);
    let class = create_counter_class().with_method("occupyThread", move |_, turn, ()| {
        while let Some(flag) = weak_flag.upgrade() {
            flag.store(true, Ordering::Relaxed);
            std::thread::sleep(Duration::from_millis(5));
        }
        add_amount(turn, 1)
    });
    let config = HostConfig { worker_threads: 1, max_threads: 1, ..Default::default() };
    let mut host = TestHost::start_with_config(create_application(class), config);
    assert_eq!(send_calls(&host, 120_000).await, []);
    host.source.set_prefetch_delay(Duration::from_secs(3600));
    host.fail_over();
    spawn_request(&host, create_call("occupyThread", json!([])));
    wait_until(async || is_occupied.load(Ordering::Relaxed)).await;
    (host, is_occupied)
}

#[tokio::test]
async fn first_calls_to_archived_entities_are_refused_once_others_have_expired() {
    let (host, is_occupied) = start_occupied_host().await;
    let refuse_short_calls = async {
        wait_until(async || send_calls(&host, 600).await.contains(&ErrorCode::Overloaded)).await;
        drop(is_occupied);
    };
    let (long_call_errors, ()) = tokio::join!(send_calls(&host, 120_000), refuse_short_calls);
    assert_eq!(long_call_errors, []);
}

#[tokio::test]
async fn a_growing_backlog_of_first_calls_is_refused_before_any_expires() {
    let (host, _is_occupied) = start_occupied_host().await;
    let errors = join_all((0..40).map(async |index| {
        tokio::time::sleep(Duration::from_millis(50 * index)).await;
        send_calls(&host, 2000).await
    }))
    .await;
    assert!(
        !errors.concat().contains(&ErrorCode::DeadlineExceeded),
        "calls expired instead of being refused"
    );
}

#[tokio::test]
async fn a_growing_backlog_of_first_calls_with_time_left_is_served() {
    let (host, is_occupied) = start_occupied_host().await;
    tokio::time::pause();
    let calls = join_all((0..40).map(async |index| {
        tokio::time::sleep(Duration::from_millis(100 * index)).await;
        send_calls(&host, 120_000).await
    }));
    let release_thread = async {
        tokio::time::sleep(Duration::from_secs(30)).await;
        tokio::time::resume();
        drop(is_occupied);
    };
    assert_eq!(tokio::join!(calls, release_thread).0.concat(), []);
}

#[tokio::test]
async fn first_calls_are_refused_by_an_event_loop_that_only_admits_requests() {
    let (host, _is_occupied) = start_occupied_host().await;
    tokio::time::pause();
    let mut calls = Vec::new();
    for _ in 0..100 {
        let mut batch = Box::pin(futures::future::maybe_done(send_calls(&host, 2000)));
        _ = futures::poll!(&mut batch);
        calls.push(batch);
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    tokio::time::sleep(Duration::from_secs(3)).await;
    // The backlog had been growing for 5 s when this batch arrived.
    let last_batch = calls.last_mut().unwrap();
    last_batch.as_mut().await;
    let errors = last_batch.as_mut().take_output().unwrap();
    assert!(!errors.contains(&ErrorCode::DeadlineExceeded), "calls expired instead of being refused");
}

#[tokio::test]
async fn a_commit_that_the_log_cannot_judge_is_refused_without_effect() {
    let host = start_host();
    host.log.set_accepts_reservations(false);
    host.log.set_throughput_unknown(true);
    assert_refused(call_counter(&host, "add", json!([1])).await, ErrorCode::ArchiveBacklog);
    host.log.set_throughput_unknown(false);
    assert_eq!(call_counter(&host, "add", json!([1])).await.unwrap(), 1);
}

#[tokio::test]
async fn first_calls_of_one_method_leave_memory_for_other_requests() {
    let (host, is_occupied) = start_occupied_host().await;
    let _other_charge = host.memory.charge_bytes(255 << 20);
    let mut calls = Vec::new();
    let refusal = loop {
        let request = create_call_request("Counter", &format!("new-{}", calls.len()), "add", &json!([1]));
        let mut call = Box::pin(host.runtime.execute(with_timeout(request, 600_000)));
        match futures::poll!(&mut call) {
            Poll::Ready(result) => break result,
            Poll::Pending => calls.push(call),
        }
    };
    assert_refused(refusal, ErrorCode::Overloaded);
    let mut other_call = Box::pin(host.call_method("Counter", "0", "get", json!([])));
    assert!(futures::poll!(&mut other_call).is_pending(), "another method is refused");
    drop(is_occupied);
    assert_eq!(other_call.await.unwrap(), 1);
    assert!(calls.len() >= 100 && join_all(calls).await.iter().all(Result::is_ok));
    assert_eq!(send_calls(&host, 120_000).await, []);
}

#[tokio::test]
async fn turns_that_wait_for_pages_leave_threads_for_cached_entities() {
    let mut host = start_host_with(HostConfig { worker_threads: 1, max_threads: 8, ..Default::default() });
    assert_eq!(send_calls(&host, 120_000).await, []);
    host.source.enable_pages_on_demand();
    host.source.set_prefetch_delay(Duration::from_secs(3600));
    host.fail_over();
    let (store_lock, read_count) = (Arc::new(tokio::sync::RwLock::new(())), Arc::new(AtomicUsize::new(0)));
    let outage = store_lock.clone().write_owned().await;
    let observed_count = read_count.clone();
    host.source.set_page_read_hook(move || {
        observed_count.fetch_add(1, Ordering::Relaxed);
        drop(futures::executor::block_on(store_lock.read()));
        Ok(())
    });
    let call_cached_entity = async {
        wait_until(async || host.source.get_restore_count() >= 20 && read_count.load(Ordering::Relaxed) >= 6)
            .await;
        for _ in 0..40 {
            host.runtime.execute(with_timeout(create_call("add", json!([1])), 20_000)).await.unwrap();
        }
        assert_eq!(read_count.load(Ordering::Relaxed), 6);
        drop(outage);
    };
    assert_eq!(tokio::join!(send_calls(&host, 120_000), call_cached_entity).0, []);
    assert_eq!(get_value(&host, "Counter", "19").await, 2);
}

#[tokio::test]
async fn request_rates_count_creations_but_no_other_calls() {
    use pindb_protocol::{PartitionHost, RequestRates};
    let host = TestHost::start(create_application(create_counter_class()));
    let add_one = async |name: &str| {
        host.runtime.execute(create_call_request("Counter", name, "add", &json!([1]))).await.unwrap();
    };
    let mut names = (0..).map(|index: u32| index.to_string());
    wait_until(async || {
        add_one(&names.next().unwrap()).await;
        host.runtime.get_request_rates().creations_per_second > 0.0
    })
    .await;
    wait_until(async || {
        add_one("0").await;
        host.runtime.get_request_rates() == RequestRates::default()
    })
    .await;
}
