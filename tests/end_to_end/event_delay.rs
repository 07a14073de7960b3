//! The order of forwarded calls while a shared instance delays writes for a restarted step.

use std::time::Duration;

use pindb_test_support::{TestCluster, send_request, wait_until};
use serde_json::json;

const APPLICATION: &str = r#"
import { Entity } from "pindb:runtime";

export class Report extends Entity {
  static instancePerCall = false;
  static migrations = ["CREATE TABLE entries (value)"];
  static durableMethods = ["build"];
  async build() {
    await this.ctx.getCall().step("render", async () => { this.append("run"); await scheduler.wait(25000); });
  }
  append(value) { this.ctx.storage.sql.exec("INSERT INTO entries VALUES (?)", value); }
  appendAndThrow() { this.append("lost"); throw new Error("expected"); }
  count(value) { return this.ctx.storage.sql.exec("SELECT 1 FROM entries WHERE value = ?", value).toArray().length; }
}
"#;

#[tokio::test]
async fn forwarded_read_follows_the_delayed_write_of_its_connection() {
    let cluster = TestCluster::start_with_source(APPLICATION, &["--nodes", "4", "--sites", "4"]).await;
    let client = reqwest::Client::builder().http2_prior_knowledge().build().unwrap();
    let base_url = format!("{}/v1/entities/Report/site:site-1:a/call", cluster.get_node("node-2").url);
    let build_call = |method: &str, argument: &str| {
        let request = client.post(format!("{base_url}/{method}")).bearer_auth(&cluster.file.token);
        request.header("Pindb-Read-Only", (method == "count").to_string()).json(&json!([argument]))
    };
    let count = async |value| send_request(build_call("count", value)).await.1["result"].as_u64();
    wait_until("the entity is served", async || count("run").await).await;
    let build = tokio::spawn(build_call("build", "").send());
    for run_count in 1..=3 {
        let has_run = async || (count("run").await >= Some(run_count)).then_some(());
        wait_until("the step has started", has_run).await;
        if run_count < 3 {
            assert_eq!(send_request(build_call("appendAndThrow", "")).await.0, 422);
        }
    }
    let read = async {
        tokio::time::sleep(Duration::from_millis(200)).await;
        count("write").await
    };
    let (write, row_count) = tokio::join!(biased; send_request(build_call("append", "write")), read);
    build.abort();
    assert_eq!((write.0, row_count), (200, Some(1)));
}
