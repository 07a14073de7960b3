//! The connection to a cluster.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use reqwest::{Method, RequestBuilder, Response};
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use crate::key_clock::KeyClock;
use crate::network::Network;
use crate::node::{format_url, parse_url, uses_tls};
use crate::request::{Request, parse_retry_after};
use crate::reserved_keys::Checked;
use crate::retries::Retries;
use crate::retry_budget::RetryBudget;
use crate::routes::Routes;
use crate::sequence_cache::SequenceCache;
use crate::{Entity, Error, Outcome};

#[derive(Clone)]
pub struct ClientConfig {
    /// The base URLs of one or more hosts, or of a load balancer.
    pub urls: Vec<String>,
    pub token: String,
    /// The deadline of a request over all its attempts.
    pub timeout: Duration,
    /// How long a request that is safe to repeat waits for a part of its response, before it sends a copy.
    /// It doubles with each copy, and each MiB of the request's body adds a second.
    pub attempt_timeout: Duration,
    /// PEM certificates to trust instead of the system's.
    pub ca_certificate_pem: Option<Vec<u8>>,
    /// Whether to connect to the owners that nodes name. Turn it off if only `urls` are reachable.
    pub use_direct_routing: bool,
    /// Declares that no proxy behind `urls` repeats a request, so that an error from them can be `not_applied`.
    pub urls_never_repeat: bool,
    /// Whether to use HTTP/2 with servers that support it. Over HTTP/1.1, each waiting request takes a connection.
    pub use_http2: bool,
    /// Whether a request goes on until its deadline when none of `urls` accepts a connection.
    pub waits_for_connection: bool,
}

impl ClientConfig {
    pub fn new(urls: impl IntoIterator<Item = impl Into<String>>, token: impl Into<String>) -> Self {
        Self {
            urls: urls.into_iter().map(Into::into).collect(),
            token: token.into(),
            timeout: Duration::from_secs(30),
            attempt_timeout: Duration::from_secs(3),
            ca_certificate_pem: None,
            use_direct_routing: true,
            urls_never_repeat: false,
            use_http2: true,
            waits_for_connection: true,
        }
    }
}

/// What makes it safe to repeat a request whose outcome is unknown.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Idempotency {
    /// Every attempt carries the same new key.
    #[default]
    GeneratedKey,
    /// Every attempt carries this key. An error's outcome also covers earlier requests with the key.
    Key(String),
    /// Like `Key`, for a caller that has no unresolved request with the key. An outcome covers only this request.
    NewKey(String),
    /// The server refuses the request if it attempts any effect. It needs no key, and so causes no commit.
    ReadOnly,
    /// Nothing does: the request has no key, and is repeated only after a `not_applied` error.
    None,
}

#[derive(Clone, Debug, Default)]
pub struct RequestOptions {
    pub idempotency: Idempotency,
    /// Overrides [`ClientConfig::timeout`].
    pub timeout: Option<Duration>,
    /// Confirms a read with the relays, as by default, even if `host.quorum_reads` is off.
    pub is_quorum_read: bool,
}

impl From<Idempotency> for RequestOptions {
    fn from(idempotency: Idempotency) -> Self {
        Self { idempotency, ..Self::default() }
    }
}

pub(crate) struct Shared {
    pub config: ClientConfig,
    pub network: Arc<Network>,
    pub routes: RwLock<Routes>,
    /// For the requests whose owner is not known.
    pub retry_budget: Arc<RetryBudget>,
    pub key_clock: KeyClock,
    pub sequences: SequenceCache,
}

/// The connections, routes and retry budget for one cluster. Clones share them.
#[derive(Clone)]
pub struct Client {
    pub(crate) shared: Arc<Shared>,
}

impl Client {
    pub fn new(config: ClientConfig) -> Result<Self, Error> {
        if config.urls.is_empty() {
            return Err(Error::invalid_request("urls must name at least one host"));
        }
        let urls = config.urls.iter().map(|url| parse_url(url)).collect::<Result<Vec<_>, _>>()?;
        let network = Arc::new(Network::new(&config, urls.iter().any(uses_tls))?);
        let routes = RwLock::new(Routes::new(urls, network.clone()));
        Ok(Self {
            shared: Arc::new(Shared {
                config,
                network,
                routes,
                retry_budget: RetryBudget::new(),
                key_clock: KeyClock::default(),
                sequences: SequenceCache::default(),
            }),
        })
    }

    pub fn get_config(&self) -> &ClientConfig {
        &self.shared.config
    }

    /// Returns a handle without contacting the cluster.
    pub fn get_entity(&self, class: &str, name: &str) -> Result<Entity, Error> {
        Entity::new(self.clone(), class, name)
    }

    /// Sends a JSON request to any `path` of the API, such as `/v1/nodes`, with retries. Only a read is
    /// repeated after an unknown outcome. An empty response is decoded as `null`.
    pub async fn request_json<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: Option<&serde_json::Value>,
    ) -> Result<T, Error> {
        let is_read_only = method.is_safe() || path == crate::changes::CHANGES_PATH;
        let idempotency = if is_read_only { Idempotency::ReadOnly } else { Idempotency::None };
        let mut request = Request::new(method, path.to_owned(), &idempotency)?;
        request.body = body.map(|body| body.to_string().into()).unwrap_or_default();
        self.send_with_retries(&request.into(), None, self.shared.config.timeout)
            .await
            .map(|Checked(value)| value)
    }

    /// Starts an authenticated request for [`Client::send_request`], for bodies that are streamed.
    pub fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
        let routes = self.shared.routes.read();
        let probed_node = routes.probed_node.clone().filter(|node| node.is_usable());
        let node = probed_node.unwrap_or_else(|| routes.select_configured_node());
        let headers = crate::request::create_path_header(path).into_iter().collect();
        self.shared.network.http.request(method, format_url(&node.url, path)).headers(headers)
    }

    /// Sends `request` once, without a deadline, and converts an error status into an [`Error`].
    pub async fn send_request(&self, request: RequestBuilder) -> Result<Response, Error> {
        let request = request.build()?;
        let may_have_proxy_copy = !request.method().is_safe() && !self.get_config().urls_never_repeat;
        self.send_once(request).await?.map_err(|error| match may_have_proxy_copy {
            true => Error { outcome: Outcome::Unknown, ..error },
            false => error,
        })
    }

    /// The inner error is a response's, and the outer one means that there was no response.
    async fn send_once(&self, request: reqwest::Request) -> Result<Result<Response, Error>, Error> {
        let network = &self.shared.network;
        // A name's first lookup has no earlier addresses as a fallback, so it precedes the connect timeout.
        if let Some(host) = request.url().domain()
            && network.resolver.get_last_addresses(host).is_none()
        {
            network.resolver.resolve_host(host).await.map_err(|error| {
                Error::from_transport(&std::io::Error::other(format!("cannot resolve {host}: {error}")), true)
            })?;
        }
        let response = network.http.execute(request).await?;
        let status = response.status();
        if status.is_success() {
            return Ok(Ok(response));
        }
        let retry_after = parse_retry_after(response.headers());
        Ok(Err(Error::from_http_response(status, retry_after, &response.bytes().await?)))
    }

    /// Like [`Client::send_request`], but builds and sends the request again after a transient failure that had
    /// no effect, until [`ClientConfig::timeout`] has passed. `build_request` must call [`Client::build_request`], which
    /// then selects a host that has just answered. The request fails if that host [stays silent](Client::monitor_transfer).
    pub async fn send_until_accepted<E: From<Error>>(
        &self,
        build_request: impl Fn() -> Result<RequestBuilder, E>,
    ) -> Result<Response, E> {
        let config = self.get_config();
        let mut retries = Retries::new(config, Instant::now(), config.timeout, false);
        let mut may_have_proxy_copy = false;
        loop {
            self.probe_configured_nodes(None).await;
            let request = build_request()?.build().map_err(Error::from)?;
            let (url, is_read_only) = (request.url().to_string(), request.method().is_safe());
            let result = self.monitor_transfer(&url, self.send_once(request)).await?;
            may_have_proxy_copy |= result.is_ok() && !is_read_only && !config.urls_never_repeat;
            let error = match result.flatten() {
                Ok(response) => return Ok(response),
                Err(error) if is_read_only => Error { outcome: Outcome::NotApplied, ..error },
                Err(error) => error,
            };
            let Some(retry_time) = retries.schedule_retry(&error, true) else {
                let outcome = if may_have_proxy_copy { Outcome::Unknown } else { error.outcome };
                return Err(Error { outcome, ..error }.into());
            };
            tokio::time::sleep_until(retry_time).await;
        }
    }
}
