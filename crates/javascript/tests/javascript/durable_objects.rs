//! Commits, gates and alarms of a `DurableObject`.

use serde_json::json;

use crate::support::*;

#[tokio::test]
async fn sync_commits_and_an_exception_keeps_the_writes() {
    for (ending, expected_log) in [
        ("throw new Error('failure');", json!([1, 2])),
        ("this.ctx.abort('failure');", json!([1])),
        ("await this.ctx.blockConcurrencyWhile(() => { throw new Error('failure'); });", json!([1])),
    ] {
        let mut host = start_durable_object(&format!(
            "async run() {{ this.append(1); await this.ctx.storage.sync(); this.append(2); {ending} }}"
        ));
        assert_contains(&call_method(&host, "a", "run").await.unwrap_err().message, "failure");
        host.fail_over();
        assert_eq!(call_method(&host, "a", "readLog").await.unwrap(), expected_log, "{ending}");
    }
}

#[tokio::test]
async fn callbacks_that_block_concurrency_run_one_at_a_time_and_can_nest() {
    let members = "async run() {
        const events = [];
        const block = (name, ...children) => this.ctx.blockConcurrencyWhile(async () => {
          events.push(name);
          await scheduler.wait(1);
          await Promise.all(children.map((child) => block(child)));
          events.push(name.toUpperCase());
        });
        await Promise.all([block('a', 'b', 'c'), block('d')]);
        return events.join('');
      }";
    for host in [start_class(members), start_durable_object(members)] {
        assert_eq!(call_method(&host, "a", "run").await.unwrap(), "abBcCAdD");
    }
}

#[tokio::test]
async fn constructor_sees_the_alarm_that_starts_it() {
    let mut host = start_durable_object(
        "constructor(ctx, env) {
           super(ctx, env);
           ctx.blockConcurrencyWhile(async () => { await scheduler.wait(1); this.time = await ctx.storage.getAlarm(); });
         }
         run() { return this.ctx.storage.setAlarm(Date.now() + 1000); }
         async alarm() { this.append(`${typeof this.time} ${await this.ctx.storage.getAlarm()}`); }",
    );
    call_method(&host, "a", "run").await.unwrap();
    host.fail_over();
    while host.run_sql("Test", "a", "SELECT value FROM log").await.unwrap() == json!([]) {
        tokio::time::sleep(std::time::Duration::from_millis(5)).await;
    }
    assert_eq!(call_method(&host, "a", "readLog").await.unwrap(), json!(["number null"]));
}

#[tokio::test]
async fn transaction_refuses_writes_after_its_rollback_and_can_nest() {
    let host = start_durable_object(
        "async run() {
           const { storage } = this.ctx;
           const message = await storage.transaction(async (outer) => {
             await outer.put('outer', 1);
             return storage.transaction(async (inner) => {
               await inner.put('inner', 1);
               inner.rollback();
               await inner.put('late', 1);
             }).catch((error) => error.message);
           });
           return [message, ...(await storage.list()).keys()];
         }",
    );
    assert_eq!(
        call_method(&host, "a", "run").await.unwrap(),
        json!(["the transaction was rolled back", "outer"])
    );
}

#[tokio::test]
async fn entity_call_in_a_failed_transaction_is_sent_only_by_a_durable_object() {
    let members = "run() {
        let call;
        try { this.ctx.storage.transactionSync(() => { call = this.env.Test.getByName('b').append(1); throw 1; }); } catch {}
        return call.then(() => 'sent', (error) => error.outcome);
      }";
    assert_eq!(call_method(&start_durable_object(members), "a", "run").await.unwrap(), "sent");
    assert_eq!(call_method(&start_class(members), "a", "run").await.unwrap(), "not_applied");
}

#[tokio::test]
async fn key_value_iteration_sees_changes_of_later_keys() {
    let host = start_durable_object(
        r"run() {
           const { kv } = this.ctx.storage, entries = [];
           for (const reverse of [false, true]) {
             for (const key of 'abcde') kv.put(key, 1);
             for (const entry of kv.list({ reverse, limit: 2 })) {
               entries.push(entry.join(''));
               kv.delete('b'), kv.delete('d'), kv.put('c', 5);
             }
           }
           for (const key of ['', '\0', 'a\0b', '\ufffd', '\uffff', '\u{10000}']) kv.put(key, 1);
           return [...entries, ...[false, true].map((reverse) => kv.list({ reverse, limit: 99 }).toArray().length)];
         }",
    );
    assert_eq!(call_method(&host, "a", "run").await.unwrap(), json!(["a1", "c5", "e1", "c5", 9, 9]));
}

#[tokio::test]
async fn key_value_iteration_reads_ahead_only_until_storage_changes() {
    let host = start_durable_object(
        "kv = this.ctx.storage.kv;
         fill() { for (let index = 1000; index < 2000; index++) this.kv.put(`${index}`, 0); }
         countQueries() {
           const { exec } = this.sql;
           let queryCount = 0;
           this.sql.exec = (...parameters) => (queryCount++, exec.apply(this.sql, parameters));
           const keys = [...this.kv.list()].map(([key]) => +key);
           const reversedKeys = [...this.kv.list({ reverse: true, limit: 900 })].map(([key]) => +key);
           delete this.sql.exec;
           const isOrdered = keys.every((key, index) => key === 1000 + index)
             && reversedKeys.every((key, index) => key === 1999 - index);
           return [keys.length, reversedKeys.length, isOrdered, queryCount];
         }
         begin() { this.entries = this.kv.list(); for (let index = 0; index < 20; index++) this.entries.next(); }
         getNext() { return this.entries.next().value ?? null; }
         change() { this.kv.put('1020', 1); }
         readAfterChanges() {
           const changes = [
             () => { this.begin(); this.kv.put('1020', 2); },
             () => { this.begin(); this.sql.exec(`DELETE FROM __kv WHERE key = '1020'`); },
             () => { try { this.ctx.storage.transactionSync(() => { this.change(); this.begin(); throw 0; }); } catch {} },
             () => { this.begin(); this.ctx.storage.deleteAll(); },
           ];
           return changes.map((change) => (change(), this.getNext()));
         }",
    );
    let call = async |method| call_method(&host, "a", method).await.unwrap();
    call("fill").await;
    assert_eq!(call("countQueries").await, json!([1000, 900, true, 29]));
    call("begin").await;
    call("change").await;
    assert_eq!(call("getNext").await, json!(["1020", 1]));
    assert_eq!(call("readAfterChanges").await, json!([["1020", 2], ["1021", 0], ["1021", 0], null]));
}

#[tokio::test]
async fn a_stub_accepts_the_options_of_cloudflare_and_refuses_unknown_ones() {
    for getter in ["getByName('a'", "get(this.env.Test.idFromName('a')"] {
        let host = start_class(&format!(
            "getStubName(options) {{ return this.env.Test.{getter}, options).name; }}
             runKnown() {{ return this.getStubName({{ locationHint: 'weur', routingMode: 'primary-only' }}); }}
             runUnknown() {{ try {{ this.getStubName({{ idempotencykey: 'a' }}); }} catch (error) {{ return String(error); }} }}"
        ));
        assert_eq!(call_method(&host, "b", "runKnown").await.unwrap(), "a");
        let error = call_method(&host, "b", "runUnknown").await.unwrap();
        assert_contains(error.as_str().unwrap(), "TypeError: a stub has the options idempotencyKey,");
        assert_contains(error.as_str().unwrap(), "but not idempotencykey");
    }
}
