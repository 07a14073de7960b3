//! The keys in memory of a name that has no database: those of its deleted database, and the results of its reads while
//! the cluster's version has no key stores. The entity's first commit stores them.

use hashlink::LinkedHashMap;

use super::row::{ROW_OVERHEAD_BYTES, ResultRow};

const MAX_TOTAL_BYTES: usize = 8 << 20;

#[derive(Default)]
pub(crate) struct UnstoredResults {
    /// The keys of a deleted database. They have no bodies, and no result evicts them.
    deleted_rows: LinkedHashMap<u128, ResultRow>,
    rows: LinkedHashMap<u128, ResultRow>,
    /// The memory of `rows`.
    byte_count: usize,
    /// When the latest rows were added.
    pub update_time_ms: u64,
}

impl UnstoredResults {
    pub const MAX_BODY_BYTES: usize = 1 << 20;
    pub const MAX_ROW_COUNT: usize = MAX_TOTAL_BYTES / ROW_OVERHEAD_BYTES;

    /// Past `MAX_TOTAL_BYTES`, the oldest rows are forgotten.
    pub fn insert_row(&mut self, row: ResultRow) {
        while self.is_full()
            && let Some((_, oldest)) = self.rows.pop_front()
        {
            self.byte_count -= oldest.get_byte_count();
        }
        self.byte_count += row.get_byte_count();
        if let Some(replaced) = self.rows.insert(row.fingerprint.key_hash, row) {
            self.byte_count -= replaced.get_byte_count();
        }
    }

    pub fn insert_deleted_row(&mut self, row: ResultRow) {
        if let Some(replaced) = self.rows.remove(&row.fingerprint.key_hash) {
            self.byte_count -= replaced.get_byte_count();
        }
        self.deleted_rows.insert(row.fingerprint.key_hash, row);
    }

    pub fn find_row(&self, key_hash: u128) -> Option<&ResultRow> {
        self.deleted_rows.get(&key_hash).or_else(|| self.rows.get(&key_hash))
    }

    /// Returns the oldest row first.
    pub fn list_rows(&self) -> impl Iterator<Item = &ResultRow> {
        self.deleted_rows.values().chain(self.rows.values())
    }

    pub fn has_read_results(&self) -> bool {
        !self.rows.is_empty()
    }

    /// Removes the results of reads, each once `write_rows` has stored it.
    pub fn move_read_results<E>(
        &mut self,
        write_rows: impl Fn(&[ResultRow]) -> Result<(), E>,
    ) -> Result<(), E> {
        while let Some((_, row)) = self.rows.front() {
            write_rows(std::slice::from_ref(row))?;
            self.byte_count -= row.get_byte_count();
            self.rows.pop_front();
        }
        Ok(())
    }

    pub fn is_full(&self) -> bool {
        self.byte_count >= MAX_TOTAL_BYTES
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count + self.deleted_rows.len() * ROW_OVERHEAD_BYTES
    }
}
