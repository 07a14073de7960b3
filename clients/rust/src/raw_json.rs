//! Users' JSON, whatever keys it has.
//!
//! serde_json reserves `RESERVED_KEY`. Its `RawValue` refuses an object with that first key, and its `Value` parses the
//! key's string as JSON in place of the object.

use std::fmt;
use std::marker::PhantomData;

use serde::de::{Error, MapAccess, SeqAccess, Visitor};
use serde::ser::SerializeStruct;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::{Map, Value};

use crate::reserved_keys::has_reserved_key;

/// The struct name and field name by which serde_json's serializer and deserializer pass JSON text through.
pub(crate) const RESERVED_KEY: &str = "$serde_json::private::RawValue";

/// The text of any JSON value, with any keys, numbers and depth. It works only with serde_json.
/// `RawJson<&str>` borrows from its input.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RawJson<Text = Box<str>>(Text);

impl<'a> RawJson<&'a str> {
    pub fn into_text(self) -> &'a str {
        self.0
    }
}

impl RawJson {
    /// Returns the JSON text.
    pub fn get(&self) -> &str {
        &self.0
    }

    /// Keeps every key as data. Fails on what `Value` cannot hold, such as nesting beyond 127 levels.
    pub fn to_value(&self) -> serde_json::Result<Value> {
        // If a dependent enables serde_json's `arbitrary_precision`, only `Value` itself can read its numbers.
        if !has_reserved_key(&self.0) {
            return serde_json::from_str(&self.0);
        }
        serde_json::from_str(&self.0).map(|LiteralValue(value)| value)
    }
}

impl fmt::Display for RawJson {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl Serialize for RawJson {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut fields = serializer.serialize_struct(RESERVED_KEY, 1)?;
        fields.serialize_field(RESERVED_KEY, &self.0)?;
        fields.end()
    }
}

impl<'de, Text: Deserialize<'de>> Deserialize<'de> for RawJson<Text> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_newtype_struct(RESERVED_KEY, RawJsonVisitor(PhantomData))
    }
}

struct RawJsonVisitor<Text>(PhantomData<Text>);

impl<'de, Text: Deserialize<'de>> Visitor<'de> for RawJsonVisitor<Text> {
    type Value = RawJson<Text>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("JSON text from serde_json")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Self::Value, A::Error> {
        match entries.next_entry::<&str, Text>()? {
            Some((key, json)) if key == RESERVED_KEY => Ok(RawJson(json)),
            _ => Err(A::Error::invalid_type(serde::de::Unexpected::Map, &self)),
        }
    }
}

struct LiteralValue(Value);

impl<'de> Deserialize<'de> for LiteralValue {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(LiteralValueVisitor).map(Self)
    }
}

struct LiteralValueVisitor;

macro_rules! define_scalar_visitors {
    ($($method:ident($scalar:ty)),*) => {
        $(fn $method<E: Error>(self, value: $scalar) -> Result<Value, E> {
            Ok(value.into())
        })*
    };
}

impl<'de> Visitor<'de> for LiteralValueVisitor {
    type Value = Value;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    define_scalar_visitors!(
        visit_bool(bool),
        visit_i64(i64),
        visit_u64(u64),
        visit_f64(f64),
        visit_str(&str)
    );

    fn visit_unit<E: Error>(self) -> Result<Value, E> {
        Ok(Value::Null)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Value, A::Error> {
        let mut values = Vec::new();
        while let Some(LiteralValue(value)) = elements.next_element()? {
            values.push(value);
        }
        Ok(values.into())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Value, A::Error> {
        let mut object = Map::new();
        while let Some((key, LiteralValue(value))) = entries.next_entry()? {
            object.insert(key, value);
        }
        Ok(object.into())
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::Change;

    fn list_objects_with_reserved_keys() -> [Value; 3] {
        [
            json!({RESERVED_KEY: "text"}),
            json!({"list": [{RESERVED_KEY: "[1]"}, null, true, -1, u64::MAX, 0.5]}),
            json!({"$serde_json::private::Number": "1"}),
        ]
    }

    #[test]
    fn a_change_keeps_the_text_of_any_event() {
        let events = list_objects_with_reserved_keys().map(|event| event.to_string());
        for event in events.into_iter().chain(["[".repeat(5000) + &"]".repeat(5000), r#""\ud800""#.into()]) {
            let text = format!(
                r#"{{"type":"commit","class":"A","name":"a","sequence":1,"commit_time_ms":2,"events":[{event}]}}"#
            );
            let change: Change = serde_json::from_str(&text).unwrap();
            assert_eq!(change.events[0].get(), event);
            assert_eq!(serde_json::to_string(&change).unwrap(), text);
        }
    }

    #[test]
    fn an_exception_keeps_reserved_keys() {
        for exception in list_objects_with_reserved_keys() {
            let fields = json!({"code": "application_error", "message": "", "outcome": "not_applied", "exception": exception});
            let error = crate::Error::from_response(422, json!({"error": fields}).to_string().as_bytes());
            assert_eq!(error.exception.as_deref(), Some(&exception));
        }
    }

    #[test]
    fn a_field_that_value_cannot_hold_does_not_hide_the_rest_of_an_exception() {
        for field in ["[".repeat(200) + &"]".repeat(200), r#""\ud800""#.into()] {
            let exception = format!(r#"{{"name":"SoldOutError","cause":{field},"code":7}}"#);
            let fields = r#""code":"application_error","message":"","outcome":"not_applied""#;
            let body = format!(r#"{{"error":{{{fields},"exception":{exception}}}}}"#);
            let error = crate::Error::from_response(422, body.as_bytes());
            assert_eq!(error.exception.as_deref(), Some(&json!({"name": "SoldOutError", "code": 7})));
            assert_eq!(error.raw_exception.unwrap().get(), exception);
        }
    }
}
