//! WebSockets on an entity. An idle socket needs neither an instance nor a database.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use pindb_flow_control::{MemoryBudget, MemoryCharge};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::gate::{Output, ReadPolicy};
use crate::handlers::compute_handler_id;
use crate::host::Host;
use crate::instance::Instance;
use crate::job::{Job, WebSocketJob};
use crate::slot::Slot;
use crate::state::EntityState;
use crate::submission::{LatePolicy, Submission};
use crate::web_socket_replies::{Replies, ReplyKind};
use crate::{
    CANCELLATION_MESSAGE, CallError, ErrorCode, HostConfig, Outcome, ROLLBACK_RESET_MESSAGE, Response,
    WebSocketEvent, WebSocketId, WebSocketMessage, WebSocketState,
};

/// "Service Restart": the entity has moved, and the client should connect again.
pub const RECONNECT_CLOSE_CODE: u16 = 1012;
/// "Try Again Later".
const BACKLOG_CLOSE_CODE: u16 = 1013;
pub(crate) const ABNORMAL_CLOSE_CODE: u16 = 1006;
const MAX_RESTART_COUNT: usize = 2;
const DIVERGENCE_MESSAGE: &str = "the message's handler was restarted, and did not repeat its replies";
/// The memory of a queued frame besides its payload.
const FRAME_OVERHEAD_BYTES: usize = 64;
/// `wait_for_replies` doubles its polling interval from the first of these to the second.
const MIN_REPLY_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_REPLY_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// What an entity sends to a client.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WebSocketFrame {
    Message(WebSocketMessage),
    /// The last frame of a socket.
    Close {
        code: u16,
        reason: String,
    },
}

pub(crate) fn get_message_bytes(message: &WebSocketMessage) -> usize {
    FRAME_OVERHEAD_BYTES
        + match message {
            WebSocketMessage::Text(text) => text.len(),
            WebSocketMessage::Binary(bytes) => bytes.len(),
        }
}

type ChargedFrame = (WebSocketFrame, Option<MemoryCharge>);

pub(crate) struct WebSocketSender {
    frames: mpsc::UnboundedSender<ChargedFrame>,
    /// The bytes at the output gate and in `frames`.
    backlog_bytes: Arc<AtomicUsize>,
    max_backlog_bytes: usize,
    memory: Arc<MemoryBudget>,
    has_sent_close: bool,
    replies: Arc<Mutex<Replies>>,
}

pub(crate) struct OutgoingFrame(mpsc::UnboundedSender<ChargedFrame>, ChargedFrame);

impl OutgoingFrame {
    pub fn send(self) {
        _ = self.0.send(self.1);
    }
}

/// One entity's open sockets.
#[derive(Default)]
pub(crate) struct WebSockets(BTreeMap<WebSocketId, (WebSocketSender, WebSocketState)>);

impl WebSockets {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn count_sockets(&self) -> usize {
        self.0.len()
    }

    pub fn insert(
        &mut self,
        socket_id: WebSocketId,
        sender: WebSocketSender,
        config: &HostConfig,
    ) -> Result<(), CallError> {
        if self.0.len() >= config.max_web_sockets_per_entity {
            let message = format!("the entity already has {} WebSockets", self.0.len());
            return Err(CallError::not_applied(ErrorCode::Overloaded, message).with_retry_after_ms(1000));
        }
        self.0.insert(socket_id, (sender, WebSocketState::default()));
        Ok(())
    }

    pub fn check_open(&self, socket_id: WebSocketId) -> Result<(), CallError> {
        if self.0.contains_key(&socket_id) {
            Ok(())
        } else {
            Err(CallError::bad_request("the WebSocket is closed"))
        }
    }

    pub fn remove(&mut self, socket_id: WebSocketId) {
        self.0.remove(&socket_id);
    }

    pub fn list_ids(&self, tag: Option<&str>) -> Vec<WebSocketId> {
        let has_tag =
            |state: &WebSocketState| tag.is_none_or(|tag| state.tags.iter().any(|other| other == tag));
        self.0.iter().filter(|(_, (_, state))| has_tag(state)).map(|(socket_id, _)| *socket_id).collect()
    }

    pub fn get_state(&mut self, socket_id: WebSocketId) -> Option<&mut WebSocketState> {
        self.0.get_mut(&socket_id).map(|(_, state)| state)
    }

    /// Whether the end of the instance would close a socket. See [`WebSocketState::ends_with_instance`].
    pub fn has_instance_socket(&self) -> bool {
        self.0.values().any(|(_, state)| state.ends_with_instance)
    }

    /// Follows the commit of a `message` that the handler of the socket's current message has sent to it. Returns the
    /// frame for the client. `can_restart` is whether the handler is unfinished and has had no other effect.
    pub fn convert_reply(
        &self,
        socket_id: WebSocketId,
        message: WebSocketMessage,
        can_restart: bool,
    ) -> Option<WebSocketFrame> {
        let kind = self.0.get(&socket_id)?.0.replies.lock().record_reply(&message, can_restart);
        match kind {
            ReplyKind::New => Some(WebSocketFrame::Message(message)),
            ReplyKind::Repeated => None,
            ReplyKind::Divergent => {
                Some(WebSocketFrame::Close { code: BACKLOG_CLOSE_CODE, reason: DIVERGENCE_MESSAGE.into() })
            }
        }
    }

    /// Reserves room for `frame`, or replaces it with a close frame if the client is too far behind.
    pub fn prepare_frame(
        &mut self,
        socket_id: WebSocketId,
        mut frame: WebSocketFrame,
    ) -> Option<OutgoingFrame> {
        let (sender, state) = self.0.get_mut(&socket_id).filter(|(sender, _)| !sender.has_sent_close)?;
        state.is_closing = matches!(frame, WebSocketFrame::Close { .. });
        let mut charge = None;
        if let WebSocketFrame::Message(message) = &frame {
            let byte_count = get_message_bytes(message);
            let backlog_bytes = sender.backlog_bytes.fetch_add(byte_count, Ordering::Relaxed);
            charge = sender
                .memory
                .try_charge_socket_output(byte_count, backlog_bytes)
                .filter(|_| backlog_bytes <= sender.max_backlog_bytes);
            if charge.is_none() {
                frame = WebSocketFrame::Close {
                    code: BACKLOG_CLOSE_CODE,
                    reason: "the client reads too slowly".into(),
                };
            }
        }
        sender.has_sent_close = matches!(frame, WebSocketFrame::Close { .. });
        Some(OutgoingFrame(sender.frames.clone(), (frame, charge)))
    }
}

/// A turn's access to its entity's sockets. Dropping it rolls back the uncommitted changes of their states.
pub(crate) struct WebSocketTransaction<'a> {
    pub sockets: &'a mut WebSockets,
    /// The states before their first change at each depth of savepoints.
    undo_log: BTreeMap<(usize, WebSocketId), WebSocketState>,
}

impl<'a> WebSocketTransaction<'a> {
    pub fn new(sockets: &'a mut WebSockets) -> Self {
        Self { sockets, undo_log: BTreeMap::new() }
    }

    pub fn get_state(&mut self, socket_id: WebSocketId, depth: usize) -> Option<&mut WebSocketState> {
        let state = self.sockets.get_state(socket_id)?;
        self.undo_log.entry((depth, socket_id)).or_insert_with(|| state.clone());
        Some(state)
    }

    pub fn has_changes(&self) -> bool {
        self.undo_log.iter().any(|((_, socket_id), original)| {
            self.sockets.0.get(socket_id).is_some_and(|(_, state)| state != original)
        })
    }

    pub fn commit(&mut self) {
        self.undo_log.clear();
    }

    /// Passes the changes at `depth` to the enclosing transaction.
    pub fn release_savepoint(&mut self, depth: usize) {
        for ((_, socket_id), original) in self.undo_log.split_off(&(depth, WebSocketId(0))) {
            self.undo_log.entry((depth - 1, socket_id)).or_insert(original);
        }
    }

    /// Undoes the changes at `depth` and deeper.
    pub fn roll_back(&mut self, depth: usize) {
        while let Some(entry) = self.undo_log.last_entry().filter(|entry| entry.key().0 >= depth) {
            let ((_, socket_id), original) = entry.remove_entry();
            if let Some(state) = self.sockets.get_state(socket_id) {
                *state = original;
            }
        }
    }
}

impl Drop for WebSocketTransaction<'_> {
    fn drop(&mut self) {
        self.roll_back(0);
    }
}

/// Carries a client's messages to the entity. Dropping it reports an abnormal closure.
pub struct WebSocketInput {
    slot: Arc<Slot>,
    socket_id: WebSocketId,
    close_code: u16,
    close_reason: String,
    /// Greater than the `CallId` of each delivered message, and 0 before the first.
    call_id_bound: AtomicU64,
    replies: Arc<Mutex<Replies>>,
}

/// Carries the entity's frames to the client.
pub struct WebSocketOutput {
    /// The entity's response to [`WebSocketEvent::Open`].
    pub open_result: Bytes,
    source: FrameSource,
    /// The charge of the frame that is being sent.
    charge: Option<MemoryCharge>,
    pub memory: Arc<MemoryBudget>,
}

enum FrameSource {
    Queue {
        frames: mpsc::UnboundedReceiver<ChargedFrame>,
        backlog_bytes: Arc<AtomicUsize>,
    },
    /// The frames of a socket on another node.
    Stream(BoxStream<'static, WebSocketFrame>),
}

pub(crate) fn create_frame_channel(host: &Host) -> (WebSocketSender, WebSocketOutput) {
    let (frame_sender, frames) = mpsc::unbounded_channel();
    let backlog_bytes = Arc::<AtomicUsize>::default();
    let sender = WebSocketSender {
        frames: frame_sender,
        backlog_bytes: backlog_bytes.clone(),
        max_backlog_bytes: host.config.max_web_socket_backlog_kib << 10,
        memory: host.memory.clone(),
        has_sent_close: false,
        replies: Arc::default(),
    };
    let source = FrameSource::Queue { frames, backlog_bytes };
    (sender, WebSocketOutput { open_result: Bytes::new(), source, charge: None, memory: host.memory.clone() })
}

pub(crate) async fn open_web_socket(
    slot: Arc<Slot>,
    url: String,
    headers: Vec<(String, String)>,
) -> Result<(WebSocketInput, WebSocketOutput), CallError> {
    let host = slot.get_host();
    let (sender, output) = create_frame_channel(host);
    host.metrics.web_sockets.increment(1);
    let socket_id = WebSocketId(host.allocate_id());
    let input = WebSocketInput {
        slot,
        socket_id,
        close_code: ABNORMAL_CLOSE_CODE,
        close_reason: String::new(),
        call_id_bound: AtomicU64::new(0),
        replies: sender.replies.clone(),
    };
    let open_result = input.deliver_event(WebSocketEvent::Open { url, headers }, Some(sender), 0).await?.body;
    Ok((input, WebSocketOutput { open_result, ..output }))
}

impl WebSocketInput {
    /// Completes once the entity has handled `message`, which slows a client that sends too fast.
    pub async fn deliver_message(&self, message: WebSocketMessage) -> Result<(), CallError> {
        self.deliver_charged_message(message, self.slot.get_host().memory.charge_bytes(0)).await
    }

    /// Delivers a `message` of which `charge` already covers all or a part.
    pub async fn deliver_charged_message(
        &self,
        message: WebSocketMessage,
        charge: MemoryCharge,
    ) -> Result<(), CallError> {
        let byte_count = get_message_bytes(&message).saturating_sub(charge.get_byte_count());
        *self.replies.lock() = Replies::default();
        for restart_count in 0.. {
            let result = self.deliver_event(WebSocketEvent::Message(message.clone()), None, byte_count).await;
            let Err(error) = result else { break };
            let is_rollback =
                [ROLLBACK_RESET_MESSAGE, CANCELLATION_MESSAGE].contains(&error.message.as_str());
            // As with a call, a handler without an effect starts again after another handler's rollback. Otherwise only
            // the close tells the client that its message may not have been applied.
            if !is_rollback || error.outcome != Outcome::NotApplied || restart_count == MAX_RESTART_COUNT {
                return Err(error);
            }
            self.replies.lock().restart_run();
        }
        if self.replies.lock().has_unrepeated_frames() {
            return Err(CallError::not_applied(ErrorCode::Unavailable, DIVERGENCE_MESSAGE).into_unknown());
        }
        self.call_id_bound.store(self.slot.get_host().allocate_id(), Ordering::Relaxed);
        Ok(())
    }

    /// Waits up to `timeout` for the handlers that outlast the delivery of their messages, as a `DurableObject`'s do,
    /// and until their frames have passed the output gate.
    pub async fn wait_for_replies(&self, timeout: Duration) {
        let (call_id_bound, deadline) =
            (self.call_id_bound.load(Ordering::Relaxed), Instant::now() + timeout);
        let poll_entity = async {
            let mut interval = MIN_REPLY_POLL_INTERVAL;
            loop {
                let check =
                    self.slot.submit_action(None, ReadPolicy::default(), move |state, slot, responder| {
                        // Dropping `responder` fails the check without a quorum round.
                        if !state.has_background_work_from(slot, call_id_bound, deadline) {
                            let sequence = state.get_stored().metadata.sequence;
                            state.send_response(
                                slot,
                                responder,
                                Ok(Response { body: Bytes::new(), sequence }),
                            );
                        }
                    });
                if check.await.is_ok() {
                    return;
                }
                tokio::time::sleep(interval).await;
                interval = MAX_REPLY_POLL_INTERVAL.min(2 * interval);
            }
        };
        if call_id_bound > 0 {
            _ = tokio::time::timeout_at(deadline, poll_entity).await;
        }
    }

    /// Reports that the client closed the socket.
    pub fn close(mut self, code: u16, reason: String) {
        (self.close_code, self.close_reason) = (code, reason);
    }

    async fn deliver_event(
        &self,
        event: WebSocketEvent,
        sender: Option<WebSocketSender>,
        byte_count: usize,
    ) -> Result<Response, CallError> {
        let submission = Submission {
            handler_id: compute_handler_id(
                self.slot.key.class(),
                if sender.is_some() { "fetch" } else { "webSocketMessage" },
            ),
            client_id: self.socket_id.0,
            byte_count,
            late_policy: if sender.is_some() { LatePolicy::Refuse } else { LatePolicy::Wait },
            ..Submission::default()
        };
        let create_job = |responder| {
            Job::WebSocket(Box::new(WebSocketJob {
                socket_id: self.socket_id,
                event,
                sender,
                responder: Some(responder),
            }))
        };
        self.slot.submit_request(submission, create_job).await
    }
}

impl EntityState {
    /// Follows the end of an instance. Closes `unserved_ids`, and see [`WebSocketState::ends_with_instance`].
    pub fn close_instance_sockets(&mut self, slot: &Arc<Slot>, unserved_ids: &BTreeSet<WebSocketId>) {
        let Some(stored) = &self.stored else { return };
        let socket_ids: Vec<_> = (self.web_sockets.0.iter())
            .filter_map(|(socket_id, (_, state))| state.ends_with_instance.then_some(*socket_id))
            .chain(unserved_ids.iter().copied())
            .collect();
        for socket_id in socket_ids {
            let frame = WebSocketFrame::Close {
                code: RECONNECT_CLOSE_CODE,
                reason: "the instance was replaced".into(),
            };
            if let Some(frame) = self.web_sockets.prepare_frame(socket_id, frame) {
                slot.send_output(stored.metadata.sequence, false, Output::WebSocketFrame(frame));
            }
        }
    }

    /// Whether an event with a `CallId` below `call_id_bound` may have background work that continues before `deadline`.
    /// An unfinished handler always counts, because any later event can settle the promise that it awaits. Work that it
    /// passes to `waitUntil` may follow that of a later event, and is inferred from the alarm and the operations.
    fn has_background_work_from(&mut self, slot: &Slot, call_id_bound: u64, deadline: Instant) -> bool {
        let deadline_ms = slot.get_host().environment.get_application_time_ms()
            + (deadline - Instant::now()).as_millis() as u64;
        let has_due_alarm =
            self.get_stored().metadata.get_due_time_ms().is_some_and(|time_ms| time_ms < deadline_ms);
        let Some(Instance { activity, .. }) = self.instance.as_deref() else { return false };
        let Some(first_call_id) = activity.first_background_call_id else { return false };
        first_call_id.0 < call_id_bound
            || has_due_alarm
            || activity.running_alarm.is_some()
            || activity.operations.is_empty()
            || activity.operations.values().any(|operation| {
                operation.origin_call_id.is_none_or(|call_id| call_id.0 < call_id_bound)
                    && operation.due_time.is_none_or(|time| time < deadline)
            })
    }
}

impl Drop for WebSocketInput {
    fn drop(&mut self) {
        self.slot.get_host().metrics.web_sockets.decrement(1);
        let event =
            WebSocketEvent::Close { code: self.close_code, reason: std::mem::take(&mut self.close_reason) };
        let job = WebSocketJob { socket_id: self.socket_id, event, sender: None, responder: None };
        self.slot.enqueue(Job::WebSocket(Box::new(job)));
    }
}

impl WebSocketOutput {
    pub fn from_stream(frames: BoxStream<'static, WebSocketFrame>, memory: Arc<MemoryBudget>) -> Self {
        Self {
            open_result: Bytes::new(),
            source: FrameSource::Stream(frames.fuse().boxed()),
            charge: None,
            memory,
        }
    }

    /// Refuses later frames. [`Self::receive_frame`] still returns the queued ones, and then a close frame.
    pub fn close(&mut self) {
        match &mut self.source {
            FrameSource::Queue { frames, .. } => frames.close(),
            FrameSource::Stream(frames) => *frames = futures::stream::empty().boxed(),
        }
    }

    /// Returns the next frame. It is cancel safe.
    pub async fn receive_frame(&mut self) -> WebSocketFrame {
        self.charge = None;
        let frame = match &mut self.source {
            FrameSource::Stream(frames) => frames.next().await,
            FrameSource::Queue { frames, backlog_bytes } => {
                let (frame, charge) = frames.recv().await.unzip();
                self.charge = charge.flatten();
                if let Some(WebSocketFrame::Message(message)) = &frame {
                    backlog_bytes.fetch_sub(get_message_bytes(message), Ordering::Relaxed);
                }
                frame
            }
        };
        frame.unwrap_or_else(|| WebSocketFrame::Close {
            code: RECONNECT_CLOSE_CODE,
            reason: "the entity has moved".into(),
        })
    }
}
