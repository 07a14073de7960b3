//! Clears the key stores that expire while they are dormant. The scan for staged pages finds the active ones.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use pindb_protocol::{EntityKey, EntityMetadata, RestoreError};

use super::keys::clear_unneeded_key_stores;
use super::unknown_keys::MAX_KEY_LEAD_MS;
use crate::partition::Partition;

/// Each check reads a block of each dormant layer of key stores.
const CHECKS_PER_LIFETIME: u32 = 256;
const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(8);
const CONCURRENT_READS: usize = 8;

/// Returns false if a busy entity or a refusal of the log has prevented it.
async fn clear_key_store(
    partition: &Arc<Partition>,
    (store_key, metadata): (EntityKey, EntityMetadata),
) -> Result<bool, RestoreError> {
    let Ok(slot) = partition.get_slot(&store_key.to_entity()) else { return Ok(false) };
    partition.owned.source.load_metadata(&slot.key).await?;
    let cleared_partition = partition.clone();
    let clear_store = move || {
        clear_unneeded_key_stores(&cleared_partition, vec![(store_key, metadata)]);
        let state = slot.state.try_lock();
        state.is_some()
            && slot.keys.lock().key_store.as_ref().is_some_and(|store| store.get_metadata().page_count == 0)
    };
    Ok(partition.tasks.run_blocking(clear_store).await)
}

/// Returns whether every store with a commit time in `times_ms` is cleared. A damaged store does not stop the others.
async fn clear_key_stores(partition: &Arc<Partition>, times_ms: Range<u64>) -> Result<bool, RestoreError> {
    let (mut batches, mut is_complete) = (partition.owned.source.stream_dormant_key_stores(times_ms), true);
    let mut damage = None;
    let mut defer_damage = |error| match error {
        RestoreError::Corrupt(_) => {
            damage = Some(error);
            Ok(())
        }
        error => Err(error),
    };
    while let Some(batch) = batches.next().await {
        let stores = batch.or_else(|error| defer_damage(error).map(|()| Vec::new()))?;
        let mut results =
            stream::iter(stores).map(|store| clear_key_store(partition, store)).buffered(CONCURRENT_READS);
        while let Some(result) = results.next().await {
            is_complete &= result.or_else(|error| defer_damage(error).map(|()| false))?;
        }
    }
    damage.map_or(Ok(is_complete), Err)
}

/// Runs until the partition closes.
pub(crate) async fn clear_dormant_key_stores(partition: Arc<Partition>) {
    let lifetime = Duration::from_secs(partition.host.config.idempotency_lifetime_seconds);
    let mut cleared_time_ms = 0;
    loop {
        tokio::time::sleep(MIN_CHECK_INTERVAL.max(lifetime / CHECKS_PER_LIFETIME)).await;
        let now_ms = partition.host.environment.get_wall_time_ms();
        let expired_time_ms = now_ms.saturating_sub(lifetime.as_millis() as u64 + MAX_KEY_LEAD_MS);
        match clear_key_stores(&partition, cleared_time_ms..expired_time_ms.max(cleared_time_ms)).await {
            Ok(true) => cleared_time_ms = expired_time_ms.max(cleared_time_ms),
            Ok(false) => {}
            Err(error) => {
                tracing::warn!(partition = %partition.owned.partition, %error, "cannot clear the dormant key stores");
            }
        }
    }
}
