//! Listings, as the union of those of at least two buckets (Q4).
//!
//! Each page has its own quorum, so a bucket may fail during a long listing, and a caller that stops early causes no
//! further request. An immutable object has only two copies, so a listing of those waits for the third bucket too.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::stream::{BoxStream, FuturesUnordered};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{ObjectMeta, Result};
use tokio::time::timeout;

use super::bucket::{Bucket, BucketSet};
use super::cell::OVERHEAD_BYTES;
use super::immutable_objects::{is_immutable, may_list_immutable_objects};
use super::registers::Registers;
use super::{ReplicatedStore, create_error, create_quorum_error};

/// The size of S3's pages.
pub(super) const PAGE_LENGTH: usize = 1000;
const CONCURRENT_READS: usize = 32;
/// The `version` of a listed immutable object that only one bucket has shown.
const SINGLE_COPY_VERSION: &str = "pindb-single-copy";

/// Whether the listed `object` may be on one bucket only, as after an interrupted put. It is readable, but not stored (Q4).
pub(crate) fn has_single_copy(object: &ObjectMeta) -> bool {
    object.version.as_deref() == Some(SINGLE_COPY_VERSION)
}

pub(super) async fn list_bucket_page(
    bucket: &Bucket,
    prefix: Option<&Path>,
    offset: Option<&Path>,
) -> Result<Vec<ObjectMeta>> {
    bucket.open_objects().await?;
    let page = list_unconfirmed_page(bucket, prefix, offset).await?;
    bucket.check_marker().await.map(|()| page)
}

/// Lists `bucket` whether or not it belongs to the set.
pub(super) async fn list_unconfirmed_page(
    bucket: &Bucket,
    prefix: Option<&Path>,
    offset: Option<&Path>,
) -> Result<Vec<ObjectMeta>> {
    let objects = bucket.get_unconfirmed_objects();
    let listing =
        offset.map_or_else(|| objects.list(prefix), |offset| objects.list_with_offset(prefix, offset));
    let page = listing.take(PAGE_LENGTH).boxed().try_collect::<Vec<_>>().await;
    let page = page.map_err(|error| bucket.report_error(error, None))?;
    if !page.is_sorted_by_key(|object| &object.location) {
        return Err(create_error(format!("bucket {} does not list in ascending order", bucket.get_index())));
    }
    Ok(page)
}

/// The path up to which all `pages` are complete, or `None` if each is its bucket's last.
pub(super) fn find_page_end(pages: &[Vec<ObjectMeta>]) -> Option<Path> {
    pages.iter().filter_map(|page| page.get(PAGE_LENGTH - 1)).map(|last| last.location.clone()).min()
}

async fn collect_pages(
    buckets: &BucketSet,
    prefix: Option<&Path>,
    offset: Option<&Path>,
) -> Result<Vec<Vec<ObjectMeta>>> {
    let mut pending = FuturesUnordered::new();
    for bucket in buckets.iter() {
        pending.push(list_bucket_page(bucket, prefix, offset).map(move |page| (bucket.get_index(), page)));
    }
    let (mut pages, mut failures, mut unanswered_buckets) =
        (Vec::new(), Vec::new(), Vec::from_iter(buckets.iter()));
    while pages.len() < 2 {
        let Some((index, page)) = pending.next().await else { return Err(create_quorum_error(&failures)) };
        unanswered_buckets.retain(|bucket| bucket.get_index() != index);
        match page {
            Ok(page) => pages.push(page),
            Err(error) => failures.push(error),
        }
    }
    let Some(&third_bucket) = unanswered_buckets.first() else { return Ok(pages) };
    if may_list_immutable_objects(prefix) {
        match timeout(third_bucket.get_third_answer_timeout(), pending.next()).await {
            Ok(answer) => pages.extend(answer.and_then(|(_, page)| page.ok())),
            Err(_) => third_bucket.record_timeout(),
        }
    } else if !buckets.is_suspected(third_bucket)
        // This page only saves the reads of the manifests that one of the others lacks.
        && let Ok(Some((_, Ok(page)))) = timeout(2 * buckets.get_hedge_delay(), pending.next()).await
    {
        pages.push(page);
    }
    Ok(pages)
}

/// Returns the objects after `offset`, and the offset of the next page unless this is the last.
async fn list_page(
    buckets: &BucketSet,
    registers: &Registers,
    prefix: Option<&Path>,
    offset: Option<&Path>,
) -> Result<(Vec<ObjectMeta>, Option<Path>)> {
    let pages = collect_pages(buckets, prefix, offset).await?;
    let end = find_page_end(&pages);
    // Each object, with the number of buckets on which it has a value.
    let mut objects = BTreeMap::<Path, (ObjectMeta, usize)>::new();
    for mut object in pages.into_iter().flatten() {
        if !is_immutable(object.location.as_ref()) {
            (object.size, object.e_tag) = (object.size.saturating_sub(OVERHEAD_BYTES as u64), None);
            // No mutable object is empty, so this one was deleted or only promised.
            if object.size == 0 {
                continue;
            }
        }
        if end.as_ref().is_none_or(|end| object.location <= *end) {
            let size = object.size;
            let (listed, copy_count) = objects.entry(object.location.clone()).or_insert((object, 0));
            // One copy may be truncated.
            (listed.size, *copy_count) = (listed.size.max(size), *copy_count + 1);
        }
    }
    let confirmations = stream::iter(objects.into_values()).map(|(mut object, copy_count)| async move {
        let is_present = if copy_count >= 2 {
            true
        } else if is_immutable(object.location.as_ref()) {
            object.version = Some(SINGLE_COPY_VERSION.into());
            true
        } else {
            registers.read_value(buckets, &object.location).await?.is_some()
        };
        Result::<_>::Ok(is_present.then_some(object))
    });
    let objects: Vec<_> = confirmations.buffered(CONCURRENT_READS).boxed().try_collect().await?;
    Ok((objects.into_iter().flatten().collect(), end))
}

pub(super) fn list_objects(
    store: ReplicatedStore,
    prefix: Option<Path>,
    offset: Option<Path>,
) -> BoxStream<'static, Result<ObjectMeta>> {
    let pages = stream::try_unfold(Some(offset), move |next_offset| {
        let (store, prefix) = (store.clone(), prefix.clone());
        async move {
            let Some(offset) = next_offset else { return Result::<_>::Ok(None) };
            let (prefix, offset) = (prefix.as_ref(), offset.as_ref());
            let read_page = |buckets, registers: Arc<Registers>| async move {
                list_page(&buckets, &registers, prefix, offset).await
            };
            let (objects, end) = store.run_operation(read_page).await?;
            Ok(Some((stream::iter(objects).map(Ok), end.map(Some))))
        }
    });
    pages.try_flatten().boxed()
}
