//! Deployments, secrets and tokens during crashes, concurrent commands and faults of the object store.

use std::convert::Infallible;
use std::time::Duration;

use pindb_client::Method;
use pindb_test_support::{Signal, TestCluster, run_command, send_request, wait_until, write_application};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use super::{
    CLUSTER_ARGUMENTS, call_counter, create_source, deploy_source, expect_version, open_archive,
    remove_migration_history,
};

const DEPLOYMENTS_PATH: &str = "application/deployments";
/// The entity of the first node's site.
const SITE_ENTITY: &str = "/v1/entities/Counter/site:site-1:c";

async fn start_cluster() -> TestCluster {
    let arguments = [&CLUSTER_ARGUMENTS[..], &["--set", "cluster.rebalance_delay_ms=500"]].concat();
    TestCluster::start_with_source(&create_source(1, ""), &arguments).await
}

/// Changes a manifest as a node does that crashes before it tells any other.
async fn edit_manifest(cluster: &TestCluster, path: &str, edit: impl Fn(&mut Value)) {
    let change = |current: &Value| {
        let mut manifest = current.clone();
        manifest["version"] = json!(current["version"].as_u64().unwrap() + 1);
        edit(&mut manifest);
        Ok::<_, Infallible>(manifest)
    };
    open_archive(cluster).update_manifest(path, change).await.unwrap();
}

async fn create_token(cluster: &TestCluster, name: &str) -> String {
    cluster.run_command(&["token", "create", name, "--scope", "call"]).await.expect_success().trim().into()
}

async fn get_token_status(cluster: &TestCluster, node_id: &str, token: &str) -> u16 {
    send_request(cluster.http.get(format!("{}/v1/token", cluster.get_node(node_id).url)).bearer_auth(token))
        .await
        .0
}

/// Restarts the first node behind a proxy, which holds each request to the object store that contains the sent text.
async fn restart_behind_proxy(
    cluster: &mut TestCluster,
    held_text: Option<&'static str>,
) -> watch::Sender<Option<&'static str>> {
    let (sender, receiver) = watch::channel(held_text);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let option = format!("object_store.endpoint=http://{}", listener.local_addr().unwrap());
    let store_address = cluster.file.object_store.url.trim_start_matches("http://").to_owned();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let (mut store_reader, mut store_writer) =
                TcpStream::connect(&store_address).await.unwrap().into_split();
            let ((mut reader, mut writer), mut receiver) = (client.into_split(), receiver.clone());
            tokio::spawn(async move { tokio::io::copy(&mut store_reader, &mut writer).await });
            tokio::spawn(async move {
                let mut buffer = vec![0; 1 << 16];
                while let Ok(length @ 1..) = reader.read(&mut buffer).await {
                    let chunk = String::from_utf8_lossy(&buffer[..length]);
                    _ = receiver.wait_for(|held| held.is_none_or(|text| !chunk.contains(text))).await;
                    _ = store_writer.write_all(&buffer[..length]).await;
                }
            });
        }
    });
    cluster.stop_process("node-1", Signal::KILL).await;
    cluster.file.nodes[0].command.extend(["--set".into(), option]);
    cluster.start_process("node-1");
    sender
}

async fn wait_until_first_node_owns_its_entity(cluster: &TestCluster) {
    let request = || cluster.build_request("node-1", Method::POST, &format!("{SITE_ENTITY}/call/getKey"));
    let check =
        async || request().header("Pindb-Forward", "false").send().await.ok()?.error_for_status().ok();
    wait_until("node-1 owns its site's entity", check).await;
}

async fn add_site_event(cluster: &TestCluster) -> Value {
    send_request(cluster.build_request("node-2", Method::POST, &format!("{SITE_ENTITY}/call/addEvent")))
        .await
        .1
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_without_the_object_store_gets_changes_from_its_peers() {
    let mut cluster = start_cluster().await;
    let token = create_token(&cluster, "leaked").await;
    let held_text = restart_behind_proxy(&mut cluster, None).await;
    wait_until_first_node_owns_its_entity(&cluster).await;
    held_text.send_replace(Some("GET /"));

    let (_, body) = send_request(cluster.build_request("node-2", Method::DELETE, "/v1/tokens/leaked")).await;
    assert_eq!(body["pending_nodes"], json!({}));
    assert_eq!(get_token_status(&cluster, "node-1", &token).await, 401);
    let application = write_application(&create_source(2, ""));
    let bundle = pindb_javascript::bundle_application(application.path()).unwrap();
    let (_, body) =
        send_request(cluster.build_request("node-2", Method::POST, "/v1/deployments").json(&bundle)).await;
    assert_eq!(body["pending_nodes"], json!({}));
    assert_eq!(add_site_event(&cluster).await["result"]["version"], 2);

    let bundle =
        pindb_javascript::bundle_application(write_application(&create_source(3, "")).path()).unwrap();
    let request = cluster.build_request("node-2", Method::POST, "/v1/deployments?percent=100");
    assert_eq!(send_request(request.json(&bundle)).await.1["pending_nodes"], json!({}));
    assert_eq!(add_site_event(&cluster).await["result"]["version"], 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_starting_node_refuses_a_token_that_was_revoked_after_it_read_the_tokens() {
    let mut cluster = start_cluster().await;
    let token = create_token(&cluster, "leaked").await;
    let held_text = restart_behind_proxy(&mut cluster, Some("/application/")).await;
    // The node reads the tokens meanwhile. If it is slower, the test passes without the race.
    tokio::time::sleep(Duration::from_secs(2)).await;
    edit_manifest(&cluster, "tokens", |manifest| manifest["tokens"] = json!({})).await;
    cluster.set_object_store_faults(json!({ "latency_ms": 100 })).await;
    held_text.send_replace(None);
    let url = format!("{}/v1/token", cluster.get_node("node-1").url);
    let response =
        wait_until("node-1 answers", async || cluster.http.get(&url).bearer_auth(&token).send().await.ok())
            .await;
    assert_eq!(response.status(), 401);
}

#[tokio::test]
async fn a_revocation_whose_node_crashed_takes_effect() {
    let cluster = start_cluster().await;
    for command in [&["token", "revoke", "leaked"][..], &["token", "list"], &[]] {
        let token = create_token(&cluster, "leaked").await;
        edit_manifest(&cluster, "tokens", |manifest| manifest["tokens"] = json!({})).await;
        if !command.is_empty() {
            cluster.run_command(command).await;
        }
        for node in &cluster.file.nodes {
            let is_refused =
                async || (get_token_status(&cluster, &node.id, &token).await == 401).then_some(());
            assert!(command.is_empty() || is_refused().await.is_some(), "{command:?}");
            wait_until("the token is refused", is_refused).await;
        }
    }
}

#[tokio::test]
async fn no_secret_change_keeps_hosts_from_starting() {
    let cluster = start_cluster().await;
    let put_secret = async |name: &str, value: &str| {
        run_command(&mut cluster.create_command(&["secret", "put", name]), value).await
    };
    put_secret("URL", "https://payments.invalid/").await.expect_success();
    let source = create_source(2, "") + "import { env } from 'cloudflare:workers'; new URL(env.URL);";
    deploy_source(&cluster, &source).await.expect_success();
    cluster.run_command(&["secret", "delete", "URL"]).await.expect_failure("the change is refused");
    put_secret("URL", "mistyped").await.expect_failure("the change is refused");
    put_secret("Counter", "value").await.expect_failure("the change is refused");

    // An earlier build accepts the deletion. The running hosts keep serving, also the entities of a restarted one.
    edit_manifest(&cluster, DEPLOYMENTS_PATH, |manifest| manifest["secrets"] = json!({})).await;
    for node in &cluster.file.nodes {
        cluster.stop_process(&node.id, Signal::KILL).await;
        cluster.start_process(&node.id);
        let check = async || cluster.build_request(&node.id, Method::GET, "/readyz").send().await.ok();
        assert_eq!(wait_until("the node answers", check).await.status(), 503);
        if node.id == "node-1" {
            let counter = cluster.get_entity("Counter", "site:site-1:c");
            assert_eq!(counter.read::<Value>("getKey", json!([])).await.unwrap(), Value::Null);
        }
    }
    put_secret("URL", "https://payments.invalid/").await.expect_success();
    for node in &cluster.file.nodes {
        cluster.wait_until_ready(&node.id).await;
    }
    assert_eq!(add_site_event(&cluster).await["result"]["version"], 2);
}

#[tokio::test]
async fn force_deletes_a_secret_that_the_application_needs() {
    let cluster = start_cluster().await;
    let mut command = cluster.create_command(&["secret", "put", "URL"]);
    run_command(&mut command, "https://payments.invalid/").await.expect_success();
    let source = create_source(2, "") + "import { env } from 'cloudflare:workers'; new URL(env.URL);";
    deploy_source(&cluster, &source).await.expect_success();
    for (path, expected_status) in [("/v1/secrets/URL", 422), ("/v1/secrets/URL?force=true", 200)] {
        let (status, body) = send_request(cluster.build_request("node-1", Method::DELETE, path)).await;
        assert_eq!(status, expected_status, "{body}");
    }
}

#[tokio::test]
async fn a_host_that_cannot_load_a_deployment_stops_running_the_previous_one() {
    let mut cluster = start_cluster().await;
    cluster.stop_process("node-1", Signal::KILL).await;
    cluster.file.nodes[0].command.extend(["--set", "javascript.max_heap_mib=16"].map(String::from));
    cluster.start_process("node-1");
    wait_until_first_node_owns_its_entity(&cluster).await;
    let application = write_application(&(create_source(2, "") + "new Uint8Array(32 << 20);"));
    let bundle = pindb_javascript::bundle_application(application.path()).unwrap();
    let (_, body) =
        send_request(cluster.build_request("node-2", Method::POST, "/v1/deployments").json(&bundle)).await;
    assert!(body["pending_nodes"].get("node-1").is_some(), "{body}");
    let check = async || (add_site_event(&cluster).await["result"]["version"] == 2).then_some(());
    wait_until("another host serves the entity", check).await;
}

#[tokio::test]
async fn a_rollback_follows_a_concurrent_deployment() {
    let cluster = start_cluster().await;
    // The rollback loads its target slowly, so the deployment is stored meanwhile.
    let slow_source = create_source(2, "") + "for (let index = 0; index < 2e7; index++);";
    for source in [slow_source, create_source(3, "")] {
        deploy_source(&cluster, &source).await.expect_success();
    }
    let source = create_source(4, "");
    let (rollback, deploy) =
        tokio::join!(cluster.run_command(&["rollback"]), deploy_source(&cluster, &source));
    assert!(rollback.is_success && deploy.is_success, "{rollback:?} {deploy:?}");
    let version = &call_counter(&cluster, 0, "addEvent").await.1["result"]["version"];
    assert!(version == 3 || version == 4, "{version}");
}

#[tokio::test]
async fn an_edited_migration_is_refused_during_a_first_call_and_kept_without_the_history() {
    let source = create_source(1, "").replace(
        "getKey() {",
        "async addLater() { await scheduler.wait(2500); this.addEvent(); } getKey() {",
    );
    let cluster = TestCluster::start_with_source(&source, &CLUSTER_ARGUMENTS).await;
    let edited_source = source.replace("CREATE TABLE", "CREATE TABLE IF NOT EXISTS");
    let deploy_later = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        deploy_source(&cluster, &edited_source).await
    };
    let ((status, _), deploy) = tokio::join!(call_counter(&cluster, 0, "addLater"), deploy_later);
    assert_eq!(status, 200);
    deploy.expect_failure("migrations[0] differs");

    let application = write_application(&edited_source);
    cluster.run_command(&["deploy", application.path().to_str().unwrap(), "--force"]).await.expect_success();
    remove_migration_history(&cluster).await;
    for node in &cluster.file.nodes {
        cluster.stop_process(&node.id, Signal::KILL).await;
        cluster.start_process(&node.id);
        cluster.wait_until_ready(&node.id).await;
    }
    let event: Value = cluster.get_entity("Counter", "0").call("addEvent", json!([])).await.unwrap();
    assert_eq!(event["count"], 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stalled_deployment_holds_calls_from_entities_and_fails_once_its_hold_has_ended() {
    let source = create_source(1, "")
        + "export class Gateway extends Entity { addEvent() { return this.env.Counter.getByName('0').addEvent(); } }";
    let mut cluster = TestCluster::start_with_source(&source, &CLUSTER_ARGUMENTS).await;
    let held_text = restart_behind_proxy(&mut cluster, None).await;
    cluster.wait_until_ready("node-1").await;
    held_text.send_replace(Some("application/bundles"));
    let application = write_application(&source.replace("CREATE TABLE", "CREATE TABLE IF NOT EXISTS"));
    let bundle = pindb_javascript::bundle_application(application.path()).unwrap();
    let deploy = send_request(cluster.build_request("node-1", Method::POST, "/v1/deployments").json(&bundle));
    let call_method = async |path: &str, timeout_ms: u64| {
        let request = cluster.build_request("node-2", Method::POST, &format!("/v1/entities/{path}"));
        send_request(request.header("Pindb-Timeout-Ms", timeout_ms)).await
    };
    let create_entity = async {
        wait_until("the class is held", async || {
            let (_, body) = call_method("Counter/0/call/getKey", 500).await;
            body.to_string().contains("a deployment of class Counter").then_some(())
        })
        .await;
        let start_time = tokio::time::Instant::now();
        let (status, body) = call_method("Gateway/a/call/addEvent", 60_000).await;
        assert!(status == 200 && start_time.elapsed() > Duration::from_secs(1), "{body}");
        held_text.send_replace(None);
    };
    let ((status, body), ()) = tokio::join!(deploy, create_entity);
    assert_ne!(status, 200, "{body}");
    assert_eq!(call_counter(&cluster, 0, "addEvent").await.1["result"]["count"], 2);
}

#[tokio::test]
async fn a_revocation_reaches_a_node_without_a_link_to_the_revoking_one() {
    let cluster =
        TestCluster::start_with_source(&create_source(1, ""), &["--nodes", "5", "--sites", "1"]).await;
    let token = create_token(&cluster, "leaked").await;
    let (coordinator, other) = wait_until("the site has a coordinator", async || {
        let (_, status) = send_request(cluster.build_request("node-1", Method::GET, "/v1/status")).await;
        let find_node = |is_coordinator: bool| {
            let node =
                status["nodes"].as_array()?.iter().rfind(|node| node["is_coordinator"] == is_coordinator)?;
            node["id"].as_str().map(String::from)
        };
        find_node(true).zip(find_node(false))
    })
    .await;
    cluster.set_node_faults(&other, json!({ "blocked_nodes": [coordinator] })).await;
    send_request(cluster.build_request(&coordinator, Method::DELETE, "/v1/tokens/leaked")).await;
    let check = async || (get_token_status(&cluster, &other, &token).await == 401).then_some(());
    wait_until("the node refuses the token", check).await;
}

#[tokio::test]
async fn a_migration_s_text_changes_only_by_force_and_locks_out_no_entity() {
    let cluster = start_cluster().await;
    let put_secret = async |name: &str, value: &str| {
        run_command(&mut cluster.create_command(&["secret", "put", name]), value).await
    };
    put_secret("FARE", "1").await.expect_success();
    let source = create_source(2, "`ALTER TABLE events ADD fare DEFAULT ${env.FARE}`")
        + "import { env } from 'cloudflare:workers';";
    deploy_source(&cluster, &source).await.expect_success();
    assert_eq!(call_counter(&cluster, 0, "addEvent").await.1["result"]["count"], 1);
    put_secret("OTHER", "2").await.expect_success();
    put_secret("FARE", "2").await.expect_failure("other migrations than were deployed");
    let request = cluster.build_request("node-1", Method::DELETE, "/v1/secrets/FARE?force=true");
    assert_eq!(send_request(request).await.0, 200);
    assert_eq!(call_counter(&cluster, 0, "addEvent").await.1["result"]["count"], 2);
}

#[tokio::test]
async fn a_missing_or_earlier_manifest_is_an_error_that_names_it() {
    let cluster = start_cluster().await;
    let (archive, config_path) =
        (open_archive(&cluster), cluster.get_data_directory().join("config/node-1.toml"));
    let verify_arguments = ["archive", "--config", config_path.to_str().unwrap(), "verify"];
    let send = async |method, path: &str, body: Value| {
        send_request(cluster.build_request("node-1", method, path).json(&body)).await
    };
    let changes = [
        (DEPLOYMENTS_PATH, Method::PUT, "/v1/secrets/KEY", json!({ "value": "text" })),
        ("tokens", Method::POST, "/v1/tokens/second", json!({ "scopes": ["call"] })),
        ("cluster/pins", Method::DELETE, "/v1/entities/Counter/c/pin", json!({})),
        ("cluster/nodes/node-5", Method::DELETE, "/v1/nodes/node-5", json!({})),
        ("recovery/decisions.json", Method::DELETE, "/v1/nodes/node-4", json!({})),
    ];
    create_token(&cluster, "first").await;
    expect_version(&cluster, 1).await;
    send(Method::DELETE, "/v1/entities/Counter/c/pin", json!({})).await;
    for (path, method, route, body) in changes {
        if let Some(node_id) = route.strip_prefix("/v1/nodes/") {
            cluster.stop_process(node_id, Signal::KILL).await;
        }
        let earlier = archive.get_object(path).await.unwrap();
        let (status, response) = send(method.clone(), route, body.clone()).await;
        assert_eq!(status, 200, "{route}: {response}");
        let current = archive.get_object(path).await.unwrap();
        for content in [Some(earlier), None] {
            match content {
                Some(content) => archive.put_object(path, content).await.unwrap(),
                None => archive.delete_object(path).await.unwrap(),
            }
            let expected = format!("{path}: the manifest");
            let (_, response) = send(method.clone(), route, body.clone()).await;
            assert!(response["error"]["message"].to_string().contains(&expected), "{path}: {response}");
            let output = cluster.run_command(&verify_arguments).await;
            assert!(!output.is_success && output.stdout.contains(&expected), "{output:?}");
        }
        if path == "cluster/nodes/node-5" {
            cluster.start_process("node-5");
            cluster.wait_until_exited("node-5").await;
        }
        archive.put_object(path, current).await.unwrap();
    }
    cluster.run_command(&verify_arguments).await.expect_success();
}
