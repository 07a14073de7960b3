//! A standby follows an owner, and takes its partition over.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use pindb_archive::{CacheDisk, CacheFile, CatchUpMode, DiskAccess, LocalCacheDisk, PartitionStandby};
use pindb_protocol::partition_manifest::PartitionChange;
use pindb_protocol::{BatchIndex, EntityKey, Generation, LogChange, PartitionSource, RestoredPages};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::faulty_store::{FaultyStore, StoreState};
use crate::host::{Host, LARGE_PAGE_COUNT, ROOT_PARTITION, TestCluster, create_eager_config, sleep_seconds};
use crate::model::{Model, create_key};

/// Real files with unlimited space, whose reads return wrong bytes while `is_corrupt` is set.
pub struct Faulty<T> {
    pub inner: T,
    pub is_corrupt: Arc<AtomicBool>,
}

impl CacheDisk for Faulty<Arc<LocalCacheDisk>> {
    fn list_files(&self) -> io::Result<Vec<(String, u64)>> {
        self.inner.list_files()
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn CacheFile>> {
        Ok(Box::new(Faulty { inner: self.inner.open_file(name)?, is_corrupt: self.is_corrupt.clone() }))
    }

    fn create_file(&self, name: &str) -> io::Result<Box<dyn CacheFile>> {
        Ok(Box::new(Faulty { inner: self.inner.create_file(name)?, is_corrupt: self.is_corrupt.clone() }))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.inner.remove_file(name)
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        Ok(u64::MAX)
    }
}

impl CacheFile for Faulty<Box<dyn CacheFile>> {
    fn read_bytes(&self, buffer: &mut [u8], offset: u64, access: DiskAccess) -> io::Result<()> {
        self.inner.read_bytes(buffer, offset, access)?;
        buffer[buffer.len() / 2] ^= u8::from(self.is_corrupt.load(Relaxed));
        Ok(())
    }

    fn write_bytes(&self, content: &[u8], offset: u64) -> io::Result<()> {
        self.inner.write_bytes(content, offset)
    }
}

struct Fixture {
    store: Arc<FaultyStore>,
    cluster: TestCluster,
    model: Model,
    owner: Host,
    successor: Host,
    standby: PartitionStandby,
    disk: Arc<Faulty<Arc<LocalCacheDisk>>>,
    directory: tempfile::TempDir,
}

fn list_busy_keys() -> [EntityKey; 2] {
    [0, 1].map(create_key)
}

impl Fixture {
    async fn new(seed: u64) -> Self {
        let (store, directory) = (FaultyStore::new(seed), tempfile::tempdir().unwrap());
        let cluster = TestCluster::new(store.clone(), create_eager_config(0), seed);
        let inner = LocalCacheDisk::open(directory.path()).unwrap();
        let disk = Arc::new(Faulty { inner, is_corrupt: Arc::default() });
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
    async fn take_over(mut self) -> (Host, Model, tempfile::TempDir) {
        let (archive, log_id, key) = (&self.successor.archive, self.owner.log_id, create_key(0));
        let mut segments = Vec::new();
        for is_recorded in [true, false] {
            let entities = self.model.entities.clone();
            self.owner.append_commit(&mut self.model, &key, LARGE_PAGE_COUNT + 3);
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
        self.standby.download_tail(&create_close(&segments).apply(&open_log).unwrap()).await.unwrap();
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
    let (store, is_corrupt) = (fixture.store.clone(), fixture.disk.is_corrupt.clone());
    let (host, model, _directory) = fixture.take_over().await;
    let source = &host.partitions[&ROOT_PARTITION].1;
    assert!(source.is_entity_on_disk(&key, u64::MAX));
    let entity = source.restore_cached_entity(&key).unwrap().unwrap();
    let RestoredPages::OnDemand(pages) = &entity.pages else { panic!("the whole database was restored") };
    assert!(pages.is_local() && pages.read_pages(1000).now_or_never().unwrap().is_ok());
    model.assert_current(&entity).await;
    assert_eq!(store.state.lock().get_count, 0);

    is_corrupt.store(true, Relaxed);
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
        let (store, is_corrupt) = (fixture.store.clone(), fixture.disk.is_corrupt.clone());
        is_corrupt.store(is_corrupt_before_takeover, Relaxed);
        let (host, model, _directory) = fixture.take_over().await;
        sleep_seconds(1).await;
        is_corrupt.store(true, Relaxed);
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
    standby.download_tail(&predicted_log).await.unwrap();
    let downloaded_bytes = store.state.lock().get_bytes;
    let expected_range = tail_bytes * 9 / 10..tail_bytes * 3 / 2;
    assert!(
        expected_range.contains(&downloaded_bytes),
        "downloaded {downloaded_bytes} of {tail_bytes} bytes"
    );
}
