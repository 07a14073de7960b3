//! A turn's responses. A response commits, so it is queued until the turn's exceptions have reached their handlers.

use pindb_runtime::{CallId, EntityError};
use rquickjs::{Ctx, Result};

use super::HostObject;
use super::entity::use_turn;
use super::json::format_json;
use super::scope::{count_outgoing_bytes, with_scope};
use crate::raw::{Call, Kind, OwnedValue, RawResult};

pub(super) type QueuedResponse = (CallId, std::result::Result<Vec<u8>, String>);

pub(super) fn install_functions(host: &HostObject<'_>) -> Result<()> {
    host.define_native(c"createQueueResult", create_queue_result)?;
    host.define("queueJson", |call_id: u64, json: String| {
        queue_response((CallId(call_id), Ok(json.into())))
    })?;
    host.define("queueFailure", |call_id: u64, message: String| {
        queue_response((CallId(call_id), Err(message)))
    })
}

fn create_queue_result<'a>(call: &Call<'a>) -> RawResult<OwnedValue<'a>> {
    call.context.create_function(c"queueResult", [call.get_argument(0), call.get_argument(1)], queue_result)
}

fn queue_result<'a>(call: &Call<'a, 2>) -> RawResult<OwnedValue<'a>> {
    let [object_prototype, general_encoder] = call.captures;
    let Kind::Number(call_id) = call.get_argument(0).get_kind() else {
        unreachable!("a call id is a number")
    };
    let json = format_json(call.get_argument(1), object_prototype, general_encoder)?;
    queue_response((CallId(call_id as u64), Ok(json)));
    Ok(call.context.create_undefined())
}

fn queue_response(response: QueuedResponse) {
    count_outgoing_bytes(response.1.as_ref().map_or_else(String::len, Vec::len));
    with_scope(|scope| scope.responses.push(response));
}

pub(crate) fn send_responses(ctx: &Ctx<'_>) -> Result<()> {
    let responses = with_scope(|scope| std::mem::take(&mut scope.responses)).unwrap_or_default();
    use_turn(ctx, |turn| {
        for (call_id, result) in responses {
            turn.respond(call_id, result.map(Into::into).map_err(EntityError::new));
        }
    })
}
