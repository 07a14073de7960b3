//! `pindb deploy`, `pindb deployments` and `pindb rollback`.

mod dry_run;

use std::fmt::Display;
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
        /// Deploy nothing: run the pending migrations on a copy of every entity, and name those that fail
        #[arg(long)]
        dry_run: bool,
        /// Give the code to this share of the entities, until `pindb deployments promote` or `abort`
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..=100))]
        percent: Option<u8>,
        #[command(flatten)]
        connection: ConnectionOptions,
    },
    /// List the recent deployments, or end a partial one
    Deployments {
        #[command(subcommand)]
        action: Option<PartialAction>,
        #[command(flatten)]
        connection: ConnectionOptions,
    },
    /// Deploy the code of an earlier deployment again
    Rollback {
        /// The deployment's id [default: the latest with other code that was not rolled back]
        id: Option<u64>,
        /// Proceed although the code lacks a class or a migration that entities have, and run it on the migrated entities
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        connection: ConnectionOptions,
    },
}

#[derive(clap::Subcommand)]
pub enum PartialAction {
    /// Give the code of the partial deployment to every entity
    Promote {
        /// Give it only to this share of the entities
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..=100))]
        percent: Option<u8>,
    },
    /// Return the entities of the partial deployment to the previous code
    Abort,
}

fn format_parameter(name: &str, value: Option<impl Display>) -> String {
    value.map(|value| format!("&{name}={value}")).unwrap_or_default()
}

pub async fn run(command: Command) -> anyhow::Result<()> {
    let (connection, path, body) = match command {
        Command::Deployments { action: None, connection } => return list_deployments(connection).await,
        Command::Deployments { action: Some(PartialAction::Promote { percent }), connection } => {
            (connection, format!("/v1/deployments/promote?{}", format_parameter("percent", percent)), None)
        }
        Command::Deployments { action: Some(PartialAction::Abort), connection } => {
            (connection, "/v1/deployments/abort".into(), None)
        }
        Command::Deploy { directory, force, dry_run, percent, connection } => {
            let bundle = serde_json::to_value(pindb_javascript::bundle_application(&directory)?)?;
            let parameters = format!("force={force}{}", format_parameter("percent", percent));
            if dry_run {
                return dry_run::run(&connection.connect()?, &parameters, &bundle).await;
            }
            (connection, format!("/v1/deployments?{parameters}"), Some(bundle))
        }
        Command::Rollback { id, force, connection } => (
            connection,
            format!("/v1/deployments/rollback?force={force}{}", format_parameter("id", id)),
            None,
        ),
    };
    let response: Value = connection.connect()?.request_json(Method::POST, &path, body.as_ref()).await?;
    let (deployment, classes) = (&response["deployment"], format_classes(&response["deployment"]));
    match deployment["percent"].as_u64() {
        None => println!("Deployment {} is live, with the classes {classes}.", deployment["id"]),
        Some(percent) => println!(
            "Deployment {} is live on {percent}% of the entities of {classes}. End it with `pindb deployments promote` or `abort`.",
            deployment["id"]
        ),
    }
    for warning in response["warnings"].as_array().into_iter().flatten() {
        eprintln!("warning: {}", format_value(warning));
    }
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
            format_value(&deployment["percent"]),
            format_classes(deployment),
        ]
    });
    print_table(["ID", "TIME", "BUNDLE", "ROLLBACK TO", "PERCENT", "CLASSES"], rows);
    Ok(())
}

fn format_classes(deployment: &Value) -> String {
    let classes = deployment["classes"].as_object().into_iter().flatten();
    classes.map(|(class, _)| class.as_str()).collect::<Vec<_>>().join(", ")
}
