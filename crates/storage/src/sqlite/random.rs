//! `random()` and `randomblob()` on a generator per thread.
//!
//! SQLite's own versions hold a global mutex while they generate, and every write transaction needs that mutex
//! for its journal header. One large `randomblob` would stall the writes of all entities.

use rusqlite::functions::FunctionFlags;
use rusqlite::types::ValueRef;
use rusqlite::{Connection, ffi};

use super::vfs::count_nondeterministic_value;
use super::{MAX_VALUE_BYTES, create_sql_error};

pub(super) fn install_random_functions(connection: &Connection) -> rusqlite::Result<()> {
    let flags = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_INNOCUOUS;
    // Like SQLite's, this never returns the one value for which `abs(random())` overflows.
    connection.create_scalar_function("random", 0, flags, |_| {
        count_nondeterministic_value();
        Ok(rand::random_range(-i64::MAX..=i64::MAX))
    })?;
    connection.create_scalar_function("randomblob", 1, flags, |context| {
        let byte_count = match context.get_raw(0) {
            ValueRef::Integer(value) => value,
            ValueRef::Real(value) => value as i64,
            ValueRef::Text(text) | ValueRef::Blob(text) => parse_leading_digits(text),
            ValueRef::Null => 0,
        };
        if byte_count > MAX_VALUE_BYTES as i64 {
            return Err(create_sql_error(ffi::SQLITE_TOOBIG, "string or blob too big"));
        }
        count_nondeterministic_value();
        let mut blob = vec![0_u8; byte_count.max(1) as usize];
        rand::fill(&mut blob[..]);
        Ok(blob)
    })
}

fn parse_leading_digits(text: &[u8]) -> i64 {
    let text = text.trim_ascii_start();
    let digits = text.strip_prefix(b"+").unwrap_or(text).iter().take_while(|byte| byte.is_ascii_digit());
    digits.fold(0, |value: i64, digit| value.saturating_mul(10).saturating_add((digit - b'0').into()))
}
