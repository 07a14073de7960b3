//! Keeps one entity's heap from getting each successor killed for memory. See journal/quarantine.md.
//!
//! SIGKILL names no entity. So a host that has just taken over from a failed one records each large heap in the bucket
//! while it grows. If that host fails too, its successor finds the record and refuses the growth.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use pindb_protocol::{EntityKey, NodeId};
use pindb_runtime::{CallError, ErrorCode};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::node::Node;
use crate::quarantine::QuarantineManifest;
use crate::shared_manifest::SharedManifest::Quarantine;

/// How long after a takeover a host records large heaps.
const RECORDING_PERIOD: Duration = Duration::from_secs(600);
/// How long after its takeover a successor refuses a recorded heap.
const REFUSAL_PERIOD: Duration = Duration::from_secs(60);
/// A heap that has not grown for this long has not got its host killed, so its record is deleted.
const GROWTH_TIMEOUT: Duration = Duration::from_secs(2);
/// A heap grows without a record if the object store takes longer.
const RECORD_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct LargeHeapRecord {
    key: EntityKey,
    node: NodeId,
    time_ms: u64,
}

type Decision = Shared<oneshot::Receiver<bool>>;

/// Whether each entity's heap may grow, and when it last asked.
#[derive(Default)]
pub(crate) struct LargeHeapDecisions(Mutex<HashMap<EntityKey, (Decision, Instant)>>);

impl Node {
    /// Returns whether the large heap of `key` may grow.
    pub fn admit_large_heap(self: &Arc<Self>, key: &EntityKey) -> BoxFuture<'static, bool> {
        if self.cluster.list_failed_predecessors(RECORDING_PERIOD).is_empty() {
            return std::future::ready(true).boxed();
        }
        let mut decisions = self.large_heap_decisions.0.lock();
        let (decision, request_time) = decisions.entry(key.clone()).or_insert_with(|| {
            let (sender, receiver) = oneshot::channel();
            self.context.tasks.spawn(self.clone().track_large_heap(key.clone(), sender));
            (receiver.shared(), Instant::now())
        });
        *request_time = Instant::now();
        decision.clone().map(|result| result.unwrap_or(true)).boxed()
    }

    async fn track_large_heap(self: Arc<Self>, key: EntityKey, decision: oneshot::Sender<bool>) {
        let (node, decisions) = (&self.context.instance.node_id, &self.large_heap_decisions.0);
        let is_admitted =
            tokio::time::timeout(RECORD_TIMEOUT, self.record_large_heap(&key)).await != Ok(false);
        _ = decision.send(is_admitted);
        tokio::time::sleep(GROWTH_TIMEOUT).await;
        if is_admitted {
            let get_end_time = || decisions.lock()[&key].1 + GROWTH_TIMEOUT;
            while Instant::now() < get_end_time() {
                tokio::time::sleep_until(get_end_time()).await;
            }
            let remove_record = |manifest: &mut QuarantineManifest| {
                manifest.large_heaps.retain(|record| (&record.key, &record.node) != (&key, node));
                Ok(())
            };
            _ = Quarantine.update_body(&self.archive, remove_record).await;
        }
        decisions.lock().remove(&key);
    }

    /// Returns false if a host that has just failed has left a record of `key`.
    async fn record_large_heap(&self, key: &EntityKey) -> bool {
        let (node, time_ms) = (&self.context.instance.node_id, self.context.environment.get_wall_time_ms());
        let failed_nodes = self.cluster.list_failed_predecessors(REFUSAL_PERIOD);
        let add_record = |manifest: &mut QuarantineManifest| {
            let records = &mut manifest.large_heaps;
            records.retain(|record| {
                Duration::from_millis(time_ms.saturating_sub(record.time_ms)) < RECORDING_PERIOD
            });
            if let Some(record) =
                records.iter().find(|record| record.key == *key && failed_nodes.contains(&record.node))
            {
                return Err(CallError::not_applied(ErrorCode::Overloaded, record.node.to_string()));
            }
            records.push(LargeHeapRecord { key: key.clone(), node: node.clone(), time_ms });
            Ok(())
        };
        match Quarantine.update_body(&self.archive, add_record).await {
            Err(error) if error.code == ErrorCode::Overloaded => {
                tracing::error!(
                    entity = %key,
                    failed_host = error.message,
                    "refusing a large heap: the second of two failed hosts may have been killed for this entity's memory"
                );
                false
            }
            _ => true,
        }
    }
}
