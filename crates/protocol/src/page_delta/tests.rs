use proptest::prelude::*;

use super::*;

/// A page count, and byte strings to write at offsets of the resized image.
type Edit = (u32, Vec<(usize, Vec<u8>)>);

fn generate_edit() -> impl Strategy<Value = Edit> {
    let bytes =
        prop_oneof![prop::collection::vec(0..3_u8, 1..20), prop::collection::vec(any::<u8>(), 1..5000)];
    (0..5_u32, prop::collection::vec((0..4 * PAGE_BYTES, bytes), 0..6))
}

fn apply_edit(image: &mut Vec<u8>, (page_count, writes): &Edit) -> Bytes {
    let old_image = image.clone();
    image.resize(*page_count as usize * PAGE_BYTES, 0);
    for (offset, bytes) in writes {
        image.iter_mut().skip(*offset).zip(bytes).for_each(|(target, byte)| *target = *byte);
    }
    let mut builder = DeltaBuilder::default();
    for (page_index, page) in image.as_chunks().0.iter().enumerate() {
        let old_page = old_image.as_chunks().0.get(page_index);
        if old_page != Some(page) {
            builder.add_page(page_index as u32, old_page, page);
        }
    }
    builder.finish()
}

fn shorten_deltas(deltas: &[u8]) -> Bytes {
    let mut shortened = Vec::new();
    shorten_checksums(deltas, &mut shortened).unwrap();
    shortened.into()
}

proptest! {
    #[test]
    fn separate_and_merged_deltas_reproduce_the_image(
        first_edit in generate_edit(),
        edits in prop::collection::vec(generate_edit(), 2..8),
        shortened_mask in prop_oneof![Just(0_u8), any::<u8>()],
    ) {
        let mut image = Vec::new();
        apply_edit(&mut image, &first_edit);
        let (base, mut replica, mut commits) = (image.clone(), image.clone(), Vec::new());
        for edit in &edits {
            let mut deltas = apply_edit(&mut image, edit);
            if shortened_mask >> commits.len() & 1 == 1 {
                deltas = shorten_deltas(&deltas);
            }
            apply_deltas(&mut replica, &deltas, edit.0)?;
            prop_assert!(replica == image);
            commits.push(deltas);
        }
        let merge_range = |range: Range<usize>| {
            merge_deltas(commits[range.clone()].iter().map(|deltas| &deltas[..]), edits[range.end - 1].0)
        };
        let (middle, end, page_count) = (edits.len() / 2, edits.len(), edits[edits.len() - 1].0);
        let merged_halves = merge_deltas([&merge_range(0..middle)?[..], &merge_range(middle..end)?], page_count)?;
        for merged in [merge_range(0..end)?, merged_halves] {
            let mut replica = base.clone();
            apply_deltas(&mut replica, &merged, page_count)?;
            prop_assert!(replica == image);
            prop_assert!(shortened_mask != 0 || merged.first().is_none_or(|version| *version == FORMAT_VERSION));
            prop_assert!(iterate_deltas(&merged).flatten().all(|delta| !delta.has_zero_base || delta.checksum.to_full().is_some()));
        }
    }

    #[test]
    fn damaged_deltas_never_give_a_wrong_image(
        edits in [generate_edit(), generate_edit()],
        position in prop_oneof![0..24_usize, any::<usize>()],
        flipped_bits: Option<u8>,
        is_shortened: bool,
    ) {
        let mut image = Vec::new();
        apply_edit(&mut image, &edits[0]);
        let mut replica = image.clone();
        let mut deltas = apply_edit(&mut image, &edits[1]).to_vec();
        if is_shortened {
            deltas = shorten_deltas(&deltas).into();
        }
        match (position.checked_rem(deltas.len()), flipped_bits) {
            (Some(position), Some(bits)) => deltas[position] ^= bits,
            (position, _) => deltas.truncate(position.unwrap_or(0)),
        }
        let result = merge_deltas([&deltas[..], &deltas], edits[1].0)
            .and_then(|_| apply_deltas(&mut replica, &deltas, edits[1].0))
            .and_then(|()| verify_image(&replica, compute_image_checksum(&image)));
        prop_assert!(result.is_err() || replica == image);
    }
}

/// Stored data depends on these bytes.
#[test]
fn the_encoding_is_stable() {
    let mut page = ZERO_PAGE;
    (page[1], page[3], page[4095]) = (7, 8, 9);
    let mut builder = DeltaBuilder::default();
    let checksum = builder.add_page(3, None, &page);
    assert_eq!(checksum, 0x4272_8f00_8372_a4b6);
    let ranges = [1, 3, 7, 0, 8, 0xfb, 0x1f, 1, 9];
    assert_eq!(builder.finish(), [&[1, 7, 0, 0, 0][..], &checksum.to_le_bytes(), &[9, 0], &ranges].concat());
    assert_ne!(compute_page_checksum(4, &page), checksum);
    assert_eq!(iterate_deltas(&[9]).collect::<Vec<_>>(), [Err(DeltaError::UnsupportedVersion(9))]);
}

#[test]
fn the_compact_encoding_is_stable() {
    let (mut old_page, mut builder) = (ZERO_PAGE, DeltaBuilder::default());
    (old_page[1], old_page[3], old_page[4095]) = (7, 8, 9);
    let mut new_page = old_page;
    new_page[2] = 5;
    builder.add_page(3, None, &old_page);
    let [low, high, ..] = builder.add_page(40, Some(&old_page), &new_page).to_le_bytes();
    let shortened = shorten_deltas(&builder.finish());
    let (first_ranges, second_entry) = ([1, 3, 7, 0, 8, 0xfb, 0x1f, 1, 9], [0x92, 1, 3, 2, 1, 5]);
    assert_eq!(shortened, [&[3, 15, 9][..], &first_ranges, &second_entry, &[low, high, 0xb6, 0xa4]].concat());
    let full_checksum = 0x4272_8f00_8372_a4b6_u64.to_le_bytes();
    assert_eq!(
        merge_deltas([&shortened[..]], 41).unwrap(),
        [&[3, 13, 9][..], &first_ranges, &second_entry, &[low, high], &full_checksum].concat()
    );
}

#[test]
fn a_short_checksum_detects_a_wrong_base_also_after_a_merge() {
    let (base, mut builder) = ([1; PAGE_BYTES], DeltaBuilder::default());
    builder.add_page(0, None, &[2; PAGE_BYTES]);
    let (wrong_base_deltas, mut builder, mut page) = (builder.finish(), DeltaBuilder::default(), base);
    page[9] = 0;
    builder.add_page(0, Some(&base), &page);
    let deltas = shorten_deltas(&builder.finish());
    assert_eq!(apply_deltas(&mut base.into(), &deltas, 1), Ok(()));
    for deltas in [merge_deltas([&wrong_base_deltas[..], &deltas], 1).unwrap(), deltas] {
        let result = apply_deltas(&mut vec![2; PAGE_BYTES], &deltas, 1);
        assert!(matches!(result, Err(DeltaError::PageChecksum { page_index: 0, .. })), "{result:?}");
    }
}
