//! Tells a test that advances the application's time whether the work that is due has ended.

use serde::{Deserialize, Serialize};

use crate::Runtime;
use crate::alarms::AlarmQueue;
use crate::instance::OperationKind;
use crate::job::Job;
use crate::slot::Slot;

/// The work of one or more nodes. It has ended if two consecutive reports have the same `event_count`, neither is due,
/// and `waiting_call_count` accounts for every request of the test.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TestActivity {
    /// The time until the next timer, alarm or message is due. It is 0 while any code runs, or awaits a request.
    pub next_delay_ms: Option<u64>,
    /// The unanswered calls, minus those that application code has sent. A call in transit lowers it.
    pub waiting_call_count: i64,
    /// Rises with each call and each operation that application code starts.
    pub event_count: u64,
}

impl TestActivity {
    pub fn add_delay(&mut self, delay_ms: Option<u64>) {
        self.next_delay_ms = self.next_delay_ms.into_iter().chain(delay_ms).min();
    }

    /// `None` stands for work that is running.
    fn add_waiting_calls(&mut self, count: Option<i64>) {
        match count {
            Some(count) => self.waiting_call_count += count,
            None => self.add_delay(Some(0)),
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.add_delay(other.next_delay_ms);
        self.waiting_call_count += other.waiting_call_count;
        self.event_count += other.event_count;
    }
}

/// Returns the entity's share of [`TestActivity::waiting_call_count`], or `None` if it is busy.
fn count_waiting_calls(slot: &Slot) -> Option<i64> {
    if slot.is_scheduled() {
        return None;
    }
    let state = slot.state.try_lock().filter(|state| !state.is_waiting_for_pages())?;
    let mut count = state.deferred_jobs.iter().filter_map(Job::get_responder).count() as i64;
    count += state.postponed_writes.as_ref().map_or(0, |writes| writes.0.len()) as i64;
    if let Some(instance) = &state.instance {
        let activity = &instance.activity;
        if activity.is_waiting_for_reservation {
            return None;
        }
        let calls = activity.calls.values();
        count += calls.flat_map(|call| call.responder.iter().chain(&call.retries)).count() as i64;
        for (operation_id, operation) in &activity.operations {
            let is_completion = |job: &Job| matches!(job, Job::Completion(id, _) if id == operation_id);
            match operation.kind {
                _ if state.deferred_jobs.iter().any(is_completion) => {}
                OperationKind::Timer => {}
                OperationKind::EntityCall => count -= 1,
                OperationKind::Task => return None,
            }
        }
    }
    let sequence = state.stored.as_ref().map(|stored| stored.metadata.sequence);
    let is_confirmed = sequence <= Some(slot.gate.lock().get_confirmed_metadata().sequence);
    is_confirmed.then_some(count)
}

impl Runtime {
    /// With `starts_due_work`, the timers and alarms first read the clock again.
    pub fn describe_test_activity(&self, starts_due_work: bool) -> TestActivity {
        let (environment, mut activity) = (&self.host.environment, TestActivity::default());
        let Some(clock) = environment.get_test_clock() else { return activity };
        let partitions = self.list_open_partitions();
        let queues =
            || partitions.iter().flat_map(|partition| [&partition.alarms, &partition.messages.timers]);
        if starts_due_work {
            clock.wake_timers();
            queues().for_each(AlarmQueue::wake_dispatcher);
        }
        // Work passes from an alarm queue to the clock's registrations, and from there to an outbox or a slot. This order
        // misses none.
        let alarm_time_ms = queues().filter_map(AlarmQueue::get_next_time_ms).min();
        activity
            .add_delay(alarm_time_ms.map(|time| time.saturating_sub(environment.get_application_time_ms())));
        activity.add_delay(clock.get_next_delay().map(|delay| delay.as_micros().div_ceil(1000) as u64));
        activity.waiting_call_count = clock.count_waiting_calls();
        for partition in &partitions {
            let delivery_count = partition.messages.dispatchers.count_awaited_deliveries();
            activity.add_waiting_calls(delivery_count.map(|count| -(count as i64)));
            let slots = Vec::from_iter(partition.table.lock().slots.values().cloned());
            for slot in slots {
                activity.add_waiting_calls(count_waiting_calls(&slot));
            }
        }
        activity.event_count = self.host.last_id.load(std::sync::atomic::Ordering::Relaxed);
        activity
    }
}
