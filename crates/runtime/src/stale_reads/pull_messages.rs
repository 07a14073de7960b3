//! The messages with which a host updates its replicas of one owner's entities. The owner keeps no state for a replica.

use std::time::Duration;

use bytes::Bytes;
use pindb_protocol::{EntityKey, EntityMetadata};
use serde::{Deserialize, Serialize};

use super::commit_feed::CommitId;
use super::page_set::PageSet;

pub(super) const MESSAGE_VERSION: u8 = 1;

#[derive(Serialize, Deserialize)]
pub(super) struct Pull {
    pub entities: Vec<EntityPull>,
    /// The most that the pages which the replicas do not hold yet may add to the reply.
    pub max_new_bytes: u64,
    /// The most pages that one replica may hold.
    pub max_page_count: u32,
}

#[derive(Serialize, Deserialize)]
pub(super) struct EntityPull {
    pub key: EntityKey,
    /// The owner waits briefly for a newer snapshot if its own is older than this.
    pub max_age: Duration,
    /// The commit of `held_pages`.
    pub base_id: Option<CommitId>,
    pub held_pages: PageSet,
    pub requested_pages: PageSet,
}

/// The reply has one of these for each of `Pull::entities`, or `None` where the recipient has no snapshot.
#[derive(Serialize, Deserialize)]
pub(super) struct EntityUpdate {
    /// The snapshot's fresh time minus the time at which the pull arrived.
    pub fresh_offset_us: i64,
    /// `None` if the replica is up to date.
    pub change: Option<Box<PageChange>>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct PageChange {
    pub metadata: EntityMetadata,
    /// The merged deltas of the held pages since the base. Without them, the replica must drop those pages.
    pub held_deltas: Option<Bytes>,
    /// Whole pages, as deltas with a zero base.
    pub new_pages: Bytes,
}
