//! What a partition still starts, and what it waits for, before a planned move closes it.
//!
//! While work from before the drain is unfinished, short requests are served, so that one long call does not stop the
//! other entities. After that, the partition starts only the entity calls that its own calls may be waiting for. All work
//! has one deadline.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

use crate::handlers::Handler;
use crate::running_work::RunningWork;

/// An optional move skips a partition whose running work takes longer.
const LONG_WORK_DURATION: Duration = Duration::from_secs(1);
/// No short request starts within this time of the deadline, or in the second half of a shorter drain.
const SHORT_REQUEST_MARGIN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Drain {
    is_started: AtomicBool,
    /// Whether the drain admits no more short requests.
    is_ending: AtomicBool,
    pub running_work: Arc<RunningWork>,
    /// The work that arrived before the drain, and the work that arrived during it.
    earlier_work: TaskTracker,
    later_work: TaskTracker,
    /// The number of the partition's unfinished calls to entities, by call depth.
    outgoing_call_counts: Mutex<BTreeMap<u32, usize>>,
    /// The entity hash and the client id of each request that was sent to the next owner.
    refused_clients: Mutex<BTreeSet<(u64, u64)>>,
}

impl Drain {
    /// Returns `false` if an optional move must skip the partition.
    pub async fn wait_before_move(&self) -> bool {
        timeout(LONG_WORK_DURATION, self.running_work.wait_for_current_work()).await.is_ok()
    }

    pub fn start(&self) {
        self.is_started.store(true, Ordering::SeqCst);
        self.earlier_work.close();
        self.later_work.close();
    }

    pub fn is_started(&self) -> bool {
        self.is_started.load(Ordering::SeqCst)
    }

    /// Makes the drain wait until the token is dropped.
    pub fn track_work(&self) -> TaskTrackerToken {
        if self.is_started() { self.later_work.token() } else { self.earlier_work.token() }
    }

    pub fn count_tokens(&self) -> usize {
        self.earlier_work.len() + self.later_work.len() + self.running_work.count_guards()
    }

    /// Whether a call or an SQL batch of `handler` may start.
    pub fn admit_request(&self, handler: &Handler) -> bool {
        !self.is_started()
            || !self.is_ending.load(Ordering::SeqCst)
                && (!self.earlier_work.is_empty() || self.running_work.has_work())
                && handler.is_short()
    }

    /// Like [`Self::admit_request`], but refuses a request that would overtake one which the same client has sent to the
    /// same entity, and which waits for the next owner.
    pub fn admit_client_request(&self, handler: &Handler, entity_hash: u64, client_id: u64) -> bool {
        let (mut refused_clients, client) = (self.refused_clients.lock(), (entity_hash, client_id));
        let is_admitted = self.admit_request(handler) && !refused_clients.contains(&client);
        refused_clients.extend((!is_admitted).then_some(client));
        is_admitted
    }

    /// Whether one of the partition's outgoing calls may be, or may have caused, a call at `call_depth`.
    ///
    /// An admitted call makes only deeper ones, so steady traffic cannot prolong the drain. Of partitions that wait for
    /// each other, the deepest call is admitted, so they cannot deadlock.
    pub fn may_await_call(&self, call_depth: u32) -> bool {
        self.outgoing_call_counts.lock().first_key_value().is_some_and(|(depth, _)| *depth <= call_depth)
    }

    pub fn add_outgoing_call(&self, call_depth: u32) {
        *self.outgoing_call_counts.lock().entry(call_depth).or_default() += 1;
    }

    pub fn remove_outgoing_call(&self, call_depth: u32) {
        let mut counts = self.outgoing_call_counts.lock();
        let count = counts.get_mut(&call_depth).expect("the call was added");
        *count -= 1;
        if *count == 0 {
            counts.remove(&call_depth);
        }
    }

    pub async fn wait_for_work(&self, drain_timeout: Duration) {
        let deadline = Instant::now() + drain_timeout;
        // `running_work` also has the calls whose clients have disconnected.
        let earlier_work = join(self.earlier_work.wait(), self.running_work.wait_for_current_work());
        let mut earlier_work = pin!(earlier_work);
        let margin = SHORT_REQUEST_MARGIN.min(drain_timeout / 2);
        let has_ended = timeout_at(deadline - margin, &mut earlier_work).await.is_ok();
        self.is_ending.store(true, Ordering::SeqCst);
        if !has_ended {
            _ = timeout_at(deadline, earlier_work).await;
        }
        _ = timeout_at(deadline, self.later_work.wait()).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::handlers::HandlerTable;

    #[test]
    fn a_short_request_does_not_overtake_its_clients_refused_one() {
        let (drain, handlers) = (Drain::default(), HandlerTable::new(Duration::from_secs(1)));
        let [short, long] = [1, 2].map(|handler_id| handlers.get_handler(handler_id));
        short.record_duration(Duration::from_millis(1));
        let _earlier_work = drain.track_work();
        drain.start();
        assert!(drain.admit_client_request(&short, 1, 1));
        assert!(!drain.admit_client_request(&long, 1, 1));
        let requests = [(1, 1), (1, 2), (2, 1)];
        let admissions = requests
            .map(|(entity_hash, client_id)| drain.admit_client_request(&short, entity_hash, client_id));
        assert_eq!(admissions, [false, true, true]);
    }
}
