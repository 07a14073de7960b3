//! Pauses a host's part in the exchange of messages while a backup copies the manifests. See journal/message-cut.md.
//!
//! A paused host queues no timer, starts no delivery, records no receipt and confirms none to a receiver. If all hosts are
//! paused and have archived their logs since, any later prefixes of those logs agree on which messages have run.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use pindb_protocol::Mutation;
use tokio::sync::{Notify, RwLock, RwLockReadGuard};
use tokio::time::{Instant, timeout_at};

use crate::Runtime;

/// A pause ends this long after its latest renewal, since its backup may have died.
const LEASE_DURATION: Duration = Duration::from_secs(15);
/// No renewal extends a pause past this.
const MAX_PAUSE_DURATION: Duration = Duration::from_secs(300);
/// After a pause, the backlogs get as long as it has lasted to shrink, and this much more.
const RECOVERY_MARGIN: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
struct Lease {
    start_time: Instant,
    end_time: Instant,
}

impl Lease {
    fn get_recovery_end_time(&self) -> Instant {
        self.end_time + (self.end_time - self.start_time) + RECOVERY_MARGIN
    }
}

#[derive(Default)]
pub(crate) struct DeliveryPause {
    /// By the id of the pause. An ended one stays until the next pause after its recovery.
    leases: Mutex<BTreeMap<u64, Lease>>,
    /// Each step of a dispatcher holds it for reading.
    steps: RwLock<()>,
    resumed: Notify,
}

impl DeliveryPause {
    fn find_end_time(&self) -> Option<Instant> {
        let end_time = self.leases.lock().values().map(|lease| lease.end_time).max();
        end_time.filter(|time| Instant::now() < *time && !Mutation::IgnoreDeliveryPause.is_active())
    }

    pub(super) fn is_active(&self) -> bool {
        self.find_end_time().is_some()
    }

    /// Whether a pause may be the cause of a backlog, which then neither slows nor refuses its sender.
    pub(super) fn may_have_caused_backlog(&self) -> bool {
        self.leases.lock().values().any(|lease| Instant::now() < lease.get_recovery_end_time())
    }

    /// Returns `None` during a pause. The next pause begins once the guard is dropped.
    pub(super) fn try_begin_step(&self) -> Option<RwLockReadGuard<'_, ()>> {
        self.steps.try_read().ok().filter(|_| !self.is_active())
    }

    pub(super) async fn wait_until_resumed(&self) {
        loop {
            // The future is created before the check, so that it misses no later notification.
            let resumed = self.resumed.notified();
            let Some(end_time) = self.find_end_time() else { return };
            _ = timeout_at(end_time, resumed).await;
        }
    }

    /// Lets the pause end after `remaining_duration`. Returns false if it has ended already.
    fn set_remaining_duration(&self, pause_id: u64, remaining_duration: Duration) -> bool {
        let mut leases = self.leases.lock();
        let now = Instant::now();
        let Some(lease) = leases.get_mut(&pause_id).filter(|lease| now < lease.end_time) else {
            return false;
        };
        lease.end_time = (now + remaining_duration).min(lease.start_time + MAX_PAUSE_DURATION);
        true
    }
}

impl Runtime {
    /// Returns once no dispatcher commits. `pause_id` must be new. The pause ends by itself unless it is renewed.
    pub async fn pause_deliveries(&self, pause_id: u64) {
        let (pause, now) = (&self.host.delivery_pause, Instant::now());
        {
            let mut leases = pause.leases.lock();
            leases.retain(|_, lease| now < lease.get_recovery_end_time());
            leases.entry(pause_id).or_insert(Lease { start_time: now, end_time: now + LEASE_DURATION });
        }
        drop(pause.steps.write().await);
    }

    /// Returns whether the pause has lasted without a gap.
    pub fn renew_delivery_pause(&self, pause_id: u64) -> bool {
        self.host.delivery_pause.set_remaining_duration(pause_id, LEASE_DURATION)
    }

    /// Returns whether the pause has lasted without a gap.
    pub fn resume_deliveries(&self, pause_id: u64) -> bool {
        let has_lasted = self.host.delivery_pause.set_remaining_duration(pause_id, Duration::ZERO);
        self.host.delivery_pause.resumed.notify_waiters();
        has_lasted
    }
}
