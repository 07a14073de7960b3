//! `pindb deploy --dry-run`.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::ensure;
use pindb_client::{Client, Method, SqlValue};
use serde::Deserialize;
use serde_json::Value;

use crate::query::{create_progress_bar, show_progress};

/// The limit for one entity, which is the default of `host.max_migration_cpu_ms`.
const TRIAL_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Deserialize)]
struct CheckResponse {
    trials: BTreeMap<String, String>,
    #[serde(default)]
    missing_classes: Vec<String>,
}

/// Prints each entity whose migrations fail, and returns how many do.
async fn try_class(client: &Client, class: &str, trial: &str) -> anyhow::Result<u64> {
    let (mut reader, progress) = (client.try_migrations(trial, TRIAL_TIMEOUT), create_progress_bar()?);
    let (mut entity_count, mut failure_count) = (0, 0);
    while let Some(page) = reader.read_page().await? {
        show_progress(&progress, &page);
        entity_count = page.entity_count;
        for row in &page.rows {
            let [SqlValue::Text(name), SqlValue::Text(code), SqlValue::Text(message)] = &row[..] else {
                anyhow::bail!("the response has the invalid row {row:?}");
            };
            progress.suspend(|| println!("{class}/{}: {code}: {message}", name.escape_debug()));
            failure_count += 1;
        }
    }
    progress.finish_and_clear();
    println!("{class}: {entity_count} entities checked, {failure_count} failed");
    Ok(failure_count)
}

/// `parameters` is the query string that the deployment would have.
pub async fn run(client: &Client, parameters: &str, bundle: &Value) -> anyhow::Result<()> {
    let path = format!("/v1/deployments/check?{parameters}");
    let CheckResponse { trials, missing_classes } =
        client.request_json(Method::POST, &path, Some(bundle)).await?;
    let mut failure_count = 0;
    for (class, trial) in &trials {
        failure_count += try_class(client, class, trial).await?;
    }
    for class in &missing_classes {
        println!("{class}: unknown_class: the code lacks this class, which has entities");
    }
    ensure!(failure_count == 0, "{failure_count} entities would refuse calls; nothing was deployed");
    ensure!(
        missing_classes.is_empty(),
        "the entities of {} would refuse calls; nothing was deployed",
        missing_classes.join(", ")
    );
    println!("Every entity can run the code. Nothing was deployed.");
    Ok(())
}
