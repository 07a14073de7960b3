//! The interface through which bodies and WebSockets pass between nodes.

use std::sync::Arc;

use futures::future::BoxFuture;
use pindb_protocol::EntityKey;

use crate::{BodyStream, CallError, Runtime, WebSocketConnection};

pub trait StreamRouter: Send + Sync + 'static {
    /// Returns a handle with which one reader on any node can read `body`.
    fn export_body(&self, body: BodyStream) -> String;

    /// The stream fails unless it yields all of the exported body.
    fn import_body(&self, handle: &str) -> BodyStream;

    /// Like [`crate::Runtime::open_web_socket`], for an entity on any node.
    fn open_web_socket(
        &self,
        key: EntityKey,
        url: String,
        headers: Vec<(String, String)>,
    ) -> BoxFuture<'static, Result<WebSocketConnection, CallError>>;
}

impl Runtime {
    /// Only the first call has an effect.
    pub fn set_stream_router(&self, router: Arc<dyn StreamRouter>) {
        _ = self.host.stream_router.set(router);
    }
}
