//! Delays the requests to classes without entities while a deployment changes them incompatibly.
//!
//! A call could otherwise create an entity between the check that its class has none, and the switch to the new code.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use pindb_runtime::{CallError, ErrorCode};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::node::Node;
use crate::node_queries::NodeQuery;

/// Ends the hold of a deployment that has failed without releasing it.
const HOLD_TIMEOUT: Duration = Duration::from_secs(15);
const IDLE_TIMEOUT: Duration = Duration::from_secs(4);
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Replaces a host's hold, and waits for the work in progress of `classes`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct HoldClasses {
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
        held_classes.hold.send_modify(|hold| {
            *hold = Some((self.clone(), start_time + HOLD_TIMEOUT));
            held_classes.is_active.store(!self.classes.is_empty(), Ordering::SeqCst);
        });
        held_classes.release_before(node.deployments.get_loaded_version());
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

#[derive(Default)]
pub(crate) struct HeldClasses {
    /// With its expiry time.
    hold: watch::Sender<Option<(HoldClasses, Instant)>>,
    /// Spares each request the lock of `hold`.
    is_active: AtomicBool,
}

impl HeldClasses {
    pub fn is_active(&self) -> bool {
        self.is_active.load(Ordering::SeqCst)
    }

    pub(super) fn release_before(&self, loaded_version: u64) {
        self.hold.send_modify(|hold| {
            if hold.take_if(|(query, _)| query.manifest_version < loaded_version).is_some() {
                self.is_active.store(false, Ordering::SeqCst);
            }
        });
    }

    pub async fn wait_for_release(&self, class: &str, deadline: Instant) -> Result<(), CallError> {
        let mut holds = self.hold.subscribe();
        loop {
            let expiry_time = match &*holds.borrow_and_update() {
                Some((query, time)) if query.classes.contains(class) && *time > Instant::now() => *time,
                _ => return Ok(()),
            };
            if Instant::now() >= deadline {
                let message = format!("a deployment of class {class} did not finish before the deadline");
                return Err(CallError::not_applied(ErrorCode::Unavailable, message));
            }
            _ = tokio::time::timeout_at(expiry_time.min(deadline), holds.changed()).await;
        }
    }
}
