//! The requests in progress on one HTTP/2 connection.
//!
//! A connection reads more requests only after it has polled every woken exchange, so that its backlog stays in the
//! socket. `FuturesUnordered` cannot tell when that is: it also returns `Pending` once two members have woken
//! themselves, as each new batch does. Its waker therefore sets a flag. See journal/where-time-goes.md.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{AcqRel, Acquire};
use std::task::{Context, Poll, Wake, Waker};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use futures::task::AtomicWaker;
use tokio::time::Instant;

/// The clock is read after this many polls of the set.
const POLL_QUOTA: usize = 16;

#[derive(Default)]
struct WakeupFlag {
    is_set: AtomicBool,
    task_waker: AtomicWaker,
}

impl Wake for WakeupFlag {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.is_set.swap(true, AcqRel);
        self.task_waker.wake();
    }
}

pub(super) struct Exchanges<F> {
    futures: FuturesUnordered<F>,
    flag: Arc<WakeupFlag>,
    flag_waker: Waker,
}

impl<F: Future> Exchanges<F> {
    pub fn new() -> Self {
        let flag = Arc::<WakeupFlag>::default();
        Self { futures: FuturesUnordered::new(), flag_waker: flag.clone().into(), flag }
    }

    pub fn push(&mut self, exchange: F) {
        self.futures.push(exchange);
    }

    pub fn is_empty(&self) -> bool {
        self.futures.is_empty()
    }

    /// Returns whether all woken exchanges were polled before `end_time`. Only then does the next one wake `context`. One
    /// batch can confirm thousands of a hot entity's calls, whose responses must not hold up other connections.
    pub fn advance(&mut self, end_time: Instant, context: &Context<'_>) -> bool {
        loop {
            for _ in 0..POLL_QUOTA {
                match self.futures.poll_next_unpin(&mut Context::from_waker(&self.flag_waker)) {
                    Poll::Ready(Some(_)) => {}
                    Poll::Ready(None) => return true,
                    Poll::Pending if self.flag.is_set.swap(false, AcqRel) => {}
                    Poll::Pending => {
                        self.flag.task_waker.register(context.waker());
                        if !self.flag.is_set.load(Acquire) {
                            return true;
                        }
                    }
                }
            }
            if Instant::now() >= end_time {
                return false;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;
    use std::time::Duration;

    use futures::channel::oneshot;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Waits for its calls in a set of its own, as a batch does.
    async fn run_batch(calls: Vec<oneshot::Receiver<()>>, started: &AtomicUsize, answered: &AtomicUsize) {
        started.fetch_add(1, Relaxed);
        let mut calls = FuturesUnordered::from_iter(calls);
        while calls.next().await.is_some() {
            answered.fetch_add(1, Relaxed);
        }
    }

    #[test]
    fn every_new_batch_starts_and_every_result_is_answered_before_the_next_read() {
        let mut random = StdRng::seed_from_u64(0);
        let (started, answered) = (AtomicUsize::new(0), AtomicUsize::new(0));
        let task_flag = Arc::<WakeupFlag>::default();
        let task_waker = task_flag.clone().into();
        let (context, end_time) =
            (Context::from_waker(&task_waker), Instant::now() + Duration::from_secs(3600));
        let (mut exchanges, mut senders) = (Exchanges::new(), Vec::new());
        let (mut batch_count, mut result_count) = (0, 0);
        for _ in 0..500 {
            task_flag.is_set.store(false, Relaxed);
            let new_result_count = random.random_range(0..=senders.len());
            for _ in 0..new_result_count {
                let sender: oneshot::Sender<()> = senders.swap_remove(random.random_range(0..senders.len()));
                sender.send(()).unwrap();
            }
            result_count += new_result_count;
            assert_eq!(task_flag.is_set.load(Relaxed), new_result_count > 0);
            for _ in 0..random.random_range(0..40) {
                let (new_senders, calls): (Vec<_>, _) =
                    (0..random.random_range(1..5)).map(|_| oneshot::channel()).unzip();
                senders.extend(new_senders);
                exchanges.push(run_batch(calls, &started, &answered));
                batch_count += 1;
            }
            assert!(exchanges.advance(end_time, &context));
            assert_eq!((started.load(Relaxed), answered.load(Relaxed)), (batch_count, result_count));
        }
    }

    #[test]
    fn an_exchange_that_always_wakes_itself_ends_the_poll_at_the_end_time() {
        let mut exchanges = Exchanges::new();
        exchanges.push(std::future::poll_fn(|context| {
            context.waker().wake_by_ref();
            Poll::<()>::Pending
        }));
        assert!(!exchanges.advance(Instant::now(), &Context::from_waker(Waker::noop())));
    }
}
