//! Queries across entities.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use pindb_executor::TaskScope;
use pindb_protocol::{Epoch, OwnedPartition, PartitionHost, PartitionId, PlacementGroup, RestoreError};
use pindb_runtime::query::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;

use crate::fixtures::*;

const ENTITY_COUNT: usize = 120;
/// Only a write that a failover then undoes adds this.
const UNCONFIRMED_AMOUNT: i64 = 1_000_000;

/// Sends every request to one host. It knows 64 partitions, whatever the host has, and loses some replies.
#[derive(Clone)]
struct TestRouter {
    runtime: Arc<Runtime>,
    workspace: Arc<ScanWorkspace>,
    loss_random: Option<Arc<Mutex<StdRng>>>,
}

impl ScanRouter for TestRouter {
    fn find_partition(&self, group: PlacementGroup, hash: u64) -> Option<PartitionId> {
        Some(PartitionId { group, first_hash: hash >> 58 << 58, last_hash: hash | (u64::MAX >> 6) })
    }

    fn send_request(&self, request: ScanRequest) -> BoxFuture<'static, Result<ScanReply, CallError>> {
        let Self { runtime, workspace, loss_random } = self.clone();
        async move {
            let result = runtime.answer_scan(&workspace, request).await;
            let is_lost = loss_random.is_some_and(|random| random.lock().random_ratio(1, 8));
            if is_lost { Err(CallError::unknown(ErrorCode::NoOwner, "no reply")) } else { result }
        }
        .boxed()
    }
}

impl TestRouter {
    fn new(host: &TestHost) -> Self {
        let (directory, tasks) = (host.cache_directory.path(), TaskScope::new_single_threaded());
        let workspace = ScanWorkspace::new(directory, &tasks, host.environment.clone(), None).unwrap();
        Self { runtime: host.runtime.clone(), workspace, loss_random: None }
    }

    fn start_scan(&self, sql: &str, cursor: Option<ScanCursor>) -> Scan {
        let task = ScanTask::Statement(SqlStatement { sql: sql.into(), ..Default::default() });
        let plan = ScanPlan {
            class: "Counter".into(),
            name_prefix: "n".into(),
            task,
            timeout: Duration::from_secs(60),
        };
        let cursor = cursor.unwrap_or_else(|| ScanCursor::new(&[PlacementGroup::DEFAULT]));
        Scan::new(Arc::new(self.clone()), plan, cursor, TaskScope::new_single_threaded())
    }

    /// Returns the columns, and then the rows in the order of their names.
    async fn run_query(&self, sql: &str) -> Result<Value, CallError> {
        let (mut scan, mut columns, mut rows) = (self.start_scan(sql, None), Vec::new(), Vec::new());
        while let Some(page) = scan.read_page().await? {
            rows.extend(parse_rows(&page));
            columns.extend(page.columns);
        }
        rows.sort_by_key(|row| row[0].to_string());
        Ok(json!([columns.concat(), rows]))
    }
}

fn parse_rows(page: &ScanPage) -> Vec<Value> {
    serde_json::from_slice(&[b"[", page.rows.strip_suffix(b",").unwrap_or_default(), b"]"].concat()).unwrap()
}

fn create_addition(name: &str, amount: i64) -> Request {
    create_call_request("Counter", name, "add", &json!([amount]))
}

/// Starts a host with the counters `n1`, `n2` and `other`, which it does not prefetch after a failover.
async fn start_counters() -> (TestHost, TestRouter) {
    let host = start_simulated_host(HostConfig::default());
    host.source.set_prefetch_delay(Duration::from_hours(1));
    for (name, amount) in [("n1", 1), ("n2", 2), ("other", 3)] {
        host.execute_json(create_addition(name, amount)).await.unwrap();
    }
    let router = TestRouter::new(&host);
    (host, router)
}

/// Fails over, and divides the keys into new partitions.
fn fail_over_and_split(host: &mut TestHost, random: &mut StdRng, epoch: Epoch) {
    host.fail_over();
    let mut first_hashes = Vec::from_iter((0..random.random_range(0..40)).map(|_| random.random::<u64>()));
    first_hashes.extend([0]);
    first_hashes.sort_unstable();
    for (index, &first_hash) in first_hashes.iter().enumerate() {
        let last_hash = first_hashes.get(index + 1).map_or(u64::MAX, |hash| hash - 1);
        let partition = PartitionId { group: PlacementGroup::DEFAULT, first_hash, last_hash };
        let (log, source) = (host.log.clone(), host.source.clone());
        host.runtime.open_partition(OwnedPartition { partition, epoch, log, source });
    }
}

async fn inject_faults(host: &mut TestHost, random: &mut StdRng) -> ! {
    for epoch in 1000.. {
        sleep(Duration::from_millis(random.random_range(1..40))).await;
        let names = Vec::from_iter((0..30).map(|_| format!("n{}", random.random_range(0..ENTITY_COUNT))));
        match random.random_range(0..8) {
            0 => host.archive_log(),
            1 => host.source.demote_entities(),
            2 => {
                host.log.set_paused(true);
                for name in &names {
                    spawn_request(host, create_addition(name, UNCONFIRMED_AMOUNT));
                }
                sleep(Duration::from_millis(60)).await;
                fail_over_and_split(host, random, Epoch(epoch));
            }
            _ => {
                let additions = names.iter().map(|name| host.execute_json(create_addition(name, 1)));
                futures::future::try_join_all(additions).await.unwrap();
            }
        }
    }
    unreachable!("the epochs do not end")
}

async fn check_scan(seed: u64) -> Result<(), String> {
    let (mut host, mut random) = (start_simulated_host(HostConfig::default()), StdRng::seed_from_u64(seed));
    host.source.set_prefetch_delay(Duration::from_hours(1));
    let mut min_values = BTreeMap::new();
    for round in 0..2 {
        fail_over_and_split(&mut host, &mut random, Epoch(100 + round));
        for name in (0..ENTITY_COUNT).step_by(1 + 2 * round as usize).map(|index| format!("n{index}")) {
            let value = host.execute_json(create_addition(&name, 1)).await.unwrap();
            min_values.insert(name, value.as_i64().unwrap());
        }
    }
    host.source.set_restore_delay(Duration::from_millis(20));
    let loss_random = Arc::new(Mutex::new(StdRng::seed_from_u64(!seed)));
    let router = TestRouter { loss_random: Some(loss_random.clone()), ..TestRouter::new(&host) };
    let read_all = async {
        let sql = "SELECT value FROM counter";
        let mut scan = router.start_scan(sql, None);
        while let Some(page) = scan.read_page().await.map_err(|error| error.message)? {
            for row in parse_rows(&page) {
                let min_value =
                    min_values.remove(row[0].as_str().unwrap()).ok_or(format!("{row} is repeated"))?;
                match row[1].as_i64().unwrap() {
                    UNCONFIRMED_AMOUNT.. => return Err(format!("{row} is unconfirmed")),
                    value if value < min_value => return Err(format!("{row} lacks an acknowledged write")),
                    _ => {}
                }
            }
            // Another node continues the scan.
            if loss_random.lock().random_ratio(1, 24) {
                scan = router.start_scan(sql, Some(scan.get_cursor()));
            }
        }
        if let Some(name) = min_values.keys().next() {
            return Err(format!("{name} is missing"));
        }
        assert_eq!(
            (scan.get_cursor().entity_count, scan.get_cursor().compute_progress()),
            (ENTITY_COUNT as u64, 1.0)
        );
        Ok(())
    };
    tokio::select! {
        biased;
        result = read_all => result,
        never = inject_faults(&mut host, &mut random) => never,
    }
}

async fn check_seeds() -> Result<(), String> {
    for seed in 0..40 {
        check_scan(seed).await.map_err(|message| format!("seed {seed}: {message}"))?;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn each_entity_is_read_once_at_a_confirmed_commit_through_failovers_and_splits() {
    check_seeds().await.unwrap();
}

#[cfg(feature = "mutations")]
#[tokio::test(start_paused = true)]
async fn the_seeds_catch_each_mutation() {
    use pindb_protocol::Mutation;
    for (mutation, expected) in
        [(Mutation::R1ScanUnconfirmedCommits, "is unconfirmed"), (Mutation::ListPastPartition, "is missing")]
    {
        Mutation::set_active(Some(mutation));
        let message = check_seeds().await.unwrap_err();
        assert!(message.ends_with(expected), "{mutation:?}: {message}");
    }
}

#[tokio::test(start_paused = true)]
async fn pending_migrations_run_on_a_copy_and_no_entity_is_activated() {
    let (mut host, router) = start_counters().await;
    host.fail_over();
    host.source.demote_entities();
    host.execute_json(create_addition("n2", 0)).await.unwrap();
    host.archive_log();
    let migration = "ALTER TABLE counter ADD COLUMN double; UPDATE counter SET double = 2 * value";
    host.runtime.set_application(create_application(create_counter_class().with_migration(migration)));
    let cached_count = host.count_cached_entities();
    let result = router.run_query("SELECT double FROM counter").await.unwrap();
    assert_eq!(result, json!([["entity_name", "double"], [["n1", 2], ["n2", 4]]]));
    assert_eq!((host.count_cached_entities(), host.log.take_confirmed_records().len()), (cached_count, 0));

    let migration =
        "CREATE TABLE checked (value CHECK (value < 2)); INSERT INTO checked SELECT value FROM counter";
    host.runtime.set_application(create_application(create_counter_class().with_migration(migration)));
    let message = assert_refused(router.run_query("SELECT 1").await, ErrorCode::MigrationFailed);
    assert!(message.starts_with("cannot read the entity Counter/n2: migrations[1] failed"), "{message}");
}

#[tokio::test(start_paused = true)]
async fn a_pending_migration_that_cannot_commit_fails_the_query() {
    let (host, router) = start_counters().await;
    for (pragma, deferral) in [
        ("", "DEFERRABLE INITIALLY DEFERRED"),
        ("PRAGMA defer_foreign_keys = ON;", ""),
        ("PRAGMA foreign_keys = OFF;", ""),
    ] {
        let migration = format!(
            "{pragma} CREATE TABLE parents (id PRIMARY KEY); CREATE TABLE children (id REFERENCES parents {deferral});
             INSERT INTO children SELECT value FROM counter WHERE value = 2"
        );
        host.runtime.set_application(create_application(create_counter_class().with_migration(&migration)));
        let message =
            assert_refused(router.run_query("SELECT * FROM children").await, ErrorCode::MigrationFailed);
        assert!(message.starts_with("cannot read the entity Counter/n2"), "{message}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_query_without_entities_may_name_a_table_that_no_migration_creates() {
    let host = start_simulated_host(HostConfig::default());
    let router = TestRouter::new(&host);
    assert_eq!(router.run_query("SELECT a FROM notes").await.unwrap(), json!([["entity_name"], []]));
    assert_refused(router.run_query("SELEC 1").await, ErrorCode::SqlError);
}

#[tokio::test(start_paused = true)]
async fn a_reduction_without_entities_may_name_the_columns_of_such_a_table() {
    let host = start_simulated_host(HostConfig::default());
    let router = TestRouter::new(&host);
    let reduce_rows = async |sql: &str, reduce: &str| {
        let mut scan = router.start_scan(sql, None);
        let mut reduction = Reduction::new(router.workspace.clone(), reduce.into(), Duration::from_secs(60))?;
        while let Some(page) = scan.read_page().await? {
            reduction = reduction.add_page(page).await?;
        }
        let (sender, receiver) = std::sync::mpsc::channel();
        reduction.run_statement(move |page| sender.send(page).map_err(|_| unreachable!())).await?;
        Ok(Value::from_iter(receiver.iter().flat_map(|page| parse_rows(&page))))
    };
    for (reduce, expected) in [
        ("SELECT sum(a), count(entity_name), max(b) FROM results", json!([[null, 0, null]])),
        (
            " SELECT count(r.a), count(\"b in c\"), count([d e]), count(\"f.g\") FROM results AS r; ",
            json!([[0, 0, 0, 0]]),
        ),
        ("SELECT a, count(*) FROM results WHERE results.b GROUP BY a ORDER BY c", json!([])),
    ] {
        assert_eq!(reduce_rows("SELECT * FROM notes", reduce).await.unwrap(), expected, "{reduce}");
    }
    assert_refused(
        reduce_rows("SELECT * FROM notes", "SELECT other.a FROM results").await,
        ErrorCode::SqlError,
    );
    assert_refused(
        reduce_rows("SELECT value FROM counter", "SELECT a FROM results").await,
        ErrorCode::SqlError,
    );
}

#[tokio::test(start_paused = true)]
async fn an_entity_that_cannot_be_read_is_named() {
    let (mut host, router) = start_counters().await;
    host.run_sql("Counter", "n1", "CREATE TABLE notes AS SELECT 1 AS a").await.unwrap();
    let message = assert_refused(router.run_query("SELECT * FROM notes").await, ErrorCode::SqlError);
    assert!(message.starts_with("cannot read the entity Counter/n2: no such table"), "{message}");
    host.run_sql("Counter", "n2", "CREATE TABLE notes AS SELECT 1 AS b").await.unwrap();
    let message = assert_refused(router.run_query("SELECT * FROM notes").await, ErrorCode::SqlError);
    assert!(message.contains("other columns"), "{message}");

    host.fail_over();
    host.execute_json(create_addition("n1", 1)).await.unwrap();
    for (error, code) in [
        (RestoreError::Corrupt("checksum".into()), ErrorCode::Internal),
        (RestoreError::Unavailable("down".into()), ErrorCode::Unavailable),
    ] {
        host.source.set_error(Some(error));
        let message = assert_refused(router.run_query("SELECT 1").await, code);
        assert!(message.starts_with("cannot read the entity Counter/n2"), "{message}");
    }
}

#[tokio::test(start_paused = true)]
async fn only_one_statement_that_reads_is_accepted() {
    let (host, router) = start_counters().await;
    for (sql, code) in [
        ("UPDATE counter SET value = 0 RETURNING value", ErrorCode::Forbidden),
        ("SELECT 1; SELECT 2", ErrorCode::SqlError),
        ("-- nothing", ErrorCode::SqlError),
        ("PRAGMA foreign_keys = OFF", ErrorCode::SqlError),
        ("SELECT * FROM _pindb_schema", ErrorCode::SqlError),
        ("SELECT ?", ErrorCode::SqlError),
    ] {
        assert_eq!(router.run_query(sql).await.map_err(|error| error.code), Err(code), "{sql}");
    }
    assert_eq!(get_value(&host, "Counter", "n1").await, 1);
}

#[tokio::test(start_paused = true)]
async fn deleted_entities_leave_no_rows_but_the_columns() {
    let (host, router) = start_counters().await;
    for name in ["n1", "n2"] {
        host.archive_log();
        host.execute_json(Request::new(create_key(name), Operation::Delete)).await.unwrap();
    }
    assert_eq!(
        router.run_query("SELECT * FROM counter").await.unwrap(),
        json!([["entity_name", "value"], []])
    );
}

#[tokio::test(start_paused = true)]
async fn archived_pages_that_change_during_a_statement_are_read_again() {
    let (mut host, router) = start_counters().await;
    host.fail_over();
    host.execute_json(create_addition("n1", 10)).await.unwrap();
    let records = Mutex::new(host.log.take_confirmed_records());
    host.fail_over();
    host.source.enable_pages_on_demand();
    let source = Arc::downgrade(&host.source);
    host.execute_json(create_addition("n2", 0)).await.unwrap();
    host.source.set_page_read_hook(move || {
        records.lock().drain(..).for_each(|record| source.upgrade().unwrap().apply_record(&record));
        Ok(())
    });
    let result = router.run_query("SELECT value FROM counter").await.unwrap();
    assert_eq!(result[1], json!([["n1", 11], ["n2", 2]]));
}

#[tokio::test(start_paused = true)]
async fn a_range_with_more_names_than_one_reply_is_read_whole() {
    struct SingleRange(TestRouter);
    impl ScanRouter for SingleRange {
        fn find_partition(&self, _: PlacementGroup, _: u64) -> Option<PartitionId> {
            None
        }

        fn send_request(&self, request: ScanRequest) -> BoxFuture<'static, Result<ScanReply, CallError>> {
            self.0.send_request(request)
        }
    }
    let (host, router) = start_counters().await;
    for index in 3..=17_000 {
        host.execute_json(create_addition(&format!("n{index}"), index)).await.unwrap();
    }
    let task =
        ScanTask::Statement(SqlStatement { sql: "SELECT value FROM counter".into(), ..Default::default() });
    let plan =
        ScanPlan { class: "Counter".into(), name_prefix: "n".into(), task, timeout: Duration::from_secs(60) };
    let cursor = ScanCursor::new(&[PlacementGroup::DEFAULT]);
    let mut scan = Scan::new(Arc::new(SingleRange(router)), plan, cursor, TaskScope::new_single_threaded());
    let mut values = Vec::new();
    while let Some(page) = scan.read_page().await.unwrap() {
        values.extend(parse_rows(&page).iter().map(|row| row[1].as_i64().unwrap()));
    }
    values.sort_unstable();
    assert!(values.into_iter().eq(1..=17_000));
}
