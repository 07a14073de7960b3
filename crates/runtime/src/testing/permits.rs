//! Lets a test check that finished work has returned everything that it held.

use crate::Runtime;

impl Runtime {
    /// Returns the name and the count of each kind of permit. Without work in progress, every count is 0.
    pub fn count_held_permits(&self) -> [(&'static str, usize); 3] {
        let partitions = self.list_open_partitions();
        let slots =
            partitions.iter().flat_map(|partition| partition.table.lock().slots.clone().into_values());
        let busy_slots = slots.filter(|slot| slot.state.try_lock().is_none_or(|state| !state.is_idle()));
        [
            ("backlog entries", self.host.handlers.count_requests()),
            ("drain tokens", partitions.iter().map(|partition| partition.drain.count_tokens()).sum()),
            ("busy entities", busy_slots.count()),
        ]
    }
}
