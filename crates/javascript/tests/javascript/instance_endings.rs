//! What ends an instance that has work in progress: a client's SQL write and a deploy do, and eviction does not.

use std::sync::Arc;
use std::time::Duration;

use pindb_protocol::EntityKey;
use pindb_runtime::ErrorCode::Unavailable;
use pindb_runtime::Outcome::{NotApplied, Unknown};
use pindb_runtime::testing::{TestHost, create_sql_request};
use pindb_runtime::{
    HostConfig, Operation, Request, SqlCommand, SqlStatement, SqlStep, SqlStreamRequest, WebSocketFrame,
    WebSocketInput, WebSocketMessage, WebSocketOutput,
};
use serde_json::json;

use crate::support::*;

const REPLY_TIMEOUT: Duration = Duration::from_secs(30);
const ADD_100: &str = "UPDATE log SET value = value + 100";

const ACCOUNT_MEMBERS: &str = "balance = this.readLog()[0] ?? 0;
    open() { this.append(0); }
    startTimer() { AbortSignal.timeout(1e6); }
    async deposit(delayMs) {
      if (delayMs) await scheduler.wait(delayMs);
      this.sql.exec('UPDATE log SET value = ?', (this.balance += 5));
    }";

/// The handler of the message `wait` lasts until `release()`. Before that, `mark` writes and `reply` replies.
const SOCKET_MEMBERS: &str = "released = Promise.withResolvers();
    fetch() {
      const [client, server] = Object.values(new WebSocketPair());
      this.ctx.acceptWebSocket(server);
      return new Response(null, { status: 101, webSocket: client });
    }
    async webSocketMessage(socket, message) {
      this.message = message;
      if (message.startsWith('mark')) this.append('marked');
      if (message.endsWith('reply')) socket.send('started');
      if (message === 'random') socket.send(crypto.randomUUID());
      if (message !== 'ping' && !this.readLog().includes('released')) await this.released.promise;
      socket.send(message);
    }
    undo() {
      const { promise, resolve } = Promise.withResolvers();
      promise.then(() => {});
      return this.ctx.storage.transaction(async (inner) => { this.append(1); resolve(); inner.rollback(); });
    }
    hasMessage() { return 'message' in this; }
    release() { this.append('released'); this.released.resolve(); }
    fail() { this.append('lost'); throw new Error(); }";

fn create_stream_request(statements: &[&str]) -> Request {
    let create_step = |sql: &&str| {
        let statement = SqlStatement { sql: (*sql).into(), ..Default::default() };
        SqlStep { condition: None, command: SqlCommand::Execute { statement, returns_rows: false } }
    };
    let steps = statements.iter().map(create_step).collect();
    let request = SqlStreamRequest { stream_id: 1, is_in_transaction: false, read_only: false, steps };
    Request::new(EntityKey::new("Test", "a").unwrap(), Operation::SqlStream(Arc::new(request)))
}

fn create_batch_request(sql: &str) -> Request {
    create_sql_request("Test", "a", &json!([{ "sql": sql }]))
}

fn create_write_requests() -> [Request; 2] {
    [create_batch_request(ADD_100), create_stream_request(&["BEGIN", ADD_100, "COMMIT"])]
}

async fn open_socket(host: &TestHost) -> (WebSocketInput, WebSocketOutput) {
    let key = EntityKey::new("Test", "a").unwrap();
    host.runtime.open_web_socket(&key, "/".into(), Vec::new()).await.unwrap()
}

fn create_message(text: &str) -> WebSocketMessage {
    WebSocketMessage::Text(text.into())
}

async fn receive_frame(output: &mut WebSocketOutput) -> WebSocketFrame {
    tokio::time::timeout(REPLY_TIMEOUT, output.receive_frame()).await.expect("the handler was dropped")
}

#[tokio::test]
async fn instance_with_a_timer_does_not_overwrite_an_sql_write() {
    for kind in InstanceKind::SHARED {
        for request in create_write_requests() {
            let host = kind.start_host(ACCOUNT_MEMBERS);
            for method in ["open", "deposit", "startTimer"] {
                call_method(&host, "a", method).await.unwrap();
            }
            host.runtime.execute(request).await.unwrap();
            call_method(&host, "a", "deposit").await.unwrap();
            assert_eq!(read_log(&host).await, json!([110]), "{kind:?}");
        }
    }
}

#[tokio::test]
async fn sql_write_waits_for_a_running_call_and_precedes_a_later_one() {
    for request in create_write_requests() {
        let host = start_shared_class(ACCOUNT_MEMBERS);
        call_method(&host, "a", "open").await.unwrap();
        let deposit = || host.call_method("Test", "a", "deposit", json!([50]));
        let (first, write, second) =
            tokio::join!(biased; deposit(), host.runtime.execute(request), deposit());
        assert_eq!([first.err(), write.err(), second.err()], [None, None, None]);
        assert_eq!(read_log(&host).await, json!([110]));
    }
}

#[tokio::test]
async fn sql_write_ends_a_call_that_outlasts_its_wait_only_on_a_shared_instance() {
    for kind in [InstanceKind::Shared, InstanceKind::InferredPerCall] {
        let host = kind.start_host(TRANSFER_MEMBERS);
        let (transfer, write) =
            run_beside_transfer(&host, host.run_sql("Test", "a", "DELETE FROM log")).await;
        write.unwrap();
        let expected = if kind.is_shared() {
            (Some((Unavailable, Unknown)), json!([]))
        } else {
            (None, json!(["credit"]))
        };
        assert_eq!((get_failure(&transfer), read_log(&host).await), expected);
    }
}

/// The handlers outlast the 5 s that a write waits for other calls.
#[tokio::test]
async fn sql_write_does_not_restart_a_long_alarm_or_step() {
    let run_handler = async |method| {
        let host = start_shared_class(
            "static durableMethods = ['run'];
             async alarm() { this.append('started'); await scheduler.wait(6000); this.append('finished'); }
             schedule() { this.ctx.storage.setAlarm(Date.now()); }
             run() { return this.ctx.getCall().step('work', () => this.alarm()); }",
        );
        let (result, ()) = tokio::join!(call_method(&host, "a", method), async {
            wait_for_log(&host, 1).await;
            host.run_sql("Test", "a", "INSERT INTO log VALUES ('sql')").await.unwrap();
        });
        assert_eq!((result, read_log(&host).await), (Ok(json!(null)), json!(["started", "finished", "sql"])));
    };
    tokio::join!(run_handler("schedule"), run_handler("run"));
}

/// The alarm and the step of `run` last until `release()`.
const LONG_HANDLER_MEMBERS: &str = "static durableMethods = ['run'];
    async alarm() {
      this.append('started');
      while (!globalThis.isReleased) await scheduler.wait(5);
      this.append('finished');
    }
    schedule() { this.ctx.storage.setAlarm(Date.now()); }
    run() { return this.ctx.getCall().step('work', () => this.alarm()); }
    release() { globalThis.isReleased = true; }";

fn create_insert_request(value: u32, timeout_ms: u64, is_stream: bool) -> Request {
    let sql = format!("INSERT INTO log VALUES ({value})");
    let mut request = if is_stream { create_stream_request(&[&sql]) } else { create_batch_request(&sql) };
    request.timeout_ms = Some(timeout_ms);
    request
}

#[tokio::test]
async fn call_overtakes_the_sql_writes_that_wait_for_a_long_alarm_or_step() {
    let run_handler = async |method, is_stream| {
        let host = start_shared_class(LONG_HANDLER_MEMBERS);
        let (result, ()) = tokio::join!(call_method(&host, "a", method), async {
            wait_for_log(&host, 1).await;
            let insert = |value| host.runtime.execute(create_insert_request(value, 100_000, is_stream));
            let (first, second, release) =
                tokio::join!(biased; insert(1), insert(2), call_method(&host, "a", "release"));
            assert_eq!([first.err(), second.err(), release.err()], [None, None, None]);
        });
        assert_eq!((result, read_log(&host).await), (Ok(json!(null)), json!(["started", "finished", 1, 2])));
    };
    let runs = [("schedule", false), ("schedule", true), ("run", false), ("run", true)];
    futures::future::join_all(runs.map(|(method, is_stream)| run_handler(method, is_stream))).await;
}

#[tokio::test]
async fn sql_write_is_refused_in_the_grace_period_of_a_restarted_alarm_or_step() {
    let run_handler = async |method| {
        let host = start_shared_class(LONG_HANDLER_MEMBERS);
        let insert = |value| host.runtime.execute(create_insert_request(value, 4000, false));
        _ = tokio::join!(call_method(&host, "a", method), async {
            wait_for_log(&host, 1).await;
            insert(1).await.unwrap();
        });
        wait_for_log(&host, 3).await;
        assert_eq!(insert(2).await.unwrap_err().outcome, NotApplied);
        call_method(&host, "a", "release").await.unwrap();
        insert(3).await.unwrap();
        assert_eq!(read_log(&host).await, json!(["started", 1, "started", "finished", 3]));
    };
    tokio::join!(run_handler("schedule"), run_handler("run"));
}

#[tokio::test]
async fn retry_and_read_transaction_succeed_in_a_grace_period() {
    let host = start_shared_class(LONG_HANDLER_MEMBERS);
    let create_keyed_insert = || {
        let mut request = create_insert_request(1, 4000, false);
        request.idempotency_key = Some("note-1".into());
        request
    };
    let (_, first_body) = tokio::join!(call_method(&host, "a", "run"), async {
        wait_for_log(&host, 1).await;
        host.runtime.execute(create_keyed_insert()).await.unwrap().body
    });
    wait_for_log(&host, 3).await;
    assert_eq!(host.runtime.execute(create_keyed_insert()).await.unwrap().body, first_body);
    let statements = ["BEGIN DEFERRED", "SELECT * FROM log", "COMMIT"];
    for mut request in [create_stream_request(&statements), create_batch_request(&statements.join(";"))] {
        request.timeout_ms = Some(4000);
        host.runtime.execute(request).await.unwrap();
    }
    call_method(&host, "a", "release").await.unwrap();
    wait_for_log(&host, 4).await;
    assert_eq!(read_log(&host).await, json!(["started", 1, "started", "finished"]));
}

#[tokio::test]
async fn grace_period_of_a_step_outlasts_the_other_steps_of_its_call() {
    let host = start_shared_class(&format!(
        "{LONG_HANDLER_MEMBERS}
        static {{ this.durableMethods.push('report'); }}
        async report() {{
          const isRestarted = this.readLog().length > 0, work = this.run();
          if (isRestarted) await this.ctx.getCall().step('progress', () => this.append('progress'));
          await work;
        }}"
    ));
    let insert = |value| host.runtime.execute(create_insert_request(value, 4000, false));
    _ = tokio::join!(call_method(&host, "a", "report"), async {
        wait_for_log(&host, 1).await;
        insert(1).await.unwrap();
    });
    wait_for_log(&host, 4).await;
    assert_eq!(insert(2).await.unwrap_err().outcome, NotApplied);
    call_method(&host, "a", "release").await.unwrap();
    insert(3).await.unwrap();
    assert_eq!(read_log(&host).await, json!(["started", 1, "started", "progress", "finished", 3]));
}

#[tokio::test]
async fn sql_read_keeps_the_running_calls_although_it_stores_its_key() {
    let host = start_shared_class(TRANSFER_MEMBERS);
    let mut request = create_batch_request("SELECT * FROM log");
    request.idempotency_key = Some("key".into());
    let (transfer, read) = run_beside_transfer(&host, host.execute_json(request)).await;
    assert_eq!((transfer, &read.unwrap()[0]["rows"]), (Ok(json!(null)), &json!([["debit"]])));
}

#[tokio::test]
async fn deploy_ends_the_timers_of_an_entity_that_gets_no_event() {
    let application = load_class("start() { setInterval(() => this.append(1), 10); }", &Default::default());
    let old_application = Arc::downgrade(&application);
    let host = TestHost::start(application);
    call_method(&host, "a", "start").await.unwrap();
    host.runtime.set_application(load_class("", &Default::default()));
    let wait_for_release = async {
        while old_application.strong_count() > 0 {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(REPLY_TIMEOUT, wait_for_release).await.expect("the old code still has an instance");
}

#[tokio::test]
async fn eviction_keeps_an_instance_whose_socket_handler_waits() {
    let config = HostConfig { max_cached_instances: 1, ..Default::default() };
    let host = InstanceKind::DurableObject.start_host_with_config(
        &format!("{SOCKET_MEMBERS} startTimer() {{ setTimeout(() => {{}}, 1e6); }}"),
        config,
    );
    let (input, mut output) = open_socket(&host).await;
    input.deliver_message(create_message("wait")).await.unwrap();
    for index in 0..50 {
        call_method(&host, &index.to_string(), "startTimer").await.unwrap();
    }
    call_method(&host, "a", "release").await.unwrap();
    assert_eq!(receive_frame(&mut output).await, WebSocketFrame::Message(create_message("wait")));
}

#[tokio::test]
async fn socket_closes_only_if_an_sql_write_or_a_deploy_ends_its_handler() {
    for is_deploy in [false, true] {
        let host = start_durable_object(SOCKET_MEMBERS);
        let (mut waiting, mut idle) = (open_socket(&host).await, open_socket(&host).await);
        waiting.0.deliver_message(create_message("wait")).await.unwrap();
        if is_deploy {
            host.runtime.set_application(load_class(SOCKET_MEMBERS, &Default::default()));
        } else {
            host.run_sql("Test", "a", "INSERT INTO log VALUES (1)").await.unwrap();
        }
        let frame = receive_frame(&mut waiting.1).await;
        assert!(matches!(frame, WebSocketFrame::Close { code: 1012, .. }), "{frame:?}");
        idle.0.deliver_message(create_message("ping")).await.unwrap();
        assert_eq!(receive_frame(&mut idle.1).await, WebSocketFrame::Message(create_message("ping")));
    }
}

/// A handler without an effect starts again, and does not repeat its reply.
#[tokio::test]
async fn socket_with_a_waiting_handler_outlives_the_rollback_of_another_call() {
    for (text, replies) in [("wait", &["wait", "ping"][..]), ("reply", &["started", "reply", "ping"])] {
        let host = start_shared_class(SOCKET_MEMBERS);
        let (input, mut output) = open_socket(&host).await;
        let (delivery, ()) = tokio::join!(biased; input.deliver_message(create_message(text)), async {
            call_method(&host, "a", "fail").await.unwrap_err();
            wait_for_restart(&host).await;
            call_method(&host, "a", "release").await.unwrap();
        });
        delivery.unwrap();
        input.deliver_message(create_message("ping")).await.unwrap();
        for reply in replies {
            assert_eq!(receive_frame(&mut output).await, WebSocketFrame::Message(create_message(reply)));
        }
    }
}

/// Waits until the current instance has received a message.
async fn wait_for_restart(host: &TestHost) {
    let deadline = std::time::Instant::now() + REPLY_TIMEOUT;
    while call_read_only(host, "a", "hasMessage").await.unwrap() == false {
        assert!(std::time::Instant::now() < deadline, "the handler has not started again");
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

#[tokio::test]
async fn socket_closes_if_its_restarted_handler_replies_differently() {
    let host = start_shared_class(SOCKET_MEMBERS);
    let (input, mut output) = open_socket(&host).await;
    let (delivery, ()) = tokio::join!(biased; input.deliver_message(create_message("random")), async {
        call_method(&host, "a", "fail").await.unwrap_err();
        wait_for_restart(&host).await;
        call_method(&host, "a", "release").await.unwrap();
    });
    assert_eq!(delivery.unwrap_err().outcome, Unknown);
    assert!(matches!(receive_frame(&mut output).await, WebSocketFrame::Message(_)));
    let frame = receive_frame(&mut output).await;
    assert!(matches!(frame, WebSocketFrame::Close { code: 1013, .. }), "{frame:?}");
}

#[tokio::test]
async fn socket_of_a_durable_object_closes_if_a_rollback_ends_its_handler() {
    let host = start_durable_object(SOCKET_MEMBERS);
    let (input, mut output) = open_socket(&host).await;
    input.deliver_message(create_message("wait")).await.unwrap();
    call_method(&host, "a", "undo").await.unwrap_err();
    let frame = receive_frame(&mut output).await;
    assert!(matches!(frame, WebSocketFrame::Close { code: 1012, .. }), "{frame:?}");
}

/// The connection closes the socket at a failed delivery.
#[tokio::test]
async fn delivery_fails_if_a_rollback_ends_a_socket_handler_that_cannot_restart() {
    for text in ["wait", "mark", "reply", "mark and reply"] {
        let host = start_shared_class(&format!(
            "{SOCKET_MEMBERS} broadcast() {{ this.ctx.getWebSockets()[0].send('news'); }}"
        ));
        let (input, _output) = open_socket(&host).await;
        input.deliver_message(create_message("ping")).await.unwrap();
        let (delivery, ()) = tokio::join!(biased; input.deliver_message(create_message(text)), async {
            call_method(&host, "a", "broadcast").await.unwrap();
            call_method(&host, "a", "fail").await.unwrap_err();
        });
        assert_eq!(
            delivery.map_err(|error| (error.code, error.outcome)),
            Err((Unavailable, Unknown)),
            "{text}"
        );
    }
}

/// Returns whether a later call sees a flag that a rolled-back transaction has set.
async fn has_stale_flag(transaction: &str, work: &str) -> bool {
    let host = start_shared_class(&format!(
        "isSaved = false; getFlag() {{ return this.isSaved; }}
         async run() {{
           const save = () => {{ this.append(1); this.isSaved = true; throw new Error(); }};
           try {{ await this.ctx.storage.{transaction}(save); }} catch {{}}
           {work};
         }}"
    ));
    call_method(&host, "a", "run").await.unwrap();
    call_method(&host, "a", "getFlag").await.unwrap() == true
}

#[tokio::test]
async fn flag_of_a_rolled_back_transaction_ends_once_its_instance_is_idle() {
    for transaction in ["transactionSync", "transaction"] {
        for work in ["", "await scheduler.wait(1)"] {
            assert!(!has_stale_flag(transaction, work).await, "{transaction}; {work}");
        }
    }
}

#[tokio::test]
async fn close_handler_whose_commit_is_refused_runs_again() {
    for kind in InstanceKind::ALL {
        let host = kind.start_host(
            "fetch() {
               const [client, server] = Object.values(new WebSocketPair());
               this.ctx.acceptWebSocket(server, ['tag']);
               return new Response(null, { status: 101, webSocket: client });
             }
             async webSocketClose(socket, code) { this.append(`${this.ctx.getTags(socket)} ${code}`); }",
        );
        let (input, _output) = open_socket(&host).await;
        set_backpressure(&host, true);
        input.close(1000, String::new());
        tokio::time::sleep(Duration::from_millis(200)).await;
        set_backpressure(&host, false);
        assert_eq!(wait_for_log(&host, 1).await, [json!("tag 1000")], "{kind:?}");
    }
}

/// A known issue.
#[tokio::test]
#[should_panic(expected = "the flag is stale")]
async fn flag_of_a_rolled_back_transaction_ends_on_a_busy_instance() {
    assert!(!has_stale_flag("transactionSync", "setTimeout(() => {}, 1e6)").await, "the flag is stale");
}

#[tokio::test]
async fn timer_outlives_a_caught_rollback_whose_callback_has_changed_a_field() {
    for kind in InstanceKind::SHARED {
        let host = kind.start_host(
            "attemptCount = 0;
            run() {
              try { this.ctx.storage.transactionSync(() => { this.append(++this.attemptCount); throw new Error(); }); } catch {}
              setTimeout(() => this.append('timer'), 1);
            }",
        );
        call_method(&host, "a", "run").await.unwrap();
        let deadline = std::time::Instant::now() + REPLY_TIMEOUT;
        while read_log(&host).await != json!(["timer"]) {
            assert!(std::time::Instant::now() < deadline, "{kind:?}: the timer has not run");
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }
}
