//! `pindb logs`.

use std::io::Write;
use std::time::Duration;

use pindb_client::Method;
use serde_json::{Value, json};

use crate::connection::ConnectionOptions;
use crate::output::{escape_control_characters, format_time, format_value};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_ENTRIES_PER_POLL: usize = 10_000;

#[derive(clap::Args)]
pub struct Arguments {
    /// Only the entries of this class
    class: Option<String>,
    /// Only the entries of the entity with this name
    name: Option<String>,
    /// Keep printing new entries
    #[arg(short, long)]
    follow: bool,
    /// The number of recent entries to print
    #[arg(short = 'n', long, default_value_t = 100)]
    limit: usize,
    /// Print one JSON object per line
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionOptions,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.connection.connect()?;
    let mut query =
        json!({ "class": arguments.class, "name": arguments.name, "limit": arguments.limit.max(1) });
    let mut previous_failures = json!({});
    loop {
        let mut response: Value = client.request_json(Method::POST, "/v1/logs/query", Some(&query)).await?;
        for entry in response["entries"].as_array().into_iter().flatten() {
            writeln!(
                std::io::stdout(),
                "{}",
                if arguments.json { entry.to_string() } else { format_entry(entry) }
            )?;
        }
        for (node_id, reason) in response["failures"].as_object().into_iter().flatten() {
            if previous_failures.get(node_id).is_none() {
                eprintln!("warning: the entries of {node_id} are missing: {}", format_value(reason));
            }
        }
        if !arguments.follow {
            return Ok(());
        }
        previous_failures = response["failures"].take();
        query["cursors"] = response["cursors"].take();
        query["limit"] = MAX_ENTRIES_PER_POLL.into();
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn format_entry(entry: &Value) -> String {
    let [level, class, name] =
        ["level", "class", "name"].map(|field| escape_control_characters(&format_value(&entry[field])));
    let lines: Vec<_> = format_value(&entry["message"]).lines().map(escape_control_characters).collect();
    let time = format_time(entry["time_us"].as_u64().unwrap_or_default() / 1000);
    format!("{time} {level:5} {class}/{name}: {}", lines.join("\n    "))
}
