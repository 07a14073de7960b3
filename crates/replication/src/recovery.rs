//! Connects [`Recovery`] to the network and the archive.

use std::future::ready;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use pindb_archive::{Archive, ArchiveError};
use pindb_protocol::{
    LogId, LogManifest, LogRejection, Recovery, RecoveryAction, RecoveryBlocked, RecoveryConfig,
    RecoveryReply, RecoveryRequest, RequestId, SegmentReference, WireMessage,
};
use pindb_transport::{Lane, NodeContext, Service};

use crate::archive_requests::{change_manifest, upload_segment};
use crate::blocked_recoveries::report_blocked_recovery;
use crate::messaging::send_to_relays;
use crate::probe_messages::{ProbeReply, ProbeRequest, send_probes};
use crate::{OperatorDecisions, read_operator_decisions};

const SILENCE_PROBE_TIMEOUT: Duration = Duration::from_secs(1);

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
    ManifestRead(Result<LogManifest, RecoveryError>),
    Reply(RequestId, Option<RecoveryReply>),
    SegmentUploaded(RequestId, SegmentReference),
    ManifestChanged(Result<LogManifest, LogRejection>),
}

/// Seals and closes a log, whether or not its writer is alive (R7, R8). Returns its closed manifest.
pub async fn recover_log(
    context: &NodeContext,
    archive: &Archive,
    log_id: LogId,
) -> Result<LogManifest, RecoveryError> {
    run_recovery(context, archive, read_manifest(archive, log_id).await?).await
}

/// Like [`recover_log`], but returns `None` and seals nothing unless the relays confirm that the writer has lost
/// its quorum. A node that is cut off from a healthy writer can therefore call it.
pub async fn recover_log_if_silent(
    context: &NodeContext,
    archive: &Archive,
    log_id: LogId,
) -> Result<Option<LogManifest>, RecoveryError> {
    let manifest = read_manifest(archive, log_id).await?;
    if !manifest.is_closed() && !is_writer_silent(context, &manifest).await {
        return Ok(None);
    }
    run_recovery(context, archive, manifest).await.map(Some)
}

/// True if a seal quorum has heard nothing for a lease period, or if no member that answers has heard anything.
/// In the second case, recovery either reports what blocks it or proceeds on an operator's decision.
async fn is_writer_silent(context: &NodeContext, manifest: &LogManifest) -> bool {
    let members: Vec<_> = manifest.ensemble.members.iter().map(|member| member.node_id.clone()).collect();
    let request = ProbeRequest::Silence { log_id: manifest.log_id };
    let lease_period = Duration::from_millis(manifest.lease_period_ms);
    let mut is_writer_heard = false;
    let silent_count = send_probes(context, &members, &request, SILENCE_PROBE_TIMEOUT)
        .filter(|reply| {
            let is_silent = matches!(reply, ProbeReply::Silence(silence) if *silence >= lease_period);
            is_writer_heard |= !is_silent;
            ready(is_silent)
        })
        .take(manifest.ensemble.get_seal_quorum())
        .count()
        .await;
    silent_count == manifest.ensemble.get_seal_quorum() || !is_writer_heard
}

async fn read_manifest(archive: &Archive, log_id: LogId) -> Result<LogManifest, RecoveryError> {
    archive.read_log_manifest(log_id).await?.ok_or(RecoveryError::NotFound)
}

/// `manifest` may be stale, because the put that closes the log checks the ensemble again.
pub(crate) async fn run_recovery(
    context: &NodeContext,
    archive: &Archive,
    manifest: LogManifest,
) -> Result<LogManifest, RecoveryError> {
    if manifest.is_closed() {
        return Ok(manifest);
    }
    let (log_id, get_time) = (manifest.log_id, || context.environment.get_monotonic_time());
    let start_time = get_time();
    let writer = manifest.writer.node_id.clone();
    tracing::info!(%log_id, %writer, "recovering a log");
    let mut decisions = OperatorDecisions::default();
    let mut recovery =
        Recovery::new(RecoveryConfig::default(), log_id, decisions.get_recovery_options(log_id));
    let mut known_manifest = Some(manifest);
    let mut pending = FuturesUnordered::<BoxFuture<'_, Completion>>::new();
    loop {
        while let Some(action) = recovery.poll_action(get_time()) {
            match action {
                RecoveryAction::ReadManifest => match known_manifest.take() {
                    Some(manifest) => recovery.handle_manifest(get_time(), manifest),
                    None => {
                        pending.push(read_manifest(archive, log_id).map(Completion::ManifestRead).boxed())
                    }
                },
                RecoveryAction::Request { id, recipient, request, timeout } => {
                    let lane = if matches!(request, RecoveryRequest::Seal { .. }) {
                        Lane::Control
                    } else {
                        Lane::Bulk
                    };
                    let reply = context.network.request(
                        &recipient,
                        Service::Recovery,
                        lane,
                        request.encode(),
                        timeout,
                    );
                    pending.push(Box::pin(async move {
                        Completion::Reply(
                            id,
                            reply.await.ok().and_then(|reply| RecoveryReply::decode(&reply).ok()),
                        )
                    }));
                }
                RecoveryAction::UploadSegment { id, batches } => pending.push(Box::pin(async move {
                    Completion::SegmentUploaded(id, upload_segment(archive, log_id, &batches).await)
                })),
                RecoveryAction::ChangeManifest(change) => pending.push(Box::pin(async move {
                    Completion::ManifestChanged(change_manifest(archive, log_id, &change).await)
                })),
                RecoveryAction::Send { recipients, message } => {
                    send_to_relays(context, &recipients, &message)
                }
                RecoveryAction::Blocked(blocked) => {
                    let latest_decisions = read_operator_decisions(archive).await?;
                    if latest_decisions == decisions {
                        report_blocked_recovery(context, archive, log_id, writer, &blocked).await;
                        return Err(RecoveryError::Blocked(blocked));
                    }
                    decisions = latest_decisions;
                    recovery.set_options(get_time(), decisions.get_recovery_options(log_id));
                }
                RecoveryAction::Finished(manifest) => {
                    let elapsed = get_time() - start_time;
                    tracing::info!(%log_id, end_index = %manifest.archived_index, ?elapsed, "recovered a log");
                    metrics::histogram!("pindb_recovery_duration_seconds").record(elapsed);
                    return Ok(manifest);
                }
            }
        }
        let delay = recovery.poll_timeout().map_or(Duration::MAX, |time| time.saturating_sub(get_time()));
        tokio::select! {
            biased;
            Some(completion) = pending.next() => match completion {
                Completion::ManifestRead(result) => recovery.handle_manifest(get_time(), result?),
                Completion::Reply(id, reply) => recovery.handle_reply(get_time(), id, reply),
                Completion::SegmentUploaded(id, segment) => recovery.handle_segment_uploaded(get_time(), id, segment),
                Completion::ManifestChanged(result) => recovery.handle_manifest_changed(get_time(), result),
            },
            () = tokio::time::sleep(delay) => recovery.handle_timeout(get_time()),
        }
    }
}
