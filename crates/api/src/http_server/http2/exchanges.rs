//! The requests in progress on one HTTP/2 connection.
//!
//! A connection reads more requests only after it has polled every woken exchange, so that its backlog stays in the
//! socket. `FuturesUnordered` cannot tell when that is: it also returns `Pending` once two members have woken
//! themselves, as each new batch does. Its waker therefore sets a flag. See journal/where-time-goes.md.

use std::task::{Context, Poll};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::Instant;

use super::wakeup_flag::WakeupFlag;

/// The clock is read after this many polls of the set.
const POLL_QUOTA: usize = 16;

pub(super) struct Exchanges<F> {
    futures: FuturesUnordered<F>,
    /// The exchanges that were pushed since the last `advance`.
    new_count: usize,
    flag: WakeupFlag,
}

impl<F: Future> Exchanges<F> {
    pub fn new() -> Self {
        Self { futures: FuturesUnordered::new(), new_count: 0, flag: WakeupFlag::new() }
    }

    pub fn push(&mut self, exchange: F) {
        self.futures.push(exchange);
        self.new_count += 1;
    }

    pub fn is_empty(&self) -> bool {
        self.futures.is_empty()
    }

    /// Returns whether all woken exchanges were polled before `end_time`. Only then does the next one wake `context`. One
    /// batch can confirm thousands of a hot entity's calls, whose responses must not hold up other connections.
    ///
    /// The set is polled once for each new exchange even after `end_time`, since admission sees only started requests.
    pub fn advance(&mut self, end_time: Instant, context: &Context<'_>) -> bool {
        loop {
            for _ in 0..POLL_QUOTA.max(std::mem::take(&mut self.new_count)) {
                match self.futures.poll_next_unpin(&mut self.flag.get_context()) {
                    Poll::Ready(Some(_)) => {}
                    Poll::Ready(None) => return true,
                    Poll::Pending if self.flag.clear() => {}
                    Poll::Pending => {
                        self.flag.register_task(context.waker());
                        if !self.flag.is_set() {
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
    use std::task::Waker;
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
        let task_flag = WakeupFlag::new();
        let (context, end_time) = (task_flag.get_context(), Instant::now() + Duration::from_secs(3600));
        let (mut exchanges, mut senders) = (Exchanges::new(), Vec::new());
        let (mut batch_count, mut result_count) = (0, 0);
        for _ in 0..500 {
            task_flag.clear();
            let new_result_count = random.random_range(0..=senders.len());
            for _ in 0..new_result_count {
                let sender: oneshot::Sender<()> = senders.swap_remove(random.random_range(0..senders.len()));
                sender.send(()).unwrap();
            }
            result_count += new_result_count;
            assert_eq!(task_flag.is_set(), new_result_count > 0);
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
    fn every_new_exchange_starts_after_the_end_time() {
        let (started, answered) = (AtomicUsize::new(0), AtomicUsize::new(0));
        let mut exchanges = Exchanges::new();
        (0..1000).for_each(|_| exchanges.push(run_batch(Vec::new(), &started, &answered)));
        exchanges.advance(Instant::now(), &Context::from_waker(Waker::noop()));
        assert_eq!(started.load(Relaxed), 1000);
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
