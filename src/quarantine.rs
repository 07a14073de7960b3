//! `pindb quarantine`.

use pindb_client::{Method, format_entity_path};
use serde_json::Value;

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
    /// List the quarantined entities and the recorded crashes
    List,
    /// Stop an entity's calls, SQL, alarms, timers and incoming messages for a repair
    Add { class: String, name: String },
    /// End an entity's quarantine and delete its recorded crashes, so that its code runs again
    Release { class: String, name: String },
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.connection.connect()?;
    match arguments.command {
        Command::List => {
            let response: Value = client.request_json(Method::GET, "/v1/quarantine", None).await?;
            let rows = response["entities"].as_array().into_iter().flatten().flat_map(|entity| {
                let crashes = entity["crashes"].as_array().filter(|crashes| !crashes.is_empty());
                let crashes = crashes.map_or(std::slice::from_ref(&Value::Null), Vec::as_slice);
                crashes.iter().map(|crash| format_row(entity, crash))
            });
            print_table(
                ["CLASS", "NAME", "QUARANTINED", "CRASH TIME", "NODE", "SIGNAL", "SQL REQUEST"],
                rows,
            );
        }
        Command::Add { class, name } => {
            let path = format_entity_path(&class, &name)? + "/quarantine";
            report_pending_nodes(&client.request_json(Method::PUT, &path, None).await?);
        }
        Command::Release { class, name } => {
            let path = format_entity_path(&class, &name)? + "/quarantine";
            report_pending_nodes(&client.request_json(Method::DELETE, &path, None).await?);
        }
    }
    Ok(())
}

fn format_row(entity: &Value, crash: &Value) -> [String; 7] {
    let [class, name, is_quarantined] =
        ["class", "name", "is_quarantined"].map(|field| format_value(&entity[field]));
    let [node, signal, is_sql] = ["node", "signal", "is_sql"].map(|field| format_value(&crash[field]));
    let time = crash["time_ms"].as_u64().map_or_else(|| format_value(&Value::Null), format_time);
    [class, name, is_quarantined, time, node, signal, is_sql]
}
