//! `pindb token`.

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
    },
    /// Revoke a token
    Revoke { name: String },
    /// List the tokens and their permissions
    List,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.connection.connect()?;
    let (method, name, body) = match arguments.command {
        Command::Create { name, scope, class, name_prefix } => {
            (Method::POST, name, Some(json!({ "scopes": scope, "class": class, "name_prefix": name_prefix })))
        }
        Command::Revoke { name } => (Method::DELETE, name, None),
        Command::List => {
            let response: Value = client.request_json(Method::GET, "/v1/tokens", None).await?;
            let rows = response["tokens"].as_object().into_iter().flatten().map(|(name, token)| {
                [&json!(name), &token["scopes"], &token["class"], &token["name_prefix"]].map(format_value)
            });
            print_table(["NAME", "SCOPES", "CLASS", "NAME PREFIX"], rows);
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
