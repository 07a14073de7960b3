//! The application that the workload calls.

use pindb_client::{Client, Method};
use pindb_history_checker::LEDGER_SCHEMA;
use pindb_javascript::{Bundle, BundleModule};
use serde_json::{Value, json};

/// A migration after the first fails if it runs twice, or if its predecessor was skipped.
/// [`deploy_application`] cannot follow a bundle with `has_random_migration`, whose first migration differs.
pub(crate) fn create_bundle(added_migration_count: usize, has_random_migration: bool) -> Bundle {
    let update = if has_random_migration { "; UPDATE blocks SET data = randomblob(1000)" } else { "" };
    let mut migrations = vec![format!("{LEDGER_SCHEMA} CREATE TABLE version_0 (value){update}")];
    migrations.extend(
        (0..added_migration_count)
            .map(|index| format!("ALTER TABLE version_{index} RENAME TO version_{}", index + 1)),
    );
    let source = format!("{}\nChaosLedger.migrations = {};", include_str!("ledger.js"), json!(migrations));
    let main = "ledger.js".to_owned();
    Bundle {
        crons: Vec::new(),
        format_version: Bundle::FORMAT_VERSION,
        modules: [(main.clone(), BundleModule { source, ..BundleModule::default() })].into(),
        main,
        bindings: [].into(),
        variables: [].into(),
    }
}

pub(crate) async fn deploy_application(client: &Client, added_migration_count: usize) -> anyhow::Result<()> {
    let bundle = serde_json::to_value(create_bundle(added_migration_count, false))?;
    // The first version replaces whichever application the cluster has.
    let path = format!("/v1/deployments?force={}", added_migration_count == 0);
    client.request_json::<Value>(Method::POST, &path, Some(&bundle)).await?;
    Ok(())
}
