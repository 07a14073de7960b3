//! A call that the task which resumes an entity's waiting calls can poll in place of the call's own task.
//!
//! Calls that were only woken in order would race to the entity from their event loops, and waiting for each one
//! would take two thread wake-ups per call.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};

use futures::future::{FusedFuture, MaybeDone, maybe_done};
use parking_lot::Mutex;
use pindb_protocol::NodeId;
use tokio::sync::oneshot;

tokio::task_local! {
    static CURRENT_CALL: Weak<dyn ResumeCall>;
}

trait ResumeCall: Send + Sync {
    /// Drops `sender` and polls the call, with no poll by another thread in between.
    fn resume_call(self: Arc<Self>, sender: oneshot::Sender<()>);
}

struct SharedCall<F: Future> {
    future: Pin<Box<MaybeDone<F>>>,
    /// That of the call's own task.
    waker: Waker,
}

impl<F: Future> SharedCall<F> {
    fn poll_future(&mut self, handle: Weak<dyn ResumeCall>) -> Poll<()> {
        CURRENT_CALL.sync_scope(handle, || self.future.as_mut().poll(&mut Context::from_waker(&self.waker)))
    }
}

impl<F: Future<Output: Send> + Send + 'static> ResumeCall for Mutex<SharedCall<F>> {
    fn resume_call(self: Arc<Self>, sender: oneshot::Sender<()>) {
        let (handle, mut call) = (Arc::downgrade(&self), self.lock());
        drop(sender);
        // The call's own task may have taken the output since the wakeup was selected, as at the call's deadline.
        if !call.future.is_terminated() && call.poll_future(handle).is_ready() {
            call.waker.wake_by_ref();
        }
    }
}

/// Runs `future`. After a wait for a route, it is sent or queued again before the entity's later calls are.
pub fn run_ordered_call<F: Future<Output: Send> + Send + 'static>(
    future: F,
) -> impl Future<Output = F::Output> {
    let shared = Arc::new(Mutex::new(SharedCall {
        future: Box::pin(maybe_done(future)),
        waker: Waker::noop().clone(),
    }));
    poll_fn(move |context| {
        let (handle, mut call) = (Arc::downgrade(&shared), shared.lock());
        call.waker.clone_from(context.waker());
        call.poll_future(handle).map(|()| call.future.as_mut().take_output().expect("the future is done"))
    })
}

/// Dropping it also completes its receiver, but leaves the poll to the waiting task.
pub(crate) struct Wakeup {
    sender: oneshot::Sender<()>,
    call: Option<Weak<dyn ResumeCall>>,
    /// The node whose reply the call must await before it can be sent again, and the end of that wait.
    pub pending_reply: Option<(NodeId, oneshot::Receiver<()>)>,
}

impl Wakeup {
    pub fn for_current_call() -> (Self, oneshot::Receiver<()>) {
        let (sender, receiver) = oneshot::channel();
        (Self { sender, call: CURRENT_CALL.try_with(Weak::clone).ok(), pending_reply: None }, receiver)
    }

    /// Completes the receiver, and polls its call on this thread if that runs in [`run_ordered_call`].
    pub async fn resume_call(self) {
        if let Some(call) = self.call.and_then(|call| call.upgrade()) {
            // With this task's budget exhausted, the poll would return before the call has been sent.
            tokio::task::coop::unconstrained(async { call.resume_call(self.sender) }).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_wakeup_does_not_poll_a_finished_call() {
        let mut call = std::pin::pin!(run_ordered_call(async { Wakeup::for_current_call() }));
        let (wakeup, receiver) = call.as_mut().await;
        wakeup.resume_call().await;
        assert!(receiver.await.is_err());
    }
}
