//! Executes a state machine's actions in order, outside its lock and without a thread hand-off.

use std::collections::VecDeque;

use parking_lot::{Mutex, MutexGuard};

pub(crate) struct ActionQueue<A> {
    state: Mutex<QueueState<A>>,
}

struct QueueState<A> {
    actions: VecDeque<A>,
    is_executing: bool,
}

impl<A> ActionQueue<A> {
    pub fn new() -> Self {
        Self { state: Mutex::new(QueueState { actions: VecDeque::new(), is_executing: false }) }
    }

    /// Call this with the state machine's lock held, which fixes the order.
    pub fn push_actions(&self, actions: impl IntoIterator<Item = A>) {
        self.state.lock().actions.extend(actions);
    }

    /// Executes the queued actions, or leaves them to the thread that is already doing so.
    pub fn execute_actions(&self, mut execute: impl FnMut(A)) {
        let mut state = self.state.lock();
        if std::mem::replace(&mut state.is_executing, true) {
            return;
        }
        while let Some(action) = state.actions.pop_front() {
            MutexGuard::unlocked(&mut state, || execute(action));
        }
        state.is_executing = false;
    }
}
