use crate::fixtures::*;

#[tokio::test]
async fn idle_entities_resume_from_the_spill_files_without_a_restore() {
    let host = start_host_with(HostConfig { cache_mib: 16, ..Default::default() });
    let run_sql = async |index: usize, sql: &str| host.run_sql("Counter", &index.to_string(), sql).await;
    for index in 0..60 {
        run_sql(index, "CREATE TABLE large (id INTEGER PRIMARY KEY, data)").await.unwrap();
        run_sql(index, &format!("INSERT INTO large VALUES ({index}, randomblob(1000000))")).await.unwrap();
    }
    assert_eq!(host.count_idle_entities(), 0, "an entity that is not archived must keep its slot");
    host.archive_log();
    wait_until(async || host.count_idle_entities() >= 20).await;

    host.runtime.execute(Request::new(create_key("0"), Operation::Delete)).await.unwrap();
    assert_refused(run_sql(0, "SELECT id FROM large").await, ErrorCode::SqlError);
    for index in 1..60 {
        let sql = "UPDATE large SET id = id + 1 RETURNING id, length(data), last_insert_rowid()";
        assert_eq!(run_sql(index, sql).await.unwrap(), json!([[index + 1, 1_000_000, index]]));
    }
    // The archive verifies each commit's sequence and page checksums.
    host.archive_log();
    assert_eq!(host.source.get_restore_count(), 0);
}
