//! The log manifest and its changes.

use serde::{Deserialize, Serialize};

use crate::{
    BatchIndex, Ensemble, Generation, LogId, Mutation, NodeInstance, PrunedRecords, SegmentReference,
};

/// The authority on one log. It changes only by a conditional put of the result of [`LogChange::apply`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogManifest {
    pub log_id: LogId,
    pub writer: NodeInstance,
    /// The silence after which relays recover the log. It is also an upper bound on the writer's lease period, so
    /// nodes may be configured differently.
    #[serde(rename = "lease_period_ms")]
    pub failure_timeout_ms: u64,
    /// The latest ensemble.
    pub ensemble: Ensemble,
    /// Every batch up to this index is in `segments` or was pruned.
    pub archived_index: BatchIndex,
    /// In log order, without gaps or overlaps. The last one ends at `archived_index`.
    pub segments: Vec<SegmentReference>,
    /// The last batch of a closed log, equal to `archived_index`.
    pub end_index: Option<BatchIndex>,
    /// A node of protocol version 3 drops it when it changes the manifest.
    #[serde(default, with = "crate::pruned_records::stored_only")]
    pub pruned_records: Option<PrunedRecords>,
}

impl LogManifest {
    /// The manifest of an empty log, whose first ensemble consists of `members`.
    pub fn new(
        log_id: LogId,
        writer: NodeInstance,
        members: Vec<NodeInstance>,
        failure_timeout_ms: u64,
    ) -> Self {
        Self {
            log_id,
            writer,
            failure_timeout_ms,
            ensemble: Ensemble { generation: Generation(1), members },
            archived_index: BatchIndex(0),
            segments: Vec::new(),
            end_index: None,
            pruned_records: None,
        }
    }

    pub fn is_closed(&self) -> bool {
        self.end_index.is_some()
    }

    /// The last batch that is no longer in `segments`.
    pub fn get_pruned_index(&self) -> BatchIndex {
        self.segments
            .first()
            .map_or(self.archived_index, |first| BatchIndex(first.first_batch.0.saturating_sub(1)))
    }

    fn append_segments(&mut self, segments: &[SegmentReference]) -> Result<(), LogRejection> {
        for segment in segments {
            if segment.last_batch <= self.archived_index {
                continue;
            }
            if segment.first_batch != self.archived_index.next() {
                return Err(LogRejection::NotContiguous { archived_index: self.archived_index });
            }
            self.archived_index = segment.last_batch;
            self.segments.push(segment.clone());
        }
        Ok(())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum LogChange {
    /// Records a later ensemble (R5).
    SetEnsemble(Ensemble),
    /// Records consecutive segments (R10). Those whose batches are already archived are skipped.
    AddSegments(Vec<SegmentReference>),
    /// Replaces the run of segments that holds exactly the batches of this merged segment, in an open log.
    ReplaceSegments(SegmentReference),
    /// Removes the segments that end at or before `through_index`, which `records` describes.
    PruneSegments { through_index: BatchIndex, records: PrunedRecords },
    /// Records the final segments and closes the log, if `generation` is still the latest (R8). The log ends at
    /// `end_index` or at its archived index, whichever is higher. A log that is already closed stays as it is.
    Close { generation: Generation, segments: Vec<SegmentReference>, end_index: BatchIndex },
}

/// Why a change does not apply to a manifest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum LogRejection {
    #[error("the log was closed at batch {end_index}")]
    Closed { end_index: BatchIndex },
    #[error("the log's latest ensemble has generation {generation}")]
    EnsembleChanged { generation: Generation },
    #[error("the segments do not continue the archive, which ends at batch {archived_index}")]
    NotContiguous { archived_index: BatchIndex },
    #[error("no run of recorded segments has the batch range of the merged segment")]
    SegmentsChanged,
}

impl LogChange {
    /// Returns the changed manifest. It equals `manifest` if the change was applied before.
    pub fn apply(&self, manifest: &LogManifest) -> Result<LogManifest, LogRejection> {
        let mut changed = manifest.clone();
        let ensemble_changed = LogRejection::EnsembleChanged { generation: manifest.ensemble.generation };
        match (self, manifest.end_index) {
            (Self::SetEnsemble(_) | Self::AddSegments(_) | Self::ReplaceSegments(_), Some(end_index)) => {
                return Err(LogRejection::Closed { end_index });
            }
            (Self::SetEnsemble(ensemble), None) => {
                if ensemble.generation <= manifest.ensemble.generation && *ensemble != manifest.ensemble {
                    return Err(ensemble_changed);
                }
                changed.ensemble = ensemble.clone();
            }
            (Self::AddSegments(segments), None) => changed.append_segments(segments)?,
            (Self::ReplaceSegments(merged), None) => {
                let first =
                    manifest.segments.iter().position(|segment| segment.first_batch == merged.first_batch);
                let last =
                    manifest.segments.iter().position(|segment| segment.last_batch == merged.last_batch);
                let (first, last) = first
                    .zip(last)
                    .filter(|(first, last)| first <= last)
                    .ok_or(LogRejection::SegmentsChanged)?;
                // Replacing one segment by another would let a late put publish a segment for a second time.
                if first == last && manifest.segments[first] != *merged {
                    return Err(LogRejection::SegmentsChanged);
                }
                changed.segments.splice(first..=last, [merged.clone()]);
            }
            (Self::PruneSegments { through_index, records }, _) => {
                changed.segments.retain(|segment| segment.last_batch > *through_index);
                if changed.segments.len() < manifest.segments.len() {
                    changed.pruned_records = Some(records.merge_with_log(manifest));
                }
            }
            (Self::Close { .. }, Some(_)) => {}
            (Self::Close { generation, segments, end_index }, None) => {
                if *generation != manifest.ensemble.generation && !Mutation::R8CloseAnyEnsemble.is_active() {
                    return Err(ensemble_changed);
                }
                changed.append_segments(segments)?;
                if changed.archived_index < *end_index {
                    return Err(LogRejection::NotContiguous { archived_index: manifest.archived_index });
                }
                changed.end_index = Some(changed.archived_index);
            }
        }
        Ok(changed)
    }
}
