//! Requests to one bucket, its health, and the proof that it belongs to the set (Q5).
//!
//! A bucket that was emptied would report objects as missing and forget promises. So each bucket has a marker with the
//! set's id and its index, which only the set's creation writes. An answer that an empty bucket could also have given
//! counts only if the marker is read *after* it. Every cell repeats the marker as a tag, so it needs no such read,
//! unless the bucket lets a put with `If-Match` create an object. A writer could then give an emptied bucket an old cell.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode, Result, UpdateVersion};
use parking_lot::Mutex;
use pindb_protocol::Mutation;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};
use xxhash_rust::xxh3::xxh3_64;

use super::cell::Cell;
use super::create_error;
use crate::store::hedging::{LatencyEstimate, REQUEST_TIMEOUT};

/// The path of a single bucket's identity. A process that is configured with only this bucket reads it first, and refuses
/// it for its format version. It sorts before `OBJECT_DIRECTORY`, so a deletion in key order removes it first.
pub(super) const MARKER_PATH: &str = "identity";
pub(super) const OBJECT_DIRECTORY: &str = "replicated";
const MARKER_FORMAT_VERSION: u32 = 2;
/// The hedge delay in median latencies, and the time after which a bucket is suspected in hedge delays.
const DELAY_FACTOR: u32 = 3;

#[derive(Clone, Serialize, Deserialize)]
struct Marker {
    format_version: u32,
    bucket_set_id: String,
    bucket_index: usize,
    /// Whether a put with `If-Match` succeeds on a missing object, as on some versions of MinIO. S3 refuses it.
    updates_missing_objects: bool,
}

pub(crate) fn is_marker(content: &[u8]) -> bool {
    serde_json::from_slice::<Marker>(content).is_ok()
}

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
    has_failed_put: bool,
    /// The start of the earliest small request since the latest response.
    wait_start_time: Option<Instant>,
    /// The duration of the latest small request, or the maximum if it failed.
    last_duration: Duration,
}

struct BucketState {
    marker: Marker,
    tag: u64,
    health: Mutex<Health>,
    latency: LatencyEstimate,
}

#[derive(Clone)]
pub(super) struct Bucket {
    root: Arc<dyn ObjectStore>,
    objects: Arc<dyn ObjectStore>,
    state: Arc<BucketState>,
}

impl Bucket {
    fn new(root: Arc<dyn ObjectStore>, state: Arc<BucketState>) -> Self {
        Self { objects: Arc::new(PrefixStore::new(root.clone(), OBJECT_DIRECTORY)), root, state }
    }

    pub fn get_index(&self) -> usize {
        self.state.marker.bucket_index
    }

    pub fn get_root(&self) -> &Arc<dyn ObjectStore> {
        &self.root
    }

    pub fn encode_marker(&self, updates_missing_objects: bool) -> Vec<u8> {
        serde_json::to_vec(&Marker { updates_missing_objects, ..self.state.marker.clone() })
            .expect("a marker is valid JSON")
    }

    pub fn has_failed_put(&self) -> bool {
        self.state.health.lock().has_failed_put
    }

    /// Returns the client for the objects, after a check of the marker unless the latest one succeeded.
    pub async fn open_objects(&self) -> Result<&dyn ObjectStore> {
        if self.state.health.lock().is_member != Some(true) {
            self.check_marker().await?;
        }
        Ok(&*self.objects)
    }

    async fn read_marker(&self) -> Result<Bytes> {
        self.send_small_request(async { self.root.get(&MARKER_PATH.into()).await?.bytes().await }).await
    }

    /// The id of the set that the bucket belongs to, if any.
    pub async fn read_set_id(&self) -> Result<Option<String>> {
        match self.read_marker().await {
            Err(Error::NotFound { .. }) => Ok(None),
            content => Ok(serde_json::from_slice(&content?).ok().map(|marker: Marker| marker.bucket_set_id)),
        }
    }

    /// Returns why the bucket does not belong to the set, if it does not.
    pub async fn find_marker_problem(&self) -> Result<Option<String>> {
        let problem = match self.read_marker().await {
            Err(Error::NotFound { .. }) => {
                Some("has no marker: it is missing, was emptied or never belonged to the set".into())
            }
            content => match serde_json::from_slice::<Marker>(&content?) {
                Ok(marker) if marker.format_version != MARKER_FORMAT_VERSION => {
                    Some(format!("has a marker of format version {}; upgrade pindb", marker.format_version))
                }
                Ok(marker)
                    if (&marker.bucket_set_id, marker.bucket_index)
                        == (&self.state.marker.bucket_set_id, self.get_index()) =>
                {
                    self.state.health.lock().updates_missing_objects = marker.updates_missing_objects;
                    None
                }
                Ok(Marker { bucket_set_id, bucket_index, .. }) => Some(format!(
                    "has the marker of bucket {bucket_index} of the set {bucket_set_id:?}, but object_store.bucket_set_id is {:?}",
                    self.state.marker.bucket_set_id
                )),
                Err(_) => Some("holds a cluster with one bucket, or a damaged marker".into()),
            },
        };
        self.state.health.lock().is_member = Some(problem.is_none());
        Ok(problem.map(|problem| format!("bucket {} {problem}", self.get_index())))
    }

    /// Shows that the bucket had lost no data when it gave its earlier responses.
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
        let objects = self.open_objects().await?;
        let read_object = async {
            let response = objects.get(path).await?;
            Ok((response.meta.e_tag.clone(), response.bytes().await?))
        };
        let (e_tag, content) = match self.send_small_request(read_object).await {
            Err(Error::NotFound { .. }) => return Ok(View::default()),
            response => response?,
        };
        match Cell::decode(content) {
            Some((tag, cell)) if tag == self.state.tag => {
                Ok(View { cell, precondition: PutMode::Update(UpdateVersion { e_tag, version: None }) })
            }
            _ => {
                self.state.health.lock().is_member = None;
                Err(self.report_error("its cell is damaged or belongs to another bucket", Some(path)))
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
        let result = match timeout(REQUEST_TIMEOUT, request).await {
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
    pub fn new(clients: [Arc<dyn ObjectStore>; 3], set_id: &str) -> Self {
        Self(std::array::from_fn(|bucket_index| {
            let state = BucketState {
                marker: Marker {
                    format_version: MARKER_FORMAT_VERSION,
                    bucket_set_id: set_id.into(),
                    bucket_index,
                    updates_missing_objects: false,
                },
                tag: xxh3_64(format!("{bucket_index}/{set_id}").as_bytes()),
                health: Mutex::default(),
                latency: LatencyEstimate::default(),
            };
            Bucket::new(clients[bucket_index].clone(), Arc::new(state))
        }))
    }

    pub fn with_clients(&self, clients: [Arc<dyn ObjectStore>; 3]) -> Self {
        Self(std::array::from_fn(|index| Bucket::new(clients[index].clone(), self.0[index].state.clone())))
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
    fn is_suspected(&self, bucket: &Bucket) -> bool {
        let health = bucket.state.health.lock();
        let wait_duration = health.wait_start_time.map_or(Duration::ZERO, |time| time.elapsed());
        health.is_member == Some(false)
            || wait_duration.max(health.last_duration) > DELAY_FACTOR * self.get_hedge_delay()
    }

    pub fn has_suspected_bucket(&self) -> bool {
        self.iter().any(|bucket| self.is_suspected(bucket))
    }

    /// In the configured order, but with suspected buckets last.
    pub fn sort_by_preference(&self) -> [&Bucket; 3] {
        let mut buckets = self.0.each_ref();
        buckets.sort_by_cached_key(|bucket| self.is_suspected(bucket));
        buckets
    }
}
