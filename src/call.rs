//! `pindb call`.

use std::io::Write;

use anyhow::Context;
use pindb_client::{CallResponse, RawJson};

use crate::connection::{ConnectionOptions, EntityOptions};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    entity: EntityOptions,
    /// The method to call
    method: String,
    /// The method's arguments, each a JSON value or else plain text: 12 Ada '"12"' '{"a": 1}'
    #[arg(allow_negative_numbers = true)]
    arguments: Vec<String>,
    /// Print the whole response, with the entity's sequence
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Box<ConnectionOptions>,
}

/// Keeps JSON as it was typed, so that no number is rounded.
pub fn parse_argument(text: &str) -> anyhow::Result<RawJson> {
    match serde_json::from_str(text) {
        Err(_) if !text.starts_with(['{', '[', '"']) => Ok(serde_json::from_value(text.into())?),
        result => result.with_context(|| format!("the argument {text} is not valid JSON")),
    }
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let values =
        arguments.arguments.iter().map(|text| parse_argument(text)).collect::<anyhow::Result<Vec<_>>>()?;
    let entity = arguments.entity.get_entity(&arguments.connection.connect()?)?;
    let response: CallResponse<RawJson> = entity
        .call_with_options(&arguments.method, values, &arguments.entity.build_request_options())
        .await?;
    let output = if arguments.json { serde_json::to_string(&response)? } else { response.result.to_string() };
    Ok(writeln!(std::io::stdout(), "{output}")?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn arguments_are_json_or_text() {
        for (text, expected) in
            [("12", "12"), ("12A", r#""12A""#), ("99999999999999999999", "99999999999999999999")]
        {
            assert_eq!(parse_argument(text).unwrap().get(), expected);
        }
        let json = r#"{"$serde_json::private::RawValue": "1"}"#;
        assert_eq!(parse_argument(json).unwrap().get(), json);
        assert!(parse_argument("{seat: 1}").is_err());
    }
}
