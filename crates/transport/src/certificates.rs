//! The cluster's certificate authority, whose key is derived from the cluster secret.
//!
//! Every node can therefore issue its own certificates at start-up, and no certificate files are distributed.

use std::sync::Arc;

use aws_lc_rs::hmac;
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa, KeyPair,
    KeyUsagePurpose,
};
use rustls::RootCertStore;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

/// The DER of a PKCS #8 P-256 private key, up to its 32-byte scalar.
const P256_KEY_PREFIX: &[u8] =
    b"\x30\x41\x02\x01\x00\x30\x13\x06\x07\x2a\x86\x48\xce\x3d\x02\x01\x06\x08\x2a\x86\
    \x48\xce\x3d\x03\x01\x07\x04\x27\x30\x25\x02\x01\x01\x04\x20";

#[derive(Debug, thiserror::Error)]
pub enum CertificateError {
    #[error("cannot create a certificate: {0}")]
    Issue(#[from] rcgen::Error),
    #[error("cannot configure TLS: {0}")]
    Tls(#[from] rustls::Error),
    #[error("cannot configure client certificate verification: {0}")]
    Verifier(#[from] rustls::server::VerifierBuilderError),
}

pub struct ClusterAuthority {
    issuer: CertifiedIssuer<'static, KeyPair>,
    /// Trusted too, while the cluster secret is being rotated.
    secondary_issuer: Option<CertifiedIssuer<'static, KeyPair>>,
}

pub struct IssuedCertificate {
    pub chain: Vec<CertificateDer<'static>>,
    pub private_key: PrivateKeyDer<'static>,
}

impl ClusterAuthority {
    pub fn from_secret(cluster_secret: &str) -> Result<Self, CertificateError> {
        let secret_key = hmac::Key::new(hmac::HMAC_SHA256, cluster_secret.as_bytes());
        let scalar = hmac::sign(&secret_key, b"pindb certificate authority, version 1");
        let key = KeyPair::try_from([P256_KEY_PREFIX, scalar.as_ref()].concat())?;
        let mut parameters = CertificateParams::default();
        parameters.distinguished_name.push(DnType::CommonName, "pindb cluster authority");
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        Ok(Self { issuer: CertifiedIssuer::self_signed(parameters, key)?, secondary_issuer: None })
    }

    /// Also trusts the certificates of nodes whose cluster secret is `secondary_secret`.
    pub fn with_secondary_secret(self, secondary_secret: &str) -> Result<Self, CertificateError> {
        Ok(Self { secondary_issuer: Some(Self::from_secret(secondary_secret)?.issuer), ..self })
    }

    fn list_trusted_issuers(&self) -> impl Iterator<Item = &CertifiedIssuer<'static, KeyPair>> {
        std::iter::once(&self.issuer).chain(&self.secondary_issuer)
    }

    /// The certificates that clients trust, in PEM.
    pub fn get_certificate_pem(&self) -> String {
        self.list_trusted_issuers().map(CertifiedIssuer::pem).collect()
    }

    /// Issues a server and client certificate, with a new key, for DNS names or IP addresses.
    pub fn issue_certificate(&self, host_names: Vec<String>) -> Result<IssuedCertificate, CertificateError> {
        let key = KeyPair::generate()?;
        let mut parameters = CertificateParams::new(host_names)?;
        parameters.distinguished_name.push(DnType::CommonName, "pindb node");
        parameters.use_authority_key_identifier_extension = true;
        parameters.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let certificate = parameters.signed_by(&key, &self.issuer)?;
        Ok(IssuedCertificate {
            chain: vec![certificate.into()],
            private_key: PrivateKeyDer::Pkcs8(key.serialize_der().into()),
        })
    }

    pub(crate) fn create_root_store(&self) -> Result<Arc<RootCertStore>, CertificateError> {
        let mut roots = RootCertStore::empty();
        self.list_trusted_issuers().try_for_each(|issuer| roots.add(issuer.der().clone()))?;
        Ok(Arc::new(roots))
    }
}
