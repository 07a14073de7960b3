//! Runs a scan's task on some entities, on their owner.
//!
//! The task runs on a private copy of each database, which fetches the pages that it reads. A cached entity provides them
//! through a snapshot, and any other comes from the archive. So no entity is activated, and none waits for a statement.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use pindb_protocol::{EntityKey, Mutation, RestoredEntities, RestoredPages};
use pindb_storage::{Database, Snapshot};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::messages::limit_phase;
use super::workspace::Pacer;
use super::{ScanPlan, ScanReply, ScanWorkspace};
use crate::error::SqlResult;
use crate::gate::{Output, ReadPolicy};
use crate::partition::Partition;
use crate::quarantine::QuarantineLevel;
use crate::slot::Slot;
use crate::store::StoredEntity;
use crate::{CallError, ErrorCode, Response, RunningJob, migrations};

/// A reply ends with the entity that takes it past either of these.
const TARGET_REPLY_BYTES: usize = 256 << 10;
const TARGET_READ_DURATION: Duration = Duration::from_millis(100);

enum EntitySource {
    /// The archive has the entity's latest commit.
    Archive,
    Snapshot(Result<Snapshot, CallError>),
    /// The entity is running, so the snapshot must wait in its queue.
    Busy(Arc<Slot>),
}

/// Yields once the commit that a snapshot shows is confirmed.
type Confirmation = oneshot::Receiver<()>;

fn request_confirmation(slot: &Arc<Slot>, stored: &StoredEntity) -> Option<Confirmation> {
    let sequence = stored.metadata.sequence;
    if sequence <= slot.gate.lock().get_confirmed_metadata().sequence
        || Mutation::R1ScanUnconfirmedCommits.is_active()
    {
        return None;
    }
    let (sender, receiver) = oneshot::channel();
    slot.send_output(sequence, true, Output::Task(Box::pin(async move { _ = sender.send(()) })));
    Some(receiver)
}

fn select_source(slot: Option<Arc<Slot>>) -> (EntitySource, Option<Confirmation>) {
    let Some(slot) = slot else { return (EntitySource::Archive, None) };
    if let Some(state) = slot.state.try_lock() {
        let Some(stored) = &state.stored else { return (EntitySource::Archive, None) };
        if let Some(result) = stored.database.try_create_snapshot() {
            return (EntitySource::Snapshot(result.map_err(Into::into)), request_confirmation(&slot, stored));
        }
    }
    (EntitySource::Busy(slot), None)
}

/// The response passes the output gate, so the snapshot is of a confirmed commit.
async fn queue_snapshot(slot: &Arc<Slot>, timeout: Duration) -> Result<Snapshot, CallError> {
    let (sender, receiver) = oneshot::channel();
    let timeout_ms = Some(timeout.as_millis() as u64);
    let response = slot.submit_action(timeout_ms, ReadPolicy::default(), move |state, slot, responder| {
        let stored = state.get_stored();
        let response = Response { body: Default::default(), sequence: stored.metadata.sequence };
        let snapshot =
            slot.get_host().storage.open(&stored.database).and_then(|session| session.create_snapshot());
        _ = sender.send(snapshot);
        state.send_response(slot, responder, Ok(response));
    });
    response.await?;
    Ok(receiver.await.expect("the snapshot is sent before the response")?)
}

/// The work of one request on its thread.
struct EntityReader<'a> {
    partition: &'a Partition,
    plan: &'a ScanPlan,
    pacer: &'a Arc<Pacer>,
    /// The rows of the latest entity.
    rows: Vec<u8>,
}

impl EntityReader<'_> {
    /// Returns the columns, or `None` if the entity does not exist.
    fn read_copy(&mut self, key: &EntityKey, copy: &Database) -> Result<Option<Vec<String>>, CallError> {
        let host = &self.partition.host;
        host.check_quarantine(key, QuarantineLevel::Sql)?;
        let session = self.pacer.workspace.storage.open(copy)?;
        session.begin()?;
        // An unfinished import leaves pages in a name that has no database.
        if copy.get_size_bytes() == 0 {
            return Ok(None);
        }
        let run_task = || self.plan.task.run(host, key, &session, &mut self.rows);
        let job = RunningJob { key, is_sql: true };
        job.run_as_current(|| self.pacer.run_statements(&session, run_task)).map(Some)
    }

    /// Returns `None` at the end of `archived`, which may have fewer entities than were requested.
    fn read_entity(
        &mut self,
        key: &EntityKey,
        source: EntitySource,
        archived: &mut RestoredEntities,
    ) -> Option<Result<Option<Vec<String>>, CallError>> {
        self.rows.clear();
        self.pacer.restart_timeout();
        let storage = &self.pacer.workspace.storage;
        if let EntitySource::Snapshot(snapshot) = source {
            return Some(snapshot.and_then(|snapshot| self.read_copy(key, &storage.copy_snapshot(snapshot))));
        }
        let restored = match archived.next()? {
            Ok(restored) if restored.metadata.exists() => restored,
            result => return Some(result.map(|_| None).map_err(Into::into)),
        };
        let result =
            storage.install(&restored).map_err(Into::into).and_then(|copy| self.read_copy(key, &copy));
        // Pages that are fetched on demand come from the latest archived commit.
        let is_outdated = matches!(restored.pages, RestoredPages::OnDemand(_))
            && self.partition.owned.source.get_metadata(key).map(|metadata| metadata.sequence)
                != Some(restored.metadata.sequence);
        if is_outdated {
            let message = "the entity was written while its archived pages were being read";
            return Some(Err(CallError::not_applied(ErrorCode::Unavailable, message)));
        }
        Some(result)
    }

    fn read_entities(
        mut self,
        sources: Vec<(EntityKey, EntitySource)>,
        mut archived: RestoredEntities,
    ) -> ScanReply {
        let (mut reply, mut rows) = (ScanReply::default(), Vec::new());
        let end_time = Instant::now() + TARGET_READ_DURATION;
        for (key, source) in sources {
            let result = self.read_entity(&key, source, &mut archived).map(|result| {
                result.or_else(|error| self.plan.task.report_failure(&key, error, &mut self.rows).map(Some))
            });
            match result {
                None => break,
                Some(Err(error)) => {
                    reply.error = Some(error);
                    break;
                }
                Some(Ok(None)) => {}
                Some(Ok(Some(columns))) => {
                    match &reply.columns {
                        Some((expected, _)) if *expected != columns => break,
                        Some(_) => {}
                        None => reply.columns = Some((columns, key.name().into())),
                    }
                    rows.extend_from_slice(&self.rows);
                    reply.entity_count += 1;
                }
            }
            reply.name_count += 1;
            if rows.len() >= TARGET_REPLY_BYTES || self.pacer.should_stop() || Instant::now() >= end_time {
                break;
            }
        }
        ScanReply { rows: rows.into(), ..reply }
    }
}

impl Partition {
    /// Returns the sources of `keys`, none of which is `Busy`, and the confirmations that their rows must wait for.
    async fn select_sources(
        self: &Arc<Self>,
        keys: Vec<EntityKey>,
        timeout: Duration,
    ) -> (Vec<(EntityKey, EntitySource)>, Vec<Option<Confirmation>>) {
        let partition = self.clone();
        // Calls wait for the locks that this takes, so it runs at their priority.
        let select_all = move || {
            let select_one = |key: EntityKey| {
                let slot = partition.table.lock().slots.get(&key).cloned();
                let (source, confirmation) = select_source(slot);
                ((key, source), confirmation)
            };
            keys.into_iter().map(select_one).unzip()
        };
        let (mut sources, confirmations): (Vec<_>, _) = self.host.tasks.run_blocking(select_all).await;
        let busy_sources = sources.iter_mut().filter(|(_, source)| matches!(source, EntitySource::Busy(_)));
        join_all(Vec::from_iter(busy_sources.map(async |(_, source)| {
            if let EntitySource::Busy(slot) = source {
                *source = EntitySource::Snapshot(queue_snapshot(slot, timeout).await);
            }
        })))
        .await;
        (sources, confirmations)
    }

    /// Reads at least the first of `names`, or says why it cannot.
    pub(super) async fn read_entities(
        self: &Arc<Self>,
        workspace: &Arc<ScanWorkspace>,
        plan: Arc<ScanPlan>,
        names: Vec<String>,
    ) -> Result<ScanReply, CallError> {
        let keys = names.iter().map_while(|name| {
            EntityKey::new(&plan.class, name).ok().filter(|key| self.owned.partition.contains(key))
        });
        let keys = keys.collect();
        let (sources, confirmations, archived) = limit_phase(plan.timeout, async {
            let (sources, confirmations) = self.select_sources(keys, plan.timeout).await;
            let archived_keys = sources.iter().filter(|(_, source)| matches!(source, EntitySource::Archive));
            let archived_keys = archived_keys.map(|(key, _)| key.clone()).collect();
            Ok((sources, confirmations, self.owned.source.restore_in_background(archived_keys).await?))
        })
        .await?;
        let permit = workspace.thread_permits.clone().acquire_owned().await;
        let (partition, timeout) = (self.clone(), plan.timeout);
        let read_all = move |pacer: &Arc<Pacer>| {
            let _permit = permit;
            let reader = EntityReader { partition: &partition, plan: &plan, pacer, rows: Vec::new() };
            reader.read_entities(sources, archived)
        };
        limit_phase(timeout, async {
            let reply = workspace.run_paced(timeout, read_all).await;
            let confirmations =
                Vec::from_iter(confirmations.into_iter().take(reply.name_count + 1).flatten());
            try_join_all(confirmations).await.map_err(|_| CallError::not_owner())?;
            Ok(reply)
        })
        .await
    }

    pub(super) async fn describe_columns(
        self: &Arc<Self>,
        workspace: &Arc<ScanWorkspace>,
        plan: Arc<ScanPlan>,
    ) -> Result<ScanReply, CallError> {
        let (host, timeout) = (self.host.clone(), plan.timeout);
        let describe = move |pacer: &Arc<Pacer>| {
            let key = plan.find_example_key(&host)?;
            let storage = &pacer.workspace.storage;
            let session = storage.open(&storage.create_empty())?;
            session.begin()?;
            migrations::create_internal_tables(&session, &[]).map_sql_error(&session)?;
            let columns = match pacer
                .run_statements(&session, || plan.task.run(&host, &key, &session, &mut Vec::new()))
            {
                // Entities can have tables that no migration creates.
                Err(error)
                    if error.code == ErrorCode::SqlError && error.message.starts_with("no such table") =>
                {
                    Vec::new()
                }
                result => result?,
            };
            Ok(ScanReply { columns: Some((columns, String::new())), ..ScanReply::default() })
        };
        workspace.run_paced(timeout, describe).await
    }
}
