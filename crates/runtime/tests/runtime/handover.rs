//! What a planned move or a deploy lets finish, and what it makes wait.

use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use pindb_protocol::{EntityKey, PartitionHost};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

use crate::fixtures::*;

fn with_depth(mut request: Request, call_depth: u32) -> Request {
    request.call_depth = call_depth;
    request
}

#[tokio::test(start_paused = true)]
async fn a_drain_admits_an_entity_call_only_if_it_may_wait_for_it() {
    let host = start_simulated_host(HostConfig::default());
    let call = spawn_request(&host, create_script(json!([["sleep", 1000], ["addTo", "b"]])));
    run_until_idle().await;
    let start_time = Instant::now();
    let closing = host.runtime.close_partition(TEST_PARTITION);
    let unrelated_call = with_depth(create_script(json!([["add", 1], ["sleep", 4000]])), 1);
    assert_refused(host.execute_json(unrelated_call).await, ErrorCode::NotOwner);
    closing.await.unwrap();
    call.await.unwrap().unwrap();
    assert!(start_time.elapsed() < Duration::from_secs(2));
}

#[tokio::test(start_paused = true)]
async fn a_drain_serves_short_calls_while_it_waits_for_a_long_one() {
    let host = start_simulated_host(HostConfig::default());
    let create_long_call = || create_script(json!([["sleep", 3000]]));
    host.execute_json(create_long_call()).await.unwrap();
    call_counter(&host, "add", json!([1])).await.unwrap();
    let call = spawn_request(&host, create_long_call());
    run_until_idle().await;
    let closing = host.runtime.close_partition(TEST_PARTITION);
    sleep(Duration::from_secs(1)).await;
    assert_eq!(call_counter(&host, "add", json!([1])).await.unwrap(), 2);
    assert_refused(host.execute_json(create_long_call()).await, ErrorCode::NotOwner);
    closing.await.unwrap();
    call.await.unwrap().unwrap();
    assert_refused(call_counter(&host, "add", json!([1])).await, ErrorCode::NotOwner);
}

#[tokio::test(start_paused = true)]
async fn a_drain_does_not_wait_for_a_stream_of_calls_that_it_refuses() {
    let host = start_simulated_host(HostConfig::default());
    #[expect(clippy::async_yields_async, reason = "the call is returned after its first poll")]
    let start_call = async || {
        let mut call = Box::pin(futures::future::maybe_done(call_counter(&host, "add", json!([1]))));
        _ = futures::poll!(&mut call);
        call
    };
    let (closing, start_time) = (tokio::spawn(host.runtime.close_partition(TEST_PARTITION)), Instant::now());
    let mut call = start_call().await;
    // As on a busy event loop, each call arrives before the previous one has been polled for its answer.
    while !closing.is_finished() {
        sleep(Duration::from_millis(10)).await;
        let mut previous_call = std::mem::replace(&mut call, start_call().await);
        previous_call.as_mut().await;
        assert_refused(previous_call.as_mut().take_output().unwrap(), ErrorCode::NotOwner);
    }
    assert!(start_time.elapsed() < Duration::from_secs(1), "the drain took {:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_drain_does_not_wait_until_a_caller_takes_its_result() {
    let host = start_simulated_host(HostConfig::default());
    let mut call = Box::pin(call_counter(&host, "add", json!([1])));
    assert!(futures::poll!(&mut call).is_pending());
    sleep(Duration::from_secs(1)).await;
    let start_time = Instant::now();
    host.runtime.close_partition(TEST_PARTITION).await.unwrap();
    assert!(start_time.elapsed() < Duration::from_secs(1), "the drain took {:?}", start_time.elapsed());
    assert_eq!(call.await.unwrap(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_move_waits_for_the_quorum_round_of_an_output_without_a_commit() {
    let host = start_simulated_host(HostConfig::default());
    host.execute_json(create_script(json!([["add", 1]]))).await.unwrap();
    host.log.set_paused(true);
    let request = with_timeout(create_script(json!([["addTo", "b", "detached"]])), 100);
    host.execute_json(request).await.unwrap_err();
    let closing = tokio::spawn(host.runtime.close_partition(TEST_PARTITION));
    run_until_idle().await;
    assert!(!closing.is_finished());
    host.log.set_paused(false);
    closing.await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn calls_that_wait_for_a_deploy_or_an_event_block_are_no_overload() {
    for is_deployed in [true, false] {
        let host = start_simulated_host(HostConfig::default());
        let steps = json!([["block", !is_deployed], ["sleep", 6000], ["block", false]]);
        let mut calls = vec![spawn_request(&host, with_timeout(create_script(steps), 30_000))];
        run_until_idle().await;
        if is_deployed {
            host.runtime.set_application(create_application(create_counter_class()));
        }
        for _ in 0..120 {
            calls.push(spawn_request(&host, with_timeout(create_script(json!([])), 30_000)));
            run_until_idle().await;
        }
        for call in calls {
            call.await.unwrap().unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn old_code_accepts_a_deferred_entity_call_once_it_awaits_an_entity() {
    let host = start_simulated_host(HostConfig::default());
    let old_call =
        spawn_request(&host, create_script(json!([["sleep", 1000], ["addTo", "b"], ["sleep", 3000]])));
    run_until_idle().await;
    host.runtime.set_application(create_application(create_counter_class()));
    let client_call = spawn_request(&host, create_script(json!([["add", 10]])));
    run_until_idle().await;
    let entity_call = with_depth(create_script(json!([["add", 1]])), 2);
    assert_eq!(host.execute_json(entity_call).await.unwrap(), 1);
    assert_eq!(old_call.await.unwrap().unwrap().body, "1");
    assert_eq!(client_call.await.unwrap().unwrap().body, "11");
}

#[tokio::test(start_paused = true)]
async fn old_code_that_accepts_entity_calls_is_reset_after_the_deploy_timeout() {
    let host = start_simulated_host(HostConfig { deploy_drain_timeout_ms: 3000, ..HostConfig::default() });
    // The callee blocks its events, so the background call stays unanswered.
    let mut blocking_request =
        with_timeout(create_script(json!([["block", true], ["sleep", 20_000]])), 30_000);
    blocking_request.key = EntityKey::new("Script", "b").unwrap();
    let _blocking_call = spawn_request(&host, blocking_request);
    run_until_idle().await;
    host.execute_json(create_script(json!([["callInBackground", "b"]]))).await.unwrap();
    host.runtime.set_application(create_application(create_counter_class()));
    let start_time = Instant::now();
    let entity_call = with_depth(with_timeout(create_script(json!([["sleep", 10_000]])), 30_000), 2);
    let error = host.execute_json(entity_call).await.unwrap_err();
    assert!(error.message.contains("host.deploy_drain_timeout_ms"), "{error}");
    assert!((3..6).contains(&start_time.elapsed().as_secs()));
}

/// Repeats an optional move until the partition is closed, and returns the time until then.
fn spawn_optional_move(host: &TestHost) -> JoinHandle<Duration> {
    let (runtime, start_time) = (host.runtime.clone(), Instant::now());
    tokio::spawn(async move {
        while !(runtime.wait_before_move(TEST_PARTITION).await
            && runtime.try_close_partition(TEST_PARTITION).await.unwrap())
        {}
        start_time.elapsed()
    })
}

fn create_long_writer(duration_ms: u64) -> Request {
    with_timeout(create_script(json!([["add", 1], ["sleep", duration_ms], ["add", 1]])), 120_000)
}

#[tokio::test(start_paused = true)]
async fn a_long_call_postpones_an_optional_move_while_the_partition_serves_every_request() {
    for request in [create_long_writer(90_000), with_key(create_long_writer(90_000), "key")] {
        let host = start_simulated_host(HostConfig::default());
        let call = spawn_request(&host, request);
        run_until_idle().await;
        let moving = spawn_optional_move(&host);
        sleep(Duration::from_secs(30)).await;
        host.execute_json(create_script(json!([["sleep", 2000]]))).await.unwrap();
        assert_eq!(call.await.unwrap().unwrap().body, "2");
        assert!(moving.await.unwrap() < Duration::from_secs(91));
    }
}

#[tokio::test(start_paused = true)]
async fn a_move_is_not_postponed_for_a_repeatable_call_or_beyond_a_deadline() {
    let long_poll = || create_script(json!([["sleep", 100_000]]));
    for (request, max_seconds) in
        [(with_key(with_timeout(long_poll(), 120_000), "key"), 6), (with_timeout(long_poll(), 12_000), 16)]
    {
        let host = start_simulated_host(HostConfig::default());
        let _call = spawn_request(&host, request);
        run_until_idle().await;
        assert!(spawn_optional_move(&host).await.unwrap() < Duration::from_secs(max_seconds));
    }
}

#[tokio::test(start_paused = true)]
async fn a_retry_postpones_an_optional_move_past_the_deadline_of_the_first_request() {
    let host = start_simulated_host(HostConfig::default());
    let request = with_key(create_long_writer(40_000), "key");
    let _first_call = spawn_request(&host, with_timeout(request.clone(), 2000));
    sleep(Duration::from_secs(3)).await;
    let retry = spawn_request(&host, request);
    run_until_idle().await;
    let moving = spawn_optional_move(&host);
    assert_eq!(retry.await.unwrap().unwrap().body, "2");
    moving.await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_required_move_has_one_deadline_whether_or_not_the_client_still_waits() {
    for is_abandoned in [false, true] {
        let host = start_simulated_host(HostConfig::default());
        let call = spawn_request(&host, create_long_writer(100_000));
        run_until_idle().await;
        if is_abandoned {
            call.abort();
        }
        let start_time = Instant::now();
        host.runtime.close_partition(TEST_PARTITION).await.unwrap();
        assert_eq!(start_time.elapsed().as_secs(), 5);
        if !is_abandoned {
            assert_eq!(call.await.unwrap().unwrap_err().outcome, Outcome::Unknown);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_drain_admits_no_short_call_that_its_deadline_would_end() {
    let host = start_simulated_host(HostConfig::default());
    // The long call is unanswered, so it does not count for the method's mean duration.
    host.execute_json(create_long_writer(400)).await.unwrap();
    let _long_call = spawn_request(&host, create_long_writer(100_000));
    run_until_idle().await;
    let (closing, mut calls) = (tokio::spawn(host.runtime.close_partition(TEST_PARTITION)), Vec::new());
    for _ in 0..49 {
        calls.push(spawn_request(&host, create_long_writer(400)));
        sleep(Duration::from_millis(100)).await;
    }
    closing.await.unwrap().unwrap();
    let errors = Vec::from_iter(join_all(calls).await.into_iter().filter_map(|result| result.unwrap().err()));
    assert!(
        errors.len() <= 12 && errors.iter().all(|error| error.outcome == Outcome::NotApplied),
        "{errors:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn an_optional_move_ends_none_of_the_overlapping_calls() {
    for (duration_ms, should_move) in [(800, true), (2000, false), (30_000, false)] {
        let host = start_simulated_host(HostConfig::default());
        let mut calls = vec![spawn_request(&host, create_long_writer(duration_ms))];
        run_until_idle().await;
        let moving = spawn_optional_move(&host);
        while !moving.is_finished() && calls.len() < 200 {
            sleep(Duration::from_millis(500)).await;
            calls.push(spawn_request(&host, create_long_writer(duration_ms)));
        }
        assert_eq!(moving.is_finished(), should_move, "duration_ms is {duration_ms}");
        moving.await.unwrap();
        let mut errors = join_all(calls).await.into_iter().filter_map(|result| result.unwrap().err());
        assert!(errors.all(|error| error.outcome == Outcome::NotApplied), "duration_ms is {duration_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_transfer_postpones_an_optional_move_while_it_makes_progress() {
    let host = start_simulated_host(HostConfig::default());
    call_counter(&host, "add", json!([1])).await.unwrap();
    let request = Request::new(create_key("a"), Operation::Inspect);
    let export = host.runtime.export_database(&request).await.unwrap();
    let file = export.chunks.try_collect::<Vec<_>>().await.unwrap().concat();

    let _idle_export = host.runtime.export_database(&request).await.unwrap();
    assert!(!host.runtime.wait_before_move(TEST_PARTITION).await);
    sleep(Duration::from_secs(10)).await;
    assert!(host.runtime.wait_before_move(TEST_PARTITION).await);

    let chunks = stream::iter(file.chunks(file.len().div_ceil(8))).then(async |chunk| {
        sleep(Duration::from_secs(4)).await;
        Ok(chunk.to_vec().into())
    });
    let (key, moving) = (create_key("b"), spawn_optional_move(&host));
    host.runtime.import_database(&key, chunks, Default::default()).await.unwrap();
    assert!(moving.await.unwrap() < Duration::from_secs(33));
}

#[tokio::test(start_paused = true)]
async fn a_call_that_a_drain_has_started_gets_the_whole_timeout() {
    for is_abandoned in [false, true] {
        let host = start_simulated_host(HostConfig::default());
        host.execute_json(create_long_writer(1)).await.unwrap();
        let _first_call = spawn_request(&host, create_long_writer(3000));
        run_until_idle().await;
        let (closing, start_time) = (host.runtime.close_partition(TEST_PARTITION), Instant::now());
        sleep(Duration::from_millis(2700)).await;
        let second_call = spawn_request(&host, create_long_writer(4500));
        run_until_idle().await;
        if is_abandoned {
            second_call.abort();
        }
        closing.await.unwrap();
        assert_eq!(start_time.elapsed().as_secs(), 7);
        if !is_abandoned {
            assert_eq!(second_call.await.unwrap().unwrap().body, "6");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_optional_move_ends_no_long_call_that_starts_while_it_waits_for_a_short_one() {
    let host = start_simulated_host(HostConfig::default());
    let short_call = spawn_request(&host, create_long_writer(900));
    run_until_idle().await;
    let moving = spawn_optional_move(&host);
    sleep(Duration::from_millis(500)).await;
    assert_eq!(host.execute_json(create_long_writer(20_000)).await.unwrap(), 4);
    short_call.await.unwrap().unwrap();
    moving.await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_cancelled_drain_starts_its_held_calls_and_the_next_one_waits_for_them() {
    let host = start_simulated_host(HostConfig::default());
    let long_call = spawn_request(&host, create_long_writer(2000));
    run_until_idle().await;
    let closing = host.runtime.try_close_partition(TEST_PARTITION);
    let request = create_call_request("Script", "other", "run", &json!([["sleep", 4000]]));
    let held_read = spawn_request(&host, with_key(request, "key"));
    assert_eq!(closing.await, Ok(false));
    long_call.await.unwrap().unwrap();
    assert_eq!(host.runtime.try_close_partition(TEST_PARTITION).await, Ok(true));
    assert_eq!(held_read.await.unwrap().unwrap().body, "0");
}

#[tokio::test(start_paused = true)]
async fn a_cancellable_drain_does_not_wait_for_the_calls_that_it_holds() {
    let host = start_simulated_host(HostConfig::default());
    let running_call = spawn_request(&host, create_long_writer(600));
    run_until_idle().await;
    let (closing, start_time) = (host.runtime.try_close_partition(TEST_PARTITION), Instant::now());
    let mut batch_call = create_script(json!([]));
    batch_call.operation.set_call_order(Some(CallOrder::new(1, 1, 0)));
    let held_calls = [create_script(json!([])), batch_call].map(|request| spawn_request(&host, request));
    assert_eq!(closing.await, Ok(true));
    assert!(start_time.elapsed() < Duration::from_secs(1), "the drain took {:?}", start_time.elapsed());
    running_call.await.unwrap().unwrap();
    for call in held_calls {
        assert_refused(call.await.unwrap(), ErrorCode::NotOwner);
    }
}

/// Sends random calls while an optional move is retried. Returns the number of calls that have failed after an effect.
async fn count_calls_ended_by_optional_move(seed: u64) -> usize {
    let (host, mut random) = (start_simulated_host(HostConfig::default()), StdRng::seed_from_u64(seed));
    let (mut calls, mut increments, mut moving) = (Vec::new(), Vec::new(), None);
    for index in 0..200 {
        if random.random_ratio(1, 8) {
            let durations_ms = [[0, 0, 2500], [1, 900, 8000]];
            let [delay_ms, duration_ms] = durations_ms.map(|choices| choices[random.random_range(0..3)]);
            let steps = json!([["sleep", delay_ms], ["add", 1], ["sleep", duration_ms], ["add", 1]]);
            let request = with_timeout(create_script(steps), 120_000);
            // A keyed call postpones no move until its first write.
            let request = if random.random() { with_key(request, &index.to_string()) } else { request };
            calls.push(spawn_request(&host, request));
        }
        let increment = create_call_request("Script", "ordered", "run", &json!([["add", 1]]));
        increments.push(spawn_request(&host, with_timeout(increment, 120_000)));
        sleep(Duration::from_millis(random.random_range(1..300))).await;
        if index == 10 {
            moving = Some(spawn_optional_move(&host));
        }
    }
    moving.unwrap().await.unwrap();
    for (index, increment) in increments.into_iter().enumerate() {
        match increment.await.unwrap() {
            Ok(response) => assert_eq!(response.body, (index + 1).to_string(), "seed {seed}"),
            result => drop(assert_refused(result, ErrorCode::NotOwner)),
        }
    }
    let errors = join_all(calls).await.into_iter().filter_map(|result| result.unwrap().err());
    errors.filter(|error| error.outcome != Outcome::NotApplied).count()
}

#[tokio::test(start_paused = true)]
async fn optional_moves_neither_end_nor_reorder_random_calls() {
    for seed in 0..40 {
        assert_eq!(count_calls_ended_by_optional_move(seed).await, 0, "seed {seed}");
    }
}

#[cfg(feature = "mutations")]
#[tokio::test(start_paused = true)]
async fn the_seeds_catch_a_drain_that_is_never_cancelled() {
    pindb_protocol::Mutation::set_active(Some(pindb_protocol::Mutation::NeverCancelDrain));
    let ended_counts = stream::iter(0..40).then(count_calls_ended_by_optional_move);
    assert!(ended_counts.any(async |ended_count| ended_count > 0).await);
}
