//! Compares texts in linear time. No limit can interrupt ICU4X, and its collator is quadratic in two things: a run of
//! combining marks, and the part of a common prefix that it has to step back over.

use std::borrow::Cow;
use std::cmp::Ordering;

use icu_collator::CollatorBorrowed;
use icu_normalizer::properties::CanonicalCombiningClassMapBorrowed;

/// The limit of the stream-safe text format (UAX #15), which no language reaches.
const MAX_MARK_COUNT: usize = 30;
pub(super) const MAX_SHORT_TEXT_BYTES: usize = 1024;
/// Collation ignores both. The first ends a run of marks.
const GRAPHEME_JOINER: &str = "\u{34f}";
const CONTROL_CHARACTER: &str = "\u{1}";

pub(super) fn compare_texts(collator: &CollatorBorrowed<'_>, left: &str, right: &str) -> Ordering {
    let (left, right) = (separate_mark_runs(left), separate_mark_runs(right));
    let prefix = left.as_bytes().get(..MAX_SHORT_TEXT_BYTES);
    if prefix.is_some_and(|prefix| right.as_bytes().starts_with(prefix)) && left != right {
        // These texts have the same order, and no common prefix.
        return collator.compare(&format!("{GRAPHEME_JOINER}{left}"), &format!("{CONTROL_CHARACTER}{right}"));
    }
    collator.compare(&left, &right)
}

/// The three Tibetan vowel signs have the combining class 0, but decompose into marks.
fn is_mark(character: char) -> bool {
    CanonicalCombiningClassMapBorrowed::new().get_u8(character) != 0
        || matches!(character, '\u{f73}' | '\u{f75}' | '\u{f81}')
}

/// Splits `text` into parts that have at most `MAX_MARK_COUNT` consecutive marks.
pub(super) fn split_mark_runs(mut text: &str) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        let mut mark_count = 0;
        let end = text.find(|character| {
            mark_count = if is_mark(character) { mark_count + 1 } else { 0 };
            mark_count > MAX_MARK_COUNT
        });
        let part;
        (part, text) = text.split_at(end.unwrap_or(text.len()));
        (!part.is_empty()).then_some(part)
    })
}

fn separate_mark_runs(text: &str) -> Cow<'_, str> {
    if text.len() <= 2 * MAX_MARK_COUNT || text.is_ascii() || split_mark_runs(text).nth(1).is_none() {
        return text.into();
    }
    Vec::from_iter(split_mark_runs(text)).join(GRAPHEME_JOINER).into()
}

#[cfg(test)]
mod tests {
    use icu_collator::Collator;
    use icu_collator::options::{AlternateHandling, CollatorOptions};
    use icu_locale::Locale;
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn create_collator(tag: &str, alternate_handling: AlternateHandling) -> CollatorBorrowed<'static> {
        let mut options = CollatorOptions::default();
        options.alternate_handling = Some(alternate_handling);
        Collator::try_new(tag.parse::<Locale>().unwrap().into(), options).unwrap()
    }

    #[test]
    fn texts_with_a_long_common_prefix_keep_their_order() {
        let mut random = StdRng::seed_from_u64(0);
        let characters = Vec::from_iter("aAbchH 019-éä\u{301}\u{316}한".chars());
        let mut generate_text = |min_length: usize| -> String {
            let length = min_length + random.random_range(0..4);
            (0..length).map(|_| characters.choose(&mut random).unwrap()).collect()
        };
        for tag in ["en", "en-u-kn", "cs", "fr-CA", "sv"] {
            for handling in [AlternateHandling::NonIgnorable, AlternateHandling::Shifted] {
                let collator = create_collator(tag, handling);
                for _ in 0..50 {
                    let prefix = generate_text(MAX_SHORT_TEXT_BYTES);
                    let [left, right] = [(); 2].map(|()| format!("{prefix}{}", generate_text(0)));
                    let compute_key = |text: &str| {
                        let mut key = Vec::new();
                        let Ok(()) = collator.write_sort_key_to(text, &mut key);
                        key
                    };
                    let expected = compute_key(&left).cmp(&compute_key(&right));
                    assert_eq!(
                        compare_texts(&collator, &left, &right),
                        expected,
                        "{tag}: {left:?} and {right:?}"
                    );
                }
            }
        }
    }

    /// Quadratic time would exceed the test runner's timeout.
    #[test]
    fn long_runs_are_compared_in_linear_time() {
        let collator = create_collator("en-u-kn", AlternateHandling::Shifted);
        for unit in ["\u{301}", "\u{5b0}", "\u{f71}", "\u{f73}", "1", "-"] {
            let text = format!("a{}", unit.repeat(if unit.len() < 3 { 2_000_000 } else { 200_000 }));
            assert_eq!(compare_texts(&collator, &format!("{text}1"), &format!("{text}2")), Ordering::Less);
        }
    }
}
