//! Authenticated messaging between nodes, and the injected clock and randomness.

mod background_runtime;
mod certificates;
mod cpu_meter;
mod delay_queue;
mod environment;
mod frame;
mod handshake;
mod memory_network;
mod network;
mod node_context;
mod runtime_thread;
mod seeded_environment;
mod send_queue;
mod simulated_conditions;
mod task_scope;
mod tcp_network;
mod time_slice;
mod timer;

pub use certificates::{CertificateError, ClusterAuthority, IssuedCertificate};
pub use cpu_meter::CpuMeter;
pub use environment::{Environment, SystemEnvironment};
pub use handshake::TlsMode;
pub use memory_network::{MemoryNetwork, Transmission};
pub use network::{
    Lane, MAX_MESSAGE_BYTES, MessageHandler, Network, PeerAddress, RequestError, Responder, Service,
};
pub use node_context::NodeContext;
pub use runtime_thread::{start_runtime_thread, start_runtime_thread_with};
pub use seeded_environment::SeededEnvironment;
pub use simulated_conditions::{NetworkFaults, SimulatedConditions};
pub use task_scope::TaskScope;
pub use tcp_network::{TcpNetwork, TcpNetworkOptions};
pub use time_slice::lengthen_time_slice;
pub use timer::Timer;
