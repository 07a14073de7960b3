//! Refuses to run the code of entities that have crashed nodes or are being repaired. `pindb-api` distributes their list.

use std::collections::HashMap;
use std::sync::Arc;

use pindb_protocol::EntityKey;

use crate::host::Host;
use crate::job::Job;
use crate::slot::Slot;
use crate::{CallError, ErrorCode, Runtime};

/// What a quarantine refuses. Each level includes the one before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum QuarantineLevel {
    /// Calls, alarms, timers, WebSocket events and pending migrations.
    ApplicationCode,
    /// SQL requests from clients, and the delivery of the entity's messages and timers. So its data no longer changes.
    Sql,
    /// Changes of the message tables, such as receipts.
    InternalSql,
}

#[derive(Default)]
pub struct QuarantineList {
    pub version: u64,
    pub levels: HashMap<EntityKey, QuarantineLevel>,
}

impl Slot {
    /// Fails if the entity's quarantine includes `level`.
    pub fn check_quarantine(&self, level: QuarantineLevel) -> Result<(), CallError> {
        self.get_host().check_quarantine(&self.key, level)
    }
}

impl Host {
    pub fn check_quarantine(&self, key: &EntityKey, level: QuarantineLevel) -> Result<(), CallError> {
        if self.quarantine.load().levels.get(key) < Some(&level) {
            return Ok(());
        }
        let message = format!(
            "the entity {key} is quarantined, by an operator or because nodes crashed twice while they ran it; its \
             data is kept, and `pindb quarantine release` lets it run again"
        );
        Err(CallError::not_applied(ErrorCode::Quarantined, message))
    }
}

impl Runtime {
    /// Applies `list` unless a later version is applied. The overdue alarms and messages of released entities run at once.
    pub fn set_quarantine(&self, list: QuarantineList) {
        let list = Arc::new(list);
        let previous = (self.host.quarantine)
            .rcu(|current| if current.version > list.version { current.clone() } else { list.clone() });
        let released_entries =
            previous.levels.iter().filter(|(key, level)| list.levels.get(key) < Some(level));
        for slot in released_entries.filter_map(|(key, _)| self.get_slot(key).ok()) {
            slot.enqueue(Job::Alarm(None));
            slot.open_outbox(None);
        }
        metrics::gauge!("pindb_host_quarantined_entities")
            .set(self.host.quarantine.load().levels.len() as f64);
    }
}
