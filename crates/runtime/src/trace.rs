//! The spans of distributed traces. See docs/tracing.md.
//!
//! Only sampled work has a [`TraceContext`], so any other work pays for one test of an `Option`.

use std::fmt;
use std::sync::{Arc, OnceLock};

use pindb_executor::Environment;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use crate::ErrorCode;

/// The finished spans that may wait for their export. Further ones are dropped.
const MAX_QUEUED_SPANS: usize = 16_384;
const SAMPLED_FLAG: u8 = 1;
/// Further requests without a token cannot choose to be traced.
const MAX_PUBLIC_PARENTS_PER_SECOND: u32 = 100;

static TRACER: OnceLock<Tracer> = OnceLock::new();

struct Tracer {
    environment: Arc<dyn Environment>,
    sample_fraction: f64,
    finished_spans: mpsc::Sender<SpanRecord>,
    dropped_spans: metrics::Counter,
    /// A Unix time in seconds, and the number of requests without a token that had a sampled parent in it.
    public_parent_count: parking_lot::Mutex<(u64, u32)>,
}

impl Tracer {
    /// Returns true with the probability `tracing.sample_fraction`.
    fn draw_sample(&self) -> bool {
        ((self.environment.generate_random() >> 11) as f64 / (1_u64 << 53) as f64) < self.sample_fraction
    }

    fn admit_public_parent(&self) -> bool {
        let now_seconds = self.environment.get_wall_time_ms() / 1000;
        let (time_seconds, count) = &mut *self.public_parent_count.lock();
        (*time_seconds, *count) = (now_seconds, if *time_seconds == now_seconds { *count + 1 } else { 1 });
        *count <= MAX_PUBLIC_PARENTS_PER_SECOND || self.draw_sample()
    }
}

/// Turns tracing on for the process, and returns the queue of finished spans.
///
/// # Panics
/// If it has been called before.
pub fn install_tracer(environment: Arc<dyn Environment>, sample_fraction: f64) -> mpsc::Receiver<SpanRecord> {
    let (finished_spans, receiver) = mpsc::channel(MAX_QUEUED_SPANS);
    let dropped_spans = metrics::counter!("pindb_trace_dropped_spans_total");
    let public_parent_count = Default::default();
    let tracer = Tracer { environment, sample_fraction, finished_spans, dropped_spans, public_parent_count };
    assert!(TRACER.set(tracer).is_ok(), "a process has one tracer");
    receiver
}

/// The parent for new spans of a sampled trace. It is displayed as a W3C `traceparent`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TraceContext {
    pub trace_id: [u8; 16],
    /// 0 until the trace has its root span.
    pub span_id: u64,
}

impl TraceContext {
    /// Begins a trace, with the probability `tracing.sample_fraction`.
    pub fn sample_new_trace() -> Option<Self> {
        let tracer = TRACER.get()?;
        tracer.draw_sample().then(|| {
            let [high, low] = [(); 2].map(|()| u128::from(tracer.environment.generate_random().max(1)));
            Self { trace_id: (high << 64 | low).to_be_bytes(), span_id: 0 }
        })
    }

    /// Also returns the `sampled` flag. Returns `None` if `traceparent` is invalid.
    pub fn parse_traceparent(traceparent: &str) -> Option<(Self, bool)> {
        let mut fields = traceparent.split('-');
        let [version, trace_id, span_id, flags] = [2, 32, 16, 2].map(|digit_count| {
            let is_digit = |byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f');
            let field =
                fields.next().filter(|field| field.len() == digit_count && field.bytes().all(is_digit));
            u128::from_str_radix(field?, 16).ok()
        });
        let (version, trace_id, span_id, flags) = (version?, trace_id?, span_id? as u64, flags? as u8);
        // A later version may append fields.
        let is_valid =
            version != 0xff && trace_id != 0 && span_id != 0 && (version > 0 || fields.next().is_none());
        is_valid.then_some((Self { trace_id: trace_id.to_be_bytes(), span_id }, flags & SAMPLED_FLAG != 0))
    }
}

impl fmt::Display for TraceContext {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "00-{:032x}-{:016x}-01", u128::from_be_bytes(self.trace_id), self.span_id)
    }
}

/// What a caller says about the trace of its request.
#[derive(Clone, Copy)]
pub enum TraceParent {
    Absent,
    Unsampled,
    Sampled(TraceContext),
}

impl TraceParent {
    /// An invalid value counts as absent. While tracing is off, `get_header` is not called.
    pub fn from_header<'a>(get_header: impl FnOnce() -> Option<&'a str>) -> Self {
        match TRACER.get().and_then(|_| TraceContext::parse_traceparent(get_header()?)) {
            None => Self::Absent,
            Some((_, false)) => Self::Unsampled,
            Some((context, true)) => Self::Sampled(context),
        }
    }

    pub fn select_trace(self) -> Option<TraceContext> {
        match self {
            Self::Absent => TraceContext::sample_new_trace(),
            Self::Unsampled => None,
            Self::Sampled(context) => Some(context),
        }
    }

    /// Like [`Self::select_trace`], for a request without a token.
    pub(crate) fn select_public_trace(self) -> Option<TraceContext> {
        match self {
            Self::Sampled(_) if !TRACER.get()?.admit_public_parent() => None,
            parent => parent.select_trace(),
        }
    }
}

#[derive(Clone, Copy)]
pub enum SpanKind {
    Internal,
    Server,
    Client,
}

#[derive(Clone, Copy)]
pub enum SpanOutcome {
    /// The span was dropped before it had a result.
    Cancelled,
    Succeeded,
    /// With an error code. A message could quote users' data.
    Failed(&'static str),
}

impl SpanOutcome {
    pub fn from_error(code: Option<ErrorCode>) -> Self {
        code.map_or(Self::Succeeded, |code| Self::Failed(code.as_str()))
    }
}

pub enum AttributeValue {
    Text(String),
    Integer(i64),
}

pub struct SpanRecord {
    pub context: TraceContext,
    /// 0 for a root span.
    pub parent_span_id: u64,
    pub name: String,
    pub kind: SpanKind,
    pub start_time_us: u64,
    pub end_time_us: u64,
    pub attributes: Vec<(&'static str, AttributeValue)>,
    pub outcome: SpanOutcome,
}

/// A running span. It is queued for its export when it is dropped.
pub struct Span(Option<Box<SpanRecord>>);

impl Span {
    /// Returns `None` without a `parent`, and if tracing is off on this node. `class` is that of the entity concerned.
    #[inline]
    pub fn start(
        parent: Option<TraceContext>,
        kind: SpanKind,
        class: &str,
        name: fmt::Arguments<'_>,
    ) -> Option<Self> {
        Some(Self::create(parent?, TRACER.get()?, kind, name).with_text("pindb.class", class))
    }

    /// [`Self::start`] for a call of `method`, or another event.
    #[inline]
    pub fn start_call(
        parent: Option<TraceContext>,
        kind: SpanKind,
        class: &str,
        method: &str,
    ) -> Option<Self> {
        Some(
            Self::start(parent, kind, class, format_args!("{class}.{method}"))?
                .with_text("pindb.method", method),
        )
    }

    /// [`Self::start`] for a wait at the output gate.
    #[inline]
    pub fn start_quorum_wait(parent: Option<TraceContext>, class: &str) -> Option<Self> {
        Self::start(parent, SpanKind::Internal, class, format_args!("quorum wait"))
    }

    fn create(parent: TraceContext, tracer: &Tracer, kind: SpanKind, name: fmt::Arguments<'_>) -> Self {
        Self(Some(Box::new(SpanRecord {
            context: TraceContext { span_id: tracer.environment.generate_random().max(1), ..parent },
            parent_span_id: parent.span_id,
            name: name.to_string(),
            kind,
            start_time_us: tracer.environment.get_wall_time_us(),
            end_time_us: 0,
            attributes: Vec::new(),
            outcome: SpanOutcome::Cancelled,
        })))
    }

    fn get_record(&mut self) -> &mut SpanRecord {
        self.0.as_mut().expect("only `drop` takes the record")
    }

    pub fn get_context(&self) -> TraceContext {
        self.0.as_ref().expect("only `drop` takes the record").context
    }

    #[must_use]
    pub fn with_text(mut self, key: &'static str, text: &str) -> Self {
        self.get_record().attributes.push((key, AttributeValue::Text(text.into())));
        self
    }

    #[must_use]
    pub fn with_integer(mut self, key: &'static str, integer: impl Into<i64>) -> Self {
        self.get_record().attributes.push((key, AttributeValue::Integer(integer.into())));
        self
    }

    /// A client can send any text as `method`, so only the standard ones are recorded.
    #[must_use]
    pub fn with_http_method(self, method: &str) -> Self {
        let is_standard = ["GET", "HEAD", "POST", "PUT", "PATCH", "DELETE", "OPTIONS"].contains(&method);
        self.with_text("http.request.method", if is_standard { method } else { "_OTHER" })
    }

    #[must_use]
    pub fn with_earlier_start(mut self, offset_us: u32) -> Self {
        self.get_record().start_time_us -= u64::from(offset_us);
        self
    }

    pub fn end(mut self, outcome: SpanOutcome) {
        self.get_record().outcome = outcome;
    }

    pub fn end_with_http_status(self, status: u16) {
        let outcome = if status >= 500 { SpanOutcome::Failed("http_error") } else { SpanOutcome::Succeeded };
        self.with_integer("http.response.status_code", status).end(outcome);
    }
}

impl Drop for Span {
    fn drop(&mut self) {
        let (Some(mut record), Some(tracer)) = (self.0.take(), TRACER.get()) else { return };
        record.end_time_us = tracer.environment.get_wall_time_us().max(record.start_time_us);
        if tracer.finished_spans.try_send(*record).is_err() {
            tracer.dropped_spans.increment(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRACEPARENT: &str = "00-0123456789abcdef0123456789abcdef-00000000000000a7-01";

    #[test]
    fn traceparent_is_parsed_and_formatted() {
        let (context, is_sampled) = TraceContext::parse_traceparent(TRACEPARENT).unwrap();
        assert_eq!((context.to_string().as_str(), context.span_id, is_sampled), (TRACEPARENT, 0xa7, true));
        let unsampled = TRACEPARENT.replace("a7-01", "a7-02");
        assert_eq!(TraceContext::parse_traceparent(&unsampled), Some((context, false)));
        let later_version = format!("01{}-field", &TRACEPARENT[2..]);
        assert_eq!(TraceContext::parse_traceparent(&later_version), Some((context, true)));
    }

    #[test]
    fn invalid_traceparent_is_rejected() {
        for text in [
            String::new(),
            TRACEPARENT[..54].into(),
            TRACEPARENT.to_uppercase(),
            format!("{TRACEPARENT}-field"),
            format!("ff{}", &TRACEPARENT[2..]),
            TRACEPARENT.replace("a7", "00"),
            TRACEPARENT.replace("0123456789abcdef", "0000000000000000"),
            TRACEPARENT.replace("a7-01", "a7-+1"),
            TRACEPARENT.replace("a7", "é"),
        ] {
            assert_eq!(TraceContext::parse_traceparent(&text), None, "{text}");
        }
    }
}
