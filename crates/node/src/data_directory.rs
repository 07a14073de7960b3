//! The lock of a data directory, and the files that tie the directory to one bucket (C2).

use std::fs::{File, TryLockError};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use pindb_protocol::NodeInstance;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The version of the layout of the data directory.
const FORMAT_VERSION: u32 = 1;

/// The content of a small JSON file in the data directory.
pub(crate) trait DirectoryRecord: Serialize + DeserializeOwned {
    const FILE_NAME: &str;

    fn compute_checksum(&self) -> u32;
}

#[derive(Serialize, Deserialize)]
struct RecordFile<T> {
    format_version: u32,
    #[serde(flatten)]
    record: T,
    /// Tells a corrupt file from that of another cluster.
    checksum: u32,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct DiskIdentity {
    pub cluster_id: String,
}

impl DirectoryRecord for DiskIdentity {
    const FILE_NAME: &str = "identity.json";

    fn compute_checksum(&self) -> u32 {
        crc32c::crc32c(self.cluster_id.as_bytes())
    }
}

/// The last process that used the directory. Its boot id was in its bucket before it wrote this.
#[derive(Serialize, Deserialize)]
pub(crate) struct LastBoot {
    pub instance: NodeInstance,
    pub bucket_url: String,
}

impl DirectoryRecord for LastBoot {
    const FILE_NAME: &str = "last-boot.json";

    fn compute_checksum(&self) -> u32 {
        crc32c::crc32c(format!("{} {}", self.instance.boot_id, self.bucket_url).as_bytes())
    }
}

/// Creates the data directory and locks it until the returned file is closed.
pub(crate) fn lock_data_directory(directory: &Path) -> anyhow::Result<File> {
    let file = (std::fs::DirBuilder::new().recursive(true).mode(0o700).create(directory))
        .and_then(|()| File::open(directory))
        .with_context(|| format!("cannot open node.data_directory {}", directory.display()))?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => bail!("another process is using {}", directory.display()),
        Err(TryLockError::Error(error)) => {
            Err(error).with_context(|| format!("cannot lock {}", directory.display()))
        }
    }
}

/// Returns `None` if the file is missing or corrupt.
pub(crate) fn read_record<T: DirectoryRecord>(directory: &Path) -> anyhow::Result<Option<T>> {
    let path = directory.join(T::FILE_NAME);
    let content = match std::fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        result => result.with_context(|| format!("cannot read {}", path.display()))?,
    };
    match serde_json::from_slice::<RecordFile<T>>(&content) {
        Ok(RecordFile { format_version, record, checksum }) if checksum == record.compute_checksum() => {
            ensure!(
                format_version <= FORMAT_VERSION,
                "{} has format version {format_version}, but this build reads up to version {FORMAT_VERSION}; \
                 upgrade pindb",
                path.display()
            );
            Ok(Some(record))
        }
        // The relay's log has its own checksums and boot ids, so a node with a corrupt disk can rejoin.
        _ => {
            tracing::warn!(path = %path.display(), "replacing a corrupt identity file");
            Ok(None)
        }
    }
}

pub(crate) fn write_record<T: DirectoryRecord>(directory: &Path, record: T) -> anyhow::Result<()> {
    let content = RecordFile { format_version: FORMAT_VERSION, checksum: record.compute_checksum(), record };
    let (path, content) = (directory.join(T::FILE_NAME), serde_json::to_vec(&content)?);
    let replace_file = || -> std::io::Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.write_all(&content)?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        File::open(directory)?.sync_all()
    };
    let result = replace_file().or_else(|error| overwrite_if_full(error, &path, &content));
    result.with_context(|| format!("cannot write {} in {}", T::FILE_NAME, directory.display()))
}

/// Reuses the file's block if `error` shows a full disk. A torn write fails the checksum.
fn overwrite_if_full(error: std::io::Error, path: &Path, content: &[u8]) -> std::io::Result<()> {
    if !matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) || !path.exists() {
        return Err(error);
    }
    let mut file = File::options().write(true).open(path)?;
    file.write_all(content)?;
    file.set_len(content.len() as u64)?;
    file.sync_all()
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn a_record_is_overwritten_in_place_only_on_a_full_disk() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "a longer record").unwrap();
        overwrite_if_full(ErrorKind::PermissionDenied.into(), file.path(), b"other").unwrap_err();
        overwrite_if_full(ErrorKind::StorageFull.into(), file.path(), b"record").unwrap();
        assert_eq!(std::fs::read(&file).unwrap(), b"record");
        assert_eq!(std::fs::metadata(&file).unwrap().ino(), file.as_file().metadata().unwrap().ino());
    }
}
