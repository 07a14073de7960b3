//! The checksums of pages and databases.

use std::ops::BitXor;

use xxhash_rust::xxh3::xxh3_64;

use super::{DeltaError, ZERO_PAGE};
use crate::PAGE_BYTES;

/// The checksum of a page, or the XOR of several, of which all 64 bits or only the low 16 are known.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PageChecksum {
    Full(u64),
    Short(u16),
}

impl PageChecksum {
    pub fn to_full(self) -> Option<u64> {
        match self {
            Self::Full(checksum) => Some(checksum),
            Self::Short(_) => None,
        }
    }

    pub fn to_short(self) -> u16 {
        match self {
            Self::Full(checksum) => checksum as u16,
            Self::Short(checksum) => checksum,
        }
    }

    pub fn matches(self, checksum: u64) -> bool {
        self == Self::Full(checksum) || self == Self::Short(checksum as u16)
    }

    /// Checks `page` against this checksum, and returns its full one.
    pub fn verify_page(self, page_index: u32, page: &[u8]) -> Result<u64, DeltaError> {
        let actual = compute_page_checksum(page_index, page);
        if !self.matches(actual) {
            return Err(DeltaError::PageChecksum { page_index, expected: self, actual });
        }
        Ok(actual)
    }
}

impl From<u64> for PageChecksum {
    fn from(checksum: u64) -> Self {
        Self::Full(checksum)
    }
}

impl BitXor for PageChecksum {
    type Output = Self;

    fn bitxor(self, other: Self) -> Self {
        match (self, other) {
            (Self::Full(left), Self::Full(right)) => Self::Full(left ^ right),
            _ => Self::Short(self.to_short() ^ other.to_short()),
        }
    }
}

/// The checksum of a page at a position. It is 0 for an all-zero page, and for no other.
///
/// # Panics
/// If `page` does not have `PAGE_BYTES` bytes.
pub fn compute_page_checksum(page_index: u32, page: &[u8]) -> u64 {
    assert_eq!(page.len(), PAGE_BYTES);
    if page == ZERO_PAGE {
        return 0;
    }
    // This implementation of XXH3 selects AVX2 at run time.
    let page_hash = twox_hash::XxHash3_64::oneshot(page);
    // Hashing twice is faster than seeding XXH3, which derives a 192-byte secret for each long input.
    xxh3_64(&(u128::from(page_index) << 64 | u128::from(page_hash)).to_le_bytes()).max(1)
}

/// The rolling checksum of a whole database file: the XOR of its page checksums.
pub fn compute_image_checksum(image: &[u8]) -> u64 {
    (0..)
        .zip(image.chunks_exact(PAGE_BYTES))
        .fold(0, |sum, (index, page)| sum ^ compute_page_checksum(index, page))
}

/// Checks that `image` consists of whole pages and has the rolling checksum `expected`.
pub fn verify_image(image: &[u8], expected: u64) -> Result<(), DeltaError> {
    if !image.len().is_multiple_of(PAGE_BYTES) {
        return Err(DeltaError::Malformed("the image ends inside a page"));
    }
    let actual = compute_image_checksum(image);
    if actual == expected { Ok(()) } else { Err(DeltaError::DatabaseChecksum { expected, actual }) }
}
