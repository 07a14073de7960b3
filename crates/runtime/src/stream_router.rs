//! The interface through which bodies and WebSockets pass between nodes.

use std::sync::Arc;

use futures::future::BoxFuture;
use pindb_protocol::{EntityKey, ProtocolVersion};

use crate::{BodyStream, CallError, Runtime, WebSocketConnection};

pub trait StreamRouter: Send + Sync + 'static {
    /// Returns a handle with which one reader on any node can read `body`.
    fn export_body(&self, body: BodyStream) -> String;

    /// The stream fails unless it yields all of the exported body.
    fn import_body(&self, handle: &str) -> BodyStream;

    /// Returns a stream that yields one chunk if the exported body ends without an error, also while nothing reads it.
    fn watch_body_end(&self, handle: &str) -> BodyStream;

    /// The version that every reader of a handle understands.
    fn get_cluster_version(&self) -> ProtocolVersion;

    /// Like [`crate::Runtime::open_web_socket`], for an entity on any node.
    fn open_web_socket(
        &self,
        key: EntityKey,
        url: String,
        headers: Vec<(String, String)>,
    ) -> BoxFuture<'static, Result<WebSocketConnection, CallError>>;
}

impl Runtime {
    pub fn get_stream_router(&self) -> Option<&dyn StreamRouter> {
        self.host.stream_router.get().map(Arc::as_ref)
    }

    /// Only the first call has an effect.
    pub fn set_stream_router(&self, router: Arc<dyn StreamRouter>) {
        _ = self.host.stream_router.set(router);
    }
}
