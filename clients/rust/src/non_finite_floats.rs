//! Encodes call arguments. serde_json alone would write an infinite or NaN float as `null`.

use serde::ser::{
    SerializeMap, SerializeSeq, SerializeStruct, SerializeStructVariant, SerializeTuple,
    SerializeTupleStruct, SerializeTupleVariant,
};
use serde::{Serialize, Serializer};

pub(crate) fn encode_json(value: &impl Serialize) -> serde_json::Result<Vec<u8>> {
    serde_json::to_vec(&Adapter(value))
}

/// Writes `{"$float": "..."}` for a `value` that is not finite.
pub(crate) fn serialize_float<S: Serializer>(value: f64, serializer: S) -> Result<S::Ok, S::Error> {
    let name = match value {
        f64::INFINITY => "Infinity",
        f64::NEG_INFINITY => "-Infinity",
        _ if value.is_nan() => "NaN",
        _ => return serializer.serialize_f64(value),
    };
    serializer.collect_map([("$float", name)])
}

/// Forwards each of serde's traits, and wraps whatever it passes on, so that it sees every nested float.
struct Adapter<T>(T);

impl<T: Serialize + ?Sized> Serialize for Adapter<&T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.serialize(Adapter(serializer))
    }
}

macro_rules! forward_scalar_methods {
    ($($method:ident($($name:ident: $argument:ty),*)),*) => {
        $(fn $method(self, $($name: $argument),*) -> Result<S::Ok, S::Error> {
            self.0.$method($($name),*)
        })*
    };
}

macro_rules! forward_wrapper_methods {
    ($($method:ident($($name:ident: $argument:ty),*)),*) => {
        $(fn $method<T: Serialize + ?Sized>(self, $($name: $argument,)* value: &T) -> Result<S::Ok, S::Error> {
            self.0.$method($($name,)* &Adapter(value))
        })*
    };
}

macro_rules! forward_compound_methods {
    ($($method:ident($($name:ident: $argument:ty),*) -> $compound:ident),*) => {
        $(type $compound = Adapter<S::$compound>;

        fn $method(self, $($name: $argument),*) -> Result<Self::$compound, S::Error> {
            self.0.$method($($name),*).map(Adapter)
        })*
    };
}

impl<S: Serializer> Serializer for Adapter<S> {
    type Ok = S::Ok;
    type Error = S::Error;

    fn serialize_f32(self, value: f32) -> Result<S::Ok, S::Error> {
        // A finite value would get more digits as an `f64`.
        if value.is_finite() { self.0.serialize_f32(value) } else { serialize_float(value.into(), self.0) }
    }

    fn serialize_f64(self, value: f64) -> Result<S::Ok, S::Error> {
        serialize_float(value, self.0)
    }

    forward_scalar_methods! {
        serialize_i8(value: i8), serialize_i16(value: i16), serialize_i32(value: i32), serialize_i64(value: i64),
        serialize_u8(value: u8), serialize_u16(value: u16), serialize_u32(value: u32), serialize_u64(value: u64),
        serialize_i128(value: i128), serialize_u128(value: u128), serialize_bool(value: bool),
        serialize_char(value: char), serialize_str(value: &str), serialize_bytes(value: &[u8]),
        serialize_none(), serialize_unit(), serialize_unit_struct(name: &'static str),
        serialize_unit_variant(name: &'static str, index: u32, variant: &'static str)
    }

    forward_wrapper_methods! {
        serialize_some(), serialize_newtype_struct(name: &'static str),
        serialize_newtype_variant(name: &'static str, index: u32, variant: &'static str)
    }

    forward_compound_methods! {
        serialize_seq(length: Option<usize>) -> SerializeSeq,
        serialize_map(length: Option<usize>) -> SerializeMap,
        serialize_tuple(length: usize) -> SerializeTuple,
        serialize_tuple_struct(name: &'static str, length: usize) -> SerializeTupleStruct,
        serialize_struct(name: &'static str, length: usize) -> SerializeStruct,
        serialize_tuple_variant(name: &'static str, index: u32, variant: &'static str, length: usize)
            -> SerializeTupleVariant,
        serialize_struct_variant(name: &'static str, index: u32, variant: &'static str, length: usize)
            -> SerializeStructVariant
    }
}

macro_rules! forward_compound_traits {
    ($($compound:ident { $($method:ident($($name:ident: $argument:ty)?)),* })*) => {
        $(impl<C: $compound> $compound for Adapter<C> {
            type Ok = C::Ok;
            type Error = C::Error;

            $(fn $method<T: Serialize + ?Sized>(&mut self, $($name: $argument,)? value: &T) -> Result<(), C::Error> {
                self.0.$method($($name,)? &Adapter(value))
            })*

            fn end(self) -> Result<C::Ok, C::Error> {
                self.0.end()
            }
        })*
    };
}

forward_compound_traits! {
    SerializeSeq { serialize_element() }
    SerializeMap { serialize_key(), serialize_value() }
    SerializeTuple { serialize_element() }
    SerializeTupleStruct { serialize_field() }
    SerializeStruct { serialize_field(key: &'static str) }
    SerializeTupleVariant { serialize_field() }
    SerializeStructVariant { serialize_field(key: &'static str) }
}
