//! The list of boot ids and data files.
//!
//! It is stored twice, as `checksum: u64, body_bytes: u32, body`. The copies are overwritten one after the
//! other, so an update needs no free space, and neither a torn write nor damage to one copy loses it.

use std::io;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use pindb_protocol::{BootId, DecodeError, decode_versioned, encode_versioned};
use serde::{Deserialize, Serialize};

use crate::exit_record::Fingerprint;
use crate::frame::{has_valid_checksum, write_checksum};
use crate::mirror::get_mirror_area_bytes;
use crate::{Disk, DiskFile, SECTOR_BYTES};

/// The body is a [`Catalog`]. It is written while no file has mirrors, so that protocol version 3 can read the disk.
const FORMAT_1: u8 = 1;
/// The body is a [`Catalog`], then `has_mirrors` of each file.
const FORMAT_2: u8 = 2;
pub(crate) const COPY_NAMES: [&str; 2] = ["catalog-a", "catalog-b"];
const COPY_BYTES: usize = 64 << 10;
/// The rest of a copy is reserved for the watermarks.
pub(crate) const MAX_ENCODED_CATALOG_BYTES: usize = COPY_BYTES - (8 << 10);
const HEADER_BYTES: usize = 12;
pub(crate) const CATALOG_BYTES: u64 = (COPY_NAMES.len() * COPY_BYTES) as u64;
/// With these counts, the encoded catalog fits in `MAX_ENCODED_CATALOG_BYTES`.
pub(crate) const MAX_BOOT_COUNT: usize = 1024;
pub(crate) const MAX_FILE_COUNT: usize = 2048;
pub(crate) const DATA_FILE_PREFIX: &str = "data-";

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct FileDescription {
    pub number: u16,
    pub size_bytes: usize,
    pub salt: u64,
    /// The end of the last frame, once no further frame can be written.
    pub end_offset: Option<usize>,
    /// Whether the file has format 2.
    #[serde(skip)]
    pub has_mirrors: bool,
}

impl FileDescription {
    /// The file offset from which the offsets of frames and entries count.
    pub fn get_frames_offset(&self) -> usize {
        if self.has_mirrors { get_mirror_area_bytes(self.size_bytes) } else { 0 }
    }

    /// The space for frames.
    pub fn get_capacity_bytes(&self) -> usize {
        self.size_bytes - self.get_frames_offset()
    }
}

pub(crate) fn format_file_name(number: u16) -> String {
    format!("{DATA_FILE_PREFIX}{number:04}")
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Catalog {
    /// The runs whose untrimmed batches are all on this disk, oldest first.
    pub boot_ids: Vec<BootId>,
    /// In the order in which they are written.
    pub files: Vec<FileDescription>,
}

impl Catalog {
    fn encode(&self) -> Bytes {
        let mirror_flags: Vec<_> = self.files.iter().map(|file| file.has_mirrors).collect();
        if mirror_flags.contains(&true) {
            encode_versioned(FORMAT_2, &(self, mirror_flags))
        } else {
            encode_versioned(FORMAT_1, self)
        }
    }

    fn decode(body: &[u8]) -> Result<Self, DecodeError> {
        if body.first() == Some(&FORMAT_1) {
            return decode_versioned(FORMAT_1, body);
        }
        let (mut catalog, mirror_flags): (Self, Vec<bool>) = decode_versioned(FORMAT_2, body)?;
        catalog.files.iter_mut().zip(mirror_flags).for_each(|(file, flag)| file.has_mirrors = flag);
        Ok(catalog)
    }
}

pub(crate) struct CatalogStore {
    /// In the order of writing: the copy that was loaded is overwritten last.
    copies: Vec<Arc<dyn DiskFile>>,
}

impl CatalogStore {
    /// Returns the catalog too if a copy is intact. Nothing relies on an update until both copies have it,
    /// so either one is correct.
    pub fn open(disk: &dyn Disk) -> io::Result<(Self, Option<Catalog>)> {
        let mut catalog = None;
        let mut copies = Vec::new();
        for name in COPY_NAMES {
            let (file, data) = match read_whole_file(disk, name, COPY_BYTES)? {
                Some(existing) => existing,
                None => (disk.create_file(name, COPY_BYTES as u64)?, Vec::new()),
            };
            if let Some(body) = get_verified_body(&data) {
                catalog = Some(Catalog::decode(body).map_err(|error| {
                    io::Error::new(
                        io::ErrorKind::InvalidData,
                        format!("cannot read the relay's {name}: {error}"),
                    )
                })?);
                copies.push(file);
            } else {
                copies.insert(0, file);
            }
        }
        Ok((Self { copies }, catalog))
    }

    pub async fn write_catalog(&self, catalog: &Catalog, fingerprint: &Fingerprint) -> io::Result<()> {
        let body = catalog.encode();
        let mut data = Vec::new();
        data.put_u64_le(0);
        data.put_u32_le(body.len() as u32);
        data.put_slice(&body);
        write_checksum(0, 0, &mut data);
        data.resize(data.len().next_multiple_of(SECTOR_BYTES), 0);
        assert!(data.len() <= MAX_ENCODED_CATALOG_BYTES, "the catalog has {} bytes", data.len());
        fingerprint.begin_write(&data);
        for copy in &self.copies {
            copy.write_at(0, &data)?;
            copy.sync_data().await?;
        }
        fingerprint.end_write(&data);
        Ok(())
    }
}

fn get_verified_body(data: &[u8]) -> Option<&[u8]> {
    let body_bytes = data.get(8..HEADER_BYTES)?.get_u32_le() as usize;
    let record = data.get(..HEADER_BYTES + body_bytes)?;
    has_valid_checksum(0, 0, record).then(|| &record[HEADER_BYTES..])
}

type FileWithContents = (Arc<dyn DiskFile>, Vec<u8>);

/// Returns `None` if the file is missing or shorter than `size_bytes`.
pub(crate) fn read_whole_file(
    disk: &dyn Disk,
    name: &str,
    size_bytes: usize,
) -> io::Result<Option<FileWithContents>> {
    match disk.open_file(name).and_then(|file| file.read_at(0, size_bytes).map(|data| (file, data))) {
        Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof) => {
            Ok(None)
        }
        result => result.map(Some),
    }
}
