//! Damage to the manifests that hold no entity, and the checks and settings of backups and forks.

use pindb_archive::Archive;
use pindb_node::NodeConfig;
use serde_json::Value;

use super::bucket_copies::{create_shell_command, open_prefix, run_admin_command};
use super::*;

struct Fixture {
    directory: tempfile::TempDir,
    nodes: Vec<(Child, String)>,
    archive: Archive,
}

impl Fixture {
    /// Starts the nodes `a` to `e`, each in the site of its name, and deploys `source`.
    async fn start(source: &str) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        initialize_cluster(path, &start_object_store(path), "first", "first").await.expect_success();
        let settings = "[log]\nsegment_interval_ms = 200\n[cluster]\ngroup_partitions_per_host = 1";
        let config =
            std::fs::read_to_string(path.join("first/node.toml")).unwrap().replace("[cluster]", settings);
        std::fs::write(path.join("first/node.toml"), &config).unwrap();
        // Only commands read this file.
        std::fs::write(path.join("node.toml"), config + "[http]\npublic_listen = \"0.0.0.0:8080\"\n")
            .unwrap();
        let nodes = futures::future::join_all(["a", "b", "c", "d", "e"].map(|id| start_node(path, id))).await;
        let fixture = Self { archive: open_prefix(path, "first"), directory, nodes };
        let application = write_application(source);
        fixture.run_admin_command(&format!("deploy {}", application.path().display())).await;
        wait_until("every site has a coordinator, and the archive is intact", async || {
            let coordinator_count = fixture.archive.list_paths("cluster/coordinators").await.unwrap().len();
            (coordinator_count == 5 && fixture.run_offline_command("archive verify").await.is_success)
                .then_some(())
        })
        .await;
        fixture
    }

    async fn run_admin_command(&self, arguments: &str) -> String {
        run_admin_command(self.directory.path(), "first", &self.nodes[0].1, arguments).await
    }

    async fn run_offline_command(&self, arguments: &str) -> CommandOutput {
        let script = format!("pindb {arguments} --config node.toml");
        run_command(&mut create_shell_command(self.directory.path(), &script), "").await
    }

    async fn wait_until_readable(&self, path: &str) -> Value {
        wait_until(path, async || self.archive.read_manifest(path).await.ok().flatten()).await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_manifests_of_nodes_are_reported_and_replaced() {
    let mut fixture = Fixture::start(APPLICATION).await;
    let boot_id =
        pindb_cluster::read_registered_boot_id(&fixture.archive, &"d".into()).await.unwrap().unwrap();
    for index in [3, 4] {
        fixture.nodes[index].0.kill().await.unwrap();
    }
    let boot_path = format!("cluster/boots/{boot_id}");
    // The coordinators are those of the sites d and e. No running node has a record of node f.
    let paths = [
        "cluster/coordinators/64",
        "cluster/coordinators/65",
        &boot_path,
        "cluster/nodes/e",
        "cluster/nodes/f",
    ];
    for path in paths {
        fixture.archive.put_object(path, "damaged").await.unwrap();
    }
    let output = fixture.run_offline_command("archive verify").await;
    assert!(!output.is_success && paths.iter().all(|path| output.stdout.contains(path)), "{output:?}");

    fixture.nodes[3] = start_node(fixture.directory.path(), "d").await;
    assert_eq!(fixture.wait_until_readable(paths[0]).await["node_id"], "d");
    let call = "call Counter site:d:c addEvent --timeout-ms 120000";
    run_admin_command(fixture.directory.path(), "first", &fixture.nodes[3].1, call).await;
    let (directory, url) = (fixture.directory.path(), &fixture.nodes[0].1);
    for node_id in ["e", "f"] {
        wait_until("the stopped node is removed", async || {
            let output =
                run_client_command(directory, url, &["node", "remove", node_id], "first/ca.pem", "").await;
            output.is_success.then_some(())
        })
        .await;
        assert_eq!(pindb_cluster::is_node_removed(&fixture.archive, &node_id.into()).await, Ok(true));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_cron_record_is_replaced() {
    const PATH: &str = "application/cron-ticks";
    let fixture = Fixture::start(APPLICATION).await;
    fixture.archive.put_object(PATH, "damaged").await.unwrap();
    assert!(fixture.run_offline_command("archive verify").await.stdout.contains(PATH));
    let application =
        write_application(&format!("{APPLICATION}export default {{ async scheduled() {{}} }};"));
    std::fs::write(
        application.path().join("pindb.toml"),
        "main = \"index.js\"\n[triggers]\ncrons = [\"0 0 1 1 *\"]\n",
    )
    .unwrap();
    fixture.run_admin_command(&format!("deploy {}", application.path().display())).await;
    assert!(fixture.wait_until_readable(PATH).await["finished_ticks"]["0 0 1 1 *"].is_u64());
}

#[tokio::test(flavor = "multi_thread")]
async fn backups_and_forks_check_their_source_and_state_their_settings() {
    let fixture = Fixture::start(APPLICATION).await;
    let directory = fixture.directory.path();
    for command in ["archive verify", "cluster backup --bucket bookings --prefix refused"] {
        let output = fixture.run_offline_command(&format!("{command} --source-is-copy")).await;
        output.expect_failure("is running on this bucket");
    }

    let (url, arguments) = (&fixture.nodes[0].1, ["secret", "put", "API_KEY"]);
    run_client_command(directory, url, &arguments, "first/ca.pem", "value").await.expect_success();
    for (prefix, is_drill) in [("without-secrets", true), ("with-secrets", false)] {
        let location = format!("--bucket bookings --prefix {prefix}");
        fixture.run_offline_command(&format!("cluster backup {location}")).await.expect_success();
        let fork = format!("cluster fork {location} --output-directory {prefix} --{prefix}");
        let output = fixture.run_offline_command(&fork).await.expect_success();
        if is_drill {
            let rerun = fixture.run_offline_command(&fork.replace("--without-", "--with-")).await;
            rerun.expect_failure("has deleted the application secrets");
        }
        let config =
            NodeConfig::load_unvalidated(Some(&directory.join(prefix).join("node.toml")), &[]).unwrap();
        assert_eq!(config.host.suspends_scheduled_work, is_drill);
        let config_text = std::fs::read_to_string(directory.join(prefix).join("node.toml")).unwrap();
        assert_eq!(
            (config_text.contains("public_listen"), output.contains("public_listen")),
            (!is_drill, is_drill)
        );
        assert!(output.contains("alarms"), "{output}");
    }

    // A rotation encrypts the application's secrets again, with a cluster secret that the command's file lacks.
    let replace_ciphertext = |manifest: &Value| {
        let mut manifest = manifest.clone();
        manifest["secrets"]["API_KEY"] =
            String::from_iter(manifest["secrets"]["API_KEY"].as_str().unwrap().chars().rev()).into();
        Ok::<_, ()>(manifest)
    };
    fixture.archive.update_manifest("application/deployments", replace_ciphertext).await.unwrap();
    let output = fixture.run_offline_command("cluster backup --bucket bookings --prefix rotated").await;
    output.expect_failure("the cluster secret was rotated");
}
