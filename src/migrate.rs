//! `pindb migrate`.

use std::num::NonZeroU32;
use std::pin::pin;
use std::time::Duration;

use anyhow::ensure;
use futures::TryStreamExt;
use indicatif::{ProgressBar, ProgressStyle};
use pindb_client::{Client, Error, ListQuery, ListedEntity};
use tokio::time::MissedTickBehavior;

use crate::connection::ConnectionOptions;

const MAX_CONCURRENT_MIGRATIONS: usize = 64;
const MIGRATION_TIMEOUT: Duration = Duration::from_secs(90);

#[derive(clap::Args)]
pub struct Arguments {
    /// The class whose entities are migrated
    class: String,
    /// Only the names that start with this text
    #[arg(long)]
    prefix: Option<String>,
    /// Entities per second
    #[arg(long, default_value = "100")]
    rate: NonZeroU32,
    #[command(flatten)]
    connection: ConnectionOptions,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = &arguments.connection.connect()?;
    let mut interval =
        tokio::time::interval((Duration::from_secs(1) / arguments.rate.get()).max(Duration::from_micros(1)));
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let interval = &tokio::sync::Mutex::new(interval);
    let results = client
        .list_entities(ListQuery { class: Some(arguments.class.clone()), prefix: arguments.prefix })
        .map_ok(|entity| async move {
            interval.lock().await.tick().await;
            Ok((migrate_entity(client, &entity).await, entity.name))
        })
        .try_buffer_unordered(MAX_CONCURRENT_MIGRATIONS);
    let mut results = pin!(results);

    let progress =
        ProgressBar::no_length().with_style(ProgressStyle::with_template("{spinner} {msg} ({per_sec})")?);
    let (mut migrated_count, mut current_count, mut failed_count) = (0, 0, 0);
    while let Some((result, name)) = results.try_next().await? {
        match result {
            Ok(true) => migrated_count += 1,
            Ok(false) => current_count += 1,
            Err(error) => {
                progress.suspend(|| eprintln!("error: {name:?}: {error}"));
                failed_count += 1;
            }
        }
        progress.set_message(format!(
            "{migrated_count} migrated, {current_count} already current, {failed_count} failed"
        ));
        progress.inc(1);
    }
    progress.finish_and_clear();
    ensure!(progress.position() > 0, "no entity of class {} matches", arguments.class);
    println!("{}", progress.message());
    ensure!(failed_count == 0, "{failed_count} entities keep their old schema");
    Ok(())
}

/// Returns whether the entity had pending migrations.
async fn migrate_entity(client: &Client, entity: &ListedEntity) -> Result<bool, Error> {
    client
        .get_entity(&entity.class, &entity.name)?
        .apply_migrations(MIGRATION_TIMEOUT.max(client.get_config().timeout))
        .await
}
