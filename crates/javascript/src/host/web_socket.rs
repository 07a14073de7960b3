//! The runtime's WebSockets.

use pindb_runtime::{EntityError, WebSocketId, WebSocketMessage, WebSocketState};
use rquickjs::convert::List;
use rquickjs::{Array, Ctx, Result, Value};

use super::entity::use_turn;
use super::read_only::run_effect;
use super::scope::{count_outgoing_message, with_raw_turn, with_turn};
use super::writes::count_writes;
use super::{HostObject, copy_bytes, copy_strings};
use crate::raw::{Call, OwnedValue, RawResult};

fn has_web_sockets<'a>(call: &Call<'a>) -> RawResult<OwnedValue<'a>> {
    with_raw_turn(call.context, |turn| {
        Ok(call.context.create_boolean(!turn.list_web_sockets(None).is_empty()))
    })
}

pub(super) fn install_functions<'js>(host: &HostObject<'js>) -> Result<()> {
    host.define_native(c"hasWebSockets", has_web_sockets)?;
    host.define("listWebSockets", |ctx: Ctx<'js>, tag: Option<String>| {
        use_turn(&ctx, |turn| {
            turn.list_web_sockets(tag.as_deref()).into_iter().map(|id| id.0).collect::<Vec<_>>()
        })
    })?;
    host.define("getWebSocketState", |ctx: Ctx<'js>, socket_id: u64| {
        let convert_state = |state: &mut WebSocketState| -> std::result::Result<_, EntityError> {
            Ok(List((
                state.tags.clone(),
                std::str::from_utf8(&state.attachment)?.to_owned(),
                state.is_closing,
            )))
        };
        with_turn(&ctx, |turn| {
            turn.get_web_socket_state(WebSocketId(socket_id)).map(convert_state).transpose()
        })
    })?;
    host.define(
        "setWebSocketState",
        |ctx: Ctx<'js>, socket_id: u64, tags: Array<'js>, attachment: String, ends_with_instance: bool| {
            let tags = copy_strings(&tags, &mut 0)?;
            run_effect(
                &ctx,
                "change the state of a WebSocket",
                || count_writes(1),
                |turn| {
                    turn.set_web_socket_state(WebSocketId(socket_id), tags, attachment.into());
                    if let Some(state) = turn.get_web_socket_state(WebSocketId(socket_id)) {
                        state.ends_with_instance = ends_with_instance;
                    }
                },
            )
        },
    )?;
    host.define("setWebSocketBusy", |ctx: Ctx<'js>, socket_id: u64, is_busy: bool| {
        use_turn(&ctx, |turn| turn.set_web_socket_busy(WebSocketId(socket_id), is_busy))
    })?;
    host.define("sendWebSocketMessage", |ctx: Ctx<'js>, socket_id: u64, data: Value<'js>| {
        let message = match data.as_string() {
            Some(text) => WebSocketMessage::Text(text.to_string()?),
            None => WebSocketMessage::Binary(copy_bytes(&data.get()?).into()),
        };
        let byte_count = match &message {
            WebSocketMessage::Text(text) => text.len(),
            WebSocketMessage::Binary(bytes) => bytes.len(),
        };
        run_effect(
            &ctx,
            "send a WebSocket message",
            || count_outgoing_message(&ctx, byte_count),
            |turn| turn.send_web_socket_message(WebSocketId(socket_id), message),
        )
    })?;
    host.define("closeWebSocket", |ctx: Ctx<'js>, socket_id: u64, code: u16, reason: String| {
        run_effect(
            &ctx,
            "close a WebSocket",
            || count_outgoing_message(&ctx, reason.len()),
            |turn| turn.close_web_socket(WebSocketId(socket_id), code, &reason),
        )
    })
}
