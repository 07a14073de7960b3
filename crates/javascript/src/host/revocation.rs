//! Keeps the functions of a call that may be retried from having an effect after the end of its instance.
//!
//! A function that only computes, such as a cached validator, keeps working. An effect ends the isolate: an exception
//! would leave a module-level queue stuck, or a cached client unusable.

use std::collections::BTreeMap;

use pindb_quickjs as patched;
use pindb_runtime::{EntityError, ErrorCode};
use rquickjs::{Ctx, Result, Value};

use super::scope::{fail_scope, with_scope};
use crate::ISOLATE_LOST_MESSAGE;
use crate::dispatch::{Dispatcher, call_export};

/// Returns the live functions of the current session's calls with `call_ids`, by default of all that can still fail.
pub(super) fn list_call_functions<'js>(
    ctx: &Ctx<'js>,
    dispatcher: &Dispatcher,
    call_ids: Option<Vec<u64>>,
) -> Result<Vec<Value<'js>>> {
    call_export(&dispatcher.get_namespace(ctx.into())?, "listFunctionsOfCalls", (call_ids,))
}

/// Whether those calls may have further functions, because one of their turns had too many to list.
pub(super) fn has_untracked_functions(
    ctx: &Ctx<'_>,
    dispatcher: &Dispatcher,
    call_ids: Option<Vec<u64>>,
) -> Result<bool> {
    call_export(&dispatcher.get_namespace(ctx.into())?, "hasUntrackedFunctionsOfCalls", (call_ids,))
}

/// Revokes the live functions of the calls in `call_ids_by_instance`. It changes the current session.
pub(crate) fn revoke_functions(
    ctx: &Ctx<'_>,
    dispatcher: &mut Dispatcher,
    call_ids_by_instance: BTreeMap<u64, Vec<u64>>,
) -> Result<()> {
    let mut owners = Vec::new();
    for (instance_id, call_ids) in call_ids_by_instance {
        if !dispatcher.has_session(instance_id) {
            continue;
        }
        dispatcher.enter_session(ctx.into(), instance_id, None)?;
        if has_untracked_functions(ctx, dispatcher, Some(call_ids.clone()))? {
            owners.push(instance_id as u32);
        }
        for function in list_call_functions(ctx, dispatcher, Some(call_ids))? {
            // SAFETY: the context and the function are alive.
            unsafe { patched::JS_RevokeFunction(ctx.as_raw().as_ptr(), function.as_raw()) };
        }
    }
    if !owners.is_empty() {
        // SAFETY: the context is alive, and the length is that of `owners`.
        unsafe { patched::JS_RevokeUntrackedFunctions(ctx.as_raw().as_ptr(), owners.as_ptr(), owners.len()) };
    }
    Ok(())
}

/// Accompanies each effect. It aborts the turn and ends the isolate if the effect may come from a revoked function.
pub(super) fn check_revocation(ctx: &Ctx<'_>) {
    // SAFETY: the context is alive.
    if unsafe { patched::JS_MayRunRevokedCode(ctx.as_raw().as_ptr()) } {
        let error = EntityError::new(ISOLATE_LOST_MESSAGE).with_code(ErrorCode::Unavailable);
        with_scope(|scope| _ = scope.failure.get_or_insert(error));
        fail_scope(String::new());
    }
}
