//! Decodes HPACK (RFC 7541). The tables hold parsed fields, so an indexed field needs no parsing and no allocation.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::sync::LazyLock;

use crate::head::{Field, FieldName, Head};
use crate::{SessionConfig, huffman};

/// The default of `SETTINGS_HEADER_TABLE_SIZE`, and the most that is used in either direction.
pub(crate) const MAX_TABLE_BYTES: usize = 4096;
pub(crate) const ENTRY_OVERHEAD_BYTES: usize = 32;
pub(crate) const STATIC_ENTRY_COUNT: usize = 61;

static STATIC_TABLE: LazyLock<Vec<Entry>> = LazyLock::new(|| {
    let table = httlib_hpack::table::Table::default();
    let fields = (1..=STATIC_ENTRY_COUNT as u32).map(|index| table.get(index).expect("the index is static"));
    fields.map(|(name, value)| Entry::new(FieldName::parse(name), name.len(), value)).collect()
});

struct Entry {
    name: FieldName,
    field: Option<Field>,
    name_bytes: usize,
    size_bytes: usize,
}

impl Entry {
    fn new(name: FieldName, name_bytes: usize, value: &[u8]) -> Self {
        let size_bytes = name_bytes + value.len() + ENTRY_OVERHEAD_BYTES;
        Self { field: name.parse_value(value), name, name_bytes, size_bytes }
    }
}

pub(crate) struct HeaderDecoder {
    /// The newest entry is first.
    entries: VecDeque<Entry>,
    table_bytes: usize,
    max_table_bytes: usize,
}

fn read_integer(input: &mut &[u8], prefix_mask: u8) -> Option<usize> {
    let mut value = usize::from(input.split_off_first()? & prefix_mask);
    if value < usize::from(prefix_mask) {
        return Some(value);
    }
    for shift in [0, 7, 14, 21] {
        let byte = *input.split_off_first()?;
        value += usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

fn read_string<'a>(input: &mut &'a [u8]) -> Option<Cow<'a, [u8]>> {
    let is_huffman_coded = *input.first()? >= 0x80;
    let length = read_integer(input, 0x7f)?;
    let bytes = input.split_off(..length)?;
    if is_huffman_coded { huffman::decode_string(bytes).map(Cow::Owned) } else { Some(bytes.into()) }
}

impl HeaderDecoder {
    pub fn new() -> Self {
        Self { entries: VecDeque::new(), table_bytes: 0, max_table_bytes: MAX_TABLE_BYTES }
    }

    /// Returns `None` if `block` is not valid HPACK, after which the table is unusable.
    pub fn decode_block(&mut self, mut block: &[u8], config: &SessionConfig) -> Option<Head> {
        let (mut head, mut list_bytes) = (Head::default(), 0);
        let is_kept = |name: &FieldName, list_bytes: usize| match (name, config.kept_headers) {
            _ if list_bytes > config.max_header_bytes => false,
            (FieldName::Header(name), Some(kept_headers)) => kept_headers.contains(&name.as_str()),
            _ => true,
        };
        while let Some(&first_byte) = block.first() {
            match first_byte {
                0x80.. => {
                    let entry = self.get_entry(read_integer(&mut block, 0x7f)?)?;
                    list_bytes += entry.size_bytes;
                    if is_kept(&entry.name, list_bytes) {
                        head.add_field(entry.field.clone());
                    }
                }
                0x20..0x40 => {
                    self.max_table_bytes = read_integer(&mut block, 0x1f)
                        .filter(|size| *size <= MAX_TABLE_BYTES && list_bytes == 0)?;
                    self.evict_entries();
                }
                _ => {
                    let is_inserted = first_byte >= 0x40;
                    let (name, name_bytes) =
                        match read_integer(&mut block, if is_inserted { 0x3f } else { 0x0f })? {
                            0 => read_string(&mut block)
                                .map(|name| (Cow::Owned(FieldName::parse(&name)), name.len()))?,
                            index => self
                                .get_entry(index)
                                .map(|entry| (Cow::Borrowed(&entry.name), entry.name_bytes))?,
                        };
                    let value = read_string(&mut block)?;
                    list_bytes += name_bytes + value.len() + ENTRY_OVERHEAD_BYTES;
                    if is_kept(&name, list_bytes) {
                        head.add_field(name.parse_value(&value));
                    }
                    if is_inserted {
                        let entry = Entry::new(name.into_owned(), name_bytes, &value);
                        self.table_bytes += entry.size_bytes;
                        self.entries.push_front(entry);
                        self.evict_entries();
                    }
                }
            }
        }
        head.is_too_large |= list_bytes > config.max_header_bytes;
        Some(head)
    }

    fn get_entry(&self, index: usize) -> Option<&Entry> {
        match index.checked_sub(STATIC_ENTRY_COUNT + 1) {
            Some(dynamic_index) => self.entries.get(dynamic_index),
            None => STATIC_TABLE.get(index.checked_sub(1)?),
        }
    }

    fn evict_entries(&mut self) {
        while let Some(entry) = self.entries.pop_back_if(|_| self.table_bytes > self.max_table_bytes) {
            self.table_bytes -= entry.size_bytes;
        }
    }
}
