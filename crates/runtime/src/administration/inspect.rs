//! A description of one entity.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::error::SqlResult;
use crate::responder::Responder;
use crate::slot::Slot;
use crate::state::EntityState;
use crate::{CallError, DurableCallDescription, OutboxDescription, migrations};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SchemaObject {
    /// `table`, `index`, `view` or `trigger`.
    pub kind: String,
    pub name: String,
    pub sql: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntityDescription {
    pub exists: bool,
    pub sequence: u64,
    pub size_bytes: u64,
    /// The part of the database in the owner's memory or on its disk.
    pub cached_bytes: u64,
    pub commit_time_ms: u64,
    pub alarm_time_ms: Option<u64>,
    pub applied_migration_count: u32,
    /// `None` if the class is not deployed.
    pub deployed_migration_count: Option<usize>,
    /// The deployment whose code runs the entity's next call. `None` for an application that is compiled in.
    pub deployment_id: Option<u64>,
    pub has_instance: bool,
    pub unanswered_call_count: usize,
    pub web_socket_count: usize,
    #[serde(default)]
    pub durable_calls: Vec<DurableCallDescription>,
    #[serde(default)]
    pub messages: OutboxDescription,
    pub schema: Vec<SchemaObject>,
}

impl EntityState {
    pub fn handle_inspect(&mut self, slot: &Arc<Slot>, responder: Responder) {
        let result = self.describe_entity(slot).map(|description| self.create_json_response(&description));
        self.send_response(slot, responder, result);
    }

    fn describe_entity(&mut self, slot: &Slot) -> Result<EntityDescription, CallError> {
        const LIST_OBJECTS: &str =
            "SELECT type, name, sql FROM sqlite_schema WHERE sql IS NOT NULL AND name NOT GLOB '_pindb_*'";
        let (durable_calls, messages) = (self.describe_durable_calls(slot)?, self.describe_outbox(slot)?);
        let (host, stored) = (slot.get_host(), self.get_stored());
        let (mut applied_migration_count, mut schema) = Default::default();
        if stored.read_existence(slot)? {
            let session = host.storage.open(&stored.database)?;
            session.begin()?;
            applied_migration_count = migrations::read_applied_hashes(&session)?.len() as u32;
            let read_object = |row: &rusqlite::Row<'_>| {
                Ok(SchemaObject { kind: row.get(0)?, name: row.get(1)?, sql: row.get(2)? })
            };
            schema = (session.prepare_internal(LIST_OBJECTS))
                .and_then(|mut statement| statement.query_map([], read_object)?.collect())
                .map_sql_error(&session)?;
        }
        let class = host.find_class(&slot.key).ok();
        Ok(EntityDescription {
            exists: stored.exists(),
            sequence: stored.metadata.sequence.0,
            size_bytes: stored.database.get_size_bytes(),
            cached_bytes: stored.database.get_cached_bytes(),
            commit_time_ms: stored.metadata.commit_time_ms,
            alarm_time_ms: stored.read_alarm_time_ms(slot)?,
            applied_migration_count,
            deployed_migration_count: class.as_ref().map(|class| class.definition.migrations.len()),
            deployment_id: class.and_then(|class| class.deployment_id),
            has_instance: self.instance.is_some(),
            unanswered_call_count: self.instance.as_ref().map_or(0, |instance| instance.activity.calls.len()),
            web_socket_count: self.web_sockets.list_ids(None).len(),
            durable_calls,
            messages,
            schema,
        })
    }
}
