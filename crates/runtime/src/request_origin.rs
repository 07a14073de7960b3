//! What the connection that carried a request knows about overload, made available to admission.

use std::time::Duration;

tokio::task_local! {
    static ORIGIN: RequestOrigin;
}

#[derive(Default)]
pub struct RequestOrigin {
    /// How long the request waited for the thread that read it. It counts as queue time.
    pub read_delay: Duration,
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
}
