//! The path of a read with bounded staleness: this host's replica, then the owner's snapshot, and then the entity itself.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use pindb_cluster::{Cluster, Route};
use pindb_protocol::{EntityKey, NodeId, NodeInstance};
use pindb_runtime::{Outcome, OwnerLink, PageSet, Request, Runtime, StaleRead};
use pindb_transport::{Lane, Network, NodeContext, Responder, Service};
use tokio::time::Instant;

use super::{BatchPosition, CallResult, CallRouter, Forwarding, combine_outcomes};

struct ClusterLink {
    network: Arc<dyn Network>,
    cluster: Arc<Cluster>,
}

impl OwnerLink for ClusterLink {
    fn find_remote_owner(&self, key: &EntityKey) -> Option<NodeId> {
        let Route::Remote { node_id, .. } = self.cluster.get_route(key) else { return None };
        Some(node_id)
    }

    fn send_pull(
        &self,
        owner: &NodeId,
        payload: Bytes,
        timeout: Duration,
    ) -> BoxFuture<'static, Option<Bytes>> {
        self.network.request(owner, Service::Replicas, Lane::Bulk, payload, timeout).map(Result::ok).boxed()
    }
}

/// Lets `runtime` pull from other hosts, and answer their pulls.
pub(super) fn start_replicas(context: &NodeContext, cluster: Arc<Cluster>, runtime: &Arc<Runtime>) {
    runtime.start_replicas(Arc::new(ClusterLink { network: context.network.clone(), cluster }));
    let (runtime, tasks) = (runtime.clone(), context.tasks.clone());
    let handler = move |_: &NodeInstance, payload: Bytes, responder: Option<Responder>| {
        let (runtime, Some(responder)) = (runtime.clone(), responder) else { return };
        tasks.spawn(async move { responder(runtime.answer_pull(payload).await.unwrap_or_default()) });
    };
    context.network.register_handler(Service::Replicas, Arc::new(handler));
}

pub(super) fn get_remaining_ms(deadline: Instant) -> Option<u64> {
    Some((deadline - Instant::now()).as_micros().div_ceil(1000) as u64)
}

impl CallRouter {
    pub(super) async fn route_stale_read(
        self: &Arc<Self>,
        request: &mut Request,
        read: StaleRead,
        forwarding: Forwarding,
        position: Option<BatchPosition>,
    ) -> CallResult {
        if read.max_staleness_ms == 0 {
            request.stale_read = None;
        } else if let Some(runtime) = &self.runtime
            && !matches!(self.cluster.get_route(&request.key), Route::Local { .. })
        {
            let deadline = self.compute_deadline(request.timeout_ms);
            if let Some(result) = runtime.read_replica(request).await {
                return result.map_err(|error| combine_outcomes(request, Outcome::NotApplied, error));
            }
            request.timeout_ms = get_remaining_ms(deadline);
        }
        read.check_result(self.route_to_owner(request, forwarding, position).await)
    }

    /// See [`Runtime::read_owned_snapshot`] for `read_pages`.
    pub(super) async fn read_on_owner(&self, request: &Request, read_pages: &mut PageSet) -> CallResult {
        let deadline = self.compute_deadline(request.timeout_ms);
        // A first read creates its entity if the migrations generate values.
        if self.deployments.held_classes.is_active() {
            self.deployments.held_classes.wait_for_release(request.key.class(), deadline).await?;
        }
        if let Some(runtime) = &self.runtime
            && let Some(result) = runtime.read_owned_snapshot(request, read_pages).await
        {
            return result;
        }
        let mut request = request.clone();
        request.timeout_ms = get_remaining_ms(deadline);
        Box::pin(self.execute_on_entity(&request)).await
    }
}
