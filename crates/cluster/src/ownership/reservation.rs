//! The reservation that precedes a claim's put, so that the new owner can serve before it has raised the epoch record.
//!
//! A host holds a reservation only together with the partition's lock, and its task ends with the claim or the cancellation.

use std::sync::Arc;

use parking_lot::Mutex;
use pindb_archive::{ArchiveError, ClaimReservation, ReservationRejection, UpdateError};
use pindb_protocol::partition_manifest::PartitionManifest;
use pindb_protocol::{BatchIndex, Epoch, LogManifest, Mutation, PartitionId};

use super::owned_log::OwnedLog;
use crate::Cluster;
use crate::failover::close_if_silent;
use crate::retry::retry_until_success;

pub(super) enum ReservationOutcome {
    Reserved,
    /// The manifest must be read again.
    StaleManifest,
    HeldByRunningHost,
    /// That log's claim was never stored or was rolled back. The caller stores it, and then claims the next epoch.
    HeldByClosedLog {
        log: Arc<LogManifest>,
        first_batch: BatchIndex,
    },
}

/// The latest reservation that a claim has sent, and whether it is known to be stored.
#[derive(Default)]
pub(super) struct Reservation(Mutex<Option<(ClaimReservation, bool)>>);

impl Reservation {
    pub fn is_stored_for(&self, epoch: Epoch) -> bool {
        self.0.lock().is_some_and(|(reservation, is_stored)| is_stored && reservation.epoch == epoch)
    }

    pub fn was_sent(&self) -> bool {
        self.0.lock().is_some()
    }

    /// Reserves the epoch that follows `manifest`.
    pub async fn reserve_claim(
        &self,
        cluster: &Arc<Cluster>,
        owned: &OwnedLog,
        manifest: &PartitionManifest,
    ) -> Result<ReservationOutcome, ArchiveError> {
        let (epoch, log_id) = (manifest.epoch.next(), owned.log_id());
        if self.is_stored_for(epoch) {
            return Ok(ReservationOutcome::Reserved);
        }
        let previous = self.0.lock().map(|(reservation, _)| reservation);
        let reservation = match previous {
            Some(previous) if previous.epoch == epoch => previous,
            _ => {
                self.cancel_reservation(cluster, manifest.partition).await;
                ClaimReservation {
                    epoch,
                    log_id,
                    first_batch: cluster.archive.get_archived_index(log_id).next(),
                }
            }
        };
        let mut ended = None;
        loop {
            *self.0.lock() = Some((reservation, false));
            let result = match Mutation::R9SkipReservation.is_active() {
                true => Ok(()),
                false => cluster.archive.reserve_claim(manifest, reservation, ended).await,
            };
            let rejection = match result {
                Ok(()) => {
                    *self.0.lock() = Some((reservation, true));
                    return Ok(ReservationOutcome::Reserved);
                }
                Err(UpdateError::Archive(error)) => return Err(error),
                Err(UpdateError::Rejected(rejection)) => rejection,
            };
            *self.0.lock() = None;
            let ReservationRejection::Held(held) = rejection else {
                return Ok(ReservationOutcome::StaleManifest);
            };
            if held.log_id != log_id {
                let Some(log) = close_if_silent(cluster, held.log_id).await else {
                    return Ok(ReservationOutcome::HeldByRunningHost);
                };
                if held.epoch == epoch {
                    return Ok(ReservationOutcome::HeldByClosedLog { log, first_batch: held.first_batch });
                }
            }
            ended = Some(held);
        }
    }

    /// Lets other hosts claim the partition. No put of the reserved claim may be stored or in flight.
    pub async fn cancel_reservation(&self, cluster: &Cluster, partition: PartitionId) {
        let Some((reservation, _)) = self.0.lock().take() else { return };
        let cancel = || cluster.archive.cancel_reservation(partition, reservation);
        retry_until_success(&cluster.membership, "cancel a claim's reservation", cancel).await;
    }
}
