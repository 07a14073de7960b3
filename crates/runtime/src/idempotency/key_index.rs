//! The index from key hashes to result rows.
//!
//! A SQLite index on random keys shifts half of a page's cell pointers on each insert and rewrites three pages on
//! each overflow, which would be most of a busy entity's log. Here each row is an unsorted bucket for a range of hashes,
//! so an insert changes eight bytes. An entry whose row has expired stays until its bucket fills.

use std::ffi::CStr;
use std::ops::RangeInclusive;

use pindb_storage::{BlobLocation, Session};
use rusqlite::Result;

/// A hash and the low 32 bits of a row id, both big-endian. The free entries are zero, and come last.
type Entry = [u8; 8];

const TABLE_NAME: &CStr = c"_pindb_keys";
const FREE_ENTRY: Entry = [0; 8];
const MIN_BUCKET_ENTRIES: usize = 31;
/// A bucket of this size fills a page. A split rewrites three or four pages, whatever the size.
const MAX_BUCKET_ENTRIES: usize = 496;

pub(super) fn create_table(session: &Session) -> Result<()> {
    session
        .prepare_internal("CREATE TABLE _pindb_keys (first_hash INTEGER PRIMARY KEY, entries BLOB)")?
        .execute([])?;
    insert_bucket(session, 0, &[FREE_ENTRY; MIN_BUCKET_ENTRIES])
}

pub(super) fn drop_table(session: &Session) -> Result<()> {
    session.prepare_internal("DROP TABLE IF EXISTS _pindb_keys")?.execute([]).map(drop)
}

fn insert_bucket(session: &Session, first_hash: u32, entries: &[Entry]) -> Result<()> {
    session
        .prepare_internal("INSERT INTO _pindb_keys VALUES (?, ?)")?
        .execute((first_hash, entries.as_flattened()))
        .map(drop)
}

fn read_entries(session: &Session, first_hash: u32) -> Result<Vec<Entry>> {
    session.read_internal_blob(TABLE_NAME, first_hash.into(), |_, blob| blob.as_chunks().0.to_vec())
}

fn update_bucket(session: &Session, first_hash: u32, entries: &[Entry]) -> Result<()> {
    let mut update = session.prepare_internal("UPDATE _pindb_keys SET entries = ? WHERE first_hash = ?")?;
    update.execute((entries.as_flattened(), first_hash)).map(drop)
}

fn get_hash(entry: &Entry) -> u32 {
    (u64::from_be_bytes(*entry) >> 32) as u32
}

/// Returns the id in `row_ids` that has the entry's low bits.
fn find_row_id(entry: &Entry, row_ids: &RangeInclusive<i64>) -> Option<i64> {
    let distance = (*row_ids.end() as u32).wrapping_sub(u64::from_be_bytes(*entry) as u32);
    Some(row_ids.end() - i64::from(distance)).filter(|row_id| row_ids.contains(row_id))
}

pub(super) fn read_row_id_range(session: &Session) -> Result<RangeInclusive<i64>> {
    const SELECT: &str = "SELECT ifnull((SELECT min(rowid) FROM _pindb_results), 1), ifnull((SELECT max(rowid) FROM _pindb_results), 0)";
    session.prepare_internal(SELECT)?.query_row([], |row| Ok(row.get(0)?..=row.get(1)?))
}

/// What a lookup has found in the bucket that covers one hash.
pub(super) struct Bucket {
    hash: u32,
    first_hash: u32,
    matching_entries: Vec<Entry>,
    free_entry_index: Option<u32>,
}

impl Bucket {
    pub fn read(session: &Session, hash: u32) -> Result<Self> {
        // No entry in use may equal `FREE_ENTRY`.
        let hash = hash.max(1);
        let has_hash = |entry: &Entry| entry[..4] == hash.to_be_bytes();
        session.read_internal_blob(TABLE_NAME, hash.into(), |first_hash, blob| {
            let entries: &[Entry] = blob.as_chunks().0;
            // Without an early exit the scan is vectorized, and the loads of a cold page overlap.
            let (used_count, match_count) =
                entries.iter().fold((0, 0), |(used_count, match_count), entry| {
                    (used_count + u32::from(entry[..4] != [0; 4]), match_count + u32::from(has_hash(entry)))
                });
            Self {
                hash,
                first_hash: first_hash as u32,
                matching_entries: entries
                    .iter()
                    .copied()
                    .filter(has_hash)
                    .take(match_count as usize)
                    .collect(),
                free_entry_index: (used_count < entries.len() as u32).then_some(used_count),
            }
        })
    }

    pub fn was_read_for(&self, hash: u32) -> bool {
        self.hash == hash
    }

    /// The ids of all rows with this hash. The list can also have ids of other rows and of deleted ones.
    pub fn list_row_ids(&self, session: &Session) -> Result<Vec<i64>> {
        if self.matching_entries.is_empty() {
            return Ok(Vec::new());
        }
        let row_ids = read_row_id_range(session)?;
        Ok(self.matching_entries.iter().filter_map(|entry| find_row_id(entry, &row_ids)).collect())
    }

    fn encode_entry(&self, row_id: i64) -> Entry {
        (u64::from(self.hash) << 32 | u64::from(row_id as u32)).to_be_bytes()
    }

    /// For a key that is deleted and inserted repeatedly, whose entries no split of the bucket could separate.
    pub fn remove_row_id(self, session: &Session, row_id: i64) -> Result<()> {
        let mut entries = read_entries(session, self.first_hash)?;
        let entry_count = entries.len();
        entries.retain(|entry| *entry != self.encode_entry(row_id));
        entries.resize(entry_count, FREE_ENTRY);
        update_bucket(session, self.first_hash, &entries)
    }

    pub fn insert_row_id(self, session: &Session, row_id: i64) -> Result<()> {
        let entry = self.encode_entry(row_id);
        let Some(entry_index) = self.free_entry_index else {
            return insert_into_full_bucket(session, self.first_hash, entry);
        };
        let (row_id, offset) = (self.first_hash.into(), entry_index * size_of::<Entry>() as u32);
        let location = BlobLocation { table: TABLE_NAME, row_id, offset };
        session.write_internal_blob(location, &entry)
    }
}

/// Drops expired entries, and then grows or splits the bucket unless a quarter of it is free.
fn insert_into_full_bucket(session: &Session, first_hash: u32, new_entry: Entry) -> Result<()> {
    let mut entries = read_entries(session, first_hash)?;
    entries.push(new_entry);
    let row_ids = read_row_id_range(session)?;
    entries.retain(|entry| find_row_id(entry, &row_ids).is_some());
    if entries.len() > MAX_BUCKET_ENTRIES * 3 / 4 {
        entries.sort_unstable_by_key(get_hash);
        let median_hash = get_hash(&entries[entries.len() / 2]);
        let lower_count = entries.partition_point(|entry| get_hash(entry) < median_hash);
        if lower_count > 0 {
            let mut upper_entries = entries.split_off(lower_count);
            add_free_entries(&mut upper_entries);
            insert_bucket(session, median_hash, &upper_entries)?;
        }
    }
    add_free_entries(&mut entries);
    update_bucket(session, first_hash, &entries)
}

fn add_free_entries(entries: &mut Vec<Entry>) {
    let capacity = (entries.len() * 4).clamp(MIN_BUCKET_ENTRIES, MAX_BUCKET_ENTRIES);
    entries.resize(capacity.max(entries.len()), FREE_ENTRY);
}

#[cfg(test)]
mod tests {
    use pindb_storage::{Storage, StorageConfig};

    use super::*;

    #[test]
    fn every_live_row_is_found_through_splits_expiry_collisions_and_wrapping_ids() {
        const LIVE_ROW_COUNT: i64 = 4_000;
        let directory = tempfile::tempdir().unwrap();
        let storage =
            Storage::new(StorageConfig { directory: directory.path().into(), ..Default::default() }, None)
                .unwrap();
        let session = storage.open(&storage.create_empty()).unwrap();
        session.begin().unwrap();
        super::super::create_table(&session).unwrap();
        let execute = |sql, row_id: i64| session.prepare_internal(sql).unwrap().execute([row_id]).unwrap();
        let read_bucket = |row_id: i64| {
            let hash = [0, u32::MAX].get(row_id as usize % 7).copied();
            Bucket::read(&session, hash.unwrap_or(xxhash_rust::xxh3::xxh3_64(&row_id.to_le_bytes()) as u32))
                .unwrap()
        };
        let row_ids = (1 << 32) - 20_000..(1 << 32) + 20_000;
        for row_id in row_ids.clone() {
            execute("INSERT INTO _pindb_results (rowid) VALUES (?)", row_id);
            read_bucket(row_id).insert_row_id(&session, row_id).unwrap();
            let oldest_id = (row_id - LIVE_ROW_COUNT).max(row_ids.start);
            assert!(
                read_bucket(oldest_id).list_row_ids(&session).unwrap().contains(&oldest_id),
                "row {oldest_id} is lost"
            );
            execute("DELETE FROM _pindb_results WHERE rowid < ?", oldest_id);
        }
        let bucket_count: i64 = session
            .prepare_internal("SELECT count(*) FROM _pindb_keys")
            .unwrap()
            .query_row([], |row| row.get(0))
            .unwrap();
        assert!((8..40).contains(&bucket_count), "{bucket_count} buckets");
    }
}
