//! Records that reveal the loss of synced frames: the end and the number of the last one, whether the files are
//! a copy, which runs had ended, and whether their progress was published.
//!
//! Each is `checksum: u64, value: u64*` in a sector of its own, behind the catalog in `catalog-a`, so it
//! needs no free space. A record with a wrong checksum, as on the disk of an earlier release, means no information.

use std::io;
use std::sync::Arc;

use bytes::{Buf, BufMut};
use pindb_protocol::{BatchIndex, BootId, LogId, Mutation};
use serde::{Deserialize, Serialize};

use crate::catalog::MAX_ENCODED_CATALOG_BYTES;
use crate::exit_record::{ExitRecord, Fingerprints};
use crate::frame::{has_valid_checksum, write_checksum};
use crate::{DiskFile, SECTOR_BYTES};

/// It seeds the checksums, so a record of another version means no information.
const FORMAT_VERSION: u64 = 0;
const FIELD_BYTES: usize = 8;
const ORIGIN_OFFSET: usize = MAX_ENCODED_CATALOG_BYTES;
const PUBLICATION_OFFSET: usize = ORIGIN_OFFSET + SECTOR_BYTES;
/// The latest runs whose exit records were found. Unused values are 0.
const EXITED_BOOTS_OFFSET: usize = PUBLICATION_OFFSET + SECTOR_BYTES;
const MAX_EXITED_BOOT_COUNT: usize = 32;
/// Pairs of a log and its archived index. Unused values are 0.
const ARCHIVED_INDEXES_OFFSET: usize = EXITED_BOOTS_OFFSET + SECTOR_BYTES;
pub(crate) const MAX_ARCHIVED_INDEX_COUNT: usize = 31;
/// In another page than the origin, which is rarely written.
pub(crate) const EXIT_OFFSET: usize = ORIGIN_OFFSET + 4096 + SECTOR_BYTES;
/// Written alternately, so that a torn write leaves the record of the last acknowledged frame.
const SYNCED_END_OFFSETS: [usize; 2] = [EXIT_OFFSET - SECTOR_BYTES, EXIT_OFFSET + SECTOR_BYTES];
/// Written without a sync, so it has a sector of its own that a power loss may tear.
const ACKNOWLEDGED_END_OFFSET: usize = EXIT_OFFSET + 2 * SECTOR_BYTES;

pub(crate) fn encode_record<const N: usize>(offset: usize, values: [u64; N]) -> [u8; SECTOR_BYTES] {
    let mut sector = [0; SECTOR_BYTES];
    let mut body = &mut sector[FIELD_BYTES..];
    values.into_iter().for_each(|value| body.put_u64_le(value));
    write_checksum(FORMAT_VERSION, offset, &mut sector[..FIELD_BYTES * (N + 1)]);
    sector
}

/// The run `boot_id` has synced `frame_count` records of its synced end, each for at least one frame with batches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunProgress {
    pub boot_id: BootId,
    pub frame_count: u64,
}

/// The data file with `salt` was synced at least up to `end_offset`.
#[derive(Clone, Copy)]
pub(crate) struct FileEnd {
    pub salt: u64,
    pub end_offset: usize,
}

#[derive(Clone, Copy)]
pub(crate) struct SyncedEnd {
    pub file_end: FileEnd,
    pub progress: RunProgress,
}

/// Whether the records of the run `boot_id` show fewer frames than `published_runs`, which is stored elsewhere.
pub(crate) fn is_rolled_back(
    boot_id: BootId,
    synced_ends: &[SyncedEnd],
    published_runs: &[RunProgress],
) -> bool {
    let get_frame_count = |run: &RunProgress| (run.boot_id == boot_id).then_some(run.frame_count);
    // An invalid record may have been the later one.
    let invalid_count = (SYNCED_END_OFFSETS.len() - synced_ends.len()) as u64;
    let stored_count = synced_ends.iter().filter_map(|end| get_frame_count(&end.progress)).max();
    stored_count
        .zip(published_runs.iter().find_map(get_frame_count))
        .is_some_and(|(stored_count, published_count)| stored_count + invalid_count < published_count)
}

pub(crate) struct Watermarks {
    file: Arc<dyn DiskFile>,
    pub fingerprints: Arc<Fingerprints>,
}

impl Watermarks {
    pub fn open(file: Arc<dyn DiskFile>) -> io::Result<Self> {
        let fingerprints = Arc::<Fingerprints>::default();
        fingerprints.acknowledged_end.end_write(&file.read_at(ACKNOWLEDGED_END_OFFSET as u64, FIELD_BYTES)?);
        Ok(Self { file, fingerprints })
    }

    pub fn prepare_exit_record(&self, boot_id: BootId) -> ExitRecord {
        ExitRecord { file: self.file.clone(), boot_id, fingerprints: self.fingerprints.clone() }
    }

    /// Returns the latest of `boot_ids` that had ended on these files. Call it before the catalog is written.
    pub fn read_exited_boots(&self, boot_ids: &[BootId]) -> io::Result<Vec<BootId>> {
        let stored_ids = self.read_record::<MAX_EXITED_BOOT_COUNT>(EXITED_BOOTS_OFFSET)?;
        let mut exited_ids = Vec::from_iter(stored_ids.into_iter().flatten());
        if let Some([boot_id, fingerprints]) = self.read_record(EXIT_OFFSET)? {
            let catalog = self.file.read_at(0, FIELD_BYTES)?;
            let acknowledged_end = self.file.read_at(ACKNOWLEDGED_END_OFFSET as u64, FIELD_BYTES)?;
            if Fingerprints::match_records(fingerprints, &catalog, &acknowledged_end)
                || Mutation::R7TrustAnyExitRecord.is_active()
            {
                exited_ids.push(boot_id);
            }
        }
        let boot_ids: Vec<_> = boot_ids.iter().copied().filter(|id| exited_ids.contains(&id.0)).collect();
        Ok(boot_ids[boot_ids.len().saturating_sub(MAX_EXITED_BOOT_COUNT)..].to_vec())
    }

    /// Keeps a result of [`Self::read_exited_boots`] for later runs. The catalog must already have the end offsets of
    /// its files, which reveal an earlier copy of one.
    pub fn record_exited_boots(&self, boot_ids: &[BootId]) -> io::Result<()> {
        let values: [_; MAX_EXITED_BOOT_COUNT] =
            std::array::from_fn(|index| boot_ids.get(index).map_or(0, |boot_id| boot_id.0));
        self.write_record(EXITED_BOOTS_OFFSET, values)
    }

    pub fn read_archived_indexes(&self) -> io::Result<Vec<(LogId, BatchIndex)>> {
        let values = self.read_record::<{ 2 * MAX_ARCHIVED_INDEX_COUNT }>(ARCHIVED_INDEXES_OFFSET)?;
        let pairs = values.iter().flat_map(|values| values.chunks(2)).filter(|pair| pair[1] > 0);
        Ok(pairs.map(|pair| (LogId(pair[0]), BatchIndex(pair[1]))).collect())
    }

    /// Files are recycled in any order, so a log's last batch can go while an earlier one stays. Without this record,
    /// that tail would look like an old snapshot's (R7).
    pub async fn record_archived_indexes(
        &self,
        indexes: &[(LogId, BatchIndex)],
        is_synced: bool,
    ) -> io::Result<()> {
        let mut values = [0; 2 * MAX_ARCHIVED_INDEX_COUNT];
        for (pair, (log_id, index)) in values.chunks_mut(2).zip(indexes) {
            pair.copy_from_slice(&[log_id.0, index.0]);
        }
        self.write_record(ARCHIVED_INDEXES_OFFSET, values)?;
        if is_synced { self.file.sync_data().await } else { Ok(()) }
    }

    /// Returns the valid records. Each is a lower bound.
    pub fn read_synced_ends(&self) -> io::Result<Vec<SyncedEnd>> {
        let mut ends = Vec::new();
        for offset in SYNCED_END_OFFSETS {
            ends.extend(self.read_record(offset)?.map(|[salt, end_offset, boot_id, frame_count]| {
                let progress = RunProgress { boot_id: BootId(boot_id), frame_count };
                SyncedEnd { file_end: FileEnd { salt, end_offset: end_offset as usize }, progress }
            }));
        }
        Ok(ends)
    }

    /// Replaces the records of the previous run. The catalog must already have the end offsets of its files.
    pub async fn reset_synced_ends(&self, boot_id: BootId) -> io::Result<()> {
        for offset in SYNCED_END_OFFSETS {
            self.write_record(offset, [0, 0, boot_id.0, 0])?;
        }
        self.file.sync_data().await
    }

    /// Durably records `end`, whose frame must already be synced.
    pub async fn record_synced_end(&self, end: SyncedEnd) -> io::Result<()> {
        let RunProgress { boot_id, frame_count } = end.progress;
        let offset = SYNCED_END_OFFSETS[frame_count as usize % SYNCED_END_OFFSETS.len()];
        let FileEnd { salt, end_offset } = end.file_end;
        self.write_record(offset, [salt, end_offset as u64, boot_id.0, frame_count])?;
        self.file.sync_data().await
    }

    /// Records `end`, whose frame must already be synced, in the page cache. That outlives the process, and so
    /// reveals an earlier copy of the data file until [`Self::record_synced_end`] has run.
    pub fn record_acknowledged_end(&self, end: FileEnd) -> io::Result<()> {
        let record = encode_record(ACKNOWLEDGED_END_OFFSET, [end.salt, end.end_offset as u64]);
        self.fingerprints.acknowledged_end.begin_write(&record);
        self.file.write_at(ACKNOWLEDGED_END_OFFSET as u64, &record)?;
        self.fingerprints.acknowledged_end.end_write(&record);
        Ok(())
    }

    pub fn read_acknowledged_end(&self) -> io::Result<Option<FileEnd>> {
        let record = self.read_record(ACKNOWLEDGED_END_OFFSET)?;
        Ok(record.map(|[salt, end_offset]| FileEnd { salt, end_offset: end_offset as usize }))
    }

    pub fn has_publication_record(&self) -> io::Result<bool> {
        Ok(self.read_record(PUBLICATION_OFFSET)? == Some([1]))
    }

    /// Records that the progress was published. The next write of a synced end makes the record durable.
    pub fn record_publication(&self) -> io::Result<()> {
        if self.has_publication_record()? { Ok(()) } else { self.write_record(PUBLICATION_OFFSET, [1]) }
    }

    /// Returns `boot_ids` up to the last run that may have outlived a copy of the files, and records it for later runs.
    /// A copy of a file has a new creation time. A snapshot of a volume has not, so only `is_rolled_back` reveals it.
    /// If that is unknown (`None`), the files are treated like a copy, as they are with `has_copied_data_file`.
    pub async fn detect_copied_boots(
        &self,
        boot_ids: &[BootId],
        is_rolled_back: Option<bool>,
        has_copied_data_file: bool,
    ) -> io::Result<Vec<BootId>> {
        let origin = self.read_record(ORIGIN_OFFSET)?;
        let mut last_copied_boot_id = origin.map(|[_, boot_id]| BootId(boot_id));
        let recorded_time_ns = origin.map(|[time_ns, _]| time_ns);
        let creation_time_ns = self.file.get_creation_time_ns().or(recorded_time_ns);
        if is_rolled_back != Some(false) || has_copied_data_file || creation_time_ns != recorded_time_ns {
            let exited_boot_id = self.read_record(EXIT_OFFSET)?.map(|[boot_id, _]| BootId(boot_id));
            let may_be_copy = origin.is_some() || is_rolled_back.is_none();
            if is_rolled_back == Some(true) || may_be_copy && exited_boot_id != boot_ids.last().copied() {
                last_copied_boot_id = boot_ids.last().copied();
            }
            let stored_id = last_copied_boot_id.map_or(0, |boot_id| boot_id.0);
            self.write_record(ORIGIN_OFFSET, [creation_time_ns.unwrap_or(0), stored_id])?;
            self.file.sync_data().await?;
        }
        let last_index = boot_ids.iter().position(|&boot_id| Some(boot_id) == last_copied_boot_id);
        Ok(last_index.map_or_else(Vec::new, |index| boot_ids[..=index].to_vec()))
    }

    fn read_record<const N: usize>(&self, offset: usize) -> io::Result<Option<[u64; N]>> {
        let record = self.file.read_at(offset as u64, FIELD_BYTES * (N + 1))?;
        let mut values = &record[FIELD_BYTES..];
        Ok(has_valid_checksum(FORMAT_VERSION, offset, &record)
            .then(|| std::array::from_fn(|_| values.get_u64_le())))
    }

    fn write_record<const N: usize>(&self, offset: usize, values: [u64; N]) -> io::Result<()> {
        self.file.write_at(offset as u64, &encode_record(offset, values))
    }
}
