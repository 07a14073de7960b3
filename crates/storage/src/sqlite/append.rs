//! Appends a row to an internal table without a statement, in the record format of <https://sqlite.org/fileformat2.html>.

use std::ffi::{CStr, c_int};
use std::ops::RangeInclusive;

use pindb_sqlite::sqlite3_append_row;
use rusqlite::types::ValueRef;
use rusqlite::{Connection, ffi};

use super::{MAX_VALUE_BYTES, create_sql_error};

/// The sizes of the integers with the serial types 1 to 6.
const INTEGER_SIZES: [usize; 6] = [1, 2, 3, 4, 6, 8];
/// With at most this many values, the size of a record's header fits one byte.
const MAX_VALUE_COUNT: usize = 24;

fn append_varint(output: &mut Vec<u8>, value: usize) {
    for group_index in (0..=value.max(1).ilog2() / 7).rev() {
        output.push((value >> (7 * group_index)) as u8 & 0x7f | u8::from(group_index > 0) << 7);
    }
}

/// Passes the serial type and the bytes of `value` to `visitor`.
fn visit_encoding(value: ValueRef<'_>, visitor: impl FnOnce(usize, &[u8])) {
    match value {
        ValueRef::Null => visitor(0, &[]),
        ValueRef::Integer(value @ 0..=1) => visitor(8 + value as usize, &[]),
        ValueRef::Integer(value) => {
            let bit_count = 65 - (value ^ value >> 63).leading_zeros() as usize;
            let index = INTEGER_SIZES.partition_point(|size| 8 * size < bit_count);
            visitor(index + 1, &value.to_be_bytes()[8 - INTEGER_SIZES[index]..])
        }
        ValueRef::Real(value) => visitor(7, &value.to_be_bytes()),
        ValueRef::Blob(bytes) => visitor(12 + 2 * bytes.len(), bytes),
        ValueRef::Text(bytes) => visitor(13 + 2 * bytes.len(), bytes),
    }
}

/// The record has a NULL before `values`, for the column that is the rowid.
fn encode_record(values: &[ValueRef<'_>]) -> rusqlite::Result<Vec<u8>> {
    assert!(values.len() <= MAX_VALUE_COUNT, "a record cannot have {} values", values.len());
    let mut content_bytes = 0;
    values.iter().for_each(|value| visit_encoding(*value, |_, bytes| content_bytes += bytes.len()));
    let max_record_bytes = 2 + 5 * values.len() + content_bytes;
    if max_record_bytes > MAX_VALUE_BYTES {
        return Err(create_sql_error(ffi::SQLITE_TOOBIG, "string or blob too big"));
    }
    let mut record = Vec::with_capacity(max_record_bytes);
    record.extend([0, 0]);
    values
        .iter()
        .for_each(|value| visit_encoding(*value, |serial_type, _| append_varint(&mut record, serial_type)));
    record[0] = record.len() as u8;
    values.iter().for_each(|value| visit_encoding(*value, |_, bytes| record.extend_from_slice(bytes)));
    Ok(record)
}

/// Returns the table's rowids, of which the last is the new one. After an error, the transaction must not commit.
pub(super) fn append_row(
    connection: &Connection,
    table: &CStr,
    values: &[ValueRef<'_>],
) -> rusqlite::Result<RangeInclusive<i64>> {
    let (record, mut row_ids) = (encode_record(values)?, [0; 2]);
    let (column_count, record_bytes) = (1 + values.len() as c_int, record.len() as c_int);
    // SAFETY: The connection is open, `record` has `record_bytes` bytes, and `row_ids` is valid for a write.
    let code = unsafe {
        sqlite3_append_row(
            connection.handle(),
            table.as_ptr(),
            column_count,
            record.as_ptr(),
            record_bytes,
            &raw mut row_ids,
        )
    };
    if code != ffi::SQLITE_OK {
        return Err(create_sql_error(code, format!("cannot append a row to {table:?}: result code {code}")));
    }
    Ok(row_ids[0]..=row_ids[1])
}
