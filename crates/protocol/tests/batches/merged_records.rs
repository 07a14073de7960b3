//! A batch with merged records and short checksums has the effect of its commits.

use pindb_protocol::commit_events::{iterate_commit_events, split_events};
use pindb_protocol::page_delta::{apply_deltas, verify_image};
use pindb_protocol::*;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};

use crate::support::{Database, create_batch, decode_entries};

#[derive(Clone, Debug)]
struct Commit {
    database_index: usize,
    page_count: u32,
    writes: Vec<(usize, Vec<u8>)>,
    events: &'static str,
    flags: CommitFlags,
    /// The commits without events or changes that follow in the same record.
    merged_count: u32,
}

fn generate_commit() -> impl Strategy<Value = Commit> {
    let flags = prop_oneof![
        12 => select(vec![CommitFlags::IS_MERGEABLE, CommitFlags::IS_MERGEABLE | CommitFlags::NEEDS_PURGE]),
        1 => Just(CommitFlags::empty()),
    ];
    let writes = vec((0..3 * PAGE_BYTES, vec(any::<u8>(), 1..300)), 0..6);
    let page_count = select(vec![0, 1, 2, 3, 3, 3, 3, 3]);
    (0..3_usize, page_count, writes, select(vec!["", "1", "[2],3"]), flags, select(vec![0, 0, 3])).prop_map(
        |(database_index, page_count, writes, events, flags, merged_count)| Commit {
            database_index,
            page_count,
            writes,
            events,
            flags,
            merged_count,
        },
    )
}

/// Each commit's sequence and events.
fn list_changes(metadata: &EntityMetadata, deltas: &[u8]) -> Vec<(u64, Vec<u8>)> {
    let events = iterate_commit_events(split_events(deltas).unwrap().0, metadata.merged_count);
    (metadata.get_first_sequence().0..).zip(events.map(<[u8]>::to_vec)).collect()
}

proptest! {
    #[test]
    fn a_batch_keeps_every_commit_and_the_states_around_those_that_are_not_mergeable(
        commits in vec(generate_commit(), 1..40),
        batch_size in 1..20_usize,
    ) {
        let mut databases = ["first", "second", "first"].map(Database::new);
        databases[2].key = databases[2].key.to_key_store();
        let records = Vec::from_iter(commits.iter().map(|commit| {
            let database = &mut databases[commit.database_index];
            let mut record = database.commit_edit(commit.page_count, commit.events, |image| {
                for (offset, bytes) in &commit.writes {
                    image.iter_mut().skip(*offset).zip(bytes).for_each(|(target, byte)| *target = *byte);
                }
            });
            record.metadata.flags = commit.flags;
            if commit.page_count > 0 && !record.key.is_key_store() {
                database.sequence.0 += u64::from(commit.merged_count);
                (record.metadata.sequence, record.metadata.merged_count) = (database.sequence, commit.merged_count);
            }
            record
        }));
        let entries = Vec::from_iter(records.chunks(batch_size).flat_map(|records| decode_entries(&create_batch(1, records))));
        for Database { key, image: expected_image, .. } in &databases {
            let entries = Vec::from_iter(entries.iter().filter(|entry| entry.key == *key));
            let records = Vec::from_iter(records.iter().filter(|record| record.key == *key));
            let mut image = Vec::new();
            for Entry { metadata, data, .. } in &entries {
                apply_deltas(&mut image, data, metadata.page_count)?;
                verify_image(&image, metadata.checksum)?;
                let is_last_commit = |record: &&LogRecord| EntityMetadata { merged_count: metadata.merged_count, ..record.metadata } == *metadata;
                prop_assert!(records.iter().any(is_last_commit));
            }
            prop_assert!(image == *expected_image);
            prop_assert_eq!(
                Vec::from_iter(entries.iter().flat_map(|entry| list_changes(&entry.metadata, &entry.data))),
                Vec::from_iter(records.iter().flat_map(|record| list_changes(&record.metadata, &record.deltas)))
            );
            for LogRecord { metadata, .. } in records {
                let is_ordinary = metadata.page_count > 0 && metadata.flags.contains(CommitFlags::IS_MERGEABLE);
                prop_assert!(is_ordinary && !key.is_key_store() || entries.iter().any(|entry| entry.metadata == *metadata));
            }
        }
    }

    #[test]
    fn a_damaged_batch_of_records_yields_no_more_data_than_it_holds(
        byte_count in select(vec![100, 20_000]),
        edits in vec(any::<(Index, u8)>(), 1..4),
        length: Option<Index>,
    ) {
        let records = ["first", "second"].map(|name| Database::new(name).commit_row(byte_count));
        let mut payload = create_batch(1, &records).payload.to_vec();
        for (index, byte) in edits {
            *index.get_mut(&mut payload) = byte;
        }
        payload.truncate(length.map_or(usize::MAX, |length| length.index(payload.len())));
        let damaged = Batch { index: BatchIndex(1), payload: payload.into() };
        let data_bytes: usize = damaged.decode_entries().flatten().map(|entry| entry.data.len()).sum();
        prop_assert!(data_bytes <= damaged.get_content_bytes());
    }
}

#[test]
fn interleaved_commits_of_two_entities_become_two_records() {
    let mut databases = ["first", "second"].map(Database::new);
    let records = Vec::from_iter((0..10).map(|index| databases[index % 2].commit_row(50)));
    let entries = decode_entries(&create_batch(1, &records));
    assert_eq!(Vec::from_iter(entries.iter().map(|entry| entry.metadata.merged_count)), [4, 4]);
}

/// The ranges of a new page are found word by word, so sparse bytes can take more space merged than apart.
#[test]
fn records_stay_apart_if_their_merge_would_exceed_the_reserved_bytes() {
    let mut database = Database::new("sparse");
    let records = [0, 15].map(|offset| {
        database
            .commit_edit(1, "", |image| image.iter_mut().skip(offset).step_by(16).for_each(|byte| *byte = 1))
    });
    assert_eq!(decode_entries(&create_batch(1, &records)).len(), 2);
}

#[test]
fn records_with_metadata_of_format_1_keep_the_encoding_of_protocol_version_3() {
    let mut database = Database::new("old");
    let records = [(); 3].map(|()| {
        let record = database.commit_row(500);
        LogRecord { metadata: record.metadata.convert_to_format_1(), ..record }
    });
    let mut batches = [create_batch(1, &records)];
    LinkEncoder::default().encode_batches(&["relay".into()], &mut batches);
    assert_eq!(batches[0].payload[0], 2);
    let entries = decode_entries(&batches[0]).into_iter().map(|entry| (entry.metadata, entry.data));
    assert_eq!(Vec::from_iter(entries), records.map(|record| (record.metadata, record.deltas)));
}

/// Relays keep these formats on their disks, so every later version must decode them.
#[test]
fn stored_batches_of_records_are_decoded() {
    for (version, payload, byte_count) in [
        (3, &include_bytes!("../fixtures/batch-3")[..], 100),
        (4, include_bytes!("../fixtures/batch-4"), 20_000),
    ] {
        let (mut database, mut image) = (Database::new("first"), Vec::new());
        let records = [(); 2].map(|()| database.commit_row(byte_count));
        let entries = decode_entries(&Batch { index: BatchIndex(1), payload: payload.into() });
        let [Entry { key, metadata, data, .. }] = &entries[..] else { panic!("{entries:?}") };
        assert_eq!((payload[0], key), (version, &database.key));
        assert_eq!(*metadata, EntityMetadata { merged_count: 1, ..records[1].metadata });
        assert_eq!(list_changes(metadata, data), [(1, b"0".into()), (2, b"1".into())]);
        apply_deltas(&mut image, data, metadata.page_count).unwrap();
        assert!(image == database.image);
    }
}
