//! Deleted rows leave the database's pages, and no export contains them.

use pindb_protocol::page_delta::compute_page_checksum;
use pindb_protocol::{CommitFlags, EntityMetadata, PAGE_BYTES};
use proptest::prelude::*;
use rusqlite::Connection;

use crate::purge::run_purge;
use crate::support::*;

pub const MARKER: &str = "qzerasedqz";

pub fn count_matches(image: &[u8], pattern: impl AsRef<[u8]>) -> usize {
    image.windows(pattern.as_ref().len()).filter(|window| *window == pattern.as_ref()).count()
}

/// Runs `sql` in plain SQLite, without `secure_delete`, and installs the file unchanged, as an earlier version stored it.
pub fn install_plain_database(sql: &str) -> TestEntity {
    let mut source = Connection::open_in_memory().unwrap();
    source.execute_batch(sql).unwrap();
    let image = source.serialize(rusqlite::MAIN_DB).unwrap().to_vec();
    let pages = image.as_chunks::<PAGE_BYTES>().0;
    let checksum = (0..).zip(pages).fold(0, |sum, (index, page)| sum ^ compute_page_checksum(index, page));
    let mut entity = TestEntity::new(&create_storage(64 << 20));
    *entity.replica.metadata.lock() =
        EntityMetadata { page_count: pages.len() as u32, checksum, ..EntityMetadata::default() };
    *entity.replica.image.lock() = image;
    entity.restore(false);
    entity
}

/// Commits `concurrent_sql` before each chunk, and checks the file's integrity.
pub fn read_export(entity: &TestEntity, concurrent_sql: &str) -> Vec<u8> {
    let mut export = entity.open().create_export().unwrap().prepare_file().unwrap();
    let read_chunk = || entity.execute(concurrent_sql).and_then(|()| export.read_chunk()).unwrap();
    let image = Vec::from_iter(std::iter::from_fn(read_chunk)).concat();
    assert_eq!(image.len() as u64, export.get_size_bytes());
    assert_eq!(query_text(&image, "PRAGMA integrity_check"), "ok");
    image
}

pub fn query_text(image: &[u8], sql: &str) -> String {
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
        let entity = install_plain_database(&(sql + &delete));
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
        let written_entity = TestEntity::with_sql(&create_storage(8 << 20), &sql);
        // Plain SQLite leaves a removed cell in its node.
        let remnant_sql = match definition.contains("rtree") {
            true => {
                "; UPDATE a_b_node SET data = CAST(substr(data, 1, 32) || x'449a5000' || substr(data, 37) AS BLOB)"
            }
            false => "",
        };
        let imported_entity = install_plain_database(&(sql + remnant_sql));
        assert_ne!(count_matches(&imported_entity.export(), pattern), 0, "{definition}");
        for entity in [imported_entity, written_entity] {
            let image = read_export(&entity, "");
            assert_eq!(count_matches(&image, pattern), 0, "{definition}");
            assert_eq!(
                query_text(&image, &format!("SELECT group_concat(rowid) FROM a_b WHERE {condition}")),
                "1"
            );
            run_purge(&entity, CommitFlags::PURGE);
            assert_eq!(count_matches(&entity.export(), pattern), 0, "{definition}");
        }
    }
}

#[test]
fn a_deletion_or_an_update_erases_an_rtree_entry() {
    let storage = create_storage(8 << 20);
    let coordinate = i32::from_be_bytes(*b"qzQZ");
    for sql in [
        "DELETE FROM boxes WHERE id = 0",
        "UPDATE boxes SET x0 = 1, x1 = 2 WHERE id = 0",
        "DELETE FROM boxes",
    ] {
        for row_count in [0, 1000] {
            let setup = format!(
                "CREATE VIRTUAL TABLE boxes USING rtree_i32(id, x0, x1);
                 WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT {row_count})
                 INSERT INTO boxes SELECT n, n, n FROM series;
                 INSERT INTO boxes VALUES (0, {coordinate}, {coordinate})"
            );
            let entity = TestEntity::with_sql(&storage, &setup);
            let count_nodes = || {
                entity
                    .query_integer("SELECT count(*) FROM boxes_node WHERE instr(data, CAST('qzQZ' AS BLOB))")
            };
            assert!(count_nodes() > 0);
            entity.execute(sql).unwrap();
            assert_eq!(count_nodes(), 0, "{sql}, with {row_count} other rows");
            entity.assert_integrity();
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

#[test]
fn an_export_has_no_deleted_terms_after_a_large_deletion_or_an_earlier_merge() {
    let format_term = |row_id: u64| {
        format!(
            "{:016x}",
            (row_id | 1 << 40)
                .wrapping_mul(0x9e37_79b9_7f4a_7c15)
                .rotate_left(29)
                .wrapping_mul(2 * row_id + 1)
        )
    };
    for has_merge in [false, true] {
        let entity =
            TestEntity::with_sql(&create_storage(8 << 20), "CREATE VIRTUAL TABLE notes USING fts5(body)");
        for row_id in 1..=1000 {
            entity.execute(&format!("INSERT INTO notes VALUES ('{}')", format_term(row_id))).unwrap();
        }
        entity.execute("INSERT INTO notes (notes, rank) VALUES ('secure-delete', 0)").unwrap();
        entity.execute("DELETE FROM notes WHERE rowid <= 500").unwrap();
        let mut image = read_export(&entity, "");
        if has_merge {
            entity.execute("INSERT INTO notes (notes) VALUES ('optimize')").unwrap();
            image = entity.export();
        }
        let is_in_image = |row_id| count_matches(&image, &format_term(row_id)[6..]) > 0;
        assert_eq!((1..=500).step_by(7).filter(|&row_id| is_in_image(row_id)).count(), 0, "{has_merge}");
        let select = format!("SELECT group_concat(rowid) FROM notes ('\"{}\"')", format_term(777));
        assert_eq!(query_text(&image, &select), "777");
    }
}

#[test]
fn an_export_has_no_delete_marker_of_an_index_with_one_segment() {
    for (module, deletion) in [
        ("fts5", format!("INSERT INTO search (search, rowid, body) VALUES ('delete', 2, '{MARKER}')")),
        ("fts4", "DELETE FROM search WHERE rowid = 2".to_owned()),
    ] {
        // The row was never indexed, so its markers form the only segment.
        let entity = install_plain_database(&format!(
            "CREATE TABLE notes (body); INSERT INTO notes VALUES ('live'), ('{MARKER}');
             CREATE VIRTUAL TABLE search USING {module}(body, content=notes, prefix='2,3');
             INSERT INTO search (rowid, body) VALUES (7, ''), (8, '');
             BEGIN; INSERT INTO search (rowid, body) VALUES (1, 'live'); {deletion};
             DELETE FROM notes WHERE rowid = 2; COMMIT; VACUUM"
        ));
        assert_ne!(count_matches(&entity.export(), MARKER), 0, "{module}");
        let mut export = entity.open().create_export().unwrap().prepare_file().unwrap();
        let image = export.read_chunk().unwrap().unwrap();
        assert_eq!(count_matches(&image, MARKER), 0, "{module}");
        assert_eq!(
            query_text(&image, "SELECT group_concat(body) FROM search WHERE search MATCH 'li*'"),
            "live"
        );
    }
}

/// FTS3 takes any table named `<table>_stat` for its own, and reads its settings there after it has written leaves.
#[test]
fn an_export_keeps_a_user_table_that_has_the_name_of_an_fts3_statistics_table() {
    let entity = install_plain_database(&format!(
        "CREATE TABLE search_stat (body); INSERT INTO search_stat VALUES ('kept');
         CREATE VIRTUAL TABLE search USING fts3(body);
         INSERT INTO search VALUES ('live'), ('{MARKER}'); DELETE FROM search WHERE rowid = 2"
    ));
    let image = read_export(&entity, "");
    assert_eq!(count_matches(&image, MARKER), 0);
    assert_eq!(query_text(&image, "SELECT group_concat(body) FROM search_stat"), "kept");
    assert_eq!(query_text(&image, "SELECT group_concat(body) FROM search WHERE search MATCH 'li*'"), "live");
}

#[test]
fn an_export_has_no_deleted_row_id() {
    // The factors give rowids of nine and eight bytes, and rowids of which only the negative ones are long.
    for (factor, row_count) in [(1_i64 << 50, 2000), (1 << 43, 2000), (1, 40)] {
        let row_ids = (-row_count..row_count).map(|index| (index * 7919 % row_count) * factor + factor / 3);
        let row_ids = Vec::from_iter(std::collections::BTreeSet::from_iter(row_ids));
        let values = Vec::from_iter(row_ids.iter().rev().map(|row_id| format!("({row_id}, zeroblob(900))")));
        let deleted_row_ids = Vec::from_iter(row_ids.iter().step_by(3).map(i64::to_string));
        let sql = format!(
            "CREATE TABLE cards (id INTEGER PRIMARY KEY, data); INSERT INTO cards VALUES {};
             DELETE FROM cards WHERE id IN ({})",
            values.join(","),
            deleted_row_ids.join(",")
        );
        let entity = install_plain_database(&sql);
        let (original, image) = (entity.export(), read_export(&entity, "UPDATE cards SET data = random()"));
        let count_deleted_dividers = |image: &[u8]| {
            let dividers = list_dividers(image).into_iter().filter(|&row_id| row_id != 0);
            dividers.filter(|row_id| deleted_row_ids.contains(&row_id.to_string())).count()
        };
        assert_ne!(count_deleted_dividers(&original), 0, "{factor}");
        assert_eq!(count_deleted_dividers(&image), 0, "{factor}");
        let written_entity = TestEntity::with_sql(&create_storage(64 << 20), &sql);
        assert_eq!(count_deleted_dividers(&written_entity.export()), 0, "{factor}");
        let select = "SELECT group_concat(id) FROM cards AS outer WHERE EXISTS (SELECT 1 FROM cards WHERE id = outer.id)";
        assert!(query_text(&image, select) == query_text(&original, select));
    }
}

/// The rowids in the interior pages of all tables but `sqlite_schema`.
fn list_dividers(image: &[u8]) -> Vec<i64> {
    let mut row_ids = Vec::new();
    for page in image.chunks(PAGE_BYTES).filter(|page| page[0] == 5) {
        let read_u16 = |offset: usize| usize::from(u16::from_be_bytes([page[offset], page[offset + 1]]));
        for cell_index in 0..read_u16(3) {
            let mut row_id = 0;
            for (index, &byte) in page[read_u16(12 + 2 * cell_index) + 4..].iter().take(9).enumerate() {
                row_id = if index == 8 {
                    row_id << 8 | i64::from(byte)
                } else {
                    row_id << 7 | i64::from(byte & 127)
                };
                if byte < 128 {
                    break;
                }
            }
            row_ids.push(row_id);
        }
    }
    row_ids
}

#[test]
fn a_deletion_fails_an_export_that_reads_a_purged_copy() {
    let entity =
        TestEntity::with_sql(&create_storage(8 << 20), "CREATE VIRTUAL TABLE notes USING fts5(body)");
    let mut export = entity.open().create_export().unwrap().prepare_file().unwrap();
    entity.database.fail_snapshots();
    assert_eq!(export.read_chunk(), Err(pindb_storage::StorageError::DatabaseReplaced));
}

#[test]
fn should_stop_interrupts_the_purge_of_an_export() {
    let sql = "CREATE VIRTUAL TABLE search USING fts5 (body);
        WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 2000)
        INSERT INTO search SELECT replace(hex(randomblob(1000)), 'A', ' ') FROM series";
    let entity = TestEntity::with_sql(&create_storage(64 << 20), sql);
    let mut call_count = 0;
    let result = entity.open().create_export().unwrap().prepare_file_until(move || {
        call_count += 1;
        call_count > 2
    });
    let error = result.map(drop).unwrap_err();
    assert!(error.to_string().contains("interrupted"), "{error}");
    assert_eq!(query_text(&read_export(&entity, ""), "SELECT count(*) || '' FROM search"), "2000");
}
