//! Ties a bucket, a cluster secret and a data directory together, so that a node never mixes two clusters.

use std::convert::Infallible;
use std::fs::{File, TryLockError};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use pindb_archive::{Archive, UpdateError};
use serde::{Deserialize, Serialize};

use crate::{NodeConfig, Secret};
use pindb_api::{Permissions, Scope, create_token};

/// The version of the layout of the bucket and of the data directory.
const FORMAT_VERSION: u32 = 1;
const MANIFEST_PATH: &str = "identity";
const FILE_NAME: &str = "identity.json";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct BucketIdentity {
    format_version: u32,
    cluster_id: String,
    secret_fingerprint: String,
}

impl BucketIdentity {
    fn generate(cluster_secret: &Secret) -> Self {
        let cluster_id = hex::encode(rand::random::<[u8; 8]>());
        Self {
            format_version: FORMAT_VERSION,
            cluster_id,
            secret_fingerprint: cluster_secret.compute_fingerprint(),
        }
    }
}

#[derive(PartialEq, Serialize, Deserialize)]
struct DiskIdentity {
    format_version: u32,
    cluster_id: String,
    /// CRC-32C of `cluster_id`, which tells a corrupt file from another cluster's.
    checksum: u32,
}

/// Creates a cluster's state in an unused bucket, and returns a revocable token with the `admin` scope.
pub async fn initialize_bucket(archive: &Archive, cluster_secret: &Secret) -> anyhow::Result<String> {
    archive.check_object_store().await?;
    let identity = BucketIdentity::generate(cluster_secret);
    let stored = archive.create_manifest(MANIFEST_PATH, identity.clone()).await?;
    ensure!(
        stored == identity,
        "the bucket already holds cluster {}; use another bucket or prefix",
        stored.cluster_id
    );
    let permissions = Permissions { scopes: vec![Scope::Admin], class: None, name_prefix: None };
    Ok(create_token(archive, "admin", &permissions).await?)
}

/// Creates the data directory and locks it until the returned file is closed.
pub(crate) fn lock_data_directory(directory: &Path) -> anyhow::Result<File> {
    let file = (std::fs::DirBuilder::new().recursive(true).mode(0o700).create(directory))
        .and_then(|()| File::open(directory))
        .with_context(|| format!("cannot open node.data_directory {}", directory.display()))?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => bail!("another process is using {}", directory.display()),
        Err(TryLockError::Error(error)) => {
            Err(error).with_context(|| format!("cannot lock {}", directory.display()))
        }
    }
}

/// Checks that the bucket, the secret and the data directory belong to one cluster. The first node on an
/// unused bucket creates the cluster.
pub(crate) async fn verify_identity(archive: &Archive, config: &NodeConfig) -> anyhow::Result<()> {
    let (directory, cluster_secret) = (&config.node.data_directory, &config.security.cluster_secret);
    let disk = read_disk_identity(&directory.join(FILE_NAME))?;
    let bucket = match (archive.read_manifest::<BucketIdentity>(MANIFEST_PATH).await?, &disk) {
        (Some(bucket), _) => bucket,
        (None, None) => {
            archive.create_manifest(MANIFEST_PATH, BucketIdentity::generate(cluster_secret)).await?
        }
        (None, Some(disk)) => bail!(
            "{} belongs to cluster {}, but the bucket holds no cluster; check the object_store settings",
            directory.display(),
            disk.cluster_id
        ),
    };
    check_format_version("the bucket", bucket.format_version)?;
    ensure!(
        config
            .security
            .list_cluster_secrets()
            .any(|secret| bucket.secret_fingerprint == secret.compute_fingerprint()),
        "the bucket holds cluster {}, which has another security.cluster_secret",
        bucket.cluster_id
    );
    let Some(disk) = disk else {
        return write_disk_identity(directory, bucket.cluster_id)
            .with_context(|| format!("cannot write {FILE_NAME} in {}", directory.display()));
    };
    ensure!(
        disk.cluster_id == bucket.cluster_id,
        "{} belongs to cluster {}, but the bucket holds cluster {}",
        directory.display(),
        disk.cluster_id,
        bucket.cluster_id
    );
    Ok(())
}

/// Makes `cluster_secret` the one that a starting node must have.
pub(crate) async fn record_cluster_secret(archive: &Archive, cluster_secret: &Secret) -> anyhow::Result<()> {
    let replace_fingerprint = |identity: &BucketIdentity| {
        Ok::<_, Infallible>(BucketIdentity {
            secret_fingerprint: cluster_secret.compute_fingerprint(),
            ..identity.clone()
        })
    };
    match archive.update_manifest(MANIFEST_PATH, replace_fingerprint).await {
        Ok(_) => Ok(()),
        Err(UpdateError::Archive(error)) => Err(error.into()),
    }
}

fn check_format_version(subject: &str, version: u32) -> anyhow::Result<()> {
    ensure!(
        version <= FORMAT_VERSION,
        "{subject} has format version {version}, but this build reads up to version {FORMAT_VERSION}; upgrade pindb"
    );
    Ok(())
}

fn read_disk_identity(path: &Path) -> anyhow::Result<Option<DiskIdentity>> {
    let content = match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        result => result.with_context(|| format!("cannot read {}", path.display()))?,
    };
    match serde_json::from_slice::<DiskIdentity>(&content) {
        Ok(identity) if identity.checksum == crc32c::crc32c(identity.cluster_id.as_bytes()) => {
            check_format_version(&path.display().to_string(), identity.format_version)?;
            Ok(Some(identity))
        }
        // The relay's log has its own checksums and boot ids, so a node with a corrupt disk can rejoin.
        _ => {
            tracing::warn!(path = %path.display(), "replacing a corrupt identity file");
            Ok(None)
        }
    }
}

fn write_disk_identity(directory: &Path, cluster_id: String) -> std::io::Result<()> {
    let checksum = crc32c::crc32c(cluster_id.as_bytes());
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    file.write_all(&serde_json::to_vec(&DiskIdentity {
        format_version: FORMAT_VERSION,
        cluster_id,
        checksum,
    })?)?;
    file.as_file().sync_all()?;
    file.persist(directory.join(FILE_NAME))?;
    File::open(directory)?.sync_all()
}
