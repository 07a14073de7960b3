//! The record that a run has ended, which proves that a disk holds every batch that the run acknowledged (R7).
//!
//! It also has fingerprints of the run's last catalog and last acknowledged end, taken from the run's memory. So it
//! proves nothing if older files were copied over those of the running relay, or if a power loss took a later write.

use std::io;
use std::os::fd::RawFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering};

use pindb_protocol::BootId;

use crate::DiskFile;
use crate::watermarks::{EXIT_OFFSET, encode_record};

/// Identifies the contents of a record that starts with its checksum. It has two values while that is overwritten,
/// since a crash can leave either. The value 0, as in an exit record of version 0.5.0, matches nothing.
#[derive(Default)]
pub(crate) struct Fingerprint([AtomicU16; 2]);

fn compute_fingerprint(record: &[u8]) -> u16 {
    u16::from_le_bytes([record[0], record[1]]) | 1
}

impl Fingerprint {
    pub fn begin_write(&self, record: &[u8]) {
        self.0[0].store(compute_fingerprint(record), Ordering::SeqCst);
    }

    pub fn end_write(&self, record: &[u8]) {
        self.0[1].store(compute_fingerprint(record), Ordering::SeqCst);
    }

    fn encode(&self) -> u64 {
        self.0.iter().fold(0, |bits, value| bits << 16 | u64::from(value.load(Ordering::SeqCst)))
    }
}

#[derive(Default)]
pub(crate) struct Fingerprints {
    pub catalog: Fingerprint,
    pub acknowledged_end: Fingerprint,
}

impl Fingerprints {
    fn encode(&self) -> u64 {
        self.catalog.encode() << 32 | self.acknowledged_end.encode()
    }

    /// Whether the two records are those of which an exit record has the `encoded` fingerprints.
    pub fn match_records(encoded: u64, catalog: &[u8], acknowledged_end: &[u8]) -> bool {
        [(32, catalog), (0, acknowledged_end)].into_iter().all(|(shift, record)| {
            [encoded >> shift, encoded >> (shift + 16)]
                .map(|bits| bits as u16)
                .contains(&compute_fingerprint(record))
        })
    }
}

pub struct ExitRecord {
    /// The handle that the run has used, because its path may name an older copy by the time of the exit.
    pub(crate) file: Arc<dyn DiskFile>,
    pub(crate) boot_id: BootId,
    pub(crate) fingerprints: Arc<Fingerprints>,
}

impl ExitRecord {
    /// The descriptor that [`Self::write`] needs.
    pub fn get_descriptor(&self) -> Option<RawFd> {
        self.file.get_descriptor()
    }

    /// Call it only once the run can store no further batch. On a [`crate::LocalDisk`] it neither allocates nor locks.
    pub fn write(&self) -> io::Result<()> {
        let sector = encode_record(EXIT_OFFSET, [self.boot_id.0, self.fingerprints.encode()]);
        self.file.write_at(EXIT_OFFSET as u64, &sector)
    }
}
