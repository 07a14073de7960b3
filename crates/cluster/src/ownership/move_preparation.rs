//! Makes the successors of a planned move standbys, and lets them catch up while the owner still serves.

use std::time::Duration;

use futures::future::join_all;
use pindb_protocol::{NodeId, PartitionId};
use tokio::time::Instant;

use super::owned_log::OwnedLog;
use crate::Cluster;
use crate::directory::{Directory, NodeEntry};
use crate::messages::{PrepareStandby, send_request};
use crate::placement::successors::Assignment;
use crate::standby::feed::build_update;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// Each of the two phases starts no round after this time. The successor restores what it still lacks then.
const PHASE_TIMEOUT: Duration = Duration::from_secs(8);

pub(super) struct MovePreparation<'a> {
    pub cluster: &'a Cluster,
    pub owned: &'a OwnedLog,
    pub assignment: Assignment,
    /// The successors that were removed from `assignment` because they did not accept.
    pub refusals: Vec<NodeId>,
}

impl MovePreparation<'_> {
    /// Lets the successors download the partitions at their usual pace and priority. On a throttled object store it
    /// cancels the move instead, which would take the request limit from the partitions that have no owner.
    pub async fn seed_successors(&mut self) {
        if self.cluster.archive.is_read_limit_exhausted() {
            return self.assignment.clear();
        }
        let deadline = Instant::now() + PHASE_TIMEOUT;
        while !self.send_requests(false).await && Instant::now() < deadline {}
    }

    /// Archives the log and has the successors read what is new, until they have caught up in `min_round_count` rounds. A
    /// second round is short, so it leaves little to upload and to read while calls wait. Returns the last round's
    /// duration, or `None` if there is nothing to move.
    pub async fn catch_up_successors(&mut self, min_round_count: usize) -> Option<Duration> {
        let (deadline, mut round_count) = (Instant::now() + PHASE_TIMEOUT, 0);
        while !self.assignment.is_empty() {
            let start_time = Instant::now();
            self.owned.log.archive_all().await.ok()?;
            let archive_duration = start_time.elapsed();
            let is_caught_up = self.send_requests(true).await;
            tracing::debug!(?archive_duration, duration = ?start_time.elapsed(), is_caught_up, "prepared a move");
            round_count += usize::from(is_caught_up || round_count > 0);
            if round_count >= min_round_count || Instant::now() >= deadline {
                return Some(start_time.elapsed());
            }
        }
        None
    }

    /// Whether there are moves, and each successor is known to have the data and to accept them.
    pub fn are_successors_ready(&self) -> bool {
        let is_ready = |(successor, partitions): (&NodeId, &Vec<PartitionId>)| {
            !self.cluster.membership.read_directory().is_host_on_probation(successor)
                && partitions.iter().all(|&partition| self.owned.is_seeded_standby(partition, successor))
        };
        !self.assignment.is_empty() && self.assignment.iter().all(is_ready)
    }

    /// Only removes the successors that do not accept.
    pub async fn check_successors(&mut self) {
        if !self.assignment.is_empty() {
            self.send_requests(true).await;
        }
    }

    /// Returns whether every successor that accepts has caught up.
    async fn send_requests(&mut self, is_urgent: bool) -> bool {
        let requests = self
            .assignment
            .iter()
            .map(|(successor, partitions)| self.ask_successor(successor, partitions, is_urgent));
        let replies = join_all(requests).await;
        let refusals = self.assignment.keys().zip(&replies).filter(|(_, reply)| reply.is_none());
        self.refusals.extend(refusals.map(|(successor, _)| successor.clone()));
        self.assignment.retain(|successor, _| !self.refusals.contains(successor));
        !replies.contains(&Some(false))
    }

    /// Returns whether the successor has caught up, or `None` if it does not accept.
    async fn ask_successor(
        &self,
        successor: &NodeId,
        partitions: &[PartitionId],
        is_urgent: bool,
    ) -> Option<bool> {
        let membership = &self.cluster.membership;
        let request =
            PrepareStandby { update: build_update(self.cluster, self.owned, partitions)?, is_urgent };
        let log_id = membership.read_directory().get_node(successor).and_then(NodeEntry::get_open_log);
        // The moves to all other successors wait for this reply too.
        let has_failed = |directory: &Directory| log_id.filter(|&log_id| !directory.is_log_open(log_id));
        tokio::select! {
            biased;
            reply = send_request(&membership.context, successor, request, REQUEST_TIMEOUT) => reply.ok()?.ok(),
            _ = membership.wait_for_directory(has_failed) => None,
        }
    }
}
