//! Uploads a silent log's tail during the failure timeout or the lease, so that the recovery only has to record the segments.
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
    Batch, BatchIndex, Ensemble, LogChange, LogId, LogManifest, RecoveryReply, RecoveryRequest,
    SegmentReference, WireMessage,
};
use pindb_transport::{Lane, NodeContext, Service};
use tokio::sync::Semaphore;

/// Segments are read one at a time, and encoded and uploaded in parallel.
pub(crate) const SEGMENT_BYTES: usize = 2 << 20;
const MAX_CONCURRENT_UPLOADS: usize = 24;
const MAX_REMOTE_BYTES: u64 = 1 << 20;
const REMOTE_READ_TIMEOUT: Duration = Duration::from_millis(120);

/// What the relay knows of a log from its writer's messages.
pub(crate) struct TailStart {
    pub log_id: LogId,
    pub ensemble: Ensemble,
    pub archived_index: BatchIndex,
}

/// Yields the segments whose uploads succeeded, in log order.
#[derive(Clone)]
pub(crate) struct PreparedTail(Shared<BoxFuture<'static, Arc<[SegmentReference]>>>);

/// Reads the batches after `last_index`, which the writer sent only to other members. A part ends wherever a
/// member's tail does, since the seal can find any of these ends.
async fn read_longer_tails(
    context: &NodeContext,
    log_id: LogId,
    ensemble: &Ensemble,
    mut last_index: BatchIndex,
) -> Vec<Vec<Batch>> {
    let request = RecoveryRequest::Read {
        log_id,
        first_index: last_index.next(),
        last_index: BatchIndex(u64::MAX),
        max_bytes: MAX_REMOTE_BYTES,
    };
    let members = ensemble.members.iter().filter(|member| member.node_id != context.instance.node_id);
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

async fn upload_tail<F: Future<Output = Option<Vec<Batch>>>>(
    context: NodeContext,
    archive: Archive,
    TailStart { log_id, ensemble, archived_index }: TailStart,
    previous: Option<PreparedTail>,
    read_batches: impl Fn(BatchIndex) -> F,
) -> Vec<SegmentReference> {
    let _guard = archive.expedite_requests();
    let mut last_index = archived_index;
    let mut segments = match previous {
        Some(previous) => previous.0.await.to_vec(),
        None => Vec::new(),
    };
    segments.retain(|segment| {
        let is_next = segment.first_batch == last_index.next();
        if is_next {
            last_index = segment.last_batch;
        }
        is_next
    });
    let permits = Arc::new(Semaphore::new(MAX_CONCURRENT_UPLOADS));
    let mut uploads = Vec::new();
    let mut start_upload = |batches: Vec<Batch>, permit| {
        if batches.is_empty() {
            return;
        }
        let archive = archive.clone();
        uploads.push(context.tasks.spawn(async move {
            let _permit = permit;
            archive.upload_segment(log_id, &batches).await.ok()
        }));
    };
    while let Ok(permit) = permits.clone().acquire_owned().await
        && let Some(batches) = read_batches(last_index.next()).await
    {
        // The limit of a read includes the headers on the disk, so a full read has fewer bytes of payload.
        let is_last = batches.iter().map(|batch| batch.payload.len()).sum::<usize>() < SEGMENT_BYTES / 2;
        last_index = batches.last().map_or(last_index, |batch| batch.index);
        start_upload(batches, Some(permit));
        if is_last {
            let parts = read_longer_tails(&context, log_id, &ensemble, last_index).await;
            parts.into_iter().for_each(|part| start_upload(part, None));
            break;
        }
    }
    segments.extend(join_all(uploads).await.into_iter().filter_map(|output| output.ok()??));
    segments
}

impl PreparedTail {
    /// `read_batches` returns the relay's own batches for the segment that starts at an index, or `None` once the
    /// writer has been heard again. Segments of `previous` that continue `start` are reused. Both bound the cost of
    /// false suspicions.
    pub fn start_uploads<F: Future<Output = Option<Vec<Batch>>> + Send + 'static>(
        context: &NodeContext,
        archive: &Archive,
        start: TailStart,
        previous: Option<Self>,
        read_batches: impl Fn(BatchIndex) -> F + Send + 'static,
    ) -> Self {
        let task =
            context.tasks.spawn(upload_tail(context.clone(), archive.clone(), start, previous, read_batches));
        Self(task.map(|output| output.ok().flatten().unwrap_or_default().into()).boxed().shared())
    }

    /// Waits for the uploads, and returns the segment that is a prefix of `indexes`, if there is one.
    pub async fn find_segment(&self, indexes: RangeInclusive<BatchIndex>) -> Option<SegmentReference> {
        let is_prefix = |segment: &&SegmentReference| {
            segment.first_batch == *indexes.start() && segment.last_batch <= *indexes.end()
        };
        self.0.clone().await.iter().find(is_prefix).cloned()
    }

    pub async fn wait_for_uploads(&self) {
        self.0.clone().await;
    }

    /// Returns `manifest` as a recovery would close it if no member has a longer tail, once the uploads have ended.
    pub fn predict_manifest(&self, manifest: &LogManifest) -> Option<LogManifest> {
        let segments = self.0.peek()?.to_vec();
        let end_index = segments.last()?.last_batch;
        LogChange::Close { generation: manifest.ensemble.generation, segments, end_index }
            .apply(manifest)
            .ok()
    }
}
