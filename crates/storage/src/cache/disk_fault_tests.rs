//! A disk that is full, that stalls, or that returns wrong data or none.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt};
use pindb_executor::DiskTimeout;
use pindb_protocol::page_delta::{compute_image_checksum, compute_page_checksum};
use pindb_protocol::{PAGE_BYTES, PageSource, RestoreError};
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};

use super::{Origin, PageTable, copy_to_frame};
use crate::error::Result;
use crate::{Database, Storage, StorageConfig, StorageError};

const CREATE: &str = "CREATE TABLE t (data); INSERT INTO t VALUES (randomblob(300000))";

fn create_storage(cache_bytes: u64) -> Storage {
    Storage::new(StorageConfig { cache_bytes, max_idle_connections: 0, ..StorageConfig::default() }, None)
        .unwrap()
}

fn create_database(storage: &Storage) -> Result<Database> {
    let database = storage.create_empty();
    let session = storage.open(&database)?;
    session.begin()?;
    session.execute_batch(CREATE).map_err(|error| session.get_failure().unwrap_or(error.into()))?;
    session.prepare_commit()?;
    session.publish();
    Ok(database)
}

fn read_data(storage: &Storage, database: &Database) -> Result<Vec<u8>> {
    let session = storage.open(database)?;
    session.begin()?;
    let result =
        session.prepare("SELECT data FROM t").and_then(|mut query| query.query_row([], |row| row.get(0)));
    session.prepare_commit()?;
    Ok(result?)
}

fn list_files(storage: &Storage) -> impl Iterator<Item = &File> {
    storage.0.cache.spill.files.iter().map(|spill_file| &*spill_file.file)
}

fn list_spilled_pages(storage: &Storage) -> Vec<(&File, u64)> {
    list_files(storage)
        .flat_map(|file| {
            (0..file.metadata().unwrap().len()).step_by(PAGE_BYTES).map(move |offset| (file, offset))
        })
        .collect()
}

fn flip_bit(file: &File, offset: u64) {
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
}

#[test]
fn a_flipped_bit_in_any_page_is_detected() {
    let storage = create_storage(0);
    let database = create_database(&storage).unwrap();
    let expected = read_data(&storage, &database).unwrap();
    assert!(!database.is_damaged());
    for (file, offset) in list_spilled_pages(&storage) {
        flip_bit(file, offset + 2000);
        assert!(matches!(read_data(&storage, &database), Err(StorageError::CacheDamaged(_))));
        flip_bit(file, offset + 2000);
    }
    assert!(database.is_damaged());
    assert!(read_data(&storage, &database) == Ok(expected));
}

#[test]
fn truncated_files_are_detected() {
    let storage = create_storage(0);
    let database = create_database(&storage).unwrap();
    list_files(&storage).for_each(|file| file.set_len(0).unwrap());
    assert!(matches!(read_data(&storage, &database), Err(StorageError::CacheDamaged(_))));
}

struct ImageSource(Bytes);

impl PageSource for ImageSource {
    fn read_pages(
        &self,
        page_index: u32,
    ) -> BoxFuture<'static, std::result::Result<Vec<(u32, Bytes)>, RestoreError>> {
        let start = page_index as usize * PAGE_BYTES;
        std::future::ready(Ok(vec![(page_index, self.0.slice(start..start + PAGE_BYTES))])).boxed()
    }
}

#[test]
fn damaged_copies_of_archived_pages_are_fetched_again() {
    let storage = create_storage(0);
    let original = create_database(&storage).unwrap();
    let expected = read_data(&storage, &original).unwrap();
    let image = storage.open(&original).unwrap().create_snapshot().unwrap().read_chunk().unwrap().unwrap();
    let (page_count, checksum) = ((image.len() / PAGE_BYTES) as u32, compute_image_checksum(&image));
    let database = Database::new(
        PageTable::new(&storage.0.cache),
        Some(Arc::new(ImageSource(image))),
        page_count,
        checksum,
        pindb_protocol::CommitFlags::empty(),
    );
    database.page_in(&|| true, &|| usize::MAX).unwrap();
    assert_eq!(database.get_cached_bytes(), database.get_size_bytes());
    list_spilled_pages(&storage).into_iter().for_each(|(file, offset)| flip_bit(file, offset + 2000));
    assert!(read_data(&storage, &database) == Ok(expected));
    assert!(!database.is_damaged());
}

/// Replaces each spill file with an empty one that cannot grow beyond `capacity_bytes`.
fn replace_files(storage: &Storage, capacity_bytes: u64) {
    for file in list_files(storage) {
        // Writes past the end of a sealed memory file fail, as they do on a full disk.
        let small_file = File::from(memfd_create("spill", MemfdFlags::ALLOW_SEALING).unwrap());
        small_file.set_len(capacity_bytes).unwrap();
        fcntl_add_seals(&small_file, SealFlags::GROW).unwrap();
        let [source, target] = [&small_file, file].map(std::os::fd::AsRawFd::as_raw_fd);
        // SAFETY: Both descriptors are open, and `target` stays open and owned by `file`.
        assert_eq!(unsafe { libc::dup2(source, target) }, target);
    }
}

#[test]
fn a_busy_cache_stops_asking_for_drops_once_its_disk_has_space() {
    let storage = create_storage(1 << 20);
    let cache = &storage.0.cache;
    // These pages belong to no table, so the cache always needs eviction.
    cache.add_resident_bytes(cache.config.cache_bytes as i64);
    let (_handle, mut evictor) = super::evictor::create_evictor();
    replace_files(&storage, 0);
    assert_eq!(cache.spill.write_pages(&[[1; PAGE_BYTES]], &mut [None]), Err(StorageError::CacheFull));
    assert!(storage.get_excess_bytes() > 0);

    replace_files(&storage, 1 << 20);
    (0..2).for_each(|_| evictor.run_maintenance(cache));
    assert_eq!(storage.get_excess_bytes(), 0);
    assert!(cache.can_spill_fetched_pages());
}

#[test]
fn a_released_page_that_is_evicted_without_a_write_loses_its_outdated_address() {
    let config = StorageConfig { cache_bytes: 1 << 20, spill_bytes: 16 << 20, ..StorageConfig::default() };
    let storage = Storage::new(config, None).unwrap();
    let cache = &storage.0.cache;
    let table = PageTable::new(cache);
    // Without free memory, the first version goes directly to the spill files.
    cache.add_resident_bytes(cache.config.cache_bytes as i64);
    table.write_pages(0, &[[1; PAGE_BYTES]], Origin::Local).unwrap();
    cache.add_resident_bytes(-(cache.config.cache_bytes as i64));
    cache.evictor.wait_for_round();

    let page = [2; PAGE_BYTES];
    table.store_frames([(0, compute_page_checksum(0, &page), copy_to_frame(&page))].into_iter());
    table.mark_local_pages();
    table.release_marked_pages();

    while cache.can_spill_fetched_pages() {
        cache.spill.write_pages(&[page; 16], &mut [None; 16]).unwrap();
    }
    let spill_bytes = storage.get_usage().spill_bytes;
    cache.add_resident_bytes(cache.config.cache_bytes as i64);
    (0..3).for_each(|_| cache.evictor.wait_for_round());
    assert!(!table.contains_page(0));
    assert_eq!(storage.get_usage().spill_bytes, spill_bytes - PAGE_BYTES as u64);
}

#[test]
fn a_full_disk_refuses_new_data_and_loses_none() {
    let storage = create_storage(1 << 20);
    replace_files(&storage, 256 << 10);
    let mut databases = Vec::new();
    let error =
        (0..20).find_map(|_| create_database(&storage).map(|database| databases.push(database)).err());
    assert_eq!(error, Some(StorageError::CacheFull));
    assert!(databases.len() >= 8, "only {} databases fit", databases.len());
    assert!(storage.get_usage().memory_bytes <= 1 << 20);
    for database in &databases {
        // A snapshot verifies the rolling checksum.
        assert!(storage.open(database).unwrap().create_snapshot().unwrap().read_chunk().unwrap().is_some());
    }
    databases.truncate(4);
    assert_eq!(read_data(&storage, &create_database(&storage).unwrap()).unwrap().len(), 300_000);
}

/// Runs `check` after an operation has exceeded `timeout`, and returns once that operation has ended.
fn check_during_stall(timeout: &DiskTimeout, check: impl FnOnce()) {
    let (sender, receiver) = std::sync::mpsc::channel::<()>();
    timeout.run_operation(move || Ok(receiver.recv())).unwrap_err();
    check();
    drop(sender);
    while timeout.is_stalled() {
        std::thread::yield_now();
    }
}

#[test]
fn stalled_writes_are_refused_while_reads_go_on() {
    let storage = create_storage(0);
    let database = create_database(&storage).unwrap();
    check_during_stall(&storage.0.cache.spill.write_timeout, || {
        assert_eq!(create_database(&storage).err(), Some(StorageError::CacheFull));
        assert_eq!(read_data(&storage, &database).unwrap().len(), 300_000);
    });
    create_database(&storage).unwrap();
}

#[test]
fn stalled_reads_fail_and_no_further_page_is_spilled() {
    let storage = create_storage(0);
    let database = create_database(&storage).unwrap();
    check_during_stall(&storage.0.cache.spill.read_timeout, || {
        assert!(matches!(read_data(&storage, &database), Err(StorageError::CacheDamaged(_))));
        assert_eq!(create_database(&storage).err(), Some(StorageError::CacheFull));
    });
    assert_eq!(read_data(&storage, &database).unwrap().len(), 300_000);
}
