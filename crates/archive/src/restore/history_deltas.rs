//! The changes from a restore point up to a restored commit, which can be larger than the memory.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use pindb_protocol::EntityKey;
use pindb_protocol::page_delta::merge_deltas;

use super::replay::ChunkDeltas;
use crate::Archive;
use crate::disk_cache::{CacheFile, DiskAccess};
use crate::error::{ArchiveError, Result};
use crate::format::block::CHUNK_PAGES;

/// Beyond this, the deltas in memory are moved to a temporary file.
const MAX_MEMORY_BYTES: usize = 8 << 20;
/// A chunk's deltas in the file are merged once they exceed this, which is four times the size of its pages.
const MAX_STORED_CHUNK_BYTES: u64 = CHUNK_PAGES as u64 * (16 << 10);
/// The file has the only copy of its deltas, so a timeout fails the restore.
const FILE_TIMEOUT: Duration = Duration::from_secs(20);

pub(crate) struct HistoryDeltas {
    archive: Archive,
    key: EntityKey,
    /// The merged deltas that follow those in `file`.
    recent_deltas: ChunkDeltas,
    memory_bytes: usize,
    file: Option<Box<dyn CacheFile>>,
    file_size_bytes: u64,
    /// The ranges of `file` with each chunk's deltas, oldest first.
    stored_ranges: BTreeMap<u32, Vec<Range<u64>>>,
}

fn convert_file_error(error: io::Error) -> ArchiveError {
    ArchiveError::Unavailable(format!("cannot use the temporary file of a restore: {error}"))
}

impl HistoryDeltas {
    pub fn new(archive: Archive, key: EntityKey, recent_deltas: ChunkDeltas) -> Self {
        let memory_bytes = recent_deltas.values().map(Bytes::len).sum();
        Self {
            archive,
            key,
            recent_deltas,
            memory_bytes,
            file: None,
            file_size_bytes: 0,
            stored_ranges: BTreeMap::new(),
        }
    }

    /// Adds the deltas of later commits, by chunk index. This can block.
    pub fn add_chunks(&mut self, chunks: Vec<(u32, Bytes)>) -> Result<()> {
        for (chunk_index, mut deltas) in chunks {
            if let Some(earlier_deltas) = self.recent_deltas.remove(&chunk_index) {
                self.memory_bytes -= earlier_deltas.len();
                deltas = self.merge_deltas(&[earlier_deltas, deltas])?;
            }
            self.memory_bytes += deltas.len();
            self.recent_deltas.insert(chunk_index, deltas);
        }
        if self.memory_bytes > MAX_MEMORY_BYTES {
            self.memory_bytes = 0;
            for (chunk_index, deltas) in std::mem::take(&mut self.recent_deltas) {
                self.store_chunk(chunk_index, deltas)?;
            }
        }
        Ok(())
    }

    /// Returns the chunk's deltas, oldest first. This can block.
    pub fn read_chunk(&self, chunk_index: u32) -> Result<Vec<Bytes>> {
        let read_range = |range: &Range<u64>| {
            let mut deltas = vec![0; (range.end - range.start) as usize];
            let file = self.file.as_ref().expect("a stored range implies a file");
            file.read_bytes(&mut deltas, range.start, DiskAccess::Blocking).map_err(convert_file_error)?;
            Ok(deltas.into())
        };
        let stored_deltas = self.stored_ranges.get(&chunk_index).into_iter().flatten().map(read_range);
        stored_deltas.chain(self.recent_deltas.get(&chunk_index).cloned().map(Ok)).collect()
    }

    /// A reader ignores the pages beyond the database's final size.
    fn merge_deltas(&self, history: &[Bytes]) -> Result<Bytes> {
        merge_deltas(history.iter().map(|deltas| &deltas[..]), u32::MAX)
            .map_err(|error| ArchiveError::from_damage(&self.key, error))
    }

    fn store_chunk(&mut self, chunk_index: u32, mut deltas: Bytes) -> Result<()> {
        let ranges = self.stored_ranges.get(&chunk_index).into_iter().flatten();
        if ranges.map(|range| range.end - range.start).sum::<u64>() > MAX_STORED_CHUNK_BYTES {
            deltas = self.merge_deltas(&[self.read_chunk(chunk_index)?, vec![deltas]].concat())?;
            self.stored_ranges.remove(&chunk_index);
        }
        let file = match &mut self.file {
            Some(file) => file,
            file => file.insert(create_temporary_file(&self.archive).map_err(convert_file_error)?),
        };
        let range = self.file_size_bytes..self.file_size_bytes + deltas.len() as u64;
        file.write_slices(vec![(range.start, deltas)]).map_err(convert_file_error)?;
        self.file_size_bytes = range.end;
        self.stored_ranges.entry(chunk_index).or_default().push(range);
        Ok(())
    }
}

/// A command has no disk cache, and uses the system's directory for temporary files.
fn create_temporary_file(archive: &Archive) -> io::Result<Box<dyn CacheFile>> {
    match archive.shared.disk_cache.get() {
        Some(cache) => cache.create_temporary_file(Some(FILE_TIMEOUT)),
        None => Ok(Box::new(tempfile::tempfile()?)),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::memory::InMemory;
    use pindb_executor::{SystemEnvironment, TaskScope};
    use pindb_protocol::PAGE_BYTES;
    use pindb_protocol::page_delta::{DeltaBuilder, ZERO_PAGE};

    use super::*;
    use crate::restore::replay::build_pages;

    #[tokio::test]
    async fn deltas_beyond_the_memory_limit_are_read_from_the_file() {
        const CHUNK_COUNT: u32 = 24;
        let environment = Arc::new(SystemEnvironment::default());
        let archive =
            Archive::new(Arc::new(InMemory::new()), Default::default(), environment, TaskScope::new());
        let key = EntityKey::new("Test", "a").unwrap();
        let mut deltas = HistoryDeltas::new(archive, key.clone(), ChunkDeltas::new());
        let mut page = ZERO_PAGE;
        // Each round rewrites a shorter part of every page, so the result depends on all of them and on their order.
        for round in 1..=21_u8 {
            let old_page = page;
            page[..PAGE_BYTES - 8 * usize::from(round)].fill(round);
            // Alternating sets of chunks fill the memory, which the merging of one set would not.
            for first_chunk_index in [0, CHUNK_COUNT] {
                let create_chunk = |chunk_index: u32| {
                    let mut builder = DeltaBuilder::default();
                    for page_index in chunk_index * CHUNK_PAGES..(chunk_index + 1) * CHUNK_PAGES {
                        builder.add_page(page_index, (round > 1).then_some(&old_page), &page);
                    }
                    (chunk_index, builder.finish())
                };
                let chunk_indexes = first_chunk_index..first_chunk_index + CHUNK_COUNT;
                deltas.add_chunks(chunk_indexes.map(create_chunk).collect()).unwrap();
                assert!(deltas.recent_deltas.values().map(Bytes::len).sum::<usize>() <= MAX_MEMORY_BYTES);
            }
        }
        for chunk_index in [0, 2 * CHUNK_COUNT - 1] {
            let history = deltas.read_chunk(chunk_index).unwrap();
            assert!(history.len() <= 6, "{} ranges were not merged", history.len());
            let range = chunk_index * CHUNK_PAGES..(chunk_index + 1) * CHUNK_PAGES;
            assert!(build_pages(&key, &history, range).unwrap().content == page.repeat(CHUNK_PAGES as usize));
        }
    }
}
