//! The HTTP API for calls and SQL: responses, headers, forwarding and bad input.

use pindb_client::{Method, format_entity_path};
use pindb_test_support::{TEST_TIMEOUT, TestCluster, send_request};
use reqwest::RequestBuilder;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const APPLICATION: &str = r#"
import { Entity } from "pindb:runtime";

export class Notebook extends Entity {
  static migrations = ["CREATE TABLE notes (text TEXT PRIMARY KEY)"];

  addNote(text) {
    this.ctx.storage.sql.exec("INSERT INTO notes VALUES (?)", text);
    return this.countNotes();
  }

  addNoteAndThrow(text) {
    this.addNote(text);
    throw new Error("thrown after a write");
  }

  countNotes() {
    return this.ctx.storage.sql.exec("SELECT count(*) AS count FROM notes").one().count;
  }
}
"#;
const SMALL_CLUSTER: [&str; 4] = ["--nodes", "4", "--sites", "4"];

#[tokio::test]
async fn any_node_serves_any_entity() {
    let cluster = TestCluster::start_with_source(APPLICATION, &SMALL_CLUSTER).await;
    let name = "a/b?c#d %2F é\0'";
    let path = format_entity_path("Notebook", name).unwrap();
    let location = cluster.get_entity("Notebook", name).get_location().await.unwrap();
    assert!(location.relays.len() == 3 && !location.relays.contains(&location.owner), "{location:?}");
    let http2 = reqwest::Client::builder().no_proxy().http2_prior_knowledge().build().unwrap();
    let mut previous_sequence = 0;
    for (index, node) in cluster.file.nodes.iter().enumerate() {
        for read_mode in ["lease", "quorum"] {
            let read =
                http2.post(format!("{}{path}/call/countNotes", node.url)).bearer_auth(&cluster.file.token);
            let expected = json!({ "result": index, "sequence": previous_sequence });
            assert_eq!(send_request(read.header("Pindb-Read", read_mode)).await, (200, expected));
        }
        let build_write = || {
            let request = cluster.build_request(&node.id, Method::POST, &format!("{path}/call/addNote"));
            request.header("Idempotency-Key", &node.id).json(&[&node.id])
        };
        if node.id != location.owner {
            let (status, body) = send_request(build_write().header("Pindb-Forward", "false")).await;
            let error = &body["error"];
            assert_eq!(
                json!([status, error["owner"], error["url"]]),
                json!([421, location.owner, location.url])
            );
        }
        previous_sequence += 1;
        for _ in 0..2 {
            assert_eq!(
                send_request(build_write()).await,
                (200, json!({ "result": index + 1, "sequence": previous_sequence }))
            );
        }
    }
    let statements = json!({ "statements": [
        { "sql": "DELETE FROM notes WHERE text != ?", "params": [location.owner] },
        { "sql": "SELECT text, 9007199254740993 AS large FROM notes" },
    ] });
    let request = cluster.build_request(&location.relays[0], Method::POST, &format!("{path}/sql"));
    let expected_results = json!([
        { "columns": [], "rows": [], "rows_affected": 3 },
        { "columns": ["text", "large"], "rows": [[location.owner, 9_007_199_254_740_993_u64]], "rows_affected": 0 },
    ]);
    assert_eq!(
        send_request(request.json(&statements)).await,
        (200, json!({ "results": expected_results, "sequence": 5 }))
    );
}

async fn expect_refusal(request: RequestBuilder, expected_status: u16, expected_code: &str) {
    let description = format!("{request:?}");
    let (status, body) = send_request(request).await;
    let actual = json!([status, body["error"]["code"], body["error"]["outcome"]]);
    assert_eq!(actual, json!([expected_status, expected_code, "not_applied"]), "{body} for {description}");
    assert_ne!(body["error"]["message"].as_str().unwrap(), "");
}

#[tokio::test]
async fn bad_input_gets_the_documented_error_and_changes_nothing() {
    let cluster = TestCluster::start_with_source(APPLICATION, &SMALL_CLUSTER).await;
    let notebook = cluster.get_entity("Notebook", "n");
    assert_eq!(notebook.call::<u64>("addNote", ["first"]).await.unwrap(), 1);
    let location = notebook.get_location().await.unwrap();
    for node_id in [&location.owner, &location.relays[0]] {
        let post = |path: &str| cluster.build_request(node_id, Method::POST, &format!("/v1/entities/{path}"));
        let add_note = || post("Notebook/n/call/addNote").body(r#"["second"]"#);
        let insert_then_run = |sql| {
            post("Notebook/n/sql")
                .json(&json!({ "statements": [{ "sql": "INSERT INTO notes VALUES ('x')" }, { "sql": sql }] }))
        };
        for request in [
            add_note().body("[\"unterminated"),
            add_note().body(r#"{"not": "an array"}"#),
            add_note().body(&b"[\"\xff\"]"[..]),
            add_note().body("[".repeat(100_000) + &"]".repeat(100_000)),
            add_note().header("Pindb-Timeout-Ms", "soon"),
            add_note().header("Pindb-Forward", "maybe"),
            add_note().header("Idempotency-Key", ""),
            post("Notebook/%FF/call/countNotes"),
            post(&format!("Notebook/{}/call/countNotes", "n".repeat(513))),
            post("Notebook/site:nowhere:n/call/countNotes"),
            post("Notebook/n/sql").body(r#"{"statements": 1}"#),
        ] {
            expect_refusal(request, 400, "bad_request").await;
        }
        for sql in ["SELEKT 1", "INSERT INTO notes VALUES ('first')", "ATTACH 'other.db' AS other", "COMMIT"]
        {
            expect_refusal(insert_then_run(sql), 422, "sql_error").await;
        }
        for method in ["missing", "constructor", "toString", "__proto__"] {
            expect_refusal(post(&format!("Notebook/n/call/{method}")), 404, "unknown_method").await;
        }
        expect_refusal(post("Missing/n/call/addNote"), 404, "unknown_class").await;
        let location = cluster.build_request(node_id, Method::GET, "/v1/entities/Missing/n/location");
        expect_refusal(location, 404, "unknown_class").await;
        expect_refusal(post("Notebook/n/missing"), 404, "not_found").await;
        expect_refusal(post("Notebook/n/location"), 405, "bad_request").await;
        expect_refusal(post("Notebook/n/call/addNoteAndThrow").body(r#"["x"]"#), 422, "application_error")
            .await;
        expect_refusal(add_note().json(&["x".repeat(17 << 20)]), 413, "too_large").await;
        let chunks = futures::stream::iter((0..17).map(|_| std::io::Result::Ok(vec![b' '; 1 << 20])));
        expect_refusal(add_note().body(reqwest::Body::wrap_stream(chunks)), 413, "too_large").await;
        assert_eq!(
            send_request(post("Notebook/n/call/countNotes")).await,
            (200, json!({ "result": 1, "sequence": 1 }))
        );
    }
}

#[tokio::test]
async fn large_hrana_responses_to_http_1_0_have_a_content_length() {
    let cluster = TestCluster::start_with_source(APPLICATION, &SMALL_CLUSTER).await;
    let sql = "WITH numbers(value) AS (SELECT 1 UNION ALL SELECT value + 1 FROM numbers LIMIT 20000) \
               SELECT value, 'é' FROM numbers";
    let batch = json!({ "steps": [{ "stmt": { "sql": sql } }] });
    for (route, body) in [
        ("cursor", json!({ "batch": batch }).to_string()),
        ("pipeline", json!({ "requests": [{ "type": "batch", "batch": batch }] }).to_string()),
    ] {
        let request = format!(
            "POST /v1/entities/Notebook/n/v3/{route} HTTP/1.0\r\nAuthorization: Bearer {}\r\n\
             Content-Length: {}\r\n\r\n{body}",
            cluster.file.token,
            body.len()
        );
        let address = cluster.file.nodes[0].url.trim_start_matches("http://");
        let mut socket = tokio::net::TcpStream::connect(address).await.unwrap();
        socket.write_all(request.as_bytes()).await.unwrap();
        let mut response = String::new();
        tokio::time::timeout(TEST_TIMEOUT, socket.read_to_string(&mut response)).await.unwrap().unwrap();
        let (head, text) = response.split_once("\r\n\r\n").unwrap();
        assert!(text.contains(r#""20000""#), "{route}: {head}");
        assert!(
            head.lines().any(|line| line == format!("content-length: {}", text.len())),
            "{route}: {head}"
        );
    }
}

#[tokio::test]
async fn connections_that_stall_are_closed() {
    let arguments = [&SMALL_CLUSTER[..], &["--set", "http.read_timeout_ms=3000"]].concat();
    let cluster = TestCluster::start_with_source(APPLICATION, &arguments).await;
    let head = format!(
        "POST /v1/entities/Notebook/n/call/addNote HTTP/1.1\r\nHost: pindb\r\nAuthorization: Bearer {}\r\n",
        cluster.file.token
    );
    let send_and_stall = async |text: &str| {
        let mut socket =
            tokio::net::TcpStream::connect(cluster.file.nodes[0].url.trim_start_matches("http://"))
                .await
                .unwrap();
        socket.write_all(text.as_bytes()).await.unwrap();
        let mut response = String::new();
        tokio::time::timeout(TEST_TIMEOUT, socket.read_to_string(&mut response)).await.unwrap().unwrap();
        response
    };
    let partial_body = format!("{head}Content-Length: 9\r\n\r\n[");
    let responses = tokio::join!(send_and_stall(""), send_and_stall(&head), send_and_stall(&partial_body));
    assert_eq!((responses.0.as_str(), responses.1.as_str()), ("", ""));
    assert!(
        responses.2.starts_with("HTTP/1.1 429") && responses.2.contains("did not arrive"),
        "{}",
        responses.2
    );
}

#[tokio::test]
async fn read_only_requests_cannot_write_through_any_node() {
    let cluster = TestCluster::start_with_source(APPLICATION, &SMALL_CLUSTER).await;
    let notebook = cluster.get_entity("Notebook", "a");
    notebook.call::<u32>("addNote", ["first"]).await.unwrap();
    let errors = [
        notebook.read::<u32>("addNote", ["second"]).await.unwrap_err(),
        notebook.query_sql(&[pindb_client::Statement::new("DELETE FROM notes")]).await.unwrap_err(),
    ];
    for error in errors {
        assert_eq!((error.code.as_str(), error.outcome), ("forbidden", pindb_client::Outcome::NotApplied));
    }
    for node in &cluster.file.nodes {
        for (method, suffix, body, expected_status) in [
            (Method::POST, "/call/addNote", json!(["second"]), 403),
            (Method::POST, "/sql", json!({ "statements": [{ "sql": "DELETE FROM notes" }] }), 403),
            (Method::POST, "/restore", json!({ "sequence": 1 }), 403),
            (Method::DELETE, "", json!(null), 403),
            (Method::POST, "/call/countNotes", json!([]), 200),
        ] {
            let request =
                cluster.build_request(&node.id, method, &format!("/v1/entities/Notebook/a{suffix}"));
            let request = request.header("Pindb-Read-Only", "true").header("Idempotency-Key", "key");
            let (status, body) = send_request(request.json(&body)).await;
            assert_eq!(status, expected_status, "{suffix}: {body}");
            if status == 200 {
                assert_eq!(body, json!({ "result": 1, "sequence": 1 }));
            }
        }
    }
}

#[tokio::test]
async fn a_retry_that_times_out_before_the_lookup_of_its_key_is_unknown() {
    let cluster = TestCluster::start_with_source(APPLICATION, &SMALL_CLUSTER).await;
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let create_request = |suffix: &str| {
        let url = format!("{}/v1/entities/Notebook/a/{suffix}", cluster.file.nodes[0].url);
        http.post(url).bearer_auth(&cluster.file.token)
    };
    let create_call = || create_request("call/addNote").header("idempotency-key", "key").json(&["a"]);
    create_call().send().await.unwrap().error_for_status().unwrap();
    let begin = json!({ "requests": [{ "type": "execute", "stmt": { "sql": "BEGIN IMMEDIATE" } }] });
    create_request("v2/pipeline").json(&begin).send().await.unwrap().error_for_status().unwrap();
    let response = create_call().header("pindb-timeout-ms", "1").send().await.unwrap();
    assert_eq!(response.json::<serde_json::Value>().await.unwrap()["error"]["outcome"], "unknown");
}

#[tokio::test]
async fn a_keyed_call_that_an_owner_without_a_quorum_refuses_is_unknown() {
    let cluster = TestCluster::start_with_source(APPLICATION, &SMALL_CLUSTER).await;
    let create_call = |key: &str| {
        let path = "/v1/entities/Notebook/site:site-1:a/call/addNote";
        cluster.build_request("node-1", Method::POST, path).header("idempotency-key", key).json(&[key])
    };
    assert_eq!(send_request(create_call("first")).await.0, 200);
    cluster.set_node_faults("node-1", json!({ "isolated": true })).await;
    let mut attempt_count = 0;
    let error = pindb_test_support::wait_until("a refusal for lack of a quorum", async || {
        attempt_count += 1;
        let call = create_call(&attempt_count.to_string()).header("pindb-timeout-ms", "200");
        Some(send_request(call).await.1["error"].take()).filter(|error| error["code"] == "no_quorum")
    })
    .await;
    assert_eq!(error["outcome"], "unknown");
}

#[tokio::test]
async fn a_keyed_restore_that_its_owner_refuses_is_unknown() {
    let cluster = TestCluster::start_with_source(APPLICATION, &SMALL_CLUSTER).await;
    let create_request = |suffix: &str| {
        cluster.build_request(
            "node-1",
            Method::POST,
            &format!("/v1/entities/Notebook/site:site-1:a/{suffix}"),
        )
    };
    let create_restore =
        || create_request("restore").header("idempotency-key", "key").json(&json!({ "sequence": 1 }));
    assert_eq!(send_request(create_request("call/addNote").json(&["a"])).await.0, 200);
    cluster.set_object_store_faults(json!({ "error_fraction": 1 })).await;
    let check_outcome = async |scope: &str, expected_outcome: &str| {
        let (status, body) = send_request(create_restore().header("pindb-outcome", scope)).await;
        assert!(status == 503 && body["error"]["code"] == "unavailable", "{body}");
        assert_eq!(body["error"]["outcome"], expected_outcome);
    };
    tokio::join!(check_outcome("key", "unknown"), check_outcome("request", "not_applied"));
}

#[tokio::test]
async fn a_keyed_replacement_without_an_owner_is_unknown() {
    let cluster = TestCluster::start_with_source(APPLICATION, &SMALL_CLUSTER).await;
    for node in cluster.file.nodes.iter().filter(|node| node.id != "node-2") {
        cluster.stop_process(&node.id, pindb_test_support::Signal::KILL).await;
    }
    for (method, suffix) in [(Method::PUT, "database"), (Method::POST, "restore"), (Method::POST, "fork")] {
        for (scope, expected_outcome) in [("key", "unknown"), ("request", "not_applied")] {
            let path = format!("/v1/entities/Notebook/site:site-1:a/{suffix}");
            let request = (cluster.build_request("node-2", method.clone(), &path))
                .header("idempotency-key", "key")
                .header("pindb-outcome", scope)
                .header("pindb-timeout-ms", "50");
            let (status, body) = send_request(request).await;
            assert!(status >= 503 && body["error"]["outcome"] == expected_outcome, "{suffix}: {body}");
        }
    }
}

#[tokio::test]
async fn an_isolated_node_without_partitions_is_not_ready_and_closes_its_connections() {
    let cluster = TestCluster::start_with_source(APPLICATION, &["--nodes", "5", "--sites", "5"]).await;
    let (status, body) =
        send_request(cluster.build_request("node-1", Method::PUT, "/v1/nodes/node-2/drain")).await;
    assert!(status < 300, "{body}");
    pindb_test_support::wait_until("the drained node serves no partition", async || {
        (cluster.get_metric("node-2", "pindb_cluster_owned_partitions").await == 0.0).then_some(())
    })
    .await;
    cluster.wait_until_ready("node-2").await;
    cluster.set_node_faults("node-2", json!({ "isolated": true })).await;
    let response = pindb_test_support::wait_until("/readyz fails", async || {
        let response = cluster.build_request("node-2", Method::GET, "/readyz").send().await.unwrap();
        (response.status() == 503).then_some(response)
    })
    .await;
    assert_eq!(response.headers()["connection"], "close");
    cluster.set_node_faults("node-2", json!({})).await;
    cluster.wait_until_ready("node-2").await;
}

#[tokio::test]
async fn a_path_that_a_proxy_has_decoded_is_refused() {
    let cluster = TestCluster::start_with_source(APPLICATION, &SMALL_CLUSTER).await;
    let (victim, client) = (cluster.get_entity("Notebook", "victim"), &cluster.client);
    victim.call::<u64>("addNote", ["kept"]).await.unwrap();
    let safe_path = format_entity_path("Notebook", "x/../victim").unwrap();
    assert_eq!(safe_path, "/v1/entities/Notebook~base64url/eC8uLi92aWN0aW0");
    let path = "/v1/entities/Notebook/x%2F..%2Fvictim";
    for (method, suffix) in [(Method::POST, "/call/addNote"), (Method::DELETE, "")] {
        let request = client.build_request(method, &format!("{path}{suffix}")).json(&["added"]);
        assert_eq!(send_request(request.try_clone().unwrap()).await.0, 200);
        let (http, request) = request.build_split();
        let mut request = request.unwrap();
        request.url_mut().set_path(&format!("/v1/entities/Notebook/victim{suffix}"));
        assert_eq!(http.execute(request).await.unwrap().status(), 400);
    }
    let (status, body) =
        send_request(client.build_request(Method::GET, "/v1/entities/Notebook/a/b/v2")).await;
    assert!(status == 404 && body.to_string().contains("~base64url"), "{body}");
    assert_eq!(victim.read::<u64>("countNotes", ()).await.unwrap(), 1);
}

#[tokio::test]
async fn requests_and_failures_of_the_worker_reach_the_alerted_metrics() {
    let source = r#"export class Empty extends Entity {}
        export default { fetch: (request) => new Response("", { status: Number(request.url.slice(-3)) }) };"#;
    let source = format!(r#"import {{ Entity }} from "pindb:runtime"; {source}"#);
    let cluster = TestCluster::start_with_source(&source, &["--nodes", "4"]).await;
    let get_metric = async |name| cluster.get_metric("node-1", name).await;
    let initial_error_count = get_metric("pindb_http_errors_total").await;
    let url = cluster.get_node("node-1").public_url.as_ref().unwrap();
    for status in [200, 404, 429, 500, 504] {
        assert_eq!(cluster.http.get(format!("{url}/{status}")).send().await.unwrap().status(), status);
    }
    assert_eq!(get_metric("pindb_http_errors_total").await - initial_error_count, 3.0);
    assert_eq!(get_metric("pindb_request_duration_seconds_count").await, 5.0);
}
