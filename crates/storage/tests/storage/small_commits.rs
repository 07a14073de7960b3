//! Commits that change the cached pages in place.

use pindb_storage::{Storage, StorageConfig, StorageError};

use crate::support::*;

#[test]
fn max_commit_bytes_applies_to_a_small_commit() {
    let config = StorageConfig { max_commit_bytes: 10_000, ..StorageConfig::default() };
    let entity = TestEntity::with_items(&Storage::new(config, None).unwrap(), 1);
    assert_eq!(
        entity.execute(&format_item_insert(11)),
        Err(StorageError::CommitTooLarge { limit_bytes: 10_000 })
    );
    assert_eq!(entity.query_integer("SELECT count(*) FROM items"), 1);
}

#[test]
fn commits_on_both_sides_of_the_size_limit_publish_what_they_log() {
    let entity = TestEntity::with_items(&create_storage(64 << 20), 400);
    // A page holds four rows.
    for row_count in [1, 200, 250, 256, 260, 400] {
        let update = format!("UPDATE items SET data = randomblob(1000) WHERE id <= {row_count}");
        for sql in [update, format_item_insert(row_count), "DELETE FROM items WHERE id > 400".into()] {
            entity.execute(&sql).unwrap();
            assert!(entity.export() == *entity.replica.image.lock(), "{sql}");
        }
    }
    entity.assert_integrity();
}

#[test]
fn a_prepared_commit_survives_eviction_and_changes_nothing_until_it_is_published() {
    let storage = create_storage(512 << 10);
    for should_publish in [false, true] {
        let entity = TestEntity::with_items(&storage, 8);
        let session = entity.begin();
        session.execute_batch("UPDATE items SET data = x'07' WHERE id = 1").unwrap();
        let commit = session.prepare_commit().unwrap().unwrap();
        let _others: Vec<_> = (0..200).map(|_| TestEntity::with_items(&storage, 8)).collect();
        assert!(storage.get_usage().spill_bytes > 0);
        if should_publish {
            entity.publish(&session, &commit);
        }
        drop(session);
        assert_eq!(
            entity.query_integer("SELECT data = x'07' FROM items WHERE id = 1"),
            i64::from(should_publish)
        );
        assert!(entity.export() == *entity.replica.image.lock());
    }
}
