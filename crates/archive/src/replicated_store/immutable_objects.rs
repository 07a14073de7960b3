//! Objects whose path determines their content (Q4). One is stored once two buckets have it, and absent only if two
//! say so. The third bucket is used only while another one fails or is slow.

use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, future, stream};
use object_store::path::Path;
use object_store::{Error, GetOptions, GetResult, ObjectStoreExt, PutPayload, PutResult, Result};
use pindb_protocol::Mutation;
use tokio::time::timeout;

use super::bucket::{Bucket, BucketSet};
use super::{create_error, create_not_found_error, create_quorum_error};
use crate::store::capability_check::CAPABILITY_CHECK_PREFIX;

/// This list is part of the stored format. Every other object is a register.
const IMMUTABLE_DIRECTORIES: [&str; 5] =
    ["segments/", "layers/", "replicas/", "checks/", "application/bundles/"];
/// An upload that is slower than this also goes to the third bucket.
const MIN_UPLOAD_BYTES_PER_MS: u64 = 4 << 10;

pub(crate) fn is_immutable(path: &str) -> bool {
    IMMUTABLE_DIRECTORIES.iter().any(|directory| path.starts_with(directory))
        && !path.starts_with(CAPABILITY_CHECK_PREFIX)
}

/// Returns `count` successes of `request`. It asks a further bucket after each error, and after
/// `hedge_delay` without a response.
///
/// `NotFound` needs that answer from two buckets, and also from the third unless one is suspected. A listing includes
/// the third under the same condition, and readers take an object that is listed but missing for damage.
async fn collect_responses<'a, T, F: Future<Output = Result<T>>>(
    buckets: &'a BucketSet,
    count: usize,
    hedge_delay: Duration,
    request: impl Fn(&'a Bucket) -> F,
) -> Result<Vec<T>> {
    let mut unused_buckets = buckets.sort_by_preference().into_iter();
    let mut pending = FuturesUnordered::new();
    for bucket in unused_buckets.by_ref().take(count) {
        pending.push(request(bucket));
    }
    let (mut responses, mut absences, mut failures) = (Vec::new(), Vec::new(), Vec::new());
    loop {
        match timeout(hedge_delay, pending.next()).await {
            Ok(Some(Ok(response))) => {
                responses.push(response);
                if responses.len() == count {
                    return Ok(responses);
                }
                continue;
            }
            Ok(Some(Err(error @ Error::NotFound { .. }))) => absences.push(error),
            Ok(Some(Err(error))) => failures.push(error),
            Ok(None) => return Err(create_quorum_error(&failures)),
            Err(_) => {}
        }
        if absences.len() >= 2 && (absences.len() + failures.len() == 3 || buckets.has_suspected_bucket())
            || !absences.is_empty() && Mutation::Q4TrustOneNotFound.is_active()
        {
            return Err(absences.remove(0));
        }
        if let Some(bucket) = unused_buckets.next() {
            pending.push(request(bucket));
        }
    }
}

/// Also returns the buckets whose copies count.
pub(super) async fn put_object(
    buckets: &BucketSet,
    path: &Path,
    payload: PutPayload,
) -> Result<(PutResult, Vec<Bucket>)> {
    let transfer_time = Duration::from_millis(payload.content_length() as u64 / MIN_UPLOAD_BYTES_PER_MS);
    let payload = &payload;
    let put_copy = |bucket| async move {
        let objects = Bucket::open_objects(bucket).await?;
        let put = async {
            objects.put(path, payload.clone()).await.map_err(|error| bucket.report_error(error, None))
        };
        // A put succeeds on any bucket, so only the marker shows that this copy is in the right one.
        Ok((future::try_join(put, bucket.check_marker()).await?.0, bucket.clone()))
    };
    let copy_count = if Mutation::Q4StoreOneCopy.is_active() { 1 } else { 2 };
    let responses =
        collect_responses(buckets, copy_count, buckets.get_hedge_delay() + transfer_time, put_copy).await?;
    let (mut results, copies): (Vec<_>, _) = responses.into_iter().unzip();
    Ok((results.remove(0), copies))
}

pub(super) async fn get_object(buckets: &BucketSet, path: &Path, options: GetOptions) -> Result<GetResult> {
    let options = &options;
    let get_copy = |bucket| async move {
        let objects = Bucket::open_objects(bucket).await?;
        match bucket.send_small_request(objects.get_opts(path, options.clone())).await {
            Err(Error::NotFound { .. }) => bucket.check_marker().await.and(Err(create_not_found_error(path))),
            response => response,
        }
    };
    Ok(collect_responses(buckets, 1, buckets.get_hedge_delay(), get_copy).await?.remove(0))
}

/// A copy that the third bucket keeps is like a late put (R11): a later listing finds it.
pub(super) async fn delete_objects(buckets: &BucketSet, paths: Vec<Path>) -> Result<()> {
    let mut deletions = FuturesUnordered::from_iter(buckets.iter().cloned().map(|bucket| {
        let paths = stream::iter(paths.clone()).map(Ok).boxed();
        tokio::spawn(async move {
            let results = bucket.open_objects().await?.delete_stream(paths).map(|result| match result {
                Ok(_) | Err(Error::NotFound { .. }) => Ok(()),
                Err(error) => Err(error),
            });
            bucket.send_small_request(results.boxed().try_collect::<()>()).await
        })
    }));
    let (mut success_count, mut failures) = (0, Vec::new());
    while let Some(result) = deletions.next().await {
        match result.unwrap_or_else(|error| Err(create_error(error.to_string()))) {
            Ok(()) if success_count == 1 => return Ok(()),
            Ok(()) => success_count += 1,
            Err(error) => failures.push(error),
        }
    }
    Err(create_quorum_error(&failures))
}
