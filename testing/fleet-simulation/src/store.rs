//! An in-memory object store with the latency and request limits of a cloud service.

use std::f64::consts::TAU;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use parking_lot::Mutex;
use pindb_archive::ReplicatedStore;
use pindb_executor::Environment;

use crate::request_limits::{RequestKind, RequestLimits};

pub(crate) const MEDIAN_LATENCY: Duration = Duration::from_millis(40);
/// Of a log-normal distribution whose 99th percentile is five times its median.
const LATENCY_SIGMA: f64 = 0.692;
const BUCKET_SET_ID: &str = "fleet";

pub(crate) struct Bucket {
    objects: Arc<InMemory>,
    environment: Arc<dyn Environment>,
    pub median_latency: Mutex<Duration>,
    pub is_hanging: AtomicBool,
    pub are_gets_failing: AtomicBool,
    pub are_puts_failing: AtomicBool,
    pub are_epoch_puts_failing: AtomicBool,
    pub limits: Mutex<RequestLimits>,
}

impl Bucket {
    pub fn new(environment: Arc<dyn Environment>) -> Self {
        Self {
            objects: Arc::default(),
            environment,
            median_latency: MEDIAN_LATENCY.into(),
            is_hanging: false.into(),
            are_gets_failing: false.into(),
            are_puts_failing: false.into(),
            are_epoch_puts_failing: false.into(),
            limits: Mutex::default(),
        }
    }

    pub async fn delete_all_objects(&self) {
        let paths = self.objects.list(None).map_ok(|object| object.location).boxed();
        self.objects.delete_stream(paths).try_for_each(async |_| Ok(())).await.expect("memory does not fail");
    }

    fn sample_latency(&self) -> Duration {
        let sample_uniform = || (self.environment.generate_random() as f64 + 1.0) / u64::MAX as f64;
        let normal = (-2.0 * sample_uniform().ln()).sqrt() * (TAU * sample_uniform()).cos();
        self.median_latency.lock().mul_f64((LATENCY_SIGMA * normal).exp())
    }
}

/// Returns the three buckets of which `first` is one, with their markers.
pub(crate) fn create_bucket_set(first: Arc<Bucket>) -> [Arc<Bucket>; 3] {
    let environment = first.environment.clone();
    let buckets =
        [first, Arc::new(Bucket::new(environment.clone())), Arc::new(Bucket::new(environment.clone()))];
    let clients = buckets.each_ref().map(|bucket| bucket.objects.clone() as Arc<dyn ObjectStore>);
    let store = ReplicatedStore::new(clients, BUCKET_SET_ID, environment);
    store.write_markers().now_or_never().expect("memory does not block").expect("the buckets are new");
    buckets
}

pub(crate) fn connect_bucket_set(
    buckets: &[Arc<Bucket>; 3],
    request_count: &Arc<AtomicU64>,
) -> ReplicatedStore {
    let clients = buckets
        .clone()
        .map(|bucket| Arc::new(NodeStore { bucket, request_count: request_count.clone() }) as _);
    ReplicatedStore::new(clients, BUCKET_SET_ID, buckets[0].environment.clone())
}

/// One node's connection to the bucket.
#[derive(Clone)]
pub(crate) struct NodeStore {
    pub bucket: Arc<Bucket>,
    pub request_count: Arc<AtomicU64>,
}

impl NodeStore {
    /// The request takes effect halfway through its latency.
    async fn run_request<T>(
        &self,
        kind: RequestKind,
        path: &str,
        request: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        self.request_count.fetch_add(1, Ordering::Relaxed);
        if self.bucket.is_hanging.load(Ordering::Relaxed) {
            return std::future::pending().await;
        }
        let half_latency = self.bucket.sample_latency() / 2;
        tokio::time::sleep(half_latency).await;
        let is_failing = match kind {
            RequestKind::Get => self.bucket.are_gets_failing.load(Ordering::Relaxed),
            RequestKind::Put => self.bucket.are_puts_failing.load(Ordering::Relaxed),
        };
        if is_failing
            || !self.bucket.limits.lock().try_admit(kind, path, self.bucket.environment.get_monotonic_time())
        {
            return Err(object_store::Error::Generic { store: "simulated", source: "503 SlowDown".into() });
        }
        let response = request.await;
        tokio::time::sleep(half_latency).await;
        response
    }

    fn delay_listing(
        &self,
        prefix: Option<&Path>,
        listing: BoxStream<'static, Result<ObjectMeta>>,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        let (store, path) = (self.clone(), format_listing_path(prefix));
        let request = async move { store.run_request(RequestKind::Get, &path, async { Ok(listing) }).await };
        futures::stream::once(request).try_flatten().boxed()
    }
}

fn format_listing_path(prefix: Option<&Path>) -> String {
    format!("{}/", prefix.map_or("", Path::as_ref))
}

impl fmt::Debug for NodeStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl fmt::Display for NodeStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("simulated object store")
    }
}

#[async_trait::async_trait]
impl ObjectStore for NodeStore {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        tracing::trace!(%path, "put");
        let is_epoch_record =
            path.as_ref().strip_prefix("epochs/").is_some_and(|name| !name.starts_with("logs/"));
        if self.bucket.are_epoch_puts_failing.load(Ordering::Relaxed) && is_epoch_record {
            return Err(object_store::Error::Generic {
                store: "simulated",
                source: "500 InternalError".into(),
            });
        }
        self.run_request(
            RequestKind::Put,
            path.as_ref(),
            self.bucket.objects.put_opts(path, payload, options),
        )
        .await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.run_request(
            RequestKind::Put,
            path.as_ref(),
            self.bucket.objects.put_multipart_opts(path, options),
        )
        .await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        tracing::trace!(%path, "get");
        self.run_request(RequestKind::Get, path.as_ref(), self.bucket.objects.get_opts(path, options)).await
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        self.request_count.fetch_add(1, Ordering::Relaxed);
        self.bucket.objects.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        tracing::trace!(path = prefix.map(Path::as_ref), "list");
        self.delay_listing(prefix, self.bucket.objects.list(prefix))
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.run_request(
            RequestKind::Get,
            &format_listing_path(prefix),
            self.bucket.objects.list_with_delimiter(prefix),
        )
        .await
    }

    async fn copy_opts(&self, source: &Path, destination: &Path, options: CopyOptions) -> Result<()> {
        self.run_request(
            RequestKind::Put,
            destination.as_ref(),
            self.bucket.objects.copy_opts(source, destination, options),
        )
        .await
    }
}
