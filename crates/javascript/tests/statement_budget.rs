//! This test has its own process, because all statements of a process share one memory budget.

#[expect(dead_code, reason = "the main test target uses the rest")]
#[path = "javascript/support.rs"]
mod support;

use std::time::Duration;

use pindb_flow_control::MemoryBudget;
use pindb_javascript::JavaScriptConfig;
use pindb_runtime::testing::TestHost;
use pindb_runtime::{ErrorCode, Outcome};
use serde_json::json;

const MEMBERS: &str = "static durableMethods = ['book'];
    measure(size) {
      try { this.append(this.sql.exec('SELECT length(randomblob(?)) AS size', size).one().size); }
      catch { return 'failed'; }
    }
    async measureAfterCommit(size) {
      this.append('committed');
      await scheduler.wait(1);
      return this.measure(size);
    }
    async book(size) {
      await this.ctx.step('hold', () => this.append('hold'));
      await scheduler.wait(1);
      return this.measure(size);
    }";

#[tokio::test]
async fn memory_that_other_requests_hold_causes_only_transient_errors() {
    let budget = MemoryBudget::new(16 << 20);
    pindb_storage::set_statement_memory_budget(budget.clone());
    let host = TestHost::start(support::load_class(MEMBERS, &JavaScriptConfig::default()));
    let other_charge = budget.charge_bytes(12 << 20);

    let errors = [
        host.call_method("Test", "a", "measure", json!([6_000_000])).await.unwrap_err(),
        host.run_sql("Test", "a", "SELECT length(randomblob(6000000))").await.unwrap_err(),
    ];
    for error in errors {
        assert_eq!((error.code, error.outcome), (ErrorCode::Overloaded, Outcome::NotApplied), "{error}");
    }
    let error = host.run_sql("Test", "a", "SELECT length(randomblob(20000000))").await.unwrap_err();
    assert_eq!(error.code, ErrorCode::SqlError, "a statement that can never fit must not be retried");

    let error = host.call_method("Test", "b", "measureAfterCommit", json!([6_000_000])).await.unwrap_err();
    assert_eq!((error.code, error.outcome), (ErrorCode::Unavailable, Outcome::Unknown), "{error}");

    host.call_method("Test", "a", "book", json!([6_000_000])).await.unwrap_err();
    drop(other_charge);
    let wait_for_resumption = async {
        while host.run_sql("Test", "a", "SELECT value FROM log").await.unwrap()
            != json!([["hold"], [6_000_000]])
        {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait_for_resumption).await.unwrap();
}
