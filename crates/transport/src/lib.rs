//! Authenticated messaging between nodes.

mod accepted_peers;
mod certificates;
mod delay_queue;
mod frame;
mod handshake;
mod memory_network;
mod network;
mod node_context;
mod send_queue;
mod simulated_conditions;
mod tcp_network;

pub use accepted_peers::{Acceptance, AcceptedPeers, Refusal, Voucher};
pub use certificates::{CertificateError, ClusterAuthority, IssuedCertificate};
pub use handshake::TlsMode;
pub use memory_network::{MemoryNetwork, Transmission};
pub use network::{
    Lane, MAX_MESSAGE_BYTES, MessageHandler, Network, PeerAddress, RequestError, Responder, Service,
};
pub use node_context::NodeContext;
pub use simulated_conditions::{NetworkFaults, SimulatedConditions};
pub use tcp_network::{TcpNetwork, TcpNetworkOptions};
