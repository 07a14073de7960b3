//! Uploads and reads of whole segments (R10).

use std::collections::BTreeSet;

use futures::future::try_join_all;
use object_store::PutPayload;
use pindb_protocol::{Batch, LogId, LogManifest, PartitionId, ProtocolVersion, SegmentReference};

use crate::Archive;
use crate::disk_cache::PartContent;
use crate::error::{ArchiveError, Result};
use crate::format::paths::format_segment_path;
use crate::format::segment::{EncodedSegment, Section, SegmentOrigin};

/// A segment of this uncompressed size waits for checkpoints that are behind, and is not merged.
const MIN_LARGE_SEGMENT_BYTES: usize = 4 << 20;
/// A segment with this many commits is not merged either, however little space they take.
const MIN_LARGE_SEGMENT_COMMITS: u64 = 4096;

impl Archive {
    /// Stores `batches` as one segment. The segment counts only once the log manifest records it.
    ///
    /// # Panics
    /// If `batches` is empty or its indexes are not consecutive.
    pub async fn upload_segment(&self, log_id: LogId, batches: &[Batch]) -> Result<SegmentReference> {
        assert!(batches.is_sorted_by(|left, right| left.index.next() == right.index), "batches have a gap");
        let (first_batch, last_batch) = (batches[0].index, batches[batches.len() - 1].index);
        let is_own_log = self.is_own_log(log_id);
        let is_large = batches.iter().map(Batch::get_content_bytes).sum::<usize>() >= MIN_LARGE_SEGMENT_BYTES;
        if is_large && is_own_log {
            self.wait_for_checkpoints().await;
        }
        let (archive, batches, time_ms) = (self.clone(), batches.to_vec(), self.get_wall_time_ms());
        let encode_batches = move || {
            let mut duty_cycle = archive.start_duty_cycle();
            EncodedSegment::from_batches(&batches, time_ms, || {
                // A move that began during this upload waits for it.
                if !archive.is_upload_urgent() {
                    duty_cycle.pause_if_due();
                }
            })
        };
        let encoded = self.get_client().tasks.run_blocking(encode_batches).await?;
        if (is_large || encoded.commit_count >= MIN_LARGE_SEGMENT_COMMITS)
            && let Some(log) = self.get_known_log(log_id).filter(|_| is_own_log)
        {
            let mut end_index = log.large_segment_end.lock();
            *end_index = last_batch.max(*end_index);
        }
        let sections = encoded.directory.iter().map(|Section { header, blocks, .. }| PartContent {
            part: self.get_section_part(log_id, *header, time_ms, blocks.end - blocks.start),
            offset: 0,
            slices: encoded.select_slices(blocks),
        });
        if is_own_log {
            self.copy_to_disk(sections.collect());
        }
        self.put_segment(log_id, encoded, SegmentReference { first_batch, last_batch, ..Default::default() })
            .await
    }

    /// The partitions with records in the log's segments. Segments that were deleted meanwhile are skipped.
    pub async fn list_written_partitions(&self, log: &LogManifest) -> Result<Vec<PartitionId>> {
        let reads = log.segments.iter().map(|segment| async move {
            match self.read_directory(log.log_id, segment).await {
                Err(ArchiveError::NotFound(_)) => Ok(Vec::new()),
                result => result,
            }
        });
        let sections = try_join_all(reads).await?.into_iter().flatten();
        Ok(sections.map(|section| section.header.partition).collect::<BTreeSet<_>>().into_iter().collect())
    }

    /// Stores `encoded` under a new name. `template` gives the batch range and the merge level.
    pub(crate) async fn put_segment(
        &self,
        log_id: LogId,
        mut encoded: EncodedSegment,
        template: SegmentReference,
    ) -> Result<SegmentReference> {
        if self.get_cluster_version() >= ProtocolVersion::V5 {
            encoded.set_origin(SegmentOrigin::new(log_id, &template));
        }
        let EncodedSegment { object_bytes, index_offset, .. } = encoded;
        let segment = SegmentReference { id: self.generate_random(), object_bytes, index_offset, ..template };
        let path = format_segment_path(log_id, &segment);
        if let Some(first) = encoded.directory.first().filter(|_| self.is_own_log(log_id)) {
            let indexes = encoded.select_slices(&(first.index.start..object_bytes));
            self.copy_index_to_disk(&self.get_index_part(&path), first.index.start, indexes);
        }
        self.put_object(&path, PutPayload::from_iter(encoded.slices)).await?;
        let kind = if segment.merge_level == 0 { "segment" } else { "merge" };
        metrics::counter!("pindb_archive_uploaded_bytes_total", "kind" => kind).increment(object_bytes);
        Ok(segment)
    }

    fn is_own_log(&self, log_id: LogId) -> bool {
        self.get_known_log(log_id).is_some_and(|log| log.is_local())
    }
}
