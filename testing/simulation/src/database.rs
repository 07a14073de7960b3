//! An array of pages that stands in for an entity's SQLite database.

use bytes::Bytes;
use fastrand::Rng;
use pindb_protocol::page_delta::{DeltaBuilder, compute_image_checksum};
use pindb_protocol::{
    CommitFlags, EntityMetadata, MetadataFormat, PAGE_BYTES, RestoreError, RestoredEntity, RestoredPages,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::checkers::Version;

/// Whether the commit with `sequence` may share a record.
pub(crate) fn is_mergeable(sequence: u64) -> bool {
    !sequence.is_multiple_of(7)
}

#[derive(Default)]
pub(crate) struct Database {
    pub metadata: EntityMetadata,
    pub version: Version,
    image: Vec<u8>,
}

impl Database {
    /// The version depends on every byte, and not on the checksums that the production code maintains.
    fn new(metadata: EntityMetadata, image: Vec<u8>) -> Self {
        let sequence = metadata.sequence.0;
        let digest = if sequence == 0 && image.is_empty() {
            0
        } else {
            xxh3_64_with_seed(
                &image,
                metadata.alarm_time_ms.unwrap_or(0) ^ u64::from(metadata.flags.bits()) << 52,
            )
        };
        Self { metadata, version: Version { sequence, digest }, image }
    }

    /// Reads every page. The result is meaningless if pages are read on demand and the entity is written meanwhile.
    /// An error comes with the index of the page that was requested.
    pub async fn load(restored: RestoredEntity) -> Result<Self, (u32, RestoreError)> {
        let source = match restored.pages {
            RestoredPages::Complete(image) => return Ok(Self::new(restored.metadata, image.into())),
            RestoredPages::OnDemand(source) => source,
        };
        let mut pages = vec![Bytes::new(); restored.metadata.page_count as usize];
        for page_index in 0..restored.metadata.page_count {
            if pages[page_index as usize].is_empty() {
                for (index, page) in
                    source.read_pages(page_index).await.map_err(|error| (page_index, error))?
                {
                    pages[index as usize] = page;
                }
            }
        }
        Ok(Self::new(restored.metadata, pages.concat()))
    }

    pub fn into_image(self) -> Bytes {
        self.image.into()
    }

    /// Returns the next state and its deltas. The write overwrites `byte_count` bytes and may change the size. A
    /// `byte_count` of 0 deletes the database. A random alarm time makes every version unique.
    pub fn prepare_write(
        &self,
        random: &mut Rng,
        byte_count: usize,
        time_ms: u64,
        format: MetadataFormat,
    ) -> (Self, Bytes) {
        let old_pages = self.image.as_chunks::<PAGE_BYTES>().0;
        let page_count = match random.u8(0..16) {
            _ if byte_count == 0 => 0,
            0 => old_pages.len() + 1,
            1..=3 => old_pages.len().saturating_sub(random.usize(1..8)),
            _ => old_pages.len(),
        };
        let mut image = self.image.clone();
        image.resize(page_count.max(byte_count.div_ceil(PAGE_BYTES)) * PAGE_BYTES, 0);
        let offset = random.usize(0..=image.len() - byte_count);
        random.fill(&mut image[offset..offset + byte_count]);

        let mut builder = DeltaBuilder::default();
        for (index, page) in image.as_chunks::<PAGE_BYTES>().0.iter().enumerate() {
            if old_pages.get(index) != Some(page) {
                builder.add_page(index as u32, old_pages.get(index), page);
            }
        }
        let mut metadata = EntityMetadata {
            sequence: self.metadata.sequence.next(),
            page_count: (image.len() / PAGE_BYTES) as u32,
            checksum: compute_image_checksum(&image),
            alarm_time_ms: Some(random.u64(..1 << 52)),
            commit_time_ms: self.metadata.commit_time_ms.max(time_ms),
            ..EntityMetadata::default()
        };
        metadata.flags.set(CommitFlags::HAS_DURABLE_CALLS, metadata.checksum.is_multiple_of(3));
        metadata.flags.set(CommitFlags::IS_MERGEABLE, is_mergeable(metadata.sequence.0));
        if format == MetadataFormat::V1 {
            metadata = metadata.convert_to_format_1();
        }
        (Self::new(metadata, image), builder.finish())
    }
}
