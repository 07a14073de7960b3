//! Reports of blocked recoveries, which any node can list. They are only diagnostics: no rule depends on them.

use futures::{StreamExt, TryStreamExt, stream};
use pindb_archive::{Archive, ArchiveError};
use pindb_protocol::{LogId, NodeId, RecoveryBlocked, decode_versioned, encode_versioned};
use pindb_transport::NodeContext;
use serde::{Deserialize, Serialize};

use crate::operator_decisions::reread_operator_decisions;
use crate::writer_liveness::{WriterLiveness, probe_writer_liveness};

pub(crate) const REPORT_DIRECTORY: &str = "recovery/blocked";
const FORMAT_VERSION: u8 = 1;
const MAX_CONCURRENT_READS: usize = 64;

/// The latest failed attempt to recover a log that is still open, or the latest probe of its relays.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockedRecovery {
    pub log_id: LogId,
    /// The host whose entities wait for this recovery.
    pub writer: NodeId,
    /// The node that made the attempt.
    pub reporter: NodeId,
    /// Unix time of the attempt.
    pub report_time_ms: u64,
    /// What blocks the recovery, and what to do.
    pub message: String,
}

fn create_report(context: &NodeContext, log_id: LogId, writer: NodeId, message: String) -> BlockedRecovery {
    let (reporter, report_time_ms) =
        (context.instance.node_id.clone(), context.environment.get_wall_time_ms());
    BlockedRecovery { log_id, writer, reporter, report_time_ms, message }
}

pub(crate) async fn report_blocked_recovery(
    context: &NodeContext,
    archive: &Archive,
    log_id: LogId,
    writer: NodeId,
    blocked: &RecoveryBlocked,
) {
    metrics::counter!("pindb_recovery_blocked_total").increment(1);
    let report = create_report(context, log_id, writer, blocked.to_string());
    let path = format!("{REPORT_DIRECTORY}/{log_id}");
    if let Err(error) = archive.put_object(&path, encode_versioned(FORMAT_VERSION, &report)).await {
        tracing::warn!(%log_id, %error, "cannot store the report of a blocked recovery");
    }
}

/// Returns the reports of open logs whose writers are not heard, and deletes the others.
pub async fn list_blocked_recoveries(
    context: &NodeContext,
    archive: &Archive,
) -> Result<Vec<BlockedRecovery>, ArchiveError> {
    let paths = archive.list_paths(REPORT_DIRECTORY).await?;
    let read_intact_report = |path| async move {
        match read_report(context, archive, path).await {
            // `list_unrecovered_logs` describes the log instead.
            Err(error) if error.is_damage() => Ok(None),
            result => result,
        }
    };
    let reads = stream::iter(paths).map(read_intact_report).buffered(MAX_CONCURRENT_READS);
    Ok(reads.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
}

/// Describes those of `logs`, given with their writers, that are open although no relay hears the writer, or whose
/// manifest is damaged. Such a log has no report while no node attempts its recovery, as when too few nodes are left for
/// a quorum.
pub async fn list_unrecovered_logs(
    context: &NodeContext,
    archive: &Archive,
    logs: Vec<(LogId, NodeId)>,
) -> Result<Vec<BlockedRecovery>, ArchiveError> {
    let describe_log = |(log_id, writer)| async move {
        let message = match probe_log(context, archive, log_id).await {
            Err(error) if error.is_damage() => {
                Some(format!("log {log_id} cannot be recovered until its manifest is repaired: {error}"))
            }
            result => result?,
        };
        Ok::<_, ArchiveError>(message.map(|message| create_report(context, log_id, writer, message)))
    };
    let probes = stream::iter(logs).map(describe_log).buffered(MAX_CONCURRENT_READS);
    Ok(probes.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
}

async fn probe_log(
    context: &NodeContext,
    archive: &Archive,
    log_id: LogId,
) -> Result<Option<String>, ArchiveError> {
    let read_open_manifest = || async {
        Ok::<_, ArchiveError>(
            archive.read_log_manifest(log_id).await?.filter(|manifest| !manifest.is_closed()),
        )
    };
    let Some(manifest) = read_open_manifest().await? else { return Ok(None) };
    let mut unreachable_nodes = match probe_writer_liveness(context, &manifest).await {
        WriterLiveness::Heard => return Ok(None),
        WriterLiveness::Unknown { unreachable_nodes } => unreachable_nodes,
        WriterLiveness::Silent => Vec::new(),
    };
    // The log is listed even if the decisions cannot be read.
    let removed_nodes = reread_operator_decisions(archive).await.unwrap_or_default().removed_nodes;
    unreachable_nodes.retain(|node_id| !removed_nodes.contains(node_id));
    let message = if !unreachable_nodes.is_empty() {
        let (node_id, blocked) =
            (&context.instance.node_id, RecoveryBlocked::Unreachable { log_id, unreachable_nodes });
        format!(
            "unless {node_id} is itself cut off from the relays (ask another node to rule that out), {blocked}"
        )
    } else {
        let relays: Vec<_> = manifest.ensemble.members.iter().map(|member| member.node_id.as_str()).collect();
        format!(
            "log {log_id} is not recovered yet, and the relays {} may hold acknowledged writes; start those \
                 that are down, with their disks",
            relays.join(", ")
        )
    };
    // A recovery may have ended during the probe.
    Ok(read_open_manifest().await?.map(|_| message))
}

async fn read_report(
    context: &NodeContext,
    archive: &Archive,
    path: String,
) -> Result<Option<BlockedRecovery>, ArchiveError> {
    let report: BlockedRecovery = match archive.get_object(&path).await {
        Err(ArchiveError::NotFound(_)) => return Ok(None),
        content => decode_versioned(FORMAT_VERSION, &content?)?,
    };
    if let Some(manifest) = archive.read_log_manifest(report.log_id).await?
        && !manifest.is_closed()
        && probe_writer_liveness(context, &manifest).await != WriterLiveness::Heard
    {
        return Ok(Some(report));
    }
    archive.delete_object(&path).await?;
    Ok(None)
}
