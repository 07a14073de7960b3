//! Epoch records, which show that a partition's manifest is missing or is an earlier version.
//!
//! A record is a lower bound on its manifest, and is raised after the manifest has changed. An absent record gives no
//! information, since versions before 0.4.0 write none.

use pindb_protocol::partition_manifest::{
    LogPosition, Ownership, PartitionChange, PartitionManifest, PartitionRejection,
};
use pindb_protocol::{Epoch, LogId, PartitionId};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};

use super::claim_reservations::ClaimReservation;
use crate::Archive;
use crate::error::{ArchiveError, Result, UpdateError};
use crate::format::paths::{EPOCH_DIRECTORY, format_epoch_path, format_partition_path, parse_epoch_path};
use crate::replicated_store::MARKER_PATH;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct EpochRecord {
    /// For a split partition, the first epoch of its children.
    pub epoch: Epoch,
    /// The logs may be pruned up to this position.
    pub replay_start: LogPosition,
    /// The log of the latest claim. A claim of a rolled-back manifest can repeat `epoch`, but has another log.
    #[serde(default)]
    pub log_id: Option<LogId>,
    /// The latest claim that a host has begun, until the record is raised to a manifest that has it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reservation: Option<ClaimReservation>,
}

impl EpochRecord {
    pub fn from_manifest(manifest: &PartitionManifest) -> Self {
        let manifest = match &manifest.ownership {
            Ownership::Split { children } => children.first().unwrap_or(manifest),
            _ => manifest,
        };
        let log_id = manifest.log_ranges.last().map(|range| range.log_id);
        Self {
            epoch: manifest.epoch,
            replay_start: manifest.checkpoint.replay_start,
            log_id,
            reservation: None,
        }
    }

    pub fn to_reserved_claim(self, reservation: ClaimReservation) -> Self {
        Self { epoch: reservation.epoch, log_id: Some(reservation.log_id), reservation: None, ..self }
    }

    pub fn has_claim_reached_by(self, other: Self) -> bool {
        let is_same_claim = self.epoch == other.epoch
            && self.log_id.zip(other.log_id).is_none_or(|(left, right)| left == right);
        self.epoch < other.epoch || is_same_claim
    }

    pub fn is_reached_by(self, other: Self) -> bool {
        self.has_claim_reached_by(other) && self.replay_start <= other.replay_start
    }

    fn create_error(self, partition: PartitionId, problem: &str) -> ArchiveError {
        let (path, epoch) =
            (format_epoch_path(partition), self.reservation.map_or(self.epoch, |held| held.epoch));
        let problem = format!("{problem}, but {path} records a later state in epoch {epoch}");
        ArchiveError::from_damage(format_partition_path(partition), problem)
    }
}

const EARLIER_VERSION: &str = "the manifest is an earlier version";

impl Archive {
    /// Like [`Self::read_partition_manifest`], but fails if the manifest was deleted or rolled back.
    pub async fn read_checked_partition_manifest(
        &self,
        partition: PartitionId,
    ) -> Result<Option<PartitionManifest>> {
        let reads = futures::future::try_join(
            self.read_epoch_record(partition),
            self.read_partition_manifest(partition),
        );
        let (record, manifest) = Box::pin(reads).await?;
        self.compare_with_record(partition, record, manifest).await
    }

    /// Returns `manifest` if it reaches the partition's record, and otherwise the current version.
    /// Fails if the manifest was deleted or rolled back.
    pub async fn check_partition_manifest(
        &self,
        partition: PartitionId,
        manifest: Option<PartitionManifest>,
    ) -> Result<Option<PartitionManifest>> {
        self.compare_with_record(partition, self.read_epoch_record(partition).await?, manifest).await
    }

    async fn compare_with_record(
        &self,
        partition: PartitionId,
        record: Option<EpochRecord>,
        manifest: Option<PartitionManifest>,
    ) -> Result<Option<PartitionManifest>> {
        let Some(record) = record else { return Ok(manifest) };
        if let Some(manifest) = manifest
            && self.is_record_reached(record, &manifest).await?
        {
            return Ok(Some(manifest));
        }
        // The record bounds only a manifest that is read after it.
        match self.read_partition_manifest(partition).await? {
            Some(manifest) if self.is_record_reached(record, &manifest).await? => Ok(Some(manifest)),
            Some(manifest)
                if self.has_relaxed_records()
                    && !Box::pin(self.may_have_pruned_records(&manifest)).await? =>
            {
                Ok(Some(manifest))
            }
            Some(_) => Err(record.create_error(partition, EARLIER_VERSION)),
            None => Err(record.create_error(partition, "the manifest does not exist")),
        }
    }

    pub(super) async fn is_record_reached(
        &self,
        record: EpochRecord,
        manifest: &PartitionManifest,
    ) -> Result<bool> {
        Ok(self
            .resolve_reservation(record, manifest)
            .await?
            .is_reached_by(EpochRecord::from_manifest(manifest)))
    }

    /// Applies `claim` as `change_partition_manifest` does, and fails if the stored manifest was rolled back. `known` is a
    /// checked version of any age, since the record is read beside the put. After such a failure the manifest may hold
    /// `claim`, and still does not reach its record.
    pub async fn record_claim(
        &self,
        known: &PartitionManifest,
        claim: PartitionChange,
    ) -> Result<PartitionManifest, UpdateError<PartitionRejection>> {
        let partition = known.partition;
        let requests = futures::future::join(
            self.change_versioned_partition(partition, &claim, Some(known)),
            self.read_epoch_record(partition),
        );
        let (claimed, record) = Box::pin(requests).await;
        let claimed = claimed?.body;
        // A current version that reaches the record may be an operator's repair, which says nothing about `claimed`.
        if self.compare_with_record(partition, record?, Some(claimed.clone())).await?.as_ref()
            != Some(&claimed)
        {
            let message = format!("the manifest of partition {partition} was replaced during its claim");
            return Err(ArchiveError::Unavailable(message).into());
        }
        Ok(claimed)
    }

    /// Raises the partition's record to `manifest`, which must have been stored.
    /// Fails if `manifest` has a new epoch but derives from a version that was rolled back.
    pub async fn raise_epoch_record(&self, manifest: &PartitionManifest) -> Result<()> {
        self.store_epoch_record(manifest, false).await
    }

    /// Like [`Self::raise_epoch_record`], but also fails if the record has a later claim or a reservation that `manifest`
    /// lacks. A rollback can make a manifest name a previous owner again, which must not serve it.
    pub async fn confirm_latest_claim(&self, manifest: &PartitionManifest) -> Result<()> {
        let check_identity = async {
            // A conversion cannot fence a manifest that does not exist. It transfers one whose creation precedes the fence
            // of the identity (Q7).
            if manifest.epoch == Epoch(1)
                && let Err(error) = self.read_manifest::<IgnoredAny>(MARKER_PATH).await
                && !error.is_damage()
            {
                return Err(error);
            }
            Ok(())
        };
        let requests = futures::future::join(self.store_epoch_record(manifest, true), check_identity);
        let (record_result, identity_result) = Box::pin(requests).await;
        identity_result.and(record_result)
    }

    async fn store_epoch_record(&self, manifest: &PartitionManifest, must_be_latest: bool) -> Result<()> {
        let (path, raised) = (format_epoch_path(manifest.partition), EpochRecord::from_manifest(manifest));
        let raise_record = |current: &EpochRecord| {
            let reservation = current.reservation.filter(|held| !held.is_claimed_in(manifest));
            match current.is_reached_by(raised) {
                true if !must_be_latest || reservation.is_none() => Ok(EpochRecord { reservation, ..raised }),
                false if !must_be_latest && raised.is_reached_by(*current) => Ok(*current),
                _ => Err(current.create_error(manifest.partition, EARLIER_VERSION)),
            }
        };
        // The first claim of a partition finds no record, so a read before the put would only load the object store.
        let is_first_claim = manifest.epoch == Epoch(1)
            && manifest.checkpoint == PartitionManifest::new(manifest.partition).checkpoint;
        if is_first_claim && self.create_manifest(&path, raised).await? == raised {
            return Ok(());
        }
        self.store_record(&path, raised, raise_record).await
    }

    /// Applies `raise_record` to the record at `path`, or creates it as `raised`.
    pub(super) async fn store_record<T: Copy + PartialEq + Serialize + DeserializeOwned>(
        &self,
        path: &str,
        raised: T,
        raise_record: impl Fn(&T) -> Result<T>,
    ) -> Result<()> {
        let result = self.upsert_record(path, raised, raise_record).await;
        result.map_err(|(UpdateError::Archive(error) | UpdateError::Rejected(error))| error)
    }

    /// Applies `change` to the record at `path`, or creates it as `first`.
    pub(super) async fn upsert_record<T: Copy + PartialEq + Serialize + DeserializeOwned, R>(
        &self,
        path: &str,
        first: T,
        change: impl Fn(&T) -> Result<T, R>,
    ) -> Result<(), UpdateError<R>> {
        loop {
            match self.update_manifest(path, &change).await {
                Err(UpdateError::Archive(ArchiveError::NotFound(_))) => {}
                result => return result.map(drop),
            }
            if self.create_manifest(path, first).await? == first {
                return Ok(());
            }
        }
    }

    /// The partitions that have an epoch record, and so must have a manifest.
    pub async fn list_recorded_partitions(&self) -> Result<Vec<PartitionId>> {
        Ok(self
            .list_record_paths(EPOCH_DIRECTORY)
            .await?
            .iter()
            .filter_map(|path| parse_epoch_path(path))
            .collect())
    }

    pub(super) async fn read_epoch_record(&self, partition: PartitionId) -> Result<Option<EpochRecord>> {
        self.read_record(&format_epoch_path(partition)).await
    }
}
