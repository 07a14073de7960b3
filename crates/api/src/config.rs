//! The `http` and `security` sections of a node's configuration.

use std::net::SocketAddr;
use std::path::PathBuf;

use pindb_runtime::{CallError, ErrorCode};
use pindb_transport::{CertificateError, ClusterAuthority, TlsMode};
use serde::{Deserialize, Serialize};

use crate::Secret;
use crate::cors::AllowedOrigin;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HttpConfig {
    /// The largest request body, database imports aside.
    pub max_body_mib: usize,
    /// The number of client connections, past which new ones are closed. At most three quarters of the limit on open files, and what `node.memory_mib` allows.
    pub max_connections: usize,
    /// The time in which a client must send its first request, and each request's body.
    pub read_timeout_ms: u64,
    /// The time after which a connection is closed if it is unused or does not read its responses.
    pub idle_timeout_ms: u64,
    /// The deadline of a request without a `Pindb-Timeout-Ms` header.
    pub default_timeout_ms: u64,
    /// A call or SQL batch that takes this long is logged, with the time of each phase.
    pub slow_request_ms: u64,
    /// The origins whose web pages may send requests, such as `["https://www.example.com"]`. `["*"]` allows all.
    pub cors_origins: Vec<AllowedOrigin>,
    /// The address at which a host serves the application's default export to anyone, without a token.
    pub public_listen: Option<SocketAddr>,
    /// The public requests whose code may be in progress. One address gets at most half.
    pub public_max_requests: usize,
    /// The largest body of a public request.
    pub public_max_body_mib: usize,
    /// The time in which the default export must return a response.
    pub public_timeout_ms: u64,
}

impl Default for HttpConfig {
    fn default() -> Self {
        Self {
            max_body_mib: 16,
            max_connections: 50_000,
            read_timeout_ms: 20_000,
            idle_timeout_ms: 300_000,
            default_timeout_ms: 30_000,
            slow_request_ms: 1_000,
            cors_origins: Vec::new(),
            public_listen: None,
            public_max_requests: 4_096,
            public_max_body_mib: 100,
            public_timeout_ms: 100_000,
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SecurityConfig {
    /// Authenticates nodes to each other, and encrypts the application's secrets.
    pub cluster_secret: Secret,
    /// Another cluster secret that the node accepts. It is set only while the cluster secret is being rotated.
    pub secondary_cluster_secret: Secret,
    /// A bearer token with every permission. It is revoked by changing or removing it on every node.
    pub admin_token: Secret,
    /// Whether clients use TLS: `auto` (unless `node.listen` is a loopback address), `always` or `never`.
    pub client_tls: TlsMode,
    /// Whether traffic between nodes is encrypted: `auto` (except on loopback), `always` or `never`.
    pub peer_tls: TlsMode,
    /// A PEM certificate chain for the HTTP API. By default the cluster's own authority issues one.
    pub certificate_file: Option<PathBuf>,
    /// The PEM private key of `certificate_file`.
    pub private_key_file: Option<PathBuf>,
}

impl SecurityConfig {
    pub fn get_secondary_secret(&self) -> Option<&Secret> {
        Some(&self.secondary_cluster_secret).filter(|secret| !secret.expose().is_empty())
    }

    pub fn list_cluster_secrets(&self) -> impl Iterator<Item = &Secret> {
        std::iter::once(&self.cluster_secret).chain(self.get_secondary_secret())
    }

    pub(crate) fn decrypt_secret(&self, name: &str, encrypted: &str) -> Result<String, CallError> {
        let value = self.list_cluster_secrets().find_map(|secret| secret.decrypt_text(name, encrypted));
        value.ok_or_else(|| {
            CallError::not_applied(ErrorCode::Internal, format!("cannot decrypt the secret {name}"))
        })
    }

    pub fn create_authority(&self) -> Result<ClusterAuthority, CertificateError> {
        let authority = ClusterAuthority::from_secret(self.cluster_secret.expose())?;
        match self.get_secondary_secret() {
            Some(secret) => authority.with_secondary_secret(secret.expose()),
            None => Ok(authority),
        }
    }
}
