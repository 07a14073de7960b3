//! Deleted rows leave the database's pages, and no export contains them.

use pindb_protocol::PAGE_BYTES;
use proptest::prelude::*;
use rusqlite::Connection;

use crate::support::*;

const MARKER: &str = "qzerasedqz";

fn count_matches(image: &[u8], pattern: impl AsRef<[u8]>) -> usize {
    image.windows(pattern.as_ref().len()).filter(|window| *window == pattern.as_ref()).count()
}

/// Runs `sql` in plain SQLite, without `secure_delete`, and imports the file.
fn import_sql(sql: &str) -> TestEntity {
    let (mut source, storage) = (Connection::open_in_memory().unwrap(), create_storage(64 << 20));
    source.execute_batch(sql).unwrap();
    let mut import = storage.begin_import();
    import.write(&source.serialize(rusqlite::MAIN_DB).unwrap()).unwrap();
    let entity = TestEntity { database: import.finish().unwrap(), ..TestEntity::new(&storage) };
    *entity.replica.image.lock() = entity.export();
    entity
}

/// Commits `concurrent_sql` before each chunk, and checks the file's integrity.
fn read_export(entity: &TestEntity, concurrent_sql: &str) -> Vec<u8> {
    let mut export = entity.open().create_export().unwrap().prepare_file().unwrap();
    let read_chunk = || entity.execute(concurrent_sql).and_then(|()| export.read_chunk()).unwrap();
    let image = Vec::from_iter(std::iter::from_fn(read_chunk)).concat();
    assert_eq!(image.len() as u64, export.get_size_bytes());
    assert_eq!(query_text(&image, "PRAGMA integrity_check"), "ok");
    image
}

fn query_text(image: &[u8], sql: &str) -> String {
    open_image(image).query_row(sql, [], |row| row.get(0)).unwrap()
}

fn format_repetition(text: &str, count: usize) -> String {
    format!("replace(hex(zeroblob({count})), '00', '{text}')")
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn an_export_has_every_live_row_and_no_deleted_one(
        rows in prop::collection::vec((any::<bool>(), prop_oneof![1..20usize, 90..430usize, 1..3000usize]), 1..250),
    ) {
        let mut sql = format!(
            "CREATE TABLE items (value); CREATE INDEX items_by_value ON items (value);
             CREATE TABLE {MARKER} AS SELECT {} AS value; DROP TABLE {MARKER};",
            format_repetition(MARKER, 5000)
        );
        let delete = format!("DELETE FROM items WHERE value GLOB '{MARKER}*';");
        for (index, &(is_deleted, count)) in rows.iter().enumerate() {
            let value = format_repetition(if is_deleted { MARKER } else { "live-value" }, count);
            sql += &format!("INSERT INTO items VALUES ({value} || {index}); {}", if index % 50 == 49 { &delete } else { "" });
        }
        let entity = import_sql(&(sql + &delete));
        let original = entity.export();
        let image = read_export(&entity, "DELETE FROM items WHERE rowid % 3 = abs(random()) % 3");
        prop_assert_eq!(count_matches(&image, MARKER), 0);
        let select = "SELECT ifnull(group_concat(rowid || value ORDER BY rowid), '') FROM items";
        prop_assert!(query_text(&image, select) == query_text(&original, select));
    }
}

#[test]
fn an_export_has_no_deleted_terms_coordinates_or_index_samples() {
    let coordinate = 1234.5f32.to_be_bytes();
    for (definition, deleted_row, live_row, condition, pattern) in [
        (
            "VIRTUAL TABLE a_b USING fts5(text)",
            "'qzerasedqz'",
            "'live'",
            "a_b MATCH 'live'",
            MARKER.as_bytes(),
        ),
        (
            "VIRTUAL TABLE a_b USING fts4(text)",
            "'qzerasedqz'",
            "'live'",
            "a_b MATCH 'live'",
            MARKER.as_bytes(),
        ),
        (
            "VIRTUAL TABLE a_b USING rtree(id, x0, x1, +name)",
            "2, 0, 1234.5, ''",
            "1, 1, 2, ''",
            "x1 = 2",
            &coordinate,
        ),
        ("TABLE a_b (text UNIQUE)", "'qzerasedqz'", "'live'", "text = 'live'", MARKER.as_bytes()),
    ] {
        let sql = format!(
            "CREATE {definition}; INSERT INTO a_b VALUES ({live_row}), ({deleted_row}); ANALYZE;
             DELETE FROM a_b WHERE rowid = 2"
        );
        for entity in [import_sql(&sql), TestEntity::with_sql(&create_storage(8 << 20), &sql)] {
            assert_ne!(count_matches(&entity.export(), pattern), 0, "{definition}");
            let image = read_export(&entity, "");
            assert_eq!(count_matches(&image, pattern), 0, "{definition}");
            assert_eq!(
                query_text(&image, &format!("SELECT group_concat(rowid) FROM a_b WHERE {condition}")),
                "1"
            );
        }
    }
}

#[test]
fn a_deletion_zeroes_its_pages_with_a_small_commit() {
    for deletion in ["DELETE FROM items", "DELETE FROM items WHERE id > 0", "DROP TABLE items"] {
        let entity = TestEntity::with_items(&create_storage(64 << 20), 2000);
        entity
            .execute(&format!("UPDATE items SET data = substr({}, id * 3)", format_repetition(MARKER, 700)))
            .unwrap();
        let session = entity.begin();
        session.execute_batch(deletion).unwrap();
        let commit = session.prepare_commit().unwrap().unwrap();
        entity.publish(&session, &commit);
        let image = entity.replica.image.lock();
        assert_eq!(count_matches(&image, MARKER), 0, "{deletion}");
        assert!(
            commit.deltas.len() < 2 * PAGE_BYTES + image.len() / 100,
            "{deletion}: {} bytes",
            commit.deltas.len()
        );
    }
}
