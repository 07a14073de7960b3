//! Forwards whole HTTP exchanges to an entity's owner. It serves the routes whose bodies are streams, which
//! do not fit into the messages of [`crate::call_router`].

use anyhow::Context;
use axum::body::Body;
use axum::extract::Request;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures::StreamExt;
use hyper_util::rt::TokioIo;
use pindb_runtime::{CallError, ErrorCode, Outcome};
use pindb_transport::ClusterAuthority;
use reqwest::Certificate;

use crate::SecurityConfig;

const CONNECT_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(5);

pub(crate) struct OwnerProxy(reqwest::Client);

impl OwnerProxy {
    /// It trusts the system's authorities, the cluster's, and those in `security.certificate_file`.
    pub fn new(config: &SecurityConfig, authority: &ClusterAuthority) -> anyhow::Result<Self> {
        let mut certificates = Certificate::from_pem_bundle(authority.get_certificate_pem().as_bytes())?;
        // Without pooled connections, a dead owner fails the connect, which is known to have had no effect.
        let builder = reqwest::Client::builder()
            .no_proxy()
            .http1_only()
            .pool_max_idle_per_host(0)
            .connect_timeout(CONNECT_TIMEOUT);
        let builder = match &config.certificate_file {
            None => builder.tls_certs_only(certificates),
            Some(path) => {
                let pem = std::fs::read(path).context("cannot read security.certificate_file")?;
                certificates.extend(Certificate::from_pem_bundle(&pem)?);
                builder.tls_certs_merge(certificates)
            }
        };
        Ok(Self(builder.build()?))
    }

    /// The exchange is cut off when `replacement` completes, since a paused owner would never end it.
    pub async fn forward_exchange(
        &self,
        owner_url: &str,
        mut request: Request,
        replacement: impl Future<Output = ()> + Send + 'static,
    ) -> Result<Response, CallError> {
        let client_upgrade = hyper::upgrade::on(&mut request);
        let (mut parts, body) = request.into_parts();
        for name in [header::HOST, header::EXPECT, header::TRANSFER_ENCODING] {
            parts.headers.remove(name);
        }
        parts.headers.insert("pindb-forward", HeaderValue::from_static("false"));
        let url = format!("{owner_url}{}", parts.uri.path_and_query().map_or("/", |path| path.as_str()));
        let request = self.0.request(parts.method, url).headers(parts.headers);
        let mut replacement = Box::pin(replacement);
        let reply = tokio::select! {
            reply = request.body(reqwest::Body::wrap_stream(body.into_data_stream())).send() => reply.map_err(convert_error)?,
            () = &mut replacement => return Err(CallError::unknown(ErrorCode::NoOwner, "the owner did not reply")),
        };
        let head = (reply.status(), reply.headers().clone());
        if reply.status() != StatusCode::SWITCHING_PROTOCOLS {
            // The client detects a truncated body by its Content-Length.
            return Ok((head.0, head.1, Body::from_stream(reply.bytes_stream().take_until(replacement)))
                .into_response());
        }
        let copy_bytes = async move {
            let (mut client, mut owner) = (TokioIo::new(client_upgrade.await?), reply.upgrade().await?);
            anyhow::Ok(tokio::io::copy_bidirectional(&mut client, &mut owner).await?)
        };
        tokio::spawn(futures::future::select(Box::pin(copy_bytes), replacement));
        Ok(head.into_response())
    }
}

fn convert_error(error: reqwest::Error) -> CallError {
    let outcome = if error.is_connect() { Outcome::NotApplied } else { Outcome::Unknown };
    let message = format!("cannot forward the request to the owner: {:#}", anyhow::Error::from(error));
    CallError { outcome, ..CallError::unknown(ErrorCode::NoOwner, message) }
}
