//! This test has its own process, because the limit needs `Storage` to initialize SQLite.

use pindb_flow_control::MemoryBudget;
use pindb_storage::{Database, Storage, StorageConfig, StorageError, set_statement_memory_budget};
use rusqlite::ErrorCode;

const THREAD_COUNT: usize = 40;

#[test]
fn a_statement_cannot_exceed_its_memory_limit() {
    let config = StorageConfig {
        max_statement_memory_bytes: 8 << 20,
        cache_bytes: 1 << 20,
        ..StorageConfig::default()
    };
    let storage = Storage::new(config, None).unwrap();
    let session = storage.open(&storage.create_empty()).unwrap();
    let execute = |sql: &str| {
        session.begin().unwrap();
        let result = session.execute_batch(sql).map_err(|error| error.sqlite_error_code());
        session.rollback();
        result
    };
    let blob = "randomblob(3000000)";
    assert_eq!(execute(&format!("SELECT {blob}, {blob}, {blob}")), Err(Some(ErrorCode::OutOfMemory)));
    assert_eq!(execute(&format!("SELECT {blob}, {blob}")), Ok(()));
    assert_eq!(execute("SELECT zeroblob(200000000)"), Err(Some(ErrorCode::TooBig)));
    // An insert, a statement journal, an index build and a sort of 20 MB each need no more than the limit.
    let large_statements = "
        CREATE TABLE items (data NOT NULL);
        WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 40000)
        INSERT INTO items SELECT randomblob(500) FROM s;
        UPDATE items SET data = randomblob(500);
        CREATE INDEX items_by_data ON items (data);
        SELECT DISTINCT substr(data, 2) FROM items ORDER BY substr(data, 3)";
    assert_eq!(execute(large_statements), Ok(()));

    let budget = MemoryBudget::new(16 << 20);
    set_statement_memory_budget(budget.clone());
    let other_charge = budget.charge_bytes(10 << 20);
    assert_eq!(execute(&format!("SELECT {blob}, {blob}")), Err(Some(ErrorCode::OutOfMemory)));
    assert_eq!(execute("SELECT randomblob(1000000)"), Ok(()));
    session.begin().unwrap();
    session.execute_batch(&format!("SELECT {blob}, {blob}")).unwrap_err();
    assert_eq!(session.get_failure(), Some(StorageError::MemoryShortage));
    session.rollback();
    drop(other_charge);
    assert_eq!(execute(&format!("SELECT {blob}, {blob}")), Ok(()));
    assert_eq!(budget.get_used_bytes(), 0);

    // 16 grants are reserved, and 12 MiB of the budget have space for 14 charges of about 870 KB.
    let create_databases = || Vec::from_iter((0..THREAD_COUNT).map(|_| storage.create_empty()));
    for _ in 0..2 {
        assert_eq!(count_concurrent_rows(&storage, &create_databases(), "SELECT randomblob(1000000)"), 30);
    }

    // A scan fills its connection's page cache, which needs neither the budget nor a reserved grant.
    let databases = create_databases();
    for database in &databases {
        let session = storage.open(database).unwrap();
        session.begin().unwrap();
        let sql = "
            CREATE TABLE documents (body);
            WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 600)
            INSERT INTO documents SELECT zeroblob(4000) FROM s";
        session.execute_batch(sql).unwrap();
        session.prepare_commit().unwrap().unwrap();
        session.publish();
    }
    let _full_charge = budget.charge_bytes(16 << 20);
    assert_eq!(count_concurrent_rows(&storage, &databases, "SELECT count(*) FROM documents"), THREAD_COUNT);
    let large_scan = "SELECT count(*), randomblob(1500000) FROM documents";
    assert_eq!(count_concurrent_rows(&storage, &databases, large_scan), 16);
}

/// Returns for how many of `databases` `sql` yields a row. All statements stay open together, as when they wait for pages.
fn count_concurrent_rows(storage: &Storage, databases: &[Database], sql: &str) -> usize {
    let barrier = std::sync::Barrier::new(databases.len());
    let hold_row = |database| {
        let session = storage.open(database).unwrap();
        session.begin().unwrap();
        let mut statement = session.prepare(sql).unwrap();
        let mut rows = statement.raw_query();
        let has_row = rows.next().is_ok();
        barrier.wait();
        has_row
    };
    std::thread::scope(|scope| {
        let threads =
            Vec::from_iter(databases.iter().map(|database| scope.spawn(move || hold_row(database))));
        threads.into_iter().map(|thread| usize::from(thread.join().unwrap())).sum()
    })
}
