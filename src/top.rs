//! `pindb top`: the busiest nodes and entities, refreshed in place.

use std::time::Duration;

use console::Term;
use indicatif::HumanBytes;
use pindb_client::{Client, Method};
use pindb_cluster::NodeStatus;
use pindb_node::{ActivitySample, ClusterActivity};
use serde_json::json;

use crate::connection::ConnectionOptions;
use crate::output::{format_time, format_value};
use crate::status::{ClusterStatus, print_busiest_entities, print_section, print_summary};

const REFRESH_INTERVAL: Duration = Duration::from_secs(2);
/// The lines of a screen, apart from those of the nodes.
const OTHER_LINE_COUNT: usize = 20;
const MIN_NODE_ROWS: usize = 4;

#[derive(clap::Args)]
pub struct Arguments {
    /// The value by which nodes are ordered, highest first. Nodes that do not answer come before all others
    #[arg(long, default_value = "commits")]
    sort: SortKey,
    /// Print every node once and exit. This is the default unless standard output is a terminal
    #[arg(long)]
    once: bool,
    #[command(flatten)]
    connection: ConnectionOptions,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum SortKey {
    Requests,
    Commits,
    Failures,
    Latency,
    Lag,
    Cpu,
    Memory,
}

impl SortKey {
    fn get_value(self, sample: &ActivitySample) -> f64 {
        match self {
            Self::Requests => sample.requests_per_second,
            Self::Commits => sample.commits_per_second,
            Self::Failures => sample.failures_per_second,
            Self::Latency => sample.latency_p99_ms.unwrap_or_default(),
            Self::Lag => sample.archive_lag_seconds,
            Self::Cpu => sample.cpu_cores,
            Self::Memory => sample.resident_bytes,
        }
    }
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.connection.connect()?;
    let terminal = Term::stdout();
    let (mut status, mut activity) = fetch_state(&client).await?;
    if arguments.once || !terminal.is_term() {
        print_screen(&status, &activity, arguments.sort, usize::MAX);
        return Ok(());
    }
    loop {
        terminal.clear_screen()?;
        let row_count = usize::from(terminal.size().0).saturating_sub(OTHER_LINE_COUNT).max(MIN_NODE_ROWS);
        print_screen(&status, &activity, arguments.sort, row_count);
        (status, activity) = loop {
            tokio::time::sleep(REFRESH_INTERVAL).await;
            match fetch_state(&client).await {
                Ok(state) => break state,
                Err(error) => eprintln!("cannot refresh: {error:#}"),
            }
        };
    }
}

async fn fetch_state(client: &Client) -> anyhow::Result<(ClusterStatus, ClusterActivity)> {
    // The newest total is returned whatever `since_ms` is.
    let activity_path = format!("/v1/activity?since_ms={}", u64::MAX);
    Ok(tokio::try_join!(
        client.request_json(Method::GET, "/v1/status", None),
        client.request_json(Method::GET, &activity_path, None),
    )?)
}

fn print_screen(status: &ClusterStatus, activity: &ClusterActivity, sort_key: SortKey, max_node_rows: usize) {
    let total = activity.history.last();
    println!("Time:       {}", total.map_or("-".into(), |total| format_time(total.time_ms)));
    print_summary(status);
    let get_sort_value = |node: &NodeStatus| {
        activity.nodes.get(&node.id).map_or(f64::INFINITY, |sample| sort_key.get_value(sample))
    };
    let mut nodes: Vec<_> = status.nodes.iter().collect();
    nodes.sort_by(|left, right| get_sort_value(right).total_cmp(&get_sort_value(left)));
    let node_rows = nodes.into_iter().take(max_node_rows).map(|node| {
        format_row(node.id.as_str(), &format_value(&json!(node.state)), activity.nodes.get(&node.id))
    });
    print_section(
        [
            "NODE",
            "STATE",
            "REQUESTS/S",
            "COMMITS/S",
            "FAILURES/S",
            "P50 MS",
            "P99 MS",
            "LAG S",
            "CORES",
            "MEMORY",
        ],
        std::iter::once(format_row("(all)", "", total)).chain(node_rows).collect(),
    );
    print_busiest_entities(status);
}

fn format_row(name: &str, state: &str, sample: Option<&ActivitySample>) -> [String; 10] {
    let format_number = |precision: usize, get_value: fn(&ActivitySample) -> Option<f64>| {
        sample.and_then(get_value).map_or("-".into(), |value| format!("{value:.precision$}"))
    };
    [
        name.into(),
        state.into(),
        format_number(0, |sample| Some(sample.requests_per_second)),
        format_number(0, |sample| Some(sample.commits_per_second)),
        format_number(1, |sample| Some(sample.failures_per_second)),
        format_number(1, |sample| sample.latency_p50_ms),
        format_number(1, |sample| sample.latency_p99_ms),
        format_number(1, |sample| Some(sample.archive_lag_seconds)),
        format_number(2, |sample| Some(sample.cpu_cores)),
        sample.map_or("-".into(), |sample| HumanBytes(sample.resident_bytes as u64).to_string()),
    ]
}
