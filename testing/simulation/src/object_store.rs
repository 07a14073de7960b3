//! A node's connection to the shared object store, with injected latency and failures.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetRange, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use parking_lot::Mutex;
use pindb_archive::StoredCopy;
use tokio::time::sleep;

use crate::{BucketFault, Buckets, Simulator, Step};

#[derive(Clone, Debug, Default)]
pub struct StoreFaults {
    /// The nodes whose requests fail.
    pub blocked_nodes: BTreeSet<usize>,
    /// The nodes that receive no response, also to requests that are already in flight.
    pub unanswered_nodes: BTreeSet<usize>,
    /// The nodes whose ranged reads never end.
    pub nodes_with_hung_range_reads: BTreeSet<usize>,
    /// Each direction of a request is delayed by up to this much.
    pub jitter_ms: u64,
    /// Added to each direction of a request.
    pub delay_ms: u64,
    /// Requests that fail without an effect.
    pub error_fraction: f64,
    /// Requests that take effect and fail.
    pub lost_response_fraction: f64,
    /// Requests that fail and take effect seconds later.
    pub late_fraction: f64,
    /// Requests that are executed twice and return the second result, as after a client library's retry.
    pub duplicate_fraction: f64,
    /// Whether the puts of partitions' epoch records fail, except those with a reservation.
    pub fails_epoch_raises: bool,
}

const MAX_LATENESS_MS: u64 = 8000;

#[derive(Clone)]
pub(crate) struct StoreConnection {
    pub node_index: usize,
    pub one_way_delay_ms: u64,
    pub simulator: Arc<Simulator>,
    pub contents: Arc<InMemory>,
    pub faults: Arc<Mutex<StoreFaults>>,
    /// The index of this bucket, if it is one of three.
    pub bucket: Option<(usize, Arc<Buckets>)>,
}

fn create_error(message: &'static str) -> Error {
    Error::Generic { store: "simulation", source: message.into() }
}

/// The path that the archive has asked for, also on one of three buckets.
fn get_logical_path(path: &Path) -> &str {
    StoredCopy::get_logical_path(path.as_ref()).unwrap_or(path.as_ref())
}

fn is_epoch_raise(path: &Path, content: &[u8]) -> bool {
    path.as_ref().strip_prefix("epochs/").is_some_and(|name| !name.starts_with("logs/"))
        && !String::from_utf8_lossy(content).contains("reservation")
}

impl StoreConnection {
    /// The request runs in a task of its own, so it takes effect even if its sender crashes or stops waiting.
    async fn send_request<T, F>(&self, execute: impl Fn(Self) -> F + Send + 'static) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send,
    {
        let (faults, mut random) = (self.faults.lock().clone(), self.simulator.fork_random());
        let delay_range_ms =
            self.one_way_delay_ms.div_ceil(2)..=self.one_way_delay_ms * 3 / 2 + faults.jitter_ms;
        let [mut request_delay, response_delay] = std::array::from_fn(|_| {
            Duration::from_millis(faults.delay_ms + random.u64(delay_range_ms.clone()))
        });
        let bucket_fault =
            self.bucket.as_ref().and_then(|(index, buckets)| buckets.get_fault(self.node_index, *index));
        match bucket_fault {
            Some(BucketFault::Hang) => return std::future::pending().await,
            Some(BucketFault::Slow) => request_delay += Duration::from_millis(random.u64(1000..5000)),
            Some(BucketFault::Errors) | None => {}
        }
        if bucket_fault == Some(BucketFault::Errors)
            || faults.blocked_nodes.contains(&self.node_index)
            || random.f64() < faults.error_fraction
        {
            sleep(request_delay + response_delay).await;
            return Err(create_error("the request failed"));
        }
        let [is_late, is_duplicated, is_response_lost] =
            [faults.late_fraction, faults.duplicate_fraction, faults.lost_response_fraction]
                .map(|fraction| random.f64() < fraction);
        if is_late {
            request_delay += Duration::from_millis(random.u64(0..=MAX_LATENESS_MS) >> random.u8(0..8));
        }
        let connection = self.clone();
        let task = tokio::spawn(async move {
            sleep(request_delay).await;
            if is_duplicated {
                let _ = execute(connection.clone()).await;
                sleep(response_delay).await;
            }
            execute(connection).await
        });
        let result = if is_late || is_response_lost { None } else { task.await.ok() };
        sleep(response_delay).await;
        let result = result.filter(|_| !self.faults.lock().unanswered_nodes.contains(&self.node_index));
        result.unwrap_or_else(|| Err(create_error("the response was lost")))
    }
}

#[async_trait]
impl ObjectStore for StoreConnection {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        let (path, content) = (path.clone(), Bytes::from(payload));
        self.simulator.increment_counter("bucket_puts");
        self.simulator.record_step(self.node_index, Step::Put(get_logical_path(&path)), &content);
        if self.faults.lock().fails_epoch_raises && is_epoch_raise(&path, &content) {
            sleep(Duration::from_millis(2 * self.one_way_delay_ms + 1)).await;
            return Err(create_error("the request failed"));
        }
        self.send_request(move |connection| {
            let (path, content, options) = (path.clone(), content.clone(), options.clone());
            async move {
                let result = connection.contents.put_opts(&path, content.clone().into(), options).await?;
                let change = match &connection.bucket {
                    Some((index, buckets)) => buckets.record_put(*index, path.as_ref(), content),
                    None => Some((path.as_ref(), content)),
                };
                change.inspect(|(path, content)| connection.simulator.check_put(path, content));
                Ok(result)
            }
        })
        .await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.simulator.increment_counter("bucket_gets");
        self.simulator.record_step(
            self.node_index,
            Step::Get(get_logical_path(path)),
            path.as_ref().as_bytes(),
        );
        if matches!(&options.range, Some(GetRange::Bounded(range)) if range.end - range.start > 1 << 20) {
            self.simulator.nodes_with_large_reads.lock().insert(self.node_index);
        }
        if options.range.is_some()
            && self.faults.lock().nodes_with_hung_range_reads.contains(&self.node_index)
        {
            return std::future::pending().await;
        }
        let path = path.clone();
        self.send_request(move |connection| {
            let (path, options) = (path.clone(), options.clone());
            async move { connection.contents.get_opts(&path, options).await }
        })
        .await
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let connection = self.clone();
        let delete_object = move |path: Path| {
            let connection = connection.clone();
            connection.simulator.record_step(
                connection.node_index,
                Step::Delete(get_logical_path(&path)),
                &[],
            );
            let execute = move |Self { simulator, contents, bucket, .. }| {
                let path = path.clone();
                async move {
                    contents.delete(&path).await?;
                    tracing::debug!(%path, "delete");
                    simulator.increment_counter("deleted_objects");
                    let logical_path = get_logical_path(&path);
                    bucket.inspect(|(_, buckets)| buckets.record_delete(logical_path));
                    if let Err(violation) = simulator.objects.lock().check_delete(logical_path) {
                        simulator.report_violation(violation);
                    }
                    Ok(path)
                }
            };
            async move { connection.send_request(execute).await }
        };
        paths.and_then(delete_object).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.simulator.record_step(self.node_index, Step::List, &[]);
        let (connection, prefix) = (self.clone(), prefix.cloned());
        let execute =
            move |connection: Self| std::future::ready(Ok(connection.contents.list(prefix.as_ref())));
        stream::once(async move { connection.send_request(execute).await }).try_flatten().boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.simulator.record_step(self.node_index, Step::List, &[]);
        let prefix = prefix.cloned();
        self.send_request(move |connection| {
            let prefix = prefix.clone();
            async move { connection.contents.list_with_delimiter(prefix.as_ref()).await }
        })
        .await
    }

    async fn put_multipart_opts(&self, _: &Path, _: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        panic!("the simulated object store has no multipart uploads")
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        panic!("the simulated object store has no copies")
    }
}

impl fmt::Display for StoreConnection {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("simulated object store")
    }
}

impl fmt::Debug for StoreConnection {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}
