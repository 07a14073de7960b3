//! Keeps one entity's heap from getting each successor killed for memory. See journal/quarantine.md.
//!
//! SIGKILL names no entity. So a host that has just taken over from a failed one records each large heap in the bucket
//! before it grows. If that host fails too, its successor finds the record and refuses the growth.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use pindb_protocol::{EntityKey, NodeId};
use pindb_runtime::{CallError, ErrorCode};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::node::Node;
use crate::quarantine::QuarantineManifest;
use crate::shared_manifest::SharedManifest::Quarantine;

/// How long after a takeover a host records large heaps, and how long it refuses one.
const TAKEOVER_PERIOD: Duration = Duration::from_secs(600);
/// A record blames its entity for a failure of its host within this time.
const RECORD_LIFETIME: Duration = Duration::from_secs(30);
/// A heap that goes on growing is recorded again after this time.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(15);
/// A heap grows without a record if the object store takes longer.
const RECORD_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct LargeHeapRecord {
    key: EntityKey,
    node: NodeId,
    time_ms: u64,
}

type Decision = Shared<BoxFuture<'static, bool>>;

/// The latest decision for each entity, and when it began.
#[derive(Default)]
pub(crate) struct LargeHeapDecisions(Mutex<HashMap<EntityKey, (Instant, Decision)>>);

impl Node {
    /// Returns whether the large heap of `key` may grow.
    pub fn admit_large_heap(self: &Arc<Self>, key: &EntityKey) -> BoxFuture<'static, bool> {
        let takeovers = self.cluster.list_takeovers(TAKEOVER_PERIOD);
        if takeovers.is_empty() {
            return std::future::ready(true).boxed();
        }
        let mut decisions = self.large_heap_decisions.0.lock();
        decisions.retain(|_, (start_time, _)| start_time.elapsed() < RENEWAL_INTERVAL);
        let (_, decision) = decisions.entry(key.clone()).or_insert_with(|| {
            let task = self.context.tasks.spawn(self.clone().record_large_heap(key.clone(), takeovers));
            (Instant::now(), task.map(|result| !matches!(result, Ok(Some(false)))).boxed().shared())
        });
        decision.clone().boxed()
    }

    /// `takeovers` has each failed host whose partitions this one has claimed, and the time since then.
    async fn record_large_heap(self: Arc<Self>, key: EntityKey, takeovers: Vec<(NodeId, Duration)>) -> bool {
        let time_ms = self.context.environment.get_wall_time_ms();
        let get_age =
            |record: &LargeHeapRecord| Duration::from_millis(time_ms.saturating_sub(record.time_ms));
        let precedes_failure = |record: &LargeHeapRecord| {
            takeovers.iter().any(|(node, takeover_age)| {
                *node == record.node
                    && get_age(record).checked_sub(*takeover_age).is_some_and(|gap| gap < RECORD_LIFETIME)
            })
        };
        let node = &self.context.instance.node_id;
        let add_record = |manifest: &mut QuarantineManifest| {
            let records = &mut manifest.large_heaps;
            if let Some(record) = records.iter().find(|record| record.key == key && precedes_failure(record))
            {
                return Err(CallError::not_applied(ErrorCode::Overloaded, record.node.to_string()));
            }
            records.retain(|record| {
                get_age(record) < TAKEOVER_PERIOD + RECORD_LIFETIME
                    && (&record.key, &record.node) != (&key, node)
            });
            records.push(LargeHeapRecord { key: key.clone(), node: node.clone(), time_ms });
            Ok(())
        };
        match tokio::time::timeout(RECORD_TIMEOUT, Quarantine.update_body(&self.archive, add_record)).await {
            Ok(Err(error)) if error.code == ErrorCode::Overloaded => {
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
