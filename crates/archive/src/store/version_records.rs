//! Version records, which show that a manifest of settings is missing or is an earlier version.
//!
//! A record is a lower bound on its manifest's version, and is raised after the manifest has changed. An absent record
//! gives no information. A process also remembers the versions that it has seen, which needs no record.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};

use super::manifests::Versioned;
use crate::Archive;
use crate::error::{ArchiveError, Result, UpdateError};
use crate::format::paths::{EPOCH_DIRECTORY, VERSION_DIRECTORY};

const CONCURRENT_READS: usize = 32;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct VersionRecord {
    version: u64,
}

#[derive(Default)]
pub(crate) struct VersionBounds {
    /// The highest version that this process has seen, by the manifest's path.
    seen_versions: Mutex<BTreeMap<String, u64>>,
    writes_records: AtomicBool,
    ignores_records: AtomicBool,
    has_relaxed_records: AtomicBool,
}

fn format_record_path(path: &str) -> String {
    format!("{VERSION_DIRECTORY}/{path}")
}

impl Archive {
    /// Makes later changes raise their records. A node calls this, but no command, which may run beside a build below
    /// protocol version 3 that leaves them behind their manifests.
    pub fn enable_version_records(&self) {
        if !self.shared.version_bounds.writes_records.swap(true, Ordering::Relaxed) {
            self.raise_local_progress_records();
        }
    }

    /// Makes this process treat every version, epoch and progress record as absent, for a copy in which they may be
    /// newer than their manifests.
    pub fn ignore_records(&self) {
        self.shared.version_bounds.ignores_records.store(true, Ordering::Relaxed);
    }

    pub(crate) fn ignores_records(&self) -> bool {
        self.shared.version_bounds.ignores_records.load(Ordering::Relaxed)
    }

    /// Like [`Self::ignore_records`], but a record still shows that its manifest must exist. An earlier partition
    /// manifest is accepted only if its logs are not pruned past it.
    pub fn relax_records(&self) {
        self.shared.version_bounds.has_relaxed_records.store(true, Ordering::Relaxed);
    }

    pub fn has_relaxed_records(&self) -> bool {
        self.shared.version_bounds.has_relaxed_records.load(Ordering::Relaxed)
    }

    /// Deletes every version, epoch and progress record.
    pub async fn delete_all_records(&self) -> Result<()> {
        self.delete_directory(VERSION_DIRECTORY).await?;
        self.delete_directory(EPOCH_DIRECTORY).await
    }

    pub(super) async fn read_record<T: DeserializeOwned>(&self, path: &str) -> Result<Option<T>> {
        if self.ignores_records() { Ok(None) } else { self.read_manifest(path).await }
    }

    pub(crate) async fn list_record_paths(&self, directory: &str) -> Result<Vec<String>> {
        if self.ignores_records() { Ok(Vec::new()) } else { self.list_paths(directory).await }
    }

    pub(super) fn writes_version_records(&self) -> bool {
        self.shared.version_bounds.writes_records.load(Ordering::Relaxed)
    }

    /// Like [`Self::read_manifest`], but fails if the manifest was deleted or rolled back.
    pub async fn read_checked_manifest<T: DeserializeOwned>(&self, path: &str) -> Result<Option<T>> {
        Ok(self.read_checked_version(path).await?.map(|manifest| manifest.body))
    }

    /// Like [`Self::read_checked_manifest`], but without the request for the record. It therefore fails only if this
    /// process has seen a later version.
    pub async fn reread_checked_manifest<T: DeserializeOwned>(&self, path: &str) -> Result<Option<T>> {
        let manifest = self.read_versioned(path).await?;
        Ok(self.check_version(path, manifest, 0).await?.map(|manifest| manifest.body))
    }

    /// Like [`Self::update_manifest`], but fails if the manifest was deleted or rolled back. One that has never existed
    /// is created with `first_body`, if there is one.
    pub async fn update_checked_manifest<T: Serialize + DeserializeOwned, R>(
        &self,
        path: &str,
        first_body: Option<T>,
        change: impl FnMut(&T) -> Result<T, R>,
    ) -> Result<T, UpdateError<R>> {
        if self.read_checked_version::<IgnoredAny>(path).await?.is_none()
            && let Some(body) = first_body
        {
            self.create_manifest(path, body).await?;
        }
        let Versioned { version, body } = self.update_versioned(path, change).await?;
        if let Err(error) = self.store_version(path, version).await {
            // The change is applied, and a lower record is still a bound.
            tracing::warn!(path, %error, "cannot raise the manifest's version record");
        }
        Ok(body)
    }

    /// Raises the record of a manifest that an earlier build or an interrupted process has changed.
    pub async fn raise_version_record(&self, path: &str) -> Result<()> {
        match self.read_checked_version::<IgnoredAny>(path).await? {
            Some(manifest) => self.store_version(path, manifest.version).await,
            None => Ok(()),
        }
    }

    /// The paths of the manifests that have a version record.
    pub async fn list_recorded_manifests(&self) -> Result<Vec<String>> {
        let (record_paths, prefix) =
            (self.list_record_paths(VERSION_DIRECTORY).await?, format_record_path(""));
        Ok(record_paths.iter().filter_map(|path| path.strip_prefix(&prefix)).map(String::from).collect())
    }

    /// Deletes the version records from a copy of a bucket, in which they may be newer than their manifests. It keeps
    /// those that show that one of `required_paths` is missing.
    pub async fn delete_version_records(&self, required_paths: &[&str]) -> Result<()> {
        self.shared.version_bounds.seen_versions.lock().clear();
        let delete_record = |path: String| async move {
            if required_paths.contains(&path.as_str())
                && self.read_manifest::<IgnoredAny>(&path).await?.is_none()
            {
                return Ok(());
            }
            self.delete_object(&format_record_path(&path)).await
        };
        let deletions = stream::iter(self.list_recorded_manifests().await?).map(delete_record);
        deletions.buffer_unordered(CONCURRENT_READS).try_collect().await
    }

    /// Returns 0 if the manifest at `path` has no record.
    pub(super) async fn read_recorded_version(&self, path: &str) -> Result<u64> {
        Ok(self.read_record::<VersionRecord>(&format_record_path(path)).await?.unwrap_or_default().version)
    }

    async fn read_checked_version<T: DeserializeOwned>(&self, path: &str) -> Result<Option<Versioned<T>>> {
        let record_path = format_record_path(path);
        let reads = futures::future::try_join(self.read_record(&record_path), self.read_versioned(path));
        let (record, manifest): (Option<VersionRecord>, _) = Box::pin(reads).await?;
        let record = record.filter(|_| manifest.is_none() || !self.has_relaxed_records());
        self.check_version(path, manifest, record.unwrap_or_default().version).await
    }

    async fn check_version<T: DeserializeOwned>(
        &self,
        path: &str,
        mut manifest: Option<Versioned<T>>,
        recorded_version: u64,
    ) -> Result<Option<Versioned<T>>> {
        let get_version =
            |manifest: &Option<Versioned<T>>| manifest.as_ref().map_or(0, |stored| stored.version);
        let min_version = self.raise_seen_version(path, get_version(&manifest)).max(recorded_version);
        if get_version(&manifest) < min_version {
            // The bound holds only for a read that follows it.
            manifest = self.read_versioned(path).await?;
        }
        let problem = match get_version(&manifest) {
            version if version >= min_version => return Ok(manifest),
            0 => "the manifest does not exist".into(),
            version => format!("the manifest is the earlier version {version}"),
        };
        let source =
            if min_version == recorded_version { format_record_path(path) } else { "this process".into() };
        Err(ArchiveError::from_damage(
            path,
            format!("{problem}, but {source} has recorded version {min_version}"),
        ))
    }

    /// Returns the highest version so far.
    fn raise_seen_version(&self, path: &str, version: u64) -> u64 {
        let mut seen_versions = self.shared.version_bounds.seen_versions.lock();
        let seen_version = seen_versions.get(path).map_or(version, |&seen| seen.max(version));
        if seen_version > 0 {
            seen_versions.insert(path.into(), seen_version);
        }
        seen_version
    }

    async fn store_version(&self, path: &str, version: u64) -> Result<()> {
        self.raise_seen_version(path, version);
        if !self.writes_version_records() {
            return Ok(());
        }
        let record_path = format_record_path(path);
        let raise_record = |current: &VersionRecord| {
            Ok::<_, Infallible>(VersionRecord { version: version.max(current.version) })
        };
        loop {
            match self.update_manifest(&record_path, raise_record).await {
                Err(UpdateError::Archive(ArchiveError::NotFound(_))) => {}
                result => return result.map(drop).map_err(|UpdateError::Archive(error)| error),
            }
            if self.create_manifest(&record_path, VersionRecord { version }).await?.version >= version {
                return Ok(());
            }
        }
    }
}
