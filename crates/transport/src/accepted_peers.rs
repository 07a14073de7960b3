//! The processes that this process exchanges messages with (C1), and their protocol versions.
//!
//! The cluster secret does not tell a cluster from a copy of its bucket. A boot id does: a process records its own
//! in its bucket before it opens a connection, so the original bucket never has that of a process on the copy.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::{Mutex, RwLock};
use pindb_executor::TaskScope;
use pindb_protocol::{BootId, NodeId, NodeInstance, ProtocolVersion};
use serde::{Deserialize, Serialize};

/// Why a process is not accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the boot id is not in the bucket")]
    UnknownBootId,
    #[error("the boot id cannot be read from the bucket")]
    LookupFailed,
    /// Stands for the answer of a peer of protocol version 1, which sends none. It is never sent.
    #[error("the peer has protocol version 1")]
    OutdatedPeer,
}

/// The protocol version of an accepted process.
pub type Acceptance = Result<ProtocolVersion, Refusal>;

/// A peer's statement that it has accepted a process.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Voucher {
    boot_id: BootId,
    version: ProtocolVersion,
}

type BootLookup = Box<dyn Fn(NodeInstance) -> BoxFuture<'static, Acceptance> + Send + Sync>;

pub struct AcceptedPeers {
    /// No entry is ever removed, so acceptance outlasts an outage of the object store.
    versions: RwLock<HashMap<BootId, ProtocolVersion>>,
    /// The processes that the cluster has published for each node, the latest one last.
    published_boot_ids: RwLock<HashMap<NodeId, Vec<BootId>>>,
    cluster_version: AtomicU32,
    look_up_boot: BootLookup,
    pending_lookups: Mutex<HashMap<BootId, Shared<BoxFuture<'static, Acceptance>>>>,
    /// The processes whose lookups have failed or are pending.
    undecided_peers: Mutex<BTreeSet<NodeInstance>>,
    outdated_peers: Mutex<BTreeSet<NodeInstance>>,
    tasks: TaskScope,
}

impl AcceptedPeers {
    /// `look_up_boot` reads a process's boot id from this process's own bucket. It runs in `tasks`.
    pub fn new<F: Future<Output = Acceptance> + Send + 'static>(
        own_boot_id: BootId,
        tasks: TaskScope,
        look_up_boot: impl Fn(NodeInstance) -> F + Send + Sync + 'static,
    ) -> Arc<Self> {
        Arc::new(Self {
            versions: RwLock::new([(own_boot_id, ProtocolVersion::CURRENT)].into()),
            published_boot_ids: RwLock::default(),
            cluster_version: AtomicU32::new(ProtocolVersion::default().0),
            look_up_boot: Box::new(move |instance| look_up_boot(instance).boxed()),
            pending_lookups: Mutex::default(),
            undecided_peers: Mutex::default(),
            outdated_peers: Mutex::default(),
            tasks,
        })
    }

    /// Replaces the version of this process, whose boot id is `own_boot_id`, to simulate another release.
    pub fn set_own_version(&self, own_boot_id: BootId, version: ProtocolVersion) {
        self.versions.write().insert(own_boot_id, version);
    }

    /// The version of a process, or `None` if it is not accepted yet.
    pub fn get_version(&self, boot_id: BootId) -> Option<ProtocolVersion> {
        self.versions.read().get(&boot_id).copied()
    }

    /// A version that every registered node understands, and below which no node can start. It never falls.
    pub fn get_cluster_version(&self) -> ProtocolVersion {
        ProtocolVersion(self.cluster_version.load(Ordering::Relaxed))
    }

    pub fn raise_cluster_version(&self, version: ProtocolVersion) {
        self.cluster_version.fetch_max(version.0, Ordering::Relaxed);
    }

    /// Accepts `instance` if the bucket has its boot id, and it understands the cluster's version.
    pub async fn accept_peer(self: &Arc<Self>, instance: &NodeInstance) -> Acceptance {
        let version = self.look_up_peer(instance).await?;
        if version >= self.get_cluster_version() {
            return Ok(version);
        }
        self.outdated_peers.lock().insert(instance.clone());
        // An earlier build could not decode a new kind of refusal.
        Err(Refusal::UnknownBootId)
    }

    /// The processes that were refused since the last call, because their version is below the cluster's.
    pub fn take_outdated_peers(&self) -> BTreeSet<NodeInstance> {
        std::mem::take(&mut self.outdated_peers.lock())
    }

    /// Concurrent calls share a lookup, but a refusal is not cached.
    async fn look_up_peer(self: &Arc<Self>, instance: &NodeInstance) -> Acceptance {
        let boot_id = instance.boot_id;
        if let Some(version) = self.get_version(boot_id) {
            return Ok(version);
        }
        self.undecided_peers.lock().insert(instance.clone());
        // The lookup has its own task, so that one which outlasts a handshake's timeout serves the next handshake.
        let start_lookup = || {
            let (peers, lookup) = (self.clone(), (self.look_up_boot)(instance.clone()));
            let task = self.tasks.spawn(async move {
                let acceptance = lookup.await;
                peers.versions.write().extend(acceptance.map(|version| (boot_id, version)));
                peers.pending_lookups.lock().remove(&boot_id);
                acceptance
            });
            task.map(|output| output.ok().flatten().unwrap_or(Err(Refusal::LookupFailed))).boxed().shared()
        };
        let lookup = self.pending_lookups.lock().entry(boot_id).or_insert_with(start_lookup).clone();
        let acceptance = lookup.await;
        if acceptance != Err(Refusal::LookupFailed) {
            self.undecided_peers.lock().remove(instance);
        }
        self.get_version(boot_id).map_or(acceptance, Ok)
    }

    /// The processes that were looked up since the last call, and about which the bucket has given no answer.
    pub fn take_undecided_peers(&self) -> BTreeSet<NodeInstance> {
        std::mem::take(&mut self.undecided_peers.lock())
    }

    /// Vouches for those of `boot_ids` that this process has accepted.
    pub fn create_vouchers(&self, boot_ids: impl Iterator<Item = BootId>) -> Vec<Voucher> {
        let versions = self.versions.read();
        boot_ids.filter_map(|boot_id| Some(Voucher { boot_id, version: *versions.get(&boot_id)? })).collect()
    }

    /// `vouchers` must come from an accepted peer.
    pub fn accept_vouchers(&self, vouchers: &[Voucher]) {
        if !vouchers.is_empty() {
            self.versions.write().extend(vouchers.iter().map(|voucher| (voucher.boot_id, voucher.version)));
        }
    }

    /// Makes `instance` the latest process of its node.
    pub fn record_latest_process(&self, instance: &NodeInstance) {
        let mut published = self.published_boot_ids.write();
        let boot_ids = published.entry(instance.node_id.clone()).or_default();
        boot_ids.retain(|&boot_id| boot_id != instance.boot_id);
        boot_ids.push(instance.boot_id);
    }

    /// Whether a later process of the same node is known. Messages to the node must not go to `instance` then.
    pub(crate) fn is_superseded(&self, instance: &NodeInstance) -> bool {
        let published = self.published_boot_ids.read();
        let boot_ids = published.get(&instance.node_id).and_then(|boot_ids| boot_ids.split_last());
        boot_ids.is_some_and(|(_, earlier_ids)| earlier_ids.contains(&instance.boot_id))
    }
}
