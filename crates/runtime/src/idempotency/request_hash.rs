//! A hash of JSON that is the same whichever client has encoded the value. It ignores white space, the order of an
//! object's members, escapes in strings, and the notation of numbers. These hashes are stored, so they must not change.

use std::borrow::Cow;

use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Deeper JSON is hashed by its bytes.
const MAX_DEPTH: usize = 256;

fn is_separator(byte: u8) -> bool {
    matches!(byte, b' ' | b'\t' | b'\r' | b'\n' | b',' | b':')
}

fn skip_separators(json: &str) -> &str {
    &json[json.bytes().take_while(|byte| is_separator(*byte)).count()..]
}

/// Returns a hash of `first` followed by `second`.
pub(crate) fn combine_hashes(first: u64, second: u64) -> u64 {
    xxh3_64_with_seed(&second.to_le_bytes(), first)
}

fn hash_token(kind: u8, content: &[u8]) -> u64 {
    xxh3_64_with_seed(content, kind.into())
}

/// Returns the length and the hash of the string that `json` starts with.
fn hash_string(json: &str) -> Option<(usize, u64)> {
    let (mut length, mut has_escape) = (1, false);
    loop {
        length += memchr::memchr2(b'"', b'\\', json.as_bytes().get(length..)?)? + 1;
        if json.as_bytes()[length - 1] == b'"' {
            break;
        }
        (length, has_escape) = (length + 1, true);
    }
    // A lone surrogate cannot be decoded.
    let decoded = has_escape.then(|| serde_json::from_str::<String>(&json[..length]).ok()).flatten();
    Some((length, hash_token(b'"', decoded.as_deref().unwrap_or(&json[1..length - 1]).as_bytes())))
}

/// Hashes the significant digits and the exponent. A conversion to `f64` would make different numbers equal.
fn hash_number(text: &str) -> Option<u64> {
    let digits = text.as_bytes();
    if digits.first() != Some(&b'0') && digits.iter().all(u8::is_ascii_digit) {
        let zero_count = digits.iter().rev().take_while(|digit| **digit == b'0').count();
        return Some(combine_hashes(
            hash_token(b'+', &digits[..digits.len() - zero_count]),
            zero_count as u64,
        ));
    }
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let (sign, mantissa) = mantissa.strip_prefix('-').map_or((b'+', mantissa), |rest| (b'-', rest));
    let (integer, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let digits: Cow<'_, str> =
        if fraction.is_empty() { integer.into() } else { [integer, fraction].concat().into() };
    let trailing_zero_count = digits.len() - digits.trim_end_matches('0').len();
    let exponent =
        exponent.parse::<i64>().ok()?.checked_add(trailing_zero_count as i64 - fraction.len() as i64)?;
    Some(match digits.trim_matches('0') {
        "" => hash_token(b'0', &[]),
        digits => combine_hashes(hash_token(sign, digits.as_bytes()), exponent as u64),
    })
}

/// Removes one value from the start of `json`, together with the separators before it.
fn take_value_hash(json: &mut &str, depth: usize) -> Option<u64> {
    *json = skip_separators(json);
    let first_byte = *json.as_bytes().first().filter(|_| depth < MAX_DEPTH)?;
    let (length, hash) = match first_byte {
        b'[' | b'{' => {
            let mut hash = 0_u64;
            *json = skip_separators(&json[1..]);
            while !matches!(json.as_bytes().first(), Some(b']' | b'}')) {
                let item_hash = take_value_hash(json, depth + 1)?;
                hash = match first_byte {
                    b'[' => combine_hashes(hash, item_hash),
                    _ => hash.wrapping_add(combine_hashes(item_hash, take_value_hash(json, depth + 1)?)),
                };
                *json = skip_separators(json);
            }
            (1, hash_token(first_byte, &hash.to_le_bytes()))
        }
        b'"' => hash_string(json)?,
        _ => {
            let length = json.bytes().position(|byte| is_separator(byte) || matches!(byte, b']' | b'}'));
            let text = Some(&json[..length.unwrap_or(json.len())]).filter(|text| !text.is_empty())?;
            let number_hash = (!first_byte.is_ascii_alphabetic()).then(|| hash_number(text)).flatten();
            (text.len(), number_hash.unwrap_or_else(|| hash_token(b'l', text.as_bytes())))
        }
    };
    *json = &json[length..];
    Some(hash)
}

/// `json` must be valid.
pub(crate) fn hash_json_value(json: &str) -> u64 {
    take_value_hash(&mut { json }, 0).unwrap_or_else(|| hash_token(b'r', json.as_bytes()))
}

/// Like [`take_value_hash`], for a node of a structured clone. `object_hashes` has an entry for each object so far, which
/// is `None` until that object's end.
fn take_node_hash(json: &mut &str, object_hashes: &mut Vec<Option<u64>>, depth: usize) -> Option<u64> {
    *json = skip_separators(json);
    let Some((tag, fields)) = json.strip_prefix("[\"").and_then(|node| node.split_once('"')) else {
        return take_value_hash(json, depth);
    };
    if matches!(tag, "undefined" | "number" | "bigint") {
        return take_value_hash(json, depth);
    }
    if tag == "reference" {
        let index;
        (index, *json) = fields.strip_prefix(',')?.split_once(']')?;
        return *object_hashes.get(index.parse::<usize>().ok()?)?;
    }
    let (index, mut hash) = (object_hashes.len(), 0_u64);
    object_hashes.push(None);
    if matches!(tag, "Object" | "Array" | "Map" | "Set") && depth < MAX_DEPTH {
        *json = fields;
        while !json.starts_with(']') {
            let item_hash = take_node_hash(json, object_hashes, depth + 1)?;
            hash = match tag {
                "Object" => hash
                    .wrapping_add(combine_hashes(item_hash, take_node_hash(json, object_hashes, depth + 1)?)),
                _ => combine_hashes(hash, item_hash),
            };
        }
        *json = &json[1..];
    } else {
        hash = take_value_hash(json, depth)?;
    }
    Some(*object_hashes[index].insert(combine_hashes(hash_token(b'c', tag.as_bytes()), hash)))
}

/// Hashes the arguments of a stub's call, which are a structured clone, without the order of objects' members or the
/// identity of objects. Returns `None` for other arguments, a cyclic value, and one with the properties of errors or arrays.
///
/// The result differs from the hash of equal JSON arguments, because the stored result of such a call is a clone too.
pub(super) fn hash_cloned_arguments(arguments: &str) -> Option<u64> {
    let mut json = arguments.strip_prefix(r#"[{"$clone":[1,"#)?;
    take_node_hash(&mut json, &mut Vec::new(), 0).filter(|_| json == "]}]")
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::{hash_cloned_arguments, hash_json_value};

    #[test]
    fn only_clones_of_the_same_value_have_the_same_hash() {
        let hash_node = |node: &str| hash_cloned_arguments(&format!(r#"[{{"$clone":[1,{node}]}}]"#));
        let values: &[&[&str]] = &[
            &[r#"["Object","a",1,"b",["Array"]]"#, r#"["Object","b",["Array"],"a",1]"#],
            &[r#"["Object","a",["Array"],"b",1]"#],
            &[r#"["Array","a",1,"b",["Array"]]"#],
            &[r#"["Array","Object","a",1]"#],
            &[r#"["Map","a",1,"b",2]"#],
            &[r#"["Map","b",2,"a",1]"#],
            &[
                r#"["Array",["Date",5],["bigint","1"],["Set",2],["reference",2]]"#,
                r#"["Array",["Date",5],["bigint","1"],["Set",2],["Set",2]]"#,
            ],
            &[r#"["Array",["Date",5],["bigint","1"],["Set",2],["reference",1]]"#],
            &[r#"["Array",["undefined"]]"#],
            &[r#"["Array",null]"#],
        ];
        let mut hashes = BTreeSet::new();
        for encodings in values {
            let expected = hash_node(encodings[0]).unwrap();
            assert!(encodings.iter().all(|node| hash_node(node) == Some(expected)), "{encodings:?}");
            assert!(hashes.insert(expected), "{encodings:?}");
        }
        for node in [r#"["Array",["reference",0]]"#, r#"["Array"],[[0,"a",1]]"#, r#"["Object","a"]"#] {
            assert_eq!(hash_node(node), None, "{node}");
        }
    }

    #[test]
    fn only_encodings_of_the_same_value_have_the_same_hash() {
        let values: &[&[&str]] = &[
            &[r#"[12,"Ada"]"#, "[ 12,\r\n\t\"Ada\" ]"],
            &[r#"["Ada",12]"#],
            &[r#"{"a":1,"b":[]}"#, r#"{ "b": [ ], "a": 1 }"#],
            &[r#"{"a":[],"b":1}"#],
            &[r#"["a",1,"b",[]]"#],
            &[r#""é\"/😀""#, r#""\u00e9\"\/\ud83d\ude00""#],
            &[r#""a b""#],
            &[r#""ab""#],
            &[r#""\ud800""#],
            &["50", "50.0", "5e1", "0.5E+2", "500e-1"],
            &[r#""50""#],
            &["-50"],
            &["5", "5.0"],
            &["1020300", "102.03e4"],
            &["0", "0.0", "-0", "0e5"],
            &["0.00001", "1e-05"],
            &["9007199254740993"],
            &["9007199254740992"],
            &["1e99999999999999999999"],
            &["null"],
            &["true"],
            &["[]"],
            &["{}"],
            &["[[]]"],
            &["[[1],2]"],
            &["[[1,2]]"],
        ];
        let mut hashes = BTreeSet::new();
        for encodings in values {
            let expected = hash_json_value(encodings[0]);
            assert!(encodings.iter().all(|json| hash_json_value(json) == expected), "{encodings:?}");
            assert!(hashes.insert(expected), "{encodings:?}");
        }
    }
}
