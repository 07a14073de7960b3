//! What a scan asks of an owner.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pindb_protocol::PlacementGroup;
use serde::{Deserialize, Serialize};

use super::cursor::ScanRange;
use super::{ScanPlan, ScanWorkspace};
use crate::administration::confirm_log;
use crate::partition::Partition;
use crate::{CallError, ErrorCode, Runtime};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScanRequest {
    pub(super) plan: Arc<ScanPlan>,
    /// The request goes to the owner of this range's start.
    pub(super) range: ScanRange,
    pub(super) step: ScanStep,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum ScanStep {
    ListNames,
    ReadEntities(Vec<String>),
    /// Runs the task on the database that a new entity would have, to learn the columns.
    DescribeColumns,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ScanReply {
    /// The first names of the range, in scan order. A name's entity may have been deleted.
    pub(super) names: Vec<String>,
    /// The range has no other name up to this hash. `None` if more follow the last of `names`.
    pub(super) listed_hash: Option<u64>,
    /// How many of the request's names were read, from the first on.
    pub(super) name_count: usize,
    /// How many of those are entities.
    pub(super) entity_count: u64,
    /// The columns that all of them have, and the name of one.
    pub(super) columns: Option<(Vec<String>, String)>,
    /// JSON arrays, each followed by a comma.
    pub rows: Bytes,
    /// Why the next name could not be read.
    pub(super) error: Option<CallError>,
}

impl ScanRequest {
    /// The group and the hash whose owner can answer.
    pub fn get_position(&self) -> (PlacementGroup, u64) {
        (self.range.group, self.range.first_hash)
    }

    /// See [`ScanPlan::timeout`].
    pub fn get_timeout(&self) -> Duration {
        self.plan.timeout
    }
}

/// Limits one phase of a request's work. A phase excludes the waits for permits, whose length depends on other requests.
/// A statement can start late in it, and then take a whole `timeout`.
pub(super) async fn limit_phase<T>(
    timeout: Duration,
    phase: impl Future<Output = Result<T, CallError>>,
) -> Result<T, CallError> {
    tokio::time::timeout(2 * timeout, phase).await.unwrap_or_else(|_| {
        Err(CallError::not_applied(ErrorCode::DeadlineExceeded, "the owner did not finish in time"))
    })
}

impl Runtime {
    fn find_partition(&self, (group, hash): (PlacementGroup, u64)) -> Option<Arc<Partition>> {
        self.list_open_partitions().into_iter().find(|partition| {
            let id = partition.owned.partition;
            id.group == group && (id.first_hash..=id.last_hash).contains(&hash)
        })
    }

    /// Answers from the one partition that has the request's position. Dropping the future stops the work.
    ///
    /// The quorum round begins after the query did, so no other host had acknowledged a write to the partition by then (R6).
    /// The reply therefore has every write that was acknowledged before the query.
    pub async fn answer_scan(
        &self,
        workspace: &Arc<ScanWorkspace>,
        ScanRequest { plan, range, step }: ScanRequest,
    ) -> Result<ScanReply, CallError> {
        let partition =
            self.find_partition((range.group, range.first_hash)).ok_or_else(CallError::not_owner)?;
        let timeout = plan.timeout;
        let run_step = async {
            let _permit = workspace.acquire_request_permit().await;
            match step {
                ScanStep::ListNames => limit_phase(timeout, partition.list_names(plan, range)).await,
                ScanStep::ReadEntities(names) => partition.read_entities(workspace, plan, names).await,
                ScanStep::DescribeColumns => {
                    limit_phase(timeout, partition.describe_columns(workspace, plan)).await
                }
            }
        };
        let confirm_ownership = async {
            let create_error = || CallError::not_applied(ErrorCode::NoQuorum, "the owner has no quorum");
            confirm_log(partition.owned.log.clone()).await.ok_or_else(create_error)
        };
        let (_, result) =
            futures::try_join!(limit_phase(timeout, confirm_ownership), async { Ok(run_step.await) })?;
        // A closed partition has an empty table, so its entities seemed to be as the archive has them.
        if partition.is_closed() { Err(CallError::not_owner()) } else { result }
    }
}
