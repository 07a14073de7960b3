//! Export of a database as a SQLite file, while the entity goes on writing.

use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use pindb_protocol::{EntityKey, EntityMetadata, Sequence};
use pindb_storage::PendingExport;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::gate::ReadPolicy;
use crate::host::Host;
use crate::partition::Partition;
use crate::slot::Slot;
use crate::store::StoredEntity;
use crate::{CallError, ErrorCode, Operation, Request, Response, Runtime};

const OWNER_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub struct DatabaseExport {
    /// The confirmed commit that the file shows.
    pub metadata: EntityMetadata,
    pub size_bytes: u64,
    /// The file. The last chunk comes only if the whole file matches its checksum.
    pub chunks: BoxStream<'static, Result<Bytes, CallError>>,
}

fn create_export(slot: &Slot, stored: &StoredEntity) -> Result<PendingExport, CallError> {
    if !stored.read_existence(slot)? {
        return Err(CallError::not_applied(
            ErrorCode::NotFound,
            format!("entity {} does not exist", slot.key),
        ));
    }
    Ok(slot.get_host().storage.open(&stored.database)?.create_export()?)
}

/// Only the owner fails snapshots, so an export whose entity has moved must ask the new owner.
struct MoveCheck {
    host: Arc<Host>,
    partition: Weak<Partition>,
    key: EntityKey,
    sequence: Sequence,
    remaining_bytes: u64,
    next_check_time: Instant,
}

impl MoveCheck {
    /// Fails if the entity has moved and has a later commit. No record shows whether that replaced the database.
    async fn check_chunk(&mut self, chunk: &Bytes) -> Result<(), CallError> {
        self.remaining_bytes = self.remaining_bytes.saturating_sub(chunk.len() as u64);
        let is_due = self.remaining_bytes == 0 || self.next_check_time <= Instant::now();
        if !is_due || self.partition.upgrade().is_some_and(|partition| !partition.is_closed()) {
            return Ok(());
        }
        let request = Request::new(self.key.clone(), Operation::Inspect);
        let router = self.host.router.load_full().ok_or_else(CallError::not_owner)?;
        if router.route_request(request).await?.sequence != self.sequence {
            let message = format!("entity {} has moved and changed during the export", self.key);
            return Err(CallError::not_applied(ErrorCode::Unavailable, message));
        }
        self.next_check_time = Instant::now() + OWNER_CHECK_INTERVAL;
        Ok(())
    }
}

impl Runtime {
    /// Exports the entity of `request`, which this host owns, with the request's timeout and kind of read.
    pub async fn export_database(&self, request: &Request) -> Result<DatabaseExport, CallError> {
        let (export_sender, export_receiver) = oneshot::channel::<(PendingExport, EntityMetadata)>();
        let slot = self.get_slot(&request.key)?;
        let partition = Arc::downgrade(&slot.partition);
        let &Request { timeout_ms, is_quorum_read, sender_time_ms, .. } = request;
        let read_policy = ReadPolicy { is_quorum_read, sender_time_ms };
        let confirmation = slot.submit_action(timeout_ms, read_policy, move |state, slot, responder| {
            let metadata = state.get_stored().metadata;
            let result = create_export(slot, state.get_stored()).map(|export| {
                _ = export_sender.send((export, metadata));
                Response { body: Bytes::new(), sequence: metadata.sequence }
            });
            state.send_response(slot, responder, result);
        });
        confirmation.await?;
        let (export, metadata) = export_receiver.await.expect("the export is sent before the response");
        let export = self.host.scheduler.run_closure(move || export.prepare_file()).await?;
        let size_bytes = export.get_size_bytes();
        let check = MoveCheck {
            host: self.host.clone(),
            partition,
            key: request.key.clone(),
            sequence: metadata.sequence,
            remaining_bytes: size_bytes,
            next_check_time: Instant::now(),
        };
        let chunks = stream::try_unfold((export, check), async |(mut export, mut check)| {
            let (chunk, export) =
                check.host.scheduler.run_closure(move || (export.read_chunk(), export)).await;
            let Some(chunk) = chunk? else { return Ok(None) };
            check.check_chunk(&chunk).await?;
            Ok(Some((chunk, (export, check))))
        });
        Ok(DatabaseExport { metadata, size_bytes, chunks: chunks.boxed() })
    }
}
