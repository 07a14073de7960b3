//! Response bodies that are produced at their own pace, however slowly the client reads.

use std::sync::Arc;

use axum::body::Body;
use futures::StreamExt;
use tokio::task::JoinSet;

use super::admission::Account;
use super::line_padding::pad_after_lines;
use super::line_parts::{MAX_PART_BYTES, divide_long_lines};

/// Marks a response whose body makes calls advance. They must end by their deadlines and release a moving partition,
/// so their output is buffered and charged, as that of separate requests is.
#[derive(Clone, Copy)]
pub(crate) struct UnpacedBody {
    /// Whether the body consists of lines, and the client can join long ones from their parts and skip padding.
    pub allows_line_parts: bool,
}

impl UnpacedBody {
    /// Whether `chunk` could delay later lines, so that the rest of the body needs [`Self::buffer_body`].
    pub(super) fn needs_line_parts(self, chunk: &[u8]) -> bool {
        self.allows_line_parts && chunk.len() > MAX_PART_BYTES
    }

    /// Like [`Self::buffer_body`], with padding. The proxies that fill a buffer before they forward it use HTTP/1.
    pub(super) fn buffer_http1_body(self, body: Body, account: Arc<Account>) -> Body {
        let body = self.buffer_body(body, account);
        if self.allows_line_parts { pad_after_lines(body) } else { body }
    }

    /// Polls `body` in a task, so that the result can be polled only as fast as the client reads. Dropping that ends the task.
    pub(super) fn buffer_body(self, body: Body, account: Arc<Account>) -> Body {
        let (sender, mut receiver) = futures::channel::mpsc::unbounded();
        let chunks =
            body.into_data_stream().map(move |chunk| Ok(chunk.map(|bytes| account.charge_output(bytes))));
        let mut task = JoinSet::new();
        task.spawn(chunks.forward(sender));
        let body = Body::from_stream(futures::stream::poll_fn(move |context| {
            let _task = &task;
            receiver.poll_next_unpin(context)
        }));
        if self.allows_line_parts { divide_long_lines(body) } else { body }
    }
}
