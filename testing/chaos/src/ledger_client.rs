//! Sends single requests to ledgers, without retries, and records each one.

use std::time::Duration;

use anyhow::Context;
use pindb_client::{
    CallResponse, Client, ClientConfig, Error, ErrorKind, Location, Method, SqlResponse, format_entity_path,
};
use pindb_history_checker::{
    Call, Event, LedgerState, Operation, Outcome, Owner, Snapshot, read_ledger_database,
};
use reqwest::header::HeaderMap;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::recorder::Recorder;

pub(crate) const LEDGER_CLASS: &str = "ChaosLedger";
/// Longer than any injected pause, so that the answers of a resumed owner are recorded.
const CALL_TIMEOUT: Duration = Duration::from_secs(8);
/// The server's error knows the outcome, so the client waits this much longer.
const RESPONSE_MARGIN: Duration = Duration::from_secs(1);
const LOCATION_TIMEOUT: Duration = Duration::from_secs(1);
const EXPORT_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Endpoint {
    Method,
    Sql,
    /// Another entity calls the method.
    Proxy,
}

/// What all attempts of a request have in common.
pub(crate) struct Request<'a> {
    pub entity: &'a str,
    pub operation: Operation,
    /// The number of 1,000-byte blocks that an append adds.
    pub block_count: u32,
    pub endpoint: Endpoint,
    pub has_idempotency_key: bool,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Attempt {
    pub host_index: usize,
    /// Asks the host for the owner, and sends the request there with forwarding turned off.
    pub is_direct: bool,
    pub is_quorum_read: bool,
    pub short_timeout: Option<Duration>,
    /// `Pindb-Max-Staleness-Ms` and `Pindb-Min-Sequence`.
    pub staleness: Option<(u64, u64)>,
}

pub(crate) struct LedgerClient {
    pub recorder: Recorder,
    /// One client for each URL.
    pub hosts: Vec<Client>,
}

pub(crate) fn format_ledger_path(entity: &str, suffix: &str) -> String {
    format!("{}/{suffix}", format_entity_path(LEDGER_CLASS, entity).expect("ledger names are valid"))
}

/// Sends one GET request.
pub(crate) async fn fetch_json<T: DeserializeOwned>(
    host: &Client,
    path: &str,
    timeout: Duration,
) -> Result<T, Error> {
    Ok(host.send_request(host.build_request(Method::GET, path).timeout(timeout)).await?.json().await?)
}

impl<'a> Request<'a> {
    pub fn new(entity: &'a str, operation: Operation) -> Self {
        Self { entity, operation, block_count: 0, endpoint: Endpoint::Method, has_idempotency_key: false }
    }

    fn build_path_and_body(&self) -> Result<(String, Value), Error> {
        let (method, parameters) = match self.operation {
            Operation::Append(entry_id) => ("appendEntry", json!([entry_id, self.block_count])),
            Operation::AbortedAppend(entry_id) => ("appendAndThrow", json!([entry_id, self.block_count])),
            Operation::Read => ("readState", json!([])),
        };
        Ok(match self.endpoint {
            Endpoint::Method => (format_ledger_path(self.entity, &format!("call/{method}")), parameters),
            Endpoint::Proxy => (
                format_entity_path("ChaosProxy", self.entity)? + "/call/callLedger",
                json!([self.entity, method, parameters]),
            ),
            Endpoint::Sql => {
                let insert = json!({ "sql": "INSERT INTO entries (id, block_count) VALUES (?, ?)", "params": parameters });
                let select = json!({ "sql": "SELECT * FROM state" });
                let statements = match self.operation {
                    Operation::Append(_) => json!([insert, select]),
                    Operation::AbortedAppend(_) => {
                        json!([insert, { "sql": "SELECT [intentional rollback]" }])
                    }
                    Operation::Read => json!([select]),
                };
                (format_ledger_path(self.entity, "sql"), json!({ "statements": statements }))
            }
        })
    }

    fn is_expected_error(&self, error: &Error) -> bool {
        let is_rollback = matches!(self.operation, Operation::AbortedAppend(_))
            && error.message.contains("intentional rollback");
        // A proxy reports every failure of its own call as an exception.
        error.kind.is_transient()
            || error.kind == ErrorKind::Application && (is_rollback || self.endpoint == Endpoint::Proxy)
    }

    fn parse_response(&self, body: &[u8]) -> serde_json::Result<Outcome> {
        if self.endpoint != Endpoint::Sql {
            let CallResponse { result: state, sequence } = serde_json::from_slice(body)?;
            let sequence = (self.endpoint != Endpoint::Proxy).then_some(sequence);
            return Ok(Outcome::Success { state, sequence });
        }
        let SqlResponse { results, sequence } = serde_json::from_slice(body)?;
        let [state]: [LedgerState; 1] =
            serde_json::from_value(json!(results.last().map(|result| &result.rows)))?;
        Ok(Outcome::Success { state, sequence: Some(sequence) })
    }

    pub async fn send_to_host(&self, host: &Client, attempt: Attempt) -> Result<(Outcome, HeaderMap), Error> {
        let (path, body) = self.build_path_and_body()?;
        let timeout_ms = attempt.short_timeout.unwrap_or(CALL_TIMEOUT).as_millis();
        let mut builder =
            host.build_request(Method::POST, &path).json(&body).timeout(CALL_TIMEOUT + RESPONSE_MARGIN);
        for (is_present, name, value) in [
            (true, "pindb-timeout-ms", timeout_ms.to_string().as_str()),
            (self.has_idempotency_key, "idempotency-key", &format!("{:?}", self.operation)),
            (attempt.is_direct, "pindb-forward", "false"),
            (attempt.is_quorum_read, "pindb-read", "quorum"),
        ] {
            if is_present {
                builder = builder.header(name, value);
            }
        }
        if let Some((max_staleness_ms, min_sequence)) = attempt.staleness {
            builder = builder
                .header("pindb-max-staleness-ms", max_staleness_ms.to_string())
                .header("pindb-min-sequence", min_sequence.to_string());
        }
        let response = host.send_request(builder).await?;
        let headers = response.headers().clone();
        Ok((self.parse_response(&response.bytes().await?).map_err(Error::invalid_response)?, headers))
    }

    pub fn convert_to_outcome(&self, result: Result<(Outcome, HeaderMap), Error>) -> Outcome {
        result.map(|(outcome, _)| outcome).unwrap_or_else(|error| Outcome::Failure {
            is_expected: self.is_expected_error(&error),
            may_be_applied: error.outcome != pindb_client::Outcome::NotApplied,
            code: error.code,
            message: error.message,
        })
    }
}

impl LedgerClient {
    pub fn new(config: &ClientConfig, recorder: Recorder) -> Result<Self, Error> {
        let hosts = config
            .urls
            .iter()
            .map(|url| Client::new(ClientConfig { urls: vec![url.clone()], ..config.clone() }));
        Ok(Self { recorder, hosts: hosts.collect::<Result<_, _>>()? })
    }

    /// Returns the owner that `host` names, if it is one of `hosts`.
    pub async fn find_owner(&self, host: &Client, entity: &str) -> Option<(&Client, Owner)> {
        let location: Location =
            fetch_json(host, &format_ledger_path(entity, "location"), LOCATION_TIMEOUT).await.ok()?;
        let owner_host =
            self.hosts.iter().find(|host| host.get_config().urls[0].trim_end_matches('/') == location.url)?;
        Some((owner_host, Owner { node: location.owner, epoch: location.epoch }))
    }

    /// Returns whether the attempt succeeded.
    pub async fn send_attempt(&self, request: &Request<'_>, mut attempt: Attempt) -> bool {
        let first_host = &self.hosts[attempt.host_index];
        let found = if attempt.is_direct { self.find_owner(first_host, request.entity).await } else { None };
        let (owner_host, mut owner) = found.unzip();
        attempt.is_direct = owner.is_some();
        let host = owner_host.unwrap_or(first_host);
        let (result, interval) = self.recorder.measure_interval(request.send_to_host(host, attempt)).await;
        let is_success = result.is_ok();
        // A response names no epoch. It is known only if it was the same before and after the call.
        if !is_success || owner.is_some() && self.find_owner(host, request.entity).await.unzip().1 != owner {
            owner = None;
        }
        let options = [
            (attempt.is_direct, " direct"),
            (attempt.is_quorum_read, " quorum"),
            (request.has_idempotency_key, " key"),
        ];
        let options: String = options.iter().filter_map(|&(is_set, name)| is_set.then_some(name)).collect();
        self.recorder.record_event(Event::Call(Call {
            entity: request.entity.to_owned(),
            operation: request.operation,
            interval,
            route: format!("{} {:?}{options}", host.get_config().urls[0], request.endpoint),
            has_short_deadline: attempt.short_timeout.is_some(),
            owner,
            outcome: request.convert_to_outcome(result),
        }));
        is_success
    }

    pub async fn record_snapshot(&self, entity: &str, host_index: usize) -> anyhow::Result<()> {
        let host = &self.hosts[host_index];
        let download = async {
            let request = host.build_request(Method::GET, &format_ledger_path(entity, "database"));
            let response = host.send_request(request.timeout(EXPORT_TIMEOUT)).await?;
            let header =
                response.headers().get("pindb-sequence").context("the export has no Pindb-Sequence")?;
            anyhow::Ok((header.to_str()?.parse()?, response.bytes().await?))
        };
        let (result, interval) = self.recorder.measure_interval(download).await;
        let (sequence, image) = result?;
        let entry_ids = tokio::task::spawn_blocking(move || read_ledger_database(&image)).await?;
        let snapshot = Snapshot { entity: entity.to_owned(), interval, sequence, entry_ids };
        self.recorder.record_event(Event::Snapshot(snapshot));
        Ok(())
    }
}
