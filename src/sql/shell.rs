//! The interactive SQL shell.

use anyhow::{anyhow, bail, ensure};
use clap::ValueEnum;
use pindb_client::{Entity, RequestOptions, Statement};
use pindb_runtime::{TransactionControl, parse_transaction_control};
use rustyline::error::ReadlineError;

use super::output::{OutputFormat, print_response};
use super::script::split_statements;

const HELP: &str = "\
Statements end with a semicolon. Those between BEGIN and COMMIT run together at COMMIT.
.tables                 list the tables and views
.schema [TABLE]         show the CREATE statements
.mode table|csv|json    set the output format
.quit                   exit";

const SCHEMA_OBJECTS: &str =
    "FROM sqlite_schema WHERE name NOT GLOB 'sqlite_*' AND tbl_name NOT GLOB '_pindb_*'";

struct Shell {
    entity: Entity,
    options: RequestOptions,
    format: OutputFormat,
    /// The statements since BEGIN. Buffering them keeps an idle shell from blocking the entity.
    transaction: Option<Vec<Statement>>,
}

impl Shell {
    async fn execute_statements(&self, statements: &[Statement]) -> anyhow::Result<()> {
        print_response(&self.entity.execute_sql_with_options(statements, &self.options).await?, self.format)
    }

    async fn submit_statements(&mut self, statements: &[&str]) -> anyhow::Result<()> {
        for sql in statements {
            match (parse_transaction_control(sql).map(|(control, _)| control), &mut self.transaction) {
                (None, None) => self.execute_statements(&[Statement::new(*sql)]).await?,
                (None, Some(buffered)) => buffered.push(Statement::new(*sql)),
                (Some(TransactionControl::Begin { read_only: true }), _) => {
                    bail!("the shell does not support BEGIN READONLY")
                }
                (Some(TransactionControl::Begin { .. }), transaction) => {
                    ensure!(transaction.is_none(), "a transaction is already open");
                    *transaction = Some(Vec::new());
                }
                (Some(control), transaction) => {
                    let Some(buffered) = transaction.take() else { bail!("no transaction is open") };
                    if control == TransactionControl::Commit && !buffered.is_empty() {
                        self.execute_statements(&buffered).await?;
                    }
                }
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
                self.execute_statements(&[Statement::new(sql)]).await?;
            }
            [".schema"] | [".schema", _] => {
                let sql = format!("SELECT sql {SCHEMA_OBJECTS} AND tbl_name LIKE ? ORDER BY tbl_name, rowid");
                self.execute_statements(&[Statement::new(sql).bind(*words.get(1).unwrap_or(&"%"))]).await?;
            }
            _ => bail!("unknown command {:?}; see .help", words.join(" ")),
        }
        Ok(())
    }
}

pub async fn run_shell(
    entity: Entity,
    options: RequestOptions,
    format: OutputFormat,
    label: &str,
) -> anyhow::Result<()> {
    entity.execute_sql_with_options(&[Statement::new("SELECT 1")], &options).await?;
    let mut shell = Shell { entity, options, format, transaction: None };
    let mut editor = rustyline::DefaultEditor::new()?;
    let mut input = String::new();
    println!("Connected to {label}. Enter .help for help.");
    loop {
        let marker = if shell.transaction.is_some() { "*" } else { "" };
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
    if shell.transaction.is_some() {
        eprintln!("The open transaction was discarded.");
    }
    Ok(())
}
