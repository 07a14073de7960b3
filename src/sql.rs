//! `pindb sql`.

use std::io::IsTerminal;

use anyhow::Context;
use pindb_client::{SqlValue, Statement};
use pindb_runtime::{TransactionControl, parse_transaction_control};

use crate::connection::{ConnectionOptions, EntityOptions};
use output::{OutputFormat, print_response};
use script::split_statements;

mod output;
mod script;
mod shell;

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

fn parse_script(script: &str, parameters: &[String]) -> anyhow::Result<Vec<Statement>> {
    // SQLite ends a line comment only at LF, so the comment would silently include the rest of the script.
    anyhow::ensure!(
        script.contains('\n')
            || script.trim_end().split_once("--").is_none_or(|(_, tail)| !tail.contains('\r')),
        "the script's lines end with CR, which does not end a -- comment; save it with LF or CRLF line endings"
    );
    let (complete, remainder) = split_statements(script.trim_start_matches('\u{feff}'));
    let mut statements: Vec<Statement> = complete
        .into_iter()
        .chain(remainder)
        // The whole script is one transaction, which contains those that it declares.
        .filter(|sql| {
            !matches!(
                parse_transaction_control(sql).map(|(control, _)| control),
                Some(TransactionControl::Begin { read_only: false } | TransactionControl::Commit)
            )
        })
        .map(Statement::new)
        .collect();
    anyhow::ensure!(!statements.is_empty(), "the input contains no SQL statement");
    anyhow::ensure!(parameters.is_empty() || statements.len() == 1, "parameters need a single statement");
    for text in parameters {
        let value: SqlValue = serde_json::from_str(crate::call::parse_argument(text)?.get())
            .with_context(|| format!("the parameter {text} is not an SQL value"))?;
        statements[0].params.push(value);
    }
    Ok(statements)
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let EntityOptions { class, name, idempotency_key, .. } = &arguments.entity;
    let entity = arguments.connection.connect()?.get_entity(class, name)?;
    let options = arguments.entity.build_request_options();
    let script = match arguments.sql {
        Some(sql) => sql,
        None if std::io::stdin().is_terminal() => {
            anyhow::ensure!(
                idempotency_key.is_none(),
                "--idempotency-key applies to one request, not to a shell"
            );
            return shell::run_shell(
                entity,
                options,
                arguments.format,
                &format!("{class}/{}", name.escape_debug()),
            )
            .await;
        }
        None => std::io::read_to_string(std::io::stdin()).context("cannot read SQL from standard input")?,
    };
    let response =
        entity.execute_sql_with_options(&parse_script(&script, &arguments.parameters)?, &options).await?;
    print_response(&response, arguments.format)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn comment_in_a_script_with_cr_line_endings_is_rejected() {
        let lines = ["DELETE FROM holds -- expired", "WHERE seat = 1;", "SELECT 1;"];
        let error = parse_script(&lines.join("\r"), &[]).unwrap_err();
        assert!(error.to_string().contains("lines end with CR"), "{error}");
        for script in [&lines.join("\n"), &lines.join("\r\n"), "SELECT 1;\rSELECT 2; -- end\r"] {
            assert_eq!(parse_script(script, &[]).unwrap().len(), 2, "{script:?}");
        }
    }
}
