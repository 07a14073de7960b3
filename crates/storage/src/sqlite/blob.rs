//! Access without a statement to tables that consist of an `INTEGER PRIMARY KEY` and a blob.

use std::ffi::{CStr, c_int, c_void};

use pindb_sqlite::{sqlite3_read_blob_row, sqlite3_write_blob_row};
use rusqlite::{Connection, ffi};

use super::create_sql_error;

/// Receives a rowid and a blob.
type BlobReader<'a> = &'a mut dyn FnMut(i64, &[u8]);

#[derive(Clone, Copy, Debug)]
pub struct BlobLocation<'a> {
    pub table: &'a CStr,
    pub row_id: i64,
    pub offset: u32,
}

fn check_result_code(code: c_int, table: &CStr, row_id: i64) -> rusqlite::Result<()> {
    if code == ffi::SQLITE_OK {
        return Ok(());
    }
    Err(create_sql_error(code, format!("cannot access row {row_id} of {table:?}: result code {code}")))
}

/// `reader` must not use `connection`.
pub(super) fn read_blob(
    connection: &Connection,
    table: &CStr,
    max_row_id: i64,
    mut reader: BlobReader<'_>,
) -> rusqlite::Result<()> {
    unsafe extern "C" fn call_reader(reader: *mut c_void, row_id: i64, bytes: *const u8, byte_count: usize) {
        // SAFETY: `reader` is the context that `read_blob` passes, and the bytes stay valid during the call.
        unsafe { (*reader.cast::<BlobReader<'_>>())(row_id, std::slice::from_raw_parts(bytes, byte_count)) }
    }
    let context = (&raw mut reader).cast();
    // SAFETY: The connection is open, and `reader` outlives the call.
    let code = unsafe {
        sqlite3_read_blob_row(connection.handle(), table.as_ptr(), max_row_id, call_reader, context)
    };
    check_result_code(code, table, max_row_id)
}

pub(super) fn write_blob(
    connection: &Connection,
    location: BlobLocation<'_>,
    bytes: &[u8],
) -> rusqlite::Result<()> {
    let (BlobLocation { table, row_id, offset }, byte_count) = (location, bytes.len() as u32);
    // SAFETY: The connection is open, and `bytes` has at least `byte_count` bytes.
    let code = unsafe {
        sqlite3_write_blob_row(
            connection.handle(),
            table.as_ptr(),
            row_id,
            offset,
            bytes.as_ptr(),
            byte_count,
        )
    };
    check_result_code(code, table, row_id)
}
