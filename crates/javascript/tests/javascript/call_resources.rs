//! Operations, blocks, pragmas and savepoints belong to the handler that has started them, and end with its instance.

use pindb_runtime::ErrorCode::ApplicationError;
use pindb_runtime::HostConfig;
use pindb_runtime::Outcome::NotApplied;
use serde_json::json;

use crate::support::*;

const PRAGMA_MEMBERS: &str = "
    getPragma() { return this.sql.exec('PRAGMA foreign_keys').one().foreign_keys; }
    disable() { this.sql.exec('PRAGMA foreign_keys = OFF'); return this.getPragma(); }";

#[tokio::test]
async fn pragma_ends_with_the_instance_of_its_call() {
    for kind in InstanceKind::PER_CALL {
        let host = kind.start_host(&format!(
            "{PRAGMA_MEMBERS} fail() {{ this.disable(); this.append(1); throw new Error(); }}"
        ));
        for method in ["fail", "disable"] {
            assert_eq!(call_method(&host, "a", method).await.ok(), (method == "disable").then_some(json!(0)));
            assert_eq!(call_method(&host, "a", "getPragma").await, Ok(json!(1)), "{kind:?}: {method}");
        }
    }
}

/// The last call resumes the others in its own turn.
#[tokio::test]
async fn concurrent_calls_keep_their_own_pragmas() {
    for kind in InstanceKind::PER_CALL {
        let host = kind.start_host(&format!(
            "{PRAGMA_MEMBERS}
             async wait() {{ await (globalThis.signal ??= Promise.withResolvers()).promise; return this.getPragma(); }}
             disableAndWait() {{ this.disable(); return this.wait(); }}
             async resume() {{ this.disable(); globalThis.signal.resolve(); await scheduler.wait(1); return this.getPragma(); }}"
        ));
        let results = run_methods(&host, ["disableAndWait", "wait", "getPragma", "resume"]).await;
        assert_eq!(results.map(Result::unwrap), [0, 1, 1, 0], "{kind:?}");
    }
}

#[tokio::test]
async fn operations_of_rolled_back_calls_do_not_count_against_later_calls() {
    for operation in
        ["setTimeout(() => {}, 1e6)", "this.env.Test.getByName('b').wait(); await this.ctx.storage.sync()"]
    {
        let config = HostConfig { max_operations_per_entity: 8, ..Default::default() };
        let members = format!(
            "{TRANSFER_MEMBERS} wait() {{ return new Promise(() => {{}}); }}
             async run() {{ {operation}; this.append(1); throw new Error('sold out'); }}"
        );
        let host = InstanceKind::DeclaredPerCall.start_host_with_config(&members, config);
        let (transfer, ()) = run_beside_transfer(&host, async {
            for _ in 0..10 {
                assert_contains(&call_method(&host, "a", "run").await.unwrap_err().message, "sold out");
            }
        })
        .await;
        transfer.expect(operation);
    }
}

#[tokio::test]
async fn block_that_cannot_finish_fails_only_its_own_call() {
    for kind in InstanceKind::PER_CALL {
        let host = kind.start_host(&format!(
            "{TRANSFER_MEMBERS}
             async run() {{ const timer = scheduler.wait(1); await this.ctx.blockConcurrencyWhile(() => timer); }}"
        ));
        let (transfer, result) = run_beside_transfer(&host, call_method(&host, "a", "run")).await;
        assert_contains(&result.unwrap_err().message, "blocked its events");
        assert_eq!((transfer, read_log(&host).await), (Ok(json!(null)), json!(["debit", "credit"])));
    }
}

#[tokio::test]
async fn block_of_another_call_starts_after_the_rollback_of_a_running_block() {
    let host = InstanceKind::DeclaredPerCall.start_host(
        "async runBlock(callback) {
           await (globalThis.signal ??= Promise.withResolvers()).promise;
           await this.ctx.blockConcurrencyWhile(callback);
         }
         fail() { return this.runBlock(async () => { await scheduler.wait(1); this.append('lost'); Promise.reject(); await scheduler.wait(1); }); }
         write() { return this.runBlock(() => this.append(1)); }
         start() { globalThis.signal.resolve(); }",
    );
    let results = run_methods(&host, ["fail", "write", "start"]).await;
    assert_eq!(results.map(|result| result.is_ok()), [false, true, true]);
    assert_eq!(read_log(&host).await, json!([1]));
}

#[tokio::test]
async fn rollback_of_a_transaction_undoes_the_earlier_writes_at_once_and_keeps_the_later_ones() {
    for kind in InstanceKind::ALL {
        let host = kind.start_host(
            "run() {
               return this.ctx.storage.transaction(async (transaction) => {
                 this.append('undone');
                 transaction.rollback();
                 this.append('kept');
                 transaction.rollback();
                 return this.readLog();
               });
             }",
        );
        assert_eq!(call_method(&host, "a", "run").await, Ok(json!(["kept"])), "{kind:?}");
        assert_eq!(read_log(&host).await, json!(["kept"]), "{kind:?}");
    }
}

#[tokio::test]
async fn async_callback_of_a_synchronous_transaction_commits_nothing() {
    for wait in ["null", "scheduler.wait(1)"] {
        for kind in InstanceKind::ENTITIES {
            let host = kind.start_host(&format!(
                "async run() {{
                   const transfer = async () => {{ this.append(-1); await {wait}; this.append(1); }};
                   try {{ this.ctx.storage.transactionSync(transfer); }} catch {{}}
                   await scheduler.wait(5);
                 }}"
            ));
            let result = call_method(&host, "a", "run").await;
            assert_eq!(get_failure(&result), Some((ApplicationError, NotApplied)), "{kind:?}: {wait}");
            assert_contains(&result.unwrap_err().message, "must not be async");
            assert_eq!(read_log(&host).await, json!([]), "{kind:?}: {wait}");
        }
    }
}
