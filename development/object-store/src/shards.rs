//! The other servers that share the bucket.
//!
//! A request for one key is forwarded unchanged, so the key's shard verifies its signature. Listings and
//! bulk deletes are authenticated where they arrive, and then sent to the other shards as JSON.

use std::io;

use axum::body::Body;
use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::{HeaderValue, Request, Response};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use serde::Serialize;
use serde::de::DeserializeOwned;
use sha2::{Digest, Sha256};
use xxhash_rust::xxh3::xxh3_64;

use crate::ServerConfig;

pub const FORWARDED_HEADER: &str = "pindb-forwarded";

pub struct Shards {
    addresses: Vec<String>,
    local_index: usize,
    /// The bearer token of requests between shards. It differs if they disagree about the shard count.
    pub token: String,
    client: Client<HttpConnector, Body>,
}

impl Shards {
    pub fn new(config: &ServerConfig) -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let token_input = format!("shards:{}:{}", config.shards.len(), config.secret_access_key);
        Self {
            addresses: config.shards.clone(),
            local_index: config.shard_index,
            token: hex::encode(Sha256::digest(token_input)),
            client: Client::builder(TokioExecutor::new()).pool_timer(TokioTimer::new()).build(connector),
        }
    }

    /// Returns the address of the shard that stores `key`, or `None` if this server does.
    pub fn find_remote_address(&self, key: &str) -> Option<&str> {
        let index = xxh3_64(key.as_bytes()).checked_rem(self.addresses.len() as u64)? as usize;
        (index != self.local_index).then(|| self.addresses[index].as_str())
    }

    pub async fn forward_request(
        &self,
        address: &str,
        mut request: Request<Incoming>,
    ) -> io::Result<Response<Incoming>> {
        let path = request.uri().path_and_query().map_or("/", |path| path.as_str());
        *request.uri_mut() = format!("http://{address}{path}").parse().map_err(io::Error::other)?;
        request.headers_mut().insert(FORWARDED_HEADER, HeaderValue::from_static("true"));
        self.client.request(request.map(Body::new)).await.map_err(io::Error::other)
    }

    /// Posts `body` to `path` on every other shard, and fails unless all of them succeed.
    pub async fn broadcast<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> io::Result<Vec<T>> {
        let body = serde_json::to_vec(body)?;
        let remote_shards = self.addresses.iter().enumerate().filter(|(index, _)| *index != self.local_index);
        let requests: Vec<_> =
            remote_shards.map(|(_, address)| self.post_json(address, path, body.clone())).collect();
        futures::future::try_join_all(requests).await
    }

    async fn post_json<T: DeserializeOwned>(
        &self,
        address: &str,
        path: &str,
        body: Vec<u8>,
    ) -> io::Result<T> {
        let request = Request::post(format!("http://{address}{path}"))
            .header(AUTHORIZATION, format!("Bearer {}", self.token))
            .header(CONTENT_TYPE, "application/json")
            .body(Body::from(body))
            .map_err(io::Error::other)?;
        let response = self.client.request(request).await.map_err(io::Error::other)?;
        if !response.status().is_success() {
            return Err(io::Error::other(format!("shard {address} returned status {}", response.status())));
        }
        let body = response.into_body().collect().await.map_err(io::Error::other)?.to_bytes();
        Ok(serde_json::from_slice(&body)?)
    }
}
