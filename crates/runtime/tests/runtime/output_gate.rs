use std::time::Duration;

use pindb_protocol::{AppendRefusal, LogEnded, PartitionHost};

use crate::fixtures::*;

#[tokio::test(start_paused = true)]
async fn commits_are_pipelined_and_each_output_waits_for_what_it_observed() {
    let host = start_simulated_host(create_lease_config());
    host.log.set_paused(true);
    let first = spawn_request(&host, create_call("add", json!([1])));
    let second = spawn_request(&host, create_call("add", json!([2])));
    let read = spawn_request(&host, create_call("get", json!([])));
    let failure = spawn_request(&host, create_call("addAndFail", json!([])));
    wait_for_unconfirmed(&host, 2).await;
    assert!(!first.is_finished());

    host.log.confirm_next();
    assert_eq!(first.await.unwrap().unwrap().sequence.0, 1);
    run_until_idle().await;
    assert!(!second.is_finished() && !read.is_finished() && !failure.is_finished());

    host.log.confirm_next();
    assert_eq!(second.await.unwrap().unwrap().body, "3");
    assert_eq!(read.await.unwrap().unwrap().body, "3");
    assert_refused(failure.await.unwrap(), ErrorCode::ApplicationError);
}

#[tokio::test(start_paused = true)]
async fn each_output_without_a_commit_also_waits_for_its_own_quorum_round_by_default() {
    let host = start_simulated_host(HostConfig::default());
    host.log.set_paused(true);
    let requests = [("add", json!([1])), ("add", json!([2])), ("get", json!([])), ("addAndFail", json!([]))]
        .map(|(method, arguments)| spawn_request(&host, create_call(method, arguments)));
    wait_for_unconfirmed(&host, 4).await;
    for confirmed_count in 0..4 {
        run_until_idle().await;
        let expected: [bool; 4] = std::array::from_fn(|index| index < confirmed_count);
        assert_eq!(requests.each_ref().map(|request| request.is_finished()), expected);
        host.log.confirm_next();
    }
    let [first, second, read, failure] = requests;
    assert_eq!(first.await.unwrap().unwrap().sequence.0, 1);
    assert_eq!(second.await.unwrap().unwrap().body, "3");
    assert_eq!(read.await.unwrap().unwrap().body, "3");
    assert_refused(failure.await.unwrap(), ErrorCode::ApplicationError);
}

#[tokio::test]
async fn a_sealed_log_gives_writes_unknown_and_reads_not_applied() {
    for (config, quorum_round_count) in [(create_lease_config(), 0), (HostConfig::default(), 1)] {
        let mut host = start_host_with(config);
        call_counter(&host, "add", json!([1])).await.unwrap();
        host.log.set_paused(true);
        let write = spawn_request(&host, create_call("add", json!([10])));
        let read = spawn_request(&host, create_call("get", json!([])));
        wait_for_unconfirmed(&host, 1 + quorum_round_count).await;
        host.log.seal();
        assert_error(write.await.unwrap(), ErrorCode::NoOwner, Outcome::Unknown);
        assert_refused(read.await.unwrap(), ErrorCode::NotOwner);
        assert_refused(call_counter(&host, "get", json!([])).await, ErrorCode::NotOwner);
        host.fail_over();
        assert_eq!(call_counter(&host, "add", json!([1])).await.unwrap(), 2);
    }
}

#[tokio::test]
async fn a_valid_lease_answers_no_read_by_default() {
    let host = start_host();
    host.log.set_paused(true);
    let mut request = create_call("get", json!([]));
    request.sender_time_ms = Some(0);
    let read = spawn_request(&host, request);
    wait_for_unconfirmed(&host, 1).await;
    host.log.seal();
    assert_refused(read.await.unwrap(), ErrorCode::NotOwner);
}

#[tokio::test]
async fn reads_use_the_lease_and_otherwise_a_quorum_round() {
    let host = start_host_with(create_lease_config());
    host.log.set_paused(true);
    assert_eq!(call_counter(&host, "get", json!([])).await.unwrap(), 0);
    for is_quorum_read in [true, false] {
        host.log.set_lease_expired(!is_quorum_read);
        let mut request = create_call("get", json!([]));
        request.is_quorum_read = is_quorum_read;
        let read = spawn_request(&host, request);
        wait_for_unconfirmed(&host, 1).await;
        assert!(!read.is_finished());
        host.log.confirm_next();
        assert_eq!(read.await.unwrap().unwrap().body, "0");
    }
}

#[tokio::test]
async fn a_deadline_gives_not_applied_only_if_nothing_is_ever_committed() {
    let host = start_host();
    host.log.set_paused(true);
    let requests: Vec<_> = (0..500)
        .map(|index| spawn_request(&host, with_timeout(create_call("add", json!([1])), index % 20)))
        .collect();
    let mut unknown_count = 0;
    for request in requests {
        let error = request.await.unwrap().unwrap_err();
        assert_eq!(error.code, ErrorCode::DeadlineExceeded);
        unknown_count += i64::from(error.outcome == Outcome::Unknown);
    }
    host.log.set_lease_expired(true);
    assert_refused(
        host.execute_json(with_timeout(create_call("get", json!([])), 20)).await,
        ErrorCode::DeadlineExceeded,
    );
    host.log.set_paused(false);
    assert_eq!(get_value(&host, "Counter", "a").await, unknown_count);
}

#[tokio::test]
async fn a_refused_append_or_failed_method_changes_nothing() {
    let mut host = start_host();
    call_counter(&host, "add", json!([1])).await.unwrap();
    let refusals = [
        (AppendRefusal::NoQuorum, ErrorCode::NoQuorum),
        (AppendRefusal::Backlog { retry_after: Duration::from_secs(1) }, ErrorCode::ArchiveBacklog),
        (AppendRefusal::TooLarge { commit_bytes: 2, limit_bytes: 1 }, ErrorCode::TooLarge),
    ];
    for (refusal, code) in refusals {
        host.log.set_refusal(Some(refusal));
        assert_refused(call_counter(&host, "add", json!([10])).await, code);
        assert_refused(host.run_sql("Counter", "a", "DELETE FROM counter").await, code);
        assert_eq!(get_value(&host, "Counter", "a").await, 1);
    }
    host.log.set_refusal(None);
    for method in ["addAndFail", "addAndPanic"] {
        call_counter(&host, "countCalls", json!([])).await.unwrap();
        assert_refused(call_counter(&host, method, json!([])).await, ErrorCode::ApplicationError);
        assert_eq!(
            call_counter(&host, "countCalls", json!([])).await.unwrap(),
            0,
            "memory survived a rollback"
        );
    }
    assert_eq!(call_counter(&host, "add", json!([1])).await.unwrap(), 2);
    host.fail_over();
    assert_eq!(get_value(&host, "Counter", "a").await, 2);
}

#[tokio::test(start_paused = true)]
async fn closing_a_partition_waits_for_its_commits() {
    for is_sealed in [false, true] {
        let host = start_simulated_host(HostConfig { partition_drain_timeout_ms: 1, ..Default::default() });
        host.log.set_paused(true);
        let write = spawn_request(&host, create_call("add", json!([1])));
        wait_for_unconfirmed(&host, 1).await;
        let closing = tokio::spawn(host.runtime.close_partition(TEST_PARTITION));
        assert_refused(call_counter(&host, "add", json!([1])).await, ErrorCode::NotOwner);
        run_until_idle().await;
        assert!(!closing.is_finished());
        if is_sealed {
            host.log.seal()
        } else {
            host.log.confirm_next()
        }
        assert_eq!(closing.await.unwrap(), if is_sealed { Err(LogEnded) } else { Ok(()) });
        assert_eq!(write.await.unwrap().is_err(), is_sealed);
    }
}

#[tokio::test]
async fn bad_requests_name_their_cause() {
    let host = start_host();
    assert_refused(host.call_method("Missing", "a", "get", json!([])).await, ErrorCode::UnknownClass);
    assert_refused(call_counter(&host, "missing", json!([])).await, ErrorCode::UnknownMethod);
    assert_refused(
        host.execute_json(with_key(create_call("get", json!([])), "")).await,
        ErrorCode::BadRequest,
    );
    for (depth, code) in [(127, ErrorCode::ApplicationError), (128, ErrorCode::BadRequest)] {
        let nested = (0..depth).fold(json!("\\\"[{"), |value, _| json!([value]));
        assert_refused(call_counter(&host, "add", json!([nested])).await, code);
    }
    for arguments in [&b"{}"[..], b"[1", b"[1] x", b"[\"\xff\"]"] {
        let request = Request::new(
            create_key("a"),
            Operation::Call { method: "add".into(), arguments: arguments.into() },
        );
        assert!(
            assert_refused(host.execute_json(request).await, ErrorCode::BadRequest).contains("JSON array")
        );
    }
}

#[tokio::test]
async fn throttling_delays_only_the_responses_to_writes_and_never_past_their_deadline() {
    let host = start_host();
    host.log.set_throttle_delay(Duration::from_secs(600));
    let throttled = spawn_request(&host, with_timeout(create_call("add", json!([1])), 3_600_000));
    wait_until(async || get_value(&host, "Counter", "a").await == 1).await;
    let urgent = with_timeout(create_call("add", json!([1])), 4000);
    assert_eq!(host.execute_json(urgent).await.unwrap(), 2);
    assert!(!throttled.is_finished());
}

#[tokio::test]
async fn ordered_call_is_sent_to_the_next_owner_only_if_no_later_call_may_have_had_an_effect() {
    let host = start_host();
    host.log.set_paused(true);
    host.log.set_lease_expired(true);
    let [first_read, write, last_read] =
        [(1, "get", "[]"), (2, "add", "[1]"), (3, "get", "[]")].map(|(index, method, arguments)| {
            let order = json!({ "stream_id": 1, "index": index, "predecessor_index": index - 1 });
            let order = serde_json::from_value(order).unwrap();
            let operation =
                Operation::OrderedCall { method: method.into(), arguments: arguments.into(), order };
            spawn_request(&host, Request::new(create_key("a"), operation))
        });
    wait_for_unconfirmed(&host, 3).await;
    host.log.seal();
    // A router repeats a call after `NotOwner`, and this one would then see the write.
    assert_refused(first_read.await.unwrap(), ErrorCode::Unavailable);
    assert_error(write.await.unwrap(), ErrorCode::NoOwner, Outcome::Unknown);
    assert_refused(last_read.await.unwrap(), ErrorCode::NotOwner);
}
