//! Export of a database as a SQLite file, while the entity goes on writing.

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use pindb_protocol::EntityMetadata;
use pindb_storage::Snapshot;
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

fn create_snapshot(slot: &Slot, stored: &StoredEntity) -> Result<Snapshot, CallError> {
    if !stored.read_existence(slot)? {
        return Err(CallError::not_applied(
            ErrorCode::NotFound,
            format!("entity {} does not exist", slot.key),
        ));
    }
    Ok(slot.get_host().storage.open(&stored.database)?.create_snapshot()?)
}

impl Runtime {
    /// Exports the entity of `request`, which this host owns, with the request's timeout and kind of read.
    pub async fn export_database(&self, request: &Request) -> Result<DatabaseExport, CallError> {
        let (snapshot_sender, snapshot_receiver) = oneshot::channel();
        let slot = self.get_slot(&request.key)?;
        let &Request { timeout_ms, is_quorum_read, sender_time_ms, .. } = request;
        let read_policy = ReadPolicy { is_quorum_read, sender_time_ms };
        let confirmation = slot.submit_action(timeout_ms, read_policy, move |state, slot, responder| {
            let metadata = state.get_stored().metadata;
            let result = create_snapshot(slot, state.get_stored()).map(|snapshot| {
                _ = snapshot_sender.send((snapshot, metadata));
                Response { body: Bytes::new(), sequence: metadata.sequence }
            });
            state.send_response(slot, responder, result);
        });
        confirmation.await?;
        let (snapshot, metadata) = snapshot_receiver.await.expect("the snapshot is sent before the response");
        let size_bytes = snapshot.get_size_bytes();
        let chunks = stream::try_unfold((snapshot, self.host.pool.clone()), async |(mut snapshot, pool)| {
            let (chunk, snapshot) = pool.run_closure(move || (snapshot.read_chunk(), snapshot)).await;
            Ok(chunk?.map(|chunk| (chunk, (snapshot, pool))))
        });
        Ok(DatabaseExport { metadata, size_bytes, chunks: chunks.boxed() })
    }
}
