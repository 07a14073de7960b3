//! `pindb deploy`, `pindb deployments` and `pindb rollback`.

use std::path::PathBuf;

use pindb_client::Method;
use serde_json::Value;

use crate::connection::ConnectionOptions;
use crate::output::{format_time, format_value, print_table, report_pending_nodes};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Validate an application and make it the cluster's current one
    Deploy {
        /// The directory that contains pindb.toml
        #[arg(default_value = ".")]
        directory: PathBuf,
        /// Proceed although a class with entities is missing, or has changed or removed a deployed migration
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        connection: ConnectionOptions,
    },
    /// List the recent deployments
    Deployments(ConnectionOptions),
    /// Deploy the code of an earlier deployment again
    Rollback {
        /// The deployment's id [default: the latest with other code that was not rolled back]
        id: Option<u64>,
        /// Proceed although the code lacks a class or a migration that entities have
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        connection: ConnectionOptions,
    },
}

pub async fn run(command: Command) -> anyhow::Result<()> {
    let (connection, path, body) = match command {
        Command::Deployments(connection) => return list_deployments(connection).await,
        Command::Deploy { directory, force, connection } => {
            let bundle = pindb_javascript::bundle_application(&directory)?;
            (connection, format!("/v1/deployments?force={force}"), Some(serde_json::to_value(bundle)?))
        }
        Command::Rollback { id, force, connection } => {
            let id_parameter = id.map(|id| format!("&id={id}")).unwrap_or_default();
            (connection, format!("/v1/deployments/rollback?force={force}{id_parameter}"), None)
        }
    };
    let response: Value = connection.connect()?.request_json(Method::POST, &path, body.as_ref()).await?;
    let deployment = &response["deployment"];
    println!("Deployment {} is live, with the classes {}.", deployment["id"], format_classes(deployment));
    for (class, reason) in response["shared_classes"].as_object().into_iter().flatten() {
        println!("The calls of {class} share an instance, because {}.", format_value(reason));
    }
    report_pending_nodes(&response);
    Ok(())
}

async fn list_deployments(connection: ConnectionOptions) -> anyhow::Result<()> {
    let response: Value = connection.connect()?.request_json(Method::GET, "/v1/deployments", None).await?;
    let rows = response["deployments"].as_array().into_iter().flatten().map(|deployment| {
        [
            format_value(&deployment["id"]),
            format_time(deployment["time_ms"].as_u64().unwrap_or_default()),
            format!("{:.12}", format_value(&deployment["bundle_hash"])),
            format_value(&deployment["rollback_to"]),
            format_classes(deployment),
        ]
    });
    print_table(["ID", "TIME", "BUNDLE", "ROLLBACK TO", "CLASSES"], rows);
    Ok(())
}

fn format_classes(deployment: &Value) -> String {
    let classes = deployment["classes"].as_object().into_iter().flatten();
    classes.map(|(class, _)| class.as_str()).collect::<Vec<_>>().join(", ")
}
