//! One linearizable object store on three buckets, of which any one may be down, slow or lost (Q1 to Q9).
//!
//! | Module | Job |
//! |---|---|
//! | `bucket` | Requests to one bucket, and the proof that it still belongs to the set (Q5) |
//! | `cell` | The stored format of a mutable object |
//! | `registers` | Reads and conditional puts of mutable objects (Q1 to Q3) |
//! | `catch_up` | The cells that a bucket has missed (Q8) |
//! | `immutable_objects`, `listing` | Q4 |
//! | `hedged_body`, `damaged_copies` | Reads that continue on another copy (Q9) |
//! | `monitor` | A node's checks of its buckets |
//! | `marker`, `setup`, `replacement`, `unconfirmed_uploads` | Which buckets the set has (Q5, Q6) |
//! | `conversion`, `converting_store` | The move from a single bucket (Q7) |
//! | `verification` | The check of each bucket's copies |

mod bucket;
mod catch_up;
mod cell;
mod conversion;
mod converting_store;
mod damaged_copies;
mod hedged_body;
mod immutable_objects;
mod listing;
mod marker;
mod monitor;
mod registers;
mod replacement;
mod round;
mod setup;
mod unconfirmed_uploads;
mod verification;

use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, future, stream};
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use parking_lot::Mutex;
use pindb_executor::Environment;
use xxhash_rust::xxh3::xxh3_128;

use self::bucket::BucketSet;
use self::cell::Cell;
pub use self::converting_store::ConvertingStore;
pub(crate) use self::damaged_copies::DamageReports;
pub(crate) use self::immutable_objects::is_immutable;
pub(crate) use self::listing::has_single_copy;
pub(crate) use self::marker::{MARKER_PATH, is_marker};
use self::registers::Registers;
pub use self::replacement::TransferReport;
use self::unconfirmed_uploads::UnconfirmedUploads;
pub use self::verification::CopyReport;

/// S3 deletes this many objects with one request.
const MAX_PATHS_PER_DELETE: usize = 1000;

#[derive(Clone)]
pub struct ReplicatedStore {
    clients: [Arc<dyn ObjectStore>; 3],
    /// The latest generation that this process knows, and what it has seen of the cells in that generation.
    current_set: Arc<Mutex<(BucketSet, Arc<Registers>)>>,
    unconfirmed_uploads: Arc<UnconfirmedUploads>,
    damage_reports: DamageReports,
    environment: Arc<dyn Environment>,
    /// Whether a [`ConvertingStore`] wraps this store.
    is_converting: bool,
}

/// What an object in one of the buckets means, for a checker that watches them.
pub struct StoredCopy<'a> {
    /// The path that the store's callers use.
    pub path: &'a str,
    /// The accepted ballot, or `None` for an immutable object.
    pub ballot: Option<u64>,
    pub value: Option<Bytes>,
}

impl<'a> StoredCopy<'a> {
    /// Returns `None` unless `bucket_path` is in a directory of objects.
    pub fn get_logical_path(bucket_path: &str) -> Option<&str> {
        Some(marker::split_directory(bucket_path)?.1)
    }

    /// Returns `None` for a bucket's marker and for a damaged cell.
    pub fn decode(bucket_path: &'a str, content: Bytes) -> Option<Self> {
        let path = Self::get_logical_path(bucket_path)?;
        if is_immutable(path) {
            return Some(Self { path, ballot: None, value: Some(content) });
        }
        let (_, cell) = Cell::decode(content)?;
        Some(Self { path, ballot: Some(cell.accepted), value: cell.value })
    }
}

impl ReplicatedStore {
    /// `set_id` and the order of `clients` must be those with which [`Self::initialize_buckets`] ran.
    pub fn new(clients: [Arc<dyn ObjectStore>; 3], set_id: &str, environment: Arc<dyn Environment>) -> Self {
        let set = (BucketSet::new(clients.clone(), set_id), Arc::new(Registers::new(environment.clone())));
        Self {
            clients,
            current_set: Arc::new(Mutex::new(set)),
            unconfirmed_uploads: Arc::default(),
            damage_reports: DamageReports::default(),
            environment,
            is_converting: false,
        }
    }

    /// The same store through other connections. The two never run competing rounds.
    pub fn with_clients(&self, clients: [Arc<dyn ObjectStore>; 3]) -> Self {
        Self { clients, ..self.clone() }
    }

    fn get_current_set(&self) -> (BucketSet, Arc<Registers>) {
        let mut set = self.current_set.lock();
        if let Some(membership) = set.0.get_later_membership() {
            *set = (set.0.with_membership(membership), Arc::new(Registers::new(self.environment.clone())));
        }
        (set.0.with_clients(&self.clients), set.1.clone())
    }

    /// Runs `operation` within one generation, and repeats it in the next if a replacement ends that one (Q6).
    async fn run_operation<T, E: From<Error>, F: Future<Output = Result<T, E>>>(
        &self,
        operation: impl Fn(BucketSet, Arc<Registers>) -> F,
    ) -> Result<T, E> {
        loop {
            let (buckets, registers) = self.get_current_set();
            if let Some(result) = buckets.run_until_outdated(operation(buckets.clone(), registers)).await {
                return result;
            }
            buckets.find_later_membership().await?;
        }
    }

    /// Fails if `path` is the identity that only a conversion may create. Its absence does not mean an unused set (Q7).
    fn check_absence(&self, path: &Path) -> Result<()> {
        let is_reserved = path.as_ref() == marker::MARKER_PATH
            && !self.is_converting
            && self.current_set.lock().0.is_conversion_target();
        if !is_reserved {
            return Ok(());
        }
        Err(create_error(
            "`pindb cluster convert` has not completed on these buckets; set object_store.converts_first_bucket = true",
        ))
    }

    async fn delete_objects(self, paths: Vec<Result<Path>>) -> Result<Vec<Path>> {
        let paths = paths.into_iter().collect::<Result<Vec<_>>>()?;
        let (immutable_paths, mutable_paths): (Vec<_>, Vec<_>) =
            paths.iter().cloned().partition(|path| is_immutable(path.as_ref()));
        let (immutable_paths, mutable_paths) = (&immutable_paths, &mutable_paths);
        self.run_operation(|buckets, registers| async move {
            let deletions = mutable_paths.iter().map(|path| registers.delete_value(&buckets, path));
            future::try_join_all(deletions).await?;
            if immutable_paths.is_empty() {
                return Ok(());
            }
            immutable_objects::delete_objects(&buckets, immutable_paths.clone()).await
        })
        .await?;
        Ok(paths)
    }
}

fn create_error(message: impl Into<String>) -> Error {
    Error::Generic { store: "three buckets", source: message.into().into() }
}

fn create_quorum_error(failures: &[Error]) -> Error {
    let reasons: String = failures.iter().map(|error| format!("; {error}")).collect();
    create_error(format!("fewer than two buckets are usable{reasons}"))
}

fn create_not_found_error(path: &Path) -> Error {
    Error::NotFound { path: path.to_string(), source: "two buckets lack the object".into() }
}

fn create_unsupported_error(operation: &str) -> Error {
    Error::NotSupported { source: format!("three buckets do not support {operation}").into() }
}

/// Like S3's, it depends only on the content.
fn compute_etag(value: &[u8]) -> Option<String> {
    Some(format!("{:032x}", xxh3_128(value)))
}

#[async_trait]
impl ObjectStore for ReplicatedStore {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        if is_immutable(path.as_ref()) {
            // The path has only one possible content, so no precondition has anything to protect.
            let payload = &payload;
            let put = |buckets, _| async move {
                let (result, copies) = immutable_objects::put_object(&buckets, path, payload.clone()).await?;
                self.start_confirmation(&buckets, copies, path.clone(), payload.clone());
                Ok(result)
            };
            return self.run_operation(put).await;
        }
        let content = &Bytes::from(payload);
        let is_base = |current: Option<&Bytes>| match (&options.mode, current) {
            (PutMode::Overwrite | PutMode::Create, None) => self.check_absence(path).is_ok(),
            (PutMode::Overwrite, Some(_)) => true,
            (PutMode::Update(version), Some(current)) => version.e_tag == compute_etag(current),
            _ => false,
        };
        let put = |buckets, registers: Arc<Registers>| async move {
            self.unconfirmed_uploads.wait_for_earlier_generations(&buckets).await;
            registers.replace_value(&buckets, path, is_base, Some(content.clone())).await
        };
        if self.run_operation(put).await? {
            return Ok(PutResult {
                e_tag: compute_etag(content),
                version: None,
                extensions: Default::default(),
            });
        }
        let (path, source) = (path.to_string(), "the stored value is not the base of the put".into());
        Err(match options.mode {
            PutMode::Create => Error::AlreadyExists { path, source },
            _ => Error::Precondition { path, source },
        })
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        if is_immutable(path.as_ref()) {
            let get =
                |buckets, _| immutable_objects::get_object(buckets, &self.damage_reports, path, &options);
            return self.run_operation(get).await;
        }
        let read =
            |buckets, registers: Arc<Registers>| async move { registers.read_value(&buckets, path).await };
        let value = self.run_operation(read).await?;
        let Some(value) = value else {
            return self.check_absence(path).and(Err(create_not_found_error(path)));
        };
        let (size, e_tag) = (value.len() as u64, compute_etag(&value));
        let meta = ObjectMeta {
            location: path.clone(),
            last_modified: Default::default(),
            size,
            e_tag,
            version: None,
        };
        options.check_preconditions(&meta)?;
        let range = options.range.map_or(Ok(0..size), |range| range.as_range(size));
        let range = range.map_err(|error| create_error(error.to_string()))?;
        let body = stream::iter([Ok(value.slice(range.start as usize..range.end as usize))]);
        Ok(GetResult {
            meta,
            range,
            payload: GetResultPayload::Stream(body.boxed()),
            attributes: Default::default(),
            extensions: Default::default(),
        })
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let store = self.clone();
        let deletions =
            paths.chunks(MAX_PATHS_PER_DELETE).then(move |paths| store.clone().delete_objects(paths));
        deletions.map_ok(|paths| stream::iter(paths).map(Ok)).try_flatten().boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        listing::list_objects(self.clone(), prefix.cloned(), None)
    }

    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        listing::list_objects(self.clone(), prefix.cloned(), Some(offset.clone()))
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

impl fmt::Display for ReplicatedStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("three buckets")
    }
}

impl fmt::Debug for ReplicatedStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}
