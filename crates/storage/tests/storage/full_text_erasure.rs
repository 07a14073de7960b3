//! The commit that deletes a row of a full-text table also erases its terms, and changes no query's result.

use pindb_storage::{Storage, StorageConfig};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::erasure::{MARKER, count_matches, query_text, read_export};
use crate::support::*;

const FTS5_DEFINITIONS: &[&str] = &[
    "fts5(body)",
    "fts5(body, prefix='2 3')",
    "fts5(body, detail=none)",
    "fts5(body, detail=column, columnsize=0)",
    "fts5(body, content='', contentless_delete=1)",
];
const SELECT_VERSION: &str = "SELECT v || '' FROM notes_config WHERE k = 'version'";

/// Each row has a common term and one of 100 random characters. Row 0 has `MARKER`.
fn create_entity(storage: &Storage, definition: &str, row_count: usize) -> TestEntity {
    let sql = format!(
        "CREATE VIRTUAL TABLE notes USING {definition};
         INSERT INTO notes (rowid, body) VALUES (0, 'common {MARKER}')"
    );
    let entity = TestEntity::with_sql(storage, &sql);
    for first_row_id in (1..=row_count).step_by(1000) {
        let insert = format!(
            "WITH RECURSIVE series(n) AS (SELECT {first_row_id} UNION ALL SELECT n + 1 FROM series LIMIT 1000)
             INSERT INTO notes (rowid, body) SELECT n, 'common ' || hex(randomblob(50)) FROM series"
        );
        entity.execute(&insert).unwrap();
    }
    entity
}

/// Reads the records, since a page's unused space can have copies of cells that SQLite has moved.
fn has_marker(entity: &TestEntity, table: &str) -> bool {
    let sources = [("data", "block"), ("segments", "block"), ("segdir", "root")];
    sources.iter().any(|(suffix, column)| {
        let select =
            format!("SELECT 1 FROM {table}_{suffix} WHERE instr({column}, CAST('{}' AS BLOB))", &MARKER[3..]);
        query_session(&entity.begin(), &select).is_ok_and(|rows| !rows.is_empty())
    })
}

#[test]
fn a_deletion_or_an_update_erases_the_terms() {
    let storage = create_storage(64 << 20);
    for definition in [FTS5_DEFINITIONS, &["fts3(body)", "fts4(body, prefix='2')"]].concat() {
        for (sql, table, expected_count) in [
            ("DELETE FROM notes WHERE rowid = 0", "notes", 1000),
            ("DELETE FROM notes WHERE rowid % 2 = 0", "notes", 500),
            ("UPDATE notes SET body = 'common' WHERE rowid = 0", "notes", 1001),
            ("REPLACE INTO notes (rowid, body) VALUES (0, 'other')", "notes", 1000),
            ("DELETE FROM notes WHERE rowid <= 500; ALTER TABLE notes RENAME TO renamed", "renamed", 500),
        ] {
            let entity = create_entity(&storage, definition, 1000);
            assert!(has_marker(&entity, "notes"), "{definition}");
            entity.execute(sql).unwrap();
            assert!(!has_marker(&entity, table), "{definition}: {sql}");
            let select = format!("SELECT count(*) FROM {table} WHERE {table} MATCH 'common'");
            assert_eq!(entity.query_integer(&select), expected_count, "{definition}: {sql}");
            entity.assert_integrity();
        }
    }
}

#[test]
fn a_small_deletion_has_a_small_commit_and_an_export_in_the_earlier_format() {
    let entity = create_entity(&create_storage(64 << 20), "fts5(body)", 20_000);
    let session = entity.begin();
    session.execute_batch("DELETE FROM notes WHERE rowid = 0").unwrap();
    let commit = session.prepare_commit().unwrap().unwrap();
    assert!(commit.deltas.len() < 32 << 10, "{} bytes", commit.deltas.len());
    entity.publish(&session, &commit);
    drop(session);
    assert!(!has_marker(&entity, "notes"));
    assert_eq!(query_text(&entity.export(), SELECT_VERSION), "5");
    assert_eq!(query_text(&read_export(&entity, ""), SELECT_VERSION), "4");
}

#[test]
fn a_deletion_commits_if_a_merge_would_exceed_a_limit() {
    for config in [
        StorageConfig { max_commit_bytes: 2 << 20, ..StorageConfig::default() },
        StorageConfig { max_database_bytes: 10 << 20, ..StorageConfig::default() },
    ] {
        let entity = create_entity(&Storage::new(config, None).unwrap(), "fts5(body)", 30_000);
        entity.execute("DELETE FROM notes WHERE rowid <= 3000").unwrap();
        assert_eq!(entity.query_integer("SELECT count(*) FROM notes ('common')"), 27_000);
        assert_eq!(count_matches(&read_export(&entity, ""), MARKER), 0);
    }
}

/// Has a commit limit of 8 MiB, an index of 3 MB, and 10 MB in the table `files`.
fn create_entity_with_files() -> TestEntity {
    let config = StorageConfig { max_commit_bytes: 8 << 20, ..StorageConfig::default() };
    let entity = create_entity(&Storage::new(config, None).unwrap(), "fts5(body)", 30_000);
    entity.execute("CREATE TABLE files (version DEFAULT 2, content)").unwrap();
    for _ in 0..2 {
        entity.execute(&format_file_insert(1250)).unwrap();
    }
    entity
}

fn format_file_insert(page_count: usize) -> String {
    format!(
        "WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT {page_count})
         INSERT INTO files (content) SELECT randomblob(4000) FROM series"
    )
}

const DELETE_500_NOTES: &str = "DELETE FROM notes WHERE rowid % 60 = 0";

#[test]
fn a_deletion_after_a_large_write_commits() {
    let entity = create_entity_with_files();
    entity.execute(&format!("{}; {DELETE_500_NOTES}", format_file_insert(1950))).unwrap();
    assert_eq!(entity.query_integer("SELECT count(*) FROM notes ('common')"), 29_500);
}

#[test]
fn a_large_write_after_a_deletion_commits() {
    let entity = create_entity_with_files();
    entity.execute(&format!("{DELETE_500_NOTES}; {}", format_file_insert(1950))).unwrap();
}

#[test]
fn a_deletion_erases_the_terms_of_a_row_that_was_updated_in_bulk() {
    let storage = create_storage(64 << 20);
    for definition in &FTS5_DEFINITIONS[..4] {
        let entity = create_entity(&storage, definition, 10_000);
        entity.execute("UPDATE notes SET body = body || ' updated' WHERE rowid < 50").unwrap();
        entity.execute("DELETE FROM notes WHERE rowid = 0").unwrap();
        assert!(!has_marker(&entity, "notes"), "{definition}");
        entity.assert_integrity();
    }
}

#[test]
fn a_deferred_erasure_follows_the_rest_of_its_transaction() {
    let storage = create_storage(64 << 20);
    for definition in &FTS5_DEFINITIONS[..4] {
        let entity = create_entity(&storage, definition, 10_000);
        let session = entity.begin();
        session.begin_savepoint().unwrap();
        session
            .execute_batch("DELETE FROM notes WHERE rowid < 40; INSERT INTO notes (notes) VALUES ('flush')")
            .unwrap();
        session.rollback_savepoint().unwrap();
        let sql = "DELETE FROM notes WHERE rowid < 20; INSERT INTO notes (rowid, body) VALUES (1, 'common');
            ALTER TABLE notes RENAME TO renamed";
        session.execute_batch(sql).unwrap();
        entity.commit(&session).unwrap();
        drop(session);
        assert!(!has_marker(&entity, "renamed"), "{definition}");
        assert_eq!(entity.query_integer("SELECT count(*) FROM renamed ('common')"), 9982, "{definition}");
        assert_eq!(
            entity.query_integer("SELECT v FROM renamed_config WHERE k = 'version'"),
            5,
            "{definition}"
        );
        entity.assert_integrity();
    }
}

#[test]
fn a_deletion_fits_the_commit_limit_of_the_log() {
    let config = StorageConfig { max_log_commit_bytes: 1 << 20, ..StorageConfig::default() };
    let entity = create_entity(&Storage::new(config, None).unwrap(), "fts5(body)", 30_000);
    entity.execute("DELETE FROM notes WHERE rowid = 0").unwrap();
    assert!(!has_marker(&entity, "notes"));
    let session = entity.begin();
    session.execute_batch("DELETE FROM notes WHERE rowid <= 3000").unwrap();
    let commit = session.prepare_commit().unwrap().unwrap();
    assert!(commit.deltas.len() < 1 << 20, "{} bytes", commit.deltas.len());
}

#[test]
fn a_deletion_after_small_changes_to_many_pages_erases_the_terms() {
    for sql in ["DELETE FROM files", "UPDATE files SET version = 3"] {
        let entity = create_entity_with_files();
        entity.execute(&format!("{sql}; {DELETE_500_NOTES}")).unwrap();
        assert!(!has_marker(&entity, "notes"), "{sql}");
    }
}

#[test]
fn a_deletion_during_an_incremental_merge_erases_the_terms() {
    // Row `n` has the term `term<n>x<n>`. Prefix compression leaves its end whole, and a key in `notes_idx` is its start.
    const COUNT_DELETED_TERMS: &str = "SELECT count(*) FROM deleted
        WHERE EXISTS (SELECT 1 FROM notes_data WHERE instr(block, CAST('x' || n AS BLOB)))
        OR CAST('0term' || n AS BLOB) IN (SELECT substr(term, 1, 9) FROM notes_idx)";
    // The segments have disjoint ranges of terms, which the merge consumes in turn, or overlapping ones.
    for segment_expression in ["n / 250 - 4", "n % 4"] {
        let entity = TestEntity::with_sql(
            &create_storage(8 << 20),
            "CREATE VIRTUAL TABLE notes USING fts5(body); CREATE TABLE deleted (n);
             INSERT INTO notes (notes, rank) VALUES ('pgsz', 200), ('automerge', 0)",
        );
        for segment_index in 0..4 {
            let insert = format!(
                "WITH RECURSIVE series(n) AS (SELECT 1000 UNION ALL SELECT n + 1 FROM series LIMIT 1000)
                 INSERT INTO notes (rowid, body) SELECT n, 'term' || n || 'x' || n FROM series
                 WHERE {segment_expression} = {segment_index}"
            );
            entity.execute(&insert).unwrap();
        }
        for row_id in 1000..1100 {
            if row_id % 25 == 0 {
                entity.execute("INSERT INTO notes (notes, rank) VALUES ('merge', 12)").unwrap();
            }
            let delete =
                format!("DELETE FROM notes WHERE rowid = {row_id}; INSERT INTO deleted SELECT {row_id}");
            entity.execute(&delete).unwrap();
            assert_eq!(entity.query_integer(COUNT_DELETED_TERMS), 0, "{segment_expression}: row {row_id}");
            assert_eq!(entity.query_integer("SELECT count(*) FROM notes ('term*')"), 1999 - row_id);
            if row_id % 25 == 0 {
                let select = "SELECT count(*) FROM notes_content CROSS JOIN notes (notes_content.c0)";
                assert_eq!(entity.query_integer(select), 1999 - row_id);
                entity.assert_integrity();
            }
        }
        entity.execute("INSERT INTO notes (notes, rank) VALUES ('merge', 1000)").unwrap();
        entity.assert_integrity();
    }
}

#[test]
fn a_deletion_commits_if_its_table_is_gone_or_unreadable() {
    let setup = "CREATE TABLE source AS VALUES ('first'), ('second');
        CREATE VIRTUAL TABLE notes USING fts4(content=source); INSERT INTO notes (notes) VALUES ('rebuild')";
    for sql in ["DROP TABLE source", "DROP TABLE notes; CREATE TABLE notes_segments (block)"] {
        let entity = TestEntity::with_sql(&create_storage(8 << 20), setup);
        entity
            .execute(&format!(
                "DELETE FROM notes WHERE rowid = 1; {sql}; CREATE TABLE a (b); ALTER TABLE a RENAME TO c"
            ))
            .unwrap();
    }
}

#[test]
fn a_row_that_was_indexed_twice_matches_no_query_after_its_deletion() {
    let entity = create_entity(&create_storage(8 << 20), "fts5(body, content='')", 1000);
    entity.execute(&format!("INSERT INTO notes (rowid, body) VALUES (0, 'common {MARKER}')")).unwrap();
    entity
        .execute(&format!("INSERT INTO notes (notes, rowid, body) VALUES ('delete', 0, 'common {MARKER}')"))
        .unwrap();
    assert_eq!(entity.query_integer(&format!("SELECT count(*) FROM notes ('{MARKER}')")), 0);
    assert!(!has_marker(&entity, "notes"));
}

#[test]
fn random_transactions_give_the_index_of_plain_sqlite() {
    compare_random_transactions(&create_storage(8 << 20), "hex(zeroblob(100))");
}

#[test]
fn random_transactions_with_deferred_erasure_give_the_index_of_plain_sqlite() {
    // Only two terms of a transaction are erased immediately, and the index is too large to be merged for a few rows.
    let config = StorageConfig { max_commit_bytes: 4 << 20, ..StorageConfig::default() };
    compare_random_transactions(&Storage::new(config, None).unwrap(), "hex(zeroblob(400))");
}

/// `term_suffix` is an expression that pads the terms of the initial rows.
fn compare_random_transactions(storage: &Storage, term_suffix: &str) {
    // `$N` is a rowid, and `$T` a text.
    const STATEMENTS: &[&str] = &[
        "REPLACE INTO notes (rowid, body) VALUES ($N, '$T')",
        "WITH RECURSIVE series(n) AS (SELECT $N UNION ALL SELECT n + 1 FROM series LIMIT 60)
         INSERT INTO notes (rowid, body) SELECT n, '$T row' || n FROM series WHERE n NOT IN (SELECT rowid FROM notes)",
        "UPDATE notes SET body = '$T' WHERE rowid = $N",
        "UPDATE notes SET body = '$T' WHERE rowid % 100 = $N % 100",
        "DELETE FROM notes WHERE rowid = $N",
        "DELETE FROM notes WHERE notes MATCH 'row$N*'",
        "INSERT INTO notes (notes, rank) VALUES ('merge', $N % 7 - 3)",
        "SELECT rowid FROM notes ('word1* OR row$N') ORDER BY rowid DESC",
    ];
    for (seed, definition) in (0..).zip(FTS5_DEFINITIONS) {
        let mut random = StdRng::seed_from_u64(seed);
        let schema = format!(
            "CREATE VIRTUAL TABLE notes USING {definition}; INSERT INTO notes (notes, rank) VALUES ('pgsz', 1000);
             CREATE VIRTUAL TABLE terms USING fts5vocab (notes, instance);
             WITH RECURSIVE series(n) AS (SELECT 1000 UNION ALL SELECT n + 1 FROM series LIMIT 300)
             INSERT INTO notes (rowid, body) SELECT n, 'word1 row' || n || {term_suffix} FROM series"
        );
        let entities = [(); 2].map(|()| {
            let entity = TestEntity::with_sql(storage, &schema);
            (open_image(&entity.export()), entity)
        });
        for _ in 0..150 {
            let (reference, entity) = entities.choose(&mut random).unwrap();
            let session = entity.begin();
            reference.execute_batch("BEGIN").unwrap();
            for _ in 0..random.random_range(1..4) {
                let text = [(); 3].map(|()| format!("word{}", random.random_range(0..20))).join(" ");
                let row_id = random.random_range(1..300).to_string();
                let sql = STATEMENTS.choose(&mut random).unwrap().replace("$N", &row_id).replace("$T", &text);
                if random.random_bool(0.1) {
                    session.begin_savepoint().unwrap();
                    query_session(&session, &sql).unwrap();
                    session.rollback_savepoint().unwrap();
                    continue;
                }
                let expected = query_connection(reference, &sql).unwrap();
                assert_eq!(query_session(&session, &sql).unwrap(), expected, "seed {seed}: {sql}");
            }
            let is_committed = random.random_bool(0.8);
            if is_committed {
                entity.commit(&session).unwrap();
            }
            drop(session);
            reference.execute_batch(if is_committed { "COMMIT" } else { "ROLLBACK" }).unwrap();
            entity.assert_integrity();
            let select = "SELECT * FROM terms";
            assert!(entity.query(select) == query_connection(reference, select).unwrap(), "seed {seed}");
        }
    }
}
