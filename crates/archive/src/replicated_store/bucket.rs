//! Requests to one bucket, its health, and the proof that it belongs to the set (Q5).
//!
//! A bucket that was emptied would report objects as missing and forget promises. So each bucket has a marker with the
//! set's id and its index, which only the set's creation and a replacement write. An answer that an empty bucket could also have given
//! counts only if the marker is read *after* it. Every cell repeats the marker as a tag, so it needs no such read,
//! unless the bucket lets a put with `If-Match` create an object. A writer could then give an emptied bucket an old cell.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode, Result, UpdateVersion};
use parking_lot::Mutex;
use pindb_protocol::Mutation;
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;
use xxhash_rust::xxh3::xxh3_64;

use super::cell::Cell;
use super::create_error;
use super::marker::{MARKER_PATH, Marker, Membership, format_directory};
use crate::ArchiveError;
use crate::store::hedging::{LatencyEstimate, REQUEST_TIMEOUT};

/// The hedge delay in median latencies, and the time after which a bucket is suspected in hedge delays.
const DELAY_FACTOR: u32 = 3;
/// For this long after another bucket has overtaken one of its bodies, a bucket is suspected.
const SLOW_BODY_PERIOD: Duration = Duration::from_secs(10);
/// The longest wait for a third bucket's answer about immutable objects. It leaves time within `REQUEST_TIMEOUT`.
const THIRD_ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

/// A cell, with the precondition of the put that replaces it.
#[derive(Clone)]
pub(super) struct View {
    pub cell: Cell,
    pub precondition: PutMode,
}

impl Default for View {
    fn default() -> Self {
        Self { cell: Cell::default(), precondition: PutMode::Create }
    }
}

#[derive(Default)]
struct Health {
    /// Whether the latest read of the marker found it, once there has been one.
    is_member: Option<bool>,
    /// The marker's field of this name.
    updates_missing_objects: bool,
    /// Whether any marker has had the field of this name.
    is_conversion_target: bool,
    has_failed_put: bool,
    /// Whether the latest small request got no response in time.
    has_timed_out: bool,
    /// Whether the bucket has passed the capability check since its latest failed deletion.
    has_passed_capability_check: bool,
    /// The capability that the bucket lacks, which costs it its vote.
    defect: Option<String>,
    damaged_cell_path: Option<Path>,
    slow_body_time: Option<Instant>,
    /// The start of the earliest small request since the latest response.
    wait_start_time: Option<Instant>,
    /// The duration of the latest small request, or the maximum if it failed.
    last_duration: Duration,
}

/// The state of one incarnation.
struct BucketState {
    directory: String,
    tag: u64,
    health: Mutex<Health>,
    latency: LatencyEstimate,
    capability_check_lock: tokio::sync::Mutex<()>,
}

impl BucketState {
    fn new(set_id: &str, index: usize, incarnation: u64) -> Arc<Self> {
        Arc::new(Self {
            directory: format_directory(incarnation),
            tag: xxh3_64(format!("{index}/{set_id}").as_bytes()) ^ incarnation,
            health: Mutex::default(),
            latency: LatencyEstimate::default(),
            capability_check_lock: Default::default(),
        })
    }
}

/// The membership under which operations run. One operation never combines the answers of two generations (Q6).
struct Generation {
    set_id: String,
    membership: Membership,
    /// Cancelled once a marker or a ballot has shown a later generation.
    outdated: CancellationToken,
    later_membership: OnceLock<Membership>,
}

impl Generation {
    fn new(set_id: &str, membership: Membership) -> Arc<Self> {
        Arc::new(Self {
            set_id: set_id.into(),
            membership,
            outdated: CancellationToken::new(),
            later_membership: OnceLock::new(),
        })
    }

    fn report_outdated(&self) -> Error {
        self.outdated.cancel();
        create_error(format!("a replacement of a bucket has ended generation {}", self.membership.generation))
    }
}

#[derive(Clone)]
pub(super) struct Bucket {
    index: usize,
    root: Arc<dyn ObjectStore>,
    objects: Arc<dyn ObjectStore>,
    state: Arc<BucketState>,
    generation: Arc<Generation>,
}

impl Bucket {
    fn new(
        index: usize,
        root: Arc<dyn ObjectStore>,
        state: Arc<BucketState>,
        generation: Arc<Generation>,
    ) -> Self {
        let objects = Arc::new(PrefixStore::new(root.clone(), state.directory.as_str()));
        Self { index, root, objects, state, generation }
    }

    pub fn get_index(&self) -> usize {
        self.index
    }

    pub fn get_root(&self) -> &Arc<dyn ObjectStore> {
        &self.root
    }

    /// The client for the objects, whether or not the bucket belongs to the set.
    pub fn get_unconfirmed_objects(&self) -> &dyn ObjectStore {
        &*self.objects
    }

    pub fn create_marker(&self, updates_missing_objects: bool) -> Marker {
        Marker { updates_missing_objects, ..Marker::new(&self.generation.set_id, self.index) }
    }

    pub fn decode_marker(&self, content: &[u8]) -> Result<Marker, String> {
        Marker::decode(content, &self.generation.set_id, self.index)
    }

    pub fn has_failed_put(&self) -> bool {
        self.state.health.lock().has_failed_put
    }

    pub fn has_timed_out(&self) -> bool {
        self.state.health.lock().has_timed_out
    }

    pub fn record_timeout(&self) {
        self.state.health.lock().has_timed_out = true;
    }

    /// How long a listing or a read of immutable objects waits for this bucket after the other two have answered (Q4).
    pub fn get_third_answer_timeout(&self) -> Duration {
        if self.has_timed_out() { Duration::ZERO } else { THIRD_ANSWER_TIMEOUT }
    }

    pub fn record_slow_body(&self) {
        self.state.health.lock().slow_body_time = Some(Instant::now());
    }

    /// The path of a cell that was damaged at its latest read.
    pub fn get_damaged_cell_path(&self) -> Option<Path> {
        self.state.health.lock().damaged_cell_path.clone()
    }

    pub async fn lock_capability_check(&self) -> tokio::sync::MutexGuard<'_, ()> {
        self.state.capability_check_lock.lock().await
    }

    pub fn has_passed_capability_check(&self) -> bool {
        self.state.health.lock().has_passed_capability_check
    }

    pub fn record_failed_deletion(&self) {
        self.state.health.lock().has_passed_capability_check = false;
    }

    pub fn record_capability_check(&self, result: &Result<(), ArchiveError>) {
        let mut health = self.state.health.lock();
        match result {
            Ok(()) => (health.has_passed_capability_check, health.defect) = (true, None),
            Err(ArchiveError::Invalid(defect)) => health.defect = Some(defect.clone()),
            Err(_) => {}
        }
    }

    /// Returns the client for the objects, after a check of the marker unless the latest one succeeded.
    pub async fn open_objects(&self) -> Result<&dyn ObjectStore> {
        if let Some(defect) = &self.state.health.lock().defect {
            return Err(create_error(defect));
        }
        if self.state.health.lock().is_member != Some(true) {
            self.check_marker().await?;
        }
        Ok(&*self.objects)
    }

    pub async fn read_marker(&self) -> Result<Option<(Bytes, UpdateVersion)>> {
        let read_object = async {
            let response = self.root.get(&MARKER_PATH.into()).await?;
            let version = UpdateVersion { e_tag: response.meta.e_tag.clone(), version: None };
            Ok((response.bytes().await?, version))
        };
        match self.send_small_request(read_object).await {
            Err(Error::NotFound { .. }) => Ok(None),
            response => response.map(Some),
        }
    }

    /// Returns why the bucket does not belong to the set, if it does not. Fails if its marker has a later generation.
    pub async fn find_marker_problem(&self) -> Result<Option<String>> {
        let membership = &self.generation.membership;
        let problem = match self.read_marker().await?.map(|(content, _)| self.decode_marker(&content)) {
            None => Some("has no marker: it is missing, was emptied or never belonged to the set".into()),
            Some(Err(problem)) => Some(problem),
            Some(Ok(marker))
                if !marker.is_pending && marker.membership.generation > membership.generation =>
            {
                self.generation.later_membership.get_or_init(|| marker.membership);
                return Err(self.generation.report_outdated());
            }
            Some(Ok(marker)) => {
                let mut health = self.state.health.lock();
                health.updates_missing_objects = marker.updates_missing_objects;
                health.is_conversion_target |= marker.is_conversion_target;
                marker.find_problem(membership).map(String::from)
            }
        };
        self.state.health.lock().is_member = Some(problem.is_none());
        Ok(problem.map(|problem| format!("bucket {} {problem}", self.index)))
    }

    /// Shows that the bucket had lost no data, and had no later generation, when it gave its earlier responses.
    pub async fn check_marker(&self) -> Result<()> {
        if Mutation::Q5TrustEmptiedBucket.is_active() {
            return Ok(());
        }
        self.find_marker_problem().await?.map_or(Ok(()), |problem| Err(create_error(problem)))
    }

    /// Must precede counting `cell` towards a quorum.
    pub async fn confirm_cell(&self, cell: &Cell) -> Result<()> {
        let needs_marker = cell.accepted == 0 || self.state.health.lock().updates_missing_objects;
        if needs_marker { self.check_marker().await } else { Ok(()) }
    }

    pub async fn read_cell(&self, path: &Path) -> Result<View> {
        let view = self.read_undamaged_cell(path).await?;
        view.ok_or_else(|| self.report_error("its cell is damaged or belongs to another bucket", Some(path)))
    }

    /// Returns `None` for a damaged cell. That is never overwritten, since it has lost its promise.
    pub async fn read_undamaged_cell(&self, path: &Path) -> Result<Option<View>> {
        let objects = self.open_objects().await?;
        let read_object = async {
            let response = objects.get(path).await?;
            Ok((response.meta.e_tag.clone(), response.bytes().await?))
        };
        let (e_tag, content) = match self.send_small_request(read_object).await {
            Err(Error::NotFound { .. }) => return Ok(Some(View::default())),
            response => response?,
        };
        match Cell::decode(content) {
            Some((tag, cell)) if tag == self.state.tag => {
                if self.generation.membership.precedes_ballot(cell.promised)
                    && !Mutation::Q6IgnoreLaterBallots.is_active()
                {
                    return Err(self.generation.report_outdated());
                }
                self.state.health.lock().damaged_cell_path.take_if(|damaged_path| damaged_path == path);
                Ok(Some(View { cell, precondition: PutMode::Update(UpdateVersion { e_tag, version: None }) }))
            }
            _ => {
                let mut health = self.state.health.lock();
                (health.is_member, health.damaged_cell_path) = (None, Some(path.clone()));
                Ok(None)
            }
        }
    }

    /// Returns what the bucket holds after the conditional put of `cell`, whether or not that applied.
    pub async fn write_cell(&self, path: &Path, cell: Cell, precondition: PutMode) -> Result<View> {
        let put = self.open_objects().await?.put_opts(
            path,
            cell.encode(self.state.tag).into(),
            precondition.into(),
        );
        let result = self.send_small_request(put).await;
        self.state.health.lock().has_failed_put = matches!(result, Err(Error::Generic { .. }));
        match result {
            Ok(response) => Ok(View { cell, precondition: PutMode::Update(response.into()) }),
            Err(error @ Error::Generic { .. }) => {
                let view = self.read_cell(path).await?;
                if view.cell.promised < cell.promised { Err(error) } else { Ok(view) }
            }
            Err(_) => self.read_cell(path).await,
        }
    }

    /// Applies a timeout to a request whose duration shows the bucket's health. A failure is `Error::Generic`.
    pub async fn send_small_request<T>(&self, request: impl Future<Output = Result<T>>) -> Result<T> {
        let start_time = Instant::now();
        self.state.health.lock().wait_start_time.get_or_insert(start_time);
        let result = timeout(REQUEST_TIMEOUT, request).await;
        self.state.health.lock().has_timed_out = result.is_err();
        let result = match result {
            Ok(
                result @ (Ok(_)
                | Err(
                    Error::NotFound { .. } | Error::AlreadyExists { .. } | Error::Precondition { .. },
                )),
            ) => result,
            Ok(Err(error)) => Err(self.report_error(error, None)),
            Err(_) => Err(self.report_error(format_args!("no response within {REQUEST_TIMEOUT:?}"), None)),
        };
        let mut health = self.state.health.lock();
        (health.wait_start_time, health.last_duration) = (None, Duration::MAX);
        if !matches!(result, Err(Error::Generic { .. })) {
            health.last_duration = start_time.elapsed();
            self.state.latency.record_sample(health.last_duration);
        }
        result
    }

    /// Counts a failure, and names the bucket in its message.
    pub fn report_error(&self, error: impl std::fmt::Display, path: Option<&Path>) -> Error {
        let index = self.get_index();
        metrics::counter!("pindb_bucket_errors_total", "bucket" => index.to_string()).increment(1);
        create_error(match path {
            Some(path) => format!("bucket {index}, {path}: {error}"),
            None => format!("bucket {index}: {error}"),
        })
    }
}

#[derive(Clone)]
pub(super) struct BucketSet([Bucket; 3]);

impl BucketSet {
    /// Starts with generation 0. The first read of a marker shows a later one.
    pub fn new(clients: [Arc<dyn ObjectStore>; 3], set_id: &str) -> Self {
        let generation = Generation::new(set_id, Membership::default());
        Self(std::array::from_fn(|index| {
            Bucket::new(index, clients[index].clone(), BucketState::new(set_id, index, 0), generation.clone())
        }))
    }

    pub fn with_clients(&self, clients: &[Arc<dyn ObjectStore>; 3]) -> Self {
        Self(self.0.each_ref().map(|Bucket { index, state, generation, .. }| {
            Bucket::new(*index, clients[*index].clone(), state.clone(), generation.clone())
        }))
    }

    pub fn with_membership(&self, membership: Membership) -> Self {
        let generation = Generation::new(&self.get_generation().set_id, membership);
        Self(self.0.each_ref().map(|&Bucket { index, ref root, ref state, .. }| {
            let state = match membership.incarnations[index] {
                incarnation if incarnation == self.get_membership().incarnations[index] => state.clone(),
                incarnation => BucketState::new(&generation.set_id, index, incarnation),
            };
            Bucket::new(index, root.clone(), state, generation.clone())
        }))
    }

    fn get_generation(&self) -> &Generation {
        &self.0[0].generation
    }

    pub fn get_membership(&self) -> Membership {
        self.get_generation().membership
    }

    pub fn get_later_membership(&self) -> Option<Membership> {
        self.get_generation().later_membership.get().copied()
    }

    /// Returns `None` if a later generation interrupts `operation`, or may have caused its error.
    pub async fn run_until_outdated<T, E>(
        &self,
        operation: impl Future<Output = Result<T, E>>,
    ) -> Option<Result<T, E>> {
        let outdated = &self.get_generation().outdated;
        outdated
            .run_until_cancelled(operation)
            .await
            .filter(|result| result.is_ok() || !outdated.is_cancelled())
    }

    /// Reads markers until [`Self::get_later_membership`] has a value.
    pub async fn find_later_membership(&self) -> Result<()> {
        let mut reads = FuturesUnordered::from_iter(self.iter().map(Bucket::find_marker_problem));
        while self.get_later_membership().is_none() {
            if reads.next().await.is_none() {
                return Err(create_error(
                    "no reachable bucket has the marker of the latest replacement; run `pindb cluster replace-bucket` again",
                ));
            }
        }
        Ok(())
    }

    pub fn get(&self, index: usize) -> &Bucket {
        &self.0[index]
    }

    pub fn iter(&self) -> std::slice::Iter<'_, Bucket> {
        self.0.iter()
    }

    /// How long a request waits for a bucket before it does without. It follows the second fastest bucket.
    pub fn get_hedge_delay(&self) -> Duration {
        let mut delays =
            self.0.each_ref().map(|bucket| bucket.state.latency.get_hedge_delay(DELAY_FACTOR.into()));
        delays.sort();
        delays[1]
    }

    /// Whether `bucket` is probably failing. Only the choice of buckets depends on this, never a result.
    pub fn is_suspected(&self, bucket: &Bucket) -> bool {
        let health = bucket.state.health.lock();
        let wait_duration = health.wait_start_time.map_or(Duration::ZERO, |time| time.elapsed());
        health.is_member == Some(false)
            || health.defect.is_some()
            || health.slow_body_time.is_some_and(|time| time.elapsed() < SLOW_BODY_PERIOD)
            || wait_duration.max(health.last_duration) > DELAY_FACTOR * self.get_hedge_delay()
    }

    /// It is known once a bucket has answered about a manifest, since a read of its marker precedes that.
    pub fn is_conversion_target(&self) -> bool {
        self.iter().any(|bucket| bucket.state.health.lock().is_conversion_target)
    }

    /// In the configured order, but with suspected buckets last.
    pub fn sort_by_preference(&self) -> [&Bucket; 3] {
        let mut buckets = self.0.each_ref();
        buckets.sort_by_cached_key(|bucket| self.is_suspected(bucket));
        buckets
    }
}
