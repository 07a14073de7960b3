//! The start of a data file of format 2, which lets one fdatasync make a frame durable and its loss detectable.
//!
//! ```text
//! file = slot, slot, marker, frame*
//! slot = checksum: u64, frame_offset: u32, frame_bytes: u32, frame
//! marker = text, creation_time_ns: u64
//! ```
//!
//! A frame and its copy in a slot, the *mirror*, share an fdatasync. Either one suffices, so a start need not tell a torn
//! write from damage. The slots alternate, so that a torn mirror leaves that of the last acknowledged frame. Contiguous
//! damage to both a mirror and its frame includes the marker, which is constant while the file has frames. Frame
//! offsets start behind the marker.

use std::io;

use bytes::{Buf, BufMut};

use crate::SECTOR_BYTES;
use crate::catalog::FileDescription;
use crate::disk::CACHE_PAGE_BYTES;
use crate::frame::{has_valid_checksum, write_checksum};
use crate::state::DataFile;

/// The most with which the smallest file still has room for the largest batch, of 960 KiB.
const SLOT_BYTES_PER_MIB: usize = 28 << 10;
/// Writing a larger frame twice takes about as long as a second fdatasync.
const MAX_SLOT_BYTES: usize = 4 * SLOT_BYTES_PER_MIB;
const SLOT_COUNT: usize = 2;
const SLOT_HEADER_BYTES: usize = 16;
const MARKER: &[u8] = b"pindb relay data, format 2";

const fn get_slot_bytes(file_bytes: usize) -> usize {
    let slot_bytes = (file_bytes >> 20) * SLOT_BYTES_PER_MIB;
    if slot_bytes < MAX_SLOT_BYTES { slot_bytes } else { MAX_SLOT_BYTES }
}

/// The size of the slots and the marker.
pub(crate) const fn get_mirror_area_bytes(file_bytes: usize) -> usize {
    SLOT_COUNT * get_slot_bytes(file_bytes) + CACHE_PAGE_BYTES
}

fn get_marker_offset(file: &DataFile) -> u64 {
    (SLOT_COUNT * get_slot_bytes(file.description.size_bytes)) as u64
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum MarkerState {
    Original,
    /// The marker was written to a file with another creation time.
    Copied,
    Damaged,
}

pub(crate) fn read_marker(file: &DataFile) -> io::Result<MarkerState> {
    let marker = file.handle.read_at(get_marker_offset(file), MARKER.len() + size_of::<u64>())?;
    let Some(recorded_time_ns) = marker.strip_prefix(MARKER).map(|mut field| field.get_u64_le()) else {
        return Ok(MarkerState::Damaged);
    };
    let is_copy = recorded_time_ns != 0
        && file.handle.get_creation_time_ns().is_some_and(|time_ns| time_ns != recorded_time_ns);
    Ok(if is_copy { MarkerState::Copied } else { MarkerState::Original })
}

/// The catalog must not list `file`, whose frames this may damage.
pub(crate) async fn write_marker(file: &DataFile) -> io::Result<()> {
    let mut page = MARKER.to_vec();
    page.put_u64_le(file.handle.get_creation_time_ns().unwrap_or(0));
    page.resize(CACHE_PAGE_BYTES, 0);
    file.handle.write_at(get_marker_offset(file), &page)?;
    file.handle.sync_data().await
}

#[derive(Default)]
pub(crate) struct MirrorWriter {
    slot_index: usize,
    buffer: Vec<u8>,
}

impl MirrorWriter {
    /// Writes `frame` to the older slot of `file`, unless it is too large. Returns the number of bytes written.
    pub fn write_mirror(
        &mut self,
        file: &DataFile,
        frame_offset: usize,
        frame: &[u8],
    ) -> io::Result<Option<usize>> {
        let slot_bytes = get_slot_bytes(file.description.size_bytes);
        if SLOT_HEADER_BYTES + frame.len() > slot_bytes {
            return Ok(None);
        }
        self.slot_index = (self.slot_index + 1) % SLOT_COUNT;
        let (slot_offset, slot) = (self.slot_index * slot_bytes, &mut self.buffer);
        slot.clear();
        slot.put_u64_le(0);
        slot.put_u32_le(frame_offset as u32);
        slot.put_u32_le(frame.len() as u32);
        slot.put_slice(frame);
        write_checksum(!file.description.salt, slot_offset, slot);
        slot.resize(slot.len().next_multiple_of(CACHE_PAGE_BYTES), 0);
        file.handle.write_at(slot_offset as u64, slot)?;
        Ok(Some(slot.len()))
    }
}

/// Returns the offset and the bytes of the frame in `slot`, if that is intact.
fn decode_slot(salt: u64, slot_offset: usize, slot: &[u8]) -> Option<(usize, &[u8])> {
    let mut fields = &slot[8..SLOT_HEADER_BYTES];
    let (frame_offset, frame_bytes) = (fields.get_u32_le() as usize, fields.get_u32_le() as usize);
    let record = slot.get(..SLOT_HEADER_BYTES + frame_bytes)?;
    (has_valid_checksum(!salt, slot_offset, record)
        && (frame_offset | frame_bytes).is_multiple_of(SECTOR_BYTES))
    .then(|| (frame_offset, &record[SLOT_HEADER_BYTES..]))
}

/// Durably replaces each frame that differs from its intact mirror, in `file` and in its `contents`. Returns their number.
pub(crate) async fn restore_frames(file: &DataFile, contents: &mut [u8]) -> io::Result<usize> {
    let FileDescription { size_bytes, salt, .. } = file.description;
    let (slot_bytes, area_bytes) = (get_slot_bytes(size_bytes), get_mirror_area_bytes(size_bytes));
    let (mirror_area, frames) = contents.split_at_mut(area_bytes);
    let mut restored_count = 0;
    for (slot_index, slot) in mirror_area.chunks_exact(slot_bytes).enumerate() {
        if let Some((frame_offset, mirror)) = decode_slot(salt, slot_index * slot_bytes, slot)
            && let Some(frame) = frames.get_mut(frame_offset..frame_offset + mirror.len())
            && frame != mirror
        {
            frame.copy_from_slice(mirror);
            file.handle.write_at((area_bytes + frame_offset) as u64, mirror)?;
            file.handle.sync_data().await?;
            restored_count += 1;
        }
    }
    Ok(restored_count)
}
