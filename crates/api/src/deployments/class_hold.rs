//! Delays the requests to classes without entities while a deployment changes them incompatibly.
//!
//! A call could otherwise create an entity between the check that its class has none, and the switch to the new code.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::task::Poll;
use std::time::Duration;

use parking_lot::Mutex;
use pindb_protocol::EntityKey;
use pindb_runtime::{CallError, ErrorCode};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::Instant;

use super::try_update_manifest;
use crate::node::Node;
use crate::node_queries::NodeQuery;
use crate::shared_manifest::SharedManifest;

/// After this time, a host makes the hold's deployment fail, which ends the hold.
pub(super) const HOLD_TIMEOUT: Duration = Duration::from_secs(15);
const FENCE_RETRY_INTERVAL: Duration = Duration::from_secs(2);
const IDLE_TIMEOUT: Duration = Duration::from_secs(4);
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Replaces a host's hold with this `id`, and waits for the work in progress of `classes`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct HoldClasses {
    /// Separates the holds of concurrent deployments. Version 0.5.0 sends none.
    #[serde(default)]
    pub id: u64,
    pub classes: BTreeSet<String>,
    /// The hold ends when the host loads a later version of the deployment manifest.
    pub manifest_version: u64,
}

impl NodeQuery for HoldClasses {
    const NAME: &str = "hold-classes";
    /// A class that still has work in progress.
    type Reply = Option<String>;

    async fn answer(self, node: Arc<Node>) -> Result<Option<String>, CallError> {
        let Some(runtime) = &node.runtime else { return Ok(None) };
        let (held_classes, start_time) = (&node.deployments.held_classes, Instant::now());
        held_classes.change_holds(|holds| {
            holds.retain(|hold| hold.id != self.id);
            holds.extend(Some(self.clone()).filter(|hold| !hold.classes.is_empty()));
        });
        held_classes.release_before(node.deployments.get_loaded_version());
        node.context.tasks.spawn(self.clone().fence_after_timeout(node.clone()));
        loop {
            // A request that has just passed the hold reaches its entity during the first interval.
            tokio::time::sleep(IDLE_POLL_INTERVAL).await;
            let (runtime, classes) = (runtime.clone(), self.classes.clone());
            let find_busy_class = move || classes.into_iter().find(|class| runtime.has_busy_entity(class));
            let busy_class = node.context.tasks.run_blocking(find_busy_class).await;
            if busy_class.is_none() || start_time.elapsed() > IDLE_TIMEOUT {
                return Ok(busy_class);
            }
        }
    }
}

impl HoldClasses {
    /// A deployment whose node is slow or paused can still be stored, so its hold cannot simply expire. Raising the
    /// manifest's version fails its conditional write, and the load of that version ends the hold.
    async fn fence_after_timeout(self, node: Arc<Node>) {
        let is_same = |hold: &Self| (hold.id, hold.manifest_version) == (self.id, self.manifest_version);
        tokio::time::sleep(HOLD_TIMEOUT).await;
        while node.deployments.held_classes.holds.borrow().iter().any(is_same) {
            match try_update_manifest(&node.archive, self.manifest_version, |_| {}).await {
                Ok(_) => {
                    let topic = SharedManifest::Deployments.get_path();
                    return node.cluster.publish_version(topic, self.manifest_version + 1);
                }
                Err(error) => tracing::warn!(%error, "cannot end the hold of an unfinished deployment"),
            }
            tokio::time::sleep(FENCE_RETRY_INTERVAL).await;
        }
    }
}

#[derive(Default)]
pub(crate) struct HeldClasses {
    holds: watch::Sender<Vec<HoldClasses>>,
    /// Spares each request the lock of `holds`.
    is_active: AtomicBool,
    /// The entities with waiting requests. The lock of each is fair.
    queues: Mutex<BTreeMap<EntityKey, Arc<tokio::sync::Mutex<()>>>>,
    /// The number of [`QueueEntry`] values. A new request must not pass them after the release.
    waiting_count: AtomicUsize,
}

/// One request in its entity's queue.
struct QueueEntry<'a> {
    held_classes: &'a HeldClasses,
    key: &'a EntityKey,
    queue: Arc<tokio::sync::Mutex<()>>,
}

impl Drop for QueueEntry<'_> {
    fn drop(&mut self) {
        let mut queues = self.held_classes.queues.lock();
        // The reference must be released under the lock, so that the last entry sees that it is the last.
        if Arc::strong_count(&std::mem::take(&mut self.queue)) == 2 {
            queues.remove(self.key);
        }
        self.held_classes.waiting_count.fetch_sub(1, Ordering::SeqCst);
    }
}

impl HeldClasses {
    pub fn is_active(&self) -> bool {
        self.is_active.load(Ordering::SeqCst) || self.waiting_count.load(Ordering::SeqCst) > 0
    }

    /// Returns `None` if the class of `key` is not held, and no earlier request to `key` is waiting.
    fn join_queue<'a>(&'a self, key: &'a EntityKey) -> Option<QueueEntry<'a>> {
        let mut queues = self.queues.lock();
        if !is_held(&self.holds.borrow(), key.class()) && !queues.contains_key(key) {
            return None;
        }
        self.waiting_count.fetch_add(1, Ordering::SeqCst);
        Some(QueueEntry { held_classes: self, key, queue: queues.entry(key.clone()).or_default().clone() })
    }

    /// Runs `execute` after the release of the class. The requests to `key` get their first poll, which queues them at the
    /// entity, in the order of this function's first polls.
    pub async fn run_in_order<T, F: Future<Output = Result<T, CallError>>>(
        &self,
        key: &EntityKey,
        deadline: Instant,
        execute: impl FnOnce() -> F,
    ) -> Result<T, CallError> {
        let Some(entry) = self.join_queue(key) else { return execute().await };
        // A task that has used up its budget would not join the lock's waiters.
        let lock = tokio::time::timeout_at(deadline, tokio::task::unconstrained(entry.queue.lock()));
        let guard = lock.await.map_err(|_| create_timeout_error(key.class()))?;
        self.wait_for_release(key.class(), deadline).await?;
        let mut execution = pin!(execute());
        let first_poll = futures::poll!(&mut execution);
        drop(guard);
        drop(entry);
        match first_poll {
            Poll::Ready(result) => result,
            Poll::Pending => execution.await,
        }
    }

    fn change_holds(&self, change: impl FnOnce(&mut Vec<HoldClasses>)) {
        self.holds.send_modify(|holds| {
            change(holds);
            self.is_active.store(!holds.is_empty(), Ordering::SeqCst);
        });
    }

    pub(super) fn release_before(&self, loaded_version: u64) {
        self.change_holds(|holds| holds.retain(|hold| hold.manifest_version >= loaded_version));
    }

    pub async fn wait_for_release(&self, class: &str, deadline: Instant) -> Result<(), CallError> {
        let mut holds = self.holds.subscribe();
        while is_held(&holds.borrow_and_update(), class) {
            _ = tokio::time::timeout_at(deadline, holds.changed())
                .await
                .map_err(|_| create_timeout_error(class))?;
        }
        Ok(())
    }
}

fn is_held(holds: &[HoldClasses], class: &str) -> bool {
    holds.iter().any(|hold| hold.classes.contains(class))
}

fn create_timeout_error(class: &str) -> CallError {
    let message = format!("a deployment of class {class} did not finish before the deadline");
    CallError::not_applied(ErrorCode::Unavailable, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn requests_start_in_order_also_if_they_arrive_after_the_release() {
        let (held_classes, started) = (Arc::new(HeldClasses::default()), Arc::new(Mutex::new(Vec::new())));
        let query = HoldClasses { id: 1, classes: ["Ledger".into()].into(), manifest_version: 1 };
        held_classes.change_holds(|holds| holds.push(query));
        let mut tasks = Vec::new();
        for index in 0..300 {
            if index == 200 {
                assert!(started.lock().is_empty());
                held_classes.release_before(2);
            }
            let (held_classes, started) = (held_classes.clone(), started.clone());
            let mut request = Box::pin(async move {
                let (key, deadline) = (EntityKey::new("Ledger", "a").unwrap(), Instant::now() + HOLD_TIMEOUT);
                let execute = async || {
                    started.lock().push(index);
                    Ok(())
                };
                held_classes.run_in_order(&key, deadline, execute).await
            });
            assert!(futures::poll!(&mut request).is_pending());
            tasks.push(request);
        }
        assert!(held_classes.is_active());
        futures::future::try_join_all(tasks.into_iter().rev().map(tokio::spawn)).await.unwrap();
        assert_eq!(*started.lock(), Vec::from_iter(0..300));
        assert!(!held_classes.is_active() && held_classes.queues.lock().is_empty());
    }
}
