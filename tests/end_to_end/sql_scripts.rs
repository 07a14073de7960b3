//! SQL scripts and dumps through `pindb sql` and `pindb entity import`.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::os::fd::FromRawFd;
use std::ptr::{null, null_mut};

use pindb_test_support::{TestCluster, run_command};

const APPLICATION: &str = r#"import { Entity } from "pindb:runtime"; export class Store extends Entity {}"#;
const SHELL_DUMP: &str = include_str!("dumps/sqlite3.sql");
const PYTHON_DUMP: &str = include_str!("dumps/python.sql");

const VERIFICATION_SCRIPT: &str = "
    INSERT INTO tickets (note) VALUES ('aisle');
    INSERT INTO notes (notes) VALUES ('integrity-check');
    SELECT (SELECT max(id) FROM tickets) AS id, (SELECT count(*) FROM notes('aisle')) AS matches,
        (SELECT count(*) FROM holds) AS holds, hex(note) AS note, fare,
        (SELECT stat FROM sqlite_stat1 WHERE idx = 'tickets_by_note') AS stat FROM first_ticket";
const EXPECTED_OUTPUT: &str = "id,matches,holds,note,fare,stat\n3,2,2,6169736C653B0AC3A9,inf,1 1\n";

#[tokio::test]
async fn complete_dumps_load_and_truncated_scripts_change_nothing() {
    let cluster = TestCluster::start_with_source(APPLICATION, &["--nodes", "4", "--sites", "4"]).await;
    let file = tempfile::NamedTempFile::new().unwrap();
    let import_dump = async |bytes: &[u8]| {
        std::fs::write(&file, bytes).unwrap();
        cluster
            .run_command(&["entity", "import", "Store", "a", file.path().to_str().unwrap(), "--replace"])
            .await
    };
    let run_script = async |script: &str| {
        run_command(&mut cluster.create_command(&["sql", "Store", "a", "--format=csv"]), script).await
    };

    // Earlier versions of Python create a virtual table with its own statement.
    let schema_insert = PYTHON_DUMP.lines().find(|line| line.contains("INTO sqlite_master")).unwrap();
    let old_python_dump = PYTHON_DUMP.replace(schema_insert, "CREATE VIRTUAL TABLE notes USING fts5(body);");
    let windows_dump = format!("\u{feff}{}", PYTHON_DUMP.replace('\n', "\r\n"));
    let utf16_dump: Vec<u8> = windows_dump.encode_utf16().flat_map(u16::to_le_bytes).collect();
    let long_statement =
        format!("CREATE TABLE padding AS SELECT '{}' AS text; COMMIT;", "x;\n".repeat(1 << 20));
    let long_dump = SHELL_DUMP.replace("COMMIT;", &long_statement);
    let text_dumps = [SHELL_DUMP, PYTHON_DUMP, &old_python_dump, &windows_dump, &long_dump];
    for dump in text_dumps.map(str::as_bytes).into_iter().chain([&utf16_dump[..]]) {
        import_dump(dump).await.expect_success();
        assert_eq!(run_script(VERIFICATION_SCRIPT).await.expect_success(), EXPECTED_OUTPUT);
    }

    for (dump, expected_message) in [
        (SHELL_DUMP.replace("COMMIT;", "").as_str(), "ends before its COMMIT"),
        ("-- nothing\n", "no SQL statement"),
        ("PRAGMA foreign_keys=OFF;\n", "no SQL statement"),
        ("BEGIN;\nCREATE TABLE a (n);\nROLLBACK; -- due to errors\n", "no SQL statement"),
        ("CREATE TABLE a (n);\n\nINSERT INTO b VALUES (1);\n", "line 3"),
        ("ATTACH ':memory:' AS other;", "attached"),
    ] {
        import_dump(dump.as_bytes()).await.expect_failure(expected_message);
    }
    for prefix in ["BEGIN;", "SAVEPOINT a;", "BEGIN; COMMIT; BEGIN TRANSACTION named;"] {
        run_script(&format!("{prefix} DELETE FROM holds; /* COMMIT;")).await.expect_failure("ends before");
    }
    let output = run_script("BEGIN; DELETE FROM holds; ROLLBACK; SELECT count(*) AS holds FROM holds").await;
    assert_eq!(output.expect_success(), "holds\n2\n");
}

/// Returns the controlling side of a new pseudoterminal, and its device.
fn open_terminal() -> (File, File) {
    let (mut controller, mut device) = (0, 0);
    // SAFETY: The pointers are valid or null, and `openpty` returns two new descriptors.
    unsafe {
        let code = libc::openpty(&mut controller, &mut device, null_mut(), null(), null());
        assert_eq!(code, 0, "{}", std::io::Error::last_os_error());
        (File::from_raw_fd(controller), File::from_raw_fd(device))
    }
}

#[tokio::test]
async fn the_shell_commits_no_part_of_a_failed_transaction() {
    let cluster = TestCluster::start_with_source(APPLICATION, &["--nodes", "4", "--sites", "4"]).await;
    let cases = [("SELECT 1", 2), ("RELEASE missing", 0), ("ROLLBACK TO missing", 0), ("BEGIN", 0)];
    for (name, expected_count) in cases {
        cluster.run_command(&["sql", "Store", name, "CREATE TABLE entries (amount)"]).await.expect_success();
        let (mut terminal, device) = open_terminal();
        let line = format!("BEGIN; INSERT INTO entries VALUES (-1); {name}; INSERT INTO entries VALUES (1);");
        write!(terminal, "{line}\nCOMMIT;\n.quit\n").unwrap();
        // With a dumb terminal, the line editor keeps the input that precedes its prompt.
        cluster
            .create_command(&["sql", "Store", name])
            .env("TERM", "dumb")
            .stdin(device)
            .output()
            .await
            .unwrap();
        let query = ["sql", "Store", name, "SELECT count(*) AS count FROM entries", "--format=csv"];
        assert_eq!(
            cluster.run_command(&query).await.expect_success(),
            format!("count\n{expected_count}\n"),
            "{name}"
        );
    }
}

/// Types `input` into the shell of the entity `name`, once the line editor has configured a terminal of `terminal_type`.
async fn run_shell(cluster: &TestCluster, name: &str, terminal_type: &str, input: &str) {
    let (mut terminal, device) = open_terminal();
    let mut command = cluster.create_command(&["sql", "Store", name]);
    let mut shell =
        command.env("TERM", terminal_type).stdout(device.try_clone().unwrap()).stdin(device).spawn().unwrap();
    let input = input.to_owned();
    let type_input = move || {
        let mut output = BufReader::new(terminal.try_clone().unwrap());
        // The line editor discards the input that follows a line, so each later prompt gets `.quit`.
        for text in std::iter::once(input.as_str()).chain(std::iter::repeat(".quit\r")) {
            if !matches!(output.read_until(b'>', &mut Vec::new()), Ok(1..)) {
                break;
            }
            _ = terminal.write_all(text.as_bytes());
        }
    };
    std::thread::spawn(type_input);
    let status = tokio::time::timeout(std::time::Duration::from_secs(30), shell.wait()).await;
    assert!(status.expect("the shell has not exited").unwrap().success());
}

#[tokio::test]
async fn a_script_stores_the_same_text_through_every_path() {
    let cluster = TestCluster::start_with_source(APPLICATION, &["--nodes", "4", "--sites", "4"]).await;
    let file = tempfile::NamedTempFile::new().unwrap();
    let check_text = async |name: &str, expected: &str| {
        let query = ["sql", "Store", name, "SELECT hex(text) AS text FROM notes", "--format=csv"];
        assert_eq!(
            cluster.run_command(&query).await.expect_success(),
            format!("text\n{expected}\n"),
            "{name}"
        );
    };
    for (value, expected) in [("é\nb", "C3A90A62"), ("é\r\nb", "C3A90D0A62")] {
        let script = format!("CREATE TABLE notes (text);\nINSERT INTO notes VALUES ('{value}');\n");
        let windows_script = format!("\u{feff}{}", script.replace('\n', "\r\n"));
        let utf16_script: Vec<u8> = windows_script.encode_utf16().flat_map(u16::to_le_bytes).collect();
        for (index, bytes) in
            [script.as_bytes(), windows_script.as_bytes(), &utf16_script].into_iter().enumerate()
        {
            std::fs::write(&file, bytes).unwrap();
            let [import, input, argument] =
                ["import", "input", "argument"].map(|path| format!("{path}-{expected}-{index}"));
            let import_arguments = ["entity", "import", "Store", &import, file.path().to_str().unwrap()];
            cluster.run_command(&import_arguments).await.expect_success();
            check_text(&import, expected).await;
            let mut command = cluster.create_command(&["sql", "Store", &input]);
            assert!(command.stdin(File::open(&file).unwrap()).output().await.unwrap().status.success());
            check_text(&input, expected).await;
            if let Ok(text) = str::from_utf8(bytes) {
                cluster.run_command(&["sql", "Store", &argument, text]).await.expect_success();
                check_text(&argument, expected).await;
            }
        }
    }
    let pasted_text = "\u{feff}CREATE TABLE notes (text);\r\nINSERT INTO notes VALUES ('é\r\nb');\r\n";
    run_shell(&cluster, "shell", "xterm", &format!("\x1b[200~{pasted_text}\x1b[201~\r")).await;
    check_text("shell", "C3A90A62").await;
}

#[tokio::test]
async fn the_shell_starts_with_foreign_keys_on_and_keeps_its_pragma() {
    let cluster = TestCluster::start_with_source(APPLICATION, &["--nodes", "4", "--sites", "4"]).await;
    let tables = "CREATE TABLE parents (id PRIMARY KEY); INSERT INTO parents VALUES (1);
        CREATE TABLE children (id REFERENCES parents ON DELETE CASCADE); INSERT INTO children VALUES (1)";
    for (first_line, expected_count) in [("SELECT 1;", 0), ("PRAGMA foreign_keys = OFF;", 1)] {
        cluster.run_command(&["sql", "Store", first_line, tables]).await.expect_success();
        let input = format!("{first_line}\nINSERT INTO parents VALUES (2);\nDROP TABLE parents;\n");
        run_shell(&cluster, first_line, "dumb", &input).await;
        let sql = "SELECT count(*) AS children, (SELECT count(*) FROM sqlite_schema WHERE name = 'parents') AS parents FROM children";
        let output = cluster.run_command(&["sql", "Store", first_line, sql, "--format=csv"]).await;
        assert_eq!(output.expect_success(), format!("children,parents\n{expected_count},0\n"));
    }
}
