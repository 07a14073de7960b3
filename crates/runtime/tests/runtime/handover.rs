//! What a planned move or a deploy lets finish, and what it makes wait.

use std::time::Duration;

use pindb_protocol::{EntityKey, PartitionHost};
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
