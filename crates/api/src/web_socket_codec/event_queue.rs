//! Reads a WebSocket ahead of its message handler, so that the pings behind later messages are answered.

use std::collections::VecDeque;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use futures::stream::Fuse;
use futures::{Stream, StreamExt};
use pindb_flow_control::{MemoryBudget, MemoryCharge};
use pindb_runtime::WebSocketMessage;
use tokio::io::AsyncRead;

use super::{ClientEvent, MessageReader};

/// Limits a socket's queued messages, and also the one that is being read.
const MAX_READ_AHEAD_BYTES: usize = 1 << 20;
/// The memory of a queued event besides its payload.
const EVENT_OVERHEAD_BYTES: usize = 256;

pub(super) fn can_read_ahead(memory: &MemoryBudget, byte_count: usize) -> bool {
    byte_count <= MAX_READ_AHEAD_BYTES && memory.has_spare_space(byte_count)
}

pub(crate) struct EventQueue<S> {
    stream: Pin<Box<Fuse<S>>>,
    /// Each event has its part of `queued_bytes`, and the charge for what its own charge does not cover.
    events: VecDeque<(ClientEvent, usize, MemoryCharge)>,
    queued_bytes: usize,
    memory: Arc<MemoryBudget>,
    is_reading_ahead: Arc<AtomicBool>,
}

impl<R: AsyncRead + Unpin> MessageReader<R> {
    pub fn into_queue(self) -> EventQueue<impl Stream<Item = ClientEvent>> {
        EventQueue {
            events: VecDeque::new(),
            queued_bytes: 0,
            memory: self.memory.clone(),
            is_reading_ahead: self.is_reading_ahead.clone(),
            stream: Box::pin(self.into_events().fuse()),
        }
    }
}

impl<S: Stream<Item = ClientEvent>> EventQueue<S> {
    /// It is cancel safe, and keeps returning `None` after the last event.
    pub async fn receive_event(&mut self) -> Option<ClientEvent> {
        let Some((event, byte_count, _)) = self.events.pop_front() else {
            self.events = VecDeque::new();
            self.is_reading_ahead.store(false, Relaxed);
            return self.stream.next().await;
        };
        self.queued_bytes -= byte_count;
        Some(event)
    }

    /// Awaits `delivery`, and queues the client's events meanwhile.
    pub async fn read_ahead_during<T>(&mut self, delivery: impl Future<Output = T>) -> T {
        self.is_reading_ahead.store(true, Relaxed);
        let mut delivery = pin!(delivery);
        loop {
            let has_space = self.events.is_empty() || can_read_ahead(&self.memory, self.queued_bytes);
            let event = tokio::select! {
                biased;
                result = &mut delivery => return result,
                Some(event) = self.stream.next(), if has_space => event,
            };
            let (payload_bytes, charged_bytes) = match &event {
                ClientEvent::Message(WebSocketMessage::Text(text), charge) => {
                    (text.len(), charge.get_byte_count())
                }
                ClientEvent::Message(WebSocketMessage::Binary(bytes), charge) => {
                    (bytes.len(), charge.get_byte_count())
                }
                _ => (0, 0),
            };
            let byte_count = EVENT_OVERHEAD_BYTES + payload_bytes;
            // One small message is part of its connection's memory.
            let uncharged_bytes =
                if self.events.is_empty() { 0 } else { byte_count.saturating_sub(charged_bytes) };
            self.queued_bytes += byte_count;
            self.events.push_back((event, byte_count, self.memory.charge_bytes(uncharged_bytes)));
        }
    }
}
