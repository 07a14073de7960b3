//! `pindb sql`.

use std::io::IsTerminal;

use anyhow::Context;
use pindb_client::{SqlValue, Statement, format_entity_path};
use pindb_runtime::{DeclaredTransaction, parse_transaction_control};
use pindb_storage::split_first_statement;

use crate::connection::{ConnectionOptions, EntityOptions};
use output::{OutputFormat, has_printed_result, print_response};
use reader::read_script;
use script::split_statements;

pub mod dump;
pub mod output;
mod reader;
mod script;
mod shell;
mod stream;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    entity: EntityOptions,
    /// Statements to run as one transaction [default: standard input, or a shell on a terminal]
    sql: Option<String>,
    /// Values for a single statement's parameters, each a JSON value or else plain text
    #[arg(allow_negative_numbers = true)]
    parameters: Vec<String>,
    #[arg(long, default_value = "table")]
    format: OutputFormat,
    #[command(flatten)]
    connection: Box<ConnectionOptions>,
}

fn parse_parameter(text: &str) -> anyhow::Result<SqlValue> {
    Ok(match crate::call::parse_argument(text)?.get() {
        json @ ("true" | "false") => (json == "true").into(),
        // serde_json would round an integer of more than 64 bits to a real.
        json if json.bytes().all(|byte| byte == b'-' || byte.is_ascii_digit()) => {
            SqlValue::Integer(json.parse().with_context(|| {
                format!("it does not fit a signed 64-bit integer; write '\"{json}\"' for text")
            })?)
        }
        json => serde_json::from_str(json)?,
    })
}

pub fn parse_parameters(texts: &[String]) -> anyhow::Result<Vec<SqlValue>> {
    let describe_error = |text| format!("the parameter {text} is not an SQL value");
    texts.iter().map(|text| parse_parameter(text).with_context(|| describe_error(text))).collect()
}

fn parse_script(script: &str, parameters: &[String]) -> anyhow::Result<Vec<Statement>> {
    let (complete, remainder) = split_statements(script);
    let texts = complete.into_iter().chain(remainder.filter(|sql| split_first_statement(sql).is_some()));
    let mut statements: Vec<Statement> = texts.map(Statement::new).collect();
    anyhow::ensure!(!statements.is_empty(), "the input contains no SQL statement");
    let mut transaction = DeclaredTransaction::default();
    let mut controls = statements.iter().filter_map(|statement| parse_transaction_control(&statement.sql));
    controls.try_for_each(|control| transaction.track_control(control))?;
    transaction.check_ended()?;
    let mut queries: Vec<_> =
        statements.iter_mut().filter(|statement| has_printed_result(&statement.sql)).collect();
    anyhow::ensure!(parameters.is_empty() || queries.len() == 1, "parameters need a single statement");
    if let [query] = &mut queries[..] {
        query.params = parse_parameters(parameters)?;
    }
    Ok(statements)
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let EntityOptions { class, name, idempotency_key, .. } = &arguments.entity;
    let client = arguments.connection.connect()?;
    let options = arguments.entity.build_request_options();
    let script = match arguments.sql {
        Some(sql) => read_script(sql.as_bytes())?,
        None if std::io::stdin().is_terminal() => {
            anyhow::ensure!(
                idempotency_key.is_none(),
                "--idempotency-key applies to one request, not to a shell"
            );
            anyhow::ensure!(
                !arguments.entity.is_stale_read(),
                "--max-staleness-ms applies to one request, not to a shell"
            );
            let stream = stream::Stream::new(client, format_entity_path(class, name)?, options);
            return shell::run_shell(stream, arguments.format, &format!("{class}/{}", name.escape_debug()))
                .await;
        }
        None => read_script(std::io::stdin()).context("cannot read SQL from standard input")?,
    };
    let statements = parse_script(&script, &arguments.parameters)?;
    let result = arguments.entity.get_entity(&client)?.execute_sql_with_options(&statements, &options).await;
    // The dumps of the `sqlite3` shell and of Python open their transaction with exactly this text.
    if result.is_err() && statements.iter().take(2).any(|statement| statement.sql == "BEGIN TRANSACTION;") {
        eprintln!("If the script is the dump of a whole database, load it with `pindb entity import`.");
    }
    print_response(statements.iter().map(|statement| &statement.sql), result?, arguments.format)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_integer_parameter_is_exact_or_refused() {
        let parse =
            |text: &str| parse_script("SELECT ?", &[text.into()]).map(|mut list| list[0].params.remove(0));
        for text in ["89014103211118510720", "9223372036854775808", "-9223372036854775809"] {
            assert!(parse(text).is_err(), "{text}");
        }
        assert_eq!(parse("-9223372036854775808").unwrap(), SqlValue::Integer(i64::MIN));
        assert_eq!(parse("1e20").unwrap(), SqlValue::Real(1e20));
        assert_eq!(parse("true").unwrap(), SqlValue::Integer(1));
    }
}
