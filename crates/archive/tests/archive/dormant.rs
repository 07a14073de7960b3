//! What dormant entities and deleted names cost, and that their data is erased and their damage reported.

use std::collections::BTreeSet;
use std::ops::{Bound, Range};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use object_store::ObjectStoreExt;
use pindb_archive::{ArchiveConfig, CatchUpMode, PartitionArchive, PartitionStandby, RestoreTarget};
use pindb_protocol::partition_manifest::{LayerKind, LayerReference};
use pindb_protocol::{PartitionId, PartitionSource, ProtocolVersion, RestoreError, RestoredPages};

use crate::faulty_disk::FaultyDisk;
use crate::faulty_store::FaultyStore;
use crate::host::{
    Host, ROOT_PARTITION, TestCluster, collect_entities, create_eager_config, enable_eager_demotion,
    sleep_seconds,
};
use crate::model::{Model, assert_commit, create_key};

struct Fixture {
    store: Arc<FaultyStore>,
    cluster: TestCluster,
    host: Host,
    model: Model,
}

fn create_config(retention_seconds: u64) -> ArchiveConfig {
    enable_eager_demotion(create_eager_config(retention_seconds), 0)
}

impl Fixture {
    async fn new(config: ArchiveConfig) -> Self {
        let store = FaultyStore::new(1);
        let cluster = TestCluster::new(store.clone(), config, 1);
        let model = Model { is_purged: true, ..Model::new(1) };
        Self { store, host: cluster.start_first_host(1).await, cluster, model }
    }

    fn get_source(&self) -> Arc<PartitionArchive> {
        self.host.partitions[&ROOT_PARTITION].1.clone()
    }

    async fn archive_commits(&mut self, indexes: Range<usize>, page_count: usize) {
        indexes.for_each(|index| self.host.append_commit(&mut self.model, &create_key(index), page_count));
        self.host.archive_tail().await;
    }

    /// Also waits for the checkpoint, and for the demotion if one follows.
    async fn write_entities(&mut self, indexes: Range<usize>, page_count: usize) {
        self.archive_commits(indexes, page_count).await;
        sleep_seconds(30).await;
    }

    fn count_active_names(&self) -> usize {
        let mut count = 0;
        self.get_source().visit_active_entities(&mut |_, _| count += 1);
        count
    }

    fn list_layers(&self, kind: LayerKind) -> Vec<LayerReference> {
        let layers = self.get_source().get_manifest().checkpoint.dormant_layers;
        layers.into_iter().filter(|layer| layer.id.kind == kind).collect()
    }

    async fn count_reads<T>(&self, operation: impl Future<Output = T>) -> (T, u64) {
        let initial_count = self.store.state.lock().get_count;
        (operation.await, self.store.state.lock().get_count - initial_count)
    }

    /// Flips a bit of the only layer of kind `Dormant`.
    async fn damage_layer(&self, get_offset: impl Fn(&LayerReference) -> u64) -> String {
        let [layer] = self.list_layers(LayerKind::Dormant)[..] else { panic!("expected one layer") };
        self.flip_bit(&layer, get_offset(&layer)).await
    }

    /// Returns the path of `layer`, which must have one part.
    async fn flip_bit(&self, layer: &LayerReference, offset: u64) -> String {
        let objects = self.store.list_objects("layers").await;
        let name = format!("{:016x}", layer.id.nonce);
        let path = &objects.iter().find(|object| object.location.as_ref().contains(&name)).unwrap().location;
        let mut content = self.store.read_object(path).await.to_vec();
        content[offset as usize] ^= 1;
        self.store.objects.put(path, content.into()).await.unwrap();
        path.to_string()
    }

    /// The model's entities with an alarm that `stream_due_entities` omits, and the number of its errors.
    async fn count_missing_alarms(&self) -> (usize, usize) {
        let batches = self.get_source().stream_due_entities(0..u64::MAX).collect::<Vec<_>>().await;
        let keys = BTreeSet::from_iter(batches.iter().flatten().flatten().map(|entity| &entity.0));
        let missing_entities = self.model.entities.iter().filter(|(key, entity)| {
            let metadata = entity.history.last().unwrap();
            metadata.exists() && metadata.alarm_time_ms.is_some() && !keys.contains(key)
        });
        (missing_entities.count(), batches.iter().filter(|batch| batch.is_err()).count())
    }

    async fn list_problems(&self) -> String {
        self.cluster.create_archive().verify_contents(|_, _| {}).await.unwrap().problems.concat()
    }
}

#[tokio::test(start_paused = true)]
async fn a_dormant_entity_takes_one_read_and_a_new_name_none() {
    let mut fixture = Fixture::new(create_config(10_000)).await;
    fixture.write_entities(0..300, 3).await;
    fixture.write_entities(300..600, 0).await;
    assert_eq!(fixture.count_active_names(), 0);
    fixture.host = fixture.cluster.fail_over(fixture.host).await;
    sleep_seconds(30).await;
    let source = fixture.get_source();
    source.stop();
    for key in [7, 407].map(create_key) {
        let pin = source.pin_entity(&key);
        assert!(source.is_dormant(&key));
        let (restored, read_count) = fixture.count_reads(source.restore_entity(&key)).await;
        fixture.model.assert_current(&restored.unwrap()).await;
        assert_eq!((read_count, source.is_dormant(&key)), (1, false));
        assert_eq!(source.get_metadata(&key).as_ref(), fixture.model.entities[&key].history.last());
        drop(pin);
        assert_eq!(source.get_metadata(&key), None);
    }
    assert!((600..1600).map(create_key).all(|key| !source.is_dormant(&key)));
}

#[tokio::test(start_paused = true)]
async fn no_entity_becomes_dormant_before_protocol_version_4() {
    let mut fixture = Fixture::new(create_config(10_000)).await;
    *fixture.cluster.version.lock() = ProtocolVersion::V3;
    fixture.write_entities(0..20, 3).await;
    assert_eq!((fixture.count_active_names(), fixture.list_layers(LayerKind::Dormant).len()), (20, 0));
    *fixture.cluster.version.lock() = ProtocolVersion::V4;
    sleep_seconds(30).await;
    assert_eq!(fixture.count_active_names(), 0);
    fixture.host.assert_contents(&fixture.model).await;
}

#[tokio::test(start_paused = true)]
async fn an_entity_stays_active_while_it_is_pinned_or_recently_used() {
    let config =
        ArchiveConfig { dormant_after_seconds: 100, max_active_entities: 1000, ..create_config(10_000) };
    let mut fixture = Fixture::new(config).await;
    fixture.write_entities(0..10, 3).await;
    let source = fixture.get_source();
    let _pin = source.pin_entity(&create_key(0));
    sleep_seconds(50).await;
    assert!(!source.is_dormant(&create_key(1)));
    assert_eq!(fixture.count_active_names(), 10);
    sleep_seconds(50).await;
    assert_eq!(fixture.count_active_names(), 2);
    sleep_seconds(100).await;
    assert_eq!(fixture.count_active_names(), 1);
}

#[tokio::test(start_paused = true)]
async fn idle_entities_become_dormant_whatever_the_excess_of_active_ones() {
    for max_active_entities in [100, 39, 20] {
        let config = ArchiveConfig {
            dormant_after_seconds: 100,
            max_active_entities,
            min_demoted_names: 25,
            ..create_config(10_000)
        };
        let mut fixture = Fixture::new(config).await;
        fixture.write_entities(0..40, 2).await;
        assert_eq!(fixture.count_active_names(), 40);
        sleep_seconds(100).await;
        assert_eq!(fixture.count_active_names(), 0, "max_active_entities = {max_active_entities}");
    }
}

/// Splits the partition of the lowest hashes in half `count` times. The owner then does no maintenance.
async fn split_repeatedly(fixture: &mut Fixture, count: u32) {
    for index in 0..count {
        let partition = PartitionId { last_hash: u64::MAX >> index, ..ROOT_PARTITION };
        for child in fixture.host.release_partition(&mut fixture.model, partition, true).await {
            fixture.host.claim_partition(child.partition, child.epoch, None).await;
            fixture.host.partitions[&child.partition].1.stop();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn partitions_share_an_inherited_index_and_a_listing_reads_its_names_on_demand() {
    let mut fixture = Fixture::new(create_config(10_000)).await;
    fixture.write_entities(0..300, 2).await;
    split_repeatedly(&mut fixture, 16).await;
    sleep_seconds(30).await;
    let partition = PartitionId { last_hash: u64::MAX >> 16, ..ROOT_PARTITION };
    let mut batches = fixture.host.partitions[&partition].1.stream_key_range(Bound::Unbounded);
    let (batch, read_count) = fixture.count_reads(batches.try_next()).await;
    assert!(matches!(&batch.unwrap().unwrap()[..], [(_, metadata)] if !metadata.exists()));
    assert_eq!(read_count, 1);

    let (manifest, archive) = (fixture.host.partitions[&partition].1.get_manifest(), &fixture.host.archive);
    let source = archive.open_partition(&manifest, &[]).await.unwrap();
    source.stop();
    assert!(!source.is_dormant(&create_key(1000)), "the index must be loaded already");
    fixture.host.assert_contents(&fixture.model).await;
}

#[tokio::test(start_paused = true)]
async fn a_partition_rewrites_an_inherited_layer_of_which_it_has_at_most_a_quarter() {
    let mut fixture = Fixture::new(create_config(10_000)).await;
    fixture.write_entities(0..300, 2).await;
    split_repeatedly(&mut fixture, 4).await;
    fixture.host = fixture.cluster.fail_over(fixture.host).await;
    sleep_seconds(30).await;
    for (partition, (_, source)) in &fixture.host.partitions {
        let layers = source.get_manifest().checkpoint.dormant_layers;
        let expected = if partition.last_hash == u64::MAX { ROOT_PARTITION } else { *partition };
        assert_eq!(Vec::from_iter(layers.iter().map(|layer| layer.id.partition)), [expected]);
    }
    fixture.host.assert_contents(&fixture.model).await;
}

#[tokio::test(start_paused = true)]
async fn an_entity_is_restored_without_the_object_store_from_half_an_hour_before_its_alarm() {
    let mut fixture =
        Fixture::new(ArchiveConfig { garbage_collection_interval_seconds: 0, ..create_config(100_000) })
            .await;
    let directory = tempfile::tempdir().unwrap();
    fixture.host.archive.attach_disk_cache(FaultyDisk::open(directory.path())).unwrap();
    fixture.host.release_partition(&mut fixture.model, ROOT_PARTITION, false).await;
    fixture.host.claim_partition(ROOT_PARTITION, pindb_protocol::Epoch(1), None).await;
    let count_entities_on_disk = |fixture: &Fixture, indexes: Range<usize>| {
        indexes.filter(|&index| fixture.get_source().is_entity_on_disk(&create_key(index), u64::MAX)).count()
    };
    fixture.model.alarm_delay_ms = 5_400_000;
    for index in 0..40 {
        fixture.host.append_commit(&mut fixture.model, &create_key(index).to_key_store(), 2);
    }
    fixture.write_entities(0..40, 2).await;
    assert_eq!((fixture.count_active_names(), count_entities_on_disk(&fixture, 0..40)), (0, 0));
    sleep_seconds(3500).await;
    // These alarms are near when their entities become dormant.
    fixture.model.alarm_delay_ms = 1_800_000;
    fixture.write_entities(40..80, 2).await;
    assert_eq!(fixture.count_active_names(), 0);

    let source = fixture.get_source();
    source.stop();
    fixture.store.state.lock().is_silent = true;
    let due_entities =
        fixture.model.entities.iter().filter(|(_, entity)| entity.history[0].alarm_time_ms.is_some());
    let due_keys = Vec::from_iter(due_entities.map(|(key, _)| key));
    assert!(due_keys.len() > 20);
    for key in due_keys {
        let _pin = source.pin_entity(key);
        fixture.model.assert_current(&source.restore_entity(key).await.unwrap()).await;
        source.restore_entity(&key.to_key_store()).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn new_and_deleted_names_rewrite_no_dormant_entity_and_slow_no_listing() {
    let mut fixture = Fixture::new(ArchiveConfig { max_active_entities: 100, ..create_config(100) }).await;
    fixture.write_entities(0..400, 2).await;
    let layers = fixture.list_layers(LayerKind::Dormant);
    let list_entities =
        |source: Arc<PartitionArchive>| collect_entities(source.stream_key_range(Bound::Unbounded));
    for round in 0..32 {
        let indexes = 1000 + round * 50..1050 + round * 50;
        fixture.archive_commits(indexes.clone(), 2).await;
        fixture.write_entities(indexes, 0).await;
        assert!(fixture.count_active_names() <= 100);
    }
    assert!(layers.iter().all(|layer| fixture.list_layers(LayerKind::Dormant).contains(layer)));
    assert!(fixture.list_layers(LayerKind::Deleted).len() <= 8);
    assert_eq!(list_entities(fixture.get_source()).await.len(), 400);
    fixture.host.assert_contents(&fixture.model).await;
}

#[tokio::test(start_paused = true)]
async fn replaced_and_deleted_snapshots_leave_the_object_store() {
    // The entities become active with one page, become dormant again with one page, or are deleted.
    for (page_count, max_active_entities) in [(1, 1000), (1, 0), (0, 0)] {
        let config = ArchiveConfig { dormant_after_seconds: 20, max_active_entities, ..create_config(100) };
        let mut fixture = Fixture::new(config).await;
        fixture.model.has_full_pages = true;
        fixture.write_entities(0..40, 20).await;
        sleep_seconds(300).await;
        assert_eq!(fixture.count_active_names(), 0);
        let source = fixture.get_source();
        let _pins = Vec::from_iter((0..39).map(|index| source.pin_entity(&create_key(index))));
        fixture.archive_commits(0..39, page_count).await;
        sleep_seconds(220).await;
        let stored_bytes: u64 =
            fixture.store.list_objects("layers").await.iter().map(|object| object.size).sum();
        assert!(stored_bytes < (20 + 39 * page_count as u64 + 8) * 4096, "{stored_bytes} bytes remain");
        assert_eq!(fixture.list_layers(LayerKind::Deleted).len(), usize::from(page_count == 0));
        fixture.host.assert_contents(&fixture.model).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_database_that_may_be_paged_in_stays_active_while_it_is_pinned() {
    let mut fixture = Fixture::new(create_config(0)).await;
    let pins = [0, 1].map(|index| fixture.get_source().pin_entity(&create_key(index)));
    fixture.archive_commits(0..1, 3).await;
    fixture.write_entities(1..2, 300).await;
    assert_eq!(fixture.count_active_names(), 1);
    drop(pins);
    sleep_seconds(30).await;
    assert_eq!(fixture.count_active_names(), 0);
}

#[tokio::test(start_paused = true)]
async fn pages_on_demand_outlast_the_demotion_of_their_entity() {
    let mut fixture = Fixture::new(create_config(0)).await;
    let directory = tempfile::tempdir().unwrap();
    fixture.host.archive.attach_disk_cache(FaultyDisk::open(directory.path())).unwrap();
    *fixture.cluster.version.lock() = ProtocolVersion::V3;
    fixture.write_entities(0..1, 300).await;
    let restored = fixture.host.restore_entity(&create_key(0)).await.unwrap();
    assert!(matches!(restored.pages, pindb_protocol::RestoredPages::OnDemand(_)));
    *fixture.cluster.version.lock() = ProtocolVersion::V4;
    sleep_seconds(60).await;
    assert_eq!(fixture.count_active_names(), 0);
    fixture.model.assert_current(&restored).await;
}

#[tokio::test(start_paused = true)]
async fn a_standby_has_the_snapshots_of_awakened_entities_and_no_others() {
    let mut fixture = Fixture::new(create_config(0)).await;
    let (successor, directory) = (fixture.cluster.start_host().await, tempfile::tempdir().unwrap());
    successor.archive.attach_disk_cache(FaultyDisk::open(directory.path())).unwrap();
    let standby = PartitionStandby::new(&successor.archive, ROOT_PARTITION);
    let catch_up = async |fixture: &Fixture| {
        let log = fixture.host.archive.get_known_log_manifest(fixture.host.log_id).unwrap();
        let (manifest, busy_keys) = (fixture.get_source().get_manifest(), [0, 50].map(create_key));
        standby.catch_up(&manifest, &log, &busy_keys, CatchUpMode::Background, &|| false).await.unwrap();
        (manifest, log)
    };
    fixture.archive_commits(0..100, 3).await;
    catch_up(&fixture).await;
    // The standby misses these commits, and sees only their demotion.
    fixture.write_entities(0..100, 4).await;
    fixture.get_source().stop();
    fixture.archive_commits(0..5, 5).await;
    let (manifest, log) = catch_up(&fixture).await;
    assert_eq!((standby.count_active_names(), standby.count_prepared_entities() > 0), (5, true));
    let source = successor
        .archive
        .open_partition_with_standby(&manifest, std::slice::from_ref(&*log), Some(&standby))
        .await
        .unwrap();
    source.stop();
    for (index, expected_read_count) in [(0, 0), (3, 0), (50, 1), (70, 1)] {
        let (restored, read_count) = fixture.count_reads(source.restore_entity(&create_key(index))).await;
        fixture.model.assert_current(&restored.unwrap()).await;
        assert_eq!(read_count, expected_read_count, "entity {index}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_export_continues_after_a_merge_has_deleted_its_layers() {
    let mut fixture = Fixture::new(create_config(0)).await;
    fixture.write_entities(0..200, 2).await;
    let archive = fixture.cluster.create_archive();
    let mut entities = archive.restore_partition(ROOT_PARTITION, &|_, _| true).await.unwrap();
    let mut keys = vec![entities.next().await.unwrap().unwrap().key];
    fixture.write_entities(0..100, 3).await;
    fixture.archive_commits(100..150, 3).await;
    keys.extend(entities.map_ok(|entity| entity.key).try_collect::<Vec<_>>().await.unwrap());
    keys.sort();
    assert!(keys.iter().eq(fixture.model.entities.keys()));
    assert_eq!(archive.list_entities(ROOT_PARTITION).await.unwrap().len(), 200);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_snapshot_fails_only_its_entity_which_can_be_deleted() {
    let mut fixture = Fixture::new(create_config(0)).await;
    fixture.write_entities(0..20, 2).await;
    let path = fixture.damage_layer(|_| 20).await;
    assert!(fixture.list_problems().await.contains(&path));
    let (source, mut damaged_indexes) = (fixture.get_source(), BTreeSet::new());
    for index in 0..20 {
        let key = create_key(index);
        let _pin = source.pin_entity(&key);
        match source.restore_entity(&key).await {
            Err(RestoreError::Corrupt(_)) => _ = damaged_indexes.insert(index),
            result => fixture.model.assert_current(&result.unwrap()).await,
        }
        assert_eq!(source.get_metadata(&key).as_ref(), fixture.model.entities[&key].history.last());
    }
    assert_eq!(damaged_indexes.len(), 1);
    let index = damaged_indexes.pop_first().unwrap();
    fixture.write_entities(index..index + 1, 0).await;
    sleep_seconds(100).await;
    fixture.host.assert_contents(&fixture.model).await;
    assert_eq!(fixture.list_problems().await, "");
}

#[tokio::test(start_paused = true)]
async fn a_damaged_index_is_rebuilt_and_its_layer_replaced() {
    let mut fixture = Fixture::new(create_config(0)).await;
    fixture.write_entities(0..20, 2).await;
    let path = fixture.damage_layer(|layer| layer.index_offset + 20).await;
    assert!(fixture.list_problems().await.contains(&path));
    fixture.host = fixture.cluster.fail_over(fixture.host).await;
    fixture.host.assert_contents(&fixture.model).await;
    sleep_seconds(60).await;
    assert_eq!(fixture.list_problems().await, "");
}

#[tokio::test(start_paused = true)]
async fn a_damaged_snapshot_hides_no_alarm() {
    let mut fixture = Fixture::new(create_config(10_000)).await;
    fixture.write_entities(0..40, 2).await;
    let layers = fixture.list_layers(LayerKind::Dormant);
    // With a second snapshot of each entity, its latest commit needs a lookup in both layers.
    fixture.write_entities(0..40, 3).await;
    fixture.get_source().stop();
    let layer = fixture.list_layers(LayerKind::Dormant).into_iter().find(|layer| !layers.contains(layer));
    for offset in (20..2000).step_by(200) {
        fixture.flip_bit(&layer.unwrap(), offset).await;
    }
    assert_eq!(fixture.count_missing_alarms().await, (0, 0));
}

#[tokio::test(start_paused = true)]
async fn a_damaged_block_of_alarms_hides_only_its_own_until_it_is_rebuilt() {
    let mut fixture = Fixture::new(create_config(10_000)).await;
    fixture.write_entities(0..40, 2).await;
    let path = fixture.damage_layer(|layer| layer.index_offset - 200).await;
    fixture.write_entities(40..80, 2).await;
    assert!(fixture.list_problems().await.contains(&path));
    let (missing_count, error_count) = fixture.count_missing_alarms().await;
    assert!((1..=2).contains(&missing_count), "{missing_count} alarms are missing");
    assert_eq!(error_count, 1);
    sleep_seconds(70).await;
    assert_eq!(fixture.count_missing_alarms().await, (0, 0));
    fixture.host.assert_contents(&fixture.model).await;
}

#[tokio::test(start_paused = true)]
async fn a_damaged_block_of_names_fails_listings_until_it_is_rebuilt() {
    let mut fixture = Fixture::new(create_config(10_000)).await;
    fixture.write_entities(0..40, 2).await;
    let [layer] = fixture.list_layers(LayerKind::Dormant)[..] else { panic!("expected one layer") };
    let list_entities = async |fixture: &Fixture| {
        fixture
            .get_source()
            .stream_key_range(Bound::Unbounded)
            .try_concat()
            .await
            .map(|entities| entities.len())
    };
    // The names precede the alarms, of which half of the entities have one.
    fixture.flip_bit(&layer, layer.index_offset - 2000).await;
    assert!(matches!(list_entities(&fixture).await, Err(RestoreError::Corrupt(_))));
    sleep_seconds(70).await;
    assert_eq!(list_entities(&fixture).await.unwrap(), 40);
    fixture.host.assert_contents(&fixture.model).await;
}

#[tokio::test(start_paused = true)]
async fn a_damaged_snapshot_does_not_stop_the_merges_of_other_kinds() {
    let mut fixture = Fixture::new(create_config(0)).await;
    fixture.write_entities(0..20, 2).await;
    let path = fixture.damage_layer(|_| 20).await;
    let last_index = (0..20).max_by_key(|&index| create_key(index).partition_hash()).unwrap();
    // The replaced snapshot makes a merge of the damaged layer due.
    fixture.write_entities(last_index..last_index + 1, 3).await;
    for index in 100..124 {
        fixture.write_entities(index..index + 1, 0).await;
    }
    assert!(fixture.list_problems().await.contains(&path));
    let layer_count = fixture.list_layers(LayerKind::Deleted).len();
    assert!(layer_count <= 8, "layer_count is {layer_count}");
}

#[tokio::test(start_paused = true)]
async fn a_lost_layer_fails_at_once_the_names_that_may_need_it_until_it_is_put_back() {
    for is_missing in [true, false] {
        let mut fixture = Fixture::new(create_config(10_000)).await;
        fixture.write_entities(0..20, 2).await;
        fixture.get_source().stop();
        // Entity 0 continues from its snapshot, and the segment has all commits of entity 50.
        fixture.archive_commits(0..1, 3).await;
        fixture.archive_commits(50..51, 3).await;
        let objects = fixture.store.objects.fork();
        let path = fixture.damage_layer(|_| 20).await;
        fixture.damage_layer(|layer| layer.index_offset + 20).await;
        let location = path.as_str().into();
        if is_missing {
            fixture.store.objects.delete(&location).await.unwrap();
        }
        fixture.host = fixture.cluster.fail_over(fixture.host).await;
        let source = fixture.get_source();
        source.stop();
        fixture.model.assert_current(&source.restore_entity(&create_key(50)).await.unwrap()).await;

        let assert_damaged = async |index| {
            let key = create_key(index);
            let _pin = source.pin_entity(&key);
            let result = source.restore_entity(&key).await;
            assert!(
                matches!(result, Err(RestoreError::Corrupt(message)) if message.contains(&path)),
                "{key}"
            );
            assert!(index == 0 || source.is_dormant(&key), "{key} counts as new");
        };
        assert_damaged(0).await;
        let restores = futures::future::join_all((1..20).chain(100..200).map(assert_damaged));
        assert_eq!(fixture.count_reads(restores).await.1, 0);

        let content = objects.get(&location).await.unwrap().bytes().await.unwrap();
        fixture.store.objects.put(&location, content.into()).await.unwrap();
        sleep_seconds(3).await;
        _ = source.restore_entity(&create_key(0)).await;
        sleep_seconds(1).await;
        fixture.host.assert_contents(&fixture.model).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_snapshot_prevents_no_restore_of_a_commit_after_a_deletion() {
    let (mut fixture, key) = (Fixture::new(create_config(10_000)).await, create_key(0));
    fixture.write_entities(0..1, 2).await;
    fixture.get_source().stop();
    fixture.damage_layer(|_| 20).await;
    let archive = fixture.cluster.create_archive();
    let restore_latest = || archive.restore_entity_at(ROOT_PARTITION, &key, RestoreTarget::Latest);
    assert!(restore_latest().await.is_err_and(|error| error.is_damage()));
    fixture.archive_commits(0..1, 0).await;
    fixture.archive_commits(0..1, 3).await;
    fixture.model.assert_current(&restore_latest().await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn a_peek_reads_the_latest_page_from_segments_checkpoints_and_dormant_layers() {
    for max_active_entities in [0, 1000] {
        // Only the age of a commit starts a checkpoint, so one that is a second old is in a segment.
        let config =
            ArchiveConfig { max_active_entities, checkpoint_replay_kib: 1 << 20, ..create_config(10_000) };
        let mut fixture = Fixture::new(config).await;
        for (page_count, delay_seconds) in
            [(257, 1), (257, 30), (513, 1), (257, 30), (0, 1), (257, 1), (257, 30)]
        {
            // This commit has two fragments.
            fixture.host.start_commit(&mut fixture.model, &create_key(3), page_count);
            for max_bytes in [101, usize::MAX].into_iter().skip(usize::from(page_count == 0)) {
                fixture.host.append_fragment(&mut fixture.model, &create_key(3), max_bytes);
            }
            fixture.archive_commits(0..3, page_count).await;
            sleep_seconds(delay_seconds).await;
            let active_count = fixture.count_active_names();
            for (key, entity) in &fixture.model.entities {
                assert_eq!(fixture.get_source().peek_page(key, page_count as u32).await, Ok(None));
                for (page_index, expected) in entity.pages.iter().enumerate().step_by(128) {
                    let page = fixture.get_source().peek_page(key, page_index as u32).await.unwrap().unwrap();
                    assert!(
                        page == expected[..],
                        "page {page_index} of {page_count}, after {delay_seconds} s"
                    );
                }
            }
            assert!(fixture.count_active_names() <= active_count);
        }
        assert_eq!(fixture.count_active_names() == 0, max_active_entities == 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_snapshot_is_reported_with_its_entity_whose_retained_commits_stay_readable() {
    let mut fixture = Fixture::new(create_config(10_000)).await;
    fixture.archive_commits(0..5, 2).await;
    fixture.write_entities(0..5, 3).await;
    fixture.get_source().stop();
    fixture.damage_layer(|_| 20).await;
    let (archive, problems) = (fixture.cluster.create_archive(), fixture.list_problems().await);
    let mut damaged_count = 0;
    for (key, entity) in &fixture.model.entities {
        let is_damaged = archive.restore_entity_at(ROOT_PARTITION, key, RestoreTarget::Latest).await.is_err();
        assert_eq!(problems.contains(&format!("{key}: its snapshot")), is_damaged, "{key}: {problems}");
        damaged_count += usize::from(is_damaged);
        let first = entity.history.iter().find(|commit| commit.sequence.0 > 0).unwrap();
        let restored =
            archive.restore_entity_at(ROOT_PARTITION, key, RestoreTarget::Sequence(first.sequence));
        assert_commit(&restored.await.unwrap(), first).await;
        let last = entity.history.last().unwrap();
        let restored = archive.restore_entity_at(ROOT_PARTITION, key, RestoreTarget::Sequence(last.sequence));
        assert_commit(&restored.await.unwrap(), last).await;
    }
    assert_eq!(damaged_count, 1);
}

/// The larger database is restored on demand.
#[tokio::test(start_paused = true)]
async fn the_last_commit_is_restored_from_segments_if_its_block_of_a_checkpoint_is_damaged() {
    for page_count in [3, 2100] {
        let mut fixture = Fixture::new(create_eager_config(10_000)).await;
        fixture.model.has_full_pages = true;
        fixture.archive_commits(0..1, 2).await;
        fixture.write_entities(0..1, page_count).await;
        fixture.get_source().stop();
        for layer in fixture.get_source().get_manifest().checkpoint.layers {
            fixture.flip_bit(&layer, 20).await;
        }
        let (archive, key) = (fixture.cluster.create_archive(), create_key(0));
        let latest = archive.restore_entity_at(ROOT_PARTITION, &key, RestoreTarget::Latest).await;
        match latest.map(|restored| restored.pages) {
            Ok(RestoredPages::OnDemand(source)) => {
                assert!(page_count > 3 && source.read_pages(0).await.is_err())
            }
            result => assert!(page_count == 3 && result.is_err()),
        }
        let last = fixture.model.entities[&key].history.last().unwrap();
        let restored =
            archive.restore_entity_at(ROOT_PARTITION, &key, RestoreTarget::Sequence(last.sequence));
        assert_commit(&restored.await.unwrap(), last).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_alarms_of_large_dormant_entities_are_loaded_without_their_snapshots() {
    let mut fixture = Fixture::new(create_config(10_000)).await;
    fixture.model.has_full_pages = true;
    // With a second snapshot of each entity, its latest commit needs a lookup in both layers.
    for page_count in [100, 101] {
        fixture.write_entities(0..12, page_count).await;
    }
    fixture.get_source().stop();
    assert!(fixture.list_layers(LayerKind::Dormant).len() > 1 && fixture.count_active_names() == 0);
    let initial_bytes = fixture.store.state.lock().get_bytes;
    assert_eq!(fixture.count_missing_alarms().await, (0, 0));
    let read_bytes = fixture.store.state.lock().get_bytes - initial_bytes;
    assert!((1..50_000).contains(&read_bytes), "{read_bytes}");
}

#[tokio::test(start_paused = true)]
async fn a_damaged_snapshot_of_a_key_store_fails_only_that_store() {
    let mut fixture = Fixture::new(create_config(0)).await;
    let (key, store_key) = (create_key(0), create_key(0).to_key_store());
    fixture.host.append_commit(&mut fixture.model, &store_key, 2);
    fixture.write_entities(0..1, 2).await;
    let [layer] = fixture.list_layers(LayerKind::DormantKeys)[..] else { panic!("expected one layer") };
    fixture.flip_bit(&layer, 20).await;
    let source = fixture.get_source();
    let pin = source.pin_entity(&key);
    fixture.model.assert_current(&source.restore_entity(&key).await.unwrap()).await;
    assert!(matches!(source.restore_entity(&store_key).await, Err(RestoreError::Corrupt(_))));
    assert_eq!(source.get_metadata(&store_key).as_ref(), fixture.model.entities[&store_key].history.last());
    drop(pin);

    // A repair clears the store, and writes it again.
    for page_count in [0, 2] {
        fixture.host.append_commit(&mut fixture.model, &store_key, page_count);
    }
    fixture.host.archive_tail().await;
    sleep_seconds(100).await;
    assert_eq!(fixture.list_problems().await, "");
}

#[tokio::test(start_paused = true)]
async fn a_damaged_snapshot_is_damaged_history_once_its_entity_is_deleted() {
    let mut fixture = Fixture::new(create_config(10_000)).await;
    // Each entity has an outdated snapshot, which must not stand in for the damaged one.
    fixture.write_entities(0..5, 2).await;
    let layers = fixture.list_layers(LayerKind::Dormant);
    fixture.write_entities(0..5, 3).await;
    let layer = fixture.list_layers(LayerKind::Dormant).into_iter().find(|layer| !layers.contains(layer));
    fixture.flip_bit(&layer.unwrap(), 20).await;
    let (archive, mut intact_keys) = (fixture.cluster.create_archive(), BTreeSet::new());
    let results: Vec<_> =
        archive.restore_partition(ROOT_PARTITION, &|_, _| true).await.unwrap().collect().await;
    for restored in results.iter().flatten() {
        fixture.model.assert_current(restored).await;
        intact_keys.insert(restored.key.clone());
    }
    assert_eq!((results.len(), intact_keys.len()), (5, 4));
    assert!(!archive.verify_contents(|_, _| {}).await.unwrap().is_acceptable(true));

    let index = (0..5).find(|&index| !intact_keys.contains(&create_key(index))).unwrap();
    fixture.get_source().stop();
    fixture.archive_commits(index..index + 1, 0).await;
    let report = archive.verify_contents(|_, _| {}).await.unwrap();
    assert!(report.is_acceptable(true) && !report.is_acceptable(false), "{report:?}");
}

#[tokio::test(start_paused = true)]
async fn a_damaged_snapshot_that_a_later_one_replaces_is_dropped_after_its_first_read() {
    let mut fixture = Fixture::new(create_config(10_000)).await;
    fixture.write_entities(0..5, 2).await;
    let [layer] = fixture.list_layers(LayerKind::Dormant)[..] else { panic!("expected one layer") };
    fixture.write_entities(0..5, 3).await;
    fixture.flip_bit(&layer, 20).await;
    let report = fixture.cluster.create_archive().verify_contents(|_, _| {}).await.unwrap();
    assert!(report.is_acceptable(true) && report.entity_count == 5, "{report:?}");
    let mut failure_count = 0;
    for index in 0..5 {
        failure_count += usize::from(fixture.get_source().restore_entity(&create_key(index)).await.is_err());
    }
    assert_eq!(failure_count, 1);
    sleep_seconds(60).await;
    fixture.host.assert_contents(&fixture.model).await;
}
