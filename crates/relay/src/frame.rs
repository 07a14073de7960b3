//! The frames of data files. The catalog has each file's format, and format 2 has a mirror area before the frames.
//!
//! Frames are consecutive, and padded to whole sectors. A frame is one write and one fdatasync.
//!
//! ```text
//! frame = checksum: u64, body_bytes: u32, previous_file_end_offset: u32, entry*
//! entry = checksum: u64, log_id: u64, index: u64, payload_bytes: u32, payload
//! ```
//!
//! Integers are little-endian. Each checksum covers the rest of its header or entry and is seeded with the
//! file's salt and its own offset. A file gets a new random salt whenever it is recycled, and no offset is
//! written twice under one salt, so old bytes, misplaced writes and payloads never parse.

use bytes::{Buf, BufMut};
use pindb_protocol::{BatchIndex, LogId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{SECTOR_BYTES, StoredBatch};

const CHECKSUM_BYTES: usize = 8;
pub(crate) const FRAME_HEADER_BYTES: usize = 16;
pub(crate) const ENTRY_HEADER_BYTES: usize = 28;

/// Where one batch is within a file. `offset` and `byte_count` include the entry's header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub log_id: LogId,
    pub index: BatchIndex,
    pub offset: usize,
    pub byte_count: usize,
}

fn compute_checksum(salt: u64, offset: usize, record: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let seed = xxh3_64_with_seed(&(offset as u64).to_le_bytes(), salt);
    // This implementation of XXH3 selects AVX2 at run time.
    twox_hash::XxHash3_64::oneshot_with_seed(seed, &record[CHECKSUM_BYTES..]).to_le_bytes()
}

/// Fills the first bytes of `record` with the checksum of the rest.
pub(crate) fn write_checksum(salt: u64, offset: usize, record: &mut [u8]) {
    let checksum = compute_checksum(salt, offset, record);
    record[..CHECKSUM_BYTES].copy_from_slice(&checksum);
}

pub(crate) fn has_valid_checksum(salt: u64, offset: usize, record: &[u8]) -> bool {
    record.starts_with(&compute_checksum(salt, offset, record))
}

/// Where a frame is written.
#[derive(Clone, Copy)]
pub(crate) struct FramePosition {
    pub salt: u64,
    pub offset: usize,
    /// The end of the last frame in the file that was written before this one.
    pub previous_file_end_offset: usize,
}

/// Replaces the contents of `frame` with a frame of `batches`.
pub(crate) fn encode_frame(
    position: FramePosition,
    batches: &[StoredBatch],
    frame: &mut Vec<u8>,
) -> Vec<Entry> {
    frame.clear();
    frame.put_bytes(0, CHECKSUM_BYTES);
    frame.put_u32_le(batches.iter().map(StoredBatch::get_entry_bytes).sum::<usize>() as u32);
    frame.put_u32_le(position.previous_file_end_offset as u32);
    write_checksum(position.salt, position.offset, frame);
    let mut entries = Vec::with_capacity(batches.len());
    for batch in batches {
        let start = frame.len();
        let offset = position.offset + start;
        frame.put_bytes(0, CHECKSUM_BYTES);
        frame.put_u64_le(batch.log_id.0);
        frame.put_u64_le(batch.index.0);
        frame.put_u32_le(batch.payload.len() as u32);
        frame.put_slice(&batch.payload);
        write_checksum(position.salt, offset, &mut frame[start..]);
        entries.push(Entry {
            log_id: batch.log_id,
            index: batch.index,
            offset,
            byte_count: frame.len() - start,
        });
    }
    frame.resize(frame.len().next_multiple_of(SECTOR_BYTES), 0);
    entries
}

/// Decodes the entry at the start of `data`, which was read from `offset`.
pub(crate) fn decode_entry(salt: u64, offset: usize, data: &[u8]) -> Option<Entry> {
    let mut fields = data.get(CHECKSUM_BYTES..ENTRY_HEADER_BYTES)?;
    let (log_id, index) = (LogId(fields.get_u64_le()), BatchIndex(fields.get_u64_le()));
    let byte_count = ENTRY_HEADER_BYTES + fields.get_u32_le() as usize;
    has_valid_checksum(salt, offset, data.get(..byte_count)?).then_some(Entry {
        log_id,
        index,
        offset,
        byte_count,
    })
}

struct FrameHeader {
    body_bytes: usize,
    previous_file_end_offset: usize,
}

fn decode_frame_header(salt: u64, offset: usize, file: &[u8]) -> Option<FrameHeader> {
    let header = file.get(offset..offset + FRAME_HEADER_BYTES)?;
    let mut fields = &header[CHECKSUM_BYTES..];
    has_valid_checksum(salt, offset, header).then(|| FrameHeader {
        body_bytes: fields.get_u32_le() as usize,
        previous_file_end_offset: fields.get_u32_le() as usize,
    })
}

/// Returns the entries and the end offset of the frame at `offset`, if all of it is intact.
fn decode_frame(salt: u64, offset: usize, file: &[u8]) -> Option<(Vec<Entry>, usize)> {
    let mut entry_offset = offset + FRAME_HEADER_BYTES;
    let body_end_offset = entry_offset + decode_frame_header(salt, offset, file)?.body_bytes;
    let mut entries = Vec::new();
    while entry_offset < body_end_offset {
        let entry = decode_entry(salt, entry_offset, file.get(entry_offset..body_end_offset)?)?;
        entry_offset += entry.byte_count;
        entries.push(entry);
    }
    Some((entries, body_end_offset.next_multiple_of(SECTOR_BYTES)))
}

/// The intact frames at the start of a data file.
#[derive(Debug, Default)]
pub struct ScannedFile {
    pub entries: Vec<Entry>,
    pub end_offset: usize,
    /// A frame starts beyond the damaged one at `end_offset`. A frame is written only after the one before it
    /// is synced, so the damage is corruption and not a torn write.
    pub has_later_frame: bool,
    /// Present if any frame header is intact.
    pub previous_file_end_offset: Option<usize>,
}

/// Decodes the frames of a data file. It accepts any input.
pub fn scan_file(salt: u64, file: &[u8]) -> ScannedFile {
    let mut scanned = ScannedFile::default();
    while let Some((entries, end_offset)) = decode_frame(salt, scanned.end_offset, file) {
        scanned.entries.extend(entries);
        scanned.end_offset = end_offset;
    }
    let find_header = |start_offset: usize| {
        (start_offset..file.len())
            .step_by(SECTOR_BYTES)
            .find_map(|offset| decode_frame_header(salt, offset, file))
    };
    scanned.has_later_frame = find_header(scanned.end_offset + SECTOR_BYTES).is_some();
    scanned.previous_file_end_offset = find_header(0).map(|header| header.previous_file_end_offset);
    scanned
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;

    const SALT: u64 = 1;

    fn encode_file(salt: u64, frames: &[Vec<Vec<u8>>]) -> (Vec<u8>, Vec<Entry>) {
        let (mut file, mut entries, mut frame) = (Vec::new(), Vec::new(), Vec::new());
        for payloads in frames {
            let batches: Vec<_> = (entries.len() as u64..)
                .zip(payloads)
                .map(|(index, payload)| StoredBatch {
                    log_id: LogId(7),
                    index: BatchIndex(index),
                    payload: payload.clone().into(),
                })
                .collect();
            let position = FramePosition { salt, offset: file.len(), previous_file_end_offset: 0 };
            entries.extend(encode_frame(position, &batches, &mut frame));
            file.extend(&frame);
        }
        (file, entries)
    }

    fn generate_frames() -> impl Strategy<Value = Vec<Vec<Vec<u8>>>> {
        vec(vec(vec(any::<u8>(), 0..700), 0..3), 1..6)
    }

    proptest! {
        #[test]
        fn a_checksum_is_seeded_xxh3(salt: u64, record in proptest::collection::vec(any::<u8>(), 8..3000)) {
            let expected = xxh3_64_with_seed(&record[CHECKSUM_BYTES..], xxh3_64_with_seed(&[0; 8], salt));
            prop_assert_eq!(compute_checksum(salt, 0, &record), expected.to_le_bytes());
        }

        #[test]
        fn old_frames_behind_new_ones_are_ignored(old_frames in generate_frames(), frames in generate_frames()) {
            let (mut file, entries) = encode_file(SALT, &frames);
            let end_offset = file.len();
            file.extend(encode_file(SALT + 1, &old_frames).0.into_iter().skip(end_offset));
            let scanned = scan_file(SALT, &file);
            prop_assert_eq!((scanned.entries, scanned.end_offset, scanned.has_later_frame), (entries, end_offset, false));
        }

        #[test]
        fn damage_before_the_last_frame_is_reported(
            mut frames in generate_frames(),
            changes in vec(any::<(Index, u8)>(), 1..8),
        ) {
            frames.push(Vec::new());
            let (original, entries) = encode_file(SALT, &frames);
            let mut file = original.clone();
            for (index, byte) in changes {
                file[index.index(original.len() - SECTOR_BYTES)] = byte;
            }
            let scanned = scan_file(SALT, &file);
            prop_assert!(entries.starts_with(&scanned.entries));
            prop_assert!(scanned.entries == entries || scanned.has_later_frame);
            for Entry { offset, byte_count, .. } in scanned.entries {
                prop_assert_eq!(&file[offset..][..byte_count], &original[offset..][..byte_count]);
            }
        }

        #[test]
        fn wrong_lengths_with_a_valid_checksum_stay_within_the_file(
            frames in generate_frames(),
            body_bytes in prop_oneof![0..4000_u32, any::<u32>()],
            file_bytes in any::<Index>(),
        ) {
            let (mut file, mut entries) = encode_file(SALT, &frames);
            // A length that ends where one of the frame's entries starts is that of a valid frame with fewer entries.
            let is_body_end = |entry: &Entry| entry.offset == FRAME_HEADER_BYTES + body_bytes as usize;
            if let Some(entry_count) = entries[..frames[0].len()].iter().position(is_body_end) {
                entries.drain(entry_count..frames[0].len());
            }
            file[CHECKSUM_BYTES..][..4].copy_from_slice(&body_bytes.to_le_bytes());
            write_checksum(SALT, 0, &mut file[..FRAME_HEADER_BYTES]);
            file.truncate(file_bytes.index(file.len() + 1));
            let scanned = scan_file(SALT, &file);
            prop_assert!(entries.starts_with(&scanned.entries));
            prop_assert!(scanned.entries.iter().all(|entry| entry.offset + entry.byte_count <= file.len()));
        }
    }
}
