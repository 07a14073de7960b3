//! Three records that reveal the loss of synced frames: the end of the last one, whether the files are a copy, and
//! whether their last run had ended when they were copied.
//!
//! Each is `checksum: u64, value: u64, value: u64` in a sector of its own, behind the catalog in `catalog-a`, so it
//! needs no free space. A record with a wrong checksum, as on the disk of an earlier release, means no information.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::{Buf, BufMut};
use pindb_protocol::BootId;

use crate::catalog::{COPY_NAMES, MAX_ENCODED_CATALOG_BYTES};
use crate::frame::{has_valid_checksum, write_checksum};
use crate::{DiskFile, SECTOR_BYTES};

const RECORD_BYTES: usize = 24;
const ORIGIN_OFFSET: usize = MAX_ENCODED_CATALOG_BYTES;
/// In another page than the origin, which is rarely written.
const SYNCED_END_OFFSET: usize = ORIGIN_OFFSET + 4096;
const EXIT_OFFSET: usize = SYNCED_END_OFFSET + SECTOR_BYTES;

/// The record that a run has ended. A copy that has it holds every batch that the run acknowledged.
pub struct ExitRecord {
    /// Opened in advance, because its path may name an older copy by the time of the exit.
    file: File,
    sector: [u8; SECTOR_BYTES],
}

impl ExitRecord {
    /// `directory` is that of the [`crate::LocalDisk`] on which the run `boot_id` has opened its disk log.
    pub fn prepare(directory: &Path, boot_id: BootId) -> io::Result<Self> {
        let file = File::options().write(true).open(directory.join(COPY_NAMES[0]))?;
        Ok(Self { file, sector: encode_record(EXIT_OFFSET, [boot_id.0, 0]) })
    }

    pub fn get_descriptor(&self) -> RawFd {
        self.file.as_raw_fd()
    }

    /// Call it only once the run can store no further batch. It neither allocates nor locks.
    pub fn write(&self) -> io::Result<()> {
        self.file.write_all_at(&self.sector, EXIT_OFFSET as u64)
    }
}

fn encode_record(offset: usize, values: [u64; 2]) -> [u8; SECTOR_BYTES] {
    let mut sector = [0; SECTOR_BYTES];
    let mut body = &mut sector[8..];
    values.into_iter().for_each(|value| body.put_u64_le(value));
    write_checksum(0, offset, &mut sector[..RECORD_BYTES]);
    sector
}

/// The data file with `salt` was synced at least up to `end_offset`.
#[derive(Clone, Copy)]
pub(crate) struct SyncedEnd {
    pub salt: u64,
    pub end_offset: usize,
}

pub(crate) struct Watermarks {
    file: Arc<dyn DiskFile>,
    has_unsynced_write: AtomicBool,
}

impl Watermarks {
    pub fn new(file: Arc<dyn DiskFile>) -> Self {
        Self { file, has_unsynced_write: AtomicBool::new(false) }
    }

    pub fn read_synced_end(&self) -> io::Result<Option<SyncedEnd>> {
        let record = self.read_record(SYNCED_END_OFFSET)?;
        Ok(record.map(|[salt, end_offset]| SyncedEnd { salt, end_offset: end_offset as usize }))
    }

    /// The record survives a crash of the process at once, and a power loss after [`Self::sync_records`].
    pub fn write_synced_end(&self, end: SyncedEnd) -> io::Result<()> {
        self.write_record(SYNCED_END_OFFSET, [end.salt, end.end_offset as u64])
    }

    /// Returns `boot_ids` up to the last run that may have outlived a copy of the files, and records it for later runs.
    /// A copy of a file has a new creation time. A snapshot of a volume has not, so it is not detected.
    pub async fn detect_copied_boots(&self, boot_ids: &[BootId]) -> io::Result<Vec<BootId>> {
        let origin = self.read_record(ORIGIN_OFFSET)?;
        let mut last_copied_boot_id = origin.map(|[_, boot_id]| BootId(boot_id));
        if let Some(creation_time_ns) = self.file.get_creation_time_ns()
            && origin.is_none_or(|[recorded_time_ns, _]| recorded_time_ns != creation_time_ns)
        {
            let exited_boot_id = self.read_record(EXIT_OFFSET)?.map(|[boot_id, _]| BootId(boot_id));
            if exited_boot_id != boot_ids.last().copied() {
                last_copied_boot_id = origin.and(boot_ids.last().copied());
            }
            let stored_id = last_copied_boot_id.map_or(0, |boot_id| boot_id.0);
            self.write_record(ORIGIN_OFFSET, [creation_time_ns, stored_id])?;
            self.sync_records().await?;
        }
        let last_index = boot_ids.iter().position(|&boot_id| Some(boot_id) == last_copied_boot_id);
        Ok(last_index.map_or_else(Vec::new, |index| boot_ids[..=index].to_vec()))
    }

    pub async fn sync_records(&self) -> io::Result<()> {
        if self.has_unsynced_write.swap(false, Ordering::AcqRel) {
            self.file.sync_data().await?;
        }
        Ok(())
    }

    fn read_record(&self, offset: usize) -> io::Result<Option<[u64; 2]>> {
        let record = self.file.read_at(offset as u64, RECORD_BYTES)?;
        let mut values = &record[8..];
        Ok(has_valid_checksum(0, offset, &record).then(|| [values.get_u64_le(), values.get_u64_le()]))
    }

    fn write_record(&self, offset: usize, values: [u64; 2]) -> io::Result<()> {
        self.file.write_at(offset as u64, &encode_record(offset, values))?;
        self.has_unsynced_write.store(true, Ordering::Release);
        Ok(())
    }
}
