//! Decides whether batches that no segment holds had commits of a partition.
//!
//! A log's manifest does not record which pruned segments garbage collection has deleted, so the listing cannot tell
//! that from a loss, such as by a lifecycle rule of the bucket. But every commit in a pruned segment is in a
//! checkpoint, and sequences are consecutive. Those of key stores are not, but the feed does not report them.

use std::collections::BTreeMap;
use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use pindb_protocol::partition_manifest::{LogPosition, PartitionManifest};
use pindb_protocol::{EntityKey, Sequence};

use crate::Archive;
use crate::error::{ArchiveError, Result};
use crate::restore::pieces::{PieceQuery, collect_addresses};
use crate::restore::run::LogRun;
use crate::store::read_cache::ReadMode;

const CONCURRENT_READS: usize = 16;

type Sequences = BTreeMap<EntityKey, Sequence>;

fn create_gap_error(key: &EntityKey, previous: Sequence) -> ArchiveError {
    ArchiveError::from_damage(key, format!("the segment with sequence {} is missing", previous.next()))
}

impl Archive {
    /// Fails if `hole` had a commit of `leaf`. The hole must not begin before the leaf's oldest checkpoint.
    pub(super) async fn check_hole_is_empty(
        &self,
        leaf: &PartitionManifest,
        hole: Range<LogPosition>,
    ) -> Result<()> {
        // An incomplete commit can hold a checkpoint's start at the hole's, while its layers have commits of the hole.
        let earlier = (leaf.iterate_checkpoints().rfind(|checkpoint| checkpoint.replay_start < hole.start))
            .or_else(|| leaf.iterate_checkpoints().find(|checkpoint| checkpoint.replay_start == hole.start))
            .expect("the hole is inside the retention window");
        let later = (leaf.iterate_checkpoints().find(|checkpoint| checkpoint.replay_start >= hole.end))
            .unwrap_or(&leaf.checkpoint);
        if earlier.iterate_all_layers().eq(later.iterate_all_layers()) {
            return Ok(());
        }
        let later_entities = self.load_checkpoint(later).await?.1;
        let mut changes = self.find_changed_entities(leaf.partition, earlier, later, later_entities).await?;
        changes.retain(|key, _| !key.is_key_store());
        // `sequences` advances to the start of the hole. `unchecked` has the entities that have changed after that,
        // until their next commit is found.
        let (mut sequences, mut unchecked): (Sequences, Sequences) =
            changes.into_iter().map(|(key, change)| ((key.clone(), change.start), (key, change.end))).unzip();
        let mut inputs = self.list_retained_segments(leaf, earlier.replay_start).await?;
        // An earlier listing showed the hole, so the feed would skip a segment that has been put back since.
        inputs.retain(|(range, segment)| {
            let create_position = |batch| LogPosition { epoch: range.epoch, batch };
            create_position(segment.last_batch) < hole.start
                || create_position(segment.first_batch) >= hole.end
        });
        let mut segments = stream::iter(inputs)
            .map(|(range, segment)| async move {
                let start = LogPosition { epoch: range.epoch, batch: segment.first_batch };
                self.load_log_runs(&range, &segment, &[]).await.map(|loaded| (start, loaded))
            })
            .buffered(CONCURRENT_READS)
            .boxed();
        let mut checks = Vec::new();
        while let Some(key) = unchecked.keys().next() {
            // The layers can hold commits after `later.replay_start`, which an incomplete commit holds back.
            let Some((start, (runs, updates))) = segments.try_next().await? else {
                return Err(create_gap_error(key, sequences.get(key).copied().unwrap_or_default()));
            };
            let mut previous_sequences = Sequences::new();
            for (key, metadata) in updates {
                let sequence = sequences.entry(key.clone()).or_default();
                if start < hole.start {
                    *sequence = metadata.sequence.max(*sequence);
                    if unchecked.get(&key) <= Some(&*sequence) {
                        unchecked.remove(&key);
                    }
                } else if unchecked.remove(&key).is_some() && !metadata.can_follow(&key, *sequence) {
                    previous_sequences.insert(key, *sequence);
                }
            }
            if !previous_sequences.is_empty() {
                checks.push(self.check_next_commits(runs, previous_sequences));
            }
        }
        drop(segments);
        stream::iter(checks).buffered(CONCURRENT_READS).boxed().try_collect().await
    }

    /// Fails unless `runs` hold the commit after each of `previous_sequences`.
    async fn check_next_commits(&self, runs: Vec<LogRun>, previous_sequences: Sequences) -> Result<()> {
        let create_query = |key| PieceQuery::new(key, 0..=0, runs.iter().map(|log_run| &log_run.run));
        let queries = Vec::from_iter(previous_sequences.keys().map(create_query));
        let mut blocks = self.fetch_blocks(collect_addresses(&queries), ReadMode::Direct).await?;
        let check_pieces = move || {
            for (query, (key, previous)) in queries.iter().zip(previous_sequences) {
                let pieces = blocks.take_pieces(query)?;
                if !pieces
                    .iter()
                    .any(|piece| piece.completes_commit() && piece.metadata.can_follow(&key, previous))
                {
                    return Err(create_gap_error(&key, previous));
                }
            }
            Ok(())
        };
        self.run_decoder(check_pieces).await
    }
}
