//! Byte-range page deltas and page checksums.
//!
//! Encoded deltas are either empty (no page changed), or a version byte followed by one entry per page in
//! strictly ascending page order. A commit starts in format 1, whose integers are little-endian. Its batch converts it
//! to format 3 (`compact.rs`), and version 2 introduces events.
//!
//! ```text
//! entry = header: u32 (page_index << 1 | has_zero_base), checksum: u64, range_bytes: u16, range*
//! range = gap since the end of the previous range: varint, length: varint, the new bytes
//! ```
//!
//! A commit that grows a database has a zero-base entry for **every** new page, all-zero pages included. So
//! a page's content follows from its own entries alone, whatever truncations lie between them.

mod checksum;
mod compact;
mod merge;

use std::ops::Range;

use bytes::Bytes;

pub use self::checksum::{PageChecksum, compute_image_checksum, compute_page_checksum, verify_image};
pub use self::compact::shorten_checksums;
pub use self::merge::{merge_deltas, merge_deltas_into_chunks, merge_selected_deltas};
use crate::PAGE_BYTES;
use crate::commit_events::split_events;

pub type Page = [u8; PAGE_BYTES];

pub static ZERO_PAGE: Page = [0; PAGE_BYTES];

const FORMAT_VERSION: u8 = 1;
const MAX_PAGE_INDEX: u32 = u32::MAX >> 1;
const WORD_BYTES: usize = 8;
const BLOCK_BYTES: usize = 64 * WORD_BYTES;
const BLOCK_COUNT: usize = PAGE_BYTES / BLOCK_BYTES;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DeltaError {
    #[error("page delta format version {0} is not supported; this build reads versions 1 and 3")]
    UnsupportedVersion(u8),
    #[error("malformed page deltas: {0}")]
    Malformed(&'static str),
    #[error("page {page_index} has checksum {actual:016x} after its delta, expected {expected:x?}")]
    PageChecksum { page_index: u32, expected: PageChecksum, actual: u64 },
    #[error("the database has checksum {actual:016x}, expected {expected:016x}")]
    DatabaseChecksum { expected: u64, actual: u64 },
}

/// The change to one page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PageDelta<'a> {
    /// Counted from 0.
    pub page_index: u32,
    /// The checksum of the page after the change.
    pub checksum: PageChecksum,
    /// Whether the ranges apply to an all-zero page, so that the previous content is not needed.
    pub has_zero_base: bool,
    ranges: &'a [u8],
}

impl PageDelta<'_> {
    /// Changes `page`, which must have `PAGE_BYTES` bytes, without verifying the result.
    pub fn apply_unverified(&self, page: &mut [u8]) -> Result<(), DeltaError> {
        assert_eq!(page.len(), PAGE_BYTES);
        if self.has_zero_base {
            page.fill(0);
        }
        self.visit_ranges(|range, bytes| page[range].copy_from_slice(bytes))
    }

    /// Changes `page`, which must have `PAGE_BYTES` bytes, and verifies the checksum of the result.
    pub fn apply(&self, page: &mut [u8]) -> Result<(), DeltaError> {
        self.apply_unverified(page)?;
        self.checksum.verify_page(self.page_index, page).map(drop)
    }

    /// Passes each changed range and its new bytes to `visitor`, in ascending order.
    pub fn visit_ranges(&self, mut visitor: impl FnMut(Range<usize>, &[u8])) -> Result<(), DeltaError> {
        let (mut input, mut end) = (self.ranges, 0);
        while !input.is_empty() {
            let (range, bytes) = read_range(&mut input, end)
                .ok_or(DeltaError::Malformed("a range is truncated or outside its page"))?;
            end = range.end;
            visitor(range, bytes);
        }
        Ok(())
    }
}

fn read_range<'a>(input: &mut &'a [u8], previous_end: usize) -> Option<(Range<usize>, &'a [u8])> {
    let start = previous_end + read_varint(input)?;
    let length = read_varint(input)?;
    let bytes = input.split_off(..length)?;
    (start + length <= PAGE_BYTES).then_some((start..start + length, bytes))
}

/// Reads a value below 2^15: seven bits and a continuation bit, then eight more bits.
fn read_varint(input: &mut &[u8]) -> Option<usize> {
    let low = usize::from(*input.split_off_first()?);
    if low < 0x80 { Some(low) } else { Some(low & 0x7f | usize::from(*input.split_off_first()?) << 7) }
}

/// Iterates over the entries of encoded deltas, and skips a commit's events. The iterator ends after its first error.
pub fn iterate_deltas(encoded: &[u8]) -> impl Iterator<Item = Result<PageDelta<'_>, DeltaError>> {
    let (input, error) = match split_events(encoded) {
        Ok((_, page_deltas)) => (page_deltas, None),
        Err(error) => (&[][..], Some(Err(error))),
    };
    PageDeltas { input, version: 0, previous_index: None }.chain(error)
}

#[derive(Clone, Debug)]
struct PageDeltas<'a> {
    input: &'a [u8],
    /// Read with the first entry.
    version: u8,
    previous_index: Option<u32>,
}

impl<'a> PageDeltas<'a> {
    fn read_entry(&mut self) -> Option<PageDelta<'a>> {
        let (header, rest) = self.input.split_first_chunk()?;
        let (checksum, rest) = rest.split_first_chunk()?;
        let (range_bytes, rest) = rest.split_first_chunk()?;
        let (ranges, rest) = rest.split_at_checked(u16::from_le_bytes(*range_bytes).into())?;
        self.input = rest;
        let header = u32::from_le_bytes(*header);
        let checksum = PageChecksum::Full(u64::from_le_bytes(*checksum));
        Some(PageDelta { page_index: header >> 1, checksum, has_zero_base: header & 1 == 1, ranges })
    }

    fn read_next(&mut self) -> Result<PageDelta<'a>, DeltaError> {
        if self.previous_index.is_none()
            && let Some(&version) = self.input.split_off_first()
        {
            self.version = version;
        }
        let delta = match self.version {
            FORMAT_VERSION => self.read_entry(),
            compact::FORMAT_VERSION => {
                compact::read_entry(&mut self.input, self.previous_index.map_or(0, |index| index + 1))
            }
            version => return Err(DeltaError::UnsupportedVersion(version)),
        };
        let delta = delta.ok_or(DeltaError::Malformed("an entry is truncated"))?;
        if self.previous_index.replace(delta.page_index) >= Some(delta.page_index) {
            return Err(DeltaError::Malformed("page indexes are not ascending"));
        }
        Ok(delta)
    }
}

impl<'a> Iterator for PageDeltas<'a> {
    type Item = Result<PageDelta<'a>, DeltaError>;

    fn next(&mut self) -> Option<Self::Item> {
        (!self.input.is_empty()).then(|| self.read_next().inspect_err(|_| self.input = &[]))
    }
}

/// Encodes deltas in format 1. Pages must be added in strictly ascending order.
#[derive(Debug, Default)]
pub struct DeltaBuilder {
    encoded: Vec<u8>,
    previous_index: Option<u32>,
}

impl DeltaBuilder {
    pub fn with_capacity(capacity_bytes: usize) -> Self {
        Self { encoded: Vec::with_capacity(capacity_bytes), previous_index: None }
    }

    /// Adds the difference between two versions of a page, and returns the checksum of `new_page`.
    /// Without `old_page` the entry has a zero base, as every page past the previous size must.
    pub fn add_page(&mut self, page_index: u32, old_page: Option<&Page>, new_page: &Page) -> u64 {
        let checksum = compute_page_checksum(page_index, new_page);
        self.add_checksummed_page(page_index, old_page, new_page, checksum);
        checksum
    }

    /// Like `add_page`, for a caller that already has the checksum of `new_page`.
    pub fn add_checksummed_page(
        &mut self,
        page_index: u32,
        old_page: Option<&Page>,
        new_page: &Page,
        checksum: u64,
    ) {
        self.add_entry(page_index, checksum, old_page.is_none(), |encoded| {
            write_differences(encoded, old_page.unwrap_or(&ZERO_PAGE), new_page);
        });
    }

    /// Copies an entry of other encoded deltas, which must have a full checksum.
    fn add_delta(&mut self, delta: &PageDelta<'_>) {
        let checksum = delta.checksum.to_full().expect("format 1 has no short checksums");
        self.add_entry(delta.page_index, checksum, delta.has_zero_base, |encoded| {
            encoded.extend_from_slice(delta.ranges);
        });
    }

    pub fn get_encoded_bytes(&self) -> usize {
        self.encoded.len()
    }

    /// Whether `page_index` follows every page that has been added.
    pub fn can_add_page(&self, page_index: u32) -> bool {
        self.previous_index < Some(page_index)
    }

    pub fn shrink_to_fit(&mut self) {
        self.encoded.shrink_to_fit();
    }

    pub fn finish(self) -> Bytes {
        self.encoded.into()
    }

    fn add_entry(
        &mut self,
        page_index: u32,
        checksum: u64,
        has_zero_base: bool,
        write_ranges: impl FnOnce(&mut Vec<u8>),
    ) {
        assert!(page_index <= MAX_PAGE_INDEX, "page_index {page_index} is too large");
        match self.previous_index.replace(page_index) {
            None => self.encoded.push(FORMAT_VERSION),
            Some(previous) => assert!(previous < page_index, "page {page_index} follows page {previous}"),
        }
        self.encoded.extend_from_slice(&(page_index << 1 | u32::from(has_zero_base)).to_le_bytes());
        self.encoded.extend_from_slice(&checksum.to_le_bytes());
        self.encoded.extend_from_slice(&[0; 2]);
        let start = self.encoded.len();
        write_ranges(&mut self.encoded);
        let range_bytes = u16::try_from(self.encoded.len() - start).expect("a page's ranges fit in 64 KiB");
        self.encoded[start - 2..start].copy_from_slice(&range_bytes.to_le_bytes());
    }
}

/// Encodes ascending, disjoint ranges of `page`.
struct RangeWriter<'a> {
    encoded: &'a mut Vec<u8>,
    page: &'a Page,
    previous_end: usize,
    pending: Range<usize>,
}

impl RangeWriter<'_> {
    /// Joins `range` to the previous one if at most `max_gap_bytes` lie between them.
    #[inline]
    fn add_range(&mut self, range: Range<usize>, max_gap_bytes: usize) {
        if self.pending.is_empty() || range.start - self.pending.end > max_gap_bytes {
            self.write_pending_range();
            self.pending.start = range.start;
        }
        self.pending.end = range.end;
    }

    fn write_pending_range(&mut self) {
        let range = self.pending.clone();
        if range.is_empty() {
            return;
        }
        for value in [range.start - self.previous_end, range.len()] {
            if value < 0x80 {
                self.encoded.push(value as u8);
            } else {
                self.encoded.extend_from_slice(&[value as u8 | 0x80, (value >> 7) as u8]);
            }
        }
        self.previous_end = range.end;
        self.encoded.extend_from_slice(&self.page[range]);
    }
}

/// Iterates over the maximal ranges of set bits, lowest first.
fn iterate_bit_runs(mut bits: u64) -> impl Iterator<Item = Range<usize>> {
    std::iter::from_fn(move || {
        let start = bits.trailing_zeros();
        let end = start + bits.checked_shr(start)?.trailing_ones();
        bits &= u64::MAX.unbounded_shl(end);
        Some(start as usize..end as usize)
    })
}

type Block = [u8; BLOCK_BYTES];

fn get_block(page: &Page, block_index: usize) -> &Block {
    &page.as_chunks().0[block_index]
}

fn xor_words(old_block: &Block, new_block: &Block, word_index: usize) -> u64 {
    let read_word = |block: &Block| u64::from_le_bytes(block.as_chunks().0[word_index]);
    read_word(old_block) ^ read_word(new_block)
}

/// Returns a mask for each block, with one bit for each word that differs.
fn find_changed_words(old_page: &Page, new_page: &Page) -> [u64; BLOCK_COUNT] {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        // SAFETY: The processor has AVX2.
        return unsafe { find_changed_words_avx2(old_page, new_page) };
    }
    std::array::from_fn(|block_index| {
        let (old_block, new_block) = (get_block(old_page, block_index), get_block(new_page, block_index));
        if old_block == new_block {
            return 0;
        }
        (0..64).fold(0, |mask, index| mask | u64::from(xor_words(old_block, new_block, index) != 0) << index)
    })
}

/// No branch depends on the content, so the loads of a cold page overlap.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
fn find_changed_words_avx2(old_page: &Page, new_page: &Page) -> [u64; BLOCK_COUNT] {
    use std::arch::x86_64::{
        _mm256_castsi256_pd, _mm256_cmpeq_epi64, _mm256_loadu_si256, _mm256_movemask_pd,
    };

    let mut masks = [u64::MAX; BLOCK_COUNT];
    for (block_index, mask) in masks.iter_mut().enumerate() {
        let get_vectors = |page| get_block(page, block_index).as_chunks::<32>().0;
        for (index, (old, new)) in get_vectors(old_page).iter().zip(get_vectors(new_page)).enumerate() {
            // SAFETY: Each pointer refers to 32 bytes, and the load needs no alignment.
            let (old, new) =
                unsafe { (_mm256_loadu_si256(old.as_ptr().cast()), _mm256_loadu_si256(new.as_ptr().cast())) };
            *mask ^=
                (_mm256_movemask_pd(_mm256_castsi256_pd(_mm256_cmpeq_epi64(old, new))) as u64) << (4 * index);
        }
    }
    masks
}

fn write_differences(encoded: &mut Vec<u8>, old_page: &Page, new_page: &Page) {
    /// A range header costs two bytes or more, so a gap up to this length is cheaper to include.
    const MAX_BRIDGED_BYTES: usize = 2;

    let mut writer = RangeWriter { encoded, page: new_page, previous_end: 0, pending: 0..0 };
    for (block_index, changed_words) in find_changed_words(old_page, new_page).into_iter().enumerate() {
        let (old_block, new_block) = (get_block(old_page, block_index), get_block(new_page, block_index));
        for words in iterate_bit_runs(changed_words) {
            let (first_index, last_index) = (words.start, words.end - 1);
            let equal_start_bytes =
                xor_words(old_block, new_block, first_index).trailing_zeros() as usize / 8;
            let equal_end_bytes = xor_words(old_block, new_block, last_index).leading_zeros() as usize / 8;
            let start = block_index * BLOCK_BYTES + first_index * WORD_BYTES + equal_start_bytes;
            let end = block_index * BLOCK_BYTES + words.end * WORD_BYTES - equal_end_bytes;
            writer.add_range(start..end, MAX_BRIDGED_BYTES);
        }
    }
    writer.write_pending_range();
}

/// Resizes `image` to `page_count` pages and applies `encoded`, verifying the checksum of each changed page.
/// `verify_image` checks the other pages. After an error the content of `image` is unspecified.
pub fn apply_deltas(image: &mut Vec<u8>, encoded: &[u8], page_count: u32) -> Result<(), DeltaError> {
    let image_bytes = page_count as usize * PAGE_BYTES;
    image.truncate(image_bytes);
    for delta in iterate_deltas(encoded) {
        let delta = delta?;
        let start = delta.page_index as usize * PAGE_BYTES;
        // Growing by one page per entry bounds the allocation that a damaged `page_count` can cause.
        if start == image.len() && start < image_bytes && delta.has_zero_base {
            image.extend_from_slice(&ZERO_PAGE);
        }
        let page = image.get_mut(start..start + PAGE_BYTES);
        delta.apply(page.ok_or(DeltaError::Malformed("a page is past the end of the database"))?)?;
    }
    if image.len() != image_bytes {
        return Err(DeltaError::Malformed("a new page has no entry"));
    }
    Ok(())
}

#[cfg(test)]
mod tests;
