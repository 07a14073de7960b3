//! Ties a bucket, a cluster secret and a data directory together, so that a node never mixes two clusters, or two
//! copies of one cluster's bucket.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{bail, ensure};
pub(crate) use pindb_api::IDENTITY_PATH;
use pindb_api::{Permissions, Scope, create_token, revoke_all_tokens};
use pindb_archive::{Archive, ArchiveError, UpdateError};
use pindb_cluster::{read_boot_version, record_boot};
use pindb_protocol::{NodeInstance, ProtocolVersion};
use serde::{Deserialize, Serialize};

use crate::bucket_probe::BucketProbe;
use crate::conversion::{ConversionTarget, check_conversion_target};
use crate::data_directory::{DiskIdentity, LastBoot, read_record, write_record};
use crate::stopped_upgrade::raise_to_minimum_version;
use crate::supersession::check_supersession;
use crate::{NodeConfig, Secret, SecurityConfig};

const MAX_BUCKET_URL_COUNT: usize = 16;
const PROBED_NODE_COUNT: usize = 3;
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct BucketIdentity {
    /// The lowest protocol version with which a node may start.
    pub format_version: ProtocolVersion,
    pub cluster_id: String,
    pub secret_fingerprint: String,
    /// The cluster secrets that rotations have replaced. None becomes the cluster's secret again.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub retired_fingerprints: BTreeSet<String>,
    /// The version whose formats and messages the nodes may use. It is at most `format_version`.
    #[serde(default)]
    pub protocol_version: ProtocolVersion,
    /// Present while no node may start on the bucket.
    pub copy_state: Option<CopyState>,
    /// Identifies the latest run of a backup or a fork. Earlier runs stop once it has changed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub copy_nonce: Option<u64>,
    /// Whether this is a backup that no delivery of a message between entities crosses. See [`crate::message_cut`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_message_cut: bool,
    /// The bucket and prefix on which a node started last. Anywhere else, this object is a copy.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub location: Option<String>,
    /// The latest URLs of the bucket with which nodes have started. No copy has one of them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub bucket_urls: Vec<String>,
    /// The number of forks from which this cluster descends. Absent in a cluster that is no fork, or that a version
    /// before 0.5.0 has forked. Those versions send no messages between entities, whose order depends on it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fork_count: Option<u32>,
    /// The set to which a conversion moves the cluster, or has moved it. No node may start without that set.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub conversion: Option<ConversionTarget>,
    /// The earlier values of `conversion`. Their buckets have markers, so no other buckets may get one of their ids.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub abandoned_conversions: Vec<ConversionTarget>,
    /// Whether `abandoned_conversions` is complete. Version 0.5.0 records none, and drops both fields.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_all_conversions: bool,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum CopyState {
    IncompleteBackup,
    Backup,
    /// A fork to the cluster secret with this fingerprint has begun.
    IncompleteFork {
        secret_fingerprint: String,
    },
}

impl BucketIdentity {
    pub fn generate(cluster_secret: &Secret) -> Self {
        Self {
            format_version: ProtocolVersion::CURRENT,
            cluster_id: hex::encode(rand::random::<[u8; 8]>()),
            secret_fingerprint: cluster_secret.compute_fingerprint(),
            retired_fingerprints: BTreeSet::new(),
            protocol_version: ProtocolVersion::CURRENT,
            copy_state: None,
            copy_nonce: None,
            is_message_cut: false,
            location: None,
            bucket_urls: Vec::new(),
            fork_count: None,
            conversion: None,
            abandoned_conversions: Vec::new(),
            has_all_conversions: false,
        }
    }

    /// Returns `new_identity` as the identity of a fork of this cluster.
    pub fn derive_fork(&self, new_identity: &Self) -> Self {
        Self { fork_count: Some(self.fork_count.unwrap_or(0) + 1), ..new_identity.clone() }
    }

    /// Also raises `format_version`, since a node of version 1 ignores `copy_state`.
    pub fn set_copy_state(&mut self, state: CopyState) {
        self.format_version = self.format_version.max(ProtocolVersion::V2);
        self.copy_state = Some(state);
        self.copy_nonce = Some(rand::random());
    }

    pub fn has_secret(&self, cluster_secret: &Secret) -> bool {
        self.secret_fingerprint == cluster_secret.compute_fingerprint()
    }

    pub fn has_retired(&self, cluster_secret: &Secret) -> bool {
        self.retired_fingerprints.contains(&cluster_secret.compute_fingerprint())
    }

    fn check_format_version(&self) -> anyhow::Result<()> {
        ensure!(
            self.format_version <= ProtocolVersion::CURRENT,
            "the bucket has format version {}, but this build reads up to version {}; upgrade pindb",
            self.format_version,
            ProtocolVersion::CURRENT
        );
        Ok(())
    }

    /// Checks that this build can read the bucket, and that `security` is the configuration of its cluster.
    pub fn check_access(&self, security: &SecurityConfig) -> anyhow::Result<()> {
        self.check_format_version()?;
        ensure!(
            security.list_cluster_secrets().any(|secret| self.has_secret(secret)),
            "the bucket holds cluster {}, which has another security.cluster_secret",
            self.cluster_id
        );
        Ok(())
    }
}

pub(crate) async fn read_identity(archive: &Archive) -> Result<Option<BucketIdentity>, ArchiveError> {
    archive.read_manifest(IDENTITY_PATH).await
}

/// Fails if a later release may have written the bucket, whose formats this build would report as damage.
pub async fn check_bucket_version(archive: &Archive) -> anyhow::Result<()> {
    match read_identity(archive).await {
        Ok(Some(identity)) => identity.check_format_version(),
        Err(error @ ArchiveError::Invalid(_)) => Err(error.into()),
        // The entities can be read without the identity.
        Ok(None) | Err(_) => Ok(()),
    }
}

pub(crate) async fn update_identity(
    archive: &Archive,
    update: impl Fn(&mut BucketIdentity),
) -> Result<BucketIdentity, ArchiveError> {
    let change = |current: &BucketIdentity| {
        let mut identity = current.clone();
        update(&mut identity);
        Ok::<_, Infallible>(identity)
    };
    archive.update_manifest(IDENTITY_PATH, change).await.map_err(|UpdateError::Archive(error)| error)
}

/// Creates a cluster's state in an unused bucket, and returns a revocable token with the `admin` scope. It
/// completes an earlier call with the same `cluster_secret`, unless a node has started since.
pub async fn initialize_bucket(archive: &Archive, cluster_secret: &Secret) -> anyhow::Result<String> {
    archive.check_object_store().await?;
    let identity = BucketIdentity::generate(cluster_secret);
    let stored = create_identity(archive, identity.clone()).await?;
    if stored != identity {
        ensure!(
            stored.has_secret(cluster_secret) && stored.location.is_none(),
            "the bucket already holds cluster {}; use another bucket or prefix",
            stored.cluster_id
        );
        // The earlier call may have created a token that was not saved.
        revoke_all_tokens(archive).await?;
    }
    create_admin_token(archive).await
}

/// Returns the bucket's identity, which is `identity` unless the bucket had one.
async fn create_identity(archive: &Archive, identity: BucketIdentity) -> anyhow::Result<BucketIdentity> {
    // A cluster's identity is written before its partitions, so the read must follow the listing.
    ensure!(
        archive.list_root_partitions().await?.is_empty() || read_identity(archive).await?.is_some(),
        "the bucket has partitions but no object {IDENTITY_PATH:?}; it may be an incomplete copy"
    );
    Ok(archive.create_manifest(IDENTITY_PATH, identity).await?)
}

pub(crate) async fn create_admin_token(archive: &Archive) -> anyhow::Result<String> {
    let permissions = Permissions { scopes: vec![Scope::Admin], ..Permissions::default() };
    Ok(create_token(archive, "admin", &permissions).await?)
}

/// Whether the last process with this data directory started on the configured bucket.
pub(crate) fn has_used_bucket(config: &NodeConfig) -> anyhow::Result<bool> {
    let last_boot: Option<LastBoot> = read_record(&config.node.data_directory)?;
    Ok(last_boot.is_some_and(|last_boot| last_boot.bucket_url == config.object_store.format_url()))
}

/// Checks that the bucket, the secret and the data directory belong together, and records the boot id of `instance`
/// in both. Returns the bucket's identity. The first node on an unused bucket creates the cluster.
pub(crate) async fn register_process(
    archive: &Archive,
    config: &NodeConfig,
    instance: &NodeInstance,
    peer_address: &str,
) -> anyhow::Result<BucketIdentity> {
    let (directory, bucket_url) = (&config.node.data_directory, config.object_store.format_url());
    let disk: Option<DiskIdentity> = read_record(directory)?;
    let mut bucket = verify_cluster(archive, config, disk.as_ref()).await?;
    let last_boot: Option<LastBoot> = read_record(directory)?;
    if let Some(last_boot) = &last_boot {
        let is_recorded = match read_boot_version(archive, &last_boot.instance).await {
            // A damaged record still shows that this bucket has the boot id.
            Err(ArchiveError::Corrupt(problem))
                if problem.contains(&last_boot.instance.boot_id.to_string()) =>
            {
                true
            }
            result => result?.is_some(),
        };
        ensure!(
            is_recorded,
            "{} was last used with another copy of this bucket, at {}: {bucket_url} does not have boot id {}. The \
             directory may hold writes that only that copy's cluster can archive. Correct the object_store \
             settings, or start this node with an empty node.data_directory",
            directory.display(),
            last_boot.bucket_url,
            last_boot.instance.boot_id
        );
    }
    check_supersession(archive, directory, &instance.node_id, peer_address).await?;
    record_boot(archive, instance).await?;
    let probe = BucketProbe {
        archive,
        security: &config.security,
        boot_id: instance.boot_id,
        own_address: Some(peer_address),
        max_node_count: PROBED_NODE_COUNT,
        timeout: PROBE_TIMEOUT,
    };
    if last_boot.is_none_or(|last_boot| last_boot.bucket_url != bucket_url) {
        reject_copy_of_running_cluster(&probe, config).await?;
    }
    if bucket.protocol_version < ProtocolVersion::MINIMUM {
        bucket = raise_to_minimum_version(&probe).await?;
    }
    let location = Some(config.object_store.format_location());
    if bucket.location != location || !bucket.bucket_urls.contains(&bucket_url) {
        let record_location = |identity: &mut BucketIdentity| {
            identity.location = location.clone();
            if !identity.bucket_urls.contains(&bucket_url) {
                identity.bucket_urls.insert(0, bucket_url.clone());
                identity.bucket_urls.truncate(MAX_BUCKET_URL_COUNT);
            }
        };
        update_identity(archive, record_location).await?;
    }
    if disk.is_none() {
        write_record(directory, DiskIdentity { cluster_id: bucket.cluster_id.clone() })?;
    }
    write_record(directory, LastBoot { instance: instance.clone(), bucket_url })?;
    Ok(bucket)
}

async fn verify_cluster(
    archive: &Archive,
    config: &NodeConfig,
    disk: Option<&DiskIdentity>,
) -> anyhow::Result<BucketIdentity> {
    let directory = config.node.data_directory.display();
    let bucket = match (read_identity(archive).await?, disk) {
        (Some(bucket), _) => bucket,
        (None, None) => {
            create_identity(archive, BucketIdentity::generate(&config.security.cluster_secret)).await?
        }
        (None, Some(disk)) => bail!(
            "{directory} belongs to cluster {}, but the bucket holds no cluster; check the object_store settings",
            disk.cluster_id
        ),
    };
    match bucket.copy_state {
        None => bucket.check_access(&config.security)?,
        Some(CopyState::IncompleteFork { .. }) => {
            bail!("`pindb cluster fork` has not finished on this bucket; run it again")
        }
        Some(_) => bail!("the bucket holds a backup; `pindb cluster fork` turns it into a cluster"),
    }
    check_conversion_target(&bucket, &config.object_store)?;
    if let Some(disk) = disk {
        ensure!(
            disk.cluster_id == bucket.cluster_id,
            "{directory} belongs to cluster {}, but the bucket holds cluster {}",
            disk.cluster_id,
            bucket.cluster_id
        );
    }
    Ok(bucket)
}

/// A node on a copy would serve stale data and run the application's alarms a second time.
async fn reject_copy_of_running_cluster(probe: &BucketProbe<'_>, config: &NodeConfig) -> anyhow::Result<()> {
    if let Some(node) = probe.ask_coordinators().await?.iter().find(|node| node.uses_bucket == Some(false)) {
        bail!(
            "node {} is running at {} on another copy of the bucket {}; correct the object_store settings, or turn \
             this copy into a separate cluster with `pindb cluster fork`",
            node.node_id,
            node.address,
            config.object_store.format_url()
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use pindb_executor::{SystemEnvironment, TaskScope};

    use super::*;

    #[tokio::test]
    async fn a_bucket_of_a_later_release_is_refused() {
        let (store, environment) = (object_store::memory::InMemory::new(), SystemEnvironment::default());
        let archive =
            Archive::new(Arc::new(store), Default::default(), Arc::new(environment), TaskScope::new());
        let identity = serde_json::json!({ "format_version": ProtocolVersion::CURRENT, "cluster_id": "a", "secret_fingerprint": "b" });
        archive.create_manifest(IDENTITY_PATH, identity).await.unwrap();
        check_bucket_version(&archive).await.unwrap();
        update_identity(&archive, |identity| identity.format_version.0 += 1).await.unwrap();
        let error = check_bucket_version(&archive).await.unwrap_err();
        assert!(error.to_string().contains("upgrade pindb"), "{error}");
    }

    #[test]
    fn an_identity_of_version_0_4_0_keeps_every_field() {
        let stored = serde_json::json!({
            "format_version": 3, "cluster_id": "d38b44dc21629f85", "secret_fingerprint": "4794f5d3",
            "retired_fingerprints": ["640190e5"], "protocol_version": 3, "copy_state": "backup", "copy_nonce": 7,
            "location": "pindb/",
        });
        let identity: BucketIdentity = serde_json::from_value(stored.clone()).unwrap();
        assert_eq!(serde_json::to_value(identity).unwrap(), stored);
    }

    #[test]
    fn each_fork_raises_the_stored_fork_count() {
        let mut stored = serde_json::json!({
            "format_version": 4, "cluster_id": "d38b44dc21629f85", "secret_fingerprint": "4794f5d3",
            "protocol_version": 4, "copy_state": null,
        });
        let parse_identity = |json: &serde_json::Value| BucketIdentity::deserialize(json).unwrap();
        let new_identity = parse_identity(&stored);
        for expected_count in 1..=3 {
            let fork = parse_identity(&stored).derive_fork(&new_identity);
            stored["fork_count"] = expected_count.into();
            assert_eq!(serde_json::to_value(fork).unwrap(), stored);
        }
    }
}
