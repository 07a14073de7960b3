//! Moves the objects of a single bucket into a set whose first bucket it becomes (Q7).
//!
//! Any number of processes may run each step, at any time. A fence holds the last value of the object that it replaces, so
//! all of them transfer the same value, and none overwrites an object of the set.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future, stream};
use object_store::path::Path;
use object_store::{Error, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, UpdateVersion};
use pindb_protocol::{BootId, Mutation};

use super::ConvertingStore;
use super::bucket::Bucket;
use super::immutable_objects::is_immutable;
use super::listing::has_single_copy;
use super::marker::{MARKER_PATH, Marker};
use super::replacement::{
    CONCURRENT_OBJECTS, STEP_TIMEOUT, StoredMarker, TransferReport, apply_timeout, compute_copy_timeout,
    list_directories, retry_step,
};
use super::setup::updates_missing_objects;
use crate::error::{ArchiveError, Result};
use crate::format::paths::ROOT_NAMES;
use crate::store::capability_check::CAPABILITY_CHECK_PREFIX;

/// The cluster waits for the manifests, which are small.
const CONCURRENT_MANIFESTS: usize = 64;
/// Each pass copies what was uploaded during the one before.
const MAX_ADVANCE_PASSES: usize = 4;
/// The records of prepared processes, at the root of the second and the third bucket.
const PREPARATION_DIRECTORY: &str = "checks/conversion";

async fn list_objects(store: &dyn ObjectStore, prefix: Option<&Path>) -> Result<Vec<ObjectMeta>> {
    let (mut objects, mut listing) = (Vec::new(), store.list(prefix));
    while let Some(object) = apply_timeout(STEP_TIMEOUT, listing.try_next()).await? {
        objects.push(object);
    }
    Ok(objects)
}

async fn list_stored_paths(store: &dyn ObjectStore) -> Result<BTreeSet<Path>> {
    let objects = list_objects(store, None).await?.into_iter();
    Ok(objects.filter(|object| !has_single_copy(object)).map(|object| object.location).collect())
}

async fn delete_objects(store: &dyn ObjectStore, objects: Vec<ObjectMeta>) -> Result<()> {
    let mut deletions = store.delete_stream(stream::iter(objects).map(|object| Ok(object.location)).boxed());
    loop {
        match apply_timeout(STEP_TIMEOUT, deletions.try_next()).await {
            Ok(None) => return Ok(()),
            Ok(Some(_)) | Err(Error::NotFound { .. }) => {}
            Err(error) => return Err(error.into()),
        }
    }
}

async fn create_target_marker(bucket: &Bucket) -> Result<Marker> {
    Ok(Marker { is_conversion_target: true, ..bucket.create_marker(updates_missing_objects(bucket).await?) })
}

/// Fails unless `bucket` is empty, or has the marker of a conversion.
async fn read_target_marker(bucket: &Bucket) -> Result<StoredMarker<'_>> {
    let stored = StoredMarker::read(bucket).await?;
    let problem = match &stored.marker {
        Some(marker) => (!marker.is_conversion_target).then(|| "belongs to another cluster's set".into()),
        None => list_directories(bucket)
            .await?
            .first()
            .map(|directory| format!("holds objects below {directory}/")),
    };
    match problem {
        Some(problem) => {
            Err(ArchiveError::Invalid(format!("bucket {} is not empty: it {problem}", bucket.get_index())))
        }
        None => Ok(stored),
    }
}

impl ConvertingStore {
    pub(super) fn get_bucket(&self, index: usize) -> Bucket {
        self.set.get_current_set().0.get(index).clone()
    }

    fn format_preparation_path(&self, index: usize, boot_id: BootId) -> Path {
        let set_id = self.get_bucket(index).create_marker(false).bucket_set_id;
        format!("{PREPARATION_DIRECTORY}/{set_id}-{index}-{boot_id}").into()
    }

    /// Shows that the process with `boot_id` uses this store, and that all three buckets pass its capability check.
    pub async fn record_preparation(&self, boot_id: BootId) -> Result<()> {
        future::try_join_all((0..3).map(|index| self.set.check_capabilities(index))).await?;
        for index in [1, 2] {
            let (bucket, path) = (self.get_bucket(index), self.format_preparation_path(index, boot_id));
            bucket.send_small_request(bucket.get_root().put(&path, "prepared".into())).await?;
        }
        Ok(())
    }

    pub async fn is_process_prepared(&self, boot_id: BootId) -> Result<bool> {
        for index in [1, 2] {
            let (bucket, path) = (self.get_bucket(index), self.format_preparation_path(index, boot_id));
            match bucket.send_small_request(bucket.get_root().head(&path)).await {
                Err(Error::NotFound { .. }) => return Ok(false),
                response => drop(response?),
            }
        }
        Ok(true)
    }

    /// The cluster's objects in the single bucket, apart from the identity.
    async fn list_single_bucket(&self) -> Result<Vec<ObjectMeta>> {
        let mut objects = list_objects(self.get_single_bucket(), None).await?;
        objects.retain(|object| {
            let path = object.location.as_ref();
            // A node's probe must not become a fence or a manifest of the set.
            path != MARKER_PATH
                && !path.starts_with(CAPABILITY_CHECK_PREFIX)
                && path.split('/').next().is_some_and(|name| ROOT_NAMES.contains(&name))
        });
        Ok(objects)
    }

    /// Returns the object in the single bucket, and the precondition of the put that replaces it.
    async fn read_single_object(&self, path: &Path) -> object_store::Result<(Option<Bytes>, PutMode)> {
        match self.get_single_bucket().get(path).await {
            Err(Error::NotFound { .. }) => Ok((None, PutMode::Create)),
            Err(error) => Err(error),
            Ok(response) => {
                let version = UpdateVersion { e_tag: response.meta.e_tag.clone(), version: None };
                Ok((Some(response.bytes().await?), PutMode::Update(version)))
            }
        }
    }

    /// Returns whether the put of a fence with `value` has applied.
    async fn put_fence(
        &self,
        path: &Path,
        marker: Marker,
        value: Option<Bytes>,
        precondition: PutMode,
    ) -> object_store::Result<bool> {
        let fence = Marker { fenced_value: value.map(hex::encode), ..marker };
        match self.get_single_bucket().put_opts(path, fence.encode().into(), precondition.into()).await {
            Err(Error::Precondition { .. } | Error::AlreadyExists { .. } | Error::NotFound { .. }) => {
                Ok(false)
            }
            result => result.map(|_| true),
        }
    }

    async fn create_in_set(&self, path: &Path, value: Bytes) -> object_store::Result<()> {
        match self.set.put_opts(path, value.into(), PutMode::Create.into()).await {
            Err(Error::AlreadyExists { .. }) => Ok(()),
            result => result.map(drop),
        }
    }

    async fn transfer_manifest(&self, path: &Path) -> object_store::Result<()> {
        let bucket = self.get_bucket(0);
        let value = loop {
            let (content, precondition) = self.read_single_object(path).await?;
            if let Some(fence) = content.as_ref().and_then(|content| bucket.decode_marker(content).ok()) {
                break fence.decode_fenced_value()?;
            }
            if Mutation::Q7SkipFences.is_active()
                || self.put_fence(path, bucket.create_marker(false), content.clone(), precondition).await?
            {
                break content;
            }
        };
        match value {
            Some(value) => self.create_in_set(path, value).await,
            None => Ok(()),
        }
    }

    /// Copies immutable `objects` from the single bucket to each of `targets`. A copy that follows the deletion of its
    /// object is like a late put (R11).
    async fn copy_objects(
        &self,
        objects: &[ObjectMeta],
        targets: &[&dyn ObjectStore],
        report: &mut TransferReport,
        report_progress: &(impl Fn(&TransferReport) + Sync),
    ) -> Result<()> {
        let copies = Vec::from_iter(objects.iter().map(|object| {
            retry_step(compute_copy_timeout(object.size), move || async move {
                let (Some(content), _) = self.read_single_object(&object.location).await? else {
                    return Ok(None);
                };
                let puts = targets.iter().map(|target| target.put(&object.location, content.clone().into()));
                future::try_join_all(Vec::from_iter(puts)).await.map(|_| Some(object.size))
            })
        }));
        let mut copies = stream::iter(copies).buffer_unordered(CONCURRENT_OBJECTS);
        while let Some(size) = copies.try_next().await? {
            report.copied_object_count += u64::from(size.is_some());
            report.copied_bytes += size.unwrap_or_default();
            report_progress(report);
        }
        Ok(())
    }

    /// Fails unless the second and third bucket are empty, or marked by an earlier attempt. It writes only probes.
    pub async fn check_other_buckets(&self) -> Result<()> {
        for index in [1, 2] {
            read_target_marker(&self.get_bucket(index)).await?;
            self.set.check_capabilities(index).await?;
        }
        Ok(())
    }

    /// Gives the second or third bucket its marker.
    async fn add_bucket(&self, index: usize) -> Result<()> {
        let bucket = self.get_bucket(index);
        let mut stored = read_target_marker(&bucket).await?;
        if stored.marker.is_none() {
            stored.write(Marker { is_pending: true, ..create_target_marker(&bucket).await? }).await?;
        }
        // No bucket votes before the fence. So a paused command cannot give a vote to one that has forgotten its own (Q5).
        if stored.marker.as_ref().is_some_and(|marker| marker.is_pending) && !self.is_fenced().await? {
            stored.update(|marker| marker.is_pending = false).await?;
        }
        Ok(())
    }

    /// Copies most immutable objects while the cluster still uses the single bucket.
    async fn copy_in_advance(
        &self,
        report: &mut TransferReport,
        report_progress: &(impl Fn(&TransferReport) + Sync),
    ) -> Result<()> {
        let buckets = [0, 1].map(|index| self.get_bucket(index));
        let targets = buckets.each_ref().map(Bucket::get_unconfirmed_objects);
        for _ in 0..MAX_ADVANCE_PASSES {
            let (mut objects, first, second) = future::try_join3(
                self.list_single_bucket(),
                list_stored_paths(targets[0]),
                list_stored_paths(targets[1]),
            )
            .await?;
            objects.retain(|ObjectMeta { location, .. }| {
                is_immutable(location.as_ref()) && !(first.contains(location) && second.contains(location))
            });
            self.copy_objects(&objects, &targets, report, report_progress).await?;
            if objects.len() <= CONCURRENT_OBJECTS {
                break;
            }
        }
        Ok(())
    }

    /// Replaces the identity with the first bucket's marker, unless it has changed since the start of `check_processes`.
    async fn fence_identity(&self, check_processes: impl AsyncFn() -> Result<()>) -> Result<()> {
        let (bucket, path) = (self.get_bucket(0), MARKER_PATH.into());
        let marker = create_target_marker(&bucket).await?;
        loop {
            let is_converted = self.is_converted().await?;
            let (identity, precondition) =
                retry_step(STEP_TIMEOUT, || self.read_single_object(&path)).await?;
            if apply_timeout(STEP_TIMEOUT, self.is_fenced()).await? {
                return Ok(());
            }
            if is_converted {
                return Err(ArchiveError::Invalid(
                    "the second and third buckets hold another cluster".into(),
                ));
            }
            check_processes().await?;
            apply_timeout(STEP_TIMEOUT, self.put_fence(&path, marker.clone(), identity, precondition))
                .await?;
        }
    }

    /// Fences and transfers every object, once the identity is fenced. The absent ones among `reserved_paths` are fenced too.
    pub async fn complete_conversion(
        &self,
        reserved_paths: &[&str],
        report: &mut TransferReport,
        report_progress: &(impl Fn(&TransferReport) + Sync),
    ) -> Result<()> {
        if self.is_converted().await? {
            return Ok(());
        }
        let identity_path = MARKER_PATH.into();
        let transfer_identity = async || {
            // The marker also shows that the bucket was not emptied before the listings.
            let marker = StoredMarker::read(&self.get_bucket(0)).await?.marker;
            let identity = marker.map(|marker| marker.decode_fenced_value()).transpose()?.flatten();
            let identity = identity.ok_or_else(|| {
                ArchiveError::Invalid("the first bucket has lost its objects during the conversion".into())
            })?;
            Ok(retry_step(STEP_TIMEOUT, || self.create_in_set(&identity_path, identity.clone())).await?)
        };
        if Mutation::Q7PublishBeforeTransfer.is_active() {
            transfer_identity().await?;
        }
        let (mut objects, mut stored_paths) =
            future::try_join(self.list_single_bucket(), list_stored_paths(&self.set)).await?;
        // Until its fence, an unprepared process can make a manifest name an object that the listing lacks.
        loop {
            let listed_paths = objects.iter().map(|object| object.location.clone());
            let mut paths =
                Vec::from_iter(listed_paths.chain(reserved_paths.iter().map(|&path| path.into())));
            paths.retain(|path| !is_immutable(path.as_ref()) && stored_paths.insert(path.clone()));
            if paths.is_empty() {
                break;
            }
            // Processes that complete the conversion together would otherwise compete for each manifest in turn.
            let first_index = self.set.environment.generate_random() as usize % paths.len();
            paths.rotate_left(first_index);
            let transfers = Vec::from_iter(
                paths.iter().map(|path| retry_step(STEP_TIMEOUT, || self.transfer_manifest(path))),
            );
            let mut transfers = stream::iter(transfers).buffer_unordered(CONCURRENT_MANIFESTS);
            while transfers.try_next().await?.is_some() {
                report.manifest_count += 1;
                report_progress(report);
            }
            objects = self.list_single_bucket().await?;
        }
        objects.retain(|object| {
            !stored_paths.contains(&object.location) && !Mutation::Q7SkipFinalCopies.is_active()
        });
        self.copy_objects(&objects, &[&self.set], report, report_progress).await?;
        transfer_identity().await
    }

    /// Runs the whole conversion, or its rest. `check_processes` must fail unless every process that can own a partition
    /// is prepared, now and for as long as the identity keeps its content. After any failure, call it again.
    pub async fn convert_bucket(
        &self,
        check_processes: impl AsyncFn() -> Result<()>,
        reserved_paths: &[&str],
        report_progress: impl Fn(&TransferReport) + Sync,
    ) -> Result<TransferReport> {
        let mut report = TransferReport::default();
        if !apply_timeout(STEP_TIMEOUT, self.is_fenced()).await? {
            for index in [1, 2] {
                self.add_bucket(index).await?;
            }
            self.copy_in_advance(&mut report, &report_progress).await?;
            self.fence_identity(check_processes).await?;
        }
        self.complete_conversion(reserved_paths, &mut report, &report_progress).await?;
        // The fences stay, for processes that have the single bucket's configuration.
        let mut originals = self.list_single_bucket().await?;
        originals.retain(|object| is_immutable(object.location.as_ref()));
        delete_objects(self.get_single_bucket(), originals).await?;
        for client in &self.set.clients[1..] {
            delete_objects(client, list_objects(client, Some(&PREPARATION_DIRECTORY.into())).await?).await?;
        }
        Ok(report)
    }
}
