use crate::fixtures::*;

#[tokio::test]
async fn a_retry_returns_the_first_response_also_after_a_failover() {
    let mut host = start_host();
    let requests = [
        with_key(create_call("add", json!([1])), "write"),
        with_key(create_call("get", json!([])), "read"),
        with_key(
            create_sql_request("Counter", "a", &json!([{"sql": "UPDATE counter SET value = value + 1"}])),
            "sql",
        ),
    ];
    let mut responses = Vec::new();
    for request in &requests {
        responses.push(host.runtime.execute(request.clone()).await.unwrap());
    }
    for _ in 0..2 {
        for (request, expected) in requests.iter().zip(&responses) {
            assert_eq!(host.runtime.execute(request.clone()).await.unwrap(), *expected);
        }
        host.fail_over();
    }
    assert_refused(
        host.execute_json(with_key(create_call("add", json!([2])), "write")).await,
        ErrorCode::IdempotencyKeyReused,
    );
    assert_eq!(get_value(&host, "Counter", "a").await, 2);
}

#[tokio::test(start_paused = true)]
async fn a_retry_waits_for_the_first_commit_and_shares_its_loss() {
    for (config, quorum_round_count) in [(create_lease_config(), 0), (HostConfig::default(), 1)] {
        let mut host = start_simulated_host(config);
        let request = with_key(create_call("add", json!([1])), "key");
        host.log.set_paused(true);
        let attempts = [spawn_request(&host, request.clone()), spawn_request(&host, request.clone())];
        wait_for_unconfirmed(&host, 1 + quorum_round_count).await;
        run_until_idle().await;
        host.fail_over();
        for attempt in attempts {
            attempt.await.unwrap().unwrap_err();
        }
        assert_eq!(host.execute_json(request).await.unwrap(), 1);
    }
}

#[tokio::test]
async fn a_retry_joins_an_asynchronous_call_that_is_running() {
    let host = start_host();
    let request = with_key(create_script(json!([["add", 1], ["sleep", 50], ["add", 1]])), "key");
    let (first, second) =
        tokio::join!(host.execute_json(request.clone()), host.execute_json(request.clone()));
    assert_eq!([first.unwrap(), second.unwrap(), host.execute_json(request).await.unwrap()], [2, 2, 2]);
}

#[tokio::test]
async fn a_partly_applied_call_is_never_repeated() {
    let mut host = start_host();
    let failing =
        with_key(create_script(json!([["add", 1], ["sleep", 0], ["add", 10], ["fail"]])), "failing");
    for _ in 0..2 {
        assert_error(host.execute_json(failing.clone()).await, ErrorCode::ApplicationError, Outcome::Unknown);
    }
    let interrupted = with_key(create_script(json!([["add", 1], ["sleep", 600_000]])), "interrupted");
    let first = spawn_request(&host, interrupted.clone());
    wait_until(async || get_value(&host, "Script", "a").await == 2).await;
    host.fail_over();
    assert_error(first.await.unwrap(), ErrorCode::NoOwner, Outcome::Unknown);
    assert_error(host.execute_json(interrupted).await, ErrorCode::CallInterrupted, Outcome::Unknown);
    assert_eq!(get_value(&host, "Script", "a").await, 2);
}

#[tokio::test(start_paused = true)]
async fn an_entity_call_from_a_new_entity_is_not_repeated() {
    let host = start_simulated_host(HostConfig::default());
    for _ in 0..2 {
        for mode in ["awaited", "detached"] {
            let request = create_call_request("Script", mode, "run", &json!([["addTo", "b", mode]]));
            host.execute_json(with_key(request, "key")).await.unwrap();
        }
        wait_until(async || get_value(&host, "Counter", "b").await.as_i64() >= Some(2)).await;
    }
    run_until_idle().await;
    assert_eq!(get_value(&host, "Counter", "b").await, 2);
}

#[tokio::test]
async fn keys_expire_by_age_and_sooner_on_a_busy_entity() {
    for (max_commits, age_seconds, is_expired) in
        [(10, 500, false), (10, 700, true), (9999, 700, false), (9999, 90_000, true)]
    {
        let host = start_host_with(HostConfig { idempotency_max_commits: max_commits, ..Default::default() });
        let add = async |index: u32| {
            host.execute_json(with_key(create_call("add", json!([1])), &index.to_string())).await.unwrap()
        };
        add(0).await;
        host.environment.set_wall_clock_offset_ms(age_seconds * 1000);
        for index in 1..300 {
            add(index).await;
        }
        assert_eq!(add(0).await, if is_expired { 301 } else { 1 });
        assert_eq!(add(1).await, 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_result_that_the_instance_keeps_for_retries_makes_a_lost_response_unknown() {
    let host = start_simulated_host(HostConfig::default());
    let request = with_key(create_script(json!([["sleep", 0]])), "key");
    host.log.set_paused(true);
    host.log.set_lease_expired(true);
    let result = host.execute_json(with_timeout(request.clone(), 100)).await;
    assert_error(result, ErrorCode::DeadlineExceeded, Outcome::Unknown);
    host.log.set_paused(false);
    assert_eq!(host.execute_json(create_script(json!([["add", 1]]))).await.unwrap(), 1);
    assert_eq!(host.execute_json(request).await.unwrap(), 0);
}

#[tokio::test]
async fn another_encoding_of_the_same_values_is_the_same_request() {
    let host = start_host();
    let send_call = async |arguments: &'static str| {
        let operation = Operation::Call { method: "ignoreError".into(), arguments: arguments.into() };
        host.runtime.execute(with_key(Request::new(create_key("a"), operation), "key")).await
    };
    let expected = send_call(r#"[ "DELETE FROM \"counter\" " ]"#).await.unwrap();
    assert_eq!(send_call(r#"["DELETE FROM \"counter\" "]"#).await.unwrap(), expected);
    assert_refused(send_call(r#"["DELETE FROM \"counter\""]"#).await, ErrorCode::IdempotencyKeyReused);

    let send_batch = async |body: &'static str| {
        let operation = Operation::Sql { body: body.into(), read_only: false };
        host.runtime.execute(with_key(Request::new(create_key("a"), operation), "batch")).await
    };
    let expected = send_batch(r#"{"statements": [{"sql": "SELECT 1", "params": []}]}"#).await.unwrap();
    assert_eq!(send_batch(r#"{"statements":[{"sql":"SELECT 1"}]}"#).await.unwrap(), expected);
    assert_refused(
        send_batch(r#"{"statements":[{"sql":"SELECT 2"}]}"#).await,
        ErrorCode::IdempotencyKeyReused,
    );
}

#[tokio::test]
async fn a_retry_gets_its_result_although_a_migration_fails() {
    let host = start_host();
    let request = with_key(create_call("add", json!([1])), "key");
    let expected = host.runtime.execute(request.clone()).await.unwrap();
    let migration =
        "CREATE TABLE seats (id INTEGER PRIMARY KEY, next REFERENCES seats DEFERRABLE INITIALLY DEFERRED);
        INSERT INTO seats VALUES (1, 2)";
    host.runtime.set_application(create_application(create_counter_class().with_migration(migration)));
    assert_refused(call_counter(&host, "get", json!([])).await, ErrorCode::MigrationFailed);
    assert_eq!(host.runtime.execute(request).await.unwrap(), expected);
}

#[tokio::test(start_paused = true)]
async fn overlapping_reads_of_a_new_name_store_nothing_and_keep_their_sequence() {
    let host = start_simulated_host(HostConfig::default());
    let request = with_key(create_script(json!([["sleep", 100]])), "key");
    let first = spawn_request(&host, request.clone());
    run_until_idle().await;
    let _long_poll = spawn_request(&host, create_script(json!([["sleep", 20_000]])));
    let expected = first.await.unwrap().unwrap();
    assert_eq!(expected.sequence.0, 0);
    host.run_sql("Script", "a", "UPDATE counter SET value = 5").await.unwrap();
    assert_eq!(host.runtime.execute(request.clone()).await.unwrap(), expected);
    host.execute_json(create_script(json!([["add", 1]]))).await.unwrap();
    assert_eq!(host.runtime.execute(request).await.unwrap(), expected);
}

#[tokio::test]
async fn a_replacement_keeps_the_keys_of_the_old_database() {
    for keeps_idempotency_keys in [true, false] {
        let (host, key) = (start_host(), create_key("a"));
        let add = async |key| host.execute_json(with_key(create_call("add", json!([1])), key)).await;
        add("earlier").await.unwrap();
        host.archive_log();
        let restored = pindb_protocol::PartitionSource::restore_entity(&*host.source, &key).await.unwrap();
        add("later").await.unwrap();
        let options = ImportOptions { keeps_idempotency_keys, ..Default::default() };
        host.runtime.restore_database(&key, restored, options).await.unwrap();
        assert_eq!(add("earlier").await.is_ok(), keeps_idempotency_keys);
        assert_error(add("later").await, ErrorCode::ResultErased, Outcome::Unknown);
        assert_eq!(get_value(&host, "Counter", "a").await, 1);
    }
}

#[tokio::test]
async fn a_replacement_erases_the_result_null_of_a_call_that_it_undoes() {
    for keeps_idempotency_keys in [false, true] {
        let (host, request) = (start_host(), with_key(create_call("setAlarm", json!([3_600_000])), "key"));
        call_counter(&host, "add", json!([1])).await.unwrap();
        host.archive_log();
        let restored =
            pindb_protocol::PartitionSource::restore_entity(&*host.source, &request.key).await.unwrap();
        host.runtime.execute(request.clone()).await.unwrap();
        let options = ImportOptions { keeps_idempotency_keys, ..Default::default() };
        host.runtime.restore_database(&request.key, restored, options).await.unwrap();
        assert_error(host.runtime.execute(request).await, ErrorCode::ResultErased, Outcome::Unknown);
    }
}

#[tokio::test]
async fn the_first_commit_stores_the_keys_of_earlier_reads() {
    let mut host = start_host();
    let call = with_key(create_call("get", json!([])), "call");
    let statements = json!([{ "sql": "SELECT value FROM counter" }]);
    let batch = with_key(pindb_runtime::testing::create_sql_request("Counter", "a", &statements), "batch");
    let mut responses = Vec::new();
    for request in [&call, &batch] {
        responses.push(host.runtime.execute(request.clone()).await.unwrap());
    }
    host.run_sql("Counter", "a", "DELETE FROM counter WHERE false").await.unwrap();
    let unkeyed = host.runtime.execute(create_call("get", json!([]))).await.unwrap();
    assert_eq!(unkeyed.sequence.0, 0);
    host.run_sql("Counter", "a", "UPDATE counter SET value = 5").await.unwrap();
    host.fail_over();
    for (request, expected) in [call, batch].into_iter().zip(responses) {
        assert_eq!(host.runtime.execute(request).await.unwrap(), expected);
    }
}

#[tokio::test]
async fn a_deletion_keeps_the_keys_also_across_failovers() {
    for failover_index in 0..4 {
        let mut host = start_host();
        let request = with_key(create_call("add", json!([1])), "key");
        let steps = [
            request.clone(),
            Request::new(create_key("a"), Operation::Delete),
            create_call("add", json!([10])),
        ];
        for (index, step) in steps.into_iter().enumerate() {
            host.runtime.execute(step).await.unwrap();
            if index == failover_index {
                host.fail_over();
            }
            if index > 0 {
                assert_error(
                    host.runtime.execute(request.clone()).await,
                    ErrorCode::ResultErased,
                    Outcome::Unknown,
                );
            }
        }
        assert_eq!(get_value(&host, "Counter", "a").await, 10);
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_of_a_new_name_whose_result_is_kept_is_never_not_applied() {
    let statements = json!([{ "sql": "SELECT value FROM counter" }]);
    let batch = pindb_runtime::testing::create_sql_request("Counter", "a", &statements);
    for request in [create_call("get", json!([])), batch] {
        let (host, request) = (start_simulated_host(HostConfig::default()), with_key(request, "key"));
        host.log.set_paused(true);
        let result = host.execute_json(with_timeout(request.clone(), 100)).await;
        host.log.set_paused(false);
        call_counter(&host, "add", json!([1])).await.unwrap();
        assert_eq!(host.runtime.execute(request).await.unwrap().sequence.0, 0);
        assert_error(result, ErrorCode::DeadlineExceeded, Outcome::Unknown);
    }
}

#[tokio::test]
async fn a_repeated_call_of_a_batch_does_not_start_after_a_later_one() {
    let mut host = start_host();
    let repeat_call = async |host: &TestHost, key: &str, may_have_run: bool, later_keys: &[&str]| {
        let mut request = with_key(create_call("add", json!([1])), key);
        let key_hashes = later_keys.iter().copied().map(Fingerprint::hash_key).collect();
        request.later_calls = Some(Box::new(LaterCalls { may_have_run, key_hashes }));
        host.execute_json(request).await
    };
    assert_eq!(repeat_call(&host, "b", false, &["c"]).await.unwrap(), 1);
    host.fail_over();
    assert_refused(repeat_call(&host, "a", false, &["c", "b"]).await, ErrorCode::Unavailable);
    assert_refused(repeat_call(&host, "a", true, &[]).await, ErrorCode::Unavailable);
    assert_eq!(repeat_call(&host, "c", false, &["d"]).await.unwrap(), 2);
    assert_eq!(repeat_call(&host, "b", true, &["c"]).await.unwrap(), 1);
}

#[tokio::test]
async fn a_retry_gets_its_result_after_its_class_was_removed() {
    let (mut host, request) = (start_host(), with_key(create_call("add", json!([1])), "key"));
    host.execute_json(request.clone()).await.unwrap();
    host.runtime.set_application(std::sync::Arc::new(NativeApplication::default()));
    host.fail_over();
    assert_eq!(host.execute_json(request.clone()).await.unwrap(), 1);
    assert_refused(host.execute_json(with_key(request, "new")).await, ErrorCode::UnknownClass);
}

#[tokio::test]
async fn cloned_arguments_match_in_any_member_order_and_across_the_upgrade() {
    let class = create_counter_class().with_method("book", |_, turn, (_,): (Value,)| add_amount(turn, 1));
    let host = TestHost::start(create_application(class));
    let book = async |key: &str, object: Value| {
        host.execute_json(with_key(create_call("book", json!([{ "$clone": [1, ["Array", object]] }])), key))
            .await
    };
    let (order, reordered) = (json!(["Object", "a", 1, "b", 2]), json!(["Object", "b", 2, "a", 1]));
    *host.cluster_version.lock() = pindb_protocol::ProtocolVersion::V4;
    assert_eq!(book("old", order.clone()).await.unwrap(), 1);
    assert_refused(book("old", reordered.clone()).await, ErrorCode::IdempotencyKeyReused);
    *host.cluster_version.lock() = pindb_protocol::ProtocolVersion::V5;
    assert_eq!(book("old", order.clone()).await.unwrap(), 1);
    assert_eq!(book("new", order).await.unwrap(), 2);
    assert_eq!(book("new", reordered).await.unwrap(), 2);
    assert_refused(book("new", json!(["Object", "a", 2, "b", 1])).await, ErrorCode::IdempotencyKeyReused);
}
