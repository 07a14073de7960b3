//! Messages between Rust entities: their limits, their failures, and deletions and replacements of both ends.

use std::sync::Arc;
use std::time::Duration;

use pindb_protocol::{EntityKey, PartitionHost, PartitionSource, ProtocolVersion};

use crate::fixtures::*;

const HOUR_MS: u64 = 3_600_000;

/// `append` fails for a value in the table `refused`.
fn create_mailbox_class(method: &str) -> NativeClass<()> {
    NativeClass::new("Mailbox")
        .with_migration("CREATE TABLE log (value); CREATE TABLE refused (value)")
        .with_method(
            "send",
            |_, turn, (name, values, delay_ms, key): (String, Vec<i64>, u64, Option<String>)| {
                let options =
                    SendOptions { delay: Duration::from_millis(delay_ms), replacement_key: key.as_deref() };
                values.iter().try_for_each(|value| {
                    turn.send_message(get_key(&name), "append", &format!("[{value}]"), options)
                })
            },
        )
        .with_method(method, |_, turn, (value,): (i64,)| {
            let session = turn.get_session()?;
            session.prepare("INSERT INTO log VALUES (?)")?.execute([value])?;
            match session.prepare("SELECT 1 FROM refused WHERE value = ?")?.exists([value])? {
                true => Err(EntityError::new(format!("{value} is refused"))),
                false => Ok(()),
            }
        })
}

fn get_key(name: &str) -> EntityKey {
    EntityKey::new("Mailbox", name).unwrap()
}

fn create_mailboxes(method: &str) -> Arc<dyn Application> {
    Arc::new(NativeApplication::default().with_class(create_mailbox_class(method)))
}

fn start_mailboxes(config: HostConfig) -> TestHost {
    TestHost::start_simulated(create_mailboxes("append"), config)
}

/// Sends `values` from `a` to `b`.
async fn send_values(
    host: &TestHost,
    values: &[i64],
    delay_ms: u64,
    key: Option<&str>,
) -> Result<Value, CallError> {
    host.call_method("Mailbox", "a", "send", json!(["b", values, delay_ms, key])).await
}

/// Lets every retry come due, and returns the log of `name`.
async fn read_final_log(host: &TestHost, name: &str) -> Vec<i64> {
    tokio::time::sleep(Duration::from_secs(30)).await;
    let rows = host.run_sql("Mailbox", name, "SELECT value FROM log ORDER BY rowid").await.unwrap();
    rows.as_array().unwrap().iter().map(|row| row[0].as_i64().unwrap()).collect()
}

async fn set_refused_value(host: &TestHost, value: i64) {
    host.run_sql("Mailbox", "b", &format!("DELETE FROM refused; INSERT INTO refused VALUES ({value})"))
        .await
        .unwrap();
}

async fn run_operation(host: &TestHost, name: &str, operation: Operation) -> Value {
    host.execute_json(Request::new(get_key(name), operation)).await.unwrap()
}

async fn run_request(host: &TestHost, request: MessageRequest) -> Value {
    run_operation(host, "a", Operation::Messages(Box::new(request))).await
}

async fn describe_outbox(host: &TestHost) -> OutboxDescription {
    serde_json::from_value(run_operation(host, "a", Operation::Inspect).await["messages"].take()).unwrap()
}

async fn export_file(host: &TestHost, name: &str) -> Vec<u8> {
    use futures::TryStreamExt;
    let export =
        host.runtime.export_database(&Request::new(get_key(name), Operation::Inspect)).await.unwrap();
    export.chunks.try_collect::<Vec<_>>().await.unwrap().concat()
}

#[tokio::test(start_paused = true)]
async fn messages_run_once_and_in_order_and_share_their_commits() {
    let host = start_mailboxes(HostConfig::default());
    let values = Vec::from_iter(0..10_000);
    for chunk in values.chunks(2500) {
        send_values(&host, chunk, 0, None).await.unwrap();
    }
    assert_eq!(read_final_log(&host, "b").await, values);
    assert_eq!(describe_outbox(&host).await, OutboxDescription::default());
    let records = host.log.take_confirmed_records();
    assert!(records.len() < values.len() / 10, "{} records", records.len());
    assert_eq!(
        records.iter().rfind(|record| record.key == get_key("a")).unwrap().metadata.message_time_ms,
        None
    );
}

#[tokio::test(start_paused = true)]
async fn a_message_of_a_lost_or_refused_commit_does_not_run() {
    let mut host = start_mailboxes(HostConfig::default());
    host.log.set_refusal(Some(pindb_protocol::AppendRefusal::NoQuorum));
    assert_refused(send_values(&host, &[1], 0, None).await, ErrorCode::NoQuorum);
    host.log.set_refusal(None);
    host.log.set_paused(true);
    let request =
        spawn_request(&host, create_call_request("Mailbox", "a", "send", &json!(["b", [2], 0, null])));
    run_until_idle().await;
    assert_eq!(host.log.get_unconfirmed_count(), 1);
    host.fail_over();
    request.await.unwrap().unwrap_err();
    send_values(&host, &[3], 0, None).await.unwrap();
    assert_eq!(read_final_log(&host, "b").await, [3]);
}

#[tokio::test(start_paused = true)]
async fn a_failover_after_any_commit_neither_loses_nor_repeats_a_message() {
    for confirmed_count in 1..12 {
        let mut host = start_mailboxes(HostConfig::default());
        host.log.set_paused(true);
        let _request = spawn_request(
            &host,
            create_call_request("Mailbox", "a", "send", &json!(["b", [1, 2, 3], 0, null])),
        );
        for _ in 0..confirmed_count {
            run_until_idle().await;
            if host.log.get_unconfirmed_count() > 0 {
                host.log.confirm_next();
            }
        }
        host.fail_over();
        assert_eq!(read_final_log(&host, "b").await, [1, 2, 3], "confirmed_count = {confirmed_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_timer_of_an_evicted_or_dormant_sender_runs_without_a_request() {
    for (is_demoted, is_failed_over) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut host = start_mailboxes(HostConfig {
            small_database_percent: 0,
            max_cached_instances: 0,
            ..Default::default()
        });
        host.source.enable_disk_cache();
        send_values(&host, &[2], 100 * HOUR_MS, None).await.unwrap();
        send_values(&host, &[0], HOUR_MS, Some("key")).await.unwrap();
        send_values(&host, &[1], 50 * HOUR_MS, Some("key")).await.unwrap();
        for (hours, expected) in [(0, &[][..]), (2, &[]), (49, &[]), (51, &[1]), (99, &[1]), (101, &[1, 2])] {
            host.archive_log();
            if is_demoted {
                host.source.demote_entities();
            }
            tokio::time::sleep(Duration::from_secs(20)).await;
            assert_eq!(host.count_cached_entities(), 0);
            if is_failed_over {
                host.fail_over();
            }
            host.environment.set_wall_clock_offset_ms((hours * HOUR_MS) as i64);
            assert_eq!(
                read_final_log(&host, "b").await,
                expected,
                "{hours} hours, {is_demoted}, {is_failed_over}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_failing_message_holds_back_later_ones_until_it_succeeds_is_replaced_or_is_discarded() {
    let host = start_mailboxes(HostConfig::default());
    set_refused_value(&host, 2).await;
    send_values(&host, &[1, 2, 3], 0, None).await.unwrap();
    assert_eq!(read_final_log(&host, "b").await, [1]);
    let outbox = describe_outbox(&host).await;
    assert_eq!(
        (outbox.backlog_count, outbox.failed_count, outbox.last_error.as_deref()),
        (2, 1, Some("2 is refused"))
    );
    let query = ListQuery { limit: 9, work: Some(UnfinishedWork::Messages), ..Default::default() };
    assert_eq!(
        Vec::from_iter(host.runtime.list_entities(query).await.entities.into_iter().map(|entity| entity.0)),
        [get_key("a")]
    );
    set_refused_value(&host, 4).await;
    assert_eq!(read_final_log(&host, "b").await, [1, 2, 3]);

    send_values(&host, &[4], 0, Some("key")).await.unwrap();
    run_until_idle().await;
    send_values(&host, &[5], 0, Some("key")).await.unwrap();
    send_values(&host, &[4, 6], 0, None).await.unwrap();
    assert_eq!(read_final_log(&host, "b").await, [1, 2, 3, 5]);
    let messages = run_request(&host, MessageRequest::List { limit: 9 }).await["messages"].take();
    assert_eq!((&messages[0]["arguments"], &messages[1]["arguments"]), (&json!([4]), &json!([6])));
    let selection = MessageSelection::Id(messages[0]["id"].as_str().unwrap().into());
    assert_eq!(
        run_request(&host, MessageRequest::Discard(selection)).await,
        json!({ "count": 1, "remaining_count": 0 })
    );
    run_until_idle().await;
    assert_eq!(describe_outbox(&host).await, OutboxDescription::default());
    assert_eq!(read_final_log(&host, "b").await, [1, 2, 3, 5, 6]);
}

#[tokio::test(start_paused = true)]
async fn a_failing_timer_holds_back_nothing() {
    let host = start_mailboxes(HostConfig::default());
    set_refused_value(&host, 1).await;
    send_values(&host, &[1, 2], HOUR_MS, None).await.unwrap();
    host.environment.set_wall_clock_offset_ms(HOUR_MS as i64);
    assert_eq!(read_final_log(&host, "b").await, [2]);
    send_values(&host, &[3], 0, None).await.unwrap();
    assert_eq!(read_final_log(&host, "b").await, [2, 3]);
    assert_eq!(describe_outbox(&host).await.failed_count, 1);
    set_refused_value(&host, 0).await;
    host.environment.set_wall_clock_offset_ms(2 * HOUR_MS as i64);
    assert_eq!(read_final_log(&host, "b").await, [2, 3, 1]);
}

#[tokio::test(start_paused = true)]
async fn failed_timers_are_retried_however_full_the_backlog_is() {
    for timer_count in [4, 5, 6, 30] {
        let mut host = start_mailboxes(HostConfig { max_message_backlog: 10, ..Default::default() });
        set_refused_value(&host, 1).await;
        send_values(&host, &vec![1; timer_count], HOUR_MS, None).await.unwrap();
        host.environment.set_wall_clock_offset_ms(HOUR_MS as i64);
        assert_eq!(read_final_log(&host, "b").await, [0; 0]);
        assert_eq!(describe_outbox(&host).await.failed_count, timer_count.min(5) as i64);
        if timer_count == 6 {
            host.fail_over();
        }
        set_refused_value(&host, 0).await;
        host.environment.set_wall_clock_offset_ms(2 * HOUR_MS as i64);
        assert_eq!(read_final_log(&host, "b").await, vec![1; timer_count]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_copy_of_a_skipped_timer_does_not_run_on_a_receiver_that_was_absent() {
    let (host, deliveries) = (start_mailboxes(HostConfig::default()), Arc::default());
    host.runtime.set_router(Arc::new(RecordingRouter(host.runtime.clone(), Arc::clone(&deliveries))));
    send_values(&host, &[1], HOUR_MS, None).await.unwrap();
    host.runtime.set_application(create_mailboxes("renamed"));
    host.environment.set_wall_clock_offset_ms(HOUR_MS as i64);
    wait_until(async || describe_outbox(&host).await.failed_count == 1).await;
    assert_eq!(run_operation(&host, "b", Operation::Inspect).await["exists"], false);
    host.runtime.set_application(create_mailboxes("append"));
    let requests = std::mem::take(&mut *deliveries.lock());
    for request in requests {
        host.runtime.execute(request).await.unwrap();
    }
    host.environment.set_wall_clock_offset_ms(2 * HOUR_MS as i64);
    assert_eq!(read_final_log(&host, "b").await, [1]);
}

#[tokio::test(start_paused = true)]
async fn timers_run_although_their_database_is_full() {
    let host = start_mailboxes(HostConfig { max_database_mib: 1, ..Default::default() });
    let mut timer_count = 0;
    for count in [500, 50, 5, 1] {
        while send_values(&host, &vec![i64::MAX; count], HOUR_MS, None).await.is_ok() {
            timer_count += count;
        }
    }
    host.environment.set_wall_clock_offset_ms(HOUR_MS as i64);
    assert_eq!(read_final_log(&host, "b").await.len(), timer_count);
}

#[tokio::test(start_paused = true)]
async fn each_commit_of_a_replacement_fits_the_lowest_record_limit() {
    let host = start_mailboxes(HostConfig { max_record_bytes: Some(1 << 20), ..Default::default() });
    host.run_sql("Mailbox", "a", "INSERT INTO log VALUES (randomblob(1500000)), (randomblob(1500000))")
        .await
        .unwrap();
    let image = export_file(&host, "a").await;
    for name in ["a", "import"] {
        host.archive_log();
        let chunks = futures::stream::iter([Ok(image.clone().into())]);
        host.runtime.import_database(&get_key(name), chunks, ImportOptions::default()).await.unwrap();
        let records = host.log.take_confirmed_records();
        assert!(records.iter().all(|record| record.deltas.len() < 1_000_000));
        records.iter().for_each(|record| host.source.apply_record(record));
        let rows = host.run_sql("Mailbox", name, "SELECT sum(length(value)) FROM log").await.unwrap();
        assert_eq!(rows, json!([[3_000_000]]));
    }
}

#[tokio::test]
async fn a_restore_keeps_more_timers_than_one_commit_can_have() {
    let class = create_mailbox_class("append").with_method("sendLarge", |_, turn, ()| {
        let arguments = json!(["x".repeat(1_000_000)]).to_string();
        let options = SendOptions { delay: Duration::from_millis(HOUR_MS), replacement_key: None };
        (0..10).try_for_each(|_| turn.send_message(get_key("b"), "append", &arguments, options))
    });
    let host = TestHost::start(Arc::new(NativeApplication::default().with_class(class)));
    for _ in 0..14 {
        host.call_method("Mailbox", "a", "sendLarge", json!([])).await.unwrap();
    }
    host.archive_log();
    let restored = host.source.restore_entity(&get_key("a")).await.unwrap();
    host.runtime.restore_database(&get_key("a"), restored, ImportOptions::default()).await.unwrap();
    assert_eq!(describe_outbox(&host).await.timer_count, 140);
}

#[tokio::test(start_paused = true)]
async fn a_pause_refuses_no_sender_and_ends_without_its_renewal() {
    let host = start_mailboxes(HostConfig { max_message_backlog: 10, ..Default::default() });
    host.runtime.pause_deliveries(1).await;
    let start_time = tokio::time::Instant::now();
    for value in 0..30 {
        send_values(&host, &[value], 0, None).await.unwrap();
    }
    assert!(start_time.elapsed() < Duration::from_millis(200));
    tokio::time::sleep(Duration::from_secs(10)).await;
    assert!(host.runtime.renew_delivery_pause(1));
    assert_eq!(describe_outbox(&host).await.backlog_count, 30);
    assert_eq!(run_operation(&host, "a", Operation::Delete).await, json!({ "deleted": true }));
    assert_eq!(read_final_log(&host, "b").await, Vec::from_iter(0..30));
    assert!(!host.runtime.renew_delivery_pause(1) && !host.runtime.resume_deliveries(1));
}

#[tokio::test(start_paused = true)]
async fn a_deletion_waits_for_the_timers_that_have_come_due_during_a_pause() {
    for is_postponed in [false, true] {
        let host = start_mailboxes(HostConfig::default());
        set_refused_value(&host, 1).await;
        send_values(&host, &[1], 1000, None).await.unwrap();
        send_values(&host, &[2], 2 * HOUR_MS, None).await.unwrap();
        if is_postponed {
            host.environment.set_wall_clock_offset_ms(2000);
            tokio::time::sleep(Duration::from_secs(10)).await;
            assert_eq!(describe_outbox(&host).await.failed_count, 1);
        }
        host.runtime.pause_deliveries(1).await;
        set_refused_value(&host, 0).await;
        host.environment.set_wall_clock_offset_ms(HOUR_MS as i64);
        tokio::time::sleep(Duration::from_secs(10)).await;
        let deletion = run_operation(&host, "a", Operation::Delete).await;
        assert_eq!(deletion, json!({ "deleted": true, "discarded_message_count": 1 }), "{is_postponed}");
        assert_eq!(read_final_log(&host, "b").await, [1]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_cluster_of_protocol_version_4_delivers_in_its_own_format() {
    let (host, deliveries) = (start_mailboxes(HostConfig::default()), Arc::default());
    host.runtime.set_router(Arc::new(RecordingRouter(host.runtime.clone(), Arc::clone(&deliveries))));
    *host.cluster_version.lock() = ProtocolVersion::V4;
    send_values(&host, &[1, 2], 0, None).await.unwrap();
    assert_eq!(read_final_log(&host, "b").await, [1, 2]);
    assert!(deliveries.lock().is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_drain_starts_a_message_only_if_its_own_method_is_known_to_be_short() {
    let class = create_mailbox_class("append")
        .with_method("appendRarely", |_, turn, ()| {
            Ok(turn.get_session()?.prepare("INSERT INTO log VALUES (9)")?.execute([])?)
        })
        .with_method("sendBoth", |_, turn, ()| {
            turn.send_message(get_key("b"), "append", "[2]", SendOptions::default())?;
            turn.send_message(get_key("b"), "appendRarely", "[]", SendOptions::default())
        });
    let application = Arc::new(NativeApplication::default().with_class(class));
    let (mut host, deliveries) =
        (TestHost::start_simulated(application, HostConfig::default()), Arc::default());
    send_values(&host, &[1], 0, None).await.unwrap();
    assert_eq!(read_final_log(&host, "b").await, [1]);
    host.runtime.set_router(Arc::new(HoldingRouter(Arc::clone(&deliveries))));
    host.call_method("Mailbox", "a", "sendBoth", json!([])).await.unwrap();
    wait_until(async || !deliveries.lock().is_empty()).await;
    // An unconfirmed write keeps the drain waiting.
    host.log.set_paused(true);
    let _write = spawn_request(&host, create_call_request("Mailbox", "c", "append", &json!([0])));
    run_until_idle().await;
    let closing = host.runtime.close_partition(TEST_PARTITION);
    let _delivery = spawn_request(&host, deliveries.lock().remove(0));
    run_until_idle().await;
    host.log.set_paused(false);
    closing.await.unwrap();
    host.fail_over();
    assert_eq!(read_final_log(&host, "b").await, [1, 2]);
}

/// Keeps each request, and answers none.
struct HoldingRouter(Arc<parking_lot::Mutex<Vec<Request>>>);

impl Router for HoldingRouter {
    fn route_request(
        &self,
        request: Request,
    ) -> futures::future::BoxFuture<'static, Result<Response, CallError>> {
        self.0.lock().push(request);
        Box::pin(std::future::pending())
    }
}

#[tokio::test(start_paused = true)]
async fn a_message_waits_for_a_deployment_that_has_its_method() {
    let host = start_mailboxes(HostConfig::default());
    send_values(&host, &[1], HOUR_MS, None).await.unwrap();
    host.runtime.set_application(create_mailboxes("renamed"));
    let message = assert_refused(send_values(&host, &[2], 0, None).await, ErrorCode::ApplicationError);
    assert!(message.contains("has no method \"append\""), "{message}");
    host.environment.set_wall_clock_offset_ms(HOUR_MS as i64);
    assert_eq!(read_final_log(&host, "b").await, [0; 0]);
    assert!(describe_outbox(&host).await.last_error.unwrap().contains("has no method \"append\""));
    host.runtime.set_application(create_mailboxes("append"));
    run_request(&host, MessageRequest::Retry(MessageSelection::Failed)).await;
    assert_eq!(read_final_log(&host, "b").await, [1]);
}

#[tokio::test(start_paused = true)]
async fn a_backlog_slows_its_sender_and_then_refuses_only_growth() {
    let host = start_mailboxes(HostConfig { max_message_backlog: 10, ..Default::default() });
    set_refused_value(&host, 0).await;
    assert_refused(send_values(&host, &[9; 11], 0, None).await, ErrorCode::TooLarge);
    let mut durations = Vec::new();
    for value in 0..10 {
        let start_time = tokio::time::Instant::now();
        send_values(&host, &[value], 0, (value == 9).then_some("key")).await.unwrap();
        durations.push(start_time.elapsed().as_millis());
    }
    assert!(durations[4] < 20 && durations[7] > 100 && durations[9] > durations[7], "{durations:?}");
    assert_refused(send_values(&host, &[10], 0, None).await, ErrorCode::Overloaded);
    send_values(&host, &[11], 0, Some("key")).await.unwrap();
    send_values(&host, &Vec::from_iter(12..40), HOUR_MS, None).await.unwrap();
    host.environment.set_wall_clock_offset_ms(HOUR_MS as i64);
    tokio::time::sleep(Duration::from_secs(10)).await;
    assert_eq!(describe_outbox(&host).await.backlog_count, 10);
    set_refused_value(&host, -1).await;
    assert_eq!(read_final_log(&host, "b").await, Vec::from_iter((0..9).chain(11..40)));
    let start_time = tokio::time::Instant::now();
    send_values(&host, &[40], 0, None).await.unwrap();
    assert!(start_time.elapsed().as_millis() < 20);
}

#[tokio::test(start_paused = true)]
async fn an_inbox_stays_bounded_and_forgotten_senders_still_deliver() {
    let host = start_mailboxes(HostConfig { max_inbox_senders: 8, ..Default::default() });
    for value in 0..400 {
        host.call_method("Mailbox", &(value % 200).to_string(), "send", json!(["b", [value], 0, null]))
            .await
            .unwrap();
        run_until_idle().await;
    }
    assert_eq!(read_final_log(&host, "b").await, Vec::from_iter(0..400));
    let (image, mut file) = (export_file(&host, "b").await, rusqlite::Connection::open_in_memory().unwrap());
    file.deserialize_read_exact(rusqlite::MAIN_DB, &image[..], image.len(), false).unwrap();
    let row_count: i64 = file.query_row("SELECT count(*) FROM _pindb_inbox", [], |row| row.get(0)).unwrap();
    assert!(row_count <= 9, "{row_count}");
}

#[tokio::test(start_paused = true)]
async fn a_deletion_waits_for_due_messages_and_reports_the_rest() {
    let host = start_mailboxes(HostConfig::default());
    send_values(&host, &[1, 2], HOUR_MS, None).await.unwrap();
    let (_, deletion) =
        tokio::join!(biased; send_values(&host, &[3], 0, None), run_operation(&host, "a", Operation::Delete));
    assert_eq!(deletion, json!({ "deleted": true, "discarded_message_count": 2 }));
    host.environment.set_wall_clock_offset_ms(HOUR_MS as i64);
    send_values(&host, &[4], 0, None).await.unwrap();
    assert_eq!(read_final_log(&host, "b").await, [3, 4]);
    run_operation(&host, "b", Operation::Delete).await;
    send_values(&host, &[5], 0, None).await.unwrap();
    assert_eq!(read_final_log(&host, "b").await, [5]);
}

#[tokio::test(start_paused = true)]
async fn a_restore_fork_or_import_neither_revives_nor_drops_a_message() {
    let host = start_mailboxes(HostConfig::default());
    send_values(&host, &[1], HOUR_MS, None).await.unwrap();
    host.archive_log();
    let read_archived = async || host.source.restore_entity(&get_key("a")).await.unwrap();
    let (restored, forked, image) =
        (read_archived().await, read_archived().await, export_file(&host, "a").await);
    host.environment.set_wall_clock_offset_ms(HOUR_MS as i64);
    assert_eq!(read_final_log(&host, "b").await, [1]);
    send_values(&host, &[2], HOUR_MS, None).await.unwrap();
    let options = ImportOptions { keeps_idempotency_keys: true, ..Default::default() };
    host.runtime.restore_database(&get_key("a"), restored, options).await.unwrap();
    host.runtime.restore_database(&get_key("fork"), forked, ImportOptions::default()).await.unwrap();
    for name in ["a", "import"] {
        let chunks = futures::stream::iter([Ok(image.clone().into())]);
        host.runtime.import_database(&get_key(name), chunks, ImportOptions::default()).await.unwrap();
    }
    for name in ["a", "fork", "import"] {
        host.call_method("Mailbox", name, "send", json!(["b", [3], 0, null])).await.unwrap();
    }
    assert_eq!(read_final_log(&host, "b").await, [1, 3, 3, 3]);
    host.environment.set_wall_clock_offset_ms(3 * HOUR_MS as i64);
    assert_eq!(read_final_log(&host, "b").await, [1, 3, 3, 3, 2]);
}

/// Imports `image` with its pending work.
async fn resume_file(
    host: &TestHost,
    name: &str,
    image: &[u8],
    can_send_messages: bool,
) -> Result<Response, CallError> {
    let options = ImportOptions { resumes_durable_calls: true, can_send_messages, ..Default::default() };
    host.runtime
        .import_database(&get_key(name), futures::stream::iter([Ok(image.to_vec().into())]), options)
        .await
}

#[tokio::test(start_paused = true)]
async fn an_import_that_resumes_pending_work_gives_a_deleted_entity_its_messages_once() {
    let mut host = start_mailboxes(HostConfig::default());
    set_refused_value(&host, 1).await;
    send_values(&host, &[1], 0, None).await.unwrap();
    send_values(&host, &[2], HOUR_MS, None).await.unwrap();
    let image = export_file(&host, "a").await;
    set_refused_value(&host, 0).await;
    assert_eq!(read_final_log(&host, "b").await, [1]);
    // An entity that exists keeps its own messages.
    resume_file(&host, "a", &image, false).await.unwrap();
    run_operation(&host, "a", Operation::DeleteDamaged).await;
    assert_eq!(resume_file(&host, "a", &image, false).await.unwrap_err().code, ErrorCode::Forbidden);
    resume_file(&host, "a", &image, true).await.unwrap();
    host.fail_over();
    assert_eq!(read_final_log(&host, "b").await, [1]);
    host.environment.set_wall_clock_offset_ms(HOUR_MS as i64);
    assert_eq!(read_final_log(&host, "b").await, [1, 2]);
}

#[tokio::test(start_paused = true)]
async fn messages_from_another_cluster_hide_no_later_message() {
    let mut original = start_mailboxes(HostConfig::default());
    original.fail_over();
    for value in 0..10 {
        send_values(&original, &[value], 0, None).await.unwrap();
    }
    assert_eq!(read_final_log(&original, "b").await.len(), 10);
    set_refused_value(&original, 10).await;
    send_values(&original, &[10, 11], 0, None).await.unwrap();
    let (image, host) = (export_file(&original, "a").await, start_mailboxes(HostConfig::default()));
    resume_file(&host, "a", &image, true).await.unwrap();
    assert_eq!(read_final_log(&host, "b").await, [10, 11]);
    send_values(&host, &[12], 0, None).await.unwrap();
    assert_eq!(read_final_log(&host, "b").await, [10, 11, 12]);
}

#[tokio::test(start_paused = true)]
async fn an_imported_timer_shares_its_id_with_no_later_message() {
    let original = start_mailboxes(HostConfig::default());
    for _ in 0..5 {
        original.run_sql("Mailbox", "a", "INSERT INTO log VALUES (0)").await.unwrap();
    }
    send_values(&original, &[0], HOUR_MS, None).await.unwrap();
    let (image, host) = (export_file(&original, "a").await, start_mailboxes(HostConfig::default()));
    resume_file(&host, "a", &image, true).await.unwrap();
    for value in 1..10 {
        send_values(&host, &[value], HOUR_MS, None).await.unwrap();
    }
    let list = run_request(&host, MessageRequest::List { limit: 100 }).await;
    let ids = list["messages"].as_array().unwrap().iter().map(|message| message["id"].as_str().unwrap());
    assert_eq!(std::collections::BTreeSet::from_iter(ids).len(), 10, "{list}");
}

/// The steps of "Repair a segment or a layer" in docs/runbooks.md, with due timers and messages between them.
#[tokio::test(start_paused = true)]
async fn the_repair_of_a_quarantined_entity_neither_loses_nor_repeats_a_message() {
    use pindb_runtime::{QuarantineLevel, QuarantineList};
    let host = start_mailboxes(HostConfig::default());
    let send_value = async |sender: &str, receiver: &str, value: i64, delay_ms: u64| {
        host.call_method("Mailbox", sender, "send", json!([receiver, [value], delay_ms, null]))
            .await
            .unwrap();
    };
    send_value("c", "a", 0, 0).await;
    assert_eq!(read_final_log(&host, "a").await, [0]);
    for (offset, delay_ms) in [(0, HOUR_MS), (10, 2 * HOUR_MS)] {
        send_value("a", "a", offset + 1, delay_ms).await;
        send_value("c", "a", offset + 2, delay_ms).await;
        send_value("a", "b", offset + 3, delay_ms).await;
    }
    let levels = [(get_key("a"), QuarantineLevel::Sql)].into();
    host.runtime.set_quarantine(QuarantineList { version: 1, levels });
    let image = export_file(&host, "a").await;
    let advance_clock = async |hour_count: u64| {
        host.environment.set_wall_clock_offset_ms((hour_count * HOUR_MS) as i64);
        tokio::time::sleep(Duration::from_secs(30)).await;
    };
    send_value("d", "a", 4, 0).await;
    advance_clock(1).await;
    assert_eq!(run_operation(&host, "a", Operation::Delete).await["deleted"], true);
    advance_clock(2).await;
    resume_file(&host, "a", &image, true).await.unwrap();
    assert_eq!(read_final_log(&host, "b").await, [0; 0]);
    host.runtime.set_quarantine(QuarantineList { version: 2, ..Default::default() });
    advance_clock(3).await;
    for (name, expected) in [("a", &[0, 1, 2, 4, 11, 12][..]), ("b", &[3, 13])] {
        let mut values = read_final_log(&host, name).await;
        values.sort();
        assert_eq!(values, expected, "{name}");
    }
}

/// Loses the receipts of deliveries, after a delay of 5 s, while its flag is set.
struct ReceiptLosingRouter(Arc<Runtime>, Arc<std::sync::atomic::AtomicBool>);

impl Router for ReceiptLosingRouter {
    fn route_request(
        &self,
        request: Request,
    ) -> futures::future::BoxFuture<'static, Result<Response, CallError>> {
        let runtime = self.0.clone();
        let is_lost = matches!(request.operation, Operation::Deliver(_))
            && self.1.load(std::sync::atomic::Ordering::Relaxed);
        Box::pin(async move {
            let response = runtime.execute(request).await;
            if is_lost {
                tokio::time::sleep(Duration::from_secs(5)).await;
                return Err(CallError::unknown(ErrorCode::Unavailable, "the receipt is lost"));
            }
            response
        })
    }
}

/// The quarantines begin while a delivery is in flight. A timer that fails and later messages are queued behind it.
#[tokio::test(start_paused = true)]
async fn a_repair_of_both_ends_in_any_order_runs_each_message_once() {
    use std::sync::atomic::{AtomicBool, Ordering};

    use pindb_runtime::{QuarantineLevel, QuarantineList};
    // The letters are `q`uarantine, `e`xport, `d`elete, `i`mport and `r`elease, each followed by the entity's name.
    for steps in [
        "qa ea da ia ra",
        "qa ea qb eb db ib rb da ia ra",
        "qa ea qb eb da ia ra db ib rb",
        "qa qb ea eb da db ia ib ra rb",
        "qb eb qa ea db da ib ia rb ra",
    ] {
        let (host, loses_receipts) =
            (start_mailboxes(HostConfig::default()), Arc::new(AtomicBool::new(true)));
        host.runtime.set_router(Arc::new(ReceiptLosingRouter(host.runtime.clone(), loses_receipts.clone())));
        set_refused_value(&host, 2).await;
        for (value, delay_ms) in [(1, 0), (2, 1), (3, 0)] {
            send_values(&host, &[value], delay_ms, None).await.unwrap();
            host.environment.set_wall_clock_offset_ms(1000 * value);
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        loses_receipts.store(false, Ordering::Relaxed);
        let (mut levels, mut images) = (std::collections::HashMap::new(), std::collections::HashMap::new());
        for (step, version) in steps.split(' ').zip(1..) {
            let (command, name) = step.split_at(1);
            match command {
                "q" => _ = levels.insert(get_key(name), QuarantineLevel::Sql),
                "r" => _ = levels.remove(&get_key(name)),
                "e" => _ = images.insert(name, export_file(&host, name).await),
                "d" => assert_eq!(run_operation(&host, name, Operation::Delete).await["deleted"], true),
                _ => _ = resume_file(&host, name, &images[name], true).await.unwrap(),
            }
            host.runtime.set_quarantine(QuarantineList { version, levels: levels.clone() });
            if command != "q" {
                tokio::time::sleep(Duration::from_secs(10)).await;
            }
        }
        set_refused_value(&host, 0).await;
        host.environment.set_wall_clock_offset_ms(HOUR_MS as i64);
        let mut values = read_final_log(&host, "b").await;
        values.sort();
        assert_eq!(values, [1, 2, 3], "{steps}");
    }
}

/// Runs each request, and loses its response.
struct ResponseLosingRouter(Arc<Runtime>);

impl Router for ResponseLosingRouter {
    fn route_request(
        &self,
        request: Request,
    ) -> futures::future::BoxFuture<'static, Result<Response, CallError>> {
        let runtime = self.0.clone();
        Box::pin(async move {
            _ = runtime.execute(request).await;
            Err(CallError::unknown(ErrorCode::Unavailable, "the response is lost"))
        })
    }
}

#[tokio::test(start_paused = true)]
async fn the_export_of_a_quarantined_sender_waits_for_an_unreachable_receiver() {
    use pindb_runtime::{QuarantineLevel, QuarantineList};
    let host = start_mailboxes(HostConfig::default());
    host.runtime.set_router(Arc::new(ResponseLosingRouter(host.runtime.clone())));
    send_values(&host, &[1], 0, None).await.unwrap();
    assert_eq!(read_final_log(&host, "b").await, [1]);
    let levels = [(get_key("a"), QuarantineLevel::Sql)].into();
    host.runtime.set_quarantine(QuarantineList { version: 1, levels });
    let mut request = Request::new(get_key("a"), Operation::Inspect);
    request.timeout_ms = Some(5000);
    let error = host.runtime.export_database(&request).await.err().expect("the export fails");
    assert!(error.message.contains("receipts of its messages (Mailbox/b"), "{error}");

    host.runtime.set_router(Arc::new(ReceiptLosingRouter(host.runtime.clone(), Arc::default())));
    export_file(&host, "a").await;
    assert_eq!(describe_outbox(&host).await.backlog_count, 0);
}

/// Keeps a copy of each delivery.
struct RecordingRouter(Arc<Runtime>, Arc<parking_lot::Mutex<Vec<Request>>>);

impl Router for RecordingRouter {
    fn route_request(
        &self,
        request: Request,
    ) -> futures::future::BoxFuture<'static, Result<Response, CallError>> {
        let runtime = self.0.clone();
        self.1.lock().extend(matches!(request.operation, Operation::Deliver(_)).then(|| request.clone()));
        Box::pin(async move { runtime.execute(request).await })
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_copy_of_a_delivery_runs_nothing_after_a_restore_or_a_cleanup() {
    let (host, deliveries) =
        (start_mailboxes(HostConfig { max_inbox_senders: 1, ..Default::default() }), Arc::default());
    host.runtime.set_router(Arc::new(RecordingRouter(host.runtime.clone(), Arc::clone(&deliveries))));
    set_refused_value(&host, 0).await;
    host.archive_log();
    let restored = host.source.restore_entity(&get_key("b")).await.unwrap();
    for name in ["a", "c", "d"] {
        host.call_method("Mailbox", name, "send", json!(["b", [1], 0, null])).await.unwrap();
        tokio::time::sleep(Duration::from_secs(2)).await;
    }
    assert_eq!(read_final_log(&host, "b").await, [1, 1, 1]);
    host.runtime.restore_database(&get_key("b"), restored, ImportOptions::default()).await.unwrap();
    let requests = std::mem::take(&mut *deliveries.lock());
    for request in requests {
        host.runtime.execute(request).await.unwrap();
    }
    assert_eq!(read_final_log(&host, "b").await, [0; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_host_that_suspends_scheduled_work_keeps_its_messages_without_an_attempt() {
    let host = start_mailboxes(HostConfig { suspends_scheduled_work: true, ..Default::default() });
    for delay_ms in [0, 1000] {
        send_values(&host, &[1], delay_ms, None).await.unwrap();
    }
    host.environment.set_wall_clock_offset_ms(HOUR_MS as i64);
    assert_eq!(read_final_log(&host, "b").await, [0; 0]);
    let list = run_request(&host, MessageRequest::List { limit: 10 }).await;
    let attempt_counts = list["messages"].as_array().unwrap().iter().map(|message| &message["attempt_count"]);
    assert_eq!(Vec::from_iter(attempt_counts), [0, 0], "{list}");
}
