//! The stored formats of commit metadata.

use pindb_protocol::page_delta::{ZERO_PAGE, compute_page_checksum};
use pindb_protocol::{
    CommitFlags, EntityMetadata, MARKER_MAGIC, MetadataFormat, Sequence, decode_versioned, encode_versioned,
};
use proptest::prelude::*;

/// The tuple that protocol version 3 encodes and decodes: sequence, page count, checksum, alarm and commit time.
type Version3Metadata = (u64, u32, u64, Option<u64>, u64);

fn decode_format_1(page_count: u32, checksum: u64, alarm: Option<u64>) -> EntityMetadata {
    let stored: Version3Metadata = (1, page_count, checksum, alarm, 2);
    decode_versioned(1, &encode_versioned(1, &stored)).unwrap()
}

fn generate_alarm() -> impl Strategy<Value = Option<u64>> {
    let tagged = (0..1_u64 << 53).prop_map(|time_ms| 0x5a5 << 53 | time_ms);
    prop::option::of(prop_oneof![
        Just(0),
        Just(u64::MAX),
        Just(0x5a5 << 53),
        1..1_u64 << 53,
        tagged,
        any::<u64>()
    ])
}

fn generate_metadata() -> impl Strategy<Value = EntityMetadata> {
    (any::<Version3Metadata>(), generate_alarm(), any::<u16>()).prop_map(|(fields, alarm_time_ms, bits)| {
        let (sequence, page_count, checksum, _, commit_time_ms) = fields;
        EntityMetadata {
            sequence: Sequence(sequence),
            merged_count: 0,
            page_count,
            checksum,
            alarm_time_ms,
            commit_time_ms,
            flags: CommitFlags::from_bits_truncate(bits),
            message_time_ms: None,
            format: MetadataFormat::V2,
        }
    })
}

proptest! {
    #[test]
    fn format_2_keeps_every_alarm_and_flag_and_version_3_rejects_it(metadata in generate_metadata()) {
        let encoded = encode_versioned(1, &metadata);
        prop_assert_eq!(decode_versioned(1, &encoded), Ok(metadata));
        prop_assert!(decode_versioned::<Version3Metadata>(1, &encoded).is_err());
    }

    /// A node of version 3 compares the copies of a commit's metadata, so a compaction must not change them.
    #[test]
    fn format_1_is_written_back_unchanged(fields in any::<Version3Metadata>(), alarm in generate_alarm()) {
        let encoded = encode_versioned(1, &(fields.0, fields.1, fields.2, alarm, fields.4));
        let metadata: EntityMetadata = decode_versioned(1, &encoded).unwrap();
        prop_assert_eq!((encode_versioned(1, &metadata), metadata.convert_to_format_1()), (encoded, metadata));
    }

    #[test]
    fn converted_metadata_equals_its_decoded_copy(metadata in generate_metadata()) {
        let converted = metadata.convert_to_format_1();
        let encoded = encode_versioned(1, &converted);
        prop_assert!(decode_versioned::<Version3Metadata>(1, &encoded).is_ok());
        prop_assert_eq!(decode_versioned(1, &encoded), Ok(converted));
    }
}

#[test]
fn format_1_implies_its_flags() {
    use CommitFlags as Flags;
    let mut marker = ZERO_PAGE;
    marker[..16].copy_from_slice(MARKER_MAGIC);
    for (page_count, checksum, alarm, expected_flags, expected_alarm) in [
        (1, 5, None, Flags::empty(), None),
        (1, 5, Some(7), Flags::empty(), Some(7)),
        (1, 5, Some(0xb4a0_0000_0000_0007), Flags::HAS_DURABLE_CALLS, Some(7)),
        (1, 5, Some(0xb4a0_0000_0000_0000), Flags::HAS_DURABLE_CALLS, None),
        (1, 5, Some(0), Flags::HAS_DURABLE_CALLS | Flags::HAS_UNKNOWN_ALARM, None),
        (1, 5, Some(u64::MAX), Flags::CREATES_KEY_STORE, Some(u64::MAX)),
        (256, 0xfff, None, Flags::empty(), None),
        (257, 0xfff, None, Flags::HAS_STAGED_PAGES, None),
        (321, compute_page_checksum(320, &marker), None, Flags::HAS_ONLY_STAGED_PAGES, None),
    ] {
        let metadata = decode_format_1(page_count, checksum, alarm);
        assert_eq!((metadata.flags, metadata.alarm_time_ms), (expected_flags | Flags::PURGE, expected_alarm));
    }
    assert_eq!(decode_format_1(0, 0, None).flags, Flags::empty());
}

/// Batches and archived blocks hold these bytes, so every later version must decode them.
#[test]
fn stored_bits_of_format_2_are_decoded() {
    let flags = [
        CommitFlags::HAS_DURABLE_CALLS,
        CommitFlags::HAS_UNKNOWN_ALARM,
        CommitFlags::CREATES_KEY_STORE,
        CommitFlags::HAS_STAGED_PAGES,
        CommitFlags::HAS_ONLY_STAGED_PAGES,
        CommitFlags::NEEDS_PURGE,
        CommitFlags::NEEDS_FULL_PURGE,
    ];
    for (bit_index, flags) in flags.into_iter().enumerate() {
        let expected = EntityMetadata {
            sequence: Sequence(3),
            merged_count: 0,
            page_count: 4,
            checksum: 5,
            alarm_time_ms: Some(7),
            message_time_ms: None,
            commit_time_ms: 8,
            flags,
            format: MetadataFormat::V2,
        };
        assert_eq!(decode_versioned(1, &[1, 3, 4, 5, 2, 1 << bit_index, 1, 7, 8]), Ok(expected));
        let (range_bytes, range) =
            ([1, 3, 4, 5, 3, 1 << bit_index, 1, 7, 2, 8], EntityMetadata { merged_count: 2, ..expected });
        assert_eq!(decode_versioned(1, &range_bytes), Ok(range));
        assert_eq!(
            (&encode_versioned(1, &range)[..], range.get_first_sequence()),
            (&range_bytes[..], Sequence(1))
        );
        let outbox_bytes = [1, 3, 4, 5, 4, 1 << bit_index, 1, 7, 2, 9, 8];
        let with_outbox = EntityMetadata { message_time_ms: std::num::NonZeroU64::new(9), ..range };
        assert_eq!(decode_versioned(1, &outbox_bytes), Ok(with_outbox));
        assert_eq!(encode_versioned(1, &with_outbox)[..], outbox_bytes);
    }
}

#[test]
fn unknown_flags_and_formats_are_rejected() {
    let decode = |variant: u8, bits: u64| {
        decode_versioned::<EntityMetadata>(1, &encode_versioned(1, &(3, 4, 5, variant, bits, None::<u64>, 8)))
    };
    for bits in (0..u64::BITS).map(|bit_index| 1 << bit_index) {
        let is_known = bits & u64::from(CommitFlags::all().bits()) != 0;
        assert_eq!(decode(2, bits).is_ok(), is_known, "{bits:#x}");
    }
    assert!(decode(4, 0).is_err());
    // The range would start at sequence 0.
    assert!(decode_versioned::<EntityMetadata>(1, &[1, 3, 4, 5, 3, 0, 0, 3, 8]).is_err());
}
