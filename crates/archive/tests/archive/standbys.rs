//! A standby follows an owner, and takes its partition over.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use pindb_archive::{CacheDisk, CatchUpMode, LocalCacheDisk, PartitionStandby};
use pindb_protocol::partition_manifest::{LogPosition, PartitionChange};
use pindb_protocol::{
    BatchIndex, EntityKey, Generation, LogChange, PartitionId, PartitionSource, RestoredPages,
};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rustix::fs::{CWD, Mode, mkfifoat};
use tokio::time::Instant;

use crate::faulty_disk::FaultyDisk;
use crate::faulty_store::{FaultyStore, StoreState};
use crate::host::{Host, LARGE_PAGE_COUNT, ROOT_PARTITION, TestCluster, create_eager_config, sleep_seconds};
use crate::model::{Model, create_key};

struct Fixture {
    store: Arc<FaultyStore>,
    cluster: TestCluster,
    model: Model,
    owner: Host,
    successor: Host,
    standby: PartitionStandby,
    disk: Arc<FaultyDisk>,
    directory: tempfile::TempDir,
}

fn list_busy_keys() -> [EntityKey; 2] {
    [0, 1].map(create_key)
}

impl Fixture {
    async fn new(seed: u64) -> Self {
        let (store, directory) = (FaultyStore::new(seed), tempfile::tempdir().unwrap());
        let cluster = TestCluster::new(store.clone(), create_eager_config(0), seed);
        let disk = FaultyDisk::open(directory.path());
        let (owner, successor) = (cluster.start_first_host(1).await, cluster.start_host().await);
        successor.archive.attach_disk_cache(disk.clone()).unwrap();
        let standby = PartitionStandby::new(&successor.archive, ROOT_PARTITION);
        Self { store, cluster, model: Model::new(seed), owner, successor, standby, disk, directory }
    }

    /// Entities 0 and 2 are large, and entities 0 and 1 are busy.
    async fn write_every_entity(&mut self) {
        for (index, page_count) in [LARGE_PAGE_COUNT, 70, LARGE_PAGE_COUNT, 5].into_iter().enumerate() {
            let key = create_key(index);
            if self.owner.incomplete_commits.contains_key(&key) {
                self.owner.append_fragment(&mut self.model, &key, usize::MAX);
            }
            self.owner.append_commit(&mut self.model, &key, page_count);
        }
        self.owner.archive_tail().await;
    }

    async fn catch_up(&self) -> Result<bool, pindb_archive::ArchiveError> {
        let log = self.owner.archive.get_known_log_manifest(self.owner.log_id).unwrap();
        let manifest = self.owner.partitions[&ROOT_PARTITION].1.get_manifest();
        self.standby.catch_up(&manifest, &log, &list_busy_keys(), CatchUpMode::Background, &|| false).await
    }

    /// Fails the owner with a tail whose last commit is predicted, but does not reach the closed log. The store's
    /// counters start after the claim.
    async fn take_over(self) -> (Host, Model, tempfile::TempDir) {
        self.take_over_with_page_count(LARGE_PAGE_COUNT + 3).await
    }

    /// Entity 0 has `page_count` pages after the tail.
    async fn take_over_with_page_count(mut self, page_count: usize) -> (Host, Model, tempfile::TempDir) {
        let (archive, log_id, key) = (&self.successor.archive, self.owner.log_id, create_key(0));
        let mut segments = Vec::new();
        for is_recorded in [true, false] {
            let entities = self.model.entities.clone();
            self.owner.append_commit(&mut self.model, &key, page_count);
            segments
                .push(archive.upload_segment(log_id, &std::mem::take(&mut self.owner.tail)).await.unwrap());
            if !is_recorded {
                self.model.entities = entities;
            }
        }
        let previous_epoch = self.owner.partitions[&ROOT_PARTITION].0;
        drop(self.owner);
        let create_close = |segments: &[pindb_protocol::SegmentReference]| LogChange::Close {
            generation: Generation(1),
            segments: segments.into(),
            end_index: segments[segments.len() - 1].last_batch,
        };
        let open_log = archive.read_log_manifest(log_id).await.unwrap().unwrap();
        let predicted_log = create_close(&segments).apply(&open_log).unwrap();
        self.standby.download_tail(&predicted_log, LogPosition::default()).await.unwrap();
        let log = archive.change_log_manifest(log_id, create_close(&segments[..1])).await.unwrap();
        let claim = PartitionChange::Claim {
            previous_epoch,
            previous_log_end: log.end_index,
            node_id: "host".into(),
            log_id: self.successor.log_id,
            first_batch: BatchIndex(1),
            key_lifetime: None,
        };
        let manifest = archive.change_partition_manifest(ROOT_PARTITION, claim).await.unwrap();
        *self.store.state.lock() = StoreState::default();
        let source =
            archive.open_partition_with_standby(&manifest, &[log], Some(&self.standby)).await.unwrap();
        source.stop();
        self.successor.partitions.insert(ROOT_PARTITION, (manifest.epoch, source));
        (self.successor, self.model, self.directory)
    }
}

#[tokio::test(start_paused = true)]
async fn a_takeover_reads_nothing_after_irregular_and_interrupted_catch_ups() {
    for seed in 0..8 {
        let mut fixture = Fixture::new(seed).await;
        fixture.store.state.lock().max_latency_ms = 40;
        for _ in 0..80 {
            let Fixture { owner, model, .. } = &mut fixture;
            let key = create_key(model.random.random_range(0..3));
            if !owner.incomplete_commits.contains_key(&key) {
                let page_count = *[0, 3, 3, 60, 70, 150, LARGE_PAGE_COUNT].choose(&mut model.random).unwrap();
                owner.start_commit(model, &key, page_count);
            }
            let max_bytes = *[500, usize::MAX].choose(&mut model.random).unwrap();
            owner.append_fragment(model, &key, max_bytes);
            owner.archive_tail().await;
            let timeout_ms = *[0, 60, 150, 10_000].choose(&mut model.random).unwrap();
            _ = tokio::time::timeout(Duration::from_millis(timeout_ms), fixture.catch_up()).await;
        }
        fixture.write_every_entity().await;
        sleep_seconds(30).await;
        assert_eq!(fixture.catch_up().await, Ok(true));
        let store = fixture.store.clone();
        let (host, model, _directory) = fixture.take_over().await;
        host.assert_contents(&model).await;
        let pages = host.restore_entity(&create_key(0)).await.unwrap().pages;
        assert!(matches!(pages, RestoredPages::OnDemand(source) if source.is_local()), "seed {seed}");
        assert_eq!(store.state.lock().get_count, 0, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn catching_up_with_small_layers_of_a_large_database_takes_few_reads() {
    const PAGE_COUNT: usize = 12_000;
    let (mut fixture, key) = (Fixture::new(1).await, create_key(0));
    for commit_count in [1, 24] {
        for _ in 0..commit_count {
            fixture.owner.append_commit(&mut fixture.model, &key, PAGE_COUNT);
        }
        fixture.owner.archive_tail().await;
        sleep_seconds(60).await;
        *fixture.store.state.lock() = StoreState::default();
        assert_eq!(fixture.catch_up().await, Ok(true));
    }
    assert_eq!(fixture.owner.partitions[&ROOT_PARTITION].1.get_manifest().checkpoint.layers.len(), 2);
    assert_eq!(fixture.standby.count_prepared_entities(), list_busy_keys().len());
    let get_count = fixture.store.state.lock().get_count;
    assert!(get_count <= 4, "get_count is {get_count}");
}

#[tokio::test(start_paused = true)]
async fn a_medium_database_on_the_disk_is_paged_in_on_the_calling_thread_and_survives_the_disk() {
    let (mut fixture, key) = (Fixture::new(1).await, create_key(4));
    fixture.owner.append_commit(&mut fixture.model, &key, 1000);
    fixture.write_every_entity().await;
    sleep_seconds(30).await;
    assert_eq!(fixture.catch_up().await, Ok(true));
    fixture.owner.append_commit(&mut fixture.model, &key, 1001);
    let (store, faults) = (fixture.store.clone(), fixture.disk.faults.clone());
    let (host, model, _directory) = fixture.take_over().await;
    let source = &host.partitions[&ROOT_PARTITION].1;
    assert!(source.is_entity_on_disk(&key, u64::MAX));
    let entity = source.restore_cached_entity(&key).unwrap().unwrap();
    let RestoredPages::OnDemand(pages) = &entity.pages else { panic!("the whole database was restored") };
    assert!(pages.is_local() && pages.read_pages(1000).now_or_never().unwrap().is_ok());
    model.assert_current(&entity).await;
    assert_eq!(store.state.lock().get_count, 0);

    faults.is_corrupt.store(true, Relaxed);
    model.assert_current(&entity).await;
    assert!(store.state.lock().get_count > 0 && !source.is_entity_on_disk(&key, u64::MAX));
}

#[tokio::test(start_paused = true)]
async fn a_corrupt_disk_costs_reads_of_the_object_store() {
    for is_corrupt_before_takeover in [false, true] {
        let mut fixture = Fixture::new(1).await;
        fixture.write_every_entity().await;
        sleep_seconds(30).await;
        assert_eq!(fixture.catch_up().await, Ok(true));
        let (store, faults) = (fixture.store.clone(), fixture.disk.faults.clone());
        faults.is_corrupt.store(is_corrupt_before_takeover, Relaxed);
        let (host, model, _directory) = fixture.take_over().await;
        sleep_seconds(1).await;
        faults.is_corrupt.store(true, Relaxed);
        host.assert_contents(&model).await;
        assert!(store.state.lock().get_count > 0);
    }
}

#[tokio::test(start_paused = true)]
async fn the_disk_cache_drops_replaced_objects_survives_a_restart_and_replaces_deleted_files() {
    let mut fixture = Fixture::new(1).await;
    for _ in 0..20 {
        for page_count in [0, 500] {
            fixture.owner.append_commit(&mut fixture.model, &create_key(3), page_count);
        }
        fixture.owner.archive_tail().await;
        sleep_seconds(30).await;
        assert_eq!(fixture.catch_up().await, Ok(true));
    }
    sleep_seconds(10).await;
    let cached_bytes: u64 = fixture.disk.list_files().unwrap().iter().map(|file| file.1).sum();
    assert!((50_000..fixture.store.get_stored_bytes().await).contains(&cached_bytes), "{cached_bytes}");

    fixture.owner.partitions[&ROOT_PARTITION].1.stop();
    assert_eq!(restart_standby(&mut fixture).await, 0);

    std::fs::remove_dir_all(fixture.directory.path()).unwrap();
    sleep_seconds(70).await;
    assert_eq!(fixture.catch_up().await, Ok(true));
    // A running process has the indexes in memory, so only the next one reads them again.
    assert!(restart_standby(&mut fixture).await < cached_bytes / 100);
    assert_eq!(fixture.disk.list_files().unwrap().iter().map(|file| file.1).sum::<u64>(), cached_bytes);
}

/// Returns the number of bytes that the new process reads from the object store to catch up.
async fn restart_standby(fixture: &mut Fixture) -> u64 {
    fixture.successor = fixture.cluster.start_host().await;
    fixture.successor.archive.attach_disk_cache(fixture.disk.clone()).unwrap();
    fixture.standby = PartitionStandby::new(&fixture.successor.archive, ROOT_PARTITION);
    *fixture.store.state.lock() = StoreState::default();
    assert_eq!(fixture.catch_up().await, Ok(true));
    tokio::time::sleep(Duration::from_millis(1)).await;
    fixture.store.state.lock().get_bytes
}

#[tokio::test(start_paused = true)]
async fn a_standby_downloads_a_large_tail_about_once_on_a_slow_link() {
    let mut fixture = Fixture::new(0).await;
    fixture.catch_up().await.unwrap();
    let Fixture { store, owner, model, standby, .. } = &mut fixture;
    model.has_full_pages = true;
    let mut segments = Vec::new();
    for index in 0..16 {
        owner.append_commit(model, &create_key(index), 480);
        let batches = std::mem::take(&mut owner.tail);
        segments.push(owner.archive.upload_segment(owner.log_id, &batches).await.unwrap());
    }
    let tail_bytes: u64 = segments.iter().map(|segment| segment.object_bytes).sum();
    let log = owner.archive.get_known_log_manifest(owner.log_id).unwrap();
    let predicted_log = LogChange::AddSegments(segments).apply(&log).unwrap();
    *store.state.lock() = StoreState { bytes_per_second: Some(4 << 20), ..StoreState::default() };
    standby.download_tail(&predicted_log, LogPosition::default()).await.unwrap();
    let downloaded_bytes = store.state.lock().get_bytes;
    let expected_range = tail_bytes * 9 / 10..tail_bytes * 3 / 2;
    assert!(
        expected_range.contains(&downloaded_bytes),
        "downloaded {downloaded_bytes} of {tail_bytes} bytes"
    );
}

#[tokio::test(start_paused = true)]
async fn a_call_does_not_wait_for_prepared_pages_that_are_behind_the_layers() {
    const PAGE_COUNT: usize = 12_000;
    let (mut fixture, key) = (Fixture::new(1).await, create_key(0));
    fixture.write_every_entity().await;
    assert_eq!(fixture.catch_up().await, Ok(true));
    fixture.model.has_full_pages = true;
    fixture.owner.append_commit(&mut fixture.model, &key, PAGE_COUNT);
    fixture.owner.archive_tail().await;
    sleep_seconds(60).await;
    let store = fixture.store.clone();
    let (host, model, _directory) = fixture.take_over_with_page_count(PAGE_COUNT).await;
    store.state.lock().bytes_per_second = Some(10 << 20);

    let start_time = Instant::now();
    let entity = host.restore_entity(&key).await.unwrap();
    let RestoredPages::OnDemand(source) = &entity.pages else { panic!("the whole database was restored") };
    let page_index = PAGE_COUNT as u32 - 1;
    let find_page = |pages: Vec<(u32, bytes::Bytes)>| pages.into_iter().find(|page| page.0 == page_index);
    let archived_page = find_page(source.read_pages(page_index).await.unwrap()).unwrap();
    assert!(start_time.elapsed() < Duration::from_secs(1), "the read took {:?}", start_time.elapsed());
    assert!(!source.is_local());

    sleep_seconds(20).await;
    assert!(source.is_local());
    let get_count = store.state.lock().get_count;
    assert_eq!(find_page(source.read_pages(page_index).await.unwrap()), Some(archived_page));
    model.assert_current(&entity).await;
    assert_eq!(store.state.lock().get_count, get_count);
}

#[tokio::test(start_paused = true)]
async fn timeouts_of_the_disk_cost_no_prepared_pages_and_leave_no_files() {
    for seed in 0..4 {
        let mut fixture = Fixture::new(seed).await;
        fixture.write_every_entity().await;
        assert_eq!(fixture.catch_up().await, Ok(true));
        *fixture.disk.faults.timeouts.lock() = Some((0.05, StdRng::seed_from_u64(seed)));
        let mut failure_count = 0;
        for _ in 0..20 {
            fixture.write_every_entity().await;
            sleep_seconds(2).await;
            failure_count += usize::from(fixture.catch_up().await.is_err());
            assert_eq!(fixture.standby.count_prepared_entities(), list_busy_keys().len(), "seed {seed}");
        }
        assert!(failure_count > 0, "seed {seed}");
        *fixture.disk.faults.timeouts.lock() = None;
        sleep_seconds(30).await;
        assert_eq!(fixture.catch_up().await, Ok(true));
        let (store, disk) = (fixture.store.clone(), fixture.disk.clone());
        let (mut host, model, _directory) = fixture.take_over().await;
        host.assert_contents(&model).await;
        assert_eq!(store.state.lock().get_count, 0, "seed {seed}");

        host.partitions.clear();
        *disk.faults.timeouts.lock() = Some((0.5, StdRng::seed_from_u64(seed)));
        sleep_seconds(900).await;
        assert_eq!(disk.list_files().unwrap(), [], "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_takeover_reads_the_object_store_while_reads_of_the_disk_hang() {
    let mut fixture = Fixture::new(1).await;
    fixture.write_every_entity().await;
    sleep_seconds(30).await;
    assert_eq!(fixture.catch_up().await, Ok(true));
    let disk = LocalCacheDisk::open(fixture.directory.path()).unwrap();
    fixture.successor = fixture.cluster.start_host().await;
    fixture.successor.archive.attach_disk_cache(disk.clone()).unwrap();
    fixture.standby = PartitionStandby::new(&fixture.successor.archive, ROOT_PARTITION);
    while fixture.catch_up().await != Ok(true) {}

    // Opening a named pipe for reading blocks until it has a writer.
    let files = disk.list_files().unwrap();
    let paths = Vec::from_iter(files.iter().map(|(name, _)| fixture.directory.path().join(name)));
    for path in &paths {
        std::fs::remove_file(path).unwrap();
        mkfifoat(CWD, path, Mode::RWXU).unwrap();
    }
    let observer = PartitionStandby::new(&fixture.successor.archive, ROOT_PARTITION);
    let (host, model, _directory) = fixture.take_over().await;
    host.assert_contents(&model).await;
    assert!(observer.has_disk_failed());

    let open_pipe = |path| std::fs::File::options().read(true).write(true).open(path).unwrap();
    let _pipes = Vec::from_iter(paths.iter().map(open_pipe));
    while observer.has_disk_failed() {
        std::thread::yield_now();
    }
}

#[tokio::test(start_paused = true)]
async fn a_lagging_standby_downloads_no_tail_that_a_checkpoint_has_replaced() {
    let mut fixture = Fixture::new(0).await;
    fixture.catch_up().await.unwrap();
    let Fixture { store, owner, model, standby, .. } = &mut fixture;
    model.has_full_pages = true;
    owner.append_commit(model, &create_key(0), 1000);
    owner.archive_tail().await;
    let log = owner.archive.get_known_log_manifest(owner.log_id).unwrap();
    let source = owner.partitions[&ROOT_PARTITION].1.clone();
    while source.get_manifest().checkpoint.layers.is_empty() {
        sleep_seconds(1).await;
    }
    source.stop();
    owner.append_commit(model, &create_key(1), 50);
    let tail = owner.archive.upload_segment(owner.log_id, &std::mem::take(&mut owner.tail)).await.unwrap();
    let expected_range = tail.object_bytes / 2..tail.object_bytes * 2;
    let predicted_log = LogChange::AddSegments(vec![tail]).apply(&log).unwrap();
    *store.state.lock() = StoreState::default();
    standby.download_tail(&predicted_log, source.get_manifest().checkpoint.replay_start).await.unwrap();
    let downloaded_bytes = store.state.lock().get_bytes;
    assert!(expected_range.contains(&downloaded_bytes), "downloaded {downloaded_bytes} bytes");
}

#[tokio::test(start_paused = true)]
async fn the_standby_of_a_split_partition_does_not_prepare_inherited_entities_again() {
    let mut fixture = Fixture::new(1).await;
    fixture.write_every_entity().await;
    assert_eq!(fixture.catch_up().await, Ok(true));
    assert_eq!(fixture.standby.count_prepared_entities(), 2);
    let hash = create_key(0).partition_hash();
    let partition = PartitionId { first_hash: hash, last_hash: hash, ..ROOT_PARTITION };
    let child = PartitionStandby::new(&fixture.successor.archive, partition);
    child.inherit_prepared_entities(&fixture.standby);
    // The parent's follower was in the middle of this catch-up.
    assert_eq!(fixture.catch_up().await, Ok(true));
    assert_eq!([&fixture.standby, &child].map(PartitionStandby::count_prepared_entities), [1, 1]);
}
