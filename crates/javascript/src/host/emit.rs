//! `ctx.emit()`.

use rquickjs::Result;

use super::HostObject;
use super::json::format_json;
use super::scope::with_raw_turn;
use super::steps::check_attempt_can_write;
use super::writes::count_writes;
use crate::raw::{Call, OwnedValue, RawResult};

pub(super) fn install_functions<'js>(host: &HostObject<'js>) -> Result<()> {
    host.define_native(c"createEmitEvent", create_emit_event)
}

fn create_emit_event<'a>(call: &Call<'a>) -> RawResult<OwnedValue<'a>> {
    call.context.create_function(c"emitEvent", [call.get_argument(0)], emit_event)
}

fn emit_event<'a>(call: &Call<'a, 1>) -> RawResult<OwnedValue<'a>> {
    let [general_encoder] = call.captures;
    check_attempt_can_write(call.context)?;
    let json = format_json(call.get_argument(0), general_encoder)?;
    with_raw_turn(call.context, |turn| turn.emit_unchecked_event(str::from_utf8(&json)?))?;
    count_writes(1);
    Ok(call.context.create_undefined())
}
