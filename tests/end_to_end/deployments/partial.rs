//! Compatible migrations and partial deployments.

use super::*;

const NOTE_COLUMN: &str = "{ sql: 'ALTER TABLE events ADD note', compatible: true }";
const SHARE_ENTITY_COUNT: usize = 60;

pub(super) async fn deploy_with(cluster: &TestCluster, source: &str, options: &[&str]) -> CommandOutput {
    let directory = write_application(source);
    cluster.run_command(&[&["deploy", directory.path().to_str().unwrap()], options].concat()).await
}

/// Returns the entities that run version 2. The others must run version 1.
async fn list_share(cluster: &TestCluster) -> BTreeSet<usize> {
    let mut share = BTreeSet::new();
    for index in 0..SHARE_ENTITY_COUNT {
        let counter = cluster.get_entity("Counter", &index.to_string());
        match counter.call::<Value>("addEvent", json!([])).await.unwrap()["version"].as_u64() {
            Some(2) => _ = share.insert(index),
            version => assert_eq!(version, Some(1)),
        }
    }
    share
}

#[tokio::test]
async fn rollback_serves_every_entity_after_a_migration_that_fails_on_some() {
    for is_compatible in [true, false] {
        let cluster = TestCluster::start_with_source(&create_source(1, ""), &CLUSTER_ARGUMENTS).await;
        for index in [0, 1, 1] {
            call_counter(&cluster, index, "addEvent").await;
        }
        let sql = "CREATE TABLE seen (version UNIQUE); INSERT INTO seen SELECT version FROM events";
        let source = create_source(2, &json!({ "sql": sql, "compatible": is_compatible }).to_string());
        deploy_source(&cluster, &source).await.expect_success();
        assert_eq!(call_counter(&cluster, 0, "addEvent").await.1["result"]["version"], 2);
        assert_eq!(call_counter(&cluster, 1, "addEvent").await.1["error"]["code"], "migration_failed");
        if is_compatible {
            cluster.run_command(&["rollback"]).await.expect_success();
        } else {
            cluster
                .run_command(&["rollback"])
                .await
                .expect_failure("migrations[1] is not declared compatible");
            cluster.run_command(&["rollback", "--force"]).await.expect_success();
        }
        assert_eq!(list_share(&cluster).await, [].into());

        // Later versions of the previous code serve them too.
        deploy_source(&cluster, &(create_source(1, "") + "export const edited = 1;")).await.expect_success();
        assert_eq!(list_share(&cluster).await, [].into());

        // A forced rollback accepts the migration only until its code returns.
        deploy_source(&cluster, &source).await.expect_success();
        assert_eq!(cluster.run_command(&["rollback"]).await.is_success, is_compatible);
    }
}

#[tokio::test]
async fn share_is_stable_through_failovers_and_restarts() {
    let cluster =
        TestCluster::start_with_source(&create_source(1, ""), &["--nodes", "6", "--sites", "6"]).await;
    let source = create_source(2, NOTE_COLUMN);
    deploy_with(&cluster, &source, &["--percent", "20"]).await.expect_success();
    let small_share = list_share(&cluster).await;
    assert!((5..=20).contains(&small_share.len()), "{small_share:?}");
    let status = cluster.run_command(&["status"]).await.expect_success();
    assert!(status.contains("Deployment: 2 on 20% of the entities, 1 on the others"), "{status}");
    for index in 0..10 {
        let output = cluster.run_command(&["entity", "inspect", "Counter", &index.to_string()]).await;
        let description: Value = serde_json::from_str(&output.expect_success()).unwrap();
        let expected = if small_share.contains(&index) { 2 } else { 1 };
        assert_eq!([&description["deployment_id"], &description["applied_migration_count"]], [expected; 2]);
    }

    for node in &cluster.file.nodes {
        cluster.stop_process(&node.id, Signal::KILL).await;
    }
    cluster.file.nodes.iter().for_each(|node| cluster.start_process(&node.id));
    assert_eq!(list_share(&cluster).await, small_share);
    let last_id = &cluster.file.nodes[5].id;
    cluster.wait_for_full_ensemble(&cluster.get_entity("Counter", "0")).await;
    cluster.stop_process(last_id, Signal::KILL).await;
    assert_eq!(list_share(&cluster).await, small_share);
    cluster.start_process(last_id);
    cluster.wait_until_ready(last_id).await;

    cluster.run_command(&["deployments", "promote", "--percent", "60"]).await.expect_success();
    let large_share = list_share(&cluster).await;
    assert!(
        large_share.is_superset(&small_share) && (25..=45).contains(&large_share.len()),
        "{large_share:?}"
    );
    cluster.run_command(&["deployments", "abort"]).await.expect_success();
    assert_eq!(list_share(&cluster).await, [].into());
    cluster.run_command(&["deployments", "abort"]).await.expect_failure("is not partial");

    deploy_with(&cluster, &source, &["--percent", "20"]).await.expect_success();
    assert_eq!(list_share(&cluster).await, small_share);
    cluster.run_command(&["rollback"]).await.expect_success();
    assert_eq!(list_share(&cluster).await, [].into());
    deploy_with(&cluster, &source, &["--percent", "1"]).await.expect_success();
    cluster.run_command(&["deployments", "promote"]).await.expect_success();
    assert_eq!(list_share(&cluster).await.len(), SHARE_ENTITY_COUNT);
    cluster.run_command(&["rollback"]).await.expect_success();
    assert_eq!(list_share(&cluster).await, [].into());
}

#[tokio::test(flavor = "multi_thread")]
async fn steps_of_a_partial_deployment_drop_no_call() {
    let cluster = TestCluster::start_with_source(&create_source(1, ""), &CLUSTER_ARGUMENTS).await;
    let is_finished = AtomicBool::new(false);
    let add_events = async |index| {
        for expected_count in (1..).take_while(|_| !is_finished.load(Ordering::Relaxed)) {
            let (status, body) = call_counter(&cluster, index, "addEvent").await;
            assert_eq!((status, &body["result"]["count"]), (200, &json!(expected_count)), "{body}");
        }
    };
    let change_shares = async {
        let source = create_source(2, NOTE_COLUMN);
        for ending in ["abort", "promote"] {
            deploy_with(&cluster, &source, &["--dry-run"]).await.expect_success();
            for percent in ["30", "70", "10"] {
                deploy_with(&cluster, &source, &["--percent", percent]).await.expect_success();
            }
            cluster.run_command(&["deployments", ending]).await.expect_success();
        }
        cluster.run_command(&["rollback"]).await.expect_success();
        is_finished.store(true, Ordering::Relaxed);
    };
    tokio::join!(futures::future::join_all((0..ENTITY_COUNT).map(&add_events)), change_shares);
    expect_version(&cluster, 1).await;
}

#[tokio::test]
async fn partial_deployment_that_an_abort_could_not_undo_is_refused() {
    let cluster = TestCluster::start_with_source(&create_source(1, ""), &CLUSTER_ARGUMENTS).await;
    for (source, expected_message) in [
        (create_source(2, "'ALTER TABLE events ADD note'"), "migrations[1] is not { sql, compatible: true }"),
        (create_source(2, "") + "export class Other extends Entity {}", "the class Other is new"),
        (create_flight_source("Flight", &[]), "lacks the class Counter"),
        (create_flight_source("Counter", &[]), "migrations[0] differs or is missing"),
        (
            create_flight_source("Counter", &["CREATE TABLE other (id)"]),
            "migrations[0] differs or is missing",
        ),
        (create_source(2, "{ sql: 'SELECT 1', compatable: true }"), "{ sql: string, compatible: boolean }"),
    ] {
        deploy_with(&cluster, &source, &["--percent", "50", "--force"])
            .await
            .expect_failure(expected_message);
    }
    let request = cluster.build_request(&cluster.file.nodes[0].id, Method::POST, "/v1/deployments/promote");
    assert_eq!(send_request(request).await.0, 404);

    // A secret belongs to both versions.
    let put_secret =
        async |value| run_command(&mut cluster.create_command(&["secret", "put", "API_KEY"]), value).await;
    put_secret("first").await.expect_success();
    let source = create_source(2, "") + "if (process.env.API_KEY === 'invalid') throw new Error('bad key');";
    deploy_with(&cluster, &source, &["--percent", "50"]).await.expect_success();
    put_secret("invalid").await.expect_failure("deployment 2 needs the secrets");
    put_secret("second").await.expect_success();
    for index in 0..ENTITY_COUNT {
        assert_eq!(call_counter(&cluster, index, "getKey").await.1["result"], "second");
    }
}
