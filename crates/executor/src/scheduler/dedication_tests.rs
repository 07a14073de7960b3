//! When a worker wakes, and which queue it selects, under random loads. The schedulers have no threads, so a seed determines each step.

use rand::prelude::*;

use super::*;

const SEED_COUNT: u64 = 50;
const PHASE_STEP_COUNT: usize = 120;

fn push_task(state: &mut State, group: Group) {
    state.queue.push_task(
        group,
        Flow::default(),
        Arc::new(ClosureTask(Mutex::new(Some(|| ())), Flow::default())),
    );
}

/// In each step, short tasks arrive, the worker runs one slice, and each event loop runs one short task.
fn run_seed(seed: u64) -> Result<(), &'static str> {
    let mut random = StdRng::seed_from_u64(seed);
    let loop_count = random.random_range(0..4);
    let scheduler =
        Scheduler::new(SchedulerConfig { loop_count, worker_count: 1, max_waiting_slices: 8 }, Vec::new());
    let state = &mut *scheduler.state.lock();
    for _ in 0..12 {
        let (has_busy_task, is_overloaded) = (random.random_bool(0.7), random.random_bool(0.4));
        if has_busy_task {
            push_task(state, Group::Busy);
        }
        let mut short_slice_count = 0;
        for _ in 0..PHASE_STEP_COUNT {
            let arrival_count =
                if is_overloaded { loop_count + 2 } else { random.random_range(0..=loop_count) };
            (0..arrival_count).for_each(|_| push_task(state, Group::Short));
            if let Some(index) = scheduler.select_worker_queue(state) {
                state.queue.pop_task(index);
                state.queue.charge_time(index, SLICE_DURATION);
                if index == Group::Busy.into() {
                    push_task(state, Group::Busy);
                } else {
                    short_slice_count += 1;
                }
            } else if state.queue.has_tasks() {
                return Err("the worker is idle while a task waits");
            }
            for _ in 0..loop_count.min(state.queue.count_tasks(Group::Short)) {
                state.queue.pop_task(Group::Short.into());
            }
        }
        if is_overloaded && short_slice_count < PHASE_STEP_COUNT / 2 {
            return Err("short tasks lack their share of the worker while the event loops fall behind");
        }
        if !is_overloaded && has_busy_task && short_slice_count > 0 {
            return Err("the worker leaves its busy task although the event loops keep up");
        }
        for group in [Group::Short, Group::Busy] {
            (0..state.queue.count_tasks(group)).for_each(|_| drop(state.queue.pop_task(group.into())));
        }
    }
    Ok(())
}

#[test]
fn a_worker_stays_with_a_busy_task_only_while_the_loops_keep_up() {
    for seed in 0..SEED_COUNT {
        assert_eq!(run_seed(seed), Ok(()), "seed {seed}");
    }
}

/// Returns whether the scheduler asks for a processor exactly if a backlog of random tasks is large or rare. With
/// `records_durations` unset, it does not learn how long they run.
fn check_sharing(seed: u64, records_durations: bool) -> bool {
    let mut random = StdRng::seed_from_u64(seed);
    let scheduler =
        Scheduler::new(SchedulerConfig { loop_count: 4, worker_count: 4, max_waiting_slices: 8 }, Vec::new());
    let state = &mut *scheduler.state.lock();
    let now = *state.last_sharing_time.insert(Instant::now());
    let (loop_count, worker_count) = (random.random_range(1..=4), random.random_range(0..4));
    state.is_loop_awake[..loop_count].fill(true);
    (4..4 + worker_count).for_each(|index| state.processors.assign_thread(index, Arc::default()));
    let duration = Duration::from_micros(random.random_range(10..600));
    for _ in 0..if records_durations { 200 } else { 0 } {
        state.record_slice_duration(duration.mul_f64(random.random_range(0.5..1.5)));
    }
    let min_work = threads::MIN_SHARED_WORK * (loop_count + worker_count) as u32;
    let task_count = min_work.div_duration_f64(duration) as usize;
    (0..task_count / 2).for_each(|_| push_task(state, Group::Short));
    let interval = threads::SMALL_BACKLOG_INTERVAL / (4 - worker_count) as u32;
    let is_small_backlog_shared = scheduler.needs_processor(state, now + interval / 2);
    assert!(scheduler.needs_processor(state, now + 2 * interval), "a rare backlog gets no processor");
    push_task(state, Group::Busy);
    let is_busy_task_shared = scheduler.needs_processor(state, now);
    state.queue.pop_task(Group::Busy.into());
    (0..task_count).for_each(|_| push_task(state, Group::Activation));
    !is_small_backlog_shared && is_busy_task_shared && scheduler.needs_processor(state, now)
}

#[test]
fn only_a_large_or_rare_backlog_or_a_busy_task_gets_another_processor() {
    assert_eq!((0..SEED_COUNT).find(|seed| !check_sharing(*seed, true)), None);
    assert!((0..SEED_COUNT).any(|seed| !check_sharing(seed, false)), "no seed needs the slices' durations");
}

/// Fills the queue of a loop that has unread input. With `reports_backlog` unset, the scheduler does not know that.
fn check_io_backlog(seed: u64, reports_backlog: bool) -> Result<(), &'static str> {
    let mut random = StdRng::seed_from_u64(seed);
    let (loop_count, worker_count) = (random.random_range(1..4), random.random_range(1..4));
    let scheduler =
        Scheduler::new(SchedulerConfig { loop_count, worker_count, max_waiting_slices: 8 }, Vec::new());
    let state = &mut *scheduler.state.lock();
    let now = *state.last_sharing_time.insert(Instant::now());
    state.is_loop_awake[0] = true;
    push_task(state, Group::Busy);
    for task_count in 1..=1000 {
        push_task(state, Group::Short);
        let queue_index = scheduler.select_loop_queue(state, reports_backlog);
        if task_count <= loop_count && queue_index != Some(Group::Short.into()) {
            return Err("the loop leaves a task that a dedicated worker leaves too");
        }
        if task_count > loop_count && queue_index.is_some() {
            let has_idle_worker = state.processors.find_idle_worker().is_some();
            return if has_idle_worker { Err("the loop runs a task beside an idle worker") } else { Ok(()) };
        }
        if task_count > loop_count && state.processors.count_running_workers(loop_count) == 0 {
            return Err("no processor runs the tasks");
        }
        if task_count > loop_count && scheduler.needs_processor(state, now) && random.random_bool(0.1) {
            scheduler.add_processor(state);
        }
    }
    Err("the loop keeps reading although the workers fall behind")
}

#[test]
fn a_loop_with_unread_input_leaves_its_tasks_to_the_workers() {
    for seed in 0..SEED_COUNT {
        assert_eq!(check_io_backlog(seed, true), Ok(()), "seed {seed}");
    }
    assert!((0..SEED_COUNT).any(|seed| check_io_backlog(seed, false).is_err()));
}

#[cfg(feature = "mutations")]
#[test]
fn random_loads_catch_each_mutation_of_the_dedicated_worker() {
    for (mutation, expected) in [
        (Mutation::DedicateWorkerWithoutBusyTask, "is idle"),
        (Mutation::DedicateWorkerDuringBacklog, "lack their share"),
        (Mutation::NeverDedicateWorker, "leaves its busy task"),
    ] {
        Mutation::set_active(Some(mutation));
        let mut violations = (0..SEED_COUNT).filter_map(|seed| run_seed(seed).err());
        assert!(violations.any(|violation| violation.contains(expected)), "no seed catches {mutation:?}");
    }
}
