//! Builds JavaScript values directly from JSON that has no integer beyond a double's precision.

use std::fmt;

use pindb_runtime::decode_base64;
use serde::de::{DeserializeSeed, Deserializer, Error, MapAccess, SeqAccess, Visitor};

use crate::raw::{OwnedValue, RawContext, ValueList};

const MAX_SAFE_INTEGER: f64 = ((1_u64 << 53) - 1) as f64;

/// Appends the elements of the array `json` to `arguments`. Returns false for JSON that needs the general parser in
/// `builtins/json.ts`.
pub(crate) fn parse_plain_arguments<'js>(
    context: RawContext<'js>,
    json: &str,
    arguments: &mut ValueList<'js>,
) -> bool {
    serde_json::Deserializer::from_str(json).deserialize_seq(ArgumentsBuilder(context, arguments)).is_ok()
}

struct ArgumentsBuilder<'a, 'js>(RawContext<'js>, &'a mut ValueList<'js>);

impl<'de> Visitor<'de> for ArgumentsBuilder<'_, '_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an array")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<(), A::Error> {
        while let Some(element) = elements.next_element_seed(ValueBuilder(self.0))? {
            self.1.try_push(element).ok_or_else(|| A::Error::custom("too many arguments"))?;
        }
        Ok(())
    }
}

#[derive(Clone, Copy)]
struct ValueBuilder<'js>(RawContext<'js>);

impl<'de, 'js> DeserializeSeed<'de> for ValueBuilder<'js> {
    type Value = OwnedValue<'js>;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<OwnedValue<'js>, D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de, 'js> Visitor<'de> for ValueBuilder<'js> {
    type Value = OwnedValue<'js>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("plain JSON")
    }

    fn visit_unit<E>(self) -> Result<OwnedValue<'js>, E> {
        Ok(self.0.create_null())
    }

    fn visit_bool<E>(self, value: bool) -> Result<OwnedValue<'js>, E> {
        Ok(self.0.create_boolean(value))
    }

    fn visit_i64<E: Error>(self, value: i64) -> Result<OwnedValue<'js>, E> {
        self.visit_f64(value as f64)
    }

    fn visit_u64<E: Error>(self, value: u64) -> Result<OwnedValue<'js>, E> {
        self.visit_i64(value.try_into().map_err(E::custom)?)
    }

    fn visit_f64<E: Error>(self, value: f64) -> Result<OwnedValue<'js>, E> {
        if value.abs() > MAX_SAFE_INTEGER {
            return Err(E::custom("the number may be a long integer"));
        }
        Ok(self.0.create_number(value))
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<OwnedValue<'js>, E> {
        self.0.create_string(text).map_err(E::custom)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<OwnedValue<'js>, A::Error> {
        let (array, mut length) = (self.0.create_array().map_err(A::Error::custom)?, 0);
        while let Some(element) = elements.next_element_seed(self)? {
            array.borrow().set_element(length, element).map_err(A::Error::custom)?;
            length += 1;
        }
        Ok(array)
    }

    /// A key with an escape sequence cannot be borrowed, and so also goes to the general parser.
    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<OwnedValue<'js>, A::Error> {
        let object = self.0.create_object().map_err(A::Error::custom)?;
        let mut is_first_key = true;
        while let Some(key) = entries.next_key::<&str>()? {
            if std::mem::take(&mut is_first_key) && key == "$base64" {
                // If another key follows, the deserializer fails.
                let bytes = decode_base64(entries.next_value()?).map_err(A::Error::custom)?;
                return self.0.create_array_buffer(&bytes).map_err(A::Error::custom);
            }
            if key.starts_with('$') {
                return Err(A::Error::custom("the object may be tagged"));
            }
            let (key, value) =
                (self.0.create_atom(key).map_err(A::Error::custom)?, entries.next_value_seed(self)?);
            object.borrow().define_property(key.borrow(), value).map_err(A::Error::custom)?;
        }
        Ok(object)
    }
}
