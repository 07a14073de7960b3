//! `pindb secret`.

use std::io::IsTerminal;

use anyhow::{Context, ensure};
use pindb_client::{Method, encode_path_segment};
use serde_json::{Value, json};

use crate::connection::ConnectionOptions;
use crate::output::{format_value, print_table, report_pending_nodes};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    connection: ConnectionOptions,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Set `env.NAME` to the UTF-8 text on standard input, without its byte order mark and final line break
    Put { name: String },
    /// Remove a secret
    Delete { name: String },
    /// List the names of the secrets
    List,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.connection.connect()?;
    let (method, name, body) = match arguments.command {
        Command::Put { name } => (Method::PUT, name, Some(json!({ "value": read_value()? }))),
        Command::Delete { name } => (Method::DELETE, name, None),
        Command::List => {
            let response: Value = client.request_json(Method::GET, "/v1/secrets", None).await?;
            print_table(
                ["NAME"],
                response["secrets"].as_array().into_iter().flatten().map(|name| [format_value(name)]),
            );
            return Ok(());
        }
    };
    let path = format!("/v1/secrets/{}", encode_path_segment(&name)?);
    report_pending_nodes(&client.request_json(method, &path, body.as_ref()).await?);
    Ok(())
}

fn read_value() -> anyhow::Result<String> {
    if std::io::stdin().is_terminal() {
        eprintln!("Type the value, then Enter and Ctrl-D:");
    }
    let text = std::io::read_to_string(std::io::stdin()).context("cannot read standard input as UTF-8")?;
    let value = parse_value(&text)?;
    if let Some(warning) = describe_likely_mistake(value) {
        eprintln!("warning: {warning}");
    }
    Ok(value.into())
}

fn parse_value(text: &str) -> anyhow::Result<&str> {
    ensure!(
        !text.contains('\0'),
        "standard input has a NUL character, as UTF-16 text has; expected UTF-8 text"
    );
    let text = text.strip_prefix('\u{feff}').unwrap_or(text);
    Ok(text.strip_suffix("\r\n").or(text.strip_suffix(['\n', '\r'])).unwrap_or(text))
}

/// Such a value may be intended, so it is stored as it is.
fn describe_likely_mistake(value: &str) -> Option<&'static str> {
    if value.is_empty() {
        return Some("the value is empty");
    }
    (value.trim() != value)
        .then_some("the value starts or ends with white space or a blank line, which is part of the secret")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_empty_or_padded_value_is_pointed_out() {
        for (text, expected) in
            [("key\r", false), ("a\nb\n", false), ("key \n", true), ("key\n\n", true), ("", true)]
        {
            assert_eq!(describe_likely_mistake(parse_value(text).unwrap()).is_some(), expected, "{text:?}");
        }
    }

    #[test]
    fn a_value_has_no_byte_order_mark_and_is_not_utf_16() {
        assert_eq!(parse_value("\u{feff}key-1\r\n").unwrap(), "key-1");
        assert!(parse_value("k\0e\0y\0").unwrap_err().to_string().contains("UTF-16"));
    }
}
