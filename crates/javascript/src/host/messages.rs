//! `ctx.send()`.

use std::time::Duration;

use pindb_protocol::EntityKey;
use pindb_runtime::{EntityError, SendOptions};
use rquickjs::atom::PredefinedAtom;
use rquickjs::{Result, qjs};

use super::HostObject;
use super::json::format_json;
use super::scope::with_raw_turn;
use super::steps::check_attempt_can_write;
use super::writes::count_writes;
use crate::raw::{Call, Kind, OwnedValue, RawResult, RawValue, ValueList};

/// Larger arguments are cloned, which bounds the work of [`has_exact_json`] for each of them.
const MAX_PLAIN_OBJECT_COUNT: usize = 8;
const MAX_PLAIN_ARGUMENT_COUNT: f64 = 64.0;

pub(super) fn install_functions(host: &HostObject<'_>) -> Result<()> {
    host.define_native(c"sendMessage", send_message)
}

/// Whether the JSON of `value` is as exact as its structured clone, which costs several times as much. A clone keeps the
/// identity of an object that occurs twice, so this adds each object to `visited`.
fn has_exact_json(value: RawValue<'_>, visited: &mut Vec<usize>) -> RawResult<bool> {
    Ok(match value.get_kind() {
        Kind::Null | Kind::Boolean(_) => true,
        Kind::Number(number) => number.abs() < 2f64.powi(53) && number.to_bits() != (-0f64).to_bits(),
        Kind::String => value.to_text()?.to_str().is_some(),
        Kind::Object => {
            // SAFETY: the value is an object.
            let address = unsafe { qjs::JS_VALUE_GET_PTR(value.as_raw()) }.addr();
            let mut properties = ValueList::new(value.context);
            if visited.len() == MAX_PLAIN_OBJECT_COUNT
                || visited.contains(&address)
                || !value.is_plain_object()
                || !properties.try_push_properties(value)
            {
                return Ok(false);
            }
            visited.push(address);
            for (index, key_or_value) in properties.iter().enumerate() {
                let is_tag = index % 2 == 0 && key_or_value.to_text()?.starts_with(b"$");
                if is_tag || !has_exact_json(key_or_value, visited)? {
                    return Ok(false);
                }
            }
            true
        }
        _ => false,
    })
}

/// `parameters` is an array, or the JSON of its clone. Returns `None` for an array that needs a clone.
fn encode_arguments(parameters: RawValue<'_>) -> RawResult<Option<Vec<u8>>> {
    if matches!(parameters.get_kind(), Kind::String) {
        return Ok(Some(parameters.to_text()?.to_vec()));
    }
    let length = parameters.get_property(PredefinedAtom::Length.into())?.borrow().get_kind();
    let Kind::Number(length @ ..=MAX_PLAIN_ARGUMENT_COUNT) = length else { return Ok(None) };
    if !parameters.is_array() || parameters.has_property(PredefinedAtom::ToJSON.into())? {
        return Ok(None);
    }
    let mut visited = Vec::new();
    for index in 0..length as u32 {
        if !has_exact_json(parameters.get_element(index)?.borrow(), &mut visited)? {
            return Ok(None);
        }
    }
    format_json(parameters, parameters.context.create_undefined().borrow()).map(Some)
}

/// Returns false, and sends nothing, if the arguments need a clone.
fn send_message<'a>(call: &Call<'a>) -> RawResult<OwnedValue<'a>> {
    check_attempt_can_write(call.context)?;
    let Some(json) = encode_arguments(call.get_argument(3))? else {
        return Ok(call.context.create_boolean(false));
    };
    let read_text = |index| call.get_argument(index).to_text();
    let (class, name, method) = (read_text(0)?, read_text(1)?, read_text(2)?);
    let delay_ms = if let Kind::Number(delay_ms) = call.get_argument(4).get_kind() { delay_ms } else { 0.0 };
    let key = matches!(call.get_argument(5).get_kind(), Kind::String).then(|| read_text(5)).transpose()?;
    with_raw_turn(call.context, |turn| {
        let decode = |bytes| {
            str::from_utf8(bytes)
                .map_err(|_| EntityError::new("a name or a key of send() has an unpaired surrogate"))
        };
        let replacement_key = key.as_deref().map(decode).transpose()?;
        let options = SendOptions { delay: Duration::from_millis(delay_ms.ceil() as u64), replacement_key };
        turn.send_message(
            EntityKey::new(decode(&class)?, decode(&name)?)?,
            decode(&method)?,
            decode(&json)?,
            options,
        )
    })?;
    count_writes(1);
    Ok(call.context.create_boolean(true))
}
