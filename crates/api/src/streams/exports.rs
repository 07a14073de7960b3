//! The streams that this node offers to readers. Each has a task that answers its reads.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use parking_lot::Mutex;
use pindb_flow_control::MemoryBudget;
use pindb_protocol::encode_versioned;
use pindb_runtime::BodyStream;
use pindb_transport::{NodeContext, Responder};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::imports::RENEWAL_INTERVAL;
use super::{Batch, MAX_CHUNK_BYTES, MESSAGE_VERSION, Message, POLL_TIMEOUT, count_chunk_bytes};

/// A stream is dropped once its reader has neither asked for a batch nor renewed the lease for this long. A reader may
/// pause for two minutes, and reports the end of that pause up to `RENEWAL_INTERVAL` later.
pub(super) const LEASE_DURATION: Duration = Duration::from_secs(120).saturating_add(RENEWAL_INTERVAL);
/// A stream is read ahead up to this size, which is what one round trip can carry.
pub(super) const MAX_BATCH_BYTES: usize = 1 << 20;

enum ReaderRequest {
    Read { batch_index: u64, is_small: bool, responder: Responder },
    Renew,
}

pub(super) struct Exports {
    pub context: NodeContext,
    pub memory: Arc<MemoryBudget>,
    streams: Mutex<HashMap<u64, mpsc::UnboundedSender<ReaderRequest>>>,
}

fn reject_read(responder: Responder) {
    let end = Some(Err("the stream has expired, or has already been read".to_owned()));
    responder(encode_versioned(MESSAGE_VERSION, &Batch { chunks: Vec::new(), end }));
}

/// Takes the first chunk of `batch`, and the next ones while they fit into `MAX_CHUNK_BYTES`.
fn take_small_batch(batch: &mut Batch) -> Batch {
    let mut byte_count = 0;
    let is_excess = |(index, chunk)| {
        byte_count += count_chunk_bytes([chunk]);
        index > 0 && byte_count > MAX_CHUNK_BYTES
    };
    match batch.chunks.iter().enumerate().position(is_excess) {
        Some(chunk_count) => Batch { chunks: batch.chunks.drain(..chunk_count).collect(), end: None },
        None => std::mem::take(batch),
    }
}

impl Exports {
    pub fn new(context: NodeContext, memory: Arc<MemoryBudget>) -> Arc<Self> {
        Arc::new(Self { context, memory, streams: Mutex::default() })
    }

    /// Returns the stream's id, which cannot be guessed. Its chunks keep their boundaries.
    pub fn export_stream(self: &Arc<Self>, stream: BodyStream) -> u64 {
        let (stream_id, (sender, mut reads)) =
            (self.context.environment.generate_random(), mpsc::unbounded_channel());
        self.streams.lock().insert(stream_id, sender);
        let exports = self.clone();
        self.context.tasks.select_call_scope().spawn(async move {
            exports.answer_reads(stream, &mut reads).await;
            exports.cancel_stream(stream_id);
            while let Some(request) = reads.recv().await {
                if let ReaderRequest::Read { responder, .. } = request {
                    reject_read(responder);
                }
            }
        });
        stream_id
    }

    pub fn cancel_stream(&self, stream_id: u64) {
        self.streams.lock().remove(&stream_id);
    }

    pub fn handle_message(&self, message: Message, responder: Option<Responder>) {
        let is_small = matches!(message, Message::ReadSmallBatch { .. });
        match (message, responder) {
            (
                Message::Read { stream_id, batch_index } | Message::ReadSmallBatch { stream_id, batch_index },
                Some(responder),
            ) => {
                let streams = self.streams.lock();
                match streams.get(&stream_id) {
                    Some(reads) => drop(reads.send(ReaderRequest::Read { batch_index, is_small, responder })),
                    None => reject_read(responder),
                }
            }
            (Message::Cancel { stream_id }, _) => self.cancel_stream(stream_id),
            (Message::Renew { stream_id }, _) => {
                if let Some(reads) = self.streams.lock().get(&stream_id) {
                    _ = reads.send(ReaderRequest::Renew);
                }
            }
            _ => {}
        }
    }

    async fn answer_reads(&self, mut stream: BodyStream, reads: &mut mpsc::UnboundedReceiver<ReaderRequest>) {
        let mut batch = Batch::default();
        for next_index in 0.. {
            let (mut charge, mut is_small_read) =
                (self.memory.charge_bytes(count_chunk_bytes(&batch.chunks)), false);
            let (mut responder, mut deadline) = (None, Instant::now() + LEASE_DURATION);
            loop {
                let (byte_count, is_empty) = (charge.get_byte_count(), batch.chunks.is_empty());
                // When memory is low, a stream still advances by one chunk for each read.
                let has_space = match self.memory.is_low() {
                    true => is_empty && responder.is_some(),
                    false => byte_count < MAX_BATCH_BYTES,
                };
                let is_ready = responder.is_some() && (!is_empty || batch.end.is_some());
                tokio::select! {
                    biased;
                    read = reads.recv() => match read {
                        Some(ReaderRequest::Read { batch_index, is_small, responder: reader })
                            if batch_index == next_index && responder.is_none() =>
                        {
                            is_small_read = is_small;
                            (responder, deadline) = (Some(reader), Instant::now() + POLL_TIMEOUT);
                        }
                        Some(ReaderRequest::Read { responder, .. }) => reject_read(responder),
                        Some(ReaderRequest::Renew) if responder.is_none() => deadline = Instant::now() + LEASE_DURATION,
                        Some(ReaderRequest::Renew) => {}
                        None => return responder.into_iter().for_each(reject_read),
                    },
                    item = stream.next(), if has_space && batch.end.is_none() => match item {
                        Some(Ok(chunk)) => {
                            charge.add_bytes(count_chunk_bytes([&chunk]));
                            batch.chunks.push(chunk);
                        }
                        Some(Err(error)) => batch.end = Some(Err(error.to_string())),
                        None => batch.end = Some(Ok(())),
                    },
                    () = std::future::ready(()), if is_ready => break,
                    () = tokio::time::sleep_until(deadline) => break,
                }
            }
            let Some(responder) = responder else { return };
            let reply = if is_small_read { take_small_batch(&mut batch) } else { std::mem::take(&mut batch) };
            responder(encode_versioned(MESSAGE_VERSION, &reply));
            if reply.end.is_some() {
                return;
            }
        }
    }
}
