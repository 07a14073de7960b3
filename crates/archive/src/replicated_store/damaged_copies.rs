//! Finds out which copy of an object is damaged, and replaces it with an intact one (Q9).
//!
//! A range is not aligned to its checksums, so only its reader sees damage. The reader reports the path, and the next read
//! of that path first compares the whole copies.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::digest::{SHA256, digest};
use bytes::Bytes;
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, TryStreamExt, future};
use object_store::path::Path;
use object_store::{Error, ObjectMeta, ObjectStoreExt, Result};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::bucket::{Bucket, BucketSet};
use super::immutable_objects::BUNDLE_DIRECTORY;
use super::replacement::{apply_timeout, compute_copy_timeout};
use crate::format::frame::{has_valid_checksum, take_frame};
use crate::format::paths::parse_segment_path;
use crate::format::segment::{SegmentOrigin, split_segment};
use crate::store::hedging::REQUEST_TIMEOUT;

/// For this long after a comparison of an object's copies, its result stays in use and no report starts another one.
const COMPARISON_LIFETIME: Duration = Duration::from_secs(60);

/// Whether each bucket has a damaged copy beside an intact one.
type DamageFlags = [bool; 3];

struct Report {
    time: Instant,
    /// The first read after the report starts it.
    comparison: Option<Shared<BoxFuture<'static, DamageFlags>>>,
}

/// The objects in which readers have found damage. Each response for an immutable object has it as an extension.
#[derive(Clone, Default)]
pub(crate) struct DamageReports(Arc<Mutex<BTreeMap<Path, Report>>>);

impl DamageReports {
    pub fn report_damage(&self, path: &str) {
        let mut reports = self.0.lock();
        reports.retain(|_, report| {
            report.time.elapsed() < COMPARISON_LIFETIME
                || report.comparison.as_ref().is_some_and(|comparison| comparison.peek().is_none())
        });
        reports.entry(path.into()).or_insert(Report { time: Instant::now(), comparison: None });
    }

    /// The buckets that may serve `path`, in order of preference.
    pub(super) async fn select_buckets(&self, buckets: &BucketSet, path: &Path) -> Vec<Bucket> {
        let comparison = self.0.lock().get_mut(path).map(|report| {
            let start_comparison = || {
                let (reports, buckets, path) = (self.clone(), buckets.clone(), path.clone());
                let (sender, receiver) = tokio::sync::oneshot::channel();
                // It outlasts the timeout of the read that starts it, and no read waits for the repair.
                tokio::spawn(async move {
                    let responsive_buckets = buckets.iter().filter(|bucket| !bucket.has_timed_out());
                    let reads = responsive_buckets.map(|bucket| download_copy(bucket, &path));
                    let copies =
                        future::join_all(Vec::from_iter(reads)).await.into_iter().flatten().flatten();
                    let mut comparison = Comparison::new(&path, copies.collect());
                    let flags = comparison.get_damage_flags();
                    _ = sender.send(flags);
                    for problem in comparison.repair_copies(&path).await {
                        tracing::error!(problem, "the copies of an object differ");
                    }
                    // A repaired copy is usable at once. Any other is tried again later, since it may be repaired elsewhere.
                    let has_damaged_copy = comparison.get_damage_flags().contains(&true);
                    drop(comparison);
                    if has_damaged_copy {
                        tokio::time::sleep(COMPARISON_LIFETIME).await;
                    }
                    if flags.contains(&true) {
                        reports.0.lock().remove(&path);
                    }
                });
                receiver.map(|flags| flags.unwrap_or_default()).boxed().shared()
            };
            report.comparison.get_or_insert_with(start_comparison).clone()
        });
        let is_damaged = future::OptionFuture::from(comparison).await.unwrap_or_default();
        let candidates = buckets.sort_by_preference().into_iter();
        candidates.filter(|bucket| !is_damaged[bucket.get_index()]).cloned().collect()
    }
}

/// Whether `content` matches the checksums of the kind of object that `path` names.
fn is_intact(path: &Path, content: &Bytes) -> bool {
    if let Some(name) = path.as_ref().strip_prefix(BUNDLE_DIRECTORY) {
        return name.starts_with(&hex::encode(digest(&SHA256, content)));
    }
    let object = ObjectMeta {
        location: path.clone(),
        last_modified: Default::default(),
        size: content.len() as u64,
        e_tag: None,
        version: None,
    };
    if let Some((log_id, segment)) = parse_segment_path(&object) {
        return split_segment(content, Some(SegmentOrigin::new(log_id, &segment))).is_ok();
    }
    let mut frames = &content[..];
    while take_frame(&mut frames).is_ok_and(has_valid_checksum) {
        if frames.is_empty() {
            return true;
        }
    }
    false
}

/// Returns `None` if `bucket` has no copy.
pub(super) async fn download_copy<'a>(
    bucket: &'a Bucket,
    path: &Path,
) -> Result<Option<(&'a Bucket, Bytes)>> {
    let response = match bucket.send_small_request(bucket.open_objects().await?.get(path)).await {
        Err(Error::NotFound { .. }) => return Ok(None),
        response => response?,
    };
    let duration = compute_copy_timeout(response.meta.size);
    let (mut body, mut content) = (response.into_stream(), Vec::new());
    let read_body = async {
        while let Some(chunk) = apply_timeout(REQUEST_TIMEOUT, body.try_next()).await? {
            content.extend_from_slice(&chunk);
        }
        Ok(())
    };
    apply_timeout(duration, read_body).await.map_err(|error| bucket.report_error(error, Some(path)))?;
    Ok(Some((bucket, content.into())))
}

/// The copies of one object. Both lists are empty if the copies are equal.
pub(super) struct Comparison<'a> {
    intact: Vec<(&'a Bucket, Bytes)>,
    damaged: Vec<(&'a Bucket, Bytes)>,
}

impl<'a> Comparison<'a> {
    pub fn new(path: &Path, mut copies: Vec<(&'a Bucket, Bytes)>) -> Self {
        if copies.iter().all(|(_, content)| *content == copies[0].1) {
            copies.clear();
        }
        let (intact, damaged) = copies.into_iter().partition(|(_, content)| is_intact(path, content));
        Self { intact, damaged }
    }

    fn get_damage_flags(&self) -> DamageFlags {
        let is_damaged = |index| self.damaged.iter().any(|(bucket, _)| bucket.get_index() == index);
        std::array::from_fn(|index| !self.intact.is_empty() && is_damaged(index))
    }

    /// Overwrites each damaged copy if the intact ones agree, and describes every difference. A repair that follows the
    /// object's deletion is like a late put (R11).
    pub async fn repair_copies(&mut self, path: &Path) -> Vec<String> {
        let are_equal = self.intact.iter().all(|(_, content)| *content == self.intact[0].1);
        let Some((source, content)) = self.intact.first().filter(|_| are_equal) else {
            let has_copies = !self.intact.is_empty() || !self.damaged.is_empty();
            let problem =
                format!("the copies of {path} differ, and their checksums do not show which is right");
            return Vec::from_iter(has_copies.then_some(problem));
        };
        let mut problems = Vec::new();
        for (bucket, damaged_content) in std::mem::take(&mut self.damaged) {
            let put = async { bucket.open_objects().await?.put(path, content.clone().into()).await };
            let outcome = match apply_timeout(compute_copy_timeout(content.len() as u64), put).await {
                Ok(_) => format!("was replaced with that of bucket {}", source.get_index()),
                Err(error) => {
                    self.damaged.push((bucket, damaged_content));
                    format!("cannot be replaced: {error}")
                }
            };
            _ = bucket.report_error("a copy is damaged", Some(path));
            problems
                .push(format!("bucket {} had a damaged copy of {path}, which {outcome}", bucket.get_index()));
        }
        problems
    }
}

pub(super) fn describe_damaged_cell(bucket: &Bucket, path: &Path) -> String {
    let index = bucket.get_index();
    format!(
        "bucket {index} has a damaged copy of the manifest {path}; delete that bucket's object `identity`, and run `pindb \
         cluster replace-bucket --index {index}`"
    )
}
