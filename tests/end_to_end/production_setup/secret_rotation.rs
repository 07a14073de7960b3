//! Rotations of the cluster secret in clusters that are not in their usual state.

use pindb_archive::Archive;
use pindb_node::{NodeConfig, Secret};
use serde_json::{Value, json};

use super::bucket_copies::open_prefix;
use super::*;

const NEW_SECRET: &str = "0123456789abcdef0123456789abcdef";

/// Returns the cluster's bucket and its first secret.
async fn create_cluster(directory: &Path) -> (Archive, String) {
    initialize_cluster(directory, &start_object_store(directory), "first", "first").await.expect_success();
    std::fs::copy(directory.join("first/node.toml"), directory.join("node.toml")).unwrap();
    let config = NodeConfig::load_unvalidated(Some(&directory.join("node.toml")), &[]).unwrap();
    (open_prefix(directory, "first"), config.security.cluster_secret.expose().into())
}

async fn start_with_secrets(directory: &Path, id: &str, primary: &str, secondary: &str) -> Child {
    let mut command = create_node_command(directory, "node.toml", id);
    command.env("PINDB_SECURITY__CLUSTER_SECRET", primary);
    command.env("PINDB_SECURITY__SECONDARY_CLUSTER_SECRET", secondary);
    spawn_node(command).await.0
}

fn compute_fingerprint(secret: &str) -> Value {
    serde_json::from_value::<Secret>(secret.into()).unwrap().compute_fingerprint().into()
}

/// Returns the retired fingerprints, once the bucket has `secret`.
async fn wait_for_secret(bucket: &Archive, secret: &str) -> Value {
    wait_until("the bucket has the secret", async || {
        let identity: Value = bucket.read_manifest("identity").await.unwrap()?;
        (identity["secret_fingerprint"] == compute_fingerprint(secret))
            .then(|| identity["retired_fingerprints"].clone())
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rotation_that_the_previous_release_began_retires_only_the_old_secret() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    let (bucket, old_secret) = create_cluster(directory).await;
    // What 0.3.0 does on the first node in step 2.
    let replace_fingerprint = |identity: &Value| {
        let mut identity = identity.clone();
        identity["secret_fingerprint"] = compute_fingerprint(NEW_SECRET);
        Ok::<_, std::convert::Infallible>(identity)
    };
    bucket.update_manifest("identity", replace_fingerprint).await.unwrap();
    let _early_node = start_with_secrets(directory, "a", NEW_SECRET, &old_secret).await;
    let mut late_node = start_with_secrets(directory, "b", &old_secret, NEW_SECRET).await;
    assert_eq!(wait_for_secret(&bucket, &old_secret).await, Value::Null);
    late_node.kill().await.unwrap();
    let _late_node = start_with_secrets(directory, "b", NEW_SECRET, &old_secret).await;
    assert_eq!(wait_for_secret(&bucket, NEW_SECRET).await, json!([compute_fingerprint(&old_secret)]));
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_are_down_do_not_block_a_rotation() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    let (bucket, old_secret) = create_cluster(directory).await;
    let starts =
        ["a", "b", "c", "d", "e", "f"].map(|id| start_with_secrets(directory, id, &old_secret, NEW_SECRET));
    let mut nodes = futures::future::join_all(starts).await;
    wait_until("every node is registered", async || {
        let paths = bucket.list_paths("").await.unwrap();
        let is_registered = |id| paths.contains(&pindb_cluster::format_registration_path(&id));
        ["a", "b", "c", "d", "e", "f"].map(Into::into).into_iter().all(is_registered).then_some(())
    })
    .await;
    for node in &mut nodes[2..] {
        node.kill().await.unwrap();
    }
    let _node = start_with_secrets(directory, "c", NEW_SECRET, &old_secret).await;
    assert_eq!(wait_for_secret(&bucket, NEW_SECRET).await, json!([compute_fingerprint(&old_secret)]));
}
