//! Records of databases that are arrays of pages.

use pindb_protocol::commit_events::prepend_events;
use pindb_protocol::page_delta::{DeltaBuilder, compute_image_checksum};
use pindb_protocol::*;

pub struct Database {
    pub key: EntityKey,
    pub image: Vec<u8>,
    pub sequence: Sequence,
}

impl Database {
    pub fn new(name: &str) -> Self {
        Self { key: EntityKey::new("Flight", name).unwrap(), image: Vec::new(), sequence: Sequence(0) }
    }

    /// Resizes the database to `page_count` pages, applies `edit`, and returns the commit's record.
    pub fn commit_edit(&mut self, page_count: u32, events: &str, edit: impl FnOnce(&mut [u8])) -> LogRecord {
        let (old_image, mut builder) = (self.image.clone(), DeltaBuilder::default());
        self.image.resize(page_count as usize * PAGE_BYTES, 0);
        edit(&mut self.image);
        for (page_index, page) in self.image.as_chunks().0.iter().enumerate() {
            let old_page = old_image.as_chunks().0.get(page_index);
            if old_page != Some(page) {
                builder.add_page(page_index as u32, old_page, page);
            }
        }
        self.sequence = self.sequence.next();
        let metadata = EntityMetadata {
            sequence: self.sequence,
            page_count,
            checksum: compute_image_checksum(&self.image),
            commit_time_ms: 1_800_000_000_000 + self.sequence.0,
            flags: CommitFlags::IS_MERGEABLE,
            ..EntityMetadata::default()
        };
        let deltas = builder.finish();
        LogRecord {
            key: self.key.clone(),
            partition: PartitionId { group: PlacementGroup::DEFAULT, first_hash: 0, last_hash: u64::MAX },
            epoch: Epoch(1),
            metadata,
            deltas: if events.is_empty() { deltas } else { prepend_events(events.as_bytes(), &deltas) },
        }
    }

    /// Commits a row of `byte_count` bytes, which resembles those of other commits.
    pub fn commit_row(&mut self, byte_count: usize) -> LogRecord {
        let number = self.sequence.0;
        let row = format!("row {number} of a table whose rows have mostly the same text, {}", number * 7919);
        self.commit_edit(1 + byte_count.div_ceil(PAGE_BYTES) as u32, &format!("{number}"), |image| {
            let target = image.iter_mut().skip(number as usize * 97 % PAGE_BYTES).take(byte_count);
            target.zip(row.bytes().cycle()).for_each(|(target, byte)| *target = byte);
        })
    }
}

pub fn create_batch<'a>(index: u64, records: impl IntoIterator<Item = &'a LogRecord>) -> Batch {
    let mut builder = BatchBuilder::default();
    records.into_iter().for_each(|record| builder.push_record(record));
    builder.merge_records();
    builder.finish_compressed_batch(BatchIndex(index))
}

pub fn decode_entries(batch: &Batch) -> Vec<Entry> {
    batch.decode_entries().collect::<Result<_, _>>().unwrap()
}
