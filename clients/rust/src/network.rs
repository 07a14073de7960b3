//! What all of a client's nodes share: credentials, TLS, the HTTP/1.1 pool, and whether routes lead anywhere.

use std::sync::Arc;
use std::time::Duration;

use http::HeaderValue;
use http::header::AUTHORIZATION;
use parking_lot::Mutex;
use rustls::client::WebPkiServerVerifier;
use rustls_platform_verifier::BuilderVerifierExt;
use tokio::sync::Notify;
use tokio::time::Instant;
use tokio_rustls::TlsConnector;

use crate::name_resolver::NameResolver;
use crate::{ClientConfig, DirectTrustVerifier, Error, parse_certificates};

/// The interval between connections to nodes from the routes while none is reachable. It bounds the sockets that a
/// client behind a firewall keeps waiting.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);

/// Whether the nodes that only routes name can be reached, which they cannot from behind a load balancer.
#[derive(Clone, Copy, PartialEq, Eq)]
enum DirectAccess {
    Untried,
    Available,
    Failing { next_probe_time: Instant },
}

pub(crate) struct Network {
    pub authorization: HeaderValue,
    pub tls: TlsConnector,
    /// For streamed bodies, and for servers without HTTP/2.
    pub http: reqwest::Client,
    pub resolver: NameResolver,
    pub use_http2: bool,
    /// Signals that a node has become usable or unusable, or that a route has changed.
    /// It wakes requests in the order of their start, so that a node gets their copies in that order too.
    pub changes: Arc<Notify>,
    direct_access: Mutex<DirectAccess>,
}

fn build_tls_config(
    config: &ClientConfig,
    has_tls_url: bool,
) -> Result<rustls::ClientConfig, Box<dyn std::error::Error>> {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let builder = rustls::ClientConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()?;
    let mut roots = rustls::RootCertStore::empty();
    let builder = match &config.ca_certificate_pem {
        Some(pem) => {
            let trusted_certificates = parse_certificates(pem)?;
            trusted_certificates.iter().try_for_each(|certificate| roots.add(certificate.clone()))?;
            if roots.is_empty() {
                return Err("the CA certificate contains no PEM certificate".into());
            }
            let chain_verifier =
                WebPkiServerVerifier::builder_with_provider(roots.into(), provider).build()?;
            let verifier = DirectTrustVerifier { chain_verifier, trusted_certificates };
            builder.dangerous().with_custom_certificate_verifier(Arc::new(verifier))
        }
        None if has_tls_url => builder.with_platform_verifier()?,
        // A cluster without TLS must also work on a machine without a system certificate store.
        None => builder.with_root_certificates(roots),
    };
    let mut tls_config = builder.with_no_client_auth();
    tls_config.alpn_protocols.extend(config.use_http2.then(|| b"h2".into()));
    tls_config.alpn_protocols.push(b"http/1.1".into());
    Ok(tls_config)
}

impl Network {
    pub fn new(config: &ClientConfig, has_tls_url: bool) -> Result<Self, Error> {
        let mut authorization = HeaderValue::try_from(format!("Bearer {}", config.token.trim()))
            .map_err(|_| Error::invalid_request("the token contains a control character"))?;
        authorization.set_sensitive(true);
        let tls_config = build_tls_config(config, has_tls_url).map_err(Error::invalid_request)?;
        // A shared HTTP/2 connection would stay on a node that a TCP load balancer has dropped.
        let mut http1_tls_config = tls_config.clone();
        http1_tls_config.alpn_protocols = vec![b"http/1.1".into()];
        let resolver = NameResolver::new(config.attempt_timeout / 8);
        let http = reqwest::Client::builder()
            .default_headers([(AUTHORIZATION, authorization.clone())].into_iter().collect())
            .connect_timeout(config.attempt_timeout / 2)
            .dns_resolver(resolver.clone())
            .redirect(reqwest::redirect::Policy::none())
            .no_proxy()
            // By default reqwest repeats a request after REFUSED_STREAM, although a proxy may have forwarded it.
            .retry(reqwest::retry::never())
            .tls_backend_preconfigured(http1_tls_config)
            .build()?;
        Ok(Self {
            authorization,
            tls: Arc::new(tls_config).into(),
            http,
            resolver,
            use_http2: config.use_http2,
            changes: Arc::default(),
            direct_access: Mutex::new(DirectAccess::Untried),
        })
    }

    pub fn is_direct_access_failing(&self) -> bool {
        matches!(*self.direct_access.lock(), DirectAccess::Failing { .. })
    }

    /// Records whether a node that only routes name has answered.
    pub fn record_direct_access(&self, is_reachable: bool) {
        let mut access = self.direct_access.lock();
        if is_reachable {
            *access = DirectAccess::Available;
        } else if *access == DirectAccess::Untried {
            *access = DirectAccess::Failing { next_probe_time: Instant::now() };
        }
    }

    /// Whether a connection to a node that only routes name may start now.
    pub fn try_start_probe(&self, now: Instant) -> bool {
        match &mut *self.direct_access.lock() {
            DirectAccess::Failing { next_probe_time } => {
                (*next_probe_time <= now).then(|| *next_probe_time = now + PROBE_INTERVAL).is_some()
            }
            DirectAccess::Untried | DirectAccess::Available => true,
        }
    }
}
