//! Objects whose path determines their content (Q4). One is stored once two buckets have it, and absent only if two
//! say so. The third bucket is used only while another one fails or is slow.

use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryStreamExt, future, stream};
use object_store::path::Path;
use object_store::{Error, GetOptions, GetResult, ObjectStoreExt, PutPayload, PutResult, Result};
use pindb_protocol::Mutation;
use tokio::time::timeout;

use super::bucket::{Bucket, BucketSet};
use super::damaged_copies::DamageReports;
use super::hedged_body::hedge_body;
use super::{create_error, create_not_found_error, create_quorum_error};
use crate::store::capability_check::CAPABILITY_CHECK_PREFIX;

pub(super) const BUNDLE_DIRECTORY: &str = "application/bundles/";
/// This list is part of the stored format. Every other object is a register.
const IMMUTABLE_DIRECTORIES: [&str; 5] = ["segments/", "layers/", "replicas/", "checks/", BUNDLE_DIRECTORY];
/// An upload that is slower than this also goes to the third bucket.
const MIN_UPLOAD_BYTES_PER_MS: u64 = 4 << 10;

pub(crate) fn is_immutable(path: &str) -> bool {
    IMMUTABLE_DIRECTORIES.iter().any(|directory| path.starts_with(directory))
        && !path.starts_with(CAPABILITY_CHECK_PREFIX)
}

/// Whether a listing of `prefix` can have immutable objects.
pub(super) fn may_list_immutable_objects(prefix: Option<&Path>) -> bool {
    let prefix = prefix
        .filter(|prefix| !prefix.as_ref().is_empty())
        .map_or(String::new(), |prefix| format!("{prefix}/"));
    IMMUTABLE_DIRECTORIES
        .iter()
        .any(|directory| directory.starts_with(&prefix) || prefix.starts_with(directory))
}

/// Returns `count` successes of `request`. It asks the next of `candidates` after each error, and after `hedge_delay`
/// without a response.
///
/// `NotFound` needs that answer from two buckets, and waits for the third as a listing does, since readers take an object
/// that is listed but missing for damage.
async fn collect_responses<'a, T, F: Future<Output = Result<T>>>(
    candidates: &[&'a Bucket],
    count: usize,
    hedge_delay: Duration,
    request: impl Fn(&'a Bucket) -> F,
) -> Result<Vec<T>> {
    let (mut unused_buckets, mut unanswered_buckets) = (candidates.iter().copied(), candidates.to_vec());
    let send_request = |bucket: &'a Bucket| request(bucket).map(move |response| (bucket, response));
    let mut pending = FuturesUnordered::from_iter(unused_buckets.by_ref().take(count).map(&send_request));
    let (mut responses, mut absences, mut failures) = (Vec::new(), Vec::new(), Vec::new());
    loop {
        let third_bucket = unanswered_buckets.first().copied().filter(|_| absences.len() >= 2);
        let delay = third_bucket.map_or(hedge_delay, Bucket::get_third_answer_timeout);
        match timeout(delay, pending.next()).await {
            Ok(Some((bucket, response))) => {
                unanswered_buckets.retain(|other| other.get_index() != bucket.get_index());
                match response {
                    Ok(response) => {
                        responses.push(response);
                        if responses.len() == count {
                            return Ok(responses);
                        }
                        continue;
                    }
                    Err(error @ Error::NotFound { .. }) => absences.push(error),
                    Err(error) => failures.push(error),
                }
            }
            Ok(None) if absences.len() >= 2 => return Err(absences.remove(0)),
            Ok(None) => return Err(create_quorum_error(&failures)),
            Err(_) => {
                if let Some(bucket) = third_bucket {
                    bucket.record_timeout();
                    return Err(absences.remove(0));
                }
            }
        }
        if !absences.is_empty() && Mutation::Q4TrustOneNotFound.is_active() {
            return Err(absences.remove(0));
        }
        pending.extend(unused_buckets.next().map(&send_request));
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
    let responses = collect_responses(
        &buckets.sort_by_preference(),
        copy_count,
        buckets.get_hedge_delay() + transfer_time,
        put_copy,
    )
    .await?;
    let (mut results, copies): (Vec<_>, _) = responses.into_iter().unzip();
    Ok((results.remove(0), copies))
}

/// Returns the first response of one of `candidates`, and its bucket.
pub(super) async fn get_copy(
    buckets: &BucketSet,
    candidates: &[Bucket],
    path: &Path,
    options: &GetOptions,
) -> Result<(Bucket, GetResult)> {
    let request_copy = |bucket| async move {
        let objects = Bucket::open_objects(bucket).await?;
        match bucket.send_small_request(objects.get_opts(path, options.clone())).await {
            Err(Error::NotFound { .. }) => bucket.check_marker().await.and(Err(create_not_found_error(path))),
            response => Ok((bucket.clone(), response?)),
        }
    };
    let candidates = Vec::from_iter(candidates);
    Ok(collect_responses(&candidates, 1, buckets.get_hedge_delay(), request_copy).await?.remove(0))
}

pub(super) async fn get_object(
    buckets: BucketSet,
    damage_reports: &DamageReports,
    path: &Path,
    options: &GetOptions,
) -> Result<GetResult> {
    let candidates = damage_reports.select_buckets(&buckets, path).await;
    let (bucket, mut response) = get_copy(&buckets, &candidates, path, options).await?;
    response.extensions.insert(damage_reports.clone());
    Ok(if options.head { response } else { hedge_body(buckets, candidates, path, bucket, response) })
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
            let result = bucket.send_small_request(results.boxed().try_collect::<()>()).await;
            result.inspect_err(|_| bucket.record_failed_deletion())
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
