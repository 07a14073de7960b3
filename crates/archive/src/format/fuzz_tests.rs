//! Decoders return an error for any input, also when its checksum is valid. `PROPTEST_CASES` sets the count.

use bytes::Bytes;
use pindb_protocol::page_delta::DeltaBuilder;
use pindb_protocol::partition_manifest::LayerKind;
use pindb_protocol::*;
use proptest::prelude::*;
use proptest::sample::Index;

use super::block::{Piece, PieceKind, decode_block};
use super::dormant::{DormantIndex, DormantWriter, IndexBuilder, Table};
use super::frame::{decode_frame, encode_frame};
use super::segment::{EncodedSection, EncodedSegment, decode_entries, split_segment};
use crate::restore::entities::is_restored_completely;
use crate::restore::replay::Replay;
use crate::restore::run::RunSummary;

type Mutations = Vec<(Index, u8, u8)>;

fn generate_mutations() -> impl Strategy<Value = Mutations> {
    prop::collection::vec((any::<Index>(), 0..4_u8, prop_oneof![Just(0), Just(0xff), any::<u8>()]), 1..5)
}

fn mutate_bytes(original: &[u8], mutations: &Mutations) -> Bytes {
    let mut content = original.to_vec();
    for &(position, operation, value) in mutations {
        let offset = position.index(content.len() + 1);
        match operation {
            0 => content.insert(offset, value),
            1 => drop(content.splice(offset..offset, [0xff; 4])),
            2 if offset < content.len() => drop(content.remove(offset)),
            _ => content.iter_mut().skip(offset).take(1).for_each(|byte| *byte = value),
        }
    }
    content.into()
}

fn mutate_frame(frame: &[u8], mutations: &Mutations) -> Bytes {
    encode_frame(&mutate_bytes(&decode_frame(frame).unwrap(), mutations))
}

fn create_page() -> [u8; PAGE_BYTES] {
    std::array::from_fn(|offset| u8::from(offset % 1000 < 8))
}

/// One section with one block, which holds one commit in two fragments.
fn create_segment() -> Bytes {
    let mut deltas = DeltaBuilder::default();
    let checksum = deltas.add_page(0, None, &create_page());
    let record = LogRecord {
        key: EntityKey::new("Flight", "one").unwrap(),
        partition: PartitionId { group: PlacementGroup::DEFAULT, first_hash: 0, last_hash: u64::MAX },
        epoch: Epoch(1),
        metadata: EntityMetadata { sequence: Sequence(1), page_count: 1, checksum, ..Default::default() },
        deltas: deltas.finish(),
    };
    let mut builder = BatchBuilder::default();
    builder.push_fragment(&record, 0..20);
    builder.push_fragment(&record, 20..record.deltas.len());
    EncodedSegment::from_batches(&[builder.finish_batch(BatchIndex(1))], 0, || ())
        .unwrap()
        .slices
        .concat()
        .into()
}

proptest! {
    #[test]
    fn a_mutated_segment_fails_or_yields_the_original_entries(mutations in generate_mutations()) {
        let segment = create_segment();
        if let Ok(entries) = decode_entries(&mutate_bytes(&segment, &mutations)) {
            prop_assert_eq!(entries, decode_entries(&segment).unwrap());
        }
    }

    #[test]
    fn a_mutated_block_never_yields_wrong_pages(mutations in generate_mutations()) {
        let block = split_segment(&create_segment(), None).unwrap().remove(0).blocks;
        let mut replay = Replay::new(&EntityKey::new("Flight", "one").unwrap(), Sequence(0));
        if let Ok(pieces) = decode_block(&mutate_frame(&block[0], &mutations))
            && replay.add_pieces(pieces).is_ok()
            && replay.metadata.page_count > 0
            && is_restored_completely(&replay.metadata)
            && let Ok(image) = replay.build_image()
        {
            prop_assert_eq!(&image[..], &create_page()[..]);
        }
    }

    #[test]
    fn a_mutated_index_never_yields_other_entries(mutations in generate_mutations()) {
        let original = create_segment();
        let section = split_segment(&original, None).unwrap().remove(0);
        let index = mutate_frame(&section.index, &mutations);
        _ = RunSummary::decode(&index);
        let segment = EncodedSegment::from_sections(vec![EncodedSection { index, ..section }]);
        let entries = decode_entries(&segment.slices.concat().into()).unwrap_or_default();
        prop_assert!(decode_entries(&original).unwrap().starts_with(&entries));
    }

    #[test]
    fn a_mutated_directory_never_yields_other_data(mutations in generate_mutations()) {
        let original = create_segment();
        let (rest, length) = original.split_last_chunk().unwrap();
        let (sections, directory) = rest.split_at(rest.len() - u32::from_le_bytes(*length) as usize);
        let directory = mutate_frame(directory, &mutations);
        let segment = [sections, &directory, &(directory.len() as u32).to_le_bytes()].concat();
        let entries = decode_entries(&segment.into()).unwrap_or_default();
        for (entry, expected) in entries.iter().zip(decode_entries(&original).unwrap()) {
            prop_assert_eq!(&entry.data, &expected.data);
        }
    }
}

/// The blocks and the index of a dormant layer with two parts and all three tables.
fn create_dormant_layer() -> (Vec<Bytes>, Bytes) {
    let mut keys = Vec::from_iter((0..5).map(|index| EntityKey::new("Flight", &index.to_string()).unwrap()));
    keys.sort_by_key(EntityKey::partition_hash);
    let mut writer = DormantWriter::new(LayerKind::Dormant, 0, 400);
    for key in keys {
        let mut deltas = DeltaBuilder::default();
        let checksum = deltas.add_page(0, None, &create_page());
        let metadata = EntityMetadata {
            sequence: Sequence(1),
            page_count: 1,
            checksum,
            alarm_time_ms: Some(7),
            ..Default::default()
        };
        writer.add_snapshot(&Piece {
            key,
            metadata,
            kind: PieceKind::Dormant(Table::Snapshots),
            data: deltas.finish(),
        });
    }
    let (parts, builder) = writer.finish(|| ());
    (parts.concat(), builder.finish(1, false))
}

proptest! {
    #[test]
    fn a_mutated_dormant_index_names_only_blocks_that_it_has(mutations in generate_mutations(), hash: u64) {
        if let Ok(index) = DormantIndex::decode(&mutate_frame(&create_dormant_layer().1, &mutations)) {
            let key = EntityKey::new("Flight", "3").unwrap();
            _ = index.may_contain((&key).into());
            let blocks = [Table::Snapshots, Table::Names, Table::Times].into_iter().flat_map(|table| index.get_blocks(table));
            for block_index in blocks.chain([index.find_hash_block(hash)]).chain(index.find_time_blocks(&(0..hash))) {
                let location = index.locate_block(block_index);
                prop_assert!(!location.range.is_empty() && location.range.end <= index.list_part_sizes()[location.part_index]);
            }
        }
    }

    #[test]
    fn a_mutated_snapshot_never_yields_wrong_pages(mutations in generate_mutations()) {
        let block = mutate_frame(&create_dormant_layer().0[0], &mutations);
        let mut builder = IndexBuilder::default();
        _ = builder.add_part(&block).map(|()| DormantIndex::decode(&builder.finish(0, true)));
        for piece in decode_block(&block).unwrap_or_default() {
            let mut replay = Replay::new(&piece.key, Sequence(0));
            if replay.add_pieces([piece]).is_ok()
                && replay.metadata.page_count > 0
                && is_restored_completely(&replay.metadata)
                && let Ok(image) = replay.build_image()
            {
                prop_assert_eq!(&image[..], &create_page()[..]);
            }
        }
    }
}
