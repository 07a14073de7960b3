use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::mpsc::{Receiver, channel};

use super::*;

fn start_scheduler(max_waiting_slices: usize) -> (Arc<Scheduler>, Handle) {
    let scheduler =
        Scheduler::start(SchedulerConfig { loop_count: 1, worker_count: 1, max_waiting_slices }).unwrap();
    let event_loop = scheduler.list_event_loops().remove(0);
    (scheduler, event_loop)
}

fn receive_value<T>(receiver: &Receiver<T>) -> T {
    receiver.recv_timeout(Duration::from_secs(120)).unwrap()
}

/// Fails unless the event loop still serves a timer and a task.
fn assert_responsive(scheduler: &Arc<Scheduler>, event_loop: &Handle) {
    let ((sender, receiver), scheduler) = (channel(), scheduler.clone());
    event_loop.spawn(async move {
        tokio::time::sleep(Duration::from_millis(1)).await;
        sender.send(scheduler.run_closure(is_in_slice).await).unwrap();
    });
    assert!(receive_value(&receiver));
}

#[test]
fn a_task_runs_on_the_thread_of_the_loop_that_submits_it() {
    let ((scheduler, event_loop), (sender, receiver)) = (start_scheduler(8), channel());
    event_loop.spawn(async move {
        // The loop has no backlog once it has slept.
        tokio::time::sleep(Duration::from_millis(50)).await;
        let get_thread_id = || std::thread::current().id();
        sender.send((get_thread_id(), scheduler.run_closure(get_thread_id).await)).unwrap();
    });
    let (loop_thread_id, task_thread_id) = receive_value(&receiver);
    assert_eq!(loop_thread_id, task_thread_id);
}

#[test]
fn only_a_busy_task_on_a_worker_gets_a_longer_slice() {
    let get_duration = |scheduler: &Scheduler, group| {
        let (sender, receiver) = channel();
        scheduler.submit_closure(group, move || sender.send(get_slice_duration()).unwrap());
        receive_value(&receiver)
    };
    for (loop_count, worker_count, expected) in [(0, 1, BUSY_SLICE_DURATION), (1, 0, SLICE_DURATION)] {
        let scheduler =
            Scheduler::start(SchedulerConfig { loop_count, worker_count, max_waiting_slices: 8 }).unwrap();
        assert_eq!(get_duration(&scheduler, Group::Busy), expected);
        assert_eq!(get_duration(&scheduler, Group::Short), SLICE_DURATION);
    }
}

#[test]
fn the_loop_goes_on_beside_slices_that_block_stall_or_never_end() {
    let (scheduler, event_loop) = start_scheduler(64);
    let (is_finished, (sender, receiver)) = (Arc::new(AtomicBool::new(false)), channel());
    let steps: [fn(); 3] = [
        || _ = yield_if_long(),
        || std::thread::sleep(Duration::from_millis(1)),
        || {
            release_processor();
            std::thread::sleep(Duration::from_millis(1));
        },
    ];
    for run_step in steps.repeat(3) {
        let (is_finished, sender) = (is_finished.clone(), sender.clone());
        scheduler.submit_closure(Group::Short, move || {
            sender.send("started").unwrap();
            while !is_finished.load(Ordering::Relaxed) {
                run_step();
            }
            sender.send("ended").unwrap();
        });
        assert_eq!(receive_value(&receiver), "started");
        assert_responsive(&scheduler, &event_loop);
    }
    is_finished.store(true, Ordering::Relaxed);
    (0..9).for_each(|_| assert_eq!(receive_value(&receiver), "ended"));
}

#[test]
fn endless_slices_past_the_limit_are_evicted() {
    let (scheduler, event_loop) = start_scheduler(4);
    let (is_finished, (sender, receiver)) = (Arc::new(AtomicBool::new(false)), channel());
    for _ in 0..20 {
        let (is_finished, sender) = (is_finished.clone(), sender.clone());
        scheduler.submit_closure(Group::Short, move || {
            while !is_finished.load(Ordering::Relaxed) {
                if yield_if_long().is_some_and(|progress| progress.is_evicted) {
                    _ = sender.send(());
                    return;
                }
            }
        });
    }
    // Four slices can be suspended, and one holds the worker.
    (0..15).for_each(|_| receive_value(&receiver));
    assert_responsive(&scheduler, &event_loop);
    is_finished.store(true, Ordering::Relaxed);
}

#[test]
fn endless_public_slices_neither_evict_nor_hold_up_the_long_slice_of_an_entity() {
    let (scheduler, _) = start_scheduler(4);
    let (is_finished, (sender, receiver)) = (Arc::new(AtomicBool::new(false)), channel());
    let submit_slice = |group, cpu_time: Duration| {
        let (is_finished, sender) = (is_finished.clone(), sender.clone());
        scheduler.submit_closure(group, move || {
            let has_ended = |progress: &SliceProgress| progress.is_evicted || progress.cpu_time >= cpu_time;
            while !is_finished.load(Ordering::Relaxed) {
                if let Some(progress) = yield_if_long().filter(has_ended) {
                    _ = sender.send((group, progress.is_evicted));
                    return;
                }
            }
        });
    };
    for _ in 0..20 {
        (0..10).for_each(|_| submit_slice(Group::Public, Duration::MAX));
        assert_eq!(receive_value(&receiver), (Group::Public, true));
        submit_slice(Group::Short, 5 * LONG_SLICE_DURATION);
        let mut results = std::iter::repeat_with(|| receive_value(&receiver));
        assert_eq!(results.find(|(group, _)| *group == Group::Short), Some((Group::Short, false)));
    }
    is_finished.store(true, Ordering::Relaxed);
}

struct MixedTask {
    remaining_slices: AtomicUsize,
    finished: std::sync::mpsc::Sender<()>,
}

impl Task for MixedTask {
    fn run_slice(self: Arc<Self>, _: Instant) -> bool {
        let remaining_slices = self.remaining_slices.fetch_sub(1, Ordering::Relaxed);
        if remaining_slices.is_multiple_of(5) {
            release_processor();
        }
        while remaining_slices.is_multiple_of(15)
            && yield_if_long().is_none_or(|progress| progress.cpu_time < 2 * LONG_SLICE_DURATION)
        {}
        if remaining_slices == 1 {
            self.finished.send(()).unwrap();
        }
        remaining_slices > 1
    }
}

#[test]
fn every_task_finishes_with_any_number_of_processors() {
    for (loop_count, worker_count, max_waiting_slices) in [(0, 1, 1), (1, 1, 2), (3, 2, 64)] {
        let scheduler =
            Scheduler::start(SchedulerConfig { loop_count, worker_count, max_waiting_slices }).unwrap();
        let (sender, receiver) = channel();
        for index in 0..200 {
            let task =
                MixedTask { remaining_slices: AtomicUsize::new(1 + index % 20), finished: sender.clone() };
            scheduler
                .submit([Group::Short, Group::Activation, Group::Maintenance][index % 3], Arc::new(task));
        }
        (0..200).for_each(|_| receive_value(&receiver));
        assert!(!scheduler.state.lock().queue.has_tasks());
    }
}

/// Has work until it has run `STEADY_SLICE_COUNT` consecutive slices outside the event loops.
struct BusyTask {
    loop_thread_ids: Vec<std::thread::ThreadId>,
    consecutive_count: AtomicUsize,
    finished: std::sync::mpsc::Sender<()>,
}

const STEADY_SLICE_COUNT: usize = 200;

impl Task for BusyTask {
    fn run_slice(self: Arc<Self>, start_time: Instant) -> bool {
        while start_time.elapsed() < SLICE_DURATION {}
        if self.loop_thread_ids.contains(&std::thread::current().id()) {
            self.consecutive_count.store(0, Ordering::Relaxed);
        }
        let has_work = self.consecutive_count.fetch_add(1, Ordering::Relaxed) < STEADY_SLICE_COUNT;
        if !has_work {
            self.finished.send(()).unwrap();
        }
        has_work
    }
}

#[test]
fn a_busy_task_settles_on_a_worker_while_the_loops_run_short_ones() {
    let config = SchedulerConfig { loop_count: 2, worker_count: 1, max_waiting_slices: 8 };
    let (scheduler, is_finished) = (Scheduler::start(config).unwrap(), Arc::new(AtomicBool::new(false)));
    let (id_sender, id_receiver) = channel();
    for event_loop in scheduler.list_event_loops() {
        let (scheduler, is_finished, id_sender) = (scheduler.clone(), is_finished.clone(), id_sender.clone());
        event_loop.spawn(async move {
            id_sender.send(std::thread::current().id()).unwrap();
            while !is_finished.load(Ordering::Relaxed) {
                let (sender, receiver) = tokio::sync::oneshot::channel();
                scheduler.submit_closure(Group::Short, move || _ = sender.send(()));
                receiver.await.unwrap();
            }
        });
    }
    let loop_thread_ids = vec![receive_value(&id_receiver), receive_value(&id_receiver)];
    let (finished, receiver) = channel();
    scheduler
        .submit(Group::Short, Arc::new(BusyTask { loop_thread_ids, consecutive_count: 0.into(), finished }));
    receive_value(&receiver);
    is_finished.store(true, Ordering::Relaxed);
}
