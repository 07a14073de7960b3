//! With an instance per call, calls share no field, and a failure ends only the code of the failing call.

use pindb_protocol::EntityKey;
use pindb_runtime::ErrorCode::{ApplicationError, Forbidden};
use pindb_runtime::Outcome::{NotApplied, Unknown};
use pindb_runtime::{WebSocketFrame, WebSocketMessage};
use serde_json::json;

use crate::support::*;

#[tokio::test]
async fn each_call_alarm_and_socket_event_has_its_own_fields() {
    let host = InstanceKind::DeclaredPerCall.start_host(&format!(
        "{TRANSFER_MEMBERS} count = 0;
         async run() {{ this.count++; await scheduler.wait(1); return this.count; }}
         fetch() {{
           const [client, server] = Object.values(new WebSocketPair());
           this.ctx.acceptWebSocket(server);
           this.ctx.storage.setAlarm(++this.count);
           return new Response(null, {{ status: 101, webSocket: client }});
         }}
         alarm() {{ this.append(++this.count); }}
         webSocketMessage(socket) {{ socket.send(`${{++this.count}}`); }}"
    ));
    let (transfer, ()) = run_beside_transfer(&host, async {
        assert_eq!(
            run_methods(&host, ["run"; 3]).await,
            [const { Ok(1) }; 3].map(|result| result.map(Into::into))
        );
        let key = EntityKey::new("Test", "a").unwrap();
        let (input, mut output) = host.runtime.open_web_socket(&key, "/".into(), Vec::new()).await.unwrap();
        for _ in 0..2 {
            input.deliver_message(WebSocketMessage::Text(String::new())).await.unwrap();
            assert_eq!(
                output.receive_frame().await,
                WebSocketFrame::Message(WebSocketMessage::Text("1".into()))
            );
        }
        assert_eq!(wait_for_log(&host, 2).await[1], 1);
    })
    .await;
    transfer.unwrap();
}

#[tokio::test]
async fn work_of_a_failed_call_ends_with_a_rollback_and_otherwise_makes_the_outcome_unknown() {
    for work in [
        "setTimeout(() => this.append(1), 1)",
        "const id = setInterval(() => { this.append(1); clearInterval(id); }, 1)",
        "scheduler.wait(1).then(() => this.append(1))",
        "this.ctx.waitUntil(scheduler.wait(1).finally(() => this.append(1)))",
    ] {
        // A pending promise could be that of a job in a module-level limiter, which the transfer holds.
        let rollback_outcome = if work.contains("scheduler.wait") { Unknown } else { NotApplied };
        for (write, outcome, expected_log) in [
            ("", Unknown, json!(["debit", 1, "credit"])),
            ("this.append(2)", rollback_outcome, json!(["debit", "credit"])),
        ] {
            for kind in InstanceKind::PER_CALL {
                let host = kind.start_host(&format!(
                    "{TRANSFER_MEMBERS} run() {{ {work}; {write}; throw new Error(); }}
                     wait() {{ return scheduler.wait(20); }}"
                ));
                let (transfer, results) =
                    run_beside_transfer(&host, run_methods(&host, ["run", "wait"])).await;
                let label = format!("{kind:?}: {work}; {write}");
                assert_eq!(
                    results.each_ref().map(get_failure),
                    [Some((ApplicationError, outcome)), None],
                    "{label}"
                );
                assert_eq!((transfer, &read_log(&host).await), (Ok(json!(null)), &expected_log), "{label}");
            }
        }
    }
}

#[tokio::test]
async fn background_work_outlives_the_rollback_of_another_call() {
    for kind in InstanceKind::PER_CALL {
        let host = kind.start_host(&format!(
            "{TRANSFER_MEMBERS} start() {{ this.ctx.waitUntil(this.waitForRelease().then(() => this.append(1))); }}
             run() {{ this.append(2); throw new Error(); }}"
        ));
        let results = run_methods(&host, ["start", "run", "release"]).await;
        assert_eq!(results.map(|result| result.is_ok()), [true, false, true], "{kind:?}");
        assert_eq!(wait_for_log(&host, 1).await, [1], "{kind:?}");
    }
}

#[tokio::test]
async fn failure_inside_a_block_or_a_transaction_ends_only_its_call() {
    for body in [
        "await this.ctx.blockConcurrencyWhile(() => { throw new Error(); })",
        "await this.ctx.blockConcurrencyWhile(async () => { await scheduler.wait(1); this.append(1); throw new Error(); })",
        "await this.ctx.storage.transaction(async () => { this.append(1); throw new Error(); })",
        "await this.ctx.storage.transaction(async () => { this.append(1); await scheduler.wait(1); })",
        "this.ctx.blockConcurrencyWhile(() => scheduler.wait(1)); this.append(1); throw new Error()",
    ] {
        for kind in InstanceKind::PER_CALL {
            let host = kind.start_host(&format!("{TRANSFER_MEMBERS} async run() {{ {body}; }}"));
            let (transfer, result) = run_beside_transfer(&host, call_method(&host, "a", "run")).await;
            let outcome = if body.contains("scheduler.wait") { Unknown } else { NotApplied };
            assert_eq!(
                (get_failure(&result), get_failure(&transfer), read_log(&host).await),
                (Some((ApplicationError, outcome)), None, json!(["debit", "credit"])),
                "{kind:?}: {body}"
            );
        }
    }
}

#[tokio::test]
async fn refused_effect_of_a_read_only_call_ends_only_that_call() {
    for wait in ["", "await scheduler.wait(1);"] {
        for kind in InstanceKind::PER_CALL {
            let host =
                kind.start_host(&format!("{TRANSFER_MEMBERS} async run() {{ {wait} this.append(1); }}"));
            let (transfer, result) = run_beside_transfer(&host, call_read_only(&host, "a", "run")).await;
            let failures = [result, transfer].each_ref().map(get_failure);
            assert_eq!(failures, [Some((Forbidden, NotApplied)), None], "{kind:?}: {wait}");
        }
    }
}

#[tokio::test]
async fn exception_of_a_constructor_ends_only_its_call() {
    let host = InstanceKind::DeclaredPerCall.start_host(&format!(
        "{TRANSFER_MEMBERS} breakConstructor() {{ globalThis.isBroken = true; }}
         constructor(ctx, env) {{
           super(ctx, env);
           if (globalThis.isBroken) {{ globalThis.isBroken = false; this.append(1); throw new Error(); }}
         }}"
    ));
    let (transfer, results) =
        run_beside_transfer(&host, run_methods(&host, ["breakConstructor", "readLog"])).await;
    assert_eq!(results.each_ref().map(get_failure), [None, Some((ApplicationError, NotApplied))]);
    assert_eq!((transfer, read_log(&host).await), (Ok(json!(null)), json!(["debit", "credit"])));
}
