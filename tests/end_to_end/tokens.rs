//! Tokens, scopes and revocation.

use pindb_client::Method;
use pindb_test_support::{Signal, TestCluster, send_request, wait_until};
use serde_json::json;

const APPLICATION: &str = r#"
import { Entity } from "pindb:runtime";

export class Account extends Entity {
  static migrations = ["CREATE TABLE entries (amount INTEGER)"];
  ping() {}
}

export class Ledger extends Entity {
  ping() {}
}
"#;

/// Returns the status, on which all nodes must agree.
async fn get_status(cluster: &TestCluster, token: &str, method: &Method, path: &str, body: &str) -> u16 {
    let mut statuses = Vec::new();
    for node in &cluster.file.nodes {
        let request =
            cluster.http.request(method.clone(), format!("{}/v1/{path}", node.url)).body(body.to_owned());
        statuses
            .push(send_request(if token.is_empty() { request } else { request.bearer_auth(token) }).await.0);
    }
    assert!(statuses.iter().all(|status| *status == statuses[0]), "{path}: {statuses:?}");
    statuses[0]
}

#[tokio::test]
async fn a_token_allows_only_its_scopes_and_entities_until_it_is_revoked() {
    let cluster = TestCluster::start_with_source(APPLICATION, &["--nodes", "4", "--sites", "2"]).await;
    let encode_sql = |sql| json!({ "statements": [{ "sql": sql }] }).to_string();
    let requests = [
        (Method::POST, "entities/Account/eu-1/call/ping", String::new()),
        (Method::POST, "entities/Account/us-1/call/ping", String::new()),
        (Method::POST, "entities/Ledger/eu-1/call/ping", String::new()),
        (Method::POST, "entities/Account/eu-1/sql", encode_sql("SELECT * FROM entries")),
        (Method::POST, "entities/Account/eu-1/sql", encode_sql("INSERT INTO entries VALUES (1)")),
        (Method::GET, "deployments", String::new()),
        (Method::GET, "tokens", String::new()),
    ];
    let expect_statuses = async |token: &str, expected: [u16; 7]| {
        let mut statuses = Vec::new();
        for (method, path, body) in &requests {
            statuses.push(get_status(&cluster, token, method, path, body).await);
        }
        assert_eq!(statuses, expected);
    };
    expect_statuses("", [401; 7]).await;
    assert_eq!(get_status(&cluster, "", &Method::GET, "missing", "").await, 401);
    for (options, expected) in [
        (&["call"][..], [200, 200, 200, 403, 403, 403, 403]),
        (
            &["call,sql-read", "--class", "Account", "--name-prefix", "eu-"],
            [200, 403, 403, 200, 403, 403, 403],
        ),
        (&["sql"], [403, 403, 403, 200, 200, 403, 403]),
        (&["deploy"], [403, 403, 403, 403, 403, 200, 403]),
        (&["admin"], [200; 7]),
    ] {
        let token = cluster
            .run_command(&[&["token", "create", "service", "--scope"], options].concat())
            .await
            .expect_success();
        expect_statuses(token.trim(), expected).await;
        let listing = cluster.run_command(&["token", "list"]).await.expect_success();
        assert!(listing.contains("service") && !listing.contains(token.trim()), "{listing}");
        cluster
            .run_command(&["token", "create", "service", "--scope", "call"])
            .await
            .expect_failure("exists");
        cluster.run_command(&["token", "revoke", "service"]).await.expect_success();
        expect_statuses(token.trim(), [401; 7]).await;
    }
    cluster
        .run_command(&["token", "create", "t", "--scope", "admin", "--class", "Account"])
        .await
        .expect_failure("every entity");
}

#[tokio::test]
async fn only_routes_that_cannot_write_accept_a_read_only_request() {
    let cluster = TestCluster::start_with_source(APPLICATION, &["--nodes", "4", "--sites", "2"]).await;
    for (method, path, expected) in [
        (Method::POST, "/v1/tokens/created", 403),
        (Method::PUT, "/v1/secrets/KEY", 403),
        (Method::PUT, "/v1/nodes/node-4/drain", 403),
        (Method::POST, "/v1/deployments/rollback", 403),
        (Method::DELETE, "/v1/entities/Account/a", 403),
        (Method::GET, "/v1/tokens", 200),
        // The empty body is invalid.
        (Method::POST, "/v1/query", 400),
    ] {
        for (name, value) in [("Pindb-Read-Only", "true"), ("Pindb-Max-Staleness-Ms", "100")] {
            let request = cluster.build_request("node-1", method.clone(), path).header(name, value);
            assert_eq!(send_request(request).await.0, expected, "{method} {path} with {name}");
        }
    }
}

#[tokio::test]
async fn revocation_reports_the_nodes_that_a_restarted_node_has_not_heard_of() {
    let cluster = TestCluster::start_with_source(APPLICATION, &["--nodes", "5", "--sites", "5"]).await;
    cluster.run_command(&["token", "create", "service", "--scope", "call"]).await.expect_success();
    let node_ids: Vec<_> = cluster.file.nodes.iter().map(|node| &node.id).collect();
    let (restarted_id, other_ids) = node_ids.split_first().unwrap();
    cluster.set_node_faults(restarted_id, json!({ "blocked_nodes": other_ids })).await;
    cluster.stop_process(restarted_id, Signal::KILL).await;
    cluster.start_process(restarted_id);
    let check_health =
        async || cluster.build_request(restarted_id, Method::GET, "/healthz").send().await.ok();
    wait_until("the restarted node answers", check_health).await;

    let (status, body) =
        send_request(cluster.build_request(restarted_id, Method::DELETE, "/v1/tokens/service")).await;

    assert_eq!(status, 200, "{body}");
    assert_eq!(body["pending_nodes"].as_object().unwrap().keys().collect::<Vec<_>>(), other_ids);
}
