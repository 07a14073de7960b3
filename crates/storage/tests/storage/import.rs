//! Imports of files that plain SQLite wrote, intact and damaged.

use pindb_storage::{Storage, StorageConfig, StorageError};
use proptest::prelude::*;
use rusqlite::Connection;

use crate::support::*;

const CONTENT: &str = r#"
    PRAGMA user_version = 7;
    CREATE TABLE "odd "" name" (rowid TEXT, "select" DEFAULT 3);
    INSERT INTO "odd "" name" (_rowid_, rowid) VALUES (10, 'Zürich ✈ 𝄞'), (500, 'a' || char(0) || 'b');
    CREATE TABLE parents (id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT COLLATE NOCASE UNIQUE, value,
                          doubled AS (id * 2) STORED, upper_name AS (upper(name)));
    INSERT INTO parents VALUES (1, 'a', 9223372036854775807), (2, 'Ā', 0.1), (3, 'ÿ', randomblob(70000)), (90, '', 1);
    DELETE FROM parents WHERE id = 90;
    CREATE TABLE children (key TEXT PRIMARY KEY, parent INT REFERENCES parents) STRICT, WITHOUT ROWID;
    INSERT INTO children VALUES ('k', 1);
    CREATE INDEX partial ON parents (length(name)) WHERE id > 1;
    CREATE VIRTUAL TABLE documents USING fts5 (body);
    INSERT INTO documents (rowid, body) VALUES (42, 'direct flight');
    CREATE VIEW names AS SELECT name FROM parents;
    CREATE TRIGGER indexing AFTER INSERT ON parents BEGIN INSERT INTO documents VALUES (new.name); END;
    CREATE TABLE _pindb_state (key TEXT PRIMARY KEY);
    CREATE INDEX _pindb_state_index ON _pindb_state (key DESC);
    ANALYZE;"#;

/// Returns the bytes of the file and a dump of it.
fn create_file(sql: &str) -> (Vec<u8>, Vec<Rows>) {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("file.sqlite");
    let connection = Connection::open(&path).unwrap();
    connection.execute_batch("PRAGMA synchronous = OFF").unwrap();
    let mut batch = rusqlite::Batch::new(&connection, sql);
    while let Some(mut statement) = rusqlite::fallible_iterator::FallibleIterator::next(&mut batch).unwrap() {
        collect_rows(&mut statement).unwrap();
    }
    let dump = dump_database(|sql| query_connection(&connection, sql));
    drop(connection);
    (std::fs::read(path).unwrap(), dump)
}

fn import_file(storage: &Storage, file: &[u8]) -> Result<TestEntity, StorageError> {
    let mut import = storage.begin_import();
    file.chunks(5000).try_for_each(|chunk| import.write(chunk))?;
    let snapshot = storage.open(&import.finish(|| false)?)?.create_snapshot()?;
    let mut entity = TestEntity::new(storage);
    let session = entity.open();
    session.begin_replacement(snapshot, Default::default())?;
    while let Some(commit) = session.prepare_replacement()? {
        entity.publish(&session, &commit);
    }
    entity.restore(false);
    Ok(entity)
}

fn assert_rejected(file: &[u8], expected_message: &str) {
    match import_file(&create_storage(1 << 20), file).err() {
        Some(StorageError::InvalidImport(message)) if message.contains(expected_message) => {}
        error => panic!("expected an import error with {expected_message:?}, found {error:?}"),
    }
}

#[test]
fn every_file_format_keeps_its_content() {
    let storage = create_storage(256 << 10);
    for setting in [
        "page_size = 4096",
        "page_size = 512",
        "page_size = 65536",
        "encoding = 'UTF-16le'",
        "encoding = 'UTF-16be'",
        "journal_mode = WAL",
        "auto_vacuum = FULL",
        "auto_vacuum = INCREMENTAL",
        "page_size = 1024; PRAGMA encoding = 'UTF-16le'; PRAGMA journal_mode = WAL",
    ] {
        let (file, expected) = create_file(&format!("PRAGMA {setting}; {CONTENT}"));
        let entity = import_file(&storage, &file).expect(setting);
        assert!(
            dump_database(|sql| collect_rows(&mut *entity.begin().prepare_internal(sql)?)) == expected,
            "{setting}"
        );
        entity
            .execute("INSERT INTO parents (name) VALUES ('night flight'); DELETE FROM parents WHERE id = 3")
            .unwrap();
        assert_eq!(entity.query_integer("SELECT max(id) FROM parents"), 91);
        assert_eq!(entity.query_integer("SELECT count(*) FROM documents ('flight')"), 2);
        entity.assert_integrity();
    }
}

#[test]
fn a_file_without_tables_is_accepted() {
    let entity = import_file(&create_storage(1 << 20), &create_file("PRAGMA user_version = 1").0).unwrap();
    entity.execute("CREATE TABLE t (n)").unwrap();
    entity.assert_integrity();
}

#[test]
fn invalid_files_are_rejected_with_the_cause() {
    let (file, _) = create_file(CONTENT);
    assert_rejected(b"id,name\r\n1,a\r\n", "not a SQLite 3 database");
    assert_rejected(&[], "only 0 bytes");
    assert_rejected(&file[..100], "only 100 bytes");
    assert_rejected(&file[..file.len() - 1], "not a multiple of its page size");
    assert_rejected(&file[..file.len() - 4096], "malformed");
    let mut damaged = file.clone();
    damaged[4096..8192].fill(0xff);
    assert_rejected(&damaged, "integrity check");

    let config = StorageConfig { max_database_bytes: 50_000, ..StorageConfig::default() };
    let error = import_file(&Storage::new(config, None).unwrap(), &file).err();
    assert_eq!(error, Some(StorageError::DatabaseTooLarge { limit_bytes: 50_000 }));
}

#[test]
fn an_imported_schema_cannot_bypass_the_guard() {
    for sql in [
        "CREATE VIEW v AS SELECT * FROM _pindb_state",
        "CREATE TRIGGER _pindb_trigger AFTER INSERT ON _pindb_state BEGIN SELECT 1; END",
        "CREATE TABLE child (key REFERENCES _pindb_state)",
        "CREATE INDEX i ON _pindb_state (key)",
    ] {
        assert_rejected(
            &create_file(&format!("CREATE TABLE _pindb_state (key PRIMARY KEY); {sql}")).0,
            "reserved name",
        );
    }
    let sql = "CREATE TABLE t (n); PRAGMA writable_schema = ON;
               INSERT INTO sqlite_schema VALUES ('table', 'v', 'v', 0, 'CREATE VIRTUAL TABLE v USING vec0 (a)')";
    assert_rejected(&create_file(sql).0, "no such module: vec0");
}

#[test]
fn a_mutated_file_is_rejected_or_fully_usable() {
    let storage = create_storage(8 << 20);
    let (file, _) = create_file("CREATE TABLE t (n UNIQUE); INSERT INTO t VALUES (1), (2)");
    let offset = prop_oneof![16..120_usize, 4000..4110_usize];
    proptest!(ProptestConfig::with_cases(3000), |(offset in offset, value in prop_oneof![0..6_u8, any::<u8>()])| {
        let mut file = file.clone();
        file[offset] = value;
        match import_file(&storage, &file) {
            Ok(entity) => {
                entity.execute("CREATE TABLE added AS SELECT zeroblob(9000)").unwrap();
                entity.execute("DROP TABLE added").unwrap();
                entity.assert_integrity();
            }
            Err(error) => prop_assert!(matches!(error, StorageError::InvalidImport(_)), "{error:?}"),
        }
    });
}

#[test]
fn schema_may_use_math_functions() {
    let storage = create_storage(8 << 20);
    let sql = "CREATE TABLE t (area); CREATE INDEX sides ON t (sqrt(area)); INSERT INTO t VALUES (9)";
    let entity = import_file(&storage, &TestEntity::with_sql(&storage, sql).export()).unwrap();
    assert_eq!(entity.query_integer("SELECT area FROM t WHERE sqrt(area) = 3"), 9);
}

#[test]
fn every_export_can_be_imported() {
    const SETUP: &str = "CREATE TABLE notes (id INTEGER PRIMARY KEY, body CHECK (body <> 'void'));
        CREATE VIEW bodies AS SELECT id AS rowid, body FROM notes;
        CREATE VIRTUAL TABLE search USING fts4(content=notes, order=desc, prefix='2');
        CREATE VIRTUAL TABLE view_search USING fts4(content=bodies, notindexed=rowid);
        CREATE VIRTUAL TABLE ranked USING fts5(body, content=notes);
        INSERT INTO notes VALUES (1, 'public'), (2, 'public note');
        INSERT INTO search (search) VALUES ('rebuild'); INSERT INTO ranked (ranked) VALUES ('rebuild');";
    let storage = create_storage(8 << 20);
    for (sql, repair) in [
        ("INSERT INTO notes VALUES (3, 'unindexed')", ""),
        ("INSERT INTO ranked (ranked, rowid, body) VALUES ('delete', 1, 'other')", ""),
        ("PRAGMA ignore_check_constraints = ON; INSERT INTO notes VALUES (3, 'void')", ""),
        ("ALTER TABLE notes RENAME TO remarks", "CREATE VIEW notes AS SELECT id AS rowid, * FROM remarks"),
        ("DROP TABLE notes", "CREATE TABLE notes (id INTEGER PRIMARY KEY, body)"),
    ] {
        for page_bytes in [1024, 4096] {
            let mut source = Connection::open_in_memory().unwrap();
            let script =
                format!("PRAGMA page_size = {page_bytes}; CREATE TABLE _pindb_schema (a); {SETUP} {sql}");
            source.execute_batch(&script).unwrap();
            let entity = import_file(&storage, &source.serialize(rusqlite::MAIN_DB).unwrap()).expect(sql);
            let mut export = entity.open().create_export().unwrap().prepare_file().expect(sql);
            let copy = import_file(&storage, &export.read_chunk().unwrap().unwrap()).expect(sql);
            let select_schema = "SELECT sql FROM sqlite_schema";
            assert_eq!(copy.query(select_schema), entity.query(select_schema));
            copy.execute(repair).unwrap();
            assert_eq!(
                copy.query_integer("SELECT sum(docid) FROM search WHERE search MATCH 'pu*'"),
                3,
                "{sql}"
            );
        }
    }
    let mut source = Connection::open_in_memory().unwrap();
    source
        .execute_batch(&format!(
            "{SETUP} PRAGMA ignore_check_constraints = ON; UPDATE notes SET body = 'void'"
        ))
        .unwrap();
    assert_rejected(&source.serialize(rusqlite::MAIN_DB).unwrap(), "CHECK constraint failed");
}
