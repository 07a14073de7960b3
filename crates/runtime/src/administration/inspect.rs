//! A description of one entity.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::error::SqlResult;
use crate::job::Job;
use crate::responder::{CallResult, Responder};
use crate::slot::Slot;
use crate::state::EntityState;
use crate::submission::{INTERRUPTION_DELAY, Submission};
use crate::{CallError, DurableCallDescription, OutboxDescription, Response, Runtime, migrations};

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

/// What an inspection can learn about an instance whose turn holds the entity's state. It is 0 between turns.
#[derive(Default)]
pub(crate) struct RunningTurn(AtomicU64);

impl RunningTurn {
    pub fn begin(&self, call_count: usize, web_socket_count: usize) {
        self.0.store((call_count as u64 + 1) << 32 | web_socket_count as u64, Relaxed);
    }

    pub fn end(&self) {
        self.0.store(0, Relaxed);
    }

    /// Returns the arguments of [`Self::begin`].
    fn get_counts(&self) -> Option<(usize, usize)> {
        let counts = self.0.load(Relaxed);
        Some(((counts >> 32).checked_sub(1)? as usize, counts as u32 as usize))
    }
}

impl Runtime {
    /// Submits an inspection. If that waits for a long turn, a snapshot answers instead.
    pub(crate) async fn inspect_entity(
        &self,
        slot: &Arc<Slot>,
        submission: Submission,
        create_job: impl FnOnce(Responder) -> Job,
    ) -> CallResult {
        let timeout =
            Duration::from_millis(submission.timeout_ms.unwrap_or(self.host.config.default_timeout_ms));
        let snapshot_inspection = async {
            loop {
                tokio::time::sleep(INTERRUPTION_DELAY.min(timeout / 4).max(Duration::from_millis(1))).await;
                if let Some(response) = self.inspect_running_entity(slot).await {
                    return response;
                }
            }
        };
        tokio::select! {
            biased;
            result = slot.submit_request(submission, create_job) => result,
            response = snapshot_inspection => Ok(response),
        }
    }

    /// Returns `None` between turns, and if no snapshot can be read.
    async fn inspect_running_entity(&self, slot: &Slot) -> Option<Response> {
        let (unanswered_call_count, web_socket_count) = slot.running_turn.get_counts()?;
        let (response, commit_time_ms) = self.inspect_snapshot(&slot.key).await?;
        let description = EntityDescription {
            cached_bytes: slot.commit_feed.lock().get_cached_bytes(),
            commit_time_ms,
            has_instance: true,
            unanswered_call_count,
            web_socket_count,
            ..serde_json::from_slice(&response.body).ok()?
        };
        Some(Response { body: serde_json::to_vec(&description).ok()?.into(), ..response })
    }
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
