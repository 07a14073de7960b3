//! Reads that return wrong bytes of an intact object.

use std::time::Duration;

use object_store::ObjectStoreExt;
use pindb_archive::ArchiveConfig;

use crate::faulty_store::FaultyStore;
use crate::host::{ROOT_PARTITION, TestCluster, create_eager_config, sleep_seconds};
use crate::model::{Model, create_key};

#[tokio::test(start_paused = true)]
async fn a_retained_segment_survives_reads_that_look_like_damage() {
    check_segment_retention(Duration::from_millis(1700), 50).await;
}

#[tokio::test(start_paused = true)]
async fn a_retained_segment_survives_wrong_bytes_for_several_retention_windows() {
    check_segment_retention(Duration::from_secs(300), 1).await;
}

/// Reads of a retained segment return wrong bytes for `interval`, then correct ones for `interval`, `cycle_count` times.
async fn check_segment_retention(interval: Duration, cycle_count: usize) {
    let store = FaultyStore::new(1);
    let config = ArchiveConfig { merge_segment_count: 0, ..create_eager_config(60) };
    let cluster = TestCluster::new(store.clone(), config, 1);
    let (mut host, mut model) = (cluster.start_first_host(1).await, Model::new(1));
    let mut children = host.release_partition(&mut model, ROOT_PARTITION, true).await;
    // The first child must not be the log's collector, since it is released.
    children.sort_by_key(|child| {
        (child.partition.first_hash..=child.partition.last_hash).contains(&host.log_id.0)
    });
    for child in &children {
        host.claim_partition(child.partition, child.epoch, None).await;
        let key = (0..).map(create_key).find(|key| child.partition.contains(key)).unwrap();
        host.append_commit(&mut model, &key, 1);
        host.archive_tail().await;
    }
    sleep_seconds(30).await;
    // Without an owner its restore points stay, so the first segment is needed for longer than the second.
    host.release_partition(&mut model, children[0].partition, false).await;
    let _host = cluster.fail_over(host).await;
    let path = store.list_objects("segments").await.remove(0).location;
    let intact = store.read_object(&path).await;
    let mut damaged = intact.to_vec();
    *damaged.iter_mut().nth_back(8).unwrap() ^= 1;
    sleep_seconds(100).await;
    for _ in 0..cycle_count {
        for content in [damaged.clone().into(), intact.clone()] {
            store.objects.head(&path).await.expect("the segment was deleted");
            store.objects.put(&path, content.into()).await.unwrap();
            tokio::time::sleep(interval).await;
        }
    }
}
