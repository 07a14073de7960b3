use crate::fixtures::*;

const ENTITY_COUNT: usize = 20;
/// Long enough for three passes of the eviction clock.
const EVICTION_DURATION: std::time::Duration = std::time::Duration::from_millis(800);

#[tokio::test]
async fn a_small_idle_entity_is_dropped_once_the_disk_cache_has_its_latest_commit() {
    let host = start_host_with(HostConfig { small_database_percent: 0, ..Default::default() });
    let run_sql = async |index: usize, sql: &str| host.run_sql("Counter", &index.to_string(), sql).await;
    for index in 0..ENTITY_COUNT {
        run_sql(index, "CREATE TABLE items (id INTEGER PRIMARY KEY, data)").await.unwrap();
        run_sql(index, &format!("INSERT INTO items VALUES ({index}, NULL)")).await.unwrap();
    }
    run_sql(1, "UPDATE items SET data = randomblob(1000000)").await.unwrap();
    host.archive_log();
    tokio::time::sleep(EVICTION_DURATION).await;
    assert_eq!(host.count_cached_entities(), ENTITY_COUNT, "a restore would need the object store");

    run_sql(2, "UPDATE items SET data = 'unarchived'").await.unwrap();
    host.source.enable_disk_cache();
    wait_until(async || host.count_cached_entities() <= 2).await;
    tokio::time::sleep(EVICTION_DURATION).await;
    assert_eq!(host.count_cached_entities(), 2, "the large entity and the unarchived one must stay");
    assert_eq!(run_sql(2, "SELECT data FROM items").await.unwrap(), json!([["unarchived"]]));

    for index in 1..ENTITY_COUNT {
        let rows = run_sql(index, "UPDATE items SET id = id + 1 RETURNING id").await.unwrap();
        assert_eq!(rows, json!([[index + 1]]));
    }
    assert_eq!(host.source.get_restore_count(), ENTITY_COUNT - 3);
    host.runtime.execute(Request::new(create_key("0"), Operation::Delete)).await.unwrap();
    assert_refused(run_sql(0, "SELECT id FROM items").await, ErrorCode::SqlError);
    // The archive verifies each commit's sequence and page checksums.
    host.archive_log();
    wait_until(async || host.count_cached_entities() == 1).await;
}

#[tokio::test(start_paused = true)]
async fn the_entities_that_a_disk_cache_lacks_are_bounded_by_the_page_cache() {
    let config =
        HostConfig { cache_mib: 2, small_database_percent: 0, max_cached_instances: 0, ..Default::default() };
    let host = start_simulated_host(config);
    for index in 0..1000 {
        host.call_method("Counter", &index.to_string(), "add", json!([1])).await.unwrap();
    }
    host.archive_log();
    tokio::time::sleep(10 * EVICTION_DURATION).await;
    assert!((400..=448).contains(&host.count_cached_entities()), "{}", host.count_cached_entities());
}
