//! Encodes HPACK (RFC 7541) without the Huffman code. A full dynamic table is cleared, so no entry is ever evicted.

use crate::header_decoder::{ENTRY_OVERHEAD_BYTES, MAX_TABLE_BYTES, STATIC_ENTRY_COUNT};

/// The part of a field that later blocks are expected to repeat.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Indexing {
    Name,
    NameAndValue,
}

pub(crate) struct HeaderEncoder {
    /// The names and values of the dynamic table, oldest first.
    text: Vec<u8>,
    /// The lengths of each entry's name and value in `text`.
    lengths: Vec<(u16, u16)>,
    max_table_bytes: usize,
    needs_clearing: bool,
}

/// The fields of one message. Pseudo-headers must be added first.
pub struct HeaderBlock<'a> {
    encoder: &'a mut HeaderEncoder,
    output: &'a mut Vec<u8>,
}

fn write_integer(output: &mut Vec<u8>, flags: u8, prefix_mask: u8, value: usize) {
    let Some(mut rest) = value.checked_sub(prefix_mask.into()) else {
        return output.push(flags | value as u8);
    };
    output.push(flags | prefix_mask);
    while rest >= 0x80 {
        output.push(0x80 | rest as u8);
        rest >>= 7;
    }
    output.push(rest as u8);
}

fn write_string(output: &mut Vec<u8>, bytes: &[u8]) {
    write_integer(output, 0, 0x7f, bytes.len());
    output.extend_from_slice(bytes);
}

impl HeaderEncoder {
    pub fn new() -> Self {
        Self {
            text: Vec::new(),
            lengths: Vec::new(),
            max_table_bytes: MAX_TABLE_BYTES,
            needs_clearing: false,
        }
    }

    pub fn set_max_table_bytes(&mut self, peer_limit: usize) {
        self.max_table_bytes = peer_limit.min(MAX_TABLE_BYTES);
        self.needs_clearing = true;
    }

    pub fn start_block<'a>(&'a mut self, output: &'a mut Vec<u8>) -> HeaderBlock<'a> {
        if std::mem::take(&mut self.needs_clearing) {
            self.text.clear();
            self.lengths.clear();
            for table_bytes in [0, self.max_table_bytes] {
                write_integer(output, 0x20, 0x1f, table_bytes);
            }
        }
        HeaderBlock { encoder: self, output }
    }
}

impl HeaderBlock<'_> {
    #[inline]
    pub fn add_field(&mut self, name: &str, value: &[u8], indexing: Indexing) {
        let HeaderEncoder { text, lengths, .. } = &*self.encoder;
        let (mut name_index, mut end) = (0, 0);
        for (position, &(name_bytes, value_bytes)) in lengths.iter().enumerate() {
            let (start, value_start) = (end, end + usize::from(name_bytes));
            end = value_start + usize::from(value_bytes);
            if usize::from(name_bytes) == name.len() && text[start..value_start] == *name.as_bytes() {
                name_index = STATIC_ENTRY_COUNT + lengths.len() - position;
                if indexing == Indexing::Name {
                    break;
                } else if text[value_start..end] == *value {
                    return write_integer(self.output, 0x80, 0x7f, name_index);
                }
            }
        }
        self.add_literal(name_index, name.as_bytes(), value, indexing);
    }

    /// `name_index` is 0 if the table does not have `name`.
    fn add_literal(&mut self, name_index: usize, name: &[u8], value: &[u8], indexing: Indexing) {
        let Self { encoder, output } = self;
        let entry_bytes = name.len() + value.len() + ENTRY_OVERHEAD_BYTES;
        let is_useful = (indexing == Indexing::NameAndValue || name_index == 0)
            && entry_bytes <= encoder.max_table_bytes / 2;
        let table_bytes = encoder.text.len() + encoder.lengths.len() * ENTRY_OVERHEAD_BYTES;
        if is_useful && table_bytes + entry_bytes <= encoder.max_table_bytes {
            encoder.text.extend(name.iter().chain(value));
            encoder.lengths.push((name.len() as u16, value.len() as u16));
            write_integer(output, 0x40, 0x3f, name_index);
        } else {
            encoder.needs_clearing |= is_useful;
            write_integer(output, 0, 0x0f, name_index);
        }
        if name_index == 0 {
            write_string(output, name);
        }
        write_string(output, value);
    }
}
