//! What the connection that carried a request knows about overload, made available to admission.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Notify;

/// With this many waiting refusals, a connection can fill only half of a queue.
const MAX_COUNTED_REFUSALS: u64 = 64;

tokio::task_local! {
    static ORIGIN: RequestOrigin;
}

#[derive(Default)]
pub struct RequestOrigin {
    /// How long the request waited for the thread that read it. It counts as queue time.
    pub read_delay: Duration,
    /// The connection's refusals that have not been sent yet.
    pub waiting_refusal_count: u32,
    /// Notified if the entity has many other requests.
    pub busy_entity_signal: Option<Arc<Notify>>,
}

impl RequestOrigin {
    /// Makes this the origin of the requests that `future` makes.
    pub fn attach_to<F: Future>(self, future: F) -> impl Future<Output = F::Output> {
        ORIGIN.scope(self, future)
    }

    /// The part of a queue of `queue_limit` requests that the current request may use.
    ///
    /// Connections with few refusals go first. That favors light clients and those that back off. It also gathers
    /// refusals and admitted calls on separate connections, where each kind shares packets.
    pub fn reduce_queue_limit(queue_limit: u32) -> u32 {
        let refusal_count = ORIGIN.try_with(|origin| origin.waiting_refusal_count).unwrap_or(0);
        let reduction = u64::from(queue_limit / 2) * u64::from(refusal_count).min(MAX_COUNTED_REFUSALS)
            / MAX_COUNTED_REFUSALS;
        queue_limit - reduction as u32
    }

    /// `None` without an origin, as for a call from an entity on this host or a WebSocket message.
    pub(crate) fn get_read_delay() -> Option<Duration> {
        ORIGIN.try_with(|origin| origin.read_delay).ok()
    }

    pub(crate) fn report_busy_entity() {
        _ = ORIGIN.try_with(|origin| origin.busy_entity_signal.as_deref().map(Notify::notify_one));
    }
}
