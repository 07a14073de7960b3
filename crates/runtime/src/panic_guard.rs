//! Containment of panics in entity code.

use std::panic::{AssertUnwindSafe, catch_unwind};

use crate::{CallError, EntityError};

pub(crate) fn catch_entity_panic<T>(run: impl FnOnce() -> Result<T, EntityError>) -> Result<T, CallError> {
    let result = catch_unwind(AssertUnwindSafe(run)).unwrap_or_else(|payload| {
        let text =
            payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref::<&str>().copied());
        Err(EntityError::new(format!("the entity panicked: {}", text.unwrap_or("no message"))))
    });
    Ok(result?)
}

/// Runs the runtime's own code. A panic there may have left the log and the database at
/// different sequences, so it aborts the process.
pub(crate) fn abort_on_panic<T>(run: impl FnOnce() -> T) -> T {
    catch_unwind(AssertUnwindSafe(run)).unwrap_or_else(|_| std::process::abort())
}
