//! The change feed. `randomized` runs its consumers beside failovers, moves, splits and maintenance.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use object_store::ObjectStoreExt;
use parking_lot::Mutex;
use pindb_archive::{
    ArchiveConfig, ArchiveError, ChangeCursor, ChangeFeed, ChangeFeedError, PartitionDirectory,
};
use pindb_protocol::{EntityKey, EntityMetadata, Epoch, LogId, PartitionId, PlacementGroup, Sequence};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::faulty_store::FaultyStore;
use crate::host::{Host, ROOT_PARTITION, TestCluster, create_eager_config, sleep_seconds};
use crate::model::{Model, create_events, create_key};

#[derive(Default)]
struct Routes(Mutex<BTreeMap<PartitionId, (Epoch, LogId)>>);

impl PartitionDirectory for Routes {
    fn list_groups(&self) -> Vec<PlacementGroup> {
        vec![PlacementGroup::DEFAULT]
    }

    fn list_root_partitions(&self, _: PlacementGroup) -> Vec<PartitionId> {
        vec![ROOT_PARTITION]
    }

    fn get_latest_claim(&self, partition: PartitionId) -> Option<(Epoch, LogId)> {
        self.0.lock().get(&partition).copied()
    }
}

type Histories = BTreeMap<EntityKey, Vec<EntityMetadata>>;

struct Consumer {
    feed: Arc<ChangeFeed>,
    cursor: ChangeCursor,
    histories: Histories,
    /// The sequence of each entity's latest change.
    sequences: BTreeMap<EntityKey, Sequence>,
    duplicate_count: usize,
}

impl Consumer {
    fn new(cluster: &TestCluster, routes: Arc<Routes>, shard: &str) -> Self {
        let feed = ChangeFeed::new(&cluster.create_archive(), routes);
        let cursor = feed.create_earliest_cursor(shard.parse().unwrap());
        Self { feed, cursor, histories: Histories::new(), sequences: BTreeMap::new(), duplicate_count: 0 }
    }

    /// Returns `has_more`.
    async fn read_page(&mut self, limit: usize) -> Result<bool, ChangeFeedError> {
        let page = self.feed.read_page(self.cursor.clone(), limit, Arc::new(|_| true)).await?;
        assert!(page.changes.len() <= limit);
        self.cursor = ChangeCursor::decode(&page.cursor.encode()).unwrap();
        for change in page.changes {
            assert!(
                change.events == create_events(&change.metadata, change.sequence),
                "events of {change:?}"
            );
            let history = self.histories.entry(change.key.clone()).or_default();
            let previous = self.sequences.get(&change.key).copied();
            if Some(change.sequence) <= previous {
                assert!(history.contains(&change.metadata));
                self.duplicate_count += 1;
                continue;
            }
            assert_eq!(
                change.sequence,
                previous.map_or(change.metadata.get_first_sequence(), Sequence::next)
            );
            if history.last() != Some(&change.metadata) {
                history.push(change.metadata);
            }
            self.sequences.insert(change.key, change.sequence);
        }
        Ok(page.has_more)
    }

    async fn read_to_end(&mut self, limit: usize) -> Result<(), ChangeFeedError> {
        loop {
            match self.read_page(limit).await {
                Ok(true) | Err(ChangeFeedError::Archive(ArchiveError::Unavailable(_))) => {}
                Ok(false) => break,
                Err(error) => return Err(error),
            }
        }
        let ends_with_whole_record = |(key, history): (_, &Vec<EntityMetadata>)| {
            history.last().unwrap().sequence == self.sequences[key]
        };
        assert!(self.histories.iter().all(ends_with_whole_record));
        Ok(())
    }
}

fn collect_histories(model: &Model) -> Histories {
    model.entities.iter().map(|(key, entity)| (key.clone(), entity.history.clone())).collect()
}

/// Three consumers that divide the feed, with different page sizes and poll intervals.
pub struct ConsumerGroup {
    routes: Arc<Routes>,
    tasks: JoinSet<Result<Histories, ChangeFeedError>>,
    stop: CancellationToken,
    retention_seconds: u64,
}

impl ConsumerGroup {
    pub fn start(cluster: &TestCluster) -> Self {
        let (routes, stop, mut tasks) = (Arc::<Routes>::default(), CancellationToken::new(), JoinSet::new());
        for (shard, limit, interval_ms) in [("0/3", 10, 100), ("1/3", 1000, 3000), ("2/3", 50, 25_000)] {
            let (mut consumer, stop) = (Consumer::new(cluster, routes.clone(), shard), stop.clone());
            tasks.spawn(async move {
                while !stop.is_cancelled() {
                    consumer.read_to_end(limit).await?;
                    _ = tokio::time::timeout(Duration::from_millis(interval_ms), stop.cancelled()).await;
                }
                consumer.read_to_end(limit).await.map(|()| consumer.histories)
            });
        }
        Self { routes, tasks, stop, retention_seconds: cluster.create_archive().config().retention_seconds }
    }

    pub fn update_routes(&self, host: &Host) {
        let claims =
            host.partitions.iter().map(|(&partition, &(epoch, _))| (partition, (epoch, host.log_id)));
        self.routes.0.lock().extend(claims);
    }

    pub async fn assert_complete(self, model: &Model) {
        self.routes.0.lock().clear();
        self.stop.cancel();
        let mut histories = Vec::new();
        for result in self.tasks.join_all().await {
            match result {
                Err(ChangeFeedError::CursorExpired(_)) if self.retention_seconds < 100 => return,
                result => histories.extend(result.unwrap()),
            }
        }
        histories.sort_by(|left, right| left.0.cmp(&right.0));
        assert!(histories == Vec::from_iter(collect_histories(model)), "the feed differs from the commits");
    }
}

/// Fails, or checks that a new consumer gets every commit of `model`.
pub async fn check_all_changes(cluster: &TestCluster, model: &Model) -> Result<(), ChangeFeedError> {
    let mut consumer = Consumer::new(cluster, Arc::default(), "0/1");
    consumer.read_to_end(100_000).await?;
    assert!(consumer.histories == collect_histories(model), "the feed differs from the commits");
    Ok(())
}

/// A new consumer gets the end of each entity's history, with at least the commits of the retention window.
pub async fn assert_retained_changes(cluster: &TestCluster, model: &Model) {
    let retention_ms = cluster.create_archive().config().retention_seconds * 1000;
    let mut consumer = Consumer::new(cluster, Arc::default(), "0/1");
    match consumer.read_to_end(100_000).await {
        Err(ChangeFeedError::CursorExpired(_)) if retention_ms < 100_000 => return,
        result => result.unwrap(),
    }
    let window_start_ms = pindb_executor::Environment::get_wall_time_ms(&*cluster.environment) - retention_ms;
    for (key, history) in collect_histories(model) {
        let omitted = history.strip_suffix(&consumer.histories.remove(&key).unwrap_or_default()[..]).unwrap();
        assert!(omitted.iter().all(|commit| commit.commit_time_ms < window_start_ms), "{key} lacks a commit");
    }
}

#[tokio::test(start_paused = true)]
async fn pages_end_inside_sections_and_outlast_merges_and_splits_without_duplicates() {
    let cluster = TestCluster::new(FaultyStore::new(0), create_eager_config(10_000), 0);
    let (mut host, mut model) = (cluster.start_first_host(1).await, Model::with_events(0));
    let mut consumer = Consumer::new(&cluster, Arc::default(), "0/1");
    for round in 0..6 {
        (0..30).for_each(|index| host.append_commit(&mut model, &create_key(index % 10), 3));
        // The commit is larger than what a small page fetches, and its events span segments.
        let large_key = create_key(100 + round);
        host.start_commit(&mut model, &large_key, if round == 2 { 20_000 } else { 3 });
        for max_bytes in [2, 100].into_iter().chain(std::iter::repeat(32 << 10)) {
            host.append_fragment(&mut model, &large_key, max_bytes);
            if !host.incomplete_commits.contains_key(&large_key) {
                break;
            } else if max_bytes <= 100 {
                host.archive_tail().await;
            }
        }
        host.archive_tail().await;
        assert_eq!(consumer.read_page(7).await, Ok(true));
        if round == 3 {
            for child in host.release_partition(&mut model, ROOT_PARTITION, true).await {
                host.claim_partition(child.partition, child.epoch, None).await;
            }
        }
        sleep_seconds(3).await;
    }
    consumer.read_to_end(7).await.unwrap();
    assert!(consumer.histories == collect_histories(&model));
    assert_eq!(consumer.duplicate_count, 0);

    consumer.cursor = consumer.feed.create_latest_cursor("0/1".parse().unwrap()).await.unwrap();
    host.append_commit(&mut model, &create_key(0), 3);
    host.archive_tail().await;
    assert_eq!(consumer.read_page(7).await, Ok(false));
    assert!(consumer.histories == collect_histories(&model) && consumer.duplicate_count == 0);
}

#[tokio::test(start_paused = true)]
async fn deleted_segments_cause_an_error_and_no_gap() {
    for retention_seconds in [20, 10_000] {
        let config = ArchiveConfig { merge_segment_count: 0, ..create_eager_config(retention_seconds) };
        let cluster = TestCluster::new(FaultyStore::new(0), config, 0);
        let (mut host, mut model) = (cluster.start_first_host(1).await, Model::with_events(0));
        let mut consumer = Consumer::new(&cluster, Arc::default(), "0/1");
        consumer.read_to_end(100).await.unwrap();
        for _ in 0..5 {
            host.append_commit(&mut model, &create_key(0), 3);
            host.archive_tail().await;
            sleep_seconds(20).await;
        }
        if retention_seconds == 20 {
            assert_eq!(consumer.read_to_end(100).await, Err(ChangeFeedError::CursorExpired(ROOT_PARTITION)));
            assert_retained_changes(&cluster, &model).await;
        } else {
            host.archive.delete_object(&host.archive.list_paths("segments").await.unwrap()[2]).await.unwrap();
            let error = consumer.read_to_end(100).await.unwrap_err();
            assert!(error.to_string().contains("the segment with batch 3 is missing"), "{error}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn loss_of_the_oldest_pruned_segments_causes_an_error_and_no_gap() {
    // The entity of the lost commit has later commits in the first case only.
    for (entity_count, deleted_count) in [(1, 1), (5, 1), (1, 5)] {
        let config = ArchiveConfig { merge_segment_count: 0, ..create_eager_config(10_000) };
        let cluster = TestCluster::new(FaultyStore::new(0), config, 0);
        let (mut host, mut model) = (cluster.start_first_host(1).await, Model::with_events(0));
        let mut stopped_consumer = Consumer::new(&cluster, Arc::default(), "0/1");
        stopped_consumer.read_to_end(100).await.unwrap();
        for index in 0..5 {
            host.append_commit(&mut model, &create_key(index % entity_count), 3);
            host.archive_tail().await;
            sleep_seconds(20).await;
        }
        for path in &host.archive.list_paths("segments").await.unwrap()[..deleted_count] {
            host.archive.delete_object(path).await.unwrap();
        }
        for mut consumer in [stopped_consumer, Consumer::new(&cluster, Arc::default(), "0/1")] {
            let error = consumer.read_to_end(100).await.unwrap_err();
            assert!(error.to_string().contains("the segment with sequence 1 is missing"), "{error}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn repair_of_a_segment_during_a_page_causes_no_gap() {
    let store = FaultyStore::new(0);
    let cluster = TestCluster::new(store.clone(), create_unmerged_config(10_000), 0);
    let (mut host, mut model) = (cluster.start_first_host(1).await, Model::with_events(0));
    for _ in 0..3 {
        host.append_commit(&mut model, &create_key(0), 3);
        host.archive_tail().await;
        sleep_seconds(20).await;
    }
    let path = store.list_objects("segments").await.remove(0).location;
    let content = store.read_object(&path).await;
    store.state.lock().max_latency_ms = 20;
    for repair_delay_ms in (0..300).step_by(5) {
        store.objects.delete(&path).await.unwrap();
        let mut consumer = Consumer::new(&cluster, Arc::default(), "0/1");
        let (result, ()) = tokio::join!(consumer.read_to_end(100), async {
            tokio::time::sleep(Duration::from_millis(repair_delay_ms)).await;
            store.objects.put(&path, content.clone().into()).await.unwrap();
        });
        if result.is_err() {
            consumer.read_to_end(100).await.unwrap();
        }
        assert!(consumer.histories == collect_histories(&model), "repair_delay_ms={repair_delay_ms}");
    }
}

/// The root partitions of a host, without routes.
struct RootPartitions(Vec<PartitionId>);

impl PartitionDirectory for RootPartitions {
    fn list_groups(&self) -> Vec<PlacementGroup> {
        vec![PlacementGroup::DEFAULT]
    }

    fn list_root_partitions(&self, _: PlacementGroup) -> Vec<PartitionId> {
        self.0.clone()
    }

    fn get_latest_claim(&self, _: PartitionId) -> Option<(Epoch, LogId)> {
        None
    }
}

fn create_root_consumer(cluster: &TestCluster, host: &Host) -> Consumer {
    let roots = RootPartitions(host.partitions.keys().copied().collect());
    let feed = ChangeFeed::new(&cluster.create_archive(), Arc::new(roots));
    let cursor = feed.create_earliest_cursor("0/1".parse().unwrap());
    Consumer { feed, cursor, histories: Histories::new(), sequences: BTreeMap::new(), duplicate_count: 0 }
}

/// The keys in one of two root partitions.
fn list_keys(partition_index: u64) -> Vec<EntityKey> {
    (0..20).map(create_key).filter(|key| key.partition_hash() >> 63 == partition_index).collect()
}

#[tokio::test(start_paused = true)]
async fn a_first_cursor_expires_with_the_changes_of_an_unvisited_partition() {
    let cluster = TestCluster::new(FaultyStore::new(1), create_eager_config(30), 1);
    let (mut host, mut model) = (cluster.start_first_host(2).await, Model::with_events(1));
    (0..2).for_each(|index| host.append_commit(&mut model, &list_keys(index)[0], 1));
    host.archive_tail().await;
    let mut consumer = create_root_consumer(&cluster, &host);
    assert_eq!(consumer.read_page(1).await, Ok(true));
    consumer.cursor.narrow_to_shard("1/2".parse().unwrap()).unwrap();
    sleep_seconds(200).await;
    assert!(matches!(consumer.read_to_end(10).await, Err(ChangeFeedError::CursorExpired(_))));
}

#[tokio::test(start_paused = true)]
async fn a_first_cursor_covers_the_retention_window_and_lasts_for_the_grace_period() {
    const RETENTION_SECONDS: u64 = 160;
    const GRACE_SECONDS: u64 = RETENTION_SECONDS / 16;
    let cluster = TestCluster::new(FaultyStore::new(1), create_unmerged_config(RETENTION_SECONDS), 1);
    let (mut host, mut model) = (cluster.start_first_host(1).await, Model::with_events(1));
    let (key, mut consumers) = (create_key(0), std::collections::VecDeque::new());
    for elapsed_seconds in 0..2 * RETENTION_SECONDS {
        host.append_commit(&mut model, &key, 1);
        host.archive_tail().await;
        let mut consumer = Consumer::new(&cluster, Arc::default(), "0/1");
        consumer.read_page(1).await.unwrap();
        assert!(
            consumer.histories[&key][0].sequence.0 <= 1 + elapsed_seconds.saturating_sub(RETENTION_SECONDS)
        );
        consumers.push_back(consumer);
        if consumers.len() as u64 == GRACE_SECONDS {
            assert_eq!(consumers.pop_front().unwrap().read_to_end(1000).await, Ok(()));
        }
        sleep_seconds(1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_missing_root_manifest_stops_the_feed() {
    let cluster = TestCluster::new(FaultyStore::new(1), create_eager_config(1000), 1);
    let host = cluster.start_first_host(1).await;
    let manifest = host.archive.read_partition_manifest(ROOT_PARTITION).await.unwrap().unwrap();
    host.archive.raise_epoch_record(&manifest).await.unwrap();
    let path = format!("partitions/{ROOT_PARTITION}");
    host.archive.delete_object(&path).await.unwrap();
    let error = create_root_consumer(&cluster, &host).read_to_end(10).await.unwrap_err();
    assert!(error.to_string().contains(&path), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_checkpoint_with_commits_after_its_replay_start_is_no_damage() {
    let config = ArchiveConfig { checkpoint_replay_kib: 1024, ..create_eager_config(100) };
    let cluster = TestCluster::new(FaultyStore::new(1), config, 1);
    let (mut host, mut model) = (cluster.start_first_host(2).await, Model::with_events(1));
    host.append_commit(&mut model, &list_keys(0)[0], 1);
    host.archive_tail().await;
    sleep_seconds(400).await;
    let keys = list_keys(1);
    host.append_commit(&mut model, &keys[0], 1);
    host.archive_tail().await;
    host.append_commit(&mut model, &keys[1], 1);
    host.start_commit(&mut model, &keys[2], 3);
    host.append_fragment(&mut model, &keys[2], 1);
    host.archive_tail().await;
    sleep_seconds(30).await;
    let mut consumer = create_root_consumer(&cluster, &host);
    consumer.read_to_end(10).await.unwrap();
    assert_eq!(consumer.histories.len(), 2);
}

/// Thresholds with which only its age starts a checkpoint, and segments are not merged.
fn create_unmerged_config(retention_seconds: u64) -> ArchiveConfig {
    ArchiveConfig {
        merge_segment_count: 0,
        checkpoint_replay_kib: 1024,
        ..create_eager_config(retention_seconds)
    }
}

#[tokio::test(start_paused = true)]
async fn segments_that_are_lost_during_a_large_commit_are_damage() {
    // The consumer has read two segments. It next needs a small commit, or the large commit's first fragment.
    for deleted_count in [3, 2] {
        let cluster = TestCluster::new(FaultyStore::new(1), create_unmerged_config(1000), 1);
        let (mut host, mut model) = (cluster.start_first_host(1).await, Model::with_events(1));
        let (mut consumer, large_key) = (Consumer::new(&cluster, Arc::default(), "0/1"), create_key(0));
        host.append_commit(&mut model, &create_key(2), 1);
        host.archive_tail().await;
        host.start_commit(&mut model, &large_key, 3);
        host.append_fragment(&mut model, &large_key, 1);
        host.archive_tail().await;
        consumer.read_to_end(10).await.unwrap();
        host.append_commit(&mut model, &create_key(1), 1);
        host.archive_tail().await;
        sleep_seconds(100).await;
        host.append_fragment(&mut model, &large_key, usize::MAX);
        host.archive_tail().await;
        sleep_seconds(100).await;
        for path in &host.archive.list_paths("segments").await.unwrap()[..deleted_count] {
            host.archive.delete_object(path).await.unwrap();
        }
        let error = consumer.read_to_end(10).await.unwrap_err();
        let expected_message = if deleted_count == 3 { "at batch 3" } else { "batch 2 is missing" };
        assert!(error.to_string().contains(expected_message), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_first_cursor_passes_a_long_commit_that_began_before_the_retention_window() {
    let cluster = TestCluster::new(FaultyStore::new(1), create_unmerged_config(100), 1);
    let (mut host, mut model) = (cluster.start_first_host(1).await, Model::with_events(1));
    let keys = [create_key(0), create_key(1)];
    // The second commit stays incomplete, so every checkpoint starts at its first fragment. The first commit ends more
    // segments after that than one visit reads.
    keys.iter().for_each(|key| host.start_commit(&mut model, key, 3));
    for key in [&keys[0], &keys[1]].into_iter().chain([&keys[0]; 20]) {
        host.append_fragment(&mut model, key, 1);
        host.archive_tail().await;
    }
    host.append_fragment(&mut model, &keys[0], usize::MAX);
    host.archive_tail().await;
    sleep_seconds(300).await;
    assert_eq!(host.archive.list_paths("segments").await.unwrap().len(), 22);
    host.append_commit(&mut model, &create_key(2), 1);
    host.archive_tail().await;
    let mut consumer = Consumer::new(&cluster, Arc::default(), "0/1");
    consumer.read_to_end(10).await.unwrap();
    assert!(consumer.histories.keys().eq([&create_key(2)]));
}

#[tokio::test(start_paused = true)]
async fn the_feed_is_read_within_the_default_timeout_on_a_throttled_store() {
    let (store, mut model) = (FaultyStore::new(0), Model::with_events(0));
    let cluster =
        TestCluster::new(store.clone(), ArchiveConfig { merge_segment_count: 0, ..Default::default() }, 0);
    let mut host = cluster.start_first_host(1).await;
    for index in 0..60 {
        host.append_commit(&mut model, &create_key(index), 2);
        host.archive_tail().await;
    }
    drop(host);
    store.state.lock().max_latency_ms = 20;
    store.state.lock().throttled_fraction = 0.4;
    let archive = cluster.create_archive();
    while !archive.is_read_limit_exhausted() {
        _ = archive.probe_reads(&"host".into()).await;
    }
    let feed = ChangeFeed::new(&archive, Arc::<Routes>::default());
    let mut consumer = Consumer { feed, ..Consumer::new(&cluster, Arc::default(), "0/1") };
    tokio::time::timeout(Duration::from_secs(30), consumer.read_to_end(1000)).await.unwrap().unwrap();
    assert!(consumer.histories == collect_histories(&model), "the feed differs from the commits");
}
