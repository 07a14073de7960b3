//! Work that needs more than the node's request share, or more than its page cache and spill files.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{TryStreamExt, stream};
use pindb_protocol::PartitionSource;

use crate::fixtures::*;

const INSERT_FILE: &str = "INSERT INTO files VALUES (randomblob(1000000))";
/// The rows take more than the 16 MiB of `start_small_host`.
const FILE_COUNT: usize = 24;

fn start_small_host() -> TestHost {
    let host = start_host_with(HostConfig { cache_mib: 4, spill_mib: 12, ..Default::default() });
    host.source.enable_pages_on_demand();
    host
}

async fn run_sql(host: &TestHost, sql: &str) -> Result<Value, CallError> {
    host.run_sql("Counter", "a", sql).await
}

/// Runs `work` while the log is archived continuously.
async fn run_with_archiving<T>(host: &TestHost, work: impl Future<Output = T>) -> T {
    let mut work = std::pin::pin!(work);
    loop {
        host.archive_log();
        if let Ok(output) = tokio::time::timeout(Duration::from_millis(10), &mut work).await {
            return output;
        }
    }
}

/// An open export keeps the database from being dropped, as a commit that is not archived yet does.
async fn fill_database(host: &TestHost) {
    run_sql(host, "CREATE TABLE files (content)").await.unwrap();
    let _export =
        host.runtime.export_database(&Request::new(create_key("a"), Operation::Inspect)).await.unwrap();
    for _ in 0..FILE_COUNT {
        run_with_archiving(host, wait_until(async || run_sql(host, INSERT_FILE).await.is_ok())).await;
    }
    host.archive_log();
}

async fn assert_files(host: &TestHost, name: &str) {
    let sql = "SELECT count(*), (SELECT * FROM pragma_integrity_check) FROM files";
    assert_eq!(host.run_sql("Counter", name, sql).await.unwrap(), json!([[FILE_COUNT, "ok"]]));
}

#[tokio::test]
async fn database_in_use_grows_beyond_the_caches() {
    let mut host = start_small_host();
    fill_database(&host).await;
    assert_files(&host, "a").await;
    host.fail_over();
    assert_files(&host, "a").await;
}

/// Inserts `row_count` rows of 100 KB, after reading every stored row.
fn format_bulk_insert(row_count: usize) -> String {
    format!(
        "WITH RECURSIVE series (value) AS (SELECT 1 + 0 * total(length(hex(content))) FROM files UNION ALL \
         SELECT value + 1 FROM series WHERE value < {row_count}) INSERT INTO copies SELECT randomblob(100000) FROM series"
    )
}

/// Repeats `sql` on the entity `name` until it succeeds.
async fn retry_sql(host: &TestHost, name: &str, sql: &str) {
    run_with_archiving(host, wait_until(async || host.run_sql("Counter", name, sql).await.is_ok())).await;
}

/// Stores 9 MB, which is below every threshold, in `entity_count` databases that exports keep in use. Then writes 9 MB more.
async fn assert_large_write_succeeds(host: TestHost, entity_count: usize) {
    let (names, mut exports) = (Vec::from_iter((0..entity_count).map(|index| index.to_string())), Vec::new());
    for name in &names {
        retry_sql(&host, name, "CREATE TABLE files (content)").await;
        let request = Request::new(create_key(name), Operation::Inspect);
        exports.push(host.runtime.export_database(&request).await.unwrap());
        for _ in 0..9 / entity_count {
            retry_sql(&host, name, INSERT_FILE).await;
        }
    }
    retry_sql(&host, "0", "CREATE TABLE copies (content)").await;
    host.archive_log();
    // Pages must be freed between two attempts, when the write's own pages cause no excess.
    wait_until(async || {
        tokio::time::sleep(Duration::from_secs(1)).await;
        host.run_sql("Counter", "0", &format_bulk_insert(90)).await.is_ok()
    })
    .await;
    for name in &names {
        let sql = "SELECT count(*), (SELECT * FROM pragma_integrity_check) FROM files";
        assert_eq!(host.run_sql("Counter", name, sql).await.unwrap(), json!([[9 / entity_count, "ok"]]));
    }
}

#[tokio::test]
async fn large_write_displaces_the_archived_and_fetched_pages_of_its_database() {
    assert_large_write_succeeds(start_small_host(), 1).await;
}

#[tokio::test]
async fn large_write_displaces_the_archived_pages_of_small_databases_in_use() {
    let host = start_host_with(HostConfig { cache_mib: 4, spill_mib: 12, ..Default::default() });
    assert_large_write_succeeds(host, 9).await;
}

#[tokio::test]
async fn database_larger_than_the_caches_is_restored_and_exported() {
    let mut host = start_small_host();
    fill_database(&host).await;
    host.fail_over();
    let (key, source) = (create_key("a"), host.source.restore_entity(&create_key("a")).await.unwrap());
    run_sql(&host, "DELETE FROM files WHERE rowid = 1").await.unwrap();
    run_with_archiving(&host, host.runtime.restore_database(&key, source, Default::default())).await.unwrap();
    host.fail_over();
    assert_files(&host, "a").await;

    run_sql(&host, "ANALYZE").await.unwrap();
    let export = host.runtime.export_database(&Request::new(key, Operation::Inspect)).await.unwrap();
    let chunks: Vec<Bytes> = export.chunks.try_collect().await.unwrap();
    let (other_host, chunks) = (start_host(), stream::iter(chunks.into_iter().map(Ok)));
    other_host.runtime.import_database(&create_key("copy"), chunks, Default::default()).await.unwrap();
    assert_files(&other_host, "copy").await;
}

#[tokio::test]
async fn excess_exports_and_imports_are_refused_and_other_entities_are_served() {
    let host = start_host();
    run_sql(&host, "CREATE TABLE files AS SELECT randomblob(2000000)").await.unwrap();
    let _other_requests = host.memory.charge_bytes(host.memory.get_unreserved_bytes() - (16 << 20));
    let (key, mut exports) = (create_key("a"), Vec::new());
    let request = Request::new(key.clone(), Operation::Inspect);
    let refusal = loop {
        match host.runtime.export_database(&request).await {
            Ok(export) => exports.push(export),
            Err(error) => break error,
        }
        assert!(exports.len() <= 8, "one entity holds over half of the free memory");
    };
    assert_eq!(refusal.code, ErrorCode::Overloaded);
    let import = host.runtime.import_database(&key, stream::pending(), Default::default());
    assert_refused(
        tokio::time::timeout(Duration::from_secs(10), import).await.unwrap(),
        ErrorCode::Overloaded,
    );
    host.run_sql("Counter", "b", "SELECT zeroblob(1000000)").await.unwrap();
    for export in exports {
        let chunks: Vec<Bytes> = export.chunks.try_collect().await.unwrap();
        assert_eq!(chunks.concat().len() as u64, export.size_bytes);
    }
    host.runtime.export_database(&request).await.unwrap();
}

/// The last statement would report its own error if it ran.
#[tokio::test]
async fn column_names_count_toward_the_response_limit() {
    let host = start_host_with(HostConfig { max_response_mib: 1, ..Default::default() });
    run_sql(&host, &format!("CREATE TABLE wide ({})", "a".repeat(100_000))).await.unwrap();
    let statements = [vec!["SELECT * FROM wide"; 20], vec!["SELECT * FROM missing"]].concat();

    let batch = Value::from_iter(statements.iter().map(|sql| json!({ "sql": sql })));
    let request = pindb_runtime::testing::create_sql_request("Counter", "a", &batch);
    assert_refused(host.runtime.execute(request).await, ErrorCode::TooLarge);

    let steps = statements.iter().map(|sql| {
        let statement = SqlStatement { sql: sql.to_string(), ..Default::default() };
        SqlStep { condition: None, command: SqlCommand::Execute { statement, returns_rows: true } }
    });
    let request =
        SqlStreamRequest { stream_id: 1, is_in_transaction: false, read_only: false, steps: steps.collect() };
    let request = Request::new(create_key("a"), Operation::SqlStream(Arc::new(request)));
    assert_refused(host.runtime.execute(request).await, ErrorCode::TooLarge);
}

#[tokio::test]
async fn key_store_in_use_frees_its_archived_pages() {
    let host = start_small_host();
    let statements = json!([{ "sql": "SELECT hex(randomblob(500000))" }]);
    let create_read =
        |index: usize| with_key(create_sql_request("Counter", "a", &statements), &index.to_string());
    let expected = host.runtime.execute(create_read(0)).await.unwrap();
    // The latest commit is never archived, so the key store cannot be dropped.
    for index in 1..FILE_COUNT {
        let records = host.log.take_confirmed_records();
        wait_until(async || host.runtime.execute(create_read(index)).await.is_ok()).await;
        records.iter().for_each(|record| host.source.apply_record(record));
    }
    assert!(host.runtime.execute(create_read(0)).await.unwrap() == expected);
}

#[tokio::test]
async fn a_result_counts_toward_the_request_share_until_its_caller_takes_it() {
    const BLOB_BYTES: usize = 1_000_000;
    let host = start_host();
    run_sql(&host, "CREATE TABLE files (content)").await.unwrap();
    let sql = format!("SELECT zeroblob({BLOB_BYTES})");
    let mut query = Box::pin(run_sql(&host, &sql));
    while futures::poll!(&mut query).is_ready() {
        query = Box::pin(run_sql(&host, &sql));
    }
    // An entity answers in order, so the first result is then waiting for its caller.
    run_sql(&host, "SELECT 1").await.unwrap();
    assert!(host.memory.get_used_bytes() >= BLOB_BYTES);
    query.await.unwrap();
}
