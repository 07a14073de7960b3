//! Incremental blob writes.

use std::ffi::{CStr, c_int};

use rusqlite::{Connection, ffi};

use super::create_sql_error;

#[derive(Clone, Copy, Debug)]
pub struct BlobLocation<'a> {
    pub table: &'a CStr,
    pub column: &'a CStr,
    pub row_id: i64,
    pub offset: usize,
}

impl BlobLocation<'_> {
    pub(super) fn write_bytes(self, connection: &Connection, bytes: &[u8]) -> rusqlite::Result<()> {
        let (schema, table, column) = (c"main".as_ptr(), self.table.as_ptr(), self.column.as_ptr());
        let mut blob = std::ptr::null_mut();
        // SAFETY: The connection is open. A failed open leaves a null handle, which the other two functions accept.
        let codes = unsafe {
            [
                ffi::sqlite3_blob_open(
                    connection.handle(),
                    schema,
                    table,
                    column,
                    self.row_id,
                    1,
                    &raw mut blob,
                ),
                ffi::sqlite3_blob_write(
                    blob,
                    bytes.as_ptr().cast(),
                    bytes.len() as c_int,
                    self.offset as c_int,
                ),
                ffi::sqlite3_blob_close(blob),
            ]
        };
        match codes.into_iter().find(|code| *code != ffi::SQLITE_OK) {
            None => Ok(()),
            Some(code) => {
                Err(create_sql_error(code, format!("cannot write to {self:?}: result code {code}")))
            }
        }
    }
}
