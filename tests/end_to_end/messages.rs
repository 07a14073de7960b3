//! Messages and durable calls as an operator sees them.

use pindb_client::Method;
use pindb_test_support::{TestCluster, send_request, wait_until};
use serde_json::{Value, json};

const SOURCE: &str = r#"
import { Entity } from "pindb:runtime";
export class Box extends Entity {
  static durableMethods = ["book"];
  post(value, delayMs) { this.ctx.send(this.env.Box.getByName("view"), "append", [value], { delayMs }); }
  append(value) {
    if (value === "poison") throw new Error("the value is refused");
    this.ctx.storage.kv.put("values", [...this.list(), value]);
  }
  list() { return this.ctx.storage.kv.get("values") ?? []; }
  book() { return this.ctx.step("pay", () => { throw new Error("the key is revoked"); }, { maxAttempts: Infinity }); }
}"#;

async fn wait_for_output(cluster: &TestCluster, arguments: &[&str], expected: &str) -> String {
    let read_output =
        async || Some(cluster.run_command(arguments).await.stdout).filter(|text| text.contains(expected));
    wait_until(&format!("{arguments:?} prints {expected:?}"), read_output).await
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_work_is_listed_after_a_failover_and_can_be_discarded() {
    let cluster = TestCluster::start_with_source(SOURCE, &["--nodes=7"]).await;
    let (sender, view) = (cluster.get_entity("Box", "sender"), cluster.get_entity("Box", "view"));
    for (value, delay_ms) in [("first", 0), ("poison", 0), ("last", 0), ("distant", 3_600_000)] {
        sender.call::<()>("post", (value, delay_ms)).await.unwrap();
    }
    let owner = cluster.wait_for_full_ensemble(&sender).await.owner;
    let booking = cluster.build_request(&owner, Method::POST, "/v1/entities/Box/sender/call/book");
    assert_eq!(
        send_request(booking.header("pindb-timeout-ms", "2000")).await.1["error"]["outcome"],
        "unknown"
    );
    cluster.destroy_nodes(&[&owner]).await;

    let senders = wait_for_output(&cluster, &["message", "list"], "the value is refused").await;
    assert_eq!(
        Vec::from_iter(senders.lines().nth(1).unwrap().split_whitespace().take(5)),
        ["Box", "sender", "2", "1", "1"]
    );
    let calls = wait_for_output(&cluster, &["durable", "list", "Box"], "the key is revoked").await;
    assert!(calls.contains("book") && calls.contains("pay"), "{calls}");
    wait_for_output(&cluster, &["logs"], "of step \"pay\" failed").await;
    let owner = sender.get_location().await.unwrap().owner;
    let has_gauge =
        async || (cluster.get_metric(&owner, "pindb_host_failed_messages").await == 1.0).then_some(());
    wait_until("the new owner counts the failed message", has_gauge).await;

    let lines = cluster.run_command(&["message", "list", "Box", "sender", "--json"]).await.expect_success();
    let messages = Vec::from_iter(lines.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
    assert_eq!(
        json!(Vec::from_iter(messages.iter().map(|message| &message["arguments"][0]))),
        json!(["poison", "last", "distant"])
    );
    cluster
        .run_command(&["message", "retry", "Box", "sender", "--id", "x"])
        .await
        .expect_failure("the form 12-0");
    cluster
        .run_command(&["message", "retry", "Box", "sender", "--id", "99-0"])
        .await
        .expect_failure("no such message");
    assert!(
        cluster.run_command(&["message", "discard", "Box", "sender"]).await.expect_success().contains(": 1")
    );
    let has_values =
        async || (view.read::<Value>("list", ()).await.unwrap() == json!(["first", "last"])).then_some(());
    wait_until("the view has the later message", has_values).await;
    let deletion = cluster.run_command(&["entity", "delete", "Box", "sender"]).await.expect_success();
    assert!(deletion.contains("Undelivered messages discarded: 1"), "{deletion}");
}
