//! Manifests: JSON objects that change only by conditional put and are never deleted (R11).
//!
//! A failed put may have been applied, or may still be applied later, and a 412 may answer a duplicate of a
//! put that succeeded. So after any failure the writer reads the manifest back. While the version is
//! unchanged the outcome is unknown, and it sends the same put again. Once the version has changed, no copy
//! of the put can apply any more, and the nonce of the next version tells whose put won.

use std::collections::BTreeMap;
use std::time::Duration;

use object_store::path::Path;
use object_store::{PutMode, PutPayload, UpdateVersion};
use parking_lot::Mutex;
use pindb_protocol::{LogId, Mutation, PartitionId, ProtocolVersion};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::Archive;
use crate::error::{ArchiveError, FENCE_MESSAGE, Result, UpdateError};
use crate::format::paths::{
    EPOCH_DIRECTORY, LOG_DIRECTORY, PARTITION_DIRECTORY, parse_log_path, parse_partition_path,
};
use crate::replicated_store::is_marker;

const FORMAT_VERSION: u32 = 1;
const NONCE_COUNT: usize = 32;
pub(super) const COPY_DIRECTORY: &str = "manifest-copies";
const MAX_CACHED_MANIFESTS: usize = 256;
/// About 25 s of backoff. A node has no such limit, since it must learn each outcome.
const MAX_FENCED_PUT_FAILURES: u32 = 40;
/// Other manifests than those of `OWNED_DIRECTORIES` have many writers, so a cached version is soon stale.
const SHARED_CACHE_LIFETIME: Duration = Duration::from_secs(3);
/// Only an owner changes these, or a node that has read them since the owner's last change, however long ago that was.
const OWNED_DIRECTORIES: [&str; 3] = [PARTITION_DIRECTORY, LOG_DIRECTORY, EPOCH_DIRECTORY];

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Envelope {
    format_version: u32,
    pub version: u64,
    /// The nonces of the puts that wrote `version`, `version - 1` and so on.
    nonces: Vec<u64>,
    /// CRC-32C of the text of `body`.
    checksum: u32,
    /// The path at which this version was written. Absent in a command's put, and below protocol version 5.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    path: Option<String>,
    pub body: Box<RawValue>,
}

#[derive(Clone)]
struct StoredManifest {
    envelope: Envelope,
    precondition: UpdateVersion,
}

/// The latest seen manifests, each with the time at which it was seen. They save an update its first read. Only a
/// successful put confirms one.
#[derive(Default)]
pub(crate) struct ManifestCache(Mutex<BTreeMap<Path, (Duration, StoredManifest)>>);

/// A manifest body with its version, which rises by one with each change.
#[derive(Clone, Debug)]
pub(crate) struct Versioned<T> {
    pub version: u64,
    pub body: T,
}

enum PutOutcome {
    Applied,
    Superseded(StoredManifest),
}

/// The fields of a body that determine its manifest's path.
#[derive(Default, Deserialize)]
struct BodyId {
    partition: Option<PartitionId>,
    log_id: Option<LogId>,
}

impl Envelope {
    /// False if this is a version of another manifest than the one at `path`.
    pub fn belongs_at(&self, path: &str) -> bool {
        let parse_id = || serde_json::from_str::<BodyId>(self.body.get()).unwrap_or_default();
        match &self.path {
            Some(written_path) => written_path == path,
            None => {
                parse_partition_path(path).is_none_or(|partition| parse_id().partition == Some(partition))
                    && parse_log_path(path).is_none_or(|log_id| parse_id().log_id == Some(log_id))
            }
        }
    }

    /// After a rollback, other puts can reach the same `version` again.
    fn is_same_version(&self, other: &Self) -> bool {
        (self.version, &self.nonces, self.body.get()) == (other.version, &other.nonces, other.body.get())
    }

    /// The nonce of the put that wrote `version`, if it is still listed.
    fn get_nonce(&self, version: u64) -> Option<u64> {
        self.nonces.get(self.version.checked_sub(version)? as usize).copied()
    }
}

impl StoredManifest {
    fn parse_body<T: DeserializeOwned>(&self, path: &Path) -> Result<Versioned<T>> {
        let body = parse_json(path, self.envelope.body.get().as_bytes())?;
        Ok(Versioned { version: self.envelope.version, body })
    }
}

fn parse_json<T: DeserializeOwned>(path: &Path, text: &[u8]) -> Result<T> {
    serde_json::from_slice(text).map_err(|error| ArchiveError::Corrupt(format!("manifest {path}: {error}")))
}

#[derive(Deserialize)]
struct Header {
    format_version: u32,
}

pub(super) fn has_other_format(text: &[u8]) -> bool {
    serde_json::from_slice(text).is_ok_and(|header: Header| header.format_version != FORMAT_VERSION)
}

pub(super) fn parse_envelope(path: &Path, text: &[u8]) -> Result<Envelope> {
    let Header { format_version } = parse_json(path, text)?;
    if format_version != FORMAT_VERSION && is_marker(text) {
        return Err(ArchiveError::Invalid(FENCE_MESSAGE.into()));
    }
    if format_version != FORMAT_VERSION {
        return Err(ArchiveError::Corrupt(format!(
            "manifest {path} has format version {format_version}; this build reads version {FORMAT_VERSION}"
        )));
    }
    let envelope: Envelope = parse_json(path, text)?;
    if crc32c::crc32c(envelope.body.get().as_bytes()) != envelope.checksum {
        return Err(ArchiveError::Corrupt(format!("manifest {path} does not match its checksum")));
    }
    Ok(envelope)
}

fn serialize_body(body: &impl Serialize) -> Result<Box<RawValue>> {
    serde_json::value::to_raw_value(body).map_err(|error| ArchiveError::Invalid(error.to_string()))
}

impl Archive {
    /// Reads the current version from the object store, never from a cache.
    pub async fn read_manifest<T: DeserializeOwned>(&self, path: &str) -> Result<Option<T>> {
        Ok(self.read_versioned(path).await?.map(|manifest| manifest.body))
    }

    /// Creates the manifest unless it exists. Returns `body` if this call created it, else the current body.
    /// It retries until it knows which.
    pub async fn create_manifest<T: Serialize + DeserializeOwned>(&self, path: &str, body: T) -> Result<T> {
        Ok(self.create_versioned(path, body).await?.body)
    }

    /// Replaces the body with `change(body)` atomically, and returns the new body. `change` runs again after
    /// each conflict; a result equal to its argument is not written.
    ///
    /// Once a put is sent, this retries until its outcome is known, however long the object store is down.
    /// If the future is dropped, or fails with `Unavailable`, the change may still take effect.
    pub async fn update_manifest<T: Serialize + DeserializeOwned, R>(
        &self,
        path: &str,
        change: impl FnMut(&T) -> Result<T, R>,
    ) -> Result<T, UpdateError<R>> {
        Ok(self.update_versioned(path, change).await?.body)
    }

    pub(crate) async fn read_versioned<T: DeserializeOwned>(
        &self,
        path: &str,
    ) -> Result<Option<Versioned<T>>> {
        let path = Path::from(path);
        let stored = self.retry_request(|| self.fetch_manifest(&path)).await?;
        stored.map(|stored| stored.parse_body(&path)).transpose()
    }

    pub(crate) async fn create_versioned<T: Serialize + DeserializeOwned>(
        &self,
        path: &str,
        body: T,
    ) -> Result<Versioned<T>> {
        let path = Path::from(path);
        match self.put_manifest(&path, None, serialize_body(&body)?).await? {
            PutOutcome::Applied => Ok(Versioned { version: 1, body }),
            PutOutcome::Superseded(current) => current.parse_body(&path),
        }
    }

    pub(crate) async fn update_versioned<T: Serialize + DeserializeOwned, R>(
        &self,
        path: &str,
        mut change: impl FnMut(&T) -> Result<T, R>,
    ) -> Result<Versioned<T>, UpdateError<R>> {
        let path = Path::from(path);
        let mut known = self.get_cached_manifest(&path);
        let mut is_cached = known.is_some();
        loop {
            let base = match known.take() {
                Some(stored) => stored,
                None => {
                    let stored = self.retry_request(|| self.fetch_manifest(&path)).await?;
                    stored.ok_or_else(|| ArchiveError::NotFound(path.to_string()))?
                }
            };
            let may_be_stale = std::mem::take(&mut is_cached);
            let version = base.envelope.version;
            let body = match change(&base.parse_body(&path)?.body) {
                Ok(body) => body,
                Err(_) if may_be_stale => continue,
                Err(rejection) => return Err(UpdateError::Rejected(rejection)),
            };
            let text = serialize_body(&body)?;
            if text.get() == base.envelope.body.get() {
                if may_be_stale {
                    continue;
                }
                return Ok(Versioned { version, body });
            }
            match self.put_manifest(&path, Some(&base), text).await? {
                PutOutcome::Applied => return Ok(Versioned { version: version + 1, body }),
                PutOutcome::Superseded(current) => known = Some(current),
            }
        }
    }

    /// Replaces the manifest by `body` if it is missing or unreadable, and otherwise changes nothing. It is only for a
    /// manifest whose content the caller can derive. The new version is the Unix time in milliseconds, which exceeds
    /// every earlier one.
    pub async fn replace_damaged_manifest<T: Serialize + DeserializeOwned>(
        &self,
        path: &str,
        body: &T,
    ) -> Result<()> {
        let path = Path::from(path);
        let is_intact = |text: &[u8]| {
            parse_envelope(&path, text).is_ok_and(|envelope| {
                envelope.belongs_at(path.as_ref()) && serde_json::from_str::<T>(envelope.body.get()).is_ok()
            })
        };
        let mode = match self.retry_request(|| self.send_get(&path, None)).await {
            Ok((text, _)) if has_other_format(&text) || is_intact(&text) => return Ok(()),
            Err(ArchiveError::NotFound(_)) => PutMode::Create,
            result => PutMode::Update(result?.1),
        };
        let body = serialize_body(body)?;
        let envelope = Envelope {
            format_version: FORMAT_VERSION,
            version: self.get_wall_time_ms(),
            nonces: vec![self.generate_random()],
            checksum: crc32c::crc32c(body.get().as_bytes()),
            path: None,
            body,
        };
        tracing::warn!(%path, "replacing a damaged manifest");
        self.evict_cached_manifest(&path);
        let payload = PutPayload::from(serde_json::to_vec(&envelope).expect("an envelope is valid JSON"));
        let Err(error) = self.send_put(&path, &payload, mode).await else { return Ok(()) };
        // Another process may have replaced it, or the put may have been applied.
        if self.send_get(&path, None).await.is_ok_and(|(text, _)| is_intact(&text)) {
            Ok(())
        } else {
            Err(error)
        }
    }

    /// Stores the owner's copy of a manifest that has become unreadable, for an operator to put in its place.
    ///
    /// Copies are ordered by `owner_epoch` first, because `known.version` is 0 until a partition's owner has changed
    /// the manifest. A copy has no nonces, so a put that is still being retried is never taken for applied.
    pub(crate) async fn save_manifest_copy(
        &self,
        path: &str,
        owner_epoch: u64,
        known: &Versioned<impl Serialize>,
    ) -> Result<()> {
        let body = serialize_body(&known.body)?;
        let envelope = Envelope {
            format_version: FORMAT_VERSION,
            version: known.version + NONCE_COUNT as u64,
            nonces: Vec::new(),
            checksum: crc32c::crc32c(body.get().as_bytes()),
            path: None,
            body,
        };
        let copy_path = format!("{COPY_DIRECTORY}/{path}/{owner_epoch:012}-{:012}", known.version);
        if self.list_paths(&format!("{COPY_DIRECTORY}/{path}")).await?.last() < Some(&copy_path) {
            self.put_object(&copy_path, serde_json::to_vec(&envelope).expect("an envelope is valid JSON"))
                .await?;
            tracing::error!(
                path,
                copy_path,
                "a manifest is damaged or missing; saved this node's copy of it"
            );
        }
        Ok(())
    }

    async fn put_manifest(
        &self,
        path: &Path,
        base: Option<&StoredManifest>,
        body: Box<RawValue>,
    ) -> Result<PutOutcome> {
        self.check_write_fence().await?;
        let nonce = self.generate_random();
        let earlier_nonces = base.iter().flat_map(|base| base.envelope.nonces.iter().copied());
        let version = base.map_or(1, |base| base.envelope.version.saturating_add(1));
        let envelope = Envelope {
            format_version: FORMAT_VERSION,
            version,
            nonces: std::iter::once(nonce).chain(earlier_nonces).take(NONCE_COUNT).collect(),
            checksum: crc32c::crc32c(body.get().as_bytes()),
            path: (self.get_cluster_version() >= ProtocolVersion::V5).then(|| path.to_string()),
            body,
        };
        let payload = PutPayload::from(serde_json::to_vec(&envelope).expect("an envelope is valid JSON"));
        let mut mode = base.map_or(PutMode::Create, |base| PutMode::Update(base.precondition.clone()));
        let mut failure_count = 0_u32;
        let is_applied = || async move {
            matches!(self.fetch_manifest(path).await, Ok(Some(current)) if current.envelope.get_nonce(version) == Some(nonce))
        };
        loop {
            let put = self.send_put(path, &payload, mode.clone());
            let mut early_reads = std::pin::pin!(self.wait_for_applied_put(is_applied));
            let result = tokio::select! {
                biased;
                result = put => result,
                () = &mut early_reads => return Ok(PutOutcome::Applied),
            };
            let error = match result {
                Ok(precondition) => {
                    self.cache_manifest(path, StoredManifest { envelope, precondition });
                    return Ok(PutOutcome::Applied);
                }
                Err(_) if Mutation::R11AssumeFailedPutApplied.is_active() => return Ok(PutOutcome::Applied),
                Err(error) => error,
            };
            let current = tokio::select! {
                biased;
                current = self.fetch_manifest(path) => current,
                () = early_reads => return Ok(PutOutcome::Applied),
            };
            match current {
                Ok(Some(current)) if current.envelope.version >= envelope.version => {
                    let later_count = current.envelope.version - version;
                    return match current.envelope.get_nonce(version) {
                        Some(winner) if winner == nonce => Ok(PutOutcome::Applied),
                        None if base.is_some() => Err(ArchiveError::Unavailable(format!(
                            "manifest {path} changed {later_count} times during a put, whose outcome is unknown"
                        ))),
                        _ => Ok(PutOutcome::Superseded(current)),
                    };
                }
                Ok(Some(current)) if current.envelope.version < version - 1 => {
                    let problem = format!(
                        "the manifest is the earlier version {}, but this process has read version {}",
                        current.envelope.version,
                        version - 1
                    );
                    return Err(ArchiveError::from_damage(path, problem));
                }
                // A repair can store the same version with another ETag.
                Ok(Some(current))
                    if base.is_some_and(|base| base.envelope.is_same_version(&current.envelope)) =>
                {
                    mode = PutMode::Update(current.precondition);
                }
                Ok(Some(current)) if base.is_some() => {
                    let problem = format!(
                        "the manifest is an earlier version or derives from one: its version {} differs from the \
                         one that this process has read",
                        current.envelope.version
                    );
                    return Err(ArchiveError::from_damage(path, problem));
                }
                Ok(None) if base.is_some() => return Err(ArchiveError::NotFound(path.to_string())),
                Ok(_) | Err(ArchiveError::Unavailable(_)) => {}
                Err(error) => return Err(error),
            }
            metrics::counter!("pindb_object_store_errors_total").increment(1);
            if failure_count >= MAX_FENCED_PUT_FAILURES && self.shared.write_fence.lock().is_some() {
                return Err(error);
            }
            if failure_count >= 4 && failure_count.is_power_of_two() {
                tracing::warn!(%path, %error, failure_count, "a manifest put keeps failing");
            }
            self.wait_for_backoff(failure_count).await;
            failure_count = failure_count.saturating_add(1);
        }
    }

    async fn fetch_manifest(&self, path: &Path) -> Result<Option<StoredManifest>> {
        let (text, precondition) = match self.send_get(path, None).await {
            Err(ArchiveError::NotFound(_)) => return Ok(None),
            response => response?,
        };
        let stored = StoredManifest { envelope: parse_envelope(path, &text)?, precondition };
        if !stored.envelope.belongs_at(path.as_ref()) {
            return Err(ArchiveError::from_damage(
                path,
                "the object is another manifest than its path names",
            ));
        }
        self.cache_manifest(path, stored.clone());
        Ok(Some(stored))
    }

    pub(super) fn evict_cached_manifest(&self, path: &Path) {
        self.shared.manifests.0.lock().remove(path);
    }

    fn get_cached_manifest(&self, path: &Path) -> Option<StoredManifest> {
        let (time, stored) = self.shared.manifests.0.lock().remove(path)?;
        is_cache_entry_usable(path, self.get_monotonic_time().saturating_sub(time)).then_some(stored)
    }

    fn cache_manifest(&self, path: &Path, stored: StoredManifest) {
        let now = self.get_monotonic_time();
        let mut manifests = self.shared.manifests.0.lock();
        manifests.insert(path.clone(), (now, stored));
        if manifests.len() > MAX_CACHED_MANIFESTS {
            manifests.retain(|path, (time, _)| is_cache_entry_usable(path, now.saturating_sub(*time)));
        }
        if manifests.len() > MAX_CACHED_MANIFESTS
            && let Some(oldest) =
                manifests.iter().min_by_key(|(_, (time, _))| *time).map(|(path, _)| path.clone())
        {
            manifests.remove(&oldest);
        }
    }
}

fn is_cache_entry_usable(path: &Path, age: Duration) -> bool {
    age < SHARED_CACHE_LIFETIME
        || path.as_ref().split_once('/').is_some_and(|(directory, _)| OWNED_DIRECTORIES.contains(&directory))
}
