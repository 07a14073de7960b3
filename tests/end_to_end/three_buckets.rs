//! A local cluster on three buckets, of which one is down, hanging, emptied or replaced, and the conversion to three.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::StreamExt;
use object_store::ObjectStoreExt;
use pindb_archive::ConvertingStore;
use pindb_test_support::{Signal, TestCluster, create_command, run_command, wait_until};
use serde_json::json;

use crate::production_setup::start_object_store;

const APPLICATION: &str = r#"
import { Entity } from "pindb:runtime";

export class Counter extends Entity {
  static migrations = ["CREATE TABLE events (id INTEGER PRIMARY KEY, padding BLOB)"];
  addEvent() {
    const { id } = this.ctx.storage.sql.exec("INSERT INTO events (padding) VALUES (randomblob(4000)) RETURNING id").one();
    this.ctx.emit("added");
    return id;
  }
}
"#;
const COUNTER_COUNT: usize = 8;
const ARGUMENTS: [&str; 7] = [
    "--nodes=6",
    "--sites=6",
    "--buckets=3",
    "--set=cluster.group_partitions_per_host=1",
    "--set=log.segment_interval_ms=200",
    "--set=archive.checkpoint_replay_kib=16",
    "--set=archive.checkpoint_age_seconds=1",
];

/// Every counter must have had exactly `*event_count` events.
async fn add_events(cluster: &TestCluster, event_count: &mut usize) {
    *event_count += 1;
    for index in 0..COUNTER_COUNT {
        let id: usize = cluster.get_entity("Counter", &index.to_string()).call("addEvent", ()).await.unwrap();
        assert_eq!(id, *event_count, "counter {index}");
    }
}

async fn sum_metric(cluster: &TestCluster, sample_prefix: &str) -> f64 {
    let mut sum = 0.0;
    for node in &cluster.file.nodes {
        let response =
            cluster.build_request(&node.id, reqwest::Method::GET, "/metrics").send().await.unwrap();
        let text = response.text().await.unwrap();
        let samples = text.lines().filter(|line| line.starts_with(sample_prefix));
        sum += samples.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum::<f64>();
    }
    sum
}

async fn wait_for_failing_bucket(cluster: &TestCluster, bucket_index: usize) {
    let sample = format!("pindb_bucket_failing{{bucket=\"{bucket_index}\"}}");
    wait_until(&sample, async || (sum_metric(cluster, &sample).await > 0.0).then_some(())).await;
}

/// A failover, a restart of every node with cold reads, a checkpoint and the change feed.
async fn check_operations(cluster: &TestCluster, event_count: &mut usize) {
    let owner = cluster.wait_for_full_ensemble(&cluster.get_entity("Counter", "0")).await.owner;
    add_events(cluster, event_count).await;
    cluster.destroy_nodes(&[&owner]).await;
    add_events(cluster, event_count).await;
    for node in cluster.file.nodes.iter().filter(|node| node.id != owner) {
        cluster.stop_process(&node.id, Signal::KILL).await;
    }
    cluster.file.nodes.iter().for_each(|node| cluster.start_process(&node.id));
    for node in &cluster.file.nodes {
        cluster.wait_until_ready(&node.id).await;
    }
    wait_until("a checkpoint is uploaded", async || {
        add_events(cluster, event_count).await;
        (sum_metric(cluster, "pindb_archive_uploaded_bytes_total{kind=\"checkpoint").await > 0.0)
            .then_some(())
    })
    .await;
    wait_for_archived_events(cluster, *event_count).await;
}

fn get_config_path(cluster: &TestCluster) -> PathBuf {
    cluster.get_data_directory().join("config/node-1.toml")
}

async fn wipe_bucket(cluster: &TestCluster, name: &str) {
    cluster.stop_process(name, Signal::KILL).await;
    std::fs::remove_dir_all(cluster.get_data_directory().join("data").join(name)).unwrap();
    cluster.start_process(name);
}

/// Runs `operation` while events are added without a pause.
async fn run_under_load(cluster: &TestCluster, event_count: &mut usize, operation: impl Future<Output = ()>) {
    let has_ended = AtomicBool::new(false);
    let add_load = async {
        while !has_ended.load(Ordering::Relaxed) {
            add_events(cluster, event_count).await;
        }
    };
    tokio::join!(add_load, async {
        operation.await;
        has_ended.store(true, Ordering::Relaxed);
    });
}

async fn wait_for_archived_events(cluster: &TestCluster, event_count: usize) {
    wait_until("the change feed has every event", async || {
        let changes = cluster.run_command(&["changes"]).await.stdout;
        (changes.matches("added").count() == event_count * COUNTER_COUNT).then_some(())
    })
    .await;
}

async fn verify_archive(config_path: &std::path::Path) {
    let mut command = create_command(&["archive", "verify", "--config", config_path.to_str().unwrap()]);
    let output = run_command(&mut command, "").await.expect_success();
    assert!(output.contains(&format!("Restored {COUNTER_COUNT} entities")), "{output}");
}

#[tokio::test(flavor = "multi_thread")]
async fn everything_goes_on_while_any_one_bucket_is_down_or_hanging() {
    let (cluster, mut event_count) = (TestCluster::start_with_source(APPLICATION, &ARGUMENTS).await, 0);
    let [first, second, _] = TestCluster::OBJECT_STORES;
    add_events(&cluster, &mut event_count).await;

    cluster.send_signal(first, Signal::STOP);
    check_operations(&cluster, &mut event_count).await;
    cluster.send_signal(first, Signal::CONT);

    cluster.stop_process(second, Signal::KILL).await;
    check_operations(&cluster, &mut event_count).await;
    wait_for_failing_bucket(&cluster, 1).await;
    cluster.start_process(second);

    cluster.set_bucket_faults(2, json!({ "error_fraction": 1.0 })).await;
    check_operations(&cluster, &mut event_count).await;
    verify_archive(&get_config_path(&cluster)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_emptied_bucket_is_replaced_under_load_without_a_restart() {
    let (cluster, mut event_count) = (TestCluster::start_with_source(APPLICATION, &ARGUMENTS).await, 0);
    let ([first, second, _], config_path) = (TestCluster::OBJECT_STORES, get_config_path(&cluster));
    let create_replacement = |index| {
        create_command(&[
            "cluster",
            "replace-bucket",
            "--index",
            index,
            "--config",
            config_path.to_str().unwrap(),
        ])
    };
    // The first event's segments remain only on the second bucket, which is lost after the replacement.
    cluster.set_bucket_faults(2, json!({ "error_fraction": 1.0 })).await;
    add_events(&cluster, &mut event_count).await;
    wait_for_archived_events(&cluster, event_count).await;
    cluster.set_bucket_faults(2, json!({})).await;

    run_under_load(&cluster, &mut event_count, async {
        wipe_bucket(&cluster, first).await;
        wait_for_failing_bucket(&cluster, 0).await;
        run_command(&mut create_replacement("1"), "").await.expect_failure("bucket 0 has no marker");

        // The first run is killed after it has written the new bucket's marker.
        cluster.set_bucket_faults(2, json!({ "latency_ms": 200 })).await;
        let mut interrupted_run = create_replacement("0").spawn().unwrap();
        let store_config =
            pindb_node::NodeConfig::load_unvalidated(Some(&config_path), &[]).unwrap().object_store;
        let bucket = store_config.connect_with(store_config.create_builder().unwrap()).unwrap();
        let marker_path = "identity".into();
        wait_until("the bucket has a marker", async || bucket.head(&marker_path).await.ok()).await;
        interrupted_run.kill().await.unwrap();
        cluster.set_bucket_faults(2, json!({})).await;

        run_command(&mut create_replacement("0"), "").await.expect_success();
        let output = run_command(&mut create_replacement("0"), "").await.expect_success();
        assert!(output.contains("already belongs to the set"), "{output}");
        wait_until("no node reports a failing bucket", async || {
            (sum_metric(&cluster, "pindb_bucket_failing{").await == 0.0).then_some(())
        })
        .await;
        wipe_bucket(&cluster, second).await;
    })
    .await;
    check_operations(&cluster, &mut event_count).await;
    verify_archive(&config_path).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bucket_moves_to_another_location_under_load() {
    let (cluster, mut event_count) = (TestCluster::start_with_source(APPLICATION, &ARGUMENTS).await, 0);
    let (directory, config_path) = (cluster.get_data_directory(), get_config_path(&cluster));
    let replace_bucket = async || {
        let arguments = ["cluster", "replace-bucket", "--index=0", "--config", config_path.to_str().unwrap()];
        run_command(&mut create_command(&arguments), "").await
    };
    for node in &cluster.file.nodes {
        let path = directory.join(format!("config/{}.toml", node.id));
        let mut config: toml::Table = std::fs::read_to_string(&path).unwrap().parse().unwrap();
        config["object_store"].as_table_mut().unwrap().insert("prefix".into(), "moved".into());
        std::fs::write(path, config.to_string()).unwrap();
    }
    add_events(&cluster, &mut event_count).await;
    run_under_load(&cluster, &mut event_count, async {
        let output = replace_bucket().await.expect_success();
        assert!(output.contains("Replaced bucket 0"), "{output}");
        // The old bucket still answers, but the nodes exclude it.
        wait_for_failing_bucket(&cluster, 0).await;
        for node in &cluster.file.nodes {
            cluster.stop_process(&node.id, Signal::TERM).await;
            cluster.start_process(&node.id);
            cluster.wait_until_ready(&node.id).await;
        }
        cluster.stop_process(TestCluster::OBJECT_STORES[1], Signal::KILL).await;
    })
    .await;
    check_operations(&cluster, &mut event_count).await;
    verify_archive(&config_path).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_with_one_bucket_is_converted_under_load() {
    let arguments = Vec::from_iter(ARGUMENTS.into_iter().filter(|&argument| argument != "--buckets=3"));
    let (cluster, mut event_count) = (TestCluster::start_with_source(APPLICATION, &arguments).await, 0);
    let (directory, config_path) = (cluster.get_data_directory(), get_config_path(&cluster));
    let old_config_path = directory.join("one-bucket.toml");
    std::fs::copy(&config_path, &old_config_path).unwrap();
    let create_conversion =
        || create_command(&["cluster", "convert", "--config", config_path.to_str().unwrap()]);
    run_command(&mut create_conversion(), "").await.expect_failure("set object_store.converts_first_bucket");

    let endpoint = start_object_store(&directory);
    for node in &cluster.file.nodes {
        let path = directory.join(format!("config/{}.toml", node.id));
        let mut config: toml::Table = std::fs::read_to_string(&path).unwrap().parse().unwrap();
        let store = config["object_store"].as_table_mut().unwrap();
        store.extend(toml::toml! { bucket_set_id = "converted" converts_first_bucket = true });
        for name in ["second", "third"] {
            let bucket = toml::toml! {
                endpoint = (endpoint.as_str()) bucket = "bookings" prefix = name
                access_key_id = "access" secret_access_key = "secret"
            };
            store.insert(name.into(), bucket.into());
        }
        std::fs::write(path, config.to_string()).unwrap();
    }
    let store_config =
        pindb_node::NodeConfig::load_unvalidated(Some(&config_path), &[]).unwrap().object_store;
    let store = ConvertingStore::new(store_config.connect_replicated_store().unwrap().unwrap());
    let restart_node = async |node_id: &str| {
        cluster.stop_process(node_id, Signal::TERM).await;
        cluster.start_process(node_id);
        cluster.wait_until_ready(node_id).await;
    };
    add_events(&cluster, &mut event_count).await;
    wait_for_archived_events(&cluster, event_count).await;

    run_under_load(&cluster, &mut event_count, async {
        let (last_node, other_nodes) = cluster.file.nodes.split_last().unwrap();
        for node in other_nodes {
            restart_node(&node.id).await;
        }
        let refusal = format!("node {} has not started with these three buckets", last_node.id);
        run_command(&mut create_conversion(), "").await.expect_failure(&refusal);
        restart_node(&last_node.id).await;

        // A refusal records no target, which would keep nodes with one bucket from starting.
        let third = store_config.third.as_ref().unwrap();
        let (third, foreign_path) =
            (third.connect_with(third.create_builder().unwrap()).unwrap(), "foreign".into());
        third.put(&foreign_path, "data".into()).await.unwrap();
        run_command(&mut create_conversion(), "").await.expect_failure("bucket 2 is not empty");
        let identity = store.get(&"identity".into()).await.unwrap().bytes().await.unwrap();
        assert!(!String::from_utf8_lossy(&identity).contains("conversion"));
        third.delete(&foreign_path).await.unwrap();

        // The command is killed after it has fenced the identity, and a node completes the conversion.
        cluster.set_object_store_faults(json!({ "latency_ms": 100 })).await;
        let mut interrupted_run = create_conversion().spawn().unwrap();
        wait_until("the identity is fenced", async || {
            // A node records its preparation in the background, so an early command is refused.
            if interrupted_run.try_wait().unwrap().is_some_and(|status| !status.success()) {
                interrupted_run = create_conversion().spawn().unwrap();
            }
            store.is_fenced().await.unwrap().then_some(())
        })
        .await;
        if interrupted_run.try_wait().unwrap().is_none() {
            interrupted_run.kill().await.unwrap();
        }
        cluster.set_object_store_faults(json!({})).await;
        wait_until("the set has the identity", async || store.is_converted().await.unwrap().then_some(()))
            .await;

        // An upload can arrive after a run has deleted the originals.
        wait_until("the single bucket has no segment", async || {
            let output = run_command(&mut create_conversion(), "").await.expect_success();
            assert!(output.contains("The cluster uses three buckets"), "{output}");
            store.get_single_bucket().list(Some(&"segments".into())).next().await.is_none().then_some(())
        })
        .await;
    })
    .await;
    let old_config = old_config_path.to_str().unwrap();
    let mut old_tool = create_command(&["archive", "verify", "--config", old_config]);
    run_command(&mut old_tool, "").await.expect_failure("cannot be used alone");

    wipe_bucket(&cluster, TestCluster::OBJECT_STORE).await;
    check_operations(&cluster, &mut event_count).await;
    verify_archive(&config_path).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_with_one_bucket_exits_once_it_finds_its_registration_fenced() {
    let cluster = TestCluster::start(&["--nodes=4", "--sites=1"]).await;
    let config = pindb_node::NodeConfig::load_unvalidated(Some(&get_config_path(&cluster)), &[]).unwrap();
    let bucket = pindb_archive::connect_object_store(&config.object_store).unwrap();
    let (node, other_nodes) = cluster.file.nodes.split_first().unwrap();
    let fence =
        r#"{"format_version":2,"bucket_set_id":"set","bucket_index":0,"updates_missing_objects":false}"#;
    bucket.put(&format!("cluster/nodes/{}", node.id).into(), fence.into()).await.unwrap();
    // No peer talks to a superseded process.
    for other_node in other_nodes {
        cluster.stop_process(&other_node.id, Signal::KILL).await;
    }
    cluster.wait_until_exited(&node.id).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_emptied_bucket_is_excluded_and_a_fork_replaces_it() {
    let (cluster, mut event_count) = (TestCluster::start_with_source(APPLICATION, &ARGUMENTS).await, 0);
    let (directory, first) = (cluster.get_data_directory(), TestCluster::OBJECT_STORE);
    // What the third bucket misses remains only on the second.
    cluster.set_bucket_faults(2, json!({ "error_fraction": 1.0 })).await;
    add_events(&cluster, &mut event_count).await;
    wait_until("the events are archived", async || {
        (cluster.run_command(&["changes"]).await.stdout.matches("added").count() == COUNTER_COUNT)
            .then_some(())
    })
    .await;
    cluster.set_bucket_faults(2, json!({})).await;
    wipe_bucket(&cluster, first).await;
    check_operations(&cluster, &mut event_count).await;
    wait_for_failing_bucket(&cluster, 0).await;

    let config_path = get_config_path(&cluster);
    let mut config: toml::Table = std::fs::read_to_string(&config_path).unwrap().parse().unwrap();
    let store = config["object_store"].as_table().unwrap().clone();
    let run_pindb = async |arguments: &str| {
        let mut command = create_command(&arguments.split(' ').collect::<Vec<_>>());
        command
            .envs([("AWS_ACCESS_KEY_ID", "access"), ("AWS_SECRET_ACCESS_KEY", "secret")])
            .env_remove("AWS_SESSION_TOKEN");
        run_command(command.current_dir(&directory), "").await
    };
    config["object_store"] = store["second"].clone();
    std::fs::write(directory.join("one-bucket.toml"), config.to_string()).unwrap();
    let node = "node --config one-bucket.toml --id new --data-directory new --set node.listen=127.0.0.1:0 \
                --set node.peer_listen=127.0.0.1:0";
    for command in [node, "archive verify --config one-bucket.toml"] {
        run_pindb(command).await.expect_failure("cannot be used alone");
    }

    let endpoint = start_object_store(&directory);
    let describe_bucket = |name| {
        format!(
            "[{name}]\nendpoint = '{endpoint}'\nbucket = 'bookings'\nprefix = '{name}'\naccess_key_id = 'access'\n\
             secret_access_key = 'secret'\n"
        )
    };
    std::fs::write(directory.join("other.toml"), ["second", "third"].map(describe_bucket).concat()).unwrap();
    for (name, options) in [("single", ""), ("first", " --other-buckets other.toml")] {
        let copy = format!(
            "--config config/node-1.toml --endpoint {endpoint} --bucket bookings --prefix {name}{options}"
        );
        run_pindb(&format!("cluster backup {copy}")).await.expect_success();
        run_pindb(&format!("cluster fork {copy} --output-directory {name}")).await.expect_success();
        let fork_config_path = directory.join(name).join("node.toml");
        assert_eq!(
            std::fs::read_to_string(&fork_config_path).unwrap().contains("bucket_set_id"),
            name == "first"
        );
        verify_archive(&fork_config_path).await;
    }
    let init =
        format!("cluster init --endpoint {endpoint} --bucket bookings --other-buckets other.toml --prefix");
    run_pindb(&format!("{init} first")).await.expect_failure("already holds cluster");
    run_pindb(&format!("{init} second")).await.expect_failure("must not overlap");
    run_pindb(&format!("{init} single")).await.expect_failure("already holds cluster");
}
