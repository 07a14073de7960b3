//! Deletes the pages that a failed import, restore or fork has left under a name that has no database. No listing
//! shows such a name, so no user could delete it.

use std::sync::Arc;

use crate::gate::ReadPolicy;
use crate::partition::Partition;
use crate::slot::Slot;

/// Starts a cleanup for each name of `partition` whose last archived commit has only staged pages.
pub(crate) fn spawn_archived_page_cleanups(partition: &Arc<Partition>) {
    let mut keys = Vec::new();
    partition.owned.source.visit_entities(&mut |key, metadata| {
        if metadata.has_only_staged_pages() {
            keys.push(key.clone());
        }
    });
    keys.iter().filter_map(|key| partition.get_slot(key).ok()).for_each(|slot| spawn_page_cleanup(&slot));
}

/// Deletes the pages of `slot` unless they hold a database. The job waits for a replacement that is still running.
/// After a failure, the partition's next scan starts another cleanup.
pub(crate) fn spawn_page_cleanup(slot: &Arc<Slot>) {
    let cleaned_slot = slot.clone();
    slot.partition.tasks.spawn(async move {
        let cleanup = cleaned_slot.submit_action(None, ReadPolicy::default(), |state, slot, responder| {
            if state.get_stored().read_existence(slot) == Ok(false) {
                state.handle_delete(slot, responder);
            }
        });
        _ = cleanup.await;
    });
}
