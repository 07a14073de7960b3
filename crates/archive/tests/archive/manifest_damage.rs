//! A partition manifest that is missing or rolled back is an error, and never an earlier state.

use std::collections::BTreeMap;

use object_store::ObjectStoreExt;
use pindb_archive::RestoreTarget;
use pindb_protocol::partition_manifest::PartitionManifest;

use crate::faulty_store::FaultyStore;
use crate::host::{ROOT_PARTITION, TestCluster, create_eager_config, sleep_seconds};
use crate::model::{Model, create_key};

#[tokio::test(start_paused = true)]
async fn a_manifest_from_before_a_checkpoint_failover_or_split_is_reported() {
    let store = FaultyStore::new(1);
    let cluster = TestCluster::new(store.clone(), create_eager_config(1000), 1);
    let (mut host, mut model) = (cluster.start_first_host(1).await, Model::new(1));
    let mut versions: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for step in 0..5 {
        for &partition in host.partitions.keys() {
            let content = store.read_object(&format!("partitions/{partition}").into()).await;
            versions.entry(partition).or_default().push(content);
        }
        if step == 2 {
            host = cluster.fail_over(host).await;
        } else if step == 3 {
            for child in host.release_partition(&mut model, ROOT_PARTITION, true).await {
                host.claim_partition(child.partition, child.epoch, None).await;
            }
        }
        (0..16).for_each(|index| host.append_commit(&mut model, &create_key(index), 2));
        host.archive_tail().await;
        sleep_seconds(30).await;
    }
    drop(host);
    assert_eq!(versions.len(), 3);
    for (partition, contents) in versions {
        let path = format!("partitions/{partition}").into();
        let original = store.read_object(&path).await;
        for replacement in contents.into_iter().map(Some).chain([None]) {
            match replacement {
                Some(content) => drop(store.objects.put(&path, content.into()).await.unwrap()),
                None => store.objects.delete(&path).await.unwrap(),
            }
            let archive = cluster.create_archive();
            let key = model.entities.keys().find(|key| partition.contains(key)).unwrap();
            for error in [
                archive.list_entities(ROOT_PARTITION).await.err(),
                archive.restore_entity_at(ROOT_PARTITION, key, RestoreTarget::Latest).await.err(),
                archive.create_partition_manifest(PartitionManifest::new(partition)).await.err(),
            ] {
                assert!(error.unwrap().to_string().contains(path.as_ref()), "{path}");
            }
        }
        store.objects.put(&path, original.into()).await.unwrap();
    }
    assert_eq!(cluster.create_archive().verify_contents(|_, _| {}).await.unwrap().problems, [""; 0]);
}
