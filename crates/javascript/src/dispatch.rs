//! Passes the runtime's events to the functions of `builtins/dispatch.ts`.

use pindb_protocol::EntityKey;
use pindb_runtime::{Event, OperationOutput, WebSocketEvent, WebSocketMessage};
use rquickjs::function::IntoArgs;
use rquickjs::{ArrayBuffer, FromJs, Object, Result};
use serde_json::json;

use crate::host::FetchOutput;
use crate::plain_json::parse_plain_json;
use crate::raw::{Kind, OwnedValue, RawContext, RawValue};

pub(crate) fn call_export<'js, R: FromJs<'js>>(
    exports: &Object<'js>,
    name: &str,
    arguments: impl IntoArgs<'js>,
) -> Result<R> {
    exports.get::<_, rquickjs::Function>(name)?.call(arguments)
}

/// A faster `call_export`, which returns whether the result is `true`.
fn call_raw_export<const N: usize>(
    exports: &Object<'_>,
    name: &str,
    arguments: [OwnedValue<'_>; N],
) -> Result<bool> {
    // SAFETY: `exports` is alive until this function returns.
    let exports = unsafe { RawValue::new(exports.ctx().into(), exports.as_raw()) };
    let function = exports.get_property(exports.context.create_atom(name)?.borrow())?;
    let result = function.borrow().call(exports, arguments.each_ref().map(OwnedValue::borrow))?;
    Ok(matches!(result.borrow().get_kind(), Kind::Boolean(true)))
}

pub(crate) fn create_session(dispatch: &Object<'_>, instance_id: u64, key: &EntityKey) -> Result<()> {
    let context = RawContext::from(dispatch.ctx());
    let [class, name] = [context.create_string(key.class())?, context.create_string(key.name())?];
    call_raw_export(dispatch, "createSession", [context.create_number(instance_id as f64), class, name])
        .map(drop)
}

pub(crate) fn enter_session(dispatch: &Object<'_>, instance_id: u64) -> Result<()> {
    call_with_instance_id(dispatch, "enterSession", instance_id)
}

pub(crate) fn close_session(dispatch: &Object<'_>, instance_id: u64) -> Result<()> {
    call_with_instance_id(dispatch, "closeSession", instance_id)
}

fn call_with_instance_id(dispatch: &Object<'_>, name: &str, instance_id: u64) -> Result<()> {
    call_raw_export(dispatch, name, [RawContext::from(dispatch.ctx()).create_number(instance_id as f64)])
        .map(drop)
}

fn dispatch_call(dispatch: &Object<'_>, call_id: u64, method: &str, arguments: &str) -> Result<bool> {
    let context = RawContext::from(dispatch.ctx());
    let Some(parameters) = parse_plain_json(context, arguments) else {
        return call_export(dispatch, "handleUnparsedCall", (call_id, method, arguments));
    };
    let arguments = [context.create_number(call_id as f64), context.create_string(method)?, parameters];
    call_raw_export(dispatch, "handleCall", arguments)
}

/// Runs one turn, and returns whether the instance is then idle.
pub(crate) fn dispatch_event(dispatch: &Object<'_>, event: Event<'_>) -> Result<bool> {
    match event {
        Event::Call { call_id, method, arguments } => dispatch_call(dispatch, call_id.0, method, arguments),
        Event::Alarm { call_id, retry_count } => {
            call_export(dispatch, "handleAlarm", (call_id.0, retry_count))
        }
        Event::OperationCompleted { operation_id, output } => {
            dispatch_completion(dispatch, operation_id.0, output)
        }
        Event::WebSocket { call_id, socket_id, event } => {
            dispatch_web_socket_event(dispatch, call_id.0, socket_id.0, event)
        }
    }
}

fn dispatch_completion(dispatch: &Object<'_>, operation_id: u64, output: OperationOutput) -> Result<bool> {
    const SUCCESS: &str = "handleOperationSuccess";
    let report_failure = |description: &str, properties: serde_json::Value| {
        call_export(dispatch, "handleOperationFailure", (operation_id, description, properties.to_string()))
    };
    match output {
        OperationOutput::Timer | OperationOutput::Synced => call_export(dispatch, SUCCESS, (operation_id,)),
        OperationOutput::EntityCall(Ok(json)) => {
            call_export(dispatch, SUCCESS, (operation_id, &*String::from_utf8_lossy(&json)))
        }
        OperationOutput::EntityCall(Err(error)) => {
            let status = error.code.get_http_status();
            let properties = json!({
                "code": error.code.as_str(),
                "outcome": error.outcome.as_str(),
                "remote": true,
                "exceptionJson": error.get_exception_json(),
                "overloaded": status == 429,
                "retryable": status == 429 || status >= 503,
            });
            report_failure(error.get_description(), properties)
        }
        OperationOutput::Task(output) => {
            match *output.downcast::<FetchOutput>().expect("every task is a fetch") {
                Ok(response) => call_export(dispatch, SUCCESS, (operation_id, response)),
                Err(reason) => report_failure(&format!("TypeError: fetch failed: {reason}"), json!({})),
            }
        }
        OperationOutput::RolledBack => report_failure(
            "Error: the request was not sent, because its transaction was rolled back",
            json!({ "outcome": "not_applied" }),
        ),
    }
}

fn dispatch_web_socket_event(
    dispatch: &Object<'_>,
    call_id: u64,
    socket_id: u64,
    event: WebSocketEvent,
) -> Result<bool> {
    const MESSAGE: &str = "handleWebSocketMessage";
    match event {
        WebSocketEvent::Open { url, headers } => {
            let headers: Vec<Vec<String>> =
                headers.into_iter().map(|(name, value)| vec![name, value]).collect();
            call_export(dispatch, "handleWebSocketOpen", (call_id, socket_id, url, headers))
        }
        WebSocketEvent::Message(WebSocketMessage::Text(text)) => {
            call_export(dispatch, MESSAGE, (call_id, socket_id, text))
        }
        WebSocketEvent::Message(WebSocketMessage::Binary(bytes)) => call_export(
            dispatch,
            MESSAGE,
            (call_id, socket_id, ArrayBuffer::new_copy(dispatch.ctx().clone(), bytes)?),
        ),
        WebSocketEvent::Close { code, reason } => {
            call_export(dispatch, "handleWebSocketClose", (call_id, socket_id, code, reason))
        }
    }
}
