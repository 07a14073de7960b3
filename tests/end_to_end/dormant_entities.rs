//! Dormant entities and deleted names through the API, the commands and a failover.

use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use pindb_archive::connect_object_store;
use pindb_client::Method;
use pindb_node::NodeConfig;
use pindb_test_support::{Signal, TestCluster, send_request, wait_until};
use serde_json::{Value, json};

use crate::erasure::has_term;

const SETTINGS: [&str; 7] = [
    "log.segment_interval_ms=300",
    "cluster.group_partitions_per_host=1",
    "archive.checkpoint_age_seconds=1",
    "archive.retention_seconds=8",
    "archive.garbage_collection_interval_seconds=1",
    "archive.max_active_entities=0",
    "archive.min_demoted_names=1",
];
const NODE_IDS: [&str; 5] = ["node-1", "node-2", "node-3", "node-4", "node-5"];
const ENTITY_COUNT: usize = 20;

async fn send_to_entity(cluster: &TestCluster, method: Method, path: &str, body: Value) -> Value {
    let request = cluster.build_request("node-2", method, &format!("/v1/entities/Flight/{path}"));
    let (status, body) = send_request(request.json(&body)).await;
    assert_eq!(status, 200, "{path}: {body}");
    body
}

async fn execute_sql(cluster: &TestCluster, index: usize, sql: &str) -> Value {
    send_to_entity(
        cluster,
        Method::POST,
        &format!("{index:02}/sql"),
        json!({ "statements": [{ "sql": sql }] }),
    )
    .await
}

async fn start_cluster() -> TestCluster {
    let settings = SETTINGS.into_iter().flat_map(|setting| ["--set", setting]);
    let cluster =
        TestCluster::start(&Vec::from_iter(["--nodes", "5", "--sites", "5"].into_iter().chain(settings)))
            .await;
    for index in 0..ENTITY_COUNT {
        execute_sql(
            &cluster,
            index,
            &format!("CREATE TABLE notes AS SELECT 'x{index:02}' || 'surname' AS body"),
        )
        .await;
    }
    cluster
}

async fn wait_until_dormant(cluster: &TestCluster) {
    wait_until("every name is dormant", async || {
        let counts = NODE_IDS.map(|node_id| cluster.get_metric(node_id, "pindb_archive_demoted_names_total"));
        (futures::future::join_all(counts).await.iter().sum::<f64>() >= ENTITY_COUNT as f64).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_listing_names_a_lost_layer_until_it_is_put_back() {
    let cluster = start_cluster().await;
    wait_until_dormant(&cluster).await;
    for node_id in NODE_IDS {
        cluster.stop_process(node_id, Signal::KILL).await;
    }
    let config_path = cluster.get_data_directory().join("config/node-2.toml");
    let config = NodeConfig::load_unvalidated(Some(&config_path), &[]).unwrap();
    let (store, mut layers) = (connect_object_store(&config.object_store).unwrap(), Vec::new());
    for object in store.list(Some(&"layers".into())).try_collect::<Vec<_>>().await.unwrap() {
        if object.location.extension() == Some("dormant") {
            let body = store.get(&object.location).await.unwrap().bytes().await.unwrap();
            store.delete(&object.location).await.unwrap();
            layers.push((object.location, body));
        }
    }
    NODE_IDS.iter().for_each(|node_id| cluster.start_process(node_id));
    cluster.wait_until_ready("node-2").await;

    let list_entities =
        async || send_request(cluster.build_request("node-2", Method::GET, "/v1/entities")).await;
    let (status, body) = wait_until("the listing is not refused with 503", async || {
        Some(list_entities().await).filter(|(status, _)| *status != 503)
    })
    .await;
    assert_eq!((status, &body["error"]["reason"]), (500, &json!("damaged_data")), "{body}");
    let message = body["error"]["message"].as_str().unwrap();
    assert!(layers.iter().any(|(path, _)| message.contains(path.as_ref())), "{message}");

    for (path, body) in layers {
        store.put(&path, body.into()).await.unwrap();
    }
    let (_, body) = wait_until("the listing succeeds", async || {
        Some(list_entities().await).filter(|(status, _)| *status == 200)
    })
    .await;
    assert_eq!(body["entities"].as_array().unwrap().len(), ENTITY_COUNT);
}

#[tokio::test]
async fn dormant_entities_are_listed_called_and_erased_after_a_failover() {
    let cluster = start_cluster().await;
    let deletion = send_to_entity(&cluster, Method::DELETE, "00", Value::Null).await;
    wait_until_dormant(&cluster).await;
    cluster.stop_process("node-1", Signal::KILL).await;

    let listing = wait_until("a listing is complete", async || {
        let (status, body) = send_request(cluster.build_request("node-2", Method::GET, "/v1/entities")).await;
        (status == 200).then_some(body)
    })
    .await;
    let names =
        Vec::from_iter(listing["entities"].as_array().unwrap().iter().map(|entity| entity["name"].clone()));
    assert_eq!(names, Vec::from_iter((1..ENTITY_COUNT).map(|index| json!(format!("{index:02}")))));
    for index in 1..ENTITY_COUNT {
        let response = execute_sql(&cluster, index, "SELECT body FROM notes").await;
        assert_eq!(response["results"][0]["rows"], json!([[format!("x{index:02}surname")]]));
    }
    let recreation = execute_sql(&cluster, 0, "CREATE TABLE notes (body)").await;
    assert!(recreation["sequence"].as_u64().unwrap() > deletion["sequence"].as_u64().unwrap());

    send_to_entity(&cluster, Method::DELETE, "01", Value::Null).await;
    execute_sql(&cluster, 2, "DELETE FROM notes").await;
    let config_path = cluster.get_data_directory().join("config/node-2.toml");
    let store =
        connect_object_store(&NodeConfig::load_unvalidated(Some(&config_path), &[]).unwrap().object_store)
            .unwrap();
    wait_until("the erased rows have left the bucket", async || {
        (!has_term(&*store, "x0[012]surname").await).then_some(())
    })
    .await;
    wait_until("a scan of the bucket finds a live row", async || {
        has_term(&*store, "x03surname").await.then_some(())
    })
    .await;
    let report = cluster
        .run_command(&["archive", "verify", "--json", "--config", config_path.to_str().unwrap()])
        .await
        .expect_success();
    assert_eq!(serde_json::from_str::<Value>(&report).unwrap()["entity_count"], ENTITY_COUNT - 1);
}
