//! The index from key hashes to result rows.
//!
//! A SQLite index on random keys shifts half of a page's cell pointers on each insert and rewrites three pages on
//! each overflow, which would be most of a busy entity's log. Here each row is an unsorted bucket for a range of hashes,
//! so an insert changes eight bytes. In a full bucket it replaces an entry whose row has expired. See journal/key-cost.md.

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

/// The first hashes of buckets that lookups have found, in ascending order: 4 bytes for a page of the index.
///
/// SQLite's search for the last row up to a hash loads the leaf after that row's too, unless it is given the exact rowid.
/// A hint that a split, a rollback or a replacement has made wrong only costs that search.
#[derive(Default)]
pub(super) struct BucketHints(Vec<u32>);

impl BucketHints {
    pub fn read_bucket(&mut self, session: &Session, hash: u32) -> Result<Bucket> {
        if let Some(index) = self.0.partition_point(|first_hash| *first_hash <= hash).checked_sub(1) {
            let bucket = Bucket::read_up_to(session, hash, self.0[index])?;
            if bucket.is_known_to_cover_hash {
                return Ok(bucket);
            }
        }
        let bucket = Bucket::read(session, hash)?;
        if bucket.first_hash > 0
            && let Err(index) = self.0.binary_search(&bucket.first_hash)
        {
            self.0.insert(index, bucket.first_hash);
        }
        Ok(bucket)
    }
}

/// What a lookup has found in the bucket that covers one hash.
pub(super) struct Bucket {
    hash: u32,
    first_hash: u32,
    /// Whether an entry has `hash` or a higher one. Every entry is within its bucket's range.
    is_known_to_cover_hash: bool,
    matching_entries: Vec<Entry>,
    /// The index and the content of the first free entry, or else of the oldest.
    replaceable_entry: Option<(usize, Entry)>,
}

fn find_oldest_index(entries: &[Entry]) -> Option<usize> {
    let get_row_bits = |entry: &Entry| u64::from_be_bytes(*entry) as u32;
    let reference = get_row_bits(entries.first()?);
    let keys = (0..)
        .zip(entries)
        .map(|(index, entry)| i64::from(get_row_bits(entry).wrapping_sub(reference) as i32) << 32 | index);
    keys.min().map(|key| key as u32 as usize)
}

impl Bucket {
    pub fn read(session: &Session, hash: u32) -> Result<Self> {
        Self::read_up_to(session, hash, hash.max(1))
    }

    /// Searches for `hash` in the last bucket that starts at or before `max_first_hash`.
    fn read_up_to(session: &Session, hash: u32, max_first_hash: u32) -> Result<Self> {
        // No entry in use may equal `FREE_ENTRY`.
        let hash = hash.max(1);
        let has_hash = |entry: &Entry| entry[..4] == hash.to_be_bytes();
        session.read_internal_blob(TABLE_NAME, max_first_hash.into(), |first_hash, blob| {
            let entries: &[Entry] = blob.as_chunks().0;
            // Without an early exit the scan is vectorized, and the loads of a cold page overlap.
            let match_count = entries.iter().fold(0, |count, entry| count + u32::from(has_hash(entry)));
            let used_count = entries.partition_point(|entry| *entry != FREE_ENTRY);
            let replaceable_index =
                if used_count < entries.len() { Some(used_count) } else { find_oldest_index(entries) };
            Self {
                hash,
                first_hash: first_hash as u32,
                is_known_to_cover_hash: entries[..used_count].iter().any(|entry| get_hash(entry) >= hash),
                matching_entries: entries
                    .iter()
                    .copied()
                    .filter(has_hash)
                    .take(match_count as usize)
                    .collect(),
                replaceable_entry: replaceable_index.map(|index| (index, entries[index])),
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
        extract_entries(&mut entries, |entry| [FREE_ENTRY, self.encode_entry(row_id)].contains(entry));
        entries.resize(entry_count, FREE_ENTRY);
        update_bucket(session, self.first_hash, &entries)
    }

    /// Adds the last of `row_ids`, which are those of the results table.
    pub fn insert_last_row(self, session: &Session, row_ids: &RangeInclusive<i64>) -> Result<()> {
        let entry = self.encode_entry(*row_ids.end());
        let is_unused = |(_, old): &(usize, Entry)| *old == FREE_ENTRY || find_row_id(old, row_ids).is_none();
        let Some((entry_index, _)) = self.replaceable_entry.filter(is_unused) else {
            return insert_into_full_bucket(session, self.first_hash, entry, row_ids);
        };
        let (row_id, offset) = (self.first_hash.into(), (entry_index * size_of::<Entry>()) as u32);
        let location = BlobLocation { table: TABLE_NAME, row_id, offset };
        session.write_internal_blob(location, &entry)
    }
}

/// Removes and returns the selected entries. The last ones fill the gaps, so that few bytes of the page change.
fn extract_entries(entries: &mut Vec<Entry>, is_selected: impl Fn(&Entry) -> bool) -> Vec<Entry> {
    let mut selected = Vec::new();
    for index in (0..entries.len()).rev() {
        if is_selected(&entries[index]) {
            selected.push(entries.swap_remove(index));
        }
    }
    selected
}

/// Drops expired entries, and then grows or splits the bucket unless a quarter of it is free.
fn insert_into_full_bucket(
    session: &Session,
    first_hash: u32,
    new_entry: Entry,
    row_ids: &RangeInclusive<i64>,
) -> Result<()> {
    let mut entries = read_entries(session, first_hash)?;
    entries.push(new_entry);
    extract_entries(&mut entries, |entry| find_row_id(entry, row_ids).is_none());
    if entries.len() > MAX_BUCKET_ENTRIES * 3 / 4 {
        let mut hashes = Vec::from_iter(entries.iter().map(get_hash));
        let (lower_hashes, &mut median_hash, _) = hashes.select_nth_unstable(entries.len() / 2);
        if lower_hashes.iter().any(|hash| *hash < median_hash) {
            let mut upper_entries = extract_entries(&mut entries, |entry| get_hash(entry) >= median_hash);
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
        let mut hints = BucketHints::default();
        let mut read_bucket = |row_id: i64| {
            let hash = [0, u32::MAX].get(row_id as usize % 7).copied();
            hints
                .read_bucket(
                    &session,
                    hash.unwrap_or(xxhash_rust::xxh3::xxh3_64(&row_id.to_le_bytes()) as u32),
                )
                .unwrap()
        };
        let row_ids = (1 << 32) - 20_000..(1 << 32) + 20_000;
        for row_id in row_ids.clone() {
            execute("INSERT INTO _pindb_results (rowid) VALUES (?)", row_id);
            read_bucket(row_id).insert_last_row(&session, &read_row_id_range(&session).unwrap()).unwrap();
            // The newest row is found without hints, as its next owner finds it.
            let hash = read_bucket(row_id).hash;
            let found_ids = Bucket::read(&session, hash).unwrap().list_row_ids(&session).unwrap();
            assert!(found_ids.contains(&row_id), "row {row_id} is in the wrong bucket");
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
