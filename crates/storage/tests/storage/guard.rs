//! What application SQL may and may not do.

use pindb_storage::SqlPermissions;

use crate::support::*;

const INTERNAL_QUERY: &str = "SELECT value FROM _pindb_secrets";
const PARENT_AND_CHILD: &str = "CREATE TABLE parent (id PRIMARY KEY); INSERT INTO parent VALUES (1);
    CREATE TABLE child (id REFERENCES parent ON DELETE CASCADE); INSERT INTO child VALUES (1)";

fn create_entity() -> TestEntity {
    let entity =
        TestEntity::with_sql(&create_storage(8 << 20), "CREATE TABLE t (value); CREATE VIEW v AS SELECT 1");
    let session = entity.begin();
    for sql in [
        "CREATE TABLE _pindb_secrets (value)",
        "CREATE INDEX _pindb_secrets_by_value ON _pindb_secrets (value)",
        "INSERT INTO _pindb_secrets VALUES ('secret')",
    ] {
        session.prepare_internal(sql).unwrap().execute([]).unwrap();
    }
    entity.commit(&session).unwrap();
    drop(session);
    entity
}

fn assert_refused(expected_message: &str, scripts: &[&str]) {
    let entity = create_entity();
    for sql in scripts {
        let session = entity.begin();
        // This puts the query into the internal statement cache.
        assert!(session.prepare_internal(INTERNAL_QUERY).unwrap().exists([]).unwrap());
        let message = session.execute_batch(sql).expect_err(sql).to_string();
        assert!(message.contains(expected_message), "{sql}: {message}");
    }
}

#[test]
fn internal_tables_are_unreachable() {
    assert_refused(
        "_pindb_",
        &[
            INTERNAL_QUERY,
            "SELECT count(*) FROM main.\"_PINDB_Secrets\"",
            "SELECT * FROM '_pindb_secrets'",
            "SELECT 1 FROM t JOIN \u{feff}_pindb_secrets USING (value)",
            "INSERT INTO t SELECT * FROM [_pindb_secrets]",
            "DELETE FROM _pindb_secrets",
            "DROP TABLE _pindb_secrets",
            "DROP INDEX _pindb_secrets_by_value",
            "ALTER TABLE _pindb_secrets RENAME TO visible",
            "ALTER TABLE t RENAME TO _pindb_other",
            "CREATE TABLE _pindb_other (n)",
            "CREATE TABLE child (n REFERENCES _pindb_secrets (value))",
            "CREATE UNIQUE INDEX i ON _pindb_secrets (value)",
            "CREATE VIEW w AS SELECT * FROM _pindb_secrets",
            "CREATE TRIGGER r AFTER INSERT ON t BEGIN DELETE FROM _pindb_secrets; END",
            "CREATE TRIGGER r AFTER INSERT ON _pindb_secrets BEGIN SELECT 1; END",
            "CREATE VIRTUAL TABLE f USING fts5 (value, content = '_pindb_secrets')",
            "CREATE VIRTUAL TABLE _pindb USING fts5 (value)",
            "CREATE VIRTUAL TABLE f USING fts5 (value); ALTER TABLE f RENAME TO _pindb",
            "PRAGMA user_version; SELECT * FROM _pindb_secrets",
            "RELEASE _pindb_savepoint",
        ],
    );
    assert_refused(
        "may not be modified",
        &[
            "UPDATE sqlite_schema SET rootpage = 3 WHERE name = 't'",
            "CREATE VIRTUAL TABLE f USING fts5 (value); DELETE FROM f_data",
        ],
    );
    assert_refused("no such table", &["SELECT * FROM sqlite_dbpage"]);
}

#[test]
fn statistics_omit_internal_tables() {
    let entity = create_entity();
    entity.execute("INSERT INTO t VALUES (1); CREATE INDEX i ON t (value); ANALYZE").unwrap();
    assert_eq!(
        entity.query("SELECT tbl FROM sqlite_stat1 UNION SELECT tbl FROM sqlite_stat4"),
        [["t".to_string().into()]]
    );
}

#[test]
fn files_are_unreachable() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("file").display().to_string();
    assert_refused(
        "not allowed",
        &[
            &format!("ATTACH '{path}' AS other"),
            &format!("ATTACH 'file:' || '{path}?vfs=unix' AS other"),
            &format!("SELECT load_extension('{path}')"),
            "SELECT fts3_tokenizer('simple')",
            "CREATE VIRTUAL TABLE s USING dbstat",
        ],
    );
    assert_refused("cannot VACUUM", &["VACUUM", &format!("VACUUM INTO '{path}'")]);
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[test]
fn connection_state_cannot_be_changed() {
    assert_refused("not allowed", &["BEGIN", "COMMIT", "END", "ROLLBACK", "SAVEPOINT s"]);
    assert_refused("use PRAGMA data_version", &["SELECT * FROM pragma_data_version"]);
    assert_refused(
        "temporary",
        &[
            "CREATE TEMP TABLE a (n)",
            "CREATE TABLE TEMP.a (n)",
            "CREATE TEMP VIEW a AS SELECT 1",
            "CREATE TEMP TRIGGER a AFTER INSERT ON t BEGIN SELECT 1; END",
            "CREATE TRIGGER temp.a AFTER INSERT ON t BEGIN SELECT 1; END",
            "CREATE VIRTUAL TABLE temp.a USING fts5 (n)",
            "ANALYZE temp",
            "PRAGMA temp.user_version = 1",
            "PRAGMA \"TEMP\".Application_Id(1)",
        ],
    );
    for setting in [
        "journal_mode = WAL",
        "Journal_Mode(OFF)",
        "locking_mode = EXCLUSIVE",
        "page_size = 512",
        "auto_vacuum = FULL",
        "writable_schema = ON",
        "schema_version = 1",
        "synchronous = FULL",
        "cache_size = 1000000",
        "temp_store = MEMORY",
        "temp_store_directory = '.'",
        "hard_heap_limit = 1",
        "query_only = ON",
        "max_page_count = 1",
        "threads = 4",
    ] {
        assert_refused("PRAGMA", &[&format!("PRAGMA {setting}"), &format!("EXPLAIN PRAGMA main.{setting}")]);
    }
}

#[test]
fn optimize_analyzes_only_with_write_access() {
    for sql in ["PRAGMA optimize", "SELECT * FROM pragma_optimize"] {
        let entity = TestEntity::with_sql(
            &create_storage(8 << 20),
            "CREATE TABLE t (n UNIQUE); INSERT INTO t VALUES (1)",
        );
        let session = entity.begin();
        session.set_permissions(SqlPermissions { can_write: false, can_use_savepoints: false });
        assert!(session.execute_batch(sql).is_err() && !session.has_writes(), "{sql}");
        drop(session);
        entity.begin().execute_batch(sql).unwrap();
        assert!(
            entity.execute("SELECT * FROM sqlite_stat1").unwrap_err().to_string().contains("no such table")
        );
        entity.execute(sql).unwrap();
        assert_eq!(entity.query_integer("SELECT count(*) FROM sqlite_stat1"), 1, "{sql}");
    }
}

#[test]
fn no_violation_commits_while_foreign_keys_are_on() {
    let entity = TestEntity::with_sql(&create_storage(8 << 20), PARENT_AND_CHILD);
    for sql in [
        "PRAGMA foreign_keys = OFF; PRAGMA foreign_keys = 2; INSERT INTO child VALUES (2)",
        "PRAGMA foreign_keys = OFF; PRAGMA foreign_keys = ON; DROP TABLE parent",
        "PRAGMA defer_foreign_keys = ON; INSERT INTO child VALUES (2); PRAGMA defer_foreign_keys = OFF",
        "INSERT INTO child VALUES (2)",
    ] {
        let message = entity.execute(sql).expect_err(sql).to_string();
        assert!(message.contains("FOREIGN KEY"), "{sql}: {message}");
        assert_eq!(entity.query_integer("SELECT count(*) FROM child, parent"), 1, "{sql}");
    }
}

#[test]
fn table_rebuild_with_foreign_keys_off_keeps_child_rows() {
    let entity = TestEntity::with_sql(&create_storage(8 << 20), PARENT_AND_CHILD);
    let rebuild = "PRAGMA foreign_keys=OFF;
                   CREATE TABLE new_parent (id PRIMARY KEY NOT NULL); INSERT INTO new_parent SELECT id FROM parent;
                   DROP TABLE parent; ALTER TABLE new_parent RENAME TO parent";
    entity.execute(rebuild).unwrap();
    assert_eq!(entity.query_integer("SELECT count(*) FROM child"), 1);
    entity.execute("DELETE FROM parent").unwrap();
    assert_eq!(entity.query_integer("SELECT count(*) FROM child"), 0, "the pragma outlived its transaction");
}

#[test]
fn math_functions_are_available() {
    let entity =
        TestEntity::with_sql(&create_storage(8 << 20), "CREATE TABLE t (area, side AS (sqrt(area)))");
    for condition in [
        "sqrt(9) = 3 AND pow(2, ' 10 ') = 1024 AND mod(-7.5, 2) = -1.5 AND degrees(pi()) = 180",
        "round(asinh(1e308), 6) = 709.889356 AND acosh(1e308) = asinh(1e308) AND log(0.5, 4) = -2",
        "log(1000) = 3 AND log(2, 8) = 3 AND ln(1) = 0",
        "ceil(1.2) || floor('-1.2') || trunc(9007199254740993) = '2.0-2.09007199254740993'",
        "coalesce(sqrt(-1), ln(0), log(1, 2), floor('inf'), floor('1x'), floor(x'31'), pow(NULL, 0)) IS NULL",
    ] {
        assert_eq!(entity.query_integer(&format!("SELECT {condition}")), 1, "{condition}");
    }
}

#[test]
fn ordinary_schema_work_is_allowed_beside_internal_tables() {
    let entity = create_entity();
    for sql in [
        "SELECT name FROM sqlite_schema WHERE name NOT LIKE '_pindb_%' AND name NOT GLOB '_pindb*'",
        "SELECT name FROM sqlite_schema WHERE name NOT LIKE '\\_pindb\\_%' ESCAPE '\\'",
        "PRAGMA table_info(_pindb_secrets); SELECT * FROM pragma_table_list",
        "ALTER TABLE t RENAME TO my_pindb_table; ALTER TABLE my_pindb_table RENAME value TO renamed",
        "CREATE VIRTUAL TABLE r USING rtree (id, low, high); INSERT INTO r VALUES (1, 2, 3)",
        "CREATE VIRTUAL TABLE f USING fts5 (body); INSERT INTO f VALUES ('text'); INSERT INTO f (f) VALUES ('optimize')",
        "CREATE VIRTUAL TABLE g USING fts4 (body); INSERT INTO g VALUES ('text'); DROP TABLE g",
        "ALTER TABLE f RENAME TO documents; SELECT * FROM json_each('[1]'); DROP VIEW v; REINDEX",
    ] {
        assert_eq!(entity.execute(sql), Ok(()), "{sql}");
    }
    entity.assert_integrity();
}

#[test]
fn copies_of_the_catalog_omit_internal_tables() {
    for query in
        ["SELECT * FROM sqlite_master", "WITH a AS (SELECT 1) SELECT name FROM pragma_table_list ( ), a"]
    {
        let entity = create_entity();
        entity.execute(&format!("CREATE TABLE IF NOT EXISTS copy AS {query}")).unwrap();
        let session = entity.begin();
        let count_rows = |pattern: &str| -> u32 {
            let mut statement = session.prepare("SELECT count(*) FROM copy WHERE name GLOB ?").unwrap();
            statement.query_row([pattern], |row| row.get(0)).unwrap()
        };
        assert_eq!((count_rows("t"), count_rows("_pindb_*")), (1, 0), "{query}");
    }
}

#[test]
fn permissions_apply_to_cached_statements() {
    let entity = create_entity();
    let session = entity.begin();
    for sql in [
        "INSERT INTO t VALUES (1) RETURNING value",
        "WITH a AS (SELECT 1) DELETE FROM t",
        "PRAGMA user_version = 1",
        "CREATE TABLE IF NOT EXISTS u (n)",
        "ANALYZE",
        "SAVEPOINT s",
        "ROLLBACK TO s",
    ] {
        session.set_permissions(SqlPermissions { can_write: true, can_use_savepoints: true });
        session.execute_batch(sql).unwrap();
        session.set_permissions(SqlPermissions { can_write: false, can_use_savepoints: false });
        assert!(session.execute_batch(sql).is_err(), "{sql}");
        session.execute_batch("SELECT * FROM t").unwrap();
    }
}

#[test]
fn a_read_only_query_cannot_optimize_a_full_text_index() {
    let schema = "CREATE VIRTUAL TABLE notes USING fts4 (body); INSERT INTO notes VALUES ('a');
        CREATE VIEW source AS SELECT rowid AS rowid, optimize(notes) AS body FROM notes LIMIT 1;
        CREATE VIRTUAL TABLE indirect USING fts4 (body, content='source')";
    let entity = TestEntity::with_sql(&create_storage(8 << 20), schema);
    entity.execute("INSERT INTO notes VALUES ('b')").unwrap();
    for sql in ["SELECT OPTIMIZE(notes) FROM notes LIMIT 1", "SELECT * FROM source", "SELECT * FROM indirect"]
    {
        let session = entity.begin();
        session.set_permissions(SqlPermissions { can_write: false, can_use_savepoints: false });
        assert!(session.execute_batch(sql).is_err() || session.get_failure().is_some(), "{sql}");
        assert!(!matches!(session.prepare_commit(), Ok(Some(_))), "{sql}");
    }
    entity.execute("SELECT optimize(notes) FROM notes LIMIT 1").unwrap();
}

#[test]
fn case_sensitive_like_affects_only_its_own_session() {
    let storage = create_storage(8 << 20);
    let atlas = TestEntity::with_sql(&storage, "CREATE VIRTUAL TABLE areas USING rtree (id, low, high)");
    let schema = "CREATE TABLE names (name TEXT UNIQUE); INSERT INTO names VALUES ('Ada'), ('ada')";
    let [first, second] = [(); 2].map(|()| TestEntity::with_sql(&storage, schema));
    for (entity, write) in [(&atlas, "INSERT INTO areas VALUES (1, 0, 1)"), (&first, "")] {
        let session = entity.begin();
        session.execute_batch(&format!("{write}; PRAGMA case_sensitive_like = ON")).unwrap();
        assert_eq!(query_session(&session, "SELECT 'a' LIKE 'A'").unwrap(), [[0.into()]]);
        entity.commit(&session).unwrap();
        assert_eq!(second.query_integer("SELECT count(*) FROM names WHERE name LIKE 'ada%'"), 2);
    }
    second.execute("CREATE INDEX partial ON names (name) WHERE name LIKE 'a%'").unwrap();
}

#[test]
fn a_failed_schema_statement_leaves_the_schema_unchanged() {
    const INSERT: &str = "INSERT INTO users VALUES (1, 2, 3)";
    let storage = create_storage(8 << 20);
    let schema = "CREATE TABLE users (id, name, email); CREATE VIEW names AS SELECT name FROM users";
    let [first, second] = [(); 2].map(|()| TestEntity::with_sql(&storage, schema));
    for sql in [
        "ALTER TABLE users DROP COLUMN name",
        "ALTER TABLE users ADD COLUMN age DEFAULT 0 CHECK (age > 0)",
        "CREATE VIRTUAL TABLE search USING fts5 (body, tokenize = absent)",
    ] {
        for next_sql in ["", INSERT] {
            let session = first.begin();
            session.execute_batch(INSERT).unwrap();
            session.execute_batch(sql).unwrap_err();
            session.execute_batch(next_sql).expect(sql);
            first.commit(&session).unwrap();
            drop(session);
            second.execute(INSERT).expect(sql);
            second.assert_integrity();
        }
    }
}
