//! Decodes a response into a caller's type, whose `serde_json::Value`s keep [`RESERVED_KEY`] as data.

use std::any::TypeId;
use std::fmt;
use std::mem::{ManuallyDrop, transmute_copy};

use serde::de::{
    DeserializeOwned, DeserializeSeed, EnumAccess, Error, MapAccess, SeqAccess, VariantAccess, Visitor,
};
use serde::{Deserialize, Deserializer};
use serde_json::Value;

use crate::raw_json::{LiteralValue, RESERVED_KEY};

pub(crate) fn decode_json<T: DeserializeOwned>(json: &[u8]) -> serde_json::Result<T> {
    // If a dependent enables serde_json's `arbitrary_precision`, only `Value` itself can read its numbers.
    if !str::from_utf8(json).is_ok_and(|text| text.contains(RESERVED_KEY)) {
        return serde_json::from_slice(json);
    }
    let mut deserializer = serde_json::Deserializer::from_slice(json);
    let decoded = T::deserialize(Adapter(&mut deserializer))?;
    deserializer.end().map(|()| decoded)
}

/// Forwards each of serde's traits, and wraps whatever it passes on, so that it sees every nested `Value`.
struct Adapter<T>(T);

macro_rules! forward_deserializer_methods {
    ($($method:ident($($name:ident: $argument:ty),*)),*) => {
        $(fn $method<V: Visitor<'de>>(self, $($name: $argument,)* visitor: V) -> Result<V::Value, D::Error> {
            self.0.$method($($name,)* Adapter(visitor))
        })*
    };
}

impl<'de, D: Deserializer<'de>> Deserializer<'de> for Adapter<D> {
    type Error = D::Error;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, D::Error> {
        if typeid::of::<V::Value>() != TypeId::of::<Value>() {
            return self.0.deserialize_any(Adapter(visitor));
        }
        let value = ManuallyDrop::new(LiteralValue::deserialize(self.0)?.0);
        // SAFETY: The type ids are equal and `Value` has no lifetime, so `V::Value` is `Value`. `value` is not dropped.
        Ok(unsafe { transmute_copy::<Value, V::Value>(&value) })
    }

    forward_deserializer_methods! {
        deserialize_bool(), deserialize_char(), deserialize_f32(), deserialize_f64(),
        deserialize_i8(), deserialize_i16(), deserialize_i32(), deserialize_i64(), deserialize_i128(),
        deserialize_u8(), deserialize_u16(), deserialize_u32(), deserialize_u64(), deserialize_u128(),
        deserialize_str(), deserialize_string(), deserialize_bytes(), deserialize_byte_buf(),
        deserialize_option(), deserialize_unit(), deserialize_seq(), deserialize_map(),
        deserialize_identifier(), deserialize_ignored_any(), deserialize_tuple(length: usize),
        deserialize_unit_struct(name: &'static str), deserialize_newtype_struct(name: &'static str),
        deserialize_tuple_struct(name: &'static str, length: usize),
        deserialize_struct(name: &'static str, fields: &'static [&'static str]),
        deserialize_enum(name: &'static str, variants: &'static [&'static str])
    }
}

macro_rules! forward_scalar_visitors {
    ($($method:ident($($name:ident: $scalar:ty)?)),*) => {
        $(fn $method<E: Error>(self, $($name: $scalar)?) -> Result<V::Value, E> {
            self.0.$method($($name)?)
        })*
    };
}

impl<'de, V: Visitor<'de>> Visitor<'de> for Adapter<V> {
    type Value = V::Value;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.expecting(formatter)
    }

    // serde_json calls no other scalar method.
    forward_scalar_visitors! {
        visit_unit(), visit_none(), visit_bool(value: bool), visit_f64(value: f64),
        visit_i64(value: i64), visit_i128(value: i128), visit_u64(value: u64), visit_u128(value: u128),
        visit_str(value: &str), visit_borrowed_str(value: &'de str), visit_string(value: String),
        visit_bytes(value: &[u8]), visit_borrowed_bytes(value: &'de [u8])
    }

    fn visit_some<D: Deserializer<'de>>(self, deserializer: D) -> Result<V::Value, D::Error> {
        self.0.visit_some(Adapter(deserializer))
    }

    fn visit_newtype_struct<D: Deserializer<'de>>(self, deserializer: D) -> Result<V::Value, D::Error> {
        self.0.visit_newtype_struct(Adapter(deserializer))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, elements: A) -> Result<V::Value, A::Error> {
        self.0.visit_seq(Adapter(elements))
    }

    fn visit_map<A: MapAccess<'de>>(self, entries: A) -> Result<V::Value, A::Error> {
        self.0.visit_map(Adapter(entries))
    }

    fn visit_enum<A: EnumAccess<'de>>(self, variant: A) -> Result<V::Value, A::Error> {
        self.0.visit_enum(Adapter(variant))
    }
}

impl<'de, S: DeserializeSeed<'de>> DeserializeSeed<'de> for Adapter<S> {
    type Value = S::Value;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<S::Value, D::Error> {
        self.0.deserialize(Adapter(deserializer))
    }
}

impl<'de, A: SeqAccess<'de>> SeqAccess<'de> for Adapter<A> {
    type Error = A::Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, A::Error> {
        self.0.next_element_seed(Adapter(seed))
    }
}

impl<'de, A: MapAccess<'de>> MapAccess<'de> for Adapter<A> {
    type Error = A::Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, A::Error> {
        self.0.next_key_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, A::Error> {
        self.0.next_value_seed(Adapter(seed))
    }
}

impl<'de, A: EnumAccess<'de>> EnumAccess<'de> for Adapter<A> {
    type Error = A::Error;
    type Variant = Adapter<A::Variant>;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self::Variant), A::Error> {
        self.0.variant_seed(seed).map(|(name, content)| (name, Adapter(content)))
    }
}

impl<'de, A: VariantAccess<'de>> VariantAccess<'de> for Adapter<A> {
    type Error = A::Error;

    fn unit_variant(self) -> Result<(), A::Error> {
        self.0.unit_variant()
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, A::Error> {
        self.0.newtype_variant_seed(Adapter(seed))
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, A::Error> {
        self.0.tuple_variant(length, Adapter(visitor))
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, A::Error> {
        self.0.struct_variant(fields, Adapter(visitor))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use serde::Serialize;
    use serde_json::json;

    use super::*;
    use crate::RawJson;

    fn check_round_trip<T: Serialize + DeserializeOwned + PartialEq + fmt::Debug>(expected: T) {
        assert_eq!(decode_json::<T>(&serde_json::to_vec(&expected).unwrap()).unwrap(), expected);
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Shape {
        Unit,
        Newtype(Option<Box<Value>>),
        Tuple(Value, f32, i128, u8, char, bool, ()),
        Struct { values: BTreeMap<u32, Value>, raw: RawJson },
    }

    #[test]
    fn a_value_keeps_reserved_keys_inside_any_type() {
        for value in [json!({RESERVED_KEY: "[1]"}), json!([{"a": {RESERVED_KEY: 1, "b": null}}])] {
            let raw = serde_json::from_str(&value.to_string()).unwrap();
            check_round_trip(vec![
                Shape::Unit,
                Shape::Newtype(None),
                Shape::Newtype(Some(value.clone().into())),
                Shape::Tuple(value.clone(), 0.1, i128::MIN, 7, '\n', true, ()),
                Shape::Struct { values: [(7, value.clone())].into(), raw },
            ]);
            check_round_trip(value);
        }
    }

    /// Expected to fail: serde buffers the content of such a type, and decodes it without the adapter.
    #[test]
    #[should_panic(expected = "assertion `left == right` failed")]
    fn a_value_keeps_reserved_keys_inside_a_tagged_enum() {
        #[derive(Debug, PartialEq, Serialize, Deserialize)]
        #[serde(tag = "type")]
        enum Event {
            Update { value: Value },
        }
        check_round_trip(Event::Update { value: json!({RESERVED_KEY: "[1]"}) });
    }
}
