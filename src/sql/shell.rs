//! The interactive SQL shell.

use anyhow::{anyhow, bail, ensure};
use clap::ValueEnum;
use pindb_runtime::{DeclaredTransaction, parse_transaction_control};
use rustyline::error::ReadlineError;

use super::output::{OutputFormat, print_response};
use super::script::split_statements;
use super::stream::Stream;

const HELP: &str = "\
Statements end with a semicolon. Those of a transaction run together when it ends, and an error rolls it back.
.tables                 list the tables and views
.schema [TABLE]         show the CREATE statements
.mode table|csv|json    set the output format
.quit                   exit";

const SCHEMA_OBJECTS: &str =
    "FROM main.sqlite_schema WHERE name NOT GLOB 'sqlite_*' AND tbl_name NOT GLOB '_pindb_*'";

struct Shell {
    stream: Stream,
    format: OutputFormat,
    transaction: DeclaredTransaction,
    /// The statements of the open transaction. Buffering them keeps an idle shell from blocking the entity.
    buffered_statements: Vec<String>,
}

impl Shell {
    async fn execute_statements(&mut self, statements: &[String]) -> anyhow::Result<()> {
        print_response(statements.iter(), self.stream.execute_statements(statements).await?, self.format)
    }

    async fn submit_statements(&mut self, statements: &[&str]) -> anyhow::Result<()> {
        for &sql in statements {
            if let Some(control) = parse_transaction_control(sql) {
                // The entity reports the same error when it runs the statement, and then rolls the transaction back.
                _ = self.transaction.track_control(control);
            }
            self.buffered_statements.push(sql.into());
            if !self.transaction.is_open() {
                let statements = std::mem::take(&mut self.buffered_statements);
                self.execute_statements(&statements).await?;
            }
        }
        Ok(())
    }

    async fn run_command(&mut self, words: &[&str]) -> anyhow::Result<()> {
        match words {
            [".help"] => println!("{HELP}"),
            [".mode", name] => {
                self.format = OutputFormat::from_str(name, true).map_err(|message| anyhow!(message))?
            }
            [".tables"] => {
                let sql =
                    format!("SELECT name, type {SCHEMA_OBJECTS} AND type IN ('table', 'view') ORDER BY name");
                self.execute_statements(&[sql]).await?;
            }
            [".schema"] | [".schema", _] => {
                let pattern = words.get(1).unwrap_or(&"%").replace('\'', "''");
                let sql = format!(
                    "SELECT sql {SCHEMA_OBJECTS} AND tbl_name LIKE '{pattern}' ORDER BY tbl_name, rowid"
                );
                self.execute_statements(&[sql]).await?;
            }
            _ => bail!("unknown command {:?}; see .help", words.join(" ")),
        }
        Ok(())
    }
}

pub async fn run_shell(mut stream: Stream, format: OutputFormat, label: &str) -> anyhow::Result<()> {
    stream.execute_statements(&[]).await?;
    let mut shell =
        Shell { stream, format, transaction: Default::default(), buffered_statements: Vec::new() };
    let mut editor = rustyline::DefaultEditor::new()?;
    let mut input = String::new();
    println!("Connected to {label}. Enter .help for help.");
    loop {
        let marker = if shell.transaction.is_open() { "*" } else { "" };
        let line = match editor
            .readline(&format!("{}{marker}> ", if input.is_empty() { label } else { "   ..." }))
        {
            Ok(line) => line,
            Err(ReadlineError::Interrupted) => {
                input.clear();
                continue;
            }
            Err(ReadlineError::Eof) => break,
            Err(error) => return Err(error.into()),
        };
        let result = if input.is_empty() && line.trim_start().starts_with('.') {
            editor.add_history_entry(&line)?;
            match &line.split_whitespace().collect::<Vec<_>>()[..] {
                [".quit" | ".exit"] => break,
                words => shell.run_command(words).await,
            }
        } else {
            let text = format!("{input}{line}\n");
            let (statements, remainder) = split_statements(&text);
            input = remainder.unwrap_or_default().to_owned();
            editor.add_history_entry(statements.join(" "))?;
            shell.submit_statements(&statements).await
        };
        if let Err(error) = result {
            input.clear();
            eprintln!("error: {error:#}");
        }
    }
    ensure!(!shell.transaction.is_open(), "the open transaction was discarded");
    Ok(())
}
