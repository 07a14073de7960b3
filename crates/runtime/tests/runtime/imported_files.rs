//! An import, restore or fork never skips a migration or ignores data.

use futures::stream;
use pindb_protocol::PartitionSource;

use crate::fixtures::*;

const FILE: &str = "CREATE TABLE counter (value INTEGER); INSERT INTO counter VALUES (5)";
const MULTIPLY: &str = "UPDATE counter SET value = value * 10";
const ADD_NOTE: &str = "ALTER TABLE counter ADD note";
const UNIQUE_INDEX: &str = "CREATE UNIQUE INDEX one ON counter (value)";
/// The table as version 0.2.0 creates it.
const RELEASED_TABLE: &str = "CREATE TABLE _pindb_schema \
    (format_version INTEGER PRIMARY KEY, migration_count INTEGER NOT NULL) WITHOUT ROWID; \
    INSERT INTO _pindb_schema VALUES (2, 2)";

/// `migrations` follow `SCHEMA`.
fn start_with_migrations(migrations: &[&str]) -> TestHost {
    let class = migrations.iter().fold(create_counter_class(), |class, sql| class.with_migration(sql));
    TestHost::start(create_application(class))
}

async fn import_scripts(
    host: &TestHost,
    scripts: &[&str],
    count: Option<u32>,
) -> Result<Response, CallError> {
    let file = tempfile::NamedTempFile::new().unwrap();
    // The connection stays open, so that no checkpoint precedes the upload.
    let connection = rusqlite::Connection::open(file.path()).unwrap();
    connection.execute_batch(&scripts.join(";")).unwrap();
    let chunks = stream::iter([Ok(std::fs::read(file.path()).unwrap().into())]);
    let options = ImportOptions { applied_migration_count: count, ..Default::default() };
    host.runtime.import_database(&create_key("a"), chunks, options).await
}

#[tokio::test]
async fn a_file_is_refused_if_a_migration_or_its_data_could_be_skipped() {
    let cases: [(&[&str], &[&str], &str); _] = [
        (&[MULTIPLY], &[FILE], "the same after 1 and after 2"),
        (&[MULTIPLY, ADD_NOTE], &[FILE], "the same after 1 and after 2"),
        (&[MULTIPLY, ADD_NOTE], &[FILE, ADD_NOTE], "whether migrations[1] changed its rows"),
        (&[], &[FILE, "DELETE FROM counter"], "rows that they insert into counter"),
        (&[UNIQUE_INDEX], &[FILE, "CREATE INDEX one ON counter (value)"], "index one"),
        (&[UNIQUE_INDEX, ADD_NOTE], &[FILE, ADD_NOTE], "counter.note"),
        (&[UNIQUE_INDEX], &[FILE, "INSERT INTO counter VALUES (5)"], "migrations[1] failed"),
        (&["CREATE TABLE t (a UNIQUE)"], &[FILE, "CREATE TABLE t (a)"], "cannot tell"),
        (
            &["CREATE TABLE t (a PRIMARY KEY, b)"],
            &[FILE, "CREATE TABLE t (a, b, PRIMARY KEY (a, b))"],
            "primary key of t (a)",
        ),
        (&["CREATE TABLE t (a CHECK (a > 0))"], &[FILE, "CREATE TABLE t (a)"], "check(a>0)"),
        (&["CREATE TABLE t (a NOT NULL)"], &[FILE, "CREATE TABLE t (a)"], "not null"),
        (&["CREATE TABLE t (a REFERENCES u)"], &[FILE, "CREATE TABLE t (a)"], "foreign key"),
        (&[UNIQUE_INDEX], &[FILE, RELEASED_TABLE], "records 2 migrations but lacks"),
        (&[], &[FILE, RELEASED_TABLE], "has only 1"),
        (&[], &[FILE, "CREATE TABLE _pindb_notes AS SELECT 1"], "reserved name"),
        (&[], &[FILE, "CREATE TABLE _cf_KV AS SELECT 'a' AS key, x'ff0f' AS value"], "key-value pairs"),
        (&[], &[FILE, "CREATE TABLE _cf_METADATA AS SELECT 1 AS key, 9 AS value"], "alarm"),
        (&[], &["PRAGMA journal_mode = WAL", FILE], "-wal file"),
    ];
    for (migrations, scripts, expected_message) in cases {
        let host = start_with_migrations(migrations);
        let error = import_scripts(&host, scripts, None).await.expect_err(expected_message);
        assert!(error.message.contains(expected_message), "{scripts:?}: {error}");
        assert_eq!(host.log.take_confirmed_records(), []);
    }
}

#[tokio::test]
async fn an_accepted_file_gets_exactly_the_migrations_that_it_lacks() {
    let drop_note = "ALTER TABLE counter DROP note; UPDATE counter SET value = 7";
    let quoted_index = "create unique index if not exists \"One\" on [counter](`value`)";
    let no_alarm =
        "CREATE TABLE _cf_KV (key, value); CREATE TABLE _cf_METADATA AS SELECT 1 AS key, NULL AS value";
    for (migrations, scripts, count, expected_value) in [
        (&[MULTIPLY][..], &[FILE][..], Some(1), 50),
        (&[MULTIPLY], &[FILE], Some(2), 5),
        (&[ADD_NOTE, drop_note], &[FILE, ADD_NOTE], None, 7),
        (&[UNIQUE_INDEX], &[FILE, quoted_index, no_alarm], None, 5),
        (&[MULTIPLY, MULTIPLY], &[FILE, RELEASED_TABLE], None, 50),
    ] {
        let host = start_with_migrations(migrations);
        import_scripts(&host, scripts, count).await.unwrap();
        assert_eq!(call_counter(&host, "get", json!([])).await.unwrap(), expected_value, "{scripts:?}");
    }
    assert_refused(import_scripts(&start_host(), &[FILE], Some(2)).await, ErrorCode::BadRequest);
}

#[tokio::test]
async fn a_database_with_other_migrations_is_neither_imported_nor_restored() {
    let (source, target, key) =
        (start_with_migrations(&["SELECT 1"]), start_with_migrations(&[MULTIPLY]), create_key("a"));
    call_counter(&source, "add", json!([1])).await.unwrap();
    let export =
        source.runtime.export_database(&Request::new(key.clone(), Operation::Inspect)).await.unwrap();
    let import = target.runtime.import_database(&key, export.chunks, ImportOptions::default()).await;
    assert_refused(import, ErrorCode::MigrationFailed);
    source.archive_log();
    let archived = source.source.restore_entity(&key).await.unwrap();
    let restore = target.runtime.restore_database(&key, archived, ImportOptions::default()).await;
    assert_refused(restore, ErrorCode::MigrationFailed);
}

#[tokio::test]
async fn a_migrated_table_needs_its_affinities_and_defaults_and_has_nothing_further() {
    const TABLE: &str = "CREATE TABLE t (a TEXT DEFAULT 'Open', b INTEGER DEFAULT 1, c REAL DEFAULT -2, d)";
    const RESPELLED: &str = r#"CREATE TABLE t (a varchar(9) DEFAULT "Open", b boolean DEFAULT (TRUE),
        c double DEFAULT '-2.0', d blob DEFAULT NULL); CREATE INDEX further ON t (a); CREATE TABLE u (a UNIQUE)"#;
    let host = start_with_migrations(&[TABLE]);
    for (clause, replacement, expected_message) in [
        ("b INTEGER", "b TEXT", "lacks the type affinity numeric of t.b"),
        ("DEFAULT 1", "", "lacks the value 1 as the default of t.b"),
        ("'Open'", "'open'", "lacks the value 'Open' as the default of t.a"),
        (", d", ", d DEFAULT 0", "has the value 0 as the default of t.d"),
        (", d", ", d, e", "has the column t.e"),
        (", d", ", d NOT NULL", "has the not null constraint on t.d"),
        (", d", ", d UNIQUE ON CONFLICT REPLACE", "has the on conflict replace"),
    ] {
        let error = import_scripts(&host, &[FILE, &TABLE.replace(clause, replacement)], None).await;
        let message = error.expect_err(replacement).message;
        assert!(message.contains(expected_message), "{replacement}: {message}");
    }
    import_scripts(&host, &[FILE, RESPELLED], None).await.unwrap();
}

#[tokio::test]
async fn a_default_may_be_an_identifier_or_have_further_parentheses() {
    for (migrated_default, imported_default, is_accepted) in [
        ("'Open'", "Open", true),
        ("'Open'", "[Open]", true),
        ("'open'", "Open", false),
        ("(unixepoch())", "((unixepoch()))", true),
        ("((1) + (2))", "(((1) + (2)))", true),
        ("CURRENT_DATE", "'CURRENT_DATE'", false),
        ("CURRENT_DATE", "current_date", true),
    ] {
        let format_table = |default: &str| format!("CREATE TABLE t (a TEXT DEFAULT {default})");
        let host = start_with_migrations(&[&format_table(migrated_default)]);
        let result = import_scripts(&host, &[FILE, &format_table(imported_default)], None).await;
        assert_eq!(result.is_ok(), is_accepted, "{imported_default}: {result:?}");
    }
}

#[tokio::test]
async fn a_file_needs_every_clause_of_a_table_in_any_spelling() {
    const TABLE: &str = "CREATE TABLE t (id INTEGER PRIMARY KEY AUTOINCREMENT, seat TEXT COLLATE NOCASE, \
        state TEXT CHECK (state <> 'VOID'), fare INT UNIQUE ON CONFLICT REPLACE, \
        total INT AS (fare + 10), parent INT REFERENCES t ON UPDATE CASCADE DEFERRABLE INITIALLY DEFERRED, \
        UNIQUE (state COLLATE RTRIM)) STRICT";
    const RESPELLED: &str = r#"create table "T" ([id] integer, `seat` text collate "nocase",
        state text, fare integer, total integer generated always as ("fare"+10) stored,
        parent integer, constraint a primary key (id autoincrement), constraint b check("STATE"<>'VOID'),
        unique (fare) on conflict replace, unique (state collate rtrim) on conflict abort,
        foreign key (parent) references t (id) on update cascade deferrable initially deferred) strict"#;
    let host = start_with_migrations(&[TABLE]);
    for (clause, replacement, expected_message) in [
        ("AUTOINCREMENT", "", "autoincrement"),
        ("COLLATE NOCASE", "", "collation nocase of t.seat"),
        ("'VOID'", "'void'", "check(state<>'VOID')"),
        ("ON CONFLICT REPLACE", "", "on conflict replace"),
        ("AS (fare + 10)", "", "generated column t.total"),
        ("ON UPDATE CASCADE", "", "on update cascade"),
        ("REFERENCES t", "REFERENCES t (fare)", "to t (id)"),
        ("DEFERRABLE", "NOT DEFERRABLE", "deferral"),
        ("COLLATE RTRIM", "", "state collate rtrim"),
        ("STRICT", "", "strict"),
    ] {
        let error = import_scripts(&host, &[FILE, &TABLE.replace(clause, replacement)], None).await;
        let message = error.expect_err(clause).message;
        assert!(message.contains(expected_message), "{clause}: {message}");
    }
    import_scripts(&host, &[FILE, RESPELLED], None).await.unwrap();
    let host = start_with_migrations(&["CREATE TABLE t (id INTEGER PRIMARY KEY, a, b)"]);
    let error = import_scripts(&host, &[FILE, "CREATE TABLE t (id INT PRIMARY KEY, a, b)"], None).await;
    assert!(error.unwrap_err().message.contains("integer primary key t.id"));
}

#[tokio::test]
async fn a_database_without_hashes_is_refused_until_an_edit_is_confirmed() {
    let plain_index = UNIQUE_INDEX.replace("UNIQUE ", "");
    let edits =
        [(plain_index.as_str(), UNIQUE_INDEX), ("DELETE FROM counter WHERE 0", "DELETE FROM counter")];
    for (applied_migration, edited_migration) in edits {
        let host = start_with_migrations(&[applied_migration]);
        import_scripts(&host, &[FILE, applied_migration, RELEASED_TABLE], None).await.unwrap();
        let deploy_edit = |has_unconfirmed_edit| {
            let edited = create_application(create_counter_class().with_migration(edited_migration));
            let edits =
                |_: &str| pindb_runtime::MigrationEdits { has_unconfirmed_edit, ..Default::default() };
            host.runtime.set_code(pindb_runtime::DeployedCode::new(&edited, None, edits));
        };
        deploy_edit(true);
        let message = assert_refused(call_counter(&host, "get", json!([])).await, ErrorCode::MigrationFailed);
        assert!(message.contains("pindb deploy --force"), "{message}");
        assert_eq!(host.run_sql("Counter", "a", "SELECT count(*) FROM counter").await.unwrap(), json!([[1]]));
        deploy_edit(false);
        assert_eq!(call_counter(&host, "get", json!([])).await.unwrap(), 5);
    }
}

#[tokio::test]
async fn the_checks_of_a_file_stop_at_their_time_limit_or_with_their_request() {
    const SLOW_CHECK: &str = "CREATE TABLE sizes (size CHECK (instr(hex(zeroblob(size)), 'x') = 0));
        PRAGMA ignore_check_constraints = ON;
        WITH RECURSIVE numbers AS (SELECT 1 UNION ALL SELECT 1 FROM numbers LIMIT 200000)
        INSERT INTO sizes SELECT 1000000 FROM numbers";
    let start_host = |config| TestHost::start_with_config(create_application(create_counter_class()), config);
    let host = start_host(HostConfig { max_migration_cpu_ms: 100, ..Default::default() });
    assert_refused(import_scripts(&host, &[FILE, SLOW_CHECK], None).await, ErrorCode::LimitExceeded);

    let host = start_host(HostConfig { worker_threads: 1, max_threads: 2, ..Default::default() });
    for _ in 0..3 {
        let import = import_scripts(&host, &[FILE, SLOW_CHECK], None);
        tokio::time::timeout(std::time::Duration::from_millis(300), import).await.unwrap_err();
    }
    import_scripts(&host, &[FILE], None).await.unwrap();
}
