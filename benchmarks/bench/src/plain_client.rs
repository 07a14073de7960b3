//! Calls entities as an application with a general HTTP/2 library and a simple retry loop does.
//!
//! An attempt that takes too long is abandoned, but not cancelled, so the server cannot tell that nobody waits for it.
//! `Retry-After` is ignored, and attempts queue in the library while their connection has no free stream.

use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use pindb_client::{Error, ErrorKind, Outcome, format_entity_path};
use reqwest::StatusCode;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::client_target::EntityAddress;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_ATTEMPT_COUNT: usize = 3;
const MAX_BACKOFF: Duration = Duration::from_millis(200);

#[derive(Clone)]
pub struct PlainClientConfig {
    /// An `http` URL of a node or a proxy.
    pub url: String,
    pub token: String,
    pub connection_count: NonZeroUsize,
    pub attempt_timeout: Duration,
}

pub struct PlainClient {
    config: PlainClientConfig,
    /// Each has one connection.
    clients: Vec<reqwest::Client>,
}

#[derive(Deserialize)]
struct CallResponse<T> {
    result: T,
}

fn convert_error(error: reqwest::Error) -> Error {
    Error::new(ErrorKind::Connection, "connection_failed", error.to_string(), Outcome::Unknown)
}

impl PlainClient {
    pub fn new(config: PlainClientConfig) -> Result<Self, Error> {
        let create_client =
            |_| reqwest::Client::builder().no_proxy().tls_certs_only([]).http2_prior_knowledge().build();
        let clients = (0..config.connection_count.get()).map(create_client).collect::<Result<_, _>>();
        Ok(Self { config, clients: clients.map_err(convert_error)? })
    }

    pub async fn call<T: DeserializeOwned>(
        &self,
        entity: &EntityAddress,
        method: &str,
        arguments: impl Serialize,
        idempotency_key: &str,
    ) -> Result<T, Error> {
        let url =
            format!("{}{}/call/{method}", self.config.url, format_entity_path(entity.class, &entity.name)?);
        let (deadline, mut outcome, mut attempt_count) =
            (Instant::now() + CALL_TIMEOUT, Outcome::NotApplied, 0);
        loop {
            let timeout_ms = deadline.saturating_duration_since(Instant::now()).as_millis().max(1) as u64;
            let request = self.clients[rand::random_range(0..self.clients.len())]
                .post(&url)
                .bearer_auth(&self.config.token)
                .header("idempotency-key", idempotency_key)
                .header("pindb-timeout-ms", timeout_ms)
                .json(&arguments);
            let attempt = tokio::task::spawn_local(async move {
                let response = request.send().await?;
                Ok((response.status(), response.bytes().await?))
            });
            let error = match tokio::time::timeout(self.config.attempt_timeout, attempt).await {
                Ok(Ok(Ok((StatusCode::OK, body)))) => {
                    let response = serde_json::from_slice::<CallResponse<T>>(&body);
                    return Ok(response.map_err(Error::invalid_response)?.result);
                }
                Ok(Ok(Ok((StatusCode::TOO_MANY_REQUESTS, _)))) => {
                    Error::new(ErrorKind::Overloaded, "overloaded", "status 429", outcome)
                }
                Ok(Ok(Ok((status, _)))) => {
                    Error::new(ErrorKind::Unavailable, status.as_str(), status.to_string(), Outcome::Unknown)
                }
                Ok(Ok(Err(error))) => convert_error(error),
                Ok(Err(_)) | Err(_) => {
                    Error::new(ErrorKind::Timeout, "abandoned", "the attempt timed out", Outcome::Unknown)
                }
            };
            (outcome, attempt_count) = (error.outcome, attempt_count + 1);
            if attempt_count == MAX_ATTEMPT_COUNT {
                return Err(error);
            }
            tokio::time::sleep(MAX_BACKOFF.mul_f64(rand::random())).await;
        }
    }
}
