//! Reads with bounded staleness (L1 to L4 in docs/stale-reads.md).
//!
//! Such a read runs on the `readers` of a `snapshot`. An owner takes its `owned_snapshots` from the entity's `commit_feed`.
//! Any other host keeps a `replica`, which pulls them from the owner. A read that no snapshot can answer returns `None`,
//! and its caller takes the next path: from a replica to the owner, and from the owner's snapshot to the entity itself.

mod commit_feed;
mod owned_snapshots;
mod page_set;
mod pull_answers;
mod pull_messages;
mod readers;
mod replica;
mod replica_pages;
mod replica_table;
mod snapshot;
mod snapshot_partition;

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use metrics::{Counter, counter};
use parking_lot::RwLock;
use pindb_protocol::{EntityKey, Mutation, Sequence};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

pub(crate) use self::commit_feed::CommitFeed;
use self::commit_feed::HistoryBudget;
use self::owned_snapshots::OwnedSnapshots;
pub use self::page_set::PageSet;
use self::replica::Miss;
pub use self::replica_table::OwnerLink;
use self::replica_table::ReplicaTable;
use crate::host::Host;
use crate::responder::CallResult;
use crate::seeded_hasher::SeededHasher;
use crate::{CallError, ErrorCode, Operation, Request, Runtime};

/// A replica holds all pages of a database up to this size.
const MAX_SMALL_PAGE_COUNT: u32 = 256;
/// A call whose snapshots keep becoming invalid then fails with `unavailable`.
const MAX_SNAPSHOT_ATTEMPTS: usize = 4;
const MAX_STALENESS_MS: u64 = 86_400_000;
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);

/// Lets a read-only request see an earlier state of its entity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StaleRead {
    /// With 0, the read is linearizable, and only `min_sequence` applies.
    pub max_staleness_ms: u64,
    pub min_sequence: Sequence,
    /// Whether the sender's replica must learn which pages the request reads.
    pub needs_page_list: bool,
}

impl StaleRead {
    /// Returns `None` if both are 0, which describes an ordinary linearizable read.
    pub fn new(max_staleness_ms: u64, min_sequence: u64) -> Option<Self> {
        let read = Self { max_staleness_ms, min_sequence: Sequence(min_sequence), needs_page_list: false };
        (max_staleness_ms > 0 || min_sequence > 0).then_some(read)
    }

    /// Fails a linearizable `result` that lacks `min_sequence`, which the entity then has never reached (L2).
    pub fn check_result(&self, result: CallResult) -> CallResult {
        let sequence = result.as_ref().map_or(self.min_sequence, |response| response.sequence);
        if sequence >= self.min_sequence || Mutation::L2IgnoreMinSequence.is_active() {
            return result;
        }
        let min_sequence = self.min_sequence;
        Err(CallError::bad_request(format!(
            "min_sequence is {min_sequence}, but the entity's latest sequence is {sequence}"
        )))
    }
}

/// What a request demands of a snapshot.
#[derive(Clone, Copy)]
struct Freshness {
    request_time: Instant,
    max_age: Duration,
    min_sequence: Sequence,
}

impl Freshness {
    /// An age is measured by several monotonic clocks, whose rates may differ by a tenth.
    fn for_read(read: &StaleRead) -> Self {
        let max_age = Duration::from_micros(read.max_staleness_ms.min(MAX_STALENESS_MS) * 900);
        Self { request_time: Instant::now(), max_age, min_sequence: read.min_sequence }
    }

    fn from_max_age(request_time: Instant, max_age: Duration) -> Self {
        Self { request_time, max_age, min_sequence: Sequence(0) }
    }

    /// `fresh_time` is the time before which every acknowledged write is included in `sequence`.
    fn is_met_by(&self, sequence: Sequence, fresh_time: Instant) -> bool {
        (sequence >= self.min_sequence || Mutation::L2IgnoreMinSequence.is_active())
            && fresh_time + self.max_age >= self.request_time
    }
}

pub(crate) struct StaleReads {
    owned: RwLock<HashMap<EntityKey, Arc<OwnedSnapshots>, SeededHasher>>,
    replicas: Arc<ReplicaTable>,
    history_budget: Arc<HistoryBudget>,
    owner_reads: Counter,
    replica_reads: Counter,
    writer_fallbacks: Counter,
    /// Indexed by `Miss`.
    replica_misses: [Counter; 4],
}

impl StaleReads {
    pub fn new(host: &Arc<Host>) -> Self {
        let max_bytes = (host.config.get_cache_mib() << 20) as usize / 8;
        let create_miss_counter = |reason| counter!("pindb_host_replica_misses_total", "reason" => reason);
        Self {
            owned: RwLock::new(HashMap::with_hasher(SeededHasher::new(&*host.environment))),
            replicas: ReplicaTable::new(host.clone()),
            history_budget: Arc::new(HistoryBudget { used_bytes: 0.into(), max_bytes }),
            owner_reads: counter!("pindb_host_stale_reads_total", "source" => "owner"),
            replica_reads: counter!("pindb_host_stale_reads_total", "source" => "replica"),
            writer_fallbacks: counter!("pindb_host_stale_reads_total", "source" => "writer"),
            replica_misses: ["no_replica", "too_old", "min_sequence", "incomplete"].map(create_miss_counter),
        }
    }

    fn release_unused_state(&self) {
        let now = Instant::now();
        self.replicas.remove_unused_replicas(now);
        let owned = Vec::from_iter(self.owned.read().values().cloned());
        for snapshots in owned.iter().filter(|snapshots| !snapshots.release_if_unused(now)) {
            self.owned.write().remove(&snapshots.slot.key);
        }
    }
}

pub(crate) async fn release_unused_snapshots(runtime: Weak<Runtime>) {
    loop {
        tokio::time::sleep(MAINTENANCE_INTERVAL).await;
        let Some(runtime) = runtime.upgrade() else { return };
        runtime.host.tasks.clone().run_blocking(move || runtime.stale_reads.release_unused_state()).await;
    }
}

/// The request of a stub's read-only call.
pub(crate) fn create_read_request(
    key: EntityKey,
    method: &str,
    arguments: Bytes,
    stale_read: Option<StaleRead>,
) -> Request {
    Request {
        stale_read,
        ..Request::new(key, Operation::ReadOnlyCall { method: method.into(), arguments, order: None })
    }
}

/// The error of a read that needs a migration of its snapshot, which only the entity itself can commit.
pub(crate) fn create_migration_error() -> CallError {
    CallError::not_applied(ErrorCode::Unavailable, "the snapshot lacks a migration of the deployed class")
}

/// Whether `result` holds on every host. The other errors can come from the snapshot, or from this host's deployment.
fn is_final(result: &CallResult) -> bool {
    use ErrorCode::{MigrationFailed, NotOwner, SchemaTooNew, Unavailable, UnknownMethod};
    !matches!(
        result,
        Err(CallError { code: Unavailable | NotOwner | SchemaTooNew | MigrationFailed | UnknownMethod, .. })
    )
}

fn get_stale_read(request: &Request) -> Option<StaleRead> {
    request.stale_read.filter(|_| request.operation.is_read_only())
}

impl Runtime {
    /// Lets this host keep replicas. Only the first call has an effect.
    pub fn start_replicas(&self, link: Arc<dyn OwnerLink>) {
        let replicas = &self.stale_reads.replicas;
        if replicas.link.set(link.clone()).is_ok() {
            self.host.tasks.spawn(replicas.clone().run_pulls(link));
        }
    }

    /// The number of this host's replicas, and their memory in bytes.
    pub fn measure_replicas(&self) -> (u64, u64) {
        (self.stale_reads.replicas.count_replicas(), self.stale_reads.replicas.get_used_bytes())
    }

    /// Runs a request with a [`StaleRead`] on this host's replica of its entity. After `None`, the caller must send the
    /// request, which this may change, to the owner.
    pub async fn read_replica(&self, request: &mut Request) -> Option<CallResult> {
        let (read, reads) = (get_stale_read(request)?, &self.stale_reads);
        if self.host.find_class(&request.key).is_err() {
            return None;
        }
        let freshness = Freshness::for_read(&read);
        let miss = match reads.replicas.find_snapshot(&request.key, read.max_staleness_ms, &freshness) {
            Ok(snapshot) => match snapshot.run_read(&self.host, request).await {
                result if is_final(&result) => {
                    reads.replica_reads.increment(1);
                    return Some(result);
                }
                _ => Miss::Incomplete,
            },
            Err(miss) => miss,
        };
        reads.replica_misses[miss as usize].increment(1);
        let needs_page_list =
            matches!(miss, Miss::NoReplica | Miss::Incomplete) && reads.replicas.has_replica(&request.key);
        request.stale_read = Some(StaleRead { needs_page_list, ..read });
        None
    }

    /// Makes the replica of `key` fetch the pages that [`Self::read_owned_snapshot`] has returned on the owner.
    pub fn request_replica_pages(&self, key: &EntityKey, pages: &PageSet) {
        self.stale_reads.replicas.request_pages(key, pages);
    }

    /// Runs a request with a [`StaleRead`] on a snapshot of an entity that this host owns. After `None`, the caller must
    /// pass it to [`Self::execute`] and [`StaleRead::check_result`]. `read_pages` is set for `StaleRead::needs_page_list`.
    pub async fn read_owned_snapshot(
        &self,
        request: &Request,
        read_pages: &mut PageSet,
    ) -> Option<CallResult> {
        let (reads, start_time) = (&self.stale_reads, Instant::now());
        let result = match self.try_read_snapshot(request, read_pages).await {
            // SQL is one transaction on the entity too, but a call would share its instance and see later commits.
            Some(Err(error))
                if error.code == ErrorCode::Unavailable && request.operation.get_method().is_some() =>
            {
                Box::pin(self.repeat_snapshot_read(request, read_pages, start_time)).await
            }
            result => result.filter(is_final),
        };
        if result.is_some() { &reads.owner_reads } else { &reads.writer_fallbacks }.increment(1);
        result
    }

    /// Follows a read whose snapshot lacked a migration or became invalid.
    async fn repeat_snapshot_read(
        &self,
        request: &Request,
        read_pages: &mut PageSet,
        start_time: Instant,
    ) -> Option<CallResult> {
        let timeout_ms = request.timeout_ms.unwrap_or(self.host.config.default_timeout_ms);
        let get_remaining_ms = || Some(timeout_ms.saturating_sub(start_time.elapsed().as_millis() as u64));
        let (mut request, mut attempt_count) = (request.clone(), 1);
        loop {
            let snapshots = self.get_owned_snapshots(&request.key).ok()?;
            let result = match snapshots.migrate_entity(get_remaining_ms()).await {
                Ok(sequence) => {
                    let read = request.stale_read.as_mut()?;
                    (read.min_sequence, request.timeout_ms) =
                        (read.min_sequence.max(sequence), get_remaining_ms());
                    self.try_read_snapshot(&request, read_pages).await?
                }
                Err(error) => Err(error),
            };
            attempt_count += 1;
            if !result.as_ref().is_err_and(|error| error.code == ErrorCode::Unavailable) {
                return Some(result).filter(is_final);
            }
            if attempt_count == MAX_SNAPSHOT_ATTEMPTS {
                return Some(result);
            }
        }
    }

    /// Describes the last confirmed commit of `key` without a job of the entity, and returns that commit's time too.
    pub(crate) async fn inspect_snapshot(&self, key: &EntityKey) -> Option<(crate::Response, u64)> {
        let freshness = Freshness::from_max_age(Instant::now(), Duration::ZERO);
        let snapshot = self.get_owned_snapshots(key).ok()?.wait_for_snapshot(&freshness).await.ok()??;
        let response =
            snapshot.run_read(&self.host, &Request::new(key.clone(), Operation::Inspect)).await.ok()?;
        Some((response, snapshot.metadata.commit_time_ms))
    }

    /// Returns `None` if the entity has no snapshot for `request`.
    async fn try_read_snapshot(&self, request: &Request, read_pages: &mut PageSet) -> Option<CallResult> {
        let read = get_stale_read(request)?;
        let (snapshots, freshness) =
            (self.get_owned_snapshots(&request.key).ok()?, Freshness::for_read(&read));
        let mut shortened_request = None;
        let snapshot = match snapshots.try_get_snapshot(&freshness) {
            Some(snapshot) => Some(snapshot),
            None => {
                let Some(_charge) =
                    self.host.memory.try_charge_waiting_request(request.operation.get_payload_bytes())
                else {
                    return Some(Err(CallError::out_of_memory()));
                };
                let timeout_ms = request.timeout_ms.unwrap_or(self.host.config.default_timeout_ms);
                let deadline = freshness.request_time + Duration::from_millis(timeout_ms);
                let wait =
                    Box::pin(tokio::time::timeout_at(deadline, snapshots.wait_for_snapshot(&freshness)));
                let snapshot = match wait.await.unwrap_or_else(|_| Err(CallError::deadline_exceeded())) {
                    Ok(snapshot) => snapshot,
                    Err(error) => return Some(Err(error)),
                };
                let timeout_ms = Some((deadline - Instant::now()).as_millis() as u64);
                shortened_request = Some(Box::new(Request { timeout_ms, ..request.clone() }));
                snapshot
            }
        };
        let request = shortened_request.as_deref().unwrap_or(request);
        match snapshot {
            Some(snapshot) if read.needs_page_list && snapshot.metadata.page_count > MAX_SMALL_PAGE_COUNT => {
                let result;
                (result, *read_pages) = Box::pin(snapshot.trace_read(&self.host, request)).await;
                Some(result)
            }
            Some(snapshot) => Some(snapshot.run_read(&self.host, request).await),
            None => None,
        }
    }

    fn get_owned_snapshots(&self, key: &EntityKey) -> Result<Arc<OwnedSnapshots>, CallError> {
        let is_open = |snapshots: &&Arc<OwnedSnapshots>| !snapshots.slot.partition.is_closed();
        if let Some(snapshots) = self.stale_reads.owned.read().get(key).filter(is_open) {
            return Ok(snapshots.clone());
        }
        let created = OwnedSnapshots::new(self.get_slot(key)?);
        let mut owned = self.stale_reads.owned.write();
        let snapshots = owned.get(key).filter(is_open).cloned().unwrap_or(created);
        owned.insert(key.clone(), snapshots.clone());
        Ok(snapshots)
    }
}
