//! This test has its own process, because the limit needs `Storage` to initialize SQLite.

use pindb_flow_control::MemoryBudget;
use pindb_storage::{Storage, StorageConfig, StorageError, set_statement_memory_budget};
use rusqlite::ErrorCode;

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

    // Each thread holds a row of 1 MB at the same time, as when it waits for a page.
    const THREAD_COUNT: usize = 40;
    let barrier = std::sync::Barrier::new(THREAD_COUNT);
    let hold_row = || {
        let session = storage.open(&storage.create_empty()).unwrap();
        session.begin().unwrap();
        let mut statement = session.prepare("SELECT randomblob(1000000)").unwrap();
        let mut rows = statement.raw_query();
        let has_row = rows.next().is_ok();
        barrier.wait();
        has_row
    };
    for _ in 0..2 {
        let row_count = std::thread::scope(|scope| {
            let threads = Vec::from_iter((0..THREAD_COUNT).map(|_| scope.spawn(hold_row)));
            threads.into_iter().map(|thread| usize::from(thread.join().unwrap())).sum::<usize>()
        });
        // 16 grants are reserved, and the budget has space for 6.
        assert_eq!(row_count, 22);
    }
}
