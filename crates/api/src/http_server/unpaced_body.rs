//! Response bodies that are produced at their own pace, however slowly the client reads.

use std::sync::Arc;

use axum::body::Body;
use futures::StreamExt;
use tokio::task::JoinSet;

use super::admission::Account;

/// Marks a response whose body makes calls advance. They must end by their deadlines and release a moving partition,
/// so their output is buffered and charged, as that of separate requests is.
#[derive(Clone, Copy)]
pub(crate) struct UnpacedBody;

/// Polls `body` in a task, since hyper stops polling when its buffer is full. Dropping the result ends the task.
pub(super) fn buffer_body(body: Body, account: Arc<Account>) -> Body {
    let (sender, mut receiver) = futures::channel::mpsc::unbounded();
    let chunks =
        body.into_data_stream().map(move |chunk| Ok(chunk.map(|bytes| account.charge_output(bytes))));
    let mut task = JoinSet::new();
    task.spawn(chunks.forward(sender));
    Body::from_stream(futures::stream::poll_fn(move |context| {
        let _task = &task;
        receiver.poll_next_unpin(context)
    }))
}
