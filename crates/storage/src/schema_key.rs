//! Decides which databases may share a SQLite connection.
//!
//! The key comes from a direct walk of the `sqlite_schema` b-tree (<https://sqlite.org/fileformat2.html>).
//! A query would make SQLite parse the schema, which is the cost that sharing a connection avoids.

use std::hash::{BuildHasher, RandomState};

use pindb_protocol::PAGE_BYTES;
use pindb_protocol::page_delta::Page;

use crate::Database;
use crate::error::{Result, StorageError};
use crate::layout::Layout;
use crate::sqlite::tokenize_sql;

const FILE_HEADER_BYTES: usize = 100;
const INTERIOR_TABLE_PAGE: u8 = 5;
const LEAF_TABLE_PAGE: u8 = 13;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SchemaKey {
    /// A keyed hash of everything from which SQLite builds its in-memory schema, root pages included.
    Shared([u64; 2]),
    /// A connection would keep data of this database in memory: statistics, or the state of a virtual table
    /// other than FTS5.
    Dedicated,
}

pub(crate) fn compute_schema_key(
    database: &Database,
    layout: Layout,
    hasher: &RandomState,
) -> Result<SchemaKey> {
    let mut reader = SchemaReader {
        database,
        layout,
        remaining_pages: layout.file_page_count,
        content: Vec::with_capacity(PAGE_BYTES),
    };
    let mut page_numbers = if layout.file_page_count == 0 { Vec::new() } else { vec![1] };
    while let Some(page_number) = page_numbers.pop() {
        if reader.read_tree_page(page_number, &mut page_numbers)? == Sharing::Forbidden {
            return Ok(SchemaKey::Dedicated);
        }
    }
    Ok(SchemaKey::Shared([0_u8, 1].map(|half| hasher.hash_one((half, &reader.content)))))
}

#[derive(PartialEq)]
enum Sharing {
    Allowed,
    Forbidden,
}

struct SchemaReader<'a> {
    database: &'a Database,
    layout: Layout,
    /// Ends the walk if pages form a cycle.
    remaining_pages: u32,
    content: Vec<u8>,
}

impl SchemaReader<'_> {
    fn load_page(&mut self, page_number: usize) -> Result<Page> {
        self.remaining_pages = self.remaining_pages.checked_sub(1).ok_or_else(create_malformed_error)?;
        if !(1..=self.layout.file_page_count as usize).contains(&page_number) {
            return Err(create_malformed_error());
        }
        self.database.read_page(self.layout.file_start + page_number as u32 - 1, |page, _| *page)
    }

    fn read_tree_page(&mut self, page_number: usize, children: &mut Vec<usize>) -> Result<Sharing> {
        let page = self.load_page(page_number)?;
        let mut header = &page[..];
        if page_number == 1 {
            // The schema cookie, schema format, default cache size, auto-vacuum mode and text encoding.
            self.content.extend_from_slice(&page[40..60]);
            header = &page[FILE_HEADER_BYTES..];
        }
        let (page_type, cell_count) = (header[0], read_integer(&mut &header[3..], 2)?);
        let mut cell_pointers = &header[8..];
        match page_type {
            INTERIOR_TABLE_PAGE => children.push(read_integer(&mut cell_pointers, 4)?),
            LEAF_TABLE_PAGE => {}
            _ => return Err(create_malformed_error()),
        }
        for _ in 0..cell_count {
            let mut cell =
                page.get(read_integer(&mut cell_pointers, 2)?..).ok_or_else(create_malformed_error)?;
            if page_type == INTERIOR_TABLE_PAGE {
                children.push(read_integer(&mut cell, 4)?);
            } else if classify_row(self.read_row(cell)?)? == Sharing::Forbidden {
                return Ok(Sharing::Forbidden);
            }
        }
        Ok(Sharing::Allowed)
    }

    /// Appends the row's size, rowid and record to `content`, and returns the record.
    fn read_row(&mut self, mut cell: &[u8]) -> Result<&[u8]> {
        const MAX_LOCAL_BYTES: usize = PAGE_BYTES - 35;
        const MIN_LOCAL_BYTES: usize = (PAGE_BYTES - 12) * 32 / 255 - 23;

        let (record_bytes, rowid) = (read_varint(&mut cell)?, read_varint(&mut cell)?);
        self.content.extend([record_bytes, rowid].map(usize::to_le_bytes).as_flattened());
        let local_bytes = if record_bytes <= MAX_LOCAL_BYTES {
            record_bytes
        } else {
            let remainder = MIN_LOCAL_BYTES + (record_bytes - MIN_LOCAL_BYTES) % (PAGE_BYTES - 4);
            if remainder <= MAX_LOCAL_BYTES { remainder } else { MIN_LOCAL_BYTES }
        };
        let record_start = self.content.len();
        self.content.extend_from_slice(read_bytes(&mut cell, local_bytes)?);
        let mut remaining_bytes = record_bytes - local_bytes;
        let mut overflow_page_number = if remaining_bytes > 0 { read_integer(&mut cell, 4)? } else { 0 };
        while remaining_bytes > 0 {
            let page = self.load_page(overflow_page_number)?;
            let mut payload = &page[..];
            overflow_page_number = read_integer(&mut payload, 4)?;
            let payload = &payload[..remaining_bytes.min(payload.len())];
            self.content.extend_from_slice(payload);
            remaining_bytes -= payload.len();
        }
        Ok(&self.content[record_start..])
    }
}

/// `record` has the columns type, name, tbl_name, rootpage and sql.
fn classify_row(record: &[u8]) -> Result<Sharing> {
    let mut serial_types = record;
    let mut values = record.get(read_varint(&mut serial_types)?..).ok_or_else(create_malformed_error)?;
    let mut read_column = || match read_varint(&mut serial_types)? {
        integer_bytes @ 0..=4 => read_bytes(&mut values, integer_bytes),
        serial_type => read_bytes(&mut values, serial_type.saturating_sub(12) / 2),
    };
    let (kind, name, _, root_page) = (read_column()?, read_column()?, read_column()?, read_column()?);
    let is_virtual_table = kind.eq_ignore_ascii_case(b"table") && root_page.iter().all(|&byte| byte == 0);
    let is_statistics_table =
        name.get(..11).is_some_and(|prefix| prefix.eq_ignore_ascii_case(b"sqlite_stat"));
    let keeps_data = is_statistics_table || (is_virtual_table && !is_fts5_table(read_column()?));
    Ok(if keeps_data { Sharing::Forbidden } else { Sharing::Allowed })
}

/// FTS5 forgets what it has read whenever SQLite's page cache is reset. SQLite stores `sql` in the form
/// `CREATE VIRTUAL TABLE name USING module`, without a schema name or `IF NOT EXISTS`.
fn is_fts5_table(sql: &[u8]) -> bool {
    let sql = String::from_utf8_lossy(sql).to_ascii_lowercase();
    let tokens: Vec<_> = tokenize_sql(&sql).take(6).collect();
    matches!(tokens[..], ["create", "virtual", "table", _, "using", "fts5" | "fts5vocab"])
}

fn read_bytes<'a>(input: &mut &'a [u8], byte_count: usize) -> Result<&'a [u8]> {
    input.split_off(..byte_count).ok_or_else(create_malformed_error)
}

fn read_integer(input: &mut &[u8], byte_count: usize) -> Result<usize> {
    Ok(read_bytes(input, byte_count)?.iter().fold(0, |value, &byte| value << 8 | usize::from(byte)))
}

fn read_varint(input: &mut &[u8]) -> Result<usize> {
    let mut value = 0;
    for _ in 0..8 {
        let byte = read_integer(input, 1)?;
        value = value << 7 | byte & 0x7f;
        if byte < 0x80 {
            return Ok(value);
        }
    }
    Ok(value << 8 | read_integer(input, 1)?)
}

fn create_malformed_error() -> StorageError {
    StorageError::Corrupt("the sqlite_schema table is malformed".into())
}
