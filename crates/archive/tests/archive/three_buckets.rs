//! The replicated store on three buckets in memory: its semantics, and buckets that are not what they should be (Q5).

use std::sync::Arc;

use futures::TryStreamExt;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode};
use pindb_archive::{Archive, ArchiveConfig, ArchiveError, ReplicatedStore, TransferReport};
use pindb_executor::{SeededEnvironment, TaskScope};

pub type Buckets = [Arc<dyn ObjectStore>; 3];

const PATHS: [&str; 2] = ["partitions/a", "segments/a"];

pub fn create_bucket() -> Arc<dyn ObjectStore> {
    Arc::new(InMemory::new())
}

pub fn open_store(buckets: &Buckets, set_id: &str) -> ReplicatedStore {
    ReplicatedStore::new(buckets.clone(), set_id, Arc::new(SeededEnvironment::new(rand::random())))
}

async fn create_buckets(set_id: &str) -> Buckets {
    let buckets = std::array::from_fn(|_| create_bucket());
    open_store(&buckets, set_id).initialize_buckets().await.unwrap();
    buckets
}

/// The same buckets, except that `bucket` is at `index`.
pub fn replace_bucket(buckets: &Buckets, index: usize, bucket: Arc<dyn ObjectStore>) -> Buckets {
    let mut buckets = buckets.clone();
    buckets[index] = bucket;
    buckets
}

pub async fn read_text(store: &dyn ObjectStore, path: &str) -> object_store::Result<String> {
    Ok(String::from_utf8(store.get(&path.into()).await?.bytes().await?.into()).unwrap())
}

pub async fn list_paths(store: &dyn ObjectStore) -> object_store::Result<Vec<String>> {
    store.list(None).map_ok(|object| object.location.into()).try_collect().await
}

pub async fn wipe_bucket(bucket: &dyn ObjectStore) {
    for path in list_paths(bucket).await.unwrap() {
        bucket.delete(&path.into()).await.unwrap();
    }
}

/// Stores `PATHS` on the buckets 0 and 1 only.
async fn write_without_third_bucket(buckets: &Buckets, set_id: &str) {
    let store = open_store(&replace_bucket(buckets, 2, create_bucket()), set_id);
    for path in PATHS {
        store.put(&path.into(), set_id.to_owned().into()).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn the_store_passes_the_capability_check_of_a_single_bucket() {
    let store = open_store(&create_buckets("set").await, "set");
    let environment = Arc::new(SeededEnvironment::new(0));
    let archive =
        Archive::new(Arc::new(store.clone()), ArchiveConfig::default(), environment, TaskScope::new());
    archive.check_object_store().await.unwrap();
    assert_eq!(list_paths(&store).await.unwrap(), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_bucket_that_is_emptied_under_a_running_process_hides_no_object() {
    for path in PATHS {
        let buckets = create_buckets("set").await;
        write_without_third_bucket(&buckets, "set").await;
        let stores = [(); 3].map(|()| open_store(&buckets, "set"));
        for store in &stores {
            assert!(matches!(read_text(store, "absent").await, Err(Error::NotFound { .. })));
        }
        wipe_bucket(&*buckets[0]).await;
        assert_eq!(list_paths(&stores[0]).await.unwrap(), PATHS);
        let creation = stores[1].put_opts(&PATHS[0].into(), "other".into(), PutMode::Create.into()).await;
        assert!(matches!(creation, Err(Error::AlreadyExists { .. })), "{creation:?}");
        assert_eq!(read_text(&stores[2], path).await.unwrap(), "set");

        // The emptied bucket never gets its marker back.
        let error = stores[0].initialize_buckets().await.unwrap_err();
        assert!(error.to_string().contains("bucket 0 has no marker"), "{error}");
        assert!(!list_paths(&*buckets[0]).await.unwrap().contains(&"identity".into()));
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_cell_has_no_vote_on_an_emptied_bucket_that_updates_missing_objects() {
    let buckets = create_buckets("set").await;
    let marker =
        r#"{"format_version":2,"bucket_set_id":"set","bucket_index":0,"updates_missing_objects":false}"#;
    assert_eq!(read_text(&*buckets[0], "identity").await.unwrap(), marker);
    buckets[0].put(&"identity".into(), marker.replace("false", "true").into()).await.unwrap();
    let (store, cell_path) = (open_store(&buckets, "set"), Path::from(format!("replicated/{}", PATHS[0])));
    store.put(&PATHS[0].into(), "old".into()).await.unwrap();
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    let old_cell = buckets[0].get(&cell_path).await.unwrap().bytes().await.unwrap();
    write_without_third_bucket(&buckets, "set").await;
    wipe_bucket(&*buckets[0]).await;
    // This is what the promise of a process with an outdated view does to such a bucket.
    buckets[0].put(&cell_path, old_cell.into()).await.unwrap();
    assert_eq!(read_text(&store, PATHS[0]).await.unwrap(), "set");
}

#[tokio::test(start_paused = true)]
async fn an_object_that_one_bucket_has_kept_is_listed_readable_and_deletable() {
    for index in 0..3 {
        let buckets = create_buckets("set").await;
        buckets[index].put(&format!("replicated/{}", PATHS[1]).into(), "kept".into()).await.unwrap();
        let store = open_store(&buckets, "set");
        assert_eq!(list_paths(&store).await.unwrap(), [PATHS[1]]);
        assert_eq!(read_text(&store, PATHS[1]).await.unwrap(), "kept");
        store.delete(&PATHS[1].into()).await.unwrap();
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        assert_eq!(list_paths(&*buckets[index]).await.unwrap(), ["identity"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_wrong_bucket_is_excluded_and_two_are_refused() {
    let (buckets, foreign_buckets) = (create_buckets("set").await, create_buckets("foreign").await);
    write_without_third_bucket(&foreign_buckets, "foreign").await;
    let foreign_paths = list_paths(&*foreign_buckets[0]).await.unwrap();
    write_without_third_bucket(&buckets, "set").await;
    for wrong_bucket in [create_bucket(), foreign_buckets[0].clone(), buckets[2].clone()] {
        let buckets = replace_bucket(&buckets, 0, wrong_bucket);
        let store = open_store(&buckets, "set");
        store.check_buckets().await.unwrap();
        let store_without_quorum = open_store(&replace_bucket(&buckets, 1, create_bucket()), "set");
        assert!(matches!(store_without_quorum.check_buckets().await, Err(ArchiveError::Invalid(_))));
        assert!(list_paths(&store_without_quorum).await.is_err());
        for path in PATHS {
            assert_eq!(read_text(&store, path).await.unwrap(), "set");
            let put = store_without_quorum.put(&format!("{path}-2").into(), "other".into()).await;
            assert!(matches!(put, Err(Error::Generic { .. })), "{put:?}");
            let read = read_text(&store_without_quorum, &format!("{path}-3")).await;
            assert!(matches!(read, Err(Error::Generic { .. })), "{read:?}");
        }
    }
    assert_eq!(list_paths(&*foreign_buckets[0]).await.unwrap(), foreign_paths);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_or_foreign_cell_has_no_vote() {
    let foreign_buckets = create_buckets("foreign").await;
    write_without_third_bucket(&foreign_buckets, "foreign").await;
    let path = Path::from(format!("replicated/{}", PATHS[0]));
    for content in [foreign_buckets[0].get(&path).await.unwrap().bytes().await.unwrap(), "damaged".into()] {
        let buckets = create_buckets("set").await;
        write_without_third_bucket(&buckets, "set").await;
        for (index, expected) in [(0, Some("set")), (1, None)] {
            buckets[index].put(&path, content.clone().into()).await.unwrap();
            assert_eq!(read_text(&open_store(&buckets, "set"), PATHS[0]).await.ok().as_deref(), expected);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn buckets_that_hold_other_data_are_not_initialized() {
    let buckets: Buckets = std::array::from_fn(|_| create_bucket());
    buckets[2].put(&"partitions/a".into(), "data".into()).await.unwrap();
    let error = open_store(&buckets, "set").initialize_buckets().await.unwrap_err();
    assert!(error.to_string().contains("bucket 2 is not empty"), "{error}");
    assert_eq!(list_paths(&*buckets[0]).await.unwrap(), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_listing_merges_the_pages_of_buckets_with_different_objects() {
    let buckets = create_buckets("set").await;
    let stores = [0, 1, 2].map(|index| open_store(&replace_bucket(&buckets, index, create_bucket()), "set"));
    let mut expected = Vec::new();
    for directory in ["logs", "segments"] {
        for index in 0..1700_usize {
            let path = format!("{directory}/{index:04}");
            stores[(index * index / 7) % 3].put(&path.as_str().into(), "value".into()).await.unwrap();
            match directory == "logs" && index % 5 == 0 {
                true => stores[index % 3].delete(&path.into()).await.unwrap(),
                false => expected.push(path),
            }
        }
    }
    for store in stores.iter().chain([&open_store(&buckets, "set")]) {
        assert_eq!(list_paths(store).await.unwrap(), expected);
        let listing = store.list_with_offset(None, &expected[99].as_str().into());
        let objects: Vec<_> = listing.try_collect().await.unwrap();
        assert!(objects.iter().map(|object| object.location.as_ref()).eq(&expected[100..]));
        assert!(objects.iter().all(|object| object.size == 5));
    }
}

#[tokio::test(start_paused = true)]
async fn a_replacement_refuses_a_wrong_bucket_and_writes_nothing() {
    let (buckets, foreign_buckets, used_bucket) =
        (create_buckets("set").await, create_buckets("foreign").await, create_bucket());
    used_bucket.put(&"photos/a".into(), "data".into()).await.unwrap();
    let marker = read_text(&*buckets[2], "identity").await.unwrap();
    for (first, second, expected) in [
        (used_bucket, buckets[1].clone(), "bucket 0 is not empty"),
        (foreign_buckets[0].clone(), buckets[1].clone(), "of the set \"foreign\""),
        (buckets[1].clone(), buckets[1].clone(), "bucket 0 has the marker of bucket 1"),
        (create_bucket(), create_bucket(), "bucket 1 has no marker"),
    ] {
        let paths = list_paths(&*first).await.unwrap();
        let store = open_store(&[first.clone(), second, buckets[2].clone()], "set");
        let error = store.replace_bucket(0, async { Ok(()) }, |_| {}).await.unwrap_err();
        assert!(matches!(&error, ArchiveError::Invalid(message) if message.contains(expected)), "{error}");
        assert_eq!(list_paths(&*first).await.unwrap(), paths);
        assert_eq!(read_text(&*buckets[2], "identity").await.unwrap(), marker);
    }
}

#[tokio::test(start_paused = true)]
async fn an_interrupted_replacement_keeps_its_copies_and_covers_every_page() {
    let buckets = create_buckets("set").await;
    let old_store = open_store(&replace_bucket(&buckets, 2, create_bucket()), "set");
    let mut expected = Vec::new();
    for path in ["logs", "segments"]
        .into_iter()
        .flat_map(|name| (0..1200).map(move |index| format!("{name}/{index:04}")))
    {
        old_store.put(&path.as_str().into(), "value".into()).await.unwrap();
        expected.push(path);
    }
    // Without a delay the copies would not yield to the interruption.
    let delays =
        ThrottleConfig { wait_put_per_call: std::time::Duration::from_millis(1), ..Default::default() };
    let buckets = replace_bucket(&buckets, 0, Arc::new(ThrottledStore::new(create_bucket(), delays)));
    let (store, interruption) = (open_store(&buckets, "set"), tokio::sync::Notify::new());
    let report_progress = |report: &TransferReport| {
        if report.copied_object_count == 100 {
            interruption.notify_one();
        }
    };
    tokio::select! {
        biased;
        () = interruption.notified() => {}
        result = store.replace_bucket(0, async { Ok(()) }, report_progress) => panic!("{result:?}"),
    }
    let error = store.replace_bucket(1, async { Ok(()) }, |_| {}).await.unwrap_err();
    assert!(error.to_string().contains("has not completed"), "{error}");
    let cell = buckets[1].head(&"replicated/logs/0000".into()).await.unwrap();
    let report = store.replace_bucket(0, async { Ok(()) }, |_| {}).await.unwrap().unwrap();
    assert_eq!(buckets[1].head(&cell.location).await.unwrap(), cell, "the rerun has repeated a round");
    assert_eq!(report.manifest_count, 1200);
    assert!(report.copied_object_count <= 1100, "{report:?}");
    wipe_bucket(&*buckets[1]).await;
    assert_eq!(list_paths(&open_store(&buckets, "set")).await.unwrap(), expected);
}

#[tokio::test(start_paused = true)]
async fn a_resumed_backup_completes_the_objects_that_reached_only_one_bucket() {
    let open_archive = |store: Arc<dyn ObjectStore>| {
        Archive::new(store, ArchiveConfig::default(), Arc::new(SeededEnvironment::new(0)), TaskScope::new())
    };
    let paths = ["application/bundles/a", "layers/a", "segments/a"];
    for index in 0..3 {
        let (source, buckets) = (open_archive(create_bucket()), create_buckets("set").await);
        for path in paths {
            source.put_object(path, "data").await.unwrap();
            // An earlier run ended between the two puts of the object.
            buckets[index].put(&format!("replicated/{path}").into(), "data".into()).await.unwrap();
        }
        let target = open_archive(Arc::new(open_store(&buckets, "set")));
        source.copy_objects(&target, "identity", |_| {}).await.unwrap();
        wipe_bucket(&*buckets[index]).await;
        for path in paths {
            let text = read_text(&open_store(&buckets, "set"), path).await;
            assert_eq!(text.ok().as_deref(), Some("data"), "{path} after the loss of bucket {index}");
        }
    }
}
