//! Reads every copy on every bucket. Other reads use one copy or a quorum, and so miss the damage of the others.

use std::collections::BTreeMap;

use futures::future::join_all;
use futures::{StreamExt, stream};
use object_store::Result;
use object_store::path::Path;
use parking_lot::Mutex;
use tokio::time::timeout;

use super::ReplicatedStore;
use super::bucket::{Bucket, BucketSet};
use super::damaged_copies::{Comparison, describe_damaged_cell, download_copy};
use super::immutable_objects::is_immutable;
use super::listing::{find_page_end, list_bucket_page};
use crate::ArchiveError;
use crate::store::hedging::REQUEST_TIMEOUT;

const CONCURRENT_OBJECTS: usize = 8;
/// No read needs these objects.
const IGNORED_DIRECTORIES: [&str; 2] = ["checks/", "replicas/"];

#[derive(Debug, Default)]
pub struct CopyReport {
    pub problems: Vec<String>,
    /// By bucket index, the error after which that bucket was not read further.
    pub bucket_errors: BTreeMap<usize, String>,
}

async fn limit_wait<T>(bucket: &Bucket, future: impl Future<Output = T>) -> Result<T> {
    let result = timeout(REQUEST_TIMEOUT, future).await;
    result.map_err(|_| bucket.report_error(format_args!("no response within {REQUEST_TIMEOUT:?}"), None))
}

/// Returns `None` if `bucket` has failed in this or an earlier request.
async fn send_request<T>(
    report: &Mutex<CopyReport>,
    bucket: &Bucket,
    request: impl Future<Output = Result<T>>,
) -> Option<T> {
    if report.lock().bucket_errors.contains_key(&bucket.get_index()) {
        return None;
    }
    let result = request.await;
    if let Some(error) = result.as_ref().err() {
        report.lock().bucket_errors.insert(bucket.get_index(), error.to_string());
    }
    result.ok()
}

/// Returns the problems of the copies of `path` on `buckets`.
async fn check_copies(report: &Mutex<CopyReport>, path: Path, buckets: Vec<Bucket>) -> Vec<String> {
    let (mut problems, mut copies) = (Vec::new(), Vec::new());
    for bucket in &buckets {
        if is_immutable(path.as_ref()) {
            copies.extend(send_request(report, bucket, download_copy(bucket, &path)).await.flatten());
        } else if let Some(None) = send_request(report, bucket, bucket.read_undamaged_cell(&path)).await {
            problems.push(describe_damaged_cell(bucket, &path));
        }
    }
    // Damage that all copies share matters only if a manifest needs the object, which `verify_contents` decides.
    problems.extend(Comparison::new(&path, copies).repair_copies(&path).await);
    problems
}

async fn check_buckets(buckets: BucketSet) -> Result<CopyReport> {
    let (report, mut offset) = (Mutex::new(CopyReport::default()), None);
    loop {
        let listings = buckets.iter().map(|bucket| {
            let listing =
                async { limit_wait(bucket, list_bucket_page(bucket, None, offset.as_ref())).await? };
            send_request(&report, bucket, listing)
        });
        let pages = Vec::from_iter(join_all(listings).await.into_iter().map(Option::unwrap_or_default));
        offset = find_page_end(&pages);
        let mut copies = BTreeMap::<Path, Vec<Bucket>>::new();
        for (bucket, page) in buckets.iter().zip(pages) {
            for path in page.into_iter().map(|object| object.location) {
                let is_ignored =
                    IGNORED_DIRECTORIES.iter().any(|directory| path.as_ref().starts_with(directory));
                if !is_ignored && offset.as_ref().is_none_or(|end| path <= *end) {
                    copies.entry(path).or_default().push(bucket.clone());
                }
            }
        }
        let checks = stream::iter(copies).map(|(path, buckets)| check_copies(&report, path, buckets));
        let problems = checks.buffered(CONCURRENT_OBJECTS).concat().await;
        report.lock().problems.extend(problems);
        if offset.is_none() {
            return Ok(report.into_inner());
        }
    }
}

impl ReplicatedStore {
    /// Checks that each cell is intact, and that the copies of each immutable object are equal. It replaces a damaged
    /// copy of those with an intact one. The cluster can be running.
    pub async fn verify_copies(&self) -> Result<CopyReport, ArchiveError> {
        Ok(self.run_operation(|buckets, _| check_buckets(buckets)).await?)
    }
}
