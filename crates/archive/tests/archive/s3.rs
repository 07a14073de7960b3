//! The archive against servers that speak the S3 protocol.

use pindb_archive::{ObjectStoreConfig, connect_object_store};
use pindb_object_store::{Server, ServerConfig};

use crate::host::{TestCluster, create_eager_config};
use crate::manifests::assert_increments_apply_once;
use crate::randomized::run_workload;

const ACCESS_KEY_ID: &str = "test-access-key";
const SECRET_ACCESS_KEY: &str = "test-secret-key";

async fn assert_conformance(endpoint: String) {
    let config = ObjectStoreConfig {
        endpoint,
        bucket: "pindb".into(),
        prefix: format!("tests/{:016x}", rand::random::<u64>()),
        access_key_id: ACCESS_KEY_ID.into(),
        secret_access_key: SECRET_ACCESS_KEY.into(),
        ..ObjectStoreConfig::default()
    };
    let cluster = TestCluster::new(connect_object_store(&config).unwrap(), create_eager_config(4), 1);
    cluster.create_archive().check_object_store().await.unwrap();
    let archive = cluster.create_archive();
    for size_bytes in [0, 10, 15] {
        let path = format!("truncated/{size_bytes}");
        archive.put_object(&path, vec![0; size_bytes]).await.unwrap();
        let error = archive.get_object_range(&path, 10..20).await.unwrap_err();
        assert!(error.is_damage(), "{error:?}");
    }
    assert_increments_apply_once(&cluster, 4, 5).await;
    run_workload(&cluster, 1, 200, 80).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_local_object_store_conforms() {
    let directory = tempfile::tempdir().unwrap();
    let server = Server::bind(&ServerConfig {
        data_directory: directory.path().into(),
        listen: ([127, 0, 0, 1], 0).into(),
        access_key_id: ACCESS_KEY_ID.into(),
        secret_access_key: SECRET_ACCESS_KEY.into(),
        ..ServerConfig::default()
    })
    .unwrap();
    let endpoint = format!("http://{}", server.get_address().unwrap());
    tokio::spawn(server.serve());
    assert_conformance(endpoint).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs a server, which scripts/test-seaweedfs starts"]
async fn an_external_object_store_conforms() {
    assert_conformance(std::env::var("PINDB_TEST_S3_ENDPOINT").unwrap()).await;
}

#[test]
fn a_bucket_name_that_would_change_the_request_path_is_refused() {
    let connect_bucket = |bucket: &str| {
        connect_object_store(&ObjectStoreConfig {
            endpoint: "http://127.0.0.1:1".into(),
            bucket: bucket.into(),
            access_key_id: ACCESS_KEY_ID.into(),
            secret_access_key: SECRET_ACCESS_KEY.into(),
            ..ObjectStoreConfig::default()
        })
    };
    for bucket in
        ["pindb/", "/pindb", "pindb/live", "s3://pindb", "pindb?", "pindb#", "pindb\\", "pindb ", ".", ".."]
    {
        let message = connect_bucket(bucket).unwrap_err().to_string();
        assert!(message.contains(&format!("{bucket:?}")), "{message}");
    }
    for bucket in ["pindb-1.example", "Legacy_Name", "tenant:pindb"] {
        connect_bucket(bucket).unwrap();
    }
}
