//! Records when a connection's task became ready to run.
//!
//! On a saturated thread, requests wait in their sockets before any queue of ours sees them. The time at which the
//! task was woken is the earliest trace of their arrival.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker, ready};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::task::AtomicWaker;
use parking_lot::Mutex;

#[derive(Clone, Copy)]
pub(super) struct TimedPoll {
    pub index: u64,
    /// When the task was woken.
    pub ready_time: Instant,
    /// From the wake-up to the poll.
    pub wake_delay: Duration,
    /// Whether the task has ended. The socket of a WebSocket outlives it.
    pub is_last: bool,
}

pub(super) struct WakeTimer {
    /// The first wake-up since the latest poll began.
    wake_time: Mutex<Option<Instant>>,
    current_poll: Mutex<TimedPoll>,
    task_waker: AtomicWaker,
}

impl WakeTimer {
    pub fn new() -> Arc<Self> {
        let poll =
            TimedPoll { index: 0, ready_time: Instant::now(), wake_delay: Duration::ZERO, is_last: false };
        Arc::new(Self {
            wake_time: Mutex::default(),
            current_poll: Mutex::new(poll),
            task_waker: AtomicWaker::new(),
        })
    }

    pub fn time_wake_ups<F: Future + Unpin>(
        self: &Arc<Self>,
        mut future: F,
    ) -> impl Future<Output = F::Output> + use<F> {
        let (timer, waker) = (self.clone(), Waker::from(self.clone()));
        poll_fn(move |context| {
            timer.task_waker.register(context.waker());
            let now = Instant::now();
            let ready_time = timer.wake_time.lock().take().unwrap_or(now);
            let index = timer.get_current_poll().index + 1;
            *timer.current_poll.lock() =
                TimedPoll { index, ready_time, wake_delay: now - ready_time, is_last: false };
            let output = ready!(future.poll_unpin(&mut Context::from_waker(&waker)));
            timer.current_poll.lock().is_last = true;
            Poll::Ready(output)
        })
    }

    pub fn get_current_poll(&self) -> TimedPoll {
        *self.current_poll.lock()
    }
}

impl Wake for WakeTimer {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.wake_time.lock().get_or_insert_with(Instant::now);
        self.task_waker.wake();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_ready_time_is_that_of_the_wake_up_and_not_of_the_poll() {
        let (timer, (sender, receiver)) = (WakeTimer::new(), futures::channel::oneshot::channel());
        let mut task = timer.time_wake_ups(receiver.map(|_| timer.get_current_poll().ready_time));
        assert_eq!((&mut task).now_or_never(), None);
        let start_time = Instant::now();
        sender.send(()).unwrap();
        let end_time = Instant::now();
        std::thread::sleep(std::time::Duration::from_millis(1));
        assert!((start_time..=end_time).contains(&task.now_or_never().unwrap()));
    }
}
