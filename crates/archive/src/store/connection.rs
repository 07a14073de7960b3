//! The S3 client and the `object_store` section of a node's configuration.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use object_store::aws::AmazonS3Builder;
use object_store::client::{DnsFuture, DnsResolver, ReqwestConnector};
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, ObjectStore, RetryConfig};
use pindb_executor::{CLUSTER_RESOLVER, SystemEnvironment};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

use super::credentials::{CredentialSource, RetainingProvider};
use super::listing_check::ListingCheckConnector;
use crate::error::{ArchiveError, Result};
use crate::{ConvertingStore, ReplicatedStore, TransferReport};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ObjectStoreConfig {
    /// The URL of an S3-compatible service, such as `https://s3.us-east-1.amazonaws.com`.
    pub endpoint: String,
    /// The name of an existing bucket.
    pub bucket: String,
    /// The key prefix of every object of the cluster.
    pub prefix: String,
    /// The region that requests are signed for.
    pub region: String,
    /// The only source of credentials: `static` for the two keys below, or `instance`, `container` or `web-identity` for
    /// [temporary credentials](deployment.md#temporary-credentials).
    pub credentials: CredentialSource,
    /// The access key.
    pub access_key_id: String,
    /// The secret of the access key.
    pub secret_access_key: String,
    /// The token of temporary keys that a command has taken from its environment. It is never stored.
    #[serde(skip)]
    pub session_token: Option<String>,
    /// The random id of a set of [three buckets](three-buckets.md), which `pindb cluster init` generates.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bucket_set_id: Option<String>,
    /// Whether this section's bucket holds the cluster alone until a [conversion](three-buckets.md#convert-a-cluster).
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub converts_first_bucket: bool,
    /// A section with the keys `endpoint` to `secret_access_key`, for the second of three buckets.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub second: Option<Box<Self>>,
    /// The same for the third bucket.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub third: Option<Box<Self>>,
}

impl Default for ObjectStoreConfig {
    fn default() -> Self {
        Self {
            endpoint: String::new(),
            bucket: String::new(),
            prefix: String::new(),
            region: "us-east-1".into(),
            credentials: CredentialSource::Static,
            access_key_id: String::new(),
            secret_access_key: String::new(),
            session_token: None,
            bucket_set_id: None,
            converts_first_bucket: false,
            second: None,
            third: None,
        }
    }
}

impl fmt::Debug for ObjectStoreConfig {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("ObjectStoreConfig")
            .field("endpoint", &self.endpoint)
            .field("bucket", &self.bucket)
            .field("prefix", &self.prefix)
            .field("region", &self.region)
            .field("credentials", &self.credentials)
            .field("second", &self.second)
            .field("third", &self.third)
            .finish_non_exhaustive()
    }
}

type Client = Arc<dyn ObjectStore>;

/// Shuffles the addresses, which spreads connections over the object store's servers.
#[derive(Debug)]
struct EndpointResolver;

impl DnsResolver for EndpointResolver {
    fn resolve(&self, host: &str) -> DnsFuture {
        let host = host.to_owned();
        Box::pin(async move {
            let mut addresses = CLUSTER_RESOLVER.resolve_host(&host).await?;
            addresses.shuffle(&mut rand::rng());
            Ok(addresses.iter().map(|address| address.ip()).collect())
        })
    }
}

impl ObjectStoreConfig {
    /// The endpoint, bucket and prefix as one URL, which ends with a slash.
    pub fn format_url(&self) -> String {
        let parts = [&self.endpoint, &self.bucket, &self.prefix].map(|part| part.trim_matches('/'));
        parts.into_iter().filter(|part| !part.is_empty()).flat_map(|part| [part, "/"]).collect()
    }

    /// The bucket and prefix, which unlike the endpoint are the same for every client. For three buckets it is the set's
    /// id, which a replacement keeps. Around a conversion it stays the first bucket's, since nodes then differ.
    pub fn format_location(&self) -> String {
        match &self.bucket_set_id {
            Some(set_id) if !self.converts_first_bucket => format!("bucket set {set_id}"),
            _ => format!("{}/{}", self.bucket.trim_matches('/'), self.prefix.trim_matches('/')),
        }
    }

    /// This section's own bucket, followed by the other two if there are three.
    pub fn iter_buckets(&self) -> impl Iterator<Item = &Self> {
        [Some(self), self.second.as_deref(), self.third.as_deref()].into_iter().flatten()
    }

    /// Returns the set's id and a client from `connect_bucket` for each of its buckets, or `None` for a single bucket.
    pub fn connect_buckets(
        &self,
        connect_bucket: impl Fn(&Self) -> Result<Client>,
    ) -> Result<Option<(&str, [Client; 3])>> {
        let reject = |problem: &str| Err(ArchiveError::Invalid(problem.into()));
        let (set_id, second, third) = match (&self.bucket_set_id, &self.second, &self.third) {
            (None, None, None) if self.converts_first_bucket => {
                return reject(
                    "object_store.converts_first_bucket needs object_store.bucket_set_id, object_store.second and object_store.third",
                );
            }
            (None, None, None) => return Ok(None),
            (Some(set_id), Some(second), Some(third)) => (set_id, second, third),
            _ => {
                return reject(
                    "set all of object_store.bucket_set_id, object_store.second and object_store.third, or none of them",
                );
            }
        };
        if [second, third].iter().any(|other| {
            other.bucket_set_id.is_some() || other.converts_first_bucket || other.iter_buckets().count() > 1
        }) {
            return reject(
                "object_store.second and object_store.third cannot have bucket_set_id, converts_first_bucket, second or third",
            );
        }
        let urls = [self, second, third].map(Self::format_url);
        if (0..3).any(|index| urls.iter().filter(|url| url.starts_with(&urls[index])).count() > 1) {
            return reject(&format!("the three buckets must not overlap, but they are {}", urls.join(", ")));
        }
        let connect_other = |name: &str, config| {
            connect_bucket(config).map_err(|error| {
                ArchiveError::Invalid(
                    error.to_string().replace("object_store.", &format!("object_store.{name}.")),
                )
            })
        };
        Ok(Some((
            set_id,
            [connect_bucket(self)?, connect_other("second", second)?, connect_other("third", third)?],
        )))
    }

    fn connect_bucket(&self) -> Result<Client> {
        self.connect_with(self.create_builder()?)
    }

    /// Sets `bucket_set_id` to the id in the markers of the three buckets, or to a new one if they have no marker.
    pub async fn select_bucket_set_id(&mut self) -> Result<()> {
        self.bucket_set_id = Some(format!("{:016x}", rand::random::<u64>()));
        if let Some(store) = self.connect_replicated_store()?
            && let Some(set_id) = store.read_set_id().await?
        {
            self.bucket_set_id = Some(set_id);
        }
        Ok(())
    }

    /// Runs [`ReplicatedStore::initialize_buckets`] if there are three buckets.
    pub async fn initialize_buckets(&self) -> Result<()> {
        match self.connect_replicated_store()? {
            Some(store) => store.initialize_buckets().await,
            None => Ok(()),
        }
    }

    /// Runs [`ReplicatedStore::replace_bucket`].
    pub async fn replace_bucket(
        &self,
        index: usize,
        report_progress: impl Fn(&TransferReport) + Sync,
    ) -> Result<Option<TransferReport>> {
        let store = self.connect_replicated_store()?.ok_or_else(|| {
            ArchiveError::Invalid(
                "object_store.bucket_set_id is not set; only one of three buckets can be replaced".into(),
            )
        })?;
        store.replace_bucket(index, store.check_capabilities(index), report_progress).await
    }

    /// Returns `None` for a single bucket.
    pub fn connect_replicated_store(&self) -> Result<Option<ReplicatedStore>> {
        let buckets = self.connect_buckets(Self::connect_bucket)?;
        Ok(buckets.map(|(set_id, clients)| {
            ReplicatedStore::new(clients, set_id, Arc::new(SystemEnvironment::default()))
        }))
    }

    /// The configured client of this section's own bucket, for a caller that adjusts it before `connect_with`.
    pub fn create_builder(&self) -> Result<AmazonS3Builder> {
        let is_static = self.credentials == CredentialSource::Static;
        for (key, value, is_required) in [
            ("endpoint", &self.endpoint, true),
            ("bucket", &self.bucket, true),
            ("access_key_id", &self.access_key_id, is_static),
            ("secret_access_key", &self.secret_access_key, is_static),
        ] {
            let problem = match (is_required, value.is_empty()) {
                (true, true) => "is not set",
                (false, false) => "is set, but object_store.credentials is not \"static\"",
                _ => continue,
            };
            return Err(ArchiveError::Invalid(format!("object_store.{key} {problem}")));
        }
        // The client puts the name into the URL's path without escaping it.
        let is_name_character =
            |character: char| character.is_ascii_alphanumeric() || "-._:".contains(character);
        if !self.bucket.chars().all(is_name_character) {
            return Err(ArchiveError::Invalid(format!(
                "the bucket name {:?} may contain only letters, digits and the characters -._: (a path within the \
                 bucket belongs in the prefix)",
                self.bucket
            )));
        }
        if matches!(self.bucket.as_str(), "." | "..") {
            return Err(ArchiveError::Invalid(format!(
                "the bucket name {:?} is invalid, since a URL treats it as a relative path",
                self.bucket
            )));
        }
        let client_options = ClientOptions::new()
            .with_allow_http(true)
            .with_dns_resolver(Arc::new(EndpointResolver))
            .with_connect_timeout(Duration::from_secs(3))
            .with_pool_max_idle_per_host(16)
            .with_pool_idle_timeout(Duration::from_secs(15))
            .with_timeout_disabled();
        let mut builder = AmazonS3Builder::new()
            .with_client_options(client_options)
            .with_http_connector(ListingCheckConnector(ReqwestConnector::default()))
            // The archive applies its own timeouts and retries, since a conditional put needs a read in between.
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
            // A bucket with a default Object Lock retention requires a checksum. The signature needs this one anyway.
            .with_checksum_algorithm(object_store::aws::Checksum::SHA256)
            .with_endpoint(&self.endpoint)
            .with_bucket_name(&self.bucket)
            .with_region(&self.region);
        if is_static {
            builder = builder
                .with_access_key_id(&self.access_key_id)
                .with_secret_access_key(&self.secret_access_key);
            if let Some(token) = &self.session_token {
                builder = builder.with_token(token);
            }
        }
        self.credentials.apply_variables(builder)
    }

    /// Builds the client and confines it to `prefix`.
    pub fn connect_with(&self, mut builder: AmazonS3Builder) -> Result<Arc<dyn ObjectStore>> {
        let build_client = |builder: AmazonS3Builder| {
            builder.build().map_err(|error| ArchiveError::Invalid(error.to_string()))
        };
        if self.credentials != CredentialSource::Static {
            let source = build_client(builder.clone())?.credentials().clone();
            builder = builder.with_credentials(Arc::new(RetainingProvider::new(source)));
        }
        Ok(Arc::new(PrefixStore::new(build_client(builder)?, self.prefix.as_str())))
    }
}

/// Creates a client. It sends no request.
pub fn connect_object_store(config: &ObjectStoreConfig) -> Result<Arc<dyn ObjectStore>> {
    match config.connect_replicated_store()? {
        Some(store) if config.converts_first_bucket => Ok(Arc::new(ConvertingStore::new(store))),
        Some(store) => Ok(Arc::new(store)),
        None => config.connect_bucket(),
    }
}
