//! Export of a database as a SQLite file, while the entity goes on writing.

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use pindb_protocol::EntityMetadata;
use pindb_storage::PendingExport;
use tokio::sync::oneshot;

use crate::gate::ReadPolicy;
use crate::slot::Slot;
use crate::store::StoredEntity;
use crate::{CallError, ErrorCode, Request, Response, Runtime};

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

impl Runtime {
    /// Exports the entity of `request`, which this host owns, with the request's timeout and kind of read.
    pub async fn export_database(&self, request: &Request) -> Result<DatabaseExport, CallError> {
        let (export_sender, export_receiver) = oneshot::channel::<(PendingExport, _)>();
        let slot = self.get_slot(&request.key)?;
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
        let chunks =
            stream::try_unfold((export, self.host.scheduler.clone()), async |(mut export, scheduler)| {
                let (chunk, export) = scheduler.run_closure(move || (export.read_chunk(), export)).await;
                Ok(chunk?.map(|chunk| (chunk, (export, scheduler))))
            });
        Ok(DatabaseExport { metadata, size_bytes, chunks: chunks.boxed() })
    }
}
