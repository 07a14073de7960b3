//! Authenticated messaging between nodes, and the injected clock and randomness.

mod environment;
mod network;

pub use environment::{Environment, SystemEnvironment};
pub use network::{
    Lane, MAX_MESSAGE_BYTES, MessageHandler, Network, PeerAddress, RequestError, Responder, Service,
};
