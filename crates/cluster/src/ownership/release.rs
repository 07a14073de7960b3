//! Planned moves and splits, which give up a partition without sealing the log.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use pindb_archive::{PartitionArchive, UpdateError};
use pindb_protocol::partition_manifest::{Ownership, PartitionChange, PartitionManifest};
use pindb_protocol::{NodeId, PartitionId};
use tokio::time::{Instant, sleep, timeout_at};

use super::claim::{build_route_fact, claim_children, start_claims};
use super::early_claim::request_reservations;
use super::move_preparation::MovePreparation;
use super::owned_log::{OwnedLog, ServedPartition};
use super::stalled_claim::monitor_claim;
use crate::Cluster;
use crate::directory::Directory;
use crate::fact::Fact;
use crate::messages::{Claim, Release, send_request};
use crate::placement::host_policy::should_keep_partitions;
use crate::placement::successors::Assignment;
use crate::retry::retry_until_success;

/// The time that a successor which accepted a partition has to serve it, before others may claim it.
const SUCCESSOR_TIMEOUT: Duration = Duration::from_secs(2);
/// It also has the time for this many requests to the object store in a row, up to `MAX_CLAIM_DURATION`.
const CLAIM_REQUEST_COUNT: u32 = 4;
const MAX_CLAIM_DURATION: Duration = Duration::from_secs(20);
/// Partitions whose calls end within this time of each other share their last segment. Otherwise all but the
/// first would wait for two uploads in a row.
const CLOSE_WINDOW: Duration = Duration::from_millis(100);
/// A move that is not required is postponed if calls would wait this long for the object store, unless that has been so
/// for `MAX_POSTPONEMENT`.
const MAX_OPTIONAL_WAIT_DURATION: Duration = Duration::from_secs(2);
const MAX_POSTPONEMENT: Duration = Duration::from_secs(60);
/// The time between a failed request to the object store and the caller's next attempt.
const POSTPONEMENT_DELAY: Duration = Duration::from_secs(1);
/// A slow host probes the object store when its latency rises, and is on probation within about this time.
const PROBE_LIFETIME: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum MoveKind {
    Required,
    /// It only improves the placement, and the caller tries again later.
    Optional,
    /// Like `Optional`, but the owner's calls are slow until the move, so it is not paced.
    Urgent,
}

/// Moves partitions to their successors, and returns the successors that did not accept. The moves continue if
/// the future is dropped.
pub(crate) async fn move_partitions(
    cluster: &Arc<Cluster>,
    owned: &Arc<OwnedLog>,
    assignment: Assignment,
    kind: MoveKind,
) -> Vec<NodeId> {
    let mut preparation = MovePreparation { cluster, owned, assignment, refusals: Vec::new() };
    if kind == MoveKind::Optional {
        preparation.seed_successors().await;
    }
    let _guard = cluster.archive.expedite_requests();
    let is_slow_hand_over = kind == MoveKind::Required && cluster.is_on_probation();
    if is_slow_hand_over && preparation.are_successors_ready() {
        // Each step of a slow host takes long, and its calls are slow until the move. A successor that refuses after all
        // costs its partitions one more move.
        if was_object_store_usable(cluster, owned).await {
            let hand_over =
                close_and_hand_over(cluster.clone(), owned.clone(), preparation.assignment.clone());
            // The check must build its requests while the partitions are still served.
            _ = futures::join!(preparation.check_successors(), async { owned.tasks.spawn(hand_over).await });
        }
        return preparation.refusals;
    }
    let can_start = if is_slow_hand_over {
        // No round of a slow host is short.
        let has_moves = !preparation.assignment.is_empty();
        has_moves && futures::join!(preparation.check_successors(), is_object_store_usable(cluster, owned)).1
    } else if kind == MoveKind::Urgent {
        // This round may include a whole download, so its duration predicts nothing.
        let (round_duration, store_wait) =
            futures::join!(preparation.catch_up_successors(1), estimate_store_wait(cluster, owned));
        round_duration.and(store_wait).is_some_and(|wait| !should_postpone_move(cluster, owned, wait))
    } else {
        match preparation.catch_up_successors(2).await {
            None => false,
            Some(_) if kind == MoveKind::Required => is_object_store_usable(cluster, owned).await,
            // Calls wait at least as long as the last round took.
            Some(round_duration) => (estimate_store_wait(cluster, owned).await)
                .is_some_and(|wait| !should_postpone_move(cluster, owned, wait.max(round_duration))),
        }
    };
    let MovePreparation { assignment, refusals, .. } = preparation;
    if can_start {
        let _ = owned.tasks.spawn(close_and_hand_over(cluster.clone(), owned.clone(), assignment)).await;
    }
    refusals
}

fn should_postpone_move(cluster: &Cluster, owned: &OwnedLog, wait_duration: Duration) -> bool {
    let (now, mut period) = (cluster.membership.get_time(), owned.slow_store_period.lock());
    if wait_duration < MAX_OPTIONAL_WAIT_DURATION {
        *period = None;
        return false;
    }
    let continued_period = period.take().filter(|period| now < period.end + MAX_POSTPONEMENT);
    let start_time = continued_period.map_or(now, |period| period.start);
    *period = Some(start_time..now);
    now < start_time + MAX_POSTPONEMENT
}

/// Returns how long the calls of a moved partition would wait for the object store, or `None` if that is unusable.
async fn estimate_store_wait(cluster: &Cluster, owned: &OwnedLog) -> Option<Duration> {
    // An exhausted host is late for every reply. The time of a quorum round is therefore not counted as the store's.
    let (probe_end_time, round_end_time) = futures::join!(
        is_object_store_usable(cluster, owned).map(|is_usable| is_usable.then(Instant::now)),
        owned.confirm_quorum().map(|_| Instant::now())
    );
    Some((probe_end_time? - round_end_time) * CLAIM_REQUEST_COUNT)
}

/// A closed partition is served again only after reads and a put, and an idle log may have sent neither for long.
pub(crate) async fn is_object_store_usable(cluster: &Cluster, owned: &OwnedLog) -> bool {
    let (membership, archive) = (&cluster.membership, &cluster.archive);
    let result = futures::try_join!(
        archive.probe_puts(membership.node_id()),
        archive.read_log_manifest(owned.log_id())
    );
    if let Err(error) = &result {
        tracing::warn!(%error, "postponing a move or a split until the object store works");
        membership.sleep_with_jitter(POSTPONEMENT_DELAY).await;
    }
    result.is_ok()
}

/// Like [`is_object_store_usable`], but a probe that began within `PROBE_LIFETIME` suffices.
pub(crate) async fn was_object_store_usable(cluster: &Cluster, owned: &OwnedLog) -> bool {
    let mut probe = owned.store_probe.lock().await;
    let start_time = cluster.membership.get_time();
    if !probe.is_empty() && start_time < probe.start + PROBE_LIFETIME {
        return true;
    }
    let is_usable = is_object_store_usable(cluster, owned).await;
    if is_usable {
        *probe = start_time..cluster.membership.get_time();
    }
    is_usable
}

async fn close_and_hand_over(cluster: Arc<Cluster>, owned: Arc<OwnedLog>, assignment: Assignment) {
    let start_time = Instant::now();
    let _guard = cluster.archive.expedite_requests();
    let mut closing = FuturesUnordered::new();
    for (successor, partitions) in &assignment {
        for &partition in partitions {
            // As a task, it also ends while `archive_all` waits for the object store.
            let close = owned.tasks.spawn(close_partition(cluster.clone(), owned.clone(), partition));
            closing.push(async move { Some((close.await.ok()???, successor.clone())) });
        }
    }
    let mut tasks = Vec::new();
    while let Some(first) = closing.next().await {
        let (mut closed, deadline) = (Vec::from_iter(first), Instant::now() + CLOSE_WINDOW);
        while let Ok(Some(next)) = timeout_at(deadline, closing.next()).await {
            closed.extend(next);
        }
        if closed.is_empty() {
            continue;
        }
        // Partitions that close later need not wait for this upload before theirs begins.
        tasks.push(owned.tasks.spawn(hand_over_closed(cluster.clone(), owned.clone(), closed, start_time)));
    }
    join_all(tasks).await;
}

/// Archives the last commits of `closed`, and gives each partition to its successor.
async fn hand_over_closed(
    cluster: Arc<Cluster>,
    owned: Arc<OwnedLog>,
    closed: Vec<(ServedPartition, NodeId)>,
    start_time: Instant,
) {
    let (cluster, owned, close_duration) = (&cluster, &owned, start_time.elapsed());
    let mut assignment = Assignment::new();
    for (served, successor) in &closed {
        assignment.entry(successor.clone()).or_default().push(served.partition);
    }
    request_reservations(cluster, assignment, owned.log_id());
    let Ok(last_batch) = owned.log.archive_all().await else { return };
    let archive_duration = start_time.elapsed();
    let moves = closed.into_iter().map(async |(ServedPartition { partition, epoch, source, .. }, successor)| {
        hand_over(cluster, owned, partition, Release { epoch, last_batch }, &successor, Some(source)).await;
        let duration = start_time.elapsed();
        tracing::debug!(%partition, %successor, ?close_duration, ?archive_duration, ?duration, "moved a partition");
        metrics::histogram!("pindb_cluster_move_seconds").record(duration);
    });
    join_all(Vec::from_iter(moves)).await;
}

/// Returns once a successor has had the time for its claim on a working object store. An earlier release would fail
/// together with the claim, or make the claim's conditional put fail.
async fn wait_for_claim_timeout(cluster: &Cluster, owned: &OwnedLog) {
    sleep(SUCCESSOR_TIMEOUT).await;
    let timeout_time = cluster.membership.get_time();
    let mut probe = owned.store_probe.lock().await;
    while probe.end < timeout_time {
        let start_time = cluster.membership.get_time();
        if is_object_store_usable(cluster, owned).await {
            *probe = start_time..cluster.membership.get_time();
        }
    }
    let claim_duration = (probe.end - probe.start) * CLAIM_REQUEST_COUNT;
    drop(probe);
    sleep(claim_duration.min(MAX_CLAIM_DURATION)).await;
}

pub(super) async fn hand_over(
    cluster: &Arc<Cluster>,
    owned: &Arc<OwnedLog>,
    partition: PartitionId,
    release: Release,
    successor: &NodeId,
    source: Option<Arc<PartitionArchive>>,
) {
    let membership = &cluster.membership;
    let Release { epoch, last_batch } = release;
    let previous_log = cluster.archive.get_known_log_manifest(owned.log_id());
    let claim = Claim { partitions: vec![partition], previous_log, release: Some(release) };
    let reply = send_request(&membership.context, successor, claim, membership.get_reply_timeout(successor));
    let is_claimed = |directory: &Directory| {
        let entry = directory.routes().find_entry(partition.group, partition.first_hash)?;
        let has_failed = directory.get_node(successor).is_none_or(|entry| entry.get_open_log().is_none());
        (entry.epoch > epoch || has_failed).then_some(entry.epoch > epoch)
    };
    let wait_for_claim = async {
        tokio::select! {
            biased;
            is_claimed = membership.wait_for_directory(is_claimed) => is_claimed,
            () = wait_for_claim_timeout(cluster, owned) => false,
        }
    };
    let has_moved = matches!(reply.await, Ok(Ok(()))) && monitor_claim(owned, wait_for_claim).await;
    if has_moved {
        // A route is published only after the put that it describes, so the manifest no longer names `epoch`.
        owned.unlock_partition(partition);
        // If the successor fails before it publishes the route, other nodes would go on routing to this host.
        let facts = membership.read_directory().describe_route(partition.group, partition.first_hash);
        return membership
            .publish_facts(facts.into_iter().filter(|fact| matches!(fact, Fact::Route(_))).collect());
    }
    if record_release(cluster, owned, partition, PartitionChange::Release { epoch, last_batch }, source)
        .await
        .is_some()
    {
        tracing::warn!(%partition, %successor, "the successor has not claimed a released partition");
    }
    membership.publish_facts(build_route_fact(cluster, partition, epoch, None).into_iter().collect());
    start_claims(cluster, owned, Claim::new(vec![partition]), None);
}

/// Splits a partition at `split_hashes` and claims the children. The split continues if the future is dropped.
pub(crate) async fn split_partition(
    cluster: &Arc<Cluster>,
    owned: &Arc<OwnedLog>,
    partition: PartitionId,
    split_hashes: Vec<u64>,
) {
    let (cluster, task_owned) = (cluster.clone(), owned.clone());
    let task = owned.tasks.spawn(async move {
        let (owned, _guard) = (task_owned, cluster.archive.expedite_requests());
        owned.log.archive_all().await.ok()?;
        is_object_store_usable(&cluster, &owned).await.then_some(())?;
        let ServedPartition { epoch, source, .. } =
            close_partition(cluster.clone(), owned.clone(), partition).await?;
        let split =
            PartitionChange::Split { epoch, last_batch: owned.log.archive_all().await.ok()?, split_hashes };
        if let Ownership::Split { children } =
            record_release(&cluster, &owned, partition, split, Some(source)).await?.ownership
        {
            tracing::info!(%partition, child_count = children.len(), "split a partition");
            metrics::counter!("pindb_cluster_splits_total").increment(1);
            claim_children(&cluster, &owned, children).await;
        }
        Some(())
    });
    let _ = task.await;
}

/// Whether a move or a split of `partition` may end its running calls.
fn is_move_required(cluster: &Cluster, partition: PartitionId) -> bool {
    cluster.is_shutting_down()
        || !should_keep_partitions(cluster)
        || cluster.membership.read_directory().pins().find_pin(&partition).is_some()
}

/// Locks a partition and stops serving it. Returns `None` if it was not being served, if an optional move skips it,
/// or if the log has ended.
async fn close_partition(
    cluster: Arc<Cluster>,
    owned: Arc<OwnedLog>,
    partition: PartitionId,
) -> Option<ServedPartition> {
    let skip_partition = || {
        tracing::debug!(%partition, "an optional move or split skips a partition with a long call");
        owned.skip_times.lock().insert(partition, cluster.membership.get_time());
        None
    };
    let is_required = is_move_required(&cluster, partition);
    if !is_required && !owned.host.wait_before_move(partition).await {
        return skip_partition();
    }
    let served = owned.lock_for_release(partition)?;
    // The route stays until then, because the running calls may call entities of the same partition.
    if is_required {
        owned.host.close_partition(partition).await.ok()?;
    } else if !owned.host.try_close_partition(partition).await.ok()? {
        owned.cancel_release(partition);
        return skip_partition();
    }
    // Calls on this node now wait for the next route. Other nodes go on forwarding to this one.
    let route = build_route_fact(&cluster, partition, served.epoch, None);
    cluster.membership.apply_private_facts(route.into_iter().collect());
    served.source.stop();
    Some(served)
}

/// Records a release or a split, and unlocks the partition. Returns `None` if a claim has already followed.
async fn record_release(
    cluster: &Cluster,
    owned: &OwnedLog,
    partition: PartitionId,
    change: PartitionChange,
    source: Option<Arc<PartitionArchive>>,
) -> Option<PartitionManifest> {
    let known = source.as_ref().map(|source| source.get_manifest());
    // A release that was sent is irrevocable, so the lock is held until the manifest no longer names this epoch.
    let release = retry_until_success(&cluster.membership, "release a partition", || async {
        match cluster.archive.record_release(partition, &change, known.as_ref()).await {
            Ok(manifest) => Ok(Some(manifest)),
            Err(UpdateError::Rejected(_)) => Ok(None),
            Err(UpdateError::Archive(error)) => {
                if let Some(source) = source.as_ref().filter(|_| error.is_damage()) {
                    source.save_manifest_copy().await?;
                }
                Err(error)
            }
        }
    });
    let manifest = monitor_claim(owned, release).await;
    owned.unlock_partition(partition);
    manifest
}
