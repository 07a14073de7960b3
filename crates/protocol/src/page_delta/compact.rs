//! Format 3 of page deltas, which has small headers and can have short checksums.
//!
//! ```text
//! deltas = version 3: u8, entry*, the entries' checksums in reverse order (u16 or u64, little-endian)
//! entry  = header: LEB128, range_bytes: LEB128, range*
//! header = the number of pages since the previous entry's << 2 | has_short_checksum << 1 | has_zero_base
//! ```
//!
//! The checksums are together because each incompressible run costs a compressor about three bytes more.

use super::{DeltaError, MAX_PAGE_INDEX, PageChecksum, PageDelta, iterate_deltas};
use crate::commit_events::split_events;

pub(super) const FORMAT_VERSION: u8 = 3;

/// Deltas must be appended in strictly ascending page order, and be followed by `append_checksums`.
#[derive(Default)]
pub(super) struct CompactEncoder {
    next_index: u32,
    /// Big-endian, so that reversing all bytes gives the stored form.
    checksums: Vec<u8>,
}

impl CompactEncoder {
    pub fn append_delta(&mut self, delta: &PageDelta<'_>, output: &mut Vec<u8>) {
        if self.checksums.is_empty() {
            output.push(FORMAT_VERSION);
            self.checksums.reserve(64);
        }
        match delta.checksum {
            PageChecksum::Full(checksum) => self.checksums.extend(checksum.to_be_bytes()),
            PageChecksum::Short(checksum) => self.checksums.extend(checksum.to_be_bytes()),
        }
        let header = u64::from(delta.page_index - self.next_index) << 2
            | u64::from(delta.checksum.to_full().is_none()) << 1
            | u64::from(delta.has_zero_base);
        append_leb128(header, output);
        append_leb128(delta.ranges.len() as u64, output);
        output.extend_from_slice(delta.ranges);
        self.next_index = delta.page_index + 1;
    }

    pub fn append_checksums(self, output: &mut Vec<u8>) {
        output.extend(self.checksums.iter().rev());
    }
}

fn append_leb128(mut value: u64, output: &mut Vec<u8>) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// Removes the first entry and its checksum from `input`. The entry's page is `next_index` or a later one.
pub(super) fn read_entry<'a>(input: &mut &'a [u8], next_index: u32) -> Option<PageDelta<'a>> {
    let ((header, ranges), rest) = postcard::take_from_bytes::<(u64, &[u8])>(input).ok()?;
    let page_index = u32::try_from(u64::from(next_index) + (header >> 2)).ok()?;
    let checksum;
    (*input, checksum) = match header & 2 {
        0 => rest.split_last_chunk().map(|(rest, bytes)| (rest, u64::from_le_bytes(*bytes).into()))?,
        _ => rest
            .split_last_chunk()
            .map(|(rest, bytes)| (rest, PageChecksum::Short(u16::from_le_bytes(*bytes))))?,
    };
    (page_index <= MAX_PAGE_INDEX).then_some(PageDelta {
        page_index,
        checksum,
        has_zero_base: header & 1 == 1,
        ranges,
    })
}

/// Appends a record's `deltas` to `output`: its events, then its pages in format 3 with short checksums. Only a node of
/// protocol version 4 can read the result. After an error, `output` ends with an unspecified part of that.
pub fn shorten_checksums(deltas: &[u8], output: &mut Vec<u8>) -> Result<(), DeltaError> {
    let page_deltas = split_events(deltas)?.1;
    output.extend_from_slice(&deltas[..deltas.len() - page_deltas.len()]);
    let mut encoder = CompactEncoder::default();
    for delta in iterate_deltas(deltas) {
        let delta = delta?;
        encoder.append_delta(
            &PageDelta { checksum: PageChecksum::Short(delta.checksum.to_short()), ..delta },
            output,
        );
    }
    encoder.append_checksums(output);
    Ok(())
}
