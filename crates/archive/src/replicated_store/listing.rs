//! Listings, as the union of those of at least two buckets (Q4).
//!
//! Each page has its own quorum, so a bucket may fail during a long listing, and a caller that stops early causes no
//! further request. The third bucket is included while it is healthy, so that garbage collection finds its copies.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::stream::{BoxStream, FuturesUnordered};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{ObjectMeta, Result};
use tokio::time::timeout;

use super::bucket::{Bucket, BucketSet};
use super::cell::OVERHEAD_BYTES;
use super::immutable_objects::is_immutable;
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
        pending.push(list_bucket_page(bucket, prefix, offset));
    }
    let (mut pages, mut failures) = (Vec::new(), Vec::new());
    while pages.len() < 2 {
        match pending.next().await {
            Some(Ok(page)) => pages.push(page),
            Some(Err(error)) => failures.push(error),
            None => return Err(create_quorum_error(&failures)),
        }
    }
    if !buckets.has_suspected_bucket()
        && let Ok(Some(Ok(page))) = timeout(2 * buckets.get_hedge_delay(), pending.next()).await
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
            objects.entry(object.location.clone()).or_insert((object, 0)).1 += 1;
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
