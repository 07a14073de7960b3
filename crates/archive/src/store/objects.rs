//! Reads, writes, listings and deletions of immutable objects.

use std::fmt::Display;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{GetOptions, ObjectMeta, ObjectStoreExt, PutMode, PutPayload, UpdateVersion};
use pindb_protocol::NodeId;

use super::hedging::apply_timeout;
use super::listing_check::read_next_object;
use super::transfers::{MAX_SMALL_BODY_BYTES, Transfer};
use crate::Archive;
use crate::error::{ArchiveError, Result};
use crate::replicated_store::DamageReports;

/// With more bytes in transfer, a duplicate of a large upload would compete with them for bandwidth.
const MAX_HEDGED_PUT_BYTES: u64 = 8 << 20;
/// Expedited duplicates need no hedge credit, and several relays may be uploading the same tail.
const MAX_EXPEDITED_HEDGED_PUT_BYTES: u64 = 4 << 20;
const CONCURRENT_DELETES: usize = 32;

impl Archive {
    /// Stores an immutable object. `path` must be unique to this content.
    pub async fn put_object(&self, path: &str, content: impl Into<PutPayload>) -> Result<()> {
        let (path, payload) = (Path::from(path), content.into());
        self.retry_request(|| self.send_put(&path, &payload, PutMode::Overwrite)).await.map(drop)
    }

    /// Succeeds only if the object store accepts a put. Each node overwrites one small object with the same content.
    pub async fn probe_puts(&self, node_id: &NodeId) -> Result<()> {
        let (path, payload) = (format_probe_path(node_id), PutPayload::from("probe"));
        self.retry_failed_request(|| self.send_put(&path, &payload, PutMode::Overwrite)).await.map(drop)
    }

    /// Succeeds only if the object store serves a read. A throttled read is not repeated.
    pub async fn probe_reads(&self, node_id: &NodeId) -> Result<()> {
        let path = format_probe_path(node_id);
        self.retry_failed_request(|| async {
            match self.send_get(&path, None).await {
                Ok(_) | Err(ArchiveError::NotFound(_)) => Ok(Ok(())),
                Err(error) if error.is_throttling() => Ok(Err(error)),
                Err(error) => Err(error),
            }
        })
        .await?
    }

    /// Overwrites an object with a conditional put, so that no late duplicate can undo a later change.
    pub(crate) async fn replace_object(&self, path: &str, content: Bytes) -> Result<()> {
        let (path, payload) = (Path::from(path), PutPayload::from(content.clone()));
        // `content` can be a lower version, after which an update of the cached one would be retried in vain.
        self.evict_cached_manifest(&path);
        self.retry_request(|| async {
            let mode = match self.send_get(&path, None).await {
                Ok((stored, _)) if stored == content => return Ok(()),
                Err(ArchiveError::NotFound(_)) => PutMode::Create,
                result => PutMode::Update(result?.1),
            };
            self.check_write_fence().await?;
            let Err(error) = self.send_put(&path, &payload, mode).await else { return Ok(()) };
            // A 412 can answer the duplicate of a put that was applied.
            let is_applied = self.send_get(&path, None).await.is_ok_and(|(stored, _)| stored == content);
            if is_applied { Ok(()) } else { Err(error) }
        })
        .await
    }

    pub async fn get_object(&self, path: &str) -> Result<Bytes> {
        let path = Path::from(path);
        Ok(self.retry_request(|| self.send_get(&path, None)).await?.0)
    }

    pub async fn get_object_range(&self, path: &str, range: Range<u64>) -> Result<Bytes> {
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        let path = Path::from(path);
        let result = self.retry_request(|| self.send_get(&path, Some(range.clone()))).await;
        // S3 answers 416 if the range starts after the object's end, and `object_store` reports that like an outage.
        if let Err(ArchiveError::Unavailable(_)) = result
            && let Ok(size_bytes) = self.read_object_size(&path).await
            && size_bytes < range.end
        {
            let problem =
                format!("the object is truncated to {size_bytes} bytes, expected at least {}", range.end);
            return Err(self.report_damage(path.as_ref(), problem));
        }
        let (content, _) = result?;
        if content.len() as u64 != range.end - range.start {
            self.suspect_copies(path.as_ref());
            return Err(ArchiveError::Corrupt(format!(
                "range {range:?} of {path} has {} bytes",
                content.len()
            )));
        }
        Ok(content)
    }

    /// Makes later reads of the immutable object at `path` use an intact copy, if one of three buckets has one. Returns
    /// whether the object store has copies.
    pub fn suspect_copies(&self, path: &str) -> bool {
        let Some(reports) = self.shared.damage_reports.get() else { return false };
        reports.report_damage(path);
        self.evict_cached_object(path);
        true
    }

    /// The error for bytes of the immutable object at `path` that do not decode. A retry reads another copy.
    pub(crate) fn report_damage(&self, path: &str, problem: impl Display) -> ArchiveError {
        self.suspect_copies(path);
        ArchiveError::from_damage(path, problem)
    }

    fn read_object_size(&self, path: &Path) -> BoxFuture<'static, Result<u64>> {
        let (store, path) = (self.get_client().store.clone(), path.clone());
        count_request("get", 0);
        self.spawn_operation(async move { Ok(apply_timeout(store.head(&path)).await?.size) })
    }

    /// Deletes an object, if it exists. R11 says when that is allowed.
    pub async fn delete_object(&self, path: &str) -> Result<()> {
        let path = Path::from(path);
        self.check_write_fence().await?;
        count_request("delete", 0);
        match self.retry_request(|| apply_timeout(self.shared.store.delete(&path))).await {
            Err(ArchiveError::NotFound(_)) => Ok(()),
            result => result,
        }
    }

    /// Deletes every object below `directory`, none of which a node may need.
    pub async fn delete_directory(&self, directory: &str) -> Result<()> {
        futures::stream::iter(self.list_paths(directory).await?)
            .map(|path| async move { self.delete_object(&path).await })
            .buffer_unordered(CONCURRENT_DELETES)
            .try_collect()
            .await
    }

    /// The paths of all objects below `directory`, in ascending order.
    pub async fn list_paths(&self, directory: &str) -> Result<Vec<String>> {
        let objects = self.list_objects(directory, None).await?;
        Ok(objects.into_iter().map(|object| object.location.into()).collect())
    }

    /// Lists the objects below `directory`, or only those strictly between the two paths of `bounds`.
    /// On a store that does not list in ascending order, a listing with `bounds` can be incomplete.
    pub(crate) async fn list_objects(
        &self,
        directory: &str,
        bounds: Option<Range<String>>,
    ) -> Result<Vec<ObjectMeta>> {
        let directory = Path::from(directory);
        self.retry_request(|| async {
            count_request("list", 0);
            let mut listing = match &bounds {
                Some(bounds) => {
                    self.shared.store.list_with_offset(Some(&directory), &bounds.start.as_str().into())
                }
                None => self.shared.store.list(Some(&directory)),
            }
            .fuse();
            let mut objects = Vec::new();
            while let Some(object) = read_next_object(listing.try_next()).await?
                && bounds.as_ref().is_none_or(|bounds| object.location.as_ref() < bounds.end.as_str())
            {
                objects.push(object);
            }
            objects.sort_by(|left, right| left.location.cmp(&right.location));
            Ok(objects)
        })
        .await
        .map_err(ArchiveError::attribute_to_bucket)
    }

    /// One read. Requests run on the archive's runtime, since hashing or copying a body takes milliseconds.
    pub(crate) fn send_get(
        &self,
        path: &Path,
        range: Option<Range<u64>>,
    ) -> BoxFuture<'static, Result<(Bytes, UpdateVersion)>> {
        let (archive, path) = (self.clone(), path.clone());
        self.spawn_operation(async move { archive.execute_get(&path, range).await })
    }

    /// One write. After an error its outcome is unknown.
    pub(super) fn send_put(
        &self,
        path: &Path,
        payload: &PutPayload,
        mode: PutMode,
    ) -> BoxFuture<'static, Result<UpdateVersion>> {
        let (archive, path, payload) = (self.clone(), path.clone(), payload.clone());
        self.spawn_operation(async move { archive.execute_put(&path, &payload, mode).await })
    }

    /// Only the wait for the response's headers is hedged, so no body is transferred twice.
    async fn execute_get(&self, path: &Path, range: Option<Range<u64>>) -> Result<(Bytes, UpdateVersion)> {
        if self.is_subject_to_pacing() {
            self.shared.throttling.pace_background_read().await;
        }
        let client = self.get_client();
        let permits = if range.is_some() { &client.range_read_permits } else { &self.shared.request_permits };
        let _permit = permits.acquire().await;
        let options = GetOptions { range: range.map(Into::into), ..GetOptions::default() };
        let start_time = self.get_monotonic_time();
        let delay = match self.is_expedited() {
            // A read without a range is usually of a manifest, whose duplicate costs few bytes.
            true if options.range.is_none() => client.get_latency.get_hedge_delay(1) / 2,
            true => client.get_latency.get_hedge_delay(1),
            false => client.get_latency.get_hedge_delay(2),
        };
        let request = self.hedge_request(delay, || client.store.get_opts(path, options.clone()));
        let result = apply_timeout(request).await;
        self.shared.throttling.record_read(&result);
        let response = result?;
        if let Some(reports) = response.extensions.get::<DamageReports>() {
            self.shared.damage_reports.get_or_init(|| reports.clone());
        }
        client.get_latency.record_sample(self.get_monotonic_time().saturating_sub(start_time));
        let version =
            UpdateVersion { e_tag: response.meta.e_tag.clone(), version: response.meta.version.clone() };
        let content_bytes = response.range.end.saturating_sub(response.range.start);
        count_request("get", content_bytes);
        Ok((self.download_body(path, response).await?, version))
    }

    async fn execute_put(&self, path: &Path, payload: &PutPayload, mode: PutMode) -> Result<UpdateVersion> {
        let (transfers, content_bytes) = (&self.shared.transfers, payload.content_length() as u64);
        let _permit = match content_bytes > MAX_SMALL_BODY_BYTES && mode == PutMode::Overwrite {
            true => Ok(transfers.admit_upload(content_bytes).await),
            false => self.shared.request_permits.acquire().await,
        };
        let max_pending_bytes =
            if self.is_expedited() { MAX_EXPEDITED_HEDGED_PUT_BYTES } else { MAX_HEDGED_PUT_BYTES };
        let has_spare_bandwidth = transfers.has_spare_bandwidth(content_bytes, max_pending_bytes);
        let transfer = Transfer::start(self, path, content_bytes);
        count_request("put", content_bytes);
        let attempt = || self.get_client().store.put_opts(path, payload.clone(), mode.clone().into());
        // No request waits for a background upload, and its pacing would distort `put_latency`.
        if self.is_background || !has_spare_bandwidth {
            let response = transfer.wait_for_progress(attempt()).await?;
            transfer.record_completed_upload();
            return Ok(response.into());
        }
        // The time that the transfer takes at 50 MB/s.
        let transfer_time = Duration::from_micros(content_bytes / 50);
        let start_time = self.get_monotonic_time() + transfer_time;
        // A move or a takeover waits for two or three puts in a row, the last being the slowest of dozens.
        let delay = match self.is_expedited() {
            true => self.shared.put_latency.get_hedge_delay(1) / 3,
            false => self.shared.put_latency.get_hedge_delay(3),
        } + transfer_time;
        let response = transfer.wait_for_progress(self.hedge_request(delay, attempt)).await?;
        transfer.record_completed_upload();
        self.shared.put_latency.record_sample(self.get_monotonic_time().saturating_sub(start_time));
        Ok(response.into())
    }
}

fn format_probe_path(node_id: &NodeId) -> Path {
    format!("checks/puts-{node_id}").into()
}

fn count_request(method: &'static str, content_bytes: u64) {
    metrics::counter!("pindb_object_store_requests_total", "method" => method).increment(1);
    metrics::counter!("pindb_object_store_bytes_total", "method" => method).increment(content_bytes);
}
