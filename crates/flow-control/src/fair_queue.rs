//! A round robin among handlers, and within each handler among clients.

use std::collections::{BTreeMap, VecDeque};

/// Whose work a task is. The default is the flow of the node's own work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Flow {
    /// Identifies the code that will run, such as one method of one class. Its tasks tend to cost the same.
    pub handler_id: u64,
    pub client_id: u64,
    /// No task of the handler starts while this many of its tasks run long.
    pub max_long_tasks: Option<usize>,
}

impl Flow {
    /// Whether a task may start while `long_task_count` tasks of its handler run long.
    pub fn can_start_task(&self, long_task_count: usize) -> bool {
        self.max_long_tasks.is_none_or(|limit| long_task_count < limit)
    }
}

struct HandlerQueue<T> {
    /// The flow of the latest task.
    flow: Flow,
    /// Keyed by round and then by order of arrival. Each client has at most one task in a round.
    tasks: BTreeMap<(u64, u64), (u64, T)>,
    /// The last round of each client that has a task.
    last_rounds: BTreeMap<u64, u64>,
    current_round: u64,
}

pub struct FairQueue<T> {
    /// The ids of the handlers that have tasks, in the order of their next turns.
    handler_ids: VecDeque<u64>,
    /// Keyed by handler id. There can be thousands, since each client of the Worker is a handler.
    queues: BTreeMap<u64, Box<HandlerQueue<T>>>,
    /// An empty queue is kept, so that a task that arrives alone needs no allocation.
    spare_queue: Option<Box<HandlerQueue<T>>>,
    task_count: usize,
    arrival_count: u64,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self {
            handler_ids: VecDeque::new(),
            queues: BTreeMap::new(),
            spare_queue: None,
            task_count: 0,
            arrival_count: 0,
        }
    }
}

impl<T> FairQueue<T> {
    pub fn push_task(&mut self, flow: Flow, task: T) {
        let queue = self.queues.entry(flow.handler_id).or_insert_with(|| {
            self.handler_ids.push_back(flow.handler_id);
            self.spare_queue.take().unwrap_or_else(|| {
                Box::new(HandlerQueue {
                    flow,
                    tasks: BTreeMap::new(),
                    last_rounds: BTreeMap::new(),
                    current_round: 0,
                })
            })
        });
        let round = queue.last_rounds.entry(flow.client_id).or_insert(queue.current_round);
        *round += 1;
        queue.flow = flow;
        queue.tasks.insert((*round, self.arrival_count), (flow.client_id, task));
        self.arrival_count += 1;
        self.task_count += 1;
    }

    /// Counts all tasks, including those that cannot start yet.
    pub fn count_tasks(&self) -> usize {
        self.task_count
    }

    /// `count_long_tasks` takes a handler id.
    pub fn has_startable_task(&self, count_long_tasks: impl Fn(u64) -> usize) -> bool {
        self.find_startable_handler(count_long_tasks).is_some()
    }

    /// Removes the next task whose handler is below its limit. `count_long_tasks` takes a handler id.
    pub fn pop_task(&mut self, count_long_tasks: impl Fn(u64) -> usize) -> Option<T> {
        let handler_id = self.handler_ids.remove(self.find_startable_handler(count_long_tasks)?)?;
        let queue = self.queues.get_mut(&handler_id)?;
        let ((round, _), (client_id, task)) = queue.tasks.pop_first()?;
        queue.current_round = round;
        if queue.last_rounds.get(&client_id) == Some(&round) {
            queue.last_rounds.remove(&client_id);
        }
        if queue.tasks.is_empty() {
            self.spare_queue = self.queues.remove(&handler_id);
        } else {
            self.handler_ids.push_back(handler_id);
        }
        self.task_count -= 1;
        Some(task)
    }

    /// It skips only handlers that have long tasks, which are few.
    fn find_startable_handler(&self, count_long_tasks: impl Fn(u64) -> usize) -> Option<usize> {
        self.handler_ids.iter().position(|id| self.queues[id].flow.can_start_task(count_long_tasks(*id)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_flow(handler_id: u64, client_id: u64) -> Flow {
        Flow { handler_id, client_id, max_long_tasks: Some(2) }
    }

    #[test]
    fn handlers_take_turns_and_so_do_the_clients_of_each() {
        let mut queue = FairQueue::default();
        for (handler_id, client_id, task) in [(1, 1, 'a'), (1, 1, 'b'), (1, 1, 'c'), (1, 2, 'd'), (2, 1, 'e')]
        {
            queue.push_task(create_flow(handler_id, client_id), task);
        }
        assert_eq!(std::iter::from_fn(|| queue.pop_task(|_| 0)).collect::<String>(), "aedbc");
        assert_eq!(queue.count_tasks(), 0);
    }

    /// A search through the handlers for each task would take 10^11 steps.
    #[test]
    fn hundreds_of_thousands_of_handlers_take_turns() {
        const HANDLER_COUNT: u64 = 200_000;
        let mut queue = FairQueue::default();
        (0..5 * HANDLER_COUNT)
            .for_each(|task| queue.push_task(create_flow(!(task % HANDLER_COUNT), 0), task));
        assert!(std::iter::from_fn(|| queue.pop_task(|_| 0)).eq(0..5 * HANDLER_COUNT));
    }

    #[test]
    fn a_stream_of_new_clients_does_not_starve_an_old_one() {
        let mut queue = FairQueue::default();
        (0..100).for_each(|_| queue.push_task(create_flow(1, 0), 0));
        queue.push_task(create_flow(1, 1), 1);
        let mut old_client_count = 0;
        for _ in 0..100 {
            match queue.pop_task(|_| 0).unwrap() {
                0 => old_client_count += 1,
                client_id => queue.push_task(create_flow(1, client_id + 1), client_id + 1),
            }
        }
        assert_eq!(old_client_count, 50);
    }

    #[test]
    fn a_handler_at_its_limit_holds_up_only_its_own_tasks() {
        let mut queue = FairQueue::default();
        queue.push_task(create_flow(1, 1), 'a');
        queue.push_task(create_flow(2, 1), 'b');
        let count_long_tasks = |handler_id| if handler_id == 1 { 2 } else { 0 };
        assert_eq!(queue.pop_task(count_long_tasks), Some('b'));
        assert!(!queue.has_startable_task(count_long_tasks));
        assert_eq!(queue.pop_task(|_| 1), Some('a'));
    }
}
