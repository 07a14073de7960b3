//! Sends finished spans to an OpenTelemetry collector, as OTLP/HTTP with protobuf. See docs/tracing.md.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use http::header::{CONTENT_TYPE, HeaderMap, HeaderName, HeaderValue};
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;
use opentelemetry_proto::tonic::common::v1::{AnyValue, InstrumentationScope, KeyValue, any_value};
use opentelemetry_proto::tonic::resource::v1::Resource;
use opentelemetry_proto::tonic::trace::v1::{ResourceSpans, ScopeSpans, Span, Status, span, status};
use percent_encoding::percent_decode_str;
use pindb_api::Secret;
use pindb_executor::{SystemEnvironment, TaskScope};
use pindb_runtime::{AttributeValue, SpanKind, SpanOutcome, SpanRecord, install_tracer};
use prost::Message;
use reqwest::Url;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};

use crate::{ConfigError, NodeConfig};

const MAX_SPANS_PER_REQUEST: usize = 2048;
/// The pause after a request that has emptied the queue, or has failed.
const EXPORT_INTERVAL: Duration = Duration::from_millis(200);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a stopping node waits for the export of its last spans.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TracingConfig {
    /// The URL of an OTLP/HTTP collector, to which `/v1/traces` is appended. Tracing is off while it is empty. Also `OTEL_EXPORTER_OTLP_ENDPOINT`.
    pub endpoint: String,
    /// The headers for the collector, as `name=value,name=value` with percent-encoded values. Also `OTEL_EXPORTER_OTLP_HEADERS`.
    pub headers: Secret,
    /// The `service.name` of the spans. Also `OTEL_SERVICE_NAME`.
    pub service_name: String,
    /// The fraction of the requests without a `traceparent` that are traced. Also `OTEL_TRACES_SAMPLER_ARG`.
    pub sample_fraction: f64,
}

impl Default for TracingConfig {
    fn default() -> Self {
        Self {
            endpoint: String::new(),
            headers: Secret::default(),
            service_name: "pindb".into(),
            sample_fraction: 1.0,
        }
    }
}

impl TracingConfig {
    /// Returns the URL and the headers of an export, or `None` if tracing is off. No error quotes a value, which may
    /// hold a credential.
    pub(crate) fn parse_destination(&self) -> Result<Option<(Url, HeaderMap)>, ConfigError> {
        let create_error =
            |key: &str, reason: &str| ConfigError::Value { key: key.into(), reason: reason.into() };
        if !(0.0..=1.0).contains(&self.sample_fraction) {
            return Err(create_error("tracing.sample_fraction", "expected 0 to 1"));
        }
        if self.endpoint.is_empty() {
            return Ok(None);
        }
        let mut url = (Url::parse(&self.endpoint).ok())
            .filter(|url| matches!(url.scheme(), "http" | "https"))
            .ok_or_else(|| {
                create_error("tracing.endpoint", "expected a URL that starts with http:// or https://")
            })?;
        url.set_path(&format!("{}/v1/traces", url.path().trim_end_matches('/')));
        let parse_header = |entry: &str| {
            let (name, value) = entry.split_once('=')?;
            let mut value =
                HeaderValue::from_bytes(&Vec::from_iter(percent_decode_str(value.trim()))).ok()?;
            value.set_sensitive(true);
            Some((HeaderName::try_from(name.trim()).ok()?, value))
        };
        let entries = self.headers.expose().split(',').filter(|entry| !entry.trim().is_empty());
        let mut headers = (entries.map(parse_header).collect::<Option<HeaderMap>>())
            .ok_or_else(|| create_error("tracing.headers", "expected name=value,name=value"))?;
        headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/x-protobuf"));
        Ok(Some((url, headers)))
    }
}

pub(crate) struct TraceExporter {
    client: reqwest::Client,
    url: Url,
    queue: mpsc::Receiver<SpanRecord>,
    node_id: String,
    resource: Resource,
}

impl TraceExporter {
    /// Turns tracing on, if it is configured. Spans have the machine's time, like those of other services.
    pub fn create(config: &NodeConfig) -> anyhow::Result<Option<Self>> {
        let Some((url, headers)) = config.tracing.parse_destination()? else { return Ok(None) };
        // A redirect could take the headers to another host.
        let builder = reqwest::Client::builder().redirect(reqwest::redirect::Policy::none());
        let client = builder.default_headers(headers).timeout(REQUEST_TIMEOUT).build();
        let attributes = [
            ("service.name", config.tracing.service_name.as_str()),
            ("service.version", env!("CARGO_PKG_VERSION")),
            ("service.instance.id", &config.node.id),
            ("pindb.site", &config.node.site),
        ];
        let attributes =
            attributes.map(|(key, text)| convert_attribute((key, AttributeValue::Text(text.into()))));
        Ok(Some(Self {
            client: client.context("cannot create the client for tracing.endpoint")?,
            url,
            queue: install_tracer(Arc::new(SystemEnvironment::default()), config.tracing.sample_fraction),
            node_id: config.node.id.clone(),
            resource: Resource { attributes: attributes.into(), ..Resource::default() },
        }))
    }

    /// Awaiting the result exports the remaining spans, and ends the export.
    pub fn start(self, tasks: &TaskScope) -> impl Future<Output = ()> + use<> {
        let (stop_sender, stop_receiver) = oneshot::channel();
        let task = tasks.to_background_scope().spawn(self.export_spans(stop_receiver));
        async move {
            drop(stop_sender);
            _ = tokio::time::timeout(FLUSH_TIMEOUT, task).await;
        }
    }

    async fn export_spans(mut self, mut stop_receiver: oneshot::Receiver<()>) {
        let exported_spans = metrics::counter!("pindb_trace_exported_spans_total");
        let dropped_spans = metrics::counter!("pindb_trace_dropped_spans_total");
        let (mut records, mut is_failing) = (Vec::new(), false);
        loop {
            let span_count = tokio::select! {
                span_count = self.queue.recv_many(&mut records, MAX_SPANS_PER_REQUEST) => span_count,
                _ = &mut stop_receiver, if !stop_receiver.is_terminated() => {
                    self.queue.close();
                    continue;
                }
            };
            if span_count == 0 {
                return;
            }
            let request = self.client.post(self.url.clone()).body(self.encode_request(records.drain(..)));
            let failure = match request.send().await {
                Ok(response) if response.status().is_success() => None,
                Ok(response) => Some(format!("the collector answered {}", response.status())),
                Err(error) => Some(format!("{:#}", anyhow::Error::new(error.without_url()))),
            };
            if let Some(error) = failure.as_ref().filter(|_| !is_failing) {
                tracing::warn!(error, "cannot export spans to tracing.endpoint, so they are dropped");
            }
            is_failing = failure.is_some();
            if is_failing { &dropped_spans } else { &exported_spans }.increment(span_count as u64);
            if (is_failing || span_count < MAX_SPANS_PER_REQUEST) && !self.queue.is_closed() {
                tokio::time::sleep(EXPORT_INTERVAL).await;
            }
        }
    }

    fn encode_request(&self, records: impl Iterator<Item = SpanRecord>) -> Vec<u8> {
        let scope_spans = ScopeSpans {
            scope: Some(InstrumentationScope { name: "pindb".into(), ..Default::default() }),
            spans: records.map(|record| self.convert_span(record)).collect(),
            ..Default::default()
        };
        let resource = Some(self.resource.clone());
        let resource_spans =
            vec![ResourceSpans { resource, scope_spans: vec![scope_spans], ..Default::default() }];
        ExportTraceServiceRequest { resource_spans }.encode_to_vec()
    }

    fn convert_span(&self, record: SpanRecord) -> Span {
        let (outcome, status_code) = match record.outcome {
            SpanOutcome::Succeeded => ("ok", status::StatusCode::Unset),
            SpanOutcome::Cancelled => ("cancelled", status::StatusCode::Unset),
            SpanOutcome::Failed(code) => (code, status::StatusCode::Error),
        };
        let kind = match record.kind {
            SpanKind::Internal => span::SpanKind::Internal,
            SpanKind::Server => span::SpanKind::Server,
            SpanKind::Client => span::SpanKind::Client,
        };
        let common_attributes = [("pindb.outcome", outcome), ("pindb.node", &self.node_id)]
            .map(|(key, text)| (key, AttributeValue::Text(text.into())));
        Span {
            trace_id: record.context.trace_id.into(),
            span_id: record.context.span_id.to_be_bytes().into(),
            parent_span_id: match record.parent_span_id {
                0 => Vec::new(),
                id => id.to_be_bytes().into(),
            },
            name: record.name,
            kind: kind.into(),
            start_time_unix_nano: record.start_time_us * 1000,
            end_time_unix_nano: record.end_time_us * 1000,
            attributes: record
                .attributes
                .into_iter()
                .chain(common_attributes)
                .map(convert_attribute)
                .collect(),
            status: Some(Status { code: status_code.into(), ..Status::default() }),
            ..Span::default()
        }
    }
}

fn convert_attribute((key, value): (&str, AttributeValue)) -> KeyValue {
    let value = match value {
        AttributeValue::Text(text) => any_value::Value::StringValue(text),
        AttributeValue::Integer(integer) => any_value::Value::IntValue(integer),
    };
    KeyValue { key: key.into(), value: Some(AnyValue { value: Some(value) }), ..KeyValue::default() }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_section(text: &str) -> Result<Option<(Url, HeaderMap)>, String> {
        toml::from_str::<TracingConfig>(text).unwrap().parse_destination().map_err(|error| error.to_string())
    }

    #[test]
    fn destination_has_the_traces_path_and_decoded_headers() {
        let text =
            "endpoint = 'https://example.com/otlp/?a=1'\nheaders = 'Authorization=Basic%20YQ==, b = 2,'";
        let (url, headers) = parse_section(text).unwrap().unwrap();
        assert_eq!(url.as_str(), "https://example.com/otlp/v1/traces?a=1");
        assert_eq!([&headers["authorization"], &headers["b"]], ["Basic YQ==", "2"]);
        assert_eq!(parse_section("sample_fraction = 0"), Ok(None));
    }

    #[test]
    fn errors_name_the_key_and_omit_the_value() {
        for (text, key) in [
            ("endpoint = 'hidden:4318'", "tracing.endpoint"),
            ("endpoint = 'http://example.com'\nheaders = 'hidden'", "tracing.headers"),
            ("endpoint = 'http://example.com'\nheaders = 'a=hidden%0A'", "tracing.headers"),
            ("sample_fraction = 1.5", "tracing.sample_fraction"),
            ("sample_fraction = nan", "tracing.sample_fraction"),
        ] {
            let message = parse_section(text).unwrap_err();
            assert!(message.contains(key) && !message.contains("hidden"), "{message}");
        }
    }
}
