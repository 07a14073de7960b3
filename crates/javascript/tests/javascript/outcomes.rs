//! The outcomes of failed calls, and what their retries get. Once a writing call's code has run, `not_applied` requires
//! that its instance has ended and that nothing has committed since.

use pindb_protocol::EntityKey;
use pindb_runtime::testing::{TestHost, create_call_request};
use pindb_runtime::{CallError, ErrorCode, Operation, Outcome, Request, Response};
use serde_json::json;

use crate::support::*;

async fn call_with_key(host: &TestHost, method: &str) -> Result<Response, CallError> {
    let mut request = create_call_request("Test", "a", method, &json!([]));
    request.idempotency_key = Some("key".into());
    host.runtime.execute(request).await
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
    assert_eq!(call_with_key(&host, "run").await.unwrap_err().code, ErrorCode::ResultErased);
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

#[tokio::test]
async fn work_that_a_failed_call_leaves_in_a_field_runs_only_after_unknown() {
    for (statement, per_call_outcome) in [
        ("this.value = 1", Outcome::NotApplied),
        ("this.callback = () => this.append(1)", Outcome::NotApplied),
        ("this.callback = this.append.bind(this, 1); await scheduler.wait(1)", Outcome::Unknown),
        ("this.generator = this.#appendLater()", Outcome::NotApplied),
        ("(this.signal = Promise.withResolvers()).promise.then(() => this.append(1))", Outcome::Unknown),
    ] {
        let members = format!(
            "*#appendLater() {{ this.append(1); }}
             startTimer() {{ setTimeout(() => {{}}, 1e6); }}
             async run() {{ {statement}; throw new Error('failure'); }}
             flush() {{ if (this.value) this.append(1); this.callback?.(); this.generator?.next(); this.signal?.resolve(); }}"
        );
        for (kind, first_method, outcome) in [
            (InstanceKind::Shared, "readLog", Outcome::NotApplied),
            (InstanceKind::Shared, "startTimer", Outcome::Unknown),
            (InstanceKind::DeclaredPerCall, "startTimer", per_call_outcome),
            (InstanceKind::DurableObject, "readLog", Outcome::Unknown),
        ] {
            let (host, label) = (kind.start_host(&members), format!("{kind:?}, {first_method}: {statement}"));
            call_method(&host, "a", first_method).await.unwrap();
            for _attempt in 0..2 {
                let error = call_with_key(&host, "run").await.unwrap_err();
                assert_eq!((error.code, error.outcome), (ErrorCode::ApplicationError, outcome), "{label}");
            }
            call_method(&host, "a", "flush").await.unwrap();
            let expected =
                if outcome == Outcome::Unknown && kind.is_shared() { json!([1]) } else { json!([]) };
            assert_eq!(read_log(&host).await, expected, "{label}");
        }
    }
}

#[tokio::test]
async fn reset_is_not_applied_only_for_calls_that_began_after_the_last_commit() {
    for ending in ["this.ctx.abort()", "this.append(2); throw new Error()"] {
        let host = start_shared_class(&format!(
            "wait() {{ return this.readLog().includes('go') || scheduler.wait(1e6); }}
             write() {{ this.append(1); }} end() {{ {ending}; }}"
        ));
        let create_request = |key: &str| {
            let mut request = create_keyed_request("wait");
            request.idempotency_key = Some(key.into());
            request
        };
        let (earlier, _, later, _) = tokio::join!(
            biased;
            host.execute_json(create_request("earlier")),
            call_method(&host, "a", "write"),
            host.execute_json(create_request("later")),
            host.execute_json(create_keyed_request("end")),
        );
        let outcomes = [earlier, later].map(|result| result.unwrap_err().outcome);
        assert_eq!(outcomes, [Outcome::Unknown, Outcome::NotApplied], "{ending}");
        host.run_sql("Test", "a", "INSERT INTO log VALUES ('go')").await.unwrap();
        assert_eq!(host.execute_json(create_request("earlier")).await.unwrap_err().outcome, Outcome::Unknown);
        assert_eq!(host.execute_json(create_request("later")).await, Ok(json!(true)), "{ending}");
    }
}

#[tokio::test]
async fn failure_of_a_read_only_call_is_not_applied_on_a_surviving_instance() {
    for kind in InstanceKind::ALL {
        let host = kind.start_host(&format!("{TRANSFER_MEMBERS} run() {{ throw new Error(); }}"));
        let (transfer, result) = run_beside_transfer(&host, call_read_only(&host, "a", "run")).await;
        let expected = [None, Some((ErrorCode::ApplicationError, Outcome::NotApplied))];
        assert_eq!([transfer, result].each_ref().map(get_failure), expected, "{kind:?}");
    }
}

/// The response of `run` waits at the output gate until its deadline, behind an earlier call's commit.
#[tokio::test]
async fn success_whose_response_passes_its_deadline_is_not_reported_as_not_applied() {
    let host = start_class(
        "entries = []; write() { this.append(0); } run() { this.entries.push(1); }
         flush() { for (const entry of this.entries) this.append(entry); }",
    );
    host.log.set_paused(true);
    let mut request = create_call_request("Test", "a", "run", &json!([]));
    request.timeout_ms = Some(1000);
    let (_, result) = tokio::join!(biased; call_method(&host, "a", "write"), async {
        let result = host.execute_json(request).await;
        host.log.set_paused(false);
        result
    });
    call_method(&host, "a", "flush").await.unwrap();
    assert_eq!(call_method(&host, "a", "readLog").await.unwrap(), json!([0, 1]));
    assert_eq!(result.unwrap_err().outcome, Outcome::Unknown);
}

#[tokio::test]
async fn erase_results_commits_and_rolls_back_with_its_transaction() {
    let host = start_class(
        "run() { this.append('ada@example.com'); return 'ada@example.com'; }
         forget(shouldFail) { this.ctx.eraseResults(); if (shouldFail) throw new Error('failure'); }",
    );
    let expected = call_with_key(&host, "run").await.unwrap();
    host.call_method("Test", "a", "forget", json!([true])).await.unwrap_err();
    assert_eq!(call_with_key(&host, "run").await.unwrap(), expected);
    host.call_method("Test", "a", "forget", json!([false])).await.unwrap();
    assert_eq!(call_with_key(&host, "run").await.unwrap_err().code, ErrorCode::ResultErased);
    assert_eq!(host.run_sql("Test", "a", "SELECT count(*) FROM log").await.unwrap(), json!([[1]]));
}
