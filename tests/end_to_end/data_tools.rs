//! `pindb entity`, `pindb migrate` and `pindb logs`, and their routes.

use std::path::Path;
use std::time::Duration;

use pindb_client::Method;
use pindb_test_support::{Signal, TestCluster, send_request, wait_until, write_application};
use rusqlite::Connection;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const APPLICATION: &str = r#"
import { Entity } from "pindb:runtime";

export class Notebook extends Entity {
  static migrations = ["CREATE TABLE notes (text TEXT, padding BLOB)"];

  addNote(text, paddingBytes = 0) {
    console.log(`added ${text}`);
    this.ctx.storage.sql.exec("INSERT INTO notes (text, padding) VALUES (?, randomblob(?))", text, paddingBytes);
  }

  addNoteSlowly(text, durationMs) {
    for (const endTime = Date.now() + durationMs; Date.now() < endTime; );
    this.addNote(text);
  }

  listNotes() {
    return this.ctx.storage.sql.exec("SELECT text FROM notes ORDER BY rowid").toArray().map((row) => row.text);
  }
}

export class Diary extends Entity {
  setAlarm(timeMs) { return this.ctx.storage.setAlarm(timeMs); }
  getAlarm() { return this.ctx.storage.getAlarm(); }
  alarm() {}
}
"#;
const CLUSTER_ARGUMENTS: [&str; 4] = ["--nodes", "5", "--sites", "5"];

/// Returns the commit's sequence.
async fn add_note(cluster: &TestCluster, name: &str, text: &str, padding_bytes: usize) -> u64 {
    let notebook = cluster.get_entity("Notebook", name);
    notebook
        .call_with_options::<Value>("addNote", (text, padding_bytes), &Default::default())
        .await
        .unwrap()
        .sequence
}

async fn list_notes(cluster: &TestCluster, name: &str) -> Vec<String> {
    cluster.get_entity("Notebook", name).read("listNotes", json!([])).await.unwrap()
}

fn read_notes(path: &Path) -> String {
    let connection = Connection::open(path).unwrap();
    assert_eq!(
        connection.query_row("PRAGMA integrity_check", [], |row| row.get::<_, String>(0)).unwrap(),
        "ok"
    );
    connection.query_row("SELECT group_concat(text) FROM notes", [], |row| row.get(0)).unwrap()
}

/// Extracts N from the message "restore with --sequence N.".
fn parse_undo_sequence(output: &str) -> &str {
    output.split_once("--sequence ").unwrap().1.trim().trim_end_matches('.')
}

#[tokio::test]
async fn files_are_exported_and_imported_through_any_node() {
    let cluster = TestCluster::start_with_source(APPLICATION, &CLUSTER_ARGUMENTS).await;
    let directory = tempfile::tempdir().unwrap();
    let get_path = |name: &str| directory.path().join(name).to_str().unwrap().to_owned();
    for text in ["a", "b", "c"] {
        add_note(&cluster, "source", text, 7 << 20).await;
    }
    for node in &cluster.file.nodes {
        let export = cluster.build_request(&node.id, Method::GET, "/v1/entities/Notebook/source/database");
        let file = export.send().await.unwrap().error_for_status().unwrap().bytes().await.unwrap();
        let build_import =
            || cluster.build_request(&node.id, Method::PUT, "/v1/entities/Notebook/copy/database");
        let (status, body) = send_request(build_import().body(file.clone())).await;
        assert_eq!(status, 200, "{body}");
        add_note(&cluster, "copy", &node.id, 0).await;
        for invalid_file in [file.slice(..file.len() / 2), "not a database".into(), "".into()] {
            let (status, body) = send_request(build_import().body(invalid_file)).await;
            assert_eq!((status, &body["error"]["outcome"]), (400, &json!("not_applied")), "{body}");
        }
        assert_eq!(list_notes(&cluster, "copy").await, ["a", "b", "c", &node.id]);
    }

    // The connection stays open, so that the commits are only in the write-ahead log.
    let connection = Connection::open(get_path("foreign.db")).unwrap();
    let script = "PRAGMA page_size = 512; PRAGMA journal_mode = WAL; \
        CREATE TABLE notes (text TEXT, padding BLOB); INSERT INTO notes VALUES ('foreign', NULL)";
    connection.execute_batch(script).unwrap();
    // The main file now has the table and an outdated row.
    let script =
        "UPDATE notes SET text = 'old'; PRAGMA wal_checkpoint(TRUNCATE); UPDATE notes SET text = 'foreign'";
    connection.execute_batch(script).unwrap();
    for (query, expected_status) in [("", 400), ("?checkpointed=true", 200)] {
        let path = format!("/v1/entities/Notebook/copy/database{query}");
        let upload = cluster.build_request(&cluster.file.nodes[0].id, Method::PUT, &path);
        let (status, body) = send_request(upload.body(std::fs::read(get_path("foreign.db")).unwrap())).await;
        assert_eq!(status, expected_status, "{body}");
        assert_eq!(body.to_string().contains("-wal file"), status == 400, "{body}");
    }
    let import = ["entity", "import", "Notebook", "copy", &get_path("foreign.db"), "--replace"];
    cluster.run_command(&import[..5]).await.expect_failure("already exists");
    cluster.run_command(&import).await.expect_success();
    let owner = cluster.get_entity("Notebook", "copy").get_location().await.unwrap().owner;
    cluster.destroy_nodes(&[&owner]).await;
    add_note(&cluster, "copy", "native", 0).await;
    let export = ["entity", "export", "Notebook", "copy", &get_path("export.db")];
    cluster.run_command(&export).await.expect_success();
    assert_eq!(read_notes(get_path("export.db").as_ref()), "foreign,native");
    cluster.run_command(&export).await.expect_failure("already exists");
    cluster
        .run_command(&["entity", "export", "Notebook", "none", &get_path("none.db")])
        .await
        .expect_failure("does not exist");
}

#[tokio::test]
async fn retry_of_a_replacement_applies_nothing_even_after_a_failover() {
    let cluster = TestCluster::start_with_source(APPLICATION, &CLUSTER_ARGUMENTS).await;
    add_note(&cluster, "source", "a", 3 << 20).await;
    let sequence = add_note(&cluster, "restored", "a", 0).await;
    let owner = cluster.get_entity("Notebook", "imported").get_location().await.unwrap().owner;
    let node_id = &cluster.file.nodes.iter().find(|node| node.id != owner).unwrap().id;
    let build_request =
        |method, path: &str| cluster.build_request(node_id, method, &format!("/v1/entities/Notebook/{path}"));
    let export_file = async |name| {
        build_request(Method::GET, &format!("{name}/database")).send().await.unwrap().bytes().await.unwrap()
    };
    let encode_json = |value: Value| bytes::Bytes::from(value.to_string());
    let cases = [
        (
            Method::PUT,
            "imported",
            "database?if_absent=true",
            [export_file("source").await, export_file("restored").await],
        ),
        (
            Method::POST,
            "restored",
            "restore",
            [json!({ "sequence": sequence }), json!({ "sequence": 0 })].map(encode_json),
        ),
        (
            Method::POST,
            "forked",
            "fork",
            [json!({ "from": "source" }), json!({ "from": "restored" })].map(encode_json),
        ),
    ];
    let send_case = async |case_index: usize, body_index: usize| {
        let (method, name, suffix, bodies) = &cases[case_index];
        let send_attempt = async || {
            let request =
                build_request(method.clone(), &format!("{name}/{suffix}")).header("Idempotency-Key", "k");
            Some(send_request(request.body(bodies[body_index].clone())).await)
                .filter(|response| response.0 != 503)
        };
        wait_until("the entity has an owner", send_attempt).await
    };
    let mut first_responses = Vec::new();
    for (index, (_, name, ..)) in cases.iter().enumerate() {
        first_responses.push(send_case(index, 0).await.1);
        add_note(&cluster, name, "later", 0).await;
    }
    assert_eq!(send_request(build_request(Method::DELETE, "source")).await.0, 200);
    cluster.destroy_nodes(&[&owner]).await;
    for (index, (_, name, ..)) in cases.iter().enumerate() {
        assert_eq!(send_case(index, 0).await, (200, first_responses[index].clone()));
        assert_eq!(send_case(index, 1).await.1["error"]["code"], "idempotency_key_reused");
        assert_eq!(list_notes(&cluster, name).await, ["a", "later"]);
    }
}

#[tokio::test]
async fn restores_and_deletions_can_be_undone() {
    let cluster = TestCluster::start_with_source(APPLICATION, &CLUSTER_ARGUMENTS).await;
    let run_tool = async |tool, options: &[&str]| {
        cluster.run_command(&[&["entity", tool, "Notebook", "n"], options].concat()).await
    };
    let first_sequence = add_note(&cluster, "n", "a", 9 << 20).await.to_string();
    add_note(&cluster, "n", "b", 0).await;
    let time = jiff::Timestamp::now().to_string();
    tokio::time::sleep(Duration::from_millis(5)).await;
    let owner = cluster.get_entity("Notebook", "n").get_location().await.unwrap().owner;
    cluster.destroy_nodes(&[&owner]).await;
    add_note(&cluster, "n", "c", 0).await;

    run_tool("fork", &["now"]).await.expect_success();
    run_tool("fork", &["earlier", "--time", &time]).await.expect_success();
    run_tool("fork", &["earlier"]).await.expect_failure("already exists");
    add_note(&cluster, "now", "forked", 0).await;
    assert_eq!(list_notes(&cluster, "now").await, ["a", "b", "c", "forked"]);
    assert_eq!(list_notes(&cluster, "earlier").await, ["a", "b"]);

    for (tool, options, expected) in [
        ("restore", &["--sequence", &first_sequence][..], &["a"][..]),
        ("restore", &["--time", &time], &["a", "b"]),
        ("delete", &[], &[]),
    ] {
        let output = run_tool(tool, options).await.expect_success();
        assert_eq!(list_notes(&cluster, "n").await, expected);
        run_tool("restore", &["--sequence", parse_undo_sequence(&output)]).await.expect_success();
        assert_eq!(list_notes(&cluster, "n").await, ["a", "b", "c"]);
    }
    run_tool("restore", &["--sequence", "9999"]).await.expect_failure("9999");
    assert!(!run_tool("restore", &["--time", "2001-01-01T00:00:00Z"]).await.is_success);
    run_tool("restore", &[]).await.expect_failure("--sequence");
    let description: Value = serde_json::from_str(&run_tool("inspect", &[]).await.expect_success()).unwrap();
    assert_eq!((&description["exists"], &description["schema"][0]["name"]), (&json!(true), &json!("notes")));
    assert_eq!(list_notes(&cluster, "n").await, ["a", "b", "c"]);
}

#[tokio::test]
async fn a_class_is_listed_and_migrated_and_its_logs_are_collected() {
    let cluster = TestCluster::start_with_source(APPLICATION, &CLUSTER_ARGUMENTS).await;
    let mut names: Vec<_> = (0..50).map(|index| format!("n{index:02}")).collect();
    names.push(format!("site:{}:local", cluster.file.nodes[0].site));
    futures::future::join_all(names.iter().map(|name| add_note(&cluster, name, "same", 0))).await;
    add_note(&cluster, "n07", "same", 0).await;
    assert!(list_notes(&cluster, "never written").await.is_empty());
    cluster.run_command(&["sql", "Diary", "n00", "CREATE TABLE days (day)"]).await.expect_success();

    let (mut listed_names, mut cursor_parameter) = (Vec::new(), String::new());
    loop {
        let path = format!("/v1/entities?class=Notebook&limit=17{cursor_parameter}");
        let page: Value = cluster.client.request_json(Method::GET, &path, None).await.unwrap();
        let entities = page["entities"].as_array().unwrap();
        assert_eq!(entities.len(), 17);
        listed_names.extend(entities.iter().map(|entity| entity["name"].as_str().unwrap().to_owned()));
        let Some(cursor) = page["next_cursor"].as_str() else { break };
        cursor_parameter = format!("&cursor={cursor}");
    }
    assert_eq!(listed_names, names);
    assert_eq!(
        cluster.run_command(&["entity", "list", "--prefix", "n0"]).await.expect_success().lines().count(),
        11
    );

    let create_token =
        ["token", "create", "t", "--scope", "sql", "--class", "Notebook", "--name-prefix", "n0"];
    let token = cluster.run_command(&create_token).await.expect_success();
    let run_restricted = async |words: &[&str]| {
        cluster.run_command(&[&["entity", "--token", token.trim()], words].concat()).await
    };
    assert_eq!(run_restricted(&["list"]).await.expect_success().lines().count(), 10);
    run_restricted(&["list", "--prefix", "n"]).await.expect_failure("does not cover");
    run_restricted(&["fork", "Notebook", "n10", "n0-copy"]).await.expect_failure("does not cover");

    let logs = cluster.run_command(&["logs", "Notebook"]).await.expect_success();
    assert_eq!(logs.matches(": added same").count(), 52, "{logs}");
    assert_eq!(cluster.run_command(&["logs", "Notebook", "n07"]).await.expect_success().lines().count(), 2);

    let source =
        APPLICATION.replace("BLOB)\"]", "BLOB)\", \"CREATE UNIQUE INDEX unique_text ON notes (text)\"]");
    cluster
        .run_command(&["deploy", write_application(&source).path().to_str().unwrap()])
        .await
        .expect_success();
    add_note(&cluster, "n01", "other", 0).await;
    let output = cluster.run_command(&["migrate", "Notebook", "--rate", "500"]).await;
    assert_eq!(output.stdout, "49 migrated, 1 already current, 1 failed\n");
    output.expect_failure("n07");
}

/// Sends the whole request before it reads, and leaves the path as it is.
async fn send_raw_request(url: &str, token: &str, method_and_path: &str, body: &[u8]) -> String {
    let mut socket = tokio::net::TcpStream::connect(url.trim_start_matches("http://")).await.unwrap();
    let head = format!(
        "{method_and_path} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\nConnection: close\r\n\
         Content-Length: {}\r\n\r\n",
        body.len()
    );
    socket.write_all(&[head.as_bytes(), body].concat()).await.unwrap();
    let mut response = Vec::new();
    socket.read_to_end(&mut response).await.unwrap();
    String::from_utf8_lossy(&response).into_owned()
}

#[tokio::test]
async fn every_node_keeps_dot_names_and_delivers_early_refusals() {
    let cluster = TestCluster::start_with_source(APPLICATION, &CLUSTER_ARGUMENTS).await;
    let (token, large_body) = (cluster.file.token.as_str(), vec![b'x'; 32 << 20]);
    for (token, method_and_path, body, expected) in [
        (token, "POST /v1/entities/Notebook/%2E/call/addNote", &b"[1]"[..], "200 OK"),
        (token, "GET /v1/entities/Notebook/%2E/database", b"", "SQLite format 3"),
        (token, "GET /v1/entities/Notebook/%2E%2E/database", b"", "Notebook/.. does not exist"),
        (token, "PUT /v1/entities/Notebook/a/database", &large_body, "not a SQLite 3 database"),
        (token, "PUT /v1/entities/Absent/a/database", &large_body, "unknown_class"),
        ("invalid", "POST /v1/entities/Notebook/a/sql", &large_body, "unauthorized"),
    ] {
        for node in &cluster.file.nodes {
            let response = send_raw_request(&node.url, token, method_and_path, body).await;
            assert!(response.contains(expected), "{method_and_path} on {}: {response}", node.id);
        }
    }
}

#[tokio::test]
async fn a_listing_fails_while_a_home_site_has_no_reachable_owner() {
    let cluster = TestCluster::start_with_source(APPLICATION, &CLUSTER_ARGUMENTS).await;
    let (asked, hidden) = (&cluster.file.nodes[0], &cluster.file.nodes[1]);
    let name = format!("site:{}:n", hidden.site);
    add_note(&cluster, &name, "a", 0).await;
    cluster.set_node_faults(&asked.id, json!({ "blocked_nodes": [hidden.id] })).await;
    let (status, body) = send_request(cluster.build_request(&asked.id, Method::GET, "/v1/entities")).await;
    // The partition may have moved to a reachable host.
    assert!(status == 503 || body["entities"][0]["name"] == name, "{status} {body}");
}

#[tokio::test]
async fn the_repair_by_export_deletion_and_import_keeps_the_alarm() {
    const ALARM_TIME_MS: u64 = 4_000_000_000_000;
    let cluster = TestCluster::start_with_source(APPLICATION, &CLUSTER_ARGUMENTS).await;
    let (diary, directory) = (cluster.get_entity("Diary", "a"), tempfile::tempdir().unwrap());
    let path = directory.path().join("diary.sqlite").to_str().unwrap().to_owned();
    diary.call::<Value>("setAlarm", [ALARM_TIME_MS]).await.unwrap();
    let output = cluster.run_command(&["entity", "export", "Diary", "a", &path]).await.expect_success();
    let options = output.split_once("import with ").unwrap().1.trim().trim_end_matches('.').split(' ');
    cluster.run_command(&["entity", "delete", "Diary", "a"]).await.expect_success();
    let import = Vec::from_iter(["entity", "import", "Diary", "a", &path].into_iter().chain(options));
    cluster.run_command(&import).await.expect_success();
    assert_eq!(diary.read::<u64>("getAlarm", json!([])).await.unwrap(), ALARM_TIME_MS);
}

#[tokio::test]
async fn a_restore_to_a_future_time_discards_no_write() {
    let cluster = TestCluster::start_with_source(APPLICATION, &CLUSTER_ARGUMENTS).await;
    let restore_at = async |time: jiff::Timestamp| {
        cluster.run_command(&["entity", "restore", "Notebook", "n", "--time", &time.to_string()]).await
    };
    add_note(&cluster, "n", "a", 0).await;
    restore_at(jiff::Timestamp::now() + Duration::from_secs(3600)).await.expect_failure("in the future");
    let future_time = (jiff::Timestamp::now() + Duration::from_secs(3600)).to_string();
    let fork = ["entity", "fork", "Notebook", "n", "copy", "--time", &future_time];
    cluster.run_command(&fork).await.expect_failure("in the future");
    let config_path = cluster.get_data_directory().join("config/node-1.toml");
    let export = ["archive", "export", "Notebook", "n", "copy.sqlite", "--time", &future_time, "--config"];
    cluster
        .run_command(&[&export[..], &[config_path.to_str().unwrap()]].concat())
        .await
        .expect_failure("in the future");
    // A time within the error of a client's clock is accepted, and the restore follows it.
    let time = jiff::Timestamp::now() + Duration::from_millis(800);
    restore_at(time).await.expect_success();
    assert!(jiff::Timestamp::now() > time - Duration::from_millis(100));
    assert_eq!(list_notes(&cluster, "n").await, ["a"]);
}

#[tokio::test]
async fn a_fork_interrupts_no_turn_of_its_source() {
    let cluster = TestCluster::start_with_source(APPLICATION, &CLUSTER_ARGUMENTS).await;
    add_note(&cluster, "n", "a", 0).await;
    let path = "/v1/entities/Notebook/n/call/addNoteSlowly";
    let call = cluster.build_request("node-1", Method::POST, path).json(&json!(["b", 4000]));
    let call = tokio::spawn(send_request(call));
    let mut fork_count = 0;
    while !call.is_finished() {
        fork_count += 1;
        let name = format!("copy-{fork_count}");
        cluster.run_command(&["entity", "fork", "Notebook", "n", &name]).await.expect_success();
    }
    let (status, body) = call.await.unwrap();
    assert_eq!(status, 200, "{body}");
}

#[tokio::test]
async fn a_fork_continues_at_the_successor_of_a_paused_source_owner() {
    let cluster = TestCluster::start_with_source(APPLICATION, &CLUSTER_ARGUMENTS).await;
    let source_name = "site:site-2:n";
    add_note(&cluster, source_name, "a", 0).await;
    let owner = cluster.get_entity("Notebook", source_name).get_location().await.unwrap().owner;
    let other_node = cluster.file.nodes.iter().find(|node| node.id != owner).unwrap();
    let name = format!("site:{}:copy", other_node.site);
    let fork =
        cluster.build_request(&other_node.id, Method::POST, &format!("/v1/entities/Notebook/{name}/fork"));
    cluster.send_signal(&owner, Signal::STOP);
    let (status, body) = send_request(fork.json(&json!({ "from": source_name }))).await;
    cluster.send_signal(&owner, Signal::CONT);
    assert_eq!(status, 200, "{body}");
    assert_eq!(list_notes(&cluster, &name).await, ["a"]);
}

#[tokio::test]
async fn the_restore_of_a_deleted_entity_is_undone_by_a_deletion() {
    let cluster = TestCluster::start_with_source(APPLICATION, &CLUSTER_ARGUMENTS).await;
    add_note(&cluster, "n", "a", 0).await;
    let output = cluster.run_command(&["entity", "delete", "Notebook", "n"]).await.expect_success();
    let arguments = ["entity", "restore", "Notebook", "n", "--sequence", parse_undo_sequence(&output)];
    let output = cluster.run_command(&arguments).await.expect_success();
    assert!(output.contains("To undo it, delete the entity."), "{output}");
}
