//! The check of each copy on three buckets.

use std::sync::Arc;

use futures::TryStreamExt;
use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};
use pindb_archive::{ArchiveConfig, ReplicatedStore};
use pindb_executor::SeededEnvironment;

use crate::host::{TestCluster, sleep_seconds};
use crate::model::{Model, create_key};

#[tokio::test(start_paused = true)]
async fn damage_to_any_copy_on_any_bucket_is_reported() {
    let buckets: [Arc<dyn ObjectStore>; 3] = std::array::from_fn(|_| Arc::new(InMemory::new()) as _);
    let open_store = || ReplicatedStore::new(buckets.clone(), "set", Arc::new(SeededEnvironment::new(1)));
    open_store().initialize_buckets().await.unwrap();
    let config = ArchiveConfig { checkpoint_age_seconds: 1, ..ArchiveConfig::default() };
    let mut host = TestCluster::new(Arc::new(open_store()), config, 1).start_first_host(1).await;
    host.append_commit(&mut Model::new(1), &create_key(0), 2);
    host.archive_tail().await;
    sleep_seconds(30).await;
    let report = open_store().verify_copies().await.unwrap();
    assert!(report.problems.is_empty() && report.bucket_errors.is_empty(), "{report:?}");

    let mut damaged_paths = String::new();
    for (index, bucket) in buckets.iter().enumerate() {
        for object in bucket.list(None).try_collect::<Vec<_>>().await.unwrap() {
            let original = bucket.get(&object.location).await.unwrap().bytes().await.unwrap();
            bucket.put(&object.location, original.slice(..original.len() - 1).into()).await.unwrap();
            let report = open_store().verify_copies().await.unwrap();
            match object.location.as_ref().split_once('/') {
                // The object is the bucket's marker.
                None => assert!(report.bucket_errors.keys().eq([&index]), "{report:?}"),
                Some((_, path)) if path.starts_with("checks/") => {}
                Some((_, path)) => {
                    let [problem] = &report.problems[..] else { panic!("{path}: {report:?}") };
                    assert!(
                        problem.contains(path) && problem.contains(&format!("bucket {index}")),
                        "{problem}"
                    );
                    damaged_paths += path;
                    let stored = bucket.get(&object.location).await.unwrap().bytes().await.unwrap();
                    let is_immutable = path.starts_with("segments/") || path.starts_with("layers/");
                    assert_eq!(stored == original, is_immutable, "the repair of {path}");
                }
            }
            bucket.put(&object.location, original.into()).await.unwrap();
        }
    }
    assert!(
        ["segments/", "layers/", "partitions/"].iter().all(|directory| damaged_paths.contains(directory))
    );
}
