//! Operations that run a future outside the isolate, and pass its output to JavaScript.

use std::future::Future;

use pindb_runtime::{BodyError, CallError, TaskOutput};
use rquickjs::{Ctx, IntoJs, Result, Value};

use super::scope::with_turn;

type Conversion = Box<dyn for<'js> FnOnce(&Ctx<'js>) -> Result<Value<'js>> + Send>;

/// The type inside each `TaskOutput`.
pub(crate) type TaskResult = std::result::Result<Conversion, TaskError>;

/// It becomes a `TypeError`.
pub(crate) struct TaskError {
    pub message: String,
    /// Whether the node's request share had no space for the task's buffers.
    pub is_overloaded: bool,
}

impl TaskError {
    pub fn from_refusal(effect: &str, refusal: &CallError) -> Self {
        Self { message: format!("{effect}, because {}", refusal.message), is_overloaded: true }
    }
}

impl From<String> for TaskError {
    fn from(message: String) -> Self {
        Self { message, is_overloaded: false }
    }
}

impl From<BodyError> for TaskError {
    fn from(error: BodyError) -> Self {
        Self { message: error.message, is_overloaded: error.is_overloaded }
    }
}

#[derive(Clone, Copy)]
pub(super) enum TaskKind {
    /// See `Turn::start_task`.
    Effect,
    /// See `Turn::start_read_task`.
    Read,
    /// See `Turn::start_wait`.
    Wait,
}

/// Returns the operation's id.
pub(super) fn start_task<T: for<'js> IntoJs<'js> + Send + 'static>(
    ctx: &Ctx<'_>,
    kind: TaskKind,
    future: impl Future<Output = std::result::Result<T, TaskError>> + Send + 'static,
) -> Result<u64> {
    let task = Box::pin(async move {
        let result: TaskResult =
            future.await.map(|value| -> Conversion { Box::new(move |ctx| value.into_js(ctx)) });
        Box::new(result) as TaskOutput
    });
    let operation_id = with_turn(ctx, |turn| match kind {
        TaskKind::Effect => turn.start_task(task),
        TaskKind::Read => turn.start_read_task(task),
        TaskKind::Wait => turn.start_wait(task),
    });
    Ok(operation_id?.0)
}
