use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use crate::fixtures::*;

const SECOND_MIGRATION: &str = "ALTER TABLE counter ADD note TEXT; UPDATE counter SET value = value * 10";

#[tokio::test]
async fn reading_a_name_that_was_never_written_stores_only_its_keys() {
    let host = start_host();
    let requests = [
        with_key(create_call("get", json!([])), "call"),
        with_key(create_script(json!([["sleep", 0]])), "script"),
        with_key(
            create_sql_request("Counter", "a", &json!([{"sql": "SELECT * FROM counter WHERE value = 5"}])),
            "batch",
        ),
        create_sql_request("Counter", "a", &json!([{"sql": "DELETE FROM counter WHERE value = 5"}])),
    ];
    for request in requests {
        assert_eq!(host.runtime.execute(request).await.unwrap().sequence.0, 0);
    }
    call_counter(&host, "addAndFail", json!([])).await.unwrap_err();
    let records = host.log.take_confirmed_records();
    assert_eq!(Vec::from_iter(records.iter().map(|record| record.key.is_key_store())), [true; 3]);

    // A retry of this write could match a later row, so its key is stored.
    let deletion =
        create_sql_request("Counter", "d", &json!([{"sql": "DELETE FROM counter WHERE value = 5"}]));
    assert_eq!(host.runtime.execute(with_key(deletion, "key")).await.unwrap().sequence.0, 1);
    assert_eq!(host.log.take_confirmed_records().len(), 1);

    for (name, sql) in [("b", "CREATE TABLE other (id)"), ("c", "PRAGMA user_version = 3")] {
        host.run_sql("Counter", name, sql).await.unwrap();
        assert_eq!(host.log.take_confirmed_records().len(), 1, "{sql}");
    }
}

#[tokio::test]
async fn each_entity_gets_its_own_time_and_random_values_from_migrations() {
    for expression in ["RANDOM()", "hex(randomblob(8))", "unixepoch('subsec')"] {
        let sql =
            format!("CREATE TABLE origin (value DEFAULT ({expression})); INSERT INTO origin DEFAULT VALUES");
        let host = TestHost::start(create_application(create_counter_class().with_migration(&sql)));
        let first = host.run_sql("Counter", "a", "SELECT * FROM origin").await.unwrap();
        tokio::time::sleep(Duration::from_millis(50)).await;
        assert_ne!(
            host.run_sql("Counter", "b", "SELECT * FROM origin").await.unwrap(),
            first,
            "{expression}"
        );
    }
    #[expect(clippy::disallowed_methods, reason = "the test compares the injected clock with the real one")]
    let get_unix_time = || std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let earlier_time = get_unix_time();
    let sql_time =
        start_host().run_sql("Counter", "a", "SELECT unixepoch()").await.unwrap()[0][0].as_u64().unwrap();
    assert!((earlier_time..=get_unix_time()).contains(&sql_time));
}

#[tokio::test]
async fn a_migration_runs_once_and_old_code_refuses_its_schema() {
    let mut host = start_host();
    call_counter(&host, "add", json!([1])).await.unwrap();
    host.runtime.set_application(create_application(create_counter_class().with_migration(SECOND_MIGRATION)));
    for expected in [true, false] {
        assert_eq!(
            host.execute_json(Request::new(create_key("a"), Operation::Migrate)).await.unwrap()["migrated"],
            expected
        );
        assert_eq!(call_counter(&host, "get", json!([])).await.unwrap(), 10);
        host.fail_over();
    }
    host.runtime.set_application(create_application(create_counter_class()));
    assert_refused(call_counter(&host, "get", json!([])).await, ErrorCode::SchemaTooNew);
}

#[tokio::test]
async fn a_failed_migration_is_rolled_back_and_sql_can_repair_the_data() {
    let host = start_host();
    host.run_sql("Counter", "a", "UPDATE counter SET value = 1; INSERT INTO counter VALUES (1)")
        .await
        .unwrap();
    let class = create_counter_class()
        .with_migration(SECOND_MIGRATION)
        .with_migration("CREATE UNIQUE INDEX one ON counter (value)");
    host.runtime.set_application(create_application(class));
    let message = assert_refused(call_counter(&host, "get", json!([])).await, ErrorCode::MigrationFailed);
    assert!(message.contains("migrations[2]") && message.contains("UNIQUE"), "{message}");
    assert_eq!(
        host.run_sql("Counter", "a", "DELETE FROM counter WHERE rowid = 2 RETURNING *").await.unwrap(),
        json!([[1]])
    );
    assert_eq!(call_counter(&host, "get", json!([])).await.unwrap(), 10);
}

#[test]
fn validation_names_the_migration_that_fails() {
    let directory = tempfile::tempdir().unwrap();
    let validate = |sql| {
        validate_migrations(
            &*create_application(create_counter_class().with_migration(sql)),
            directory.path(),
        )
    };
    validate(SECOND_MIGRATION).unwrap();
    assert!(
        assert_refused(validate(SCHEMA), ErrorCode::MigrationFailed)
            .starts_with("class Counter: migrations[1]")
    );
}

#[tokio::test]
async fn delete_all_drops_every_table_and_keeps_idempotency_keys() {
    let mut host = start_host();
    let request = with_key(create_call("add", json!([1])), "key");
    host.execute_json(request.clone()).await.unwrap();
    let sql = r#"CREATE TABLE child (id REFERENCES "pa""rent" ON DELETE RESTRICT); CREATE TABLE "pa""rent" (id INTEGER PRIMARY KEY);
        INSERT INTO "pa""rent" VALUES (1); INSERT INTO child VALUES (1); CREATE VIRTUAL TABLE notes USING fts5(body);
        CREATE VIEW children AS SELECT * FROM child"#;
    host.run_sql("Counter", "a", sql).await.unwrap();
    call_counter(&host, "deleteAll", json!([])).await.unwrap();
    host.fail_over();
    let tables =
        host.run_sql("Counter", "a", "SELECT name FROM sqlite_schema WHERE name NOT GLOB '_pindb*'").await;
    assert_eq!(tables.unwrap(), json!([["counter"]]));
    let error = host.execute_json(request).await.unwrap_err();
    assert_eq!((error.code, error.outcome), (ErrorCode::ResultErased, Outcome::Unknown));
    assert!(error.message.contains("its result has since been erased"), "{error}");
    assert_eq!(get_value(&host, "Counter", "a").await, 0);
}

#[tokio::test]
async fn an_entity_with_another_migration_at_the_same_index_refuses_calls() {
    let host = TestHost::start(create_application(create_counter_class().with_migration(SECOND_MIGRATION)));
    call_counter(&host, "add", json!([1])).await.unwrap();
    let edited = create_application(create_counter_class().with_migration("CREATE TABLE other (id)"));
    host.runtime.set_application(edited.clone());
    let message = assert_refused(call_counter(&host, "get", json!([])).await, ErrorCode::MigrationFailed);
    assert!(message.contains("migrations[1]"), "{message}");

    let hashes = pindb_runtime::hash_migrations(&[SCHEMA.into(), SECOND_MIGRATION.into()]);
    host.runtime.set_code(pindb_runtime::DeployedCode::new(&edited, None, |_| {
        pindb_runtime::MigrationEdits { replaced_hashes: [hashes[1]].into(), ..Default::default() }
    }));
    assert_eq!(call_counter(&host, "get", json!([])).await.unwrap(), 1);
}

#[tokio::test]
async fn an_inspection_does_not_interrupt_a_migration_that_has_the_cpu_limit_of_a_turn() {
    let config = HostConfig { max_turn_cpu_ms: 1_500, max_migration_cpu_ms: 1_500, ..HostConfig::default() };
    let host = TestHost::start_with_config(create_application(create_counter_class()), config);
    host.run_sql("Counter", "a", "CREATE TABLE other (id)").await.unwrap();
    host.runtime.set_application(create_application(create_counter_class().with_migration(ENDLESS_QUERY)));
    let [migration, inspection] = [Operation::Migrate, Operation::Inspect].map(|operation| {
        let mut request = Request::new(create_key("a"), operation);
        request.timeout_ms = Some(60_000);
        host.runtime.execute(request)
    });
    let error = tokio::join!(biased; migration, inspection).0.unwrap_err();
    assert!(error.message.contains("CPU time limit of 1500 ms"), "{error}");
}

#[tokio::test]
async fn the_deployed_hash_identifies_a_migration_whose_text_differs_between_loads() {
    let format_migration = |default: u32| format!("ALTER TABLE counter ADD time DEFAULT {default}");
    let create_code =
        |default| create_application(create_counter_class().with_migration(&format_migration(default)));
    let host = TestHost::start(create_code(1));
    // Version 0.5.0 stores the hash of its host's load.
    host.run_sql("Counter", "earlier", "UPDATE counter SET value = 1").await.unwrap();
    let deployed_hashes = hash_migrations(&[SCHEMA.into(), format_migration(0)]);
    let get_edits =
        |_: &str| MigrationEdits { deployed_hashes: deployed_hashes.clone(), ..Default::default() };
    for default in 1..=3 {
        host.runtime.set_code(DeployedCode::new(&create_code(default), None, get_edits));
        assert_eq!(call_counter(&host, "add", json!([1])).await.unwrap(), default);
        if default == 1 {
            let request = create_call_request("Counter", "earlier", "get", &json!([]));
            assert_eq!(host.execute_json(request).await.unwrap(), 1);
        }
    }
}

/// The start of a statement that reads `row_count` rows of the table `numbers`.
fn format_numbers(row_count: u32) -> String {
    format!(
        "WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < {row_count})"
    )
}

#[tokio::test]
async fn a_call_is_not_charged_for_the_migration_before_it() {
    let config = HostConfig { max_turn_cpu_ms: 100, default_timeout_ms: 600_000, ..HostConfig::default() };
    let host = TestHost::start_with_config(create_application(create_counter_class()), config);
    call_counter(&host, "add", json!([1])).await.unwrap();
    let migration =
        format!("CREATE TABLE total AS {} SELECT count(*) FROM numbers", format_numbers(8_000_000));
    let class =
        create_counter_class().with_migration(&migration).with_method("checkInterrupt", |_, turn, ()| {
            let end_time = tokio::time::Instant::now() + Duration::from_millis(20);
            while tokio::time::Instant::now() < end_time && !turn.get_interrupt().should_stop() {}
            Ok(())
        });
    host.runtime.set_application(create_application(class));
    call_counter(&host, "checkInterrupt", json!([])).await.unwrap();
}

#[tokio::test]
async fn a_withdrawn_migration_stops_and_its_call_runs_the_deployed_code() {
    let host = start_host();
    call_counter(&host, "add", json!([1])).await.unwrap();
    let class = create_counter_class().with_migration(ENDLESS_QUERY).with_method("get", |_, _, ()| Ok(-1));
    host.runtime.set_application(create_application(class));
    let call = spawn_request(&host, create_call("get", json!([])));
    // If the migration has not begun by then, the test passes without the race.
    tokio::time::sleep(Duration::from_millis(300)).await;
    host.runtime.set_application(create_application(create_counter_class()));
    assert_eq!(call.await.unwrap().unwrap().body, "1");
}

#[tokio::test]
async fn a_failed_migration_does_not_run_again_for_each_waiting_request() {
    let host = start_host_with(HostConfig { default_timeout_ms: 600_000, ..HostConfig::default() });
    call_counter(&host, "add", json!([1])).await.unwrap();
    // The error of each attempt names another random path.
    let migration = format!(
        "CREATE TABLE total AS {} SELECT count(*) FROM numbers; \
        SELECT json_extract('1', 'x' || random()) FROM counter WHERE value = 1",
        format_numbers(2_000_000)
    );
    host.runtime.set_application(create_application(create_counter_class().with_migration(&migration)));
    let results = futures::future::join_all((0..3).map(|_| call_counter(&host, "get", json!([])))).await;
    let messages = results.into_iter().map(|result| assert_refused(result, ErrorCode::MigrationFailed));
    assert_eq!(std::collections::BTreeSet::from_iter(messages).len(), 1);
    host.run_sql("Counter", "a", "UPDATE counter SET value = 2").await.unwrap();
    assert_eq!(call_counter(&host, "get", json!([])).await.unwrap(), 2);
}

#[tokio::test]
async fn a_snapshot_answers_an_inspection_while_a_turn_runs() {
    let (is_running, is_released) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicBool::new(false)));
    let flags = (is_running.clone(), is_released.clone());
    let class = create_counter_class().with_method("addAndWait", move |_, turn, ()| {
        let value = add_amount(turn, 1)?;
        flags.0.store(true, SeqCst);
        while !flags.1.load(SeqCst) && !turn.get_interrupt().should_stop() {}
        Ok(value)
    });
    let config = HostConfig { max_turn_cpu_ms: 600_000, default_timeout_ms: 600_000, ..Default::default() };
    let mut host = TestHost::start_with_config(create_application(class), config);
    call_counter(&host, "add", json!([1])).await.unwrap();
    host.fail_over();
    let call = spawn_request(&host, create_call("addAndWait", json!([])));
    wait_until(async || is_running.load(SeqCst)).await;
    let inspection = host.execute_json(Request::new(create_key("a"), Operation::Inspect)).await;
    is_released.store(true, SeqCst);
    assert_eq!(call.await.unwrap().unwrap().body, "2");
    let description: EntityDescription = serde_json::from_value(inspection.unwrap()).unwrap();
    assert_eq!((description.sequence, description.unanswered_call_count), (1, 1));
    assert!(description.has_instance && description.commit_time_ms > 0 && description.schema.len() == 1);
}

#[tokio::test]
async fn a_value_that_a_migration_has_generated_is_stored_before_it_is_read() {
    const SELECT: &str = "SELECT value FROM seeds";
    for (value, is_generated) in
        [("hex(randomblob(8))", true), ("random() || ''", true), ("datetime()", true), ("'a'", false)]
    {
        let migration = format!(
            "CREATE TABLE seeds (value, id DEFAULT (random())); INSERT INTO seeds VALUES ({value}, 1)"
        );
        let class =
            create_counter_class().with_migration(&migration).with_method("throwSeed", |_, turn, ()| {
                let seed: String = turn.get_session()?.prepare(SELECT)?.query_one([], |row| row.get(0))?;
                Err::<(), _>(EntityError::new(seed))
            });
        let mut host = TestHost::start(create_application(class));
        call_counter(&host, "countCalls", json!([])).await.unwrap();
        assert!(host.log.take_confirmed_records().is_empty());
        let thrown_seed = call_counter(&host, "throwSeed", json!([])).await.unwrap_err().message;
        let selected_rows = host.run_sql("Counter", "b", SELECT).await.unwrap();
        host.fail_over();
        assert_eq!(host.run_sql("Counter", "a", SELECT).await.unwrap(), json!([[thrown_seed]]));
        assert_eq!(host.run_sql("Counter", "b", SELECT).await.unwrap(), selected_rows);
        let description = host.execute_json(Request::new(create_key("a"), Operation::Inspect)).await.unwrap();
        assert_eq!(description["exists"], is_generated, "{value}");
    }
}

#[tokio::test]
async fn delete_all_resets_the_header_and_drops_indexes_of_external_content() {
    let host = start_host();
    let setup = "PRAGMA user_version = 3; PRAGMA application_id = 4; ANALYZE;
        CREATE VIEW source AS SELECT 1 AS body; CREATE VIRTUAL TABLE search USING fts4(content='source');
        DROP VIEW source";
    for replacement in
        ["CREATE VIEW source AS SELECT 2 AS body", "CREATE VIRTUAL TABLE source USING fts5(body)", ""]
    {
        host.run_sql("Counter", "a", &format!("{setup}; {replacement}")).await.unwrap();
        call_counter(&host, "deleteAll", json!([])).await.expect(replacement);
        let query = "SELECT name, user_version, application_id FROM sqlite_schema, pragma_user_version, pragma_application_id";
        assert_eq!(host.run_sql("Counter", "a", query).await.unwrap(), json!([["counter", 0, 0]]));
    }
}
