//! The model of an entity, and the check of its exported database with plain SQLite.

use std::error::Error;

use rusqlite::Connection;
use serde::{Deserialize, Serialize};

/// An append is `INSERT INTO entries (id, block_count)`, and a read is `SELECT * FROM state`.
pub const LEDGER_SCHEMA: &str = include_str!("ledger.sql");

const DIGEST_MULTIPLIER: u128 = 48_271;
/// Below 2^45, so that a digest is exact in JavaScript and its product fits a SQLite integer.
const DIGEST_MODULUS: u128 = 35_184_372_088_777;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LedgerState {
    pub length: u64,
    pub digest: u64,
}

impl LedgerState {
    #[must_use]
    pub fn append_entry(self, entry_id: u64) -> Self {
        let digest = (u128::from(self.digest) * DIGEST_MULTIPLIER + u128::from(entry_id)) % DIGEST_MODULUS;
        Self { length: self.length + 1, digest: digest as u64 }
    }
}

/// Returns the entry ids in the SQLite file `image`, or a description of the damage.
pub fn read_ledger_database(image: &[u8]) -> Result<Vec<u64>, String> {
    read_entry_ids(image).map_err(|error| error.to_string())
}

fn read_entry_ids(image: &[u8]) -> Result<Vec<u64>, Box<dyn Error>> {
    const TOTALS: &str = "SELECT count(*) - 1, sum(update_count),
        (SELECT coalesce(sum(block_count), 0) FROM entries), (SELECT count(*) FROM entries) FROM blocks";
    let mut connection = Connection::open_in_memory()?;
    connection.deserialize_read_exact(rusqlite::MAIN_DB, image, image.len(), true)?;
    let integrity: String = connection.query_row("PRAGMA integrity_check", [], |row| row.get(0))?;
    if integrity != "ok" {
        return Err(format!("integrity_check reports: {integrity}").into());
    }
    let (block_count, update_count, expected_block_count, entry_count): (i64, i64, i64, i64) =
        connection.query_row(TOTALS, [], |row| row.try_into())?;
    if (block_count, update_count) != (expected_block_count, entry_count) {
        return Err(format!(
            "expected {expected_block_count} added blocks and {entry_count} updates, found {block_count} and \
             {update_count}"
        )
        .into());
    }
    let (mut state, mut entry_ids) = (LedgerState::default(), Vec::new());
    let mut statement = connection.prepare("SELECT position, id, digest FROM entries ORDER BY position")?;
    for row in statement.query_map([], |row| <(i64, i64, i64)>::try_from(row))? {
        let [length, entry_id, digest] = <[i64; 3]>::from(row?).map(i64::cast_unsigned);
        state = state.append_entry(entry_id);
        if state != (LedgerState { length, digest }) {
            return Err(format!("expected {state:?}, found position {length} with digest {digest}").into());
        }
        entry_ids.push(entry_id);
    }
    Ok(entry_ids)
}
