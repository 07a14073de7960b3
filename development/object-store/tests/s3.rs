//! The server as the `object_store` crate sees it.

use std::path::Path as FilePath;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path;
use object_store::{
    Error, GetOptions, GetRange, ObjectStore, ObjectStoreExt, PutMode, PutResult, RetryConfig,
};
use pindb_object_store::{Counters, Server, ServerConfig};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::task::JoinSet;

const SECRET: &str = "test-secret";
const FAULT_TOKEN: &str = "test-token";

struct TestStore {
    directory: TempDir,
    addresses: Vec<String>,
    servers: JoinSet<()>,
}

fn create_config(directory: &FilePath, shards: &[String], shard_index: usize) -> ServerConfig {
    ServerConfig {
        data_directory: directory.join(shard_index.to_string()),
        listen: "127.0.0.1:0".parse().unwrap(),
        access_key_id: "test-key".to_owned(),
        secret_access_key: SECRET.to_owned(),
        fault_token: Some(FAULT_TOKEN.to_owned()),
        shards: shards.to_vec(),
        shard_index,
        ..ServerConfig::default()
    }
}

impl TestStore {
    async fn start(shard_count: usize) -> Self {
        Self::start_in(tempfile::tempdir().unwrap(), shard_count).await
    }

    async fn start_in(directory: TempDir, shard_count: usize) -> Self {
        let listeners =
            join_all((0..shard_count).map(async |_| TcpListener::bind("127.0.0.1:0").await.unwrap())).await;
        let addresses: Vec<String> =
            listeners.iter().map(|listener| listener.local_addr().unwrap().to_string()).collect();
        let mut servers = JoinSet::new();
        for (index, listener) in listeners.into_iter().enumerate() {
            let config = create_config(directory.path(), &addresses, index);
            servers.spawn(Server::with_listener(&config, listener).unwrap().serve());
        }
        Self { directory, addresses, servers }
    }

    async fn stop(mut self) -> TempDir {
        self.servers.shutdown().await;
        // The aborted connection tasks hold the directory lock until the runtime drops them.
        let lock_file = std::fs::File::open(self.directory.path().join("0/objects")).unwrap();
        tokio::task::spawn_blocking(move || lock_file.lock()).await.unwrap().unwrap();
        self.directory
    }

    fn connect_with_secret(&self, shard_index: usize, secret: &str) -> AmazonS3 {
        AmazonS3Builder::new()
            .with_endpoint(format!("http://{}", self.addresses[shard_index]))
            .with_allow_http(true)
            .with_region("local")
            .with_bucket_name("pindb")
            .with_access_key_id("test-key")
            .with_secret_access_key(secret)
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
            .build()
            .unwrap()
    }

    fn connect(&self) -> AmazonS3 {
        self.connect_with_secret(0, SECRET)
    }

    async fn set_faults(&self, token: &str, faults: Value) -> u16 {
        let request = reqwest::Client::new().put(format!("http://{}/_faults", self.addresses[0]));
        request.bearer_auth(token).json(&faults).send().await.unwrap().status().as_u16()
    }
}

async fn read_object(store: &AmazonS3, path: &Path) -> Result<Bytes, Error> {
    store.get(path).await?.bytes().await
}

async fn put_text(store: &AmazonS3, path: &Path, text: &str, mode: PutMode) -> Result<PutResult, Error> {
    store.put_opts(path, text.to_owned().into(), mode.into()).await
}

async fn list_keys(store: &AmazonS3, prefix: &str) -> Vec<String> {
    store.list(Some(&prefix.into())).map_ok(|object| object.location.to_string()).try_collect().await.unwrap()
}

#[tokio::test]
async fn reads_return_whole_objects_and_ranges() {
    let server = TestStore::start(3).await;
    let store = server.connect();
    let data: Bytes = (0..3_000_000_u32).map(|index| (index % 251) as u8).collect();
    for name in ["plain", "with space/ü+&=?", "a/b", "a"] {
        let path = Path::from(name);
        store.put(&path, data.clone().into()).await.unwrap();
        assert_eq!(read_object(&store, &path).await.unwrap(), data);
        assert_eq!(store.head(&path).await.unwrap().size, 3_000_000);
        assert_eq!(store.get_range(&path, 500_000..1_700_001).await.unwrap(), data[500_000..1_700_001]);
        let options = GetOptions { range: Some(GetRange::Suffix(10)), ..GetOptions::default() };
        assert_eq!(store.get_opts(&path, options).await.unwrap().bytes().await.unwrap(), data[2_999_990..]);
        assert!(store.get_range(&path, 3_000_000..3_000_001).await.is_err());
    }
    store.put(&"empty".into(), Bytes::new().into()).await.unwrap();
    assert_eq!(read_object(&store, &"empty".into()).await.unwrap(), "");
    assert!(matches!(read_object(&store, &"missing".into()).await, Err(Error::NotFound { .. })));
}

#[tokio::test]
async fn racing_conditional_puts_have_one_winner() {
    let server = TestStore::start(3).await;
    let stores: Vec<AmazonS3> = (0..3).map(|index| server.connect_with_secret(index, SECRET)).collect();
    let path = Path::from("manifest");
    let mut mode = PutMode::Create;
    for round in 0..25 {
        let put_candidate = async |index: usize| {
            let text = format!("{round}-{index}");
            match put_text(&stores[index % 3], &path, &text, mode.clone()).await {
                Ok(result) => Some((text, result)),
                Err(Error::Precondition { .. } | Error::AlreadyExists { .. }) => None,
                Err(error) => panic!("unexpected error: {error}"),
            }
        };
        let mut winners: Vec<_> = join_all((0..12).map(put_candidate)).await.into_iter().flatten().collect();
        assert_eq!(winners.len(), 1, "round {round}");
        let (text, result) = winners.remove(0);
        assert_eq!(read_object(&stores[0], &path).await.unwrap(), text);
        let options = GetOptions { if_none_match: result.e_tag.clone(), ..GetOptions::default() };
        assert!(matches!(stores[0].get_opts(&path, options).await, Err(Error::NotModified { .. })));
        mode = PutMode::Update(result.into());
    }
    stores[0].delete(&path).await.unwrap();
    assert!(matches!(put_text(&stores[0], &path, "late", mode).await, Err(Error::Precondition { .. })));
    assert!(list_keys(&stores[0], "").await.is_empty());
}

#[tokio::test]
async fn listings_and_bulk_deletes_span_pages_and_shards() {
    let server = TestStore::start(3).await;
    let store = server.connect();
    let keys: Vec<String> = (0..1100).map(|index| format!("logs/{index:04}/manifest")).collect();
    futures::stream::iter(keys.iter().map(String::as_str).chain(["logs/0007/segment", "logs/top", "other"]))
        .for_each_concurrent(32, async |key| drop(store.put(&key.into(), "x".into()).await.unwrap()))
        .await;
    let listed = list_keys(&store, "logs").await;
    assert_eq!(listed.len(), 1102);
    assert!(listed.is_sorted());
    assert_eq!(store.list_with_offset(None, &"logs/1098/manifest".into()).count().await, 3);
    let listing = store.list_with_delimiter(Some(&"logs".into())).await.unwrap();
    assert_eq!((listing.common_prefixes.len(), listing.objects.len()), (1100, 1));

    let paths = futures::stream::iter(keys).map(|key| Ok(Path::from(key))).boxed();
    assert_eq!(store.delete_stream(paths).try_collect::<Vec<_>>().await.unwrap().len(), 1100);
    assert_eq!(list_keys(&store, "").await, ["logs/0007/segment", "logs/top", "other"]);
}

#[tokio::test]
async fn a_restart_keeps_objects_tags_and_deletes() {
    let server = TestStore::start(1).await;
    let store = server.connect();
    let (kept, deleted) = (Path::from("kept"), Path::from("deleted"));
    store.put(&kept, "first".into()).await.unwrap();
    let version = store.put(&kept, "second".into()).await.unwrap();
    store.put(&deleted, "x".into()).await.unwrap();
    store.delete(&deleted).await.unwrap();
    assert!(
        Server::bind(&create_config(server.directory.path(), &[], 0)).is_err(),
        "the directory is locked"
    );

    let server = TestStore::start_in(server.stop().await, 1).await;
    let store = server.connect();
    assert_eq!(list_keys(&store, "").await, ["kept"]);
    assert_eq!(read_object(&store, &kept).await.unwrap(), "second");
    put_text(&store, &kept, "third", PutMode::Update(version.into())).await.unwrap();
}

#[tokio::test]
async fn requests_need_credentials() {
    let server = TestStore::start(2).await;
    let intruder = server.connect_with_secret(0, "wrong");
    for key in ["a", "b", "c", "d"] {
        server.connect().put(&key.into(), "private".into()).await.unwrap();
        assert!(matches!(intruder.put(&key.into(), "x".into()).await, Err(Error::PermissionDenied { .. })));
        let response = reqwest::get(format!("http://{}/pindb/{key}", server.addresses[0])).await.unwrap();
        assert_eq!(response.status(), 403);
    }
    let request = reqwest::Client::new().post(format!("http://{}/_shard/v1/delete", server.addresses[0]));
    assert_eq!(request.json(&["a"]).send().await.unwrap().status(), 401);
    assert_eq!(server.set_faults("wrong", json!({})).await, 401);
}

#[tokio::test]
async fn errors_have_no_effect_and_lost_responses_do() {
    let server = TestStore::start(1).await;
    let store = server.connect();
    assert_eq!(server.set_faults(FAULT_TOKEN, json!({"error_fraction": 1})).await, 200);
    assert!(put_text(&store, &"failed".into(), "x", PutMode::Create).await.is_err());
    assert_eq!(server.set_faults(FAULT_TOKEN, json!({"lost_response_fraction": 1})).await, 200);
    assert!(put_text(&store, &"applied".into(), "12345", PutMode::Create).await.is_err());
    assert_eq!(server.set_faults(FAULT_TOKEN, json!({"error_fraction": 2})).await, 400);
    assert_eq!(server.set_faults(FAULT_TOKEN, json!({"unknown": 1})).await, 400);
    assert_eq!(server.set_faults(FAULT_TOKEN, json!({})).await, 200);
    assert_eq!(list_keys(&store, "").await, ["applied"]);
    assert_eq!(store.get_range(&"applied".into(), 1..3).await.unwrap(), "23");

    let request = reqwest::Client::new().get(format!("http://{}/_faults", server.addresses[0]));
    let counters: Counters = request.bearer_auth(FAULT_TOKEN).send().await.unwrap().json().await.unwrap();
    assert_eq!(
        counters,
        Counters { put_count: 2, get_count: 2, put_bytes: 5, get_bytes: 2, stored_bytes: 5 }
    );
}
