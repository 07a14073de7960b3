//! Counts the writes of a promise job, which tells `builtins/transaction.ts` whether code that threw had written.

use std::collections::BTreeMap;

use rquickjs::{Result, Value, qjs};

use super::HostObject;
use super::scope::with_scope;

/// Alarm changes and outgoing messages count as writes.
#[derive(Default)]
pub(super) struct JobWrites {
    count: usize,
    counts_at_savepoints: Vec<usize>,
    /// The count at which each of the job's promises was created, by the promise's address.
    counts_at_promises: BTreeMap<usize, usize>,
}

pub(super) fn install_functions<'js>(host: &HostObject<'js>) -> Result<()> {
    host.define("hasJobWritten", || with_scope(|scope| scope.job_writes.count > 0))?;
    host.define("hasWrittenSince", |promise: Value<'js>| {
        let address = get_address(&promise);
        with_scope(|scope| Some(scope.job_writes.count > *scope.job_writes.counts_at_promises.get(&address)?))
            .flatten()
    })
}

pub(super) fn count_writes(write_count: usize) {
    with_scope(|scope| scope.job_writes.count += write_count);
}

pub(crate) fn record_promise_creation(promise: &Value<'_>) {
    let address = get_address(promise);
    with_scope(|scope| scope.job_writes.counts_at_promises.insert(address, scope.job_writes.count));
}

pub(super) fn record_savepoint_start() {
    with_scope(|scope| scope.job_writes.counts_at_savepoints.push(scope.job_writes.count));
}

pub(super) fn record_savepoint_end(keeps_changes: bool) {
    with_scope(|scope| {
        // A savepoint of an earlier job precedes all writes of this one.
        let initial_count = scope.job_writes.counts_at_savepoints.pop().unwrap_or(0);
        if !keeps_changes {
            scope.job_writes.count = initial_count;
        }
    });
}

fn get_address(promise: &Value<'_>) -> usize {
    // SAFETY: the pointer is not dereferenced.
    unsafe { qjs::JS_VALUE_GET_PTR(promise.as_raw()) }.addr()
}
