//! Turns a copy of a cluster's bucket into a separate cluster.
//!
//! The identity keeps nodes from starting from the first irreversible change to the last, and every step between
//! them can be repeated.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use pindb_api::{delete_all_secrets, has_lost_secrets, has_secrets, reencrypt_secrets, revoke_all_tokens};
use pindb_archive::{Archive, VerificationReport};
use pindb_cluster::{delete_membership, read_boot_version, record_boot};
use pindb_protocol::{BootId, NodeInstance};
use pindb_replication::delete_recovery_state;

use crate::backup::{CopyProgress, INHERITED_PATHS, ignore_unordered_records, verify_copy};
use crate::bucket_probe::{BucketProbe, COMMAND_PROBE_TIMEOUT, PROBE_NODE_ID};
use crate::identity::{
    BucketIdentity, CopyState, IDENTITY_PATH, create_admin_token, read_identity, update_identity,
};
use crate::{NodeConfig, Secret};

pub struct BucketFork<'a> {
    /// The configuration of the cluster that was copied.
    pub original_config: &'a NodeConfig,
    /// The bucket that `original_config` names. It is only read, and may be gone.
    pub original: &'a Archive,
    pub copy: &'a Archive,
    pub new_secret: &'a Secret,
    /// Whether the operator accepts a copy that cannot be shown to be complete.
    pub accepts_loss: bool,
}

impl BucketFork<'_> {
    async fn require_identity(&self) -> anyhow::Result<BucketIdentity> {
        read_identity(self.copy).await?.context("the bucket holds no cluster; check --bucket and --prefix")
    }

    fn create_fork_state(&self) -> CopyState {
        CopyState::IncompleteFork { secret_fingerprint: self.new_secret.compute_fingerprint() }
    }

    pub async fn is_complete(&self) -> anyhow::Result<bool> {
        Ok(self.require_identity().await?.has_secret(self.new_secret))
    }

    pub async fn has_secrets(&self) -> anyhow::Result<bool> {
        Ok(has_secrets(self.copy).await?)
    }

    pub async fn has_lost_secrets(&self) -> anyhow::Result<bool> {
        Ok(has_lost_secrets(self.copy).await?)
    }

    /// Fails unless the bucket is a copy of the original cluster's that no node uses. With `is_original_stopped` it
    /// may be at the original's location.
    pub async fn check_copy(&self, is_original_stopped: bool) -> anyhow::Result<()> {
        let identity = self.require_identity().await?;
        identity
            .check_access(&self.original_config.security)
            .context("--config is not that of the copied cluster")?;
        self.copy.check_object_store().await?;
        self.copy.set_write_fence(IDENTITY_PATH, Some(&identity));
        match &identity.copy_state {
            None | Some(CopyState::Backup) => {}
            Some(CopyState::IncompleteBackup) => {
                bail!("the backup is incomplete; run `pindb cluster backup` again")
            }
            Some(state) if *state == self.create_fork_state() => {}
            Some(CopyState::IncompleteFork { .. }) => {
                bail!(
                    "another fork of this bucket has begun; repeat the command with that one's --output-directory"
                )
            }
        }
        self.reject_live_bucket(is_original_stopped, identity.copy_state.is_some()).await
    }

    /// Two URLs can name one bucket. So this writes a boot id into the bucket, and checks who else can read it.
    /// `is_marked_as_copy` says that no node can start on the bucket, but nodes may be running since before a restore.
    async fn reject_live_bucket(
        &self,
        is_original_stopped: bool,
        is_marked_as_copy: bool,
    ) -> anyhow::Result<()> {
        let instance = NodeInstance { node_id: PROBE_NODE_ID.into(), boot_id: BootId(rand::random()) };
        let manifest_versions = self.copy.list_manifest_versions().await?;
        record_boot(self.copy, &instance).await?;
        let probe = BucketProbe {
            archive: self.copy,
            security: &self.original_config.security,
            boot_id: instance.boot_id,
            own_address: None,
            max_node_count: usize::MAX,
            timeout: COMMAND_PROBE_TIMEOUT,
        };
        let read_from_original =
            tokio::time::timeout(COMMAND_PROBE_TIMEOUT, read_boot_version(self.original, &instance));
        let (nodes, original_boot) = tokio::join!(probe.ask_coordinators(), read_from_original);
        let nodes = nodes?;
        if let Some(node) = nodes.iter().find(|node| node.uses_bucket == Some(true)) {
            bail!(
                "node {} at {} is running on this bucket; only a copy can be forked",
                node.node_id,
                node.address
            );
        }
        if nodes.iter().any(|node| node.uses_bucket == Some(false)) {
            return Ok(());
        }
        let problem = match original_boot {
            Ok(Ok(None)) => None,
            Ok(Ok(Some(_))) => Some("this is the bucket that --config names"),
            _ if is_marked_as_copy => None,
            _ => Some("the bucket that --config names cannot be read, so this one may be the same"),
        };
        if let Some(problem) = problem.filter(|_| !is_original_stopped) {
            bail!(
                "{problem}. A fork of a cluster's own bucket loses the writes that are not archived yet. If every \
                 node of the original cluster has stopped for good, add --original-is-stopped"
            );
        }
        if is_marked_as_copy {
            return Ok(());
        }
        // No node is reachable from here. One that has writes would archive them within this time.
        tokio::time::sleep(Duration::from_millis(self.original_config.log.segment_interval_ms) * 3 / 2).await;
        ensure!(
            self.copy.list_manifest_versions().await? == manifest_versions,
            "the bucket's manifests are changing, so a node or a program that copies is still writing to it"
        );
        Ok(())
    }

    /// Makes the copy's manifests agree, and restores every entity if `is_verified`.
    pub async fn reconcile_copy(
        &self,
        is_verified: bool,
        progress: &impl CopyProgress,
    ) -> anyhow::Result<Option<VerificationReport>> {
        if ignore_unordered_records(self.copy).await {
            self.copy.delete_all_records().await?;
        }
        let is_reconciled = self.require_identity().await?.copy_state.is_some();
        if !is_reconciled {
            self.copy.delete_version_records(&INHERITED_PATHS).await?;
        }
        let problems = if is_reconciled {
            Vec::new()
        } else {
            self.copy.reconcile_copy(false, self.accepts_loss).await?
        };
        if !is_verified && !problems.is_empty() {
            self.copy.delete_newer_objects().await?;
        }
        Ok(if is_verified { Some(verify_copy(self.copy, problems, progress).await?) } else { None })
    }

    /// Replaces all that ties the copy to the original cluster, and returns the new admin token. The caller must have
    /// stored `new_secret`.
    pub async fn replace_state(&self, keeps_secrets: bool) -> anyhow::Result<String> {
        let (state, security) = (self.create_fork_state(), &self.original_config.security);
        let identity = update_identity(self.copy, |identity| {
            if identity
                .copy_state
                .as_ref()
                .is_none_or(|stored| *stored == CopyState::Backup || *stored == state)
                && identity.check_access(security).is_ok()
            {
                identity.set_copy_state(state.clone());
            }
        });
        let identity = identity.await?;
        ensure!(identity.copy_state.as_ref() == Some(&state), "another fork of this bucket has begun");
        self.copy.set_write_fence(IDENTITY_PATH, Some(&identity));
        self.copy.delete_manifest_replicas().await?;
        self.copy.close_copied_logs().await?;
        self.copy.record_upgrade_time().await?;
        self.copy.delete_version_records(&INHERITED_PATHS).await?;
        delete_membership(self.copy).await?;
        delete_recovery_state(self.copy).await?;
        if keeps_secrets {
            reencrypt_secrets(self.copy, security, self.new_secret).await?;
        } else {
            delete_all_secrets(self.copy).await?;
        }
        revoke_all_tokens(self.copy).await?;
        let token = create_admin_token(self.copy).await?;
        // A later run may have revoked the token, and stored its own in the caller's file.
        self.copy.check_write_fence().await?;
        Ok(token)
    }

    /// Gives the bucket its new identity, with which nodes can start. The caller must have stored the admin token.
    pub async fn complete_fork(&self) -> anyhow::Result<()> {
        let (state, new_identity) = (self.create_fork_state(), BucketIdentity::generate(self.new_secret));
        let replace_identity = |identity: &mut BucketIdentity| {
            if identity.copy_state.as_ref() == Some(&state) {
                *identity = identity.derive_fork(&new_identity);
            }
        };
        let identity = update_identity(self.copy, replace_identity).await?;
        ensure!(
            identity.has_secret(self.new_secret),
            "another program has overwritten the bucket's identity"
        );
        Ok(())
    }
}
