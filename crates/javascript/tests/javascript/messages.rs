//! `ctx.send()`.

use std::time::Duration;

use futures::future::join_all;
use pindb_protocol::EntityKey;
use pindb_runtime::testing::{TestHost, create_call_request, create_sql_request};
use pindb_runtime::{ErrorCode, HostConfig, MessageRequest, MessageSelection, Operation, Request};
use serde_json::{Value, json};

use crate::support::*;

/// `post` sends to `Test/a`.
const POST: &str = "post(method, parameters, options) { this.ctx.send(this.env.Test.getByName('a'), method, parameters, options); }";

async fn run_request(host: &TestHost, request: MessageRequest) -> Value {
    let operation = Operation::Messages(Box::new(request));
    host.execute_json(Request::new(EntityKey::new("Test", "b").unwrap(), operation)).await.unwrap()
}

/// Waits until the first message of `Test/b` has failed, and returns it.
async fn wait_for_failure(host: &TestHost) -> Value {
    for _ in 0..6000 {
        let message = run_request(host, MessageRequest::List { limit: 1 }).await["messages"][0].take();
        if !message["error"].is_null() {
            return message;
        }
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    panic!("no message has failed");
}

#[tokio::test]
async fn a_message_commits_and_rolls_back_with_its_writes() {
    for kind in InstanceKind::ALL {
        let host = kind.start_host(&format!(
            "{POST}
            fail() {{ this.post('append', ['failed']); throw new Error('declined'); }}
            run() {{
              this.post('append', ['old'], {{ replacementKey: 'key' }});
              this.post('append', ['first']);
              try {{
                this.ctx.storage.transactionSync(() => {{ this.post('append', ['undone'], {{ replacementKey: 'key' }}); throw new Error(); }});
              }} catch {{}}
              this.post('append', ['new'], {{ replacementKey: 'key' }});
              this.post('append', ['timer'], {{ delayMs: 20 }});
            }}"
        ));
        assert_eq!(call_read_only(&host, "b", "run").await.unwrap_err().code, ErrorCode::Forbidden);
        call_method(&host, "b", "fail").await.unwrap_err();
        call_method(&host, "b", "run").await.unwrap();
        let expected =
            &["failed", "first", "new", "timer"][usize::from(kind != InstanceKind::DurableObject)..];
        assert_eq!(wait_for_log(&host, expected.len()).await, expected, "{kind:?}");
    }
}

#[tokio::test]
async fn arguments_arrive_as_those_of_a_call() {
    let host = start_class(&format!(
        "{POST}
        listCases() {{
          const shared = {{}};
          return [[], ['é', 1.5, true, null, {{ a: [1] }}], [undefined], [{{ a: undefined }}], [-0], [NaN], [1e20], [2n ** 70n], ['\\ud800'],
            [new Date(5)], [new Map([[1, 2]])], [new Uint8Array(2)], [{{ $base64: 'AA==' }}], [{{ $clone: 1 }}], [[1, , 2]], [shared, shared],
            [Object.assign([1], {{ extra: 2 }})], [JSON.parse('{{\"__proto__\": 1}}')], [{{ '\\ud800': 1 }}]];
        }}
        describe(...values) {{
          const describe = (value) => typeof value !== 'object' || value === null
            ? `${{typeof value}} ${{Object.is(value, -0)}} ${{escape(String(value))}}`
            : `${{value.constructor.name}} ${{value instanceof Map ? [...value] : +value}} ${{Object.entries(value).map((entry) => entry.map(describe))}}`;
          return `${{values.map(describe)}} ${{values[0] === values[1]}}`;
        }}
        record(...values) {{ this.append(this.describe(...values)); }}
        run() {{
          for (const values of this.listCases()) this.post('record', values);
          return Promise.all(this.listCases().map((values) => this.env.Test.getByName('a').describe(...values)));
        }}"
    ));
    let expected: Vec<Value> = serde_json::from_value(call_method(&host, "b", "run").await.unwrap()).unwrap();
    assert_eq!(wait_for_log(&host, expected.len()).await, expected);
}

#[tokio::test]
async fn a_result_that_no_call_could_return_does_not_fail_a_message() {
    for kind in InstanceKind::ALL {
        // A `Date` makes the arguments a clone, which selects the other encoding of results.
        let host = kind.start_host(&format!(
            "{POST}
            static durableMethods = ['runDurably'];
            createResult(name) {{
              this.append(name);
              return name === 'large' ? 'x'.repeat(40 << 20) : this.ctx.storage.sql.exec('SELECT 1');
            }}
            async runLater(name) {{ await scheduler.wait(1); return this.createResult(name); }}
            runDurably(name) {{ return this.runLater(name); }}
            run() {{
              for (const extra of [null, new Date(0)]) {{
                this.post('createResult', ['cursor', extra]);
                this.post('createResult', ['large', extra]);
                this.post('runLater', ['later', extra]);
              }}
              for (const extra of [null, new Date(0)]) this.post('runDurably', ['durable', extra]);
            }}"
        ));
        call_method(&host, "b", "run").await.unwrap();
        let expected = ["cursor", "large", "later", "cursor", "large", "later", "durable", "durable"];
        assert_eq!(wait_for_log(&host, expected.len()).await, expected, "{kind:?}");
        let listing = run_request(&host, MessageRequest::List { limit: 1 }).await;
        assert!(listing["messages"][0]["error"].is_null(), "{kind:?}: {listing}");
    }
}

#[tokio::test]
async fn a_resumed_durable_message_keeps_its_writes_whatever_it_returns() {
    let mut host = start_class(&format!(
        "{POST}
        static durableMethods = ['runDurably'];
        async runDurably() {{
          await this.ctx.step('start', () => this.append('started'));
          while (!this.readLog().includes('resumed')) await scheduler.wait(1);
          this.append('ended');
          return this.ctx.storage.sql.exec('SELECT 1');
        }}
        run() {{ this.post('runDurably'); }}
        resume() {{ this.post('append', ['resumed']); }}"
    ));
    call_method(&host, "b", "run").await.unwrap();
    wait_for_log(&host, 1).await;
    host.fail_over();
    call_method(&host, "b", "resume").await.unwrap();
    assert_eq!(wait_for_log(&host, 3).await, ["started", "resumed", "ended"]);
}

#[tokio::test]
async fn bad_arguments_throw_at_the_sender() {
    for (call, expected) in [
        ("send({}, 'append', [])", "takes a stub"),
        ("send(null, 'append', [])", "takes a stub"),
        ("send(stub, 'append', 1)", "an array of arguments"),
        ("send(stub, 'missing', [])", "class Test has no method \"missing\""),
        ("send(stub, 'append', [() => 1])", "DataCloneError"),
        ("send(stub, 'append', ['x'.repeat(1 << 20)])", "the limit is 1048576"),
        ("send(stub, 'append', [], { delay: 1 })", "but not delay"),
        ("send(stub, 'append', [], { delayMs: NaN })", "delayMs must be a finite number"),
        ("send(stub, 'append', [], { replacementKey: 1 })", "replacementKey must be a string"),
        ("send(stub, 'append', [], { replacementKey: 'x'.repeat(513) })", "the limit is 512"),
    ] {
        let host =
            start_class(&format!("run() {{ const stub = this.env.Test.getByName('a'); this.ctx.{call}; }}"));
        assert_contains(&call_method(&host, "b", "run").await.unwrap_err().message, expected);
    }
}

#[tokio::test]
async fn an_asynchronous_method_ends_before_the_next_message_unless_it_is_durable() {
    let host = start_class(&format!(
        "{POST}
        static durableMethods = ['waitDurably'];
        async wait(name) {{ this.append(`${{name}} starts`); await scheduler.wait(5); this.append(`${{name}} ends`); }}
        async waitDurably() {{
          while (!this.readLog().includes('last')) await scheduler.wait(1);
          await this.ctx.step('append', () => this.append('durable'));
        }}
        run() {{ this.post('waitDurably'); this.post('wait', ['1']); this.post('wait', ['2']); this.post('append', ['last']); }}"
    ));
    call_method(&host, "b", "run").await.unwrap();
    assert_eq!(wait_for_log(&host, 6).await, ["1 starts", "1 ends", "2 starts", "2 ends", "last", "durable"]);
}

#[tokio::test]
async fn a_message_that_fails_after_an_effect_waits_for_an_operator() {
    for kind in InstanceKind::ALL {
        let host = kind.start_host(&format!(
            "{POST}
            async charge() {{ this.append('charged'); await scheduler.wait(1); if (this.readLog().length === 1) throw new Error('declined'); }}
            run() {{ this.post('charge'); this.post('append', ['later']); }}"
        ));
        call_method(&host, "b", "run").await.unwrap();
        let message = wait_for_failure(&host).await;
        assert_eq!((&message["state"], &message["method"]), (&json!("stopped"), &json!("charge")));
        assert_contains(message["error"].as_str().unwrap(), "declined");
        assert_eq!(wait_for_log(&host, 2).await, ["charged", "later"]);
        assert_eq!(run_request(&host, MessageRequest::Retry(MessageSelection::Failed)).await["count"], 1);
        assert_eq!(wait_for_log(&host, 3).await, ["charged", "later", "charged"]);
    }
}

#[tokio::test]
async fn a_failover_stops_a_message_that_has_had_an_effect_and_resumes_a_durable_one() {
    let mut host = start_class(&format!(
        "{POST}
        static durableMethods = ['runDurably'];
        async runDurably() {{
          await this.ctx.step('start', () => this.append('started'));
          while (!this.readLog().includes('later')) await scheduler.wait(1);
          await this.ctx.step('end', () => this.append('ended'));
        }}
        async hang() {{ this.append('hanging'); await scheduler.wait(1e6); }}
        run() {{ this.post('runDurably'); this.post('hang'); this.post('append', ['later']); }}"
    ));
    call_method(&host, "b", "run").await.unwrap();
    wait_for_log(&host, 2).await;
    host.fail_over();
    assert_eq!(wait_for_log(&host, 4).await, ["started", "hanging", "later", "ended"]);
    assert_contains(wait_for_failure(&host).await["error"].as_str().unwrap(), "interrupted");
}

/// The seed selects where each message fails, until its sender has recorded that failure.
#[tokio::test]
async fn messages_start_once_and_in_order_whichever_constructors_and_first_turns_fail() {
    let run_seed = async |kind: InstanceKind, seed: u32| {
        let host = kind.start_host(&format!(
            "{POST}
            static durableMethods = ['runDurably'];
            constructor(ctx, env) {{
              super(ctx, env);
              if (ctx.id.name !== 'a') return;
              this.failAt(0);
              ctx.blockConcurrencyWhile(async () => {{
                ctx.storage.kv.put('constructed', Math.random());
                await scheduler.wait(1);
                this.failAt(1);
              }});
            }}
            failAt(phase) {{
              const sql = 'SELECT 1 FROM faults WHERE message_index = ? AND phase = ?';
              if (this.sql.exec(sql, this.readLog().length, phase).toArray().length > 0) throw new Error('a fault');
            }}
            runOnce(value) {{ this.failAt(2); setTimeout(() => {{}}, 50); this.append(value); }}
            async runDurably(value) {{ this.failAt(2); await this.ctx.getCall().step('append', () => this.append(value)); }}
            run() {{ for (let index = 0; index < 8; index++) this.post(index % 2 ? 'runOnce' : 'runDurably', [index]); }}"
        ));
        let phases = seed.wrapping_mul(0x9e37_79b9) >> 16;
        let rows = Vec::from_iter((0..8).map(|index| format!("({index}, {})", (phases >> (2 * index)) % 4)));
        let sql = format!(
            "CREATE TABLE faults (message_index, phase); INSERT INTO faults VALUES {}",
            rows.join(",")
        );
        host.run_sql("Test", "a", &sql).await.unwrap();
        call_method(&host, "b", "run").await.unwrap();
        loop {
            let message = run_request(&host, MessageRequest::List { limit: 1 }).await["messages"][0].clone();
            if message.is_null() {
                break;
            }
            assert_eq!(message["state"], "queued", "{kind:?}, seed {seed}: {message}");
            if !message["error"].is_null() {
                let sql = format!("DELETE FROM faults WHERE message_index = {}", message["arguments"][0]);
                host.run_sql("Test", "a", &sql).await.unwrap();
            }
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        assert_eq!(read_log(&host).await, json!(Vec::from_iter(0..8)), "{kind:?}, seed {seed}");
    };
    let kinds = [InstanceKind::Shared, InstanceKind::DeclaredPerCall];
    join_all(kinds.into_iter().flat_map(|kind| (1..=6).map(move |seed| run_seed(kind, seed)))).await;
}

#[tokio::test]
async fn a_failure_of_the_constructor_does_not_end_a_stored_call() {
    for failure in [
        "throw new Error('unset')",
        "{ ctx.blockConcurrencyWhile(async () => { await scheduler.wait(1); throw new Error('unset'); }); return; }",
    ] {
        let members = format!(
            "{POST}
            static durableMethods = ['runDurably'];
            constructor(ctx, env) {{
              super(ctx, env);
              if (ctx.id.name === 'a' && this.readLog().at(-1) === 'broken') {failure}
              this.settings = {{ value: 'ended' }};
            }}
            async runDurably() {{
              const {{ value }} = this.settings;
              await this.ctx.step('start', () => this.append('started'));
              while (!this.readLog().includes('repaired')) await scheduler.wait(1);
              this.append(value);
            }}
            run() {{ this.post('runDurably'); }}"
        );
        let config = HostConfig { alarm_retry_delay_ms: 10, ..Default::default() };
        let mut host = InstanceKind::DeclaredPerCall.start_host_with_config(&members, config);
        call_method(&host, "b", "run").await.unwrap();
        wait_for_log(&host, 1).await;
        host.run_sql("Test", "a", "INSERT INTO log VALUES ('broken')").await.unwrap();
        host.fail_over();
        let inspect = || Request::new(EntityKey::new("Test", "a").unwrap(), Operation::Inspect);
        loop {
            let calls = host.execute_json(inspect()).await.unwrap()["durable_calls"].take();
            if calls[0]["resume_count"].as_u64().expect("the call has ended") >= 2 {
                break;
            }
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        host.run_sql("Test", "a", "INSERT INTO log VALUES ('repaired')").await.unwrap();
        assert_eq!(wait_for_log(&host, 4).await, ["started", "broken", "repaired", "ended"]);
    }
}

#[tokio::test]
async fn a_message_that_throws_on_a_busy_instance_is_retried_without_its_fields() {
    let host = start_shared_class(&format!(
        "{POST}
        values = [];
        startTimer() {{ setTimeout(() => {{}}, 1e6); }}
        collect(value) {{
          this.values.push(value);
          if (!this.readLog().includes('ready')) throw new Error('not ready');
          this.append(this.values.join());
          // An idle instance would lose its fields if its isolate were replaced now.
          this.startTimer();
        }}
        run() {{ this.post('startTimer'); this.post('collect', [1]); this.post('collect', [2]); }}
        permit() {{ this.append('ready'); }}"
    ));
    call_method(&host, "b", "run").await.unwrap();
    assert_eq!(wait_for_failure(&host).await["state"], "queued");
    call_method(&host, "a", "permit").await.unwrap();
    assert_eq!(wait_for_log(&host, 3).await, ["ready", "1", "1,2"]);
}

#[tokio::test]
async fn a_timer_that_fails_after_the_deadline_of_its_delivery_lets_later_messages_pass() {
    let members = format!(
        "{POST}
        async fail() {{ await scheduler.wait(1500); throw new Error('no answer'); }}
        run() {{ this.post('fail', [], {{ delayMs: 1 }}); this.post('append', ['later'], {{ delayMs: 2 }}); }}"
    );
    let config = HostConfig { default_timeout_ms: 1000, ..Default::default() };
    let host = InstanceKind::DeclaredPerCall.start_host_with_config(&members, config);
    let send_request = async |request: Request| {
        let mut request = request;
        request.timeout_ms = Some(60_000);
        host.execute_json(request).await.unwrap()
    };
    send_request(create_call_request("Test", "b", "run", &json!([]))).await;
    for _ in 0..6000 {
        let request = create_sql_request("Test", "a", &json!([{ "sql": "SELECT value FROM log" }]));
        if send_request(request).await.to_string().contains("later") {
            return;
        }
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    panic!("the second timer has not run");
}

#[tokio::test]
async fn a_message_that_only_throws_does_not_end_a_call_that_has_written() {
    let host = start_shared_class(&format!(
        "{POST}
        released = Promise.withResolvers();
        async transfer() {{ this.append('debit'); await this.released.promise; this.append('credit'); }}
        release() {{ this.released.resolve(); }}
        decline() {{ throw new Error('not ready'); }}
        run() {{ this.post('decline', [], {{ delayMs: 1 }}); }}"
    ));
    let (transfer, ()) = tokio::join!(call_method(&host, "a", "transfer"), async {
        wait_for_log(&host, 1).await;
        call_method(&host, "b", "run").await.unwrap();
        wait_for_failure(&host).await;
        call_method(&host, "a", "release").await.unwrap();
    });
    assert_eq!((transfer, read_log(&host).await), (Ok(json!(null)), json!(["debit", "credit"])));
}
