use std::time::Duration;

use bytes::Bytes;
use futures::{TryStreamExt, stream};
use pindb_protocol::{AppendRefusal, CommitLog, PartitionSource, RestoreError};

use crate::fixtures::*;

const CREATE_LARGE_TABLE: &str = "CREATE TABLE large AS SELECT randomblob(8000000) AS data";

fn create_export_request(name: &str) -> Request {
    Request::new(create_key(name), Operation::Inspect)
}

async fn export_file(host: &TestHost, name: &str) -> Vec<Bytes> {
    host.runtime
        .export_database(&create_export_request(name))
        .await
        .unwrap()
        .chunks
        .try_collect()
        .await
        .unwrap()
}

fn import_file(
    host: &TestHost,
    name: &str,
    chunks: Vec<Bytes>,
    options: ImportOptions,
) -> impl Future<Output = Result<Response, CallError>> + use<> {
    let (runtime, key) = (host.runtime.clone(), create_key(name));
    async move { runtime.import_database(&key, stream::iter(chunks.into_iter().map(Ok)), options).await }
}

#[tokio::test]
async fn an_export_is_a_snapshot_and_its_import_is_a_fork() {
    let mut host = start_host();
    host.execute_json(with_key(create_call("add", json!([1])), "key")).await.unwrap();
    host.run_sql("Counter", "a", CREATE_LARGE_TABLE).await.unwrap();
    let export = host.runtime.export_database(&create_export_request("a")).await.unwrap();
    call_counter(&host, "add", json!([10])).await.unwrap();
    let chunks: Vec<Bytes> = export.chunks.try_collect().await.unwrap();
    assert_eq!((export.metadata.sequence.0, chunks.concat().len() as u64), (2, export.size_bytes));

    let options = ImportOptions { requires_new_entity: true, ..Default::default() };
    assert_refused(import_file(&host, "a", chunks.clone(), options).await, ErrorCode::AlreadyExists);
    import_file(&host, "fork", chunks, options).await.unwrap();
    host.fail_over();
    assert_eq!(
        host.execute_json(with_key(create_call_request("Counter", "fork", "add", &json!([1])), "key"))
            .await
            .unwrap(),
        2
    );
    assert_eq!(get_value(&host, "Counter", "a").await, 11);
}

#[tokio::test]
async fn an_export_that_an_import_interrupts_fails_with_a_transient_error() {
    let host = start_host();
    host.run_sql("Counter", "a", CREATE_LARGE_TABLE).await.unwrap();
    let chunks = export_file(&host, "a").await;
    let export = host.runtime.export_database(&create_export_request("a")).await.unwrap();
    import_file(&host, "a", chunks, ImportOptions::default()).await.unwrap();
    let error = export.chunks.try_collect::<Vec<_>>().await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Unavailable);
    assert!(!export_file(&host, "a").await.is_empty());
}

#[tokio::test]
async fn an_export_can_be_a_quorum_read() {
    let host = start_host_with(create_lease_config());
    call_counter(&host, "add", json!([1])).await.unwrap();
    host.log.set_paused(true);
    assert!(!export_file(&host, "a").await.is_empty());
    let mut request = create_export_request("a");
    (request.is_quorum_read, request.timeout_ms) = (true, Some(200));
    assert!(host.runtime.export_database(&request).await.is_err());
}

#[tokio::test]
async fn an_export_is_a_quorum_read_by_default() {
    let host = start_host();
    call_counter(&host, "add", json!([1])).await.unwrap();
    host.log.set_paused(true);
    let request = with_timeout(create_export_request("a"), 200);
    assert!(host.runtime.export_database(&request).await.is_err());
    host.log.set_paused(false);
    assert!(!export_file(&host, "a").await.is_empty());
}

#[tokio::test]
async fn an_archived_state_can_replace_the_current_one() {
    let host = start_host();
    let key = create_key("a");
    let before_creation = host.source.restore_entity(&key).await.unwrap();
    call_counter(&host, "add", json!([1])).await.unwrap();
    host.archive_log();
    call_counter(&host, "add", json!([10])).await.unwrap();
    assert_refused(
        host.runtime.restore_database(&key, before_creation, ImportOptions::default()).await,
        ErrorCode::NotFound,
    );
    let restored = host.source.restore_entity(&key).await.unwrap();
    assert_eq!(
        host.runtime.restore_database(&key, restored, ImportOptions::default()).await.unwrap().sequence.0,
        3
    );
    assert_eq!(get_value(&host, "Counter", "a").await, 1);
}

#[tokio::test]
async fn a_failover_during_an_import_keeps_the_old_database() {
    let mut host = start_host();
    host.run_sql("Counter", "source", &format!("UPDATE counter SET value = 50; {CREATE_LARGE_TABLE}"))
        .await
        .unwrap();
    call_counter(&host, "add", json!([1])).await.unwrap();
    let chunks = export_file(&host, "source").await;
    for (name, old_value) in [("a", 1), ("new", 0)] {
        host.log.set_paused(true);
        let import = tokio::spawn(import_file(&host, name, chunks.clone(), ImportOptions::default()));
        wait_for_unconfirmed(&host, 4).await;
        (0..2).for_each(|_| host.log.confirm_next());
        host.fail_over();
        assert_refused(import.await.unwrap(), ErrorCode::NotOwner);
        let request = with_key(create_call_request("Counter", name, "add", &json!([1])), "key");
        assert_eq!(host.execute_json(request).await.unwrap(), old_value + 1);
        import_file(&host, name, chunks.clone(), ImportOptions::default()).await.unwrap();
        host.fail_over();
        assert_eq!(host.call_method("Counter", name, "add", json!([1])).await.unwrap(), 51);
    }
}

#[tokio::test]
async fn a_failed_import_to_a_new_name_leaves_no_entity() {
    let mut host = start_host();
    host.run_sql("Counter", "source", CREATE_LARGE_TABLE).await.unwrap();
    let chunks = export_file(&host, "source").await;
    // Each route is the first to read its name, since an earlier request could load the file's header for it.
    let names = ["export", "inspect", "delete", "import", "untouched"];
    for (route, is_failover) in names.into_iter().flat_map(|route| [(route, false), (route, true)]) {
        let name = format!("{route}-{is_failover}");
        host.log.set_paused(true);
        let import = tokio::spawn(import_file(&host, &name, chunks.clone(), ImportOptions::default()));
        wait_until(async || host.log.get_unconfirmed_bytes(&create_key(&name)) > 7 << 19).await;
        host.log.set_refusal(Some(AppendRefusal::NoQuorum));
        host.log.set_paused(false);
        assert_refused(import.await.unwrap(), ErrorCode::NoQuorum);
        host.log.set_refusal(None);
        if is_failover {
            host.fail_over();
        }
        let query = ListQuery { name_prefix: name.clone(), limit: 1, ..Default::default() };
        assert_eq!(host.runtime.list_entities(query).await.entities, [], "{name}");
        let execute_operation =
            async |operation| host.execute_json(Request::new(create_key(&name), operation)).await.unwrap();
        match route {
            "export" => {
                let export = host.runtime.export_database(&create_export_request(&name)).await;
                assert_refused(export.map(|export| export.size_bytes), ErrorCode::NotFound);
            }
            "inspect" => assert_eq!(execute_operation(Operation::Inspect).await["exists"], false),
            "delete" => assert_eq!(execute_operation(Operation::Delete).await["deleted"], false),
            "import" => {
                let options = ImportOptions { requires_new_entity: true, ..Default::default() };
                import_file(&host, &name, chunks.clone(), options).await.unwrap();
            }
            _ => {}
        }
    }
    wait_until(async || {
        host.archive_log();
        let mut names = Vec::new();
        host.source.visit_active_entities(&mut |key, metadata| {
            names.extend((metadata.page_count > 0).then(|| key.name().to_owned()));
        });
        names == ["import-false", "import-true", "source"]
    })
    .await;
}

#[tokio::test]
async fn a_listing_needs_a_quorum_and_shows_only_confirmed_commits() {
    let host = start_host();
    let spawn_listing = || {
        let runtime = host.runtime.clone();
        tokio::spawn(
            async move { runtime.list_entities(ListQuery { limit: 10, ..Default::default() }).await },
        )
    };
    call_counter(&host, "add", json!([1])).await.unwrap();
    let expected = spawn_listing().await.unwrap();
    assert_eq!(
        (&expected.entities[0].0, &expected.partitions[..]),
        (&create_key("a"), &[TEST_PARTITION][..])
    );

    host.log.set_paused(true);
    let listing = spawn_listing();
    wait_for_unconfirmed(&host, 1).await;
    let _creation = spawn_request(&host, create_call_request("Counter", "b", "add", &json!([1])));
    let _deletion = spawn_request(&host, Request::new(create_key("a"), Operation::Delete));
    wait_for_unconfirmed(&host, 4).await;
    host.log.confirm_next();
    assert_eq!(listing.await.unwrap(), expected);

    assert_eq!(spawn_listing().await.unwrap(), EntityListing::default(), "the relays are unreachable");
    host.log.set_paused(false);
    host.log.seal();
    assert_eq!(spawn_listing().await.unwrap(), EntityListing::default(), "the host is superseded");
}

#[tokio::test]
async fn a_superseded_owner_answers_no_request() {
    let requests = ["a", "absent"].into_iter().flat_map(|name| {
        let requests = [Operation::Inspect, Operation::Migrate, Operation::Delete]
            .map(|operation| Request::new(create_key(name), operation));
        requests.into_iter().chain([
            create_call_request("Counter", name, "get", &json!([])),
            create_call_request("Counter", name, "unknownMethod", &json!([])),
            create_sql_request("Counter", name, &json!([{ "sql": "SELECT * FROM unknown_table" }])),
        ])
    });
    let mut host = start_host();
    call_counter(&host, "add", json!([1])).await.unwrap();
    let chunks = export_file(&host, "a").await;
    for request in requests {
        host.log.seal();
        let error = host.runtime.execute(request).await.unwrap_err();
        assert!(matches!(error.code, ErrorCode::NotOwner | ErrorCode::NoOwner), "{error:?}");
        host.fail_over();
    }
    for name in ["a", "absent"] {
        host.log.seal();
        let export = host.runtime.export_database(&create_export_request(name)).await;
        assert_refused(export.map(|export| export.size_bytes), ErrorCode::NotOwner);
        host.fail_over();
    }
    host.log.seal();
    let options = ImportOptions { requires_new_entity: true, ..Default::default() };
    assert_refused(import_file(&host, "a", chunks, options).await, ErrorCode::NotOwner);
}

#[tokio::test]
async fn a_file_from_elsewhere_gets_only_the_migrations_that_it_lacks() {
    let host = TestHost::start(create_application(
        create_counter_class().with_migration("ALTER TABLE counter ADD note DEFAULT 'new'"),
    ));
    let directory = tempfile::tempdir().unwrap();
    for (name, sql, expected) in [
        ("none", "CREATE TABLE other (id)", json!([[0, "new"]])),
        ("first", "CREATE TABLE counter AS SELECT CAST(5 AS INT) AS value", json!([[5, "new"]])),
        (
            "both",
            "CREATE TABLE counter (value INT, note DEFAULT 'new'); INSERT INTO counter VALUES (6, 'old')",
            json!([[6, "old"]]),
        ),
    ] {
        let path = directory.path().join(name);
        rusqlite::Connection::open(&path).unwrap().execute_batch(sql).unwrap();
        import_file(&host, name, vec![std::fs::read(path).unwrap().into()], ImportOptions::default())
            .await
            .unwrap();
        assert_eq!(host.run_sql("Counter", name, "SELECT * FROM counter").await.unwrap(), expected);
    }
    assert_refused(
        import_file(&host, "both", vec!["text".into()], ImportOptions::default()).await,
        ErrorCode::BadRequest,
    );
    assert_eq!(get_value(&host, "Counter", "both").await, 6);
}

#[tokio::test]
async fn listing_and_inspection_follow_creation_and_deletion() {
    let mut host = start_host();
    for name in ["a1", "a2", "a3", "b"] {
        host.call_method("Counter", name, "add", json!([1])).await.unwrap();
    }
    host.fail_over();
    host.call_method("Counter", "a4", "add", json!([1])).await.unwrap();
    host.call_method("Counter", "a5", "get", json!([])).await.unwrap();
    for expected in [true, false] {
        let description =
            host.execute_json(Request::new(create_key("a2"), Operation::Inspect)).await.unwrap();
        assert_eq!(
            (&description["exists"], description["schema"][0]["name"] == "counter"),
            (&json!(expected), expected)
        );
        assert_eq!(
            host.execute_json(Request::new(create_key("a2"), Operation::Delete)).await.unwrap()["deleted"],
            expected
        );
    }
    let list_keys = async |after| {
        let listing = host.runtime.list_entities(ListQuery {
            class: Some("Counter".into()),
            name_prefix: "a".into(),
            after,
            limit: 2,
            work: None,
        });
        listing.await.entities.into_iter().map(|(key, _)| key).collect::<Vec<_>>()
    };
    assert_eq!(list_keys(None).await, ["a1", "a3"].map(create_key));
    assert_eq!(list_keys(Some(create_key("a3"))).await, [create_key("a4")]);

    let response =
        host.runtime.execute(create_call_request("Counter", "a2", "add", &json!([7]))).await.unwrap();
    assert_eq!((&response.body[..], response.sequence.0), (&b"7"[..], 3));
    host.fail_over();
    assert_eq!(get_value(&host, "Counter", "a2").await, 7);
}

#[tokio::test]
async fn a_failed_restore_is_an_error_and_never_an_empty_database() {
    let mut host = start_host();
    for name in ["a", "b"] {
        host.call_method("Counter", name, "add", json!([1])).await.unwrap();
    }
    host.source.set_error(Some(RestoreError::Corrupt("an object is missing".into())));
    host.fail_over();
    assert_refused(call_counter(&host, "add", json!([1])).await, ErrorCode::Internal);
    assert_eq!(
        host.execute_json(Request::new(create_key("b"), Operation::DeleteDamaged)).await.unwrap()["deleted"],
        true
    );
    host.source.set_error(None);
    assert_eq!(call_counter(&host, "add", json!([1])).await.unwrap(), 2);
}

#[tokio::test]
async fn a_full_cache_drops_archived_databases_and_restores_them() {
    let host = start_host_with(HostConfig { cache_mib: 16, spill_mib: 16, ..Default::default() });
    let run_until_admitted = async |index: usize, sql: &str| {
        let mut rows = Value::Null;
        wait_until(async || match host.run_sql("Counter", &index.to_string(), sql).await {
            Ok(result) => !std::mem::replace(&mut rows, result).is_array(),
            result => assert_refused(result, ErrorCode::Unavailable).is_empty(),
        })
        .await;
        host.archive_log();
        rows
    };
    for index in 0..60 {
        run_until_admitted(
            index,
            &format!("CREATE TABLE large AS SELECT randomblob(1000000), {index} AS id"),
        )
        .await;
    }
    for index in 0..60 {
        assert_eq!(run_until_admitted(index, "SELECT id FROM large").await, json!([[index]]));
    }
    assert!(host.source.get_restore_count() > 0);
}

#[tokio::test]
async fn stored_results_are_in_no_export_and_delete_all_erases_them() {
    let host = start_host();
    let contains_marker = |image: &[u8]| image.windows(6).any(|window| window == b"marker");
    call_counter(&host, "add", json!([1])).await.unwrap();
    for count in (1..4000).step_by(97) {
        let statements =
            json!([{ "sql": format!("SELECT replace(hex(zeroblob({count})), '00', 'marker')") }]);
        host.execute_json(with_key(create_sql_request("Counter", "a", &statements), &count.to_string()))
            .await
            .unwrap();
    }
    let chunks = export_file(&host, "a").await;
    assert!(!contains_marker(&chunks.concat()));
    import_file(&host, "copy", chunks, ImportOptions::default()).await.unwrap();
    for is_stored in [true, false] {
        assert_eq!(contains_marker(&read_archived_image(&host).await), is_stored);
        call_counter(&host, "deleteAll", json!([])).await.unwrap();
    }
}

#[tokio::test]
async fn delete_all_erases_free_pages_of_an_earlier_version() {
    let host = start_host();
    call_counter(&host, "add", json!([1])).await.unwrap();
    let (image, mut file) =
        (read_archived_image(&host).await, rusqlite::Connection::open_in_memory().unwrap());
    file.deserialize_read_exact(rusqlite::MAIN_DB, &image[..], image.len(), false).unwrap();
    file.execute_batch(
        "CREATE TABLE old AS SELECT replace(hex(zeroblob(50000)), '00', 'mar' || 'ker'); DROP TABLE old",
    )
    .unwrap();
    let image = file.serialize(rusqlite::MAIN_DB).unwrap().to_vec();
    let mut restored = host.source.restore_entity(&create_key("a")).await.unwrap();
    restored.metadata.page_count = (image.len() / pindb_protocol::PAGE_BYTES) as u32;
    restored.metadata.checksum = pindb_protocol::page_delta::compute_image_checksum(&image);
    restored.pages = pindb_protocol::RestoredPages::Complete(image.into());
    host.runtime.restore_database(&create_key("a"), restored, ImportOptions::default()).await.unwrap();
    for is_stored in [true, false] {
        assert_eq!(read_archived_image(&host).await.windows(6).any(|window| window == b"marker"), is_stored);
        call_counter(&host, "deleteAll", json!([])).await.unwrap();
    }
}

async fn read_archived_image(host: &TestHost) -> Bytes {
    host.archive_log();
    match host.source.restore_entity(&create_key("a")).await.unwrap().pages {
        pindb_protocol::RestoredPages::Complete(image) => image,
        _ => panic!("the test source restores complete images"),
    }
}

#[tokio::test]
async fn keys_with_times_from_a_wrong_clock_expire_with_the_next_key() {
    for (error_seconds, old_key_count) in [(-90_000, 1), (-90_000, 300), (1_000_000_000, 300)] {
        let host = start_host();
        let add = async |key: String| {
            host.execute_json(with_key(create_call("add", json!([1])), &key)).await.unwrap()
        };
        let add_many = async |prefix: &str, count: u32| {
            for index in 0..count {
                add(format!("{prefix}-{index}")).await;
            }
        };
        add_many("old", old_key_count).await;
        // Version 0.2.0 stored the seconds of the owner's own clock, as an INTEGER.
        let (image, mut file) =
            (read_archived_image(&host).await, rusqlite::Connection::open_in_memory().unwrap());
        file.deserialize_read_exact(rusqlite::MAIN_DB, &image[..], image.len(), false).unwrap();
        file.execute("UPDATE _pindb_results SET time = CAST(time AS INTEGER) + ?", [error_seconds]).unwrap();
        let image = file.serialize(rusqlite::MAIN_DB).unwrap().to_vec();
        let mut restored = host.source.restore_entity(&create_key("a")).await.unwrap();
        restored.metadata.page_count = (image.len() / pindb_protocol::PAGE_BYTES) as u32;
        restored.metadata.checksum = pindb_protocol::page_delta::compute_image_checksum(&image);
        restored.pages = pindb_protocol::RestoredPages::Complete(image.into());
        let options = ImportOptions { keeps_idempotency_keys: true, ..Default::default() };
        host.runtime.restore_database(&create_key("a"), restored, options).await.unwrap();

        add_many("new", 300).await;
        assert_eq!(add("old-0".into()).await, 1);
        host.environment.set_wall_clock_offset_ms(90_000_000);
        add_many("next-day", 500).await;
        assert_eq!(add(format!("old-{}", old_key_count - 1)).await, old_key_count + 801);
    }
}

#[tokio::test]
async fn a_commit_time_in_the_future_does_not_pass_on_to_later_commits() {
    let (host, mut times_ms) = (start_host(), Vec::new());
    for offset_ms in [1 << 36, 0] {
        host.environment.set_wall_clock_offset_ms(offset_ms);
        call_counter(&host, "add", json!([1])).await.unwrap();
        times_ms
            .extend(host.log.take_confirmed_records().iter().map(|record| record.metadata.commit_time_ms));
    }
    assert!(times_ms[1] < times_ms[0] - (1 << 35), "{times_ms:?}");
}

#[tokio::test]
async fn a_deletion_fails_a_running_export() {
    let host = start_host();
    host.run_sql("Counter", "a", CREATE_LARGE_TABLE).await.unwrap();
    let mut export = host.runtime.export_database(&create_export_request("a")).await.unwrap();
    host.execute_json(Request::new(create_key("a"), Operation::Delete)).await.unwrap();
    assert_refused(export.chunks.try_next().await.map(drop), ErrorCode::Unavailable);
}

#[tokio::test(start_paused = true)]
async fn a_call_that_waits_during_a_failed_import_creates_a_complete_entity() {
    let mut host = start_simulated_host(HostConfig::default());
    host.run_sql("Counter", "source", CREATE_LARGE_TABLE).await.unwrap();
    let chunks = export_file(&host, "source").await;
    let call = spawn_request(&host, create_script(json!([["sleep", 500], ["add", 1]])));
    run_until_idle().await;
    host.log.set_paused(true);
    let (runtime, key) = (host.runtime.clone(), pindb_protocol::EntityKey::new("Script", "a").unwrap());
    let chunks = stream::iter(chunks.into_iter().map(Ok));
    let import = tokio::spawn(async move { runtime.import_database(&key, chunks, Default::default()).await });
    wait_for_unconfirmed(&host, 4).await;
    // The call's timer ends meanwhile, so its turn is the first job after the failure.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    import.abort();
    run_until_idle().await;
    host.log.set_paused(false);
    assert_eq!(call.await.unwrap().unwrap().body, "1");
    host.fail_over();
    assert_eq!(host.execute_json(create_script(json!([["add", 1]]))).await.unwrap(), 2);
}

#[tokio::test]
async fn the_pages_of_a_failed_import_leave_an_entity_that_gets_no_call() {
    let host = start_host();
    host.run_sql("Counter", "source", CREATE_LARGE_TABLE).await.unwrap();
    call_counter(&host, "add", json!([1])).await.unwrap();
    let (chunks, image) = (export_file(&host, "source").await, read_archived_image(&host).await);
    host.log.set_paused(true);
    let import = tokio::spawn(import_file(&host, "a", chunks, ImportOptions::default()));
    wait_for_unconfirmed(&host, 4).await;
    import.abort();
    import.await.unwrap_err();
    host.log.set_paused(false);
    wait_for_unconfirmed(&host, 0).await;
    wait_until(async || read_archived_image(&host).await == image).await;
}

#[tokio::test]
async fn a_successor_erases_the_pages_of_an_interrupted_import() {
    let mut host = start_host();
    host.run_sql("Counter", "source", CREATE_LARGE_TABLE).await.unwrap();
    call_counter(&host, "add", json!([1])).await.unwrap();
    let (chunks, image) = (export_file(&host, "source").await, read_archived_image(&host).await);
    host.log.set_paused(true);
    let import = tokio::spawn(import_file(&host, "a", chunks, ImportOptions::default()));
    wait_for_unconfirmed(&host, 4).await;
    // The refusal also keeps the first owner from erasing the pages.
    host.log.set_refusal(Some(AppendRefusal::NoQuorum));
    host.log.set_paused(false);
    assert_refused(import.await.unwrap(), ErrorCode::NoQuorum);
    assert!(read_archived_image(&host).await.len() > image.len());
    host.fail_over();
    wait_until(async || read_archived_image(&host).await == image).await;
}

#[tokio::test]
async fn a_failed_import_keeps_the_keys_of_a_deleted_entity() {
    let mut host = start_host();
    host.run_sql("Counter", "source", CREATE_LARGE_TABLE).await.unwrap();
    let request = with_key(create_call("add", json!([1])), "key");
    host.runtime.execute(request.clone()).await.unwrap();
    host.runtime.execute(Request::new(create_key("a"), Operation::Delete)).await.unwrap();
    let chunks = export_file(&host, "source").await;
    for _ in 0..2 {
        host.log.set_paused(true);
        let import = tokio::spawn(import_file(&host, "a", chunks.clone(), ImportOptions::default()));
        wait_for_unconfirmed(&host, 4).await;
        host.log.set_refusal(Some(AppendRefusal::NoQuorum));
        host.log.set_paused(false);
        assert_refused(import.await.unwrap(), ErrorCode::NoQuorum);
        // The first successor finds the staged pages, and the second finds their removal.
        for _ in 0..2 {
            host.fail_over();
            let result = host.runtime.execute(request.clone()).await;
            assert_error(result, ErrorCode::ResultErased, Outcome::Unknown);
            wait_until(async || read_archived_image(&host).await.is_empty()).await;
        }
    }
}

#[tokio::test]
async fn an_export_fails_if_its_preparation_passes_the_deadline() {
    let host = start_host_with(HostConfig { max_turn_cpu_ms: 60_000, ..Default::default() });
    let sql = "CREATE VIRTUAL TABLE search USING fts5(body);
        WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 5000)
        INSERT INTO search SELECT replace(hex(randomblob(1000)), 'A', ' ') FROM series";
    host.run_sql("Counter", "a", sql).await.unwrap();
    // An export reserves its first chunk after the snapshot is confirmed, in the poll that starts the preparation.
    let is_chunk_reserved = || host.memory.get_used_bytes() >= pindb_storage::Export::MAX_CHUNK_BYTES;
    wait_until(async || !is_chunk_reserved()).await;
    let timeout_ms = 60_000;
    let request = with_timeout(create_export_request("a"), timeout_ms);
    let mut export = std::pin::pin!(host.runtime.export_database(&request));
    wait_until(async || {
        assert!(futures::poll!(&mut export).is_pending(), "the export ended before its deadline");
        is_chunk_reserved()
    })
    .await;
    tokio::time::pause();
    tokio::time::advance(std::time::Duration::from_millis(timeout_ms + 1)).await;
    tokio::time::resume();
    assert_refused(export.await.map(|export| export.size_bytes), ErrorCode::DeadlineExceeded);
    assert!(!export_file(&host, "a").await.is_empty());
}

#[tokio::test]
async fn an_export_survives_a_move_unless_the_entity_changes_afterwards() {
    for is_deleted in [false, true] {
        let mut host = start_host();
        host.run_sql("Counter", "a", CREATE_LARGE_TABLE).await.unwrap();
        let export = host.runtime.export_database(&create_export_request("a")).await.unwrap();
        host.fail_over();
        if is_deleted {
            host.execute_json(Request::new(create_key("a"), Operation::Delete)).await.unwrap();
        }
        let result = export.chunks.try_collect::<Vec<_>>().await.map(drop).map_err(|error| error.code);
        assert_eq!(result, if is_deleted { Err(ErrorCode::Unavailable) } else { Ok(()) });
    }
}

#[tokio::test]
async fn a_read_only_call_can_be_retried_after_its_entity_was_deleted() {
    let host = start_host();
    host.execute_json(create_script(json!([["add", 1]]))).await.unwrap();
    let mut read = create_script(json!([["sleep", 60_000]]));
    let Operation::Call { method, arguments } = read.operation else { unreachable!() };
    read.operation = Operation::ReadOnlyCall { method, arguments, order: None };
    let deletion = Request::new(read.key.clone(), Operation::Delete);
    let (result, _) = tokio::join!(biased; host.runtime.execute(read), async {
        host.execute_json(create_script(json!([["add", 1]]))).await.unwrap();
        host.runtime.execute(deletion).await.unwrap()
    });
    assert_refused(result, ErrorCode::Unavailable);
}

/// The spill files have no names, so they are opened through their descriptors.
fn truncate_spill_files(host: &TestHost) {
    let directory = host.cache_directory.path().canonicalize().unwrap();
    for descriptor in std::fs::read_dir("/proc/self/fd").unwrap().flatten() {
        if descriptor.path().read_link().is_ok_and(|target| target.parent() == Some(&directory)) {
            std::fs::File::create(descriptor.path()).unwrap();
        }
    }
}

#[tokio::test]
async fn a_stalled_export_does_not_delay_the_restore_of_a_damaged_database() {
    let host = start_host_with(HostConfig { cache_mib: 16, spill_mib: 256, ..Default::default() });
    for index in 0..4 {
        let sql = format!("CREATE TABLE large{index} AS SELECT randomblob(8000000) AS data");
        host.run_sql("Counter", "a", &sql).await.unwrap();
    }
    let export = host.runtime.export_database(&create_export_request("a")).await.unwrap();
    truncate_spill_files(&host);
    assert!(host.run_sql("Counter", "a", "PRAGMA integrity_check").await.is_err());
    assert_refused(call_counter(&host, "add", json!([1])).await, ErrorCode::Unavailable);
    host.archive_log();
    assert_eq!(call_counter(&host, "add", json!([1])).await.unwrap(), 1);
    assert_eq!(export.chunks.try_collect::<Vec<_>>().await.unwrap_err().code, ErrorCode::Unavailable);
}

#[tokio::test(start_paused = true)]
async fn a_class_is_busy_while_an_import_is_validated() {
    let host = start_simulated_host(HostConfig::default());
    call_counter(&host, "add", json!([1])).await.unwrap();
    let import = import_file(&host, "b", export_file(&host, "a").await, Default::default());
    // Without chunks, the first poll starts the validation.
    let mut validation = Box::pin(import_file(&host, "c", Vec::new(), Default::default()));
    run_until_idle().await;
    assert!(futures::poll!(&mut validation).is_pending());
    assert!(host.runtime.has_busy_entity("Counter") && !host.runtime.has_busy_entity("Script"));
    drop(validation);
    import.await.unwrap();
    run_until_idle().await;
    assert!(!host.runtime.has_busy_entity("Counter"));
}

#[tokio::test(start_paused = true)]
async fn an_import_without_progress_is_refused_and_lets_reads_continue() {
    let host = start_simulated_host(HostConfig::default());
    call_counter(&host, "add", json!([1])).await.unwrap();
    let chunks = export_file(&host, "a").await;
    host.log.set_refusal(Some(AppendRefusal::Backlog { retry_after: Duration::from_secs(1) }));
    let import = tokio::spawn(import_file(&host, "a", chunks.clone(), Default::default()));
    run_until_idle().await;
    assert_eq!(get_value(&host, "Counter", "a").await, 1);
    assert_refused(import.await.unwrap(), ErrorCode::ArchiveBacklog);
    let import = tokio::spawn(import_file(&host, "a", chunks, Default::default()));
    run_until_idle().await;
    let abandoned_call = call_counter(&host, "add", json!([1]));
    tokio::time::timeout(Duration::from_secs(1), abandoned_call).await.unwrap_err();
    tokio::time::sleep(Duration::from_secs(60)).await;
    assert!(!import.is_finished(), "an abandoned call has ended the import");
    assert_refused(import.await.unwrap(), ErrorCode::ArchiveBacklog);
}

#[tokio::test(start_paused = true)]
async fn an_import_that_the_relays_have_no_space_for_is_refused_within_seconds() {
    let host = start_simulated_host(HostConfig::default());
    host.run_sql("Counter", "a", "CREATE TABLE large AS SELECT randomblob(500000) AS data").await.unwrap();
    let chunks = export_file(&host, "a").await;
    host.log.set_free_bytes(100_000);
    let import =
        tokio::time::timeout(Duration::from_secs(25), import_file(&host, "b", chunks, Default::default()));
    assert_refused(import.await.unwrap(), ErrorCode::ArchiveBacklog);
}

#[tokio::test]
async fn later_keys_do_not_prevent_the_replacement_by_a_full_database() {
    let host = start_host_with(HostConfig { max_database_mib: 1, ..HostConfig::default() });
    host.run_sql("Counter", "a", "CREATE TABLE large AS SELECT randomblob(1000000) AS data").await.unwrap();
    let chunks = export_file(&host, "a").await;
    host.run_sql("Counter", "a", "DELETE FROM large").await.unwrap();
    let create_request = |index: u32| with_key(create_call("add", json!([1])), &format!("key-{index}"));
    for index in 0..1500 {
        host.execute_json(create_request(index)).await.unwrap();
    }
    import_file(&host, "a", chunks, Default::default()).await.unwrap();
    assert_error(host.execute_json(create_request(0)).await, ErrorCode::ResultErased, Outcome::Unknown);
    let growth = host.run_sql("Counter", "a", "INSERT INTO large VALUES (randomblob(100000))").await;
    assert_refused(growth, ErrorCode::TooLarge);
    assert_eq!(call_counter(&host, "add", json!([1])).await.unwrap(), 1);
}

#[tokio::test]
async fn an_export_may_exceed_the_database_limit_only_by_its_keys() {
    let large_host = start_host();
    let sql = "CREATE TABLE large AS SELECT randomblob(970000) AS data; CREATE VIRTUAL TABLE notes USING fts5(body)";
    large_host.run_sql("Counter", "a", sql).await.unwrap();
    for index in 0..1500 {
        large_host
            .execute_json(with_key(create_call("add", json!([1])), &format!("key-{index}")))
            .await
            .unwrap();
    }
    // An export rewrites this index, whose last pages are past the limit of `host`.
    large_host.run_sql("Counter", "a", "INSERT INTO notes VALUES (hex(randomblob(3000)))").await.unwrap();
    let host = start_host_with(HostConfig { max_database_mib: 1, ..HostConfig::default() });
    let chunks = export_file(&large_host, "a").await;
    assert!(chunks.concat().len() > 1 << 20);
    import_file(&host, "a", chunks, Default::default()).await.unwrap();
    import_file(&host, "b", export_file(&host, "a").await, Default::default()).await.unwrap();
    large_host.run_sql("Counter", "a", "INSERT INTO large VALUES (randomblob(100000))").await.unwrap();
    assert_refused(
        import_file(&host, "c", export_file(&large_host, "a").await, Default::default()).await,
        ErrorCode::TooLarge,
    );
}

#[tokio::test]
async fn the_export_of_a_moved_entity_interrupts_no_turn() {
    let (start_sender, mut start_receiver) = tokio::sync::mpsc::unbounded_channel();
    let class = create_counter_class().with_method("runLongTurn", move |_, turn, ()| {
        start_sender.send(()).unwrap();
        let start_time = tokio::time::Instant::now();
        while start_time.elapsed() < Duration::from_secs(2) && !turn.get_interrupt().should_stop() {}
        add_amount(turn, 0).map(|_| start_time.elapsed().as_secs() >= 2)
    });
    let mut host = TestHost::start_with_config(create_application(class), HostConfig::default());
    call_counter(&host, "add", json!([1])).await.unwrap();
    let export = host.runtime.export_database(&create_export_request("a")).await.unwrap();
    host.fail_over();
    let (result, _) = tokio::join!(call_counter(&host, "runLongTurn", json!([])), async {
        start_receiver.recv().await;
        export.chunks.try_collect::<Vec<_>>().await
    });
    assert_eq!(result.unwrap(), true);
}
