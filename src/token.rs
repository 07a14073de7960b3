//! `pindb token`.

use anyhow::Context;
use jiff::{Span, Timestamp, tz::TimeZone};
use pindb_client::{Method, encode_path_segment};
use serde_json::{Value, json};

use crate::connection::ConnectionOptions;
use crate::output::{format_time, format_value, print_table, report_pending_nodes};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    connection: ConnectionOptions,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Create a token and print it. It cannot be shown again
    Create {
        name: String,
        /// What the token may do; repeat it or separate with commas for several
        #[arg(long, required = true, value_delimiter = ',', value_parser = ["call", "sql-read", "sql", "deploy", "admin"])]
        scope: Vec<String>,
        /// Restrict the token to one class
        #[arg(long)]
        class: Option<String>,
        /// Restrict the token to the entities whose names start with this text
        #[arg(long, value_name = "PREFIX")]
        name_prefix: Option<String>,
        /// Restrict calls to these methods; repeat it or separate with commas. `fetch` allows WebSockets
        #[arg(long, value_delimiter = ',')]
        method: Option<Vec<String>>,
        /// The time after which the token is invalid, such as 15m, 12h or 90d
        #[arg(long, value_name = "DURATION")]
        expires_in: Option<Span>,
    },
    /// Revoke a token
    Revoke { name: String },
    /// List the tokens and their permissions
    List,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.connection.connect()?;
    let (method, name, body) = match arguments.command {
        Command::Create { name, scope, class, name_prefix, method, expires_in } => {
            let mut permissions = json!({ "scopes": scope, "class": class, "name_prefix": name_prefix });
            if let Some(methods) = method {
                permissions["methods"] = methods.iter().map(|method| method.trim()).collect();
            }
            if let Some(lifetime) = expires_in {
                let description: Value = client.request_json(Method::GET, "/v1/token", None).await?;
                let time_ms =
                    description["time_ms"].as_i64().context("GET /v1/token has returned no time_ms")?;
                let now = Timestamp::from_millisecond(time_ms)?;
                let expiry_time = now.to_zoned(TimeZone::UTC).checked_add(lifetime)?;
                permissions["expiry_time_ms"] = expiry_time.timestamp().as_millisecond().into();
            }
            (Method::POST, name, Some(permissions))
        }
        Command::Revoke { name } => (Method::DELETE, name, None),
        Command::List => {
            let response: Value = client.request_json(Method::GET, "/v1/tokens", None).await?;
            let rows = response["tokens"].as_object().into_iter().flatten().map(|(name, token)| {
                let expiry_time = json!(token["expiry_time_ms"].as_u64().map(format_time));
                [
                    &json!(name),
                    &token["scopes"],
                    &token["class"],
                    &token["name_prefix"],
                    &token["methods"],
                    &expiry_time,
                ]
                .map(format_value)
            });
            print_table(["NAME", "SCOPES", "CLASS", "NAME PREFIX", "METHODS", "EXPIRES"], rows);
            return Ok(());
        }
    };
    let path = format!("/v1/tokens/{}", encode_path_segment(&name)?);
    let response: Value = client.request_json(method, &path, body.as_ref()).await?;
    if let Some(token) = response["token"].as_str() {
        println!("{token}");
    }
    report_pending_nodes(&response);
    Ok(())
}
