//! The commands of docs/backup.md, and the mistakes that an operator can make with a copy of a bucket.

use std::sync::Arc;

use pindb_archive::{Archive, ArchiveConfig, connect_object_store};
use pindb_executor::{SystemEnvironment, TaskScope};
use pindb_node::NodeConfig;
use pindb_protocol::EntityKey;
use pindb_protocol::partition_manifest::Ownership;

use super::*;

const NODE_IDS: [&str; 4] = ["a", "b", "c", "d"];

pub fn open_prefix(directory: &Path, prefix: &str) -> Archive {
    let overrides = [format!("object_store.prefix={prefix}")];
    let config = NodeConfig::load_unvalidated(Some(&directory.join("node.toml")), &overrides).unwrap();
    let store = connect_object_store(&config.object_store).unwrap();
    Archive::new(store, ArchiveConfig::default(), Arc::new(SystemEnvironment::default()), TaskScope::new())
}

/// Copies the objects as a sync tool does: in the order of one listing.
async fn copy_prefix(directory: &Path, prefix: &str, is_included: impl Fn(&str) -> bool) {
    let (source, target) = (open_prefix(directory, "first"), open_prefix(directory, prefix));
    for path in source.list_paths("").await.unwrap().iter().filter(|path| is_included(path)) {
        if let Ok(content) = source.get_object(path).await {
            target.put_object(path, content).await.unwrap();
        }
    }
}

pub fn create_shell_command(directory: &Path, script: &str) -> Command {
    let binary_directory = Path::new(env!("CARGO_BIN_EXE_pindb")).parent().unwrap();
    let mut command = Command::new("bash");
    command.args(["-euc", script]).current_dir(directory).kill_on_drop(true);
    command.env("PATH", format!("{}:{}", binary_directory.display(), std::env::var("PATH").unwrap()));
    command.envs([("BACKUP_BUCKET", "bookings"), ("BACKUP_PREFIX", "backup")]);
    command.envs([("NEW_BUCKET", "bookings"), ("NEW_PREFIX", "restored")]);
    command
}

/// `cluster_directory` holds the admin token and the certificate.
pub async fn run_admin_command(
    directory: &Path,
    cluster_directory: &str,
    url: &str,
    arguments: &str,
) -> String {
    let script = format!(
        "PINDB_URL={url} PINDB_TOKEN_FILE={cluster_directory}/admin-token \
         PINDB_CA_CERTIFICATE={cluster_directory}/ca.pem pindb {arguments}"
    );
    run_command(&mut create_shell_command(directory, &script), "").await.expect_success()
}

async fn call_counter(directory: &Path, cluster_directory: &str, url: &str, method: &str) -> String {
    let arguments = format!("call Counter c {method} --timeout-ms 120000");
    run_admin_command(directory, cluster_directory, url, &arguments).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_is_restored_beside_the_running_cluster() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    let run_script = async |script: &str| run_command(&mut create_shell_command(directory, script), "").await;
    let endpoint = start_object_store(directory);
    initialize_cluster(directory, &endpoint, "first", "first").await.expect_success();
    let config = std::fs::read_to_string(directory.join("first/node.toml")).unwrap();
    let config = config
        .replace("[cluster]", "[log]\nsegment_interval_ms = 200\n[cluster]\ngroup_partitions_per_host = 1");
    for path in ["first/node.toml", "node.toml"] {
        std::fs::write(directory.join(path), &config).unwrap();
    }
    let mut nodes = futures::future::join_all(NODE_IDS.map(|id| start_node(directory, id))).await;
    let (url, application) = (nodes[0].1.clone(), write_application(APPLICATION));
    for arguments in [&["deploy", application.path().to_str().unwrap()][..], &["secret", "put", "API_KEY"]] {
        run_client_command(directory, &url, arguments, "first/ca.pem", "value").await.expect_success();
    }
    assert!(call_counter(directory, "first", &url, "addEvent").await.contains("event 1"));
    wait_until("the commit and every partition are archived", async || {
        let output = run_script("pindb archive verify --config node.toml").await.stdout;
        (output.contains("Restored 1 entities") && output.contains("8 partitions")).then_some(())
    })
    .await;

    let code_block = regex::Regex::new(r"(?s)```sh\n(.*?)```").unwrap();
    let scripts = code_block
        .captures_iter(include_str!("../../../docs/backup.md"))
        .map(|block| block[1].trim().to_owned());
    let [back_up, copy_backup, fork, start_fork_node, check_fork] =
        <[String; 5]>::try_from(Vec::from_iter(scripts)).unwrap();
    // `Archive` cannot write a key with a trailing slash.
    let create_directory_marker = format!(
        "curl --silent --show-error --fail --noproxy '*' --aws-sigv4 aws:amz:us-east-1:s3 --user access:secret \
         --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' --request PUT --data '' {endpoint}/bookings/backup/"
    );
    run_script(&create_directory_marker).await.expect_success();
    assert!(run_script(&back_up).await.expect_success().contains("Verified 1 entities"));
    assert!(call_counter(directory, "first", &url, "addEvent").await.contains("event 2"));
    run_script(&back_up).await.expect_failure("already holds a copy");
    run_script(&copy_backup).await.expect_success();

    // A damaged object interrupts the fork after it has closed the logs and encrypted the secrets.
    let restored = open_prefix(directory, "restored");
    let tokens = restored.get_object("tokens").await.unwrap();
    restored.put_object("tokens", "damaged").await.unwrap();
    run_script(&fork.replace("--with-secrets", "")).await.expect_failure("the copy has application secrets");
    run_script(&fork).await.expect_failure("the copy is incomplete or damaged");
    run_script(&format!("{fork} --no-verify")).await.expect_failure("manifest tokens");
    let run_node = async |id: &str, prefix: &str| {
        let mut command = create_node_command(directory, "node.toml", id);
        run_command(command.args(["--set", &format!("object_store.prefix={prefix}")]), "").await
    };
    run_node("e", "backup").await.expect_failure("holds a backup");
    run_node("e", "restored").await.expect_failure("has not finished");
    restored.put_object("tokens", tokens).await.unwrap();
    run_script(&fork).await.expect_success();

    let fork_nodes = futures::future::join_all(NODE_IDS.map(|id| {
        let mut command =
            create_shell_command(directory, &format!("exec {start_fork_node} --log-format json"));
        command.envs([("NODE_ID", id), ("SITE", id), ("ADDRESS", "127.0.0.1")]).env_remove("PINDB_LOG");
        command.envs([("PINDB_NODE__LISTEN", "127.0.0.1:0"), ("PINDB_NODE__PEER_LISTEN", "127.0.0.1:0")]);
        command
            .env("PINDB_NODE__DATA_DIRECTORY", format!("fork-{id}"))
            .env("PINDB_SECURITY__CLIENT_TLS", "always");
        spawn_node(command)
    }))
    .await;
    let fork_url = &fork_nodes[0].1;
    assert!(call_counter(directory, "pindb-fork", fork_url, "addEvent").await.contains("event 2"));
    run_script(&format!("NODE_URL={fork_url}\n{check_fork}")).await.expect_success();
    run_script(&fork).await.expect_success();
    run_script(&fork.replace("--with-secrets", "--without-secrets"))
        .await
        .expect_failure("already a separate cluster");
    assert!(call_counter(directory, "pindb-fork", fork_url, "readSecret").await.contains("value"));
    run_client_command(directory, fork_url, &["status"], "pindb-fork/ca.pem", "")
        .await
        .expect_failure("token");

    let run_fork = async |prefix: &str, options: &str| {
        let location = format!("--bucket bookings --prefix {prefix} --output-directory fork-of-{prefix}");
        run_script(&format!("pindb cluster fork --config node.toml {location} --with-secrets {options}"))
            .await
    };
    run_fork("first", "--original-is-stopped").await.expect_failure("is running on this bucket");
    // A restore into the running cluster's own bucket leaves the identity of a backup there.
    let original = open_prefix(directory, "first");
    let identity = original.get_object("identity").await.unwrap();
    let backup_identity = open_prefix(directory, "backup").get_object("identity").await.unwrap();
    original.put_object("identity", backup_identity).await.unwrap();
    run_fork("first", "--original-is-stopped").await.expect_failure("is running on this bucket");
    original.put_object("identity", identity).await.unwrap();
    run_script("pindb cluster backup --config node.toml --bucket bookings --prefix restored")
        .await
        .expect_failure("already holds cluster");
    copy_prefix(directory, "partial", |path| !path.starts_with("segments/")).await;
    run_fork("partial", "").await.expect_failure("the copy is incomplete");
    copy_prefix(directory, "partial", |_| true).await;
    assert!(run_fork("partial", "").await.expect_success().contains("Verified 1 entities"));

    copy_prefix(directory, "drill", |_| true).await;
    let has_secret = async || {
        let manifest = open_prefix(directory, "drill").get_object("application/deployments").await.unwrap();
        String::from_utf8_lossy(&manifest).contains("API_KEY")
    };
    assert!(has_secret().await);
    let options = "--bucket bookings --prefix drill --output-directory drill --without-secrets";
    run_script(&format!("pindb cluster fork --config node.toml {options}")).await.expect_success();
    assert!(!has_secret().await);

    copy_prefix(directory, "copy", |_| true).await;
    nodes[3].0.kill().await.unwrap();
    for id in ["d", "e"] {
        run_node(id, "copy").await.expect_failure("on another copy of the bucket");
    }
    nodes[3] = start_node(directory, "d").await;
    assert!(call_counter(directory, "first", &url, "addEvent").await.contains("event 3"));
    for (process, _) in &mut nodes {
        assert_eq!(process.try_wait().unwrap(), None);
        process.kill().await.unwrap();
    }
    run_node("d", "copy").await.expect_failure("was last used with another copy");
    let alias = format!("--endpoint {}", endpoint.replace("127.0.0.1", "localhost"));
    run_fork("first", &alias).await.expect_failure("this is the bucket that --config names");
    run_fork("first", "--original-is-stopped").await.expect_success();
    run_node("a", "first").await.expect_failure("another security.cluster_secret");
}

const MAILBOX_APPLICATION: &str = r#"
import { Entity } from "pindb:runtime";
export class Mailbox extends Entity {
  post(value) { this.ctx.send(this.env.Mailbox.getByName("site:b:receiver"), "append", [value]); }
  append(value) { this.ctx.storage.kv.put("values", [...this.list(), value]); }
  list() { return this.ctx.storage.kv.get("values") ?? []; }
}"#;
const SENDER_NAME: &str = "site:a:sender";

/// Sends `value`, waits until the sender's outbox is empty, and returns all values that the receiver has.
async fn deliver_value(directory: &Path, cluster_directory: &str, url: &str, value: u64) -> Vec<u64> {
    let run_pindb =
        async |arguments: &str| run_admin_command(directory, cluster_directory, url, arguments).await;
    run_pindb(&format!("call Mailbox {SENDER_NAME} post {value} --timeout-ms 120000")).await;
    wait_until("the sender has its receipt", async || {
        run_pindb(&format!("message list Mailbox {SENDER_NAME} --json")).await.trim().is_empty().then_some(())
    })
    .await;
    serde_json::from_str(&run_pindb("call Mailbox site:b:receiver list --timeout-ms 120000").await).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fork_delivers_new_messages_if_its_receiver_is_from_a_later_epoch_of_the_sender() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    let run_script = async |script: &str| {
        run_command(&mut create_shell_command(directory, script), "").await.expect_success()
    };
    initialize_cluster(directory, &start_object_store(directory), "first", "first").await.expect_success();
    let config = std::fs::read_to_string(directory.join("first/node.toml")).unwrap();
    let config = config.replace("[cluster]", "[cluster]\ngroup_partitions_per_host = 1");
    for path in ["first/node.toml", "node.toml"] {
        std::fs::write(directory.join(path), &config).unwrap();
    }
    let mut nodes =
        futures::future::join_all(["a", "b", "c", "d", "e"].map(|id| start_node(directory, id))).await;
    let (url, application) = (nodes[1].1.clone(), write_application(MAILBOX_APPLICATION));
    run_admin_command(directory, "first", &url, &format!("deploy {}", application.path().display())).await;
    assert_eq!(deliver_value(directory, "first", &url, 1).await, [1]);

    // The copy has the sender's manifest from before a move, and all other objects from after it.
    let back_up = async |prefix: &str| {
        run_script(&format!("pindb cluster backup --config node.toml --bucket bookings --prefix {prefix}"))
            .await;
        open_prefix(directory, prefix)
    };
    let earlier = back_up("earlier").await;
    let sender = EntityKey::new("Mailbox", SENDER_NAME).unwrap();
    let mut manifests = earlier.list_partition_manifests().await.unwrap().into_iter();
    let manifest = manifests.find(|manifest| manifest.partition.contains(&sender)).unwrap();
    let Ownership::Owned { node_id, .. } = &manifest.ownership else { panic!("{manifest:?} has no owner") };
    run_admin_command(directory, "first", &url, &format!("node drain {node_id}")).await;
    assert_eq!(deliver_value(directory, "first", &url, 2).await, [1, 2]);
    // A backup first archives every acknowledged commit.
    back_up("later").await;
    for (process, _) in &mut nodes {
        process.kill().await.unwrap();
    }
    copy_prefix(directory, "copy", |_| true).await;
    let path = format!("partitions/{}", manifest.partition);
    open_prefix(directory, "copy").put_object(&path, earlier.get_object(&path).await.unwrap()).await.unwrap();

    let script = "pindb cluster fork --config node.toml --bucket bookings --prefix copy";
    let result = run_command(&mut create_shell_command(directory, script), "").await;
    result.expect_failure("entities of the classes [Mailbox] may have delivered messages");
    run_script(&format!("{script} --accept-loss")).await;
    let start_fork_node = |id| spawn_node(create_node_command(directory, "pindb-fork/node.toml", id));
    let fork_nodes = futures::future::join_all(["f", "g", "h", "i"].map(start_fork_node)).await;
    assert_eq!(deliver_value(directory, "pindb-fork", &fork_nodes[0].1, 3).await, [1, 2, 3]);
}

const RING_APPLICATION: &str = r#"
import { Entity } from "pindb:runtime";
const SITES = ["a", "b", "c", "d"];
export class Ring extends Entity {
  pass(index, count) {
    this.ctx.storage.kv.put(`pass ${count}`, (this.ctx.storage.kv.get(`pass ${count}`) ?? 0) + 1);
    const next = (index + 1) % SITES.length;
    this.ctx.send(this.env.Ring.getByName(`site:${SITES[next]}:ring`), "pass", [next, count + 1], { delayMs: count % 3 });
  }
  listPasses() { return [...this.ctx.storage.kv.list()].flatMap(([key, runCount]) => Array(runCount).fill(Number(key.slice(5)))); }
}"#;

/// The number of each pass of the ring's one message, in order.
async fn list_ring_passes(directory: &Path, cluster_directory: &str, url: &str) -> Vec<u64> {
    let mut passes = Vec::new();
    for site in ["a", "b", "c", "d"] {
        let arguments = format!("call Ring site:{site}:ring listPasses --timeout-ms 120000");
        let output = run_admin_command(directory, cluster_directory, url, &arguments).await;
        passes.extend(serde_json::from_str::<Vec<u64>>(&output).unwrap());
    }
    passes.sort();
    passes
}

#[tokio::test(flavor = "multi_thread")]
async fn a_message_that_circles_during_a_backup_goes_on_once_in_a_fork_of_its_copy() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    let run_script = async |script: &str| run_command(&mut create_shell_command(directory, script), "").await;
    initialize_cluster(directory, &start_object_store(directory), "first", "first").await.expect_success();
    let config = std::fs::read_to_string(directory.join("first/node.toml")).unwrap();
    let config = config.replace("[cluster]", "[cluster]\ngroup_partitions_per_host = 1");
    for path in ["first/node.toml", "node.toml"] {
        std::fs::write(directory.join(path), &config).unwrap();
    }
    let mut nodes = futures::future::join_all(["a", "b", "c", "d"].map(|id| start_node(directory, id))).await;
    let (url, application) = (nodes[0].1.clone(), write_application(RING_APPLICATION));
    run_admin_command(directory, "first", &url, &format!("deploy {}", application.path().display())).await;
    run_admin_command(directory, "first", &url, "call Ring site:a:ring pass 0 0 --timeout-ms 120000").await;
    let wait_for_more_passes = async |cluster_directory: &str, url: &str| {
        let initial_count = list_ring_passes(directory, cluster_directory, url).await.len();
        let passes = wait_until("the message circles", async || {
            let passes = list_ring_passes(directory, cluster_directory, url).await;
            passes.contains(&(initial_count as u64 + 20)).then_some(passes)
        });
        let passes = passes.await;
        // The entities are read at different times, so only the passes before the first read are complete.
        assert_eq!(passes[..initial_count], Vec::from_iter(0..initial_count as u64));
        assert!(passes.is_sorted_by(|left, right| left < right), "{passes:?}");
    };
    wait_for_more_passes("first", &url).await;
    let backup = "pindb cluster backup --config node.toml --bucket bookings --prefix";
    run_script(&format!("{backup} backup")).await.expect_success();
    run_script(&format!("{backup} unpaused --archived-only")).await.expect_success();
    wait_for_more_passes("first", &url).await;
    for (process, _) in &mut nodes {
        process.kill().await.unwrap();
    }

    let fork = "pindb cluster fork --config node.toml --bucket bookings --prefix";
    for options in ["", "--no-verify"] {
        run_script(&format!("{fork} unpaused --output-directory refused {options}"))
            .await
            .expect_failure("add --accept-loss");
    }
    run_script(&format!("PINDB_OBJECT_STORE__PREFIX=backup {backup} copy")).await.expect_success();
    run_script(&format!("{fork} copy")).await.expect_success();
    let start_fork_node = |id| spawn_node(create_node_command(directory, "pindb-fork/node.toml", id));
    let fork_nodes = futures::future::join_all(["f", "g", "h", "i"].map(start_fork_node)).await;
    wait_for_more_passes("pindb-fork", &fork_nodes[0].1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn commands_report_each_kind_of_damaged_object() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    let run_script = async |script: &str| run_command(&mut create_shell_command(directory, script), "").await;
    let endpoint = start_object_store(directory);
    initialize_cluster(directory, &endpoint, "first", "first").await.expect_success();
    let settings = "[archive]\ncheckpoint_age_seconds = 1\n[log]\nsegment_interval_ms = 200\n\
                    [cluster]\ngroup_partitions_per_host = 1";
    let config =
        std::fs::read_to_string(directory.join("first/node.toml")).unwrap().replace("[cluster]", settings);
    for path in ["first/node.toml", "node.toml"] {
        std::fs::write(directory.join(path), &config).unwrap();
    }
    let mut nodes = futures::future::join_all(NODE_IDS.map(|id| start_node(directory, id))).await;
    let (url, application) = (nodes[0].1.clone(), write_application(APPLICATION));
    let arguments = ["deploy", application.path().to_str().unwrap()];
    run_client_command(directory, &url, &arguments, "first/ca.pem", "").await.expect_success();
    let source = open_prefix(directory, "first");
    let list_paths = async |prefix: &str| source.list_paths(prefix).await.unwrap();
    wait_until("every partition is claimed", async || {
        let paths = list_paths("epochs").await;
        (paths.iter().filter(|path| !path.starts_with("epochs/logs/")).count() >= 8).then_some(())
    })
    .await;
    copy_prefix(directory, "earlier", |_| true).await;
    call_counter(directory, "first", &url, "addEvent").await;
    let manifest = wait_until("the commit is in a checkpoint that its epoch record shows", async || {
        let manifests = source.list_partition_manifests().await.unwrap();
        let manifest = manifests.into_iter().find(|manifest| manifest.checkpoint_count > 0)?;
        let path = format!("epochs/{}", manifest.partition);
        let record: serde_json::Value = source.read_manifest(&path).await.unwrap()?;
        (record["replay_start"] == serde_json::json!(manifest.checkpoint.replay_start)).then_some(manifest)
    })
    .await;
    for (process, _) in &mut nodes {
        process.kill().await.unwrap();
    }

    // A backup by 0.3.0 has no nonce, and its epoch records can be newer than its manifests.
    let previous_backup = open_prefix(directory, "previous");
    copy_prefix(directory, "previous", |path| path.starts_with("epochs/")).await;
    let earlier = open_prefix(directory, "earlier");
    for path in earlier.list_paths("").await.unwrap().iter().filter(|path| !path.starts_with("epochs/")) {
        previous_backup.put_object(path, earlier.get_object(path).await.unwrap()).await.unwrap();
    }
    let mark_as_backup = |identity: &serde_json::Value| {
        let mut identity = identity.clone();
        identity["copy_state"] = "backup".into();
        Ok::<_, std::convert::Infallible>(identity)
    };
    previous_backup.update_manifest("identity", mark_as_backup).await.unwrap();
    for script in [
        "PINDB_OBJECT_STORE__PREFIX=previous pindb archive verify",
        "PINDB_OBJECT_STORE__PREFIX=previous pindb cluster backup --bucket bookings --prefix restored",
        "PINDB_OBJECT_STORE__PREFIX=restored pindb archive verify",
        "pindb cluster fork --bucket bookings --prefix previous",
        "PINDB_OBJECT_STORE__PREFIX=previous pindb archive verify",
    ] {
        run_script(&format!("{script} --config node.toml")).await.expect_success();
    }

    // Another tool can copy the records after their manifests.
    let synced = open_prefix(directory, "synced");
    let earlier_paths = earlier.list_paths("").await.unwrap();
    let is_earlier = |path: &str| {
        earlier_paths.iter().any(|other| other == path)
            && !["epochs/", "versions/"].iter().any(|prefix| path.starts_with(prefix))
    };
    copy_prefix(directory, "synced", |path| !is_earlier(path)).await;
    for path in earlier_paths.iter().filter(|path| is_earlier(path)) {
        synced.put_object(path, earlier.get_object(path).await.unwrap()).await.unwrap();
    }
    for arguments in
        ["archive verify", "archive export-all synced", "cluster backup --bucket bookings --prefix resynced"]
    {
        let script = format!("PINDB_OBJECT_STORE__PREFIX=synced pindb {arguments} --config node.toml");
        run_script(&script).await.expect_success();
    }

    let segment_path = list_paths("segments").await.remove(0);
    let partition_path = format!("partitions/{}", manifest.partition);
    let earlier_version = open_prefix(directory, "earlier").get_object(&partition_path).await.unwrap();
    let mut replacements = vec![(partition_path.clone(), Some(earlier_version))];
    for (path, is_required) in [
        (partition_path, true),
        (format!("logs/{}", segment_path.split('/').nth(1).unwrap()), true),
        (segment_path, true),
        (list_paths("layers").await.remove(0), true),
        (list_paths("cluster/groups").await.remove(0), true),
        (list_paths("application/bundles").await.remove(0), true),
        ("identity".into(), true),
        ("application/deployments".into(), false),
        ("tokens".into(), false),
    ] {
        let content = source.get_object(&path).await.unwrap();
        replacements.push((path.clone(), Some(content.slice(..content.len() / 2))));
        replacements.extend(is_required.then_some((path, None)));
    }
    // An earlier manifest is damage only in a cluster's own bucket, and a damaged identity cannot name a location.
    let own_buckets = replacements.iter().filter(|(path, _)| path != "identity").map(|damage| (damage, true));
    let copies = replacements[1..].iter().map(|damage| (damage, false));
    let check_commands = async |(index, (damage, is_own_bucket)): (usize, (&(String, _), bool))| {
        let (path, content): (String, Option<bytes::Bytes>) = damage.clone();
        let prefix = format!("damaged-{index}");
        copy_prefix(directory, &prefix, |copied_path| copied_path != path).await;
        if let Some(content) = content {
            open_prefix(directory, &prefix).put_object(&path, content).await.unwrap();
        }
        if is_own_bucket {
            let set_location = |identity: &serde_json::Value| {
                let mut identity = identity.clone();
                identity["location"] = format!("bookings/{prefix}").into();
                Ok::<_, std::convert::Infallible>(identity)
            };
            open_prefix(directory, &prefix).update_manifest("identity", set_location).await.unwrap();
        }
        let run_on_copy = async |arguments: &str| {
            let command = format!("PINDB_OBJECT_STORE__PREFIX={prefix} pindb {arguments} --config node.toml");
            run_script(&format!("{command} 2>&1 || echo exit code $?")).await.stdout
        };
        // A missing segment is named without its id and index offset.
        let name = if path.starts_with("segments/") { path.split('-').next().unwrap() } else { &path };
        let output = run_on_copy("archive verify").await;
        assert!(output.contains(name) && output.contains("exit code 1"), "{path}: {output}");
        let output = run_on_copy(&format!("archive export-all export-{index}")).await;
        assert!(output.contains("Exported 1 entities") || output.contains("exit code 1"), "{path}: {output}");
        let output = run_on_copy(&format!("cluster backup --bucket bookings --prefix backup-{index}")).await;
        assert!(output.contains("exit code 1"), "{path}: {output}");
        let location = format!("--bucket bookings --prefix {prefix} --output-directory fork-{index}");
        let output = run_script(&format!("pindb cluster fork --config node.toml {location}")).await;
        if index == 0 {
            // A fork rebuilds the log manifest to suit the earlier partition manifest, and so keeps the only commit.
            assert!(output.expect_success().contains("Verified 1 entities"));
        } else {
            output.expect_failure("error");
        }
    };
    futures::future::join_all(own_buckets.chain(copies).enumerate().map(check_commands)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_sends_the_session_token() {
    use tokio::io::{AsyncBufReadExt, BufReader};

    let directory = tempfile::tempdir().unwrap();
    let endpoint = start_object_store(directory.path());
    initialize_cluster(directory.path(), &endpoint, "first", "first").await.expect_success();
    let destination = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let script = format!(
        "export AWS_ACCESS_KEY_ID=temporary AWS_SECRET_ACCESS_KEY=key AWS_SESSION_TOKEN=session; \
         exec pindb cluster backup --config first/node.toml --bucket copy --endpoint http://{}",
        destination.local_addr().unwrap()
    );
    let mut backup = create_shell_command(directory.path(), &script).spawn().unwrap();
    let (connection, _) = tokio::select! {
        connection = destination.accept() => connection.unwrap(),
        status = backup.wait() => panic!("the backup ended with {status:?} before its first request"),
    };
    let (mut lines, mut headers) = (BufReader::new(connection).lines(), Vec::new());
    while let Some(line) = lines.next_line().await.unwrap().filter(|line| !line.is_empty()) {
        headers.push(line);
    }
    assert!(headers.iter().any(|header| header == "x-amz-security-token: session"), "{headers:?}");
}
