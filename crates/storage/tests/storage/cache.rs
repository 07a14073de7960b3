//! The memory budget, the spill budget and on-demand paging.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use pindb_storage::{BlockingObserver, Storage, StorageConfig, StorageError, StorageUsage};

use crate::support::*;

/// The eviction thread can briefly keep a dropped database alive.
fn wait_until_empty(storage: &Storage) {
    for _ in 0..6000 {
        if storage.get_usage() == (StorageUsage { memory_bytes: 0, spill_bytes: 0 }) {
            return;
        }
        std::thread::sleep(std::time::Duration::from_millis(10));
    }
    panic!("pages were leaked: {:?}", storage.get_usage());
}

#[test]
fn transactions_larger_than_the_cache_stay_within_its_budget() {
    let storage = create_storage(2 << 20);
    let entity = TestEntity::with_items(&storage, 10_000);
    let original = entity.query("SELECT * FROM items");
    let session = entity.begin();
    session.begin_savepoint().unwrap();
    for sql in ["UPDATE items SET data = randomblob(900)", "CREATE INDEX items_by_data ON items (data)"] {
        session.execute_batch(sql).unwrap();
        assert!(storage.get_usage().memory_bytes <= 2 << 20);
    }
    session.rollback_savepoint().unwrap();
    entity.commit(&session).unwrap();
    drop(session);
    assert!(entity.query("SELECT * FROM items") == original);
    entity.assert_integrity();
    drop(entity);
    wait_until_empty(&storage);
}

#[test]
fn concurrent_writers_lose_nothing_to_eviction() {
    let storage = create_storage(512 << 10);
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| {
                let entities: Vec<_> = (0..5).map(|_| TestEntity::with_items(&storage, 100)).collect();
                for (index, entity) in entities.iter().cycle().take(3000).enumerate() {
                    entity
                        .execute(&format!(
                            "UPDATE items SET data = randomblob(1000) WHERE id % 37 = {}",
                            index % 37
                        ))
                        .unwrap();
                }
                for entity in entities {
                    assert!(entity.export() == *entity.replica.image.lock());
                    entity.assert_integrity();
                }
            });
        }
    });
    wait_until_empty(&storage);
}

#[test]
fn a_full_cache_refuses_writes_until_databases_are_dropped() {
    let config = StorageConfig { cache_bytes: 1 << 20, spill_bytes: 4 << 20, ..StorageConfig::default() };
    let storage = Storage::new(config, None).unwrap();
    let mut entities: Vec<_> = (0..9).map(|_| TestEntity::with_items(&storage, 500)).collect();
    assert!(storage.get_excess_bytes() > 0);
    assert_eq!(entities[0].execute(&format_item_insert(1000)), Err(StorageError::CacheFull));
    assert!(storage.get_usage().spill_bytes <= 4 << 20);
    for entity in &entities {
        assert_eq!(entity.query_integer("SELECT sum(length(data)) FROM items"), 500_000);
    }
    entities.truncate(4);
    entities[0].execute(&format_item_insert(1000)).unwrap();
    entities[0].assert_integrity();
}

#[test]
fn spill_files_leave_the_disk_reserve_free() {
    let config =
        StorageConfig { cache_bytes: 1 << 20, disk_reserve_bytes: u64::MAX, ..StorageConfig::default() };
    let entity = TestEntity::with_items(&Storage::new(config, None).unwrap(), 500);
    assert_eq!(entity.execute(&format_item_insert(1000)), Err(StorageError::CacheFull));
    assert_eq!(entity.storage.get_usage().spill_bytes, 0);
}

#[test]
fn install_verifies_the_image() {
    let entity = TestEntity::with_items(&create_storage(1 << 20), 10);
    let mut restored = entity.get_restored_entity(false);
    restored.metadata.checksum ^= 1;
    assert!(matches!(entity.storage.install(&restored), Err(StorageError::Corrupt(_))));
}

#[derive(Default)]
struct BlockingCounts([AtomicUsize; 2]);

impl BlockingObserver for BlockingCounts {
    fn begin_blocking(&self) {
        self.0[0].fetch_add(1, SeqCst);
    }

    fn end_blocking(&self) {
        self.0[1].fetch_add(1, SeqCst);
    }
}

#[test]
fn a_write_fetches_only_the_pages_that_it_needs() {
    let counts = Arc::new(BlockingCounts::default());
    let mut entity =
        TestEntity::with_items(&Storage::new(StorageConfig::default(), Some(counts.clone())).unwrap(), 5000);
    entity.restore(true);
    entity.execute("UPDATE items SET data = randomblob(1000) WHERE id = 2500").unwrap();
    let request_count = entity.replica.request_count.load(SeqCst);
    assert!((1..=3).contains(&request_count), "{request_count} requests");
    assert_eq!(counts.0.each_ref().map(|count| count.load(SeqCst)), [request_count; 2]);
}

#[test]
fn a_failed_fetch_fails_the_whole_transaction_and_nothing_else() {
    let mut entity = TestEntity::with_items(&create_storage(8 << 20), 1000);
    entity.restore(true);
    let session = entity.begin();
    session.execute_batch("DELETE FROM items WHERE id = 1").unwrap();
    entity.replica.is_unavailable.store(true, SeqCst);
    assert!(session.execute_batch("SELECT data FROM items WHERE id = 900").is_err());
    assert_eq!(session.prepare_commit(), Err(StorageError::Unavailable("injected".into())));
    drop(session);
    entity.replica.is_unavailable.store(false, SeqCst);
    assert_eq!(entity.query_integer("SELECT count(*) FROM items"), 1000);
}

#[test]
fn a_database_takes_writes_while_it_is_paged_in() {
    let mut entity = TestEntity::with_items(&create_storage(1 << 20), 3000);
    entity.restore(true);
    std::thread::scope(|scope| {
        let pause = || {
            std::thread::sleep(std::time::Duration::from_millis(1));
            true
        };
        let database = &entity.database;
        scope.spawn(move || database.page_in(&pause, &|| usize::MAX).unwrap());
        for index in 0..100 {
            entity
                .execute(&format!(
                    "UPDATE items SET data = randomblob(1100) WHERE id = {}",
                    3000 - index * 29
                ))
                .unwrap();
        }
    });
    entity.replica.is_unavailable.store(true, SeqCst);
    assert_eq!(entity.query_integer("SELECT sum(length(data)) FROM items"), 3_010_000);
    assert!(entity.export() == *entity.replica.image.lock());
}

#[test]
fn an_archived_database_can_be_larger_than_both_budgets() {
    let mut entity = TestEntity::with_items(&create_storage(64 << 20), 8000);
    let config = StorageConfig { cache_bytes: 1 << 20, spill_bytes: 2 << 20, ..StorageConfig::default() };
    entity.storage = Storage::new(config, None).unwrap();
    entity.restore(true);
    for _ in 0..3 {
        entity.execute("UPDATE items SET data = randomblob(1000) WHERE id % 500 = 0").unwrap();
        entity.assert_integrity();
    }
    assert!(entity.export() == *entity.replica.image.lock());
}
