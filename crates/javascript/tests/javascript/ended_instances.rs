//! What the end of a call's own instance revokes, and which failed writes end a shared one.

use pindb_runtime::{ErrorCode, Outcome};
use serde_json::json;

use crate::support::*;

#[tokio::test]
async fn job_of_a_call_that_was_not_applied_cannot_use_its_context() {
    for job in [
        "this.append(1)",
        "this.ctx.storage.kv.put('key', 1)",
        "this.ctx.storage.deleteAlarm()",
        "this.ctx.emit(1)",
    ] {
        let members = format!(
            "async runJob() {{ while (!globalThis.job) await scheduler.wait(1); await globalThis.job(); }}
             queueJob() {{ globalThis.job = () => {job}; throw new Error('declined'); }}"
        );
        let host = InstanceKind::DeclaredPerCall.start_host(&members);
        let [runner_result, result] = run_methods(&host, ["runJob", "queueJob"]).await;
        assert_eq!(get_failure(&result), Some((ErrorCode::ApplicationError, Outcome::NotApplied)), "{job}");
        assert_contains(&runner_result.unwrap_err().message, "an instance that no longer exists");
    }
}

#[tokio::test]
async fn rollback_in_a_shared_turn_ends_the_own_instances_of_that_turn_only() {
    let members = format!(
        "{TRANSFER_MEMBERS}
         async succeed() {{ await (globalThis.delay ??= Promise.withResolvers()).promise; this.append('lost'); }}
         async fail() {{ globalThis.delay.resolve(); this.append('failed'); throw new Error('declined'); }}"
    );
    for kind in InstanceKind::PER_CALL {
        let host = kind.start_host(&members);
        let (transfer_result, results) =
            run_beside_transfer(&host, run_methods(&host, ["succeed", "fail"])).await;
        let expected = [ErrorCode::Unavailable, ErrorCode::ApplicationError]
            .map(|code| Some((code, Outcome::NotApplied)));
        assert_eq!(results.each_ref().map(get_failure), expected, "{kind:?}");
        assert_eq!(get_failure(&transfer_result), None, "{kind:?}");
        assert_eq!(read_log(&host).await, json!(["debit", "credit"]), "{kind:?}");
    }
}

#[tokio::test]
async fn failure_in_a_later_turn_than_its_failed_write_ends_a_shared_instance() {
    for write in
        ["this.sql.exec('INSERT INTO log (rowid) VALUES (1)')", "this.ctx.storage.put({ key: () => {} })"]
    {
        let members = format!(
            "{TRANSFER_MEMBERS} async fail() {{ try {{ {write}; }} finally {{ await scheduler.wait(1); }} }}"
        );
        let host = start_shared_class(&members);
        let (transfer_result, _) = run_beside_transfer(&host, call_method(&host, "a", "fail")).await;
        assert_eq!(
            get_failure(&transfer_result),
            Some((ErrorCode::Unavailable, Outcome::Unknown)),
            "{write}"
        );
    }
}
