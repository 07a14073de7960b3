//! Makes a backup or an export wait for the writes that were acknowledged before it began.
//!
//! In the bucket, a log whose uploads fail looks like an idle one, so only its host can tell the two apart.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use futures::future::select_ok;
use pindb_api::query_archive_lag;
use pindb_archive::Archive;
use pindb_cluster::{read_coordinator_addresses, read_registered_boot_id};
use pindb_executor::TaskScope;
use pindb_protocol::NodeId;
use pindb_transport::{Network, TcpNetwork};

use crate::NodeConfig;
use crate::bucket_probe::start_probe_network;
use crate::identity::read_identity;

const MAX_COORDINATOR_COUNT: usize = 5;
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The time for an upload, beyond `log.segment_interval_ms`.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(20);

/// Waits until the running hosts have archived their present writes, and fails if that takes too long. Returns false
/// if some hosts could not be asked, as when the cluster has stopped. It writes nothing to the bucket.
pub async fn wait_until_archived(archive: &Archive, config: &NodeConfig) -> anyhow::Result<bool> {
    let (start_time, tasks) = (Instant::now(), TaskScope::new());
    if read_identity(archive).await.ok().flatten().is_some_and(|identity| identity.copy_state.is_some()) {
        return Ok(true);
    }
    // A damaged or incomplete bucket, or a configuration without the cluster secret, must not prevent an export.
    let Ok(Some((network, node_ids))) = connect_to_coordinators(archive, config, &tasks).await else {
        return Ok(false);
    };
    let timeout = Duration::from_millis(config.log.segment_interval_ms) + UPLOAD_TIMEOUT;
    let poll_lag = async {
        loop {
            // Each reply describes a later time than this one.
            let elapsed = start_time.elapsed();
            let queries = node_ids.iter().map(|node_id| Box::pin(query_archive_lag(&*network, node_id)));
            let Ok((lag, _)) = select_ok(queries).await else { return Ok(false) };
            if lag.max_age <= elapsed {
                return Ok(lag.is_complete);
            }
            ensure!(
                elapsed < timeout,
                "a host has acknowledged writes that are still unarchived after {} s; check that the nodes can write \
                 to the object store, and run the command again",
                lag.max_age.as_secs()
            );
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    let result = poll_lag.await;
    tasks.cancel();
    result
}

async fn connect_to_coordinators(
    archive: &Archive,
    config: &NodeConfig,
    tasks: &TaskScope,
) -> anyhow::Result<Option<(Arc<TcpNetwork>, Vec<NodeId>)>> {
    let coordinators = read_coordinator_addresses(archive, MAX_COORDINATOR_COUNT).await?;
    let Some((first_id, _)) = coordinators.first() else { return Ok(None) };
    // A new boot id would need a put. One that is already recorded shows as well that this process reads the bucket.
    let Some(boot_id) = read_registered_boot_id(archive, first_id).await? else { return Ok(None) };
    let network = start_probe_network(archive, &config.security, boot_id, tasks)?;
    for (node_id, address) in &coordinators {
        network.set_address(node_id, address.clone());
    }
    Ok(Some((network, coordinators.into_iter().map(|(node_id, _)| node_id).collect())))
}
