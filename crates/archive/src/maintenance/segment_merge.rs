//! Merges consecutive segments, so that a restore reads each partition's records from few objects.

use futures::future::try_join_all;
use pindb_protocol::{BatchIndex, LogChange, LogManifest, SegmentReference};

use crate::Archive;
use crate::error::{Result, UpdateError};
use crate::format::paths::format_segment_path;
use crate::format::segment::{EncodedSegment, SegmentOrigin, split_segment};

/// Bounds the memory of a merge.
const MAX_MERGED_BYTES: u64 = 48 << 20;
/// Bounds the number of times that a byte is copied.
const MAX_MERGE_LEVEL: u8 = 2;

/// A merge saves the PUTs of the checkpoints that `checkpoint_segment_count` would cause. A large segment holds thousands
/// of commits for each such PUT, so the unmerged segments up to `large_segment_end` are not worth copying.
fn select_segments(
    segments: &[SegmentReference],
    segment_count: usize,
    large_segment_end: BatchIndex,
) -> Option<&[SegmentReference]> {
    if segment_count < 2 {
        return None;
    }
    segments.windows(segment_count).find(|inputs| {
        let input_bytes: u64 = inputs.iter().map(|segment| segment.object_bytes).sum();
        inputs[0].merge_level < MAX_MERGE_LEVEL
            && inputs.iter().all(|segment| segment.merge_level == inputs[0].merge_level)
            && input_bytes <= MAX_MERGED_BYTES
            && (inputs[0].merge_level > 0 || inputs[0].first_batch > large_segment_end)
    })
}

impl Archive {
    /// Runs one merge if one is due. Blocks are copied without being decompressed.
    pub(crate) async fn merge_segments(
        &self,
        manifest: &LogManifest,
        large_segment_end: BatchIndex,
    ) -> Result<()> {
        let Some(inputs) =
            select_segments(&manifest.segments, self.config().merge_segment_count, large_segment_end)
        else {
            return Ok(());
        };
        let (log_id, background) = (manifest.log_id, &self.to_background());
        let sections = try_join_all(inputs.iter().map(|segment| async move {
            let (path, origin) =
                (format_segment_path(log_id, segment), Some(SegmentOrigin::new(log_id, segment)));
            let content = background.get_object(&path).await?;
            let sections =
                background.get_client().tasks.run_blocking(move || split_segment(&content, origin)).await;
            sections.map_err(|error| self.report_damage(&path, error))
        }))
        .await?;
        let template = SegmentReference {
            last_batch: inputs[inputs.len() - 1].last_batch,
            merge_level: inputs[0].merge_level + 1,
            ..inputs[0]
        };
        let encoded = EncodedSegment::from_sections(sections.into_iter().flatten().collect());
        let merged = background.put_segment(log_id, encoded, template).await?;
        match self.change_log_manifest(log_id, LogChange::ReplaceSegments(merged)).await {
            Ok(_) => metrics::counter!("pindb_archive_jobs_total", "kind" => "merge").increment(1),
            // Another node has pruned an input.
            Err(UpdateError::Rejected(_)) => drop(self.require_log_manifest(log_id).await?),
            Err(UpdateError::Archive(error)) => return Err(error),
        }
        Ok(())
    }
}
