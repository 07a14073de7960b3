use crate::fixtures::*;

fn create_raw_request(body: &str, read_only: bool) -> Request {
    Request::new(create_key("a"), Operation::Sql { body: body.to_owned().into(), read_only })
}

#[tokio::test]
async fn values_cross_json_exactly() {
    let host = start_host();
    let values =
        json!([null, i64::MAX, i64::MIN, 0.1, 2.0, "é\u{0}\"", {"$base64": "AP8="}, {"$float": "-Infinity"}]);
    let statements = json!([
        {"sql": "SELECT ?, ?, ?, ?, ?, ?, ?, ?", "params": values},
        {"sql": "INSERT INTO counter VALUES (:a), (@b) RETURNING value AS v", "params": {"a": true, "@b": 7}},
        {"sql": "SELECT CAST(x'ff' AS TEXT) AS t"},
    ]);
    let results = host.execute_json(create_sql_request("Counter", "a", &statements)).await.unwrap();
    assert_eq!(results[0]["rows"][0], values);
    assert_eq!(results[1], json!({"columns": ["v"], "rows": [[1], [7]], "rows_affected": 2}));
    assert_eq!(results[2], json!({"columns": ["t"], "rows": [[{"$base64": "/w=="}]], "rows_affected": 0}));
}

#[tokio::test]
async fn a_parameter_can_have_the_name_that_serde_json_reserves() {
    const NAME: &str = "$serde_json::private::RawValue";
    let statements = json!([{"sql": format!("SELECT {NAME} AS value"), "params": {NAME: "[1]"}}]);
    let results = start_host().execute_json(create_sql_request("Counter", "a", &statements)).await.unwrap();
    assert_eq!(results[0]["rows"], json!([["[1]"]]));
}

#[tokio::test]
async fn a_bad_statement_fails_the_whole_batch() {
    let host = start_host_with(HostConfig { max_response_mib: 1, ..Default::default() });
    call_counter(&host, "add", json!([1])).await.unwrap();
    for (statement, code) in [
        (r#"{"sql": "SELEC"}"#, ErrorCode::SqlError),
        (r#"{"sql": ""}"#, ErrorCode::SqlError),
        (r#"{"sql": "COMMIT"}"#, ErrorCode::SqlError),
        (r#"{"sql": "DELETE FROM _pindb_results"}"#, ErrorCode::SqlError),
        (r#"{"sql": "SELECT ?"}"#, ErrorCode::SqlError),
        (r#"{"sql": "SELECT :a", "params": {"b": 1}}"#, ErrorCode::SqlError),
        (r#"{"sql": "SELECT ?; SELECT ?", "params": [1]}"#, ErrorCode::SqlError),
        (r#"{"sql": "SELECT ?", "params": [9223372036854775808]}"#, ErrorCode::BadRequest),
        (r#"{"sql": "SELECT ?", "params": [[1]]}"#, ErrorCode::BadRequest),
        (r#"{"query": "SELECT 1"}"#, ErrorCode::BadRequest),
        (r#"{"sql": "SELECT zeroblob(2000000)"}"#, ErrorCode::TooLarge),
    ] {
        let body = format!(r#"{{"statements": [{{"sql": "UPDATE counter SET value = 9"}}, {statement}]}}"#);
        assert_refused(host.execute_json(create_raw_request(&body, false)).await, code);
    }
    let write = r#"{"statements": [{"sql": "UPDATE counter SET value = 9"}]}"#;
    assert_refused(host.execute_json(create_raw_request(write, true)).await, ErrorCode::Forbidden);
    let read = create_raw_request(r#"{"statements": [{"sql": "SELECT value FROM counter"}]}"#, true);
    assert_eq!(host.execute_json(read).await.unwrap()[0]["rows"], json!([[1]]));
}

#[tokio::test]
async fn a_statement_with_more_parameters_than_sqlite_allows_is_refused_before_their_conversion() {
    let host = start_host();
    let execute_statement = async |parameters: serde_json::Value| {
        let statements = json!([{"sql": "SELECT ?32766", "params": parameters}]);
        host.execute_json(create_sql_request("Counter", "a", &statements)).await
    };
    assert_eq!(execute_statement((1..=32_766).collect()).await.unwrap()[0]["rows"], json!([[32_766]]));
    for parameters in [(0..=32_766).collect(), (0..=32_766).map(|index| (format!("?{index}"), 0)).collect()] {
        let message = assert_refused(execute_statement(parameters).await, ErrorCode::BadRequest);
        assert!(message.contains("at most 32766 parameters"), "{message}");
    }
}

#[tokio::test]
async fn a_batch_that_only_turns_foreign_keys_off_is_refused() {
    let host = start_host();
    for sql in
        ["PRAGMA foreign_keys=OFF;", "/* a */ pragma main.foreign_keys('no'); PRAGMA legacy_alter_table = 1"]
    {
        let message = assert_refused(host.run_sql("Counter", "a", sql).await, ErrorCode::SqlError);
        assert!(message.contains("lasts only for its batch"), "{message}");
        let rows = host.run_sql("Counter", "a", &format!("{sql}; PRAGMA foreign_keys")).await;
        assert_eq!(rows.unwrap(), json!([[0]]));
    }
    host.run_sql("Counter", "a", "PRAGMA foreign_keys = ON").await.unwrap();
}

#[tokio::test]
async fn a_write_that_fts5_buffers_until_the_commit_is_stored() {
    let mut host = start_host();
    let creation = "CREATE VIRTUAL TABLE search USING fts5(body, content='', columnsize=0)";
    host.run_sql("Counter", "a", creation).await.unwrap();
    for (sql, expected) in [
        ("INSERT INTO search (rowid, body) VALUES (7, 'word')", json!([[7]])),
        ("INSERT INTO search (search, rowid, body) VALUES ('delete', 7, 'word')", json!([])),
    ] {
        host.run_sql("Counter", "a", sql).await.unwrap();
        host.fail_over();
        assert_eq!(host.run_sql("Counter", "a", "SELECT rowid FROM search('word')").await.unwrap(), expected);
    }
}

#[tokio::test]
async fn a_keyed_write_that_matches_nothing_in_a_new_entity_runs_once() {
    let host = start_host();
    for (name, sql) in [("a", "DELETE FROM counter WHERE value = 5"), ("b", "DROP TABLE IF EXISTS other")] {
        let request = with_key(create_sql_request("Counter", name, &json!([{ "sql": sql }])), "key");
        host.execute_json(request.clone()).await.unwrap();
        let write = "UPDATE counter SET value = 5; CREATE TABLE other AS SELECT 6";
        host.run_sql("Counter", name, write).await.unwrap();
        host.execute_json(request).await.unwrap();
        let rows = host.run_sql("Counter", name, "SELECT * FROM counter, other").await;
        assert_eq!(rows.unwrap(), json!([[5, 6]]), "{sql}");
    }
    let failure = json!(["INSERT INTO counter (rowid) VALUES (1)"]);
    let request = with_key(create_call_request("Counter", "c", "ignoreError", &failure), "key");
    assert_eq!(host.runtime.execute(request).await.unwrap().sequence.0, 0);
}
