//! A page in memory, in a frame or without its all-zero lines.
//!
//! Each table and index of a database has a page of its own, so a small database is mostly zeros. Omitting them fits
//! several times as many into the cache, and a call loads fewer cache lines (journal/sparse-pages.md).

use std::ptr::{self, NonNull};

use pindb_protocol::PAGE_BYTES;
use pindb_protocol::page_delta::{DeltaError, Page, PageDelta, ZERO_PAGE};

use super::SMALL_TABLE_PAGES;
use super::frame::{Frame, copy_to_frame};

const LINE_BYTES: usize = PAGE_BYTES / u64::BITS as usize;
/// A fuller page saves too little to be worth an allocation.
const MAX_SPARSE_LINES: u32 = 48;
const FRAME_MASK: u64 = u64::MAX;

type Line = [u8; LINE_BYTES];

/// An enum of a `Frame` and a `Box<[Line]>` with its mask would be twice as large, for every page of every database.
pub(super) struct ResidentPage {
    /// From `Frame::into_raw` if `line_mask` is `FRAME_MASK`. Otherwise from a `Box<[Line]>` with a line for each set bit.
    lines: NonNull<Line>,
    line_mask: u64,
}

// SAFETY: The value owns the bytes that `lines` points to.
unsafe impl Send for ResidentPage {}
// SAFETY: Only methods that take `&mut self` change those bytes.
unsafe impl Sync for ResidentPage {}

/// Returns a bit for each line that is not all zero, unless the page needs a frame.
fn find_sparse_mask(page_index: u32, page: &Page) -> Option<u64> {
    if page_index >= SMALL_TABLE_PAGES {
        return None;
    }
    let has_content =
        |line: &Line| line.as_chunks().0.iter().fold(0, |bits, word| bits | u64::from_ne_bytes(*word)) != 0;
    let mask = page.as_chunks().0.iter().rev().fold(0, |mask, line| mask << 1 | u64::from(has_content(line)));
    Some(mask).filter(|mask| mask.count_ones() <= MAX_SPARSE_LINES)
}

fn get_mask_below(line_count: usize) -> u64 {
    !u64::MAX.unbounded_shl(line_count as u32)
}

fn iterate_set_bits(mut mask: u64) -> impl Iterator<Item = usize> {
    (0..mask.count_ones()).map(move |_| {
        let index = mask.trailing_zeros() as usize;
        mask &= mask - 1;
        index
    })
}

impl ResidentPage {
    pub fn copy_page(page_index: u32, page: &Page) -> Self {
        match find_sparse_mask(page_index, page) {
            Some(line_mask) => Self::copy_lines(page, line_mask),
            None => Self::wrap_frame(copy_to_frame(page)),
        }
    }

    pub fn from_frame(page_index: u32, frame: Frame) -> Self {
        match find_sparse_mask(page_index, &frame) {
            Some(line_mask) => Self::copy_lines(&frame, line_mask),
            None => Self::wrap_frame(frame),
        }
    }

    fn wrap_frame(frame: Frame) -> Self {
        Self { lines: frame.into_raw().cast(), line_mask: FRAME_MASK }
    }

    fn copy_lines(page: &Page, line_mask: u64) -> Self {
        Self::wrap_lines(
            iterate_set_bits(line_mask).map(|index| page.as_chunks().0[index]).collect(),
            line_mask,
        )
    }

    fn wrap_lines(lines: Box<[Line]>, line_mask: u64) -> Self {
        assert!(lines.len() == line_mask.count_ones() as usize && line_mask != FRAME_MASK);
        Self { lines: NonNull::from(Box::leak(lines)).cast(), line_mask }
    }

    fn get_line_pointer(&self) -> *mut [Line] {
        ptr::slice_from_raw_parts_mut(self.lines.as_ptr(), self.line_mask.count_ones() as usize)
    }

    pub fn get_memory_bytes(&self) -> u64 {
        u64::from(self.line_mask.count_ones()) * LINE_BYTES as u64
    }

    fn get_lines(&self) -> &[Line] {
        // SAFETY: Both representations own one line for each set bit.
        unsafe { &*self.get_line_pointer() }
    }

    pub fn read_content<T>(&self, reader: impl FnOnce(&Page) -> T) -> T {
        if self.line_mask == FRAME_MASK {
            // SAFETY: The pointer is that of a frame.
            return reader(unsafe { self.lines.cast().as_ref() });
        }
        let mut page = ZERO_PAGE;
        for (index, line) in iterate_set_bits(self.line_mask).zip(self.get_lines()) {
            page.as_chunks_mut().0[index] = *line;
        }
        reader(&page)
    }

    /// Takes time in proportion to the delta, unless the page needs more lines. Lines that become zero stay.
    pub fn apply_delta(&mut self, delta: &PageDelta<'_>) -> Result<(), DeltaError> {
        if self.line_mask == FRAME_MASK {
            // SAFETY: The pointer is that of a frame, and `self` is borrowed exclusively.
            return delta.apply_unverified(unsafe { self.lines.cast::<Page>().as_mut() });
        }
        let mut line_mask = self.line_mask;
        delta.visit_ranges(|range, _| {
            line_mask |=
                get_mask_below(range.end.div_ceil(LINE_BYTES)) & !get_mask_below(range.start / LINE_BYTES)
        })?;
        if delta.has_zero_base || line_mask.count_ones() > MAX_SPARSE_LINES {
            let mut page = self.read_content(|page| *page);
            delta.apply_unverified(&mut page)?;
            *self = Self::copy_page(delta.page_index, &page);
            return Ok(());
        }
        if line_mask != self.line_mask {
            let mut old_lines = self.get_lines().iter();
            let copy_line = |index| {
                *(self.line_mask >> index & 1 == 1)
                    .then(|| old_lines.next())
                    .flatten()
                    .unwrap_or(&[0; LINE_BYTES])
            };
            *self = Self::wrap_lines(iterate_set_bits(line_mask).map(copy_line).collect(), line_mask);
        }
        // SAFETY: The value owns one line for each set bit, and is borrowed exclusively.
        let bytes = unsafe { &mut *self.get_line_pointer() }.as_flattened_mut();
        delta.visit_ranges(|range, new_bytes| {
            let preceding_count =
                (line_mask & get_mask_below(range.start / LINE_BYTES)).count_ones() as usize;
            let start = preceding_count * LINE_BYTES + range.start % LINE_BYTES;
            bytes[start..start + range.len()].copy_from_slice(new_bytes);
        })
    }
}

impl Drop for ResidentPage {
    fn drop(&mut self) {
        // SAFETY: The mask says where the pointer came from, and it is not used again.
        unsafe {
            if self.line_mask == FRAME_MASK {
                drop(Frame::from_raw(self.lines.cast()));
            } else {
                drop(Box::from_raw(self.get_line_pointer()));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use pindb_protocol::page_delta::{DeltaBuilder, iterate_deltas};
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_page_has_its_content_after_each_write(
            page_index in 0..2 * SMALL_TABLE_PAGES,
            writes in vec((0..PAGE_BYTES, prop_oneof![0..4_usize, 0..PAGE_BYTES], 0..3_u8, 0..10), 1..40),
        ) {
            let (mut expected, mut resident) = (ZERO_PAGE, ResidentPage::copy_page(page_index, &ZERO_PAGE));
            for (offset, length, value, base_selector) in writes {
                let (old_page, mut builder) = (expected, DeltaBuilder::default());
                expected[offset..PAGE_BYTES.min(offset + length)].fill(value);
                builder.add_page(page_index, Some(&old_page).filter(|_| base_selector > 0), &expected);
                resident.apply_delta(&iterate_deltas(&builder.finish()).next().unwrap().unwrap()).unwrap();
                let copy = ResidentPage::from_frame(page_index, copy_to_frame(&expected));
                prop_assert!(resident.read_content(|page| *page == expected));
                prop_assert!(copy.read_content(|page| *page == expected));

                let used_lines = expected.chunks(LINE_BYTES).filter(|line| line.iter().any(|&byte| byte != 0)).count();
                let is_sparse = page_index < SMALL_TABLE_PAGES && used_lines <= MAX_SPARSE_LINES as usize;
                let expected_bytes = if is_sparse { used_lines * LINE_BYTES } else { PAGE_BYTES };
                prop_assert_eq!(copy.get_memory_bytes(), expected_bytes as u64);
            }
        }
    }
}
