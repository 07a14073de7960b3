//! Replaces one bucket while other processes use the set (Q6).
//!
//! A quorum with the old bucket and one with the new bucket need not intersect. So the two other buckets, the
//! *survivors*, first stop counting for every process of an earlier generation: their markers refuse it an object that
//! has no cell, and a round's higher ballot refuses it every other one. The new bucket gets its vote afterwards.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future, stream};
use object_store::path::Path;
use object_store::{Error, ObjectMeta, ObjectStoreExt, PutMode};
use pindb_protocol::Mutation;
use tokio::time::{sleep, timeout};

use super::bucket::{Bucket, BucketSet};
use super::damaged_copies::describe_damaged_cell;
use super::immutable_objects::is_immutable;
use super::listing::{find_page_end, list_bucket_page, list_unconfirmed_page};
use super::marker::{MARKER_PATH, Marker, Membership, format_directory, split_directory};
use super::registers::Registers;
use super::setup::updates_missing_objects;
use super::{ReplicatedStore, create_error};
use crate::error::{ArchiveError, Result};

pub(super) const CONCURRENT_OBJECTS: usize = 16;
const MAX_ATTEMPTS: u32 = 5;
pub(super) const STEP_TIMEOUT: Duration = Duration::from_secs(60);
/// A copy's timeout grows with its size, at this rate.
const MIN_COPY_BYTES_PER_SECOND: u64 = 64 << 10;

#[derive(Debug, Default)]
pub struct TransferReport {
    pub manifest_count: u64,
    pub copied_object_count: u64,
    pub copied_bytes: u64,
    /// The directories in which earlier incarnations have left objects at the new bucket's location.
    pub unused_directories: BTreeSet<String>,
}

/// A bucket's marker, with the precondition of the put that replaces it.
pub(super) struct StoredMarker<'a> {
    bucket: &'a Bucket,
    pub marker: Option<Marker>,
    precondition: PutMode,
}

impl<'a> StoredMarker<'a> {
    pub async fn read(bucket: &'a Bucket) -> Result<Self> {
        let Some((content, version)) = bucket.read_marker().await? else {
            return Ok(Self { bucket, marker: None, precondition: PutMode::Create });
        };
        let marker = bucket
            .decode_marker(&content)
            .map_err(|problem| ArchiveError::Invalid(format!("bucket {} {problem}", bucket.get_index())))?;
        Ok(Self { bucket, marker: Some(marker), precondition: PutMode::Update(version) })
    }

    pub async fn write(&mut self, marker: Marker) -> Result<()> {
        let (bucket, path) = (self.bucket, MARKER_PATH.into());
        let conflict = ArchiveError::Unavailable(format!(
            "the marker of bucket {} has changed: the bucket was emptied, or another command is running",
            bucket.get_index()
        ));
        // The precondition alone would give an emptied bucket that updates missing objects its marker back.
        if Self::read(bucket).await?.marker != self.marker {
            return Err(conflict);
        }
        let put = bucket.get_root().put_opts(&path, marker.encode().into(), self.precondition.clone().into());
        match bucket.send_small_request(put).await {
            Ok(response) => {
                (self.marker, self.precondition) = (Some(marker), PutMode::Update(response.into()))
            }
            Err(error @ Error::Generic { .. }) => return Err(error.into()),
            Err(_) => return Err(conflict),
        }
        Ok(())
    }

    pub async fn update(&mut self, change_marker: impl FnOnce(&mut Marker)) -> Result<()> {
        let mut marker = self.marker.clone().expect("the marker was read or written before");
        change_marker(&mut marker);
        self.write(marker).await
    }
}

/// Returns the latest membership, in which both `survivors` must have a vote, and the highest reserved generation.
fn check_survivors(survivors: &[StoredMarker; 2]) -> Result<(Membership, u64)> {
    let markers = || survivors.iter().flat_map(|survivor| &survivor.marker);
    let memberships = markers().filter(|marker| !marker.is_pending).map(|marker| marker.membership);
    let membership = memberships.max_by_key(|membership| membership.generation).unwrap_or_default();
    for StoredMarker { bucket, marker, .. } in survivors {
        if let Some(problem) =
            marker.as_ref().map_or(Some("has no marker"), |marker| marker.find_problem(&membership))
        {
            return Err(ArchiveError::Invalid(format!(
                "a replacement needs both other buckets, but bucket {} {problem}",
                bucket.get_index()
            )));
        }
    }
    Ok((membership, markers().map(|marker| marker.reserved_generation).max().unwrap_or_default()))
}

/// Fails if `survivor` has a damaged cell. That manifest would have one usable copy once the old bucket is excluded.
async fn check_cells(survivor: &Bucket) -> Result<()> {
    let mut offset = None;
    loop {
        let page = retry_step(STEP_TIMEOUT, || list_bucket_page(survivor, None, offset.as_ref())).await?;
        let paths = page.iter().map(|object| &object.location).filter(|path| !is_immutable(path.as_ref()));
        let checks = Vec::from_iter(paths.map(|path| async move {
            match retry_step(STEP_TIMEOUT, || survivor.read_undamaged_cell(path)).await? {
                Some(_) => Ok(()),
                None => Err(ArchiveError::Invalid(format!(
                    "a replacement needs both other buckets, but {}",
                    describe_damaged_cell(survivor, path)
                ))),
            }
        }));
        stream::iter(checks).buffer_unordered(CONCURRENT_OBJECTS).try_collect::<()>().await?;
        offset = find_page_end(&[page]);
        if offset.is_none() {
            return Ok(());
        }
    }
}

/// Returns the directories of incarnations in `bucket`, and fails if it holds anything that a set does not write.
pub(super) async fn list_directories(bucket: &Bucket) -> Result<BTreeSet<String>> {
    let (mut directories, mut objects) = (BTreeSet::new(), bucket.get_root().list(None));
    while let Some(object) = apply_timeout(STEP_TIMEOUT, objects.try_next()).await? {
        let path = object.location.as_ref();
        if let Some((directory, _)) = split_directory(path) {
            directories.insert(directory.into());
        } else if path != MARKER_PATH && !path.starts_with("checks/") {
            return Err(ArchiveError::Invalid(format!(
                "bucket {} is not empty: it holds the object {path:?}",
                bucket.get_index()
            )));
        }
    }
    Ok(directories)
}

pub(super) async fn apply_timeout<T>(
    duration: Duration,
    request: impl Future<Output = object_store::Result<T>>,
) -> object_store::Result<T> {
    let result = timeout(duration, request).await;
    result.unwrap_or_else(|_| Err(create_error(format!("no response within {duration:?}"))))
}

pub(super) async fn retry_step<T, F: Future<Output = object_store::Result<T>>>(
    duration: Duration,
    run_step: impl Fn() -> F,
) -> object_store::Result<T> {
    for attempt_index in 1..MAX_ATTEMPTS {
        match apply_timeout(duration, run_step()).await {
            Ok(value) => return Ok(value),
            Err(_) => sleep(Duration::from_millis(100 << attempt_index)).await,
        }
    }
    apply_timeout(duration, run_step()).await
}

pub(super) fn compute_copy_timeout(size_bytes: u64) -> Duration {
    STEP_TIMEOUT + Duration::from_secs(size_bytes / MIN_COPY_BYTES_PER_SECOND)
}

/// Returns whether the object still existed. A copy that follows its deletion is like a late put (R11).
async fn copy_object(source: &Bucket, target: &Bucket, path: &Path) -> object_store::Result<bool> {
    let content = match async { source.open_objects().await?.get(path).await?.bytes().await }.await {
        Err(Error::NotFound { .. }) => return source.check_marker().await.map(|()| false),
        content => content.map_err(|error| source.report_error(error, Some(path)))?,
    };
    let put = target.get_unconfirmed_objects().put(path, content.into()).await;
    put.map(|_| true).map_err(|error| target.report_error(error, Some(path)))
}

#[derive(Clone, Copy, PartialEq)]
enum TransferPass {
    /// Runs a round on each cell of a survivor.
    Manifests,
    /// Copies each immutable object that has one copy. It must list them after the last round, until which a process of
    /// an earlier generation can record an upload.
    Copies,
}

async fn transfer_objects(
    buckets: &BucketSet,
    registers: &Registers,
    index: usize,
    pass: TransferPass,
    mut report: TransferReport,
    report_progress: &(impl Fn(&TransferReport) + Sync),
) -> object_store::Result<TransferReport> {
    let (target, mut offset) = (buckets.get(index), None);
    let survivors = [1, 2].map(|distance| buckets.get((index + distance) % 3));
    loop {
        let list_pages = || {
            let [first, second] = survivors.map(|bucket| list_bucket_page(bucket, None, offset.as_ref()));
            future::try_join3(first, second, list_unconfirmed_page(target, None, offset.as_ref()))
        };
        let pages: [_; 3] = retry_step(STEP_TIMEOUT, list_pages).await?.into();
        let end = find_page_end(&pages);
        // Each object, with the first bucket that has it and the number of its copies.
        let mut objects = BTreeMap::<Path, (u64, &Bucket, usize)>::new();
        for (page, bucket) in pages.into_iter().zip([survivors[0], survivors[1], target]) {
            for ObjectMeta { location, size, .. } in page {
                if end.as_ref().is_none_or(|end| location <= *end) {
                    objects.entry(location).or_insert((size, bucket, 0)).2 += 1;
                }
            }
        }
        objects.retain(|path, (_, source, copy_count)| match is_immutable(path.as_ref()) {
            true => {
                pass == TransferPass::Copies
                    && *copy_count == 1
                    && source.get_index() != index
                    && !Mutation::Q6SkipCopies.is_active()
            }
            false => pass == TransferPass::Manifests && !Mutation::Q6SkipRounds.is_active(),
        });
        let transfers = Vec::from_iter(objects.iter().map(|(path, &(size, source, _))| async move {
            if is_immutable(path.as_ref()) {
                let duration = compute_copy_timeout(size);
                let is_copied = u64::from(retry_step(duration, || copy_object(source, target, path)).await?);
                Ok((0, is_copied, is_copied * size))
            } else {
                retry_step(STEP_TIMEOUT, || registers.rewrite_value(buckets, path)).await.map(|()| (1, 0, 0))
            }
        }));
        let mut transfers = stream::iter(transfers).buffer_unordered(CONCURRENT_OBJECTS);
        while let Some((manifest_count, object_count, byte_count)) = transfers.try_next().await? {
            report.manifest_count += manifest_count;
            report.copied_object_count += object_count;
            report.copied_bytes += byte_count;
            report_progress(&report);
        }
        if end.is_none() {
            return Ok(report);
        }
        offset = end;
    }
}

impl ReplicatedStore {
    /// Makes the bucket of client `index` a member of the set, instead of the one that had this index. Returns `None` if
    /// it is a member already. `check_capabilities` runs before the first write. After any failure, call it again.
    pub async fn replace_bucket(
        &self,
        index: usize,
        check_capabilities: impl Future<Output = Result<()>>,
        report_progress: impl Fn(&TransferReport) + Sync,
    ) -> Result<Option<TransferReport>> {
        let (buckets, _) = self.get_current_set();
        let read_marker = |distance| StoredMarker::read(buckets.get((index + distance) % 3));
        let mut target = read_marker(0).await?;
        let mut survivors = [read_marker(1).await?, read_marker(2).await?];
        let (mut membership, reserved_generation) = check_survivors(&survivors)?;
        if target.marker.as_ref().is_some_and(|marker| marker.find_problem(&membership).is_none()) {
            return Ok(None);
        }
        let mut unused_directories = list_directories(target.bucket).await?;
        let current_buckets = buckets.with_membership(membership);
        let [first, second] = [1, 2].map(|distance| check_cells(current_buckets.get((index + distance) % 3)));
        future::try_join(first, second).await?;
        check_capabilities.await?;

        // A rerun continues in the generation of its interrupted run, and so keeps its rounds, unless a later one has begun.
        let has_membership = |stored: &StoredMarker| {
            stored.marker.as_ref().is_some_and(|marker| marker.membership == membership)
        };
        let is_resumed = reserved_generation == membership.generation
            && has_membership(&target)
            && survivors.iter().all(has_membership);
        // Any two replacements have a survivor in common, so the later one gets a higher generation, even if the earlier
        // one has published its membership only on its other survivor.
        membership.generation = reserved_generation + u64::from(!is_resumed);
        for survivor in &mut survivors {
            survivor.update(|marker| marker.reserved_generation = membership.generation).await?;
        }
        // A pending bucket has never voted, so it keeps the copies of an interrupted replacement.
        membership.incarnations[index] = match &target.marker {
            Some(marker) if marker.is_pending => marker.membership.incarnations[index],
            _ => self.environment.generate_random().max(1),
        };
        let pending_marker = Marker {
            membership,
            reserved_generation: membership.generation,
            is_conversion_target: survivors
                .iter()
                .flat_map(|survivor| &survivor.marker)
                .any(|marker| marker.is_conversion_target),
            is_pending: !Mutation::Q6VoteBeforeTransfer.is_active(),
            ..target.bucket.create_marker(updates_missing_objects(target.bucket).await?)
        };
        target.write(pending_marker).await?;
        for survivor in &mut survivors {
            survivor.update(|marker| marker.membership = membership).await?;
        }

        let registers = Registers::new(self.environment.clone());
        let (new_buckets, mut report) = (buckets.with_membership(membership), TransferReport::default());
        let mut passes = [TransferPass::Manifests, TransferPass::Copies];
        if Mutation::Q6CopyBeforeRounds.is_active() {
            passes.reverse();
        }
        for pass in passes {
            report =
                transfer_objects(&new_buckets, &registers, index, pass, report, &report_progress).await?;
        }
        target.update(|marker| marker.is_pending = false).await?;
        unused_directories.remove(&format_directory(membership.incarnations[index]));
        Ok(Some(TransferReport { unused_directories, ..report }))
    }
}
