//! Runs random SQL on entities that share connections, and on one dedicated plain SQLite connection each.
//! Results, errors, change counters and contents must be equal, and the deltas must reproduce each database.

use pindb_storage::{Session, StorageError};
use proptest::prelude::*;
use rusqlite::Connection;

use crate::support::*;

const ENTITY_COUNT: usize = 4;

const SCHEMA: &str = "
    CREATE TABLE parents (id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT UNIQUE, size CHECK (size != 13));
    CREATE TABLE children (id INTEGER PRIMARY KEY, parent REFERENCES parents ON DELETE CASCADE, data);
    CREATE TABLE deferred (id INTEGER PRIMARY KEY, parent REFERENCES parents DEFERRABLE INITIALLY DEFERRED);
    CREATE TABLE restricted (id INTEGER PRIMARY KEY, parent REFERENCES parents ON DELETE RESTRICT);
    CREATE TABLE pairs (key TEXT PRIMARY KEY, value) WITHOUT ROWID;
    CREATE INDEX children_by_parent ON children (parent);
    INSERT INTO parents (id, name) VALUES (1, 'a'), (2, 'b'), (3, 'c'), (4, 'd'), (5, 'e'), (6, 'f');";

/// `$N` is a small integer, `$T` a text of up to 20 KB and `$X` one of two table names.
const DATA_STATEMENTS: &[&str] = &[
    "INSERT INTO parents (name, size) VALUES ('name $N', $N)",
    "INSERT OR ROLLBACK INTO parents (id, name) VALUES ($N, $T)",
    "INSERT OR FAIL INTO parents (name, size) VALUES ('x$N', 1), ('y$N', 13)",
    "INSERT INTO children (parent, data) VALUES ($N % 8, $T) RETURNING id",
    "INSERT INTO children (parent, data) SELECT id, $T FROM parents ORDER BY id",
    "INSERT INTO children (parent, data) SELECT id, $T FROM parents NOT INDEXED UNION ALL SELECT 999, ''",
    "WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < $N * 12)
     REPLACE INTO pairs SELECT 'k' || n, $T FROM s",
    "INSERT INTO deferred (parent) VALUES ($N % 8)",
    "INSERT INTO restricted (parent) VALUES ($N % 8)",
    "INSERT INTO pairs VALUES ('k$N', json_object('a', $T)) ON CONFLICT DO UPDATE SET value = excluded.value",
    "REPLACE INTO pairs VALUES ('zeros', zeroblob($N * 2000))",
    "UPDATE children SET data = $T WHERE id % 4 = $N % 4",
    "UPDATE pairs SET value = substr(value, 2)",
    "UPDATE parents SET size = 1 WHERE id = -1",
    "DELETE FROM parents WHERE id = 2",
    "DELETE FROM parents WHERE id = $N",
    "DELETE FROM children WHERE id % 3 = $N % 3",
    "DELETE FROM pairs",
    "SELECT * FROM parents ORDER BY id",
    "SELECT * FROM children ORDER BY id",
    "SELECT count(*), sum(length(value)) FROM pairs",
    "SELECT last_insert_rowid()",
    "INSERT INTO $X (body) VALUES ('word$N ' || $T)",
    "SELECT rowid, * FROM $X ORDER BY rowid",
    "SELECT rowid FROM $X WHERE $X MATCH 'word*' ORDER BY rowid",
    "DELETE FROM $X WHERE rowid = $N % 3",
    "PRAGMA user_version = $N",
    "PRAGMA user_version",
    "CREATE TABLE IF NOT EXISTS pairs (key)",
];

const SCHEMA_STATEMENTS: &[&str] = &[
    "CREATE TABLE $X (body)",
    "CREATE TABLE IF NOT EXISTS $X (other DEFAULT $N, body)",
    "CREATE TABLE $X (body, long DEFAULT '$L$N')",
    "CREATE VIRTUAL TABLE $X USING fts5 (body)",
    "DROP TABLE $X",
    "ALTER TABLE parents ADD COLUMN added DEFAULT $N",
    "ALTER TABLE parents DROP COLUMN added",
    "ALTER TABLE extra0 RENAME TO extra1",
    "CREATE INDEX pairs_by_value ON pairs (value)",
    "DROP INDEX pairs_by_value",
    "CREATE TRIGGER counting AFTER INSERT ON children BEGIN REPLACE INTO pairs VALUES ('last', new.id + $N); END",
    "DROP TRIGGER counting",
    "ANALYZE",
    "REINDEX",
    "PRAGMA defer_foreign_keys = ON",
];

#[derive(Clone, Debug)]
enum Step {
    Sql(String),
    Savepoint { statements: Vec<String>, is_released: bool },
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Ending {
    Publish,
    Discard,
    Rollback,
}

#[derive(Clone, Debug)]
struct Visit {
    entity_index: usize,
    /// Whether to restore the entity first and, if so, whether on demand.
    restore: Option<bool>,
    transactions: Vec<(Vec<Step>, Ending)>,
}

fn generate_statement() -> impl Strategy<Value = String> {
    let template = prop_oneof![12 => prop::sample::select(DATA_STATEMENTS), 1 => prop::sample::select(SCHEMA_STATEMENTS)];
    (template, 0..16_u32, prop_oneof![0..40_u32, 0..5000_u32], any::<u16>()).prop_map(
        |(template, number, length, seed)| {
            template
                .replace("$N", &number.to_string())
                .replace("$T", &format!("replace(printf('%.*c', {length}, 'x'), 'x', '{seed:04x}')"))
                .replace("$L", &"long".repeat(2500))
                .replace("$X", &format!("extra{}", seed % 2))
        },
    )
}

fn generate_visit() -> impl Strategy<Value = Visit> {
    let savepoint = (prop::collection::vec(generate_statement(), 0..4), any::<bool>())
        .prop_map(|(statements, is_released)| Step::Savepoint { statements, is_released });
    let steps = prop::collection::vec(
        prop_oneof![4 => generate_statement().prop_map(Step::Sql), 1 => savepoint],
        0..5,
    );
    let ending =
        prop_oneof![4 => Just(Ending::Publish), 1 => Just(Ending::Discard), 1 => Just(Ending::Rollback)];
    let transactions = prop::collection::vec((steps, ending), 1..3);
    (0..ENTITY_COUNT, prop::option::weighted(0.04, any::<bool>()), transactions)
        .prop_map(|(entity_index, restore, transactions)| Visit { entity_index, restore, transactions })
}

/// Returns whether the transaction is still open.
fn compare_statement(session: &Session, reference: &Connection, sql: &str, mode: SecureDelete) -> bool {
    // `total_changes` includes the rows that FTS5 writes to its shadow tables, which any later statement can flush.
    let should_compare_totals = mode == SecureDelete::Disabled
        || query_connection(reference, "SELECT 1 FROM sqlite_schema WHERE type = 'table' AND rootpage = 0")
            .unwrap()
            .is_empty();
    let totals = (session.get_total_changes(), reference.total_changes());
    let expected = query_connection(reference, sql).map_err(StorageError::from);
    assert_eq!(query_session(session, sql).map_err(StorageError::from), expected, "{sql}");
    if reference.is_autocommit() {
        assert_eq!(session.get_failure(), Some(StorageError::TransactionAborted));
        assert!(session.execute_batch("DELETE FROM pairs").is_err());
        return false;
    }
    assert_eq!(session.get_failure(), None);
    if should_compare_totals {
        assert_eq!(session.get_total_changes() - totals.0, reference.total_changes() - totals.1, "{sql}");
    }
    if expected.is_ok() && ["INSERT", "UPDATE", "DELETE"].iter().any(|keyword| sql.starts_with(keyword)) {
        assert_eq!(
            query_session(session, "SELECT changes()"),
            query_connection(reference, "SELECT changes()"),
            "{sql}"
        );
    }
    if mode == SecureDelete::Disabled
        && expected.is_ok()
        && let Some((table, _)) =
            sql.strip_prefix("CREATE VIRTUAL TABLE ").and_then(|tail| tail.split_once(' '))
    {
        // With an explicit `secure-delete`, the shadow tables are those of plain SQLite.
        let sql = format!("INSERT INTO {table} ({table}, rank) VALUES ('secure-delete', 0)");
        return compare_statement(session, reference, &sql, mode);
    }
    true
}

fn compare_step(session: &Session, reference: &Connection, step: &Step, mode: SecureDelete) -> bool {
    match step {
        Step::Sql(sql) => return compare_statement(session, reference, sql, mode),
        Step::Savepoint { statements, is_released } => {
            session.begin_savepoint().unwrap();
            reference.execute_batch("SAVEPOINT s").unwrap();
            if !statements.iter().all(|sql| compare_statement(session, reference, sql, mode)) {
                return false;
            }
            if *is_released { session.release_savepoint() } else { session.rollback_savepoint() }.unwrap();
            reference
                .execute_batch(if *is_released { "RELEASE s" } else { "ROLLBACK TO s; RELEASE s" })
                .unwrap();
        }
    }
    true
}

fn compare_transaction(
    entity: &TestEntity,
    session: &Session,
    reference: &Connection,
    steps: &[Step],
    ending: Ending,
    mode: SecureDelete,
) {
    session.begin().unwrap();
    reference.execute_batch("BEGIN").unwrap();
    if !steps.iter().all(|step| compare_step(session, reference, step, mode)) {
        return assert_eq!(session.prepare_commit(), Err(StorageError::TransactionAborted));
    }
    match ending {
        Ending::Publish => {
            assert_eq!(entity.commit(session), reference.execute_batch("COMMIT").map_err(Into::into))
        }
        Ending::Rollback => session.rollback(),
        Ending::Discard => {
            assert!(matches!(session.prepare_commit(), Ok(_) | Err(StorageError::Sql(_))));
            session.discard();
        }
    }
    if !reference.is_autocommit() {
        reference.execute_batch("ROLLBACK").unwrap();
    }
}

fn compare_visits(cache_bytes: u64, visits: &[Visit], mode: SecureDelete) -> Result<(), TestCaseError> {
    let storage = create_storage(cache_bytes);
    let mut entities = [(); ENTITY_COUNT].map(|()| (TestEntity::with_sql(&storage, SCHEMA), open_image(&[])));
    for (_, reference) in &entities {
        reference.execute_batch(SCHEMA).unwrap();
    }
    for visit in visits {
        let (entity, reference) = &mut entities[visit.entity_index];
        if let Some(is_on_demand) = visit.restore {
            entity.restore(is_on_demand);
            let image = reference.serialize(rusqlite::MAIN_DB).unwrap().to_vec();
            *reference = open_image(&image);
        }
        let session = entity.open();
        for (steps, ending) in &visit.transactions {
            compare_transaction(entity, &session, reference, steps, *ending, mode);
        }
    }
    for (entity, reference) in &entities {
        let expected = dump_comparable_rows(mode, |sql| query_connection(reference, sql));
        prop_assert_eq!(&dump_comparable_rows(mode, |sql| query_session(&entity.begin(), sql)), &expected);
        let image = entity.replica.image.lock().clone();
        prop_assert!(entity.export() == image);
        let replayed = open_image(&image);
        prop_assert!(dump_comparable_rows(mode, |sql| query_connection(&replayed, sql)) == expected);
    }
    Ok(())
}

proptest! {
    #![proptest_config(ProptestConfig { max_shrink_time: 30_000, ..ProptestConfig::default() })]

    #[test]
    fn shared_connections_and_deltas_match_plain_sqlite(
        cache_bytes in prop::sample::select(&[0_u64, 256 << 10, 64 << 20][..]),
        visits in prop::collection::vec(generate_visit(), 1..60),
    ) {
        for mode in [SecureDelete::Disabled, SecureDelete::Default] {
            compare_visits(cache_bytes, &visits, mode)?;
        }
    }
}
