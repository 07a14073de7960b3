//! Tells whether the segments that a copy lacks held commits of a partition, if the log's manifest does not describe them.
//!
//! The log of an idle partition is pruned past its `replay_start` without any loss. A segment with one of its commits
//! is pruned only after a checkpoint, so a lost commit shows in a layer that is newer than the copied manifest.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use pindb_protocol::partition_manifest::PartitionManifest;
use pindb_protocol::{DecodeError, EntityKey, EntityMetadata, LogId, SegmentReference, Sequence};

use super::CONCURRENT_REQUESTS;
use crate::Archive;
use crate::error::{ArchiveError, Result};
use crate::format::block::decode_block;
use crate::format::dormant::DormantIndex;
use crate::format::frame::take_frame;
use crate::format::paths::format_segment_path;
use crate::format::run::RunIndex;
use crate::restore::reader::PartitionReader;
use crate::restore::view::LogSource;

type Commits = BTreeMap<(EntityKey, Sequence), EntityMetadata>;

/// The commit of each piece in `frames`, which are blocks that an index may follow.
fn list_commits(mut frames: &[u8]) -> Result<Commits, DecodeError> {
    let mut commits = Commits::new();
    while !frames.is_empty() {
        let frame = take_frame(&mut frames)?;
        match decode_block(frame) {
            Err(_)
                if frames.is_empty()
                    && (RunIndex::decode(frame).is_ok() || DormantIndex::decode(frame).is_ok()) => {}
            pieces => commits.extend(
                pieces?.into_iter().map(|piece| ((piece.key, piece.metadata.sequence), piece.metadata)),
            ),
        }
    }
    Ok(commits)
}

impl Archive {
    /// Fails if an entity of `leaf` has a later commit in one of `layer_paths`, but none of `segments` holds the
    /// successor of the last commit that `leaf` reaches. Otherwise those layers only postdate the copy of the logs.
    pub(super) async fn check_newer_layers(
        &self,
        leaf: &PartitionManifest,
        layer_paths: &[&str],
        segments: &BTreeMap<LogId, Vec<SegmentReference>>,
    ) -> Result<()> {
        let reader = PartitionReader::open(self, leaf, LogSource::ObjectStore).await?;
        // For each key with a missing commit, the sequence before that commit.
        let mut missing_commits = BTreeMap::new();
        for path in layer_paths {
            let commits = list_commits(&self.get_object(path).await?);
            let mut commits = commits.map_err(|error| ArchiveError::from_damage(path, error))?;
            commits
                .retain(|(key, _), metadata| leaf.partition.contains(key) && !metadata.clears_key_store(key));
            let mut commits = Vec::from_iter(commits.into_keys());
            commits.sort_by_key(|(key, _)| key.partition_hash());
            let keys = Vec::from_iter(commits.iter().map(|commit| commit.0.clone()));
            for ((key, sequence), reached) in commits.into_iter().zip(reader.find_metadata(&keys).await?) {
                if reached.sequence < sequence {
                    missing_commits.insert(key, reached.sequence);
                }
            }
        }
        let references =
            segments.iter().flat_map(|(&log_id, log)| log.iter().map(move |entry| (log_id, entry)));
        let mut reads = stream::iter(references.rev())
            .map(|(log_id, segment)| self.read_segment_commits(leaf, log_id, segment))
            .buffered(CONCURRENT_REQUESTS);
        while let Some((key, previous)) = missing_commits.first_key_value() {
            let Some(commits) = reads.try_next().await? else {
                let problem =
                    format!("the copy lacks the segment with sequence {} of {key}", previous.next());
                return Err(ArchiveError::from_damage(leaf.partition, problem));
            };
            for ((key, _), metadata) in commits {
                if missing_commits.get(&key).is_some_and(|&previous| metadata.can_follow(&key, previous)) {
                    missing_commits.remove(&key);
                }
            }
        }
        Ok(())
    }

    /// The commits in `segment` of `leaf` and of its later owners and children.
    async fn read_segment_commits(
        &self,
        leaf: &PartitionManifest,
        log_id: LogId,
        segment: &SegmentReference,
    ) -> Result<Commits> {
        let (path, mut commits) = (format_segment_path(log_id, segment), Commits::new());
        for section in self.read_directory(log_id, segment).await? {
            if section.header.partition.overlaps(&leaf.partition) && section.header.epoch >= leaf.epoch {
                let blocks = self.get_object_range(&path, section.blocks).await?;
                commits
                    .extend(list_commits(&blocks).map_err(|error| ArchiveError::from_damage(&path, error))?);
            }
        }
        Ok(commits)
    }
}
