//! Deletes the pages that a failed import, restore or fork has left. They may hold rows that were erased since, and no
//! listing shows a name that has only such pages, so no user could delete it.

use std::sync::Arc;

use pindb_protocol::CommitFlags;

use crate::CallError;
use crate::gate::ReadPolicy;
use crate::idempotency::clear_unneeded_key_stores;
use crate::partition::Partition;
use crate::slot::Slot;
use crate::store::StoredEntity;

/// Starts a cleanup for each name of `partition` whose last archived commit may have staged pages. The same scan finds
/// the key stores to clear.
pub(crate) fn spawn_archived_page_cleanups(partition: &Arc<Partition>) {
    let (mut keys, mut key_stores) = (Vec::new(), Vec::new());
    let unstaged_checksums = std::mem::take(&mut *partition.unstaged_checksums.lock());
    partition.owned.source.visit_cleanup_candidates(&mut |key, metadata| {
        let is_candidate = metadata.flags.contains(CommitFlags::HAS_STAGED_PAGES);
        if key.is_key_store() {
            key_stores.extend((metadata.page_count > 0).then(|| (key.clone(), *metadata)));
        } else if is_candidate && unstaged_checksums.contains(&metadata.checksum) {
            partition.unstaged_checksums.lock().insert(metadata.checksum);
        } else if is_candidate || metadata.flags.contains(CommitFlags::HAS_ONLY_STAGED_PAGES) {
            keys.push(key.clone());
        }
    });
    keys.iter().filter_map(|key| partition.get_slot(key).ok()).for_each(|slot| spawn_page_cleanup(&slot));
    clear_unneeded_key_stores(partition, key_stores);
}

fn remove_pages_beside_file(slot: &Arc<Slot>, stored: &mut StoredEntity) -> Result<(), CallError> {
    let session = slot.get_host().storage.open(&stored.database)?;
    if let Some(commit) = session.prepare_staged_page_removal()? {
        stored.append_commit(
            slot,
            commit,
            stored.metadata.get_due_time_ms(),
            stored.metadata.get_known_alarm(),
            Default::default(),
        )?;
        session.publish();
    } else if stored.metadata.flags.contains(CommitFlags::HAS_STAGED_PAGES) {
        slot.partition.unstaged_checksums.lock().insert(stored.metadata.checksum);
    }
    Ok(())
}

/// Deletes the pages of `slot` that are no part of a database. The job waits for a replacement that is still running.
/// After a failure, the partition's next scan starts another cleanup, and so does an entity's eviction. An existing
/// entity's next commit also deletes the pages.
pub(crate) fn spawn_page_cleanup(slot: &Arc<Slot>) {
    let cleaned_slot = slot.clone();
    slot.partition.tasks.spawn(async move {
        let cleanup = cleaned_slot.submit_action(None, ReadPolicy::default(), |state, slot, _responder| {
            match state.get_stored().read_existence(slot) {
                Ok(false) => _ = state.delete_staged_pages(slot),
                Ok(true) => _ = remove_pages_beside_file(slot, state.get_stored()),
                Err(_) => {}
            }
        });
        _ = cleanup.await;
    });
}
