//! The Worker: stateless application code that serves public requests and cron ticks on any host.
//!
//! Each request or tick is an [`Invocation`] with an instance of its own. It has turns and operations like an entity,
//! but no database, and so no transaction and no output gate. See docs/worker.md.

mod driver;
mod invocation;
mod turn;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::sync::oneshot;

use self::driver::Driver;
pub use self::invocation::Invocation;
use crate::{
    BodyStream, CallError, Entity, EntityError, ErrorCode, Runtime, Span, SpanKind, TraceContext,
    TraceParent, WebSocketConnection,
};

/// The class under which the Worker's code runs and logs. No entity class can have this name.
pub const WORKER_CLASS: &str = "default";

/// An application's Worker.
///
/// An instance receives one call, `fetch(method, url, headers)` or `scheduled(cron, time_ms)`, whose result only reports
/// a failure. `fetch` passes its response to [`Invocation::send_response`], and may be followed by the call `abort()`,
/// and by `waitForAbort()`, which starts an operation if the instance must stay until the response's body has ended.
pub trait Worker: Send + Sync + 'static {
    fn has_fetch_handler(&self) -> bool;

    /// For each cron expression, the time of its latest tick that is not after `time_ms`.
    fn list_previous_ticks(&self, time_ms: u64) -> BTreeMap<String, u64>;

    /// The time of the first tick of any expression after `time_ms`.
    fn find_next_tick(&self, time_ms: u64) -> Option<u64>;

    fn create_instance(&self, key: &pindb_protocol::EntityKey) -> Box<dyn Entity>;
}

#[derive(Default)]
pub enum MessageBody {
    #[default]
    Empty,
    Bytes(Bytes),
    /// With its length, if that is known.
    Stream(BodyStream, Option<u64>),
    /// Only in a response with the status 101.
    WebSocket(Box<WebSocketConnection>),
}

pub struct WorkerRequest {
    pub method: String,
    pub url: String,
    pub headers: Vec<(String, String)>,
    pub body: MessageBody,
    /// Clients take turns while the Worker's code waits for a core, and each has its own limit on long turns.
    pub client_id: u64,
}

pub struct WorkerResponse {
    pub status: u16,
    pub status_text: String,
    pub headers: Vec<(String, String)>,
    pub body: MessageBody,
}

type ResponseReceiver = oneshot::Receiver<Result<WorkerResponse, CallError>>;

impl Runtime {
    pub fn get_worker(&self) -> Option<Arc<dyn Worker>> {
        self.host.deployment.load().as_ref()?.worker.clone()
    }

    /// Returns the future that runs the Worker's `fetch` handler, which the caller must spawn, and the receiver of its
    /// response. Dropping the receiver or the response's body tells the handler that its client has left.
    pub fn create_fetch_invocation(
        &self,
        request: WorkerRequest,
    ) -> Result<(BoxFuture<'static, ()>, ResponseReceiver), CallError> {
        let worker = match self.get_worker() {
            Some(worker) if worker.has_fetch_handler() => worker,
            _ if self.has_application() => {
                return Err(CallError::not_applied(
                    ErrorCode::NotFound,
                    "the application has no fetch handler",
                ));
            }
            _ => return Err(CallError::not_applied(ErrorCode::Unavailable, "no application is loaded")),
        };
        let WorkerRequest { method, url, headers, body, client_id } = request;
        let find_traceparent = || Some(headers.iter().find(|(name, _)| name == "traceparent")?.1.as_str());
        let trace = TraceParent::from_header(find_traceparent).select_public_trace();
        let span = Span::start_call(trace, SpanKind::Server, WORKER_CLASS, "fetch")
            .map(|span| span.with_http_method(&method));
        let arguments = serde_json::to_string(&(&method, url, headers)).map_err(EntityError::from)?;
        let (sender, receiver) = oneshot::channel();
        let mut driver = Driver::new(self.host.clone(), &*worker, "fetch", body, client_id, span);
        driver.is_body_omitted = method == "HEAD";
        Ok((Box::pin(async move { _ = driver.run(arguments, Some(sender)).await }), receiver))
    }

    /// Runs the `scheduled` handler of `worker`, and returns once its background work has ended too.
    pub async fn run_scheduled_handler(
        &self,
        worker: &dyn Worker,
        cron: &str,
        time_ms: u64,
    ) -> Result<(), CallError> {
        let span =
            Span::start_call(TraceContext::sample_new_trace(), SpanKind::Internal, WORKER_CLASS, "scheduled");
        let driver = Driver::new(self.host.clone(), worker, "scheduled", MessageBody::Empty, 0, span);
        driver.run(serde_json::json!([cron, time_ms]).to_string(), None).await
    }
}
