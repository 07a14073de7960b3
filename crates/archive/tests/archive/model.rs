//! The expected content of every entity, and a generator of commits.

use std::collections::BTreeMap;

use bytes::Bytes;
use pindb_protocol::commit_events::{EventListBuilder, prepend_events};
use pindb_protocol::page_delta::{DeltaBuilder, Page, ZERO_PAGE, compute_image_checksum};
use pindb_protocol::{
    CommitFlags, EntityKey, EntityMetadata, PAGE_BYTES, RestoredEntity, RestoredPages, Sequence,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

pub fn create_key(index: usize) -> EntityKey {
    EntityKey::new("Flight", &format!("flight-{index}")).unwrap()
}

/// The events of a commit in a model that has events. They can be longer than a fragment.
pub fn create_events(metadata: &EntityMetadata, sequence: Sequence) -> Vec<u8> {
    let event_count = [0, 40, 1, 2][sequence.0 as usize % 4];
    vec![(metadata.checksum ^ metadata.commit_time_ms ^ sequence.0).to_string(); event_count].join(",").into()
}

#[derive(Clone, Default)]
pub struct ModelEntity {
    pub pages: Vec<Page>,
    /// The metadata of each record.
    pub history: Vec<EntityMetadata>,
}

pub struct Commit {
    pub key: EntityKey,
    pub metadata: EntityMetadata,
    pub deltas: Bytes,
    pages: Vec<Page>,
}

pub struct Model {
    pub random: StdRng,
    pub entities: BTreeMap<EntityKey, ModelEntity>,
    /// Whether new pages are filled with random bytes, so that they cannot be compressed.
    pub has_full_pages: bool,
    /// Half of the commits set an alarm this long after their time.
    pub alarm_delay_ms: u64,
    /// Whether some records hold several commits.
    pub has_ranges: bool,
    /// Whether no commit needs a purge, so that each entity can become dormant.
    pub is_purged: bool,
    pub has_events: bool,
}

impl Model {
    pub fn new(seed: u64) -> Self {
        Self {
            random: StdRng::seed_from_u64(seed),
            entities: BTreeMap::new(),
            has_full_pages: false,
            alarm_delay_ms: 1000,
            has_ranges: false,
            is_purged: false,
            has_events: false,
        }
    }

    pub fn with_events(seed: u64) -> Self {
        Self { has_events: true, ..Self::new(seed) }
    }

    /// A commit that resizes the database to `page_count` pages and changes a few ranges. It is not applied yet.
    pub fn generate_commit(&mut self, key: &EntityKey, page_count: usize, commit_time_ms: u64) -> Commit {
        let empty = ModelEntity::default();
        let entity = self.entities.get(key).unwrap_or(&empty);
        let mut pages = entity.pages.clone();
        pages.resize_with(page_count, || {
            let mut page = ZERO_PAGE;
            let length = if self.has_full_pages { PAGE_BYTES } else { self.random.random_range(0..4) * 100 };
            self.random.fill(&mut page[..length]);
            page
        });
        for _ in 0..page_count.min(4) {
            let (page_index, offset) =
                (self.random.random_range(0..page_count), self.random.random_range(0..=PAGE_BYTES - 200));
            self.random.fill(&mut pages[page_index][offset..offset + 200]);
        }
        let mut deltas = DeltaBuilder::default();
        for (index, page) in
            pages.iter().enumerate().filter(|&(index, page)| entity.pages.get(index) != Some(page))
        {
            deltas.add_page(index as u32, entity.pages.get(index), page);
        }
        let mut metadata = EntityMetadata {
            sequence: entity.history.last().copied().unwrap_or_default().sequence.next(),
            page_count: page_count as u32,
            checksum: compute_image_checksum(pages.as_flattened()),
            alarm_time_ms: self.random.random_bool(0.5).then_some(commit_time_ms + self.alarm_delay_ms),
            commit_time_ms,
            ..EntityMetadata::default()
        };
        if key.is_key_store() {
            metadata.alarm_time_ms = None;
            if entity.pages.is_empty() && page_count > 0 {
                metadata.flags = CommitFlags::CREATES_KEY_STORE;
                metadata.sequence = Sequence(metadata.sequence.0 + self.random.random_range(0..3));
            }
        }
        // The checksum chooses, so that segments and layers mix both formats.
        match metadata.checksum % 4 {
            0 | 1 if self.is_purged => {}
            0 => metadata = metadata.convert_to_format_1(),
            1 => metadata.flags |= CommitFlags::NEEDS_PURGE,
            2 if self.has_ranges && page_count > 0 && !key.is_key_store() => {
                metadata.merged_count = (metadata.checksum >> 2) as u32 % 12;
                metadata.sequence.0 += u64::from(metadata.merged_count);
            }
            _ => {}
        }
        let (mut events, mut deltas) = (EventListBuilder::default(), deltas.finish());
        for sequence in metadata.get_first_sequence().0..=metadata.sequence.0 {
            events.add_commit(&create_events(&metadata, Sequence(sequence)));
        }
        if self.has_events && !events.as_bytes().is_empty() {
            deltas = prepend_events(events.as_bytes(), &deltas);
        }
        Commit { key: key.clone(), metadata, deltas, pages }
    }

    pub fn apply_commit(&mut self, commit: Commit) {
        let entity = self.entities.entry(commit.key).or_default();
        entity.pages = commit.pages;
        entity.history.push(commit.metadata);
    }

    pub async fn assert_current(&self, restored: &RestoredEntity) {
        let expected = &self.entities[&restored.key];
        assert_eq!(Some(&restored.metadata), expected.history.last(), "metadata of {}", restored.key);
        assert!(read_image(restored).await == expected.pages.as_flattened(), "pages of {}", restored.key);
    }
}

pub async fn read_image(restored: &RestoredEntity) -> Vec<u8> {
    let source = match &restored.pages {
        RestoredPages::Complete(image) => return image.to_vec(),
        RestoredPages::OnDemand(source) => source,
    };
    let mut pages = BTreeMap::new();
    for page_index in 0..restored.metadata.page_count {
        if !pages.contains_key(&page_index) {
            pages.extend(source.read_pages(page_index).await.unwrap());
        }
    }
    Vec::from_iter(pages.into_values()).concat()
}

pub async fn assert_commit(restored: &RestoredEntity, expected: &EntityMetadata) {
    assert_eq!(restored.metadata, *expected, "metadata of {}", restored.key);
    let image = read_image(restored).await;
    assert_eq!(image.len(), expected.page_count as usize * PAGE_BYTES);
    assert_eq!(compute_image_checksum(&image), expected.checksum);
}
