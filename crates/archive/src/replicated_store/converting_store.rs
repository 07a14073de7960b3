//! The store of a process that is prepared for a conversion (Q7): the first bucket alone, and later the set.
//!
//! A response of the single bucket counts only if a later read still finds the identity unfenced. So whatever has counted
//! precedes the conversion's listings. Any other operation waits until the set has the identity, and is repeated there.

use std::fmt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use pindb_protocol::Mutation;
use tokio::time::{sleep, timeout};

use super::immutable_objects::is_immutable;
use super::listing::PAGE_LENGTH;
use super::marker::{MARKER_PATH, is_marker, split_directory};
use super::{ReplicatedStore, create_error, create_unsupported_error};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// After this time without a response of the first bucket, the set is asked whether it has the identity.
const HEDGE_DELAY: Duration = Duration::from_secs(1);
/// It is below the archive's timeout of a request, whose message would not name the conversion.
const TRANSFER_WAIT_TIMEOUT: Duration = Duration::from_secs(5);

/// What this process knows. Neither flag is ever reset.
#[derive(Default)]
struct ConversionState {
    is_fenced: AtomicBool,
    is_converted: AtomicBool,
    /// That of the single bucket's identity, once it has been read.
    cluster_id: OnceLock<serde_json::Value>,
    /// Held by the one operation that polls the set.
    poll_lock: tokio::sync::Mutex<()>,
}

fn parse_cluster_id(identity: &[u8]) -> serde_json::Value {
    serde_json::from_slice::<serde_json::Value>(identity).unwrap_or_default()["body"]["cluster_id"].clone()
}

#[derive(Clone)]
pub struct ConvertingStore {
    pub(super) set: ReplicatedStore,
    state: Arc<ConversionState>,
}

impl ConvertingStore {
    pub fn new(set: ReplicatedStore) -> Self {
        Self { set: ReplicatedStore { is_converting: true, ..set }, state: Arc::default() }
    }

    /// The same store through other connections.
    pub fn with_clients(&self, clients: [Arc<dyn ObjectStore>; 3]) -> Self {
        Self { set: self.set.with_clients(clients), state: self.state.clone() }
    }

    pub fn get_set(&self) -> &ReplicatedStore {
        &self.set
    }

    pub fn get_single_bucket(&self) -> &Arc<dyn ObjectStore> {
        &self.set.clients[0]
    }

    fn is_known_converted(&self) -> bool {
        self.state.is_converted.load(Ordering::Relaxed)
    }

    /// Whether the single bucket's identity has been replaced by the marker of this set's first bucket.
    pub async fn is_fenced(&self) -> Result<bool> {
        if !self.state.is_fenced.load(Ordering::Relaxed) {
            let read_identity =
                async { self.get_single_bucket().get(&MARKER_PATH.into()).await?.bytes().await };
            let identity = read_identity.await.map_err(|error| match error {
                Error::NotFound { .. } => create_error(
                    "object_store.converts_first_bucket is set, but the first bucket holds no cluster",
                ),
                error => error,
            })?;
            if !is_marker(&identity) {
                self.state.cluster_id.get_or_init(|| parse_cluster_id(&identity));
                return Ok(false);
            }
            let marker = self.get_bucket(0).decode_marker(&identity);
            let marker = marker.map_err(|problem| create_error(format!("bucket 0 {problem}")))?;
            if let Some(identity) = marker.decode_fenced_value()? {
                self.state.cluster_id.get_or_init(|| parse_cluster_id(&identity));
            }
            self.state.is_fenced.store(true, Ordering::Relaxed);
        }
        Ok(true)
    }

    /// Whether the set has the identity, which a conversion transfers last.
    pub async fn is_converted(&self) -> Result<bool> {
        if !self.is_known_converted() {
            let identity = match self.set.get(&MARKER_PATH.into()).await {
                Err(Error::NotFound { .. }) => return Ok(false),
                response => response?.bytes().await?,
            };
            if self
                .state
                .cluster_id
                .get()
                .is_some_and(|cluster_id| *cluster_id != parse_cluster_id(&identity))
            {
                return Err(create_error("the second and third buckets hold another cluster"));
            }
            self.state.is_converted.store(true, Ordering::Relaxed);
        }
        Ok(true)
    }

    async fn wait_until_converted(&self) {
        let _guard = self.state.poll_lock.lock().await;
        while !self.is_converted().await.unwrap_or(false) {
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns `None` if the operation must run on the set. A success of an `is_immutable_read` is right at any time.
    async fn run_on_single_bucket<T>(
        &self,
        operation: impl Future<Output = Result<T>>,
        is_immutable_read: bool,
    ) -> Option<Result<T>> {
        if self.is_known_converted() {
            return None;
        }
        let run_confirmed = async {
            if is_immutable_read || !self.state.is_fenced.load(Ordering::Relaxed) {
                let result = operation.await;
                if is_immutable_read && result.is_ok() {
                    return Some(result);
                }
                match self.is_fenced().await {
                    Ok(false) => return Some(result),
                    Ok(true) => {}
                    // After the conversion, the first bucket may fail or be emptied like any other.
                    Err(error) => return (!self.is_converted().await.unwrap_or(false)).then_some(Err(error)),
                }
            }
            timeout(TRANSFER_WAIT_TIMEOUT, self.wait_until_converted()).await.err().map(|_| {
                Err(create_error(
                    "the conversion to three buckets is incomplete, or fewer than two of them are usable; if no node \
                     is running, run `pindb cluster convert` again",
                ))
            })
        };
        let poll_set = async {
            sleep(HEDGE_DELAY).await;
            self.wait_until_converted().await
        };
        tokio::select! {
            biased;
            result = run_confirmed => result,
            () = poll_set => None,
        }
    }

    fn list_objects(
        &self,
        prefix: Option<Path>,
        offset: Option<Path>,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        let store = self.clone();
        let pages = stream::try_unfold(Some(offset), move |next_offset| {
            let (store, prefix) = (store.clone(), prefix.clone());
            async move {
                let Some(offset) = next_offset else { return Result::<_>::Ok(None) };
                let list_rest = |store: &dyn ObjectStore| match &offset {
                    Some(offset) => store.list_with_offset(prefix.as_ref(), offset),
                    None => store.list(prefix.as_ref()),
                };
                let read_page = async {
                    list_rest(store.get_single_bucket())
                        .take(PAGE_LENGTH)
                        .boxed()
                        .try_collect::<Vec<_>>()
                        .await
                };
                let Some(mut page) = store.run_on_single_bucket(read_page, false).await.transpose()? else {
                    return Ok(Some((list_rest(&store.set), None)));
                };
                let next_offset = page.get(PAGE_LENGTH - 1).map(|last| Some(last.location.clone()));
                page.retain(|object| split_directory(object.location.as_ref()).is_none());
                Ok(Some((stream::iter(page).map(Ok).boxed(), next_offset)))
            }
        });
        pages.try_flatten().boxed()
    }

    async fn delete_object(self, path: Path) -> Result<Path> {
        match self.run_on_single_bucket(self.get_single_bucket().delete(&path), false).await {
            Some(result) => result?,
            None => self.set.delete(&path).await?,
        }
        Ok(path)
    }
}

#[async_trait]
impl ObjectStore for ConvertingStore {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        let put = self.get_single_bucket().put_opts(path, payload.clone(), options.clone());
        match self.run_on_single_bucket(put, Mutation::Q7TrustUnconfirmedResponse.is_active()).await {
            Some(result) => result,
            // As after any repetition, a failed precondition can mean that the first put has taken effect (R11).
            None => self.set.put_opts(path, payload, options).await,
        }
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let get = self.get_single_bucket().get_opts(path, options.clone());
        match self.run_on_single_bucket(get, is_immutable(path.as_ref())).await {
            Some(result) => result,
            None => self.set.get_opts(path, options).await,
        }
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        if self.is_known_converted() {
            return self.set.delete_stream(paths);
        }
        let store = self.clone();
        paths.and_then(move |path| store.clone().delete_object(path)).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.list_objects(prefix.cloned(), None)
    }

    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        self.list_objects(prefix.cloned(), Some(offset.clone()))
    }

    async fn list_with_delimiter(&self, _: Option<&Path>) -> Result<ListResult> {
        Err(create_unsupported_error("a listing with a delimiter"))
    }

    async fn put_multipart_opts(&self, _: &Path, _: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        Err(create_unsupported_error("a multipart upload"))
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        Err(create_unsupported_error("a copy"))
    }
}

impl fmt::Display for ConvertingStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("one bucket that is converted to three")
    }
}

impl fmt::Debug for ConvertingStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}
