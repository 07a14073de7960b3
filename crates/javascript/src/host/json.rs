//! Writes the JSON of plain objects, arrays, buffers and primitives, several times faster than `JSON.stringify`
//! with a replacer. Every other value goes to the general encoder in `builtins/json.ts`.

use pindb_runtime::{count_json_string_bytes, write_json_blob, write_json_string};
use rquickjs::Exception;
use rquickjs::atom::PredefinedAtom;

use crate::raw::{Kind, RawResult, RawValue, Thrown, ValueList};

/// Deeper values go to the general encoder, which also detects cycles.
const MAX_DEPTH: usize = 16;
/// The output is outside the isolate's heap, and so needs a limit of its own.
const MAX_OUTPUT_BYTES: usize = 256 << 20;
/// A result can refer to one array or object many times, so its size does not bound the time to write it.
const VALUES_PER_INTERRUPT_CHECK: usize = 4096;

pub(super) fn format_json(value: RawValue<'_>, general_encoder: RawValue<'_>) -> RawResult<Vec<u8>> {
    let mut writer = JsonWriter { output: Vec::with_capacity(128), general_encoder, value_count: 0 };
    writer.write_value_or_null(value, 0)?;
    Ok(writer.output)
}

struct JsonWriter<'a> {
    output: Vec<u8>,
    general_encoder: RawValue<'a>,
    value_count: usize,
}

impl JsonWriter<'_> {
    /// Returns false, and writes nothing, for a value that JSON omits.
    fn write_value(&mut self, value: RawValue<'_>, depth: usize) -> RawResult<bool> {
        self.check_space(value, 0)?;
        self.value_count += 1;
        if self.value_count.is_multiple_of(VALUES_PER_INTERRUPT_CHECK) && super::should_stop() {
            return Err(value.context.throw_error("the instance has ended"));
        }
        let has_default_json =
            || Ok(depth < MAX_DEPTH && !value.has_property(PredefinedAtom::ToJSON.into())?);
        match value.get_kind() {
            Kind::Undefined => return Ok(false),
            Kind::Null => self.output.extend(b"null"),
            Kind::Boolean(boolean) => self.write_primitive(&boolean),
            Kind::Number(number) if number.abs() < 1e15 && number as i64 as f64 == number => {
                self.write_primitive(&(number as i64))
            }
            Kind::Number(number) if number.abs() < 2f64.powi(53) => {
                self.output.extend_from_slice(&value.to_text()?)
            }
            Kind::String if let Some(text) = value.to_text()?.to_str() => {
                // An escape has at most six bytes.
                if self.output.len() + 6 * text.len() > MAX_OUTPUT_BYTES {
                    self.check_space(value, count_json_string_bytes(text.as_bytes()))?;
                }
                write_json_string(&mut self.output, text)
            }
            Kind::Object if value.is_array() && has_default_json()? => self.write_array(value, depth)?,
            Kind::Object if depth < MAX_DEPTH && self.try_write_small_object(value, depth)? => {}
            Kind::Object if value.is_plain_object() && has_default_json()? => {
                self.write_object(value, depth)?
            }
            // SAFETY: no JavaScript runs between `get_buffer_bytes` and the end of the arm.
            Kind::Object if value.is_array_buffer() && has_default_json()? => unsafe {
                self.check_space(value, value.get_buffer_bytes()?.len() / 3 * 4)?;
                write_json_blob(&mut self.output, value.get_buffer_bytes()?)
            },
            _ => {
                let json = self.general_encoder.call([value])?;
                if matches!(json.borrow().get_kind(), Kind::Undefined) {
                    return Ok(false);
                }
                self.output.extend_from_slice(&json.borrow().to_text()?);
            }
        }
        Ok(true)
    }

    /// Throws unless the output has space for `byte_count` more bytes of `value`.
    fn check_space(&self, value: RawValue<'_>, byte_count: usize) -> RawResult<()> {
        if self.output.len() + byte_count > MAX_OUTPUT_BYTES {
            Exception::throw_range(&value.context.to_ctx(), "the result is too large");
            return Err(Thrown);
        }
        Ok(())
    }

    fn write_value_or_null(&mut self, value: RawValue<'_>, depth: usize) -> RawResult<()> {
        if !self.write_value(value, depth)? {
            self.output.extend(b"null");
        }
        Ok(())
    }

    fn write_primitive(&mut self, value: &impl serde::Serialize) {
        serde_json::to_writer(&mut self.output, value).expect("writing to a vector succeeds");
    }

    fn write_array(&mut self, array: RawValue<'_>, depth: usize) -> RawResult<()> {
        let Kind::Number(length) = array.get_property(PredefinedAtom::Length.into())?.borrow().get_kind()
        else {
            unreachable!("an array's length is a number");
        };
        self.output.push(b'[');
        for index in 0..length as u32 {
            if index > 0 {
                self.output.push(b',');
            }
            self.write_value_or_null(array.get_element(index)?.borrow(), depth + 1)?;
        }
        self.output.push(b']');
        Ok(())
    }

    fn try_write_small_object(&mut self, object: RawValue<'_>, depth: usize) -> RawResult<bool> {
        let mut properties = ValueList::new(object.context);
        if !properties.try_push_properties(object) {
            return Ok(false);
        }
        self.output.push(b'{');
        let mut values = properties.iter();
        while let (Some(key), Some(value)) = (values.next(), values.next()) {
            self.write_property(key, value, depth)?;
        }
        self.output.push(b'}');
        Ok(true)
    }

    fn write_object(&mut self, object: RawValue<'_>, depth: usize) -> RawResult<()> {
        self.output.push(b'{');
        object.visit_keys(|key| {
            self.write_property(
                key.to_string(object.context)?.borrow(),
                object.get_property(key)?.borrow(),
                depth,
            )
        })?;
        self.output.push(b'}');
        Ok(())
    }

    fn write_property(&mut self, key: RawValue<'_>, value: RawValue<'_>, depth: usize) -> RawResult<()> {
        let previous_length = self.output.len();
        if self.output.last() != Some(&b'{') {
            self.output.push(b',');
        }
        self.write_value(key, depth)?;
        self.output.push(b':');
        if !self.write_value(value, depth + 1)? {
            self.output.truncate(previous_length);
        }
        Ok(())
    }
}
