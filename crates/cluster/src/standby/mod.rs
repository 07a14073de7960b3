//! Gives each partition a standby: a host in another site that keeps a copy, and is the first choice of successor.
//!
//! The owner chooses its standbys (`selection`) and tells them about each new object (`feed`). A standby host keeps
//! its copies current (`follower`). Nothing here decides ownership or durability, and no commit waits for it (S1).

pub(crate) mod feed;
pub(crate) mod follower;
mod selection;

use serde::{Deserialize, Serialize};

use crate::Cluster;

/// The standbys of one host's partitions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StandbyStatus {
    /// The host's partitions whose standby has all their data, apart from the last seconds.
    pub ready_partition_count: usize,
    /// The longest time for which one of the standbys has been behind the archive.
    pub lag_ms: u64,
}

impl Cluster {
    pub fn get_standby_status(&self) -> StandbyStatus {
        self.get_owned_log().map(|owned| feed::summarize_reports(self, &owned)).unwrap_or_default()
    }
}
