//! `pindb recovery`.

use pindb_client::{Method, encode_path_segment};
use serde_json::Value;

use crate::connection::ConnectionOptions;
use crate::output::{format_time, format_value};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    connection: ConnectionOptions,
}

#[derive(clap::Subcommand)]
enum Command {
    /// List the recoveries that cannot finish, with what blocks them and what to do
    List,
    /// Close a log with what its remaining relays hold. Acknowledged writes that they lack are lost for good
    AcceptLoss {
        /// The log's id, from `pindb recovery list`
        log_id: String,
    },
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.connection.connect()?;
    match arguments.command {
        Command::List => {
            let response: Value = client.request_json(Method::GET, "/v1/recoveries", None).await?;
            let recoveries = response["recoveries"].as_array().map_or(&[][..], Vec::as_slice);
            if recoveries.is_empty() {
                println!("No recovery is blocked.");
            }
            for recovery in recoveries {
                let [log_id, writer, reporter, message] =
                    ["log_id", "writer", "reporter", "message"].map(|field| format_value(&recovery[field]));
                let time = format_time(recovery["report_time_ms"].as_u64().unwrap_or_default());
                println!("Log {log_id} of host {writer}, last tried by {reporter} at {time}:\n  {message}");
            }
        }
        Command::AcceptLoss { log_id } => {
            let path = format!("/v1/recoveries/{}/accept-loss", encode_path_segment(&log_id)?);
            let response: Value = client.request_json(Method::POST, &path, None).await?;
            println!(
                "Closed log {log_id} at batch {}. Other hosts now take over its partitions.",
                response["end_index"]
            );
        }
    }
    Ok(())
}
