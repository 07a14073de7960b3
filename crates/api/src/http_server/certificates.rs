//! The certificate of the client listeners, and the reloading of its files.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use arc_swap::ArcSwap;
use axum::http::Uri;
use pindb_client::{parse_certificates, strip_byte_order_marks};
use pindb_transport::{ClusterAuthority, IssuedCertificate};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use tokio_rustls::TlsAcceptor;

use crate::SecurityConfig;
use crate::owner_proxy::NODE_PROTOCOL;

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// Calls `load` now, and again after each change of the certificate's files, until the result is dropped. If a later
/// call fails, as it does between the replacement of the two files, the previous value stays.
pub(crate) fn load_on_certificate_change<T: Send + Sync + 'static>(
    config: &SecurityConfig,
    load: impl Fn() -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<Arc<ArcSwap<T>>> {
    let paths: Vec<PathBuf> =
        config.certificate_file.iter().chain(&config.private_key_file).cloned().collect();
    // A modification time would miss the exchange of a symbolic link, by which Kubernetes updates a secret.
    let read_files = move || Vec::from_iter(paths.iter().map(|path| std::fs::read(path).ok()));
    let mut contents = read_files();
    let value = Arc::new(ArcSwap::from_pointee(load()?));
    if !contents.is_empty() {
        let weak_value = Arc::downgrade(&value);
        std::thread::Builder::new().name("certificates".into()).spawn(move || {
            loop {
                std::thread::sleep(RELOAD_INTERVAL);
                let Some(value) = weak_value.upgrade() else { return };
                if std::mem::replace(&mut contents, read_files()) == contents {
                    continue;
                }
                match load() {
                    Ok(new_value) => value.store(Arc::new(new_value)),
                    Err(error) => {
                        tracing::warn!(error = format!("{error:#}"), "keeping the previous certificate");
                    }
                }
            }
        })?;
    }
    Ok(value)
}

pub(crate) fn read_certificate_file(path: &Path) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    let certificates = std::fs::read(path).map_err(pem::Error::Io).and_then(|pem| parse_certificates(&pem));
    certificates.context("cannot read security.certificate_file")
}

fn create_certified_key(certificate: IssuedCertificate) -> anyhow::Result<CertifiedKey> {
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    CertifiedKey::from_der(certificate.chain, certificate.private_key, &provider)
        .context("invalid security.certificate_file or security.private_key_file")
}

#[derive(Debug)]
struct CurrentCertificate {
    key: Arc<ArcSwap<CertifiedKey>>,
    /// For a client that offers [`NODE_PROTOCOL`].
    node_key: Option<Arc<CertifiedKey>>,
}

impl ResolvesServerCert for CurrentCertificate {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let is_node = hello.alpn().is_some_and(|mut protocols| protocols.any(|name| name == NODE_PROTOCOL));
        Some(self.node_key.clone().filter(|_| is_node).unwrap_or_else(|| self.key.load_full()))
    }
}

fn parse_host(url: &str) -> anyhow::Result<String> {
    let uri: Uri = url.parse().with_context(|| format!("the node's URL {url:?} is invalid"))?;
    let host = uri.host().with_context(|| format!("the node's URL {url:?} has no host"))?;
    Ok(host.trim_matches(['[', ']']).to_owned())
}

impl SecurityConfig {
    /// Reads `certificate_file` and `private_key_file`, which must match.
    pub(crate) fn load_certified_key(&self) -> anyhow::Result<CertifiedKey> {
        let (certificate_file, private_key_file) =
            (self.certificate_file.as_ref().zip(self.private_key_file.as_ref()))
                .context("set both security.certificate_file and security.private_key_file")?;
        create_certified_key(IssuedCertificate {
            chain: read_certificate_file(certificate_file)?,
            private_key: std::fs::read(private_key_file)
                .map_err(pem::Error::Io)
                .and_then(|pem| PrivateKeyDer::from_pem_slice(&strip_byte_order_marks(&pem)))
                .context("cannot read security.private_key_file")?,
        })
    }
}

/// With `serves_nodes`, other nodes get a certificate of `authority`, since `certificate_file` need not name the host of `url`.
pub fn create_tls_acceptor(
    config: &SecurityConfig,
    authority: &ClusterAuthority,
    url: &str,
    serves_nodes: bool,
) -> anyhow::Result<TlsAcceptor> {
    let names = [parse_host(url)?.as_str(), "localhost", "127.0.0.1"].map(String::from);
    let issued_key = Arc::new(create_certified_key(authority.issue_certificate(names.into())?)?);
    let key = match config.certificate_file {
        Some(_) => {
            let security = config.clone();
            load_on_certificate_change(config, move || security.load_certified_key())?
        }
        None => Arc::new(ArcSwap::new(issued_key.clone())),
    };
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let mut tls_config = rustls::ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(CurrentCertificate {
            key,
            node_key: serves_nodes.then_some(issued_key),
        }));
    tls_config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    Ok(Arc::new(tls_config).into())
}

#[cfg(test)]
mod tests {
    use base64::prelude::*;

    use super::*;
    use crate::OwnerProxy;

    fn write_pem_file(path: PathBuf, label: &str, content: &[u8]) -> Option<PathBuf> {
        let text =
            format!("-----BEGIN {label}-----\n{}\n-----END {label}-----\n", BASE64_STANDARD.encode(content));
        std::fs::write(&path, text).unwrap();
        Some(path)
    }

    fn create_config(
        directory: &Path,
        certificate: &[u8],
        private_key: &PrivateKeyDer<'_>,
    ) -> SecurityConfig {
        SecurityConfig {
            certificate_file: write_pem_file(directory.join("a"), "CERTIFICATE", certificate),
            private_key_file: write_pem_file(directory.join("b"), "PRIVATE KEY", private_key.secret_der()),
            ..Default::default()
        }
    }

    #[tokio::test]
    async fn node_is_reachable_although_its_certificate_lacks_the_host_of_its_url() {
        let directory = tempfile::tempdir().unwrap();
        let authority = ClusterAuthority::from_secret("0123456789abcdef").unwrap();
        let issued = authority.issue_certificate(vec!["shop.example".into()]).unwrap();
        let config = create_config(directory.path(), &issued.chain[0], &issued.private_key);
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("https://{}", listener.local_addr().unwrap());
        let (proxy, node_id) = (OwnerProxy::new(&config, &authority).unwrap(), "node-1".into());
        for serves_nodes in [true, false] {
            let acceptor = create_tls_acceptor(&config, &authority, &url, serves_nodes).unwrap();
            let accept_connection =
                async { acceptor.accept(listener.accept().await.unwrap().0).await.is_ok() };
            let (_, is_accepted) = tokio::join!(proxy.is_node_answering(&node_id, &url), accept_connection);
            assert_eq!(is_accepted, serves_nodes);
        }
    }

    #[test]
    fn listeners_and_forwarding_accept_the_same_certificates() {
        let directory = tempfile::tempdir().unwrap();
        let authority = ClusterAuthority::from_secret("0123456789abcdef").unwrap();
        let [issued, other] =
            [(); 2].map(|()| authority.issue_certificate(vec!["localhost".into()]).unwrap());
        for (private_key, expected_error) in
            [(&issued.private_key, None), (&other.private_key, Some("security.private_key_file"))]
        {
            let config = create_config(directory.path(), &issued.chain[0], private_key);
            for error in [
                create_tls_acceptor(&config, &authority, "https://localhost:7400", true).err(),
                OwnerProxy::new(&config, &authority).err(),
            ] {
                let message = error.map(|error| error.to_string());
                assert_eq!(message.is_some(), expected_error.is_some(), "{message:?}");
                assert!(message.unwrap_or_default().contains(expected_error.unwrap_or_default()));
            }
        }
    }
}
