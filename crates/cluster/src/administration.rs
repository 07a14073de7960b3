//! The operator's commands: drain a node, remove a node, pin an entity.

use futures::future::try_join_all;
use pindb_archive::{ArchiveError, UpdateError};
use pindb_protocol::{BootId, EntityKey, NodeId, PlacementGroup, SiteId};
use std::sync::Arc;

use crate::Cluster;
use crate::directory::Directory;
use crate::fact::{Fact, PinList, PinTarget};
use crate::membership::registration::{
    Registration, format_registration_path, list_registered_nodes, replace_damaged_registration,
};
use crate::messages::{Ping, SetDrained, send_request};
use crate::node_record::{NodeRecord, NodeState};

pub const PINS_PATH: &str = "cluster/pins";
/// Every node holds the list, and every change sends all of it.
const MAX_PINS: usize = 2_000;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AdministrationError {
    #[error("node {0} is not part of this cluster")]
    UnknownNode(NodeId),
    #[error("node {0} is still running; stop its process before removing it")]
    NodeRunning(NodeId),
    #[error("node {0} does not answer; the change is recorded, and takes effect when the node next starts")]
    NodeUnreachable(NodeId),
    #[error("node {0} is not an active host")]
    HostUnavailable(NodeId),
    #[error("site {0} has no active host")]
    SiteUnavailable(SiteId),
    #[error("a cluster can have at most {MAX_PINS} pinned entities")]
    TooManyPins,
    #[error(transparent)]
    Archive(#[from] ArchiveError),
}

impl From<UpdateError<Self>> for AdministrationError {
    fn from(error: UpdateError<Self>) -> Self {
        match error {
            UpdateError::Rejected(error) => error,
            UpdateError::Archive(error) => error.into(),
        }
    }
}

impl Cluster {
    /// A drained node gives up its partitions and ensembles in the background, and stays drained across restarts.
    pub async fn set_node_drained(
        &self,
        node_id: &NodeId,
        is_drained: bool,
    ) -> Result<(), AdministrationError> {
        self.change_registration(node_id, |registration| registration.is_drained = is_drained).await?;
        let timeout = self.membership.config.get_node_timeout();
        let reply = send_request(&self.membership.context, node_id, SetDrained { is_drained }, timeout).await;
        let record = reply.map_err(|_| AdministrationError::NodeUnreachable(node_id.clone()))?;
        self.membership.apply_facts(record.map(Fact::Node).into_iter().collect());
        Ok(())
    }

    /// The node's client URL. The directory lacks it if this node has not heard from that one since it started.
    pub async fn find_node_url(&self, node_id: &NodeId) -> Result<Option<String>, AdministrationError> {
        if let Some(status) = self.list_nodes().into_iter().find(|status| status.id == *node_id) {
            return Ok(Some(status.url));
        }
        let registration =
            match self.archive.read_manifest::<Registration>(&format_registration_path(node_id)).await {
                Err(error) if error.is_damage() => None,
                result => result?,
            };
        Ok(registration.filter(|current| !current.is_removed).and_then(|current| current.url))
    }

    /// Removes a stopped node permanently. Recoveries stop waiting for its disk (R7), and its id cannot be reused.
    pub async fn remove_node(&self, node_id: &NodeId) -> Result<(), AdministrationError> {
        let membership = &self.membership;
        let timeout = membership.config.get_node_timeout();
        // A node that was killed a moment ago is given the time to be marked as down.
        let is_down = |directory: &Directory| {
            directory.get_node(node_id).is_none_or(|entry| !entry.get_state().is_running()).then_some(())
        };
        if send_request(&membership.context, node_id, Ping, timeout).await.is_ok()
            || tokio::time::timeout(3 * timeout, membership.wait_for_directory(is_down)).await.is_err()
        {
            return Err(AdministrationError::NodeRunning(node_id.clone()));
        }
        let mark_removed = |registration: &mut Registration| {
            (registration.is_removed, registration.boot_id) = (true, BootId(0));
        };
        let mut result = self.change_registration(node_id, mark_removed).await;
        if matches!(&result, Err(AdministrationError::Archive(error)) if error.is_damage()) {
            replace_damaged_registration(membership, &self.archive, node_id).await?;
            result = self.change_registration(node_id, mark_removed).await;
        }
        let Registration { incarnation, site, .. } = result?;
        pindb_replication::remove_node(&self.archive, node_id).await?;
        let known_record = membership.read_directory().get_node(node_id).map(|entry| entry.record.clone());
        // Other nodes list an absent node until they have a record of it.
        let record =
            known_record.map_or_else(|| NodeRecord::for_absent_node(node_id, site), Arc::unwrap_or_clone);
        let record = NodeRecord { incarnation: incarnation + 1, state: NodeState::Removed, ..record };
        membership.publish_facts(vec![Fact::Node(Arc::new(record))]);
        Ok(())
    }

    /// Waits up to one node timeout until [`Self::list_nodes`] has every node that is registered in the object
    /// store, and returns those that it still lacks. It is incomplete after a start and during a partition.
    pub async fn wait_for_registered_nodes(&self) -> Result<Vec<NodeId>, ArchiveError> {
        let is_unknown = |node_id: &NodeId| self.membership.read_directory().get_node(node_id).is_none();
        let node_ids = list_registered_nodes(&self.archive).await?.into_iter();
        let reads = node_ids.filter(is_unknown).map(|node_id| async move {
            let registration: Option<Registration> =
                self.archive.read_manifest(&format_registration_path(&node_id)).await?;
            Ok::<_, ArchiveError>(registration.is_some_and(|current| !current.is_removed).then_some(node_id))
        });
        let mut unknown_ids: Vec<NodeId> = try_join_all(reads).await?.into_iter().flatten().collect();
        let has_all = |directory: &Directory| {
            unknown_ids.iter().all(|node_id| directory.get_node(node_id).is_some()).then_some(())
        };
        let timeout = self.membership.config.get_node_timeout();
        let _ = tokio::time::timeout(timeout, self.membership.wait_for_directory(has_all)).await;
        unknown_ids.retain(is_unknown);
        Ok(unknown_ids)
    }

    async fn change_registration(
        &self,
        node_id: &NodeId,
        update: impl Fn(&mut Registration),
    ) -> Result<Registration, AdministrationError> {
        // An object path drops empty segments, so "a/" would name the registration of node "a".
        if node_id.as_str().contains('/') {
            return Err(AdministrationError::UnknownNode(node_id.clone()));
        }
        let change = |current: &Registration| {
            let mut registration = current.clone();
            update(&mut registration);
            Ok::<_, AdministrationError>(registration)
        };
        match self.archive.update_checked_manifest(&format_registration_path(node_id), None, change).await {
            Err(UpdateError::Archive(ArchiveError::NotFound(_))) => {
                Err(AdministrationError::UnknownNode(node_id.clone()))
            }
            result => Ok(result?),
        }
    }

    /// Pins an entity to `target`, or unpins it. Its owner then moves it in the background. While the target is
    /// unavailable, the entity is served elsewhere.
    pub async fn set_entity_pin(
        &self,
        key: &EntityKey,
        target: Option<PinTarget>,
    ) -> Result<(), AdministrationError> {
        let is_available = |target: &PinTarget| {
            let directory = self.membership.read_directory();
            directory.get_home_hosts(PlacementGroup::DEFAULT).iter().any(|host| target.matches(host))
        };
        match target.clone().filter(|target| !is_available(target)) {
            Some(PinTarget::Node(node_id)) => return Err(AdministrationError::HostUnavailable(node_id)),
            Some(PinTarget::Site(site)) => return Err(AdministrationError::SiteUnavailable(site)),
            None => {}
        }
        let change = |current: &PinList| {
            let others = current.pins.iter().filter(|(pinned, _)| pinned != key).cloned();
            let pins: Vec<_> = others.chain(target.clone().map(|target| (key.clone(), target))).collect();
            if pins.len() > MAX_PINS {
                return Err(AdministrationError::TooManyPins);
            }
            Ok(PinList { version: current.version + 1, pins })
        };
        let pins = self.archive.update_checked_manifest(PINS_PATH, Some(PinList::default()), change).await?;
        self.membership.publish_facts(vec![Fact::Pins(Arc::new(pins))]);
        Ok(())
    }

    pub fn list_pins(&self) -> Vec<(EntityKey, PinTarget)> {
        self.membership.read_directory().pins().pins.clone()
    }

    /// Returns the entity's owner once that matches `target`.
    pub async fn wait_until_placed(&self, key: &EntityKey, target: &PinTarget) -> NodeId {
        let find_owner = |directory: &Directory| {
            let entry = directory.routes().find_entry(key.placement_group(), key.partition_hash())?;
            directory
                .get_owner(&entry)
                .filter(|owner| target.matches(owner))
                .map(|owner| owner.node_id().clone())
        };
        self.membership.wait_for_directory(find_owner).await
    }

    pub(crate) async fn load_pins(&self) -> Result<(), ArchiveError> {
        let pins: Option<Arc<PinList>> = self.archive.read_checked_manifest(PINS_PATH).await?;
        self.membership.apply_facts(pins.map(Fact::Pins).into_iter().collect());
        Ok(())
    }
}
