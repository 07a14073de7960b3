//! Converts a running cluster from one bucket to three, once no process that knows only one can own a partition (Q7).
//!
//! The command records its target in the identity, and then reads the registrations. A node with one bucket registers, and
//! then reads the identity. So either the command refuses, or the node exits before it opens a log.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use pindb_archive::{Archive, ArchiveError, ConvertingStore, ObjectStoreConfig, TransferReport};
use pindb_cluster::{Cluster, list_registered_nodes, read_registered_process};
use pindb_executor::{SystemEnvironment, TaskScope};
use pindb_protocol::{BootId, NodeId, ProtocolVersion};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use xxhash_rust::xxh3::xxh3_64;

use crate::NodeConfig;
use crate::backup::SETTING_PATHS;
use crate::identity::{BucketIdentity, read_identity, update_identity};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// The first node completes a conversion that has paused the cluster for this long, in case the command has stopped.
const TAKEOVER_DELAY: Duration = Duration::from_secs(5);
/// The checks before the first copy read a few objects for each node.
const RECORDING_TIMEOUT: Duration = Duration::from_secs(300);
const CONCURRENT_READS: usize = 16;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct ConversionTarget {
    bucket_set_id: String,
    /// Those of the second and third bucket. One id must not name two sets, whose quorums need not intersect.
    bucket_urls: Vec<String>,
}

impl ConversionTarget {
    pub fn is_configured(&self, config: &ObjectStoreConfig) -> bool {
        config.bucket_set_id.as_ref() == Some(&self.bucket_set_id)
    }

    /// Returns an id that no target with other buckets has, since it is a hash of `bucket_urls`.
    fn derive_set_id(&self) -> String {
        format!("{:016x}", xxh3_64(self.bucket_urls.join("\n").as_bytes()))
    }

    /// Makes this the target of `identity`, unless an earlier target may have the same id and other buckets.
    fn record_in_identity(&self, identity: &mut BucketIdentity) {
        identity.has_all_conversions |= identity.conversion.is_none();
        let mut targets = identity.abandoned_conversions.iter().chain(&identity.conversion);
        let is_accepted = match targets.find(|earlier| earlier.bucket_set_id == self.bucket_set_id) {
            Some(earlier) => earlier == self,
            None => identity.has_all_conversions || self.bucket_set_id == self.derive_set_id(),
        };
        if !is_accepted {
            return;
        }
        identity.abandoned_conversions.extend(identity.conversion.replace(self.clone()));
        identity.abandoned_conversions.retain(|earlier| earlier != self);
    }
}

pub(crate) fn check_conversion_target(
    identity: &BucketIdentity,
    config: &ObjectStoreConfig,
) -> Result<(), ArchiveError> {
    match &identity.conversion {
        // A converting node is safe with any set, so the target can change until the fence.
        Some(target) if !target.is_configured(config) && !config.converts_first_bucket => {
            Err(ArchiveError::Invalid(format!(
                "`pindb cluster convert` has begun to move the cluster to three buckets; set object_store.bucket_set_id = \
             {:?}, object_store.converts_first_bucket, object_store.second and object_store.third",
                target.bucket_set_id
            )))
        }
        _ => Ok(()),
    }
}

/// Returns whether a node that has just registered may join the cluster.
pub(crate) async fn confirm_registration(archive: Archive, config: ObjectStoreConfig) -> bool {
    if config.bucket_set_id.is_some() && !config.converts_first_bucket {
        return true;
    }
    loop {
        let identity = read_identity(&archive).await;
        match identity
            .and_then(|identity| identity.map_or(Ok(()), |own| check_conversion_target(&own, &config)))
        {
            Ok(()) => return true,
            Err(error @ ArchiveError::Invalid(_)) => {
                tracing::error!(%error, "this node cannot join the cluster");
                return false;
            }
            Err(error) => tracing::warn!(%error, "cannot read the cluster's identity; retrying"),
        }
        sleep(CHECK_INTERVAL).await;
    }
}

/// Runs on each node with `store`. After the conversion it monitors the buckets.
pub(crate) async fn follow_conversion(store: ConvertingStore, cluster: Arc<Cluster>, boot_id: BootId) {
    let (mut is_recorded, mut pause_start_time, random_fraction) = (false, None, rand::random::<f64>());
    loop {
        if matches!(timeout(REQUEST_TIMEOUT, store.is_fenced()).await, Ok(Ok(false))) {
            pause_start_time = None;
            if !is_recorded {
                let timeout_error =
                    |_| ArchiveError::Unavailable(format!("no response within {REQUEST_TIMEOUT:?}"));
                let result = timeout(REQUEST_TIMEOUT, store.record_preparation(boot_id)).await;
                is_recorded = (result.map_err(timeout_error).flatten())
                    .inspect_err(|error| tracing::warn!(%error, "this node cannot use all three buckets"))
                    .is_ok();
            }
            sleep(CHECK_INTERVAL).await;
            continue;
        }
        if store.is_converted().await.unwrap_or(false) {
            tracing::info!("the cluster uses three buckets");
            return store.get_set().clone().monitor_buckets().await;
        }
        let pause_start_time = *pause_start_time.get_or_insert_with(Instant::now);
        sleep(CHECK_INTERVAL).await;
        // No coordinator is elected during the pause, so the first node can count as running after its loss. The others
        // therefore follow at random times, on average one in each `TAKEOVER_DELAY`.
        let delay_factor = match cluster.is_first_running_node() {
            true => 1.0,
            false => 3.0 + random_fraction * cluster.list_nodes().len() as f64,
        };
        if pause_start_time.elapsed() >= TAKEOVER_DELAY.mul_f64(delay_factor)
            && matches!(timeout(REQUEST_TIMEOUT, store.is_fenced()).await, Ok(Ok(true)))
            && let Err(error) =
                store.complete_conversion(&SETTING_PATHS, &mut TransferReport::default(), &|_| {}).await
        {
            tracing::warn!(%error, "cannot complete the conversion to three buckets; retrying");
        }
    }
}

/// Returns why the node prevents the conversion, if it does.
async fn find_node_problem(
    archive: &Archive,
    store: &ConvertingStore,
    node_id: NodeId,
) -> Result<Option<String>, ArchiveError> {
    let (boot_id, log_ids) = read_registered_process(archive, &node_id).await?;
    if let Some(boot_id) = boot_id
        && !store.is_process_prepared(boot_id).await?
    {
        return Ok(Some(format!(
            "node {node_id} has not started with these three buckets, or cannot use them (see its log)"
        )));
    }
    for log_id in log_ids {
        let log = archive.read_log_manifest(log_id).await?;
        if log.is_some_and(|log| !log.is_closed() && Some(log.writer.boot_id) != boot_id) {
            return Ok(Some(format!(
                "log {log_id} of an earlier process of node {node_id} is not recovered yet"
            )));
        }
    }
    Ok(None)
}

async fn check_nodes(archive: &Archive, store: &ConvertingStore) -> Result<(), ArchiveError> {
    let checks = stream::iter(list_registered_nodes(archive).await?)
        .map(|node_id| find_node_problem(archive, store, node_id));
    let problems: Vec<_> = checks.buffered(CONCURRENT_READS).try_collect().await?;
    match Vec::from_iter(problems.into_iter().flatten()).join("; ") {
        problems if problems.is_empty() => Ok(()),
        problems => Err(ArchiveError::Invalid(format!(
            "the cluster still uses one bucket: {problems}. Restart each node with this object_store section, remove \
             those that are gone for good, and run the command again"
        ))),
    }
}

async fn read_convertible_identity(
    archive: &Archive,
    config: &NodeConfig,
) -> Result<BucketIdentity, ArchiveError> {
    let problem = match read_identity(archive).await? {
        None => "the first bucket holds no cluster".into(),
        Some(identity) => match identity.check_access(&config.security) {
            Err(error) => error.to_string(),
            Ok(()) if identity.copy_state.is_some() => {
                "the first bucket holds a backup or an incomplete fork".into()
            }
            Ok(()) if identity.protocol_version < ProtocolVersion::V4 => {
                "a conversion needs protocol version 4; upgrade every node to pindb 0.5.0 first".into()
            }
            Ok(()) => return Ok(identity),
        },
    };
    Err(ArchiveError::Invalid(problem))
}

/// Converts the cluster whose configuration is `config`, or completes an earlier call.
pub async fn convert_cluster(
    config: &NodeConfig,
    report_progress: impl Fn(&TransferReport) + Sync,
) -> Result<TransferReport, ArchiveError> {
    let store_config = &config.object_store;
    let (Some(set), Some(bucket_set_id), true) = (
        store_config.connect_replicated_store()?,
        store_config.bucket_set_id.clone(),
        store_config.converts_first_bucket,
    ) else {
        return Err(ArchiveError::Invalid(
            "set object_store.converts_first_bucket = true, object_store.bucket_set_id, object_store.second and \
             object_store.third"
                .into(),
        ));
    };
    let bucket_urls = store_config.iter_buckets().skip(1).map(ObjectStoreConfig::format_url).collect();
    let (store, target) = (ConvertingStore::new(set), ConversionTarget { bucket_set_id, bucket_urls });
    let (single_bucket, environment) =
        (store.get_single_bucket().clone(), Arc::new(SystemEnvironment::default()));
    let archive = Archive::new(single_bucket, config.archive.clone(), environment, TaskScope::new());
    let check_processes = async || {
        if read_convertible_identity(&archive, config).await?.conversion.as_ref() != Some(&target) {
            return Err(ArchiveError::Invalid(format!(
                "a conversion to other buckets has begun concurrently, or may have had this bucket_set_id; to use {}, \
                 give every node object_store.bucket_set_id = {:?}",
                target.bucket_urls.join(" and "),
                target.derive_set_id()
            )));
        }
        check_nodes(&archive, &store).await
    };
    let record_target = async {
        if !store.is_fenced().await? {
            read_convertible_identity(&archive, config).await?;
            store.check_other_buckets().await?;
            check_nodes(&archive, &store).await?;
            update_identity(&archive, |identity| target.record_in_identity(identity)).await?;
            check_processes().await?;
        }
        Ok(())
    };
    let timeout_error = |_| ArchiveError::Unavailable(format!("no response within {RECORDING_TIMEOUT:?}"));
    timeout(RECORDING_TIMEOUT, record_target).await.map_err(timeout_error).flatten()?;
    store.convert_bucket(check_processes, &SETTING_PATHS, report_progress).await
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Secret;

    #[test]
    fn no_id_of_an_earlier_target_names_other_buckets() {
        let mut identity = BucketIdentity::generate(&Secret::generate());
        for (id, url, is_accepted) in [
            ("a", "1", true),
            ("a", "2", false),
            ("b", "2", true),
            ("a", "3", false),
            ("a", "1", true),
            ("b", "3", false),
        ] {
            let target = ConversionTarget { bucket_set_id: id.into(), bucket_urls: vec![url.into()] };
            target.record_in_identity(&mut identity);
            assert_eq!(identity.conversion == Some(target), is_accepted, "{id} with {url}");
        }
    }

    #[test]
    fn after_a_target_of_version_0_5_0_only_a_derived_id_is_new() {
        let create_target = |id: &str, url: &str| ConversionTarget {
            bucket_set_id: id.into(),
            bucket_urls: vec![url.into()],
        };
        // That version has abandoned the id `a` without a record.
        let conversion = Some(create_target("b", "2"));
        let mut identity = BucketIdentity { conversion, ..BucketIdentity::generate(&Secret::generate()) };
        let derived_id = create_target("", "3").derive_set_id();
        for (id, url, is_accepted) in [
            ("a", "3", false),
            ("b", "2", true),
            (&derived_id, "4", false),
            (&derived_id, "3", true),
            ("a", "4", false),
            ("b", "2", true),
        ] {
            let target = create_target(id, url);
            target.record_in_identity(&mut identity);
            assert_eq!(identity.conversion == Some(target), is_accepted, "{id} with {url}");
        }
    }
}
