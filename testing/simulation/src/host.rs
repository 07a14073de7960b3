//! What the simulation needs of a process's host.

use futures::future::BoxFuture;
use pindb_protocol::{AppendRefusal, EntityKey, Epoch, LogId, OwnedPartition, PartitionHost, PartitionId};

use crate::checkers::Version;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    /// A `byte_count` of 0 deletes the entity.
    Write {
        byte_count: usize,
    },
    LeaseRead {
        sender_time_ms: Option<u64>,
    },
    QuorumRead,
    /// A quorum read that the former owner of a moving partition may answer too.
    ReadOnlyCall,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CallError {
    NotOwner,
    RestoreFailed,
    Refused(AppendRefusal),
    /// The only error after which a write may take effect.
    Unknown,
}

pub(crate) trait SimulatedHost: PartitionHost {
    fn find_owned_partition(&self, predicate: &dyn Fn(&OwnedPartition) -> bool) -> Option<OwnedPartition>;

    fn execute_call<'a>(
        &'a self,
        key: &'a EntityKey,
        operation: Operation,
    ) -> BoxFuture<'a, Result<(Epoch, Version), CallError>>;

    fn find_ownership(&self, key: &EntityKey) -> Option<OwnedPartition> {
        self.find_owned_partition(&|owned| owned.partition.contains(key))
    }

    fn is_serving(&self, partition: PartitionId, epoch: Epoch) -> bool {
        self.find_owned_partition(&|owned| (owned.partition, owned.epoch) == (partition, epoch)).is_some()
    }

    fn has_lease(&self, log_id: LogId) -> bool {
        self.find_owned_partition(&|owned| owned.log.log_id() == log_id && owned.log.has_lease(None))
            .is_some()
    }
}
