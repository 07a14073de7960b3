//! Queries across entities, through the command, the client and HTTP.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use futures::{StreamExt, TryStreamExt};
use pindb_client::{EntityQuery, Method, SqlValue, Statement};
use pindb_protocol::{PlacementGroup, encode_versioned};
use pindb_test_support::{Signal, TEST_TIMEOUT, TestCluster, send_request, wait_until};
use serde_json::{Value, json};

const NODE_IDS: [&str; 6] = ["node-1", "node-2", "node-3", "node-4", "node-5", "node-6"];
const ENDLESS_QUERY: &str =
    "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n FROM r) SELECT count(*) FROM r";

/// The flight `MF<n>` has n seats.
async fn create_flights(cluster: &TestCluster, flight_count: u32) {
    let add_seats = |index: u32| {
        let flight = cluster.get_entity("Flight", &format!("MF{index}"));
        async move { flight.call::<Value>("addSeats", [index]).await }
    };
    let calls = futures::stream::iter(1..=flight_count).map(add_seats).buffer_unordered(32);
    calls.try_collect::<Vec<_>>().await.unwrap();
}

async fn sum_metric(cluster: &TestCluster, node_ids: &[&str], name: &str) -> f64 {
    futures::future::join_all(node_ids.iter().map(|node_id| cluster.get_metric(node_id, name)))
        .await
        .iter()
        .sum()
}

#[tokio::test]
async fn the_command_prints_and_reduces_rows_within_a_token_s_scope() {
    let cluster = TestCluster::start(&["--nodes", "5", "--sites", "5"]).await;
    create_flights(&cluster, 12).await;
    cluster.get_entity("Flight", "site:site-2:a,\"b").call::<Value>("addSeats", [100]).await.unwrap();
    let run_query =
        async |arguments: &[&str]| cluster.run_command(&[&["query", "Flight"], arguments].concat()).await;
    let seats = "SELECT seat_count AS seats FROM flight";
    let reduce = "SELECT count(*) AS flights, sum(seats) AS seats FROM results";
    for (arguments, expected) in [
        (&[seats, "--reduce", reduce, "--format=csv"][..], "flights,seats\n13,178\n"),
        (&[seats, "--reduce", reduce, "--format=csv", "--prefix=MF1"], "flights,seats\n4,34\n"),
        (&[seats, "--reduce", reduce, "--format=csv", "--prefix=site:nowhere:"], "flights,seats\n0,\n"),
        (
            &[seats, "--format=csv", "--prefix=site:site-2:"],
            "entity_name,seats\n\"site:site-2:a,\"\"b\",100\n",
        ),
        (&[seats, "--format=csv", "--prefix=none"], "entity_name,seats\n"),
        (
            &["SELECT seat FROM seats WHERE seat = ?", "12", "--prefix=MF", "--format=json"],
            "{\"entity_name\":\"MF12\",\"seat\":12}\n",
        ),
        (
            &[
                "SELECT 1.0 AS a, 9007199254740993 AS b, x'00ff' AS c, '1' AS d, NULL AS e, 9e999 AS f",
                "--prefix=MF12",
                "--reduce=SELECT typeof(a) AS a, b, c, typeof(d) AS d, e, f FROM results",
                "--format=csv",
            ],
            "a,b,c,d,e,f\nreal,9007199254740993,x'00ff',text,,inf\n",
        ),
    ] {
        assert_eq!(run_query(arguments).await.expect_success(), expected, "{arguments:?}");
    }
    assert!(run_query(&[seats, "--prefix=MF12"]).await.expect_success().contains("│ MF12        ┆ 12    │"));
    run_query(&["SELECT json(iif(seat_count = 7, '{', '1')) FROM flight"])
        .await
        .expect_failure("Flight/MF7: malformed JSON");
    run_query(&[seats, "--reduce=SELECT price FROM results"])
        .await
        .expect_failure("reduce statement failed: no such column");
    run_query(&[seats, "--reduce=DELETE FROM results RETURNING 1"]).await.expect_failure("forbidden");
    run_query(&["SELECT 1 AS a, 2 AS a", "--reduce=SELECT 1"])
        .await
        .expect_failure("name the columns with AS");
    run_query(&[ENDLESS_QUERY, "--prefix=MF12", "--timeout-ms=1500"]).await.expect_failure("Flight/MF12: ");
    cluster.run_command(&["query", "Train", "SELECT 1"]).await.expect_failure("unknown_class");

    let send_with_token = async |name: &str, permissions: Value, body: Value| {
        let request = cluster.build_request("node-1", Method::POST, &format!("/v1/tokens/{name}"));
        let token = send_request(request.json(&permissions)).await.1["token"].as_str().unwrap().to_owned();
        let url = format!("{}/v1/query", cluster.get_node("node-3").url);
        let response = reqwest::Client::new().post(url).bearer_auth(token).json(&body).send().await.unwrap();
        let (status, text) = (response.status().as_u16(), response.text().await.unwrap());
        (
            status,
            serde_json::from_str::<Value>(text.lines().last().unwrap()).unwrap()["entity_count"].as_u64(),
        )
    };
    let limited = json!({ "scopes": ["sql-read"], "class": "Flight", "name_prefix": "MF1" });
    let body = json!({ "class": "Flight", "sql": seats });
    assert_eq!(send_with_token("a", limited.clone(), body.clone()).await, (200, Some(4)));
    assert_eq!(send_with_token("b", json!({ "scopes": ["call"] }), body).await, (403, None));
    let body = json!({ "class": "Flight", "sql": seats, "prefix": "MF" });
    assert_eq!(send_with_token("c", limited.clone(), body).await, (403, None));
    assert_eq!(send_with_token("d", limited, json!({ "class": "Route", "sql": seats })).await, (403, None));
}

#[tokio::test]
async fn a_forged_cursor_is_refused_or_selects_rows_of_the_request() {
    let cluster = TestCluster::start(&["--nodes", "5", "--sites", "5"]).await;
    create_flights(&cluster, 12).await;
    let send_query = async |cursor: String| {
        let body = json!({ "class": "Flight", "prefix": "MF1", "sql": "SELECT 1", "cursor": cursor });
        let response =
            cluster.build_request("node-1", Method::POST, "/v1/query").json(&body).send().await.unwrap();
        let (status, text) = (response.status().as_u16(), response.text().await.unwrap());
        (status, Vec::from_iter(text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap())))
    };
    let encode_cursor = |(first_hash, last_hash): (u64, u64), group_count: usize, entity_count: u64| {
        let ranges = vec![(PlacementGroup::DEFAULT, first_hash, "", last_hash)];
        BASE64_URL_SAFE_NO_PAD.encode(encode_versioned(1, &(ranges, group_count, None::<u64>, entity_count)))
    };
    for cursor in ["", "?", "AAAA", &encode_cursor((0, u64::MAX), 1, 0)[..8]] {
        let (status, lines) = send_query(cursor.into()).await;
        assert_eq!((status, &lines[0]["error"]["code"]), (400, &json!("bad_request")), "{cursor:?}");
    }
    for (hashes, group_count, entity_count, expected_row_count) in [
        ((0, u64::MAX), 1, 0, 4),
        ((0, u64::MAX), 1, u64::MAX, 4),
        ((0, u64::MAX), 0, 0, 4),
        ((u64::MAX, u64::MAX), usize::MAX, 0, 0),
        ((u64::MAX, 0), 1, 0, 0),
    ] {
        let (status, lines) = send_query(encode_cursor(hashes, group_count, entity_count)).await;
        let last_line = lines.last().unwrap();
        assert_eq!((status, &last_line["done"]), (200, &json!(true)), "{hashes:?}: {lines:?}");
        assert_eq!(last_line["entity_count"], entity_count.saturating_add(expected_row_count));
        let row_count = lines.iter().map(|line| line["rows"].as_array().unwrap().len() as u64).sum::<u64>();
        assert_eq!(row_count, expected_row_count, "{hashes:?}");
    }
}

/// Each host runs at most four statements at a time, so the last query ends only if the others have stopped.
#[tokio::test]
async fn a_cancelled_query_stops_on_the_owners() {
    let cluster = TestCluster::start(&["--nodes", "5", "--sites", "5"]).await;
    create_flights(&cluster, 1).await;
    let create_query = |sql| EntityQuery {
        timeout: Some(Duration::from_hours(1)),
        ..EntityQuery::new("Flight", Statement::new(sql))
    };
    for _ in 0..5 {
        let mut reader = cluster.client.query_entities(create_query(ENDLESS_QUERY));
        for _ in 0..2 {
            assert_eq!(reader.read_page().await.unwrap().unwrap().entity_count, 0);
        }
        // A statement holds up no call.
        cluster.get_entity("Flight", "MF1").call::<Value>("addSeats", [2]).await.unwrap();
    }
    let mut reader = cluster.client.query_entities(create_query("SELECT 1"));
    wait_until("the entity is read", async || {
        (reader.read_page().await.unwrap().unwrap().entity_count == 1).then_some(())
    })
    .await;
}

/// The rows are far larger than all buffers, so the query waits for its reader while the nodes fail.
#[tokio::test]
async fn dormant_and_active_entities_are_read_once_while_the_query_s_node_and_owners_die() {
    const FLIGHT_COUNT: u32 = 600;
    let settings = [
        "log.segment_interval_ms=300",
        "archive.checkpoint_age_seconds=1",
        "archive.max_active_entities=0",
        "archive.min_demoted_names=1",
    ];
    let settings = settings.into_iter().flat_map(|setting| ["--set", setting]);
    let cluster =
        TestCluster::start(&Vec::from_iter(["--nodes", "6", "--sites", "6"].into_iter().chain(settings)))
            .await;
    create_flights(&cluster, FLIGHT_COUNT).await;
    wait_until("every flight is dormant", async || {
        (sum_metric(&cluster, &NODE_IDS, "pindb_archive_demoted_names_total").await >= FLIGHT_COUNT.into())
            .then_some(())
    })
    .await;
    for index in 1..FLIGHT_COUNT / 8 {
        let flight = cluster.get_entity("Flight", &format!("MF{index}"));
        flight.call::<Value>("holdSeat", (1, "hold", "Ada")).await.unwrap();
    }
    let instance_count = sum_metric(&cluster, &NODE_IDS[2..], "pindb_host_created_instances_total").await;

    // The query starts on node-1, which is the client's only other URL.
    cluster.stop_process("node-2", Signal::KILL).await;
    let urls = ["node-1", "node-2"].map(|node_id| cluster.get_node(node_id).url.clone());
    let config = pindb_client::ClientConfig { urls: urls.into(), ..cluster.client.get_config().clone() };
    let statement = Statement::new("SELECT seat_count, printf('%.*c', 200000, 'x') FROM flight");
    let mut reader =
        pindb_client::Client::new(config).unwrap().query_entities(EntityQuery::new("Flight", statement));
    let (mut seat_counts, mut has_failed) = (BTreeSet::new(), false);
    while let Some(page) = reader.read_page().await.unwrap() {
        for row in page.rows {
            let [SqlValue::Text(name), SqlValue::Integer(seat_count), _] = &row[..] else {
                panic!("{:?}", row[0])
            };
            assert!(*name == format!("MF{seat_count}") && seat_counts.insert(*seat_count), "{name}");
        }
        if seat_counts.len() >= 50 && !std::mem::replace(&mut has_failed, true) {
            cluster.start_process("node-2");
            cluster.wait_until_ready("node-2").await;
            cluster.stop_process("node-1", Signal::KILL).await;
        }
    }
    assert_eq!(seat_counts.len(), FLIGHT_COUNT as usize);
    assert_eq!(
        sum_metric(&cluster, &NODE_IDS[2..], "pindb_host_created_instances_total").await,
        instance_count
    );
}

/// A host runs at most four statements at a time, so the last query waits for many times its timeout.
#[tokio::test]
async fn a_query_s_wait_behind_other_statements_does_not_count_against_its_timeout() {
    let cluster = TestCluster::start(&["--nodes", "5", "--sites", "5"]).await;
    create_flights(&cluster, 1).await;
    let send_query = async |sql: &str, timeout_ms: u64| {
        let request = cluster.build_request("node-1", Method::POST, "/v1/query").timeout(TEST_TIMEOUT);
        let body = json!({ "class": "Flight", "sql": sql });
        request.header("Pindb-Timeout-Ms", timeout_ms).json(&body).send().await.unwrap()
    };
    let endless_queries =
        futures::future::join_all([(); 4].map(|()| send_query(ENDLESS_QUERY, 3_600_000))).await;
    let response = send_query("SELECT 1", 2000).await;
    tokio::time::sleep(Duration::from_secs(9)).await;
    drop(endless_queries);
    let text = response.text().await.unwrap();
    assert!(text.ends_with("\"entity_count\":1,\"progress\":1.0000,\"done\":true}\n"), "{text}");
}

#[tokio::test]
async fn a_reduced_query_sends_lines_while_it_inserts_an_entity_s_rows() {
    let cluster = TestCluster::start(&["--nodes", "5", "--sites", "5"]).await;
    create_flights(&cluster, 1).await;
    let sql =
        "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r LIMIT 3000000) SELECT 1 AS n FROM r";
    let body = json!({ "class": "Flight", "sql": sql, "reduce": "SELECT 0 AS n" });
    let request = cluster.build_request("node-1", Method::POST, "/v1/query").timeout(TEST_TIMEOUT);
    let mut response = request.header("Pindb-Timeout-Ms", 3_600_000).json(&body).send().await.unwrap();
    let (mut text, mut insertion_start_time) = (String::new(), Instant::now());
    // The entity is counted before its rows are inserted.
    let is_counted = |line: &str| line.contains("\"entity_count\":1,");
    while let Some(chunk) = response.chunk().await.unwrap() {
        text += str::from_utf8(&chunk).unwrap();
        if !is_counted(&text) {
            insertion_start_time = Instant::now();
        }
    }
    // One line can follow the insertion, and a fast machine needs no other.
    let line_count =
        text.lines().take_while(|line| !line.contains("columns")).filter(|line| is_counted(line)).count();
    assert!(line_count >= 2 || insertion_start_time.elapsed() < Duration::from_secs(1), "{text}");
}
