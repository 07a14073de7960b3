//! Remembers that a dormant layer's index is missing or cannot be rebuilt, so that no call waits for another attempt.

use std::sync::Arc;
use std::time::Duration;

use super::{DormantLayer, DormantLayers};
use crate::Archive;
use crate::error::ArchiveError;

/// The pause between two reads of a damaged index, beyond the duration of the first. A rebuild reads the whole layer.
const READ_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct IndexDamage {
    /// The damage that the latest read found. It may only mean that a stale view names the layer.
    pub error: Option<ArchiveError>,
    /// The monotonic time from which the index may be read again. It is `None` until the damage is confirmed.
    next_read_time: Option<Duration>,
}

impl DormantLayer {
    /// Returns the index's confirmed damage. If a read is due, starts it in the background, to notice a repair.
    pub(super) fn poll_damage(self: &Arc<Self>, archive: &Archive) -> Option<ArchiveError> {
        if self.loaded.initialized() {
            return None;
        }
        let (mut damage, start_time) = (self.damage.lock(), archive.get_monotonic_time());
        if damage.next_read_time? <= start_time {
            damage.next_read_time = Some(Duration::MAX);
            let (layer, task_archive) = (self.clone(), archive.to_background());
            archive.shared.tasks.spawn(async move {
                _ = layer.loaded.get_or_try_init(|| Box::pin(layer.read_index(task_archive.clone()))).await;
                let end_time = task_archive.get_monotonic_time();
                layer.damage.lock().next_read_time =
                    Some(end_time + READ_INTERVAL + end_time.saturating_sub(start_time));
            });
        }
        damage.error.clone()
    }
}

impl DormantLayers {
    /// The confirmed damage of each index that has any.
    pub fn iterate_damage(&self, archive: &Archive) -> impl Iterator<Item = ArchiveError> {
        self.iterate_layers().filter_map(|layer| layer.poll_damage(archive))
    }

    /// Records that `error` has recurred with new manifests. It does nothing unless the read of an index caused `error`.
    pub fn confirm_damage(&self, archive: &Archive, error: &ArchiveError) {
        for layer in self.iterate_layers() {
            let mut damage = layer.damage.lock();
            if damage.error.as_ref() == Some(error) {
                damage.next_read_time.get_or_insert(archive.get_monotonic_time() + READ_INTERVAL);
            }
        }
    }
}
