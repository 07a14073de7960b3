//! Lets a process that expects to change a manifest do so with one round trip.
//!
//! A [`PreparedUpdate`] keeps its manifests cached, so that the put needs no read. A *reservation* lets the put go without
//! waiting for its replica. It is an object among the replicas of the next version that is not a manifest, so no node,
//! of this release or an earlier one, repairs the manifest from an earlier replica while it exists. It is deleted once
//! the put's replica is stored, or once the put is certain not to be sent.

use std::collections::BTreeMap;

use futures::TryFutureExt;
use object_store::path::Path;
use object_store::{PutMode, PutPayload};
use parking_lot::Mutex;
use pindb_protocol::{LogId, PartitionId};
use tokio::sync::oneshot;

use crate::Archive;
use crate::format::paths::{format_epoch_path, format_log_path, format_partition_path, format_replica_path};

const RESERVATION_CONTENT: &str = "reserved";

#[derive(Default)]
pub(crate) struct PreparedManifests(Mutex<BTreeMap<Path, PreparedManifest>>);

#[derive(Default)]
struct PreparedManifest {
    guard_count: usize,
    reservation: Option<Reservation>,
}

/// Dropping it deletes the stored object.
struct Reservation {
    version: u64,
    /// Fails if the object could not be stored.
    stored: oneshot::Receiver<()>,
    replica_sender: oneshot::Sender<PendingReplica>,
}

struct PendingReplica {
    path: Path,
    payload: PutPayload,
    /// Receives a value if the put has lost.
    superseded: oneshot::Receiver<()>,
}

/// While it exists, the cached versions of its manifests do not expire. A stale one only makes the put lose.
#[must_use]
pub struct PreparedUpdate {
    archive: Archive,
    paths: Vec<Path>,
}

impl Drop for PreparedUpdate {
    fn drop(&mut self) {
        let mut manifests = self.archive.shared.prepared_manifests.0.lock();
        for path in &self.paths {
            let manifest = manifests.get_mut(path).expect("each path of a guard has an entry");
            manifest.guard_count -= 1;
            if manifest.guard_count == 0 {
                manifests.remove(path);
            }
        }
    }
}

impl Archive {
    /// Keeps the partition's manifest and epoch record cached, from their next read on. It sends no request.
    pub fn prepare_claim(&self, partition: PartitionId) -> PreparedUpdate {
        self.prepare_update(vec![
            format_partition_path(partition).into(),
            format_epoch_path(partition).into(),
        ])
    }

    /// Stores a reservation for the claim of `partition`, if that is prepared and the manifest has been read.
    pub fn reserve_claim_replica(&self, partition: PartitionId) {
        self.reserve_replica(&format_partition_path(partition).into());
    }

    /// Keeps the log's manifest cached, and stores a reservation for its next version.
    pub fn prepare_log_change(&self, log_id: LogId) -> PreparedUpdate {
        self.prepare_manifest_change(&format_log_path(log_id))
    }

    /// Keeps the manifest at `path` cached and, if it has just been read, stores a reservation for its next version.
    pub fn prepare_manifest_change(&self, path: &str) -> PreparedUpdate {
        let update = self.prepare_update(vec![path.into()]);
        self.reserve_replica(&path.into());
        update
    }

    fn prepare_update(&self, paths: Vec<Path>) -> PreparedUpdate {
        // An entry that has expired already must not become valid again.
        self.evict_expired_manifests();
        let mut manifests = self.shared.prepared_manifests.0.lock();
        for path in &paths {
            manifests.entry(path.clone()).or_default().guard_count += 1;
        }
        PreparedUpdate { archive: self.clone(), paths }
    }

    pub(super) fn is_update_prepared(&self, path: &Path) -> bool {
        self.shared.prepared_manifests.0.lock().contains_key(path)
    }

    fn reserve_replica(&self, path: &Path) {
        let Some(version) = self.get_cached_replicated_version(path).map(|version| version.saturating_add(1))
        else {
            return;
        };
        let (stored_sender, stored) = oneshot::channel();
        let (replica_sender, replica_receiver) = oneshot::channel();
        match self.shared.prepared_manifests.0.lock().get_mut(path) {
            Some(manifest) if manifest.reservation.as_ref().is_none_or(|known| known.version < version) => {
                manifest.reservation = Some(Reservation { version, stored, replica_sender });
            }
            _ => return,
        }
        let (archive, path) = (self.clone(), path.clone());
        let reservation_path =
            Path::from(format_replica_path(path.as_ref(), version, self.generate_random()));
        self.shared.tasks.spawn(async move {
            let put = archive.send_put(&reservation_path, &RESERVATION_CONTENT.into(), PutMode::Overwrite);
            _ = put.map_ok(|_| stored_sender.send(())).await;
            let replica: Option<PendingReplica> = replica_receiver.await.ok();
            if let Some(replica) = &replica
                && archive.upload_replica(&replica.path, &replica.payload).await.is_err()
            {
                return;
            }
            archive.spawn_reservation_delete(reservation_path);
            if let Some(replica) = replica
                && replica.superseded.await.is_ok()
            {
                archive.spawn_replica_cleanup(&path, version, Some(replica.path));
            }
        });
    }

    fn spawn_reservation_delete(&self, reservation_path: Path) {
        let archive = self.to_background();
        self.shared.tasks.spawn(async move {
            if let Err(error) = archive.enqueue_replica_delete(reservation_path).await {
                tracing::debug!(%error, "cannot delete a reservation among the replicas of a manifest");
            }
        });
    }

    /// Removes this process's unused reservation for `path`, which would prevent a repair.
    pub(super) fn cancel_reservation(&self, path: &Path) {
        self.take_reservation(path);
    }

    fn take_reservation(&self, path: &Path) -> Option<Reservation> {
        self.shared.prepared_manifests.0.lock().get_mut(path)?.reservation.take()
    }

    /// If a reservation for `version` is stored, starts the upload of `payload` to `replica_path`, for which the put need
    /// not wait. The caller sends a value on the returned channel if its put loses.
    pub(super) async fn use_reservation(
        &self,
        path: &Path,
        version: u64,
        replica_path: &Path,
        payload: &PutPayload,
    ) -> Option<oneshot::Sender<()>> {
        let reservation = self.take_reservation(path).filter(|reservation| reservation.version == version)?;
        reservation.stored.await.ok()?;
        let (superseded_sender, superseded) = oneshot::channel();
        let replica = PendingReplica { path: replica_path.clone(), payload: payload.clone(), superseded };
        reservation.replica_sender.send(replica).ok()?;
        Some(superseded_sender)
    }
}
