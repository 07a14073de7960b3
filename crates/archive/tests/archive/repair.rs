//! Damage stays with its entities, and maintenance resumes once the operator has dealt with it.

use std::sync::Arc;

use object_store::ObjectStoreExt;
use object_store::path::Path;
use pindb_archive::ArchiveConfig;
use pindb_protocol::partition_manifest::Checkpoint;
use pindb_protocol::{EntityKey, RestoreError, RestoredPages};
use tokio::time::Instant;

use crate::faulty_store::FaultyStore;
use crate::host::{Host, LARGE_PAGE_COUNT, ROOT_PARTITION, TestCluster, create_eager_config, sleep_seconds};
use crate::model::{Model, create_key};

/// Enough pages to fill a block.
const SMALL_PAGE_COUNT: usize = 200;

struct Scenario {
    store: Arc<FaultyStore>,
    cluster: TestCluster,
    host: Host,
    model: Model,
    /// The entity whose blocks come first in each object.
    damaged_key: EntityKey,
    healthy_key: EntityKey,
}

impl Scenario {
    /// Archives one segment with both entities, and checkpoints it about a minute later.
    async fn start(page_count: usize) -> Self {
        let store = FaultyStore::new(1);
        let config = ArchiveConfig {
            checkpoint_replay_kib: 4096,
            checkpoint_age_seconds: 60,
            merge_segment_count: 0,
            ..create_eager_config(0)
        };
        let cluster = TestCluster::new(store.clone(), config, 1);
        let mut keys = [0, 1].map(create_key);
        keys.sort_by_key(EntityKey::partition_hash);
        let [damaged_key, healthy_key] = keys;
        let (mut host, mut model) = (cluster.start_first_host(1).await, Model::new(1));
        host.append_commit(&mut model, &damaged_key, page_count);
        host.append_commit(&mut model, &healthy_key, SMALL_PAGE_COUNT);
        host.archive_tail().await;
        Self { store, cluster, host, model, damaged_key, healthy_key }
    }

    async fn find_object(&self, directory: &str) -> Path {
        self.store.list_objects(directory).await.remove(0).location
    }

    /// A second call repairs the object.
    async fn flip_bit(&self, path: &Path, offset: usize) {
        let mut content = self.store.read_object(path).await.to_vec();
        content[offset] ^= 1;
        self.store.objects.put(path, content.into()).await.unwrap();
    }

    /// Each round is long enough for a checkpoint.
    async fn write_healthy_entity(&mut self, round_count: usize) {
        for _ in 0..round_count {
            self.host.append_commit(&mut self.model, &self.healthy_key, 0);
            self.host.append_commit(&mut self.model, &self.healthy_key, SMALL_PAGE_COUNT);
            self.host.archive_tail().await;
            sleep_seconds(100).await;
        }
    }

    /// Archives more data than one checkpoint takes. Only a deletion makes it readable again.
    async fn write_backlog(&mut self, segment_count: usize) {
        for _ in 0..segment_count {
            self.host.start_commit(&mut self.model, &self.damaged_key, SMALL_PAGE_COUNT);
            self.host.incomplete_commits.get_mut(&self.damaged_key).unwrap().0.deltas =
                vec![0; 8 << 20].into();
            self.host.append_fragment(&mut self.model, &self.damaged_key, usize::MAX);
            self.host.archive_tail().await;
        }
    }

    async fn resize_damaged_entity(&mut self, page_counts: &[usize]) {
        for &page_count in page_counts {
            self.host.append_commit(&mut self.model, &self.damaged_key, page_count);
        }
        self.host.archive_tail().await;
        sleep_seconds(1).await;
    }

    async fn read_checkpoint(&self) -> Checkpoint {
        self.host.archive.read_partition_manifest(ROOT_PARTITION).await.unwrap().unwrap().checkpoint
    }

    /// Checks that a part of the damaged entity is refused, and that everything that is served is right.
    async fn assert_only_one_entity_fails(&self) {
        self.model.assert_current(&self.host.restore_entity(&self.healthy_key).await.unwrap()).await;
        let source = match self.host.restore_entity(&self.damaged_key).await.map(|restored| restored.pages) {
            Err(error) => return assert!(matches!(error, RestoreError::Corrupt(_)), "{error}"),
            Ok(RestoredPages::OnDemand(source)) => source,
            Ok(RestoredPages::Complete(_)) => panic!("the damaged entity was restored"),
        };
        let (expected_pages, mut failure_count) = (&self.model.entities[&self.damaged_key].pages, 0);
        for first_index in (0..expected_pages.len() as u32).step_by(64) {
            let pages = source.read_pages(first_index).await.inspect_err(|_| failure_count += 1);
            assert!(pages.iter().flatten().all(|(index, page)| page[..] == expected_pages[*index as usize]));
        }
        assert!(failure_count > 0);
    }

    async fn assert_repaired(mut self) {
        self.host.assert_contents(&self.model).await;
        self.write_healthy_entity(6).await;
        assert_eq!(self.host.archive.verify_contents(|_, _| {}).await.unwrap().problems, [""; 0]);
        self.cluster.fail_over(self.host).await.assert_contents(&self.model).await;
    }
}

#[tokio::test(start_paused = true)]
async fn damaged_block_is_kept_until_it_is_put_back_or_its_entity_is_deleted() {
    for (page_count, offset) in
        [(SMALL_PAGE_COUNT, 100), (LARGE_PAGE_COUNT, 100), (LARGE_PAGE_COUNT, 200_000)]
    {
        for (directory, delay_seconds) in [("segments", 0), ("layers", 100)] {
            for later_page_counts in [&[][..], &[0], &[0, page_count]] {
                let mut scenario = Scenario::start(page_count).await;
                sleep_seconds(delay_seconds).await;
                let path = scenario.find_object(directory).await;
                scenario.flip_bit(&path, offset).await;
                scenario.resize_damaged_entity(&[page_count]).await;
                scenario.write_healthy_entity(16).await;
                scenario.assert_only_one_entity_fails().await;
                match later_page_counts {
                    [] => scenario.flip_bit(&path, offset).await,
                    _ => scenario.resize_damaged_entity(later_page_counts).await,
                }
                scenario.assert_repaired().await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn older_layer_does_not_stand_in_for_a_damaged_one() {
    for page_count in [SMALL_PAGE_COUNT, LARGE_PAGE_COUNT] {
        let mut scenario = Scenario::start(page_count).await;
        sleep_seconds(100).await;
        scenario.resize_damaged_entity(&[1, page_count]).await;
        sleep_seconds(100).await;
        let newest = scenario.store.list_objects("layers").await.remove(1);
        scenario.flip_bit(&newest.location, newest.size as usize / 2).await;
        scenario.write_healthy_entity(30).await;
        scenario.assert_only_one_entity_fails().await;
        let layer_count = scenario.read_checkpoint().await.layers.len();
        assert!(layer_count <= 16, "{layer_count} layers were not merged");
    }
}

#[tokio::test(start_paused = true)]
async fn damaged_deletion_blocks_no_maintenance() {
    for (directory, delay_seconds) in [("segments", 0), ("layers", 100)] {
        let mut scenario = Scenario::start(10).await;
        sleep_seconds(100).await;
        scenario.resize_damaged_entity(&[0]).await;
        sleep_seconds(delay_seconds).await;
        scenario.flip_bit(&scenario.store.list_objects(directory).await.pop().unwrap().location, 10).await;
        scenario.write_healthy_entity(8).await;
        scenario.assert_repaired().await;
    }
}

#[tokio::test(start_paused = true)]
async fn backlog_behind_a_damaged_block_delays_no_upload_and_ends_with_a_deletion() {
    let mut scenario = Scenario::start(SMALL_PAGE_COUNT).await;
    scenario.flip_bit(&scenario.find_object("segments").await, 100).await;
    sleep_seconds(100).await;
    scenario.write_backlog(10).await;
    sleep_seconds(1).await;
    let start_time = Instant::now();
    scenario.write_backlog(1).await;
    assert_eq!(start_time.elapsed().as_secs(), 0);
    assert_eq!(scenario.read_checkpoint().await.layers, []);
    scenario.resize_damaged_entity(&[0, SMALL_PAGE_COUNT]).await;
    scenario.assert_repaired().await;
}

#[tokio::test(start_paused = true)]
async fn owner_saves_a_copy_that_replaces_a_damaged_manifest() {
    for directory in ["partitions", "logs"] {
        for is_deleted in [false, true] {
            let scenario = Scenario::start(SMALL_PAGE_COUNT).await;
            let (store, path) = (&scenario.store, scenario.find_object(directory).await);
            match is_deleted {
                true => store.objects.delete(&path).await.unwrap(),
                false => scenario.flip_bit(&path, 0).await,
            }
            sleep_seconds(100).await;
            let change = pindb_protocol::LogChange::AddSegments(Vec::new());
            let result = scenario.host.archive.change_log_manifest(scenario.host.log_id, change).await;
            assert_eq!(result.is_err(), directory == "logs");
            let operator = scenario.cluster.create_archive();
            let copy = operator.read_manifest_copy(path.as_ref()).await.unwrap().unwrap();
            operator.repair_manifest(path.as_ref(), copy).await.unwrap();
            scenario.assert_repaired().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn owner_saves_a_copy_of_a_rolled_back_manifest_and_never_changes_that() {
    let mut scenario = Scenario::start(SMALL_PAGE_COUNT).await;
    let path = scenario.find_object("partitions").await;
    let early_manifest = scenario.store.read_object(&path).await;
    scenario.write_healthy_entity(2).await;
    scenario.store.objects.put(&path, early_manifest.clone().into()).await.unwrap();
    scenario.write_healthy_entity(1).await;
    assert_eq!(scenario.store.read_object(&path).await, early_manifest);
    let copy_path = scenario.find_object(&format!("manifest-copies/{path}")).await;
    let copy = scenario.store.read_object(&copy_path).await;
    scenario.store.objects.put(&path, copy.into()).await.unwrap();
    scenario.write_healthy_entity(6).await;
    scenario.assert_repaired().await;
}

#[tokio::test(start_paused = true)]
async fn later_owner_saves_its_own_copy_of_a_damaged_manifest() {
    let mut scenario = Scenario::start(SMALL_PAGE_COUNT).await;
    let path = scenario.find_object("partitions").await;
    for owner_count in 1..=2 {
        scenario.flip_bit(&path, 0).await;
        scenario.write_healthy_entity(1).await;
        let copies = scenario.store.list_objects(&format!("manifest-copies/{path}")).await;
        assert_eq!(copies.len(), owner_count);
        let copy = scenario.store.read_object(&copies[owner_count - 1].location).await;
        scenario.store.objects.put(&path, copy.into()).await.unwrap();
        scenario.write_healthy_entity(6).await;
        scenario.host = scenario.cluster.fail_over(scenario.host).await;
    }
    scenario.assert_repaired().await;
}
