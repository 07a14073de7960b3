//! Transactions, limits and connection state.

use pindb_storage::{Session, Storage, StorageConfig, StorageError};

use proptest::prelude::*;
use rusqlite::types::{Value, ValueRef};

use crate::support::*;

fn get_column_count(session: &Session) -> usize {
    session.prepare("SELECT * FROM items").unwrap().column_count()
}

#[test]
fn reads_produce_no_commit() {
    let entity = TestEntity::new(&create_storage(1 << 20));
    let session = entity.begin();
    session.execute_batch("SELECT * FROM sqlite_schema; SELECT json_extract('[1]', '$[0]')").unwrap();
    assert!(!session.has_writes());
    assert_eq!(session.prepare_commit(), Ok(None));
    assert_eq!(session.get_size_bytes(), 0);
}

#[test]
fn a_small_update_has_small_deltas() {
    let entity =
        TestEntity::with_sql(&create_storage(1 << 20), "CREATE TABLE t (n); INSERT INTO t VALUES (5)");
    let session = entity.begin();
    session.execute_batch("UPDATE t SET n = 6").unwrap();
    assert!(session.prepare_commit().unwrap().unwrap().deltas.len() < 50);
}

#[test]
fn a_database_has_one_session_which_can_move_between_threads() {
    let entity = TestEntity::with_items(&create_storage(1 << 20), 3);
    let session = entity.begin();
    assert!(matches!(entity.storage.open(&entity.database), Err(StorageError::InvalidState(_))));
    session.execute_batch("DELETE FROM items WHERE id = 1").unwrap();
    let entity_reference = &entity;
    std::thread::scope(|scope| scope.spawn(move || entity_reference.commit(&session)).join())
        .unwrap()
        .unwrap();
    assert_eq!(entity.query_integer("SELECT count(*) FROM items"), 2);
}

#[test]
fn dropping_a_session_discards_its_changes() {
    let entity = TestEntity::with_items(&create_storage(1 << 20), 3);
    for is_prepared in [false, true] {
        let session = entity.begin();
        session.execute_batch("DELETE FROM items").unwrap();
        assert!(!is_prepared || session.prepare_commit().unwrap().is_some());
        drop(session);
        assert_eq!(entity.query_integer("SELECT count(*) FROM items"), 3);
    }
}

#[test]
fn size_limits_roll_the_transaction_back() {
    let config =
        StorageConfig { max_database_bytes: 1 << 20, max_commit_bytes: 600_000, ..StorageConfig::default() };
    let entity = TestEntity::with_items(&Storage::new(config, None).unwrap(), 300);
    assert_eq!(
        entity.execute(&format_item_insert(650)),
        Err(StorageError::CommitTooLarge { limit_bytes: 600_000 })
    );
    entity.execute(&format_item_insert(500)).unwrap();
    for row_count in [300, 100_000] {
        assert_eq!(
            entity.execute(&format_item_insert(row_count)),
            Err(StorageError::DatabaseTooLarge { limit_bytes: 1 << 20 })
        );
    }
    assert_eq!(entity.query_integer("SELECT count(*) FROM items"), 800);
    entity.execute(&format!("DELETE FROM items; {}", format_item_insert(300))).unwrap();
    entity.assert_integrity();
}

#[test]
fn an_endless_statement_can_be_interrupted() {
    const ENDLESS: &str =
        "WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n FROM s) SELECT count(*) FROM s";
    let entity = TestEntity::with_items(&create_storage(1 << 20), 1);
    let session = entity.begin();
    session.set_interrupt_check(Some(Box::new(|| true)));
    assert_eq!(session.execute_batch(ENDLESS).unwrap_err().to_string(), "interrupted");
    assert!(session.execute_batch(&format!("INSERT INTO items (data) {ENDLESS}")).is_err());
    assert_eq!(session.prepare_commit(), Err(StorageError::TransactionAborted));
    drop(session);
    // The check must not stay on the pooled connection.
    entity.execute(&format_item_insert(500)).unwrap();
}

#[test]
fn change_counters_belong_to_the_database() {
    let storage = create_storage(8 << 20);
    let entities: Vec<_> = (1..=20).map(|row_count| TestEntity::with_items(&storage, row_count)).collect();
    for (row_count, entity) in (1_i64..).zip(&entities) {
        entity.execute("UPDATE items SET data = 1").unwrap();
        let session = entity.begin();
        for sql in ["CREATE TABLE _pindb_test (n)", "INSERT INTO _pindb_test (rowid) VALUES (98), (99)"] {
            session.prepare_internal(sql).unwrap().execute([]).unwrap();
        }
        assert_eq!((session.get_last_insert_rowid(), session.get_changes()), (row_count, row_count as u64));
    }
    for (row_count, entity) in (1_i64..).zip(&entities) {
        let expected = [[row_count.into(), row_count.into(), (2 * row_count).into()]];
        assert_eq!(entity.query("SELECT last_insert_rowid(), changes(), total_changes()"), expected);
    }
}

#[test]
fn cached_statements_have_the_columns_of_the_current_schema() {
    let entity = TestEntity::with_items(&create_storage(1 << 20), 1);
    let session = entity.begin();
    assert_eq!(get_column_count(&session), 2);
    session.begin_savepoint().unwrap();
    session.execute_batch("ALTER TABLE items ADD COLUMN added").unwrap();
    assert_eq!(get_column_count(&session), 3);
    session.rollback_savepoint().unwrap();
    assert_eq!(get_column_count(&session), 2);
    session.execute_batch("DROP TABLE items").unwrap();
    for (columns, column_count) in [("a", 1), ("a, b, c", 3)] {
        session
            .execute_batch(&format!("DROP TABLE IF EXISTS items; CREATE TABLE items ({columns})"))
            .unwrap();
        assert_eq!(get_column_count(&session), column_count);
    }
}

#[test]
fn statements_can_nest_but_not_outlive_the_transaction() {
    let entity = TestEntity::with_items(&create_storage(1 << 20), 2);
    let session = entity.begin();
    let mut outer = session.prepare("SELECT id FROM items").unwrap();
    let mut rows = outer.query([]).unwrap();
    assert!(rows.next().unwrap().is_some());
    assert_eq!(query_session(&session, "SELECT id FROM items").unwrap().len(), 2);
    let mut deletion = session.prepare("DELETE FROM items").unwrap();
    assert!(matches!(session.prepare_commit(), Err(StorageError::InvalidState(_))));
    session.begin().unwrap();
    assert!(deletion.execute([]).is_err());
    assert_eq!(query_session(&session, "SELECT id FROM items").unwrap().len(), 2);
}

#[test]
fn prepare_takes_exactly_one_statement() {
    let entity = TestEntity::new(&create_storage(1 << 20));
    let session = entity.begin();
    assert!(session.prepare("SELECT 1; -- comment\r\n;").is_ok());
    assert!(matches!(session.prepare("SELECT 1; SELECT 2"), Err(rusqlite::Error::MultipleStatement)));
    assert!(matches!(session.prepare(" /* comment */ "), Err(rusqlite::Error::Empty)));
    assert!(session.prepare("SELECT 1\0 WHERE false").is_err());
}

#[test]
fn random_functions_behave_like_those_of_sqlite() {
    let entity = TestEntity::with_items(&create_storage(1 << 20), 100);
    assert_eq!(
        entity.query("SELECT count(DISTINCT data), count(DISTINCT random()) FROM items"),
        [[100.into(), 100.into()]]
    );
    for argument in ["16", "0", "-5", "NULL", "7.9", "' +12x'", "'-3'", "x'3432'", "1e12"] {
        let sql = format!("SELECT length(randomblob({argument}))");
        let expected = query_connection(&open_image(&[]), &sql).map_err(StorageError::from);
        assert_eq!(query_session(&entity.begin(), &sql).map_err(StorageError::from), expected, "{sql}");
    }
}

#[test]
fn deferred_foreign_keys_do_not_reach_another_entity() {
    let storage = create_storage(1 << 20);
    let schema = "CREATE TABLE t (id PRIMARY KEY, parent REFERENCES t ON DELETE RESTRICT);
                  INSERT INTO t VALUES (1, NULL), (2, 1)";
    let [first, second] = [(); 2].map(|()| TestEntity::with_sql(&storage, schema));
    first.execute("PRAGMA defer_foreign_keys = ON; DELETE FROM t").unwrap();
    assert_eq!(
        second.execute("DELETE FROM t"),
        Err(StorageError::Sql("FOREIGN KEY constraint failed".into()))
    );
}

#[test]
fn statistics_do_not_reach_another_entity() {
    let storage = create_storage(8 << 20);
    for (values, selective_index) in [("n, 1", "by_a"), ("1, n", "by_b")] {
        let sql = format!(
            "CREATE TABLE t (a, b); CREATE INDEX by_a ON t (a); CREATE INDEX by_b ON t (b);
             WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 100)
             INSERT INTO t SELECT {values} FROM s; ANALYZE"
        );
        let plan = TestEntity::with_sql(&storage, &sql)
            .query("EXPLAIN QUERY PLAN SELECT * FROM t WHERE a = 1 AND b = 1");
        assert!(format!("{plan:?}").contains(selective_index), "{plan:?}");
    }
}

#[test]
fn virtual_table_settings_do_not_reach_another_entity() {
    let storage = create_storage(8 << 20);
    for (weights, best_rowid) in [("9, 1", 1), ("1, 9", 2)] {
        let sql = format!(
            "CREATE VIRTUAL TABLE f USING fts5 (a, b); INSERT INTO f VALUES ('x', 'y'), ('y', 'x');
             INSERT INTO f (f, rank) VALUES ('rank', 'bm25({weights})')"
        );
        let entity = TestEntity::with_sql(&storage, &sql);
        assert_eq!(entity.query_integer("SELECT rowid FROM f ('x') ORDER BY rank"), best_rowid);
    }
}

#[test]
fn commit_omits_an_unchanged_header_page_and_sqlite_keeps_its_cache() {
    let storage = create_storage(1 << 20);
    let entity = TestEntity::with_sql(&storage, "CREATE TABLE items (data); INSERT INTO items VALUES (2)");
    // SQLite raises this whenever it drops its cached pages.
    let data_version = entity.query_integer("PRAGMA data_version");
    for (sql, expected_indexes) in [
        ("UPDATE items SET data = 3", [1].as_slice()),
        ("UPDATE items SET data = 4; PRAGMA user_version = 7", &[0, 1]),
        ("UPDATE items SET data = 5", &[1]),
    ] {
        let session = entity.begin();
        session.execute_batch(sql).unwrap();
        let commit = session.prepare_commit().unwrap().unwrap();
        let deltas = pindb_protocol::page_delta::iterate_deltas(&commit.deltas);
        assert_eq!(deltas.map(|delta| delta.unwrap().page_index).collect::<Vec<_>>(), expected_indexes);
        entity.publish(&session, &commit);
    }
    assert_eq!(entity.query_integer("PRAGMA data_version"), data_version);
    assert_eq!(entity.query_integer("SELECT data FROM items"), 5);
}

#[test]
fn short_statements_and_long_function_calls_can_be_interrupted() {
    let entity = TestEntity::new(&create_storage(1 << 20));
    let [text, pattern] = [40_000, 20_000].map(|length| format!("printf('%.*c', {length}, 'a')"));
    for sql in [
        (0..10).map(|index| format!("SELECT {index}")).collect::<Vec<_>>().join(";"),
        format!("SELECT instr({text}, {pattern} || 'b')"),
        format!("SELECT replace({text}, {pattern} || 'b', '')"),
        format!("SELECT {text} LIKE '%' || {pattern} || 'b'"),
        format!("SELECT {text} GLOB '*' || {pattern} || 'b'"),
        format!("SELECT ltrim({text}, upper({pattern}) || 'a')"),
        format!("SELECT rtrim({text}, upper({pattern}) || 'a')"),
        "SELECT length(randomblob(2e6)) FROM json_each('[1, 2, 3, 4, 5, 6, 7, 8]')".into(),
    ] {
        let (session, mut check_count) = (entity.begin(), 0);
        session.set_interrupt_check(Some(Box::new(move || {
            check_count += 1;
            check_count > 5
        })));
        let error = session.execute_batch(&sql).expect_err(&sql);
        assert_eq!(error.sqlite_error_code(), Some(rusqlite::ErrorCode::OperationInterrupted), "{sql}");
    }
}

#[test]
fn the_compiler_and_full_text_queries_can_be_interrupted() {
    let schema = "CREATE TABLE items (a); CREATE INDEX by_a ON items (a);
        CREATE VIRTUAL TABLE notes USING fts5(body); CREATE VIRTUAL TABLE old_notes USING fts4(body);
        INSERT INTO notes VALUES (replace(hex(zeroblob(500)), '00', 'a ')); INSERT INTO old_notes SELECT * FROM notes";
    let entity = TestEntity::with_sql(&create_storage(8 << 20), schema);
    let repeat_text = |text: &str, count: usize| -> String {
        (0..count).map(|index| text.replace('#', &index.to_string())).collect()
    };
    // Each statement executes too few instructions to be interrupted between them.
    for sql in [
        format!("SELECT * FROM notes ('{} (')", repeat_text("a ", 20_000)),
        format!("SELECT * FROM notes ('NEAR({})')", repeat_text("a ", 100)),
        format!("SELECT rank FROM notes ('{}')", repeat_text("a ", 100)),
        format!("SELECT snippet(notes, 0, '', '', '', 60) FROM notes ('{}')", repeat_text("a ", 10)),
        format!("SELECT offsets(old_notes) FROM old_notes WHERE body MATCH '{}'", repeat_text("a ", 100)),
        format!("WITH {}", repeat_text("c# AS (SELECT 1), ", 3000)),
        format!("SELECT CASE a {} END FROM items", repeat_text("WHEN # THEN 1 ", 1000)),
        format!("SELECT 1 IN ({} 0) FROM items GROUP BY a", repeat_text("sum(#), ", 1000)),
    ] {
        let (session, mut check_count) = (entity.begin(), 0);
        session.set_interrupt_check(Some(Box::new(move || {
            check_count += 1;
            check_count > 20
        })));
        let error_code = session.execute_batch(&sql).err().and_then(|error| error.sqlite_error_code());
        assert_eq!(error_code, Some(rusqlite::ErrorCode::OperationInterrupted), "{sql:.60}");
    }
}

fn generate_value() -> impl Strategy<Value = Value> {
    prop_oneof![
        Just(Value::Null),
        (any::<i64>(), 0..64).prop_map(|(value, shift)| Value::Integer(value >> shift)),
        (-1e12..1e12).prop_map(Value::Real),
        ".{0,80}".prop_map(Value::Text),
        (0..20_000_usize, 0..12).prop_map(|(length, shift)| Value::Blob(vec![7; length >> shift])),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 32, rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn an_appended_row_has_the_bytes_of_an_inserted_one(
        steps in prop::collection::vec(([generate_value(), generate_value()], 0..20), 1..200),
    ) {
        let storage = create_storage(8 << 20);
        let sessions = [(); 2].map(|()| TestEntity::new(&storage).begin());
        let execute_in_both = |sql| sessions.iter().for_each(|session| _ = session.prepare_internal(sql).unwrap().execute([]).unwrap());
        execute_in_both("CREATE TABLE _pindb_rows (id INTEGER PRIMARY KEY, first, second)");
        for (values, selector) in &steps {
            if *selector == 0 {
                execute_in_both("DELETE FROM _pindb_rows WHERE id < (SELECT min(id) + 15 FROM _pindb_rows)");
            }
            let row_ids = sessions[0].append_internal_row(c"_pindb_rows", &values.each_ref().map(ValueRef::from)).unwrap();
            sessions[1].prepare_internal("INSERT INTO _pindb_rows VALUES (NULL, ?, ?)").unwrap().execute((&values[0], &values[1])).unwrap();
            let mut select_ids = sessions[1].prepare_internal("SELECT min(id), max(id) FROM _pindb_rows").unwrap();
            prop_assert_eq!(row_ids.into_inner(), select_ids.query_row([], |row| row.try_into()).unwrap());
        }
        prop_assert!(sessions[0].prepare_commit().unwrap() == sessions[1].prepare_commit().unwrap());
    }
}

#[test]
fn a_failed_append_fails_its_transaction() {
    let session = TestEntity::with_items(&create_storage(8 << 20), 1).begin();
    session
        .prepare_internal("CREATE TABLE _pindb_rows (id INTEGER PRIMARY KEY, value)")
        .unwrap()
        .execute([])
        .unwrap();
    session.append_internal_row(c"_pindb_rows", &[ValueRef::Null; 2]).unwrap_err();
    session.prepare_commit().unwrap_err();
}
