//! Faults of a standby. It is only a cache (S1), so any number of them stays within the promises.

use std::sync::Arc;

use pindb_protocol::EntityKey;

use crate::process::parse_node_index;
use crate::{MemoryCacheDisk, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StandbyFault {
    /// The standby receives no message from the owner.
    Stale,
    /// The files of its disk cache disappear while it runs.
    Wiped,
    Corrupt,
    Full,
    Stalled,
    /// The standby loses power.
    Dead,
}

impl World {
    pub fn get_cache_disk(&self, node_index: usize) -> Arc<MemoryCacheDisk> {
        self.cache_disks.lock()[node_index].clone()
    }

    /// The node that the owner of `key` has chosen as its standby.
    pub fn find_standby(&self, key: &EntityKey) -> Option<usize> {
        let (owner, ..) = self.find_owner(key)?;
        let (node_id, _) = self.get_process(owner).get_cluster()?.get_standby(key)?;
        Some(parse_node_index(&node_id))
    }

    pub fn start_standby_fault(&self, fault: StandbyFault, owner: usize, standby: usize) {
        self.simulator
            .trace_event(format_args!("node-{standby}, a standby of node-{owner}, becomes {fault:?}"));
        match fault {
            StandbyFault::Stale => _ = self.network_faults.lock().blocked_links.insert((owner, standby)),
            StandbyFault::Wiped => self.get_cache_disk(standby).wipe_files(),
            StandbyFault::Corrupt => self.get_cache_disk(standby).corrupt_files(),
            StandbyFault::Full => self.get_cache_disk(standby).set_full(true),
            StandbyFault::Stalled => self.get_cache_disk(standby).set_stalled(true),
            StandbyFault::Dead => self.cut_power(standby),
        }
    }

    pub(crate) fn end_standby_fault(&self, fault: StandbyFault, owner: usize, standby: usize) {
        match fault {
            StandbyFault::Stale => _ = self.network_faults.lock().blocked_links.remove(&(owner, standby)),
            StandbyFault::Wiped | StandbyFault::Corrupt => {}
            StandbyFault::Full => self.get_cache_disk(standby).set_full(false),
            StandbyFault::Stalled => self.get_cache_disk(standby).set_stalled(false),
            StandbyFault::Dead => self.start_if_stopped(standby),
        }
    }
}
