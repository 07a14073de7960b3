//! The client against scripted nodes. `clients/conformance` covers what all clients share.

mod arguments;
mod connections;
mod retries;
mod scripted_node;
mod write_pacing;
