//! Metadata of format 1 has no flags, so a staging commit must have a checksum that implies them. This module serves only
//! clusters that still have a node of protocol version 3.

use pindb_protocol::format_1::has_staging_bits;
use pindb_protocol::page_delta::{ZERO_PAGE, compute_page_checksum};

use super::CommitWriter;
use crate::error::{Result, StorageError};
use crate::layout::Marker;

impl CommitWriter<'_> {
    /// Writes `marker` with a nonce that sets the staging bits, and returns the commit's rolling checksum.
    /// `other_checksum` is that of all other pages.
    pub fn write_marker_with_staging_bits(
        &mut self,
        page_index: u32,
        marker: &Marker,
        other_checksum: u64,
    ) -> Result<u64> {
        let (mut page, mut nonce) = (marker.encode(), 0_u64);
        while !has_staging_bits(other_checksum ^ compute_page_checksum(page_index, &page)) {
            nonce += 1;
            page[Marker::NONCE_RANGE].copy_from_slice(&nonce.to_be_bytes());
        }
        Ok(other_checksum ^ self.write_page(page_index, &page)?)
    }

    /// Writes about 65 pages from `first_index` on whose rolling checksum is `checksum`, and returns the index
    /// after them.
    pub fn write_padding(&mut self, first_index: u32, checksum: u64) -> Result<u32> {
        let mut nonzero_page = ZERO_PAGE;
        nonzero_page[0] = 1;
        let checksums = (first_index..).map(|page_index| compute_page_checksum(page_index, &nonzero_page));
        let subset = find_xor_subset(checksums, checksum)
            .ok_or(StorageError::InvalidState("no padding has the checksum of the staged pages"))?;
        let page_count = u128::BITS - subset.leading_zeros();
        for offset in 0..page_count {
            let is_selected = subset >> offset & 1 == 1;
            self.write_page(first_index + offset, if is_selected { &nonzero_page } else { &ZERO_PAGE })?;
        }
        Ok(first_index + page_count)
    }
}

/// Returns the bit mask of a subset of the first 128 `values` whose XOR is `target`, by Gaussian elimination over
/// GF(2). For 128 hash values, the probability that no such subset exists is 2^-64.
fn find_xor_subset(values: impl Iterator<Item = u64>, target: u64) -> Option<u128> {
    // Entry `i` is a value with `i` leading zeros, and the subset whose XOR it is.
    type Basis = [Option<(u64, u128)>; 64];
    let reduce_value = |basis: &Basis, mut value: u64, mut subset: u128| {
        while let Some(Some((basis_value, basis_subset))) = basis.get(value.leading_zeros() as usize) {
            value ^= basis_value;
            subset ^= basis_subset;
        }
        (value, subset)
    };
    let mut basis: Basis = [None; 64];
    for (index, value) in (0..u128::BITS).zip(values) {
        let (value, subset) = reduce_value(&basis, value, 1 << index);
        if value != 0 {
            basis[value.leading_zeros() as usize] = Some((value, subset));
        }
    }
    let (remainder, subset) = reduce_value(&basis, target, 0);
    (remainder == 0).then_some(subset)
}
