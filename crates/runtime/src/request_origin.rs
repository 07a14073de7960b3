//! What the connection that carried a request knows about overload, made available to admission.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Notify;

/// Behind this many requests, one more loses nothing by being read and answered in batches.
const SATURATED_ENTITY_REQUEST_COUNT: u32 = 768;
const BUSY_ENTITY_REQUEST_COUNT: u32 = 64;
/// With this read delay, the thread that reads requests is the bottleneck, and no entity's queue need ever fill.
const OVERLOAD_READ_DELAY: Duration = Duration::from_millis(4);

tokio::task_local! {
    static ORIGIN: RequestOrigin;
}

#[derive(Default)]
pub struct RequestOrigin {
    /// How long the request waited for the thread that read it. It counts as queue time.
    pub read_delay: Duration,
    /// Notified if the entity is saturated, or is busy while `read_delay` is long.
    pub busy_entity_signal: Option<Arc<Notify>>,
}

impl RequestOrigin {
    /// Makes this the origin of the requests that `future` makes.
    pub fn attach_to<F: Future>(self, future: F) -> impl Future<Output = F::Output> {
        ORIGIN.scope(self, future)
    }

    /// `None` without an origin, as for a call from an entity on this host or a WebSocket message.
    pub(crate) fn get_read_delay() -> Option<Duration> {
        ORIGIN.try_with(|origin| origin.read_delay).ok()
    }

    /// Tells the current request's connection that its entity has `request_count` other requests.
    pub fn report_entity_load(request_count: u32) {
        if request_count < BUSY_ENTITY_REQUEST_COUNT {
            return;
        }
        _ = ORIGIN.try_with(|origin| {
            if let Some(signal) = &origin.busy_entity_signal
                && (request_count >= SATURATED_ENTITY_REQUEST_COUNT
                    || origin.read_delay >= OVERLOAD_READ_DELAY)
            {
                signal.notify_one();
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_connection_hears_of_a_saturated_entity_and_of_a_busy_one_only_if_its_thread_lags() {
        for (request_count, delay_ms, expected) in
            [(63, 9, false), (64, 1, false), (64, 4, true), (768, 0, true)]
        {
            let (signal, read_delay) = (Arc::new(Notify::new()), Duration::from_millis(delay_ms));
            let origin = RequestOrigin { read_delay, busy_entity_signal: Some(signal.clone()) };
            origin.attach_to(async { RequestOrigin::report_entity_load(request_count) }).await;
            assert_eq!(signal.notified().now_or_never().is_some(), expected, "{request_count} requests");
        }
    }
}
