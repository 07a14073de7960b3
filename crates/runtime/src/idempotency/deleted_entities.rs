//! Moves the idempotency keys of deleted entities to their key stores before a short retention window discards them.
//!
//! A deletion does so itself, unless a failover or a refusal of the log prevents it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use pindb_protocol::{EntityKey, Sequence};
use pindb_storage::Database;

use crate::partition::Partition;
use crate::slot::Slot;
use crate::store::StoredEntity;

const SCAN_INTERVAL: Duration = Duration::from_secs(8);
/// The restores share their permits with those of calls.
const CONCURRENT_CHECKS: usize = 2;

type Deletions = BTreeSet<(EntityKey, Sequence)>;

impl StoredEntity {
    /// Like [`Self::store_deleted_keys`], and makes the partition's next scan repeat a failed attempt.
    pub fn try_store_deleted_keys(&mut self, slot: &Arc<Slot>, deleted_database: &Database) {
        self.store_deleted_keys(slot, deleted_database);
        self.has_unstored_deleted_keys = !slot.has_stored_deleted_keys(self.metadata.sequence);
    }
}

/// Lists the archived deletions whose key store may lack their unexpired keys.
fn list_deletions(partition: &Partition) -> Deletions {
    let (host, source, mut deletions) = (&partition.host, &partition.owned.source, Vec::new());
    source.visit_entities(&mut |key, metadata| {
        if metadata.page_count == 0
            && !key.is_key_store()
            && host.is_within_key_lifetime(metadata.commit_time_ms)
        {
            deletions.push((key.clone(), *metadata));
        }
    });
    let window_start_ms =
        host.environment.get_wall_time_ms().saturating_sub(source.get_retention().as_millis() as u64);
    // A later commit of the key store does not prove that it has all keys, so each deletion of the window is checked.
    deletions.retain(|(key, deletion)| {
        let store = source.get_metadata(&key.to_key_store()).unwrap_or_default();
        deletion.commit_time_ms >= window_start_ms || store.commit_time_ms < deletion.commit_time_ms
    });
    deletions.into_iter().map(|(key, metadata)| (key, metadata.sequence)).collect()
}

/// Activates the entity, which stores its deleted keys. Returns false if a later scan must repeat that.
async fn store_keys(partition: &Arc<Partition>, key: &EntityKey) -> bool {
    let Ok(slot) = partition.get_slot(key) else { return false };
    let result = slot.run_internal_action(|state, slot| {
        let stored = state.get_stored();
        let has_failed = std::mem::take(&mut stored.has_unstored_deleted_keys) && !stored.exists();
        if has_failed {
            stored.lacks_deleted_keys = true;
            state.activate(slot);
        }
        !has_failed
    });
    result.await.unwrap_or(false)
}

pub(crate) async fn store_keys_of_deleted_entities(partition: Arc<Partition>) {
    let mut finished_deletions = Deletions::new();
    loop {
        if partition.has_short_history() && partition.host.can_write_key_stores() {
            let scanned_partition = partition.clone();
            let deletions =
                partition.host.tasks.run_blocking(move || list_deletions(&scanned_partition)).await;
            let check_deletion = |deletion: (EntityKey, Sequence)| async {
                (finished_deletions.contains(&deletion) || store_keys(&partition, &deletion.0).await)
                    .then_some(deletion)
            };
            let checks = stream::iter(deletions).map(check_deletion).buffer_unordered(CONCURRENT_CHECKS);
            finished_deletions = checks.filter_map(std::future::ready).collect().await;
        }
        tokio::time::sleep(SCAN_INTERVAL).await;
    }
}
