//! A relay gets either the batch that was sent or an error, and recovers from every error.

use pindb_protocol::*;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};

use crate::support::{Database, create_batch};

fn create_batches(byte_counts: impl IntoIterator<Item = usize>) -> Vec<Batch> {
    let mut database = Database::new("first");
    (1..)
        .zip(byte_counts)
        .map(|(index, byte_count)| create_batch(index, [&database.commit_row(byte_count)]))
        .collect()
}

fn encode_message(encoder: &mut LinkEncoder, recipients: &[NodeId], batches: &[Batch]) -> Vec<Batch> {
    let mut message = batches.to_vec();
    encoder.encode_batches(recipients, &mut message);
    message
}

fn decode_message(decoder: &mut LinkDecoder, message: &[Batch]) -> Result<Vec<Batch>, LinkError> {
    let mut batches = message.to_vec();
    decoder.decode_batches(&mut batches).map(|()| batches)
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Delivery {
    Normal,
    NotSent,
    Lost,
    /// An earlier message arrives first.
    AfterDuplicate,
}

proptest! {
    #[test]
    fn each_relay_gets_every_batch_through_losses_and_duplicates(
        steps in vec(
            (select(vec![10, 200, 1500, 20_000]), vec(select([&[Delivery::Normal; 9][..], &[Delivery::NotSent, Delivery::Lost, Delivery::AfterDuplicate]].concat()), 3), any::<Index>()),
            1..40,
        ),
    ) {
        let batches = create_batches(steps.iter().map(|step| step.0));
        let (mut encoder, names) = (LinkEncoder::default(), ["a", "b", "c"].map(NodeId::from));
        // Each with its decoder, its batch count, its messages, and whether one of those was lost or repeated.
        let mut relays = [(); 3].map(|()| (LinkDecoder::default(), 0, Vec::<Vec<Batch>>::new(), false));
        for (batch_index, (_, deliveries, duplicate_index)) in steps.iter().enumerate() {
            let recipients = names.iter().zip(deliveries).filter(|(_, delivery)| **delivery != Delivery::NotSent);
            let recipients = Vec::from_iter(recipients.map(|(name, _)| name.clone()));
            let message = encode_message(&mut encoder, &recipients, &batches[batch_index..=batch_index]);
            for (relay_index, (decoder, batch_count, messages, has_fault)) in relays.iter_mut().enumerate() {
                let delivery = deliveries[relay_index];
                *has_fault |= matches!(delivery, Delivery::Lost | Delivery::AfterDuplicate);
                if matches!(delivery, Delivery::NotSent | Delivery::Lost) {
                    continue;
                }
                messages.push(message.clone());
                if delivery == Delivery::AfterDuplicate {
                    for batch in decode_message(decoder, duplicate_index.get::<Vec<_>>(messages)).unwrap_or_default() {
                        prop_assert_eq!(&batch, &batches[batch.index.0 as usize - 1]);
                    }
                }
                match decode_message(decoder, &message) {
                    Ok(decoded) => {
                        prop_assert_eq!(decoded, &batches[batch_index..=batch_index]);
                        *batch_count += usize::from(*batch_count == batch_index);
                    }
                    Err(error) => prop_assert!(*has_fault, "{error}"),
                }
                if *batch_count <= batch_index {
                    let missing_batches = &batches[*batch_count..=batch_index];
                    messages.push(encode_message(&mut encoder, &names[relay_index..=relay_index], missing_batches));
                    prop_assert_eq!(decode_message(decoder, &messages[messages.len() - 1])?, missing_batches);
                    *batch_count = batch_index + 1;
                    *has_fault &= missing_batches.iter().all(|batch| batch.payload[0] != 3);
                }
            }
        }
    }

    #[test]
    fn a_damaged_block_never_yields_another_batch(position: Index, bits in 1..=u8::MAX, is_truncated: bool) {
        let batches = create_batches([200; 3]);
        let mut message = encode_message(&mut LinkEncoder::default(), &["a".into()], &batches);
        let mut payload = message[1].payload.to_vec();
        let position = 1 + position.index(payload.len() - 1);
        payload[position] ^= bits;
        payload.truncate(if is_truncated { position } else { usize::MAX });
        message[1].payload = payload.into();
        let result = decode_message(&mut LinkDecoder::default(), &message);
        prop_assert!(result.is_err() || result == Ok(batches));
    }
}

#[test]
fn similar_batches_shrink_to_a_third_also_after_the_window_has_wrapped() {
    let (mut encoder, mut decoder) = (LinkEncoder::default(), LinkDecoder::default());
    let (mut plain_bytes, mut sent_bytes) = (0, 0);
    for batch in create_batches([600; 3000]) {
        let batches = [batch];
        let message = encode_message(&mut encoder, &["a".into()], &batches);
        assert_eq!(decode_message(&mut decoder, &message).unwrap(), batches);
        (plain_bytes, sent_bytes) =
            (plain_bytes + batches[0].payload.len(), sent_bytes + message[0].payload.len());
    }
    assert!(plain_bytes > 1 << 20 && sent_bytes < plain_bytes / 3, "{sent_bytes} of {plain_bytes}");
}

#[test]
fn the_largest_streamed_batch_is_restored_even_if_it_is_incompressible() {
    let random_bytes = (0_u32..).map(|index| xxhash_rust::xxh3::xxh3_64(&index.to_le_bytes()) as u8);
    let batches = [Batch {
        index: BatchIndex(1),
        payload: [3].into_iter().chain(random_bytes).take(16 << 10).collect(),
    }];
    let message = encode_message(&mut LinkEncoder::default(), &["a".into()], &batches);
    assert_eq!(message[0].payload[0], 5);
    assert_eq!(decode_message(&mut LinkDecoder::default(), &message).unwrap(), batches);
}

/// The writers of this release send this format, so the relays of the next must decode it.
#[test]
fn stored_blocks_are_decoded() {
    let message: (u8, Vec<Batch>) = decode_versioned(1, include_bytes!("../fixtures/link-blocks-5")).unwrap();
    assert_eq!(decode_message(&mut LinkDecoder::default(), &message.1).unwrap(), create_batches([100; 3]));
    let error = decode_message(&mut LinkDecoder::default(), &message.1[1..]);
    assert_eq!(error, Err(LinkError::MissedBlock { index: BatchIndex(2) }));
}
