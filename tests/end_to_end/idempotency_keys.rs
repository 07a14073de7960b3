//! Timed keys, `pindb entity erase-results`, and the deletion of many keys, through a node that does not own the entity.

use futures::{StreamExt, stream};
use pindb_client::{Idempotency, Method};
use pindb_test_support::{TestCluster, send_request, wait_until};
use serde_json::{Value, json};

const APPLICATION: &str = r#"
import { Entity } from "pindb:runtime";

export class Profile extends Entity {
  static migrations = ["CREATE TABLE emails (address TEXT)"];

  addEmail(address) {
    this.ctx.storage.sql.exec("INSERT INTO emails VALUES (?)", address);
    return address;
  }

  countEmails() {
    return this.ctx.storage.sql.exec("SELECT count(*) AS count FROM emails").one().count;
  }
}

export default {
  async fetch(request, env) {
    const profile = env.Profile.getByName("a", { idempotencyKey: request.headers.get("Idempotency-Key") });
    const describeError = ({ code, outcome }) => [code, outcome];
    return Response.json(await profile.addEmail("ada@example.com").catch(describeError));
  },
};
"#;
const PATH: &str = "/v1/entities/Profile/a";

async fn find_forwarding_node(cluster: &TestCluster) -> &str {
    let owner = cluster.get_entity("Profile", "a").get_location().await.unwrap().owner;
    &cluster.file.nodes.iter().find(|node| node.id != owner).unwrap().id
}

async fn add_email(cluster: &TestCluster, key: &str, outcome_scope: &str) -> (u16, Value) {
    let request = cluster.build_request(
        find_forwarding_node(cluster).await,
        Method::POST,
        &format!("{PATH}/call/addEmail"),
    );
    let request = request.header("Idempotency-Key", key).header("Pindb-Outcome", outcome_scope);
    send_request(request.json(&json!(["ada@example.com"]))).await
}

async fn count_emails(cluster: &TestCluster) -> u64 {
    cluster.get_entity("Profile", "a").read("countEmails", ()).await.unwrap()
}

#[tokio::test]
async fn old_future_and_erased_keys_are_refused_with_their_own_codes() {
    let cluster = TestCluster::start_with_source(APPLICATION, &["--nodes", "4", "--sites", "4"]).await;
    let now_ms = jiff::Timestamp::now().as_millisecond();
    let create_key = |offset_ms: i64| format!("pindb:{}:a", now_ms + offset_ms);
    assert_eq!(count_emails(&cluster).await, 0);
    // A new cluster treats timed keys as opaque until it has learned that all nodes have its protocol version.
    wait_until("the cluster has its version", async || {
        let request = cluster.build_request("node-1", Method::DELETE, &format!("{PATH}/results"));
        (send_request(request).await.0 == 200).then_some(())
    })
    .await;
    for (offset_ms, outcome_scope, expected) in [
        (-90_000_000, "key", json!([422, "key_expired", "unknown"])),
        (-90_000_000, "request", json!([422, "key_expired", "not_applied"])),
        (3_600_000, "key", json!([400, "clock_skew", "not_applied"])),
    ] {
        let (status, body) = add_email(&cluster, &create_key(offset_ms), outcome_scope).await;
        assert_eq!(json!([status, body["error"]["code"], body["error"]["outcome"]]), expected);
        assert!(body["error"]["cluster_time_ms"].as_i64().unwrap().abs_diff(now_ms) < 600_000, "{body}");
    }
    assert_eq!(add_email(&cluster, &create_key(0), "key").await.1["result"], "ada@example.com");
    cluster.run_command(&["entity", "erase-results", "Profile", "a"]).await.expect_success();
    assert_eq!(add_email(&cluster, &create_key(0), "key").await.1["error"]["code"], "result_erased");
    assert_eq!(count_emails(&cluster).await, 1);
    cluster.run_command(&["entity", "delete", "Profile", "a", "--force"]).await.expect_success();
    assert_eq!(add_email(&cluster, &create_key(0), "key").await.1["error"]["code"], "result_erased");
    assert_eq!(count_emails(&cluster).await, 0);
}

/// The keys take several times the unarchived bytes that the log admits.
#[tokio::test(flavor = "multi_thread")]
async fn one_request_deletes_many_keys_under_the_lowest_backlog_limit() {
    const KEY_COUNT: usize = 30_000;
    let arguments = ["--nodes", "4", "--sites", "4", "--set", "log.max_unarchived_mib=1"];
    let cluster = TestCluster::start_with_source(APPLICATION, &arguments).await;
    let entity = cluster.get_entity("Profile", "a");
    let send_call = async |index: usize| {
        let options = Idempotency::Key(index.to_string()).into();
        entity
            .call_with_options::<Value>("addEmail", [""], &options)
            .await
            .map(drop)
            .map_err(|error| error.code)
    };
    let results: Vec<_> = stream::iter(0..KEY_COUNT).map(&send_call).buffer_unordered(200).collect().await;
    assert_eq!(results.into_iter().find(Result::is_err), None);
    let deletion = cluster.build_request(find_forwarding_node(&cluster).await, Method::DELETE, PATH);
    assert_eq!(send_request(deletion).await.1["result"], json!({ "deleted": true }));
    assert_eq!(send_call(KEY_COUNT).await, Ok(()));
    for index in (0..KEY_COUNT).step_by(1000) {
        assert_eq!(send_call(index).await, Err("result_erased".into()));
    }
    assert_eq!(count_emails(&cluster).await, 1);
}

#[tokio::test]
async fn the_outcome_of_a_workers_call_covers_the_earlier_requests_with_its_key() {
    let cluster = TestCluster::start_with_source(APPLICATION, &["--nodes", "4", "--sites", "2"]).await;
    let url = cluster.get_node("node-1").public_url.as_ref().unwrap();
    let request = cluster.http.post(url).header("Idempotency-Key", "pindb:0000000000001:a");
    assert_eq!(send_request(request).await.1, json!(["key_expired", "unknown"]));
}
