//! Connects [`Recovery`] to the network and the archive.

use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use pindb_archive::{Archive, ArchiveError};
use pindb_protocol::{
    LogChange, LogId, LogManifest, LogRejection, Recovery, RecoveryAction, RecoveryBlocked, RecoveryConfig,
    RecoveryReply, RecoveryRequest, RequestId, SegmentReference, WRITE_QUORUM, WireMessage,
};
use pindb_transport::{Lane, NodeContext, Service};
use tokio::sync::Semaphore;

use crate::RelayEvent;
use crate::archive_requests::{change_manifest, upload_segment};
use crate::blocked_recoveries::report_blocked_recovery;
use crate::messaging::send_to_relays;
use crate::operator_decisions::{OperatorDecisions, reread_operator_decisions};
use crate::prepared_tail::PreparedTail;
use crate::writer_liveness::{WriterLiveness, probe_writer_liveness};

/// Once a recovery uploads, it checks this often whether another one has closed the log.
const CLOSED_LOG_POLL_INTERVAL: Duration = Duration::from_secs(3);

/// The log may be sealed on some relays, and is still open. A later attempt can succeed.
#[derive(Clone, Debug, thiserror::Error)]
pub enum RecoveryError {
    #[error("the log has no manifest")]
    NotFound,
    #[error(transparent)]
    Blocked(RecoveryBlocked),
    #[error(transparent)]
    Archive(#[from] ArchiveError),
}

enum Completion {
    ClosedByOther(LogManifest),
    ManifestRead(Result<LogManifest, RecoveryError>),
    Reply(RequestId, Option<RecoveryReply>),
    SegmentPrepared(RequestId, SegmentReference),
    SegmentUploaded(RequestId, SegmentReference),
    ManifestChanged(Result<LogManifest, LogRejection>),
}

/// Seals and closes a log, whether or not its writer is alive (R7, R8). Returns its closed manifest.
pub async fn recover_log(
    context: &NodeContext,
    archive: &Archive,
    log_id: LogId,
) -> Result<LogManifest, RecoveryError> {
    run_recovery(context, archive, read_manifest(archive, log_id).await?, None, drop).await
}

/// Like [`recover_log`], but returns `None` and seals nothing unless the relays confirm that the writer has lost
/// its quorum. A node that is cut off from a healthy writer can therefore call it.
pub async fn recover_log_if_silent(
    context: &NodeContext,
    archive: &Archive,
    log_id: LogId,
) -> Result<Option<LogManifest>, RecoveryError> {
    let manifest = read_manifest(archive, log_id).await?;
    if manifest.is_closed() {
        return Ok(Some(manifest));
    }
    match probe_writer_liveness(context, &manifest).await {
        WriterLiveness::Silent => {}
        WriterLiveness::Heard => return Ok(None),
        WriterLiveness::Unknown { mut unreachable_nodes } => {
            let removed_nodes = reread_operator_decisions(archive).await?.removed_nodes;
            unreachable_nodes.retain(|node_id| !removed_nodes.contains(node_id));
            if unreachable_nodes.len() >= WRITE_QUORUM {
                let blocked = RecoveryBlocked::Unreachable { log_id, unreachable_nodes };
                report_blocked_recovery(context, archive, log_id, manifest.writer.node_id, &blocked).await;
                return Err(RecoveryError::Blocked(blocked));
            }
        }
    }
    run_recovery(context, archive, manifest, None, drop).await.map(Some)
}

async fn read_manifest(archive: &Archive, log_id: LogId) -> Result<LogManifest, RecoveryError> {
    archive.poll_log_manifest(log_id).await?.ok_or(RecoveryError::NotFound)
}

async fn wait_until_closed(archive: &Archive, log_id: LogId) -> LogManifest {
    loop {
        tokio::time::sleep(CLOSED_LOG_POLL_INTERVAL).await;
        if let Some(manifest) = read_manifest(archive, log_id).await.ok().filter(LogManifest::is_closed) {
            return manifest;
        }
    }
}

/// `manifest` may be stale, because the put that closes the log checks the ensemble again. The recovery reports that
/// put to `report_event`, and before it any segments that it has uploaded beyond `prepared_tail`.
pub(crate) async fn run_recovery(
    context: &NodeContext,
    archive: &Archive,
    manifest: LogManifest,
    prepared_tail: Option<&PreparedTail>,
    report_event: impl Fn(RelayEvent),
) -> Result<LogManifest, RecoveryError> {
    if manifest.is_closed() {
        return Ok(manifest);
    }
    let (log_id, get_time) = (manifest.log_id, || context.environment.get_monotonic_time());
    let (start_time, mut expedite_guard) = (get_time(), None);
    let writer = manifest.writer.node_id.clone();
    tracing::info!(%log_id, %writer, "recovering a log");
    let mut decisions = OperatorDecisions::default();
    let mut recovery =
        Recovery::new(RecoveryConfig::default(), log_id, decisions.get_recovery_options(log_id));
    let (mut until_tail_read, mut until_tail_uploaded) = (Duration::ZERO, Duration::ZERO);
    let mut copied_bytes = 0;
    let mut known_manifest = Some(manifest.clone());
    // Each later relay joins a slow recovery. Until its first upload has completed, it leaves most of the bandwidth to
    // the relay that prepared the tail.
    let max_upload_count = RecoveryConfig::default().max_concurrent_uploads;
    let upload_permits = &Semaphore::new(if prepared_tail.is_some() { max_upload_count } else { 1 });
    let mut pending = FuturesUnordered::<BoxFuture<'_, Completion>>::new();
    loop {
        while let Some(action) = recovery.poll_action(get_time()) {
            // Not before the log is sealed: in an overload that takes seconds, and the process would duplicate all
            // of its requests meanwhile.
            if matches!(action, RecoveryAction::UploadSegment { .. } | RecoveryAction::ChangeManifest(_)) {
                expedite_guard.get_or_insert_with(|| archive.expedite_requests());
            }
            match action {
                RecoveryAction::ReadManifest => match known_manifest.take() {
                    Some(manifest) => recovery.handle_manifest(get_time(), manifest),
                    None => {
                        pending.push(read_manifest(archive, log_id).map(Completion::ManifestRead).boxed())
                    }
                },
                RecoveryAction::Request { id, recipient, request, timeout } => {
                    let lane = if matches!(request, RecoveryRequest::Seal { .. }) {
                        Lane::Lease
                    } else {
                        Lane::Bulk
                    };
                    pending.push(Box::pin(async move {
                        if let RecoveryRequest::Read { first_index, last_index, .. } = request
                            && let Some(tail) = prepared_tail
                            && let Some(segment) = tail.find_segment(first_index..=last_index).await
                        {
                            return Completion::SegmentPrepared(id, segment);
                        }
                        let reply = context.network.request(
                            &recipient,
                            Service::Recovery,
                            lane,
                            request.encode(),
                            timeout,
                        );
                        Completion::Reply(
                            id,
                            reply.await.ok().and_then(|reply| RecoveryReply::decode(&reply).ok()),
                        )
                    }));
                }
                RecoveryAction::UploadSegment { id, batches } => {
                    if copied_bytes == 0 {
                        pending
                            .push(wait_until_closed(archive, log_id).map(Completion::ClosedByOther).boxed());
                    }
                    copied_bytes += batches.iter().map(|batch| batch.payload.len()).sum::<usize>();
                    until_tail_read = get_time() - start_time;
                    pending.push(Box::pin(async move {
                        let _permit = upload_permits.acquire().await;
                        let segment = upload_segment(archive, log_id, &batches).await;
                        upload_permits.add_permits(max_upload_count);
                        Completion::SegmentUploaded(id, segment)
                    }));
                }
                RecoveryAction::ChangeManifest(change) => {
                    until_tail_uploaded = get_time() - start_time;
                    if copied_bytes > 0
                        && let Ok(predicted_manifest) = change.apply(&manifest)
                    {
                        report_event(RelayEvent::TailUploaded { predicted_manifest });
                    }
                    if matches!(change, LogChange::Close { .. }) {
                        report_event(RelayEvent::LogClosing { log_id, writer: writer.clone() });
                    }
                    pending.push(Box::pin(async move {
                        Completion::ManifestChanged(change_manifest(archive, log_id, &change).await)
                    }));
                }
                RecoveryAction::Send { recipients, message } => {
                    send_to_relays(context, &recipients, &message)
                }
                RecoveryAction::Blocked(blocked) => {
                    let latest_decisions = reread_operator_decisions(archive).await?;
                    if latest_decisions == decisions {
                        report_blocked_recovery(context, archive, log_id, writer, &blocked).await;
                        return Err(RecoveryError::Blocked(blocked));
                    }
                    decisions = latest_decisions;
                    recovery.set_options(get_time(), decisions.get_recovery_options(log_id));
                }
                RecoveryAction::Finished(manifest) => {
                    let elapsed = get_time() - start_time;
                    tracing::info!(
                        %log_id, end_index = %manifest.archived_index, copied_bytes,
                        ?until_tail_read, ?until_tail_uploaded, ?elapsed,
                        "recovered a log"
                    );
                    metrics::histogram!("pindb_recovery_duration_seconds").record(elapsed);
                    return Ok(manifest);
                }
            }
        }
        let delay = recovery.poll_timeout().map_or(Duration::MAX, |time| time.saturating_sub(get_time()));
        tokio::select! {
            biased;
            Some(completion) = pending.next() => match completion {
                Completion::ClosedByOther(manifest) => recovery.handle_manifest(get_time(), manifest),
                Completion::ManifestRead(result) => recovery.handle_manifest(get_time(), result?),
                Completion::Reply(id, reply) => recovery.handle_reply(get_time(), id, reply),
                Completion::SegmentPrepared(id, segment) => recovery.handle_prepared_segment(id, segment),
                Completion::SegmentUploaded(id, segment) => recovery.handle_segment_uploaded(get_time(), id, segment),
                Completion::ManifestChanged(result) => recovery.handle_manifest_changed(get_time(), result),
            },
            () = tokio::time::sleep(delay) => recovery.handle_timeout(get_time()),
        }
    }
}
