//! Databases with FTS5 tables share a connection, and none sees the index or the options of another.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rusqlite::StatementStatus;

use crate::support::*;

const SCHEMA: &str = "CREATE VIRTUAL TABLE IF NOT EXISTS main.notes USING FTS5 (title, body);
    CREATE VIRTUAL TABLE terms USING fts5vocab (notes, row)";

fn format_schema(mode: SecureDelete) -> String {
    match mode {
        SecureDelete::Disabled => {
            format!("{SCHEMA}; INSERT INTO notes (notes, rank) VALUES ('secure-delete', 0)")
        }
        SecureDelete::Default => SCHEMA.to_owned(),
    }
}

/// `$N` is a small integer.
const STATEMENTS: &[&str] = &[
    "INSERT INTO notes VALUES ('word$N common', 'other')",
    "INSERT INTO notes VALUES ('other', 'common word$N')",
    "DELETE FROM notes WHERE rowid % 16 = $N",
    "INSERT INTO notes (notes, rank) VALUES ('rank', 'bm25($N, 3)')",
    "INSERT INTO notes (notes, rank) VALUES ('pgsz', 64 + $N)",
    "INSERT INTO notes (notes, rank) VALUES ('secure-delete', $N % 2)",
    "INSERT INTO notes (notes) VALUES ('optimize')",
    "SELECT rowid, rank FROM notes ('common') ORDER BY rank",
    "SELECT rowid, * FROM notes ('word$N')",
    "SELECT * FROM terms",
];

#[test]
fn databases_with_equal_schemas_share_a_connection() {
    for mode in [SecureDelete::Disabled, SecureDelete::Default] {
        let storage = create_storage(8 << 20);
        let [first, second] = [(); 2].map(|()| TestEntity::with_sql(&storage, &format_schema(mode)));
        first.query("SELECT * FROM notes");
        assert_ne!(
            second.begin().prepare("SELECT * FROM notes").unwrap().get_status(StatementStatus::VmStep),
            0
        );
    }
}

#[test]
fn a_shared_connection_matches_one_connection_per_database() {
    compare_random_transactions(SecureDelete::Disabled, |_| true);
}

#[test]
fn a_shared_connection_matches_plain_sqlite_if_secure_delete_is_initially_unset() {
    compare_random_transactions(SecureDelete::Default, |_| true);
}

#[test]
fn a_shared_connection_matches_plain_sqlite_if_secure_delete_is_never_set() {
    compare_random_transactions(SecureDelete::Default, |sql| !sql.contains("secure-delete"));
}

fn compare_random_transactions(mode: SecureDelete, should_execute: fn(&str) -> bool) {
    let storage = create_storage(8 << 20);
    for seed in 0..40 {
        let mut random = StdRng::seed_from_u64(seed);
        let entities = [(); 3].map(|()| {
            let entity = TestEntity::with_sql(&storage, &format_schema(mode));
            (open_image(&entity.export()), entity)
        });
        for _ in 0..80 {
            let (reference, entity) = entities.choose(&mut random).unwrap();
            let session = entity.begin();
            reference.execute_batch("BEGIN").unwrap();
            for _ in 0..random.random_range(1..4) {
                let number = random.random_range(0..8).to_string();
                let sql = STATEMENTS.choose(&mut random).unwrap().replace("$N", &number);
                if !should_execute(&sql) {
                    continue;
                }
                let expected = query_connection(reference, &sql).unwrap();
                assert_eq!(query_session(&session, &sql).unwrap(), expected, "seed {seed}: {sql}");
            }
            let is_committed = random.random_bool(0.8);
            if is_committed {
                entity.commit(&session).unwrap();
            }
            reference.execute_batch(if is_committed { "COMMIT" } else { "ROLLBACK" }).unwrap();
        }
        for (reference, entity) in &entities {
            let expected = dump_comparable_rows(mode, |sql| query_connection(reference, sql));
            assert_eq!(
                dump_comparable_rows(mode, |sql| query_session(&entity.begin(), sql)),
                expected,
                "seed {seed}"
            );
        }
    }
}
