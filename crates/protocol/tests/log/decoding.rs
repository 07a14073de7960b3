//! Round trips and fuzzing of the wire and batch decoders. `PROPTEST_CASES` sets the number of inputs.

use std::fmt::Debug;

use pindb_protocol::*;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

use crate::harness::{LOG_ID, create_instance, create_record, ms};

/// Replaces a range of the input: its start, its length and the new bytes.
type Edit = (Index, usize, Vec<u8>);

fn generate_edits() -> impl Strategy<Value = Vec<Edit>> {
    let largest_integer = [vec![0xff; 9], vec![1]].concat();
    let replacement = prop_oneof![vec(any::<u8>(), 0..3), vec(any::<u8>(), 0..64), Just(largest_integer)];
    vec((any::<Index>(), 0..3usize, replacement), 1..4)
}

fn apply_edits(encoded: &[u8], edits: &[Edit]) -> Vec<u8> {
    let mut edited = encoded.to_vec();
    for (start, length, replacement) in edits {
        let start = start.index(edited.len() + 1);
        edited.splice(start..edited.len().min(start + length), replacement.iter().copied());
    }
    edited
}

fn check_message<M: WireMessage + PartialEq + Debug>(message: M, edits: &[Edit]) {
    let encoded = message.encode();
    assert_eq!(M::decode(&encoded), Ok(message));
    assert!(M::decode(&encoded[..edits[0].0.index(encoded.len())]).is_err());
    let edited = bytes::Bytes::from(apply_edits(&encoded, edits));
    for input in [&encoded, &edited] {
        assert_eq!(M::decode_shared(input).ok(), M::decode(input).ok());
    }
    if let Ok(decoded) = M::decode(&edited) {
        assert_eq!(M::decode(&decoded.encode()), Ok(decoded));
    }
}

fn assemble_records(batch: &Batch) -> Vec<LogRecord> {
    let mut assembler = RecordAssembler::default();
    batch.decode_entries().flatten().filter_map(|entry| assembler.push_entry(entry).ok()?).collect()
}

proptest! {
    #[test]
    fn damaged_messages_are_rejected_or_round_trip(edits in generate_edits()) {
        let (log_id, member, archived_index) = (LOG_ID, create_instance("relay", 5), BatchIndex(3));
        let batches = vec![Batch { index: BatchIndex(4), payload: vec![1, 2, 3].into() }];
        let ensemble = Ensemble { generation: Generation(2), members: vec![member.clone(); 3] };
        let description = LogDescription { writer: member.clone(), ensemble, failure_timeout_ms: 750 };
        let round = HeartbeatRound { number: 9, send_time: ms(1500) };
        let boot_ids = || [member.boot_id].into();
        let create_append = |round_number| {
            RelayMessage::Append { log_id, boot_ids: boot_ids(), archived_index, batches: batches.clone(), round_number }
        };
        for message in [
            create_append(None),
            create_append(Some(300)),
            RelayMessage::Suspect { log_id, description: description.clone(), silence: ms(800) },
            RelayMessage::Heartbeat {
                log_id,
                boot_ids: boot_ids(),
                archived_index,
                round,
                description: Some(description),
                is_object_store_unreachable: false,
            },
        ] {
            check_message(message, &edits);
        }
        let progress = RelayProgress { durable_index: archived_index, credit_bytes: 1 << 30 };
        let response = RelayResponse::LeaseGranted { round, generation: Generation(2), progress };
        check_message(WriterMessage { log_id, response }, &edits);
        check_message(RecoveryRequest::Seal { log_id, member }, &edits);
        check_message(RecoveryReply::Batches(batches), &edits);
        let reply = SealReply { status: MemberStatus::Lost, last_index: archived_index, time_since_lease: ms(5) };
        check_message(RecoveryReply::Sealed(reply), &edits);
    }

    #[test]
    fn fragments_round_trip_and_damaged_batches_yield_no_extra_data(split in 1..100usize, edits in generate_edits()) {
        let (large, empty) = (create_record("large", 1, 100), create_record("empty", 1, 0));
        let mut builder = BatchBuilder::default();
        builder.push_fragment(&large, 0..split);
        builder.push_record(&empty);
        builder.push_fragment(&large, split..100);
        builder.push_fragment(&create_record("incomplete", 1, 10), 0..5);
        builder.push_fragment(&create_record("without-start", 1, 10), 5..10);
        let batch = builder.finish_batch(BatchIndex(1));
        prop_assert_eq!(assemble_records(&batch), [empty, large]);

        let damaged = Batch { payload: apply_edits(&batch.payload, &edits).into(), ..batch };
        let data_bytes: usize = assemble_records(&damaged).iter().map(|record| record.deltas.len()).sum();
        prop_assert!(data_bytes <= damaged.payload.len());
    }
}

proptest! {
    #[test]
    fn compressed_batches_round_trip_and_damage_cannot_enlarge_them(edits in generate_edits()) {
        let records = [create_record("first", 1, 2000), create_record("second", 2, 0)].map(|record| LogRecord { metadata: record.metadata.convert_to_format_1(), ..record });
        let mut builder = BatchBuilder::default();
        records.iter().for_each(|record| builder.push_record(record));
        let plain_bytes = builder.clone().finish_batch(BatchIndex(1)).payload.len();
        let batch = builder.finish_compressed_batch(BatchIndex(1));
        prop_assert!(builder.is_empty() && batch.payload.len() < plain_bytes / 2);
        prop_assert_eq!((assemble_records(&batch), batch.get_content_bytes()), (records.to_vec(), plain_bytes));

        let damaged = Batch { payload: apply_edits(&batch.payload, &edits).into(), ..batch };
        let data_bytes: usize = assemble_records(&damaged).iter().map(|record| record.deltas.len()).sum();
        prop_assert!(data_bytes <= damaged.get_content_bytes() && damaged.get_content_bytes() <= 1 + (1 << 20));
    }
}

/// Relays keep these formats on their disks, so every later version must decode them.
#[test]
fn stored_batch_of_each_format_version_is_decoded() {
    for payload in [&include_bytes!("../fixtures/batch-1")[..], include_bytes!("../fixtures/batch-2")] {
        let batch = Batch { index: BatchIndex(1), payload: payload.into() };
        assert_eq!(
            assemble_records(&batch),
            [create_record("first", 1, 600), create_record("second", 2, 600)]
                .map(|record| LogRecord { metadata: record.metadata.convert_to_format_1(), ..record })
        );
    }
}

/// Batches and archived blocks hold these values, so every later version must decode them.
#[test]
fn stored_key_store_keys_are_decoded() {
    let entity = EntityKey::new("Flight", "site:east:1").unwrap();
    let key: EntityKey = decode_versioned(1, b"\x01\x07\x01Flight\x0bsite:east:1").unwrap();
    assert_eq!((key.is_key_store(), key.to_entity()), (true, entity.clone()));
    assert_eq!(
        (key.placement_group(), key.partition_hash()),
        (entity.placement_group(), entity.partition_hash())
    );
    assert_eq!(EntityKey::new(key.class(), key.name()), Err(InvalidEntityKey::Class));
}
