//! Reserves a claim while the previous owner's log is being closed or archived, so that the claim then takes one put.

use std::sync::Arc;
use std::time::Duration;

use pindb_protocol::partition_manifest::{Ownership, PartitionManifest};
use pindb_protocol::{LogId, PartitionId};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use super::claim::ClaimBatch;
use super::owned_log::OwnedLog;
use super::reservation::Reservation;
use super::stalled_claim::monitor_claim;
use super::warm_up::read_manifest;
use crate::Cluster;
use crate::messages::{Claim, ReserveClaims, send_message};
use crate::placement::successors::Assignment;

const WARM_UP_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// After its reservation, a host waits for the request to claim for this long, plus the time for `REQUEST_ROUND_TRIP_COUNT`
/// requests to the object store. Then it finds out by itself whether it can claim.
const MIN_REQUEST_TIMEOUT: Duration = Duration::from_millis(500);
const REQUEST_ROUND_TRIP_COUNT: u32 = 3;

/// Asks each successor to reserve its partitions, which `log_id` is about to give up.
pub(crate) fn request_reservations(cluster: &Cluster, assignment: Assignment, log_id: LogId) {
    for (successor, partitions) in assignment {
        send_message(&cluster.membership.context, &successor, ReserveClaims { partitions, log_id });
    }
}

pub(crate) fn start_early_claims(cluster: &Arc<Cluster>, owned: &Arc<OwnedLog>, request: ReserveClaims) {
    for partition in request.partitions {
        if owned.lock_for_claim(partition, cluster.membership.get_time()) {
            let (sender, receiver) = oneshot::channel();
            owned.early_claims.lock().insert(partition, sender);
            owned.tasks.spawn(claim_early(
                cluster.clone(),
                owned.clone(),
                partition,
                request.log_id,
                receiver,
            ));
        }
    }
}

async fn claim_early(
    cluster: Arc<Cluster>,
    owned: Arc<OwnedLog>,
    partition: PartitionId,
    previous_log_id: LogId,
    mut receiver: oneshot::Receiver<Arc<ClaimBatch>>,
) {
    let (reservation, start_time) = (Reservation::default(), Instant::now());
    let reserve = async {
        let is_expedited = cluster.followers.is_seeded(partition) && !cluster.membership.is_congested();
        let _guard = is_expedited.then(|| cluster.archive.expedite_requests());
        let manifest = load_manifest(&cluster, partition, previous_log_id).await?;
        // The claim repeats a reservation that has failed.
        reservation.reserve_claim(&cluster, &owned, &manifest).await.ok()
    };
    monitor_claim(&owned, reserve).await;
    let mut batch = None;
    if reservation.was_sent() {
        batch = timeout(MIN_REQUEST_TIMEOUT + REQUEST_ROUND_TRIP_COUNT * start_time.elapsed(), &mut receiver)
            .await
            .ok()
            .and_then(Result::ok);
    }
    owned.early_claims.lock().remove(&partition);
    let batch = match batch.or_else(|| receiver.try_recv().ok()) {
        Some(batch) => batch,
        None if reservation.was_sent() => {
            ClaimBatch::new(&cluster, &owned, &Claim::new(vec![partition]), None)
        }
        None => return owned.unlock_partition(partition),
    };
    batch.claim_partition(partition, reservation).await;
}

/// Returns the manifest if it names `previous_log_id`. The warm-up has read it, is reading it, or was skipped.
async fn load_manifest(
    cluster: &Cluster,
    partition: PartitionId,
    previous_log_id: LogId,
) -> Option<PartitionManifest> {
    let is_on_previous_log = |manifest: &PartitionManifest| matches!(manifest.ownership, Ownership::Owned { log_id, .. } if log_id == previous_log_id);
    let wait_for_warm_up = async {
        loop {
            let manifest = cluster.warm_manifests.lock().get_manifest(partition).cloned();
            match manifest.filter(is_on_previous_log) {
                Some(manifest) => return manifest,
                None => sleep(WARM_UP_POLL_INTERVAL).await,
            }
        }
    };
    tokio::select! {
        biased;
        manifest = wait_for_warm_up => Some(manifest),
        manifest = read_manifest(cluster, partition) => manifest.filter(is_on_previous_log),
    }
}
