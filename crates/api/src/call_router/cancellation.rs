//! Withdraws a forwarded request whose client has gone, so that its owner drops it as it would a local one.
//!
//! A cancellable request is preceded by an id. Its cancellation is a message without a reply that has only the id, and
//! that follows the request on the same connection.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use futures::future::{AbortHandle, Abortable, Aborted};
use parking_lot::Mutex;
use pindb_protocol::{BootId, NodeId};
use pindb_transport::{Lane, Network, Service};

/// The first byte of a message that starts with an id. No other version of a forwarded request has it.
const CANCELLABLE_VERSION: u8 = 4;
pub(super) const HEADER_BYTES: usize = 1 + size_of::<u64>();

/// Sends the cancellation if it is dropped before [`Self::mark_finished`].
pub(super) struct CancellationGuard<'a> {
    network: &'a dyn Network,
    recipient: &'a NodeId,
    header: Option<[u8; HEADER_BYTES]>,
}

impl<'a> CancellationGuard<'a> {
    /// Also returns `payload` as a cancellable request. `request_id` must be unique in this process.
    pub fn new(
        network: &'a dyn Network,
        recipient: &'a NodeId,
        request_id: u64,
        payload: &[u8],
    ) -> (Self, Bytes) {
        let mut header = [CANCELLABLE_VERSION; HEADER_BYTES];
        header[1..].copy_from_slice(&request_id.to_be_bytes());
        (Self { network, recipient, header: Some(header) }, [&header, payload].concat().into())
    }

    pub fn mark_finished(mut self) {
        self.header = None;
    }
}

impl Drop for CancellationGuard<'_> {
    fn drop(&mut self) {
        if let Some(header) = self.header {
            self.network.send(
                self.recipient,
                Service::Forwarding,
                Lane::Calls,
                Bytes::copy_from_slice(&header),
            );
        }
    }
}

/// Removes the id from the start of `payload`, if it has one.
pub(super) fn take_request_id(payload: &mut Bytes) -> Option<u64> {
    (payload.len() >= HEADER_BYTES && payload[0] == CANCELLABLE_VERSION).then(|| {
        payload.advance(1);
        payload.get_u64()
    })
}

/// The cancellable requests that this node is answering, by sender and id.
#[derive(Default)]
pub(super) struct CancellableRequests(Mutex<BTreeMap<(BootId, u64), AbortHandle>>);

impl CancellableRequests {
    /// Registers the request before the future's first poll, since the cancellation may be the very next message.
    pub fn register_request<F: Future>(
        self: &Arc<Self>,
        key: Option<(BootId, u64)>,
        answer: F,
    ) -> impl Future<Output = Result<F::Output, Aborted>> + use<F> {
        let (handle, registration) = AbortHandle::new_pair();
        let entry = key.map(|key| (key, self.clone()));
        if let Some(key) = key {
            self.0.lock().insert(key, handle);
        }
        futures::FutureExt::inspect(Abortable::new(answer, registration), move |_| {
            if let Some((key, requests)) = entry {
                requests.0.lock().remove(&key);
            }
        })
    }

    pub fn cancel_request(&self, key: (BootId, u64)) {
        if let Some(handle) = self.0.lock().get(&key) {
            handle.abort();
        }
    }
}
