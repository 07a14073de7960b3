//! Carries the requests of scans between the node that got a query and the owners.
//!
//! Their replies are large, and calls must not wait behind them. So they have the bulk lane, and are encoded and decoded
//! on the background threads.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use pindb_flow_control::MemoryCharge;
use pindb_protocol::{
    NodeId, NodeInstance, PartitionId, PlacementGroup, ProtocolVersion, decode_versioned, encode_versioned,
};
use pindb_runtime::query::{Scan, ScanCursor, ScanPlan, ScanReply, ScanRequest, ScanRouter, ScanWorkspace};
use pindb_runtime::{CallError, ErrorCode};
use pindb_transport::{Lane, RequestError, Responder, Service};
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::call_router::convert_request_error;
use crate::node::Node;
use crate::shared_manifest::convert_read_error;

const MESSAGE_VERSION: u8 = 1;
/// How often a waiting request checks whether its recipient is still the owner.
const OWNER_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The time for which a request can wait behind others on an owner that keeps confirming it.
const MAX_REQUEST_DURATION: Duration = Duration::from_hours(24);

#[derive(Serialize, Deserialize)]
enum ScanMessage {
    Request {
        id: u64,
        request: ScanRequest,
    },
    /// It is only an optimization, since a request's work is bounded.
    Cancel {
        id: u64,
    },
    /// Has an empty reply, but only if the recipient is answering the request. It needs protocol version 5.
    ConfirmRunning {
        id: u64,
    },
}

pub(crate) struct QueryService {
    scratch_directory: PathBuf,
    /// Created for the first query that reaches the node.
    workspace: OnceCell<Arc<ScanWorkspace>>,
    last_request_id: AtomicU64,
    /// The requests that this node is answering, by their sender and id.
    running_requests: Mutex<HashMap<(NodeInstance, u64), CancellationToken>>,
}

impl QueryService {
    pub fn new(scratch_directory: PathBuf) -> Self {
        let (workspace, last_request_id, running_requests) = Default::default();
        Self { scratch_directory, workspace, last_request_id, running_requests }
    }
}

/// Cancels a request if it is dropped before the reply.
struct PendingRequest<'a> {
    node: &'a Node,
    owner: &'a NodeId,
    id: u64,
}

impl Drop for PendingRequest<'_> {
    fn drop(&mut self) {
        let payload = encode_versioned(MESSAGE_VERSION, &ScanMessage::Cancel { id: self.id });
        self.node.context.network.send(self.owner, Service::Scan, Lane::Bulk, payload);
    }
}

impl PendingRequest<'_> {
    /// Returns once the owner has not confirmed the request for twice `timeout`.
    async fn wait_until_lost(&self, timeout: Duration) {
        let network = &self.node.context.network;
        let payload = encode_versioned(MESSAGE_VERSION, &ScanMessage::ConfirmRunning { id: self.id });
        loop {
            tokio::time::sleep(timeout).await;
            let deadline = Instant::now() + timeout;
            let is_confirmed = network.accepted_peers().get_cluster_version() >= ProtocolVersion::V5
                && network
                    .request(self.owner, Service::Scan, Lane::Bulk, payload.clone(), timeout)
                    .await
                    .is_ok();
            if !is_confirmed {
                // The request's reply may be in transit.
                return tokio::time::sleep_until(deadline).await;
            }
        }
    }
}

/// Rows that count against the node's memory budget until they have been sent or reduced.
struct ChargedRows {
    rows: Bytes,
    _charge: MemoryCharge,
}

impl AsRef<[u8]> for ChargedRows {
    fn as_ref(&self) -> &[u8] {
        &self.rows
    }
}

struct ClusterRouter(Arc<Node>);

impl ScanRouter for ClusterRouter {
    fn find_partition(&self, group: PlacementGroup, hash: u64) -> Option<PartitionId> {
        Some(self.0.cluster.find_hash_owner(group, hash)?.0)
    }

    fn send_request(&self, request: ScanRequest) -> BoxFuture<'static, Result<ScanReply, CallError>> {
        let node = self.0.clone();
        async move {
            let (group, hash) = request.get_position();
            let result = node.request_from_owner(request).await;
            let mut reply = result.inspect_err(|_| node.cluster.refresh_hash_owner(group, hash))?;
            let _charge =
                node.memory.try_charge_bytes(reply.rows.len(), 0).ok_or_else(CallError::out_of_memory)?;
            reply.rows = Bytes::from_owner(ChargedRows { rows: reply.rows, _charge });
            Ok(reply)
        }
        .boxed()
    }
}

impl Node {
    pub(crate) async fn get_scan_workspace(&self) -> Result<&Arc<ScanWorkspace>, CallError> {
        let create_workspace = async || {
            let (directory, context, runtime) =
                (self.queries.scratch_directory.clone(), self.context.clone(), self.runtime.clone());
            let create = move || ScanWorkspace::new(&directory, &context.tasks, context.environment, runtime);
            self.context.tasks.run_blocking(create).await
        };
        self.queries.workspace.get_or_try_init(create_workspace).await.map_err(|error| {
            CallError::not_applied(
                ErrorCode::Unavailable,
                format!("cannot create a scratch database: {error}"),
            )
        })
    }

    /// Starts a scan, or continues it from `cursor`.
    pub(crate) async fn start_scan(
        self: &Arc<Self>,
        plan: ScanPlan,
        cursor: Option<ScanCursor>,
    ) -> Result<Scan, CallError> {
        let cursor = match cursor {
            Some(cursor) => cursor,
            None => {
                // An entity that exists now is in one of these groups.
                let mut groups = self.cluster.read_placement_groups().await.map_err(convert_read_error)?;
                if let Some((site, _)) =
                    plan.name_prefix.strip_prefix("site:").and_then(|rest| rest.split_once(':'))
                {
                    groups.retain(|group| *group == PlacementGroup::for_site(site));
                }
                ScanCursor::new(&groups)
            }
        };
        Ok(Scan::new(
            Arc::new(ClusterRouter(self.clone())),
            plan,
            cursor,
            self.context.tasks.to_background_scope(),
        ))
    }

    async fn request_from_owner(&self, request: ScanRequest) -> Result<ScanReply, CallError> {
        let ((group, hash), timeout) = (request.get_position(), request.get_timeout());
        let find_owner = || self.cluster.find_hash_owner(group, hash).and_then(|(_, owner)| owner);
        let create_error = || CallError::not_applied(ErrorCode::NoOwner, "the partition has no owner");
        let owner = find_owner().ok_or_else(create_error)?;
        let id = self.queries.last_request_id.fetch_add(1, Ordering::Relaxed);
        let payload = encode_versioned(MESSAGE_VERSION, &ScanMessage::Request { id, request });
        let pending = PendingRequest { node: self, owner: &owner, id };
        let wait_for_other_owner = async {
            while find_owner().as_ref() == Some(&owner) {
                tokio::time::sleep(OWNER_CHECK_INTERVAL).await;
            }
        };
        let reply = tokio::select! {
            biased;
            reply = self.context.network.request(&owner, Service::Scan, Lane::Bulk, payload, MAX_REQUEST_DURATION) => reply,
            () = pending.wait_until_lost(timeout) => Err(RequestError::NoReply),
            () = wait_for_other_owner => return Err(create_error()),
        };
        let reply = reply.map_err(|error| convert_request_error(ErrorCode::NoOwner, &owner, error))?;
        std::mem::forget(pending);
        decode_versioned(MESSAGE_VERSION, &reply)
            .map_err(|error| CallError::not_applied(ErrorCode::Internal, error.to_string()))?
    }

    async fn answer_scan(&self, request: ScanRequest) -> Result<ScanReply, CallError> {
        let runtime = self
            .runtime
            .as_ref()
            .ok_or_else(|| CallError::not_applied(ErrorCode::NotOwner, "the node is no host"))?;
        runtime.answer_scan(self.get_scan_workspace().await?, request).await
    }

    fn handle_scan_message(
        self: &Arc<Self>,
        sender: &NodeInstance,
        payload: &[u8],
        responder: Option<Responder>,
    ) {
        match (decode_versioned(MESSAGE_VERSION, payload), responder) {
            (Ok(ScanMessage::Request { id, request }), Some(responder)) => {
                let (node, key, cancellation) =
                    (self.clone(), (sender.clone(), id), CancellationToken::new());
                self.queries.running_requests.lock().insert(key.clone(), cancellation.clone());
                self.context.tasks.to_background_scope().spawn(async move {
                    let result = cancellation.run_until_cancelled(node.answer_scan(request)).await;
                    node.queries.running_requests.lock().remove(&key);
                    result.map(|result| responder(encode_versioned(MESSAGE_VERSION, &result)))
                });
            }
            (Ok(ScanMessage::Cancel { id }), _) => {
                self.queries
                    .running_requests
                    .lock()
                    .get(&(sender.clone(), id))
                    .inspect(|token| token.cancel());
            }
            (Ok(ScanMessage::ConfirmRunning { id }), Some(responder))
                if self.queries.running_requests.lock().contains_key(&(sender.clone(), id)) =>
            {
                responder(Bytes::new());
            }
            _ => {}
        }
    }

    pub(crate) fn serve_scans(self: &Arc<Self>) {
        let node = self.clone();
        let handler = move |sender: &NodeInstance, payload: Bytes, responder: Option<Responder>| {
            node.handle_scan_message(sender, &payload, responder);
        };
        self.context.network.register_handler(Service::Scan, Arc::new(handler));
    }
}
