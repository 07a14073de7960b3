//! Forwards whole HTTP exchanges to an entity's owner. It serves the routes whose bodies are streams, which
//! do not fit into the messages of [`crate::call_router`].

use std::net::SocketAddr;
use std::sync::Arc;
use std::task::Poll;

use arc_swap::ArcSwap;
use axum::body::Body;
use axum::extract::Request;
use axum::http::{HeaderValue, StatusCode, Version, header};
use axum::response::{IntoResponse, Response};
use futures::StreamExt;
use futures::future::BoxFuture;
use http_body_util::BodyExt;
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::connect::dns::Name;
use hyper_util::client::legacy::{Client, Error as ClientError};
use hyper_util::rt::{TokioExecutor, TokioIo};
use pindb_client::DirectTrustVerifier;
use pindb_executor::CLUSTER_RESOLVER;
use pindb_protocol::NodeId;
use pindb_runtime::{CallError, ErrorCode, Outcome};
use pindb_transport::ClusterAuthority;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use rustls_platform_verifier::Verifier;

use self::response_body::forward_chunks;
use crate::http_server::{MeteredStream, load_on_certificate_change, read_certificate_file};
use crate::routes::ApiError;
use crate::web_socket_codec::DRAIN_TIMEOUT;
use crate::{Node, SecurityConfig};

mod response_body;
mod web_socket;

/// The `Host` header that the client sent to the forwarding node.
pub(crate) const ORIGINAL_HOST_HEADER: &str = "pindb-original-host";
/// Names the node that answered `/healthz`.
pub(crate) const NODE_ID_HEADER: &str = "pindb-node";
/// A node offers this ALPN name to ask for a certificate of the cluster's authority. It is never selected, and a proxy ignores it.
pub(crate) const NODE_PROTOCOL: &[u8] = b"pindb-node";
const CONNECT_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(5);

/// Not `reqwest`, whose URL parser would rewrite the entity names `.` and `..` and so address another entity.
pub struct OwnerProxy(Arc<ArcSwap<Client<HttpsConnector<HttpConnector<OwnerResolver>>, Body>>>);

#[derive(Clone)]
struct OwnerResolver;

impl tower_service::Service<Name> for OwnerResolver {
    type Response = std::vec::IntoIter<SocketAddr>;
    type Error = std::io::Error;
    type Future = BoxFuture<'static, std::io::Result<Self::Response>>;

    fn poll_ready(&mut self, _: &mut std::task::Context<'_>) -> Poll<std::io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, name: Name) -> Self::Future {
        Box::pin(async move { Ok(CLUSTER_RESOLVER.resolve_host(name.as_str()).await?.into_iter()) })
    }
}

/// Trusts the cluster's authority and, with a `security.certificate_file`, its authorities and the system's.
fn create_tls_config(config: &SecurityConfig, authority_pem: &str) -> anyhow::Result<ClientConfig> {
    let cluster_certificates: Vec<_> =
        CertificateDer::pem_slice_iter(authority_pem.as_bytes()).collect::<Result<_, _>>()?;
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let builder =
        ClientConfig::builder_with_provider(provider.clone()).with_safe_default_protocol_versions()?;
    let Some(path) = &config.certificate_file else {
        let mut roots = RootCertStore::empty();
        cluster_certificates.into_iter().try_for_each(|certificate| roots.add(certificate))?;
        return Ok(builder.with_root_certificates(roots).with_no_client_auth());
    };
    let mut certificates = read_certificate_file(path)?;
    certificates.extend(cluster_certificates);
    let chain_verifier = Arc::new(Verifier::new_with_extra_roots(certificates.clone(), provider)?);
    let verifier = Arc::new(DirectTrustVerifier { chain_verifier, trusted_certificates: certificates });
    Ok(builder.dangerous().with_custom_certificate_verifier(verifier).with_no_client_auth())
}

impl OwnerProxy {
    pub fn new(config: &SecurityConfig, authority: &ClusterAuthority) -> anyhow::Result<Self> {
        let (security, authority_pem) = (config.clone(), authority.get_certificate_pem());
        let create_client = move || {
            // Listeners that refuse the files keep the previous certificate, whose issuer must stay trusted.
            if security.certificate_file.is_some() {
                security.load_certified_key()?;
            }
            let mut connector = HttpConnector::new_with_resolver(OwnerResolver);
            connector.enforce_http(false);
            connector.set_nodelay(true);
            connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
            let mut tls_config = create_tls_config(&security, &authority_pem)?;
            tls_config.alpn_protocols = vec![b"http/1.1".into(), NODE_PROTOCOL.into()];
            let connector = HttpsConnector::from((connector, tls_config));
            // Without pooled connections, a dead owner fails the connect, which is known to have had no effect.
            Ok(Client::builder(TokioExecutor::new()).pool_max_idle_per_host(0).build(connector))
        };
        load_on_certificate_change(config, create_client).map(Self)
    }

    /// Whether `node_id` itself answers at `url`, and not a load balancer or a node that has taken over its address.
    pub(crate) async fn is_node_answering(&self, node_id: &NodeId, url: &str) -> bool {
        let Ok(uri) = format!("{url}/healthz").parse() else { return false };
        let Ok(Ok(reply)) = tokio::time::timeout(CONNECT_TIMEOUT, self.0.load_full().get(uri)).await else {
            return false;
        };
        reply.headers().get(NODE_ID_HEADER).is_some_and(|value| value == node_id.as_str())
    }

    /// The exchange is cut off when `replacement` has completed and no more data arrives, since a paused owner would
    /// never end it.
    pub async fn forward_exchange(
        &self,
        owner_url: &str,
        mut request: Request,
        replacement: impl Future<Output = ()> + Send + 'static,
    ) -> Result<Response, CallError> {
        let node =
            request.extensions_mut().remove::<Arc<Node>>().expect("the server adds it to each request");
        let permit = match node
            .connection_limits
            .admit_forwarding(request.headers().contains_key(header::SEC_WEBSOCKET_KEY))
        {
            Ok(permit) => permit,
            Err(error) => return Ok(ApiError::from(error).into_response()),
        };
        let client_upgrade = hyper::upgrade::on(&mut request);
        let (mut parts, body) = request.into_parts();
        if let Some(host) = parts.headers.remove(header::HOST) {
            parts.headers.insert(ORIGINAL_HOST_HEADER, host);
        }
        for name in [header::EXPECT, header::TRANSFER_ENCODING] {
            parts.headers.remove(name);
        }
        parts.headers.insert("pindb-forward", HeaderValue::from_static("false"));
        let url = format!("{owner_url}{}", parts.uri.path_and_query().map_or("/", |path| path.as_str()));
        parts.uri = url.parse().map_err(|error| {
            CallError::not_applied(
                ErrorCode::NoOwner,
                format!("the owner's URL {owner_url:?} is invalid: {error}"),
            )
        })?;
        parts.version = Version::HTTP_11;
        let mut replacement = Box::pin(replacement);
        let reply = tokio::select! {
            biased;
            reply = self.0.load_full().request(Request::from_parts(parts, body)) => reply.map_err(convert_error)?,
            () = &mut replacement => return Err(CallError::unknown(ErrorCode::NoOwner, "the owner did not reply")),
        };
        let mut head = (reply.status(), reply.headers().clone());
        if reply.status() != StatusCode::SWITCHING_PROTOCOLS {
            // These describe the connection to the owner, and HTTP/2 forbids them.
            for name in [header::CONNECTION, header::TRANSFER_ENCODING] {
                head.1.remove(name);
            }
            let chunks = forward_chunks(reply.into_body().into_data_stream(), replacement);
            // The body holds the permit.
            let body = Body::from_stream(chunks.inspect(move |_| _ = &permit));
            // The client detects a truncated body by its Content-Length.
            return Ok((head.0, head.1, body).into_response());
        }
        tokio::spawn(async move {
            let (Ok(client), Ok(owner)) = (client_upgrade.await, hyper::upgrade::on(reply).await) else {
                return;
            };
            let client = MeteredStream::for_web_socket(TokioIo::new(client), node.memory.clone());
            let shutdown = node.connection_limits.shutdown.child_token();
            web_socket::forward_frames(client, TokioIo::new(owner), &shutdown, DRAIN_TIMEOUT, replacement)
                .await;
            drop(permit);
        });
        Ok(head.into_response())
    }
}

fn convert_error(error: ClientError) -> CallError {
    let outcome = if error.is_connect() { Outcome::NotApplied } else { Outcome::Unknown };
    let message = format!("cannot forward the request to the owner: {:#}", anyhow::Error::from(error));
    CallError { outcome, ..CallError::unknown(ErrorCode::NoOwner, message) }
}
