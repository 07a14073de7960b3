//! Reads and verifies TLS certificates. Nodes use this too, for their own certificates and to reach each other.

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{CertificateError, DigitallySignedStruct, Error, SignatureScheme};

/// The PEM parser skips a section that follows a byte order mark. Concatenated files can have one before each section.
/// They can also lack the line break between two sections, with the same effect.
pub fn strip_byte_order_marks(pem: &[u8]) -> Vec<u8> {
    String::from_utf8_lossy(pem)
        .replace('\u{feff}', "")
        .replace("----------BEGIN", "-----\n-----BEGIN")
        .into()
}

pub fn parse_certificates(pem: &[u8]) -> Result<Vec<CertificateDer<'static>>, pem::Error> {
    CertificateDer::pem_slice_iter(&strip_byte_order_marks(pem)).collect()
}

/// Also accepts a server that presents one of `trusted_certificates` itself although it has `CA:TRUE`, as the result of
/// `openssl req -x509` does. OpenSSL accepts that too.
#[derive(Debug)]
pub struct DirectTrustVerifier {
    pub chain_verifier: Arc<dyn ServerCertVerifier>,
    pub trusted_certificates: Vec<CertificateDer<'static>>,
}

impl ServerCertVerifier for DirectTrustVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        server_name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        match self.chain_verifier.verify_server_cert(
            certificate,
            intermediates,
            server_name,
            ocsp_response,
            now,
        ) {
            // webpki has checked the validity period before it reports this error.
            Err(Error::InvalidCertificate(CertificateError::Other(error)))
                if matches!(error.0.downcast_ref(), Some(webpki::Error::CaUsedAsEndEntity))
                    && self.trusted_certificates.iter().any(|trusted| trusted == certificate) =>
            {
                rustls::client::verify_server_name(&certificate.try_into()?, server_name)?;
                Ok(ServerCertVerified::assertion())
            }
            result => result,
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.chain_verifier.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.chain_verifier.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.chain_verifier.supported_verify_schemes()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rcgen::{BasicConstraints, CertificateParams, IsCa, KeyPair};
    use rustls::client::WebPkiServerVerifier;

    use super::*;

    fn create_authority_pem(key: &KeyPair) -> String {
        let mut parameters = CertificateParams::new(["localhost".to_owned()]).unwrap();
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        parameters.self_signed(key).unwrap().pem()
    }

    #[test]
    fn byte_order_marks_hide_no_certificate() {
        let pem = create_authority_pem(&KeyPair::generate().unwrap()).replace('\n', "\r\n");
        assert_eq!(parse_certificates(format!("\u{feff}{pem}").repeat(2).as_bytes()).unwrap().len(), 2);
    }

    #[test]
    fn a_missing_line_break_hides_no_certificate() {
        let pem = create_authority_pem(&KeyPair::generate().unwrap());
        for prefix in ["", "\u{feff}"] {
            assert_eq!(
                parse_certificates(format!("{prefix}{}", pem.trim_end()).repeat(3).as_bytes()).unwrap().len(),
                3
            );
        }
    }

    #[test]
    fn a_server_can_present_an_authority_only_if_it_is_trusted_current_and_has_the_name() {
        let [trusted, untrusted] = [(); 2].map(|()| {
            parse_certificates(create_authority_pem(&KeyPair::generate().unwrap()).as_bytes())
                .unwrap()
                .remove(0)
        });
        let mut roots = rustls::RootCertStore::empty();
        roots.add(trusted.clone()).unwrap();
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let chain_verifier =
            WebPkiServerVerifier::builder_with_provider(roots.into(), provider).build().unwrap();
        let verifier = DirectTrustVerifier { chain_verifier, trusted_certificates: vec![trusted.clone()] };
        let is_accepted = |certificate, name: &str, time_s| {
            let time = UnixTime::since_unix_epoch(Duration::from_secs(time_s));
            verifier.verify_server_cert(certificate, &[], &name.try_into().unwrap(), &[], time).is_ok()
        };
        // rcgen's default validity period is from 1975 to 4096.
        assert!(is_accepted(&trusted, "localhost", 1 << 31));
        assert!(!is_accepted(&untrusted, "localhost", 1 << 31));
        assert!(!is_accepted(&trusted, "other", 1 << 31));
        assert!(!is_accepted(&trusted, "localhost", 0));
        assert!(!is_accepted(&trusted, "localhost", 1 << 40));
    }
}
