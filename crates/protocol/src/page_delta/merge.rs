//! Merges the deltas of consecutive commits without their database.

use bytes::Bytes;

use super::compact::CompactEncoder;
use super::{
    DeltaBuilder, DeltaError, PageChecksum, PageDelta, RangeWriter, ZERO_PAGE, iterate_bit_runs,
    iterate_deltas, write_differences,
};
use crate::PAGE_BYTES;

/// The pages of a few small commits. Growing a vector several times costs more than merging those.
const INITIAL_DELTA_CAPACITY: usize = 64;

/// Merges the deltas of consecutive commits, oldest first, into deltas with the same effect. The database is
/// not needed. `page_count` is its size after the last commit; entries past that size are dropped.
pub fn merge_deltas<'a>(
    commits: impl IntoIterator<Item = &'a [u8]>,
    page_count: u32,
) -> Result<Bytes, DeltaError> {
    Ok(merge_deltas_into_chunks(commits, page_count, u32::MAX)?.pop().unwrap_or_default().1)
}

/// Like `merge_deltas`, but returns the index and the deltas of each changed chunk of `chunk_pages` pages.
pub fn merge_deltas_into_chunks<'a>(
    commits: impl IntoIterator<Item = &'a [u8]>,
    page_count: u32,
    chunk_pages: u32,
) -> Result<Vec<(u32, Bytes)>, DeltaError> {
    merge_pages(commits, |page_index| page_index < page_count, chunk_pages)
}

/// Like `merge_deltas`, for the pages whose index `is_selected`.
pub fn merge_selected_deltas<'a>(
    commits: impl IntoIterator<Item = &'a [u8]>,
    is_selected: impl Fn(u32) -> bool,
) -> Result<Bytes, DeltaError> {
    Ok(merge_pages(commits, is_selected, u32::MAX)?.pop().unwrap_or_default().1)
}

fn merge_pages<'a>(
    commits: impl IntoIterator<Item = &'a [u8]>,
    is_selected: impl Fn(u32) -> bool,
    chunk_pages: u32,
) -> Result<Vec<(u32, Bytes)>, DeltaError> {
    let (mut deltas, mut input_bytes) = (Vec::with_capacity(INITIAL_DELTA_CAPACITY), 0);
    for commit in commits {
        input_bytes += commit.len();
        for delta in iterate_deltas(commit) {
            deltas.extend(Some(delta?).filter(|delta| is_selected(delta.page_index)));
        }
    }
    // The sort is stable, so each page's entries stay in commit order.
    deltas.sort_by_key(|delta| delta.page_index);
    let (mut chunks, mut ranges) = (Vec::new(), Vec::with_capacity(input_bytes.min(PAGE_BYTES)));
    let mut builder = DeltaBuilder::with_capacity((2 * input_bytes).min(2 * PAGE_BYTES));
    for chunk in
        deltas.chunk_by(|left, right| left.page_index / chunk_pages == right.page_index / chunk_pages)
    {
        // Format 1 is kept where possible, since a node of protocol version 3 may have to read the result.
        let has_short_checksum = chunk.iter().any(|delta| delta.checksum.to_full().is_none());
        let mut compact = has_short_checksum.then(CompactEncoder::default);
        for history in chunk.chunk_by(|left, right| left.page_index == right.page_index) {
            let first_needed = history.iter().rposition(|delta| delta.has_zero_base).unwrap_or(0);
            let delta = merge_page_history(&history[first_needed..], &mut ranges)?;
            match &mut compact {
                Some(encoder) => encoder.append_delta(&delta, &mut builder.encoded),
                None => builder.add_delta(&delta),
            }
        }
        if let Some(encoder) = compact {
            encoder.append_checksums(&mut builder.encoded);
        }
        chunks.push((chunk[0].page_index / chunk_pages, Bytes::copy_from_slice(&builder.encoded)));
        builder.encoded.clear();
        builder.previous_index = None;
    }
    Ok(chunks)
}

/// Returns one delta with the effect of `history`, which is not empty. `ranges` is its buffer.
fn merge_page_history<'a>(
    history: &[PageDelta<'a>],
    ranges: &'a mut Vec<u8>,
) -> Result<PageDelta<'a>, DeltaError> {
    let (has_zero_base, last) = (history[0].has_zero_base, history[history.len() - 1]);
    let can_extend_checksum = has_zero_base && last.checksum.to_full().is_none();
    if history.len() == 1 && !can_extend_checksum {
        return Ok(last);
    }
    let (mut page, mut written_bits) = (ZERO_PAGE, [0_u64; PAGE_BYTES / 64]);
    for delta in history {
        delta.visit_ranges(|range, bytes| {
            page[range.clone()].copy_from_slice(bytes);
            for (index, bits) in
                written_bits[..range.end.div_ceil(64)].iter_mut().enumerate().skip(range.start / 64)
            {
                let mask_from =
                    |offset: usize| u64::MAX.unbounded_shl(offset.saturating_sub(index * 64) as u32);
                *bits |= mask_from(range.start) & !mask_from(range.end);
            }
        })?;
    }
    // A checksum is only replaced by a full one that matches it, so damaged input is still detected when it is applied.
    let checksum = match can_extend_checksum {
        true => last.checksum.verify_page(last.page_index, &page).map_or(last.checksum, PageChecksum::Full),
        false => last.checksum,
    };
    ranges.clear();
    if has_zero_base {
        write_differences(ranges, &ZERO_PAGE, &page);
    } else {
        let mut writer = RangeWriter { encoded: ranges, page: &page, previous_end: 0, pending: 0..0 };
        for (offset, bits) in (0..).step_by(64).zip(written_bits) {
            iterate_bit_runs(bits).for_each(|run| writer.add_range(offset + run.start..offset + run.end, 0));
        }
        writer.write_pending_range();
    }
    Ok(PageDelta { page_index: last.page_index, checksum, has_zero_base, ranges })
}
