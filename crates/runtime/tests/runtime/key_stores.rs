//! The idempotency keys of a name that has no database.

use std::time::Duration;

use pindb_executor::Environment;
use pindb_protocol::{AppendRefusal, LogRecord, PartitionSource, RestoredPages, decode_versioned};

use crate::fixtures::*;

const HOUR_MS: i64 = 3_600_000;
/// Longer than the interval between two scans of a partition.
const SCAN_DURATION: Duration = Duration::from_secs(10);

/// Each run of the request has another result, of `2 * byte_count` characters.
fn create_keyed_read(index: usize, byte_count: usize) -> Request {
    let statements = json!([{ "sql": format!("SELECT hex(randomblob({byte_count}))") }]);
    with_key(create_sql_request("Counter", "a", &statements), &format!("read-{index}"))
}

async fn execute_all(host: &TestHost, requests: &[Request]) -> Vec<Response> {
    let mut responses = Vec::new();
    for request in requests {
        responses.push(host.runtime.execute(request.clone()).await.unwrap());
    }
    responses
}

async fn delete_entity(host: &TestHost) {
    host.runtime.execute(Request::new(create_key("a"), Operation::Delete)).await.unwrap();
    run_until_idle().await;
}

async fn count_pages_after_scan(host: &TestHost) -> u32 {
    host.archive_log();
    tokio::time::sleep(SCAN_DURATION).await;
    host.archive_log();
    host.source.get_metadata(&create_key("a").to_key_store()).unwrap_or_default().page_count
}

#[tokio::test(start_paused = true)]
async fn the_results_of_reads_of_a_new_name_survive_failovers_at_any_size() {
    for (byte_count, is_merged) in [(8, true), (30_000, true), (300_000, false), (2_000_000, false)] {
        let mut host = start_simulated_host(HostConfig::default());
        let requests = [0, 1, 2].map(|index| create_keyed_read(index, byte_count));
        let expected = execute_all(&host, &requests).await;
        host.fail_over();
        assert!(execute_all(&host, &requests).await == expected);
        assert!(
            host.runtime
                .list_entities(ListQuery { limit: 9, ..Default::default() })
                .await
                .entities
                .is_empty()
        );
        host.fail_over();
        assert_eq!(host.runtime.execute(create_call("add", json!([5]))).await.unwrap().sequence.0, 1);
        assert_eq!(count_pages_after_scan(&host).await == 0, is_merged);
        host.fail_over();
        assert!(execute_all(&host, &requests).await == expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_replacement_that_creates_the_entity_keeps_the_results_of_reads() {
    let (mut host, requests) = (start_simulated_host(HostConfig::default()), [create_keyed_read(0, 8)]);
    host.call_method("Counter", "source", "add", json!([1])).await.unwrap();
    let expected = execute_all(&host, &requests).await;
    host.fail_over();
    let restored = host.source.restore_entity(&create_key("source")).await.unwrap();
    host.runtime.restore_database(&create_key("a"), restored, Default::default()).await.unwrap();
    assert_eq!(count_pages_after_scan(&host).await, 0);
    assert_eq!(execute_all(&host, &requests).await, expected);
}

#[tokio::test(start_paused = true)]
async fn a_read_and_its_retry_wait_for_the_commit_of_the_key_store() {
    let (host, request) = (start_simulated_host(create_lease_config()), create_keyed_read(0, 8));
    host.log.set_paused(true);
    let attempts = [spawn_request(&host, request.clone()), spawn_request(&host, request)];
    run_until_idle().await;
    assert!(attempts.iter().all(|attempt| !attempt.is_finished()));
    host.log.confirm_next();
    let [first, retry] = attempts;
    assert_eq!(first.await.unwrap().unwrap(), retry.await.unwrap().unwrap());
}

#[tokio::test(start_paused = true)]
async fn a_read_whose_key_the_log_refuses_is_not_applied() {
    for request in [with_key(create_call("get", json!([])), "key"), create_keyed_read(0, 8)] {
        let host = start_simulated_host(HostConfig::default());
        host.log.set_refusal(Some(AppendRefusal::NoQuorum));
        assert_refused(host.runtime.execute(request.clone()).await, ErrorCode::NoQuorum);
        host.log.set_refusal(None);
        call_counter(&host, "add", json!([1])).await.unwrap();
        assert_eq!(host.runtime.execute(request).await.unwrap().sequence.0, 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_key_store_is_cleared_after_the_lifetime_of_its_keys() {
    let (mut host, requests) = (start_simulated_host(HostConfig::default()), [create_keyed_read(0, 8)]);
    let first = execute_all(&host, &requests).await;
    host.environment.set_wall_clock_offset_ms(23 * HOUR_MS);
    assert_ne!(count_pages_after_scan(&host).await, 0);
    assert_eq!(host.count_cached_entities(), 0);
    assert_eq!(execute_all(&host, &requests).await, first);
    host.fail_over();
    host.environment.set_wall_clock_offset_ms(25 * HOUR_MS);
    assert_eq!(count_pages_after_scan(&host).await, 0);
    let second = execute_all(&host, &requests).await;
    assert_ne!(second, first);
    host.fail_over();
    assert_eq!(execute_all(&host, &requests).await, second);
}

#[tokio::test(start_paused = true)]
async fn a_busy_key_store_expires_its_oldest_keys_after_the_minimum_lifetime() {
    let host = start_simulated_host(HostConfig { idempotency_max_commits: 10, ..Default::default() });
    let requests = Vec::from_iter((0..400).map(|index| create_keyed_read(index, 8)));
    let old_responses = execute_all(&host, &requests[..1]).await;
    host.environment.set_wall_clock_offset_ms(HOUR_MS);
    let new_responses = execute_all(&host, &requests[1..]).await;
    assert_eq!(execute_all(&host, &requests[1..]).await, new_responses);
    assert_ne!(execute_all(&host, &requests[..1]).await, old_responses);
}

#[tokio::test(start_paused = true)]
async fn an_unreadable_key_store_admits_no_retry() {
    use pindb_protocol::RestoreError::{Corrupt, Unavailable};
    for (error, outcome) in [
        (Unavailable("injected".into()), Outcome::NotApplied),
        (Corrupt("injected".into()), Outcome::Unknown),
    ] {
        let (mut host, request) = (start_simulated_host(HostConfig::default()), create_keyed_read(0, 8));
        let expected = host.runtime.execute(request.clone()).await.unwrap();
        host.fail_over();
        host.source.set_error(Some(error));
        assert_error(host.runtime.execute(request.clone()).await, ErrorCode::Unavailable, outcome);
        host.source.set_error(None);
        host.environment.set_wall_clock_offset_ms(HOUR_MS);
        let expected =
            if outcome == Outcome::NotApplied { Ok(expected) } else { Err(ErrorCode::Unavailable) };
        assert_eq!(host.runtime.execute(request.clone()).await.map_err(|error| error.code), expected);
        host.environment.set_wall_clock_offset_ms(25 * HOUR_MS);
        host.runtime.execute(request).await.unwrap();
        host.archive_log();
    }
}

#[tokio::test(start_paused = true)]
async fn the_keys_of_a_deleted_entity_last_for_their_lifetime_with_any_retention() {
    for (has_short_history, is_cached) in [(false, true), (false, false), (true, true), (true, false)] {
        let mut host = start_simulated_host(HostConfig::default());
        let create_write = |key| with_key(create_call("add", json!([1])), key);
        host.source.set_retention(Duration::from_secs(if has_short_history { 60 } else { 86_400 }));
        host.source.set_prefetch_delay(Duration::from_secs(3600));
        host.runtime.execute(create_write("old")).await.unwrap();
        if !is_cached {
            host.fail_over();
        }
        delete_entity(&host).await;
        for age_ms in [0, 23 * HOUR_MS] {
            host.environment.set_wall_clock_offset_ms(age_ms);
            host.fail_over();
            if has_short_history {
                host.source.delete_history();
            }
            assert_error(
                host.execute_json(create_write("old")).await,
                ErrorCode::ResultErased,
                Outcome::Unknown,
            );
            host.runtime.execute(create_keyed_read(age_ms as usize, 8)).await.unwrap();
        }
        assert_eq!(host.execute_json(create_write("new")).await.unwrap(), 1);
        host.fail_over();
        assert_error(host.execute_json(create_write("old")).await, ErrorCode::ResultErased, Outcome::Unknown);
    }
}

#[tokio::test(start_paused = true)]
async fn a_first_commit_follows_the_unconfirmed_commits_of_the_key_store_without_waiting() {
    // The sizes leave the store below, across and above the size that a first commit copies.
    for (byte_count, max_database_mib) in
        [(8, 1024), (3000, 1024), (35_000, 1024), (35_000, 1), (500_000, 1024)]
    {
        let mut host = start_simulated_host(HostConfig { max_database_mib, ..create_lease_config() });
        let requests = Vec::from_iter((0..20).map(|index| create_keyed_read(index, byte_count)));
        execute_all(&host, &[create_keyed_read(20, 80_000)]).await;
        host.log.set_paused(true);
        let attempts = Vec::from_iter(requests.iter().map(|request| spawn_request(&host, request.clone())));
        run_until_idle().await;
        let write = spawn_request(&host, create_call("add", json!([1])));
        run_until_idle().await;
        assert_eq!(host.log.get_unconfirmed_count(), requests.len() + 1);
        host.log.set_paused(false);
        write.await.unwrap().unwrap();
        let expected = futures::future::try_join_all(attempts).await.unwrap();
        host.fail_over();
        assert_eq!(get_value(&host, "Counter", "a").await, 1);
        assert!(execute_all(&host, &requests).await.into_iter().map(Ok).eq(expected));
    }
}

#[tokio::test(start_paused = true)]
async fn a_key_store_above_the_database_limit_does_not_fail_the_first_write() {
    let host = start_simulated_host(HostConfig { max_database_mib: 1, ..Default::default() });
    let requests = Vec::from_iter((0..20).map(|index| create_keyed_read(index, 50_000)));
    let expected = execute_all(&host, &requests).await;
    call_counter(&host, "add", json!([1])).await.unwrap();
    assert!(execute_all(&host, &requests).await == expected);
}

/// Whether the archived entity or its key store has the result of `response`.
async fn is_result_archived(host: &TestHost, response: &Response) -> bool {
    let result = serde_json::from_slice::<serde_json::Value>(&response.body).unwrap()[0]["rows"][0][0].take();
    is_text_archived(host, &result.as_str().unwrap().as_bytes()[..16]).await
}

async fn is_text_archived(host: &TestHost, text: &[u8]) -> bool {
    host.archive_log();
    let mut is_found = false;
    for key in [create_key("a"), create_key("a").to_key_store()] {
        let RestoredPages::Complete(image) = host.source.restore_entity(&key).await.unwrap().pages else {
            panic!("the pages of {key} are not complete");
        };
        is_found |= image.windows(text.len()).any(|window| window == text);
    }
    is_found
}

#[tokio::test(start_paused = true)]
async fn the_operations_that_erase_results_include_those_in_the_key_store() {
    for operation in [
        "deleteAll",
        "first deleteAll",
        "eraseResults",
        "first eraseResults",
        "restore",
        "deletion",
        "uncached deletion",
        "first deletion",
        "erasure",
        "uncached erasure",
        "first erasure",
    ] {
        for byte_count in [8, 50_000] {
            let mut host = start_simulated_host(HostConfig::default());
            let requests = Vec::from_iter((0..8).map(|index| create_keyed_read(index, byte_count)));
            let responses = execute_all(&host, &requests).await;
            if !operation.starts_with("first") {
                call_counter(&host, "add", json!([1])).await.unwrap();
            }
            assert!(is_result_archived(&host, &responses[0]).await);
            if operation.starts_with("uncached") {
                host.source.set_prefetch_delay(Duration::from_secs(3600));
                host.fail_over();
            }
            match operation.rsplit(' ').next().unwrap() {
                method @ ("deleteAll" | "eraseResults") => {
                    host.runtime.execute(with_key(create_call(method, json!([])), "key")).await.unwrap();
                }
                "restore" => {
                    host.call_method("Counter", "source", "add", json!([1])).await.unwrap();
                    host.archive_log();
                    let restored = host.source.restore_entity(&create_key("source")).await.unwrap();
                    host.runtime
                        .restore_database(&create_key("a"), restored, Default::default())
                        .await
                        .unwrap();
                }
                "erasure" => {
                    _ = host
                        .runtime
                        .execute(Request::new(create_key("a"), Operation::EraseResults))
                        .await
                        .unwrap()
                }
                _ => delete_entity(&host).await,
            }
            for response in &responses {
                assert!(!is_result_archived(&host, response).await, "{operation}, {byte_count}");
            }
            let later_requests = [create_keyed_read(8, 8)];
            let later_responses = execute_all(&host, &later_requests).await;
            for _ in 0..2 {
                for request in &requests {
                    let result = host.runtime.execute(request.clone()).await.map(drop);
                    assert_error(result, ErrorCode::ResultErased, Outcome::Unknown);
                }
                host.archive_log();
                tokio::time::sleep(SCAN_DURATION).await;
                host.fail_over();
            }
            for response in &responses {
                assert!(!is_result_archived(&host, response).await, "{operation}, {byte_count}");
            }
            assert_eq!(execute_all(&host, &later_requests).await, later_responses);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_delete_all_that_is_rolled_back_erases_no_result_in_the_key_store() {
    for byte_count in [8, 300_000] {
        let (host, requests) =
            (start_simulated_host(HostConfig::default()), [create_keyed_read(0, byte_count)]);
        let expected = execute_all(&host, &requests).await;
        call_counter(&host, "undoDeleteAll", json!([])).await.unwrap();
        run_until_idle().await;
        assert!(execute_all(&host, &requests).await == expected);
    }
}

#[tokio::test(start_paused = true)]
async fn no_failover_keeps_a_deletion_or_a_delete_all_without_its_keys_and_its_erasure() {
    for request in [Request::new(create_key("a"), Operation::Delete), create_call("deleteAll", json!([]))] {
        for confirmed_count in 0.. {
            let mut host = start_simulated_host(create_lease_config());
            host.source.set_retention(Duration::from_secs(60));
            let reads = [0, 1, 2].map(|index| create_keyed_read(index, 100_000));
            let writes = Vec::from_iter(
                (0..1100).map(|index| with_key(create_call("add", json!([1])), &index.to_string())),
            );
            let responses = execute_all(&host, &reads).await;
            execute_all(&host, &writes).await;
            host.log.set_paused(true);
            let _operation = spawn_request(&host, request.clone());
            run_until_idle().await;
            let is_complete = confirmed_count == host.log.get_unconfirmed_count();
            (0..confirmed_count).for_each(|_| host.log.confirm_next());
            host.fail_over();
            host.source.delete_history();
            host.environment.set_wall_clock_offset_ms(HOUR_MS);
            for (index, write) in writes.iter().enumerate() {
                let expected = if is_complete { Err(ErrorCode::ResultErased) } else { Ok(json!(index + 1)) };
                assert_eq!(host.execute_json(write.clone()).await.map_err(|error| error.code), expected);
            }
            assert_eq!(get_value(&host, "Counter", "a").await, if is_complete { 0 } else { writes.len() });
            for (read, response) in reads.iter().zip(&responses) {
                match host.runtime.execute(read.clone()).await {
                    Ok(retry) => assert!(!is_complete && retry == *response),
                    Err(error) => {
                        assert_eq!(error.code, ErrorCode::ResultErased);
                        assert!(!is_result_archived(&host, response).await, "the result is still archived");
                    }
                }
            }
            if is_complete {
                assert!(confirmed_count >= 4, "the operation has only {confirmed_count} commits");
                break;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_deletion_waits_for_the_archive_and_fails_after_any_lasting_refusal() {
    let mut host = start_simulated_host(HostConfig::default());
    let (write, deletion) =
        (with_key(create_call("add", json!([1])), "write"), Request::new(create_key("a"), Operation::Delete));
    let backlog = AppendRefusal::Backlog { retry_after: Duration::from_secs(1) };
    host.runtime.execute(write.clone()).await.unwrap();
    for (refusal, code) in
        [(AppendRefusal::NoQuorum, ErrorCode::NoQuorum), (backlog.clone(), ErrorCode::ArchiveBacklog)]
    {
        host.log.set_refusal(Some(refusal));
        assert_refused(host.runtime.execute(deletion.clone()).await, code);
        assert_eq!(get_value(&host, "Counter", "a").await, 1);
    }
    let waiting_deletion = spawn_request(&host, deletion);
    tokio::time::sleep(Duration::from_secs(3)).await;
    host.log.set_refusal(None);
    waiting_deletion.await.unwrap().unwrap();
    host.fail_over();
    host.source.delete_history();
    assert_error(host.execute_json(write).await, ErrorCode::ResultErased, Outcome::Unknown);
}

#[tokio::test(start_paused = true)]
async fn many_keys_are_deleted_and_erased_within_the_lowest_commit_limit() {
    let host = start_simulated_host(HostConfig::default());
    let writes =
        Vec::from_iter((0..30_000).map(|index| with_key(create_call("add", json!([1])), &index.to_string())));
    execute_all(&host, &writes).await;
    host.archive_log();
    host.runtime.execute(Request::new(create_key("a"), Operation::EraseResults)).await.unwrap();
    delete_entity(&host).await;
    assert_eq!(call_counter(&host, "add", json!([1])).await.unwrap(), 1);
    let record_bytes = host.log.take_confirmed_records().iter().map(|record| record.deltas.len()).max();
    assert!(record_bytes < Some(300 << 10), "{record_bytes:?}");
    for write in writes.into_iter().step_by(97) {
        assert_error(host.execute_json(write).await, ErrorCode::ResultErased, Outcome::Unknown);
    }
}

/// The results are of mixed sizes, so that their erasure rebalances pages and frees overflow pages.
#[tokio::test(start_paused = true)]
async fn erased_results_leave_no_bytes_in_the_database_and_the_data_stays() {
    let requests =
        [Request::new(create_key("a"), Operation::EraseResults), create_call("eraseResults", json!([]))];
    for (request, value) in requests.iter().flat_map(|request| [0, 7].map(|value| (request.clone(), value))) {
        let mut host = start_simulated_host(HostConfig::default());
        // Without a database, the results are in the key store.
        if value > 0 {
            call_counter(&host, "add", json!([value])).await.unwrap();
        }
        let reads = Vec::from_iter((0..3000).map(|index: usize| {
            let sql = format!(
                "SELECT replace(hex(zeroblob({})), '00', 'ada@' || 'example.com')",
                1 + index * index % 31 + index % 97 / 96 * 900
            );
            with_key(create_sql_request("Counter", "a", &json!([{ "sql": sql }])), &index.to_string())
        }));
        execute_all(&host, &reads).await;
        assert!(is_text_archived(&host, b"ada@example").await);
        host.runtime.execute(request).await.unwrap();
        assert!(!is_text_archived(&host, b"ada@example").await);
        host.fail_over();
        for read in reads {
            assert_error(host.execute_json(read).await, ErrorCode::ResultErased, Outcome::Unknown);
        }
        assert_eq!(get_value(&host, "Counter", "a").await, value);
    }
}

#[tokio::test(start_paused = true)]
async fn a_deletion_stores_its_keys_in_an_uncached_key_store() {
    let mut host = start_simulated_host(HostConfig::default());
    let write = with_key(create_call("add", json!([1])), "write");
    host.source.set_retention(Duration::from_secs(60));
    execute_all(&host, &[create_keyed_read(0, 8), write.clone()]).await;
    host.fail_over();
    delete_entity(&host).await;
    host.fail_over();
    host.source.delete_history();
    assert_error(host.execute_json(write).await, ErrorCode::ResultErased, Outcome::Unknown);
}

#[tokio::test(start_paused = true)]
async fn an_expired_key_store_leaves_no_index_entry() {
    let host = start_simulated_host(HostConfig::default());
    host.runtime.execute(create_keyed_read(0, 8)).await.unwrap();
    host.environment.set_wall_clock_offset_ms(1000 * HOUR_MS);
    host.archive_log();
    tokio::time::sleep(SCAN_DURATION).await;
    host.archive_log();
    host.source.forget_cleared_key_stores();
    let metadata = host.source.get_metadata(&create_key("a").to_key_store());
    assert_eq!(metadata, None, "the index still has the key store");
}

/// `archive_log` fails if a sequence of the key store does not rise.
#[tokio::test(start_paused = true)]
async fn the_key_store_of_a_forgotten_name_continues_with_a_higher_sequence() {
    let (mut host, requests) = (start_simulated_host(HostConfig::default()), [create_keyed_read(0, 8)]);
    for day_count in 1..=4 {
        let expected = execute_all(&host, &requests).await;
        assert_eq!(execute_all(&host, &requests).await, expected);
        host.environment.set_wall_clock_offset_ms(day_count * 25 * HOUR_MS);
        assert_eq!(count_pages_after_scan(&host).await, 0);
        host.source.forget_cleared_key_stores();
        tokio::time::sleep(SCAN_DURATION).await;
        assert_eq!(host.count_cached_entities(), 0);
        if day_count == 2 {
            host.fail_over();
        }
    }
}

/// The fixture has the key store's records after the keyed call `add(1)`, a deletion with a short retention and a keyed
/// read. A fixture is never changed.
#[tokio::test(start_paused = true)]
async fn retries_find_their_keys_in_a_key_store_of_version_0_4_0() {
    let records: Vec<LogRecord> = decode_versioned(1, include_bytes!("../fixtures/key-store-0.4.0")).unwrap();
    let host = start_simulated_host(HostConfig::default());
    let offset_ms = records[0].metadata.commit_time_ms as i64 - host.environment.get_wall_time_ms() as i64;
    host.environment.set_wall_clock_offset_ms(offset_ms + HOUR_MS);
    records.iter().for_each(|record| host.source.apply_record(record));
    let response = host.runtime.execute(create_keyed_read(0, 8)).await.unwrap();
    assert!(String::from_utf8_lossy(&response.body).contains("E48B62FF94873C07"), "{response:?}");
    let write = with_key(create_call("add", json!([1])), "write");
    assert_error(host.execute_json(write).await, ErrorCode::ResultErased, Outcome::Unknown);
}
