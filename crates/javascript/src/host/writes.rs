//! Counts a turn's writes, which `builtins/context.ts` assigns to handlers.

use std::sync::atomic::{AtomicU64, Ordering};

use rquickjs::{Ctx, Result};

use super::HostObject;
use super::revocation::check_revocation;
use super::scope::with_scope;
use crate::raw::{Call, OwnedValue, RawResult};

pub(super) fn install_functions(host: &HostObject<'_>) -> Result<()> {
    host.define("hasStorageWrites", || {
        with_scope(|scope| scope.write_count > scope.message_count) == Some(true)
    })?;
    host.define_native(c"getStorageVersion", get_storage_version)?;
    host.define_native(c"getWriteCount", get_write_count)
}

fn get_storage_version<'a>(call: &Call<'a>) -> RawResult<OwnedValue<'a>> {
    static NEXT_VERSION: AtomicU64 = AtomicU64::new(0);
    let allocate_version = || NEXT_VERSION.fetch_add(1, Ordering::Relaxed);
    let version = with_scope(|scope| *scope.storage_version.get_or_insert_with(allocate_version));
    Ok(call.context.create_number(version.unwrap_or_else(allocate_version) as f64))
}

fn get_write_count<'a>(call: &Call<'a>) -> RawResult<OwnedValue<'a>> {
    Ok(call.context.create_number(with_scope(|scope| scope.write_count).unwrap_or(0) as f64))
}

/// Alarm changes and outgoing messages count as writes. The rollback of a savepoint does not lower the count.
pub(super) fn count_writes(write_count: usize) {
    if write_count == 0 {
        return;
    }
    let context = with_scope(|scope| {
        scope.write_count += write_count;
        scope.storage_version = None;
        scope.heap_usage.get_context()
    });
    if let Some(context) = context.flatten() {
        // SAFETY: a scope exists only while this thread runs the isolate's only context.
        let ctx = unsafe { Ctx::from_raw(context) };
        check_revocation(&ctx);
    }
}
