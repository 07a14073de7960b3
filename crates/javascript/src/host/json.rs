//! Writes the JSON of plain objects, arrays and primitives, several times faster than `JSON.stringify` with a
//! replacer. Every other value goes to the general encoder in `builtins/json.ts`.

use rquickjs::atom::PredefinedAtom;
use rquickjs::{Coerced, Exception, Function, Object, Result, Type, Value};

use super::HostObject;

/// Deeper values go to the general encoder, which also detects cycles.
const MAX_DEPTH: usize = 16;
/// The output is outside the isolate's heap, and so needs a limit of its own.
const MAX_OUTPUT_BYTES: usize = 256 << 20;

pub(super) fn install_functions<'js>(host: &HostObject<'js>) -> Result<()> {
    host.define(
        "formatJson",
        |value: Value<'js>, object_prototype: Object<'js>, general_encoder: Function<'js>| {
            let mut writer =
                JsonWriter { output: Vec::with_capacity(128), object_prototype, general_encoder };
            if !writer.write_value(&value, 0)? {
                writer.output.extend(b"null");
            }
            Ok::<_, rquickjs::Error>(String::from_utf8(writer.output)?)
        },
    )
}

struct JsonWriter<'js> {
    output: Vec<u8>,
    object_prototype: Object<'js>,
    general_encoder: Function<'js>,
}

impl<'js> JsonWriter<'js> {
    /// Returns false, and writes nothing, for a value that JSON omits.
    fn write_value(&mut self, value: &Value<'js>, depth: usize) -> Result<bool> {
        if self.output.len() > MAX_OUTPUT_BYTES {
            return Err(Exception::throw_range(value.ctx(), "the result is too large"));
        }
        let container = value.as_object().filter(|_| depth < MAX_DEPTH);
        match (value.type_of(), container) {
            (Type::Null, _) => self.output.extend(b"null"),
            (Type::Bool, _) if let Some(boolean) = value.as_bool() => self.write_primitive(&boolean),
            (Type::Int | Type::Float, _)
                if let Some(number) = value.as_number()
                    && number.abs() < 1e15
                    && number as i64 as f64 == number =>
            {
                self.write_primitive(&(number as i64))
            }
            (Type::Float, _) if value.as_float().is_none_or(f64::is_finite) => {
                self.output.extend(value.get::<Coerced<rquickjs::String>>()?.0.to_cstring()?.as_bytes());
            }
            (Type::String, _) if self.try_write_string(value.get()?)? => {}
            (Type::Array, Some(array)) if !array.contains_key(PredefinedAtom::ToJSON)? => {
                self.write_array(array, depth)?
            }
            (Type::Object, Some(object))
                if object.get_prototype().as_ref() == Some(&self.object_prototype)
                    && !object.contains_key(PredefinedAtom::ToJSON)? =>
            {
                self.write_object(object, depth)?;
            }
            _ => match self.general_encoder.call::<_, Option<String>>((value.clone(),))? {
                Some(json) => self.output.extend(json.as_bytes()),
                None => return Ok(false),
            },
        }
        Ok(true)
    }

    fn write_primitive(&mut self, value: &impl serde::Serialize) {
        serde_json::to_writer(&mut self.output, value).expect("writing to a vector succeeds");
    }

    /// Returns false if `text` has an unpaired surrogate.
    fn try_write_string(&mut self, text: rquickjs::String<'js>) -> Result<bool> {
        let text = text.to_cstring()?;
        let Ok(text) = std::str::from_utf8(text.as_bytes()) else { return Ok(false) };
        self.write_primitive(&text);
        Ok(true)
    }

    fn write_array(&mut self, array: &Object<'js>, depth: usize) -> Result<()> {
        self.output.push(b'[');
        for index in 0..array.get::<_, u32>(PredefinedAtom::Length)? {
            if index > 0 {
                self.output.push(b',');
            }
            if !self.write_value(&array.get(index)?, depth + 1)? {
                self.output.extend(b"null");
            }
        }
        self.output.push(b']');
        Ok(())
    }

    fn write_object(&mut self, object: &Object<'js>, depth: usize) -> Result<()> {
        self.output.push(b'{');
        let empty_length = self.output.len();
        for property in object.props::<rquickjs::Atom, Value>() {
            let (key, value) = property?;
            let previous_length = self.output.len();
            if previous_length > empty_length {
                self.output.push(b',');
            }
            self.write_value(key.to_js_string()?.as_value(), depth)?;
            self.output.push(b':');
            if !self.write_value(&value, depth + 1)? {
                self.output.truncate(previous_length);
            }
        }
        self.output.push(b'}');
        Ok(())
    }
}
