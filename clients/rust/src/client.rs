//! The connection to a cluster.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use reqwest::header::{AUTHORIZATION, CONTENT_TYPE, HeaderValue, RETRY_AFTER};
use reqwest::{Certificate, Method, RequestBuilder, Response, Url};
use serde::de::DeserializeOwned;

use crate::retries::Retries;
use crate::routes::Routes;
use crate::{Entity, Error, ErrorKind};

/// The response header in which a node that forwarded a request names the entity's owner.
pub const OWNER_URL_HEADER: &str = "pindb-owner-url";

#[derive(Clone)]
pub struct ClientConfig {
    /// The base URLs of one or more hosts, or of a load balancer.
    pub urls: Vec<String>,
    pub token: String,
    /// The deadline of a request over all its attempts.
    pub timeout: Duration,
    /// How long a request that is safe to repeat waits before it tries another node. Doubles each time.
    pub attempt_timeout: Duration,
    /// PEM certificates to trust instead of the system's.
    pub ca_certificate_pem: Option<Vec<u8>>,
    /// Whether to connect to the owners that nodes name. Turn it off if only `urls` are reachable.
    pub use_direct_routing: bool,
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
    /// Every attempt carries this key.
    Key(String),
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
    /// Confirms a read with the relays instead of the owner's lease.
    pub is_quorum_read: bool,
}

impl From<Idempotency> for RequestOptions {
    fn from(idempotency: Idempotency) -> Self {
        Self { idempotency, ..Self::default() }
    }
}

pub(crate) struct Request<'a> {
    pub method: Method,
    pub path: &'a str,
    pub entity_path: Option<&'a str>,
    pub body: Option<Bytes>,
    pub is_read_only: bool,
}

/// A connection pool and a route cache for one cluster. Clones share both.
#[derive(Clone)]
pub struct Client {
    http: reqwest::Client,
    config: Arc<ClientConfig>,
    routes: Arc<Mutex<Routes>>,
}

fn normalize_url(text: &str) -> Result<Arc<str>, Error> {
    match Url::parse(text) {
        Ok(url) if matches!(url.scheme(), "http" | "https") => Ok(url.as_str().trim_end_matches('/').into()),
        _ => Err(Error::invalid_request(format!("{text:?} is not an http:// or https:// URL"))),
    }
}

impl Client {
    pub fn new(config: ClientConfig) -> Result<Self, Error> {
        if config.urls.is_empty() {
            return Err(Error::invalid_request("urls must name at least one host"));
        }
        let seed_urls = config.urls.iter().map(|url| normalize_url(url)).collect::<Result<Vec<_>, _>>()?;
        let mut authorization = HeaderValue::try_from(format!("Bearer {}", config.token.trim()))
            .map_err(|_| Error::invalid_request("the token contains a control character"))?;
        authorization.set_sensitive(true);
        let mut builder = reqwest::Client::builder()
            .default_headers([(AUTHORIZATION, authorization)].into_iter().collect())
            .connect_timeout(config.attempt_timeout / 2)
            .redirect(reqwest::redirect::Policy::none())
            .no_proxy();
        if let Some(pem) = &config.ca_certificate_pem {
            let certificates = Certificate::from_pem_bundle(pem)?;
            if certificates.is_empty() {
                return Err(Error::invalid_request("the CA certificate contains no PEM certificate"));
            }
            builder = builder.tls_certs_only(certificates);
        } else if seed_urls.iter().all(|url| url.starts_with("http://")) {
            // A cluster without TLS must also work on a machine without a system certificate store.
            builder = builder.tls_certs_only([]);
        }
        Ok(Self {
            http: builder.build()?,
            config: Arc::new(config),
            routes: Arc::new(Mutex::new(Routes::new(seed_urls))),
        })
    }

    pub fn get_config(&self) -> &ClientConfig {
        &self.config
    }

    /// Returns a handle without contacting the cluster.
    pub fn get_entity(&self, class: &str, name: &str) -> Result<Entity, Error> {
        Entity::new(self.clone(), class, name)
    }

    /// Sends a JSON request to any `path` of the API, such as `/v1/nodes`, with retries. Only a GET is
    /// repeated after an unknown outcome. An empty response is decoded as `null`.
    pub async fn request_json<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: Option<&serde_json::Value>,
    ) -> Result<T, Error> {
        let idempotency = if method.is_safe() { Idempotency::ReadOnly } else { Idempotency::None };
        let request = Request {
            method,
            path,
            entity_path: None,
            body: body.map(|body| body.to_string().into()),
            is_read_only: false,
        };
        self.send_with_retries(request, &idempotency.into()).await
    }

    /// Starts an authenticated request for [`Client::send_request`], for bodies that are streamed.
    pub fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, format!("{}{path}", self.routes.lock().select_url(None)))
    }

    /// Sends `request` once, without a deadline, and converts an error status into an [`Error`].
    pub async fn send_request(&self, request: RequestBuilder) -> Result<Response, Error> {
        let response = self.http.execute(request.build()?).await?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        let retry_seconds =
            response.headers().get(RETRY_AFTER).and_then(|value| value.to_str().ok()?.parse().ok());
        let mut error = Error::from_response(status.as_u16(), &response.bytes().await?);
        error.retry_after = retry_seconds.and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
        Err(error)
    }

    /// Like [`Client::send_request`], but builds and sends the request again after a transient failure that had
    /// no effect, until [`ClientConfig::timeout`] has passed.
    pub async fn send_until_accepted<E: From<Error>>(
        &self,
        build_request: impl Fn() -> Result<RequestBuilder, E>,
    ) -> Result<Response, E> {
        let mut retries = Retries::new(&self.config, self.config.timeout, false);
        loop {
            match self.send_request(build_request()?).await {
                Ok(response) => return Ok(response),
                Err(error) => retries.wait_for_next_attempt(error).await?,
            }
        }
    }

    pub(crate) async fn send_with_retries<T: DeserializeOwned>(
        &self,
        request: Request<'_>,
        options: &RequestOptions,
    ) -> Result<T, Error> {
        let idempotency_key = match &options.idempotency {
            Idempotency::GeneratedKey => Some(uuid::Uuid::now_v7().to_string()),
            Idempotency::Key(key) => Some(key.clone()),
            Idempotency::ReadOnly | Idempotency::None => None,
        };
        let is_repeatable = options.idempotency != Idempotency::None;
        let timeout = options.timeout.unwrap_or(self.config.timeout);
        let mut attempt_timeout = if is_repeatable { self.config.attempt_timeout } else { timeout };
        let mut retries = Retries::new(&self.config, timeout, is_repeatable);
        loop {
            let url = self.routes.lock().select_url(request.entity_path);
            let remaining = retries.get_remaining_time();
            // The server's deadline is earlier, so that its error, with an exact outcome, arrives in time.
            let server_timeout = remaining - (remaining / 10).min(Duration::from_millis(250));
            let mut builder = self.http.request(request.method.clone(), format!("{url}{}", request.path));
            builder = builder.header("pindb-timeout-ms", server_timeout.as_millis().max(1).to_string());
            if let Some(key) = &idempotency_key {
                builder = builder.header("idempotency-key", key);
            }
            if request.is_read_only {
                builder = builder.header("pindb-read-only", "true");
            }
            if options.is_quorum_read {
                builder = builder.header("pindb-read", "quorum");
            }
            if let Some(body) = &request.body {
                builder = builder.header(CONTENT_TYPE, "application/json").body(body.clone());
            }
            let attempt = self.send_attempt(builder, &url, request.entity_path);
            let error = match tokio::time::timeout(attempt_timeout.min(remaining), attempt).await {
                Ok(Ok(body)) => {
                    self.routes.lock().record_success(url.clone());
                    let body = if body.is_empty() { &b"null"[..] } else { &body };
                    match serde_json::from_slice(body) {
                        Ok(value) => return Ok(value),
                        Err(error) => Error::invalid_response(error),
                    }
                }
                Ok(Err(error)) => error,
                Err(_) => {
                    attempt_timeout = attempt_timeout.saturating_mul(2);
                    Error::from_timeout(timeout)
                }
            };
            self.update_routes(&error, url, request.entity_path);
            if let Err(error) = retries.wait_for_next_attempt(error).await {
                return Err(Error { idempotency_key, ..error });
            }
        }
    }

    async fn send_attempt(
        &self,
        request: RequestBuilder,
        url: &str,
        entity_path: Option<&str>,
    ) -> Result<Bytes, Error> {
        let response = self.send_request(request).await?;
        if self.config.use_direct_routing
            && let Some(entity_path) = entity_path
            && let Some(Ok(owner_url)) = response.headers().get(OWNER_URL_HEADER).map(HeaderValue::to_str)
        {
            self.routes.lock().record_owner(entity_path, owner_url, url);
        }
        Ok(response.bytes().await?)
    }

    fn update_routes(&self, error: &Error, url: Arc<str>, entity_path: Option<&str>) {
        let mut routes = self.routes.lock();
        match error.kind {
            ErrorKind::Connection => routes.record_failure(url),
            ErrorKind::Timeout => routes.record_timeout(url),
            ErrorKind::Unavailable => {}
            _ => return,
        }
        if let Some(entity_path) = entity_path {
            routes.remove_owner(entity_path);
        }
    }
}
