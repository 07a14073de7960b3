//! An implicit rollback ends the instance that ran the turn, and so does a call that fails after a failed write.

use futures::future::join_all;
use pindb_protocol::EntityKey;
use pindb_runtime::ErrorCode::{ApplicationError, Unavailable};
use pindb_runtime::Outcome::{NotApplied, Unknown};
use pindb_runtime::{WebSocketFrame, WebSocketMessage};
use serde_json::json;

use crate::support::*;

/// Statements whose write fails, if the log has a row.
const FAILED_WRITES: [&str; 4] = [
    "this.sql.exec('INSERT INTO log (rowid) VALUES (1)')",
    "this.sql.exec('INSERT INTO')",
    "this.append(Symbol())",
    "this.ctx.storage.kv.put('key', Symbol())",
];

/// Runs `body`, which fails, beside a waiting call. That call must end if and only if `ends_instance` is true.
async fn check_waiting_call(kind: InstanceKind, body: &str, ends_instance: bool) {
    let host = kind.start_host(&format!("{TRANSFER_MEMBERS} alarm() {{}} async run() {{ {body}; }}"));
    let (transfer, result) = run_beside_transfer(&host, call_method(&host, "a", "run")).await;
    // Behind the surviving transfer, such a call could be queued in a module-level limiter.
    let has_waited = ["scheduler.wait", "getByName"].iter().any(|operation| body.contains(operation));
    let outcome = if !ends_instance && (kind.is_shared() || has_waited) { Unknown } else { NotApplied };
    let (transfer_failure, log) = match ends_instance {
        true => (Some((Unavailable, Unknown)), json!(["debit"])),
        false => (None, json!(["debit", "credit"])),
    };
    assert_eq!(
        (get_failure(&result), get_failure(&transfer), read_log(&host).await),
        (Some((ApplicationError, outcome)), transfer_failure, log),
        "{kind:?}: {body}"
    );
}

#[tokio::test]
async fn rollback_ends_the_waiting_calls_of_a_shared_instance_only() {
    for body in [
        "this.append(1); throw new Error()",
        "await scheduler.wait(1); this.append(1); await null; throw new Error()",
        "this.append(1); Promise.reject(new Error())",
        "this.append(1); return { toJSON() { throw new Error(); } }",
        "this.ctx.storage.transactionSync(() => this.append(1)); throw new Error()",
        "this.ctx.storage.kv.put('key', 1); throw new Error()",
        "this.ctx.storage.setAlarm(Date.now()); throw new Error()",
        "this.ctx.emit(1); throw new Error()",
        "this.env.Test.getByName('a').append(1); throw new Error()",
        "setTimeout(() => this.append(2)); this.append(1); throw new Error()",
    ] {
        for kind in InstanceKind::ENTITIES {
            check_waiting_call(kind, body, kind.is_shared()).await;
        }
    }
}

#[tokio::test]
async fn failure_after_a_failed_write_ends_the_waiting_calls_of_a_shared_entity_only() {
    for write in FAILED_WRITES {
        for body in [
            write.to_owned(),
            format!("try {{ {write} }} catch (cause) {{ throw new Error('failure', {{ cause }}); }}"),
            format!("try {{ {write} }} finally {{ await scheduler.wait(1); }}"),
        ] {
            for kind in InstanceKind::ALL {
                check_waiting_call(kind, &body, kind == InstanceKind::Shared).await;
            }
        }
    }
}

#[tokio::test]
async fn failure_without_a_change_keeps_the_waiting_calls() {
    for statement in [
        "",
        "this.readLog(); await scheduler.wait(1)",
        "this.sql.exec('UPDATE log SET value = 0 WHERE value = -1')",
        "this.sql.exec('CREATE TABLE IF NOT EXISTS log (value)')",
        "this.ctx.storage.kv.delete('key')",
        "this.ctx.storage.kv.get('key')",
        "this.ctx.storage.transactionSync(() => { this.append(1); throw new Error(); })",
    ] {
        for kind in InstanceKind::ALL {
            check_waiting_call(kind, &format!("{statement}; throw new Error()"), false).await;
        }
    }
}

#[tokio::test]
async fn call_that_succeeds_after_a_failed_write_keeps_the_waiting_calls() {
    for write in FAILED_WRITES {
        let host = start_shared_class(&format!(
            "{TRANSFER_MEMBERS} run() {{ try {{ {write} }} catch {{ return 1; }} }}"
        ));
        let results = run_beside_transfer(&host, call_method(&host, "a", "run")).await;
        assert_eq!(results, (Ok(json!(null)), Ok(json!(1))), "{write}");
    }
}

#[tokio::test]
async fn durable_object_keeps_its_writes_fields_and_waiting_calls_after_an_exception() {
    let host = start_durable_object(&format!(
        "{TRANSFER_MEMBERS} count = 0; run() {{ this.append(++this.count); throw new Error(); }}"
    ));
    let (transfer, results) = run_beside_transfer(&host, run_methods(&host, ["run", "run"])).await;
    assert_eq!(results.each_ref().map(get_failure), [Some((ApplicationError, Unknown)); 2]);
    assert_eq!((transfer, read_log(&host).await), (Ok(json!(null)), json!(["debit", 1, 2, "credit"])));
}

#[tokio::test]
async fn later_call_reads_no_field_of_a_call_whose_write_is_not_stored() {
    let failures = FAILED_WRITES
        .into_iter()
        .chain(["this.append(1); throw new Error()", "this.append(1); return 'x'.repeat(33 << 20)"]);
    for failure in failures {
        for wait in ["", "await scheduler.wait(1);", "await this.ctx.storage.sync();"] {
            for work in ["", "setInterval(() => {}, 1e6)", "this.ctx.waitUntil(scheduler.wait(1e6))"] {
                let body = format!("this.#count++; this.values.add(1); {wait} {failure}");
                let host = start_shared_class(&format!(
                    "#count = 0; values = new Set(); getState() {{ return this.#count + this.values.size; }}
                     startWork() {{ this.append(0); {work}; }} async run() {{ {body}; }}"
                ));
                call_method(&host, "a", "startWork").await.unwrap();
                call_method(&host, "a", "run").await.unwrap_err();
                assert_eq!(call_method(&host, "a", "getState").await, Ok(json!(0)), "{work}; {body}");
            }
        }
    }
}

#[tokio::test]
async fn no_timer_or_entity_call_reads_a_field_after_a_rollback() {
    for failure in ["throw new Error()", "this.sql.exec('INSERT INTO')", "return 'x'.repeat(33 << 20)"] {
        let host = start_shared_class(&format!(
            "count = 0;
             startInterval() {{ setInterval(() => this.count && this.append('stale'), 1); }}
             book() {{ return this.env.Test.getByName('b').callBack(); }}
             async callBack() {{
               while (this.readLog().length === 0) await scheduler.wait(1);
               await this.env.Test.getByName('a').appendCount();
             }}
             appendCount() {{ this.append(this.count); }}
             run() {{ this.append(++this.count); {failure}; }}"
        ));
        let [_, booking, _] = run_methods(&host, ["startInterval", "book", "run"]).await;
        assert_eq!(get_failure(&booking), Some((Unavailable, Unknown)), "{failure}");
        host.call_method("Test", "b", "append", json!([1])).await.unwrap();
        assert_eq!(wait_for_log(&host, 1).await, [0], "{failure}");
    }
}

#[tokio::test]
async fn first_retry_does_not_meet_the_field_that_has_caused_the_failure() {
    for body in [
        "this.insertRow(this.nextId++)",
        "await scheduler.wait(1); this.insertRow(this.nextId++)",
        "for (const id of this.batch.splice(0)) this.insertRow(id)",
    ] {
        let host = start_shared_class(&format!(
            "{TRANSFER_MEMBERS} nextId = this.readLog().length + 1; batch = this.readLog().length ? [] : [1];
             insertRow(id) {{ this.sql.exec('INSERT INTO log (rowid) VALUES (?)', id); }}
             async run() {{ {body}; }}"
        ));
        let (_, retry) = run_beside_transfer(&host, async {
            assert_contains(&call_method(&host, "a", "run").await.unwrap_err().message, "UNIQUE");
            call_method(&host, "a", "run").await
        })
        .await;
        assert_eq!(retry, Ok(json!(null)), "{body}");
    }
}

#[tokio::test]
async fn no_lock_stays_held_after_a_rollback() {
    for admission in ["waiter()", "setTimeout(waiter)"] {
        let host = start_shared_class(&format!(
            "isLocked = false; waiters = [];
             async runLocked(callback) {{
               if (this.isLocked) await new Promise((resolve) => this.waiters.push(resolve));
               this.isLocked = true;
               try {{ await callback(); }} finally {{
                 const waiter = this.waiters.shift();
                 if (waiter) {admission}; else this.isLocked = false;
               }}
             }}
             fail() {{
               return this.runLocked(async () => {{
                 while (this.waiters.length === 0) await scheduler.wait(1);
                 this.append(1); throw new Error();
               }});
             }}
             write() {{ return this.runLocked(() => this.append(2)); }}"
        ));
        let results = run_methods(&host, ["fail", "write"]).await;
        let expected = [Some((ApplicationError, NotApplied)), Some((Unavailable, NotApplied))];
        assert_eq!(results.each_ref().map(get_failure), expected, "{admission}");
        call_method(&host, "a", "write").await.expect(admission);
        assert_eq!(read_log(&host).await, json!([2]));
    }
}

/// The statements with which `flush` reports the batch as saved, and with which `add` waits for that.
const CONFIRMATIONS: [(&str, &str); 6] = [
    ("batch.resolve()", "await batch.promise"),
    ("batch.resolve()", "while (!batch.isSaved) await scheduler.wait(1); await batch.promise"),
    ("setTimeout(batch.resolve)", "await batch.promise"),
    ("setTimeout(batch.resolve, 0, { then: (resume) => resume() })", "await batch.promise"),
    ("batch.resolve()", "await batch.promise; await scheduler.wait(1)"),
    ("", "while (!batch.isSaved) await scheduler.wait(1)"),
];

/// At the rollback, no field refers to the batch.
#[tokio::test]
async fn call_succeeds_only_if_the_flush_of_its_batch_commits() {
    for (confirmation, wait) in CONFIRMATIONS {
        for failure in ["", "throw new Error()", "return 'x'.repeat(33 << 20)", FAILED_WRITES[0]] {
            let host = start_shared_class(&format!(
                "async flush() {{
                   const batch = (this.batch = {{ entries: [], ...Promise.withResolvers() }});
                   while (batch.entries.length === 0) await scheduler.wait(1);
                   delete this.batch;
                   for (const entry of batch.entries) this.append(entry);
                   batch.isSaved = true; {confirmation}; {failure};
                 }}
                 async add() {{ const {{ batch }} = this; batch.entries.push(1); {wait}; }}"
            ));
            let [_, result] = run_methods(&host, ["flush", "add"]).await;
            let expected = match failure {
                "" => (None, json!([1])),
                _ => (Some(NotApplied), json!([])),
            };
            let outcome = result.err().map(|error| error.outcome);
            assert_eq!((outcome, read_log(&host).await), expected, "{confirmation}; {wait}; {failure}");
        }
    }
}

#[tokio::test]
async fn transaction_that_is_rolled_back_after_resuming_a_call_ends_the_instance() {
    for transaction in [
        "transactionSync(() => { START; throw 1; })",
        "transaction(async () => { START; await null; throw 1; })",
    ] {
        let transaction = transaction.replace("START", "this.append(1); this.signal.resolve()");
        for kind in InstanceKind::SHARED {
            let host = kind.start_host(&format!(
                "{TRANSFER_MEMBERS} signal = Promise.withResolvers();
                 async wait() {{ await this.signal.promise; this.append(2); }}
                 async run() {{ try {{ await this.ctx.storage.{transaction}; }} catch {{ this.append(3); }} }}"
            ));
            let (transfer, [waited, result]) =
                run_beside_transfer(&host, run_methods(&host, ["wait", "run"])).await;
            assert_contains(&result.as_ref().unwrap_err().message, "had settled a promise from outside it");
            assert_eq!(
                [transfer, waited, result].each_ref().map(get_failure),
                [(Unavailable, Unknown), (Unavailable, NotApplied), (ApplicationError, NotApplied)].map(Some),
                "{kind:?}: {transaction}"
            );
            assert_eq!(read_log(&host).await, json!(["debit"]), "{kind:?}: {transaction}");
        }
    }
}

/// Nothing awaits the promise at the rollback.
#[tokio::test]
async fn promise_that_is_settled_in_a_transaction_confirms_only_stored_writes() {
    for transaction in [
        "storage.transactionSync(() => { flush(); fail(); })",
        "await storage.transaction(async () => { flush(); await null; fail(); })",
        "storage.transactionSync(() => { storage.transactionSync(flush); storage.transactionSync(() => {}); fail(); })",
        "storage.transactionSync(() => storage.transactionSync(() => { flush(); fail(); }))",
    ] {
        for value in ["", "Promise.resolve()"] {
            for (failure, expected) in [("", (true, json!([1]))), ("throw new Error()", (false, json!([])))] {
                for kind in InstanceKind::SHARED {
                    let host = kind.start_host(&format!(
                        "async add() {{
                           const {{ promise }} = (this.batch = Promise.withResolvers());
                           while (this.batch) await scheduler.wait(1);
                           await promise;
                         }}
                         async run() {{
                           const {{ batch, ctx: {{ storage }} }} = this;
                           const [flush, fail] = [() => {{ this.append(1); batch.resolve({value}); }}, () => {{ {failure}; }}];
                           try {{ {transaction}; }} catch {{}}
                           delete this.batch;
                         }}"
                    ));
                    let [result, _] = run_methods(&host, ["add", "run"]).await;
                    let label = format!("{kind:?}: {transaction}; {value}; {failure}");
                    assert_eq!((result.is_ok(), read_log(&host).await), expected, "{label}");
                }
            }
        }
    }
}

#[tokio::test]
async fn promise_that_is_created_in_a_transaction_or_settled_before_it_allows_its_rollback() {
    for body in [
        "Promise.withResolvers().resolve(); rollBack(() => {})",
        "rollBack(() => Promise.withResolvers().resolve())",
        "const { resolve } = Promise.withResolvers(); storage.transactionSync(() => { resolve(); rollBack(() => {}); })",
        "rollBack(() => { const { resolve } = Promise.withResolvers(); storage.transactionSync(resolve); })",
    ] {
        let host = start_shared_class(&format!(
            "run() {{
               const {{ storage }} = this.ctx;
               const rollBack = (callback) => {{
                 try {{ storage.transactionSync(() => {{ this.append(1); callback(); throw new Error(); }}); }} catch {{}}
               }};
               {body}; this.append(2);
             }}"
        ));
        call_method(&host, "a", "run").await.expect(body);
        assert_eq!(read_log(&host).await, json!([2]), "{body}");
    }
}

#[tokio::test]
async fn transaction_that_resumes_no_code_undoes_only_storage() {
    for transaction in ["transactionSync(fail)", "transaction(async () => fail())"] {
        for kind in InstanceKind::SHARED {
            let host = kind.start_host(&format!(
                "{TRANSFER_MEMBERS} count = 0;
                 async run() {{
                   const fail = () => {{ this.append(++this.count); throw new Error(); }};
                   try {{ await this.ctx.storage.{transaction}; }} catch {{ return this.count; }}
                 }}"
            ));
            let results = run_beside_transfer(&host, call_method(&host, "a", "run")).await;
            assert_eq!(results, (Ok(json!(null)), Ok(json!(1))), "{kind:?}: {transaction}");
            assert_eq!(read_log(&host).await, json!(["debit", "credit"]));
        }
    }
}

#[tokio::test]
async fn hibernatable_socket_and_alarm_outlive_a_rollback() {
    for kind in InstanceKind::ENTITIES {
        let host = kind.start_host(
            "fetch() {
               const [client, server] = Object.values(new WebSocketPair());
               this.ctx.acceptWebSocket(server);
               this.ctx.storage.setAlarm(2 ** 50);
               return new Response(null, { status: 101, webSocket: client });
             }
             alarm() {}
             webSocketMessage(socket) { socket.send(`${this.ctx.storage.getAlarmSync() === 2 ** 50}`); }
             run() { this.ctx.getWebSockets()[0].send('lost'); this.ctx.storage.deleteAlarm(); throw new Error(); }",
        );
        let key = EntityKey::new("Test", "a").unwrap();
        let (input, mut output) = host.runtime.open_web_socket(&key, "/".into(), Vec::new()).await.unwrap();
        call_method(&host, "a", "run").await.unwrap_err();
        input.deliver_message(WebSocketMessage::Text(String::new())).await.unwrap();
        let expected = WebSocketFrame::Message(WebSocketMessage::Text("true".into()));
        assert_eq!(output.receive_frame().await, expected, "{kind:?}");
    }
}

#[tokio::test]
async fn one_rollback_ends_all_or_none_of_100_waiting_calls() {
    for kind in InstanceKind::ENTITIES {
        let host =
            kind.start_host(&format!("{TRANSFER_MEMBERS} run() {{ this.append(1); throw new Error(); }}"));
        let transfers = join_all((0..100).map(|_| call_method(&host, "a", "transfer")));
        let (results, _) = tokio::join!(biased; transfers, async {
            call_method(&host, "a", "run").await.unwrap_err();
            call_method(&host, "a", "finish").await.unwrap()
        });
        let success_count = results.iter().filter(|result| result.is_ok()).count();
        assert_eq!(success_count, if kind.is_shared() { 0 } else { 100 }, "{kind:?}");
    }
}
