//! The functions with which `builtins/handler.ts` finds and guards the promises that a rollback affects.

use pindb_quickjs as patched;
use rquickjs::{Ctx, Result, Value};

use super::HostObject;
use crate::raw::{Call, OwnedValue, RawContext, RawResult};

pub(super) fn install_functions<'js>(host: &HostObject<'js>) -> Result<()> {
    host.define_native(c"getFulfillmentCount", get_fulfillment_count)?;
    host.define("getFulfilledPromises", |ctx: Ctx<'js>, first_index: u32| -> Result<Value<'js>> {
        let context = RawContext::from(&ctx);
        // SAFETY: the function returns an owned reference, which the result takes over.
        unsafe {
            let array =
                context.take_result(patched::JS_GetFulfilledPromises(context.as_ptr(), first_index))?;
            Ok(Value::from_raw(ctx, array.into_raw()))
        }
    })?;
    host.define_native(c"getPromiseCreator", get_promise_creator)?;
    host.define_native(c"getUnresolvedPromise", get_unresolved_promise)?;
    host.define_native(c"isNewPromise", is_new_promise)?;
    host.define_native(c"guardPromise", guard_promise)
}

/// Precedes each turn.
pub(crate) fn clear_fulfilled_promises(context: RawContext<'_>) {
    // SAFETY: the context is alive.
    unsafe { patched::JS_ClearFulfilledPromises(context.as_ptr()) };
}

fn get_fulfillment_count<'a>(call: &Call<'a>) -> RawResult<OwnedValue<'a>> {
    // SAFETY: the context is alive.
    Ok(call.context.create_number(unsafe { patched::JS_GetFulfillmentCount(call.context.as_ptr()) }.into()))
}

fn get_promise_creator<'a>(call: &Call<'a>) -> RawResult<OwnedValue<'a>> {
    // SAFETY: the argument is alive, and the function returns an owned reference.
    unsafe { call.context.take_result(patched::JS_GetPromiseCreator(call.get_argument(0).as_raw())) }
}

fn get_unresolved_promise<'a>(call: &Call<'a>) -> RawResult<OwnedValue<'a>> {
    // SAFETY: the argument is alive, and the function returns an owned reference.
    unsafe { call.context.take_result(patched::JS_GetUnresolvedPromise(call.get_argument(0).as_raw())) }
}

fn is_new_promise<'a>(call: &Call<'a>) -> RawResult<OwnedValue<'a>> {
    // SAFETY: the context and the argument are alive.
    let is_new = unsafe { patched::JS_IsNewPromise(call.context.as_ptr(), call.get_argument(0).as_raw()) };
    Ok(call.context.create_boolean(is_new))
}

fn guard_promise<'a>(call: &Call<'a>) -> RawResult<OwnedValue<'a>> {
    let [promise, guard] = [0, 1].map(|index| call.get_argument(index).as_raw());
    // SAFETY: the context and the arguments are alive.
    unsafe { patched::JS_GuardPromise(call.context.as_ptr(), promise, guard) };
    Ok(call.context.create_undefined())
}
