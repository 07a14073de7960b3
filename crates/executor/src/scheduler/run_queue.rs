//! The order in which work runs: stride scheduling among groups, and a fair queue within a group.

use std::collections::BTreeMap;
use std::time::Duration;

use pindb_flow_control::{FairQueue, Flow};

use super::LONG_SLICE_DURATION;

/// A kind of task. While groups compete, each gets CPU time in proportion to its share.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Group {
    /// Tasks that were idle, and so are likely to end within one slice.
    Short,
    /// Tasks that still had work at the end of a slice.
    Busy,
    /// Tasks that must first load their data. After a failover, thousands arrive at once.
    Activation,
    /// Work that no caller waits for.
    Maintenance,
    /// The code in front of the entities, which anyone can make a node run.
    Public,
}

/// Indexed by [`Group`].
const TASK_GROUP_SHARES: [u32; 5] = [16, 8, 4, 1, 4];
const TASK_GROUP_COUNT: usize = TASK_GROUP_SHARES.len();
/// Long slices are grouped into levels by the CPU time that they have used, and each level has this share. A slice of
/// a few milliseconds therefore does not wait for endless loops, and equally long slices finish in their order.
const LEVEL_SHARE: u32 = 2;
/// Each level ends at this multiple of the CPU time at which it begins.
const LEVEL_RATIO: u128 = 4;
const LEVEL_COUNT: usize = 10;
/// The slices of [`Group::Public`] have levels of their own, which follow the others.
const FIRST_PUBLIC_LEVEL_INDEX: usize = TASK_GROUP_COUNT + LEVEL_COUNT;

/// A task group, or a level of long slices.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct QueueIndex(usize);

impl From<Group> for QueueIndex {
    fn from(group: Group) -> Self {
        Self(group as usize)
    }
}

impl QueueIndex {
    /// Returns the level of a slice that came from this queue, and has used `cpu_time`.
    pub fn select_level(self, cpu_time: Duration) -> Self {
        let is_public = self == Group::Public.into() || self.0 >= FIRST_PUBLIC_LEVEL_INDEX;
        let first_index = if is_public { FIRST_PUBLIC_LEVEL_INDEX } else { TASK_GROUP_COUNT };
        let level = (cpu_time.as_nanos() / LONG_SLICE_DURATION.as_nanos()).max(1).ilog(LEVEL_RATIO);
        Self(first_index + (level as usize).min(LEVEL_COUNT - 1))
    }

    pub fn is_level(self) -> bool {
        self.0 >= TASK_GROUP_COUNT
    }
}

/// Holds tasks `T` that can start a slice, and long slices `S` that are suspended.
pub(super) struct RunQueue<T, S> {
    tasks: [FairQueue<T>; TASK_GROUP_COUNT],
    /// The long slices of each handler that has any, whether they are suspended or running.
    long_slice_counts: BTreeMap<u64, usize>,
    /// Keyed by slice id, which rises with the start time.
    levels: [BTreeMap<u64, S>; 2 * LEVEL_COUNT],
    /// The CPU time that each queue has used, divided by its share.
    virtual_times: [Duration; TASK_GROUP_COUNT + 2 * LEVEL_COUNT],
    /// The virtual time of the latest selection. An empty queue cannot save up time from before it.
    current_virtual_time: Duration,
}

impl<T, S> Default for RunQueue<T, S> {
    fn default() -> Self {
        Self {
            tasks: Default::default(),
            long_slice_counts: BTreeMap::new(),
            levels: Default::default(),
            virtual_times: Default::default(),
            current_virtual_time: Duration::ZERO,
        }
    }
}

impl<T, S> RunQueue<T, S> {
    pub fn push_task(&mut self, group: Group, flow: Flow, task: T) {
        self.tasks[group as usize].push_task(flow, task);
    }

    pub fn add_long_slice(&mut self, handler_id: u64) {
        *self.long_slice_counts.entry(handler_id).or_default() += 1;
    }

    pub fn remove_long_slice(&mut self, handler_id: u64) {
        if let Some(count @ 2..) = self.long_slice_counts.remove(&handler_id) {
            self.long_slice_counts.insert(handler_id, count - 1);
        }
    }

    pub fn count_long_slices(&self, handler_id: u64) -> usize {
        self.long_slice_counts.get(&handler_id).copied().unwrap_or(0)
    }

    fn has_startable_task(&self, tasks: &FairQueue<T>) -> bool {
        tasks.has_startable_task(|handler_id| self.count_long_slices(handler_id))
    }

    pub fn push_suspended(&mut self, index: QueueIndex, slice_id: u64, slice: S) {
        self.levels[index.0 - TASK_GROUP_COUNT].insert(slice_id, slice);
    }

    pub fn has_startable_tasks(&self, group: Group) -> bool {
        self.has_startable_task(&self.tasks[group as usize])
    }

    pub fn count_tasks(&self, group: Group) -> usize {
        self.tasks[group as usize].count_tasks()
    }

    pub fn count_all_tasks(&self) -> usize {
        self.tasks.iter().map(FairQueue::count_tasks).sum()
    }

    /// Whether any task is not held back by its handler's limit on long slices.
    pub fn has_tasks(&self) -> bool {
        self.tasks.iter().any(|tasks| self.has_startable_task(tasks))
    }

    pub fn count_suspended(&self) -> usize {
        self.levels.iter().map(BTreeMap::len).sum()
    }

    /// Returns the non-empty queue that is furthest behind its share.
    pub fn select_queue(&mut self, includes_tasks: bool, includes_levels: bool) -> Option<QueueIndex> {
        self.select_other_queue(None, includes_tasks, includes_levels)
    }

    /// Like `select_queue`, but it leaves `excluded_group` to other processors.
    pub fn select_other_queue(
        &mut self,
        excluded_group: Option<Group>,
        includes_tasks: bool,
        includes_levels: bool,
    ) -> Option<QueueIndex> {
        let excluded_index = excluded_group.map(|group| group as usize);
        let groups = self.tasks.iter().map(|tasks| includes_tasks && self.has_startable_task(tasks));
        let levels = self.levels.iter().map(|level| includes_levels && !level.is_empty());
        let (index, _) = (groups.chain(levels).enumerate())
            .filter(|(index, is_eligible)| *is_eligible && Some(*index) != excluded_index)
            .min_by_key(|(index, _)| self.virtual_times[*index])?;
        self.current_virtual_time = self.current_virtual_time.max(self.virtual_times[index]);
        self.virtual_times[index] = self.current_virtual_time;
        Some(QueueIndex(index))
    }

    pub fn pop_task(&mut self, index: QueueIndex) -> T {
        self.tasks[index.0]
            .pop_task(|handler_id| self.long_slice_counts.get(&handler_id).copied().unwrap_or(0))
            .expect("select_queue returns a non-empty queue")
    }

    pub fn pop_suspended(&mut self, index: QueueIndex) -> S {
        self.levels[index.0 - TASK_GROUP_COUNT].pop_first().expect("select_queue returns a non-empty queue").1
    }

    /// Removes the newest slice of the fullest level, which would otherwise wait the longest for its size. Public
    /// slices go first.
    pub fn evict_suspended(&mut self) -> Option<S> {
        let evict_slice =
            |levels: &mut [BTreeMap<u64, S>]| levels.iter_mut().max_by_key(|level| level.len())?.pop_last();
        Some(self.levels.rchunks_mut(LEVEL_COUNT).find_map(evict_slice)?.1)
    }

    pub fn remove_suspended(&mut self, slice_id: u64) -> Option<S> {
        self.levels.iter_mut().find_map(|level| level.remove(&slice_id))
    }

    pub fn charge_time(&mut self, index: QueueIndex, duration: Duration) {
        self.virtual_times[index.0] += duration / *TASK_GROUP_SHARES.get(index.0).unwrap_or(&LEVEL_SHARE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUANTUM: Duration = Duration::from_millis(1);

    fn count_selections(queue: &mut RunQueue<(), u64>, count: usize, expected_index: QueueIndex) -> usize {
        let mut select_queue = || {
            let index = queue.select_queue(true, true).unwrap();
            queue.charge_time(index, QUANTUM);
            index
        };
        (0..count).filter(|_| select_queue() == expected_index).count()
    }

    #[test]
    fn competing_groups_get_their_shares_and_an_idle_one_saves_up_nothing() {
        let mut queue = RunQueue::default();
        queue.push_task(Group::Short, Flow::default(), ());
        assert_eq!(count_selections(&mut queue, 1000, Group::Short.into()), 1000);
        queue.push_task(Group::Activation, Flow::default(), ());
        assert_eq!(count_selections(&mut queue, 100, Group::Activation.into()), 20);
    }

    #[test]
    fn levels_share_a_worker_while_an_event_loop_runs_tasks() {
        let mut queue = RunQueue::default();
        let levels = [1, 1000].map(|factor| QueueIndex::from(Group::Short).select_level(QUANTUM * factor));
        levels.iter().for_each(|level| queue.push_suspended(*level, 0, 0));
        queue.push_task(Group::Busy, Flow::default(), ());
        let mut selection_count = 0;
        for _ in 0..90 {
            for _ in 0..8 {
                let index = queue.select_queue(true, false).unwrap();
                queue.charge_time(index, QUANTUM);
            }
            selection_count += count_selections(&mut queue, 1, levels[1]);
        }
        assert!(selection_count >= 30, "{selection_count}");
    }

    #[test]
    fn the_oldest_slice_of_a_level_runs_and_the_newest_of_the_fullest_is_evicted() {
        let mut queue = RunQueue::<(), u64>::default();
        let [low, high] =
            [1, 100].map(|factor| QueueIndex::from(Group::Short).select_level(QUANTUM * factor));
        for (index, slice_id) in [(high, 2), (high, 1), (high, 3), (low, 4)] {
            queue.push_suspended(index, slice_id, slice_id);
        }
        assert_eq!(queue.evict_suspended(), Some(3));
        assert_eq!([high, high, low].map(|index| queue.pop_suspended(index)), [1, 2, 4]);
    }

    #[test]
    fn public_slices_stay_in_their_own_levels_and_are_evicted_first() {
        let mut queue = RunQueue::<(), u64>::default();
        let [private, public] = [Group::Short, Group::Public]
            .map(|group| QueueIndex::from(group).select_level(QUANTUM).select_level(Duration::from_hours(1)));
        for (index, slice_id) in [(public, 1), (private, 2), (private, 3)] {
            queue.push_suspended(index, slice_id, slice_id);
        }
        assert_eq!(count_selections(&mut queue, 100, private), 50);
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| queue.evict_suspended())), [1, 3, 2]);
    }
}
