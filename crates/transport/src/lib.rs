//! Authenticated messaging between nodes, and the injected clock and randomness.

mod environment;
mod network;
mod node_context;
mod task_scope;

pub use environment::{Environment, SystemEnvironment};
pub use network::{
    Lane, MAX_MESSAGE_BYTES, MessageHandler, Network, PeerAddress, RequestError, Responder, Service,
};
pub use node_context::NodeContext;
pub use task_scope::TaskScope;
