//! An append-only index from key hashes to result rows.
//!
//! Each row of `_pindb_keys` is a chunk with the 32-bit hashes of consecutive result rows. A lookup scans the chunks that
//! the entity's `KeyIndex` does not cover, which is normally only the last one.

use std::collections::HashMap;
use std::ffi::CStr;

use pindb_storage::{BlobLocation, Session};
use rusqlite::Result;

const TABLE_NAME: &CStr = c"_pindb_keys";
const CHUNK_ENTRIES: i64 = 992;
const ENTRY_BYTES: usize = 4;

pub(super) fn create_table(session: &Session) -> Result<()> {
    session
        .prepare_internal("CREATE TABLE _pindb_keys (chunk INTEGER PRIMARY KEY, hashes BLOB)")?
        .execute([])?;
    insert_chunk(session, 0)
}

pub(super) fn drop_table(session: &Session) -> Result<()> {
    session.prepare_internal("DROP TABLE IF EXISTS _pindb_keys")?.execute([]).map(drop)
}

fn insert_chunk(session: &Session, chunk: i64) -> Result<()> {
    let mut insert = session.prepare_internal("INSERT INTO _pindb_keys VALUES (?, zeroblob(?))")?;
    insert.execute([chunk, CHUNK_ENTRIES * ENTRY_BYTES as i64]).map(drop)
}

fn iterate_hashes(blob: &[u8]) -> impl Iterator<Item = u32> {
    blob.as_chunks().0.iter().copied().map(u32::from_le_bytes)
}

/// The chunk of each hash in the full, committed chunks. An equal hash takes the next free key.
#[derive(Default)]
pub(crate) struct KeyIndex {
    chunks_by_hash: HashMap<u32, u32>,
    first_chunk: i64,
    end_chunk: i64,
}

impl KeyIndex {
    /// The ids of all rows with this hash. The list can also have ids of deleted rows.
    pub fn list_row_ids(&mut self, session: &Session, hash: u32) -> Result<Vec<i64>> {
        let (hash, mut row_ids) = (hash.max(1), Vec::new());
        let mut scan_chunk = |chunk: i64, blob: &[u8]| {
            if iterate_hashes(blob).fold(false, |is_found, entry| is_found | (entry == hash)) {
                let entries = (chunk * CHUNK_ENTRIES..).zip(iterate_hashes(blob));
                row_ids.extend(entries.filter(|entry| entry.1 == hash).map(|entry| entry.0));
            }
            chunk
        };
        let last_chunk = session.read_internal_blob(TABLE_NAME, i64::MAX, &mut scan_chunk)?;
        if self.end_chunk < last_chunk {
            self.add_chunks(session, last_chunk)?;
        }
        let indexed_chunks = (0..).map_while(|offset| self.chunks_by_hash.get(&hash.wrapping_add(offset)));
        for chunk in indexed_chunks.map(|&chunk| chunk.into()).chain(self.end_chunk..last_chunk) {
            if chunk >= self.first_chunk {
                session.read_internal_blob(TABLE_NAME, chunk, &mut scan_chunk)?;
            }
        }
        Ok(row_ids)
    }

    fn add_chunks(&mut self, session: &Session, end_chunk: i64) -> Result<()> {
        self.first_chunk = session
            .prepare_internal("SELECT min(chunk) FROM _pindb_keys")?
            .query_row([], |row| row.get(0))?;
        if session.has_writes() {
            return Ok(());
        }
        if self.chunks_by_hash.len() as i64 > 2 * CHUNK_ENTRIES * (end_chunk - self.first_chunk) {
            self.chunks_by_hash.retain(|_, chunk| i64::from(*chunk) >= self.first_chunk);
        }
        for chunk in self.end_chunk.max(self.first_chunk)..end_chunk {
            session.read_internal_blob(TABLE_NAME, chunk, |_, blob| {
                for mut hash in iterate_hashes(blob) {
                    while *self.chunks_by_hash.entry(hash).or_insert(chunk as u32) != chunk as u32 {
                        hash = hash.wrapping_add(1);
                    }
                }
            })?;
        }
        self.end_chunk = end_chunk;
        Ok(())
    }
}

/// Returns the id for the hash's result row.
pub(super) fn append_hash(session: &Session, hash: u32) -> Result<i64> {
    const DELETE_EXPIRED: &str =
        "DELETE FROM _pindb_keys WHERE chunk < (SELECT min(id) FROM _pindb_results) / ?";
    let (chunk, index) = session.read_internal_blob(TABLE_NAME, i64::MAX, |chunk, blob| {
        (chunk, blob.as_chunks().0.partition_point(|entry| *entry != [0; ENTRY_BYTES]))
    })?;
    let location = BlobLocation { table: TABLE_NAME, row_id: chunk, offset: (index * ENTRY_BYTES) as u32 };
    session.write_internal_blob(location, &hash.max(1).to_le_bytes())?;
    if index as i64 + 1 == CHUNK_ENTRIES {
        insert_chunk(session, chunk + 1)?;
        session.prepare_internal(DELETE_EXPIRED)?.execute([CHUNK_ENTRIES])?;
    }
    Ok(chunk * CHUNK_ENTRIES + index as i64)
}
