//! Parses a b-tree page, as section 1.6 of SQLite's file format describes it. `None` means a malformed page.

use std::ops::Range;

use pindb_protocol::PAGE_BYTES;
use pindb_protocol::page_delta::Page;

const INDEX_INTERIOR: u8 = 2;
const TABLE_INTERIOR: u8 = 5;
const INDEX_LEAF: u8 = 10;
const TABLE_LEAF: u8 = 13;

const FILE_HEADER_BYTES: usize = 100;
/// An overflow page starts with the number of the next one.
pub(crate) const LINK_BYTES: usize = 4;
pub(crate) const OVERFLOW_PAYLOAD_BYTES: usize = PAGE_BYTES - LINK_BYTES;
const MIN_LOCAL_BYTES: usize = (PAGE_BYTES - 12) * 32 / 255 - 23;
const MAX_LOCAL_INDEX_BYTES: usize = (PAGE_BYTES - 12) * 64 / 255 - 23;
const MAX_LOCAL_TABLE_BYTES: usize = PAGE_BYTES - 35;

fn read_u16(page: &Page, offset: usize) -> Option<usize> {
    Some(u16::from_be_bytes(*page.get(offset..)?.first_chunk()?).into())
}

pub(crate) fn read_u32(page: &Page, offset: usize) -> Option<u32> {
    Some(u32::from_be_bytes(*page.get(offset..)?.first_chunk()?))
}

fn read_varint(page: &Page, offset: &mut usize) -> Option<usize> {
    let mut value = 0;
    for (index, &byte) in page.get(*offset..)?.iter().enumerate() {
        value =
            if index < 8 { value << 7 | usize::from(byte & 0x7f) } else { value << 8 | usize::from(byte) };
        if byte < 0x80 || index == 8 {
            *offset += index + 1;
            return Some(value);
        }
    }
    None
}

fn encode_varint(value: u64) -> Vec<u8> {
    // A ninth byte has eight bits of the value.
    let (last_bits, byte_count) = match value >> 56 {
        0 => (7, (u64::BITS - value.leading_zeros()).div_ceil(7).max(1)),
        _ => (8, 9),
    };
    let leading_bytes =
        (0..byte_count - 1).rev().map(|index| (value >> (last_bits + 7 * index)) as u8 | 0x80);
    leading_bytes.chain([(value & ((1 << last_bits) - 1)) as u8]).collect()
}

/// A cell of a table's interior page. No rowid in the subtree of `child_page` exceeds `row_id`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Divider {
    pub child_page: u32,
    pub row_id: i64,
}

/// The last entry of a table's page.
#[derive(Clone, Copy)]
pub(crate) enum LastEntry {
    RowId(i64),
    ChildPage(u32),
}

/// Replaces the cells of a table's interior page with as many `dividers`, and zeroes the remaining space.
pub(crate) fn write_dividers(page_index: u32, page: &mut Page, dividers: &[Divider]) -> Option<()> {
    let btree = BtreePage::parse(page_index, page)?;
    let (header_offset, pointers) = (btree.header_offset, btree.get_pointer_range()?);
    page.get_mut(pointers.start..)?.fill(0);
    let mut offset = PAGE_BYTES;
    for (pointer, divider) in pointers.clone().step_by(2).zip(dividers) {
        let cell = [&divider.child_page.to_be_bytes()[..], &encode_varint(divider.row_id as u64)].concat();
        offset = offset.checked_sub(cell.len()).filter(|&offset| offset >= pointers.end)?;
        page[offset..][..cell.len()].copy_from_slice(&cell);
        page[pointer..][..2].copy_from_slice(&(offset as u16).to_be_bytes());
    }
    // The page has neither freeblocks nor fragments now.
    page[header_offset + 1..][..2].fill(0);
    page[header_offset + 5..][..2].copy_from_slice(&(offset as u16).to_be_bytes());
    page[header_offset + 7] = 0;
    Some(())
}

/// The record of one cell.
pub(crate) struct Payload {
    /// The part that is on the b-tree page.
    local_range: Range<usize>,
    pub overflow_bytes: usize,
    /// 0 if the record has no overflow page.
    pub first_overflow_page: u32,
}

pub(crate) struct BtreePage<'a> {
    page: &'a Page,
    header_offset: usize,
    kind: u8,
}

impl<'a> BtreePage<'a> {
    /// Returns `None` for an overflow page. Its first byte is the highest of a page number, which is below 2 in a
    /// file of less than 128 GiB. `page` must not be on the freelist.
    pub fn parse(page_index: u32, page: &'a Page) -> Option<Self> {
        let header_offset = if page_index == 0 { FILE_HEADER_BYTES } else { 0 };
        let kind = page[header_offset];
        [INDEX_INTERIOR, TABLE_INTERIOR, INDEX_LEAF, TABLE_LEAF].contains(&kind).then_some(Self {
            page,
            header_offset,
            kind,
        })
    }

    pub fn is_leaf(&self) -> bool {
        self.kind >= INDEX_LEAF
    }

    fn get_pointer_range(&self) -> Option<Range<usize>> {
        let start = self.header_offset + if self.is_leaf() { 8 } else { 12 };
        Some(start..start + 2 * read_u16(self.page, self.header_offset + 3)?)
    }

    fn map_cells<T>(&self, parse_cell: impl Fn(usize) -> Option<T>) -> Option<Vec<T>> {
        self.get_pointer_range()?
            .step_by(2)
            .map(|pointer| parse_cell(read_u16(self.page, pointer)?))
            .collect()
    }

    /// The page numbers of an interior page's children.
    pub fn list_children(&self) -> Option<Vec<u32>> {
        let mut children = self.map_cells(|offset| read_u32(self.page, offset))?;
        children.push(read_u32(self.page, self.header_offset + 8)?);
        Some(children)
    }

    /// Empty unless this is a table's interior page.
    pub fn list_dividers(&self) -> Option<Vec<Divider>> {
        if self.kind != TABLE_INTERIOR {
            return Some(Vec::new());
        }
        self.map_cells(|offset| {
            let row_id = read_varint(self.page, &mut (offset + LINK_BYTES))? as i64;
            Some(Divider { child_page: read_u32(self.page, offset)?, row_id })
        })
    }

    /// Also returns `None` for an index page and for an empty leaf, which only a root can be.
    pub fn read_last_entry(&self) -> Option<LastEntry> {
        match self.kind {
            TABLE_INTERIOR => read_u32(self.page, self.header_offset + 8).map(LastEntry::ChildPage),
            TABLE_LEAF => {
                let mut offset = read_u16(self.page, self.get_pointer_range()?.step_by(2).next_back()?)?;
                let _total_bytes = read_varint(self.page, &mut offset)?;
                Some(LastEntry::RowId(read_varint(self.page, &mut offset)? as i64))
            }
            _ => None,
        }
    }

    pub fn list_payloads(&self) -> Option<Vec<Payload>> {
        match self.kind {
            TABLE_INTERIOR => Some(Vec::new()),
            INDEX_INTERIOR => self.map_cells(|offset| self.parse_payload(offset + LINK_BYTES)),
            _ => self.map_cells(|offset| self.parse_payload(offset)),
        }
    }

    fn parse_payload(&self, mut offset: usize) -> Option<Payload> {
        let total_bytes = read_varint(self.page, &mut offset).filter(|&bytes| bytes <= i32::MAX as usize)?;
        let mut max_local_bytes = MAX_LOCAL_INDEX_BYTES;
        if self.kind == TABLE_LEAF {
            let _row_id = read_varint(self.page, &mut offset)?;
            max_local_bytes = MAX_LOCAL_TABLE_BYTES;
        }
        let filling_bytes =
            MIN_LOCAL_BYTES + total_bytes.saturating_sub(MIN_LOCAL_BYTES) % OVERFLOW_PAYLOAD_BYTES;
        let local_bytes = [total_bytes, filling_bytes]
            .into_iter()
            .find(|&bytes| bytes <= max_local_bytes)
            .unwrap_or(MIN_LOCAL_BYTES);
        let (local_range, overflow_bytes) = (offset..offset + local_bytes, total_bytes - local_bytes);
        let first_overflow_page = if overflow_bytes > 0 { read_u32(self.page, local_range.end)? } else { 0 };
        Some(Payload { local_range, overflow_bytes, first_overflow_page })
    }

    /// The unallocated region, and each freeblock after its header.
    pub fn list_unused_ranges(&self) -> Option<Vec<Range<usize>>> {
        let mut ranges = Vec::new();
        ranges.push(self.get_pointer_range()?.end..read_u16(self.page, self.header_offset + 5)?);
        let mut offset = read_u16(self.page, self.header_offset + 1)?;
        while offset != 0 {
            ranges.push(offset + 4..offset + read_u16(self.page, offset + 2)?);
            offset = read_u16(self.page, offset).filter(|&next| next == 0 || next > offset)?;
        }
        Some(ranges)
    }

    /// The part of this page that holds the last column of `payload`, if that is a blob or a text.
    pub fn locate_last_column(&self, payload: &Payload) -> Option<Range<usize>> {
        let Range { start, end } = payload.local_range;
        let (mut offset, mut serial_type) = (start, 0);
        let header_end = start.checked_add(read_varint(self.page, &mut offset)?)?;
        while offset < header_end {
            serial_type = read_varint(self.page, &mut offset)?;
        }
        let column_bytes = serial_type.saturating_sub(12) / 2;
        Some(end.checked_sub(column_bytes.checked_sub(payload.overflow_bytes)?)?..end)
    }
}
