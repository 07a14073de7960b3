//! `POST /v1/batch`: each call's own answer, order, streaming and limits.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use pindb_client::Method;
use pindb_test_support::{TEST_TIMEOUT, TestCluster, send_request, wait_until};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use reqwest::RequestBuilder;
use serde_json::{Value, json};

const APPLICATION: &str = r#"
import { Entity } from "pindb:runtime";

export class Ledger extends Entity {
  static migrations = ["CREATE TABLE entries (value)"];

  appendValue(value) {
    this.ctx.storage.sql.exec("INSERT INTO entries VALUES (?)", value);
    return this.countValues();
  }

  appendAndThrow(value) {
    this.appendValue(value);
    throw Object.assign(new Error("first line\nsecond line"), { code: value });
  }

  countValues() {
    return this.ctx.storage.sql.exec("SELECT count(*) AS count FROM entries").one().count;
  }

  async waitForValue() {
    while (this.countValues() === 0) await new Promise((resolve) => setTimeout(resolve, 10));
    return "ended";
  }

  async appendAndWait(value, delayMs) {
    const count = this.appendValue(value);
    await new Promise((resolve) => setTimeout(resolve, delayMs));
    return count;
  }

  createText(length) {
    return "x".repeat(length);
  }
}
"#;
const SMALL_CLUSTER: [&str; 4] = ["--nodes", "4", "--sites", "4"];

fn create_call(name: &str, method: &str, arguments: Value) -> Value {
    json!({ "class": "Ledger", "name": name, "method": method, "arguments": arguments })
}

fn set_field(mut call: Value, field: &str, value: impl Into<Value>) -> Value {
    call[field] = value.into();
    call
}

/// Returns a builder of batches for each node and each version of HTTP.
fn list_senders(cluster: &TestCluster) -> Vec<impl Fn(&[Value]) -> RequestBuilder> {
    let http2 = reqwest::Client::builder().no_proxy().http2_prior_knowledge().build().unwrap();
    let endpoints = cluster.file.nodes.iter().flat_map(|node| [(node, &cluster.http), (node, &http2)]);
    let create_sender = |(node, http): (&pindb_client::NodeProcess, &reqwest::Client)| {
        let (http, url, token) = (http.clone(), format!("{}/v1/batch", node.url), cluster.file.token.clone());
        move |calls: &[Value]| http.post(&url).bearer_auth(&token).json(&json!({ "calls": calls }))
    };
    endpoints.map(create_sender).collect()
}

/// Returns the answers in the order of the calls, each of which must have exactly one.
async fn send_batch(request: RequestBuilder) -> Vec<Value> {
    let response = request.send().await.unwrap();
    assert_eq!(response.status(), 200);
    let text = response.text().await.unwrap();
    let mut answers: Vec<Value> = text.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    answers.sort_by_key(|answer| answer["index"].as_u64());
    assert!(answers.iter().enumerate().all(|(index, answer)| answer["index"] == index), "{text}");
    answers
}

/// Returns the result, or else the error's status, code and outcome.
fn summarize_answer(answer: &Value) -> Value {
    match answer.get("error") {
        Some(error) => json!([error["status"], error["code"], error["outcome"]]),
        None => answer["result"].clone(),
    }
}

#[tokio::test]
async fn random_batches_are_answered_as_if_their_calls_ran_in_order() {
    let cluster = TestCluster::start_with_source(APPLICATION, &SMALL_CLUSTER).await;
    let names = ["a", "b", "c/\"\n é", "..", "e"];
    let (mut random, mut counts) = (StdRng::seed_from_u64(1), [0; 5]);
    let mut keyed_calls: Vec<(Value, Value)> = Vec::new();
    for (round, create_request) in list_senders(&cluster).iter().enumerate() {
        let earlier_call_count = keyed_calls.len();
        let generate_call = |index: usize| {
            let entity_index = random.random_range(0..names.len());
            let (name, count) = (names[entity_index], &mut counts[entity_index]);
            let append = create_call(name, "appendValue", json!([index]));
            let refuse = |status: u16, code: &str| json!([status, code, "not_applied"]);
            match random.random_range(0..12) {
                0 => (create_call(name, "appendAndThrow", json!([1])), refuse(422, "application_error")),
                1 => (create_call(name, "missing", json!([])), refuse(404, "unknown_method")),
                2 => (set_field(append, "read_only", true), refuse(403, "forbidden")),
                3 if round % 4 == 0 => (set_field(append, "idempotencyKey", "a"), refuse(400, "bad_request")),
                4 => (set_field(append, "name", ""), refuse(400, "bad_request")),
                5 => {
                    (set_field(create_call(name, "countValues", json!([])), "min_sequence", 0), json!(count))
                }
                6 if earlier_call_count > 0 => {
                    keyed_calls[random.random_range(0..earlier_call_count)].clone()
                }
                _ => {
                    *count += 1;
                    let call = set_field(append, "idempotency_key", format!("{round}-{index}"));
                    keyed_calls.push((call.clone(), json!(count)));
                    (call, json!(count))
                }
            }
        };
        let (calls, expected): (Vec<_>, Vec<_>) = (0..300).map(generate_call).unzip();
        let answers = send_batch(create_request(&calls).header("Pindb-Timeout-Ms", "180000")).await;
        assert_eq!(answers.iter().map(summarize_answer).collect::<Vec<_>>(), expected, "round {round}");
    }
}

#[tokio::test]
async fn a_slow_call_or_an_unread_response_delays_no_other_answer() {
    let cluster = TestCluster::start_with_source(APPLICATION, &SMALL_CLUSTER).await;
    for (index, create_request) in list_senders(&cluster).iter().take(2).enumerate() {
        let name = format!("slow-{index}");
        let wait = set_field(create_call(&name, "waitForValue", json!([])), "read_only", true);
        let calls =
            [wait.clone(), create_call("fast", "countValues", json!([])), set_field(wait, "timeout_ms", 50)];
        let mut response = create_request(&calls).header("Pindb-Timeout-Ms", "180000").send().await.unwrap();
        let (mut text, mut answers) = (String::new(), HashMap::new());
        while let Some(chunk) = response.chunk().await.unwrap() {
            text += str::from_utf8(&chunk).unwrap();
            answers.extend(
                text.lines()
                    .filter_map(|line| serde_json::from_str(line).ok())
                    .map(|answer: Value| (answer["index"].as_u64().unwrap(), summarize_answer(&answer))),
            );
            if answers.len() == 2 {
                cluster.get_entity("Ledger", &name).call::<u32>("appendValue", [1]).await.unwrap();
            }
        }
        let expected = [json!("ended"), json!(0), json!([504, "deadline_exceeded", "not_applied"])];
        assert_eq!(answers, (0..).zip(expected).collect());
    }

    // The large answer fills every buffer before the other call passes its deadline.
    let owner = cluster.get_entity("Ledger", "unread").get_location().await.unwrap().owner;
    let owner_index = cluster.file.nodes.iter().position(|node| node.id == owner).unwrap();
    let count_errors = async || cluster.get_metric(&owner, "pindb_http_errors_total").await;
    let wait = set_field(create_call("unread", "waitForValue", json!([])), "timeout_ms", 3000);
    let calls = [create_call("unread", "createText", json!([30_000_000])), wait];
    for create_request in &list_senders(&cluster)[2 * owner_index..][..2] {
        let initial_count = count_errors().await;
        let _response = create_request(&calls).timeout(TEST_TIMEOUT).send().await.unwrap();
        wait_until("the deadline", async || (count_errors().await > initial_count).then_some(())).await;
    }
}

#[tokio::test]
async fn an_answer_passes_a_long_line_that_is_in_parts() {
    const LENGTH: usize = 30_000_000;
    let cluster = TestCluster::start_with_source(APPLICATION, &SMALL_CLUSTER).await;
    for (index, create_request) in list_senders(&cluster)[..2].iter().enumerate() {
        let name = format!("waiting-{index}");
        let calls = [
            create_call("large", "createText", json!([LENGTH])),
            create_call(&name, "waitForValue", json!([])),
        ];
        let request =
            create_request(&calls).header("Pindb-Line-Parts", "true").header("Pindb-Timeout-Ms", "180000");
        // The head comes with the large answer, which fills every buffer while the other call ends.
        let mut response = request.timeout(TEST_TIMEOUT).send().await.unwrap();
        let entity = cluster.get_entity("Ledger", &name);
        entity.call::<u32>("appendValue", [1]).await.unwrap();
        entity.call::<u32>("appendAndWait", (2, 200)).await.unwrap();
        let mut bytes = Vec::new();
        while let Some(chunk) = response.chunk().await.unwrap() {
            bytes.extend_from_slice(&chunk);
        }
        let lines = Vec::from_iter(str::from_utf8(&bytes).unwrap().lines());
        let (parts, whole_lines): (Vec<&str>, Vec<&str>) =
            lines.iter().partition(|line| !line.starts_with('{'));
        assert!(whole_lines.len() == 1 && whole_lines[0].contains(r#""result":"ended""#));
        assert!(lines.last().unwrap().starts_with("=0 "));
        let answer: Value =
            serde_json::from_str(&String::from_iter(parts.iter().map(|part| &part[3..]))).unwrap();
        assert_eq!(answer["result"].as_str().unwrap().len(), LENGTH);
    }
}

#[tokio::test]
async fn an_answer_beside_a_slow_call_is_padded_for_proxies_over_http1() {
    let cluster = TestCluster::start_with_source(APPLICATION, &SMALL_CLUSTER).await;
    let calls =
        [create_call("fast", "countValues", json!([])), create_call("slow", "waitForValue", json!([]))];
    let request = cluster.build_request("node-1", Method::POST, "/v1/batch").json(&json!({ "calls": calls }));
    let request = request.header("Pindb-Line-Parts", "true").header("Pindb-Timeout-Ms", "180000");
    let mut response = request.timeout(TEST_TIMEOUT).send().await.unwrap();
    assert_eq!(response.headers()["cache-control"], "no-transform");
    let mut bytes = Vec::new();
    while !bytes.ends_with(b" \n") {
        bytes.extend_from_slice(&response.chunk().await.unwrap().expect("the slow call is open"));
    }
    assert!(bytes.starts_with(b"{\"index\":0,") && bytes.len() > 16 << 10);
}

#[tokio::test]
async fn the_token_the_headers_and_the_limits_apply() {
    let cluster = TestCluster::start_with_source(APPLICATION, &SMALL_CLUSTER).await;
    let location = cluster.get_entity("Ledger", "eu-1").get_location().await.unwrap();
    let node = cluster.file.nodes.iter().find(|node| node.id != location.owner).unwrap();
    let build_request = || cluster.build_request(&node.id, Method::POST, "/v1/batch");
    let create_request = |calls: &[Value]| build_request().json(&json!({ "calls": calls }));
    let append = [create_call("eu-1", "appendValue", json!([1]))];

    let [answer] = &send_batch(create_request(&append).header("Pindb-Timing", "true")).await[..] else {
        panic!()
    };
    assert_eq!(
        json!([answer["result"], answer["sequence"], answer["owner_url"]]),
        json!([1, 1, location.url])
    );
    assert!(answer["server_timing"].as_str().unwrap().contains("total;dur="));
    let error = &send_batch(create_request(&append).header("Pindb-Forward", "false")).await[0]["error"];
    assert_eq!(
        json!([error["status"], error["owner"], error["url"]]),
        json!([421, location.owner, location.url])
    );
    let write = [set_field(append[0].clone(), "read_only", false)];
    let answers = send_batch(create_request(&write).header("Pindb-Read-Only", "true")).await;
    assert_eq!(answers[0]["error"]["code"], "forbidden");

    let grant = json!({ "scopes": ["call"], "name_prefix": "eu-", "methods": ["countValues"] });
    let token: Value =
        cluster.client.request_json(Method::POST, "/v1/tokens/narrow", Some(&grant)).await.unwrap();
    let calls = [("eu-1", "countValues"), ("us-1", "countValues"), ("eu-1", "appendValue")]
        .map(|(name, method)| json!({ "class": "Ledger", "name": name, "method": method }));
    let anonymous_request =
        || cluster.http.post(format!("{}/v1/batch", node.url)).json(&json!({ "calls": calls }));
    let answers = send_batch(anonymous_request().bearer_auth(token["token"].as_str().unwrap())).await;
    let refusal = json!([403, "forbidden", "not_applied"]);
    assert_eq!(answers.iter().map(summarize_answer).collect::<Value>(), json!([1, refusal, refusal]));

    for (request, expected_status) in [
        (anonymous_request(), 401),
        (create_request(&vec![append[0].clone(); 1001]), 413),
        (create_request(&append).header("Idempotency-Key", "a"), 400),
        (build_request().json(&append), 400),
        (build_request().body(r#"{"calls": [{"class": "Ledger""#), 400),
    ] {
        let (status, body) = send_request(request).await;
        assert_eq!((status, &body["error"]["outcome"]), (expected_status, &json!("not_applied")), "{body}");
    }
    assert!(send_batch(build_request().body("\u{feff}{\r\n\"calls\": []\r\n}")).await.is_empty());
    let answers = send_batch(create_request(&vec![calls[0].clone(); 1000])).await;
    assert!(answers.len() == 1000 && answers.iter().all(|answer| answer["result"] == 1));
}

/// Sends batches of slow and short calls, with and without keys, until `is_stopped`. Each call returns its entity's row count.
async fn check_batch_order(
    cluster: &TestCluster,
    node_id: &str,
    seed: u64,
    round_count: &AtomicU64,
    is_stopped: &AtomicBool,
) {
    let mut random = StdRng::seed_from_u64(seed);
    while !is_stopped.load(Ordering::Relaxed) {
        let generate_call = |_| {
            let append = create_call("moved", "appendValue", json!([0]));
            let call = match random.random_range(0..4) {
                0 => create_call("moved", "appendAndWait", json!([0, 300])),
                1 => return set_field(create_call("moved", "countValues", json!([])), "read_only", true),
                _ => append,
            };
            // A slow call has committed before it ends, so after a failure its key would only report that.
            match call["method"] == "appendValue" && random.random() {
                true => set_field(call, "idempotency_key", random.random::<u64>().to_string()),
                false => call,
            }
        };
        let calls = Vec::from_iter((0..12).map(generate_call));
        let request =
            cluster.build_request(node_id, Method::POST, "/v1/batch").header("Pindb-Timeout-Ms", "180000");
        let answers = send_batch(request.json(&json!({ "calls": calls }))).await;
        let counts = Vec::from_iter(answers.iter().filter_map(|answer| answer["result"].as_u64()));
        assert!(counts.is_sorted(), "through {node_id}: {calls:?} gave {answers:?}");
        round_count.fetch_add(1, Ordering::Relaxed);
    }
}

#[tokio::test]
async fn calls_to_one_entity_keep_their_order_through_moves_and_a_failover() {
    let cluster = TestCluster::start_with_source(APPLICATION, &["--nodes", "7", "--sites", "7"]).await;
    let entity = cluster.get_entity("Ledger", "moved");
    entity.call::<u32>("appendValue", [0]).await.unwrap();
    let first_owner = cluster.wait_for_full_ensemble(&entity).await.owner;
    let other_node = &cluster.file.nodes.iter().find(|node| node.id != first_owner).unwrap().id;
    let (round_count, is_stopped) = (AtomicU64::new(0), AtomicBool::new(false));
    let wait_for_rounds = async || {
        let end_count = round_count.load(Ordering::Relaxed) + 16;
        wait_until("further batches", async || {
            (round_count.load(Ordering::Relaxed) >= end_count).then_some(())
        })
        .await;
    };
    let inject_faults = async {
        let mut owner = first_owner.clone();
        // A drained node stays drained, so neither node that receives the batches is the owner that is killed.
        for node_id in [&first_owner, other_node] {
            wait_for_rounds().await;
            let request = cluster.build_request(node_id, Method::PUT, &format!("/v1/nodes/{node_id}/drain"));
            assert!(request.send().await.unwrap().status().is_success());
            let find_next_owner =
                async || Some(entity.get_location().await.ok()?.owner).filter(|owner| owner != node_id);
            owner = wait_until("the move", find_next_owner).await;
        }
        wait_for_rounds().await;
        cluster.destroy_nodes(&[&owner]).await;
        wait_for_rounds().await;
        is_stopped.store(true, Ordering::Relaxed);
    };
    let senders = (0..8).map(|seed| {
        check_batch_order(
            &cluster,
            [&first_owner, other_node][seed % 2],
            seed as u64,
            &round_count,
            &is_stopped,
        )
    });
    tokio::join!(inject_faults, futures::future::join_all(senders));
}

#[tokio::test]
async fn a_batch_of_stale_reads_names_no_serving_node() {
    let cluster = TestCluster::start_with_source(APPLICATION, &SMALL_CLUSTER).await;
    let request = list_senders(&cluster)[0](&[create_call("a", "countValues", json!([]))]);
    let response = request.header("Pindb-Max-Staleness-Ms", "10").send().await.unwrap();
    assert_eq!((response.status().as_u16(), response.headers().get("pindb-served-by")), (200, None));
}
