//! Builds JavaScript values directly from JSON that has no tagged object and no integer beyond a double's precision.

use std::fmt;

use rquickjs::object::Property;
use rquickjs::{Array, Ctx, Object, Value};
use serde::de::{DeserializeSeed, Deserializer, Error, MapAccess, SeqAccess, Visitor};

const MAX_SAFE_INTEGER: f64 = ((1_u64 << 53) - 1) as f64;

/// Returns `None` for JSON that needs the general parser in `builtins/json.ts`.
pub(crate) fn parse_plain_json<'js>(ctx: &Ctx<'js>, json: &str) -> Option<Value<'js>> {
    ValueBuilder(ctx).deserialize(&mut serde_json::Deserializer::from_str(json)).ok()
}

#[derive(Clone, Copy)]
struct ValueBuilder<'a, 'js>(&'a Ctx<'js>);

impl<'de, 'js> DeserializeSeed<'de> for ValueBuilder<'_, 'js> {
    type Value = Value<'js>;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Value<'js>, D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de, 'js> Visitor<'de> for ValueBuilder<'_, 'js> {
    type Value = Value<'js>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("plain JSON")
    }

    fn visit_unit<E>(self) -> Result<Value<'js>, E> {
        Ok(Value::new_null(self.0.clone()))
    }

    fn visit_bool<E>(self, value: bool) -> Result<Value<'js>, E> {
        Ok(Value::new_bool(self.0.clone(), value))
    }

    fn visit_i64<E: Error>(self, value: i64) -> Result<Value<'js>, E> {
        match i32::try_from(value) {
            Ok(value) => Ok(Value::new_int(self.0.clone(), value)),
            Err(_) => self.visit_f64(value as f64),
        }
    }

    fn visit_u64<E: Error>(self, value: u64) -> Result<Value<'js>, E> {
        self.visit_i64(value.try_into().map_err(E::custom)?)
    }

    fn visit_f64<E: Error>(self, value: f64) -> Result<Value<'js>, E> {
        if value.abs() > MAX_SAFE_INTEGER {
            return Err(E::custom("the number may be a long integer"));
        }
        Ok(Value::new_float(self.0.clone(), value))
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<Value<'js>, E> {
        Ok(rquickjs::String::from_str(self.0.clone(), text).map_err(E::custom)?.into_value())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Value<'js>, A::Error> {
        let (array, mut length) = (Array::new(self.0.clone()).map_err(A::Error::custom)?, 0);
        while let Some(element) = elements.next_element_seed(self)? {
            array.set(length, element).map_err(A::Error::custom)?;
            length += 1;
        }
        Ok(array.into_value())
    }

    /// A key with an escape sequence cannot be borrowed, and so also goes to the general parser.
    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Value<'js>, A::Error> {
        let object = Object::new(self.0.clone()).map_err(A::Error::custom)?;
        while let Some(key) = entries.next_key::<&str>()? {
            if key.starts_with('$') {
                return Err(A::Error::custom("the object may be tagged"));
            }
            let property =
                Property::from(entries.next_value_seed(self)?).writable().enumerable().configurable();
            object.prop(key, property).map_err(A::Error::custom)?;
        }
        Ok(object.into_value())
    }
}
