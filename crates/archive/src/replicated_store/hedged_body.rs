//! Continues the body of an immutable object on another bucket, if it fails or is slow.
//!
//! A slow bucket cannot be told from a slow link of this machine, so no body is cancelled for its speed alone. Its next
//! part is also requested elsewhere, and the download stays with the response that delivers that part first.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt, future, stream};
use object_store::path::Path;
use object_store::{GetOptions, GetResult, GetResultPayload, Result};
use tokio::time::sleep;

use super::bucket::{Bucket, BucketSet};
use super::create_error;
use super::immutable_objects::get_copy;

const PART_BYTES: u64 = 64 << 10;
/// A part is slow after this many hedge delays. Each duplicate doubles the time, so a slow link causes few of them.
const PART_DELAY_FACTOR: u32 = 2;
const MAX_FAILED_BODIES: u32 = 2;

type Body = BoxStream<'static, Result<Bytes>>;

/// Another bucket's response, with the bytes that were read from it.
struct Duplicate {
    bucket: Bucket,
    first_part: Bytes,
    body: Body,
}

struct Download {
    buckets: BucketSet,
    /// The buckets that may serve the object.
    candidates: Vec<Bucket>,
    path: Path,
    object_bytes: u64,
    bucket: Bucket,
    body: Body,
    remaining_range: Range<u64>,
    part_start: u64,
    /// The request for the current part, which first waits for `part_delay`.
    duplicate: Option<BoxFuture<'static, Duplicate>>,
    part_delay: Duration,
    part_start_time: tokio::time::Instant,
    failure_count: u32,
}

async fn read_first_part(bucket: Bucket, response: GetResult) -> Result<Duplicate> {
    let (mut body, mut first_part) = (response.into_stream(), Vec::new());
    while (first_part.len() as u64) < PART_BYTES {
        let Some(chunk) = body.try_next().await? else {
            body = stream::empty().boxed();
            break;
        };
        first_part.extend_from_slice(&chunk);
    }
    Ok(Duplicate { bucket, first_part: first_part.into(), body })
}

impl Download {
    /// Requests the bytes from `part_start` on from the other buckets. Their ETags differ, so it compares the sizes.
    fn request_duplicate(&self) -> impl Future<Output = Result<Duplicate>> + use<> {
        let (buckets, path, object_bytes) = (self.buckets.clone(), self.path.clone(), self.object_bytes);
        let (range, mut others) = (self.part_start..self.remaining_range.end, self.candidates.clone());
        others.retain(|other| other.get_index() != self.bucket.get_index());
        async move {
            let options = GetOptions { range: Some(range.clone().into()), ..GetOptions::default() };
            let (bucket, response) = get_copy(&buckets, &others, &path, &options).await?;
            if response.range != range || response.meta.size != object_bytes {
                return Err(bucket.report_error("its copy has another size", Some(&path)));
            }
            read_first_part(bucket, response).await
        }
    }

    /// Returns the bytes of `duplicate` that were not delivered yet.
    fn switch_bucket(&mut self, duplicate: Duplicate) -> Result<Bytes> {
        let delivered_bytes = (self.remaining_range.start - self.part_start) as usize;
        if duplicate.first_part.len() < delivered_bytes {
            return Err(create_error(format!("the body of {} has ended early", self.path)));
        }
        self.bucket.record_slow_body();
        (self.bucket, self.body, self.duplicate) = (duplicate.bucket, duplicate.body, None);
        Ok(duplicate.first_part.slice(delivered_bytes..))
    }

    async fn read_chunk(&mut self) -> Result<Option<Bytes>> {
        if self.remaining_range.is_empty() {
            // Only a body that was read to its end returns its connection to the pool.
            let end = tokio::time::timeout(self.part_delay, self.body.try_next()).await;
            return Ok(end.ok().and_then(Result::ok).flatten());
        }
        if self.duplicate.is_none() || self.remaining_range.start - self.part_start >= PART_BYTES {
            if self.part_start_time.elapsed() >= self.part_delay {
                self.part_delay *= 2;
            }
            (self.part_start, self.part_start_time) =
                (self.remaining_range.start, tokio::time::Instant::now());
            let request = sleep(self.part_delay).then({
                let request = self.request_duplicate();
                |()| request
            });
            // The first body stays the only one if no other bucket has a copy.
            let wait_for_success = |result: Result<_>| match result {
                Ok(duplicate) => future::ready(duplicate).left_future(),
                Err(_) => future::pending().right_future(),
            };
            self.duplicate = Some(request.then(wait_for_success).boxed());
        }
        let duplicate = self.duplicate.as_mut().expect("it was set above");
        let chunk = tokio::select! {
            biased;
            chunk = self.body.try_next() => match chunk {
                Ok(None) => return Ok(None),
                Ok(Some(chunk)) => chunk,
                Err(error) => {
                    let error = self.bucket.report_error(error, Some(&self.path));
                    self.failure_count += 1;
                    if self.failure_count > MAX_FAILED_BODIES {
                        return Err(error);
                    }
                    let duplicate = self.request_duplicate().await.map_err(|_| error)?;
                    self.switch_bucket(duplicate)?
                }
            },
            duplicate = duplicate => self.switch_bucket(duplicate)?,
        };
        self.remaining_range.start += chunk.len() as u64;
        Ok(Some(chunk))
    }
}

/// `response` is that of `bucket`, which is one of `candidates`.
pub(super) fn hedge_body(
    buckets: BucketSet,
    candidates: Vec<Bucket>,
    path: &Path,
    bucket: Bucket,
    mut response: GetResult,
) -> GetResult {
    let (meta, range) = (response.meta.clone(), response.range.clone());
    let (attributes, extensions) = (response.attributes.clone(), std::mem::take(&mut response.extensions));
    let download = Download {
        part_delay: PART_DELAY_FACTOR * buckets.get_hedge_delay(),
        buckets,
        candidates,
        path: path.clone(),
        object_bytes: meta.size,
        bucket,
        body: response.into_stream(),
        remaining_range: range.clone(),
        part_start: range.start,
        duplicate: None,
        part_start_time: tokio::time::Instant::now(),
        failure_count: 0,
    };
    let chunks = stream::try_unfold(download, |mut download| async move {
        Ok(download.read_chunk().await?.map(|chunk| (chunk, download)))
    });
    GetResult { payload: GetResultPayload::Stream(chunks.boxed()), meta, range, attributes, extensions }
}
