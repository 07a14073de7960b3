//! Makes large replies to one node take turns, so that a burst of them does not overflow the connection's send queue.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use pindb_flow_control::MemoryBudget;
use pindb_protocol::NodeId;
use pindb_transport::MAX_MESSAGE_BYTES;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const WINDOW_BYTES: usize = 2 * MAX_MESSAGE_BYTES;

/// The bytes that may still be queued for each node that has large replies in progress.
#[derive(Default)]
pub(super) struct ReplyWindows(Mutex<BTreeMap<NodeId, Weak<Semaphore>>>);

/// The transport drops it once it has written it.
struct AdmittedReply {
    reply: Bytes,
    _permit: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for AdmittedReply {
    fn as_ref(&self) -> &[u8] {
        &self.reply
    }
}

impl ReplyWindows {
    fn get_window(&self, recipient: &NodeId) -> Arc<Semaphore> {
        let mut windows = self.0.lock();
        windows.get(recipient).and_then(Weak::upgrade).unwrap_or_else(|| {
            let window = Arc::new(Semaphore::new(WINDOW_BYTES));
            windows.insert(recipient.clone(), Arc::downgrade(&window));
            window
        })
    }

    /// Returns `reply` once it fits into the window of `recipient`. Until then it counts toward `memory`.
    pub async fn admit_reply(&self, recipient: &NodeId, reply: Bytes, memory: &Arc<MemoryBudget>) -> Bytes {
        if reply.len() <= MemoryBudget::REQUEST_OVERHEAD_BYTES {
            return reply;
        }
        let _charge = memory.charge_bytes(reply.len());
        let permit = self.get_window(recipient).acquire_many_owned(reply.len() as u32).await;
        Bytes::from_owner(AdmittedReply { reply, _permit: permit.expect("a window is never closed") })
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_large_reply_waits_until_an_earlier_one_to_its_node_is_written() {
        let (windows, memory) = (ReplyWindows::default(), MemoryBudget::new(usize::MAX / 2));
        let (reply, [node, other_node]) =
            (Bytes::from(vec![0; MAX_MESSAGE_BYTES]), ["a", "b"].map(NodeId::from));
        let admit_reply = |recipient| windows.admit_reply(recipient, reply.clone(), &memory);
        let (first, _second) = (admit_reply(&node).await, admit_reply(&node).await);
        let mut third = Box::pin(admit_reply(&node));
        assert!((&mut third).now_or_never().is_none());
        assert_eq!(memory.get_used_bytes(), reply.len());
        admit_reply(&other_node).await;
        windows.admit_reply(&node, "small".into(), &memory).await;
        drop(first);
        assert_eq!(third.await.len(), reply.len());
    }
}
