//! The outcomes of failed calls, and what their retries get.

use pindb_javascript::JavaScriptConfig;
use pindb_protocol::{AppendRefusal, EntityKey};
use pindb_runtime::testing::{TestHost, create_call_request};
use pindb_runtime::{CallError, ErrorCode, Operation, Outcome, Request, Response};
use serde_json::json;

use crate::support::{
    call_method, call_read_only, format_main_module, load_files, start_class, start_durable_object,
};

async fn call_with_key(host: &TestHost, method: &str) -> Result<Response, CallError> {
    let mut request = create_call_request("Test", "a", method, &json!([]));
    request.idempotency_key = Some("key".into());
    host.runtime.execute(request).await
}

#[tokio::test]
async fn a_function_that_outlives_the_instance_makes_a_failure_unknown() {
    let members = "queue = [];
        async fail(getQueue, awaitCount) {
          getQueue().push(() => this.env.Test.getByName('b').append(1));
          for (let index = 0; index < awaitCount; index++) await scheduler.wait(1);
          throw new Error('failure');
        }
        queueInField() { return this.fail(() => this.queue, 2); }
        queueInModule() { return this.fail(() => moduleQueue, 2); }
        queueInFirstTurn() { return this.fail(() => moduleQueue, 0); }
        async queueInLastTurn() { await scheduler.wait(1); await this.fail(() => moduleQueue, 0); }
        queueAmongMany() { this.many = Array.from({ length: 100 }, () => () => {}); return this.queueInModule(); }
        queueInLeakedInstance() { moduleQueue.push(this); return this.queueInField(); }";
    let source = format_main_module("const moduleQueue = [];", members);
    let host = TestHost::start(load_files(&[("index.js", &source)], &JavaScriptConfig::default()).unwrap());
    for method in
        ["queueInModule", "queueInFirstTurn", "queueInLastTurn", "queueAmongMany", "queueInLeakedInstance"]
    {
        assert_eq!(call_method(&host, "a", method).await.unwrap_err().outcome, Outcome::Unknown, "{method}");
        assert_eq!(call_method(&host, "a", "queueInField").await.unwrap_err().outcome, Outcome::NotApplied);
    }
}

#[tokio::test]
async fn a_function_that_outlives_a_reset_makes_a_failure_unknown() {
    let members = "queue = [];
        async fail(isInModule, reset, awaits) {
          (isInModule ? moduleQueue : this.queue).push(() => this.env.Test.getByName('b').append(1));
          if (awaits) await scheduler.wait(1);
          await this[reset]();
        }
        throwInBlock() { return this.ctx.blockConcurrencyWhile(async () => { throw new Error('failure'); }); }
        abort() { this.ctx.abort(); }
        write() { this.append(1); }";
    let source = format_main_module("const moduleQueue = [];", members);
    for (reset, awaits) in
        [("throwInBlock", true), ("throwInBlock", false), ("abort", true), ("abort", false), ("write", true)]
    {
        let host =
            TestHost::start(load_files(&[("index.js", &source)], &JavaScriptConfig::default()).unwrap());
        host.log.set_refusal(Some(AppendRefusal::Backlog { retry_after: Default::default() }));
        for (is_in_module, expected) in [(false, Outcome::NotApplied), (true, Outcome::Unknown)] {
            let result = host.call_method("Test", "a", "fail", json!([is_in_module, reset, awaits])).await;
            assert_eq!(result.unwrap_err().outcome, expected, "{reset}, awaits: {awaits}");
        }
    }
}

#[tokio::test]
async fn the_retry_of_a_call_whose_function_outlives_a_reset_does_not_run() {
    let members = "async run() {
          moduleQueue.push(() => this.env.Test.getByName('b').append(1));
          await scheduler.wait(1);
          this.ctx.abort(`attempt ${moduleQueue.length}`);
        }";
    let source = format_main_module("const moduleQueue = [];", members);
    let host = TestHost::start(load_files(&[("index.js", &source)], &JavaScriptConfig::default()).unwrap());
    let error = call_with_key(&host, "run").await.unwrap_err();
    assert_eq!(error.outcome, Outcome::Unknown);
    assert_eq!(call_with_key(&host, "run").await.unwrap_err(), error);
}

#[tokio::test]
async fn a_retry_gets_the_error_that_ended_the_instance() {
    let host = start_class(
        "async run() {
           this.append(1);
           await scheduler.wait(1);
           await this.ctx.blockConcurrencyWhile(async () => { throw new Error('declined'); });
         }",
    );
    let error = call_with_key(&host, "run").await.unwrap_err();
    assert_eq!((error.code, error.outcome), (ErrorCode::ApplicationError, Outcome::Unknown));
    assert_eq!(call_with_key(&host, "run").await.unwrap_err(), error);
    assert_eq!(call_method(&host, "a", "readLog").await.unwrap(), json!([1]));
}

#[tokio::test]
async fn a_keyed_deletion_on_a_new_name_stores_its_key() {
    for deletion in ["kv.delete('a')", "delete(['a'])", "deleteAlarm()"] {
        let host = start_class(&format!(
            "constructor(ctx, env) {{ super(ctx, env); this.clear(); }} clear() {{ this.ctx.storage.{deletion}; }}"
        ));
        assert_eq!(call_method(&host, "a", "clear").await.unwrap(), json!(null));
        assert_eq!(call_with_key(&host, "clear").await.unwrap().sequence.0, 1, "{deletion}");
    }
}

#[tokio::test]
async fn a_first_commit_that_changes_no_row_stores_the_keys_of_the_deleted_entity() {
    let host = start_class("run() { this.append(1); }");
    call_with_key(&host, "run").await.unwrap();
    let key = EntityKey::new("Test", "a").unwrap();
    host.execute_json(Request::new(key, Operation::Delete)).await.unwrap();
    host.run_sql("Test", "a", "DELETE FROM log").await.unwrap();
    assert_eq!(call_with_key(&host, "run").await.unwrap_err().code, ErrorCode::CallInterrupted);
}

#[tokio::test]
async fn an_entity_call_after_a_keyed_read_creates_no_entity() {
    let mut host = start_class(
        "async readLater() { while (!this.isReleased) await scheduler.wait(1); return this.readLog(); }
         async readOther() { await this.env.Test.getByName('b').readLog(); this.isReleased = true; }
         async callOther() { await this.env.Test.getByName('b').append(1); }",
    );
    let read_other = async || call_read_only(&host, "a", "readOther").await.unwrap();
    let (pending_read, _) = tokio::join!(biased; call_with_key(&host, "readLater"), read_other());
    assert_eq!(pending_read.unwrap().sequence.0, 0);
    read_other().await;
    let get_sequence = async || {
        host.runtime
            .execute(create_call_request("Test", "a", "readLog", &json!([])))
            .await
            .unwrap()
            .sequence
            .0
    };
    assert_eq!(get_sequence().await, 0);
    // This entity call could deliver work that the keyed call has left in a field.
    call_method(&host, "a", "callOther").await.unwrap();
    assert_eq!(get_sequence().await, 0);
    host.fail_over();
    // A second run would wait until its deadline.
    assert_eq!(call_with_key(&host, "readLater").await.unwrap().sequence.0, 0);
}

#[tokio::test]
async fn a_constructor_whose_delete_matches_nothing_creates_no_entity() {
    for statement in [
        "cleanUp()",
        "this.ctx.blockConcurrencyWhile(async () => cleanUp())",
        "this.ctx.blockConcurrencyWhile(async () => { for (const delay of [1, 1]) { cleanUp(); await scheduler.wait(delay); } })",
    ] {
        let members = format!(
            "constructor(ctx, env) {{ super(ctx, env); const cleanUp = () => this.clear(); {statement}; }}
             clear() {{ this.sql.exec('DELETE FROM log'); this.ctx.storage.kv.delete('a'); }}"
        );
        for start_host in [start_class, start_durable_object] {
            assert_eq!(call_with_key(&start_host(&members), "readLog").await.unwrap().sequence.0, 0);
            assert_eq!(call_with_key(&start_host(&members), "clear").await.unwrap().sequence.0, 1);
        }
    }
}
