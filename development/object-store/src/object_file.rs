//! The file that stores one object: its contents, its metadata as JSON, and that JSON's length.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use tempfile::{NamedTempFile, TempPath};
use xxhash_rust::xxh3::Xxh3Default;

const FORMAT_VERSION: u32 = 1;
const LENGTH_BYTES: u64 = 2;
/// An upload goes to the disk in steps of this size. A local cluster's relays share that disk, and their fdatasync
/// would otherwise wait for a whole object (journal/isolation.md).
const WRITEBACK_STEP_BYTES: u64 = 256 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectMetadata {
    pub size: u64,
    /// A hash of the contents, so equal contents have equal tags, as on S3.
    pub entity_tag: String,
    pub modified_at: SystemTime,
}

#[derive(Serialize, Deserialize)]
struct Trailer {
    format_version: u32,
    key: String,
    metadata: ObjectMetadata,
}

/// An upload in progress. Dropping it deletes its temporary file.
pub struct ObjectWriter {
    file: NamedTempFile,
    hasher: Xxh3Default,
    size: u64,
}

/// A complete and synced object file that is not yet in the bucket.
pub struct StagedObject {
    pub path: TempPath,
    pub key: String,
    pub metadata: ObjectMetadata,
}

impl ObjectWriter {
    pub fn create(directory: &Path) -> io::Result<Self> {
        Ok(Self { file: NamedTempFile::new_in(directory)?, hasher: Xxh3Default::new(), size: 0 })
    }

    pub fn append(&mut self, data: &[u8]) -> io::Result<()> {
        self.hasher.update(data);
        self.file.write_all(data)?;
        let first_step = self.size / WRITEBACK_STEP_BYTES;
        self.size += data.len() as u64;
        (first_step..self.size / WRITEBACK_STEP_BYTES).try_for_each(|step| self.write_back_step(step))
    }

    /// This makes nothing durable, but an error that it reports is not reported again by the final fdatasync.
    fn write_back_step(&self, step: u64) -> io::Result<()> {
        let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
        let (offset, length) = ((step * WRITEBACK_STEP_BYTES) as i64, WRITEBACK_STEP_BYTES as i64);
        // SAFETY: the call takes no pointer, and the descriptor is open.
        if unsafe { libc::sync_file_range(self.file.as_raw_fd(), offset, length, flags) } == 0 {
            return Ok(());
        }
        let error = io::Error::last_os_error();
        if error.kind() == io::ErrorKind::Unsupported { Ok(()) } else { Err(error) }
    }

    /// Appends the trailer and syncs the file.
    pub fn finish(mut self, key: String) -> io::Result<StagedObject> {
        let entity_tag = format!("{:032x}", self.hasher.digest128());
        let metadata = ObjectMetadata { size: self.size, entity_tag, modified_at: SystemTime::now() };
        let trailer = Trailer { format_version: FORMAT_VERSION, key, metadata };
        let mut encoded = serde_json::to_vec(&trailer)?;
        let length = u16::try_from(encoded.len()).map_err(|_| io::Error::other("the key is too long"))?;
        encoded.extend(length.to_le_bytes());
        self.file.write_all(&encoded)?;
        self.file.as_file().sync_data()?;
        Ok(StagedObject { path: self.file.into_temp_path(), key: trailer.key, metadata: trailer.metadata })
    }
}

/// Returns the key and metadata of the object file at `path`.
pub fn read_trailer(path: &Path) -> io::Result<(String, ObjectMetadata)> {
    let create_error = || {
        let message = format!("{} is not an object file of format version {FORMAT_VERSION}", path.display());
        io::Error::new(io::ErrorKind::InvalidData, message)
    };
    let file = File::open(path)?;
    let length_offset = file.metadata()?.len().checked_sub(LENGTH_BYTES).ok_or_else(create_error)?;
    let mut length = [0; LENGTH_BYTES as usize];
    file.read_exact_at(&mut length, length_offset)?;
    let mut encoded = vec![0; u16::from_le_bytes(length).into()];
    let size = length_offset.checked_sub(encoded.len() as u64).ok_or_else(create_error)?;
    file.read_exact_at(&mut encoded, size)?;
    match serde_json::from_slice(&encoded) {
        Ok(Trailer { format_version: FORMAT_VERSION, key, metadata }) if metadata.size == size => {
            Ok((key, metadata))
        }
        _ => Err(create_error()),
    }
}
