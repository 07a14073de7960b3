//! Replacements that are interrupted, retried, abandoned and repeated.

use std::sync::atomic::Ordering::SeqCst;

use pindb_protocol::{CommitFlags, MetadataFormat};
use pindb_storage::StorageError;
use proptest::prelude::*;

use crate::support::*;

/// Publishes at most `max_commit_count` commits, and returns whether the replacement is complete.
fn replace_database(entity: &TestEntity, source: &TestEntity, max_commit_count: usize) -> bool {
    replace_in_format(entity, source, max_commit_count, MetadataFormat::V2)
}

fn replace_in_format(
    entity: &TestEntity,
    source: &TestEntity,
    max_commit_count: usize,
    format: MetadataFormat,
) -> bool {
    let staging_flag = if entity.export().is_empty() {
        CommitFlags::HAS_ONLY_STAGED_PAGES
    } else {
        CommitFlags::HAS_STAGED_PAGES
    };
    let snapshot = source.open().create_snapshot().unwrap();
    let session = entity.open();
    session.begin_replacement(snapshot, format).unwrap();
    for _ in 0..max_commit_count {
        let refused = session.prepare_replacement().unwrap().unwrap();
        session.discard();
        let commit = session.prepare_replacement().unwrap().unwrap();
        assert!(commit == refused && commit.deltas.len() < 1_200_000);
        entity.publish(&session, &commit);
        if session.is_last_replacement_commit() {
            assert_eq!((session.prepare_replacement(), commit.flags), (Ok(None), CommitFlags::empty()));
            return true;
        }
        assert_eq!(commit.flags, staging_flag);
        if format == MetadataFormat::V1 {
            let decoded = entity.replica.metadata.lock().convert_to_format_1();
            assert_eq!(decoded.flags & CommitFlags::STAGING, staging_flag);
        }
    }
    false
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn every_prefix_of_a_replacement_is_the_old_or_the_new_database(
        rounds in prop::collection::vec((0..5_usize, 1..6_usize, any::<Option<bool>>(), any::<bool>(), any::<bool>()), 1..16),
    ) {
        let storage = create_storage(4 << 20);
        let mut sources = Vec::from([10, 1100, 2100, 3300].map(|row_count| TestEntity::with_items(&storage, row_count)));
        sources.push(TestEntity::new(&storage));
        let mut entity = TestEntity::new(&storage);
        for (source_index, max_commit_count, restore, has_write, is_format_1) in rounds {
            let format = if is_format_1 { MetadataFormat::V1 } else { MetadataFormat::V2 };
            let old_file = entity.export();
            let is_complete = replace_in_format(&entity, &sources[source_index], max_commit_count, format);
            if let Some(is_on_demand) = restore {
                entity.restore(is_on_demand);
            }
            let expected = if is_complete { sources[source_index].export() } else { old_file };
            prop_assert!(entity.export() == expected);
            if has_write {
                entity.execute(&format!("CREATE TABLE IF NOT EXISTS items (data); {}", format_item_insert(20))).unwrap();
                let rows = query_connection(&open_image(&entity.export()), "SELECT * FROM items").unwrap();
                prop_assert!(entity.query("SELECT * FROM items") == rows);
            }
            entity.assert_integrity();
            prop_assert!(entity.replica.image.lock().len() < 3 * 3_800_000);
        }
    }
}

#[test]
fn a_replacement_fails_an_export_of_the_old_database() {
    let storage = create_storage(16 << 20);
    let entity = TestEntity::with_items(&storage, 10);
    let mut snapshot = entity.open().create_snapshot().unwrap();
    assert!(replace_database(&entity, &TestEntity::with_items(&storage, 10), 1));
    assert!(matches!(snapshot.read_chunk(), Err(StorageError::DatabaseReplaced)));
}

#[test]
fn a_replacement_frees_the_old_pages() {
    for cache_bytes in [0, 64 << 20] {
        let storage = create_storage(cache_bytes);
        let entity = TestEntity::with_items(&storage, 5000);
        assert!(replace_database(&entity, &TestEntity::with_items(&storage, 1500), 2));
        assert!(entity.database.get_cached_bytes() < 1_700_000);
    }
}

#[test]
fn the_next_commit_or_a_cleanup_erases_the_pages_of_an_interrupted_replacement() {
    let storage = create_storage(64 << 20);
    let source = TestEntity::with_items(&storage, 2100);
    source.execute("UPDATE items SET data = 'qzerasedqz' || data").unwrap();
    for (is_staged_in_head, has_write) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut entity = TestEntity::with_items(&storage, 3300);
        if is_staged_in_head {
            assert!(replace_database(&entity, &TestEntity::with_items(&storage, 1100), 2));
        }
        assert!(!replace_database(&entity, &source, 2));
        let has_staged_rows =
            |entity: &TestEntity| entity.replica.image.lock().windows(10).any(|bytes| bytes == b"qzerasedqz");
        assert!(has_staged_rows(&entity));
        assert_eq!(entity.replica.metadata.lock().flags, CommitFlags::HAS_STAGED_PAGES);
        entity.restore(true);
        if has_write {
            entity.execute("DELETE FROM items WHERE id = 1").unwrap();
        } else {
            let session = entity.open();
            entity.publish(&session, &session.prepare_staged_page_removal().unwrap().unwrap());
        }
        assert!(!has_staged_rows(&entity), "{is_staged_in_head} {has_write}");
        assert_eq!(entity.open().prepare_staged_page_removal(), Ok(None));
        let file = entity.export();
        entity.restore(false);
        assert!(entity.export() == file);
        entity.assert_integrity();
    }
}

#[test]
fn an_export_of_a_deleted_database_requests_no_truncated_page_from_the_source() {
    let storage = create_storage(64 << 20);
    let mut entity = TestEntity::with_items(&storage, 100);
    entity.restore(true);
    let mut snapshot = entity.open().create_snapshot().unwrap();
    assert!(replace_database(&entity, &TestEntity::new(&storage), 1));
    let request_count = entity.replica.request_count.load(SeqCst);
    assert_eq!(snapshot.read_chunk(), Err(StorageError::DatabaseReplaced));
    assert_eq!(entity.replica.request_count.load(SeqCst), request_count);
}
