//! Refuses to decode JSON that serde_json could misread.
//!
//! A `serde_json::Value`, anywhere in a caller's type, reads an object with a reserved key as that key's string, parsed
//! as JSON. Only [`RawJson`] is certain to keep such an object.

use serde::de::{DeserializeOwned, Error, Visitor};
use serde::{Deserialize, Deserializer, forward_to_deserialize_any};

use crate::RawJson;
use crate::raw_json::RESERVED_KEY;

const RESERVED_PREFIX: &str = "$serde_json::private::";

/// `json` must be valid.
pub(crate) fn has_reserved_key(json: &str) -> bool {
    if !json.contains(RESERVED_PREFIX) && !json.contains("\\u00") {
        return false;
    }
    let mut tail = json;
    while let Some(start) = tail.find('"') {
        let mut strings = serde_json::Deserializer::from_str(&tail[start..]).into_iter::<RawJson<&str>>();
        let Some(Ok(string)) = strings.next().map(|result| result.map(RawJson::into_text)) else { break };
        tail = &tail[start + string.len()..];
        if tail.trim_start().starts_with(':')
            && serde_json::from_str::<String>(string).is_ok_and(|key| key.starts_with(RESERVED_PREFIX))
        {
            return true;
        }
    }
    false
}

/// A `T` from JSON that an application controls.
pub(crate) struct Checked<T>(pub T);

impl<'de, T: DeserializeOwned> Deserialize<'de> for Checked<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let json = RawJson::<&str>::deserialize(deserializer)?.into_text();
        let result = match has_reserved_key(json) {
            true => T::deserialize(RawJsonDeserializer(json)),
            false => serde_json::from_str(json),
        };
        result.map(Self).map_err(D::Error::custom)
    }
}

/// Fails for every type other than [`RawJson`].
struct RawJsonDeserializer<'de>(&'de str);

impl<'de> Deserializer<'de> for RawJsonDeserializer<'de> {
    type Error = serde_json::Error;

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> serde_json::Result<V::Value> {
        Err(Error::custom(format!(
            "an object key starts with {RESERVED_PREFIX}, which serde_json reserves; read the result as RawJson"
        )))
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> serde_json::Result<V::Value> {
        if name != RESERVED_KEY {
            return self.deserialize_any(visitor);
        }
        serde_json::Deserializer::from_str(self.0).deserialize_newtype_struct(name, visitor)
    }

    forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf option unit unit_struct
        seq tuple tuple_struct map struct enum identifier ignored_any
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::prelude::*;
    use serde::Serialize;
    use serde_json::{Value, json};

    use super::*;

    fn decode_json<T: DeserializeOwned>(json: &str) -> serde_json::Result<T> {
        serde_json::from_str(json).map(|Checked(value)| value)
    }

    fn generate_value(random: &mut StdRng, depth: u32) -> Value {
        let texts = [RESERVED_KEY, "[1]", "\\", "\"", "\u{1}", &format!("\"{RESERVED_KEY}\":"), "a"];
        let text = *texts.choose(random).unwrap();
        match random.random_range(0..=depth.min(2)) {
            0 => text.into(),
            1 => json!([generate_value(random, depth - 1), generate_value(random, depth - 1)]),
            _ => json!({ text: generate_value(random, depth - 1) }),
        }
    }

    fn contains_key(value: &Value) -> bool {
        match value {
            Value::Array(values) => values.iter().any(contains_key),
            Value::Object(fields) => fields.contains_key(RESERVED_KEY) || fields.values().any(contains_key),
            _ => false,
        }
    }

    #[derive(Serialize, Deserialize)]
    #[serde(tag = "type")]
    enum Tagged {
        Update { value: Value },
    }

    #[derive(Serialize, Deserialize)]
    #[serde(untagged)]
    enum Untagged {
        Update { value: Value, r#type: String },
        Other {},
    }

    #[derive(Serialize, Deserialize)]
    struct Flattened {
        #[serde(flatten)]
        fields: BTreeMap<String, Value>,
    }

    fn check_decoding<T: Serialize + DeserializeOwned>(json: &str, expected: &Value) {
        match decode_json::<T>(json) {
            Ok(decoded) => assert_eq!(serde_json::to_value(decoded).unwrap(), *expected),
            Err(error) => {
                assert!(contains_key(expected) && error.to_string().contains("RawJson"), "{json}: {error}")
            }
        }
    }

    #[test]
    fn a_result_is_exact_or_refused_for_a_reserved_key() {
        for seed in 0..2000 {
            let expected =
                json!({"type": "Update", "value": generate_value(&mut StdRng::seed_from_u64(seed), 4)});
            for json in
                [expected.to_string(), format!("{expected:#}"), expected.to_string().replace('$', "\\u0024")]
            {
                check_decoding::<Value>(&json, &expected);
                check_decoding::<Tagged>(&json, &expected);
                check_decoding::<Untagged>(&json, &expected);
                check_decoding::<Flattened>(&json, &expected);
                assert_eq!(decode_json::<RawJson>(&json).unwrap().to_value().unwrap(), expected);
            }
        }
    }
}
