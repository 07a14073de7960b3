//! Uploads a silent log's tail while its lease runs out, so that the recovery only has to record the segments.
//!
//! These segments count only once a recovery records them (R8), and it records only those that end within the
//! tail that its seal found. One index never has two payloads, so it does not matter when a batch was read.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, join_all};
use pindb_archive::Archive;
use pindb_protocol::{
    Batch, BatchIndex, LogChange, LogId, LogManifest, RecoveryReply, RecoveryRequest, SegmentReference,
    WireMessage,
};
use pindb_transport::{Lane, NodeContext, Service, TaskScope};

/// Bounds the cost of a false suspicion. The recovery uploads the rest of a longer tail.
pub(crate) const MAX_PREPARED_BYTES: usize = 32 << 20;
/// Segments are encoded and uploaded in parallel.
const SEGMENT_BYTES: usize = 4 << 20;
const MAX_REMOTE_BYTES: u64 = 1 << 20;
const REMOTE_READ_TIMEOUT: Duration = Duration::from_millis(120);

#[derive(Clone)]
struct PreparedSegment {
    batches: Arc<[Batch]>,
    /// Yields `None` if the upload failed.
    upload: Shared<BoxFuture<'static, Option<SegmentReference>>>,
}

#[derive(Clone, Default)]
pub(crate) struct PreparedTail {
    segments: Vec<PreparedSegment>,
}

fn get_index_range(batches: &[Batch]) -> RangeInclusive<BatchIndex> {
    batches[0].index..=batches[batches.len() - 1].index
}

fn split_into_segments(batches: &[Batch]) -> impl Iterator<Item = &[Batch]> {
    let mut byte_count = 0;
    batches.split_inclusive(move |batch| {
        byte_count = byte_count % SEGMENT_BYTES + batch.payload.len();
        byte_count >= SEGMENT_BYTES
    })
}

/// Reads the batches after `last_index`, which the writer sent only to other members. A part ends wherever a
/// member's tail does, since the seal can find any of these ends.
pub(crate) async fn read_longer_tails(
    context: &NodeContext,
    manifest: &LogManifest,
    mut last_index: BatchIndex,
) -> Vec<Vec<Batch>> {
    let request = RecoveryRequest::Read {
        log_id: manifest.log_id,
        first_index: last_index.next(),
        last_index: BatchIndex(u64::MAX),
        max_bytes: MAX_REMOTE_BYTES,
    };
    let members =
        manifest.ensemble.members.iter().filter(|member| member.node_id != context.instance.node_id);
    let requests = members.map(|member| {
        context.network.request(
            &member.node_id,
            Service::Recovery,
            Lane::Bulk,
            request.encode(),
            REMOTE_READ_TIMEOUT,
        )
    });
    let mut tails = Vec::new();
    for reply in join_all(requests).await.into_iter().flatten() {
        if let Ok(RecoveryReply::Batches(batches)) = RecoveryReply::decode(&reply) {
            tails.push(batches);
        }
    }
    tails.sort_by_key(Vec::len);
    for tail in &mut tails {
        tail.retain(|batch| {
            let is_next = batch.index == last_index.next();
            last_index.0 += u64::from(is_next);
            is_next
        });
    }
    tails
}

impl PreparedTail {
    /// `parts` must be consecutive. Each ends a segment.
    pub fn start_uploads(
        &mut self,
        tasks: &TaskScope,
        archive: &Archive,
        log_id: LogId,
        parts: &[Vec<Batch>],
    ) {
        let start_upload = |batches: &[Batch]| {
            let (archive, uploaded_batches) = (archive.clone(), batches.to_vec());
            let task =
                tasks.spawn(async move { archive.upload_segment(log_id, &uploaded_batches).await.ok() });
            PreparedSegment {
                batches: batches.into(),
                upload: task.map(|output| output.ok()??).boxed().shared(),
            }
        };
        self.segments.extend(parts.iter().flat_map(|part| split_into_segments(part)).map(start_upload));
    }

    /// The batches of the segment that is a prefix of `indexes`, if there is one.
    pub fn find_batches(&self, indexes: RangeInclusive<BatchIndex>) -> Option<Vec<Batch>> {
        let is_prefix = |segment: &&PreparedSegment| {
            let range = get_index_range(&segment.batches);
            range.start() == indexes.start() && range.end() <= indexes.end()
        };
        Some(self.segments.iter().find(is_prefix)?.batches.to_vec())
    }

    /// Returns the segment of exactly `batches`, if one was started and its upload succeeds.
    pub async fn wait_for_segment(&self, batches: &[Batch]) -> Option<SegmentReference> {
        let is_match =
            |segment: &&PreparedSegment| get_index_range(&segment.batches) == get_index_range(batches);
        self.segments.iter().find(is_match)?.upload.clone().await
    }

    /// Waits for the uploads, and returns `manifest` as a recovery would close it if no member has a longer tail.
    pub async fn predict_manifest(&self, manifest: &LogManifest) -> Option<LogManifest> {
        let mut segments = Vec::new();
        for segment in &self.segments {
            segments.push(segment.upload.clone().await?);
        }
        let end_index = segments.last()?.last_batch;
        LogChange::Close { generation: manifest.ensemble.generation, segments, end_index }
            .apply(manifest)
            .ok()
    }
}
