//! Export of a database as a SQLite file, while the entity goes on writing.

use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use pindb_executor::yield_if_long;
use pindb_protocol::{EntityKey, EntityMetadata, PAGE_BYTES, Sequence};
use pindb_storage::{Export, PendingExport};
use tokio::sync::oneshot;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::gate::ReadPolicy;
use crate::host::Host;
use crate::partition::Partition;
use crate::running_work::TransferGuard;
use crate::slot::Slot;
use crate::store::StoredEntity;
use crate::{CallError, ErrorCode, Operation, Request, Response, Runtime, TransferMemory};

/// The memory of an export that waits for its client, and what it keeps about each page.
const EXPORT_OVERHEAD_BYTES: usize = 32 << 10;
const PAGE_OVERHEAD_BYTES: usize = 8;
const MEMORY_POLL_INTERVAL: Duration = Duration::from_millis(50);

const OWNER_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub struct DatabaseExport {
    /// The confirmed commit that the file shows.
    pub metadata: EntityMetadata,
    pub size_bytes: u64,
    /// The file. The last chunk comes only if the whole file matches its checksum.
    pub chunks: BoxStream<'static, Result<Bytes, CallError>>,
}

struct ChunkReader {
    host: Arc<Host>,
    slot: Weak<Slot>,
    export: Export,
    chunk_bytes: usize,
    /// The reservation for the first chunk, without which the export is refused.
    chunk_memory: Option<TransferMemory>,
    _memory: TransferMemory,
    transfer: TransferGuard,
}

impl ChunkReader {
    /// No export holds a chunk while it waits here, so exports cannot block each other for good.
    async fn reserve_chunk_memory(&mut self) -> Result<TransferMemory, CallError> {
        if let Some(memory) = self.chunk_memory.take() {
            return Ok(memory);
        }
        let mut memory = TransferMemory::new(&self.host, self.slot.clone());
        let deadline = Instant::now() + Duration::from_millis(self.host.config.default_timeout_ms);
        loop {
            match memory.reserve_bytes(self.chunk_bytes) {
                Err(_) if Instant::now() < deadline => tokio::time::sleep(MEMORY_POLL_INTERVAL).await,
                result => return result.map(|()| memory),
            }
        }
    }

    /// The chunk's reservation must last until the connection that sends it counts its memory.
    async fn read_chunk(mut self) -> Result<Option<(Bytes, TransferMemory, Self)>, CallError> {
        let chunk_memory = self.reserve_chunk_memory().await?;
        self.transfer.record_progress();
        let scheduler = self.host.scheduler.clone();
        let (chunk, reader) = scheduler.run_closure(move || (self.export.read_chunk(), self)).await;
        Ok(chunk?.map(|chunk| (chunk, chunk_memory, reader)))
    }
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

/// The work stops at `deadline`, or when the future is dropped.
async fn prepare_file(host: &Host, export: PendingExport, deadline: Instant) -> Result<Export, CallError> {
    let cancellation = CancellationToken::new();
    let _cancellation_guard = cancellation.clone().drop_guard();
    let should_stop = move || {
        yield_if_long();
        cancellation.is_cancelled()
    };
    let preparation = host.scheduler.run_closure(move || export.prepare_file_until(should_stop));
    Ok(tokio::time::timeout_at(deadline, preparation).await.map_err(|_| CallError::deadline_exceeded())??)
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
        // Only an operator's inspection, at depth 0, interrupts the entity.
        let request = Request { call_depth: 1, ..Request::new(self.key.clone(), Operation::Inspect) };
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
        let mut memory = slot.reserve_transfer_memory(EXPORT_OVERHEAD_BYTES)?;
        let partition = Arc::downgrade(&slot.partition);
        let &Request { timeout_ms, is_quorum_read, sender_time_ms, .. } = request;
        // The default timeout is too short to purge a large database.
        let max_duration_ms = timeout_ms.unwrap_or(u64::MAX).min(self.host.config.max_timeout_ms);
        let deadline = Instant::now() + Duration::from_millis(max_duration_ms);
        slot.wait_for_suspended_dispatcher(deadline).await?;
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
        let page_count = metadata.page_count as usize;
        memory.reserve_bytes(page_count * PAGE_OVERHEAD_BYTES)?;
        let chunk_bytes = (page_count * PAGE_BYTES).min(Export::MAX_CHUNK_BYTES);
        let chunk_memory = Some(slot.reserve_transfer_memory(chunk_bytes)?);
        let max_duration = Duration::from_millis(self.host.config.max_timeout_ms);
        let transfer = slot.partition.drain.running_work.register_transfer(max_duration);
        transfer.disable_idle_timeout();
        let export = prepare_file(&self.host, export, deadline).await?;
        transfer.record_progress();
        let size_bytes = export.get_size_bytes();
        let check = MoveCheck {
            host: self.host.clone(),
            partition,
            key: request.key.clone(),
            sequence: metadata.sequence,
            remaining_bytes: size_bytes,
            next_check_time: Instant::now(),
        };
        let (host, slot) = (self.host.clone(), Arc::downgrade(&slot));
        let reader = ChunkReader { host, slot, export, chunk_bytes, chunk_memory, _memory: memory, transfer };
        let chunks = stream::try_unfold((reader, check), async |(reader, mut check)| {
            let Some((chunk, _chunk_memory, reader)) = reader.read_chunk().await? else { return Ok(None) };
            check.check_chunk(&chunk).await?;
            Ok(Some((chunk, (reader, check))))
        });
        Ok(DatabaseExport { metadata, size_bytes, chunks: chunks.boxed() })
    }
}
