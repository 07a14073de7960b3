//! SQLite's b-tree pages, for the code that erases their unused bytes. A page's number is its index plus 1.

mod dividers;
mod freelist;
mod page;

pub(crate) use self::dividers::lower_dividers;
pub(crate) use self::freelist::{FIRST_TRUNK_OFFSET, FreelistTrunk};
pub(crate) use self::page::{BtreePage, LINK_BYTES, LastEntry, OVERFLOW_PAYLOAD_BYTES, Payload, read_u32};
use crate::error::StorageError;

pub(crate) fn create_corruption_error(page_number: u32) -> StorageError {
    StorageError::Corrupt(format!("page {page_number} of the SQLite file is malformed, or is used twice"))
}
