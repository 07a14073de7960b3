//! Converts a SQL dump into a SQLite file for `pindb entity import`.
//!
//! The dump runs on a local connection, so neither the size of a request nor that of a commit limits it, and it may
//! write to `sqlite_schema` and to shadow tables, as the dump of a virtual table does. The owner validates the file.

use std::collections::HashSet;
use std::io::{BufRead, BufReader, Read};
use std::path::Path;

use anyhow::{Context, anyhow, ensure};
use pindb_storage::{
    install_math_functions, quote_identifier, split_first_statement, tokenize_sql, unquote_name,
};
use rusqlite::Connection;
use rusqlite::limits::Limit;
use tempfile::NamedTempFile;

use super::reader::ScriptReader;

const SQLITE_MAGIC: &[u8] = b"SQLite format 3\0";
const MIN_BUFFER_BYTES: usize = 1 << 20;

/// Returns `None` if the file at `path` is already a SQLite database.
pub fn convert_dump(path: &Path) -> anyhow::Result<Option<NamedTempFile>> {
    let mut input = BufReader::new(std::fs::File::open(path)?);
    if input.fill_buf()?.starts_with(SQLITE_MAGIC) {
        return Ok(None);
    }
    let database_file = NamedTempFile::new()?;
    load_dump(input, &Connection::open(database_file.path())?)
        .context("it is neither a SQLite 3 database nor a complete SQL dump")?;
    check_full_text_indexes(&Connection::open(database_file.path())?)?;
    Ok(Some(database_file))
}

/// A dump renumbers the rows of a table without an `INTEGER PRIMARY KEY`, but not their entries in a full-text index.
fn check_full_text_indexes(connection: &Connection) -> anyhow::Result<()> {
    const LIST_INDEXES: &str = "SELECT name, sql LIKE '%fts5%' FROM sqlite_schema
        WHERE type = 'table' AND rootpage = 0 AND sql LIKE '%fts%content%=%'";
    let mut statement = connection.prepare(LIST_INDEXES)?;
    let indexes: Vec<(String, bool)> =
        statement.query_map([], |row| row.try_into())?.collect::<Result<_, _>>()?;
    for (name, is_fts5) in indexes {
        let table = quote_identifier(&name);
        let sql = match is_fts5 {
            true => format!("INSERT INTO {table} ({table}, rank) VALUES ('integrity-check', 1)"),
            false => format!("INSERT INTO {table} ({table}) VALUES ('integrity-check')"),
        };
        // An index that cannot be checked, such as one without content, gives another error.
        let error_code = connection.execute(&sql, []).err().and_then(|error| error.sqlite_error_code());
        ensure!(
            error_code != Some(rusqlite::ErrorCode::DatabaseCorrupt),
            "the full-text index {table} does not match its content table; create the dump with \
             `.dump --preserve-rowids`, or import the database file"
        );
    }
    Ok(())
}

fn load_dump(input: impl Read, connection: &Connection) -> anyhow::Result<()> {
    // `ATTACH` and `VACUUM INTO` would let the dump write other files.
    connection.set_limit(Limit::SQLITE_LIMIT_ATTACHED, 0)?;
    install_math_functions(connection)?;
    connection
        .execute_batch("PRAGMA foreign_keys = OFF; PRAGMA synchronous = OFF; PRAGMA cache_size = -65536")?;
    let mut reader = ScriptReader::new(input)?;
    let mut loader = DumpLoader::default();
    let (mut buffer, mut flush_bytes) = (String::new(), MIN_BUFFER_BYTES);
    while reader.append_line(&mut buffer)? {
        if buffer.len() >= flush_bytes {
            buffer.drain(..loader.load_statements(connection, &buffer, false)?);
            // Doubling keeps the time linear in the length of a statement that spans many lines.
            flush_bytes = MIN_BUFFER_BYTES.max(2 * buffer.len());
        }
    }
    loader.load_statements(connection, &buffer, true)?;
    ensure!(connection.is_autocommit(), "it ends before its COMMIT");
    // A dump that was cut off before its BEGIN, or that ends with ROLLBACK, must not erase a database.
    let has_schema = connection.prepare("SELECT 1 FROM sqlite_schema")?.exists([])?;
    ensure!(has_schema, "it commits no SQL statement that creates a table");
    loader.sequence_statements.iter().try_for_each(|sql| execute_statement(connection, sql))?;
    // The dump may have selected WAL mode, and only the main file is uploaded.
    execute_statement(connection, "PRAGMA journal_mode = DELETE")
}

#[derive(Default)]
struct DumpLoader {
    loaded_line_count: usize,
    /// The virtual tables that the dump has inserted into `sqlite_schema`.
    virtual_tables: HashSet<String>,
    sequence_statements: Vec<String>,
}

impl DumpLoader {
    /// Runs the statements of `text`, and returns their length. Unless `is_end`, the last one may be incomplete.
    fn load_statements(
        &mut self,
        connection: &Connection,
        text: &str,
        is_end: bool,
    ) -> anyhow::Result<usize> {
        let count_lines = |end: usize| text[..end].matches('\n').count();
        let mut offset = 0;
        while let Some((sql, tail)) = split_first_statement(&text[offset..])
            && (is_end || !tail.is_empty())
        {
            offset = text.len() - tail.len();
            self.load_statement(connection, sql).with_context(|| {
                format!("line {}", self.loaded_line_count + count_lines(offset - sql.len()) + 1)
            })?;
        }
        self.loaded_line_count += count_lines(offset);
        Ok(offset)
    }

    /// The special cases are statements of Python's `iterdump` that SQLite itself cannot run.
    fn load_statement(&mut self, connection: &Connection, sql: &str) -> anyhow::Result<()> {
        const FIND_SHADOW_TABLE: &str = "SELECT 1 FROM pragma_table_list(?) WHERE type = 'shadow'";
        const LIST_VIRTUAL_TABLES: &str =
            "SELECT name FROM sqlite_schema WHERE type = 'table' AND rootpage = 0";
        let mut tokens = tokenize_sql(sql);
        match std::array::from_fn(|_| tokens.next().unwrap_or_default()) {
            // Tables are in name order, so these can precede the AUTOINCREMENT tables that they describe.
            ["DELETE" | "INSERT", _, "\"sqlite_sequence\""] => self.sequence_statements.push(sql.into()),
            ["INSERT", "INTO", "sqlite_master"] => {
                execute_statement(connection, sql)?;
                let mut statement = connection.prepare(LIST_VIRTUAL_TABLES)?;
                self.virtual_tables = statement.query_map([], |row| row.get(0))?.collect::<Result<_, _>>()?;
            }
            // The same rows follow in the shadow tables.
            ["INSERT", "INTO", table]
                if !self.virtual_tables.is_empty() && self.virtual_tables.contains(&*unquote_name(table)) => {
            }
            // After `CREATE VIRTUAL TABLE`, the shadow tables exist. The savepoint flushes the module's pending writes.
            ["CREATE", "TABLE", table]
                if connection.prepare(FIND_SHADOW_TABLE)?.exists([&*unquote_name(table)])? =>
            {
                let table = quote_identifier(&unquote_name(table));
                connection.execute_batch(&format!("SAVEPOINT flush; RELEASE flush; DELETE FROM {table}"))?;
            }
            _ => execute_statement(connection, sql)?,
        }
        Ok(())
    }
}

fn execute_statement(connection: &Connection, sql: &str) -> anyhow::Result<()> {
    let run_sql = |sql: &str| connection.prepare(sql)?.query_map([], |_| Ok(()))?.collect::<Result<(), _>>();
    let message = match run_sql(sql) {
        Ok(()) => return Ok(()),
        // The full text of this variant repeats the SQL.
        Err(rusqlite::Error::SqlInputError { msg: message, .. }) => message,
        Err(error) => error.to_string(),
    };
    match message.as_str() {
        // SQLite keeps these tables after the last table that used them has been dropped, or no longer reads them.
        "no such table: sqlite_sequence" | "no such table: sqlite_stat2" | "no such table: sqlite_stat3" => {
            Ok(())
        }
        // Older versions of SQLite's `quote()` write an infinite REAL as a bare word.
        "no such column: Inf" => Ok(run_sql(&replace_infinity(sql))?),
        _ => Err(anyhow!("{:.200}", crate::output::escape_control_characters(&message))),
    }
}

fn replace_infinity(sql: &str) -> String {
    let (mut tokens, mut output, mut offset) = (tokenize_sql(sql), String::new(), 0);
    while let Some(token) = tokens.find(|token| *token == "Inf") {
        output.extend([&sql[offset..tokens.get_offset() - token.len()], "1e999"]);
        offset = tokens.get_offset();
    }
    output + &sql[offset..]
}

#[test]
fn strings_keep_crlf_in_a_dump_with_a_bare_line_feed() {
    let connection = Connection::open_in_memory().unwrap();
    load_dump(&b"CREATE TABLE t (a);\r\nINSERT INTO t VALUES ('a\r\nb\nc');\r\n"[..], &connection).unwrap();
    assert_eq!(
        connection.query_row("SELECT a FROM t", [], |row| row.get::<_, String>(0)).unwrap(),
        "a\r\nb\nc"
    );
}

#[test]
fn a_dump_that_selects_wal_mode_gives_a_file_in_rollback_mode() {
    let dump = NamedTempFile::new().unwrap();
    std::fs::write(&dump, "PRAGMA journal_mode=WAL;\nCREATE TABLE t AS SELECT 7 AS a;\n").unwrap();
    let file = convert_dump(dump.path()).unwrap().unwrap();
    assert_eq!(std::fs::read(&file).unwrap()[18..20], [1, 1]);
    assert_eq!(Connection::open(&file).unwrap().query_row("SELECT a FROM t", [], |row| row.get(0)), Ok(7));
}

#[test]
fn a_dump_that_renumbers_the_rows_of_a_full_text_index_is_refused() {
    for (module, rowid_column) in [("fts5", "rowid"), ("fts4", "docid")] {
        let convert = |content_rowid: u32| {
            let dump = NamedTempFile::new().unwrap();
            let sql = format!(
                "CREATE TABLE notes (body); INSERT INTO notes (rowid, body) VALUES ({content_rowid}, 'aisle');
                 CREATE VIRTUAL TABLE search USING {module} (body, content='notes');
                 INSERT INTO search ({rowid_column}, body) VALUES (7, 'aisle');
                 CREATE VIRTUAL TABLE terms USING {module} (body, content='');
                 INSERT INTO terms ({rowid_column}, body) VALUES (7, 'aisle');"
            );
            std::fs::write(&dump, sql).unwrap();
            convert_dump(dump.path())
        };
        convert(7).unwrap();
        assert!(convert(1).unwrap_err().to_string().contains("--preserve-rowids"), "{module}");
    }
}
