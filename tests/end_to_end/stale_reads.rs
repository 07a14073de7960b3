//! Reads with bounded staleness over HTTP and through stubs.

use pindb_client::Method;
use pindb_test_support::{TestCluster, send_request, wait_until, write_application};
use reqwest::RequestBuilder;
use serde_json::{Value, json};

const APPLICATION: &str = r#"
import { DurableObject } from "cloudflare:workers";
import { Entity } from "pindb:runtime";

export class Ledger extends Entity {
  static migrations = ["CREATE TABLE entries (id INTEGER PRIMARY KEY, padding BLOB)"];

  appendEntries(count) {
    for (let index = 0; index < count; index++)
      this.ctx.storage.sql.exec("INSERT INTO entries (padding) VALUES (randomblob(900))");
  }

  countEntries(firstId = 0, lastId = 1e9) {
    const sql = "SELECT count(padding) AS count FROM entries WHERE id BETWEEN ? AND ?";
    return this.ctx.storage.sql.exec(sql, firstId, lastId).one().count;
  }

  countOrIgnoreErrors(firstId, lastId) {
    try {
      return this.countEntries(firstId, lastId);
    } catch {
      return "caught";
    }
  }

  async countAroundTimer() {
    const first = this.countEntries();
    await new Promise((resolve) => setTimeout(resolve, 5));
    return [first, this.countEntries()];
  }

  getVersion() {
    return "first";
  }

  loopForever() {
    console.log("looping");
    for (;;);
  }
}

export class Agency extends Entity {
  async callLedger(method, options) {
    return await this.env.Ledger.getByName("a", options)[method](1);
  }
}

export default {
  async fetch(request, env) {
    try {
      const [method, options] = await request.json();
      return Response.json(await env.Ledger.getByName("a", options)[method](1));
    } catch (error) {
      return Response.json(error.code ?? error.message);
    }
  },
};

export class Counter extends DurableObject {
  constructor(ctx, env) {
    super(ctx, env);
    ctx.storage.sql.exec("CREATE TABLE IF NOT EXISTS counts (value)");
    this.value = ctx.storage.sql.exec("SELECT count(*) AS value FROM counts").one().value;
  }

  increment() {
    this.ctx.storage.sql.exec("INSERT INTO counts VALUES (?)", ++this.value);
  }

  getValue() {
    return this.value;
  }
}
"#;
const CLUSTER: [&str; 4] = ["--nodes", "7", "--sites", "7"];
const BOUND_MS: u64 = 3000;

struct Reader<'a> {
    cluster: &'a TestCluster,
    node_id: String,
    path: String,
}

impl<'a> Reader<'a> {
    /// Reads through a host that is neither the entity's owner nor its standby.
    async fn connect(cluster: &'a TestCluster, class: &str, name: &str) -> (Self, String) {
        let location = cluster.wait_for_full_ensemble(&cluster.get_entity(class, name)).await;
        let mut node_ids = cluster.file.nodes.iter().map(|node| node.id.clone());
        let node_id = node_ids.find(|id| *id != location.owner && Some(id) != location.standby.as_ref());
        (
            Self { cluster, node_id: node_id.unwrap(), path: format!("/v1/entities/{class}/{name}") },
            location.owner,
        )
    }

    fn build_request(&self, route: &str, body: &Value) -> RequestBuilder {
        let request =
            self.cluster.build_request(&self.node_id, Method::POST, &format!("{}/{route}", self.path));
        request.header("Pindb-Max-Staleness-Ms", BOUND_MS).json(body)
    }

    /// Waits until this reader's node runs the read and returns `expected`. Every other answer must be one of `earlier`.
    async fn expect_local_result(&self, route: &str, body: Value, expected: Value, earlier: &[Value]) {
        wait_until(&format!("{} answers {route} with {expected}", self.node_id), async || {
            let response = self.build_request(route, &body).send().await.unwrap();
            let is_local =
                response.headers().get("pindb-served-by").is_some_and(|node_id| node_id == &self.node_id);
            let body: Value = response.json().await.unwrap();
            let result = body.get("result").unwrap_or(&body["results"][0]["rows"][0][0]);
            assert!(*result == expected || earlier.contains(result), "{route}: {body}");
            (is_local && *result == expected).then_some(())
        })
        .await;
    }

    async fn expect_count(&self, expected: u64, earlier: u64) {
        self.expect_local_result("call/countEntries", json!([]), expected.into(), &[earlier.into()]).await;
    }
}

async fn append_entries(cluster: &TestCluster, name: &str, count: u64) {
    cluster.get_entity("Ledger", name).call::<()>("appendEntries", [count]).await.unwrap();
}

#[tokio::test]
async fn a_replica_follows_writes_imports_deletions_deploys_and_failovers() {
    let cluster = TestCluster::start_with_source(APPLICATION, &CLUSTER).await;
    let (reader, owner) = Reader::connect(&cluster, "Ledger", "a").await;
    let first_response = reader.build_request("call/countEntries", &json!([])).send().await.unwrap();
    assert_eq!(first_response.headers()["pindb-served-by"], owner);
    reader.expect_count(0, 0).await;
    append_entries(&cluster, "a", 3).await;
    reader.expect_count(3, 0).await;
    let query = json!({ "statements": [{ "sql": "SELECT count(*) FROM entries" }] });
    reader.expect_local_result("query", query.clone(), json!(3), &[]).await;
    reader.expect_local_result("sql", query, json!(3), &[]).await;
    reader.expect_local_result("call/countAroundTimer", json!([]), json!([3, 3]), &[]).await;

    let send_to_owner = |method, path| cluster.build_request(&owner, method, path).send();
    let file =
        send_to_owner(Method::GET, "/v1/entities/Ledger/a/database").await.unwrap().bytes().await.unwrap();
    assert_eq!(send_to_owner(Method::DELETE, "/v1/entities/Ledger/a").await.unwrap().status(), 200);
    reader.expect_count(0, 3).await;
    let import = cluster.build_request(&owner, Method::PUT, "/v1/entities/Ledger/a/database").body(file);
    assert_eq!(send_request(import).await.0, 200);
    reader.expect_count(3, 0).await;

    let source = APPLICATION
        .replace("\"first\"", "\"second\"")
        .replace("BLOB)\"", "BLOB)\", \"DELETE FROM entries WHERE id = 1\"");
    let directory = write_application(&source);
    cluster.run_command(&["deploy", directory.path().to_str().unwrap()]).await.expect_success();
    reader.expect_local_result("call/getVersion", json!([]), json!("second"), &[]).await;
    reader.expect_count(2, 2).await;

    cluster.destroy_nodes(&[&owner]).await;
    append_entries(&cluster, "a", 5).await;
    reader.expect_count(7, 2).await;
}

#[tokio::test]
async fn a_stale_read_obeys_its_headers_and_its_token() {
    let cluster = TestCluster::start_with_source(APPLICATION, &CLUSTER).await;
    let (reader, _) = Reader::connect(&cluster, "Ledger", "a").await;
    reader.expect_count(0, 0).await;
    let count_entries = || reader.build_request("call/countEntries", &json!([]));
    for sequence in 1..=20 {
        append_entries(&cluster, "a", 1).await;
        let request = match sequence % 2 {
            0 => count_entries().header("Pindb-Min-Sequence", sequence),
            _ => count_entries().header("Pindb-Read", "quorum"),
        };
        assert_eq!(send_request(request).await, (200, json!({ "result": sequence, "sequence": sequence })));
    }
    let earlier_counts = Vec::from_iter((0..20).map(Value::from));
    reader.expect_local_result("call/countEntries", json!([]), json!(20), &earlier_counts).await;

    let output =
        cluster.run_command(&["token", "create", "other", "--scope", "call", "--class", "Counter"]).await;
    let other_token = output.expect_success().trim().to_owned();
    let url = format!("{}{}/call/countEntries", cluster.get_node(&reader.node_id).url, reader.path);
    let build_plain =
        |route| cluster.build_request(&reader.node_id, Method::POST, &format!("{}/{route}", reader.path));
    for (request, expected) in [
        (count_entries().header("Pindb-Min-Sequence", 21), (400, "bad_request")),
        (count_entries().header("Pindb-Min-Sequence", "-1"), (400, "bad_request")),
        (build_plain("call/countEntries").header("Pindb-Max-Staleness-Ms", "soon"), (400, "bad_request")),
        (reader.build_request("call/appendEntries", &json!([1])), (403, "forbidden")),
        (
            reader.build_request("sql", &json!({ "statements": [{ "sql": "DELETE FROM entries" }] })),
            (403, "forbidden"),
        ),
        (reader.build_request("migrate", &json!([])), (403, "forbidden")),
        (reader.build_request("call/missing", &json!([])), (404, "unknown_method")),
        (
            cluster.http.post(url).bearer_auth(other_token).header("Pindb-Max-Staleness-Ms", BOUND_MS),
            (403, "forbidden"),
        ),
    ] {
        let (status, body) = send_request(request).await;
        assert_eq!((status, body["error"]["code"].as_str().unwrap()), expected, "{body}");
        assert_eq!(body["error"]["outcome"], "not_applied");
    }

    let create_call =
        |method: &str| json!({ "class": "Ledger", "name": "a", "method": method, "arguments": [1] });
    let (mut read, mut write) = (create_call("countEntries"), create_call("appendEntries"));
    (read["max_staleness_ms"], read["min_sequence"], write["max_staleness_ms"]) =
        (json!(BOUND_MS), json!(20), json!(1));
    wait_until("the replica answers a batch", async || {
        let batch = cluster.build_request(&reader.node_id, Method::POST, "/v1/batch");
        let text = batch.json(&json!({ "calls": [read, write] })).send().await.unwrap().text().await.unwrap();
        assert!(text.contains(r#""result":20,"sequence":20"#) && text.contains("forbidden"), "{text}");
        text.contains(r#"{"index":0,"result""#).then_some(())
    })
    .await;

    let (_, routes) = send_request(cluster.build_request(&reader.node_id, Method::GET, "/v1/routes")).await;
    let site_urls = routes["site_hosts"]
        .as_array()
        .unwrap()
        .iter()
        .map(|index| &routes["urls"][index.as_u64().unwrap() as usize]);
    assert_eq!(Vec::from_iter(site_urls), [&cluster.get_node(&reader.node_id).url]);
}

#[tokio::test]
async fn every_read_fails_with_a_min_sequence_that_the_entity_has_not_reached() {
    const EXPECTED_MESSAGE: &str = "min_sequence is 2, but the entity's latest sequence is 1";
    let cluster = TestCluster::start_with_source(APPLICATION, &CLUSTER).await;
    append_entries(&cluster, "a", 3).await;
    let (reader, owner) = Reader::connect(&cluster, "Ledger", "a").await;
    let call = json!({ "class": "Ledger", "name": "a", "method": "countEntries" });
    let requests = [
        ("/v1/entities/Ledger/a/call/countEntries", json!([])),
        ("/v1/entities/Ledger/a/sql", json!({ "statements": [{ "sql": "SELECT count(*) FROM entries" }] })),
        ("/v1/batch", json!({ "calls": [call] })),
    ];
    let header_sets: [&[_]; 4] = [
        &[("Pindb-Max-Staleness-Ms", "3000")],
        &[("Pindb-Max-Staleness-Ms", "0")],
        &[("Pindb-Max-Staleness-Ms", "3000"), ("Pindb-Read", "quorum")],
        &[("Pindb-Read-Only", "true"), ("Pindb-Read", "quorum")],
    ];
    for node_id in [&reader.node_id, &owner] {
        for (path, body) in &requests {
            for headers in header_sets {
                let send_read = async |min_sequence: u64| {
                    let request = cluster.build_request(node_id, Method::POST, path).json(body);
                    let request = request.header("Pindb-Min-Sequence", min_sequence);
                    let request =
                        headers.iter().fold(request, |request, (name, value)| request.header(*name, *value));
                    send_request(request).await.1
                };
                assert_eq!(send_read(1).await["sequence"], 1, "{path} on {node_id} with {headers:?}");
                let error = &send_read(2).await["error"];
                assert_eq!(
                    json!([error["code"], error["outcome"], error["message"]]),
                    json!(["bad_request", "not_applied", EXPECTED_MESSAGE]),
                    "{path} on {node_id} with {headers:?}"
                );
            }
        }
    }

    let agency = cluster.get_entity("Agency", "a");
    for max_staleness_ms in [0, BOUND_MS] {
        let read_through_stub = async |min_sequence: u64| {
            let options = json!({ "maxStalenessMs": max_staleness_ms, "minSequence": min_sequence });
            agency.call::<u64>("callLedger", ("countEntries", options)).await
        };
        assert_eq!(read_through_stub(1).await.unwrap(), 3);
        let error = read_through_stub(2).await.unwrap_err();
        assert!(error.message.contains(EXPECTED_MESSAGE), "{error:?}");
    }
}

#[tokio::test]
async fn a_reader_has_its_own_instance_and_no_missing_page_reaches_its_code() {
    let cluster = TestCluster::start_with_source(APPLICATION, &CLUSTER).await;
    let (reader, _) = Reader::connect(&cluster, "Counter", "a").await;
    reader.expect_local_result("call/getValue", json!([]), json!(0), &[]).await;
    for value in 1..=2 {
        cluster.get_entity("Counter", "a").call::<()>("increment", ()).await.unwrap();
        reader.expect_local_result("call/getValue", json!([]), json!(value), &[json!(value - 1)]).await;
    }

    append_entries(&cluster, "large", 20_000).await;
    let (reader, _) = Reader::connect(&cluster, "Ledger", "large").await;
    for first_id in [1, 7001, 19_001] {
        let range = json!([first_id, first_id + 199]);
        reader.expect_local_result("call/countOrIgnoreErrors", range, json!(200), &[]).await;
    }
    let get_replica_bytes = async || cluster.get_metric(&reader.node_id, "pindb_host_replica_bytes").await;
    let byte_count =
        wait_until("the gauge is set", async || Some(get_replica_bytes().await).filter(|bytes| *bytes > 5e5))
            .await;
    assert!(byte_count < 1e6, "the replica of 20 MB has {byte_count} bytes");
}

#[tokio::test]
async fn a_stale_read_does_not_wait_for_the_writer() {
    let arguments = [&CLUSTER[..], &["--set", "host.max_turn_cpu_ms=600000"]].concat();
    let cluster = TestCluster::start_with_source(APPLICATION, &arguments).await;
    append_entries(&cluster, "a", 3).await;
    let (reader, owner) = Reader::connect(&cluster, "Ledger", "a").await;
    let endless_call = cluster.build_request(&owner, Method::POST, "/v1/entities/Ledger/a/call/loopForever");
    let endless_call = tokio::spawn(endless_call.header("Pindb-Timeout-Ms", 600_000).send());
    wait_until("the writer loops", async || {
        cluster.run_command(&["logs"]).await.stdout.contains("looping").then_some(())
    })
    .await;
    reader.expect_count(3, 3).await;
    Reader { node_id: owner, ..reader }.expect_count(3, 3).await;
    assert!(!endless_call.is_finished());
}

#[tokio::test]
async fn a_stub_with_a_bound_reads_the_replica_of_its_host() {
    let cluster = TestCluster::start_with_source(APPLICATION, &CLUSTER).await;
    append_entries(&cluster, "a", 3).await;
    let (Reader { node_id, .. }, _) = Reader::connect(&cluster, "Ledger", "a").await;
    let call_worker = async |method: &str, options: Value| {
        let url = cluster.get_node(&node_id).public_url.as_ref().unwrap();
        send_request(cluster.http.post(url).json(&json!([method, options]))).await.1
    };
    let agency = cluster.get_entity("Agency", &format!("site:{}:a", cluster.get_node(&node_id).site));
    let call_agency =
        async |method: &str, options: Value| agency.call::<Value>("callLedger", (method, options)).await;
    let options = json!({ "maxStalenessMs": BOUND_MS });
    let count_local_reads = async || cluster.get_metric(&node_id, "pindb_host_stale_reads_total").await;
    wait_until("the default export reads the replica", async || {
        assert_eq!(call_worker("countEntries", options.clone()).await, 3);
        (count_local_reads().await > 0.0).then_some(())
    })
    .await;
    let initial_count = count_local_reads().await;
    wait_until("an entity reads the replica", async || {
        assert_eq!(call_agency("countEntries", options.clone()).await.unwrap(), 3);
        (count_local_reads().await > initial_count).then_some(())
    })
    .await;

    append_entries(&cluster, "a", 1).await;
    assert_eq!(call_worker("countEntries", json!({ "maxStalenessMs": BOUND_MS, "minSequence": 2 })).await, 4);
    assert_eq!(call_worker("countEntries", json!({ "maxStalenessMs": 0 })).await, 4);
    for options in [options.clone(), json!({ "maxStalenessMs": 0 })] {
        assert_eq!(call_worker("appendEntries", options.clone()).await, "forbidden");
        assert!(call_agency("appendEntries", options).await.unwrap_err().message.contains("read-only"));
    }
    let message = call_worker("countEntries", json!({ "maxStalenessMs": "1 s" })).await;
    assert_eq!(message, "maxStalenessMs must be a number that is not negative, not 1 s");
}
