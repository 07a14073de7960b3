//! Reservations, which show a claim's rollback from the moment at which its owner serves.
//!
//! A claimant stores its log in the epoch record before it changes the manifest. A reservation is no bound by itself, since
//! its claim may never be stored. It becomes one once that log has a commit of the reserved epoch.

use pindb_protocol::partition_manifest::{LogRange, Ownership, PartitionManifest};
use pindb_protocol::{BatchIndex, Epoch, LogId, PartitionId};
use serde::{Deserialize, Serialize};

use super::epoch_records::EpochRecord;
use crate::Archive;
use crate::error::{ArchiveError, Result, UpdateError};
use crate::format::paths::format_epoch_path;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimReservation {
    pub epoch: Epoch,
    pub log_id: LogId,
    /// A lower bound on the batches that will hold records of `epoch`.
    pub first_batch: BatchIndex,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReservationRejection {
    /// The record has another reservation, whose claim the manifest lacks.
    Held(ClaimReservation),
    /// The record has a claim that the manifest lacks.
    StaleManifest,
}

impl ClaimReservation {
    pub(super) fn is_claimed_in(self, manifest: &PartitionManifest) -> bool {
        match &manifest.ownership {
            Ownership::Split { children } => children.iter().any(|child| self.is_claimed_in(child)),
            _ => manifest
                .log_ranges
                .iter()
                .any(|range| (range.epoch, range.log_id) == (self.epoch, self.log_id)),
        }
    }
}

impl Archive {
    /// Reserves the claim that follows `known`, a stored version of any age. It replaces only the reservation `ended`,
    /// whose log must be closed or the caller's own, and only if that log has no commit of its epoch.
    pub async fn reserve_claim(
        &self,
        known: &PartitionManifest,
        reservation: ClaimReservation,
        ended: Option<ClaimReservation>,
    ) -> Result<(), UpdateError<ReservationRejection>> {
        if let Some(ended) = ended
            && self.has_reserved_commits(known.partition, ended).await?
        {
            return Err(UpdateError::Rejected(ReservationRejection::StaleManifest));
        }
        let first = EpochRecord { reservation: Some(reservation), ..EpochRecord::from_manifest(known) };
        let reserve = |current: &EpochRecord| {
            if !current.has_claim_reached_by(first) {
                return Err(ReservationRejection::StaleManifest);
            }
            match current.reservation {
                Some(held) if held != reservation && Some(held) != ended && !held.is_claimed_in(known) => {
                    Err(ReservationRejection::Held(held))
                }
                _ => Ok(EpochRecord { replay_start: current.replay_start.max(first.replay_start), ..first }),
            }
        };
        self.upsert_record(&format_epoch_path(known.partition), first, reserve).await
    }

    /// Removes `reservation` if the record has it. Its claim must not be stored, and no put of it may be in flight.
    pub async fn cancel_reservation(
        &self,
        partition: PartitionId,
        reservation: ClaimReservation,
    ) -> Result<()> {
        let remove_reservation = |current: &EpochRecord| {
            Ok(EpochRecord {
                reservation: current.reservation.filter(|held| *held != reservation),
                ..*current
            })
        };
        match self.update_manifest(&format_epoch_path(partition), remove_reservation).await {
            Ok(_) | Err(UpdateError::Archive(ArchiveError::NotFound(_))) => Ok(()),
            Err(UpdateError::Archive(error) | UpdateError::Rejected(error)) => Err(error),
        }
    }

    /// Returns `record`, raised to its reservation if `manifest` lacks that claim although it has archived commits.
    pub(super) async fn resolve_reservation(
        &self,
        record: EpochRecord,
        manifest: &PartitionManifest,
    ) -> Result<EpochRecord> {
        let Some(reservation) = record.reservation.filter(|held| !held.is_claimed_in(manifest)) else {
            return Ok(record);
        };
        if !Box::pin(self.has_reserved_commits(manifest.partition, reservation)).await? {
            return Ok(record);
        }
        let raise_record = |current: &EpochRecord| match current.reservation == Some(reservation) {
            true => Ok(current.to_reserved_claim(reservation)),
            false => Ok(*current),
        };
        let raised = record.to_reserved_claim(reservation);
        // No manifest keeps the segments that show the claim from garbage collection, so a node stores the bound.
        if self.writes_version_records() {
            Box::pin(self.store_record(&format_epoch_path(manifest.partition), raised, raise_record)).await?;
        }
        Ok(raised)
    }

    async fn has_reserved_commits(
        &self,
        partition: PartitionId,
        reservation: ClaimReservation,
    ) -> Result<bool> {
        let ClaimReservation { epoch, log_id, first_batch } = reservation;
        let range = LogRange { partition, epoch, log_id, first_batch, last_batch: None };
        let segments = self.read_log_manifest(log_id).await?.map(|log| log.segments).unwrap_or_default();
        for segment in segments.iter().filter(|segment| range.overlaps(segment)) {
            if !self.load_log_runs(&range, segment, &[]).await?.0.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
