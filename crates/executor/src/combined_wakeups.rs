//! Wakes a task once for many results.
//!
//! Waking a task of another event loop takes a system call. If each result of a confirmed batch woke its connection at
//! once, the connection would keep pace with them, and write each response by itself (journal/cold-call-contention.md).

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::AcqRel;
use std::task::{Context, Wake, Waker};

thread_local! {
    /// `Some` inside [`combine_wakeups`].
    static POSTPONED_WAKERS: RefCell<Option<Vec<Arc<CombinedWaker>>>> = const { RefCell::new(None) };
}

struct CombinedWaker {
    task_waker: Waker,
    /// Whether some thread's `POSTPONED_WAKERS` has it.
    is_postponed: AtomicBool,
}

impl Wake for CombinedWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        let postpone = |wakers: &RefCell<Option<Vec<_>>>| {
            let mut wakers = wakers.borrow_mut();
            wakers.as_mut()?.extend((!self.is_postponed.swap(true, AcqRel)).then(|| self.clone()));
            Some(())
        };
        // The destructor of another thread-local value may wake a task.
        if POSTPONED_WAKERS.try_with(postpone).ok().flatten().is_none() {
            self.task_waker.wake_by_ref();
        }
    }
}

/// Restores the list of an enclosing [`combine_wakeups`], and wakes the tasks of its own.
struct WakeupGuard(Option<Vec<Arc<CombinedWaker>>>);

impl Drop for WakeupGuard {
    fn drop(&mut self) {
        for waker in POSTPONED_WAKERS.replace(self.0.take()).into_iter().flatten() {
            // The swap also acquires the results of other threads that have found the flag set.
            waker.is_postponed.swap(false, AcqRel);
            waker.task_waker.wake_by_ref();
        }
    }
}

/// Runs `produce_results`, which must not block. Each [`permit_combined_wakeups`] that it wakes is woken once, afterwards.
pub fn combine_wakeups(produce_results: impl FnOnce()) {
    let _guard = WakeupGuard(POSTPONED_WAKERS.replace(Some(Vec::new())));
    produce_results();
}

/// Runs `future` with a waker that [`combine_wakeups`] can postpone.
pub async fn permit_combined_wakeups<F: Future>(future: F) -> F::Output {
    let (mut future, mut wakers) = (pin!(future), None::<(Arc<CombinedWaker>, Waker)>);
    poll_fn(|context| {
        wakers.take_if(|(combined, _)| !combined.task_waker.will_wake(context.waker()));
        let (_, waker) = wakers.get_or_insert_with(|| {
            let task_waker = context.waker().clone();
            let combined = Arc::new(CombinedWaker { task_waker, is_postponed: AtomicBool::new(false) });
            (combined.clone(), combined.into())
        });
        future.as_mut().poll(&mut Context::from_waker(waker))
    })
    .await
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;
    use std::task::Poll;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[derive(Default)]
    struct WakeupCounter(AtomicUsize);

    impl Wake for WakeupCounter {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Relaxed);
        }
    }

    /// Returns the waker that a future sees in a task that `counter` wakes.
    fn create_inner_waker(counter: &Arc<WakeupCounter>) -> Waker {
        let future = permit_combined_wakeups(poll_fn(|context| Poll::Ready(context.waker().clone())));
        let Poll::Ready(waker) = pin!(future).poll(&mut Context::from_waker(&counter.clone().into())) else {
            panic!("the future is ready at its first poll");
        };
        waker
    }

    #[test]
    fn a_task_is_woken_once_after_its_results_and_at_once_otherwise() {
        let mut random = StdRng::seed_from_u64(0);
        let counters: [Arc<WakeupCounter>; 6] = Default::default();
        let wakers = counters.each_ref().map(create_inner_waker);
        let take_counts = || counters.each_ref().map(|counter| counter.0.swap(0, Relaxed));
        for _ in 0..200 {
            let indexes = Vec::from_iter((0..random.random_range(0..12)).map(|_| random.random_range(0..6)));
            let counts: [usize; 6] =
                std::array::from_fn(|task| indexes.iter().filter(|index| **index == task).count());
            let wake_tasks = || indexes.iter().for_each(|index| wakers[*index].wake_by_ref());
            combine_wakeups(|| {
                wake_tasks();
                assert_eq!(take_counts(), [0; 6]);
                std::thread::scope(|scope| drop(scope.spawn(wake_tasks)));
                assert_eq!(take_counts(), counts);
            });
            assert_eq!(take_counts(), counts.map(|count| count.min(1)));
            wake_tasks();
            assert_eq!(take_counts(), counts);
        }
    }
}
