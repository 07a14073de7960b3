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
struct CurrentCertificate(Arc<ArcSwap<CertifiedKey>>);

impl ResolvesServerCert for CurrentCertificate {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.0.load_full())
    }
}

pub fn create_tls_acceptor(
    config: &SecurityConfig,
    authority: &ClusterAuthority,
    url: &str,
) -> anyhow::Result<TlsAcceptor> {
    let key = match (config.certificate_file.clone(), config.private_key_file.clone()) {
        (Some(certificate_file), Some(private_key_file)) => load_on_certificate_change(config, move || {
            create_certified_key(IssuedCertificate {
                chain: read_certificate_file(&certificate_file)?,
                private_key: std::fs::read(&private_key_file)
                    .map_err(pem::Error::Io)
                    .and_then(|pem| PrivateKeyDer::from_pem_slice(&strip_byte_order_marks(&pem)))
                    .context("cannot read security.private_key_file")?,
            })
        })?,
        _ => {
            let uri: Uri = url.parse().with_context(|| format!("the node's URL {url:?} is invalid"))?;
            let host = uri.host().with_context(|| format!("the node's URL {url:?} has no host"))?;
            let names = [host.trim_matches(['[', ']']), "localhost", "127.0.0.1"].map(String::from);
            Arc::new(ArcSwap::from_pointee(create_certified_key(authority.issue_certificate(names.into())?)?))
        }
    };
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let mut tls_config = rustls::ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(CurrentCertificate(key)));
    tls_config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    Ok(Arc::new(tls_config).into())
}
