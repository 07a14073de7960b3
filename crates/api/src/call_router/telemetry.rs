//! The spans of routed requests, and the names under which they are counted.

use std::pin::Pin;

use pindb_runtime::{ErrorCode, Request, Span, SpanKind, SpanOutcome, TimingReport};
use tokio::time::Instant;

use super::{CallResult, CallRouter};
use crate::method_metrics::{METHOD_TABLE, MethodMetrics, UNKNOWN_NAME};

impl CallRouter {
    /// A caller can send any names, so only those of the deployed code become labels.
    pub(crate) fn get_method_metrics(&self, request: &Request) -> &'static MethodMetrics {
        let (key, name) = (&request.key, request.operation.get_handler_name());
        METHOD_TABLE.find_method(key.class(), name).unwrap_or_else(|| {
            if !self.deployments.has_application() || self.deployments.check_class(key.class()).is_err() {
                return METHOD_TABLE.register_method(UNKNOWN_NAME, UNKNOWN_NAME);
            }
            let is_known = (request.operation.get_method()).is_none_or(|method| {
                self.runtime.as_ref().is_some_and(|runtime| runtime.has_method(key, method))
            });
            METHOD_TABLE.register_method(key.class(), if is_known { name } else { UNKNOWN_NAME })
        })
    }

    /// Makes the span, if there is one, the parent of the work that `request` causes.
    pub(super) fn start_span(&self, request: &mut Request, kind: SpanKind) -> Option<CallSpan> {
        let parent = request.trace?;
        let metrics = self.get_method_metrics(request);
        let span = Span::start_call(Some(parent), kind, &metrics.class, &metrics.method)?;
        request.trace = Some(span.get_context());
        Some(CallSpan { span, metrics })
    }
}

pub(super) struct CallSpan {
    span: Span,
    metrics: &'static MethodMetrics,
}

impl CallSpan {
    /// Ends the span with the result of `call`.
    pub async fn run_call(self, call: Pin<&mut impl Future<Output = CallResult>>) -> CallResult {
        let (result, report) = TimingReport::collect_from(call).await;
        report.into_iter().for_each(TimingReport::publish);
        self.end(&result, report);
        result
    }

    /// If the call has run on this node, the span gets its phases, and a child for its wait at the output gate.
    pub fn end(self, result: &CallResult, report: Option<TimingReport>) {
        let Self { mut span, metrics } = self;
        let outcome = SpanOutcome::from_error(result.as_ref().err().map(|error| error.code));
        if let Some(report @ TimingReport::Local { .. }) = report {
            let timings = report.compute_timings(Instant::now());
            span = span
                .with_integer("pindb.queue_us", timings.queue_us)
                .with_integer("pindb.restore_us", timings.restore_us)
                .with_integer("pindb.code_us", timings.code_us);
            let parent = Some(span.get_context()).filter(|_| report.has_entered_gate());
            if let Some(wait) = Span::start_quorum_wait(parent, &metrics.class) {
                // The gate also releases the errors of application code.
                let gate_error = result.as_ref().err().map(|error| error.code);
                let gate_error =
                    gate_error.filter(|code| code.get_http_status() >= 500 || *code == ErrorCode::NotOwner);
                (wait.with_text("pindb.method", &metrics.method).with_earlier_start(timings.gate_us))
                    .end(SpanOutcome::from_error(gate_error));
            }
        }
        span.end(outcome);
    }
}
