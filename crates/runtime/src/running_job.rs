//! The job that each thread runs, so that a fatal signal can be attributed to its entity.

use std::cell::Cell;

use pindb_protocol::EntityKey;

pub struct RunningJob<'a> {
    pub key: &'a EntityKey,
    /// Whether the job is a client's SQL request.
    pub is_sql: bool,
}

thread_local! {
    static RUNNING_JOB: Cell<*const RunningJob<'static>> = const { Cell::new(std::ptr::null()) };
}

struct RestoreGuard(*const RunningJob<'static>);

impl Drop for RestoreGuard {
    fn drop(&mut self) {
        RUNNING_JOB.set(self.0);
    }
}

impl RunningJob<'_> {
    /// Makes this the current thread's job while `body` runs.
    pub(crate) fn run_as_current<T>(&self, body: impl FnOnce() -> T) -> T {
        let _guard = RestoreGuard(RUNNING_JOB.replace(std::ptr::from_ref(self).cast()));
        body()
    }

    /// Returns the current thread's job, or null. The pointer and its key are valid only until the job ends.
    /// This function is async-signal-safe.
    pub fn get_current() -> *const RunningJob<'static> {
        RUNNING_JOB.get()
    }
}
