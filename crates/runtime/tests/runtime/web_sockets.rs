use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::FutureExt;
use pindb_protocol::{AppendRefusal, EntityKey, PartitionHost, RestoreError};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::fixtures::*;

async fn open_socket(host: &TestHost) -> (WebSocketInput, WebSocketOutput) {
    host.runtime
        .open_web_socket(&EntityKey::new("Script", "a").unwrap(), "/".into(), Vec::new())
        .await
        .unwrap()
}

#[tokio::test]
async fn only_messages_of_confirmed_transactions_reach_a_socket() {
    let mut host = start_host_with(HostConfig { max_cached_instances: 0, ..Default::default() });
    let ((input, _), (_other_input, mut output)) = (open_socket(&host).await, open_socket(&host).await);
    let failing = WebSocketMessage::Text(json!([["broadcast", "rolled back"], ["fail"]]).to_string());
    assert_refused(input.deliver_message(failing).await, ErrorCode::ApplicationError);
    input.close(1000, String::new());
    wait_until(async || get_value(&host, "Script", "a").await == 1000).await;

    host.log.set_paused(true);
    for text in ["confirmed", "lost"] {
        drop(spawn_request(&host, create_script(json!([["broadcast", text], ["add", 1]]))));
    }
    wait_for_unconfirmed(&host, 2).await;
    assert_eq!(output.receive_frame().now_or_never(), None);
    host.log.confirm_next();
    assert_eq!(
        output.receive_frame().await,
        WebSocketFrame::Message(WebSocketMessage::Text("confirmed".into()))
    );
    host.fail_over();
    assert!(matches!(output.receive_frame().await, WebSocketFrame::Close { code: RECONNECT_CLOSE_CODE, .. }));
}

/// Returns a host whose only entity has one socket and is not cached.
async fn evict_entity_with_socket() -> (TestHost, WebSocketInput) {
    let host = start_simulated_host(HostConfig {
        small_database_percent: 0,
        max_cached_instances: 0,
        ..Default::default()
    });
    let (input, _) = open_socket(&host).await;
    host.execute_json(create_script(json!([["add", 1]]))).await.unwrap();
    host.archive_log();
    host.source.enable_disk_cache();
    tokio::time::sleep(Duration::from_secs(10)).await;
    (host, input)
}

async fn count_sockets(host: &TestHost) -> Value {
    let request = Request::new(EntityKey::new("Script", "a").unwrap(), Operation::Inspect);
    host.execute_json(request).await.unwrap()["web_socket_count"].take()
}

#[tokio::test(start_paused = true)]
async fn a_close_whose_restore_fails_is_repeated_or_removes_its_socket() {
    for (error, expected_value) in
        [(RestoreError::Unavailable("injected".into()), 1001), (RestoreError::Corrupt("injected".into()), 1)]
    {
        let (host, input) = evict_entity_with_socket().await;
        host.source.set_error(Some(error));
        input.close(1000, String::new());
        tokio::time::sleep(Duration::from_secs(300)).await;
        host.source.set_error(None);
        tokio::time::sleep(Duration::from_secs(2)).await;
        assert_eq!(get_value(&host, "Script", "a").await, expected_value);
        assert_eq!(count_sockets(&host).await, 0);
        assert!(host.source.get_restore_count() > 0, "the entity was not evicted");
    }
}

#[tokio::test(start_paused = true)]
async fn a_close_whose_reservation_cannot_read_pages_is_repeated() {
    let (host, input) = evict_entity_with_socket().await;
    let failed_read_count = Arc::new(AtomicUsize::new(0));
    let hook_read_count = failed_read_count.clone();
    host.source.enable_pages_on_demand();
    host.source.set_prefetch_delay(Duration::from_secs(3600));
    host.source.set_page_read_hook(move || {
        hook_read_count.fetch_add(1, Ordering::Relaxed);
        Err(RestoreError::Unavailable("injected".into()))
    });
    input.close(1000, String::new());
    tokio::time::sleep(Duration::from_secs(10)).await;
    assert!(failed_read_count.load(Ordering::Relaxed) > 0);
    host.source.set_page_read_hook(|| Ok(()));
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(get_value(&host, "Script", "a").await, 1001);
    assert_eq!(count_sockets(&host).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_close_whose_commit_is_refused_is_repeated() {
    let host = start_simulated_host(HostConfig::default());
    let (input, _) = open_socket(&host).await;
    host.execute_json(create_script(json!([["add", 1]]))).await.unwrap();
    host.log.set_refusal(Some(AppendRefusal::Backlog { retry_after: Duration::from_secs(1) }));
    input.close(1000, String::new());
    tokio::time::sleep(Duration::from_secs(10)).await;
    host.log.set_refusal(None);
    tokio::time::sleep(Duration::from_secs(10)).await;
    assert_eq!(get_value(&host, "Script", "a").await, 1001);
    assert_eq!(count_sockets(&host).await, 0);
}

#[tokio::test]
async fn a_client_that_does_not_read_is_disconnected() {
    let host = start_host_with(HostConfig { max_web_socket_backlog_kib: 1, ..Default::default() });
    let (_input, mut output) = open_socket(&host).await;
    for _ in 0..3 {
        host.execute_json(create_script(json!([["broadcast", "x".repeat(2000)]]))).await.unwrap();
    }
    assert!(matches!(output.receive_frame().await, WebSocketFrame::Message(_)));
    assert!(matches!(output.receive_frame().await, WebSocketFrame::Close { code: 1013, .. }));
}

#[tokio::test(start_paused = true)]
async fn closing_a_partition_leaves_no_gap_in_the_messages_of_a_socket() {
    let host = start_simulated_host(HostConfig { partition_drain_timeout_ms: 1, ..Default::default() });
    let (_input, mut output) = open_socket(&host).await;
    host.log.set_paused(true);
    for (text, amount) in [("1", Some(1)), ("2", None), ("3", Some(1))] {
        let steps =
            [json!(["broadcast", text])].into_iter().chain(amount.map(|amount| json!(["add", amount])));
        drop(spawn_request(&host, create_script(steps.collect())));
        run_until_idle().await;
    }
    let closing = tokio::spawn(host.runtime.close_partition(TEST_PARTITION));
    run_until_idle().await;
    host.log.set_paused(false);
    closing.await.unwrap().unwrap();
    for text in ["1", "2", "3"] {
        assert_eq!(
            output.receive_frame().await,
            WebSocketFrame::Message(WebSocketMessage::Text(text.into()))
        );
    }
    assert!(matches!(output.receive_frame().await, WebSocketFrame::Close { code: RECONNECT_CLOSE_CODE, .. }));
}

#[cfg(feature = "mutations")]
#[test]
fn each_mutation_of_stepped_broadcasts_is_caught() {
    use pindb_protocol::Mutation;
    for (mutation, expected) in [
        (Mutation::ReleaseBroadcastAtOnce, "another entity has waited"),
        (Mutation::KeepBroadcasterRunning, "the sender has started a turn"),
    ] {
        Mutation::set_active(Some(mutation));
        let panic =
            std::panic::catch_unwind(broadcasts_leave_in_steps_and_in_order_and_hold_up_only_their_entity)
                .expect_err(&format!("{mutation:?} is not caught"));
        let message =
            panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        assert!(message.is_some_and(|message| message.contains(expected)), "{mutation:?}: {message:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn broadcasts_leave_in_steps_and_in_order_and_hold_up_only_their_entity() {
    for seed in 0..4 {
        let host = start_simulated_host(HostConfig::default());
        let mut sockets = Vec::new();
        for _ in 0..StdRng::seed_from_u64(seed).random_range(1500..3000) {
            sockets.push(open_socket(&host).await);
        }
        host.log.set_paused(true);
        let broadcasts =
            ["1", "2", "3"].map(|text| spawn_request(&host, create_script(json!([["broadcast", text]]))));
        run_until_idle().await;
        assert_eq!(
            host.log.get_unconfirmed_count(),
            6,
            "a round for each broadcast, and one for each response"
        );
        host.log.set_paused(false);
        tokio::task::yield_now().await;
        let later_call = spawn_request(&host, create_script(json!([["add", 1]])));
        // The first of these can precede the turn of `later_call`.
        for _ in 0..3 {
            call_counter(&host, "add", json!([1])).await.unwrap();
        }
        assert!(!broadcasts[2].is_finished(), "another entity has waited for the broadcasts");
        assert_eq!(host.log.take_confirmed_records().len(), 3, "the sender has started a turn");
        for (_, output) in &mut sockets {
            for text in ["1", "2", "3"] {
                assert_eq!(
                    output.receive_frame().await,
                    WebSocketFrame::Message(WebSocketMessage::Text(text.into()))
                );
            }
        }
        later_call.await.unwrap().unwrap();
    }
}
