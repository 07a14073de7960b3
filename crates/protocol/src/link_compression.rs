//! Compresses small batches against earlier ones, between a log's writer and its relays.
//!
//! ```text
//! block = version 5: u8, distance: LEB128, checksum of the batch: u32 (little-endian), a flushed part of a zstd frame
//! ```
//!
//! A block takes the place of a payload in a message. `distance` is the difference between its batch's index and that of
//! the stream's previous block, or 0 for the start of a stream. A relay restores the payload before it stores and
//! acknowledges the batch, so no stored data depends on a stream. One that has missed a block reports a gap.

use std::io;

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zstd::stream::raw::{CParameter, DParameter, Decoder, Encoder, InBuffer, Operation, OutBuffer};

use crate::batch::{MAX_PLAIN_RECORDS_BYTES, PLAIN_RECORDS_FORMAT_VERSION};
use crate::compression::COMPRESSION_LEVEL;
use crate::{Batch, BatchIndex, Mutation, NodeId};

/// Distinct from the versions of stored payloads.
const BLOCK_FORMAT_VERSION: u8 = 5;
/// A relay needs this window, of 512 KiB, for each log.
const WINDOW_LOG: u32 = 19;
const HASH_LOG: u32 = 15;
const MIN_MATCH_BYTES: u32 = 6;
/// Leaves room for the header of the zstd frame.
const MAX_HEADER_BYTES: usize = 64;

fn is_streamed(batch: &Batch) -> bool {
    batch.payload.first() == Some(&PLAIN_RECORDS_FORMAT_VERSION)
        && batch.payload.len() <= MAX_PLAIN_RECORDS_BYTES
}

fn compute_checksum(index: BatchIndex, payload: &[u8]) -> [u8; 4] {
    (xxh3_64_with_seed(payload, index.0) as u32).to_le_bytes()
}

struct OutputStream {
    context: Encoder<'static>,
    /// The batch of the previous block.
    previous_index: Option<BatchIndex>,
}

impl OutputStream {
    fn create() -> io::Result<Self> {
        let mut context = Encoder::new(COMPRESSION_LEVEL)?;
        context.set_parameter(CParameter::WindowLog(WINDOW_LOG))?;
        context.set_parameter(CParameter::HashLog(HASH_LOG))?;
        context.set_parameter(CParameter::MinMatch(MIN_MATCH_BYTES))?;
        Ok(Self { context, previous_index: None })
    }

    fn encode_block(&mut self, Batch { index, payload }: &Batch) -> io::Result<Bytes> {
        let distance = self.previous_index.replace(*index).map_or(0, |previous| index.0 - previous.0);
        if distance == 0 {
            self.context.reinit()?;
        }
        let mut block = Vec::with_capacity(MAX_HEADER_BYTES + zstd::zstd_safe::compress_bound(payload.len()));
        postcard::to_extend(&(BLOCK_FORMAT_VERSION, distance, compute_checksum(*index, payload)), &mut block)
            .expect("serialization into memory cannot fail");
        let (header_bytes, mut input) = (block.len(), InBuffer::around(payload));
        let mut output = OutBuffer::around_pos(&mut block, header_bytes);
        while input.pos() < payload.len() {
            self.context.run(&mut input, &mut output)?;
        }
        assert_eq!(self.context.flush(&mut output)?, 0, "the block of batch {index} exceeds its bound");
        Ok(block.into())
    }
}

/// The writer's side. Relays that are up to date share one stream, so a new batch is compressed once.
#[derive(Default)]
pub struct LinkEncoder {
    shared_stream: Option<OutputStream>,
    /// The relays that were sent every block of `shared_stream`, and no other block since its start.
    shared_recipients: Vec<NodeId>,
    /// Starts again with each message to a relay that is behind.
    catch_up_stream: Option<OutputStream>,
    last_index: BatchIndex,
}

impl LinkEncoder {
    /// Encodes the consecutive `batches` of one message. Messages must be sent in the order of these calls.
    pub fn encode_batches(&mut self, recipients: &[NodeId], batches: &mut [Batch]) {
        let is_new = batches.first().is_some_and(|first| first.index > self.last_index);
        self.last_index = batches.iter().fold(self.last_index, |index, batch| index.max(batch.index));
        if !batches.iter().any(is_streamed) {
            return;
        }
        let (stream, can_continue) = if is_new {
            let can_continue = recipients.iter().all(|recipient| self.shared_recipients.contains(recipient));
            if self.shared_recipients != recipients {
                self.shared_recipients = recipients.to_vec();
            }
            (&mut self.shared_stream, can_continue)
        } else {
            self.shared_recipients.retain(|recipient| !recipients.contains(recipient));
            (&mut self.catch_up_stream, false)
        };
        let stream = stream.get_or_insert_with(|| OutputStream::create().expect("the parameters are valid"));
        stream.previous_index.take_if(|_| !can_continue);
        for batch in batches.iter_mut().filter(|batch| is_streamed(batch)) {
            batch.payload = stream.encode_block(batch).expect("compression into memory cannot fail");
        }
    }
}

/// The writer must send the batch with `index` again, unless the relay already has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LinkError {
    #[error("the block of batch {index} does not follow the last one that was received")]
    MissedBlock { index: BatchIndex },
    #[error("the block of batch {index} is malformed or does not match its checksum")]
    InvalidBlock { index: BatchIndex },
}

impl LinkError {
    pub fn get_index(self) -> BatchIndex {
        let (Self::MissedBlock { index } | Self::InvalidBlock { index }) = self;
        index
    }
}

/// A relay's side, for one log.
#[derive(Default)]
pub struct LinkDecoder {
    context: Option<Decoder<'static>>,
    /// The batch of the previous block, if the stream can continue.
    previous_index: Option<BatchIndex>,
    buffer: Vec<u8>,
}

impl LinkDecoder {
    /// Replaces the blocks among `batches` by their payloads. After an error, `batches` must not be used.
    pub fn decode_batches(&mut self, batches: &mut [Batch]) -> Result<(), LinkError> {
        for Batch { index, payload } in batches {
            let (index, Some((&BLOCK_FORMAT_VERSION, block))) = (*index, payload.split_first()) else {
                continue;
            };
            let ((distance, checksum), compressed) = postcard::take_from_bytes::<(u64, [u8; 4])>(block)
                .map_err(|_| LinkError::InvalidBlock { index })?;
            let is_checked = !Mutation::TrustLinkBlocks.is_active();
            if is_checked
                && distance > 0
                && self.previous_index.and_then(|previous| previous.0.checked_add(distance)) != Some(index.0)
            {
                return Err(LinkError::MissedBlock { index });
            }
            self.previous_index = None;
            if self.decompress_block(compressed, distance == 0).is_err()
                || is_checked && compute_checksum(index, &self.buffer) != checksum
            {
                return Err(LinkError::InvalidBlock { index });
            }
            (self.previous_index, *payload) = (Some(index), Bytes::copy_from_slice(&self.buffer));
        }
        Ok(())
    }

    /// Replaces the content of `buffer`, whose capacity bounds the output.
    fn decompress_block(&mut self, compressed: &[u8], starts_stream: bool) -> io::Result<()> {
        let context = match &mut self.context {
            Some(context) => context,
            None => self.context.insert(Decoder::new()?),
        };
        if starts_stream {
            context.reinit()?;
            context.set_parameter(DParameter::WindowLogMax(WINDOW_LOG))?;
        }
        self.buffer.clear();
        self.buffer.reserve_exact(MAX_PLAIN_RECORDS_BYTES + 1);
        context.run(&mut InBuffer::around(compressed), &mut OutBuffer::around(&mut self.buffer)).map(drop)
    }
}
