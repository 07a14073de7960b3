//! The generator's HTTP client. Unlike `pindb_client`, it keeps each thread's connections apart, routes by
//! partition, and retries only as a scenario prescribes.

use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::{HeaderValue, Request};
use http_body_util::{BodyExt, Full};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use parking_lot::RwLock;
use pindb_client::{
    CallResponse, ClientConfig, Error, ErrorKind, OWNER_URL_HEADER, Outcome, SqlResponse, SqlValue,
    Statement, format_entity_path,
};
use rand::seq::IteratorRandom;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::report::create_wrong_answer;

/// The least number of concurrent streams that HTTP/2 recommends a server to allow.
const MAX_STREAMS_PER_CONNECTION: usize = 100;
/// A node that answered another call this recently is only slow, and forwarding would spread its overload.
const RECENT_SUCCESS_PERIOD: Duration = Duration::from_millis(500);

type ConnectionPool = Client<HttpsConnector<HttpConnector>, Full<Bytes>>;

#[derive(Clone, Copy, Debug)]
pub struct CallPolicy {
    /// No attempt starts later than this after the first.
    retry_period: Duration,
    /// The first attempt's timeout. It doubles when it passes.
    pub attempt_timeout: Duration,
    /// The first backoff, which doubles four times, or seven times while the server is overloaded.
    initial_backoff: Duration,
    /// Whether a retry goes through another host, which forwards it.
    tries_other_hosts: bool,
}

impl CallPolicy {
    pub const SINGLE_ATTEMPT: Self = Self::from_millis(0, 10_000, 0);
    /// For runs with a failover.
    pub const RETRY: Self = Self::from_millis(60_000, 1_000, 10);
    pub const RETRY_WITHOUT_BACKOFF: Self =
        Self { tries_other_hosts: false, ..Self::from_millis(1_000, 1_000, 0) };
    pub const SETUP: Self = Self::from_millis(120_000, 10_000, 50);

    const fn from_millis(retry_period_ms: u64, attempt_timeout_ms: u64, initial_backoff_ms: u64) -> Self {
        Self {
            retry_period: Duration::from_millis(retry_period_ms),
            attempt_timeout: Duration::from_millis(attempt_timeout_ms),
            initial_backoff: Duration::from_millis(initial_backoff_ms),
            tries_other_hosts: true,
        }
    }
}

/// The node that receives the calls to one partition's entities.
pub struct Route {
    url: RwLock<Arc<str>>,
    follows_owner: bool,
}

impl Route {
    pub fn to_owner(url: &str) -> Arc<Self> {
        Arc::new(Self { url: RwLock::new(url.into()), follows_owner: true })
    }

    pub fn to_fixed_node(url: &str) -> Arc<Self> {
        Arc::new(Self { url: RwLock::new(url.into()), follows_owner: false })
    }

    fn replace_url(&self, stale_url: &str, new_url: &str) {
        let mut url = self.url.write();
        if self.follows_owner && **url == *stale_url {
            *url = new_url.into();
        }
    }
}

#[derive(Clone)]
pub struct EntityAddress {
    pub name: String,
    pub route: Arc<Route>,
    path: String,
}

impl EntityAddress {
    pub fn new(class: &str, name: String, route: Arc<Route>) -> Result<Self, Error> {
        Ok(Self { path: format_entity_path(class, &name)?, name, route })
    }
}

pub struct HttpTarget {
    /// The hosts to try when an owner does not answer.
    host_urls: Vec<String>,
    /// The site of each URL, where it is known.
    sites: RwLock<HashMap<String, String>>,
    authorization: HeaderValue,
    connector: HttpsConnector<HttpConnector>,
    use_http1: bool,
}

impl HttpTarget {
    pub fn new(config: &ClientConfig, use_http1: bool) -> anyhow::Result<Arc<Self>> {
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let builder = if config.ca_certificate_pem.is_none()
            && config.urls.iter().any(|url| url.starts_with("https:"))
        {
            HttpsConnectorBuilder::new().with_provider_and_platform_verifier(provider)?
        } else {
            let mut roots = rustls::RootCertStore::empty();
            for certificate in
                CertificateDer::pem_slice_iter(config.ca_certificate_pem.as_deref().unwrap_or_default())
            {
                roots.add(certificate?)?;
            }
            let tls = rustls::ClientConfig::builder_with_provider(provider)
                .with_safe_default_protocol_versions()?;
            HttpsConnectorBuilder::new()
                .with_tls_config(tls.with_root_certificates(roots).with_no_client_auth())
        };
        let mut tcp = HttpConnector::new();
        tcp.set_nodelay(true);
        tcp.enforce_http(false);
        let connector = match use_http1 {
            true => builder.https_or_http().enable_http1().wrap_connector(tcp),
            false => builder.https_or_http().enable_http2().wrap_connector(tcp),
        };
        let authorization = format!("Bearer {}", config.token).try_into()?;
        Ok(Arc::new(Self {
            host_urls: config.urls.clone(),
            sites: RwLock::default(),
            authorization,
            connector,
            use_http1,
        }))
    }

    pub fn set_sites(&self, sites_by_url: HashMap<String, String>) {
        *self.sites.write() = sites_by_url;
    }

    /// Prefers another site, since the whole site of `failed_url` may have failed.
    fn choose_other_host(&self, failed_url: &str) -> Option<&String> {
        let sites = self.sites.read();
        let others = || self.host_urls.iter().filter(|url| *url != failed_url);
        let in_other_sites = others().filter(|url| sites.get(*url) != sites.get(failed_url));
        in_other_sites.choose(&mut rand::rng()).or_else(|| others().choose(&mut rand::rng()))
    }

    pub fn connect(self: &Arc<Self>, policy: CallPolicy) -> Rc<HttpSession> {
        Rc::new(HttpSession {
            target: self.clone(),
            policy,
            pools: RefCell::default(),
            success_times: RefCell::default(),
        })
    }
}

/// One thread's connections.
pub struct HttpSession {
    target: Arc<HttpTarget>,
    policy: CallPolicy,
    /// By URL. A pool's reference count is its call count plus one. Over HTTP/2 it is one connection. Over HTTP/1.1
    /// it is bounded too, because each cancelled call scans the pool's waiting ones.
    pools: RefCell<HashMap<Arc<str>, Vec<Rc<ConnectionPool>>>>,
    /// When each URL last answered a call successfully.
    success_times: RefCell<HashMap<Arc<str>, Instant>>,
}

impl HttpSession {
    pub async fn call<T: DeserializeOwned>(
        &self,
        entity: &EntityAddress,
        method: &str,
        arguments: impl Serialize,
        idempotency_key: Option<u128>,
    ) -> Result<T, Error> {
        let body = serde_json::to_vec(&arguments).expect("the arguments are JSON values");
        let path = format!("{}/call/{method}", entity.path);
        Ok(self.post::<CallResponse<T>>(&entity.route, &path, body.into(), idempotency_key).await?.result)
    }

    /// Returns the last statement's rows.
    pub async fn execute_sql(
        &self,
        entity: &EntityAddress,
        statements: &[Statement],
        idempotency_key: Option<u128>,
    ) -> Result<Vec<Vec<SqlValue>>, Error> {
        let (path, body) = (format!("{}/sql", entity.path), Statement::encode_request(statements)?);
        let mut response: SqlResponse = self.post(&entity.route, &path, body.into(), idempotency_key).await?;
        Ok(response.results.pop().map(|result| result.rows).unwrap_or_default())
    }

    pub async fn post<T: DeserializeOwned>(
        &self,
        route: &Route,
        path: &str,
        body: Bytes,
        idempotency_key: Option<u128>,
    ) -> Result<T, Error> {
        let (start, mut outcome) = (Instant::now(), Outcome::NotApplied);
        let CallPolicy { retry_period, mut attempt_timeout, initial_backoff: mut backoff, .. } = self.policy;
        loop {
            let url = route.url.read().clone();
            let mut request = Request::post([&*url, path].concat())
                .header(AUTHORIZATION, self.target.authorization.clone())
                .header(CONTENT_TYPE, HeaderValue::from_static("application/json"))
                .header("pindb-timeout-ms", attempt_timeout.as_millis() as u64 * 9 / 10);
            if let Some(key) = idempotency_key {
                request = request.header("idempotency-key", format!("{key:032x}"));
            }
            let request =
                request.body(Full::new(body.clone())).map_err(|error| Error::from_transport(&error, true))?;
            let error =
                match tokio::time::timeout(attempt_timeout, self.send_attempt(route, &url, request)).await {
                    Ok(Ok(body)) => {
                        return serde_json::from_slice(&body)
                            .map_err(|error| create_wrong_answer(format!("{path}: {error}")));
                    }
                    Ok(Err(error)) => error,
                    Err(_) => Error::from_timeout(attempt_timeout),
                };
            outcome = outcome.max(error.outcome);
            if !error.kind.is_transient() || start.elapsed() >= retry_period {
                let mut error = error;
                error.outcome = outcome;
                return Err(error);
            }
            if error.kind == ErrorKind::Timeout {
                attempt_timeout *= 2;
            }
            let has_recent_success = self
                .success_times
                .borrow()
                .get(&url)
                .is_some_and(|time| time.elapsed() < RECENT_SUCCESS_PERIOD);
            let is_overloaded =
                error.kind == ErrorKind::Overloaded || error.kind == ErrorKind::Timeout && has_recent_success;
            if !is_overloaded
                && self.policy.tries_other_hosts
                && *route.url.read() == url
                && let Some(other_url) = self.target.choose_other_host(&url)
            {
                route.replace_url(&url, other_url);
            }
            // An attempt without a free file descriptor fails without ever suspending.
            tokio::task::coop::consume_budget().await;
            if !backoff.is_zero() {
                tokio::time::sleep(backoff.mul_f64(rand::random_range(0.5..1.0))).await;
                backoff =
                    (backoff * 2).min(self.policy.initial_backoff * if is_overloaded { 128 } else { 16 });
            }
        }
    }

    async fn send_attempt(
        &self,
        route: &Route,
        url: &Arc<str>,
        request: Request<Full<Bytes>>,
    ) -> Result<Bytes, Error> {
        let pool = self.select_pool(url);
        let response =
            pool.request(request).await.map_err(|error| Error::from_transport(&error, error.is_connect()))?;
        let (parts, body) = response.into_parts();
        let body = body.collect().await.map_err(|error| Error::from_transport(&error, false))?.to_bytes();
        if !parts.status.is_success() {
            return Err(Error::from_response(parts.status.as_u16(), &body));
        }
        self.success_times.borrow_mut().insert(url.clone(), Instant::now());
        if let Some(Ok(owner_url)) = parts.headers.get(OWNER_URL_HEADER).map(HeaderValue::to_str) {
            route.replace_url(url, owner_url);
        }
        Ok(body)
    }

    fn select_pool(&self, url: &Arc<str>) -> Rc<ConnectionPool> {
        let mut pools = self.pools.borrow_mut();
        let pools = pools.entry(url.clone()).or_default();
        let has_capacity = |pool: &&Rc<ConnectionPool>| Rc::strong_count(pool) <= MAX_STREAMS_PER_CONNECTION;
        pools.iter().find(has_capacity).cloned().unwrap_or_else(|| {
            let mut builder = Client::builder(TokioExecutor::new());
            let pool =
                Rc::new(builder.http2_only(!self.target.use_http1).build(self.target.connector.clone()));
            pools.push(pool.clone());
            pool
        })
    }
}
