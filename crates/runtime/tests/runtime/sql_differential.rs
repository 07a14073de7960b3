//! The same SQL through each interface and on plain SQLite connections.

use std::sync::Arc;

use rand::prelude::*;
use rusqlite::Connection;

use crate::fixtures::*;

const TABLES: &str = "
    CREATE TABLE parent (id INTEGER PRIMARY KEY, label TEXT CHECK (label <> 'bad'));
    CREATE TABLE child (id REFERENCES parent ON DELETE CASCADE);
    CREATE TABLE deferred_child (id REFERENCES parent DEFERRABLE INITIALLY DEFERRED);
    CREATE TABLE item (value INTEGER UNIQUE) STRICT;
    CREATE TRIGGER check_item AFTER INSERT ON item BEGIN
        SELECT CASE new.value WHEN 10 THEN RAISE(FAIL, 'a') WHEN 11 THEN RAISE(ABORT, 'b')
            WHEN 12 THEN RAISE(ROLLBACK, 'c') WHEN 13 THEN RAISE(IGNORE) END;
        INSERT OR IGNORE INTO item SELECT new.value + 1 WHERE new.value BETWEEN 20 AND 24;
    END;
    INSERT INTO parent VALUES (1, 'a'), (2, 'B'); INSERT INTO child VALUES (1), (2)";

/// `{a|b}` stands for one of its alternatives, and `#` for a small number.
const STATEMENT_TEMPLATES: &[&str] = &[
    "{BEGIN|begin immediate|BEGIN EXCLUSIVE TRANSACTION named|BEGIN TRANSACTION TRANSACTION}",
    "{COMMIT|END TRANSACTION|ROLLBACK|rollback transaction 'named'|COMMIT now}",
    "{SAVEPOINT|RELEASE|RELEASE SAVEPOINT|ROLLBACK TO|ROLLBACK TRANSACTION TO SAVEPOINT} {a|[A]|\"b\"}",
    "INSERT {|OR FAIL|OR ROLLBACK|OR IGNORE|OR REPLACE} INTO item VALUES (#), ({#|1#|2#|'text'})",
    "UPDATE {|OR FAIL|OR REPLACE} item SET value = value + 1 WHERE value = #",
    "DELETE FROM {item WHERE value > #|parent WHERE id = #|deferred_child WHERE id = #}",
    "INSERT {|OR FAIL|OR REPLACE} INTO parent VALUES (#, 'c'), (#, {'d'|'bad'})",
    "INSERT {|OR FAIL} INTO {child|deferred_child} VALUES (#), (#)",
    "PRAGMA {foreign_keys|main.Foreign_Keys} = {ON|OFF}",
    // With OFF, SQLite forgets the deferred violations and commits them, which pindb refuses.
    "PRAGMA defer_foreign_keys = ON",
    "PRAGMA {recursive_triggers|ignore_check_constraints|case_sensitive_like|reverse_unordered_selects}({0|1})",
    "PRAGMA {foreign_keys|recursive_triggers|ignore_check_constraints|user_version|user_version = #}",
    "SELECT last_insert_rowid(), changes(), total_changes(), 'a' LIKE 'A'",
    "SELECT rowid, * FROM {item|parent|child|deferred_child}",
];

/// The rows, or SQLite's extended result code.
type StatementResult = Result<Vec<Vec<SqlValue>>, i32>;

fn generate_statement(templates: &[&str], random: &mut StdRng) -> String {
    let template = templates.choose(random).unwrap();
    let sql: String =
        template.split(['{', '}']).map(|part| part.split('|').choose(random).unwrap()).collect();
    sql.chars()
        .map(|character| if character == '#' { random.random_range('0'..='3') } else { character })
        .collect()
}

fn run_on_sqlite(connection: &Connection, sql: &str) -> StatementResult {
    let read_row = |row: &rusqlite::Row<'_>| {
        (0..row.as_ref().column_count()).map(|index| row.get_ref(index).map(SqlValue::from)).collect()
    };
    let result =
        connection.prepare(sql).and_then(|mut statement| statement.query_map([], read_row)?.collect());
    result.map_err(|error| {
        error.sqlite_error().map_or(rusqlite::ffi::SQLITE_ERROR, |error| error.extended_code.get())
    })
}

/// A clone repeats the requests of the original.
#[derive(Clone)]
struct Stream {
    name: String,
    stream_id: u128,
    checkpoint: String,
    is_in_transaction: bool,
}

impl Stream {
    fn new(name: &str) -> Self {
        Self {
            name: name.into(),
            stream_id: rand::random(),
            checkpoint: String::new(),
            is_in_transaction: false,
        }
    }

    async fn execute_statement(
        &mut self,
        host: &TestHost,
        statement: SqlStatement,
    ) -> Result<StatementResult, CallError> {
        self.send_commands(host, [SqlCommand::Execute { statement, returns_rows: true }]).await
    }

    /// Returns the result of the first of `commands`.
    async fn send_commands(
        &mut self,
        host: &TestHost,
        commands: impl IntoIterator<Item = SqlCommand>,
    ) -> Result<StatementResult, CallError> {
        let mut steps = vec![SqlStep::resume_stream(self.checkpoint.clone())];
        steps.extend(commands.into_iter().map(|command| SqlStep { condition: None, command }));
        let result = self.send_steps(host, steps).await?.results.remove(0).unwrap();
        Ok(result
            .map(|output| output.rows)
            .map_err(|error| error.sqlite_code.unwrap_or(rusqlite::ffi::SQLITE_ERROR)))
    }

    async fn send_steps(
        &mut self,
        host: &TestHost,
        steps: Vec<SqlStep>,
    ) -> Result<SqlStreamResponse, CallError> {
        let Self { stream_id, is_in_transaction, .. } = *self;
        let request = Arc::new(SqlStreamRequest { stream_id, is_in_transaction, read_only: false, steps });
        let response =
            host.runtime.execute(Request::new(create_key(&self.name), Operation::SqlStream(request))).await?;
        let mut response = SqlStreamResponse::decode(&response)?;
        (self.checkpoint, self.is_in_transaction) =
            (response.take_checkpoint().unwrap(), response.is_in_transaction);
        Ok(response)
    }

    async fn execute_sql(&mut self, host: &TestHost, sql: &str) -> Result<StatementResult, CallError> {
        self.execute_statement(host, SqlStatement { sql: sql.into(), ..Default::default() }).await
    }
}

fn start_host_with_tables() -> TestHost {
    let config = HostConfig { transaction_idle_timeout_ms: 60_000, ..Default::default() };
    TestHost::start_with_config(create_application(create_counter_class().with_migration(TABLES)), config)
}

#[tokio::test]
async fn interleaved_streams_behave_as_separate_sqlite_connections() {
    let host = start_host_with_tables();
    let mut retriable_commit_count = 0;
    for seed in 0..100 {
        let mut random = StdRng::seed_from_u64(seed);
        let open_connection = || Connection::open(format!("file:/streams-{seed}?vfs=memdb")).unwrap();
        let setup_connection = open_connection();
        setup_connection.execute_batch(TABLES).unwrap();
        let mut pairs = [(); 2].map(|()| (Stream::new(&seed.to_string()), open_connection()));
        // If SAVEPOINT opens a connection's first access to its file, SQLite's ROLLBACK TO can empty the database.
        pairs.iter().for_each(|(_, connection)| _ = run_on_sqlite(connection, "SELECT * FROM item").unwrap());
        let (mut index, mut history) = (0, String::new());
        for _ in 0..150 {
            if !pairs[index].0.is_in_transaction {
                index = random.random_range(0..pairs.len());
            }
            let ((stream, connection), sql) =
                (&mut pairs[index], generate_statement(STATEMENT_TEMPLATES, &mut random));
            // Turned on after a deferred violation, this pragma makes SQLite's two violation counters cancel out.
            // SQLite's API reports each positive counter, so pindb would refuse the COMMIT.
            if stream.is_in_transaction && sql.contains("defer_foreign_keys") {
                continue;
            }
            history += &format!("{index}: {sql}\n");
            let was_in_transaction = !connection.is_autocommit();
            let expected = (run_on_sqlite(connection, &sql), !connection.is_autocommit());
            let result = stream.execute_sql(&host, &sql).await.unwrap();
            // Where an error returns SQLite to autocommit, a stream refuses statements until the transaction is ended.
            if was_in_transaction && matches!(expected, (Err(_), false)) {
                stream.execute_sql(&host, "DELETE FROM child").await.unwrap().unwrap_err();
                stream.execute_sql(&host, "ROLLBACK").await.unwrap().unwrap();
            }
            let actual = (result, stream.is_in_transaction);
            if expected == (Err(rusqlite::ffi::SQLITE_CONSTRAINT_FOREIGNKEY), true) && !sql.contains("INSERT")
            {
                // A parent for existing orphans makes the counter negative, which that API does not report.
                // The COMMIT then fails as well, but ends the transaction.
                if actual == (Err(rusqlite::ffi::SQLITE_ERROR), false) {
                    connection.execute_batch("ROLLBACK").unwrap();
                    continue;
                }
                retriable_commit_count += usize::from(sql == "COMMIT");
            }
            assert_eq!(actual, expected, "seed {seed}:\n{history}");
        }
    }
    assert!(retriable_commit_count > 0);
}

#[tokio::test]
async fn a_batch_gives_the_results_of_a_script_that_succeeds_on_sqlite() {
    let host = start_host_with_tables();
    for seed in 0..100 {
        let (mut random, mut script) = (StdRng::seed_from_u64(seed), Vec::new());
        let run_script = |script: &[String]| {
            let connection = Connection::open_in_memory().unwrap();
            connection.execute_batch(TABLES).unwrap();
            let results: Result<Vec<_>, _> =
                script.iter().map(|sql| run_on_sqlite(&connection, sql)).collect();
            results.map(|results| (results, connection.is_autocommit()))
        };
        let mut expected = Vec::new();
        // The counters of a batch belong to the entity, and do not include its migrations.
        for sql in (0..40)
            .map(|_| generate_statement(STATEMENT_TEMPLATES, &mut random))
            .filter(|sql| !sql.contains("changes()"))
        {
            script.push(sql);
            match run_script(&script) {
                Ok((results, true)) => expected = results,
                Ok(_) => {}
                Err(_) => _ = script.pop(),
            }
        }
        let statements: Value = script[..expected.len()].iter().map(|sql| json!({ "sql": sql })).collect();
        let results = host.execute_json(create_sql_request("Counter", &seed.to_string(), &statements)).await;
        let results = results.unwrap_or_else(|error| panic!("{error}: {script:#?}"));
        let convert_value = |value: &SqlValue| match value {
            SqlValue::Integer(integer) => json!(integer),
            SqlValue::Text(text) => json!(text),
            other => panic!("no statement returns {other:?}"),
        };
        for (index, rows) in expected.iter().enumerate() {
            let rows: Value =
                rows.iter().map(|row| row.iter().map(convert_value).collect::<Value>()).collect();
            assert_eq!(results[index]["rows"], rows, "statement {index} of {script:#?}");
        }
    }
}

#[tokio::test]
async fn every_spelling_of_a_pragma_value_is_read_as_by_sqlite() {
    const VALUES: &str = "0 1 2 00 01 +1 -1 -0 256 0.5 1.5 .5 1e0 0x0 0X1f 0x80000000 2147483647 2147483648 ON oN OFF \
        yes no TRUE false full extra y enabled default delete 'on' \"ON\" [on] `yes` '1' '1a' '0x' '+1' '' 'on;'";
    const NAMES: &str = "foreign_keys recursive_triggers ignore_check_constraints legacy_alter_table \
        reverse_unordered_selects case_sensitive_like defer_foreign_keys";
    let (host, mut stream, connection) =
        (start_host(), Stream::new("a"), Connection::open_in_memory().unwrap());
    for name in NAMES.split_whitespace() {
        for value in VALUES.split_whitespace() {
            for sql in [&format!("PRAGMA {name} = {value}"), &format!("PRAGMA {name}"), "SELECT 'a' LIKE 'A'"]
            {
                let actual = stream.execute_sql(&host, sql).await.unwrap();
                assert_eq!(actual, run_on_sqlite(&connection, sql), "{name} = {value}: {sql}");
            }
        }
    }
}

#[tokio::test]
async fn a_repeated_request_of_a_stream_does_not_run_even_after_a_failover() {
    const INSERT: &str = "INSERT INTO counter VALUES (1)";
    let (mut host, mut stream) = (start_host_with_tables(), Stream::new("a"));
    stream.execute_sql(&host, "PRAGMA foreign_keys = OFF").await.unwrap().unwrap();
    let mut stale_stream = stream.clone();
    for sql in ["BEGIN", INSERT, "COMMIT", INSERT] {
        stale_stream = stream.clone();
        stream.execute_sql(&host, sql).await.unwrap().unwrap();
        assert_eq!(stale_stream.execute_sql(&host, INSERT).await.unwrap_err().outcome, Outcome::NotApplied);
    }
    host.fail_over();
    assert_refused(stale_stream.execute_sql(&host, INSERT).await, ErrorCode::StreamExpired);
    let query = "SELECT count(*), last_insert_rowid(), foreign_keys FROM counter, pragma_foreign_keys";
    assert_eq!(stream.execute_sql(&host, query).await.unwrap().unwrap(), [[3, 3, 0].map(SqlValue::Integer)]);
}

#[tokio::test]
async fn a_named_parameter_overrides_a_positional_one() {
    let statement = SqlStatement {
        sql: "SELECT :a, ?, @b, :a, ?4".into(),
        positional_parameters: [1, 2].map(SqlValue::Integer).into(),
        named_parameters: [("a", 7), ("@b", 8), ("?4", 9)]
            .map(|(name, value)| (name.into(), SqlValue::Integer(value)))
            .into(),
    };
    let rows = Stream::new("a").execute_statement(&start_host(), statement).await.unwrap().unwrap();
    assert_eq!(rows, [[7, 2, 8, 7, 9].map(SqlValue::Integer)]);
}

const REBUILD: &str =
    "CREATE TABLE rebuilt (id INTEGER PRIMARY KEY, label); INSERT INTO rebuilt SELECT * FROM parent;
    DROP TABLE `parent`; ALTER TABLE rebuilt RENAME TO parent";

async fn count_child_rows(host: &TestHost) -> Value {
    host.run_sql("Counter", "a", "SELECT count(*) FROM child").await.unwrap()[0][0].take()
}

#[tokio::test]
async fn a_table_rebuild_keeps_child_rows_or_is_refused() {
    // Each script, and the interfaces that accept it.
    for (script, expected_interfaces) in [
        ("OFF; REBUILD; ON", "code batch migration stream"),
        ("OFF; BEGIN; OFF; REBUILD; ON; REBUILD; COMMIT; ON", "batch migration stream"),
        ("OFF; SAVEPOINT a; ON; REBUILD; RELEASE a", "batch migration stream"),
        ("BEGIN; OFF; REBUILD; ON; COMMIT", ""),
        ("OFF; REBUILD; ON; REBUILD", "code batch migration"),
        ("BEGIN; DELETE FROM child", ""),
    ] {
        let sql = script.replace("ON", "PRAGMA foreign_keys=ON").replace("OFF", "PRAGMA foreign_keys=OFF");
        let sql = sql.replace("REBUILD", REBUILD);
        for interface in ["code", "batch", "migration", "stream"] {
            let host = start_host_with_tables();
            call_counter(&host, "add", json!([1])).await.unwrap();
            let is_accepted = match interface {
                "code" => call_counter(&host, "ignoreError", json!([sql])).await.unwrap() == true,
                "batch" => host.run_sql("Counter", "a", &sql).await.is_ok(),
                "migration" => {
                    let class = create_counter_class().with_migration(TABLES).with_migration(&sql);
                    host.runtime.set_application(create_application(class));
                    call_counter(&host, "get", json!([])).await.is_ok()
                }
                // On a stream, as on SQLite, the first of these cascades and the second stays open.
                _ if script.ends_with("REBUILD") || script.ends_with("child") => continue,
                _ => {
                    let (mut stream, mut is_accepted) = (Stream::new("a"), true);
                    for statement in sql.split(';') {
                        is_accepted =
                            is_accepted && stream.execute_sql(&host, statement).await.unwrap().is_ok();
                    }
                    assert_eq!(stream.execute_sql(&host, "COMMIT").await.unwrap().is_err(), is_accepted);
                    is_accepted
                }
            };
            let expected = (expected_interfaces.contains(interface), json!(2));
            assert_eq!((is_accepted, count_child_rows(&host).await), expected, "{interface}: {script}");
        }
    }
}

#[tokio::test]
async fn a_migration_tolerates_existing_orphans_and_creates_none() {
    let host = start_host_with_tables();
    host.run_sql("Counter", "a", "PRAGMA foreign_keys = OFF; INSERT INTO child VALUES (9)").await.unwrap();
    let rebuild = format!("PRAGMA foreign_keys = OFF; {REBUILD}");
    for (last_migration, is_accepted) in
        [("PRAGMA foreign_keys = 0; DELETE FROM parent", false), ("DELETE FROM parent", true)]
    {
        let class = create_counter_class().with_migration(TABLES).with_migration(&rebuild);
        host.runtime.set_application(create_application(class.with_migration(last_migration)));
        assert_eq!(call_counter(&host, "get", json!([])).await.is_ok(), is_accepted);
    }
    assert_eq!(count_child_rows(&host).await, 1);
}

#[tokio::test]
async fn an_instance_keeps_its_pragmas_to_itself() {
    const ORPHAN: &str = "INSERT INTO child VALUES (9)";
    let host = start_host_with_tables();
    for (name, sql, expected) in
        [("a", "PRAGMA foreign_keys = OFF", true), ("b", ORPHAN, false), ("a", ORPHAN, true)]
    {
        assert_eq!(host.call_method("Counter", name, "ignoreError", json!([sql])).await.unwrap(), expected);
    }
    assert_refused(host.run_sql("Counter", "a", ORPHAN).await, ErrorCode::SqlError);
}

#[tokio::test]
async fn schema_queries_list_only_the_tables_of_the_application() {
    let (host, mut stream, connection) =
        (start_host(), Stream::new("a"), Connection::open_in_memory().unwrap());
    // The three internal tables precede the root page of `counter`.
    connection
        .execute_batch(&format!("CREATE TABLE padding (a UNIQUE, b UNIQUE); {SCHEMA}; DROP TABLE padding"))
        .unwrap();
    host.run_sql("Counter", "a", "CREATE TABLE __kv (key UNIQUE)").await.unwrap();
    for sql in [
        "SELECT name, sql FROM sqlite_master ORDER BY rowid",
        "select m.name, p.name from \"SQLITE_SCHEMA\" m join pragma_table_xinfo(m.name) p -- end",
        "WITH RECURSIVE names AS (SELECT tbl_name FROM `sqlite_master`) SELECT count(*) FROM names",
        "SELECT name FROM pragma_table_list ORDER BY name",
        "SELECT name FROM pragma_table_list('counter')",
        "SELECT absent FROM sqlite_master",
        "SELECT * FROM sqlite_master ORDER BY rowid",
        "SELECT m.*, (SELECT count(*) FROM pragma_table_list(m.name)) FROM sqlite_schema m ORDER BY oid, _rowid_",
        "SELECT * FROM (SELECT * FROM sqlite_master) NATURAL JOIN sqlite_schema",
        "SELECT * FROM counter, (sqlite_master JOIN counter AS other)",
        "SELECT name, oid FROM sqlite_master, (SELECT 7 AS oid)",
        "VALUES ((SELECT count(*) FROM sqlite_master))",
        "INSERT INTO counter SELECT count(*) FROM sqlite_master RETURNING value",
        "PRAGMA table_list;",
    ] {
        assert_eq!(stream.execute_sql(&host, sql).await.unwrap(), run_on_sqlite(&connection, sql), "{sql}");
    }
}

#[tokio::test]
async fn data_version_changes_only_with_the_commits_of_other_connections() {
    let (host, mut streams, mut versions) = (start_host(), [Stream::new("a"), Stream::new("a")], Vec::new());
    for writer_index in [0, 0, 1] {
        streams[writer_index]
            .execute_sql(&host, "UPDATE counter SET value = value + 1")
            .await
            .unwrap()
            .unwrap();
        versions.push(streams[0].execute_sql(&host, "PRAGMA data_version").await.unwrap().unwrap());
    }
    assert!(versions[0] == versions[1] && versions[1] != versions[2], "{versions:?}");
}

#[tokio::test]
async fn a_rebuild_that_is_split_over_migrations_keeps_child_rows() {
    let host = start_host_with_tables();
    call_counter(&host, "add", json!([1])).await.unwrap();
    let script = format!("PRAGMA foreign_keys = OFF; {REBUILD}; PRAGMA foreign_keys = ON; {REBUILD}");
    let class = create_counter_class().with_migration(TABLES);
    host.runtime
        .set_application(create_application(script.split(';').fold(class, NativeClass::with_migration)));
    call_counter(&host, "get", json!([])).await.unwrap();
    assert_eq!(count_child_rows(&host).await, 2);
}

#[tokio::test]
async fn a_finished_rebuild_does_not_affect_a_later_pending_migration() {
    let host = start_host_with_tables();
    call_counter(&host, "add", json!([1])).await.unwrap();
    let rebuild = format!("PRAGMA foreign_keys = OFF; {REBUILD}; PRAGMA foreign_keys = ON");
    let class = create_counter_class().with_migration(TABLES).with_migration(&rebuild);
    host.runtime.set_application(create_application(class.with_migration(REBUILD)));
    call_counter(&host, "get", json!([])).await.unwrap();
    assert_eq!(count_child_rows(&host).await, 0);
}

/// Spellings of `PRAGMA foreign_keys`, valid or not, and statements that fail or only resemble the pragma.
const PRAGMA_TEMPLATES: &[&str] = &[
    "{|;|\u{feff}|/* ; */|explain |EXPLAIN QUERY PLAN }{PRAGMA|pragma}{ |/**/| \x0b|--\n}{|main.|'temp' . }\
     {foreign_keys|[Foreign_Keys]|\"foreign_keys\"|`foreign_keys`|'foreign_keys'}\
     {=OFF|=0|(no)| == off|=-1|=+0|=0.5|=.5|='of'|=0x0|=4294967296|=DEFAULT|=ON|(1)|='yes'|=ON x|}",
    "PRAGMA foreign_keys = {ON|OFF}",
    "PRAGMA foreign_keys = ON",
    "SELECT {* FROM absent|'; PRAGMA foreign_keys = OFF'}",
];

#[tokio::test]
async fn an_accepted_request_leaves_foreign_keys_on() {
    let (host, mut restored_count) = (start_host(), 0);
    for seed in 0..3000 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut steps = vec![SqlStep::resume_stream(String::new())];
        for index in 0..random.random_range(1..=3) {
            let sql = generate_statement(PRAGMA_TEMPLATES, random);
            let command = if random.random_bool(0.3) {
                SqlCommand::ExecuteScript(format!("{sql}; {}", generate_statement(PRAGMA_TEMPLATES, random)))
            } else {
                SqlCommand::Execute {
                    statement: SqlStatement { sql, ..Default::default() },
                    returns_rows: false,
                }
            };
            let condition = random.random_bool(0.3).then_some(StepCondition::Succeeded(index));
            steps.push(SqlStep { condition, command });
        }
        if pindb_runtime::check_foreign_keys_restored(&steps).is_err() {
            continue;
        }
        restored_count += usize::from(pindb_runtime::check_foreign_keys_restored(&steps[..2]).is_err());
        let mut stream = Stream::new("a");
        stream.send_steps(&host, steps.clone()).await.unwrap();
        let rows = stream.execute_sql(&host, "PRAGMA foreign_keys").await.unwrap();
        assert_eq!(rows.unwrap(), [[SqlValue::Integer(1)]], "seed {seed}: {steps:?}");
    }
    assert!(restored_count > 100, "only {restored_count} requests turned foreign keys off and on");
}

#[tokio::test]
async fn a_stream_that_began_without_foreign_keys_can_turn_them_off_again() {
    let host = start_host_with_tables();
    let SqlCommand::Describe(checkpoint) = SqlStep::open_stream_without_foreign_keys().command else {
        panic!("the first step has no checkpoint")
    };
    let mut stream = Stream { checkpoint, ..Stream::new("a") };
    for sql in ["PRAGMA foreign_keys = ON", "PRAGMA foreign_keys = OFF", "DROP TABLE parent"] {
        stream.execute_sql(&host, sql).await.unwrap().unwrap();
    }
    assert_eq!(count_child_rows(&host).await, 2);
}

#[tokio::test]
async fn no_statement_of_an_aborted_transaction_commits() {
    let (host, mut stream) = (start_host_with_tables(), Stream::new("a"));
    for (begin, end, is_end_accepted) in [
        ("BEGIN", "COMMIT", false),
        ("SAVEPOINT a", "RELEASE a", false),
        ("BEGIN", "ROLLBACK", true),
        ("BEGIN", "BEGIN", true),
    ] {
        stream.execute_sql(&host, begin).await.unwrap().unwrap();
        for sql in ["INSERT INTO item VALUES (12)", "SAVEPOINT b", "RELEASE b", "DELETE FROM child"] {
            stream.execute_sql(&host, sql).await.unwrap().expect_err(sql);
        }
        assert_eq!(stream.execute_sql(&host, end).await.unwrap().is_ok(), is_end_accepted, "{end}");
        assert_eq!(stream.is_in_transaction, end == "BEGIN");
        let rows = stream.execute_sql(&host, "SELECT count(*) FROM child").await.unwrap();
        assert_eq!(rows.unwrap(), [[SqlValue::Integer(2)]], "{end}");
    }
}

#[tokio::test]
async fn changes_counts_the_previous_statement_of_a_trigger() {
    let host = start_host();
    let setup = "CREATE TABLE log (count); CREATE VIEW input AS SELECT 1;
        CREATE TRIGGER record INSTEAD OF INSERT ON input BEGIN
            DELETE FROM counter WHERE value = 9; INSERT INTO log VALUES (changes());
        END; UPDATE counter SET value = 1";
    host.run_sql("Counter", "a", setup).await.unwrap();
    let rows = host.run_sql("Counter", "a", "INSERT INTO input VALUES (1); SELECT * FROM log").await;
    assert_eq!(rows.unwrap(), json!([[0]]));
}
