use pindb_protocol::PartitionHost;

use crate::fixtures::*;

#[tokio::test(start_paused = true)]
async fn an_entity_call_leaves_only_after_its_transaction_is_confirmed() {
    let host = start_simulated_host(HostConfig::default());
    host.log.set_paused(true);
    let call = spawn_request(&host, create_script(json!([["add", 1], ["addTo", "b"]])));
    wait_for_unconfirmed(&host, 1).await;
    run_until_idle().await;
    assert_eq!(host.log.get_unconfirmed_count(), 1);
    host.log.set_paused(false);
    call.await.unwrap().unwrap();
    assert_eq!(get_value(&host, "Counter", "b").await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_rollback_discards_entity_calls() {
    let host = start_simulated_host(HostConfig::default());
    let request = create_script(json!([["sleep", 0], ["add", 1], ["addTo", "b", "detached"], ["fail"]]));
    host.execute_json(request).await.unwrap_err();
    run_until_idle().await;
    assert_eq!(host.log.take_confirmed_records(), []);
    let request = create_script(json!([["sleep", 0], ["add", 1], ["fail"]]));
    assert_refused(host.execute_json(request).await, ErrorCode::ApplicationError);
}

#[tokio::test]
async fn call_depth_is_limited() {
    let host = start_host_with(HostConfig { max_call_depth: 4, ..Default::default() });
    let result = host.execute_json(create_script(json!([["recurse"]]))).await;
    assert!(assert_error(result, ErrorCode::ApplicationError, Outcome::Unknown).contains("depth limit of 4"));
    assert_eq!(get_value(&host, "Script", "a").await, 3);
}

#[tokio::test]
async fn calls_interleave_unless_events_are_blocked() {
    let host = start_host();
    let _sleeping = spawn_request(&host, create_script(json!([["sleep", 600_000]])));
    let blocking =
        create_script(json!([["block", true], ["add", 1], ["sleep", 50], ["add", 1], ["block", false]]));
    let (blocking, read) =
        tokio::join!(biased; host.execute_json(blocking), host.execute_json(create_script(json!([]))));
    assert_eq!([blocking.unwrap(), read.unwrap()], [2, 2]);
}

#[tokio::test(start_paused = true)]
async fn a_deploy_and_a_planned_move_let_started_calls_finish() {
    let host = start_simulated_host(HostConfig { partition_drain_timeout_ms: 60_000, ..Default::default() });
    let request = create_script(json!([["add", 1], ["addTo", "b"], ["add", 1]]));
    host.log.set_paused(true);
    let old_call = spawn_request(&host, request.clone());
    wait_for_unconfirmed(&host, 1).await;
    host.runtime.set_application(create_application(create_counter_class()));
    let new_call = spawn_request(&host, create_script(json!([])));
    run_until_idle().await;
    host.log.set_paused(false);
    assert_eq!(old_call.await.unwrap().unwrap().body, "2");
    assert_eq!(new_call.await.unwrap().unwrap().body, "2");

    host.log.set_paused(true);
    let call = spawn_request(&host, request);
    wait_for_unconfirmed(&host, 1).await;
    let closing = host.runtime.close_partition(TEST_PARTITION);
    host.log.set_paused(false);
    closing.await.unwrap();
    assert_eq!(call.await.unwrap().unwrap().body, "4");
}

#[tokio::test]
async fn a_call_that_never_ends_does_not_block_its_entity_forever() {
    let host = start_host_with(HostConfig { background_work_timeout_ms: 1, ..Default::default() });
    let request = with_timeout(create_script(json!([["block", true], ["sleep", 600_000]])), 200);
    assert_eq!(host.execute_json(request).await.unwrap_err().code, ErrorCode::DeadlineExceeded);
    assert_eq!(host.execute_json(create_script(json!([["add", 1]]))).await.unwrap(), 1);
}
